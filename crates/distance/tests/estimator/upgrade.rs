//! Estimates that release 0.1.0 saved.

use evencast_distance::{Anchors, Estimator};
use evencast_netmodel::{HostId, Profile};
use evencast_types::{Instant, NodeId};

use crate::harness::{self, Venue};
use crate::venues::{edited, seconds};

/// Written by that release as node 0 of the venue below, ten seconds after all were fair. It had anchored
/// every peer at its last router.
const SAVED: &[u8] = include_bytes!("../fixtures/estimates-0.1.0");
/// They share the one subnet that was pinned.
const PINNED: [u16; 2] = [2, 6];

fn venue() -> Venue {
    let network = harness::network(Profile::CLEAN, 7, 1);
    let vouching = harness::roster(&network, 0..7);
    let note = vouching.note_on(NodeId(PINNED[0])).unwrap().clone();
    Venue::idle(network, edited(&vouching, |_| (), vec![note]))
}

fn is_at_last_router(node: &Anchors, peer: u16) -> bool {
    node.verdict(NodeId(peer)).evidence.contains("the last router's own address")
}

/// The peers whose last routers node 0 knows before it has sent a probe.
fn kept(venue: &Venue, saved: &[u8]) -> Vec<u16> {
    let node = Anchors::new(NodeId(0), venue.roster.clone(), [1; 32], Some(saved), Instant::from_nanos(0));
    (1..7).filter(|&peer| is_at_last_router(&node, peer)).collect()
}

#[test]
fn only_the_findings_for_pinned_members_are_kept() {
    let mut venue = venue();
    assert_eq!(SAVED[0], 2);
    assert_eq!(kept(&venue, SAVED), PINNED);
    // The others are in the file too.
    venue.set_roster(harness::roster(&venue.network, 0..7));
    assert_eq!(kept(&venue, SAVED), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn the_other_members_get_their_gates_and_the_next_save_keeps_both() {
    let mut venue = venue();
    venue.start(0, Some(SAVED));
    (1..7).for_each(|node| venue.start(node, None));
    venue.run_until(seconds(60), |venue| venue.all_fair()).unwrap();
    let assert_credited = |venue: &Venue| {
        for peer in 1..7 {
            let is_pinned = PINNED.contains(&peer);
            let router = venue.network.router(venue.network.host(HostId(peer.into())).router);
            let uncredited_us = if is_pinned { 0 } else { i64::from(router.uplink_ns) / 1000 };
            assert_eq!(is_at_last_router(venue.node(0), peer), is_pinned, "{peer}");
            assert!((venue.error_us(0, peer.into()) + uncredited_us).abs() <= 200, "{peer}");
        }
    };
    assert_credited(&venue);

    let saved = venue.node(0).save();
    assert_eq!(saved[0], 3);
    venue.start(0, Some(&saved));
    venue.run_until(seconds(5), |venue| venue.all_fair()).unwrap();
    assert_credited(&venue);
}
