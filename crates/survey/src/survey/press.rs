//! Carries a survey on through flooded routers, where each reply costs about a hundred probes.
//!
//! The first step finds the hop before the last router, and leaves that router unproven. The second shows that the hop
//! is not slow, which then holds for every member behind it.

use std::net::Ipv4Addr;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};

use super::cut::{Candidate, Cut, Role, WIDEST_LAN, WIDEST_LEN, around};
use super::evidence::{Known, all};
use super::{Inquiry, Outcome, WITNESSES};
use crate::{Blind, Claim, Door, Hints, Proof, Shortfall};

impl Inquiry {
    /// `earlier` is what was found short of the silence. It stands if nothing gets through.
    pub(super) fn press_on(&mut self, earlier: Outcome) -> Known<Outcome> {
        let found = match earlier.claim.gap {
            Some(gap) if gap.hides_anchor => self.find_flooded_anchor()?,
            _ => self.clear_anchor(earlier)?,
        };
        Ok(found.unwrap_or(Outcome { claim: Claim { gap: None, ..earlier.claim }, ..earlier }))
    }

    /// One of the broadcast addresses is the true one. So a hop at which they all expire is real, and not the last.
    fn find_flooded_anchor(&mut self) -> Known<Option<Outcome>> {
        let target = *self.plan.target.ip();
        let Some((cut, gateway, depth)) = self.aim()? else { return Ok(None) };
        let broadcasts = cut.stops.iter().map(|it| it.candidate).filter(|it| it.role == Role::Broadcast);
        let Some((narrowest, widest)) = broadcasts.clone().next().zip(broadcasts.clone().next_back()) else { return Ok(None) };
        let Some(hop) = self.evidence.press(self.flow_to(narrowest).at(depth))?.filter(Heard::expired) else {
            return Ok(None);
        };
        self.evidence.adopt(self.flow().at(depth), hop);
        if !self.all_pass(broadcasts, hop, depth)? || !self.is_backed_past_silence(hop.from, depth)? {
            return Ok(None);
        }
        let mut last = target;
        for member in self.plan.neighbours.clone() {
            let subnets = (24..=30).map(|len| around(member, len)).filter(|_| self.plan.pinned.is_none());
            let own = subnets.map(|it| Candidate { address: it.broadcast(), role: Role::Broadcast });
            let own: Vec<_> = own.filter(|it| it.address != member).collect();
            if self.plan.pinned.is_some_and(|it| !it.contains(&member)) || !self.all_pass(own, hop, depth)? {
                break;
            }
            last = member;
        }
        let Some((beacon, echo)) = self.beacon(depth)? else { return Ok(None) };
        let end = gateway.map_or(Blind { address: widest.address, door: Door::Swallowed }, |it| it.0);
        let rest = gateway.map(|it| (it.1.rtt - echo.rtt).max(Micros::ZERO));
        let is_close = self.plan.last_link.or(rest).is_some_and(|it| it <= super::conclude::CLOSE[1]) || self.is_close(echo.rtt, depth)?;
        let hints = Hints { router: self.evidence.known_hop(depth + 1), parent: Some(hop.from), end: Some(end), ..Hints::default() };
        let claim = Claim { beacon: Some(beacon), is_close, hints, rest, ..Claim::bare(Proof::Upstream(Shortfall::Flooded)) };
        self.with_rise(Outcome { claim, last, cut: depth + 1, real: depth, anchor: depth }, None).map(Some)
    }

    /// The candidates that get as far as the silence, the nearest gateway among them, and the depth before the last
    /// router. A host can only overstate that, and no broadcast address of its own then expires there.
    #[expect(clippy::type_complexity, reason = "it has one caller")]
    fn aim(&mut self) -> Known<Option<(Cut, Option<(Blind, Heard)>, Ttl)>> {
        let cut = match self.cut.clone() {
            Some(cut) => cut,
            None => {
                let Some(start) = self.starting_depth()? else { return Ok(None) };
                let cut = self.find_cut(start, true)?;
                self.cut.insert(cut).clone()
            }
        };
        let mut last = self.stated_depth();
        let mut gateway = None;
        for address in cut.stops.iter().filter(|it| it.candidate.role == Role::Gateway).map(|it| it.candidate.address) {
            let mut depth = last - u8::from(gateway.is_some());
            while depth > Ttl::ZERO && let Some(echo) = self.evidence.glance(Query::echo(address).at(depth))?.filter(Heard::arrived) {
                (gateway, last, depth) = (Some((Blind { address, door: Door::Echo }, echo)), depth, depth - 1);
            }
        }
        Ok((last > cut.depth).then_some((cut, gateway, last - 1)))
    }

    /// Whether each expires at a router that is as far as `hop`, or is in no subnet.
    fn all_pass(&mut self, broadcasts: impl IntoIterator<Item = Candidate>, hop: Heard, depth: Ttl) -> Known<bool> {
        for broadcast in broadcasts {
            let passes = |it: Heard| it.expired() && (it.from == hop.from || it.rtt + Micros::NOISE > hop.rtt);
            if !self.evidence.press(self.flow_to(broadcast).at(depth))?.is_some_and(|it| passes(it) || it.has_no_route()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The checks against a routed block, as far as the hops that answer allow.
    fn is_backed_past_silence(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
        let before = self.last_expiry(self.flow().at(depth - 1))?.map_or(Ttl::ZERO, |it| it.0);
        if before + 1 == depth {
            return self.is_backed(depth);
        }
        let block = around(*self.plan.target.ip(), if self.plan.is_thorough { WIDEST_LEN } else { WIDEST_LAN });
        Ok(self.plan.pinned.is_some()
            || (!block.contains(&address)
                && !address.is_private()
                && self.takes_same_path(address, depth, false)?
                && (before == Ttl::ZERO || self.lan_router(address, vec![24], before + 1)?.is_none())))
    }

    fn clear_anchor(&mut self, earlier: Outcome) -> Known<Option<Outcome>> {
        let (flow, depth) = (self.flow(), earlier.anchor);
        let Some(parent) = earlier.claim.hints.parent else { return Ok(None) };
        if earlier.claim.proof == Proof::Upstream(Shortfall::Flooded) {
            // No host's LAN holds the hop's address, if that LAN's broadcast address gets as far as the hop before.
            let lan = self.flow_to(Candidate { address: around(parent, 24).broadcast(), role: Role::Broadcast });
            let is_real = self.plan.pinned.is_some() || self.evidence.press(lan.at(depth - 1))?.is_some();
            let Some(echo) = self.arrival(Query::echo(parent))?.filter(|_| is_real) else { return Ok(None) };
            self.evidence.adopt(flow.at(depth), echo);
        }
        all((depth - WITNESSES).max(Ttl::FIRST).to(depth).map(|it| self.evidence.press(flow.at(it))))?;
        let outcome = self.with_rise(earlier, None)?;
        Ok(Some(Outcome { claim: Claim { gap: None, ..outcome.claim }, ..outcome }).filter(|_| self.round_trip(depth).is_some()))
    }
}
