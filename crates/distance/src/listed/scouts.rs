//! Echoes to members, which cost no router anything, and never add to a credit.
//!
//! A router can answer an idle sender only once in a minute or two, and a route that shortens in between makes copies
//! early. A member that answers sooner than its credit is the first sign of that. Its gateway must then bear it out.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::pace::crowd_spread;
use super::places::Key;
use super::{Listed, Task};
use crate::Micros;
use crate::probe::{Heard, Query};

/// A smaller change is not worth anyone's probe.
pub(super) const NEWS: Micros = Micros(1000);
/// Between two echoes that nothing has prompted.
const PATROL_GAP: Duration = Duration::from_millis(500);
/// Between two that other members have prompted.
const PROMPT_GAP: Duration = Duration::from_millis(100);
/// Between two searches of every station.
const SEARCH_GAP: Duration = Duration::from_secs(3);
/// Between two searches of one station's members, and how many each asks.
const STATION_SEARCH: (Duration, usize) = (Duration::from_secs(1), 2);
/// Members this near share a sender's long routes, and stations this near each other may share one.
const NEIGHBOURHOOD: [Micros; 2] = [Micros(8000), Micros(4000)];
/// So many of the senders that share a route may ask one router about it at once.
const AT_ONCE: usize = 80;
/// A member is not heard after this many early answers. It is forgiven one in each `PARDON`.
const MOST_STRIKES: u8 = 3;
const PARDON: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Scouts {
    waiting: VecDeque<NodeId>,
    patrol_at: Instant,
    prompt_at: Instant,
    search_at: Instant,
    retime_at: Instant,
    pardon_at: Instant,
}

impl Scouts {
    pub fn poll_timeout(&self) -> Instant {
        if self.waiting.is_empty() { self.patrol_at } else { Instant::ZERO }
    }
}

impl Listed {
    /// Sends the next echo that is due. False if none is.
    pub(super) fn scout(&mut self) -> bool {
        if self.now >= self.scouts.patrol_at {
            let gap = if self.is_new() { PATROL_GAP / 5 } else { PATROL_GAP };
            self.scouts.patrol_at = self.now + gap.mul_f64(self.rng.random_range(0.5..1.5));
            self.scouts.waiting.extend(self.roster.ids().choose(&mut self.rng));
        }
        if self.now >= self.scouts.pardon_at {
            self.scouts.pardon_at = self.now + PARDON;
            self.peers.iter_mut().for_each(|peer| peer.strikes = peer.strikes.saturating_sub(1));
        }
        let Some(id) = self.scouts.waiting.pop_front() else { return false };
        if let Some(member) = self.roster.member(id).filter(|_| self.peers[id.index()].place.is_some()) {
            let query = Query::echo(*member.address.ip()).repeated(self.rng.random());
            self.send(query, Task::Scout(id));
        }
        true
    }

    /// The round trip that is credited to a member that is not next door.
    pub(super) fn credit_of(&self, id: NodeId) -> Option<Micros> {
        self.places[&self.peers.get(id.index())?.place?].standing.credit
    }

    /// The member's copies, or this node's to it, have begun to arrive earlier or later.
    pub(super) fn handle_prompt(&mut self, id: NodeId) {
        if self.now >= self.scouts.prompt_at
            && self.peers.get(id.index()).is_some_and(|it| it.strikes < MOST_STRIKES)
        {
            self.scouts.prompt_at = self.now + PROMPT_GAP;
            self.scouts.waiting.push_back(id);
        }
    }

    pub(super) fn handle_scout(&mut self, id: NodeId, heard: Option<Heard>) {
        let Some(key) = self.peers[id.index()].place else { return };
        let place = &self.places[&key];
        let (credit, rtt) = (place.standing.credit, heard.filter(Heard::arrived).map(|heard| heard.rtt));
        rtt.into_iter().for_each(|rtt| self.bear_out_fall(key, rtt));
        // Each liar behind one gateway would otherwise add every sender's probes there.
        let is_heeded = self.pace.is_small() || self.now >= self.places[&key].doubt_at;
        let peer = &mut self.peers[id.index()];
        let is_early = |&(rtt, credit): &(Micros, Micros)| rtt + NEWS < credit;
        let Some((rtt, credit)) = rtt.zip(credit).filter(is_early) else { return };
        if peer.strikes >= MOST_STRIKES {
            return;
        }
        peer.strikes += 1;
        self.handle_member(id, heard);
        let floor = self.places[&key].station.and_then(|it| self.stations[&it].floor());
        self.count_early_answer(key, id, rtt);
        self.search_beside(floor.unwrap_or(credit));
        if is_heeded && !self.has_taken_shortcut(key) {
            self.place(key).doubt_at = self.now + self.sweeps.stations.period;
            self.doubt_place(key);
        }
    }

    /// A member of the place has answered in `rtt`, which it cannot do from farther off.
    fn bear_out_fall(&mut self, key: Key, rtt: Micros) {
        let place = self.place(key);
        let slack = NEWS * 2 + if place.has_unseen_link() { place.facts.last_link } else { Micros::ZERO };
        if place.fall.may_be_cut() && place.standing.credit.is_some_and(|credit| rtt <= credit + slack) {
            place.fall.believe();
            self.review_place(key);
        }
    }

    /// The member's node has answered this one's, and stands in for a host that ignores pings. In a large venue such
    /// answers are minutes apart, and a cap could long outlive its way.
    pub(super) fn handle_node(&mut self, key: Key, id: NodeId, rtt: Micros) {
        self.bear_out_fall(key, rtt);
        let new = self.pace.is_small().then_some(rtt);
        let old = std::mem::replace(&mut self.peers[id.index()].by_node, new);
        self.revise_for_cap(id, [old, new]);
    }

    /// A member's own answer has replaced an earlier one.
    fn revise_for_cap(&mut self, id: NodeId, answers: [Option<Micros>; 2]) {
        let least = answers.into_iter().flatten().min();
        self.revision +=
            u64::from(least.zip(self.credit_of(id)).is_some_and(|(rtt, credit)| rtt + NEWS < credit));
    }

    /// A gateway that answers nothing caps nothing, so its members are asked in its place. That stops no liar, but an
    /// honest member does not read early by a fact that is wrong for this sender.
    pub(super) fn ask_members(&mut self, key: Key) {
        for id in self.places[&key].members.clone() {
            if let Some(member) = self.roster.member(id) {
                self.send(Query::echo(*member.address.ip()), Task::Member(id));
            }
        }
    }

    pub(super) fn handle_member(&mut self, id: NodeId, heard: Option<Heard>) {
        let own = heard.filter(Heard::arrived).map(|heard| heard.rtt);
        let old = std::mem::replace(&mut self.peers[id.index()].own, own);
        self.revise_for_cap(id, [old, own]);
    }

    /// Whether the member is so near that it shares this node's long routes.
    pub(super) fn is_near(&self, id: NodeId) -> bool {
        self.peers.get(id.index()).is_some_and(|it| it.is_next_door)
            || self.credit_of(id).is_some_and(|credit| credit <= NEIGHBOURHOOD[0])
    }

    /// This node and the others that share its long routes.
    fn crowd(&self) -> usize {
        let is_near = |credit: Micros| credit <= NEIGHBOURHOOD[0];
        let near = self.places.values().filter(|place| place.standing.credit.is_some_and(is_near));
        1 + near.map(|place| place.members.len()).sum::<usize>()
    }

    /// How long they need to send one router a probe each. Few of them are busy.
    pub(super) fn neighbours_spread(&self) -> Duration {
        if self.pace.is_busy() {
            return Duration::ZERO;
        }
        crowd_spread(self.crowd()).min(self.pace.urgent_spread())
    }

    /// Asks the place's gateway, which shares the load with the others behind its station.
    fn doubt_place(&mut self, key: Key) {
        let must_wait = self.rng.random_range(0..self.crowd()) >= AT_ONCE;
        let (place, spread) = (&self.places[&key], self.neighbours_spread() * u32::from(must_wait));
        let Some(station) = place.station else { return };
        let gateways = self.stations[&station].places.len() as u32;
        if gateways < 3 || place.misses > 0 || !place.facts.has_gateway {
            self.hasten_station(station, spread);
        }
        self.hasten_gateway(key, spread * 2 / gateways.max(2));
    }

    /// The place's gateway has answered in `new`, which is sooner than `old`, its credit. A second gateway will cap their station.
    pub(super) fn confirm_fall(&mut self, key: Key, old: Micros, new: Micros) {
        let place = &self.places[&key];
        let (members, station) = (place.members.clone(), place.station);
        members.iter().for_each(|id| self.peers[id.index()].strikes = 0);
        self.place(key).doubt_at = self.now;
        self.count_moved(members.len());
        let siblings = station.iter().flat_map(|station| &self.stations[station].places);
        let is_stale = |it: &&Key| self.places[it].standing.credit.is_some_and(|credit| credit + NEWS > old);
        let stale: Vec<Key> = siblings.filter(|it| **it != key).filter(is_stale).copied().collect();
        stale.choose(&mut self.rng).into_iter().for_each(|&sibling| self.doubt_place(sibling));
        self.follow_fall(members[0], station, old, new);
    }

    /// A router's round trip has fallen, and any other route may share the stretch that has shortened. If it is a
    /// gateway, it may instead have left the station that it was `behind`.
    pub(super) fn follow_fall(&mut self, member: NodeId, behind: Option<Key>, old: Micros, new: Micros) {
        if !self.has_started {
            return;
        }
        self.prove_shortcut(member, behind, old - new);
        self.time_beside(old);
        self.search_beside(old);
        if self.now >= self.scouts.search_at {
            self.scouts.search_at = self.now + SEARCH_GAP;
            for key in self.stations.keys().copied().collect::<Vec<_>>() {
                let place = self.stations[&key].places.choose(&mut self.rng);
                let member = place.and_then(|place| self.places[place].members.choose(&mut self.rng));
                self.scouts.waiting.extend(member);
            }
        }
    }

    /// The stations whose routes have about this round trip, and so may be one route for most of their length.
    fn beside(&self, rtt: Micros) -> Vec<Key> {
        let is_beside = |floor: Micros| (floor - rtt).abs() < NEIGHBOURHOOD[1];
        self.stations.iter().filter(|it| it.1.floor().is_some_and(is_beside)).map(|it| *it.0).collect()
    }

    /// A route that had the round trip `old` has changed.
    pub(super) fn time_beside(&mut self, old: Micros) {
        if self.now >= self.scouts.retime_at && self.has_started {
            self.scouts.retime_at = self.now + SEARCH_GAP;
            let spread = self.neighbours_spread();
            self.beside(old).into_iter().for_each(|key| self.hasten_station(key, spread));
        }
    }

    fn search_beside(&mut self, rtt: Micros) {
        for key in self.beside(rtt) {
            let station = self.stations.get_mut(&key).expect("it has just been found");
            if self.now >= station.scout_at && !station.hearsay.is_seconded(self.now) {
                station.scout_at = self.now + STATION_SEARCH.0;
                self.scout_station(key, None);
            }
        }
    }

    pub(super) fn scout_station(&mut self, key: Key, but: Option<NodeId>) {
        let members: Vec<_> = self.members_at(key).filter(|&id| Some(id) != but).collect();
        self.scouts.waiting.extend(members.into_iter().choose_multiple(&mut self.rng, STATION_SEARCH.1));
    }
}
