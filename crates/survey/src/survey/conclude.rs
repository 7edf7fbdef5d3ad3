//! From the cut to a claim.

use std::net::Ipv4Addr;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};

use super::cut::{Candidate, Cut, Role, Stop, WIDEST_LEN, around, offset};
use super::evidence::{Known, all};
use super::{Inquiry, Outcome};
use crate::{Blind, Claim, Door, Gap, Hints, Proof, Shortfall};

/// A sender that comes by another way than the surveyor's is credited at most this much too much, by a
/// beacon that is close. The second holds where only the last router lies unproven in between.
pub(super) const CLOSE: [Micros; 2] = [Micros(2500), Micros(8000)];
/// How many flows are tried, so that one of them takes the quickest ECMP branches.
const FLOWS: u8 = 8;
/// How many hops before the anchor are tried for a beacon, and after the cut for one that answers.
const REACH: u8 = 4;

impl Inquiry {
    /// Silence may be a flood. Where it hides more than the last router, the claim says so.
    pub(super) fn survey(&mut self) -> Known<Outcome> {
        if let Some(earlier) = self.earlier {
            return self.press_on(earlier);
        }
        self.hidden_site()?.map_or_else(|| self.survey_calmly(), Ok)
    }

    pub(super) fn survey_calmly(&mut self) -> Known<Outcome> {
        let (mut outcome, flow) = (self.conclude()?, self.flow());
        let gateway =
            outcome.claim.hints.end.filter(|it| it.door != Door::Swallowed).map(|_| outcome.unforged);
        let last = gateway.into_iter().fold(self.stated_depth(), Ttl::min);
        let hidden = (outcome.anchor + 1).to(last - 1).find(|&it| self.evidence.is_silent(flow.at(it)));
        // A hop in another city can be as far from here as the member is, as one inside a tunnel seems to be.
        outcome.claim.is_close &=
            hidden.is_none() || outcome.claim.blind().is_some_and(|it| it.door != Door::Swallowed);
        outcome.unforged = hidden.into_iter().fold(outcome.unforged, Ttl::min);
        self.with_rise(outcome, hidden)
    }

    /// `hidden` is a silent hop between the anchor and the last router.
    pub(super) fn with_rise(&mut self, outcome: Outcome, hidden: Option<Ttl>) -> Known<Outcome> {
        let (rise, passed_over) = self.rise(&outcome)?;
        let gap = hidden.or(passed_over).map(|silent| Gap {
            after: Ttl::FIRST.to(silent - 1).rev().find_map(|depth| self.evidence.known_hop(depth)),
            hides_anchor: hidden.is_some(),
            is_pressing: false,
            leak: None,
        });
        Ok(Outcome { claim: Claim { rise, gap, ..outcome.claim }, ..outcome })
    }

    /// Of the last router, by the target's own answer.
    pub(super) fn stated_depth(&self) -> Ttl {
        let greetings = [Query::closed_port(*self.plan.target.ip(), 0), self.greeting()];
        let answer = greetings.into_iter().find_map(|it| self.evidence.peek(it).filter(Heard::arrived));
        answer.map_or(Ttl::ZERO, |it| it.place() - 1).min(Ttl::DEEPEST)
    }

    pub(super) fn conclude(&mut self) -> Known<Outcome> {
        let target = self.plan.target;
        if target.ip().is_loopback() {
            return Ok(Outcome::bare(Proof::OnLink, target));
        }
        let Some(start) = self.starting_depth()? else { return Ok(Outcome::bare(Proof::OnLink, target)) };
        if start == Ttl::ZERO && self.evidence.peek(self.greeting()).is_none() {
            return Ok(Outcome::bare(Proof::Nothing, target));
        }
        // Most surveys end where they start, so this check need not wait for the cut.
        if !self.plan.is_thorough {
            _ = self.is_backed(start);
        }
        let mut cut = self.find_cut(start, false)?;
        let mut end = self.last_router(&cut, start)?;
        let mut blind = self.blind(&cut, end)?;
        if blind.is_none()
            && cut.depth > start
            && self.evidence.peek(self.greeting()).is_none_or(|it| it.place() <= cut.depth)
        {
            // Every candidate got to the end of the path, so the gateway may be at the top of its subnet.
            cut = self.find_cut(start, true)?;
            end = self.last_router(&cut, start)?;
            blind = self.blind(&cut, end)?;
        }
        if let Some((address, _)) = blind.filter(|_| self.plan.pinned.is_some() || start > end)
            && !self.shares_the_way(address.query(0), end - 1)?
        {
            // The member is not where its pinned prefix is. If it is not where that address is either, any hop may be forged.
            return match self.plan.pinned.take() {
                Some(_) => self.conclude(),
                None => {
                    Ok(Outcome { cut: end, unforged: cut.depth, ..Outcome::bare(Proof::Nothing, target) })
                }
            };
        }
        let real = if blind.is_some() { end } else { self.deepest_backed(end)? };
        // Where links are numbered as widely as LANs, every hop answers and the sampled checks back none.
        let all_answer = Ttl::FIRST.to(end).all(|depth| self.evidence.known_hop(depth).is_some());
        if !self.plan.is_thorough && real == Ttl::FIRST && end > self.own_hops() && all_answer {
            self.plan.is_thorough = true;
            return self.conclude();
        }
        // A host can hold a queue in its own router's uplink, so a hop that may be that router earns nothing.
        // A public hop that has failed its checks is a sign of forgery, as a private or silent one is not.
        let leads_on = blind.is_none()
            && self.hop(real + 1)?.is_none_or(|next| next.is_private())
            && self.has_long_link(real)?
            && self
                .is_transit(real)
                .or_else(|pending| if self.is_hurried { Ok(false) } else { Err(pending) })?;
        let anchor = self.last_expiry(self.flow().at(real - u8::from(!leads_on)))?;
        let depth = anchor.map_or(Ttl::ZERO, |(depth, _)| depth);
        let beacon = self.beacon(depth)?;
        // A neighbour's queue must not make a member's own parent seem far.
        let gateway = blind.and_then(|it| it.1);
        let is_parent = gateway.is_some() && anchor == beacon.map(|it| (end - 1, it.0));
        let is_close = match beacon {
            Some(_) if is_parent && self.plan.last_link.is_some_and(|it| it < CLOSE[1]) => true,
            Some((_, heard)) => {
                // In a flood a pinned survey ends at any hop, so only a gateway shows that it is the last.
                let unpinned = self.round_trip(end).filter(|_| blind.is_some() && self.plan.pinned.is_none());
                let router = gateway.map(|it| it.rtt).or(unpinned);
                router.is_some_and(|it| it <= heard.rtt + CLOSE[1]) || self.is_close(heard.rtt, real)?
            }
            None => false,
        };

        let is_silent = self.hop(end)?.is_none();
        let router = self.hop(real)?.filter(|_| !leads_on && real == end);
        let proof = match blind {
            _ if cut.may_be_on_link => Proof::OnLink,
            Some((blind, _)) => Proof::Blind(blind),
            None if beacon.is_none() => Proof::Nothing,
            None => Proof::Upstream(if is_silent { Shortfall::Silent } else { Shortfall::Unbacked }),
        };
        let own = self.evidence.peek(self.greeting()).filter(Heard::arrived).map(|heard| heard.rtt);
        let last = blind.and_then(|(_, reply)| reply.map(|it| it.rtt).or(self.round_trip(end)));
        let goes_on = start > end;
        // An answer that beats the anchor's has come by another way.
        let own = own.filter(|&own| last.is_none() || Some(own + Micros::NOISE) > self.round_trip(depth));
        let far_end = if goes_on { own.or(last) } else { last.into_iter().chain(own).min() };
        let rest = far_end.zip(self.round_trip(depth)).map(|(far, near)| (far - near).max(Micros::ZERO));
        let unproven = if blind.is_none() { self.unproven_end(&cut)? } else { None };
        let (subnet, last) = self.subnet(&cut, end, blind.is_some())?;
        let hints =
            Hints { router, parent: anchor.map(|it| it.1), prefix_len: subnet, end: unproven, goes_on };
        let claim = Claim { beacon: beacon.map(|it| it.0), is_close, hints, rest, ..Claim::bare(proof) };
        Ok(Outcome { claim, last, cut: end, unforged: cut.depth, real, anchor: depth })
    }

    /// A gateway that answers from the cut, or else the widest broadcast address that stops there. A host can swallow
    /// those of narrower subnets than its own.
    fn unproven_end(&mut self, cut: &Cut) -> Known<Option<Blind>> {
        for stop in cut.stops.iter().filter(|it| it.candidate.role == Role::Gateway) {
            let address = stop.candidate.address;
            if self.evidence.glance(Query::echo(address).at(stop.reach()))?.is_some_and(|it| it.arrived()) {
                return Ok(Some(Blind { address, door: Door::Echo }));
            }
        }
        let widest = cut.stops.iter().rfind(|it| it.candidate.role == Role::Broadcast);
        Ok(widest.map(|it| Blind { address: it.candidate.address, door: Door::Swallowed }))
    }

    /// The first hop from the cut on that answers. No blind address gets past it.
    fn last_router(&mut self, cut: &Cut, start: Ttl) -> Known<Ttl> {
        for depth in cut.depth.to(start.min(cut.depth + REACH)) {
            if self.hop(depth)?.is_some() {
                return Ok(depth);
            }
        }
        Ok(cut.depth)
    }

    fn deepest_backed(&mut self, end: Ttl) -> Known<Ttl> {
        for depth in Ttl::FIRST.to(end).rev() {
            if self.is_backed(depth)? {
                return Ok(depth);
            }
        }
        Ok(Ttl::ZERO)
    }

    /// Whether it costs a member anything to be credited only as far as the hop before `depth`.
    fn has_long_link(&mut self, depth: Ttl) -> Known<bool> {
        let before = self.last_expiry(self.flow().at(depth - 1))?.and_then(|(it, _)| self.round_trip(it));
        Ok(self.round_trip(depth).is_some_and(|own| own - before.unwrap_or_default() > Micros::NOISE * 2))
    }

    /// An address that stops at the router at `end`, and that router's reply. A host with a block routed to
    /// it can forge both, so the router must be proven real, unless the venue file pins the subnet.
    fn blind(&mut self, cut: &Cut, end: Ttl) -> Known<Option<(Blind, Option<Heard>)>> {
        let is_pinned = self.plan.pinned.is_some();
        // Silent hops could hide where a forged route leaves the true one.
        let hidden = end.hops_past(cut.depth);
        if !is_pinned && (hidden > 0 || !self.is_backed(end)?) {
            return Ok(None);
        }
        let gap = self.round_trip(end).zip(self.round_trip(cut.depth - 1)).map(|(far, near)| far - near);
        let may_be_gateway = hidden == 0 || (gap.is_some_and(|it| it < CLOSE[1]) && self.is_backed(end)?);
        let with = |role| cut.stops.iter().copied().filter(move |stop| stop.candidate.role == role);
        let top = with(Role::Broadcast).next().map(|stop| offset(stop.candidate.address, -1));
        for stop in with(Role::Gateway) {
            // One that answers from the cut itself has no silent hop before it.
            if let Some(found) = self.as_gateway(stop, cut, if may_be_gateway { end } else { cut.depth })? {
                return Ok(Some(found));
            }
        }
        if let Some(top) = top.filter(|top| may_be_gateway && top != self.plan.target.ip())
            && let Some(stop) = self.stop_at_cut(top, Query::echo(top), cut)?
            && let Some(found) = self.as_gateway(stop, cut, end)?
        {
            return Ok(Some(found));
        }
        for stop in with(Role::Broadcast) {
            let query = self.flow_to(stop.candidate).at(stop.reach() + hidden);
            let reply = self.evidence.get(query)?;
            // On a branch of another length there is no hop at that TTL to compare its silence with.
            let is_sure = reply.is_some() || query.ttl != end || self.evidence.is_surely_swallowed(query)?;
            // A silent router on a longer branch would pass it on.
            let reply = reply.or(self.evidence.glance(query.at(query.ttl + 1))?);
            if !reply.is_some_and(|it| it.expired())
                && (is_pinned || (is_sure && self.is_behind(stop, end)?))
            {
                return Ok(Some((Blind { address: stop.candidate.address, door: Door::Swallowed }, None)));
            }
        }
        Ok(None)
    }

    /// The stop's address, if it answers and belongs to the router at `end`, not to one beside it.
    fn as_gateway(&mut self, stop: Stop, cut: &Cut, end: Ttl) -> Known<Option<(Blind, Option<Heard>)>> {
        let (address, hidden) = (stop.candidate.address, end.hops_past(cut.depth));
        let by_port = Query::closed_port(address, 0);
        let (door, reply) = match self.arrival(Query::echo(address).at(stop.reach() + hidden))? {
            Some(reply) => (Door::Echo, Some(reply)),
            None if self.evidence.known_hop(end).is_none() => return Ok(None),
            None => match self.stop_at_cut(address, by_port, cut)? {
                Some(stop) => (Door::ClosedPort, self.arrival(by_port.at(stop.reach() + hidden))?),
                None => return Ok(None),
            },
        };
        let Some(reply) = reply else { return Ok(None) };
        let is_as_far = self.round_trip(end).is_some_and(|it| (it - reply.rtt).abs() * 2 < Micros::NOISE);
        let is_near = around(*self.plan.target.ip(), 24).contains(&address);
        let is_own = self.plan.pinned.is_some() || (is_as_far && is_near) || self.is_behind(stop, end)?;
        Ok(is_own.then_some((Blind { address, door }, Some(reply))))
    }

    fn stop_at_cut(&mut self, address: Ipv4Addr, flow: Query, cut: &Cut) -> Known<Option<Stop>> {
        let Some(stop) = self.follow(Candidate { address, role: Role::Gateway }, flow, cut.depth)? else {
            return Ok(None);
        };
        Ok((self.place(stop, cut.depth)? == Some(cut.depth)).then_some(stop))
    }

    /// Whether the stop's neighbours lie behind the router at `depth`, and not behind one beside it.
    pub(super) fn is_behind(&mut self, stop: Stop, depth: Ttl) -> Known<bool> {
        let beside = self.beside(stop.candidate, *self.plan.target.ip()).at(depth);
        match self.expiry(beside)? {
            seen if seen.is_some() && seen == stop.passed.map(|it| it.1) => {
                Ok(self.expiry(beside.at(depth + 1))? == self.hop(depth)?)
            }
            seen @ Some(_) if seen == self.hop(depth)? => Ok(true),
            // From one router, the same next one would have the same address.
            Some(_)
                if self
                    .expiry(beside.at(depth - 1))?
                    .is_some_and(|it| Some(it) == self.evidence.known_hop(depth - 1)) =>
            {
                Ok(false)
            }
            Some(_) => self.meets(beside),
            None => Ok(self
                .expiry(beside.at(depth - 1))?
                .is_some_and(|it| Some(it) == self.evidence.known_hop(depth))),
        }
    }

    /// The deepest hop up to `anchor` whose own address answers as soon as the hop itself does.
    pub(super) fn beacon(&mut self, anchor: Ttl) -> Known<Option<(Ipv4Addr, Heard)>> {
        for depth in (anchor - REACH).max(Ttl::FIRST).to(anchor).rev() {
            // From elsewhere, a private address is somebody else's.
            let is_shared = |hop: &Ipv4Addr| hop.is_private() && !self.plan.target.ip().is_private();
            let hop = self.evidence.known_hop(depth).filter(is_shared);
            let Some(address) = self.hop(depth)?.filter(|_| hop.is_none()) else { continue };
            // A router is slow if the next answers sooner.
            let next = self.round_trip(depth + 1).filter(|_| self.plan.is_thorough);
            let most =
                self.round_trip(depth).into_iter().chain(next).min().unwrap_or_default() + Micros::NOISE;
            if let Some(heard) = self.answer_within(Query::echo(address).at(depth + 1), most)? {
                return Ok(Some((address, heard)));
            }
        }
        Ok(None)
    }

    /// The first reply, over several flows, that takes no longer than `most`.
    fn answer_within(&mut self, query: Query, most: Micros) -> Known<Option<Heard>> {
        for flows in [0..1, 1..3, 3..FLOWS] {
            let replies = all(flows.map(|flow| self.arrival(query.repeated(flow))))?;
            let quickest = replies.into_iter().flatten().min_by_key(|heard| heard.rtt);
            if quickest.is_none_or(|heard| heard.rtt <= most) {
                return Ok(quickest);
            }
        }
        Ok(None)
    }

    /// The target's answer is evidence of this and of nothing else, since it cannot come too soon.
    pub(super) fn is_close(&mut self, beacon: Micros, real: Ttl) -> Known<bool> {
        let greeting = self.greeting();
        Ok(self.answer_within(greeting, beacon + CLOSE[0])?.is_some()
            || self.answer_within(greeting.at(real + 2), beacon + CLOSE[1])?.is_some())
    }

    /// The length of the target's prefix, and the last address that the claim holds for.
    fn subnet(&mut self, cut: &Cut, end: Ttl, is_blind: bool) -> Known<(Option<u8>, Ipv4Addr)> {
        let target = *self.plan.target.ip();
        if let Some(pinned) = self.plan.pinned {
            return Ok((Some(pinned.prefix_len()), self.last_on_the_way(pinned.broadcast(), end)?));
        }
        let Some(&stop) = cut.stops.iter().find(|it| it.candidate.role == Role::Broadcast && is_blind) else {
            return Ok((None, target));
        };
        let stops = |address| cut.stops.iter().any(|it| it.candidate.address == address);
        let masks =
            || (WIDEST_LEN..=30).filter(|&len| around(target, len).broadcast() == stop.candidate.address);
        let len = masks().rfind(|&len| stops(offset(around(target, len).network(), 1)));
        let covers = self.plan.neighbours.first().is_some_and(|&it| it <= stop.candidate.address)
            && self.is_behind(stop, end)?;
        let last = if covers { self.last_on_the_way(stop.candidate.address, end)? } else { target };
        Ok((len.or(masks().find(|&len| len >= 24)), last))
    }

    /// The last of the members up to `broadcast` that all share the target's way.
    fn last_on_the_way(&mut self, broadcast: Ipv4Addr, end: Ttl) -> Known<Ipv4Addr> {
        let mut last = *self.plan.target.ip();
        for member in self.plan.neighbours.clone() {
            if member > broadcast || !self.shares_the_way(Query::closed_port(member, 0), end)? {
                break;
            }
            last = member;
        }
        Ok(last)
    }

    /// A few of a subnet's addresses may be routed elsewhere. A host there can forge the last hops, so an earlier
    /// one is compared too, chosen by lot.
    fn shares_the_way(&mut self, flow: Query, end: Ttl) -> Known<bool> {
        let sampled = Some(end - 2 - (self.plan.dice % 4) as u8).filter(|&it| it > Ttl(3));
        let checks = sampled.into_iter().chain([end]).map(|depth| {
            let Some((depth, _)) = self.last_expiry(self.flow().at(depth))? else { return Ok(true) };
            let hop = self.round_trip(depth).unwrap_or_default();
            let seen = self.evidence.get(flow.at(depth))?;
            // Silence at a blind address is a flood, and at a member's may be its own doing.
            let is_member = self.plan.neighbours.contains(flow.to.ip());
            let is_near = seen.map_or(!is_member, |it| it.expired() && (it.rtt - hop).abs() < CLOSE[0]);
            Ok(is_near || self.meets(flow.at(depth))?)
        });
        Ok(all(checks)?.into_iter().all(|it| it))
    }
}
