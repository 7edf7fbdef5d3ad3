//! Carries a survey on through flooded routers, where each reply costs about a hundred probes.
//!
//! The first step finds the hop before the last router, and leaves that router unproven. The second shows that the hop
//! is not slow, which then holds for every member behind it.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, NOTICEABLE, Ttl};

use super::cut::{Candidate, Role, WIDEST_LAN, WIDEST_LEN, around};
use super::evidence::{Known, all};
use super::{Inquiry, Outcome, WITNESSES};
use crate::{Blind, Claim, Door, Hints, Proof, Shortfall};

impl Inquiry {
    /// `earlier` is what was found short of the silence. It stands if nothing gets through.
    pub(super) fn press_on(&mut self, earlier: Outcome) -> Known<Outcome> {
        let found = match earlier.claim.gap {
            Some(gap) if gap.hides_anchor => self.find_flooded_anchor(earlier.unforged)?,
            _ => self.clear_anchor(earlier)?,
        };
        Ok(found.unwrap_or(earlier.given_up()))
    }

    /// One of the broadcast addresses is the true one, so a hop at which they all expire is real, and not the last. They all
    /// pass the hop before the silence. So the first silent hop is real too, and if it is as far, the widest will do.
    fn find_flooded_anchor(&mut self, entry: Ttl) -> Known<Option<Outcome>> {
        let target = *self.plan.target.ip();
        self.starting_depth()?;
        let Some(broadcasts) = self.broadcasts_into(target, entry)? else { return Ok(None) };
        let Some(&widest) = broadcasts.last() else { return Ok(None) };
        let (gateway, last_router) = self.nearest_gateway(widest)?;
        let Some(depth) = Some(last_router - 1).filter(|&it| it >= entry) else { return Ok(None) };
        let Some(hop) = self.evidence.press(self.flow_to(widest).at(depth))?.filter(Heard::expired) else {
            return Ok(None);
        };
        if !self.gets_as_far(target, &broadcasts, entry, (depth, hop))? {
            return Ok(None);
        }
        self.evidence.adopt(self.flow().at(depth), hop);
        if !self.is_backed_past_silence(hop.from, entry, depth)? {
            return Ok(None);
        }
        let mut last = target;
        for member in self.plan.neighbours.clone() {
            let is_alike = self.plan.pinned.is_none_or(|it| it.contains(&member));
            match self.broadcasts_into(member, entry)?.filter(|_| is_alike) {
                Some(broadcasts) if self.gets_as_far(member, &broadcasts, entry, (depth, hop))? => {
                    last = member
                }
                _ => break,
            }
        }
        let Some((beacon, echo)) = self.beacon(depth)? else { return Ok(None) };
        let end = gateway.map_or(Blind { address: widest.address, door: Door::Swallowed }, |it| it.0);
        let rest = gateway.map(|it| (it.1.rtt - echo.rtt).max(Micros::ZERO));
        let is_close = self.plan.last_link.or(rest).is_some_and(|it| it <= super::conclude::CLOSE[1])
            || self.is_close(echo.rtt, depth)?;
        let hints = Hints {
            router: self.evidence.known_hop(depth + 1),
            parent: Some(hop.from),
            end: Some(end),
            ..Hints::default()
        };
        let claim = Claim {
            beacon: Some(beacon),
            is_close,
            hints,
            rest,
            ..Claim::bare(Proof::Upstream(Shortfall::Flooded))
        };
        self.with_rise(
            Outcome { claim, last, cut: depth + 1, unforged: entry, real: depth, anchor: depth },
            None,
        )
        .map(Some)
    }

    /// The broadcast addresses that may be the member's, narrowest first. `None` if one stops before the silence at `entry`.
    fn broadcasts_into(&mut self, member: Ipv4Addr, entry: Ttl) -> Known<Option<Vec<Candidate>>> {
        let lens = self.plan.pinned.map_or(WIDEST_LAN..=30, |it| it.prefix_len()..=it.prefix_len());
        let mut subnets: Vec<_> =
            lens.rev().map(|len| around(member, len)).filter(|it| it.broadcast() != member).collect();
        subnets.dedup_by_key(|it| it.broadcast());
        let (before, mut broadcasts) = (self.hop(entry - 1)?, Vec::new());
        for subnet in subnets {
            let candidate = Candidate { address: subnet.broadcast(), role: Role::Broadcast };
            let flow = self.flow_to(candidate);
            if subnet.prefix_len() >= 24 || self.plan.pinned.is_some() {
                if before.is_some() && self.expiry(flow.at(entry - 1))?.is_none() {
                    return Ok(None);
                }
            } else if self.evidence.glance(flow.at(entry))?.is_some()
                || (before.is_none() && subnet.prefix_len() < WIDEST_LEN)
                || (before.is_some() && self.expiry(flow.at(entry - 1))?.is_none())
            {
                // Subnets nest, so no wider one holds the member either. But a host could answer for one that it sees.
                continue;
            }
            broadcasts.push(candidate);
        }
        Ok(Some(broadcasts))
    }

    /// With the depth of the last router. A host can only overstate that, and its broadcast address then expires nowhere.
    fn nearest_gateway(&mut self, widest: Candidate) -> Known<(Option<(Blind, Heard)>, Ttl)> {
        let (target, mut last, mut gateway) = (self.plan.target.ip().to_bits(), self.stated_depth(), None);
        let is_within = |it: &Candidate| {
            (it.address.to_bits() ^ target).leading_zeros()
                >= (widest.address.to_bits() ^ target).leading_zeros().min(24)
        };
        for Candidate { address, .. } in
            self.candidates(true).into_iter().filter(|it| it.role == Role::Gateway && is_within(it))
        {
            let mut depth = last - u8::from(gateway.is_some());
            while depth > Ttl::ZERO
                && let Some(echo) =
                    self.evidence.glance(Query::echo(address).at(depth))?.filter(Heard::arrived)
            {
                (gateway, last, depth) =
                    (Some((Blind { address, door: Door::Echo }, echo)), depth, depth - 1);
            }
        }
        Ok((gateway, last))
    }

    fn gets_as_far(
        &mut self,
        member: Ipv4Addr,
        broadcasts: &[Candidate],
        entry: Ttl,
        (depth, hop): (Ttl, Heard),
    ) -> Known<bool> {
        let is_as_far = |it: Heard| it.expired() && (it.from == hop.from || it.rtt + Micros::NOISE > hop.rtt);
        let flow = Query::udp(SocketAddrV4::new(member, self.plan.target.port()));
        // One address may be routed out of its subnet, so the member's own route must enter the silence with the rest.
        for at in (entry - 1).max(Ttl::FIRST).to(entry) {
            let own = if at == entry {
                self.evidence.press(flow.at(at))?
            } else {
                self.evidence.get(flow.at(at))?
            };
            let Some((own, &narrowest)) = own.zip(broadcasts.first()) else {
                if at == entry { return Ok(false) } else { continue }
            };
            if is_as_far(own) && own.rtt < hop.rtt + NOTICEABLE {
                return Ok(true);
            }
            let other = self.evidence.press(self.flow_to(narrowest).at(at))?;
            if other.is_none_or(|it| it.from != own.from && (it.rtt - own.rtt).abs() > NOTICEABLE) {
                return Ok(false);
            }
        }
        for &broadcast in broadcasts {
            if !self.evidence.press(self.flow_to(broadcast).at(depth))?.is_some_and(is_as_far) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The checks against a routed block, as far as the hops that answer allow.
    fn is_backed_past_silence(&mut self, address: Ipv4Addr, entry: Ttl, depth: Ttl) -> Known<bool> {
        let block =
            around(*self.plan.target.ip(), if self.plan.is_thorough { WIDEST_LEN } else { WIDEST_LAN });
        Ok(self.plan.pinned.is_some()
            || (!block.contains(&address)
                && !address.is_private()
                && self
                    .evidence
                    .glance(Query::echo(address).at((depth - 1).max(Ttl::FIRST)))?
                    .is_none_or(|it| !it.arrived())
                && (entry <= Ttl(2)
                    || (self.passes_hop(address, entry - 1, true)?
                        && self.lan_router(address, vec![24], entry)?.is_none()))))
    }

    fn clear_anchor(&mut self, earlier: Outcome) -> Known<Option<Outcome>> {
        let (flow, depth) = (self.flow(), earlier.anchor);
        let Some(parent) = earlier.claim.hints.parent else { return Ok(None) };
        if earlier.claim.proof == Proof::Upstream(Shortfall::Flooded) {
            // No host's LAN holds the hop's address, if that LAN's broadcast address gets as far as the hop before.
            let lan =
                self.flow_to(Candidate { address: around(parent, 24).broadcast(), role: Role::Broadcast });
            let is_real = self.plan.pinned.is_some() || self.evidence.press(lan.at(depth - 1))?.is_some();
            let Some(echo) = self.arrival(Query::echo(parent))?.filter(|_| is_real) else { return Ok(None) };
            self.evidence.adopt(flow.at(depth), echo);
        }
        all((depth - WITNESSES).max(Ttl::FIRST).to(depth).map(|it| self.evidence.press(flow.at(it))))?;
        let outcome = self.with_rise(earlier, None)?;
        Ok(Some(Outcome { claim: Claim { gap: None, ..outcome.claim }, ..outcome })
            .filter(|_| self.round_trip(depth).is_some()))
    }
}
