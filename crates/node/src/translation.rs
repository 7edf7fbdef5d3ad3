//! Probes from a node whose address in the roster is translated to a private one, as in most clouds.
//!
//! The estimator writes probes from the roster's address, and keeps part of each probe's tag in its
//! UDP checksum, which translation changes. So the node undoes in advance what the translator will do.

use std::net::SocketAddrV4;

use evencast_sys::host::PACKET_HEADER_BYTES;

// Places in an IPv4 packet with no options.
pub const PROTOCOL: usize = 9;
pub const SOURCE: usize = 12;
pub const SOURCE_PORT: usize = 20;
const UDP_CHECKSUM: usize = 26;
pub const UDP: u8 = 17;

#[derive(Clone, Copy, Debug)]
pub struct Translation {
    pub public: SocketAddrV4,
    pub local: SocketAddrV4,
}

impl Translation {
    /// The kernel mends the IPv4 header's own checksum.
    pub fn make_local(self, probe: &mut [u8]) {
        rewrite(probe, self.public, self.local);
    }

    /// An ICMP error as it was before the translator, if it quotes a probe from the local address.
    /// Some translators leave the quoted checksum alone, so the estimator is shown both forms.
    pub fn make_public(self, icmp: &[u8]) -> Option<Vec<u8>> {
        let mut icmp = icmp.to_vec();
        let quote_at = usize::from(icmp.first()? & 0x0f) * 4 + 8;
        let quote = icmp.get_mut(quote_at..).filter(|quote| quote.get(PROTOCOL) == Some(&UDP))?;
        rewrite(quote, self.local, self.public).map(|()| icmp)
    }
}

/// Changes the source of a packet that comes `from`, keeping a UDP checksum true (RFC 1624).
fn rewrite(packet: &mut [u8], from: SocketAddrV4, to: SocketAddrV4) -> Option<()> {
    let header = packet.first_chunk_mut::<PACKET_HEADER_BYTES>()?;
    let source = header[SOURCE..].first_chunk_mut().filter(|source| **source == from.ip().octets())?;
    *source = to.ip().octets();
    if header[PROTOCOL] == UDP {
        // In a checksum's arithmetic, an address is the sum of its halves.
        const MODULUS: u64 = 0xffff;
        // A port that was picked for its ECMP branch stays as it is.
        let port = u16::from_be_bytes([header[SOURCE_PORT], header[SOURCE_PORT + 1]]);
        let [from, to] =
            [from, to].map(|it| if port == from.port() { it } else { SocketAddrV4::new(*it.ip(), port) });
        let weight =
            |address: SocketAddrV4| (u64::from(address.ip().to_bits()) + u64::from(address.port())) % MODULUS;
        let old = u64::from(u16::from_be_bytes([header[UDP_CHECKSUM], header[UDP_CHECKSUM + 1]]));
        let new = (old + weight(from) + 2 * MODULUS - weight(to) - 1) % MODULUS + 1;
        header[SOURCE_PORT..][..2].copy_from_slice(&to.port().to_be_bytes());
        header[UDP_CHECKSUM..].copy_from_slice(&(new as u16).to_be_bytes());
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use evencast_distance::packet::{Tag, echo_probe, parse_reply, udp_probe};

    use super::*;

    const PEER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 7), 7400);
    const TRANSLATION: Translation = Translation {
        public: SocketAddrV4::new(Ipv4Addr::new(203, 0, 113, 250), 7400),
        local: SocketAddrV4::new(Ipv4Addr::new(10, 1, 2, 3), 9000),
    };

    fn expired(probe: &[u8]) -> Vec<u8> {
        let header = &echo_probe(Ipv4Addr::new(192, 0, 2, 1), *TRANSLATION.local.ip(), 60, Tag(1))[..20];
        [header, &[11, 0, 0, 0, 0, 0, 0, 0], &probe[..28]].concat()
    }

    #[test]
    fn a_probe_leaves_as_if_written_locally_and_its_reply_has_the_first_tag() {
        for tag in (1..u32::MAX).step_by(999_983).map(Tag).filter(|tag| tag.survives_the_wire()) {
            let mut probe = udp_probe(TRANSLATION.public, PEER, 5, tag);
            TRANSLATION.make_local(&mut probe);
            let local_tag = parse_reply(&expired(&probe)).unwrap().tag;
            if local_tag.survives_the_wire() {
                assert_eq!(probe[SOURCE..], udp_probe(TRANSLATION.local, PEER, 5, local_tag)[SOURCE..]);
            }
            assert_eq!(parse_reply(&TRANSLATION.make_public(&expired(&probe)).unwrap()).unwrap().tag, tag);
        }
    }

    #[test]
    fn an_echo_only_changes_its_source_and_cut_replies_are_left_alone() {
        let mut echo = echo_probe(*TRANSLATION.public.ip(), *PEER.ip(), 5, Tag(77));
        TRANSLATION.make_local(&mut echo);
        assert_eq!(echo[SOURCE..], echo_probe(*TRANSLATION.local.ip(), *PEER.ip(), 5, Tag(77))[SOURCE..]);
        let reply = expired(&udp_probe(TRANSLATION.local, PEER, 5, Tag(77)));
        assert!((0..reply.len()).all(|length| TRANSLATION.make_public(&reply[..length]).is_none()));
    }
}
