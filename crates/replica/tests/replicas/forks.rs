//! Blocks with batches of which the members' streams have another version.

use evencast_types::NodeId;

use crate::SECOND;
use crate::venue::Venue;

const CLERKS: usize = 2;
const BATCHES: usize = 500;

/// A busy tape, on which so many members fork in each of four blocks. Gives the most bytes that a member is sent.
fn play(forkers: u16, are_accused: bool) -> usize {
    let members = 4 + 4 * forkers;
    let mut venue = Venue::new(members, CLERKS as u16);
    venue.run(SECOND);
    let all = Vec::from_iter((4..members).map(NodeId));
    for node in &mut venue.nodes {
        node.received_bytes = 0;
        node.replica.as_mut().unwrap().set_accused(if are_accused { &all } else { &[] });
    }
    venue.orders_per_block = BATCHES;
    for wave in all.chunks(forkers.into()) {
        venue.forkers = wave.to_vec();
        venue.run(SECOND / 20);
    }
    venue.assert_all_agree();
    venue.nodes[CLERKS..].iter().map(|it| it.received_bytes).max().unwrap()
}

#[test]
fn the_forks_of_accused_members_cost_the_others_less_than_one_whole_block() {
    let bytes = play(3, true);
    assert!(bytes < BATCHES * 200, "{bytes}");
}

#[test]
#[should_panic(expected = "open bug 202.2")]
fn so_do_forks_that_nobody_has_yet_seen() {
    let bytes = play(1, false);
    assert!(bytes < BATCHES * 200, "open bug 202.2: {bytes}");
}

#[test]
fn accused_members_cannot_make_a_brief_too_long_to_read() {
    let mut venue = Venue::new(3, CLERKS as u16);
    venue.run(SECOND);
    for node in &mut venue.nodes {
        node.received_bytes = 0;
        node.replica.as_mut().unwrap().set_accused(&[venue.publisher]);
    }
    (venue.orders_per_block, venue.order_bytes) = (5000, 1000);
    venue.run(SECOND / 20);
    venue.assert_all_agree();
    assert!(venue.nodes[CLERKS].received_bytes < 100_000);
}
