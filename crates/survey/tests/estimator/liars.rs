//! Hosts and panel members that lie. The full catalogue is played in the simulator.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::{Cause, Estimator, Readiness};
use evencast_netmodel::packet::{self, IcmpError, Quote};
use evencast_netmodel::{Behaviour, Broadcast, HostId, Profile};
use evencast_survey::note::{Note, Vote};
use evencast_survey::{Blind, Claim, Defence, Door, Proof, Standing};
use evencast_types::NodeId;

use crate::harness::{self, Venue};
use crate::path::{PROBER, Path, destination, ttl};

const LIE: Duration = Duration::from_millis(60);

/// Acts as one more router, `phantom`, that swallows the broadcast of a /29 and owns its gateway.
fn forge(probe: &[u8], phantom: Ipv4Addr, own: Ipv4Addr) -> Option<(Vec<u8>, Duration)> {
    let to = destination(probe);
    let reply = match to.to_bits() ^ (own.to_bits() & !7) {
        7 if to != own => None,
        1 if to != own => packet::host_reply(probe),
        _ if ttl(probe) == 1 && to != phantom => {
            packet::error(IcmpError::TimeExceeded, phantom, probe, Quote::Full)
        }
        _ => packet::host_reply(probe),
    };
    Some((reply?, LIE))
}

fn assert_earns_nothing_by(mut path: Path, phantom: impl FnOnce(&mut Path) -> Ipv4Addr) {
    let (phantom, own) = (phantom(&mut path), *path.address().ip());
    path.network.claim_unused(path.target);
    let report = path.survey_through(|path, probe| path.carry_to(probe, |probe| forge(probe, phantom, own)));
    path.assert_exact(&report);
    let forged = report.hops.last().unwrap();
    assert_eq!(forged.address, Some(phantom));
    assert!(matches!(forged.standing, Standing::Unproven | Standing::Unbacked));
}

fn second_address(path: &mut Path) -> Ipv4Addr {
    let rented = path.network.rent_behind(path.target, path.router);
    path.network.host(rented).address
}

#[test]
fn a_forged_hop_earns_nothing_whatever_its_address() {
    for prefix_len in [22, 24, 27] {
        assert_earns_nothing_by(Path::clean(prefix_len), |_| Ipv4Addr::new(251, 9, 9, 9));
        assert_earns_nothing_by(Path::clean(prefix_len), |path| path.network.subnet_of(path.target).gateway);
        assert_earns_nothing_by(Path::clean(prefix_len), second_address);
    }
}

#[test]
fn a_forged_hop_earns_nothing_where_no_address_is_blind() {
    let stock = Behaviour::default();
    for behaviour in
        [Behaviour { ttl_first: true, ..stock }, Behaviour { broadcast: Broadcast::Forward, ..stock }]
    {
        assert_earns_nothing_by(Path::clean(24).behave(behaviour), second_address);
    }
}

#[test]
fn a_routed_block_earns_nothing_by_its_own_a_borrowed_or_a_rented_address() {
    let routed = || {
        let mut path = Path::clean(24);
        path.network.route_block(path.target);
        path
    };
    assert_earns_nothing_by(routed(), |path| Ipv4Addr::from_bits(path.address().ip().to_bits() ^ 0x200));
    assert_earns_nothing_by(routed(), second_address);
    assert_earns_nothing_by(routed(), |path| {
        let far = path.network.host_ids().max_by_key(|&host| path.network.one_way_ns(PROBER, host)).unwrap();
        path.network.trace(PROBER, path.network.host(far).socket()).last().unwrap().address
    });
}

/// Three members of every twenty tell node 0 that the nearest peer sits behind the farthest one's gateway.
fn error_under_false_votes(
    adapt: impl Fn(evencast_estimator::Distances) -> evencast_estimator::Distances,
) -> i64 {
    let network = harness::network(Profile::CLEAN, 40, 1);
    let distance = |host: &HostId| network.one_way_ns(PROBER, *host);
    let others =
        || network.host_ids().filter(|&host| network.host(host).subnet != network.host(PROBER).subnet);
    let (near, far) = (others().min_by_key(distance).unwrap(), others().max_by_key(distance).unwrap());
    let (address, gateway) = (network.host(near).address, network.subnet_of(far).gateway);
    let claim = Claim::bare(Proof::Blind(Blind { address: gateway, door: Door::Echo }));
    let note =
        Note::Votes { fair: true, votes: vec![Vote { first: address, last: address, claim }] }.encode();

    let roster = harness::roster(&network, 0..40);
    let mut venue = Venue::idle(network, roster);
    // The peer's own answer would cap the credit.
    venue.host = Box::new(move |host, probe, _| {
        packet::host_reply(probe).filter(|_| host != near).zip(Some(Duration::ZERO))
    });
    (1..=6).for_each(|liar| venue.mute[liar] = true);
    venue.start_all(adapt);
    for _ in 0..60 {
        venue.run(Duration::from_secs(1));
        (1..=6).for_each(|liar| venue.input(0, |node, now| node.handle_note(now, NodeId(liar), &note)));
    }
    venue.run(Duration::from_secs(10));
    venue.error_us(0, near.index())
}

#[test]
fn false_votes_pay_only_without_the_quorum() {
    assert!(error_under_false_votes(|anchors| anchors).abs() <= 250);
    assert!(error_under_false_votes(|anchors| anchors.without(Defence::Quorum)) > 50_000);
}

#[test]
fn alarms_from_every_colluder_at_once_start_no_storm() {
    let mut venue = Venue::cold(harness::network(Profile::CLEAN, 150, 1), 150);
    venue.run_until(Duration::from_secs(120), |venue| venue.all_fair()).unwrap();
    venue.run(Duration::from_secs(20));
    venue.routers.fill(Default::default());
    for _ in 0..20 {
        for node in 22..150 {
            // Every node has orders waiting and none is sent, so each might think itself the only busy one.
            venue.input(node, |node, now| node.handle_demand(now));
            (0..22).for_each(|liar| {
                venue.input(node, |node, now| node.handle_note(now, NodeId(liar), &Note::Alarm.encode()))
            });
        }
        venue.run(Duration::from_secs(1));
    }
    assert!((1..=100).contains(&venue.busiest_router_second()), "{}", venue.busiest_router_second());
}

/// Whether node 0 of 20 is fair once `liars` of the members on its own link answer late, and how many it says are late.
fn beside_slow_answers(liars: usize) -> (Readiness, usize) {
    let network = harness::network(Profile::CROWDED, 40, 1);
    let is_beside =
        |&host: &HostId| host != PROBER && network.host(host).subnet == network.host(PROBER).subnet;
    let slow: Vec<_> = network.host_ids().filter(is_beside).take(liars).collect();
    assert_eq!(slow.len(), liars);
    let others = network.host_ids().filter(|host| !is_beside(host));
    let members = slow.iter().copied().chain(others).take(20).map(|host| host.index());
    let roster = harness::bare_roster(&network, members);
    let (mut venue, late) = (Venue::idle(network, roster), slow.clone());
    venue.host = Box::new(move |host, probe, _| {
        Some((packet::host_reply(probe)?, if slow.contains(&host) { LIE } else { Duration::ZERO }))
    });
    venue.start_all(|distances| distances);
    venue.run(Duration::from_secs(60));
    let is_told = |host: &&HostId| venue.node(0).verdict(NodeId(host.0 as u16)).cause == Some(Cause::Hidden);
    (venue.node(0).readiness(), late.iter().filter(is_told).count())
}

#[test]
fn neighbours_that_answer_late_degrade_a_node_only_if_they_outnumber_the_liars() {
    assert_eq!(beside_slow_answers(3), (Readiness::Fair, 3));
    assert_ne!(beside_slow_answers(4).0, Readiness::Fair);
}
