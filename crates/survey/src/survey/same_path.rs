//! Whether a hop is a router in its own right, and not an address that a host has borrowed or rented.
//!
//! This is all that stands between a liar and its credit where no address is blind.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, NOTICEABLE, Ttl};

use super::Inquiry;
use super::cut::{Candidate, MOST_SKEW, Role, WIDEST_LAN, WIDEST_LEN, around, offset};
use super::evidence::{Known, all};
use crate::defence::Defence;

/// A thorough survey compares every hop past the first of these, and any other every fourth past the second.
/// The hops before lead everywhere, so comparing them shows nothing.
const OWN_HOPS: [Ttl; 2] = [Ttl(2), Ttl(4)];
const STRIDE: usize = 4;

impl Inquiry {
    pub(super) fn own_hops(&self) -> Ttl {
        OWN_HOPS[usize::from(!self.plan.is_thorough)]
    }

    pub(super) fn is_backed(&mut self, depth: Ttl) -> Known<bool> {
        self.check(depth).or_else(|pending| if self.is_hurried { Ok(false) } else { Err(pending) })
    }

    fn check(&mut self, depth: Ttl) -> Known<bool> {
        let Some(address) = self.hop(depth)? else { return Ok(false) };
        if depth == Ttl::FIRST || !self.plan.defences.has(Defence::SamePath) {
            return Ok(true);
        }
        let target = *self.plan.target.ip();
        let is_repeated =
            Ttl::FIRST.to(depth - 1).any(|before| self.evidence.known_hop(before) == Some(address));
        if is_repeated || !self.is_in_reach(address, depth)? || self.is_borrowed(address, depth)? {
            return Ok(false);
        }
        // The first forged hop has no link from the one before, so a chain of links is as real as its start.
        match if self.plan.is_thorough { self.start_of_chain(depth)? } else { Some(depth) } {
            None => return self.takes_same_path(address, depth, true),
            Some(start) if start < depth => {
                return Ok(self.is_backed(start)? && self.takes_same_path(address, depth, true)?);
            }
            // A silent router may serve any subnet.
            Some(_) if self.plan.is_thorough && self.hop(depth - 1)?.is_none() => return Ok(false),
            Some(_) if !self.takes_same_path(address, depth, false)? => return Ok(false),
            Some(_) => {}
        }
        // It could lie in a block that is routed whole to the target, where only its link can vouch for it.
        let is_sampled = !self.plan.is_thorough && !is_local_use(target);
        if around(target, if is_sampled { WIDEST_LAN } else { WIDEST_LEN }).contains(&address) {
            let is_linked = self.is_link_end(address, depth)? && self.is_backed(depth - 1)?;
            if !is_linked || !self.plan.is_thorough || is_local_use(address) {
                return Ok(is_linked);
            }
        }
        let lot = (self.plan.dice >> 8) as u8 % 14 + WIDEST_LAN;
        let lens = (WIDEST_LAN..=29).filter(|&len| self.plan.is_thorough || len == 24 || len == lot);
        Ok(self.lan_router(address, lens.collect(), depth)?.is_none())
    }

    /// A private address is somebody else's, unless this node is in the same network as the hop.
    fn is_in_reach(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
        let is_private = |hop: Option<Ipv4Addr>| hop.is_none_or(|it| it.is_private());
        if !address.is_private() || self.plan.target.ip().is_private() {
            return Ok(true);
        }
        for before in Ttl(2).to(depth - 1).rev() {
            if !is_private(self.hop(before)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The earliest hop from which /30 links lead to the one at `depth`, unless that is surely a router's.
    fn start_of_chain(&mut self, depth: Ttl) -> Known<Option<Ttl>> {
        // No host sees a probe to this: it is outside the target's block, and the broadcast of any LAN that holds it.
        let target = *self.plan.target.ip();
        let outside = around(Ipv4Addr::from_bits(target.to_bits() ^ 1 << 15), 17).broadcast();
        let outside = self.flow_to(Candidate { address: outside, role: Role::Broadcast });
        let end = self.evidence.glance(outside)?;
        for at in Ttl(2).to(depth).rev() {
            let [before, hop] = [self.hop(at - 1), self.hop(at)];
            let Some(hop) = hop? else { return Ok(Some(at)) };
            let seen = if end.is_some_and(|it| it.place() <= at) {
                end
            } else {
                self.evidence.glance(outside.at(at))?
            };
            if seen.is_some_and(|it| it.from == hop) {
                break;
            }
            let may_be_linked = before?.is_some() && matches!(hop.octets()[3] % 4, 1 | 2);
            if !(may_be_linked && self.is_in_reach(hop, at)? && self.is_link_of_four(hop, at)?) {
                return Ok(Some(at));
            }
        }
        Ok(None)
    }

    /// Where links lead to the hop, the two ways may take branches that no port can match.
    fn takes_same_path(&mut self, address: Ipv4Addr, depth: Ttl, is_linked: bool) -> Known<bool> {
        let Some((parent, _)) = self.last_expiry(self.flow().at(depth - 1))? else { return Ok(true) };
        // Silent hops hide where the two ways part, so the address must at least be as many hops away.
        if parent + 1 < depth {
            let echo = Query::echo(address);
            let [early, due] = [self.arrival(echo.at(depth - 1)), self.arrival(echo.at(depth + 1))];
            if early?.is_some() || due?.is_none() {
                return Ok(false);
            }
        }
        // The hops upstream serve many surveys, so they are asked last.
        if !self.plan.is_thorough && !self.passes_hop(address, parent, is_linked)? {
            return Ok(false);
        }
        let checked: Vec<_> = match self.plan.is_thorough {
            true => (self.own_hops() + 1).min(parent).to(parent).collect(),
            false => (self.own_hops() + 1)
                .to(parent - 1)
                .rev()
                .skip(self.plan.dice as usize % STRIDE)
                .step_by(STRIDE)
                .collect(),
        };
        all(checked.iter().map(|&before| self.hop(before)))?;
        let checks: Vec<_> =
            checked.into_iter().map(|before| self.passes_hop(address, before, is_linked)).collect();
        Ok(!checks.iter().any(|it| matches!(it, Ok(false))) && all(checks).map(|_| true)?)
    }

    /// Whether some flow to `address` meets the target's hop at `depth`. Its branch may be a hop longer or shorter.
    fn passes_hop(&mut self, address: Ipv4Addr, depth: Ttl, is_linked: bool) -> Known<bool> {
        let query = Query::closed_port(address, 0).at(depth);
        if self.hop(depth)?.is_none() {
            return Ok(true);
        }
        let seen = self.evidence.get(query)?;
        let is_hop = |at| seen.is_some_and(|it| Some(it.from) == self.evidence.known_hop(at));
        match seen {
            // A silent router beside the hop, on another branch.
            None if self.plan.is_thorough => {
                Ok(self.evidence.get(query.at(depth + 1))?.is_some_and(|it| !it.has_no_route()))
            }
            Some(heard) if heard.arrived() => self.meets_at(query.at(depth - 1), depth, is_linked),
            _ if is_hop(depth) || (is_linked && is_hop(depth + 1)) => Ok(true),
            _ if is_hop(depth - 1) => self.meets_at(query.at(depth + 1), depth, is_linked),
            _ => self.meets_at(query, depth, is_linked),
        }
    }

    /// The TTL with which `flow` gets as far as the target's hop at `level`. On a longer branch it meets the hop before
    /// that one late, and by another address.
    fn level_on_branch(&mut self, flow: Query, level: Ttl) -> Known<Ttl> {
        let [Some(before), Some(hop)] = [level - 1, level].map(|it| self.round_trip(it)) else {
            return Ok(level);
        };
        let is_before =
            |it: Heard| it.expired() && (it.rtt - before).abs() < Micros::NOISE && it.rtt + NOTICEABLE < hop;
        let mut ttl = level;
        while ttl < level + MOST_SKEW && self.evidence.glance(flow.at(ttl))?.is_some_and(is_before) {
            ttl = ttl + 1;
        }
        Ok(ttl)
    }

    /// The depth of a router before `depth` that may serve a LAN which holds `address`.
    fn lan_router(&mut self, address: Ipv4Addr, lens: Vec<u8>, depth: Ttl) -> Known<Option<Ttl>> {
        let broadcasts = lens.into_iter().map(|len| around(address, len).broadcast());
        let broadcasts = broadcasts.map(|address| Candidate { address, role: Role::Broadcast });
        let gateway = Candidate { address: offset(around(address, 24).network(), 1), role: Role::Gateway };
        // The first link in a /24 has the upstream router at .1, where a LAN would have its gateway.
        let is_first_link = address == offset(gateway.address, 1) && self.is_link_of_four(address, depth)?;
        let gateway = Some(gateway).filter(|_| !is_first_link && address != offset(gateway.address, -1));
        let mut candidates: Vec<_> = broadcasts.chain(gateway).filter(|it| it.address != address).collect();
        candidates.sort_by_key(|it| it.address.to_bits() ^ address.to_bits());
        let mut level = depth - 1;
        for candidate in candidates {
            self.hop(level)?;
            let ttl = self.level_on_branch(self.flow_to(candidate), level)?;
            let stop = self.stop(candidate, self.flow_to(candidate).at(ttl))?;
            if stop.reach() > ttl {
                continue;
            }
            let beside = self.beside(candidate, address).at(stop.reach());
            self.hop(beside.ttl)?;
            if self.has_no_route(candidate, beside.ttl)
                || self.evidence.glance(beside)?.is_some_and(|it| it.has_no_route())
                || self.evidence.is_surely_swallowed(beside)?
            {
                // Only a forged hop could hide a wider subnet.
                if self.plan.is_thorough && self.start_of_chain(stop.reach())?.is_none() {
                    return Ok(None);
                }
                level = (stop.reach() - 1).max(Ttl::FIRST);
                continue;
            }
            // A link's other address arrives, and a subnet's go on. In doubt it is one, as a flood can silence its router.
            if !self.has_no_route(candidate, level)
                && self.evidence.get(beside)?.is_none_or(|it| it.expired())
            {
                // A reply that was only lost turns up in these tries, and the reasoning starts again.
                self.evidence.is_surely_swallowed(self.flow_to(candidate).at(stop.reach()))?;
                return Ok(Some(stop.reach()));
            }
        }
        Ok(None)
    }

    /// Whether the hop before owns the other end of the address's link, which is a /31 or a /30.
    fn is_link_end(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
        let last_octet = address.octets()[3];
        if matches!(last_octet % 4, 1 | 2) && self.is_owned_before(address, 3, depth)? {
            return self.is_link_of_four(address, depth);
        }
        // Private networks often give a link a whole /24.
        let is_of_24 = is_local_use(address) && matches!(last_octet, 1 | 254);
        Ok(self.is_owned_before(address, 1, depth)?
            || (is_of_24 && self.is_owned_before(address, 255, depth)?))
    }

    fn is_link_of_four(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
        // On a LAN, the address next to the gateway looks the same, but what follows it is not swallowed.
        let broadcast = Query::closed_port(around(address, 30).broadcast(), 0).at(depth - 1);
        self.hop(depth - 1)?;
        if !self.is_owned_before(address, 3, depth)? {
            return Ok(false);
        }
        // Nor does it lack a route on the way there, as it does where only a link's two ends are announced.
        let is_unrouted = |it: Heard| it.has_no_route() && it.place() < broadcast.ttl;
        Ok(self.evidence.is_surely_swallowed(broadcast)?
            || self.evidence.witnessed_reply(broadcast).is_some_and(is_unrouted))
    }

    /// Whether the hop before `depth` answers for the address that differs from `address` in the bits of `mask`.
    fn is_owned_before(&mut self, address: Ipv4Addr, mask: u32, depth: Ttl) -> Known<bool> {
        let end = Ipv4Addr::from_bits(address.to_bits() ^ mask);
        let reply = match self.evidence.get(Query::echo(end).at(depth - 1))? {
            None => self.evidence.get(Query::closed_port(end, 0).at(depth - 1))?,
            reply => reply,
        };
        // A router that lies further up is not the hop before.
        let before = self.evidence.peek(self.flow().at(depth - 1)).map_or(0, |it| it.hops_back);
        Ok(reply.is_some_and(|it| it.arrived() && it.hops_back >= before))
    }

    /// Whether the real hop at `depth` leads to a router on the way to a member in another /24.
    pub(super) fn is_transit(&mut self, depth: Ttl) -> Known<bool> {
        let port = self.plan.target.port();
        let to = |address| Query::udp(SocketAddrV4::new(address, port));
        for other in self.plan.strangers.clone() {
            // A spine may be silent, and an unused prefix may end at one with an error of another kind.
            let past = all([1, 2].map(|hops| self.evidence.get(to(other).at(depth + hops))))?;
            let router = self.hop(depth)?;
            if past.iter().flatten().any(|it| !it.arrived() && Some(it.from) != router)
                && self.expiry(to(other).at(depth))? == router
                && self.lan_router(other, (WIDEST_LAN..=30).collect(), depth + 1)?.is_none()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Such networks number their links and their hosts from the same few /24s.
fn is_local_use(address: Ipv4Addr) -> bool {
    let [first, second, ..] = address.octets();
    let shared_or_test = (first, second & 0xc0) == (100, 64) || (first, second & 0xfe) == (198, 18);
    address.is_private() || address.is_documentation() || shared_or_test
}

#[cfg(test)]
mod tests;
