//! The few packets that the rig makes or looks into.

use std::net::Ipv4Addr;

use etherparse::{Icmpv4Type, IpNumber, Ipv4HeaderSlice, PacketBuilder};
use evencast_netmodel::packet::set_ttl;
use evencast_netns::{ETHERNET_HEADER_BYTES, Mac};

use crate::PORT;

const IPV4: [u8; 2] = [0x08, 0x00];
const ARP: [u8; 2] = [0x08, 0x06];
/// What Linux starts a packet with.
pub const FULL_TTL: u8 = 64;
/// The source of a frame that the rig makes.
pub const NOBODY: Mac = [0x02, 0, 0, 0, 0, 0];
const ECHO_REPLY: u8 = 0;
const ECHO_REQUEST: u8 = 8;

/// Both addresses and both ports.
pub type NodeFlow = [u8; 12];

pub fn frame(to: Mac, from: Mac, packet: &[u8]) -> Vec<u8> {
    [&to[..], &from, &IPV4, packet].concat()
}

/// The frame in which a router sends `packet` on.
pub fn forwarded(to: Mac, from: Mac, packet: &[u8]) -> Vec<u8> {
    let mut frame = frame(to, from, packet);
    set_ttl(&mut frame[ETHERNET_HEADER_BYTES..], packet[8] - 1);
    frame
}

pub fn addressee(frame: &[u8]) -> Mac {
    *frame.first_chunk().expect("a frame has a header")
}

/// The flow of a datagram to a node, unless it is about to expire.
pub fn node_flow(frame: &[u8]) -> Option<NodeFlow> {
    let packet = packet_in(frame).filter(|it| IpNumber(it[9]) == IpNumber::UDP && it[8] > 1)?;
    packet[12..].first_chunk().copied().filter(|flow: &NodeFlow| flow.ends_with(&PORT.to_be_bytes()))
}

/// Whether a port with this address takes the frame.
pub fn is_for(frame: &[u8], mac: Mac) -> bool {
    frame[0] & 1 == 1 || frame[..6] == mac
}

/// The source is at 12, and the destination at 16.
pub fn address_at(packet: &[u8], at: usize) -> Ipv4Addr {
    Ipv4Addr::new(packet[at], packet[at + 1], packet[at + 2], packet[at + 3])
}

/// The protocol and addresses, and then the ports or the kind of ICMP. An error's flow includes the one that it quotes.
pub fn flow_of(packet: &[u8]) -> Vec<u8> {
    let rest = match (IpNumber(packet[9]), packet[20]) {
        (IpNumber::ICMP, kind @ (ECHO_REQUEST | ECHO_REPLY)) => vec![kind],
        (IpNumber::ICMP, kind) => [vec![kind], flow_of(&packet[28..])].concat(),
        _ => packet[20..24].to_vec(),
    };
    [&packet[9..10], &packet[12..20], &rest].concat()
}

/// The IPv4 packet in a frame, if it holds one.
pub fn packet_in(frame: &[u8]) -> Option<&[u8]> {
    let (header, packet) = frame.split_at_checked(ETHERNET_HEADER_BYTES)?;
    header.ends_with(&IPV4).then_some(packet)
}

/// Whether the kernel of the machine that sent this frame made it, in answer to a packet.
pub fn is_own_answer(frame: &[u8]) -> bool {
    let Some(packet) = packet_in(frame) else { return false };
    Ipv4HeaderSlice::from_slice(packet).is_ok_and(|header| {
        let kind = packet.get(header.slice().len());
        header.protocol() == IpNumber::ICMP && header.ttl() == FULL_TTL && kind != Some(&ECHO_REQUEST)
    })
}

/// If `frame` is an ARP request: the address that it asks for, and the reply that claims it for `mac`.
pub fn claim(frame: &[u8], mac: Mac) -> Option<(Ipv4Addr, Vec<u8>)> {
    let arp = frame.get(12..)?.strip_prefix(&ARP)?.first_chunk::<28>().filter(|arp| arp[7] == 1)?;
    let (asker, wanted) = (&arp[8..18], arp.last_chunk::<4>()?);
    let reply = [&asker[..6], &mac, &ARP, &arp[..7], &[2], &mac, wanted, asker].concat();
    Some((Ipv4Addr::from(*wanted), reply))
}

pub fn echo(from: Ipv4Addr, to: Ipv4Addr, ttl: u8, sequence: u16) -> Vec<u8> {
    let header = etherparse::IcmpEchoHeader { id: 0, seq: sequence };
    let builder =
        PacketBuilder::ipv4(from.octets(), to.octets(), ttl).icmpv4(Icmpv4Type::EchoRequest(header));
    let mut packet = Vec::new();
    builder.write(&mut packet, &[]).expect("an empty echo fits in a packet");
    packet
}
