//! 181.8 and 181.9. What one false member can make a replica spend.

mod liar;
#[allow(dead_code)]
#[path = "../replicas/venue.rs"]
mod venue;

use evencast_replica::{Form, Intake, Note};
use evencast_tape::encode;
use evencast_types::NodeId;
use liar::{LIES, Lie, Move, Truth, Victim};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn plain(lie: Lie, count: usize, is_signed: bool) -> Move<'static> {
    Move { lie, count, is_signed, floods: false, is_endless: false, noise: &[] }
}

#[test]
fn each_lie_is_heard_out_costs_little_and_is_shunned() {
    let truth = Truth::default();
    for (lie, is_signed) in LIES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for count in [5000, 200_000] {
            let mut victim = Victim::new(&truth);
            let count = if matches!(lie, Lie::BlankBlocks | Lie::Batches) { count / 10 } else { count };
            let (sent, _) = victim.suffer(plain(lie, count, is_signed));
            assert!(
                sent >= count || matches!(lie, Lie::Batches),
                "{lie:?}: only {sent} bytes were asked for"
            );
            // A checkpoint is no entry, and a brief that is not decoded cannot be held against the true one.
            let is_unjudged = matches!(lie, Lie::Writers)
                || is_signed && (count == 200_000 || matches!(lie, Lie::Openings));
            assert!(!victim.recover() || is_unjudged, "{lie:?}, {count}, {is_signed}: it is not shunned");
        }
    }
}

#[test]
fn nothing_is_taken_that_was_not_asked_for() {
    let truth = Truth::default();
    let flood = Move { floods: true, is_endless: true, ..plain(Lie::Changes, 2_000_000, false) };
    let (sent, heap) = Victim::new(&truth).suffer(flood);
    assert!(sent > 10_000_000 && heap < 1 << 20, "{sent} bytes took {heap}");
}

#[test]
fn a_long_entry_ends_where_its_certificate_or_its_batches_fail() {
    let truth = Truth::default();
    for step in [plain(Lie::Changes, 8_000_000, true), plain(Lie::Batches, 600_000, true)] {
        let (sent, _) = Victim::new(&truth).suffer(step);
        assert!((1..1 << 20).contains(&sent), "{step:?}: {sent} bytes were asked for");
    }
}

/// 207.4.
#[test]
fn a_checkpoint_with_more_firms_than_there_can_be_members_is_not_decoded() {
    let (sent, heap) = Victim::new(&Truth::default()).suffer(plain(Lie::Writers, 32_640, true));
    assert!(sent > 300_000 && heap < 2 << 20, "{sent} bytes took {heap}");
}

#[test]
fn random_lies_cost_little() {
    let truth = Truth::default();
    for seed in 0..24 {
        liar::play(&truth, &ChaCha8Rng::seed_from_u64(seed).random::<[u8; 120]>());
    }
}

/// 207.1. A block with millions of changes of writers takes five bytes for each, and 170 in memory.
#[test]
fn an_archive_decodes_no_false_entry_and_holds_little_of_an_endless_one() {
    let mut venue = venue::Venue::new(3, 2);
    (venue.orders_per_block, venue.order_bytes) = (9000, 4000);
    venue.run(10 * venue::STEP);
    let (entry, stored) = venue.nodes[0].reader.stored_entry(0).unwrap();
    let take = |pieces: &mut dyn Iterator<Item = &[u8]>| {
        let mut intake = Intake::new(0);
        for piece in pieces {
            intake.push(piece, &venue.roster)?;
        }
        intake.finish().check(&venue.roster)
    };
    assert!(stored.len() > 32 << 20 && take(&mut stored.chunks(1 << 16)) == Ok(entry.clone()));
    let changes = [encode(&2_000_000usize), [0, 1, b'a', 0, 0].repeat(2_000_000)].concat();
    let blocks = [&[1][..], &[0; 72], &changes, &encode(&entry.certified.certificate)].concat();
    let lie = [&[0; 4][..], &(blocks.len() as u32).to_le_bytes(), &blocks].concat();
    let heap = |pieces: &mut dyn Iterator<Item = &[u8]>| {
        allocation_counter::measure(|| assert!(take(pieces).is_err())).bytes_max
    };
    assert!(heap(&mut lie.chunks(1 << 16)) < 3 * lie.len() as u64);
    assert!(heap(&mut std::iter::repeat(&[0; 1 << 16][..])) < 100 << 20);
}

/// 186.2. Each read of the whole entry allocates it.
#[test]
fn requests_for_the_start_of_a_long_entry_cost_little_more_than_they_are_sent() {
    let mut venue = venue::Venue::new(3, 2);
    (venue.orders_per_block, venue.order_bytes) = (2000, 4000);
    venue.run(10 * venue::STEP);
    let (began, replica) = (venue.now(), venue.nodes[0].replica.as_mut().unwrap());
    let mut answers = 0;
    let heap = allocation_counter::measure(|| {
        for turn in 0..200 {
            let ask = Note::Ask { number: 0, offset: 0, form: Form::Whole, follow: false };
            replica.handle_note(began + turn * venue::STEP, NodeId(2), ask);
            answers += usize::from(!replica.take_notes().is_empty());
        }
    });
    assert!(answers > 50 && heap.bytes_total < 150_000_000, "{answers} answers took {}", heap.bytes_total);
}
