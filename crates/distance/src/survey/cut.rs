//! Finds where the true hops of a trace end.
//!
//! A subnet has two addresses that no host can see: its broadcast address and its gateway. The last
//! hop that a probe to one of them expires at is not the last router, so the hop after it is real too.
//! The mask is unknown, so every mask's pair is a candidate, and the one that stops first sets the cut.

use std::net::{Ipv4Addr, SocketAddrV4};

use ipnet::Ipv4Net;

use super::evidence::{Known, all};
use super::{Inquiry, MAX_TTL, Rigour, TOWN_US};
use crate::packet::{NET_UNREACHABLE, ReplyKind};
use crate::prober::{Heard, Query};
use crate::{Defence, JUMP_US};

const WIDEST_LEN: u8 = 22;
/// Two ECMP branches are taken to differ by at most this many hops.
const MOST_SKEW: u8 = 2;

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
    pub passed: Option<(u8, Ipv4Addr)>,
    /// The reply from one hop farther on.
    pub reply: Option<Heard>,
}

#[derive(Clone, Debug)]
pub(super) struct Cut {
    /// The deepest hop of the target's trace that no host can have forged.
    pub depth: u8,
    /// The candidates that stop there, narrowest mask first.
    pub stops: Vec<Stop>,
    /// A .255 address set this cut, and the hops behind it did not prove it to be a filter.
    pub filtered: bool,
}

pub(super) fn around(address: Ipv4Addr, prefix_len: u8) -> Ipv4Net {
    Ipv4Net::new_assert(address, prefix_len).trunc()
}

pub(super) fn offset(address: Ipv4Addr, by: i32) -> Ipv4Addr {
    Ipv4Addr::from_bits(address.to_bits().wrapping_add_signed(by))
}

impl Inquiry {
    /// Widest mask first: a router that answers for a later one was not out of budget for an earlier.
    fn candidates(&self, top_gateways: bool) -> Vec<Candidate> {
        let target = *self.plan.target.ip();
        let narrowest_len = if self.plan.rigour == Rigour::Vote { 29 } else { 30 };
        let subnets: Vec<_> = match self.plan.pinned {
            Some(subnet) => vec![subnet],
            None => (WIDEST_LEN..=narrowest_len).map(|len| around(target, len)).collect(),
        };
        let claimed = self.plan.claimed_gateway.filter(|claimed| subnets[0].contains(claimed));
        let usual = subnets
            .iter()
            .flat_map(|net| [(net.broadcast(), Role::Broadcast), (offset(net.network(), 1), Role::Gateway)]);
        let tops = subnets
            .iter()
            .filter(|_| top_gateways || self.plan.pinned.is_some())
            .map(|net| (offset(net.broadcast(), -1), Role::Gateway));
        let mut candidates = Vec::new();
        for (address, role) in
            claimed.map(|address| (address, Role::Gateway)).into_iter().chain(tops).chain(usual)
        {
            let candidate = Candidate { address, role };
            if address != target && !candidates.contains(&candidate) {
                candidates.push(candidate);
            }
        }
        candidates
    }

    pub(super) fn find_cut(&mut self, start: u8, top_gateways: bool) -> Known<Cut> {
        let candidates = self.candidates(top_gateways);
        let mut level = start.max(1);
        if !self.plan.defences.has(Defence::BlindAddress) {
            return Ok(Cut { depth: self.climb(level)?, stops: Vec::new(), filtered: false });
        }
        let mut early: Option<Cut> = None;
        let cut = loop {
            let mut stops = self.stops_on_path(&candidates, level)?;
            let first = stops.iter().map(|&(depth, _)| depth).min().unwrap_or(level);
            let ends_in_255 = |stop: &Stop| stop.candidate.address.octets()[3] == 255;
            let only_255 = stops.iter().all(|(depth, stop)| *depth != first || ends_in_255(stop));
            let may_be_false = match first {
                1 => self.may_be_a_neighbour(&stops),
                _ => first < level && only_255 && !self.has_top_gateway(&stops, first)?,
            };
            if first < level && may_be_false {
                early = Some(Cut { filtered: first > 1, ..cut_at(first, &stops) });
                stops.retain(|&(depth, _)| depth != first);
            }
            if let Some(depth) = stops.iter().map(|&(depth, _)| depth).min() {
                break cut_at(depth, &stops);
            }
            if level >= MAX_TTL {
                break cut_at(level, &[]);
            }
            level = self.climb(level)?.max(level + 1);
        };
        // The early cut stands unless a real network lies behind it.
        match early {
            Some(early)
                if cut.depth < early.depth + 2 || (early.depth == 1 && !self.is_in_town(cut.depth)) =>
            {
                Ok(early)
            }
            Some(early) => {
                let between = all((early.depth + 1..cut.depth).map(|depth| self.is_backed(depth)))?;
                Ok(if between.contains(&false) { early } else { cut })
            }
            None => Ok(cut),
        }
    }

    /// What stops at this host's own router may be a subnet beside the target's, unless it is a whole
    /// pair of gateway and broadcast address, or this host's own subnet.
    fn may_be_a_neighbour(&self, stops: &[(u8, Stop)]) -> bool {
        let stopped =
            |address| stops.iter().any(|(depth, stop)| *depth == 1 && stop.candidate.address == address);
        let is_pair = |net: Ipv4Net| stopped(net.broadcast()) && stopped(offset(net.network(), 1));
        let target = *self.plan.target.ip();
        !(WIDEST_LEN..=30).any(|len| is_pair(around(target, len)))
            && !stops.iter().any(|(_, stop)| self.is_own_lan(*stop))
    }

    /// A host behind this host's own router can copy any real route, so only a short one is believed.
    fn is_in_town(&self, depth: u8) -> bool {
        let rtt_us =
            |depth| self.evidence.peek(Query::udp(self.plan.target, depth)).map(|heard| heard.rtt_us);
        rtt_us(depth).or(rtt_us(depth - 1)).is_some_and(|rtt_us| rtt_us < TOWN_US)
    }

    /// The stop is the gateway of a LAN that this host shares with the target, who can forge every hop.
    fn is_own_lan(&self, stop: Stop) -> bool {
        let (source, gateway) = (self.plan.source, stop.candidate.address);
        let is_link = around(source, 30).contains(&gateway);
        let shares_24 = [gateway, *self.plan.target.ip()].iter().all(|it| around(source, 24).contains(it));
        stop.passed.is_none() && stop.reply.is_some_and(|reply| reply.arrived()) && shares_24 && !is_link
    }

    /// Whether the address below a .255 that stops at `depth` stops there too, as no filter would make it.
    fn has_top_gateway(&mut self, stops: &[(u8, Stop)], depth: u8) -> Known<bool> {
        for (_, stop) in stops.iter().filter(|&&(at, _)| at == depth) {
            let flow = Query::echo(offset(stop.candidate.address, -1), 0);
            let mut passes = false;
            for ttl in [depth, depth + 1] {
                let seen = self.expiry(flow.at(ttl))?;
                passes = seen.is_some() && seen != stop.passed.map(|(_, router)| router);
                if passes || seen.is_none() {
                    break;
                }
            }
            if !passes {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The deepest hop in the unbroken run that follows `depth`.
    fn climb(&mut self, mut depth: u8) -> Known<u8> {
        while depth < MAX_TTL && self.hop(depth + 1)?.is_some() {
            depth += 1;
        }
        Ok(depth)
    }

    /// The candidates that stop on the target's own path by `level`, each with the cut that it sets.
    fn stops_on_path(&mut self, candidates: &[Candidate], level: u8) -> Known<Vec<(u8, Stop)>> {
        let hops = all([self.hop(level), self.hop(level - 1)]);
        let stops =
            all(candidates.iter().map(|&candidate| self.follow(candidate, self.flow_to(candidate), level)));
        hops?;
        let placed =
            stops?.into_iter().flatten().map(|stop| Ok(self.place(stop, level)?.map(|at| (at, stop))));
        Ok(all(placed)?.into_iter().flatten().collect())
    }

    /// Broadcast addresses get UDP, since a ping to one looks like an attack.
    fn flow_to(&self, candidate: Candidate) -> Query {
        match candidate.role {
            Role::Broadcast => Query::udp(SocketAddrV4::new(candidate.address, self.plan.target.port()), 0),
            Role::Gateway => Query::echo(candidate.address, 0),
        }
    }

    /// `None` if the flow gets past the hop at `level`, or has no route.
    pub(super) fn follow(&mut self, candidate: Candidate, flow: Query, level: u8) -> Known<Option<Stop>> {
        if let Some(stop) = self.stops_with_a_broadcast(candidate, flow, level)? {
            return Ok(Some(stop));
        }
        let mut ttl = level;
        while let Some(heard) = self.evidence.get(flow.at(ttl))? {
            if heard.kind == ReplyKind::Unreachable(NET_UNREACHABLE) {
                return Ok(None);
            }
            if !heard.expired() {
                break;
            }
            // On a longer branch it meets the same routers later.
            self.hop(level - 1)?;
            let earlier = (1..level).any(|depth| self.evidence.known_hop(depth) == Some(heard.from));
            if !earlier || ttl >= level + MOST_SKEW {
                return Ok(None);
            }
            // A host that a shorter branch had reached could have forged that.
            let before = self.expiry(flow.at(ttl - 1))?;
            if before.is_some() && before == self.hop(level)? {
                return Ok(None);
            }
            ttl += 1;
        }
        let passed = self.last_expiry(flow.at(ttl))?;
        let reply = self.evidence.peek(flow.at(passed.map_or(1, |(depth, _)| depth + 1)));
        Ok(Some(Stop { candidate, passed, reply }))
    }

    /// Spares the hop before `level` a probe, where a gateway's own reply puts it at `level` and a broadcast
    /// address bears that out. A forged reply could fool only the few voters on a shorter ECMP branch.
    fn stops_with_a_broadcast(
        &mut self,
        candidate: Candidate,
        flow: Query,
        level: u8,
    ) -> Known<Option<Stop>> {
        if self.plan.rigour != Rigour::Vote || !flow.echo {
            return Ok(None);
        }
        let reply = self.evidence.get(flow.at(level))?.filter(Heard::arrived);
        let hop = self.evidence.get(Query::udp(self.plan.target, level))?;
        let agrees = |(reply, hop): (Heard, Heard)| {
            reply.hops_back + 1 == level && (reply.rtt_us - hop.rtt_us).abs() < JUMP_US
        };
        if !reply.zip(hop).is_some_and(agrees) {
            return Ok(None);
        }
        let passed = self.hop(level - 1)?.map(|parent| (level - 1, parent));
        for broadcast in self.candidates(false).into_iter().filter(|it| it.role == Role::Broadcast) {
            if self
                .follow(broadcast, self.flow_to(broadcast), level)?
                .is_some_and(|stop| stop.passed == passed)
            {
                return Ok(Some(Stop { candidate, passed, reply }));
            }
        }
        Ok(None)
    }

    /// The cut that `stop` sets, unless it was routed elsewhere or got past the hop at `level`.
    pub(super) fn place(&mut self, stop: Stop, level: u8) -> Known<Option<u8>> {
        let Some((own_depth, router)) = stop.passed else {
            return Ok((self.is_own_lan(stop) || self.shares_next_hop(stop, 0)?).then_some(1));
        };
        // Routers are matched by address, not by depth, because each flow may take its own branch.
        for depth in [own_depth, own_depth + 1, own_depth - 1] {
            if depth <= level && self.hop(depth)? == Some(router) {
                let counts = depth + 1 == level || (depth < level && self.shares_next_hop(stop, depth)?);
                return Ok(counts.then_some(depth + 1));
            }
        }
        // It came by another router, which may still feed the target's last one.
        let Some(next) = self.hop(own_depth + 1)?.filter(|_| own_depth < level) else { return Ok(None) };
        let beside = self.beside(stop.candidate);
        Ok((self.expiry(beside.at(own_depth + 1))? == Some(next)).then_some(own_depth + 1))
    }

    /// A flow to an ordinary address in the candidate's subnet.
    pub(super) fn beside(&self, candidate: Candidate) -> Query {
        let inward = if candidate.address > *self.plan.target.ip() { -2 } else { 2 };
        Query::udp(SocketAddrV4::new(offset(candidate.address, inward), self.plan.target.port()), 0)
    }

    /// Whether the candidate's neighbours go where the target does after the hop at `depth`. Only
    /// replies that no host can have made say no: in doubt, the early cut wins.
    fn shares_next_hop(&mut self, stop: Stop, depth: u8) -> Known<bool> {
        let Some(next) = self.hop(depth + 1)? else { return Ok(true) };
        let (beside, passed) = (self.beside(stop.candidate), stop.passed.map(|(_, router)| router));
        let target = *self.plan.target.ip();
        if around(target, 30).contains(&stop.candidate.address) {
            return Ok(true);
        }
        let seen = self.expiry(beside.at(depth + 1))?;
        if seen == Some(next) {
            Ok(true)
        } else if seen.is_some() && seen == passed {
            Ok(self.expiry(beside.at(depth + 2))? == Some(next))
        } else if self.expiry(beside.at(depth))? != passed {
            Ok(true)
        } else {
            Ok(seen.is_none() && !self.is_black_hole(beside.at(depth + 1))?)
        }
    }

    /// A host can drain its router's budget, so silence counts only if the target's flow is answered
    /// right behind it.
    pub(super) fn is_black_hole(&mut self, query: Query) -> Known<bool> {
        Ok(self.evidence.get(query)?.is_none() && self.evidence.is_surely_silent(query))
    }
}

fn cut_at(depth: u8, stops: &[(u8, Stop)]) -> Cut {
    let stops = stops.iter().rev().filter(|&&(at, _)| at == depth).map(|&(_, stop)| stop).collect();
    Cut { depth, stops, filtered: false }
}
