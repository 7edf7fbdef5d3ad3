//! A flood that hides a member's last router, and no other.

use evencast_distance::Estimator;
use evencast_netmodel::{Behaviour, Change, HostId, Profile};
use evencast_types::NodeId;

use crate::harness::{self, Venue};
use crate::venues::seconds;

/// With no blind address, each sender must compare whole routes, which a flood anywhere on them prevents.
#[test]
#[should_panic(expected = "open bug 5.10")]
fn a_panel_hunts_for_the_blind_address_of_a_flooded_last_router() {
    let (mut network, victim) = (harness::network(Profile::CLEAN, 40, 1), HostId(5));
    let (router, gateway) = (network.host(victim).router, network.subnet_of(victim).gateway);
    network
        .apply(&Change::Behaviour { router, behaviour: Behaviour { drained: true, ..Behaviour::default() } });
    let sender = network.host_ids().find(|&it| network.city_of(it) != network.city_of(victim)).unwrap();
    let mut venue = Venue::bare(network, 40);
    venue.run(seconds(180));
    let verdict = venue.node(sender.index()).verdict(NodeId(victim.0 as u16));
    assert!(verdict.anchor.is_some(), "it was never surveyed");
    assert_eq!(verdict.gateway, Some(gateway), "open bug 5.10: {verdict:?}");
}
