//! Finds the hop before a gateway, on this sender's own way there.
//!
//! No host sees a probe to a gateway, so every hop at which one expires is real, and is not the last router.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;
use rand::seq::IndexedRandom;
use smallvec::SmallVec;

use super::places::{Key, Place};
use super::reports::Claim;
use super::scouts::NEWS;
use super::screening::Grounds;
use super::{Listed, PATIENCE, Task};
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// Where a trace starts if the gateway answers nothing, and no other has either.
const USUAL_DEPTH: Ttl = Ttl(12);
/// How many silent hops past the deepest that answers are tried, if the gateway is silent too.
const SILENT_HOPS: u8 = 2;

/// A place has left its anchor once this many traces in a row have met silence there, while the anchor reported other
/// errors. A flood does that by chance once in 65,000 times at most. A quarter as many do if they meet another router.
pub(super) const MOST_DOUBTS: u8 = 8;
/// A flood that lets one probe in a hundred through stops this many in a row once in 150 times.
pub(super) const MOST_TRIES: u16 = 500;
/// They go this many at a time, in a large venue, a small one and a tiny one.
const IN_A_VOLLEY: [u16; 3] = [2, 6, 12];
/// A hop that stays silent through this many such sieges sends no errors at all.
const MOST_SIEGES: u8 = 2;
const MOST_SHORT_TRACES: u8 = 5;
/// Each of those tries waits this long past the gateway's round trip.
const SPARE_WAIT: Duration = Duration::from_millis(100);
/// Linux makes one error a second for each prober.
const SECOND_LOOK_GAP: Duration = Duration::from_secs(1);

/// A way can pass one address twice, through a firewall or where private ones are used again. This often it is a loop.
const LAPS: usize = 3;

/// A member can silence its gateway at will, so that buys it a new search only this often.
const AFRESH_GAP: Duration = Duration::from_secs(300);

/// The deepest hop that is known on the way to a gateway.
#[derive(Clone, Copy, Debug)]
pub(super) struct Way {
    pub hop: Ipv4Addr,
    pub depth: Ttl,
    /// The flow that met it.
    pub query: Query,
    /// By the probe that expired there.
    pub rtt: Option<Micros>,
    /// The gateway is the very next.
    pub is_last: bool,
}

pub(super) struct Trace {
    /// One flow throughout, so that every probe takes the same branches.
    query: Query,
    start: Ttl,
    /// A gateway that answers is looked for this far, however many hops before it are silent.
    reach: Ttl,
    /// A bit for each depth.
    tried: u64,
    deepest: Option<Way>,
    /// The routers that it has met.
    met: SmallVec<[Ipv4Addr; 4]>,
    arrives: Option<Ttl>,
    /// It has ended at a router that had no route, as one has for a missing gateway and also during a cut.
    is_refused: bool,
    /// How often a silent hop right before the gateway is still to be tried. `None` until that comes up.
    tries: Option<u16>,
    /// Of those, how many are away besides the last.
    away: u16,
}

impl Trace {
    fn next(&self, known: Option<Way>) -> Option<Ttl> {
        let is_new = |ttl: &Ttl| self.tried & 1 << ttl.0 == 0;
        let upwards = |from: Ttl| {
            let last = self.arrives.map_or((from + SILENT_HOPS).max(self.reach), |arrives| arrives - 1);
            (from + 1).to(last.min(Ttl::DEEPEST)).find(is_new)
        };
        // A hop that has only fallen silent is kept, so a flood takes nothing away.
        let first = self.keeps(known).map_or(Ttl::FIRST, |way| way.depth);
        let downwards = || first.to(self.arrives.map_or(self.start, |arrives| arrives - 1)).rfind(is_new);
        match self.deepest {
            Some(way) => upwards(way.depth),
            None if self.reach > Ttl::ZERO => upwards(self.start).or_else(downwards),
            None => downwards(),
        }
    }

    fn keeps(&self, known: Option<Way>) -> Option<Way> {
        known.filter(|way| self.arrives.is_none_or(|arrives| arrives > way.depth))
    }

    fn handle(&mut self, ttl: Ttl, heard: Option<Heard>) {
        self.tried |= 1 << ttl.0;
        match heard {
            Some(heard) if heard.expired() => {
                self.met.extend(self.deepest.is_none_or(|way| way.depth != ttl).then_some(heard.from));
                self.deepest = Some(Way {
                    hop: heard.from,
                    depth: ttl,
                    query: self.query,
                    rtt: Some(heard.rtt),
                    is_last: false,
                });
            }
            Some(heard) => self.arrives = Some(heard.depth.map_or(ttl, |depth| depth.min(ttl))),
            None => {}
        }
    }

    fn is_in_a_loop(&self) -> bool {
        self.met.iter().filter(|&it| Some(it) == self.met.last()).count() >= LAPS
    }

    fn conclude(&self, known: Option<Way>) -> Option<Way> {
        let found = self.deepest.map(|way| Way { is_last: self.arrives == Some(way.depth + 1), ..way });
        found.or(self.keeps(known))
    }
}

impl Place {
    pub fn is_traced_afresh(&self) -> bool {
        self.afresh_at > Instant::ZERO
            && !self.standing.is_traced
            && self.anchor().is_none()
            && self.facts.in_line.is_none()
    }
}

pub(super) fn probe_of(gateway: Key, is_echo: bool, flow: u8) -> Query {
    match is_echo {
        true => Query::echo(gateway).repeated(flow),
        false => Query::closed_port(gateway, flow).repeated(flow % 16),
    }
}

/// An address that means nothing outside its own network, and so is never probed.
pub(super) fn is_local(address: Ipv4Addr) -> bool {
    let is_shared = matches!(address.octets(), [100, 64..=127, ..]);
    address.is_private() || address.is_link_local() || address.is_loopback() || is_shared
}

impl Listed {
    pub(super) fn want_trace(&mut self, key: Key) {
        if !std::mem::replace(&mut self.place(key).awaits_trace, true) {
            self.sweeps.traces.insert(self.now, self.rng.random(), key);
            if self.has_started {
                self.trace_soon(key);
            }
        }
    }

    pub(super) fn begin_trace(&mut self, key: Key) {
        let Some(place) =
            self.places.get(&key).filter(|place| place.trace.is_none() && place.facts.has_gateway)
        else {
            return;
        };
        if place.depth.is_none() && place.anchor().is_none() && place.hint.is_none() {
            // Where to look is harmless to take from a member, since any hop that answers is real.
            let member = place.members.choose(&mut self.rng).and_then(|&id| self.roster.member(id));
            let query = member.map(|member| Query::closed_port(*member.address.ip(), 0));
            return query.into_iter().for_each(|query| self.send(query, Task::Hint(key)));
        }
        let station =
            place.station.filter(|_| place.anchor().is_some()).map(|station| &self.stations[&station]);
        let (anchor_depth, station) = (station.and_then(|it| it.depth), station.and_then(|it| it.hops_back));
        let start = match (place.way, place.depth, station) {
            (Some(way), ..) => way.depth + u8::from(!way.is_last),
            (None, Some(depth), _) => depth - 1,
            (None, None, Some(hops_back)) => anchor_depth.unwrap_or(Ttl(hops_back) + 1),
            // A check of an anchor can wait until its depth is known.
            (None, None, None) if place.anchor().is_some() => return,
            _ => place
                .hint
                .flatten()
                .or_else(|| self.places.values().filter_map(|it| it.depth).max())
                .unwrap_or(USUAL_DEPTH),
        };
        let reach = place
            .depth
            .map(|depth| depth + 2 * SILENT_HOPS)
            .or(anchor_depth.map(|depth| depth + 1))
            // The way went farther before, perhaps past a silent router.
            .or(place.kept.may_be_cut().then_some(start))
            .unwrap_or_default();
        let query = probe_of(key, place.answered_echo.unwrap_or(place.by_echo), 0);
        let start = self
            .place(key)
            .kept
            .left_at
            .take()
            .map_or(start, |depth| depth - 1)
            .clamp(Ttl::FIRST, Ttl::DEEPEST);
        self.place(key).trace = Some(Box::new(Trace {
            query,
            start,
            reach,
            tried: 0,
            deepest: None,
            met: SmallVec::new(),
            arrives: None,
            is_refused: false,
            tries: None,
            away: 0,
        }));
        self.send(query.at(start), Task::Trace(key));
    }

    pub(super) fn handle_hint(&mut self, key: Key, heard: Option<Heard>) {
        if let Some(place) = self.places.get_mut(&key) {
            place.hint =
                Some(heard.filter(Heard::arrived).map(|heard| (heard.place() - 2).min(Ttl::DEEPEST)));
            self.begin_trace(key);
        }
    }

    pub(super) fn handle_trace(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get_mut(&key) else { return };
        let Some(trace) = place.trace.as_mut().filter(|trace| trace.query.at(query.ttl) == query) else {
            return;
        };
        trace.handle(query.ttl, heard);
        trace.is_refused |= heard.is_some_and(|heard| heard.has_no_route());
        // Neither shows anything of the way that copies will take once they get through again.
        let is_in_a_loop = trace.is_in_a_loop() && self.has_started;
        if (trace.is_refused && place.depth.is_some()) || is_in_a_loop {
            place.has_looped = is_in_a_loop;
            return place.trace = None;
        }
        if let Some(heard) = heard.filter(Heard::arrived) {
            place.gateway.sample(heard.rtt);
        }
        if trace.away > 0 {
            return trace.away -= 1;
        }
        if let Some(ttl) = trace.next(place.way) {
            return self.send(query.at(ttl), Task::Trace(key));
        }
        if self.press_on(key, query) {
            return;
        }
        let place = self.place(key);
        // The loop may have ended while this trace was in it.
        if std::mem::take(&mut place.has_looped) {
            place.trace = None;
            return self.begin_trace(key);
        }
        let (trace, is_anchored) =
            (place.trace.take().expect("it has just been answered"), place.anchor().is_some());
        let (way, was_beside) = (trace.conclude(place.way), place.standing.is_beside);
        // A neighbour can silence its gateway by a flood, and must not get the margin by that.
        let is_beside = match trace.arrives {
            Some(depth) => depth == Ttl::FIRST && !trace.is_refused,
            None => was_beside && trace.deepest.is_none(),
        };
        place.was_refused = trace.is_refused;
        let is_fresh = trace.deepest.is_some();
        let has_reached_gateway = trace.arrives.is_some() && !trace.is_refused;
        let old = std::mem::replace(&mut place.way, way);
        // Other probes may have spent a router's errors, so a trace that ends short of a live gateway is tried again.
        let is_short = !is_anchored && !is_beside && trace.reach > Ttl::ZERO && trace.arrives.is_none();
        place.short_traces = place.short_traces.saturating_add(u8::from(is_short));
        let tries_again = is_short && place.short_traces < MOST_SHORT_TRACES;
        (place.standing.is_traced, place.standing.is_beside) =
            (place.standing.is_traced || !tries_again, is_beside);
        if is_beside != was_beside {
            self.recount();
        }
        if tries_again {
            self.trace_again(key);
        }
        // A hop short of the last may be hidden by a flood, which lets a probe through now and then.
        if !is_anchored && !trace.is_refused && (is_beside || way.is_some_and(|way| way.is_last)) {
            self.end_tracing(key);
        }
        if is_anchored {
            self.check_anchor(key, way, is_fresh);
        } else {
            self.check_hop(key, old);
            self.follow_way(key, old);
            if is_fresh || way.is_none() {
                self.meet_hop(key);
            }
        }
        self.review_fall(key, has_reached_gateway);
        if !is_fresh {
            self.question_kept_hop(key, has_reached_gateway);
        }
        self.review_place(key);
    }

    /// The hop that is timed for a place with no anchor can be left behind too. `old` is what the last trace found.
    fn check_hop(&mut self, key: Key, old: Option<Way>) {
        let place = &self.places[&key];
        let floor = place.station.and_then(|station| self.stations[&station].floor());
        let new = place.way.filter(|way| way.is_last && old.is_some_and(|old| old.hop != way.hop));
        let has_left = floor
            .zip(new.and_then(|way| way.rtt))
            .is_some_and(|(floor, rtt)| rtt + NEWS + self.census.widest(floor) < floor);
        self.set_doubts(key, 0);
        self.report_check(key, has_left);
    }

    /// The place's auditors have seen its way leave the router that is timed.
    pub(super) fn handle_outdated(&mut self, key: Key) {
        if self.places[&key].anchor().is_some() {
            // A trace keeps a hop that has only fallen silent, and this one may be the anchor.
            let place = self.place(key);
            (place.way, place.trace) = (None, None);
            self.leave_anchors(key);
        } else {
            // The hop differs from sender to sender, so this one's may well be right.
            self.set_doubts(key, 1);
            self.trace_soon(key);
        }
    }

    /// The gateway answers again. If the way was cut, the silence that its traces met meanwhile has shown nothing.
    pub(super) fn trace_afresh(&mut self, key: Key) {
        let (now, is_healing, place) = (self.now, self.now < self.recall_at, self.place(key));
        let is_found = !place.facts.has_gateway
            || place.anchor().is_some()
            || place.standing.is_beside
            || place.way.is_some_and(|way| way.is_last && !place.was_refused);
        if is_found || now < place.afresh_at || (place.trace.is_none() && !place.standing.is_traced) {
            return;
        }
        place.trace.take_if(|trace| trace.arrives.is_none());
        (place.sieges, place.short_traces, place.afresh_at) = (0, 0, now + AFRESH_GAP);
        // Otherwise a flood of errors explains the silence, and the node does not wait for another siege.
        place.standing.is_traced &= place.answered_echo == Some(false) && !is_healing;
        self.want_trace(key);
        self.trace_soon(key);
    }

    pub(super) fn trace_soon(&mut self, key: Key) {
        let spread = self.pace.joiner_spread().mul_f64(self.rng.random());
        self.sweeps.traces.out_of_turn.insert((self.now + spread, key));
    }

    /// Tries the hop right before the gateway again, if it is silent and may be flooded. False if the trace is over.
    fn press_on(&mut self, key: Key, query: Query) -> bool {
        let place = &self.places[&key];
        let trace = place.trace.as_ref().expect("it has just been answered");
        let is_hidden = |last: &Ttl| *last > Ttl::ZERO && trace.deepest.is_none_or(|way| way.depth < *last);
        let Some(last) = trace.arrives.map(|arrives| arrives - 1).or(place.hint.flatten()).filter(is_hidden)
        else {
            return false;
        };
        let round_trip = place.gateway.get().map_or(PATIENCE, |rtt| rtt.whole() + SPARE_WAIT).min(PATIENCE);
        let is_reported =
            place.doubts > 0 || place.members.iter().any(|&id| self.reports.is_open(Claim::Outdated(id)));
        let is_needed = place.anchor().is_none()
            && place.sieges < MOST_SIEGES
            && place.way.is_none_or(|way| way.depth < last);
        // Silence past a station that the way still passes hides nothing that counts.
        let floor = place
            .station
            .filter(|_| place.anchor().is_some() || place.way.is_some_and(|way| way.is_last))
            .and_then(|it| Some(self.stations[&it].gauge?.floor));
        let hop = trace.deepest.and_then(|way| way.rtt);
        let may_hide =
            floor.is_some_and(|floor| hop.is_none_or(|hop| hop + NEWS + self.census.widest(floor) < floor));
        let (left, is_traced) = (trace.tries, place.standing.is_traced);
        // Most such hops are silent for good. A large venue would flood them itself if every sender tried at its start.
        let is_needed = is_needed
            && left.is_none()
            && (self.pace.is_small() || (is_traced && self.has_patience(Grounds::HiddenHop)));
        let tries = match left {
            Some(tries) => tries,
            None if is_needed || (may_hide && (is_reported || self.has_patience(Grounds::MissedAnchor))) => {
                MOST_TRIES
            }
            None => 0,
        };
        let volley =
            IN_A_VOLLEY[usize::from(self.pace.is_small()) + usize::from(self.pace.is_tiny())].min(tries);
        let place = self.place(key);
        place.sieges += u8::from(is_needed);
        let trace = place.trace.as_mut().expect("it has just been answered");
        (trace.tries, trace.away) = (Some(tries - volley), volley.saturating_sub(1));
        (0..volley).for_each(|nth| {
            self.prober.send_spaced(self.now, nth, query.at(last), round_trip, Task::Trace(key))
        });
        volley > 0
    }

    /// A gateway that answers far sooner than its anchor has left it, unless the anchor is slow or has just come nearer.
    pub(super) fn check_if_behind(&mut self, key: Key, rtt: Micros, has_fallen: bool) {
        let place = &self.places[&key];
        let Some(anchor) = place.station.filter(|_| place.anchor().is_some()) else { return };
        let station = &self.stations[&anchor];
        let is_nearer = station.round_trip(&self.census).is_some_and(|it| rtt - place.length() + NEWS < it);
        let is_plain = is_nearer && self.turns_early(place).is_none();
        if has_fallen {
            // A sender that can time the anchor again at once need not go by other gateways meanwhile.
            let must_wait = !self.pace.is_small() && !self.pace.is_busy();
            self.place(key).caps_until = station.samples + u32::from(must_wait);
            if !must_wait {
                self.hasten_station(anchor, self.pace.joiner_spread() / 4);
            }
        }
        if is_plain && self.places[&key].caps_until != u32::MAX {
            self.trace_soon(key);
        }
    }

    fn trace_again(&mut self, key: Key) {
        let pause = SECOND_LOOK_GAP.mul_f64(self.rng.random_range(1.0..2.0));
        self.sweeps.traces.out_of_turn.insert((self.now + pause, key));
    }

    pub(super) fn end_tracing(&mut self, key: Key) {
        if std::mem::take(&mut self.place(key).awaits_trace) {
            self.sweeps.traces.remove(key);
        }
    }

    /// A trace has ended, and `old` is what the last one found. What another router earned does not carry over.
    fn follow_way(&mut self, key: Key, old: Option<Way>) {
        let station = self.places[&key].station;
        self.time_way(key);
        let place = &self.places[&key];
        if place.station == station && station.is_some() {
            return;
        }
        // An echo and a datagram may meet one router by two cables.
        let is_other_flow = old.zip(place.way).is_some_and(|(old, new)| old.query != new.query);
        let branch = old.and_then(|old| old.rtt).filter(|_| is_other_flow).map(|rtt| Micros(rtt.0 / 5));
        let is_outgrown =
            place.cap().zip(place.way.and_then(|way| way.rtt)).is_some_and(|it| it.0 + NEWS < it.1);
        if is_outgrown {
            self.renew_caps(key);
        }
        self.time_afresh(key, branch.unwrap_or_default());
    }

    /// Times the place at the deepest hop that is known.
    pub(super) fn time_way(&mut self, key: Key) {
        let way = self.places[&key].way;
        // Private addresses are used again at every site, so such a hop goes by the first place that was found behind it.
        let is_behind = |way: Way, other: &Place| {
            let is_same = |it: Way| {
                (it.hop, it.depth) == (way.hop, way.depth)
                    && it.rtt.zip(way.rtt).is_some_and(|(a, b)| (a - b).abs() <= NEWS)
            };
            other.anchor().is_none() && other.way.is_some_and(is_same)
        };
        let shared = |way: Way| {
            self.places.iter().filter(|it| *it.0 != key && is_behind(way, it.1)).find_map(|it| it.1.station)
        };
        let station = way.map(|way| if is_local(way.hop) { shared(way).unwrap_or(key) } else { way.hop });
        self.time_at(key, station);
        if let Some(station) = station.filter(|_| way.is_some_and(|way| is_local(way.hop))) {
            self.stations.get_mut(&station).expect("it has just been opened").by_expiry = true;
        }
    }

    /// If the place's new hop is at another distance, it waits again, and is credited no more than that hop has shown.
    pub(super) fn time_afresh(&mut self, key: Key, branch: Micros) {
        let place = &self.places[&key];
        let (old, station) = (place.standing.credit, place.station);
        let new = place.way.and_then(|way| way.rtt).map(|rtt| rtt + place.length());
        let is_same =
            |(old, new): (Micros, Micros)| (old - new).abs() <= NEWS + branch.max(self.census.widest(old));
        if !self.has_started
            || old.zip(new).is_some_and(is_same)
            || place.standing.is_beside
            || place.facts.in_line.is_some()
        {
            return;
        }
        if place.was_refused || !place.way.is_some_and(|way| way.is_last) {
            self.note_fall(key);
        }
        let marks = &mut self.place(key).landmarks;
        *marks = marks.outdated();
        self.reopen(key, old.min(new));
        station.into_iter().for_each(|station| self.hasten_station(station, self.pace.joiner_spread()));
    }

    pub(super) fn set_doubts(&mut self, key: Key, doubts: u8) {
        if std::mem::replace(&mut self.place(key).doubts, doubts) != doubts {
            self.tally.doubts = self.places.values().map(|place| place.doubts).max().unwrap_or(0);
        }
    }

    /// A way that passes the anchor has a hop that is about as far.
    fn check_anchor(&mut self, key: Key, way: Option<Way>, is_fresh: bool) {
        let place = &self.places[&key];
        let Some((anchor, gauge)) = place.station.and_then(|it| Some((it, self.stations[&it].gauge?))) else {
            return;
        };
        // The trace may have taken quicker branches than any sample of the anchor has.
        let station = &self.stations[&anchor];
        let is_unsounded = self.pace.is_tiny() && station.flows.are_wanted();
        let branches = if self.census.is_taken() && !is_unsounded {
            self.census.widest(gauge.floor) * 2
        } else {
            Micros(gauge.floor.0 / 5)
        };
        let unmet = if gauge.is_sounded(&self.census, 2) && !is_unsounded { gauge.width() } else { branches };
        // Another router may answer by a quicker branch than any of the anchor's replies takes.
        let unmet = unmet.max(station.flows.width().min(Micros(gauge.floor.0 / 5)));
        let nearest = station.floor().unwrap_or(gauge.floor) - NEWS - unmet;
        let falls_short = way.is_none_or(|way| way.rtt.is_some_and(|rtt| rtt < nearest));
        if !falls_short || self.turns_early(place).is_some() || place.standing.is_beside {
            if is_fresh && !falls_short {
                (self.place(key).caps_until, self.place(key).kept.has_passed_anchor) = (u32::MAX, true);
                self.meet_hop(key);
            }
            self.set_doubts(key, 0);
            return self.conclude_check(key, false);
        }
        // The anchor itself may have come nearer, so it is asked again either way.
        let is_plain = is_fresh && way.is_some_and(|way| way.is_last);
        let query = if is_plain {
            Query::echo(anchor).repeated(self.rng.random())
        } else {
            Query::closed_port(anchor, self.rng.random())
        };
        self.send(query, Task::SecondLook(key));
    }

    /// The anchor has been asked again, since a trace did not meet it.
    pub(super) fn handle_second_look(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get(&key).filter(|place| place.anchor().is_some()) else { return };
        let hop = place.way.and_then(|way| way.rtt).unwrap_or_default();
        if !heard.is_some_and(|heard| heard.arrived() && heard.rtt > hop + NEWS) {
            if heard.is_none() && !query.echo {
                self.question_anchor(key);
            }
            self.set_doubts(key, 0);
            return self.conclude_check(key, false);
        };
        if let Some(station) = place.station.and_then(|station| self.stations.get_mut(&station)) {
            station.depth = station.depth.max(heard.and_then(|heard| heard.depth));
        }
        let doubts = place.doubts + if query.echo { MOST_DOUBTS / 4 } else { 1 };
        self.set_doubts(key, doubts);
        if doubts < MOST_DOUBTS {
            return self.trace_again(key);
        }
        self.leave_anchors(key);
        self.conclude_check(key, true);
    }

    /// From now on the place is timed as one with no anchor.
    pub(super) fn leave_anchors(&mut self, key: Key) {
        if self.places[&key].misses > 0 {
            self.note_fall(key);
        }
        self.set_doubts(key, 0);
        self.place(key).has_left_anchors = true;
        self.findings.has_any_left = true;
        self.use_anchor(key, Place::LEFT);
        self.time_way(key);
        self.time_afresh(key, Micros::ZERO);
        // What its anchor earned it cannot stand while the hop is being timed.
        let place = self.place(key);
        place.standing.credit = place.way.and_then(|way| way.rtt).min(place.standing.credit);
        self.revision += 1;
        self.review_place(key);
    }
}
