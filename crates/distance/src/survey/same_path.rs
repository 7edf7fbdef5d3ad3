//! Whether a hop is a router in its own right, and not an address that a host has borrowed or rented.
//!
//! This is all that stands between a liar and its credit where no address is blind.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::Inquiry;
use super::cut::{Candidate, Role, WIDEST_LAN, WIDEST_LEN, around, offset};
use super::evidence::{Known, all};
use crate::Ttl;
use crate::defence::Defence;
use crate::probe::Query;

/// A thorough survey compares every hop past the first of these, and any other every fourth past the second.
/// The hops before lead everywhere, so comparing them shows nothing.
const OWN_HOPS: [Ttl; 2] = [Ttl(2), Ttl(4)];
const STRIDE: usize = 4;

impl Inquiry {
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
        // From elsewhere, a private address is somebody else's.
        if is_repeated || (address.is_private() && !target.is_private()) {
            return Ok(false);
        }
        let start = if self.plan.is_thorough { self.start_of_chain(depth) } else { Ok(depth) };
        if !self.takes_same_path(address, depth)? {
            return Ok(false);
        }
        // The first forged hop has no link from the one before, so a chain of links is as real as its start.
        if start? < depth && self.is_backed(start?)? {
            return Ok(true);
        }
        // It could lie in a block that is routed whole to the target, where only its link can vouch for it.
        let is_sampled = !self.plan.is_thorough && !is_local_use(target);
        if around(target, if is_sampled { WIDEST_LAN } else { WIDEST_LEN }).contains(&address) {
            return Ok(self.is_link_end(address, depth)? && self.is_backed(depth - 1)?);
        }
        let lot = (self.plan.dice >> 8) as u8 % 14 + WIDEST_LAN;
        let lens = (WIDEST_LAN..=29).filter(|&len| self.plan.is_thorough || len == 24 || len == lot);
        match self.lan_router(address, lens.collect(), depth)? {
            // A link can be a subnet of its own.
            Some(router) => Ok(router + 1 == depth && self.is_link_end(address, depth)?),
            None => Ok(true),
        }
    }

    /// The earliest hop from which each up to `depth` is joined to the next by a /30 link.
    fn start_of_chain(&mut self, depth: Ttl) -> Known<Ttl> {
        let is_linked = |at: Ttl| {
            let [Some(before), Some(hop)] = [self.hop(at - 1)?, self.hop(at)?] else { return Ok(false) };
            let is_public = self.plan.target.ip().is_private() || !(hop.is_private() || before.is_private());
            Ok(is_public && matches!(hop.octets()[3] % 4, 1 | 2) && self.is_link_of_four(hop, at)?)
        };
        let links: Vec<_> = Ttl(2).to(depth).rev().map(is_linked).collect();
        let unbroken = links.into_iter().take_while(|it| !matches!(it, Ok(false)));
        Ok(depth - all(unbroken)?.len() as u8)
    }

    fn takes_same_path(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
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
        if !self.plan.is_thorough && !self.passes_hop(address, parent)? {
            return Ok(false);
        }
        let checked: Vec<_> = match self.plan.is_thorough {
            true => (OWN_HOPS[0] + 1).min(parent).to(parent).collect(),
            false => (OWN_HOPS[1] + 1)
                .to(parent - 1)
                .rev()
                .skip(self.plan.dice as usize % STRIDE)
                .step_by(STRIDE)
                .collect(),
        };
        let checks: Vec<_> = checked.into_iter().map(|before| self.passes_hop(address, before)).collect();
        Ok(!checks.iter().any(|it| matches!(it, Ok(false))) && all(checks).map(|_| true)?)
    }

    /// Whether some flow to `address` meets the target's hop at `depth`.
    fn passes_hop(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
        let query = Query::closed_port(address, 0).at(depth);
        let first = self.evidence.get(query);
        if self.hop(depth)?.is_none() {
            return Ok(true);
        }
        match first? {
            // Its branch may be a hop longer or shorter.
            Some(heard) if !heard.expired() => {
                Ok(heard.arrived() && self.meets_at(query.at(depth - 1), depth)?)
            }
            Some(heard) if self.evidence.known_hop(depth + 1) == Some(heard.from) => Ok(true),
            // A silent router beside the hop, on another branch.
            None if self.plan.is_thorough => {
                Ok(self.expiry(query.at(depth + 1))?.is_some() || self.is_there(address, depth + 1)?)
            }
            _ => self.meets(query),
        }
    }

    /// Whether `address` answers from exactly `depth`.
    fn is_there(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
        Ok(self.arrival(Query::closed_port(address, 0).at(depth))?.is_some_and(|it| it.place() == depth))
    }

    /// The depth of a router before `depth`, on the target's path, that serves a subnet which holds `address`.
    fn lan_router(&mut self, address: Ipv4Addr, lens: Vec<u8>, depth: Ttl) -> Known<Option<Ttl>> {
        let broadcasts = lens.into_iter().map(|len| around(address, len).broadcast());
        let broadcasts = broadcasts.map(|address| Candidate { address, role: Role::Broadcast });
        let gateway = Candidate { address: offset(around(address, 24).network(), 1), role: Role::Gateway };
        let routers = broadcasts.chain([gateway]).filter(|it| it.address != address).map(|candidate| {
            let stop = self.stop(candidate, self.flow_to(candidate).at(depth - 1))?;
            let Some(stop) = stop.filter(|it| it.reach() < depth) else { return Ok(None) };
            // Unrouted space is dropped whole, and a link's other address arrives. A subnet's go on.
            let beside = self.beside(candidate, address).at(stop.reach());
            let is_hidden = self.hop(beside.ttl)?.is_none();
            // In doubt it is a subnet, since a flood can silence its router.
            let is_subnet = !self.evidence.is_swallowed(beside)?
                && self.evidence.get(beside)?.is_none_or(|it| it.expired())
                && (is_hidden || self.evidence.peek(beside).is_none() || self.meets(beside)?);
            let is_luck = !is_subnet
                && candidate.role == Role::Gateway
                && self.evidence.is_swallowed(beside)?
                && !self.evidence.is_surely_swallowed(beside)?;
            Ok((is_subnet || is_luck).then_some(stop.reach()))
        });
        Ok(all(routers)?.into_iter().flatten().min())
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
        Ok(self.is_owned_before(address, 3, depth)? && self.evidence.is_surely_swallowed(broadcast)?)
    }

    /// Whether the hop before `depth` answers for the address that differs from `address` in the bits of `mask`.
    fn is_owned_before(&mut self, address: Ipv4Addr, mask: u32, depth: Ttl) -> Known<bool> {
        let end = Ipv4Addr::from_bits(address.to_bits() ^ mask);
        let reply = match self.evidence.get(Query::echo(end).at(depth - 1))? {
            None => self.evidence.get(Query::closed_port(end, 0).at(depth - 1))?,
            reply => reply,
        };
        Ok(reply.is_some_and(|it| it.arrived()))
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
