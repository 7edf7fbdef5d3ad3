//! What the sums need of a set of vector instructions.

use crate::comb::Addend;
use crate::field::Tight;

/// Several numbers modulo p = 2^255 - 19, side by side, whose limbs are small enough to be multiplied.
///
/// # Safety
/// Each unsafe method needs a processor on which [`Self::is_usable`] holds, and nothing else.
pub trait Field: Copy {
    const LANES: usize;
    /// A product, or a sum of a few. It is carried only when it is next multiplied. A limb has room for four products
    /// and one subtraction.
    type Wide: Copy;

    fn is_usable() -> bool;
    unsafe fn splat(number: Tight) -> Self;
    /// The three parts of each lane's entry.
    unsafe fn gather(entries: &[&Addend]) -> [Self; 3];
    unsafe fn lane(&self, lane: usize) -> Tight;
    /// The two, exchanged in the lanes whose bit is set.
    unsafe fn exchanged(self, other: Self, lanes: u8) -> (Self, Self);
    /// Lane `i` gets lane `i ^ distance`.
    unsafe fn swap(self, distance: usize) -> Self;
    fn wide(self) -> Self::Wide;
    unsafe fn times(&self, other: &Self) -> Self::Wide;
    unsafe fn squared(&self) -> Self::Wide;
    unsafe fn carried(wide: Self::Wide) -> Self;
    unsafe fn plus(a: Self::Wide, b: Self::Wide) -> Self::Wide;
    /// `product` must be no sum. A multiple of p whose limbs are above its own is added first.
    unsafe fn minus(a: Self::Wide, product: Self::Wide) -> Self::Wide;
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::field::{Limbs, MASK, carried, loose, minus, plus, squared, times, to_bytes};
    use crate::lanes::{Avx2, Ifma};

    /// The longest sum that a point's formulas have, and a small number less a square.
    fn sums<F: Field>(numbers: [Limbs; 3]) -> Option<[[u8; 32]; 2]> {
        // SAFETY: the processor has the features.
        F::is_usable().then(|| unsafe {
            let [a, b, c] = F::gather(&[&Addend::new(numbers); 8]);
            let twice = F::plus(a.times(&b), a.times(&b));
            [F::minus(F::plus(twice, twice), b.times(&c)), F::minus(c.wide(), a.squared())]
                .map(|it| to_bytes(F::carried(it).lane(F::LANES - 1)))
        })
    }

    /// Twice what a table's can be.
    const MOST: u64 = 2 * MASK + 1;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn the_largest_limbs_agree_with_the_proven_arithmetic(numbers in prop::array::uniform3(prop::array::uniform5(
            prop_oneof![3 => Just(MOST), 1 => Just(0), 1 => 0..=MOST]
        ))) {
            let [a, b, c] = numbers.map(loose);
            let twice = |it| carried(plus(it, it));
            let expected = [minus(twice(twice(times(a, b))), times(b, c)), minus(carried(c), squared(a))];
            for ours in [sums::<Ifma>(numbers), sums::<Avx2>(numbers)].into_iter().flatten() {
                prop_assert_eq!(ours, expected.map(carried).map(to_bytes));
            }
        }
    }
}
