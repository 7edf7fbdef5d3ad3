//! Venues of plain sites, in each of which the members share one switch.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::{Estimator, Output, Probe, Readiness};
use evencast_estimator::Distances;
use evencast_netmodel::packet::host_reply;
use evencast_routers::{Block, Member, World, path};
use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;

use crate::network::{Network, address_at};
use crate::{Mode, Take, UNCUT, misses_in, roster, start};

/// Each site has that many members on one LAN, four routers from a core.
fn sites(sizes: &[u8]) -> World {
    sites_with_links_of(30, sizes)
}

fn sites_with_links_of(prefix_len: u8, sizes: &[u8]) -> World {
    let mut world = World::default();
    let plan = &mut world.plan;
    let core = plan.add_router("core", 0);
    for (site, &size) in (0..).zip(sizes) {
        let mut above = core;
        for (link, delay_us) in (0..).zip([5000, 100, 100, 100]) {
            let router = plan.add_router("router", 0);
            let prefix = Ipv4Net::new_assert(Ipv4Addr::new(241, site, link, 0), prefix_len);
            plan.add_link([above, router], prefix, Duration::from_micros(delay_us));
            above = router;
            let unused = [240, 241].map(|first| Ipv4Net::new_assert(Ipv4Addr::new(first, site, 0, 0), 16));
            plan.blocks.extend(
                unused
                    .map(|prefix| Block::Unused { prefix, router, tells: true })
                    .into_iter()
                    .filter(|_| link == 0),
            );
        }
        let address = |last| Ipv4Addr::new(240, site, 0, last);
        let lan = plan.add_lan(above, Ipv4Net::new_assert(address(0), 24), address(1));
        for address in (10..10 + size).map(address) {
            let host = plan.add_host(address.to_string());
            plan.join(lan, host, vec![address], Duration::from_micros(20));
            world.members.push(Member { host, address, gateway: None, trick: None });
        }
    }
    world
}

#[test]
fn more_members_than_a_panel_holds_start() {
    assert_eq!(misses_in(&sites(&[40]), Mode::Open, &UNCUT).0, [""; 0]);
}

#[test]
fn remote_members_credit_a_lan_that_holds_most_of_its_own_panel() {
    let (world, take) = (sites(&[36, 2, 2]), Take { overtime: Duration::from_secs(90), ..Take::default() });
    let venue = start(&world, &mut Network::new(&world, take.fortune), &roster(&world, Mode::Open), &take);
    assert!(venue.fair.is_some());
    for (remote, member) in venue.nodes[36..].iter().flat_map(|it| (0..36).map(move |id| (it, NodeId(id)))) {
        assert_eq!(
            remote.one_way(member),
            Some(Duration::from_micros(10_520)),
            "{:?}",
            remote.verdict(member)
        );
    }
}

#[test]
fn a_node_is_fair_though_its_neighbours_are_off_or_answer_no_ping() {
    let (world, mut now) = (sites(&[4]), Instant::from_nanos(1 << 40));
    let (limit, mut node) = (
        now + Duration::from_secs(10),
        Distances::new(NodeId(0), roster(&world, Mode::Open), [0; 32], None, now),
    );
    node.set_own_subnet(now, "240.0.0.0/24".parse().unwrap());
    while node.readiness() != Readiness::Fair {
        now = node.poll_timeout().filter(|&at| at < limit).expect("it is fair within 10 s");
        node.handle_timeout(now);
        while node.poll_output().is_some() {}
    }
    assert_eq!(node.one_way(NodeId(3)), Some(Duration::ZERO));
}

#[test]
fn a_wide_netmask_is_believed_only_once_the_panels_have_had_their_time() {
    let (world, began) = (sites(&[2, 1, 1]), Instant::from_nanos(1 << 40));
    let (mut now, mut node) =
        (began, Distances::new(NodeId(0), roster(&world, Mode::Open), [0; 32], None, began));
    node.set_own_subnet(now, "240.0.0.0/8".parse().unwrap());
    while node.readiness() == Readiness::Surveying {
        now = node.poll_timeout().expect("it has a timer");
        node.handle_timeout(now);
        while node.poll_output().is_some() {}
    }
    assert!((30..40).contains(&(now - began).as_secs()), "{:?}", now - began);
    assert_eq!(node.readiness(), Readiness::Fair);
}

#[test]
fn a_node_with_a_wide_netmask_is_not_fair_before_a_far_joiners_panel_has_spoken() {
    let mut now = Instant::from_nanos(1 << 40);
    let mut node = Distances::new(NodeId(0), roster(&sites(&[2]), Mode::Open), [0; 32], None, now);
    node.set_own_subnet(now, "240.0.0.0/8".parse().unwrap());
    let mut readiness_after_10_s = |node: &mut Distances, world: &World| {
        node.set_roster(now, roster(world, Mode::Open));
        let end = now + Duration::from_secs(10);
        while let Some(at) = node.poll_timeout().filter(|&at| at < end) {
            node.handle_timeout(at);
            while node.poll_output().is_some() {}
        }
        now = end;
        node.readiness()
    };
    assert_eq!(readiness_after_10_s(&mut node, &sites(&[2])), Readiness::Fair);
    // The joiner is 10 ms away, and ignores pings.
    let readiness = readiness_after_10_s(&mut node, &sites(&[2, 1]));
    let credit = node.one_way(NodeId(2)).unwrap_or_default();
    assert!(readiness != Readiness::Fair || !credit.is_zero(), "fair, with no credit");
    // No panel ever speaks here, and then the guess stands.
    assert!((0..6).any(|_| readiness_after_10_s(&mut node, &sites(&[2, 1])) == Readiness::Fair));
}

#[test]
fn a_wide_netmask_costs_no_credit_where_a_panel_cannot_place_a_member() {
    for is_own_router_silent in [false, true] {
        let mut world = sites(&[1, 1, 1, 1]);
        let [own, far] = [0, 1].map(|id| world.plan.seat_of(world.members[id].host).0.router());
        // The only beacon is then the core, which is far from the member.
        for step in path(&world.plan, own, far).into_iter().rev().take(3) {
            world.plan[step.to].is_silent = true;
        }
        world.plan[own].is_silent = is_own_router_silent;
        let [narrow, wide] = [None, "240.0.0.0/8".parse().ok()].map(|wide_subnet| {
            let take = Take { wide_subnet, ..Take::default() };
            let venue =
                start(&world, &mut Network::new(&world, take.fortune), &roster(&world, Mode::Open), &take);
            assert!(venue.fair.is_some());
            venue.nodes[0].one_way(NodeId(1)).unwrap()
        });
        assert!(!narrow.is_zero() && wide == narrow, "{narrow:?} and {wide:?}");
    }
}

#[test]
fn a_restart_makes_no_finding_of_what_a_wide_netmask_said() {
    let (roster, now) = (roster(&sites(&[1, 1]), Mode::Open), Instant::from_nanos(1 << 40));
    let mut saved = None;
    for _ in 0..2 {
        let mut node = Distances::new(NodeId(0), roster.clone(), [0; 32], saved.as_deref(), now);
        node.set_own_subnet(now, "240.0.0.0/8".parse().unwrap());
        while let Some(at) = node.poll_timeout().filter(|&at| at < now + Duration::from_secs(10)) {
            node.handle_timeout(at);
            while node.poll_output().is_some() {}
        }
        assert_eq!(node.readiness(), Readiness::Surveying);
        saved = Some(node.save());
    }
}

/// How long a node takes to start, if the members of its own /24 answer only pings, and those after `rtt`.
fn start_beside_members_at(rtt: Duration) -> Duration {
    let (world, began) = (sites(&[4]), Instant::from_nanos(1 << 40));
    let (mut now, mut replies) = (began, VecDeque::<(Instant, Vec<u8>)>::new());
    let mut node = Distances::new(NodeId(0), roster(&world, Mode::Open), [0; 32], None, began);
    node.set_own_subnet(now, "240.0.0.0/24".parse().unwrap());
    while node.readiness() == Readiness::Surveying {
        now = node.poll_timeout().expect("it has a timer");
        match replies.pop_front_if(|it| it.0 <= now) {
            Some((at, reply)) => (now, ()) = (at, node.handle_icmp(at, &reply)),
            None => node.handle_timeout(now),
        }
        while let Some(output) = node.poll_output() {
            let Output::Probe(Probe { packet, .. }) = output else { continue };
            if packet[9] == 1 && world.members.iter().any(|it| it.address == address_at(&packet, 16)) {
                replies.extend(host_reply(&packet).map(|reply| (now + rtt, reply)));
            }
        }
    }
    now - began
}

#[test]
fn a_members_own_block_is_not_believed_at_once_if_it_answers_from_afar() {
    let [near, far] = [100, 60_000].map(|us| start_beside_members_at(Duration::from_micros(us)).as_secs());
    assert!(near < 3 && (10..40).contains(&far), "{near} s and {far} s");
}

fn least_remote_credit_across_links_of(prefix_len: u8) -> Option<Duration> {
    let world = sites_with_links_of(prefix_len, &[30, 1, 1, 1, 1]);
    let take = Take { overtime: Duration::from_secs(90), ..Take::default() };
    let venue = start(&world, &mut Network::new(&world, take.fortune), &roster(&world, Mode::Open), &take);
    (30..34).map(|id| venue.nodes[0].one_way(NodeId(id))).min()?
}

#[test]
fn a_venue_of_over_32_credits_the_shared_routers_where_links_are_as_wide_as_lans() {
    assert_eq!(least_remote_credit_across_links_of(24), Some(Duration::from_micros(5320)));
}

#[test]
#[should_panic(expected = "open bug 5.15")]
fn wide_links_cost_a_member_no_credit() {
    let narrow = least_remote_credit_across_links_of(30).unwrap();
    assert_eq!(least_remote_credit_across_links_of(24), Some(narrow), "open bug 5.15");
}

#[test]
fn routers_that_report_expiries_with_a_ttl_of_255_are_not_taken_for_forged() {
    let (world, take) = (sites(&[1, 1, 1]), Take::default());
    let mut network = Network::new(&world, take.fortune);
    network.expiries_begin_high = true;
    let venue = start(&world, &mut network, &roster(&world, Mode::Open), &take);
    assert_eq!(venue.nodes[0].one_way(NodeId(1)), Some(Duration::from_micros(10_520)));
}

#[test]
fn a_member_whose_route_was_withdrawn_during_the_survey_is_credited_soon_after_it_returns() {
    let world = sites(&[1; 5]);
    for (luck, back_s) in (0..4).flat_map(|luck| [60, 200, 900].map(|it| (luck, it))) {
        let take = Take {
            fortune: crate::network::Fortune::asked(luck),
            withdrawn: Some((3, back_s, Duration::from_micros(20_700))),
            overtime: Duration::from_secs(back_s - 30),
            ..Take::default()
        };
        let venue =
            start(&world, &mut Network::new(&world, take.fortune), &roster(&world, Mode::Open), &take);
        let (sender, peer) = (&venue.nodes[0], NodeId(3));
        let due = Some(Duration::from_micros(10_520));
        assert_eq!(
            sender.one_way(peer),
            due,
            "luck {luck}, back after {back_s} s: {:?}",
            sender.verdict(peer)
        );
    }
}
