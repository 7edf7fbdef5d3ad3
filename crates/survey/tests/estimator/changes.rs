//! Routes that change under a running venue, and queues that pretend to.

use std::time::Duration;

use evencast_distance::{Cause, Estimator, Readiness};
use evencast_estimator::Distances;
use evencast_netmodel::{Behaviour, Change, Detour, HostId, Network, Place, Profile, RouterId};
use evencast_survey::Defence;
use evencast_types::NodeId;

use crate::harness::{self, Venue};
use crate::venues::{assert_all_exact, assert_errors_within, seconds, started};

const MEMBERS: usize = 100;

fn network() -> Network {
    harness::network(Profile::CLEAN, MEMBERS, 1)
}

/// A member outside node 0's city, and its last router.
fn far_peer(network: &Network) -> (usize, RouterId) {
    let is_far = |&host: &HostId| network.city_of(host) != network.city_of(HostId(0));
    let peer = network.host_ids().find(is_far).unwrap();
    (peer.index(), network.host(peer).router)
}

fn places(network: &Network) -> [Place; 4] {
    let (peer, router) = far_peer(network);
    let trunk = Place::Trunk(network.city_of(HostId(0)), network.city_of(HostId(peer as u32)));
    let (metro, own) = (network.router(router).parent.unwrap(), network.host(HostId(0)).router);
    [trunk, Place::Uplink(metro), Place::Uplink(router), Place::Uplink(own)]
}

fn route(place: Place, extra_ms: u32, extra_hop: bool) -> Change {
    Change::Route { place, detour: Detour { extra_ns: extra_ms * 1_000_000, extra_hop } }
}

#[test]
fn routes_that_lengthen_and_shorten_again_are_followed() {
    let mut venue = started(network(), MEMBERS);
    let places = places(&venue.network);
    let with_hops = places.iter().map(|&place| (place, true));
    for (place, extra_hop) in with_hops.chain(places[..2].iter().map(|&place| (place, false))) {
        for change in [route(place, 13, extra_hop), route(place, 0, false)] {
            venue.network.apply(&change);
            venue.run(seconds(15));
            println!("after {change:?}");
            assert_errors_within(&venue, -300, 250);
        }
    }
}

#[test]
fn a_last_link_that_grows_earns_no_more_than_is_vouched_for_and_that_is_said() {
    let mut venue = started(network(), MEMBERS);
    let (peer, router) = far_peer(&venue.network);
    venue.network.apply(&route(Place::Uplink(router), 13, false));
    venue.run(seconds(30));
    assert!((venue.error_us(0, peer) + 13_000).abs() <= 250);
    assert_eq!(venue.node(0).verdict(NodeId(peer as u16)).cause, Some(Cause::LastLink));
    venue.network.apply(&route(Place::Uplink(router), 0, false));
    venue.run(seconds(15));
    assert_errors_within(&venue, -300, 250);
}

#[test]
fn a_queue_in_the_senders_own_uplink_is_not_taken_for_distance() {
    let mut venue = started(network(), MEMBERS);
    let router = venue.network.host(HostId(0)).router;
    venue.network.apply(&Change::Queue { router, up_ns: 0, down_ns: 8_000_000 });
    for _ in 0..60 {
        venue.run(seconds(1));
        for peer in 1..MEMBERS {
            assert!(
                venue.error_us(0, peer) <= 250,
                "{} us, {:?}",
                venue.error_us(0, peer),
                venue.node(0).verdict(NodeId(peer as u16))
            );
        }
    }
}

#[test]
fn idle_senders_learn_of_a_shorter_route_from_one_that_has_seen_it() {
    let mut network = harness::network(Profile::CLEAN, 600, 1);
    let far =
        network.host_ids().map(|it| network.city_of(it)).find(|&it| it != network.map().home()).unwrap();
    let trunk = Place::Trunk(network.map().home(), far);
    network.apply(&route(trunk, 13, false));
    let mut venue = started(network, 600);
    venue.network.apply(&route(trunk, 0, false));
    // Each probes an anchor only once in 18 s.
    venue.run(seconds(5));
    assert!(venue.errors_us(|_| true).last() < Some(&1000));
}

#[test]
fn a_route_that_was_long_from_the_start_shortens() {
    for place in places(&network()) {
        let mut network = network();
        network.apply(&route(place, 13, true));
        let mut venue = started(network, MEMBERS);
        venue.network.apply(&route(place, 0, false));
        venue.run(seconds(15));
        println!("after {place:?}");
        assert_all_exact(&venue);
    }
}

fn error_under_a_queue(without: Option<Defence>) -> i64 {
    let network = network();
    let ((peer, router), roster) = (far_peer(&network), harness::roster(&network, 0..MEMBERS));
    let mut venue = Venue::idle(network, roster);
    venue.start_all(|anchors| without.into_iter().fold(anchors, Distances::without));
    venue.run_until(seconds(60), |venue| venue.all_fair()).unwrap();
    // It creeps, and the trunk changes meanwhile, which might have let it in.
    for step in 1..=30 {
        venue.network.apply(&Change::Queue { router, up_ns: step * 100_000, down_ns: 0 });
        venue.network.apply(&route(places(&venue.network)[0], if step < 15 { 0 } else { 9 }, step >= 15));
        venue.run(seconds(2));
    }
    venue.error_us(0, peer)
}

#[test]
fn a_queue_in_the_last_link_pays_only_without_the_cap_on_it() {
    assert!(error_under_a_queue(None).abs() <= 150);
    assert!(error_under_a_queue(Some(Defence::LinkCap)) > 1000);
}

#[test]
fn flooded_routers_keep_their_peers_credit_and_a_dead_anchor_does_not() {
    let mut venue = started(network(), MEMBERS);
    let (peer, router) = far_peer(&venue.network);
    let anchor = venue.network.router(router).parent.unwrap();
    // Had the survey met so long a link, it would have looked like a slow anchor.
    venue.network.apply(&route(Place::Uplink(anchor), 1, false));
    venue.run(seconds(15));
    let drained = Behaviour { drained: true, ..Behaviour::default() };
    for router in [router, anchor] {
        venue.network.apply(&Change::Behaviour { router, behaviour: drained });
    }
    venue.run(seconds(90));
    assert_all_exact(&venue);

    let dead = Behaviour { silent: true, ignores_ping: true, ..drained };
    venue.network.apply(&Change::Behaviour { router: anchor, behaviour: dead });
    venue.run(seconds(90));
    assert!((-5000..-900).contains(&venue.error_us(0, peer)), "{}", venue.error_us(0, peer));
    assert!(venue.node(0).verdict(NodeId(peer as u16)).late_because.is_some());
}

#[test]
fn a_busy_sender_tells_its_traders_and_recovers_within_seconds() {
    for venue in [started(network(), MEMBERS), crate::venues::ready(Venue::bare(network(), MEMBERS))] {
        tells_and_recovers(venue);
    }
}

fn tells_and_recovers(mut venue: Venue) {
    let (peer, _) = far_peer(&venue.network);
    let steady_us = venue.error_us(0, peer).min(0);
    publish_until(&mut venue, seconds(10), Readiness::Surveying);
    for extra_ms in [13, 0] {
        venue.network.apply(&route(places(&venue.network)[0], extra_ms, false));
        let told = publish_until(&mut venue, seconds(1), Readiness::Degraded).expect("traders are told");
        publish_until(&mut venue, seconds(3) - told, Readiness::Fair).expect("it is fair again");
        assert!((venue.error_us(0, peer) - steady_us).abs() <= 250);
        publish_until(&mut venue, seconds(6), Readiness::Surveying);
    }
}

/// Node 0 publishes ten times a second, half the venue's flow, and its peers see when each copy arrives.
fn publish_until(venue: &mut Venue, limit: Duration, awaited: Readiness) -> Option<Duration> {
    venue.run_until(limit, |venue| {
        venue.input(0, |node, now| node.handle_demand(now));
        venue.input(0, |node, now| node.handle_arrival(now, NodeId(1), 1, 0));
        for receiver in 1..MEMBERS {
            let offset_ns = -venue.error_us(0, receiver) * 1000;
            venue.input(receiver, |node, now| node.handle_arrival(now, NodeId(0), 1, offset_ns));
        }
        venue.node(0).readiness() == awaited
    })
}

#[test]
fn peers_behind_the_senders_own_router_are_set_back_by_a_queue_in_its_uplink() {
    let mut network = network();
    let router = network.host(HostId(0)).router;
    let neighbour = (1..MEMBERS).find(|&it| network.host(HostId(it as u32)).router == router).unwrap();
    let peers = [far_peer(&network).0, neighbour].map(|it| NodeId(it as u16));
    network.apply(&Change::Queue { router, up_ns: 30_000_000, down_ns: 0 });
    let mut venue = started(network, MEMBERS);
    venue.run(seconds(10));
    // The other half of the queue is in the far peer's credit.
    let [far, near] = peers.map(|it| venue.node(0).margin(it).as_micros());
    assert!((14_600..=15_000).contains(&far) && near == 0, "{far} and {near} us");

    venue.network.apply(&Change::Queue { router, up_ns: 0, down_ns: 0 });
    venue.run(seconds(10));
    assert_eq!(venue.node(0).margin(peers[0]), Duration::ZERO);
}

#[test]
fn after_the_senders_own_uplink_has_grown_its_peers_read_together_and_a_fall_still_counts() {
    for (members, seed) in [(6, 1), (6, 2), (20, 3), (MEMBERS, 1)] {
        let mut network = harness::network(Profile::CLEAN, members, seed);
        let [trunk, _, last_link, own] = places(&network);
        let later = [route(trunk, 0, false), route(last_link, 5, true), route(last_link, 0, false)];
        network.apply(&route(trunk, 10, false));

        let mut venue = started(network, members);
        let router = venue.network.host(HostId(0)).router;
        for change in [route(own, 10, false)].iter().chain(&later) {
            venue.network.apply(change);
            venue.run(seconds(30));
            let outside = (1..members).filter(|&it| venue.network.host(HostId(it as u32)).router != router);
            let errors: Vec<_> = outside.map(|peer| venue.error_us(0, peer)).collect();
            let spread = errors.iter().max().unwrap() - errors.iter().min().unwrap();
            assert!(spread <= 500, "{members} members, after {change:?}: {errors:?}");
        }
    }
}
