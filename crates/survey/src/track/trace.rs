//! Finds the deepest hop on this node's own way that passes on a probe for a subnet's blind address.
//!
//! No host sees these probes, so no reply can be forged. A wrong guess of the depth only costs probes.

use std::net::Ipv4Addr;

use evencast_distance::gauge::Gauge;
use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::Instant;
use rand::Rng;

use super::standing::OWN_SITE;
use super::{AnchorId, Subnet, SubnetId, Task, Tracker, Way};
use crate::finding::Finding;
use crate::{Door, Hints};

/// Where a search starts if nothing says how long the way is.
const BLIND_GUESS: Ttl = Ttl(8);
/// A search for a gateway goes on past this many silent hops.
const LONGEST_SILENCE: u8 = 3;
/// The pace of traces that another's change of way has prompted. Senders find a change turns apart, so it is no rush.
const RETRACES_PER_TURN: u32 = 6;

#[derive(Clone, Copy, Debug)]
pub(super) enum Search {
    /// The member is asked how many hops away it is.
    Guessing(Bounds),
    Hopping(Bounds),
    /// The hop before the last router is silent, perhaps flooded.
    Hunting,
    /// That address is pinged, with too little TTL to reach the last router.
    Confirming,
    /// The last router is timed, which exposes a slow hop before it.
    Beyond,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bounds {
    /// The deepest hop at which the probe has expired.
    passed: Option<(Ttl, Heard)>,
    /// The least TTL at which it has not, once the search is on its way back.
    failed: Option<Ttl>,
    /// The least TTL with which the gateway has answered.
    arrived: Option<Ttl>,
    is_retry: bool,
    /// Silent hops in a row, on the way up to a gateway.
    silences: u8,
    /// Nothing has cast doubt on the way, so meeting its anchor, or the hop that the panel met, is enough.
    is_routine: bool,
    /// The member has answered from just behind the first router.
    is_next_door: bool,
    /// A hop that should have answered has not.
    has_gap: bool,
}

impl Tracker {
    /// A flood lets a few errors through, and no echo is rate-limited. So one that gets through is enough.
    pub(super) fn hunt(&mut self, id: SubnetId, depth: Ttl) {
        if let Some(blind) = self.subnets[&id].finding.blind() {
            self.send(blind.query(0).at(depth), Task::Trace(id, Search::Hunting));
        }
    }

    pub(super) fn start_trace(&mut self, id: SubnetId) {
        let is_thorough = self.rng.random_ratio(1, 8);
        let subnet = self.subnet_mut(id);
        let is_routine =
            subnet.doubts == 0 && subnet.gap.is_none() && (subnet.way == Way::Untraced || !is_thorough);
        let bounds = Bounds { is_routine, ..Bounds::default() };
        (subnet.is_tracing, subnet.doubts) = (true, subnet.doubts.saturating_sub(1));
        let subnet = &self.subnets[&id];

        match (subnet.way, self.roster.member(subnet.peers[0])) {
            (Way::By(_, depth), _) => self.hop(id, depth, bounds),
            _ if subnet.depth > Ttl(2) => self.hop(id, subnet.depth - 1, bounds),
            (_, Some(member)) => {
                self.send(
                    Query::closed_port(*member.address.ip(), 0),
                    Task::Trace(id, Search::Guessing(bounds)),
                );
            }
            (_, None) => self.hop(id, BLIND_GUESS, Bounds::default()),
        }
    }

    /// The way to `moved` has left its anchor `old` for a later hop. Whatever shares the stretch that changed would
    /// wait a turn each at one router, so those ways are traced out of turn, from `depth`.
    fn retrace_siblings(&mut self, now: Instant, moved: SubnetId, old: AnchorId, depth: Ttl) {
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
            self.hop(id, depth, Bounds::default());
        }
        true
    }

    fn hop(&mut self, id: SubnetId, ttl: Ttl, bounds: Bounds) {
        let blind = self.subnets[&id].finding.blind().expect("only a blind address is traced");
        self.send(blind.query(0).at(ttl), Task::Trace(id, Search::Hopping(bounds)));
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
            (Search::Hopping(bounds), _) => self.handle_hop(now, id, bounds, query.ttl, heard),
            (Search::Hunting, _) => {
                if let Some(heard) = heard.filter(Heard::expired) {
                    self.send(Query::echo(heard.from).at(query.ttl), Task::Trace(id, Search::Confirming));
                }
            }
            (Search::Confirming, Some(heard)) if self.subnets[&id].gap == Some(query.ttl) => {
                let anchor = self.beacon_at(now, heard.from);
                self.subnet_mut(id).gap = None;
                self.set_way(now, id, Way::By(anchor, query.ttl));
                self.sample_anchor(now, anchor, heard);
            }
            (Search::Confirming, _) => {}
            (Search::Beyond, _) => {
                let subnet = self.subnet_mut(id);
                (subnet.expiry, subnet.awaits_expiry) = (heard.map(|it| it.rtt), false);
                self.subnets[&id].own_anchor().into_iter().for_each(|anchor| self.look_beyond(now, anchor));
                self.refresh_subnet(now, id);
            }
            (Search::Guessing(_), None) if !query.echo => {
                self.send(Query::echo(*query.to.ip()), Task::Trace(id, search))
            }
            (Search::Guessing(bounds), reply) => {
                let guess = reply.map_or(BLIND_GUESS, |reply| reply.place() - 2);
                let bounds = Bounds { is_next_door: guess == Ttl::ZERO, ..bounds };
                self.hop(id, guess.clamp(Ttl::FIRST, Ttl::DEEPEST), bounds);
            }
        }
    }

    fn handle_hop(&mut self, now: Instant, id: SubnetId, mut bounds: Bounds, ttl: Ttl, heard: Option<Heard>) {
        let subnet = &self.subnets[&id];
        let is_gateway = subnet.finding.blind().is_some_and(|blind| blind.door != Door::Swallowed);
        let (Hints { router, parent, .. }, has_beacon) =
            (subnet.finding.hints, subnet.beacons.iter().any(|&it| self.stands_in(it, subnet)));
        let present = subnet.own_anchor().map(|it| &self.anchors[&it]);
        let is_pinged = present.is_some_and(|it| it.is_beacon && !it.is_lost());
        let expected =
            present.map(|it| it.address).or(parent.filter(|_| has_beacon || bounds.arrived.is_some()));
        let was_retry = std::mem::take(&mut bounds.is_retry);
        match heard {
            // The last router has passed it on, so a host may play whatever lies behind.
            Some(heard) if heard.expired() && router == Some(heard.from) && router != parent => {}
            Some(heard) if heard.expired() => {
                if let Some((_, before)) =
                    bounds.passed.replace((ttl, heard)).filter(|it| Some(it.1.from) != expected.or(parent))
                {
                    self.turns.charge(before.from);
                }
                // An address that seemed to be swallowed may have been kept quiet by a host, until now.
                let is_known = (bounds.is_routine || !is_gateway) && expected == Some(heard.from);
                if !is_known && ttl + 1 < bounds.failed.unwrap_or(Ttl::DEEPEST + 1) {
                    return self.hop(id, ttl + 1, bounds);
                }
            }
            Some(heard) if heard.arrived() && is_gateway => {
                router.into_iter().for_each(|router| self.turns.charge(router));
                self.sample_gateway(now, id, heard);
                bounds.has_gap = bounds.passed.is_some_and(|(passed, _)| passed + 1 < ttl);
                bounds.arrived = Some(ttl);
            }
            // A flood, since a way that had shortened would have led to the gateway.
            None if bounds.is_routine && is_pinged && is_gateway && bounds.passed.is_none() => {
                self.subnet_mut(id).is_tracing = false;
                return;
            }
            None if !was_retry && (is_gateway || bounds.passed.is_none()) => {
                return self.hop(id, ttl, Bounds { is_retry: true, ..bounds });
            }
            None if is_gateway && bounds.failed.is_none() && bounds.silences < LONGEST_SILENCE => {
                return self.hop(id, ttl + 1, Bounds { silences: bounds.silences + 1, ..bounds });
            }
            _ => bounds.has_gap |= (bounds.failed.is_some() || is_gateway) && heard.is_none(),
        }
        // Behind a flooded router, its beacon does better than the hop before, which every sender would probe.
        let gives_up = bounds.has_gap && has_beacon;
        if bounds.passed.is_none() && ttl > Ttl::FIRST && !gives_up {
            // The member may have lied about its depth, but the gateway's reply says where to look.
            let next = heard.filter(Heard::arrived).map_or(ttl, |it| it.place().clamp(Ttl(2), ttl)) - 1;
            return self.hop(id, next, Bounds { failed: Some(ttl), ..bounds });
        }
        self.subnet_mut(id).is_tracing = false;
        self.end_trace(now, id, Bounds { passed: bounds.passed.filter(|_| !gives_up), ..bounds });
        self.refresh_subnet(now, id);
    }

    fn end_trace(&mut self, now: Instant, id: SubnetId, bounds: Bounds) {
        let subnet = &self.subnets[&id];
        let present = subnet.own_anchor().map(|it| (it, &self.anchors[&it]));
        let live = present.and_then(|(_, anchor)| anchor.live_gauge().copied());
        let leads = present.filter(|(_, anchor)| !anchor.is_beacon && anchor.subnets[0] == id).map(|it| it.0);
        let present = present.map(|it| it.0);
        let present = present.or(self.timed_at(id));
        let rival = present.and_then(|it| self.anchors[&it].live_gauge().copied());
        let was_awaited = self.awaits_trace(subnet);
        let is_queued = !was_awaited && self.uplink.queue(now) > Micros::ZERO;
        if (bounds.has_gap && live.is_some()) || is_queued {
            // The gateway has answered from where the anchor was, so the anchor has left the way.
            if matches!(subnet.way, Way::By(_, depth) if bounds.arrived.is_some_and(|it| it <= depth)) {
                self.subnet_mut(id).doubts = 1;
            }
            return;
        }
        // This node's own surveys may have used up the router's limit.
        let is_new = subnet.way == Way::Untraced || (subnet.way == Way::Hidden && bounds.passed.is_some());
        let doubts = if bounds.has_gap && is_new { 1 } else { subnet.doubts };
        let gap = bounds.arrived.filter(|_| bounds.has_gap).map(|depth| depth - 1);
        let subnet = self.subnet_mut(id);
        (subnet.doubts, subnet.gap) = (doubts, gap);
        gap.into_iter().for_each(|depth| self.hunt(id, depth));
        let Some((ttl, heard)) = bounds.passed else {
            let is_home = !bounds.has_gap && (bounds.arrived.is_some() || bounds.is_next_door);
            return self.set_way(now, id, if is_home { Way::Home } else { Way::Hidden });
        };
        let fits = |gauge: &Gauge| (heard.rtt - gauge.floor).abs() <= gauge.slack(&self.census);
        let known = self.anchors_at(heard.from).find(|it| self.anchors[it].live_gauge().is_some_and(fits));
        let anchor = known.or(leads.filter(|it| self.anchors[it].address == heard.from));
        // A stall is no reason to leave an anchor, so a slower one must be met twice.
        if anchor.is_none()
            && rival.is_some_and(|it| heard.rtt > it.floor + it.slack(&self.census))
            && !self.subnets[&id].was_slower
        {
            let subnet = self.subnet_mut(id);
            (subnet.was_slower, subnet.doubts) = (true, 1);
            present.into_iter().for_each(|present| self.check_uplink(now, present, true));
            if let Some(present) = present.filter(|it| self.anchors[it].address == heard.from) {
                self.sample_anchor(now, present, heard);
            }
            let station = present.map_or(heard.from, |it| self.anchors[&it].address);
            return self.follow_up(now, station);
        }
        if anchor.is_none() && rival.is_some() {
            self.hasten(now, heard.from);
        }
        // Another way in to the router that the panel met.
        let Finding { hints, beacons, .. } = &self.subnets[&id].finding;
        hints
            .parent
            .filter(|it| beacons.contains(it))
            .into_iter()
            .for_each(|it| self.turns.alias(heard.from, it));
        let anchor = anchor.unwrap_or_else(|| self.add_anchor(now, heard.from, false));
        self.subnet_mut(id).has_deepened = false;
        let was_slower = std::mem::take(&mut self.subnet_mut(id).was_slower);
        if was_slower {
            // It has been met twice.
            self.anchor_mut(anchor).gauge.get_or_insert(Gauge::new(heard.rtt));
        }
        let is_outgrown = |&old: &AnchorId| {
            let is_later = |it: &Gauge| heard.rtt > it.floor + Micros::NOISE;
            old != anchor && self.anchors[&old].depth < ttl && live.as_ref().is_some_and(is_later)
        };
        let outgrown = self.subnets[&id].own_anchor().filter(is_outgrown);
        if was_slower || outgrown.is_some() {
            self.forget_caps(id);
        }
        if let Some(old) = outgrown {
            self.retrace_siblings(now, id, old, ttl);
        }
        self.set_way(now, id, Way::By(anchor, ttl));
        self.sample_anchor(now, anchor, heard);
        self.look_beyond(now, anchor);
        self.start_climb(id);
        let Subnet { finding, expiry, .. } = &self.subnets[&id];
        let blind =
            finding.blind().filter(|it| it.door == Door::Swallowed && expiry.is_none() && self.is_small());
        if let Some(beside) = blind.map(|it| Ipv4Addr::from_bits(it.address.to_bits() ^ 2)) {
            self.send(Query::closed_port(beside, 0).at(ttl + 1), Task::Trace(id, Search::Beyond));
            self.subnet_mut(id).awaits_expiry |= was_awaited;
        }
        if let Some(old) =
            live.filter(|it| Some(anchor) != present && heard.rtt + it.slack(&self.census) < it.floor)
        {
            self.spread_news(now, anchor, old.floor, heard.rtt);
        }
    }
}
