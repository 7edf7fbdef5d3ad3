//! Finds where the true hops of a trace end.
//!
//! A subnet has two addresses that no host can see: its broadcast address and its gateway. The last
//! hop that a probe to one of them expires at is not the last router, so the hop after it is real too.
//! The mask is unknown, so every mask's pair is a candidate, and the one that stops first sets the cut.
//! Nothing overrules that: a filter upstream looks just like a last router with a forged route behind it.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use ipnet::Ipv4Net;

use super::evidence::{Known, all};
use super::{Inquiry, could_share_a_link};
use crate::defence::Defence;

/// Gateways are tried for every mask from the first of these on, and broadcast addresses from the second.
pub(super) const WIDEST_LEN: u8 = 22;
pub(super) const WIDEST_LAN: u8 = 16;
/// Two ECMP branches are taken to differ by at most this many hops.
pub(super) const MOST_SKEW: u8 = 2;
/// How many addresses are tried, so that one of them takes the target's branch.
const BRANCH_TRIES: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Broadcast,
    Gateway,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Candidate {
    pub address: Ipv4Addr,
    pub role: Role,
}

/// A candidate that does not get as far as the target seems to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stop {
    pub candidate: Candidate,
    /// The last hop that it expires at, with that hop's depth on the candidate's own flow.
    pub passed: Option<(Ttl, Ipv4Addr)>,
}

impl Stop {
    /// The TTL with which it gets to the router that stops it, if no silent one lies before that.
    pub fn reach(self) -> Ttl {
        self.passed.map_or(Ttl::FIRST, |(depth, _)| depth + 1)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Cut {
    /// The deepest hop of the target's trace that no host can have forged.
    pub depth: Ttl,
    /// The candidates that stop there, narrowest mask first.
    pub stops: Vec<Stop>,
    /// One more stops at this node's own router. It is a neighbour's, or else the target has forged the whole path.
    pub may_be_on_link: bool,
}

pub(super) fn around(address: Ipv4Addr, prefix_len: u8) -> Ipv4Net {
    Ipv4Net::new_assert(address, prefix_len).trunc()
}

pub(super) fn offset(address: Ipv4Addr, by: i32) -> Ipv4Addr {
    Ipv4Addr::from_bits(address.to_bits().wrapping_add_signed(by))
}

impl Inquiry {
    /// Nearest to the target first.
    pub(super) fn candidates(&self, top_gateways: bool) -> Vec<Candidate> {
        let target = *self.plan.target.ip();
        // Subnets do not overlap, so a target outside this host's own has no mask that takes this host in.
        let is_elsewhere = self.plan.own_subnet.is_some_and(|it| !it.contains(&target));
        let masks = |lens: Range<u8>| {
            let subnets = lens.map(move |len| around(target, len));
            subnets.filter(move |it| !(is_elsewhere && it.contains(&self.plan.source)))
        };
        let subnets: Vec<_> = match self.plan.pinned {
            Some(subnet) => vec![subnet],
            None => masks(WIDEST_LEN..31).collect(),
        };
        let claimed = self.plan.claimed_gateway.filter(|claimed| subnets[0].contains(claimed));
        let usual = subnets
            .iter()
            .flat_map(|net| [(net.broadcast(), Role::Broadcast), (offset(net.network(), 1), Role::Gateway)]);
        let tops = subnets
            .iter()
            .filter(|_| top_gateways || self.plan.pinned.is_some())
            .map(|net| (offset(net.broadcast(), -1), Role::Gateway));
        let wide = masks(WIDEST_LAN..WIDEST_LEN).filter(|_| self.plan.pinned.is_none());
        let wide = wide.map(|net| (net.broadcast(), Role::Broadcast));
        let mut candidates = Vec::new();
        for (address, role) in
            wide.chain(tops).chain(usual).chain(claimed.map(|address| (address, Role::Gateway)))
        {
            let candidate = Candidate { address, role };
            if address != target && !candidates.contains(&candidate) {
                candidates.push(candidate);
            }
        }
        candidates.sort_by_key(|it| it.address.to_bits() ^ target.to_bits());
        candidates
    }

    pub(super) fn find_cut(&mut self, start: Ttl, top_gateways: bool) -> Known<Cut> {
        let candidates = self.candidates(top_gateways);
        let mut level = start.max(Ttl::FIRST);
        if !self.plan.defences.has(Defence::BlindAddress) {
            return Ok(Cut { depth: self.climb(level)?, stops: Vec::new(), may_be_on_link: false });
        }
        loop {
            let mut stops = self.stops_on_path(&candidates, level)?;
            // A pinned subnet has no neighbour's address, and a silent first hop hides where a candidate stops.
            let is_home = |it: &(Ttl, Stop)| it.0 == Ttl::FIRST && start > Ttl::FIRST;
            let may_be_neighbours =
                self.plan.pinned.is_none() && stops.iter().any(is_home) && self.hop(Ttl::FIRST)?.is_some();
            let at_home = stops.extract_if(.., |it| may_be_neighbours && is_home(it)).count();
            let may_be_on_link = at_home > 0 && could_share_a_link(self.plan.source, *self.plan.target.ip());
            let depth = stops.iter().map(|&(depth, _)| depth).min().unwrap_or(level);
            if !stops.is_empty() || level >= Ttl::DEEPEST {
                let stops = stops.iter().filter(|it| it.0 == depth).map(|it| it.1).collect();
                return Ok(Cut { depth, stops, may_be_on_link });
            }
            // A router that refuses the target's own probes hides nothing behind it.
            if self.evidence.get(self.flow().at(level + 1))?.is_some_and(|it| !it.expired() && !it.arrived())
            {
                return Ok(Cut { depth, stops: Vec::new(), may_be_on_link });
            }
            level = self.climb(level)?.max(level + 1);
        }
    }

    /// The deepest hop in the unbroken run that follows `depth`.
    fn climb(&mut self, mut depth: Ttl) -> Known<Ttl> {
        while depth < Ttl::DEEPEST && self.hop(depth + 1)?.is_some() {
            depth = depth + 1;
        }
        Ok(depth)
    }

    /// The candidates that stop on the target's own path by `end`, each with the cut that it sets.
    ///
    /// Subnets nest. Once an address near the target has come to a dead end, no wider subnet lies at that router
    /// or past it. Only a host that plays that router could hide one, so from there on only broadcast addresses are
    /// tried, and only as far as the hop before. A dead end among this node's own hops rules out the wide masks too.
    pub(super) fn stops_on_path(&mut self, candidates: &[Candidate], end: Ttl) -> Known<Vec<(Ttl, Stop)>> {
        let (mut level, mut stops, mut has_ended) = (end, Vec::new(), false);
        let usual = around(*self.plan.target.ip(), WIDEST_LEN);
        let is_wide = |it: &Candidate| !usual.contains(&it.address);
        for (place, &candidate) in candidates.iter().enumerate() {
            // Nothing but its blind addresses checks a pinned subnet.
            let is_pinned = self.plan.pinned.is_some();
            if has_ended && !is_pinned && candidate.role == Role::Gateway {
                continue;
            }
            if is_wide(&candidate) && !is_pinned {
                let nearby = self.flow_to(candidate).at(self.own_hops() + 1);
                let is_first = !is_wide(&candidates[place.saturating_sub(1)]);
                let ends_nearby = match has_ended {
                    true => level <= self.own_hops(),
                    false => is_first && self.evidence.glance(nearby)?.is_some_and(|it| it.has_no_route()),
                };
                if ends_nearby || level == Ttl::FIRST {
                    break;
                }
            }
            let hops = all([self.hop(level), self.hop(level - 1)]);
            // A thorough survey has more time than tokens.
            for &later in
                candidates[place..].iter().filter(|it| !self.plan.is_thorough && !has_ended && !is_wide(it))
            {
                _ = self.evidence.glance(self.flow_to(later).at(level));
            }
            hops?;
            let Some(stop) = self.follow(candidate, self.flow_to(candidate), level)? else { continue };
            // Errors for unused addresses can run this host's own router dry. A reply that turns up in these tries
            // starts the reasoning again.
            if stop.passed.is_none() && self.plan.is_thorough && self.hop(Ttl::FIRST)?.is_some() {
                self.evidence.is_surely_swallowed(self.flow_to(candidate).at(Ttl::FIRST))?;
            }
            // A flood among this node's own hops hides that dead end.
            let may_end_nearby = is_wide(&candidate) && !is_pinned && stop.reach() <= self.own_hops();
            if may_end_nearby && !self.plan.is_thorough && self.hop(stop.reach())?.is_none() {
                break;
            }
            // Past a router that answers, a host could say the same.
            let within = if self.hop(stop.reach())?.is_some() { stop.reach() } else { level };
            match if self.has_no_route(candidate, within) { None } else { self.place(stop, end)? } {
                Some(depth) => {
                    stops.push((depth, stop));
                    level = level.min(depth.max(Ttl(2)));
                }
                None if stop.reach() <= level => {
                    (level, has_ended) = ((stop.reach() - 1).max(Ttl::FIRST), true)
                }
                None => {}
            }
        }
        Ok(stops)
    }

    /// Whether a probe for the candidate has met a router with no route for it, within `depth`.
    pub(super) fn has_no_route(&self, candidate: Candidate, depth: Ttl) -> bool {
        let replies =
            Ttl::FIRST.to(depth).filter_map(|it| self.evidence.peek(self.flow_to(candidate).at(it)));
        replies.into_iter().any(|it| it.has_no_route())
    }

    /// Broadcast addresses get UDP, since a ping to one looks like an attack.
    pub(super) fn flow_to(&self, candidate: Candidate) -> Query {
        match candidate.role {
            Role::Broadcast => Query::udp(SocketAddrV4::new(candidate.address, self.plan.target.port())),
            Role::Gateway => Query::echo(candidate.address),
        }
    }

    /// `None` if the flow gets past the hop at `level`.
    pub(super) fn follow(&mut self, candidate: Candidate, flow: Query, level: Ttl) -> Known<Option<Stop>> {
        let mut ttl = level;
        while let Some(heard) = self.evidence.glance(flow.at(ttl))?.filter(Heard::expired) {
            // On a longer branch it meets the same routers later.
            self.hop(level - 1)?;
            let earlier = Ttl::FIRST.to(level - 1).any(|it| self.evidence.known_hop(it) == Some(heard.from));
            if !earlier || ttl >= level + MOST_SKEW {
                return Ok(None);
            }
            // A host that a shorter branch had reached could have forged that.
            let before = self.expiry(flow.at(ttl - 1))?;
            if before.is_some() && before == self.hop(level)? {
                return Ok(None);
            }
            ttl = ttl + 1;
        }
        self.stop(candidate, flow.at(ttl)).map(Some)
    }

    /// The cut that `stop` sets, unless it was routed elsewhere or got past the hop at `level`.
    pub(super) fn place(&mut self, stop: Stop, level: Ttl) -> Known<Option<Ttl>> {
        let Some((own_depth, router)) = stop.passed else { return Ok(Some(Ttl::FIRST)) };
        // Routers are matched by address where they can be, because each flow may take its own branch.
        let mut depth = own_depth;
        for near in [own_depth, own_depth + 1, own_depth - 1].into_iter().filter(|&it| it <= level) {
            if self.hop(near)? == Some(router) {
                depth = near;
                break;
            }
        }
        let is_sure = depth + 1 == level || self.plan.pinned.is_some();
        let counts = depth < level && (is_sure || self.shares_next_hop(stop, depth + 1)?);
        Ok(counts.then_some(depth + 1))
    }

    /// A flow to an ordinary address in the candidate's subnet, on the side of `inner`.
    pub(super) fn beside(&self, candidate: Candidate, inner: Ipv4Addr) -> Query {
        let inward = if candidate.address > inner { -2 } else { 2 };
        let is_next_door = around(inner, 30).contains(&candidate.address);
        let address = if is_next_door { inner } else { offset(candidate.address, inward) };
        Query::udp(SocketAddrV4::new(address, self.plan.target.port()))
    }

    /// Whether `query` expires at the target's own hop at its TTL.
    pub(super) fn meets(&mut self, query: Query) -> Known<bool> {
        self.meets_at(query, query.ttl, self.plan.is_thorough)
    }

    /// A router has another address on each way in, and a flow may pass one beside it. So other flows are
    /// tried, and if `is_loose` a hop that is just as far away will do.
    pub(super) fn meets_at(&mut self, query: Query, depth: Ttl, is_loose: bool) -> Known<bool> {
        let [seen, hop] = [query, self.flow().at(depth)].map(|it| self.evidence.get(it));
        let (Some(seen), Some(hop)) = (seen?.filter(Heard::expired), hop?.filter(Heard::expired)) else {
            return Ok(false);
        };
        let is_as_far = (seen.rtt - hop.rtt).abs() < Micros::NOISE;
        if seen.from == hop.from || (is_loose && is_as_far) {
            return Ok(true);
        }
        for flows in [1..2, 2..4, 4..8] {
            let seen: Vec<_> =
                flows.map(|it| self.expiry(Query::closed_port(*query.to.ip(), it).at(query.ttl))).collect();
            if seen.iter().any(|seen| matches!(seen, Ok(Some(it)) if *it == hop.from)) {
                return Ok(true);
            }
            all(seen)?;
        }
        Ok(false)
    }

    /// Where an address between `beside` and the target expires, if it comes from the same router as the target's flow.
    fn on_targets_branch(&mut self, beside: Query) -> Known<Option<Heard>> {
        let (from, target) = (*beside.to.ip(), *self.plan.target.ip());
        let Some(parent) = self.evidence.known_hop(beside.ttl - 1) else { return Ok(None) };
        for nth in (0..BRANCH_TRIES).take_while(|&nth| nth < from.to_bits().abs_diff(target.to_bits())) {
            let address = offset(from, if from > target { -(nth as i32) } else { nth as i32 });
            let other = Query { to: SocketAddrV4::new(address, beside.to.port()), ..beside };
            if self.expiry(other.at(beside.ttl - 1))? == Some(parent) {
                return Ok(self.evidence.get(other)?.filter(Heard::expired));
            }
        }
        Ok(None)
    }

    /// Whether the stop's neighbours pass the target's hop at `depth`, or the next if a silent router lies on
    /// their branch. Only replies that no host can have made say no: in doubt, the early cut wins.
    fn shares_next_hop(&mut self, stop: Stop, depth: Ttl) -> Known<bool> {
        let beside = self.beside(stop.candidate, *self.plan.target.ip()).at(stop.reach());
        let is_loose = self.plan.is_thorough;
        let [further, next] =
            [beside.at(beside.ttl + 1), self.flow().at(depth + 1)].map(|it| self.evidence.get(it));
        let Some(hop) = self.evidence.get(self.flow().at(depth))? else {
            // Behind silent hops, the two ways must at least have come as far together.
            let passed = self.flow_to(stop.candidate).at(stop.reach() - 1);
            let goes_on = next?.is_none() || further?.is_some() || self.evidence.get(beside)?.is_some();
            return Ok(
                goes_on && (self.hop(depth - 1)?.is_none() || self.meets_at(passed, depth - 1, is_loose)?)
            );
        };
        if self.evidence.is_surely_swallowed(beside)? {
            return Ok(further?.is_some_and(|it| it.expired())
                && self.meets_at(beside.at(beside.ttl + 1), depth + 1, is_loose)?);
        }
        let Some(seen) = self.evidence.get(beside)? else { return Ok(true) };
        let hops = [Some(hop), next?].map(|it| it.map(|it| it.from));
        if !seen.expired()
            || hops.contains(&Some(seen.from))
            || further?.is_some_and(|it| hops.contains(&Some(it.from)))
        {
            return Ok(seen.expired());
        }
        let mut seen = seen;
        if stop.passed.map(|it| it.1) != self.evidence.known_hop(depth - 1) {
            let other = if is_loose && beside.ttl == depth { self.on_targets_branch(beside)? } else { None };
            match other.filter(|it| !hops.contains(&Some(it.from))) {
                Some(other) => seen = other,
                None => return self.meets_at(beside, depth, is_loose),
            }
        }
        // From one router, the same next one has the same address, unless the target's branch makes a detour.
        let is_near = next?.is_some_and(|it| (it.rtt - seen.rtt).abs() < Micros::NOISE);
        let others = (1..6).filter(|_| is_near).map(|nth| {
            let other = SocketAddrV4::new(
                Ipv4Addr::from_bits(beside.to.ip().to_bits() ^ (nth & 1)),
                33434 + nth as u16,
            );
            self.expiry(Query::udp(other).at(depth + 1))
        });
        Ok(all(others)?.into_iter().any(|it| it.is_some() && it == hops[1]))
    }
}
