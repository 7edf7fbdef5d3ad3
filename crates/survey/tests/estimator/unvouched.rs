//! Venues whose file vouches for nobody, so that each member's anchor stands in for it.

use std::time::Duration;

use evencast_distance::{Estimator, Readiness};
use evencast_netmodel::{Behaviour, Change, Detour, HostId, Network, Place, Profile, RouterId};
use evencast_types::{Member, NodeId, PrefixNote};

use crate::harness::{self, Venue};
use crate::venues::{edited, seconds};

pub fn started(network: Network, members: usize) -> Venue {
    let mut venue = Venue::bare(network, members);
    venue.run_until(seconds(300), |venue| venue.all_fair()).expect("every node becomes fair");
    venue.run(seconds(10));
    venue
}

fn last_link_us(network: &Network, host: usize) -> i64 {
    i64::from(network.router(network.host(HostId(host as u32)).router).uplink_ns) / 1000
}

/// Nobody is early, and a peer is late by its last link, or by the sender's too if they share a router.
#[track_caller]
fn assert_credited_to_anchors(venue: &Venue) {
    for from in venue.running() {
        for to in venue.roster.ids().iter().map(|id| id.index()).filter(|&to| to != from) {
            let past_anchor_us = venue.error_us(from, to) + last_link_us(&venue.network, to);
            let router = |host: usize| venue.network.host(HostId(host as u32)).router;
            let allowed = if router(from) == router(to) {
                -200..=200 + last_link_us(&venue.network, to)
            } else {
                -200..=200
            };
            let verdict = || venue.node(from).verdict(NodeId(to as u16));
            assert!(
                allowed.contains(&past_anchor_us),
                "{from} to {to}: {past_anchor_us} us, {:?}",
                verdict()
            );
        }
    }
}

/// Adds a member in another city than node 0's, `link_ns` behind its anchor.
fn with_a_site(members: usize, link_ns: u32) -> (Network, RouterId) {
    let mut network = harness::network(Profile::CLEAN, members - 1, 1);
    let cities = network.host_ids().map(|host| network.city_of(host));
    let city = cities.filter(|&city| city != network.city_of(HostId(0))).min().unwrap();
    let router = network.add_last_hop(city, link_ns);
    let subnet = network.add_subnet(router);
    network.add_host(subnet, 150_000).unwrap();
    (network, router)
}

/// This is why no last link is credited on a probe's word: whatever one earned, the other would too.
#[test]
fn a_remote_site_and_a_queue_draw_the_same_replies() {
    let survey = |link_us: u32, queue_us: u32| {
        let (mut network, router) = with_a_site(40, link_us * 1000);
        network.apply(&Change::Queue { router, up_ns: queue_us * 1000, down_ns: 0 });
        crate::path::Path::to(network, HostId(39)).survey()
    };
    assert_eq!(survey(3000, 0), survey(100, 2 * 2900));
}

#[test]
fn a_remote_site_is_told_why_it_is_late_until_the_venue_vouches_for_it() {
    let mut venue = started(with_a_site(40, 2_500_000).0, 40);
    assert!((venue.error_us(0, 39) + 2500).abs() <= 200);
    let is_told = |venue: &Venue, node: usize, peer| {
        venue.node(node).verdict(NodeId(peer)).late_because.is_some_and(|cause| cause.contains("must vouch"))
    };
    assert!(is_told(&venue, 0, 39) && is_told(&venue, 39, 39));
    let near = (1..39).find(|&host| last_link_us(&venue.network, host) < 500).unwrap();
    assert!(!is_told(&venue, 0, near as u16) && !is_told(&venue, near, near as u16));

    let note = harness::roster(&venue.network, 0..40).note_on(NodeId(39)).unwrap().clone();
    venue.set_roster(edited(&venue.roster, |_| {}, vec![note]));
    venue.run(seconds(40));
    assert!(venue.error_us(0, 39).abs() <= 200);
    assert!(!is_told(&venue, 0, 39) && !is_told(&venue, 39, 39));
}

#[test]
fn draining_a_senders_router_makes_none_of_its_neighbours_late() {
    let (mut network, router) = with_a_site(40, 2_500_000);
    network
        .apply(&Change::Behaviour { router, behaviour: Behaviour { drained: true, ..Behaviour::default() } });
    let venue = started(network, 40);
    let anchor = |host: usize| venue.network.router(venue.network.host(HostId(host as u32)).router).parent;
    let neighbour = (0..39).find(|&host| anchor(host) == anchor(39)).unwrap();
    assert!((venue.error_us(39, neighbour) + last_link_us(&venue.network, neighbour)).abs() <= 200);
}

#[test]
fn a_joiner_gets_its_anchor_and_a_restart_keeps_them() {
    let mut venue = started(with_a_site(61, 300_000).0, 60);
    venue.set_roster(harness::bare_roster(&venue.network, 0..61));
    venue.start(60, None);
    venue.run(seconds(15));
    assert!(venue.all_fair());
    assert_credited_to_anchors(&venue);

    let saved = venue.node(0).save();
    venue.start(0, Some(&saved));
    assert!(venue.run_until(seconds(5), |venue| venue.all_fair()).is_some());
    assert_credited_to_anchors(&venue);
}

#[test]
fn a_site_that_was_vouched_for_while_a_sender_was_down_gets_its_last_link() {
    for members in [7, 40] {
        let mut venue = started(with_a_site(members, 2_500_000).0, members);
        let saved = venue.nodes[0].take().unwrap().save();
        let site = NodeId(members as u16 - 1);
        let note = harness::roster(&venue.network, 0..members).note_on(site).unwrap().clone();
        venue.set_roster(edited(&venue.roster, |_| (), vec![note]));
        venue.run(seconds(60));
        venue.start(0, Some(&saved));
        venue.run(seconds(60));
        assert!(venue.error_us(0, site.index()).abs() <= 250, "{members}");
    }
}

#[test]
fn a_pin_that_was_mended_while_a_sender_was_down_is_surveyed_again() {
    let network = with_a_site(7, 2_500_000).0;
    let right = harness::roster(&network, 0..7).note_on(NodeId(6)).unwrap().clone();
    let prefix = ipnet::Ipv4Net::new(right.prefix.addr(), 16).unwrap().trunc();
    let bare = harness::bare_roster(&network, 0..7);
    let mut venue = Venue::idle(
        network,
        edited(&bare, |_| (), vec![PrefixNote { prefix, last_link: None, ..right.clone() }]),
    );
    venue.start_all(|anchors| anchors);
    venue.run(seconds(120));
    assert!(venue.error_us(0, 6) < -2000);

    let saved = venue.nodes[0].take().unwrap().save();
    venue.set_roster(edited(&bare, |_| (), vec![right]));
    venue.start(0, Some(&saved));
    venue.run(seconds(60));
    assert!(venue.error_us(0, 6).abs() <= 250);
}

#[test]
fn a_restart_tries_again_what_a_lone_survey_could_not_prove() {
    let network = harness::network(Profile::CLEAN, 7, 1);
    let mut venue = Venue::idle(network.clone(), harness::bare_roster(&network, 0..7));
    venue.deaf[0] = true;
    venue.start_all(|anchors| anchors);
    venue.run(seconds(60));
    assert!(venue.fair_at[0].is_none());

    let saved = venue.node(0).save();
    venue.deaf[0] = false;
    venue.start(0, Some(&saved));
    assert!(venue.run_until(seconds(60), |venue| venue.all_fair()).is_some());
}

#[test]
fn a_sender_with_a_hop_more_in_its_own_link_finds_its_peers_anchors() {
    for (seed, extra_ms) in (1..=8).flat_map(|seed| [(seed, 1), (seed, 3)]) {
        let mut network = harness::network(Profile::CLEAN, 7, seed);
        let place = Place::Uplink(network.host(HostId(0)).router);
        network.apply(&Change::Route {
            place,
            detour: Detour { extra_ns: extra_ms * 1_000_000, extra_hop: true },
        });
        let venue = started(network, 7);
        let latest_us = (1..7).map(|to| venue.error_us(0, to)).min().unwrap();
        assert!(latest_us > -10_000, "seed {seed}, {extra_ms} ms: {latest_us} us");
    }
}

#[test]
fn a_member_whose_panel_saw_nothing_gets_its_anchor_once_its_routers_answer() {
    let (network, last) = with_a_site(41, 300_000);
    let town = std::iter::successors(Some(last), |&it| network.router(it).parent).skip(1).take(2);
    let town: Vec<_> = town.map(|router| (router, network.router(router).behaviour)).collect();
    let roster = harness::bare_roster(&network, 0..41);
    let mut venue = Venue::idle(network, roster);
    for &(router, behaviour) in &town {
        venue
            .network
            .apply(&Change::Behaviour { router, behaviour: Behaviour { silent: true, ..behaviour } });
    }
    venue.start_all(|anchors| anchors);
    venue.run(seconds(120));
    assert!(venue.node(0).verdict(NodeId(40)).late_because.is_some() && venue.error_us(0, 40) < -1000);

    for (router, behaviour) in town {
        venue.network.apply(&Change::Behaviour { router, behaviour });
    }
    venue.run(seconds(300));
    assert!((venue.error_us(0, 40) + last_link_us(&venue.network, 40)).abs() <= 200);
}

#[test]
fn a_member_that_moves_loses_its_anchor_at_once_and_gets_its_new_one() {
    let mut venue = started(with_a_site(41, 300_000).0, 40);
    let elsewhere = venue.network.host(HostId(40)).socket();
    let moved = |member: &mut Member| {
        member.address = if member.id == NodeId(1) { elsewhere } else { member.address }
    };
    venue.nodes[1] = None;
    venue.set_roster(edited(&venue.roster, moved, Vec::new()));
    assert_eq!(venue.node(0).one_way(NodeId(1)), None);
    venue.run(seconds(30));
    let credit_us = venue.node(0).one_way(NodeId(1)).unwrap().as_micros() as u64;
    assert!((credit_us + 300).abs_diff(venue.network.last_router_ns(HostId(0), HostId(40)) / 1000) <= 200);
}

#[test]
fn draining_an_anchor_that_is_known_costs_its_peers_nothing() {
    let (network, router) = with_a_site(40, 300_000);
    let mut venue = started(network, 40);
    let (anchor, behaviour) =
        (venue.network.router(router).parent.unwrap(), Behaviour { drained: true, ..Behaviour::default() });
    venue.network.apply(&Change::Behaviour { router: anchor, behaviour });
    // Panels review their members in this time.
    venue.run(seconds(2 * 3600 + 120));
    assert_credited_to_anchors(&venue);
}

#[test]
fn members_that_start_one_by_one_find_their_anchors() {
    let network = harness::network(Profile::CLEAN, 40, 1);
    let roster = harness::bare_roster(&network, 0..40);
    let mut venue = Venue::idle(network, roster);
    for node in 0..40 {
        venue.start(node, None);
        venue.run(Duration::from_millis(500));
    }
    venue.run_until(seconds(60), |venue| venue.all_fair()).unwrap();
    venue.run(seconds(10));
    assert_credited_to_anchors(&venue);
}

#[test]
fn a_node_finds_anchors_alone_when_its_panels_are_down() {
    let network = harness::network(Profile::CLEAN, 40, 1);
    let roster = harness::bare_roster(&network, 0..40);
    let mut venue = Venue::idle(network, roster);
    (0..3).for_each(|node| venue.start(node, None));
    venue.run_until(seconds(150), |venue| venue.all_fair()).unwrap();
    assert_credited_to_anchors(&venue);
}

#[test]
fn routes_to_an_anchor_are_followed_and_an_anchor_need_not_answer_ping() {
    let (mut network, router) = with_a_site(40, 300_000);
    let anchor = network.router(router).parent.unwrap();
    let behaviour = Behaviour { ignores_ping: true, ..Behaviour::default() };
    network.apply(&Change::Behaviour { router: anchor, behaviour });
    let mut venue = started(network, 40);
    assert_credited_to_anchors(&venue);
    let place = Place::Trunk(venue.network.city_of(HostId(0)), venue.network.city_of(HostId(39)));
    for detour in [Detour { extra_ns: 13_000_000, extra_hop: false }, Detour::default()] {
        venue.network.apply(&Change::Route { place, detour });
        venue.run(seconds(15));
        assert_credited_to_anchors(&venue);
        assert_eq!(venue.node(0).readiness(), Readiness::Fair);
    }
}

#[test]
fn nobody_is_credited_too_much_on_the_internet() {
    let mut venue = started(harness::network(Profile::INTERNET, 100, 2), 100);
    venue.run(seconds(120));
    let errors = venue.errors_us(|_| true);
    let [median, high] = [0.5, 0.998].map(|share| harness::quantile(&errors, share));
    assert!(median >= -500 && high <= 250, "{median} us, and {high} us");
}

#[test]
#[ignore = "any change to the probes changes which seeds show it"]
#[should_panic(expected = "open bug 163.3")]
fn an_open_venue_of_a_hundred_starts_within_five_minutes_on_any_seed() {
    for seed in [10, 1, 3, 4, 5, 6, 7, 8, 9, 11] {
        let mut venue = Venue::bare(harness::network(Profile::INTERNET, 100, seed), 100);
        let took = venue.run_until(seconds(300), |venue| venue.all_fair());
        assert!(took.is_some(), "open bug 163.3: seed {seed}");
    }
}

#[test]
fn the_last_few_that_a_venue_leaves_out_earn_nothing_and_are_told() {
    let network = with_a_site(40, 2_500_000).0;
    let all = harness::roster(&network, 0..40);
    let others = all.prefixes().iter().filter(|&note| Some(note) != all.note_on(NodeId(39))).cloned();
    let mut venue = Venue::idle(network, edited(&all, |_| (), others.collect()));
    venue.start_all(|anchors| anchors);
    venue.run_until(seconds(120), |venue| venue.all_fair()).unwrap();
    assert_eq!(venue.node(0).one_way(NodeId(39)), Some(Duration::ZERO));
    for node in [0, 39] {
        assert_eq!(venue.node(node).verdict(NodeId(39)).cause, Some(evencast_distance::Cause::NotPinned));
    }

    venue.set_roster(all);
    venue.run(seconds(40));
    assert!(venue.error_us(0, 39).abs() <= 200);
}

#[test]
fn a_peer_that_seems_next_door_and_answers_from_afar_is_told_that_it_is_hidden() {
    let mut network = harness::network(Profile::CLEAN, 7, 1);
    let far = network.add_host(network.host(HostId(0)).subnet, 30_000_000).unwrap();
    let mut venue = Venue::bare(network, 8);
    venue.run(seconds(90));
    assert_eq!(venue.node(0).verdict(NodeId(far.0 as u16)).cause, Some(evencast_distance::Cause::Hidden));
    assert_eq!(venue.node(0).readiness(), Readiness::Fair, "one member of eight may be lying");
}
