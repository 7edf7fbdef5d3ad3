//! A stretch of network that exists only in a colluder's answers.

use std::net::Ipv4Addr;
use std::time::Duration;

use etherparse::{IpNumber, Ipv4HeaderSlice};
use evencast_netmodel::packet::{self, IcmpError, Quote};
use ipnet::Ipv4Net;

/// What Linux starts a reply with.
pub(crate) const FULL_TTL: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForgedHop {
    pub address: Ipv4Addr,
    /// How much it adds to the true round trip to the colluder.
    pub behind: Duration,
}

/// Routers that seem to stand between the real last hop and the colluder, and the subnet that they seem
/// to serve. They keep every habit of real ones that a prober can see: they answer for their own
/// addresses at both ends of their links, count down the TTL both ways, and swallow their links' and their subnet's broadcasts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fiction {
    /// The address that the colluder registered.
    pub address: Ipv4Addr,
    /// Where its node listens. Datagrams to that port draw no reply.
    pub port: u16,
    /// How late the colluder answers in its own name.
    pub behind: Duration,
    /// Nearest first.
    pub hops: Vec<ForgedHop>,
    pub subnet: Ipv4Net,
    /// The last forged router's address in `subnet`.
    pub gateway: Option<Ipv4Addr>,
    /// Whether the other addresses that reach the colluder answer as hosts.
    pub has_neighbours: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// Not a probe. The host's own stack should have it.
    Pass,
    Swallow,
    Reply {
        packet: Vec<u8>,
        after: Duration,
    },
}

impl Fiction {
    /// `packet` has the TTL with which it reached the colluder.
    pub fn respond(&self, packet: &[u8]) -> Response {
        let Ok(header) = Ipv4HeaderSlice::from_slice(packet) else { return Response::Pass };
        let (to, ttl) = (header.destination_addr(), usize::from(header.ttl()));
        let (routers_before, answers_after) = self.locate(to);
        if (1..=routers_before).contains(&ttl) {
            return self.expire(packet, ttl - 1);
        }
        let port = packet[header.slice().len()..].get(2..4);
        let for_the_node = header.protocol() == IpNumber::UDP && port == Some(&self.port.to_be_bytes());
        if to == self.address && for_the_node {
            return Response::Pass;
        }
        let Some(after) = answers_after else { return Response::Swallow };
        let mut arrived = packet.to_vec();
        packet::set_ttl(&mut arrived, (ttl - routers_before) as u8);
        match packet::host_reply(&arrived) {
            Some(reply) => reply_across(reply, routers_before, after),
            None => Response::Pass,
        }
    }

    /// How many forged routers pass on a packet for `to`, and how late `to` answers, if it does.
    fn locate(&self, to: Ipv4Addr) -> (usize, Option<Duration>) {
        let before_last = self.hops.len().saturating_sub(1);
        if to == self.address {
            (self.hops.len(), Some(self.behind))
        } else if let Some(depth) = self.hops.iter().position(|hop| hop.address == to) {
            (depth, Some(self.hops[depth].behind))
        } else if let Some(depth) = self.hops.iter().skip(1).position(|hop| link_peer(hop.address) == to) {
            (depth, Some(self.hops[depth].behind))
        } else if let Some(depth) = self.hops.iter().skip(1).position(|hop| link_broadcast(hop.address) == to)
        {
            (depth, None)
        } else if self.gateway == Some(to) {
            (before_last, Some(self.hops.last().map_or(self.behind, |hop| hop.behind)))
        } else if to == self.subnet.broadcast() {
            (before_last, None)
        } else {
            (self.hops.len(), self.has_neighbours.then_some(self.behind))
        }
    }

    fn expire(&self, packet: &[u8], depth: usize) -> Response {
        let hop = self.hops[depth];
        let mut spent = packet.to_vec();
        packet::set_ttl(&mut spent, 1);
        match packet::error(IcmpError::TimeExceeded, hop.address, &spent, Quote::Full) {
            Some(reply) => reply_across(reply, depth, hop.behind),
            None => Response::Swallow,
        }
    }
}

/// The other end of a /30 link.
pub fn link_peer(address: Ipv4Addr) -> Ipv4Addr {
    Ipv4Addr::from_bits(address.to_bits() ^ 3)
}

fn link_broadcast(address: Ipv4Addr) -> Ipv4Addr {
    Ipv4Addr::from_bits(address.to_bits() | 3)
}

fn reply_across(mut reply: Vec<u8>, routers: usize, after: Duration) -> Response {
    packet::set_ttl(&mut reply, FULL_TTL - routers as u8);
    Response::Reply { packet: reply, after }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use evencast_distance::packet::{ReplyKind, Tag, echo_probe, parse_reply, udp_probe};

    use super::*;

    const PROBER: Ipv4Addr = Ipv4Addr::new(240, 9, 9, 9);

    fn at(last: u8) -> Ipv4Addr {
        Ipv4Addr::new(240, 1, 2, last)
    }

    fn fiction() -> Fiction {
        let hop = |last, ms| ForgedHop { address: at(last), behind: Duration::from_millis(ms) };
        Fiction {
            address: at(10),
            port: 7000,
            behind: Duration::from_millis(31),
            hops: vec![hop(200, 1), hop(201, 30)],
            subnet: Ipv4Net::new(at(0), 28).unwrap(),
            gateway: Some(at(1)),
            has_neighbours: false,
        }
    }

    fn ping(last: u8, ttl: u8) -> Option<(Ipv4Addr, ReplyKind, u8, u128)> {
        let Response::Reply { packet, after } =
            fiction().respond(&echo_probe(PROBER, at(last), ttl, Tag(77)))
        else {
            return None;
        };
        parse_reply(&packet).map(|reply| (reply.from, reply.kind, reply.ttl, after.as_millis()))
    }

    #[test]
    fn a_trace_shows_each_forged_hop_and_then_the_host() {
        assert_eq!(ping(10, 1), Some((at(200), ReplyKind::Expired, 64, 1)));
        assert_eq!(ping(10, 2), Some((at(201), ReplyKind::Expired, 63, 30)));
        assert_eq!(ping(10, 3), Some((at(10), ReplyKind::Echo, 62, 31)));
    }

    #[test]
    fn a_forged_router_answers_for_its_own_addresses_at_its_own_depth() {
        assert_eq!(ping(201, 1), Some((at(200), ReplyKind::Expired, 64, 1)));
        assert_eq!(ping(201, 2), Some((at(201), ReplyKind::Echo, 63, 30)));
        assert_eq!(ping(1, 2), Some((at(1), ReplyKind::Echo, 63, 30)));
    }

    #[test]
    fn the_last_forged_router_swallows_the_broadcast() {
        assert_eq!(ping(15, 1), Some((at(200), ReplyKind::Expired, 64, 1)));
        assert_eq!(ping(15, 2), None);
    }

    #[test]
    fn orders_reach_the_node() {
        let order = udp_probe(SocketAddrV4::new(PROBER, 7000), SocketAddrV4::new(at(10), 7000), 55, Tag(77));
        assert_eq!(fiction().respond(&order), Response::Pass);
    }
}
