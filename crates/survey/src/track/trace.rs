//! Follows this node's own way to a subnet, as far as the deepest hop that passes on a probe for its blind address.
//!
//! No host sees these probes, so no reply can be forged. A wrong guess of the depth only costs probes.

use std::net::Ipv4Addr;

use evencast_distance::Ttl;
use evencast_distance::gauge::Gauge;
use evencast_distance::probe::{Heard, Query};
use evencast_types::Instant;
use rand::Rng;

use super::scouts::NEWS;
use super::standing::OWN_SITE;
use super::walk::{LONGEST_SILENCE, Walk};
use super::{Anchor, AnchorId, RouteToSubnet, SubnetId, Task, Tracker};
use crate::{Blind, Door, Hints};

/// Where a search starts if nothing says how long the way is.
const BLIND_GUESS: Ttl = Ttl(8);
/// The pace of traces that another's change of way has prompted. Senders find a change turns apart, so it is no rush.
const RETRACES_PER_TURN: u32 = 6;
/// A flooded router answers the second probe of a pair and not the first once in a hundred times.
const PAIRS_TO_PART: u8 = 2;
/// A router that is pinged loses its credit when this many traces in a row have shown neither it nor the last router.
pub(super) const SHORTFALLS_TO_PART: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub(super) enum Search {
    /// The member is asked how many hops away it is.
    Guessing(Trace),
    Hopping(Trace),
    /// It leaves right after a probe of the trace, to show whether that one's silence means anything.
    Witnessing,
    /// The way to the beacon is asked at the deepest hop of a trace that has fallen short of it.
    Comparing(Trace),
    /// The depth after that is tried again, with the way to the beacon as its witness.
    Parting(Trace),
    /// No end has been found, so the depths past the anchor are tried now and then.
    Peeking,
    /// The hop before the last router is silent, perhaps flooded.
    Hunting,
    /// That address is pinged, with too little TTL to reach the last router.
    Confirming(Heard),
    /// The last router is timed, which exposes a slow hop before it.
    Beyond,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Trace {
    pub walk: Walk,
    is_retry: bool,
    /// Nothing has cast doubt on the way, so meeting its anchor, or the hop that the panel met, is enough.
    is_routine: bool,
    /// It has stopped at such a hop.
    pub is_known: bool,
    /// The member has answered from just behind the first router.
    pub is_next_door: bool,
    /// How often replies have shown that the way does not pass the beacon that is credited.
    partings: u8,
}

impl Trace {
    pub fn has_parted(&self) -> bool {
        self.partings >= PAIRS_TO_PART
    }
}

impl Blind {
    /// An ordinary address of the subnet, whose probes do expire at the last router.
    pub(super) fn beside(self) -> Query {
        Query::closed_port(Ipv4Addr::from_bits(self.address.to_bits() ^ 2), 0)
    }
}

impl Tracker {
    /// A flood lets a few errors through, and no echo is rate-limited. So one that gets through is enough.
    pub(super) fn hunt(&mut self, id: SubnetId, depth: Ttl) {
        if let Some(blind) = self.subnets[&id].finding.blind() {
            self.send(blind.query(0).at(depth), Task::Trace(id, Search::Hunting));
        }
    }

    pub(super) fn peek(&mut self, id: SubnetId, past: Ttl) {
        let skipped = if self.rng.random() { 0 } else { self.rng.random_range(1..=LONGEST_SILENCE) };
        if let Some(blind) = self.subnets[&id].finding.blind() {
            let ttl = (past + 1 + skipped).min(Ttl::DEEPEST);
            self.send(blind.query(0).at(ttl), Task::Trace(id, Search::Peeking));
        }
    }

    pub(super) fn start_trace(&mut self, id: SubnetId) {
        let is_thorough = self.rng.random_ratio(1, 8);
        let subnet = self.subnet_mut(id);
        let is_routine = subnet.doubts == 0
            && subnet.gap.is_none()
            && (subnet.way == RouteToSubnet::Untraced || !is_thorough);
        subnet.is_owed_a_trace = false;
        let trace = Trace { is_routine, ..Trace::default() };
        (subnet.is_tracing, subnet.doubts) = (true, subnet.doubts.saturating_sub(1));
        let subnet = &self.subnets[&id];
        if subnet.finding.blind().is_none() {
            return self.glance(id);
        }
        match (subnet.way, self.roster.member(subnet.peers[0])) {
            (RouteToSubnet::By(_, depth), _) => self.walk_from(id, depth, trace),
            _ if subnet.depth > Ttl(2) => self.walk_from(id, subnet.depth - 1, trace),
            (_, Some(member)) => {
                self.send(
                    Query::closed_port(*member.address.ip(), 0),
                    Task::Trace(id, Search::Guessing(trace)),
                );
            }
            (_, None) => self.walk_from(id, BLIND_GUESS, Trace::default()),
        }
    }

    /// The router that the subnet is credited by, if that is timed by ping, and so answers wherever the way has gone.
    pub(super) fn pinged_for(&self, id: SubnetId) -> Option<AnchorId> {
        let own = self.subnets[&id].own_anchor().filter(|it| self.anchors[it].live_gauge().is_some());
        let is_pinged = |it: &AnchorId| self.anchors[it].is_beacon && self.anchors[it].live_gauge().is_some();
        own.or(self.timed_at(id)).filter(is_pinged)
    }

    /// That router, if it lies farther off than `hop`.
    pub(super) fn pinged_past(&self, id: SubnetId, hop: Heard) -> Option<AnchorId> {
        self.pinged_for(id).filter(|it| {
            let anchor = &self.anchors[it];
            let rtt = hop.rtt - self.uplink.standing_queue(Instant::ZERO);
            let is_past = |floor| rtt + NEWS + self.census.widest(floor) < floor;
            anchor.address != hop.from && anchor.gauge.is_some_and(|it| is_past(it.floor))
        })
    }

    /// The way to `moved` has left its anchor `old` for a later hop. Whatever shares the stretch that changed would
    /// wait a turn each at one router, so those ways are traced out of turn, from `depth`.
    pub(super) fn retrace_siblings(&mut self, now: Instant, moved: SubnetId, old: AnchorId, depth: Ttl) {
        let router = self.subnets[&moved].finding.hints.router;
        // No way to another site turns so soon, so the change is on this node's side of the anchor.
        let is_own_side = self.anchors[&old].depth < OWN_SITE;
        let shares = |id: &SubnetId| {
            let subnet = &self.subnets[id];
            *id != moved
                && subnet.own_anchor() == Some(old)
                && (is_own_side || subnet.finding.hints.router == router)
        };
        let siblings: Vec<_> = self.anchors[&old].subnets.iter().copied().filter(shares).collect();
        self.retrace_soon(now, siblings.into_iter().map(|id| (id, depth)).collect());
    }

    /// Books a trace out of turn for each of `ways`, from the depth that it gives.
    pub(super) fn retrace_soon(&mut self, now: Instant, mut ways: Vec<(SubnetId, Ttl)>) {
        ways.retain(|(id, _)| self.retraces.iter().all(|it| it.1 != *id));
        let gap = self.turns.period() / RETRACES_PER_TURN;
        for ((id, depth), nth) in ways.into_iter().zip(0..) {
            self.subnet_mut(id).doubts = 1;
            self.retraces.insert((now + gap.mul_f64(f64::from(nth) + self.rng.random::<f64>()), id, depth));
        }
    }

    /// Starts the next of those that is due. False if none is.
    pub(super) fn retrace(&mut self, now: Instant) -> bool {
        let Some(&(at, id, depth)) = self.retraces.first().filter(|it| it.0 <= now) else { return false };
        self.retraces.remove(&(at, id, depth));
        if let Some(subnet) = self.subnets.get_mut(&id).filter(|it| it.doubts > 0 && !it.is_tracing) {
            (subnet.is_tracing, subnet.doubts) = (true, 0);
            self.walk_from(id, depth, Trace::default());
        }
        true
    }

    fn door(&self, id: SubnetId) -> Option<Door> {
        self.subnets[&id].finding.blind().map(|it| it.door)
    }

    fn flow(&self, id: SubnetId) -> Query {
        self.subnets[&id].finding.blind().expect("only a blind address is traced").query(0)
    }

    fn walk_from(&mut self, id: SubnetId, start: Ttl, trace: Trace) {
        let start = start.clamp(Ttl::FIRST, Ttl::DEEPEST);
        let is_gateway = self.door(id).is_some_and(|it| it != Door::Swallowed);
        self.hop(id, start, Trace { walk: Walk::new(start, is_gateway), ..trace });
    }

    fn hop(&mut self, id: SubnetId, ttl: Ttl, trace: Trace) {
        self.send(self.flow(id).at(ttl), Task::Trace(id, Search::Hopping(trace)));
    }

    /// A router that answers `witness` had an error to spare for the probe that left just before it.
    fn witness(&mut self, id: SubnetId, witness: Query) {
        self.subnet_mut(id).witness = None;
        self.send(witness, Task::Trace(id, Search::Witnessing));
    }

    fn take_witness(&mut self, id: SubnetId, ttl: Ttl) -> Option<Heard> {
        self.subnet_mut(id).witness.take().filter(|it| it.0 == ttl).map(|it| it.1)
    }

    pub(super) fn handle_trace(
        &mut self,
        now: Instant,
        id: SubnetId,
        search: Search,
        query: Query,
        heard: Option<Heard>,
    ) {
        match (search, heard.filter(Heard::arrived)) {
            (Search::Hopping(trace), _) => self.handle_hop(now, id, trace, query.ttl, heard),
            (Search::Witnessing, _) => {
                let heard = heard.filter(|it| it.expired() || it.arrived());
                heard.into_iter().for_each(|it| self.subnet_mut(id).witness = Some((query.ttl, it)));
            }
            (Search::Comparing(trace), _) => self.handle_comparison(now, id, trace, *query.to.ip(), heard),
            (Search::Parting(trace), _) if heard.is_some_and(|it| !it.has_no_route()) => {
                self.handle_hop(now, id, Trace { partings: 0, ..trace }, query.ttl, heard)
            }
            (Search::Parting(trace), _) => match self.take_witness(id, query.ttl).filter(|_| heard.is_none())
            {
                Some(_) => self.compare(now, id, Trace { partings: trace.partings + 1, ..trace }),
                None => self.fall_short(now, id, trace),
            },
            (Search::Peeking, _) => {
                if heard.is_some_and(|it| !it.has_no_route()) && !self.subnets[&id].is_tracing {
                    self.subnet_mut(id).is_tracing = true;
                    let walk = Walk::new(query.ttl, self.door(id) != Some(Door::Swallowed));
                    self.handle_hop(now, id, Trace { walk, ..Trace::default() }, query.ttl, heard);
                }
            }
            (Search::Hunting, _) => {
                if let Some(hop) = heard.filter(Heard::expired) {
                    self.send(Query::echo(hop.from).at(query.ttl), Task::Trace(id, Search::Confirming(hop)));
                }
            }
            (Search::Confirming(hop), echo) if self.subnets[&id].gap == Some(query.ttl) => {
                // A router that ignores ping will do if it is being timed for other ways, and so is not flooded.
                let fits = |it: &Gauge| (hop.rtt - it.floor).abs() <= it.slack(&self.census);
                let timed =
                    self.anchors_at(hop.from).find(|it| self.anchors[it].live_gauge().is_some_and(fits));
                if let Some(anchor) = echo.map(|echo| self.beacon_at(now, echo.from)).or(timed) {
                    (self.subnet_mut(id).gap, self.subnet_mut(id).is_open) = (None, false);
                    self.set_way(now, id, RouteToSubnet::By(anchor, query.ttl));
                    self.sample_anchor(now, anchor, echo.unwrap_or(hop));
                }
            }
            (Search::Confirming(_), _) => {}
            (Search::Beyond, _) => {
                let subnet = self.subnet_mut(id);
                let rtt = heard.filter(Heard::expired).map(|it| it.rtt);
                (subnet.expiry, subnet.awaits_expiry) = (subnet.expiry.into_iter().chain(rtt).min(), false);
                self.subnets[&id].own_anchor().into_iter().for_each(|anchor| self.look_beyond(now, anchor));
                self.refresh_subnet(now, id);
            }
            (Search::Guessing(_), None) if !query.echo => {
                self.send(Query::echo(*query.to.ip()), Task::Trace(id, search))
            }
            (Search::Guessing(trace), reply) => {
                let beacon = self.pinged_for(id).map(|it| self.anchors[&it].depth);
                let guess = reply.map(|reply| reply.place() - 2).or(beacon).unwrap_or(BLIND_GUESS);
                self.walk_from(id, guess, Trace { is_next_door: guess == Ttl::ZERO, ..trace });
            }
        }
    }

    pub(super) fn has_beacon(&self, id: SubnetId) -> bool {
        let subnet = &self.subnets[&id];
        subnet.beacons.iter().any(|&it| self.stands_in(it, subnet))
    }

    /// The hop that the way is thought to end at.
    fn expected(&self, id: SubnetId, trace: Trace) -> Option<Ipv4Addr> {
        let subnet = &self.subnets[&id];
        let parent = subnet.finding.hints.parent.filter(|_| self.has_beacon(id) || trace.walk.end.is_some());
        subnet.own_anchor().map(|it| self.anchors[&it].address).or(parent)
    }

    /// Whether a trace need not, or must not, go on past `hop`.
    fn stops_at(&self, id: SubnetId, trace: Trace, hop: Heard) -> bool {
        let subnet = &self.subnets[&id];
        let blind = subnet.finding.blind().expect("only a blind address is traced");
        let is_expected = self.expected(id, trace) == Some(hop.from);
        let pin = self.roster.note_on(subnet.peers[0]).filter(|note| note.pinned);
        if blind.door != Door::Swallowed || pin.is_some_and(|it| it.prefix.broadcast() == blind.address) {
            return is_expected && trace.is_routine;
        }
        // An address that seemed to be swallowed may have been kept quiet by a host, until now.
        let mut beacons = subnet.beacons.iter().filter_map(|it| self.anchors[it].live_gauge());
        let is_short = subnet.is_open || beacons.any(|it| hop.rtt + NEWS < it.floor);
        subnet.finding.hints.parent == Some(hop.from) || (is_expected && (trace.is_routine || !is_short))
    }

    /// A witness has another address than the probe before it, and so may have met the spine beside a busy one.
    fn may_be_last(&self, id: SubnetId, ttl: Ttl, witness: Heard) -> bool {
        let Hints { router, parent, .. } = self.subnets[&id].finding.hints;
        let is_beside = |anchor: &Anchor| {
            let is_as_far = |it: &Gauge| (witness.rtt - it.floor).abs() <= it.slack(&self.census);
            anchor.depth == ttl && anchor.live_gauge().is_some_and(is_as_far)
        };
        let is_spine =
            parent == Some(witness.from) || self.timed_at(id).is_some_and(|it| is_beside(&self.anchors[&it]));
        witness.expired() && (router == Some(witness.from) || !is_spine)
    }

    fn handle_hop(&mut self, now: Instant, id: SubnetId, mut trace: Trace, ttl: Ttl, heard: Option<Heard>) {
        let subnet = &self.subnets[&id];
        let (Hints { router, parent, .. }, blind) = (subnet.finding.hints, subnet.finding.blind());
        let swallowed = blind.filter(|it| it.door == Door::Swallowed);
        let is_gateway = trace.walk.looks_ahead;
        let present = subnet.own_anchor().map(|it| &self.anchors[&it]);
        let is_pinged = present.is_some_and(|it| it.is_beacon && !it.is_lost());
        let has_gateway = is_gateway && !subnet.is_gateway_mute;
        let was_retry = std::mem::take(&mut trace.is_retry);
        match heard {
            // The last router has passed it on, so a host may play whatever lies behind.
            Some(heard) if heard.expired() && router == Some(heard.from) && router != parent => {
                trace.walk.arrive(ttl, heard);
            }
            Some(heard) if heard.expired() => {
                let expected = self.expected(id, trace).or(parent);
                if let Some((_, before)) = trace.walk.passed.filter(|it| Some(it.1.from) != expected) {
                    self.turns.charge(before.from);
                }
                trace.walk.pass(ttl, heard);
                trace.is_known = self.stops_at(id, trace, heard);
            }
            Some(heard) if heard.has_no_route() => trace.walk.refuse(ttl, heard),
            Some(heard) => {
                if heard.arrived() && is_gateway {
                    router.into_iter().for_each(|router| self.turns.charge(router));
                    self.sample_gateway(now, id, heard);
                }
                trace.walk.arrive(ttl, heard);
            }
            // A flood, since a way that had shortened would have led to the gateway.
            None if trace.is_routine && is_pinged && has_gateway && trace.walk.passed.is_none() => {
                (self.subnet_mut(id).is_tracing, self.subnet_mut(id).is_unchecked) = (false, false);
                return self.refresh_subnet(now, id);
            }
            None if !was_retry => {
                self.hop(id, ttl, Trace { is_retry: true, ..trace });
                return swallowed.into_iter().for_each(|it| self.witness(id, it.beside().at(ttl)));
            }
            None => {
                match self.take_witness(id, ttl).filter(|&it| self.may_be_last(id, ttl, it)) {
                    Some(last) => trace.walk.arrive(ttl, last),
                    None => trace.walk.give_up(ttl),
                }
                // Every sender may be probing these depths, so the search is paid for in turns.
                let station = self.timed_at(id).filter(|_| !is_gateway && !self.is_small());
                station.into_iter().for_each(|it| self.turns.charge(self.anchors[&it].address));
            }
        }
        // Behind a flooded router, its beacon does better than the hop before, which every sender would probe.
        let gives_up = has_gateway && trace.walk.has_met_silence() && self.has_beacon(id) && !self.is_small();
        match trace.walk.ahead().or(trace.walk.back().filter(|_| !gives_up)) {
            Some(next) if !trace.is_known => self.hop(id, next, trace),
            _ => self.compare(now, id, trace),
        }
    }

    /// A trace that ends in silence, short of the beacon, may have been cut off or may have gone another way. Only
    /// replies from the way to the beacon itself can tell.
    fn compare(&mut self, now: Instant, id: SubnetId, trace: Trace) {
        let is_plain = trace.is_known || trace.has_parted() || trace.walk.is_closed();
        let hop = trace.walk.passed.filter(|_| !is_plain);
        let beacon = hop.and_then(|(_, hop)| self.pinged_past(id, hop)).map(|it| &self.anchors[&it]);
        // Its gateway lies right behind where the beacon is, so a spine beside that one may be the silent hop.
        let fits = |depth| trace.walk.looks_ahead && trace.walk.end.is_some_and(|it| it.0 == depth + 1);
        match hop.zip(beacon.filter(|it| !fits(it.depth))) {
            Some(((ttl, _), beacon)) => {
                let query = Query::closed_port(beacon.address, 0).at(ttl);
                self.send(query, Task::Trace(id, Search::Comparing(trace)));
            }
            None => self.finish(now, id, trace),
        }
    }

    fn handle_comparison(
        &mut self,
        now: Instant,
        id: SubnetId,
        trace: Trace,
        beacon: Ipv4Addr,
        heard: Option<Heard>,
    ) {
        let (ttl, hop) = trace.walk.passed.expect("only a hop is compared");
        let is_elsewhere = |it: Heard| {
            it.from != hop.from && (it.rtt - hop.rtt).abs() > NEWS + self.census.widest(it.rtt.max(hop.rtt))
        };
        if heard.filter(|it| !it.has_no_route()).is_some_and(is_elsewhere) {
            return self.compare(now, id, Trace { partings: trace.partings + 1, ..trace });
        }
        self.send(self.flow(id).at(ttl + 1), Task::Trace(id, Search::Parting(trace)));
        self.witness(id, Query::closed_port(beacon, 0).at(ttl + 1));
    }

    /// Both ways are silent. A flood looks so, but so does a shorter way while a filter or a mute router hides the old one.
    fn fall_short(&mut self, now: Instant, id: SubnetId, trace: Trace) {
        if trace.walk.end.is_some() {
            return self.finish(now, id, trace);
        }
        let subnet = self.subnet_mut(id);
        subnet.shortfalls = subnet.shortfalls.saturating_add(1);
        if subnet.shortfalls >= SHORTFALLS_TO_PART {
            return self.finish(now, id, Trace { partings: PAIRS_TO_PART, ..trace });
        }
        (subnet.is_tracing, subnet.doubts) = (false, subnet.doubts.max(1));
        self.end_trace(now, id, trace);
        self.refresh_subnet(now, id);
    }

    fn finish(&mut self, now: Instant, id: SubnetId, trace: Trace) {
        if trace.walk.end.is_some()
            || (trace.is_known && self.nearer_than_beacons(&self.subnets[&id]).is_none())
        {
            self.subnet_mut(id).shortfalls = 0;
        }
        (self.subnet_mut(id).is_tracing, self.subnet_mut(id).is_unchecked) = (false, false);
        self.end_trace(now, id, trace);
        let subnet = self.subnet_mut(id);
        if subnet.is_swallowed() {
            subnet.count_ask();
            subnet.doubts = subnet.doubts.max(subnet.former_cap.is_some().into());
        }
        self.refresh_subnet(now, id);
    }
}
