//! Whole IPv4 packets, as routers and hosts make them.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::checksum::Sum16BitWords;
use etherparse::{IpNumber, Ipv4HeaderSlice, PacketBuilder, icmpv4};

use crate::route::Flow;

const INITIAL_TTL: u8 = 64;
/// RFC 1812 keeps an error within 576 bytes.
const LONGEST_QUOTE_BYTES: usize = 576 - 28;
/// RFC 4884 pads or cuts a quote to this length when extensions follow.
const EXTENDED_QUOTE_BYTES: usize = 128;
const TTL_OFFSET: usize = 8;
const CHECKSUM_OFFSET: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IcmpError {
    TimeExceeded,
    NetUnreachable,
    HostUnreachable,
    PortUnreachable,
    Prohibited,
    /// With the next hop's MTU.
    FragmentationNeeded(u16),
}

/// How much of a packet an error gives back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quote {
    /// The IP header and eight bytes.
    Short,
    Full,
    /// 128 bytes, then a label stack (RFC 4950).
    Mpls,
}

/// # Panics
/// If the payload does not fit in an IPv4 packet.
pub fn udp(from: SocketAddrV4, to: SocketAddrV4, ttl: u8, payload: &[u8]) -> Vec<u8> {
    let builder = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), ttl).udp(from.port(), to.port());
    let mut packet = Vec::with_capacity(builder.size(payload.len()));
    builder.write(&mut packet, payload).expect("the payload fits");
    packet
}

pub fn echo(from: Ipv4Addr, to: Ipv4Addr, ttl: u8, id: u16, sequence: u16) -> Vec<u8> {
    let builder = PacketBuilder::ipv4(from.octets(), to.octets(), ttl).icmpv4_echo_request(id, sequence);
    let mut packet = Vec::new();
    builder.write(&mut packet, &[]).expect("an empty payload fits");
    packet
}

/// What a Linux host says to a packet that no socket takes: an echo reply, or port unreachable.
pub fn host_reply(packet: &[u8]) -> Option<Vec<u8>> {
    let (header, _) = split(packet)?;
    echo_reply(packet).or_else(|| port_unreachable(header.destination_addr(), packet, Quote::Full))
}

/// `None` unless `packet` is an echo request.
pub fn echo_reply(packet: &[u8]) -> Option<Vec<u8>> {
    echo_reply_from(split(packet)?.0.destination_addr(), packet)
}

pub fn echo_reply_from(from: Ipv4Addr, packet: &[u8]) -> Option<Vec<u8>> {
    let (header, body) = split(packet).filter(|_| is_echo_request(packet))?;
    let id_and_sequence = *body.get(4..)?.first_chunk()?;
    icmp(from, header.source_addr(), (icmpv4::TYPE_ECHO_REPLY, 0), id_and_sequence, &body[8..])
}

/// An error about `packet`, for its source. `None` where RFC 1812 forbids one: about a malformed
/// packet, a later fragment or another error.
pub fn error(kind: IcmpError, from: Ipv4Addr, packet: &[u8], quote: Quote) -> Option<Vec<u8>> {
    let (header, body) = split(packet)?;
    let is_query = matches!(body.first(), Some(&(icmpv4::TYPE_ECHO_REQUEST | icmpv4::TYPE_ECHO_REPLY)));
    if header.fragments_offset().value() != 0 || (header.protocol() == IpNumber::ICMP && !is_query) {
        return None;
    }
    let unreachable = |code| (icmpv4::TYPE_DEST_UNREACH, code);
    let mut rest = [0; 4];
    let type_and_code = match kind {
        IcmpError::TimeExceeded => (icmpv4::TYPE_TIME_EXCEEDED, 0),
        IcmpError::NetUnreachable => unreachable(icmpv4::CODE_DST_UNREACH_NET),
        IcmpError::HostUnreachable => unreachable(icmpv4::CODE_DST_UNREACH_HOST),
        IcmpError::PortUnreachable => unreachable(icmpv4::CODE_DST_UNREACH_PORT),
        IcmpError::Prohibited => unreachable(icmpv4::CODE_DST_UNREACH_FILTER_PROHIB),
        IcmpError::FragmentationNeeded(mtu) => {
            rest[2..].copy_from_slice(&mtu.to_be_bytes());
            unreachable(icmpv4::CODE_DST_UNREACH_NEED_FRAG)
        }
    };
    let most_bytes = match quote {
        Quote::Short => header.slice().len() + 8,
        Quote::Full => LONGEST_QUOTE_BYTES,
        Quote::Mpls => EXTENDED_QUOTE_BYTES,
    };
    let mut payload = packet[..most_bytes.min(header.slice().len() + body.len())].to_vec();
    if quote == Quote::Mpls {
        rest[1] = (EXTENDED_QUOTE_BYTES / 4) as u8;
        payload.resize(EXTENDED_QUOTE_BYTES, 0);
        payload.extend(label_stack(from));
    }
    icmp(from, header.source_addr(), type_and_code, rest, &payload)
}

/// Sets the TTL and mends the header's checksum.
pub fn set_ttl(packet: &mut [u8], ttl: u8) {
    let Some(header_bytes) = split(packet).map(|(header, _)| header.slice().len()) else { return };
    packet[TTL_OFFSET] = ttl;
    packet[CHECKSUM_OFFSET..][..2].fill(0);
    let sum = checksum(&packet[..header_bytes]);
    packet[CHECKSUM_OFFSET..][..2].copy_from_slice(&sum);
}

pub(crate) fn port_unreachable(from: Ipv4Addr, packet: &[u8], quote: Quote) -> Option<Vec<u8>> {
    split(packet).filter(|(header, _)| header.protocol() == IpNumber::UDP)?;
    error(IcmpError::PortUnreachable, from, packet, quote)
}

pub(crate) fn is_echo_request(packet: &[u8]) -> bool {
    split(packet).is_some_and(|(header, body)| {
        header.protocol() == IpNumber::ICMP && body.first() == Some(&icmpv4::TYPE_ECHO_REQUEST)
    })
}

/// A packet's flow and TTL.
pub(crate) fn flow(packet: &[u8]) -> Option<(Flow, u8)> {
    let (header, body) = split(packet)?;
    let ports = body.first_chunk().filter(|_| !header.is_fragmenting_payload());
    let flow = Flow {
        from: header.source_addr(),
        to: header.destination_addr(),
        protocol: header.protocol(),
        ports: ports.map_or(0, |bytes| u32::from_be_bytes(*bytes)),
    };
    Some((flow, header.ttl()))
}

/// The header, and what follows it without any padding that the link added.
fn split(packet: &[u8]) -> Option<(Ipv4HeaderSlice<'_>, &[u8])> {
    let header = Ipv4HeaderSlice::from_slice(packet).ok()?;
    let body = packet.get(header.slice().len()..packet.len().min(header.total_len().into()))?;
    Some((header, body))
}

fn icmp(
    from: Ipv4Addr,
    to: Ipv4Addr,
    (kind, code): (u8, u8),
    rest: [u8; 4],
    payload: &[u8],
) -> Option<Vec<u8>> {
    let builder = PacketBuilder::ipv4(from.octets(), to.octets(), INITIAL_TTL).icmpv4_raw(kind, code, rest);
    let mut packet = Vec::with_capacity(builder.size(payload.len()));
    builder.write(&mut packet, payload).ok()?;
    Some(packet)
}

/// An extension structure that holds one label, with its TTL run out.
fn label_stack(router: Ipv4Addr) -> [u8; 12] {
    const VERSION_2: u8 = 0x20;
    const OBJECT_HEADER: [u8; 4] = [0, 8, 1, 1];
    const BOTTOM_OF_STACK_TTL_1: u32 = 0x101;
    let label = 16 + (router.to_bits() & 0x7_ffff);
    let mut extension = [0; 12];
    extension[0] = VERSION_2;
    extension[4..8].copy_from_slice(&OBJECT_HEADER);
    extension[8..].copy_from_slice(&(label << 12 | BOTTOM_OF_STACK_TTL_1).to_be_bytes());
    let sum = checksum(&extension);
    extension[2..4].copy_from_slice(&sum);
    extension
}

fn checksum(bytes: &[u8]) -> [u8; 2] {
    Sum16BitWords::new().add_slice(bytes).ones_complement().to_ne_bytes()
}
