//! A running node says `fair` and `on time` only of peers that it serves so.

use evencast_distance::{Cause, Estimator, Readiness};
use evencast_netmodel::{Change, HostId, Profile};
use evencast_types::NodeId;

use crate::harness::{self, Venue};
use crate::venues::{ready, seconds, started};

#[test]
fn a_node_is_not_fair_while_a_third_of_its_peers_wait_for_a_credit() {
    let mut venue = ready(Venue::cold(harness::network(Profile::CLEAN, 4, 1), 3));
    venue.run(seconds(10));
    venue.set_roster(harness::roster(&venue.network, 0..4));
    venue.start(3, None);
    assert_eq!(venue.node(0).one_way(NodeId(3)), None);
    let is_fair = |venue: &mut Venue| venue.node(0).readiness() == Readiness::Fair;
    venue.run_until(seconds(120), is_fair).expect("the joiner is timed");
    assert!(venue.node(0).one_way(NodeId(3)).is_some());
}

#[test]
fn a_node_whose_firewall_begins_to_drop_icmp_refuses_orders_until_that_ends() {
    let mut venue = started(harness::network(Profile::CLEAN, 7, 1), 7);
    venue.deaf[0] = true;
    venue.run(seconds(40));
    assert_eq!(venue.node(0).readiness(), Readiness::Surveying);
    venue.deaf[0] = false;
    venue.run(seconds(40));
    assert_eq!(venue.node(0).readiness(), Readiness::Fair);
}

#[test]
fn a_neighbour_that_is_set_back_by_the_uplink_is_told_so() {
    let mut network = harness::network(Profile::CLEAN, 100, 1);
    let router = network.host(HostId(0)).router;
    let neighbour = (1..100).find(|&it| network.host(HostId(it)).router == router).unwrap();
    let cause = |venue: &Venue| venue.node(0).verdict(NodeId(neighbour as u16)).cause;
    network.apply(&Change::Queue { router, up_ns: 30_000_000, down_ns: 0 });
    let mut venue = started(network, 100);
    venue.run(seconds(10));
    assert_eq!(cause(&venue), Some(Cause::Uplink));

    venue.network.apply(&Change::Queue { router, up_ns: 0, down_ns: 0 });
    venue.run(seconds(10));
    assert_eq!(cause(&venue), None);
}
