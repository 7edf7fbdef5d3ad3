//! The erasure code: Reed-Solomon over GF(256), by a Cauchy matrix.
//!
//! Each factor follows from two indices. So no code has to be set up, a longer one begins with every shorter one,
//! and decoding solves only for the parts that are missing.

use reed_solomon_erasure::galois_8::{div, mul, mul_slice_xor};

/// What part `part` is multiplied by in shard `index`, which is past the parts.
fn factor(index: usize, part: usize) -> u8 {
    div(1, (index ^ part) as u8)
}

fn add_product(sum: &mut [u8], factor: u8, input: &[u8]) {
    let done = evencast_arith::add_products(|byte| mul(factor, byte), input, sum);
    if done < input.len() {
        mul_slice_xor(factor, &input[done..], &mut sum[done..]);
    }
}

/// Adds shards to `shards`, which are a batch's parts and all of one length, until there are `total`.
pub(super) fn extend(shards: &mut Vec<Vec<u8>>, total: usize) {
    let parts = shards.len();
    for index in parts..total {
        let mut sum = vec![0; shards[0].len()];
        (0..parts).for_each(|part| add_product(&mut sum, factor(index, part), &shards[part]));
        shards.push(sum);
    }
}

/// The batch's parts in order, from as many shards, each with an index of its own.
pub(super) fn recover(shards: Vec<(usize, Vec<u8>)>) -> Vec<Vec<u8>> {
    let count = shards.len();
    let (mut parts, sums): (Vec<_>, Vec<_>) = shards.into_iter().partition(|(index, _)| *index < count);
    let missing: Vec<_> = (0..count).filter(|part| parts.iter().all(|(index, _)| index != part)).collect();
    // An equation is a sum of missing parts, followed by their factors.
    let equation = |(index, mut sum): (usize, Vec<u8>)| {
        parts.iter().for_each(|(part, bytes)| add_product(&mut sum, factor(index, *part), bytes));
        sum.extend(missing.iter().map(|&part| factor(index, part)));
        sum
    };
    let mut equations: Vec<_> = sums.into_iter().map(equation).collect();
    let length = equations.first().map_or(0, |equation| equation.len() - missing.len());
    // Every square part of a Cauchy matrix has an inverse, so no pivot is zero.
    for unknown in 0..missing.len() {
        let (unscaled, column) = (std::mem::take(&mut equations[unknown]), length + unknown);
        let mut pivot = vec![0; unscaled.len()];
        add_product(&mut pivot, div(1, unscaled[column]), &unscaled);
        for other in equations.iter_mut().filter(|other| !other.is_empty()) {
            let factor = other[column];
            add_product(other, factor, &pivot);
        }
        equations[unknown] = pivot;
    }
    equations.iter_mut().for_each(|solved| solved.truncate(length));
    parts.extend(missing.into_iter().zip(equations));
    parts.sort_unstable_by_key(|(index, _)| *index);
    parts.into_iter().map(|(_, bytes)| bytes).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_product_is_the_librarys() {
        for (factor, length) in (0..=255).zip(256..) {
            let input: Vec<_> = (0..length).map(|byte: usize| byte as u8).collect();
            let [mut ours, mut theirs] = [(); 2].map(|()| vec![factor; length]);
            add_product(&mut ours, factor, &input);
            mul_slice_xor(factor, &input, &mut theirs);
            assert_eq!(ours, theirs);
        }
    }
}
