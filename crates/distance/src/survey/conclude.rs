//! From the cut to a finding.

use std::net::Ipv4Addr;

use serde::Serialize;

use super::cut::{Candidate, Cut, Role, Stop, around, offset};
use super::evidence::{Known, all};
use super::{Inquiry, MAX_TTL, Outcome, Rigour};
use crate::prober::{FULL_TTL, Heard, Query};
use crate::{Beacon, Defence, Finding, JUMP_US, Proof, Shortfall};

/// The round trip of a short last link and a host's own.
const CLOSE_US: i32 = 2500;

/// Why a hop was believed or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It lies before the anchor.
    Proven,
    Anchor,
    Silent,
    /// It lies within the cut, but failed the same-path check or has no address that can be timed.
    Unbacked,
    /// It lies past the cut, so the probe may have reached a host.
    Unproven,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct HopReport {
    pub ttl: u8,
    pub address: Option<Ipv4Addr>,
    pub round_trip_us: Option<u32>,
    pub standing: Standing,
}

impl Inquiry {
    pub(super) fn conclude(&mut self) -> Known<Outcome> {
        let target = self.plan.target;
        if target.ip().is_loopback() {
            return Ok(Outcome::bare(Proof::OnLink, target));
        }
        if self.plan.rigour == Rigour::Way {
            return Ok(Outcome { way: Some(self.way()?), ..Outcome::bare(Proof::Nothing, target) });
        }
        let Some(start) = self.starting_depth()? else { return Ok(Outcome::bare(Proof::OnLink, target)) };
        if start == 0 && self.evidence.peek(Query::echo(*target.ip(), FULL_TTL)).is_none() {
            return Ok(self.give_up());
        }
        if self.plan.rigour != Rigour::Report
            && let Some((proof, depth)) = self.gate(start)?
        {
            return Ok(Outcome::bare(
                if self.holds_for_all(proof, depth) { proof } else { Proof::Nothing },
                target,
            ));
        }
        // Most surveys end where they start, so this check need not wait for the cut.
        if self.plan.rigour == Rigour::Vote && start > 0 {
            _ = self.is_backed(start);
        }
        let mut cut = self.find_cut(start, false)?;
        let mut last = self.covered_up_to(&cut);
        let (mut finding, mut depth) = self.anchor(&cut)?;
        if matches!(finding.proof, Proof::Unbacked { .. }) {
            // The cut alone must carry this finding, so it is worth trying gateways at the top of each mask.
            cut = self.find_cut(start, true)?;
            last = self.covered_up_to(&cut);
            (finding, depth) = self.anchor(&cut)?;
        }
        if !self.holds_for_all(finding.proof, depth) {
            finding = Finding::bare(Proof::Nothing);
        }
        let mut outcome = Outcome { finding, last: last?, ..Outcome::bare(finding.proof, target) };
        if self.plan.rigour == Rigour::Report {
            let is_blind = |stop: &&Stop| stop.candidate.role == Role::Broadcast;
            let blind =
                cut.stops.iter().find(is_blind).filter(|_| self.evidence.known_hop(cut.depth).is_some());
            outcome.blind = blind.map(|stop| stop.candidate.address);
            // With no venue to vouch for an unbacked gateway, only its parent counts.
            let (beacon, depth) = match finding.proof {
                Proof::Unbacked { .. } => (self.own_address(depth - 1)?, depth - 1),
                proof => (proof.beacon(), depth),
            };
            outcome.timed = beacon.map(|beacon| self.time(beacon, depth)).transpose()?.flatten();
            let before = match finding.proof {
                Proof::LastRouter(_) => self.time_deepest(depth - 1)?,
                _ => outcome.timed,
            };
            outcome.last_link_us = outcome.timed.zip(before).map(|(own, before)| (own.1 - before.1).max(0));
            outcome.credited = match self.gate(start)? {
                Some((_, gate)) if gate < depth => self.time_deepest(gate)?,
                _ => before,
            };
            outcome.hops = self.hop_reports(depth, cut.depth);
        }
        Ok(outcome)
    }

    pub(super) fn give_up(&self) -> Outcome {
        Outcome { hops: self.hop_reports(0, 0), ..Outcome::bare(Proof::Nothing, self.plan.target) }
    }

    /// A vote is for every sender, and one that has a shorter way to the target than to an anchor upstream would
    /// credit too much. So the anchor must lie inside a town, and close to the target, whose reply cannot come too soon.
    fn holds_for_all(&self, proof: Proof, depth: u8) -> bool {
        let rtt_us = |query| self.evidence.peek(query).map(|heard| heard.rtt_us);
        let hop_us = |depth| rtt_us(Query::udp(self.plan.target, depth));
        let target_us = rtt_us(Query::echo(*self.plan.target.ip(), FULL_TTL));
        let is_close = [hop_us(depth.saturating_sub(1)), hop_us(depth), target_us]
            .array_windows()
            .all(|&[near, far]| near.zip(far).is_some_and(|(near, far)| far - near < CLOSE_US));
        self.plan.rigour != Rigour::Vote
            || !matches!(proof, Proof::Upstream(..))
            || is_close
            || !self.plan.defences.has(Defence::Gate)
    }

    /// With no other ways to compare, any town could be the target's, so the first one sets the gate.
    fn gate(&mut self, start: u8) -> Known<Option<(Proof, u8)>> {
        if self.plan.pinned.is_some() || !self.plan.defences.has(Defence::Gate) {
            return Ok(None);
        }
        let trace = self.trace()?;
        if self.plan.rigour == Rigour::Alone {
            let Some(leaves) = self.leaves_by_an_exit(&trace)? else { return Ok(Some((Proof::Nothing, 0))) };
            // A host behind this node's own router can play the whole way out, but not its subnet's blind addresses.
            if !leaves || self.find_cut(start, false)?.depth <= trace.home {
                return Ok(Some((Proof::InTown, 0)));
            }
        }
        let town = trace.surest_gate();
        let Some(deepest) = town.or(trace.is_cut.then(|| trace.deepest())) else { return Ok(None) };
        Ok(Some(match self.deepest_beacon(deepest)? {
            Some((gate, depth)) if town.is_some() => {
                (Proof::Gate { gate, next: trace.address(depth + 1) }, depth)
            }
            Some((beacon, depth)) => (Proof::Upstream(beacon, Shortfall::Silent), depth),
            None => (Proof::Nothing, 0),
        }))
    }

    /// The deepest hop up to `depth` that passes the same-path check and can be timed.
    fn deepest_beacon(&mut self, depth: u8) -> Known<Option<(Beacon, u8)>> {
        for depth in (1..=depth).rev() {
            if self.is_backed(depth)?
                && let Some(beacon) = self.own_address(depth)?
            {
                return Ok(Some((beacon, depth)));
            }
        }
        Ok(None)
    }

    /// The finding, and the depth of its anchor.
    fn anchor(&mut self, cut: &Cut) -> Known<(Finding, u8)> {
        let (gateway, backed) = (self.gateway(cut), self.is_backed(cut.depth));
        let (gateway, router, parent) = (gateway?, self.hop(cut.depth)?, self.hop(cut.depth - 1)?);
        // Credit for the last link counts from the parent, so silencing that must not leave none.
        let before = self.last_expiry(Query::udp(self.plan.target, cut.depth - 1))?.map(|(_, hop)| hop);
        let found = |proof| Ok((Finding { proof, router, parent: before }, cut.depth));
        if let Some(gateway) = gateway {
            if backed? {
                return found(Proof::LastRouter(gateway));
            }
            if self.plan.pinned.is_some() || cut.depth == 1 {
                return Ok((
                    Finding { proof: Proof::LastRouter(gateway), router: None, parent: before },
                    cut.depth,
                ));
            }
            if let Some(parent) = parent
                && self.is_backed(cut.depth - 1)?
            {
                return found(Proof::Unbacked { gateway, parent });
            }
        }
        let shortfall = match router {
            _ if cut.filtered => Shortfall::Filtered,
            Some(_) => Shortfall::Unbacked,
            None => Shortfall::Silent,
        };
        match self.deepest_beacon(cut.depth)? {
            Some((beacon, depth)) if depth == cut.depth && !cut.filtered => found(Proof::LastRouter(beacon)),
            Some((beacon, depth)) => {
                let proof = Proof::Upstream(beacon, shortfall);
                // At the cut, or after a silence, it may be the last router, whose link must not go unchecked.
                let before = self.last_expiry(Query::udp(self.plan.target, depth - 1))?;
                let parent = before.filter(|it| depth == cut.depth || it.0 + 1 < depth).map(|it| it.1);
                Ok((Finding { proof, router: Some(beacon.address), parent }, depth))
            }
            None => Ok((Finding::bare(Proof::Nothing), 0)),
        }
    }

    /// An address in the target's subnet that the router at the cut answers for.
    fn gateway(&mut self, cut: &Cut) -> Known<Option<Beacon>> {
        let target = *self.plan.target.ip();
        let mut gateways = cut.stops.iter().filter(|stop| stop.candidate.role == Role::Gateway);
        let answers = |stop: &Stop| stop.reply.filter(Heard::arrived);
        let Some(router) = self.evidence.get(Query::udp(self.plan.target, cut.depth))?.filter(Heard::expired)
        else {
            // Nothing shows whose gateway is whose, so only one in the same /24 is taken for the target's.
            let subnet = self.plan.pinned.unwrap_or(around(target, 24));
            let near =
                gateways.find(|stop| answers(stop).is_some() && subnet.contains(&stop.candidate.address));
            return Ok(near.map(|stop| Beacon { address: stop.candidate.address, echo: true }));
        };
        for &stop in gateways {
            if let Some(beacon) = self.as_gateway(stop, router, cut)? {
                return Ok(Some(beacon));
            }
        }
        let blind = cut.stops.iter().find(|stop| stop.candidate.role == Role::Broadcast);
        let Some(top) = blind.map(|stop| offset(stop.candidate.address, -1)).filter(|&top| top != target)
        else {
            return Ok(None);
        };
        match self.stop_at_cut(top, Query::echo(top, 0), cut)? {
            Some(stop) => self.as_gateway(stop, router, cut),
            None => Ok(None),
        }
    }

    /// The stop's address, if it answers and belongs to `router`, not to one beside it.
    fn as_gateway(&mut self, stop: Stop, router: Heard, cut: &Cut) -> Known<Option<Beacon>> {
        let (address, by_echo) = (stop.candidate.address, stop.reply.filter(Heard::arrived));
        let reply = match by_echo {
            Some(reply) => Some(reply),
            None => {
                self.stop_at_cut(address, Query::closed_port(address, 0, 0), cut)?.and_then(|it| it.reply)
            }
        };
        let Some(reply) = reply.filter(Heard::arrived) else { return Ok(None) };
        let is_as_far = (reply.rtt_us - router.rtt_us).abs() < JUMP_US / 2;
        let is_near = around(*self.plan.target.ip(), 24).contains(&address);
        let is_own = (is_as_far && is_near) || self.is_behind(stop.candidate, router.from, cut.depth)?;
        Ok(is_own.then_some(Beacon { address, echo: by_echo.is_some() }))
    }

    fn stop_at_cut(&mut self, address: Ipv4Addr, flow: Query, cut: &Cut) -> Known<Option<Stop>> {
        let Some(stop) = self.follow(Candidate { address, role: Role::Gateway }, flow, cut.depth)? else {
            return Ok(None);
        };
        Ok((self.place(stop, cut.depth)? == Some(cut.depth)).then_some(stop))
    }

    /// Whether the candidate's neighbours lie behind `router`, and not behind one beside it.
    fn is_behind(&mut self, candidate: Candidate, router: Ipv4Addr, depth: u8) -> Known<bool> {
        if around(*self.plan.target.ip(), 30).contains(&candidate.address) {
            return Ok(true);
        }
        let beside = self.beside(candidate);
        let next_try = match self.expiry(beside.at(depth))? {
            Some(seen) if seen == router => return Ok(true),
            Some(seen) if Some(seen) == self.hop(depth - 1)? => depth + 1,
            Some(_) => return Ok(false),
            None => depth - 1,
        };
        Ok(self.expiry(beside.at(next_try))? == Some(router))
    }

    /// The hop's own interface address, if it answers.
    fn own_address(&mut self, depth: u8) -> Known<Option<Beacon>> {
        let Some(address) = self.hop(depth)? else { return Ok(None) };
        for (query, echo) in
            [(Query::echo(address, FULL_TTL), true), (Query::closed_port(address, 0, FULL_TTL), false)]
        {
            if self.evidence.get(query)?.is_some_and(|heard| heard.arrived()) {
                return Ok(Some(Beacon { address, echo }));
            }
        }
        Ok(None)
    }

    /// Every address from the target up to its own broadcast address is in its subnet.
    fn covered_up_to(&mut self, cut: &Cut) -> Known<Ipv4Addr> {
        let target = *self.plan.target.ip();
        let (Some(neighbour), Some(router)) = (self.plan.neighbour, self.hop(cut.depth)?) else {
            return Ok(target);
        };
        let blind = cut.stops.iter().map(|stop| stop.candidate).find(|it| it.role == Role::Broadcast);
        match blind.filter(|blind| blind.address >= neighbour && !cut.filtered) {
            Some(blind) if self.is_behind(blind, router, cut.depth)? => {
                Ok(blind.address.min(around(target, 24).broadcast()))
            }
            _ => Ok(target),
        }
    }

    /// The anchor's address and its least round trip, by its beacon or on the target's own flow.
    fn time(&mut self, beacon: Beacon, depth: u8) -> Known<Option<(Ipv4Addr, i32)>> {
        let (query, samples) = match beacon.echo {
            true => (Query::echo(beacon.address, FULL_TTL), 8),
            false => (Query::closed_port(beacon.address, 0, FULL_TTL), 3),
        };
        let mut replies = Vec::new();
        for repeat in 0..samples {
            match self.evidence.get(query.repeated(repeat))?.filter(Heard::arrived) {
                Some(heard) => replies.push(heard),
                None => break,
            }
        }
        let own_flow = all([self.evidence.get(Query::udp(self.plan.target, depth))])?;
        replies.extend(own_flow.into_iter().flatten().filter(Heard::expired));
        let address = self.evidence.known_hop(depth).unwrap_or(beacon.address);
        Ok(replies.iter().map(|heard| heard.rtt_us).min().map(|rtt_us| (address, rtt_us)))
    }

    fn time_deepest(&mut self, depth: u8) -> Known<Option<(Ipv4Addr, i32)>> {
        self.deepest_beacon(depth)?.map_or(Ok(None), |(beacon, depth)| self.time(beacon, depth))
    }

    fn hop_reports(&self, anchor: u8, cut: u8) -> Vec<HopReport> {
        let heard = |ttl| self.evidence.peek(Query::udp(self.plan.target, ttl)).filter(Heard::expired);
        let deepest = (1..=MAX_TTL).rfind(|&ttl| heard(ttl).is_some()).unwrap_or(0).max(anchor);
        let report = |ttl| {
            let standing = match heard(ttl) {
                _ if ttl == anchor => Standing::Anchor,
                None => Standing::Silent,
                Some(_) if ttl < anchor => Standing::Proven,
                Some(_) if ttl <= cut => Standing::Unbacked,
                Some(_) => Standing::Unproven,
            };
            let (address, round_trip_us) = heard(ttl).map(|heard| (heard.from, heard.rtt_us as u32)).unzip();
            HopReport { ttl, address, round_trip_us, standing }
        };
        (1..=deepest).map(report).collect()
    }
}
