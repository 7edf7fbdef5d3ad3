//! Whether the way to a gateway still passes a router that its traces no longer meet.
//!
//! Such a router is kept, so that a flood takes nothing away. But a way that has left it draws the same silence, and so
//! does one that is cut. So the silence is looked into, until the router is met again or loses its credit.

use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;

use super::places::{Key, Place};
use super::scouts::NEWS;
use super::trace::{MOST_DOUBTS, is_local};
use super::{Listed, PATIENCE, Task};
use crate::probe::{BETWEEN_TRIES, Heard, Query};
use crate::{Micros, Ttl};

/// A flooded router answers the second probe of a pair and not the first once in a hundred times.
const PAIRS: u8 = 3;
/// Pairs that were a second apart would keep step with the router's errors, and each could miss one by as little.
const PAIR_SPREAD: Duration = Duration::from_millis(500);
/// A flood that lets one probe in a hundred through stops this many in a row once in 150 times, and in 23,000.
/// Few floods stop echoes, so a fifth as many raise a doubt if those have stopped too.
const TRIES_TO_DOUBT: u16 = 500;
const TRIES_TO_GIVE_UP: u16 = 1000;
const TRIES_FOR_AN_ERROR: u16 = 100;
const MOST_OWED: u16 = 3000;
/// The most tries a second, in a large venue, a small one and a tiny one.
const MOST_IN_A_VOLLEY: [u16; 3] = [16, 45, 90];
const SIEGES_AT_ONCE: usize = 2;
/// A router that took this many tries is left in peace for a while, and for longer in a large venue.
const TRIES_TO_REST: u16 = 20;
const REST: Duration = Duration::from_secs(30);
const REST_FOR_EACH_MEMBER: Duration = Duration::from_millis(100);
/// An anchor that has never made an error is left for this many such rests.
const RESTS_IF_MUTE: u32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The hop is asked for an error right after the probe. So many times in a row it has made only that one.
    Port(u8),
    /// The probe is sent often enough to get through a flood.
    Siege,
    /// Nothing got through. Whether the router that is timed is there at all.
    Ping,
    /// It is, so the way to it is compared with the way to the gateway, from this depth back.
    Compare(Ttl),
}

#[derive(Clone, Copy)]
struct Inquest {
    /// The probe for the gateway that has drawn nothing.
    probe: Query,
    step: Step,
    may_besiege: bool,
    tries: u16,
    /// How many more it takes, since this host's other probes have drawn what the hop let through.
    owed: u16,
    /// The ends of that probe and of its witness, once they have come.
    pair: [Option<Option<Heard>>; 2],
}

#[derive(Clone, Copy, Default)]
pub(super) struct Kept {
    inquest: Option<Inquest>,
    /// Counts inquests, so that none takes an earlier one's answers.
    round: u8,
    rests_until: Instant,
    /// A trace has met its anchor, or a hop behind that.
    pub has_passed_anchor: bool,
    /// Nothing shows that the way still passes the router that is timed, and no flood is likely to explain that.
    pub is_unmet: bool,
    /// The depth of a hop that the way has left. The next trace starts there.
    pub left_at: Option<Ttl>,
    /// The credit that it had before its way fell silent, and whether that may still be a cut and not a shorter way.
    fallen: Option<(Micros, bool)>,
}

impl Kept {
    pub fn may_be_cut(&self) -> bool {
        self.fallen.is_some_and(|it| it.1)
    }

    pub fn is_settled(&self) -> bool {
        self.inquest.is_none() && !self.is_unmet
    }

    /// The gateway has answered, or a member has as soon as its credit says, which it cannot do from farther off.
    pub fn believe_fall(&mut self) {
        self.fallen.iter_mut().for_each(|it| it.1 = false);
    }
}

impl Listed {
    /// A trace has not met the hop that is kept, or the station has fallen silent.
    pub(super) fn question_kept_hop(&mut self, key: Key, has_reached_gateway: bool) {
        let place = &self.places[&key];
        let Some(way) = place.way else { return };
        // While the gateway answers, traces show a change of way. Only a station whose echoes have stopped is in doubt.
        let may_besiege = !has_reached_gateway || self.has_lost_a_station(place);
        self.open_inquest(key, way.query.at(way.depth), Step::Port(0), may_besiege);
        if !has_reached_gateway {
            self.visit_landmarks(key);
        }
    }

    fn has_lost_a_station(&self, place: &Place) -> bool {
        let mut stations = place.station.into_iter().chain(place.other_anchors().map(|it| it.address));
        stations.any(|station| self.stations[&station].has_died())
    }

    /// A trace has ended in silence short of the anchor, which makes no error for a closed port either.
    pub(super) fn question_anchor(&mut self, key: Key) {
        let place = &self.places[&key];
        if let Some(way) = place.way.filter(|_| place.misses > 0) {
            self.open_inquest(key, way.query.at(way.depth + 1), Step::Siege, true);
        }
    }

    fn open_inquest(&mut self, key: Key, probe: Query, step: Step, may_besiege: bool) {
        let place = &self.places[&key];
        let earns_credit = place.facts.in_line.is_none() && self.turns_early(place).is_none();
        let may_besiege = may_besiege && earns_credit && self.now >= place.kept.rests_until;
        let kept = &mut self.place(key).kept;
        if kept.inquest.is_none() {
            kept.round = kept.round.wrapping_add(1);
            kept.inquest = Some(Inquest { probe, step, may_besiege, tries: 0, owed: 0, pair: [None; 2] });
            self.take_step(key, step);
        }
    }

    fn take_step(&mut self, key: Key, step: Step) {
        let place = self.places.get_mut(&key).expect("the caller has found it");
        let router = place.anchor().map(|it| it.address).or(place.way.map(|way| way.hop));
        let (round, Some(inquest)) = (place.kept.round, &mut place.kept.inquest) else { return };
        (inquest.step, inquest.pair) = (step, [None; 2]);
        // A private address is somebody else's, unless the whole venue is in that network.
        let is_asked = |address: &Key| !is_local(*address) || is_local(key);
        let (hop, router, probe) =
            (place.way.map(|way| way.hop).filter(is_asked), router.filter(is_asked), inquest.probe);
        let (probe, witness) = match step {
            Step::Siege if inquest.may_besiege => return self.sieges.push_back((key, round)),
            Step::Siege => return place.kept.inquest = None,
            Step::Port(_) => (probe, hop.map(|hop| Query::closed_port(hop, 0))),
            Step::Ping => (probe, router.map(Query::echo)),
            Step::Compare(depth) => (probe.at(depth), router.map(|router| Query::echo(router).at(depth))),
        };
        inquest.pair[1] = witness.is_none().then_some(None);
        let wait = match step {
            Step::Port(1..) => PAIR_SPREAD.mul_f64(self.rng.random()),
            _ => Duration::ZERO,
        };
        let pair = [(Some(probe), Task::KeptHop(key, round)), (witness, Task::Witness(key, round))];
        for (query, task) in pair.into_iter().filter_map(|(query, task)| Some((query?, task))) {
            self.prober.send_after(self.now, wait, query, PATIENCE, task);
        }
    }

    fn inquest(&mut self, key: Key, round: u8) -> Option<&mut Inquest> {
        self.places.get_mut(&key).filter(|place| place.kept.round == round)?.kept.inquest.as_mut()
    }

    /// Once a second. Volleys begin small, since most routers have only run out of errors for a moment.
    pub(super) fn press_sieges(&mut self) {
        let mut sieges = std::mem::take(&mut self.sieges);
        sieges.retain(|&(key, round)| self.inquest(key, round).is_some_and(|it| it.step == Step::Siege));
        let most = MOST_IN_A_VOLLEY[usize::from(self.pace.is_small()) + usize::from(self.pace.is_tiny())];
        let mut hops = Vec::new();
        for &(key, round) in &sieges {
            // Two at one router would take each other's errors.
            let hop = self.places[&key].way.map(|way| way.hop);
            if hops.len() == SIEGES_AT_ONCE || hops.contains(&hop) || self.hearing.is_deaf() {
                continue;
            }
            hops.push(hop);
            let Inquest { probe, tries, .. } = *self.inquest(key, round).expect("the others are gone");
            let phase = BETWEEN_TRIES.mul_f64(self.rng.random());
            for nth in 0..most.min(4 + 20 * tries) {
                let wait = phase + BETWEEN_TRIES * nth.into();
                self.prober.send_after(self.now, wait, probe, PATIENCE, Task::Siege(key, round));
            }
        }
        self.sieges = sieges;
    }

    /// `router` has made an error for some probe.
    pub(super) fn count_error(&mut self, router: Key) {
        for nth in 0..self.sieges.len() {
            let (key, round) = self.sieges[nth];
            let is_its_hop = self.places.get(&key).and_then(|it| it.way).is_some_and(|way| way.hop == router);
            if let Some(inquest) = self.inquest(key, round).filter(|_| is_its_hop) {
                inquest.owed = (inquest.owed + TRIES_FOR_AN_ERROR).min(MOST_OWED);
            }
        }
    }

    pub(super) fn handle_siege(&mut self, key: Key, round: u8, heard: Option<Heard>) {
        let Some(inquest) = self.inquest(key, round) else { return };
        if let Some(heard) = heard {
            return self.handle_meeting(key, heard);
        }
        inquest.tries += 1;
        let tries = inquest.tries;
        if inquest.step == Step::Siege && tries >= TRIES_TO_GIVE_UP + inquest.owed {
            self.take_step(key, Step::Ping);
        } else if tries == TRIES_TO_DOUBT
            || (tries == TRIES_TO_DOUBT / 5 && self.has_lost_a_station(&self.places[&key]))
        {
            // An anchor that makes no errors has never been met, and stands on the roster's word.
            let place = self.place(key);
            place.kept.is_unmet = place.anchor().is_none() || place.kept.has_passed_anchor;
            self.review_place(key);
        }
    }

    pub(super) fn handle_pair(&mut self, key: Key, round: u8, is_witness: bool, heard: Option<Heard>) {
        let Some(inquest) = self.inquest(key, round) else { return };
        inquest.pair[usize::from(is_witness)] = Some(heard);
        let Inquest { pair: [Some(own), Some(witness)], step, probe, .. } = *inquest else { return };
        let has_arrived = witness.is_some_and(|it| it.arrived());
        match (step, own) {
            (Step::Compare(depth), Some(own)) if depth < probe.ttl => self.compare(key, own, witness),
            (_, Some(own)) => self.handle_meeting(key, own),
            (Step::Port(absences), None) if has_arrived && absences + 1 < PAIRS => {
                self.take_step(key, Step::Port(absences + 1))
            }
            (Step::Port(_), None) if has_arrived => self.drop_hop(key),
            (Step::Port(_) | Step::Siege, None) => self.take_step(key, Step::Siege),
            (Step::Ping, None) if has_arrived => self.take_step(key, Step::Compare(probe.ttl)),
            (Step::Ping, None) => self.bury_hop(key),
            (Step::Compare(_), None) if witness.is_some_and(|it| it.expired()) => self.part_ways(key),
            (Step::Compare(depth), None) if depth > Ttl::FIRST => {
                self.take_step(key, Step::Compare(depth - 1))
            }
            (Step::Compare(_), None) => self.close_inquest(key),
        }
    }

    /// `own` is the deepest hop that answers on the way to the gateway, and `witness` is as deep on the way to the station.
    fn compare(&mut self, key: Key, own: Heard, witness: Option<Heard>) {
        let place = &self.places[&key];
        let anchor = place.anchor().and_then(|it| self.stations[&it.address].floor());
        let is_short_of = |rtt: Micros| own.rtt + NEWS + self.census.widest(rtt) < rtt;
        if anchor.is_some_and(|anchor| !is_short_of(anchor)) {
            self.drop_hop(key);
        } else if witness.is_some_and(|it| it.from != own.from && is_short_of(it.rtt)) {
            self.part_ways(key);
        } else {
            // A flood that lets nothing through would look the same, so the credit stays, and so does the doubt.
            self.close_inquest(key);
        }
    }

    /// A router has answered where there had been silence.
    fn handle_meeting(&mut self, key: Key, heard: Heard) {
        self.meet_hop(key);
        if self.places[&key].way.is_none_or(|way| way.hop != heard.from) {
            self.begin_trace(key);
        }
        self.review_place(key);
    }

    pub(super) fn meet_hop(&mut self, key: Key) {
        self.close_inquest(key);
        let place = self.place(key);
        place.kept.is_unmet = false;
        if place.landmarks.stranger.is_some() {
            place.landmarks = Default::default();
        }
    }

    fn close_inquest(&mut self, key: Key) {
        let (now, rest) = (self.now, REST.max(REST_FOR_EACH_MEMBER * self.pace.members as u32));
        let kept = &mut self.place(key).kept;
        match kept.inquest.take().map_or(0, |it| it.tries) {
            TRIES_TO_GIVE_UP.. if !kept.is_unmet => kept.rests_until = now + rest * RESTS_IF_MUTE,
            TRIES_TO_REST.. => kept.rests_until = now + rest,
            _ => {}
        }
    }

    /// The way to the gateway does not pass the router that is timed.
    fn part_ways(&mut self, key: Key) {
        self.drop_hop(key);
        if self.places[&key].anchor().is_some() {
            self.leave_anchors(key);
            self.conclude_check(key, true);
        }
    }

    /// Nothing at all is heard of the hop, so the places that wait to besiege it need not.
    fn bury_hop(&mut self, key: Key) {
        let station = self.places[&key].station;
        let waiting = self.sieges.clone().into_iter().filter(|&it| it.0 != key);
        for (other, round) in waiting {
            if self.inquest(other, round).is_some() && self.places[&other].station == station {
                self.drop_hop(other);
            }
        }
        self.drop_hop(key);
    }

    fn drop_hop(&mut self, key: Key) {
        let place = self.place(key);
        (place.kept.inquest, place.kept.is_unmet) = (None, false);
        place.kept.left_at = place.way.take().map(|way| way.depth);
        // What a member said of the old way would have the next trace wait for a hop that is not there.
        (place.trace, place.hint, place.sieges) = (None, Some(None), 0);
        if place.anchor().is_some() {
            // The way may still pass the anchor, so two more traces must fall short of that.
            self.set_doubts(key, MOST_DOUBTS - 2);
        } else {
            self.want_trace(key);
            self.time_way(key);
            self.time_afresh(key, Micros::ZERO);
        }
        self.begin_trace(key);
        self.review_place(key);
    }

    /// The place's credit is about to change, though no trace has shown where its gateway now is.
    pub(super) fn note_fall(&mut self, key: Key) {
        let place = self.place(key);
        let before = place.kept.fallen.filter(|it| it.1).map(|it| it.0);
        let credit = before.max(place.standing.credit).filter(|_| place.facts.in_line.is_none());
        place.kept.fallen = credit.map(|credit| (credit, true));
    }

    /// A probe that expires may have gone round a loop or met a queue, so the hop's own round trip must bear that out.
    fn goes_to(&self, place: &Place, rtt: Micros) -> bool {
        let floor = place.station.and_then(|station| self.stations[&station].floor());
        let hop = place.way.and_then(|way| way.rtt).min(floor);
        hop.is_some_and(|hop| hop + NEWS + self.census.widest(rtt) >= rtt)
    }

    fn goes_to_anchor(&self, place: &Place) -> bool {
        let anchor = place.facts.anchors.first().and_then(|it| self.stations[&it.address].floor());
        anchor.is_some_and(|rtt| self.goes_to(place, rtt))
    }

    /// Its way has left its anchors, and has not come back as far as the first.
    pub(super) fn falls_short_of_anchors(&self, place: &Place) -> bool {
        place.has_left_anchors && !self.goes_to_anchor(place)
    }

    /// A trace has ended. If the way is as long as before it fell silent, it was only cut. Its anchors are good again
    /// if it goes as far as the first of them.
    pub(super) fn review_fall(&mut self, key: Key, has_reached_gateway: bool) {
        let place = &self.places[&key];
        let Some((credit, _)) = place.kept.fallen.filter(|_| place.landmarks.stranger.is_none()) else {
            return;
        };
        let floor = place.station.and_then(|station| self.stations[&station].floor());
        let longest = place.facts.anchors.iter().map(|it| Micros::there_and_back(it.length)).max();
        let is_back = self.goes_to(place, credit - longest.unwrap_or_default().max(place.facts.last_link));
        let (passes_anchor, place) = (self.goes_to_anchor(place), self.place(key));
        place.kept.fallen.take_if(|_| is_back || (has_reached_gateway && floor.is_some()));
        if has_reached_gateway {
            place.kept.believe_fall();
        }
        if passes_anchor && std::mem::take(&mut place.has_left_anchors) {
            self.use_anchor(key, 0);
        }
    }
}
