//! A block that one clerk has signed is shown only once two disks have it.

use evencast_types::NodeId;

use crate::SECOND;
use crate::venue::{STEP, Venue};

fn forget_sessions(venue: &mut Venue) {
    venue.nodes[0].replica.as_mut().unwrap().set_peers(Vec::new());
}

#[test]
fn it_waits_for_a_member_that_it_has_met_though_that_one_never_caught_up() {
    let mut venue = Venue::new(2, 1);
    venue.nodes[1].replica = None;
    venue.run(SECOND);
    forget_sessions(&mut venue);
    venue.run(SECOND);
    assert_eq!(venue.nodes[0].reader.shown_end(), 0);
    (0..2).for_each(|node| venue.start(node));
    venue.assert_all_agree();
}

#[test]
fn with_no_session_it_waits_only_for_a_member_that_the_tape_shows_to_have_run() {
    for (publisher, shown) in [(0, 20), (1, 0)] {
        let mut venue = Venue::new(2, 1);
        (venue.publisher, venue.nodes[1].replica) = (NodeId(publisher), None);
        forget_sessions(&mut venue);
        venue.run(SECOND);
        assert_eq!(venue.nodes[0].reader.shown_end(), shown);
    }
}

#[test]
fn nobody_shows_a_block_until_the_second_copy_is_synced() {
    let mut venue = Venue::new(2, 1);
    venue.nodes[1].syncs = false;
    venue.run(SECOND);
    assert!(venue.behind(1) < 3 && venue.nodes.iter().all(|it| it.reader.shown_end() == 0));
    venue.nodes[1].syncs = true;
    venue.assert_all_agree();
}

#[test]
fn a_member_that_leaps_over_withheld_blocks_is_no_second_copy_of_them() {
    let mut venue = Venue::new(2, 1);
    venue.run(SECOND);
    venue.nodes[1].replica = None;
    venue.run(150 * SECOND);
    venue.nodes[1].has_stream = false;
    venue.start(1);
    let mut has_leapt = false;
    for _ in 0..4000 {
        venue.run(STEP);
        let awaited = venue.nodes[1].reader.awaited();
        assert!(awaited.is_empty() || venue.nodes.iter().all(|it| it.reader.shown_end() <= awaited.start));
        has_leapt |= !awaited.is_empty();
    }
    assert!(has_leapt);
    venue.assert_all_agree();
}

#[test]
fn a_member_far_behind_takes_no_word_for_blocks_that_only_the_clerk_has() {
    let mut venue = Venue::new(2, 1);
    (venue.nodes[1].replica, venue.nodes[1].has_stream, venue.orders_per_block) = (None, false, 40);
    venue.run(20 * SECOND);
    venue.start(1);
    while venue.behind(1) > 3 {
        venue.run(STEP);
        assert!(venue.nodes[1].replica.as_mut().unwrap().take_foresight().is_none());
    }
}
