//! Pings to members, which cost no router anything and can only lower a credit.
//!
//! A router can answer an idle sender only once in a minute or two. So a sender whose route shortens prompts
//! those who share it, and they ping a few members behind that anchor. Two that answer sooner than the anchor
//! did cap it until it answers again. A false prompt therefore moves nothing, and wears out its author's voice.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::{AnchorId, SubnetId, Task, Tracker};
use crate::Micros;
use crate::defence::Defence;
use crate::note::Note;
use crate::probe::{Heard, Query};

/// Between two pings that nothing has prompted.
const PATROL_GAP: Duration = Duration::from_millis(600);
const SCOUTS: usize = 4;
/// Between two parties of scouts for one anchor.
const SCOUTING_GAP: Duration = Duration::from_secs(1);
/// A smaller fall is not worth anyone's probe.
const NEWS: Micros = Micros(1000);
/// Members this near share a sender's long routes, and anchors this near each other may share one.
const NEIGHBOURHOOD: [Micros; 2] = [Micros(8000), Micros(2000)];
/// An author is not heard after this many prompts that came to nothing. It is forgiven half in each `PARDON`.
const MOST_STRIKES: u8 = 4;
const PARDON: Duration = Duration::from_secs(600);
/// How long a prompt explains a move that follows it.
const PROMPT_LASTS: Duration = Duration::from_secs(10);
pub(super) const MOST_GREETINGS: u8 = 2;

pub(super) struct Scouts {
    pub greetings: VecDeque<NodeId>,
    /// Subnets whose beacons are so near that they may lie before them. Their gateways are pinged, one with each patrol.
    pub nearby: VecDeque<SubnetId>,
    patrol_at: Instant,
    patrolled: usize,
    strikes: FxHashMap<NodeId, u8>,
    pardon_at: Instant,
}

impl Scouts {
    pub fn new(now: Instant) -> Self {
        Self {
            greetings: VecDeque::new(),
            nearby: VecDeque::new(),
            patrol_at: now,
            patrolled: 0,
            strikes: FxHashMap::default(),
            pardon_at: now,
        }
    }

    pub fn poll_timeout(&self, patrols: bool) -> Instant {
        match self.greetings.is_empty() {
            false => Instant::ZERO,
            true if patrols => self.patrol_at,
            true => Instant::NEVER,
        }
    }
}

impl Tracker {
    /// Queues the next ping that is due. False if none is.
    pub(super) fn scout(&mut self, now: Instant) -> bool {
        if now >= self.scouts.patrol_at && !self.anchors.is_empty() {
            let awaits = |id: &SubnetId| self.subnets.get(id).is_some_and(|it| self.awaits_trace(it));
            let nearby = self.scouts.nearby.iter().position(awaits);
            match nearby.and_then(|place| self.scouts.nearby.drain(..=place).next_back()) {
                Some(id) => self.ping_gateway(id),
                None => self.scouts.nearby.clear(),
            }
            let ids = self.roster.ids();
            let is_pressed = !self.scouts.nearby.is_empty();
            self.scouts.patrol_at =
                now + if is_pressed { PATROL_GAP.min(self.turns.period() / 10) } else { PATROL_GAP };
            // A stride that shares no factor with any venue's size visits every member.
            self.scouts.patrolled = (self.scouts.patrolled + 65_537) % ids.len();
            let place = self.scouts.patrolled + self.me.map_or(0, NodeId::index);
            self.scouts.greetings.push_back(ids[place % ids.len()]);
        }
        let Some(id) = self.scouts.greetings.pop_front() else { return false };
        let is_timed =
            self.peers[id.index()].subnet.is_some_and(|it| !self.subnets[&it].finding.proves_nothing());
        let address = self.roster.member(id).map(|member| *member.address.ip());
        if let Some(address) = address.filter(|it| is_timed && !it.is_loopback()) {
            let flow = self.peers[id.index()].greetings;
            self.send(Query::echo(address).repeated(flow), Task::Greet(id));
        }
        true
    }

    pub(super) fn handle_greeting(&mut self, now: Instant, id: NodeId, to: Ipv4Addr, heard: Option<Heard>) {
        let is_current = self.roster.member(id).is_some_and(|member| *member.address.ip() == to);
        let peer = &mut self.peers[id.index()];
        let Some(subnet) = peer.subnet.filter(|_| is_current) else { return };
        peer.greetings = peer.greetings.checked_add(1).unwrap_or(MOST_GREETINGS);
        let Some(Heard { rtt, .. }) = heard else {
            if self.awaits_greeting(id) {
                self.scouts.greetings.push_back(id);
            }
            return self.refresh_peer(id);
        };
        peer.greetings = peer.greetings.max(MOST_GREETINGS);
        let earlier = peer.own.replace(rtt);
        peer.least_own = peer.least_own.min(Some(rtt)).or(Some(rtt));
        let has_voice = !peer.outruns;
        let anchor = self.timed_at(subnet);
        let floor = anchor.and_then(|it| Some(self.anchors[&it].live_gauge()?.floor));
        // A member that has always been nearer than its anchor brings no news of the route.
        let is_news = |floor| has_voice && rtt + NEWS < floor && earlier.is_none_or(|it| it + NEWS >= floor);
        if let Some((anchor, floor)) = anchor.zip(floor).filter(|it| is_news(it.1)) {
            self.hear(now, anchor, id, rtt, floor);
        }
        self.refresh_subnet(now, subnet);
    }

    fn hear(&mut self, now: Instant, id: AnchorId, peer: NodeId, rtt: Micros, floor: Micros) {
        let anchor = self.anchor_mut(id);
        let was_capped = anchor.hearsay.len() == 2;
        anchor.hearsay.retain(|it| it.1 != peer);
        anchor.hearsay.push((rtt, peer));
        anchor.hearsay.sort_unstable();
        anchor.hearsay.truncate(2);
        if anchor.hearsay.len() == 2 && !was_capped {
            self.spread_news(now, id, floor, rtt);
        }
        self.send_scouts(now, id);
        self.hasten(now, self.anchors[&id].address);
        self.refresh_anchor(now, id);
    }

    /// False if a party has only just left.
    fn send_scouts(&mut self, now: Instant, id: AnchorId) -> bool {
        if now < self.anchors[&id].scouted_at + SCOUTING_GAP {
            return false;
        }
        self.anchor_mut(id).scouted_at = now;
        let behind = self.anchors[&id].subnets.iter().flat_map(|it| self.subnets[it].peers.iter().copied());
        self.scouts.greetings.extend(behind.choose_multiple(&mut self.rng, SCOUTS));
        true
    }

    /// The anchor's round trip has gone from `old` to `new`.
    pub(super) fn spread_news(&mut self, now: Instant, id: AnchorId, old: Micros, new: Micros) {
        let is_recent = now < self.anchors[&id].scouted_at + PROMPT_LASTS;
        let prompter = self.anchor_mut(id).prompter.filter(|_| is_recent);
        let is_beside = |gauge: &super::Gauge| (gauge.floor - old).abs() < NEIGHBOURHOOD[1];
        let beside =
            self.anchors.iter().filter(|(other, it)| **other != id && it.live_gauge().is_some_and(is_beside));
        for (other, address) in beside.map(|(&other, it)| (other, it.address)).collect::<Vec<_>>() {
            if new + NEWS < old && self.send_scouts(now, other) {
                self.anchor_mut(other).prompter = prompter.or(self.me);
            }
            self.hasten(now, address);
        }
        match (prompter, self.me) {
            _ if new + NEWS >= old => {}
            (Some(prompter), _) => drop(self.scouts.strikes.remove(&prompter)),
            (None, Some(me)) if self.standings.is_trusted => self.prompt(id, me),
            (None, _) => {}
        }
    }

    /// This node's neighbours share its route to the anchor, and the members behind that share the route back.
    fn prompt(&mut self, id: AnchorId, me: NodeId) {
        let subnets = &self.anchors[&id].subnets;
        let behind = subnets.iter().flat_map(|it| self.subnets[it].peers.iter().copied());
        let Some(far) = behind.clone().next() else { return };
        let is_near =
            |peer: &NodeId| self.standings.one_way(*peer).is_some_and(|it| it <= NEIGHBOURHOOD[0].one_way());
        let near = self.roster.ids().iter().copied().filter(is_near).map(|peer| (peer, Note::Prompt(far)));
        self.notes.extend(near.chain(behind.map(|peer| (peer, Note::Prompt(me)))));
    }

    pub fn handle_prompt(&mut self, now: Instant, from: NodeId, about: NodeId) {
        if now >= self.scouts.pardon_at {
            self.scouts.pardon_at = now + PARDON;
            self.scouts.strikes.values_mut().for_each(|strikes| *strikes /= 2);
            self.scouts.strikes.retain(|_, strikes| *strikes > 0);
        }
        let is_heard = self.scouts.strikes.get(&from).is_none_or(|&strikes| strikes < MOST_STRIKES);
        if let Some(id) = self.anchor_of(about).filter(|_| is_heard && self.roster.member(from).is_some())
            && self.send_scouts(now, id)
        {
            *self.scouts.strikes.entry(from).or_default() += 1;
            self.anchor_mut(id).prompter = Some(from);
        }
    }

    /// `peer` says that this node's copies have begun to arrive earlier or later.
    pub fn handle_alarm(&mut self, now: Instant, peer: NodeId) {
        let Some(id) = self.anchor_of(peer) else { return };
        let spread = if self.defences.has(Defence::AlarmCap) { self.turns.urgency } else { Duration::ZERO };
        self.turns.hasten(now, self.anchors[&id].address, spread, &mut self.rng);
        if now >= self.anchors[&id].scouted_at + PROMPT_LASTS / 2 {
            (self.anchor_mut(id).scouted_at, self.anchor_mut(id).prompter) = (now - SCOUTING_GAP, None);
            self.scouts.greetings.push_back(peer);
        }
    }

    /// A rise that an alarm foretold is news for the traders before it is confirmed.
    pub(super) fn peers_if_foretold(&self, now: Instant, id: AnchorId) -> usize {
        let anchor = &self.anchors[&id];
        let subnets = anchor.subnets.iter().filter(|_| now < anchor.scouted_at + SCOUTING_GAP * 3);
        subnets.map(|it| self.subnets[it].peers.len()).sum()
    }

    fn anchor_of(&self, peer: NodeId) -> Option<AnchorId> {
        self.timed_at(self.peers.get(peer.index())?.subnet?)
    }
}
