//! Honest hosts behind awkward routers.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_distance::Cause;
use evencast_netmodel::packet::{self, IcmpError, Quote};
use evencast_netmodel::{Behaviour, Broadcast, Profile};
use evencast_survey::Standing;
use evencast_types::Instant;

use crate::harness;
use crate::path::{PROBER, Path, destination, source, ttl, with_ttl};

const STRANGER: Ipv4Addr = Ipv4Addr::new(251, 1, 1, 1);
const AT_ONCE: Duration = Duration::from_micros(10);
const ICMP_TYPE: usize = 20;
const QUOTE: usize = 28;

fn is_error(reply: &[u8]) -> bool {
    reply[ICMP_TYPE] != 0
}

/// The survey is exact although every ICMP error is changed by `mangle`.
fn survives_mangled_errors(mangle: impl Fn(&mut Vec<u8>)) {
    let mut path = Path::clean(24);
    let report = path.survey_through(|path, probe| {
        let (mut reply, delay) = path.carry(probe)?;
        if is_error(&reply) {
            mangle(&mut reply);
        }
        Some((reply, delay))
    });
    path.assert_exact(&report);
}

/// The survey is exact although `stray` makes a packet that beats each true reply.
fn ignores(stray: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    let mut path = Path::clean(24);
    let report = path.survey_through(|path, probe| {
        [stray(probe).map(|it| (it, AT_ONCE)), path.carry(probe)].into_iter().flatten()
    });
    path.assert_exact(&report);
}

#[test]
fn every_subnet_size_is_proven() {
    for prefix_len in 22..=30 {
        let mut path = Path::clean(prefix_len);
        let report = path.survey();
        path.assert_exact(&report);
        assert_eq!(report.anchor, path.hops().last().copied());
        assert_eq!(report.blind_address, Some(path.network.subnet_of(path.target).prefix.broadcast()));
        assert_eq!(report.hops.last().unwrap().standing, Standing::Anchor);
    }
}

#[test]
fn last_routers_of_other_makes() {
    let stock = Behaviour::default();
    for behaviour in [
        Behaviour { short_quote: true, ..stock },
        Behaviour { ignores_ping: true, ..stock },
        Behaviour { ttl_first: true, ..stock },
        Behaviour { ttl_first: true, ignores_ping: true, ..stock },
        Behaviour { broadcast: Broadcast::Answer, ..stock },
        Behaviour { broadcast: Broadcast::Forward, ..stock },
        Behaviour { limit_per_s: Some(10), ..stock },
    ] {
        let mut path = Path::clean(24).behave(behaviour);
        let report = path.survey();
        assert!(path.error_us(&report).abs() <= 150, "{behaviour:?}: {report:#?}");
    }
}

#[test]
fn a_gateway_at_any_address() {
    for nth in [76, 253] {
        let mut path = Path::clean(24);
        let subnet = path.network.host(path.target).subnet;
        let gateway = path.network.subnet(subnet).prefix.hosts().nth(nth).unwrap();
        path.network.set_gateway(subnet, gateway);
        let report = path.survey();
        path.assert_exact(&report);
    }
}

#[test]
fn a_subnet_wider_than_the_survey() {
    let mut path = Path::clean(19);
    let report = path.survey();
    path.assert_exact(&report);
}

#[test]
fn a_last_router_that_cannot_be_checked_counts_only_when_pinned() {
    let stock = Behaviour::default();
    for behaviour in [Behaviour { silent: true, ..stock }, Behaviour { private: true, ..stock }] {
        let mut path = Path::clean(24).behave(behaviour);
        let report = path.survey();
        path.assert_one_hop_short(&report);
        path.pinned = Some(path.network.subnet_of(path.target).prefix);
        let report = path.survey();
        path.assert_exact(&report);
    }
}

#[test]
fn a_hidden_last_router_leaves_the_hop_before() {
    let mut path =
        Path::clean(24).behave(Behaviour { silent: true, ignores_ping: true, ..Behaviour::default() });
    let report = path.survey();
    path.assert_one_hop_short(&report);
}

#[test]
fn a_filter_on_255_upstream_cuts_the_way_short_and_that_is_said() {
    let mut path = Path::clean(24);
    let filter = path.hops().len() as u8 - 2;
    let report = path.survey_through(|path, probe| {
        let is_dropped = destination(probe).octets()[3] == 255 && ttl(probe) >= filter;
        if is_dropped { None } else { path.carry(probe) }
    });
    // It looks just like a last router with real far routers borrowed behind it.
    assert_eq!(report.anchor, Some(path.hops()[usize::from(filter) - 1]));
    assert!(report.late_because.is_some_and(|it| it == Cause::Filtered.advice()));
}

#[test]
fn neighbouring_prefixes_that_vanish_upstream() {
    let mut path = Path::clean(24);
    let (hole, subnet) = (path.hops().len() as u8 - 2, path.network.subnet_of(path.target).prefix);
    let block = subnet.supernet().unwrap().supernet().unwrap();
    let report = path.survey_through(|path, probe| {
        let to = destination(probe);
        if block.contains(&to) && !subnet.contains(&to) && ttl(probe) >= hole {
            None
        } else {
            path.carry(probe)
        }
    });
    path.assert_exact(&report);
}

#[test]
fn extensions_with_padding_or_a_bad_length() {
    survives_mangled_errors(|reply| {
        reply[ICMP_TYPE + 5] = 255;
        reply.extend([0; 131]);
        reply.extend([0x20, 0, 0xde, 0xad, 0xff, 0xff, 1]);
    });
}

#[test]
fn a_bad_checksum_in_the_quoted_header() {
    survives_mangled_errors(|reply| reply[QUOTE + 10] ^= 0x55);
}

#[test]
fn quotes_of_only_28_bytes() {
    survives_mangled_errors(|reply| reply.truncate(QUOTE + 28));
}

#[test]
fn time_exceeded_that_means_reassembly() {
    ignores(|probe| {
        let mut reply = packet::error(IcmpError::TimeExceeded, STRANGER, probe, Quote::Full)?;
        reply[ICMP_TYPE + 1] = 1;
        Some(reply)
    });
}

#[test]
fn false_fragmentation_needed() {
    ignores(|probe| packet::error(IcmpError::FragmentationNeeded(576), STRANGER, probe, Quote::Full));
}

#[test]
fn replies_meant_for_another_program() {
    ignores(|probe| packet::echo_reply(&packet::echo(source(probe), destination(probe), 64, 7, 1)));
    ignores(|probe| {
        let other = packet::udp(
            SocketAddrV4::new(source(probe), 5000),
            SocketAddrV4::new(destination(probe), 33434),
            1,
            b"mtr",
        );
        packet::error(IcmpError::TimeExceeded, STRANGER, &other, Quote::Full)
    });
}

#[test]
fn replies_that_are_doubled_or_30_s_late() {
    let (mut path, mut count) = (Path::clean(24), 0);
    let report = path.survey_through(|path, probe| {
        let Some((reply, delay)) = path.carry(probe) else { return Vec::new() };
        count += 1;
        let late = (reply.clone(), delay + Duration::from_secs(30));
        if count % 7 == 0 { vec![late] } else { vec![(reply.clone(), delay), (reply, delay * 2), late] }
    });
    path.assert_exact(&report);
}

#[test]
fn unreachable_or_prohibited_from_mid_path() {
    for kind in [IcmpError::Prohibited, IcmpError::HostUnreachable, IcmpError::NetUnreachable] {
        let mut path = Path::clean(24);
        let (hops, target) = (path.hops(), *path.address().ip());
        let wall = hops.len() - 1;
        let report = path.survey_through(|path, probe| {
            if destination(probe).octets()[..2] != target.octets()[..2] || usize::from(ttl(probe)) <= wall {
                return path.carry(probe);
            }
            let (_, delay) = path.carry(&with_ttl(probe, wall as u8))?;
            Some((packet::error(kind, hops[wall - 1], probe, Quote::Full)?, delay))
        });
        path.assert_one_hop_short(&report);
    }
}

/// Paths that have a branch with one hop more.
fn uneven_paths() -> impl Iterator<Item = Path> {
    let network = harness::network(Profile { ecmp: 1.0, ..Profile::CLEAN }, 60, 2);
    let paths = (0..20).map(move |nth| Path::across(network.clone(), 24, nth));
    paths.filter(|path| {
        let depth = |port| path.network.trace(PROBER, SocketAddrV4::new(*path.address().ip(), port)).len();
        (1..20).any(|port| depth(port) != depth(0))
    })
}

/// Never too high, and low by no more than the slower branch adds.
#[track_caller]
fn assert_within_a_branch(path: &Path, error_us: i64) {
    let branch_us = path.network.causes(PROBER, path.target).ecmp_ns / 1000;
    assert!((-branch_us - 150..=150).contains(&error_us), "{error_us} us off, with a branch of {branch_us}");
}

#[test]
fn a_target_at_different_ttls_under_ecmp() {
    let mut tried = 0;
    for mut path in uneven_paths() {
        let report = path.survey();
        assert_eq!(report.anchor, path.hops().last().copied(), "{report:#?}");
        assert_within_a_branch(&path, path.error_us(&report));
        tried += 1;
    }
    assert!(tried >= 3);
}

#[test]
fn per_packet_balancing_is_never_too_high() {
    for mut path in uneven_paths() {
        let mut count = 0_u8;
        let report = path.survey_through(|path, probe| {
            // The model hashes the first four bytes after the IP header, and reads an echo's type alone.
            let mut probe = probe.to_vec();
            count = count.wrapping_add(1);
            probe[23] = count;
            path.carry(&probe)
        });
        assert!(report.anchor.is_some() && path.error_us(&report) <= 150, "{report:#?}");
    }
}

#[test]
fn eight_silent_hops_in_a_row() {
    let mut path = Path::clean(24);
    let report = path.survey_through(|path, probe| match ttl(probe) {
        ..=2 => path.carry(probe),
        3..=10 => None,
        deeper => path.carry(&with_ttl(probe, deeper - 8)),
    });
    path.assert_exact(&report);
    assert_eq!(report.hops.iter().filter(|hop| hop.standing == Standing::Silent).count(), 8);
}

#[test]
fn one_router_at_several_ttls() {
    for twice in [3, Path::clean(24).hops().len() as u8 - 1] {
        let mut path = Path::clean(24);
        let report = path.survey_through(|path, probe| {
            path.carry(&with_ttl(probe, ttl(probe) - u8::from(ttl(probe) > twice)))
        });
        path.assert_exact(&report);
    }
}

#[test]
fn a_target_that_never_answers() {
    let mut path = Path::clean(24);
    let report = path.survey_through(|path, probe| path.carry_to(probe, |_| None));
    path.assert_exact(&report);
}

#[test]
fn one_error_a_second_in_all() {
    let (mut path, mut quiet_until) = (Path::clean(24), Instant::ZERO);
    let router = *path.hops().last().unwrap();
    let report = path.survey_through(|path, probe| {
        let (reply, delay) = path.carry(probe)?;
        if source(&reply) == router && is_error(&reply) {
            if path.now < quiet_until {
                return None;
            }
            quiet_until = path.now + Duration::from_secs(1);
        }
        Some((reply, delay))
    });
    path.assert_exact(&report);
}

#[test]
fn a_network_that_answers_nothing_earns_nothing() {
    let report = Path::clean(24).survey_through(|_, _| None);
    assert_eq!((report.one_way_us, report.anchor), (None, None));
    assert!(report.late_because.is_some());
}

#[test]
fn errors_that_start_with_a_ttl_of_255_beside_echoes_that_start_with_64() {
    let (mut path, mut serial) = (Path::clean(24), 0_u16);
    let report = path.survey_through(|path, probe| {
        let (mut reply, delay) = path.carry(probe)?;
        serial += 1;
        reply[4..6].copy_from_slice(&serial.to_be_bytes());
        Some((if is_error(&reply) { with_ttl(&reply, ttl(&reply) + 191) } else { reply }, delay))
    });
    path.assert_exact(&report);
}
