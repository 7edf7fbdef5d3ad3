//! Properties of everything that reads bytes from outside.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use evencast_distance::packet::{ReplyKind, Tag, echo_probe, parse_reply, udp_probe};
use evencast_distance::{Estimator, MAX_NOTE_BYTES, Micros};
use evencast_estimator::Distances;
use evencast_netmodel::Profile;
use evencast_netmodel::packet::{self, IcmpError, Quote};
use evencast_survey::note::{MAX_VOTES, Note, Vote};
use evencast_survey::{Blind, Claim, Door, Hints, Proof, Shortfall};
use evencast_types::{Instant, NodeId};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::harness::{self, Venue};
use crate::venues::seconds;

fn tags() -> impl Strategy<Value = Tag> {
    any::<u32>().prop_map(Tag).prop_filter("a tag that is sent", |tag| tag.survives_the_wire())
}

fn votes(addresses: impl Strategy<Value = Ipv4Addr> + Clone) -> impl Strategy<Value = Vote> {
    let maybe = || proptest::option::of(addresses.clone());
    let places = [addresses.clone(), addresses.clone(), addresses.clone()];
    let parts =
        (0..5, any::<bool>(), places, [maybe(), maybe(), maybe()], any::<Option<u8>>(), any::<Option<i32>>());
    parts.prop_map(|(kind, flag, [first, address, other], [beacon, router, parent], prefix_len, rest)| {
        let proofs = [
            Proof::Blind(Blind { address, door: Door::Echo }),
            Proof::Blind(Blind { address, door: Door::Swallowed }),
            Proof::Upstream(Shortfall::Silent),
            Proof::OnLink,
            Proof::Nothing,
        ];
        let hints = Hints { router, parent, prefix_len, goes_on: flag, has_gap: flag, is_flooded: flag };
        let claim = Claim {
            proof: proofs[kind as usize],
            beacon,
            is_close: flag,
            hints,
            rest: rest.map(Micros),
            rise: Micros(rest.unwrap_or(0)),
        };
        Vote { first, last: if flag { first } else { other }, claim }
    })
}

proptest! {
    #[test]
    fn a_udp_probe_is_valid_and_is_known_by_its_first_28_bytes(
        from: SocketAddrV4, to: SocketAddrV4, ttl in 1..=64_u8, tag in tags(),
    ) {
        let probe = udp_probe(from, to, ttl, tag);
        let sliced = SlicedPacket::from_ip(&probe).unwrap();
        let (Some(NetSlice::Ipv4(ip)), Some(TransportSlice::Udp(udp))) = (sliced.net, sliced.transport) else { panic!() };
        prop_assert_eq!(udp.to_header().calc_checksum_ipv4(&ip.header().to_header(), udp.payload()), Ok(udp.checksum()));
        prop_assert_eq!((udp.source_port(), udp.destination_port()), (from.port(), to.port()));

        let error = packet::error(IcmpError::TimeExceeded, *to.ip(), &probe, Quote::Short).unwrap();
        let reply = parse_reply(&error).unwrap();
        prop_assert_eq!((reply.kind, reply.target, reply.tag), (ReplyKind::Expired, *to.ip(), tag));
        prop_assert!((0..error.len()).all(|length| parse_reply(&error[..length]).is_none()));
    }

    #[test]
    fn echoes_differ_in_their_tags_and_not_in_their_checksums(from: Ipv4Addr, to: Ipv4Addr, tag in tags()) {
        let probe = echo_probe(from, to, 64, tag);
        let Some(TransportSlice::Icmpv4(icmp)) = SlicedPacket::from_ip(&probe).unwrap().transport else { panic!() };
        prop_assert_eq!(icmp.icmp_type().calc_checksum(icmp.payload()), icmp.checksum());
        prop_assert_eq!(&probe[20..24], &echo_probe(from, to, 64, Tag(0x0101_0101))[20..24]);
        let reply = parse_reply(&packet::echo_reply(&probe).unwrap()).unwrap();
        prop_assert_eq!((reply.kind, reply.from, reply.tag), (ReplyKind::Echo, to, tag));
    }

    #[test]
    fn a_damaged_reply_is_refused_or_read_from_its_own_bytes(tag in tags(), damage in vec((0..56_usize, any::<u8>()), 0..6)) {
        let probe = udp_probe("240.0.0.9:1".parse().unwrap(), "241.0.0.9:2".parse().unwrap(), 9, tag);
        let mut error = packet::error(IcmpError::TimeExceeded, [250, 0, 0, 1].into(), &probe, Quote::Mpls).unwrap();
        damage.into_iter().for_each(|(at, byte)| error[at] = byte);
        prop_assert!(parse_reply(&error).is_none_or(|reply| reply.from.octets() == error[12..16]));
    }

    #[test]
    fn a_full_note_fits_and_reads_back(fair: bool, votes in vec(votes(any::<Ipv4Addr>()), MAX_VOTES)) {
        let note = Note::Votes { fair, votes };
        let bytes = note.encode();
        prop_assert!(bytes.len() <= MAX_NOTE_BYTES);
        prop_assert_eq!(Note::decode(&bytes), Some(note));
        prop_assert_eq!(Note::decode(&bytes[..bytes.len() - 1]), None);
    }

    #[test]
    fn junk_earns_nobody_any_credit(junk in vec(any::<u8>(), 0..200), from in 0..30_u16) {
        let roster = harness::roster(&harness::network(Profile::CLEAN, 20, 1), 0..20);
        let mut node = Distances::new(NodeId(0), roster.clone(), [1; 32], Some(&junk), Instant::ZERO);
        node.handle_icmp(Instant::ZERO, &junk);
        node.handle_note(Instant::ZERO, NodeId(from), &[&[2], &junk[..]].concat());
        prop_assert!(roster.ids().iter().all(|&id| node.one_way(id).is_none()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn no_votes_of_three_members_move_an_estimate(
        votes in vec(votes(proptest::sample::select(member_addresses())), MAX_VOTES),
    ) {
        let mut venue = Venue::cold(harness::network(Profile::CLEAN, 32, 1), 32);
        let note = Note::Votes { fair: true, votes }.encode();
        (1..=3).for_each(|liar| venue.input(0, |node, now| node.handle_note(now, NodeId(liar), &note)));
        venue.run(seconds(60));
        prop_assert!((1..32).all(|peer| venue.error_us(0, peer).abs() <= 250));
    }
}

fn member_addresses() -> Vec<Ipv4Addr> {
    harness::network(Profile::CLEAN, 32, 1).hosts().iter().map(|host| host.address).collect()
}
