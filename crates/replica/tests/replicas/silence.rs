//! A replica has caught up when others say so, and never because they say nothing.

use evencast_replica::{Form, Note};

use crate::SECOND;
use crate::venue::Venue;

fn is_caught_up(venue: &Venue, node: usize) -> bool {
    venue.nodes[node].replica.as_ref().unwrap().is_caught_up()
}

fn stopped(members: u16, clerks: u16) -> Venue {
    let mut venue = Venue::new(members, clerks);
    venue.run(SECOND);
    venue.is_ticking = false;
    venue.run(SECOND);
    venue
}

#[test]
fn a_checkpoint_that_never_comes_leaves_it_behind() {
    let mut venue = Venue::new(4, 3);
    for node in 0..3 {
        venue.nodes[node].retention_bytes = 100_000;
        venue.start(node);
    }
    venue.nodes[3].replica = None;
    venue.run(30 * SECOND);
    venue.meddler = Box::new(|_, _, _, note| {
        Some(note).filter(|it| !matches!(Note::decode(it), Some(Note::Piece { form: Form::Start, .. })))
    });
    venue.start(3);
    venue.run(20 * SECOND);
    assert!(!is_caught_up(&venue, 3));
    venue.meddler = Box::new(|_, _, _, note| Some(note));
    venue.run(10 * SECOND);
    venue.assert_all_agree();
}

#[test]
fn with_no_session_it_has_not_caught_up() {
    let mut venue = stopped(2, 1);
    venue.start(0);
    venue.nodes[0].replica.as_mut().unwrap().set_peers(Vec::new());
    venue.run(10 * SECOND);
    assert!(!is_caught_up(&venue, 0));
}

#[test]
fn the_word_of_a_quorum_is_enough_while_other_members_are_silent_or_lie() {
    for lies in [false, true] {
        let mut venue = stopped(8, 4);
        venue.meddler = Box::new(move |_, from, _, note| match from {
            0..3 => Some(note),
            _ => lies.then(|| Note::TooOld { first: 9000 }.encode().into()),
        });
        venue.start(0);
        venue.run(if lies { 20 } else { 2 } * SECOND);
        assert!(is_caught_up(&venue, 0), "{lies}");
    }
}

/// 193.4. One member among 60 has the first blocks, and it is no clerk.
#[test]
fn a_replica_names_the_peers_that_may_have_more_until_it_has_asked_each() {
    let (mut venue, holder, new) = (Venue::new(60, 4), 58, 59);
    venue.nodes[new].replica = None;
    for node in 0..holder {
        venue.nodes[node].retention_bytes = 40_000;
        venue.start(node);
    }
    venue.run(4 * SECOND);
    venue.is_ticking = false;
    venue.meddler = Box::new(move |_, from, _, note| (from != holder).then_some(note));
    venue.start(new);
    venue.run(25 * SECOND);
    let state = |venue: &Venue| {
        let node = &venue.nodes[new];
        (node.replica.as_ref().unwrap().may_gain_from(), node.reader.entry(0).is_ok())
    };
    assert_eq!(state(&venue), (vec![evencast_types::NodeId(58)], false));
    assert!(venue.nodes[new].reader.awaited().is_empty());
    venue.meddler = Box::new(|_, _, _, note| Some(note));
    venue.run(18 * SECOND);
    assert_eq!(state(&venue), (vec![], true));
}
