//! How long a member that has leapt waits for the blocks in between, and for whom.

use evencast_replica::{Form, Note, ReadError};
use evencast_types::Instant;

use crate::SECOND;
use crate::venue::{STEP, Venue};

/// Node 4 has been away for 1,100 blocks. Its nearest peer is node 3, which is no clerk.
fn returning() -> Venue {
    let mut venue = Venue::new(5, 3);
    venue.run(SECOND);
    venue.nodes[4].replica = None;
    venue.run(55 * SECOND);
    (venue.is_ticking, venue.nodes[4].has_stream) = (false, false);
    venue.start(4);
    venue
}

fn run_until_it_leaps(venue: &mut Venue) {
    assert!((0..2000).any(|_| {
        venue.run(STEP);
        !venue.nodes[4].reader.awaited().is_empty()
    }));
}

/// 181.11. While it is paused, its word on being in touch is as old as the pause.
#[test]
fn time_out_of_touch_does_not_count_against_the_blocks_that_it_awaits() {
    for is_paused in [false, true] {
        let mut venue = returning();
        run_until_it_leaps(&mut venue);
        venue.meddler = Box::new(|_, from, to, note| (from != 4 && to != 4).then_some(note));
        venue.nodes[4].in_touch = if is_paused { Instant::ZERO } else { venue.now() }..venue.now();
        venue.run(120 * SECOND);
        let waits = |venue: &Venue| matches!(venue.nodes[4].reader.entry(500), Err(ReadError::NotYet));
        assert!(waits(&venue));
        // The venue then hears it, but no peer answers for the tape.
        venue.nodes[4].in_touch = venue.now()..Instant::NEVER;
        venue.run(85 * SECOND);
        assert!(waits(&venue));
        venue.run(15 * SECOND);
        assert!(matches!(venue.nodes[4].reader.entry(500), Err(ReadError::TooOld { .. })));
    }
}

/// 181.12. It gives one byte of a long entry for each request, or one true entry.
#[test]
fn a_near_peer_that_drips_loses_its_turn() {
    for is_true in [false, true] {
        let (mut venue, mut asked, mut due_at) = (returning(), (0, 0), Instant::ZERO);
        run_until_it_leaps(&mut venue);
        venue.meddler = Box::new(move |now, from, to, note| match (from, to, Note::decode(&note)?) {
            (4, 3, Note::Ask { number, offset, form: Form::Whole, .. }) if offset < u32::MAX => {
                asked = (number, offset);
                Some(note)
            }
            (3, 4, Note::Piece { first, offset, total, .. }) if is_true => {
                let is_given = first == asked.0 && now >= due_at;
                due_at = if is_given && total - offset <= 1180 { now + SECOND / 2 } else { due_at };
                is_given.then_some(note)
            }
            (3, 4, Note::Piece { .. } | Note::End { .. }) if !is_true => {
                let (first, offset) = asked;
                let piece = Note::Piece {
                    first,
                    next: first + 1,
                    form: Form::Whole,
                    total: 1 << 20,
                    offset,
                    bytes: &[0],
                };
                Some(piece.encode().into())
            }
            _ => Some(note),
        });
        venue.run(8 * SECOND);
        assert!(
            venue.nodes[4].reader.awaited().is_empty(),
            "{is_true}: {:?}",
            venue.nodes[4].reader.awaited()
        );
        venue.assert_all_whole();
    }
}

#[test]
fn sources_that_are_all_slow_get_longer_turns() {
    let mut venue = Venue::new(3, 2);
    (venue.nodes[2].replica, venue.nodes[2].has_stream, venue.orders_per_block) = (None, false, 1000);
    venue.run(SECOND / 20);
    venue.orders_per_block = 0;
    venue.run(55 * SECOND);
    // About 70 KB a second reach it, and block 0 has 400 KB.
    let mut free_at = Instant::ZERO;
    venue.meddler = Box::new(move |now, _, to, note| {
        let Some(Note::Piece { first: 0, form: Form::Whole, .. }) = Note::decode(&note).filter(|_| to == 2)
        else {
            return Some(note);
        };
        (free_at < now + SECOND / 20).then(|| (free_at = free_at.max(now) + SECOND / 60, note).1)
    });
    venue.is_ticking = false;
    venue.start(2);
    venue.run(5 * SECOND);
    assert!(venue.nodes[2].reader.awaited().contains(&0));
    venue.run(60 * SECOND);
    assert!(venue.nodes[2].reader.entry(0).is_ok());
}
