//! Carries a survey on through flooded routers, where each reply costs about a hundred probes.
//!
//! The first step finds the hop before the last router, and leaves that router unproven. The second shows that the hop
//! is not slow, which then holds for every member behind it.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use ipnet::Ipv4Net;

use super::cut::{Candidate, Role, WIDEST_LAN, WIDEST_LEN, around, offset};
use super::evidence::{Known, all};
use super::{Inquiry, Outcome, WITNESSES};
use crate::{Blind, Claim, Door, Gap, Hints, Proof, Shortfall};

impl Inquiry {
    /// Where both hops before the last router are silent, a survey spends half a minute on a stand-in far upstream.
    /// So it says at once that the site is hidden, and makes that search only if nothing gets through.
    pub(super) fn hidden_site(&mut self) -> Known<Option<Outcome>> {
        let is_remote = !self.plan.is_thorough && self.starting_depth()?.is_some();
        let last = self.stated_depth();
        if !is_remote || last <= Ttl(2) || all([self.hop(last - 1), self.hop(last - 2)])? != [None, None] {
            return Ok(None);
        }
        let (depth, after) = self.last_expiry(self.flow().at(last - 3))?.unzip();
        let mut outcome = Outcome::bare(Proof::Nothing, self.plan.target);
        outcome.claim.gap = Some(Gap { after, hides_anchor: true, is_pressing: false, leak: None });
        Ok(Some(Outcome { unforged: depth.unwrap_or_default() + 1, ..outcome }))
    }

    /// `earlier` is what was found short of the silence. It stands if nothing gets through.
    pub(super) fn press_on(&mut self, earlier: Outcome) -> Known<Outcome> {
        let (entry, has_cut) = (earlier.unforged, earlier.cut > Ttl::ZERO);
        if earlier.claim.gap.is_none_or(|it| !it.hides_anchor) {
            return Ok(self.clear_anchor(earlier)?.unwrap_or(earlier.given_up()));
        } else if has_cut {
            return Ok(self.find_flooded_anchor(entry)?.unwrap_or(earlier.given_up()));
        }
        // The hops before the silence may be forged.
        let stops = (entry > self.own_hops()).then(|| self.stops_on_path(&self.candidates(false), entry - 1));
        let found = self.find_flooded_anchor(entry);
        if stops.transpose()?.is_none_or(|it| it.is_empty())
            && let Some(found) = found?
        {
            return Ok(found);
        }
        let calm = self.survey_calmly()?;
        Ok(if self.evidence.has_hunted_in_vain() || calm.cut == Ttl::ZERO { calm.given_up() } else { calm })
    }

    /// One of the broadcast addresses is the true one, so a hop that they all get past is real, and not the last.
    fn find_flooded_anchor(&mut self, entry: Ttl) -> Known<Option<Outcome>> {
        let target = *self.plan.target.ip();
        self.starting_depth()?;
        let lan = self.plan.pinned.unwrap_or(around(target, 24));
        let wider = self.wider_broadcasts(entry);
        if !self.enters_silence_with_target(self.flow_at(lan.broadcast()), entry)? {
            return Ok(None);
        }
        let wider = wider?;
        let (gateway, last_router) = self.nearest_gateway(lan, &wider)?;
        let Some(depth) = Some(last_router - 1).filter(|&it| it >= entry) else { return Ok(None) };
        let hop = self.evidence.press(self.flow_at(lan.broadcast()).at(depth));
        // The last router has a budget of its own, so it is asked meanwhile.
        let members = [target].into_iter().chain(self.plan.neighbours.clone()).filter(|it| lan.contains(it));
        let members: Vec<_> =
            members.map(|it| (it, self.unseen_at_last_router(it, lan, last_router))).collect();
        let Some(hop) = hop?.filter(Heard::expired) else { return Ok(None) };
        // The true one would be swallowed before a forged hop, so any answer will do.
        for flow in wider {
            if all([flow, flow.at(depth + 1)].map(|it| self.evidence.glance(it)))?.iter().all(Option::is_none)
                && self.evidence.press(flow.at(depth))?.is_none()
            {
                return Ok(None);
            }
        }
        self.evidence.adopt(self.flow().at(depth), hop);
        if !self.is_backed_past_silence(hop.from, entry, depth)? {
            return Ok(None);
        }
        let mut last = None;
        for (member, unseen) in members {
            if !self.get_as_far(&unseen, depth, hop)? {
                break;
            }
            last = Some(member);
        }
        let Some(last) = last else { return Ok(None) };
        let Some((beacon, echo)) = self.beacon(depth)? else { return Ok(None) };
        let end = gateway.map_or(Blind { address: lan.broadcast(), door: Door::Swallowed }, |it| it.0);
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

    /// Flows to the broadcast addresses of the masks wider than /24, but for those that miss the silence at `entry`.
    fn wider_broadcasts(&mut self, entry: Ttl) -> Known<Vec<Query>> {
        let target = *self.plan.target.ip();
        // Unused blocks end among this node's own hops, and would all have to be hunted there.
        let widest = if entry > self.own_hops() || self.plan.is_thorough { WIDEST_LAN } else { WIDEST_LEN };
        let lens =
            (widest..24).filter(|&len| self.plan.pinned.is_none() && target.to_bits() >> (31 - len) & 1 == 0);
        let flows: Vec<_> = lens.map(|len| self.flow_at(around(target, len).broadcast())).collect();
        let has_hop_before = self.hop(entry - 1)?.is_some();
        let entering = flows.into_iter().map(|flow| {
            let enters = self.evidence.glance(flow.at(entry))?.is_none()
                && (!has_hop_before || self.expiry(flow.at(entry - 1))?.is_some());
            Ok(enters.then_some(flow))
        });
        Ok(all(entering)?.into_iter().flatten().collect())
    }

    /// One address may be routed out of its subnet, and forge the subnet's last hops. But it cannot forge the first silent one.
    fn enters_silence_with_target(&mut self, flow: Query, entry: Ttl) -> Known<bool> {
        let Some(other) = self.evidence.glance(flow.at(entry))? else { return Ok(true) };
        let own = self.evidence.press(self.flow().at(entry))?;
        Ok(own.is_some_and(|it| it.from == other.from || (it.rtt - other.rtt).abs() <= Micros::NOISE))
    }

    fn flow_at(&self, address: Ipv4Addr) -> Query {
        Query::udp(SocketAddrV4::new(address, self.plan.target.port()))
    }

    /// Flows to the member and to its narrower broadcast addresses, but for those that have been seen to expire where the top
    /// of the `lan` does. That hop is real if the lan is split, since the member can then forge only one of the two replies.
    fn unseen_at_last_router(&mut self, member: Ipv4Addr, lan: Ipv4Net, depth: Ttl) -> Vec<Query> {
        let lens =
            (25..=30).filter(|&len| self.plan.pinned.is_none() && member.to_bits() >> (32 - len) & 1 == 0);
        let broadcasts = lens.map(|len| around(member, len).broadcast()).filter(|&it| it != member);
        let mut flows: Vec<_> = broadcasts.map(|it| self.flow_at(it)).collect();
        // One address may be routed out of its subnet. Where asking that is dear, it is left to the watchers' audits.
        flows.extend(self.evidence.known_hop(depth).map(|_| Query::closed_port(member, 0)));
        let top = self.flow_at(offset(lan.broadcast(), -2));
        let mut router =
            |flow: Query| Some(self.evidence.press_last(flow.at(depth)).ok()?.filter(Heard::expired)?.from);
        let top = router(top);
        flows.retain(|&flow| router(flow).is_none_or(|it| Some(it) != top));
        flows
    }

    /// With the depth of the last router. A host can only overstate that, and its broadcast address then expires nowhere.
    fn nearest_gateway(&mut self, lan: Ipv4Net, wider: &[Query]) -> Known<(Option<(Blind, Heard)>, Ttl)> {
        let (target, mut last, mut gateway) = (self.plan.target.ip().to_bits(), self.stated_depth(), None);
        let broadcasts: Vec<_> = wider.iter().map(|it| *it.to.ip()).chain([lan.broadcast()]).collect();
        let shared_bits = |address: Ipv4Addr| (address.to_bits() ^ target).leading_zeros();
        let mut candidates = self.candidates(self.plan.is_thorough);
        candidates
            .extend(broadcasts.iter().map(|&it| Candidate { address: offset(it, -1), role: Role::Gateway }));
        candidates.retain(|it| {
            it.role == Role::Gateway && shared_bits(it.address) >= shared_bits(broadcasts[0]).min(24)
        });
        all(candidates
            .iter()
            .map(|it| self.evidence.glance(Query::echo(it.address).at(last.max(Ttl::FIRST)))))?;
        for Candidate { address, .. } in candidates {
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

    fn get_as_far(&mut self, flows: &[Query], depth: Ttl, hop: Heard) -> Known<bool> {
        let is_as_far =
            |it: Heard| it.expired() && (it.from == hop.from || (it.rtt - hop.rtt).abs() < Micros::NOISE);
        for flow in flows {
            if !self.evidence.press(flow.at(depth))?.is_some_and(is_as_far) {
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
