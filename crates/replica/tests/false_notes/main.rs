//! 181.8 and 181.9. What one false member can make a replica spend.

mod liar;
#[allow(dead_code)]
#[path = "../replicas/venue.rs"]
mod venue;

use evencast_replica::{Form, Note};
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

#[test]
fn random_lies_cost_little() {
    let truth = Truth::default();
    for seed in 0..24 {
        liar::play(&truth, &ChaCha8Rng::seed_from_u64(seed).random::<[u8; 120]>());
    }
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
