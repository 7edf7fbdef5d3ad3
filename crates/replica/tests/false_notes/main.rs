//! 181.8 and 181.9. What one false member can make a replica spend.

mod liar;
#[allow(dead_code)]
#[path = "../replicas/venue.rs"]
mod venue;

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
