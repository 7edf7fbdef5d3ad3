//! Shamir's secret sharing of a body's key, byte by byte.

use rand::Rng;
use reed_solomon_erasure::galois_8::{div, mul};

fn times(value: u128, factor: u8) -> u128 {
    u128::from_le_bytes(value.to_le_bytes().map(|byte| mul(byte, factor)))
}

/// Any `needed` of the shares give `key`, and fewer tell nothing.
pub(crate) fn split(key: u128, needed: usize, total: usize, rng: &mut impl Rng) -> Vec<u128> {
    let coefficients: Vec<u128> = (1..needed).map(|_| rng.random()).chain([key]).collect();
    (1..=total as u8).map(|x| coefficients.iter().fold(0, |sum, next| times(sum, x) ^ next)).collect()
}

/// Each share comes with its place in what [`split`] returned. No two have the same.
pub(crate) fn join(shares: &[(u8, u128)]) -> u128 {
    let term = |&(place, share): &(u8, u128)| {
        let others = shares.iter().map(|(other, _)| other + 1).filter(|&x| x != place + 1);
        times(share, others.fold(1, |weight, x| mul(weight, div(x, x ^ (place + 1)))))
    };
    shares.iter().map(term).fold(0, |key, term| key ^ term)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    proptest! {
        #[test]
        fn enough_shares_give_the_key_and_one_fewer_do_not(key: u128, total in 3..=16usize, seed: u64) {
            let (needed, rng) = (total / 2 + 1, &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            let mut shares: Vec<_> = (0..).zip(split(key, needed, total, rng)).collect();
            shares.shuffle(rng);
            prop_assert_eq!(join(&shares[..needed]), key);
            prop_assert_ne!(join(&shares[..needed - 1]), key);
        }
    }
}
