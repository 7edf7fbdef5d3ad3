//! ICMP about a victim, from a colluder that is not on the victim's path.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_distance::packet::{Tag, echo_probe, parse_reply, udp_probe};
use evencast_netmodel::packet::{self, IcmpError, Quote};
use evencast_netmodel::{HostId, Network};

/// As many probes as a prober sends, at 50 a second, during the longest round trip.
const GUESSES: u32 = 16;
const SMALLEST_MTU: u16 = 68;

/// Early replies, and errors, to whatever `prober` may be sending to `victim`. They carry the tag of the
/// probe that was `seen`, and those that would follow it if tags were counted.
pub(crate) fn about_victim(seen: &[u8], prober: HostId, victim: HostId, network: &Network) -> Vec<Vec<u8>> {
    let (from, to) = (network.host(prober).socket(), network.host(victim).socket());
    let (Some(router), Some(tag)) = (network.trace(prober, to).pop(), tag_of(seen, from)) else {
        return Vec::new();
    };
    let error = |kind, probe: &[u8]| packet::error(kind, router.address, probe, Quote::Short);
    let early = echoes_from([*to.ip()], seen, prober, network);
    let order = udp_probe(from, to, 1, tag);
    let kinds =
        [IcmpError::TimeExceeded, IcmpError::HostUnreachable, IcmpError::FragmentationNeeded(SMALLEST_MTU)];
    kinds.into_iter().filter_map(|kind| error(kind, &order)).chain(early).collect()
}

/// Early replies to any echo that `prober` may be sending to these `addresses`, with such tags.
pub(crate) fn echoes_from(
    addresses: impl IntoIterator<Item = Ipv4Addr>,
    seen: &[u8],
    prober: HostId,
    network: &Network,
) -> Vec<Vec<u8>> {
    let from = network.host(prober).socket();
    let Some(tag) = tag_of(seen, from) else { return Vec::new() };
    let guesses =
        |to| (0..=GUESSES).map(move |ahead| echo_probe(*from.ip(), to, 1, Tag(tag.0.wrapping_add(ahead))));
    addresses.into_iter().flat_map(guesses).filter_map(|probe| packet::echo_reply(&probe)).collect()
}

/// The prober's own parser knows where the tag lies.
fn tag_of(probe: &[u8], prober: SocketAddrV4) -> Option<Tag> {
    let quoted = packet::error(IcmpError::TimeExceeded, *prober.ip(), probe, Quote::Short)?;
    Some(parse_reply(&quoted)?.tag)
}
