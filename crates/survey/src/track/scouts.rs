//! Pings to members, which cost no router anything and can only lower a credit.
//!
//! A router can answer an idle sender only once in a minute or two. So a sender whose route shortens prompts
//! those who share it, and they ping a few members behind that anchor. One that answers sooner than the anchor
//! did has its gateway asked, and the gateway's answer caps the anchor. Where gateways are mute, two such members cap it
//! until it answers again. A false prompt therefore moves nothing, and wears out its author's voice.

use std::collections::{BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::Micros;
use evencast_distance::probe::{Heard, Query};
use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use super::standing::{MOST_GREETINGS, OWN_SITE};
use super::{AnchorId, Subnet, SubnetId, Task, Tracker};
use crate::defence::Defence;
use crate::note::Note;

/// Between two pings that nothing has prompted.
const PATROL_GAP: Duration = Duration::from_millis(300);
/// For an anchor that is said to have moved, and for each of the others once one has.
const SCOUTS: [usize; 2] = [8, 2];
/// Between two parties of scouts for one anchor.
const SCOUTING_GAP: Duration = Duration::from_secs(1);
/// A smaller fall is not worth anyone's probe.
pub(super) const NEWS: Micros = Micros(1000);
/// Members this near share a sender's long routes, and anchors this near each other may share one.
const NEIGHBOURHOOD: [Micros; 2] = [Micros(8000), Micros(2000)];
/// An author is not heard after this many prompts that came to nothing. It is forgiven half in each `PARDON`.
const MOST_STRIKES: u8 = 3;
const PARDON: Duration = Duration::from_secs(600);
/// How long a prompt explains a move that follows it.
const PROMPT_LASTS: Duration = Duration::from_secs(10);

pub(super) struct Scouts {
    pub greetings: VecDeque<NodeId>,
    /// Subnets whose beacons are so near that they may lie before them, and when to ping their gateways.
    nearby: BTreeSet<(Instant, SubnetId)>,
    patrol_at: Instant,
    patrolled: usize,
    /// Pings that other members have asked for. The patrol makes up for them, by leaving out up to two in three.
    owed: u8,
    /// Until then, more news is taken for part of the same change.
    searched_until: Instant,
    strikes: FxHashMap<NodeId, u8>,
    pardon_at: Instant,
}

impl Scouts {
    pub fn new(now: Instant) -> Self {
        Self {
            greetings: VecDeque::new(),
            nearby: BTreeSet::new(),
            patrol_at: now,
            patrolled: 0,
            owed: 0,
            searched_until: now,
            strikes: FxHashMap::default(),
            pardon_at: now,
        }
    }

    fn hears(&self, author: NodeId) -> bool {
        self.strikes.get(&author).is_none_or(|&strikes| strikes < MOST_STRIKES)
    }

    pub fn poll_timeout(&self, patrols: bool) -> Instant {
        match self.greetings.is_empty() {
            false => Instant::ZERO,
            true if patrols => self.nearby.first().map_or(self.patrol_at, |it| it.0.min(self.patrol_at)),
            true => Instant::NEVER,
        }
    }
}

impl Tracker {
    /// Only the members behind a beacon are so near it, so they need not wait their turn to learn whether a
    /// subnet lies past it.
    pub(super) fn look_nearby(&mut self, now: Instant, id: SubnetId) {
        let subnet = &self.subnets[&id];
        let Some(beacon) = subnet.beacons.first().filter(|_| self.is_near(subnet)) else { return };
        let crowd = self.members_behind(*beacon).count() as u32;
        let spread = (self.turns.period() / 8).max(Duration::from_millis(80) * crowd);
        self.scouts.nearby.insert((now + spread.mul_f64(self.rng.random()), id));
    }

    fn is_near(&self, subnet: &Subnet) -> bool {
        self.awaits_trace(subnet) || self.may_turn_early(subnet, OWN_SITE - 1)
    }

    pub(super) fn members_behind(&self, id: AnchorId) -> impl Iterator<Item = NodeId> {
        self.anchors[&id].subnets.iter().flat_map(|it| self.subnets[it].peers.iter().copied())
    }

    /// Queues the next ping that is due. False if none is.
    pub(super) fn scout(&mut self, now: Instant) -> bool {
        if let Some(&(at, id)) = self.scouts.nearby.first().filter(|it| it.0 <= now) {
            self.scouts.nearby.remove(&(at, id));
            if self.subnets.get(&id).is_some_and(|it| self.is_near(it)) {
                self.ping_gateway(id);
            }
            return true;
        }
        if now >= self.scouts.patrol_at && !self.anchors.is_empty() {
            let ids = self.roster.ids();
            let skipped = self.scouts.owed.min(2);
            self.scouts.patrol_at = now + PATROL_GAP * u32::from(1 + skipped);
            self.scouts.owed -= skipped;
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
        peer.former_own = None;
        let Some(Heard { rtt, .. }) = heard else {
            // It may have been the only scout behind its anchor.
            let was_scout = now < self.scouts.searched_until && peer.own.is_some();
            if was_scout || self.awaits_greeting(id) {
                self.scouts.greetings.push_back(id);
            }
            return self.refresh_peer(id);
        };
        peer.greetings = peer.greetings.max(MOST_GREETINGS);
        let earlier = peer.own.replace(rtt);
        peer.least_own = peer.least_own.min(Some(rtt)).or(Some(rtt));
        let has_voice = !peer.outruns;
        let anchor = self.timed_at(subnet);
        let floor = anchor.and_then(|it| self.anchors[&it].live_gauge());
        let floor = floor.map(|gauge| gauge.floor - gauge.doubt(&self.census));
        // A member that has always been nearer than its anchor brings no news of the route.
        let is_news = |floor| has_voice && rtt + NEWS < floor && earlier.is_none_or(|it| it + NEWS >= floor);
        if let Some((anchor, floor)) = anchor.zip(floor).filter(|it| is_news(it.1)) {
            self.subnet_mut(subnet).doubts = 1;
            self.hear(now, anchor, id, rtt, floor);
        }
        self.refresh_subnet(now, subnet);
    }

    fn hear(&mut self, now: Instant, id: AnchorId, peer: NodeId, rtt: Micros, floor: Micros) {
        let anchor = self.anchor_mut(id);
        let was_told = anchor.hearsay.len() == 2;
        anchor.hearsay.retain(|it| it.1 != peer);
        anchor.hearsay.push((rtt, peer));
        anchor.hearsay.sort_unstable();
        anchor.hearsay.truncate(2);
        if anchor.hearsay.len() == 2 && !was_told {
            self.spread_news(now, id, floor, rtt);
        }
        if let Some(subnet) = self.peers[peer.index()].subnet {
            self.ping_gateway(subnet);
        }
        self.send_scouts(now, id);
        self.hasten(now, self.anchors[&id].address);
        self.refresh_anchor(now, id);
    }

    fn send_scouts(&mut self, now: Instant, id: AnchorId) {
        if now >= self.anchors[&id].scouted_at + SCOUTING_GAP {
            self.anchor_mut(id).scouted_at = now;
            self.greet_some(id, SCOUTS[0]);
        }
    }

    fn greet_some(&mut self, id: AnchorId, count: usize) {
        let behind: Vec<_> = self.members_behind(id).collect();
        self.scouts.greetings.extend(behind.choose_multiple(&mut self.rng, count));
    }

    /// The anchor's round trip has gone from `old` to `new`.
    pub(super) fn spread_news(&mut self, now: Instant, id: AnchorId, old: Micros, new: Micros) {
        let is_recent = now < self.anchors[&id].scouted_at + PROMPT_LASTS;
        let prompter = self.anchor_mut(id).prompter.filter(|_| is_recent);
        let has_fallen = new + NEWS < old;
        let is_first = has_fallen && now >= self.scouts.searched_until;
        // Any other way may share the stretch that has changed.
        let others =
            self.anchors.iter().filter_map(|(&id, it)| Some((id, it.address, it.live_gauge()?.floor)));
        for (other, address, floor) in others.collect::<Vec<_>>() {
            let is_beside = (floor - old).abs() < NEIGHBOURHOOD[1];
            if is_beside && other != id {
                self.hasten(now, address);
            }
            if is_first || (has_fallen && other == id) {
                self.greet_some(other, SCOUTS[usize::from(!is_beside)]);
            }
        }
        if is_first {
            self.scouts.searched_until = now + PROMPT_LASTS / 2;
        }
        prompter.filter(|_| has_fallen).and_then(|it| self.scouts.strikes.remove(&it));
        let Some(me) = self.me.filter(|_| has_fallen && self.standings.is_trusted) else { return };
        // The members behind the anchor share the route back, and this node's neighbours the route there.
        let behind: Vec<_> = self.members_behind(id).filter(|_| prompter.is_none()).collect();
        if let Some(&far) = behind.first().filter(|_| is_first) {
            let is_near = |peer: &NodeId| {
                self.standings.one_way(*peer).is_some_and(|it| it <= NEIGHBOURHOOD[0].one_way())
            };
            let near = self.roster.ids().iter().copied().filter(is_near);
            self.notes.extend(near.map(|peer| (peer, Note::Prompt(far))));
        }
        self.notes.extend(behind.into_iter().map(|peer| (peer, Note::Prompt(me))));
    }

    pub fn handle_prompt(&mut self, now: Instant, from: NodeId, about: NodeId) {
        if now >= self.scouts.pardon_at {
            self.scouts.pardon_at = now + PARDON;
            self.scouts.strikes.values_mut().for_each(|strikes| *strikes /= 2);
            self.scouts.strikes.retain(|_, strikes| *strikes > 0);
        }
        let is_heard = self.scouts.hears(from);
        if let Some(id) = self.anchor_of(about).filter(|_| is_heard && self.roster.member(from).is_some())
            && now >= self.anchors[&id].scouted_at + SCOUTING_GAP * 2
        {
            *self.scouts.strikes.entry(from).or_default() += 1;
            // Two members are asked, and an early answer from either sends a whole party.
            (self.anchor_mut(id).scouted_at, self.anchor_mut(id).prompter) = (now - SCOUTING_GAP, Some(from));
            self.scouts.greetings.push_back(about);
            self.greet_some(id, 1);
            self.scouts.owed = self.scouts.owed.saturating_add(2);
        }
    }

    /// `peer` says that this node's copies have begun to arrive earlier or later.
    pub fn handle_alarm(&mut self, now: Instant, peer: NodeId) {
        let Some(id) = self.anchor_of(peer) else { return };
        let spread = if self.defences.has(Defence::AlarmCap) { self.turns.urgency } else { Duration::ZERO };
        self.turns.hasten(now, self.anchors[&id].address, spread, &mut self.rng);
        if now >= self.anchors[&id].scouted_at + PROMPT_LASTS / 2 && self.scouts.hears(peer) {
            (self.anchor_mut(id).scouted_at, self.anchor_mut(id).prompter) = (now - SCOUTING_GAP, None);
            self.scouts.greetings.push_back(peer);
            self.scouts.owed = self.scouts.owed.saturating_add(1);
        }
    }

    /// A rise that an alarm foretold is news for the traders before it is confirmed.
    pub(super) fn peers_if_foretold(&self, now: Instant, id: AnchorId) -> usize {
        self.members_behind(id).filter(|_| now < self.anchors[&id].scouted_at + SCOUTING_GAP * 3).count()
    }

    fn anchor_of(&self, peer: NodeId) -> Option<AnchorId> {
        self.timed_at(self.peers.get(peer.index())?.subnet?)
    }
}
