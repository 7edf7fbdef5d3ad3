//! Whether a hop is a router in its own right, and not an address that a host has borrowed or rented.
//!
//! This is all that stands between a liar and its credit where no address is blind.

use std::net::Ipv4Addr;

use super::cut::{around, offset};
use super::evidence::{Known, all};
use super::{Inquiry, OWN_HOPS, Rigour};
use crate::packet::ReplyKind;
use crate::prober::{Heard, Query};
use crate::{Defence, JUMP_US};

/// A borrowed route differs from the liar's own for at least this many hops in a row.
pub(super) const STRIDE: u8 = 3;

impl Inquiry {
    pub(super) fn is_backed(&mut self, depth: u8) -> Known<bool> {
        let Some(address) = self.hop(depth)? else { return Ok(false) };
        if depth == 1 || !self.plan.defences.has(Defence::SamePath) {
            return Ok(true);
        }
        if (1..depth).any(|before| self.evidence.known_hop(before) == Some(address)) {
            return Ok(false);
        }
        let target = *self.plan.target.ip();
        let near = around(target, if is_local_use(target) { 22 } else { 16 }).contains(&address);
        let on_a_lan = if near { Ok(false) } else { self.is_on_a_lan(address, depth) };
        if !self.takes_same_path(address, depth)? {
            return Ok(false);
        }
        if near {
            // It could lie in a block that is routed whole to the target.
            return Ok(self.is_link_end(address, depth)? && self.is_backed(depth - 1)?);
        }
        Ok(!on_a_lan? || self.is_link_end(address, depth)?)
    }

    fn takes_same_path(&mut self, address: Ipv4Addr, depth: u8) -> Known<bool> {
        let Some((parent, _)) = self.last_expiry(Query::udp(self.plan.target, depth - 1))? else {
            return Ok(true);
        };
        if parent + 1 < depth {
            let early = self.evidence.get(Query::closed_port(address, 0, depth - 1))?;
            if early.is_some_and(|heard| heard.arrived()) {
                return Ok(false);
            }
        }
        let sample = match self.plan.rigour {
            Rigour::Way | Rigour::Vote => STRIDE,
            Rigour::Alone | Rigour::Report => 2,
        };
        let phase = (self.plan.dice % u32::from(sample)) as u8;
        // Every way into a town passes the hop before its gate, which could not answer them all twice.
        let always = Some(parent).filter(|_| self.plan.rigour != Rigour::Way);
        let sampled = (OWN_HOPS + 1..always.unwrap_or(depth)).rev().skip(phase.into()).step_by(sample.into());
        let checks = always.into_iter().chain(sampled).map(|before| self.passes_hop(address, before));
        Ok(!all(checks)?.contains(&false))
    }

    /// Whether some flow to `address` meets the target's hop at `depth`. Many are tried, because only
    /// those on the target's ECMP branch can.
    fn passes_hop(&mut self, address: Ipv4Addr, depth: u8) -> Known<bool> {
        let first = self.evidence.get(Query::closed_port(address, 0, depth));
        let Some(hop) = self.hop(depth)? else { return Ok(true) };
        if first?.is_some_and(|heard| matches!(heard.kind, ReplyKind::Unreachable(_)) && !heard.arrived()) {
            return Ok(false);
        }
        for flows in [0..1, 1..2, 2..4, 4..8] {
            let seen: Vec<_> =
                flows.map(|flow| self.expiry(Query::closed_port(address, flow, depth))).collect();
            if seen.iter().any(|seen| matches!(seen, Ok(Some(router)) if *router == hop)) {
                return Ok(true);
            }
            if all(seen)?.iter().all(Option::is_none)
                && self.evidence.peek(Query::closed_port(address, 0, depth)).is_none()
            {
                return Ok(false);
            }
        }
        Ok(false)
    }

    /// Whether the address is in a subnet whose gateway is the hop before, as a rented address would be.
    fn is_on_a_lan(&mut self, address: Ipv4Addr, depth: u8) -> Known<bool> {
        let lens: Vec<u8> = match self.plan.rigour {
            Rigour::Way | Rigour::Vote => vec![
                24,
                [22, 23, 25, 26, 27, 28, 29].get((self.plan.dice >> 8) as usize % 14).map_or(24, |&len| len),
            ],
            Rigour::Alone | Rigour::Report => (22..=29).collect(),
        };
        let own_rtt_us = self.evidence.peek(Query::udp(self.plan.target, depth)).map_or(0, |hop| hop.rtt_us);
        let gateways = lens.into_iter().map(|len| offset(around(address, len).network(), 1));
        let stops = gateways.filter(|&gateway| gateway != address).map(|gateway| {
            let flow = Query::echo(gateway, depth);
            let is_as_far = |heard: Heard| {
                !heard.arrived() || (heard.hops_back + 1 >= depth && heard.rtt_us > own_rtt_us - JUMP_US)
            };
            if self.evidence.get(flow)?.is_some_and(is_as_far) {
                return Ok(false);
            }
            self.is_gateway_before(gateway, depth)
        });
        Ok(all(stops)?.contains(&true))
    }

    /// Whether a hop before `depth` owns `gateway`, and passes on probes for the address beside it.
    fn is_gateway_before(&mut self, gateway: Ipv4Addr, depth: u8) -> Known<bool> {
        let Some((own_depth, router)) = self.last_expiry(Query::echo(gateway, depth))? else {
            return Ok(false);
        };
        if self.hop(depth - 1)? == Some(router) {
            return Ok(false);
        }
        if self.evidence.get(Query::echo(offset(gateway, 2), own_depth + 1))?.is_some_and(|it| it.arrived()) {
            return Ok(false);
        }
        let nearby = [own_depth, own_depth + 1, own_depth - 1].into_iter().filter(|&at| at + 1 < depth);
        Ok(all(nearby.map(|at| self.hop(at)))?.contains(&Some(router)))
    }

    /// Whether the hop before owns the other end of the address's link, which is a /31 or a /30.
    fn is_link_end(&mut self, address: Ipv4Addr, depth: u8) -> Known<bool> {
        let mut answers = |mask: u32| {
            let end = Ipv4Addr::from_bits(address.to_bits() ^ mask);
            let is_usable = !matches!(end.octets()[3], 0 | 255);
            Ok(is_usable && self.evidence.get(Query::echo(end, depth - 1))?.is_some_and(|it| it.arrived()))
        };
        let last_octet = address.octets()[3];
        let of_30 = if matches!(last_octet % 4, 1 | 2) { answers(3) } else { Ok(false) };
        if of_30.is_ok_and(|it| it) {
            // On a LAN, the address next to the gateway looks the same, but what follows it is not swallowed.
            let broadcast = Query::closed_port(around(address, 30).broadcast(), 0, depth - 1);
            return Ok(is_local_use(address) || self.is_black_hole(broadcast)?);
        }
        // Private networks often give a link a whole /24.
        let of_24 =
            if is_local_use(address) && matches!(last_octet, 1 | 254) { answers(255) } else { Ok(false) };
        Ok(all([answers(1), of_24, of_30])?.contains(&true))
    }
}

/// Such networks number their links and their hosts from the same few /24s.
fn is_local_use(address: Ipv4Addr) -> bool {
    let [first, second, ..] = address.octets();
    let shared_or_test = (first, second & 0xc0) == (100, 64) || (first, second & 0xfe) == (198, 18);
    address.is_private() || address.is_documentation() || shared_or_test
}
