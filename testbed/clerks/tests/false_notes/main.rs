//! The quick form of the fuzz target `clerk`. It is a program of its own, since it counts allocations.

mod liar;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn no_kind_of_false_note_costs_much_at_its_largest() {
    for kind in 0..liar::KINDS {
        let cost = liar::play(&[&[kind, 255, 255, 1, 63][..], &[1; 63]].concat());
        println!("kind {kind}: {cost:?}");
        cost.assert_bounded(1);
    }
}

#[test]
fn nor_do_random_ones() {
    for seed in 0..4 {
        let mut input = [0; 400];
        ChaCha8Rng::seed_from_u64(seed).fill(&mut input[..]);
        liar::play(&input).assert_bounded(1);
    }
}
