//! Probes as they go on the wire, and the ICMP that comes back.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::checksum::Sum16BitWords;
use etherparse::{IpNumber, Ipv4Header, Ipv4HeaderSlice, PacketBuilder};

const ECHO_REPLY: u8 = 0;
const UNREACHABLE: u8 = 3;
const ECHO_REQUEST: u8 = 8;
const TIME_EXCEEDED: u8 = 11;
const FRAGMENTATION_NEEDED: u8 = 4;
/// The codes of an `Unreachable` from a router that has no route.
pub const NET_UNREACHABLE: u8 = 0;
pub const HOST_UNREACHABLE: u8 = 1;
/// The code of an `Unreachable` that comes from the probe's own destination.
pub const PORT_UNREACHABLE: u8 = 3;

/// What ties a reply to its probe. It lies in the first 28 bytes, since many routers quote no more:
/// in the IP id and the UDP checksum, or in an echo's id and sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tag(pub u32);

impl Tag {
    /// The kernel replaces an IP id of zero, and zero has two forms in a checksum.
    pub fn survives_the_wire(self) -> bool {
        self.halves().iter().all(|half| ![[0; 2], [0xff; 2]].contains(half))
    }

    /// The half that a datagram carries in its checksum.
    pub(super) fn checksum(self) -> [u8; 2] {
        self.halves()[1]
    }

    fn halves(self) -> [[u8; 2]; 2] {
        let [a, b, c, d] = self.0.to_be_bytes();
        [[a, b], [c, d]]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyKind {
    /// The TTL ran out in transit.
    Expired,
    Unreachable(u8),
    Echo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    pub from: Ipv4Addr,
    pub kind: ReplyKind,
    /// Where the probe was going.
    pub target: Ipv4Addr,
    pub tag: Tag,
    /// The same by a datagram's padding and not its IP id, if that much is quoted.
    pub spare_tag: Option<Tag>,
    /// What was left of the reply's own TTL.
    pub ttl: u8,
    /// Its own IP id.
    pub id: u16,
    /// What was left of the probe's TTL, if the reply quotes it.
    pub quoted_ttl: Option<u8>,
}

impl Reply {
    /// How many routers passed it on, if its TTL began at 64, 128 or 255.
    pub fn hops_back(&self) -> u8 {
        [64, 128].into_iter().find(|&first| first >= self.ttl).unwrap_or(255) - self.ttl
    }
}

/// Its addresses and ports are the caller's, so that it takes the same branch as their other traffic.
pub fn udp_probe(from: SocketAddrV4, to: SocketAddrV4, ttl: u8, tag: Tag) -> Vec<u8> {
    padded_udp_probe(from, to, ttl, tag, 0)
}

/// Padding changes the checksum of the reply, and so perhaps the branch that it comes back by. It repeats the IP id,
/// which some firewalls replace.
pub fn padded_udp_probe(from: SocketAddrV4, to: SocketAddrV4, ttl: u8, tag: Tag, padding: u8) -> Vec<u8> {
    let udp_bytes = 10 + u16::from(padding);
    let [id, checksum] = tag.halves();
    let padding: Vec<_> = id.into_iter().cycle().take(padding.into()).collect();
    let header = [from.port().to_be_bytes(), to.port().to_be_bytes(), udp_bytes.to_be_bytes(), checksum];
    // The payload is whatever makes the chosen checksum a true one.
    let payload = Sum16BitWords::new()
        .add_4bytes(from.ip().octets())
        .add_4bytes(to.ip().octets())
        .add_2bytes([0, IpNumber::UDP.0])
        .add_2bytes(udp_bytes.to_be_bytes())
        .add_slice(header.as_flattened())
        .add_slice(&padding)
        .ones_complement();
    ipv4(
        *from.ip(),
        *to.ip(),
        ttl,
        tag,
        IpNumber::UDP,
        &[header.as_flattened(), &payload.to_ne_bytes(), &padding].concat(),
    )
}

/// Every echo has the same checksum, because some load balancers hash it in place of a port.
pub fn echo_probe(from: Ipv4Addr, to: Ipv4Addr, ttl: u8, tag: Tag) -> Vec<u8> {
    echo_probe_on(from, to, ttl, tag, 0)
}

/// Each `flow` has a checksum of its own.
pub fn echo_probe_on(from: Ipv4Addr, to: Ipv4Addr, ttl: u8, tag: Tag, flow: u8) -> Vec<u8> {
    let [id, sequence] = tag.halves();
    let header = [[ECHO_REQUEST, 0], [b'e', flow], id, sequence];
    let payload = Sum16BitWords::new().add_slice(header.as_flattened()).ones_complement();
    ipv4(from, to, ttl, tag, IpNumber::ICMP, &[header.as_flattened(), &payload.to_ne_bytes()].concat())
}

pub(crate) fn datagram(from: SocketAddrV4, to: SocketAddrV4, payload: &[u8]) -> Vec<u8> {
    let builder = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), crate::Ttl::FULL.0)
        .udp(from.port(), to.port());
    let mut packet = Vec::with_capacity(builder.size(payload.len()));
    builder.write(&mut packet, payload).expect("a note fits a datagram");
    packet
}

fn ipv4(from: Ipv4Addr, to: Ipv4Addr, ttl: u8, tag: Tag, protocol: IpNumber, body: &[u8]) -> Vec<u8> {
    let mut header = Ipv4Header {
        total_len: (Ipv4Header::MIN_LEN + body.len()) as u16,
        identification: u16::from_be_bytes(tag.halves()[0]),
        time_to_live: ttl,
        protocol,
        source: from.octets(),
        destination: to.octets(),
        ..Ipv4Header::default()
    };
    header.header_checksum = header.calc_header_checksum();
    [&header.to_bytes()[..], body].concat()
}

/// Reads an ICMP packet from its IPv4 header on. `None` if it cannot be a reply to a probe.
///
/// Only the first 28 quoted bytes are needed, and their lengths and checksum are not: routers mangle
/// those, and whatever extensions follow.
pub fn parse_reply(packet: &[u8]) -> Option<Reply> {
    let (outer, icmp, body) = split(packet)?;
    if outer.protocol() != IpNumber::ICMP || outer.fragments_offset().value() != 0 {
        return None;
    }
    let (from, ttl, id) = (outer.source_addr(), outer.ttl(), outer.identification());
    let kind = match *icmp {
        [ECHO_REPLY, 0, _, _, tag @ ..] => {
            let tag = Tag(u32::from_be_bytes(tag));
            return Some(Reply {
                from,
                kind: ReplyKind::Echo,
                target: from,
                tag,
                spare_tag: None,
                ttl,
                id,
                quoted_ttl: None,
            });
        }
        // Code 1 is a host giving up on reassembly.
        [TIME_EXCEEDED, 0, ..] => ReplyKind::Expired,
        [UNREACHABLE, code, ..] if code != FRAGMENTATION_NEEDED => ReplyKind::Unreachable(code),
        _ => return None,
    };
    let (quoted, transport, payload) = split(body)?;
    let [id_high, id_low] = quoted.identification().to_be_bytes();
    let tag = match (quoted.protocol(), *transport) {
        (IpNumber::UDP, [.., high, low]) => [id_high, id_low, high, low],
        (IpNumber::ICMP, [ECHO_REQUEST, _, _, _, tag @ ..]) => tag,
        _ => return None,
    };
    let spare_tag = match (quoted.protocol(), payload) {
        (IpNumber::UDP, &[_, _, high, low, ..]) => Some(Tag(u32::from_be_bytes([high, low, tag[2], tag[3]]))),
        _ => None,
    };
    let (target, tag) = (quoted.destination_addr(), Tag(u32::from_be_bytes(tag)));
    Some(Reply { from, kind, target, tag, spare_tag, ttl, id, quoted_ttl: Some(quoted.ttl()) })
}

/// The IPv4 header, the eight bytes after it, and the rest.
fn split(packet: &[u8]) -> Option<(Ipv4HeaderSlice<'_>, &[u8; 8], &[u8])> {
    let header = Ipv4HeaderSlice::from_slice(packet).ok()?;
    let (transport, rest) = packet[header.slice().len()..].split_first_chunk()?;
    Some((header, transport, rest))
}
