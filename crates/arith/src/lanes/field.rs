//! Eight numbers modulo p = 2^255 - 19, side by side.

use std::arch::x86_64::*;

use crate::comb::Addend;
use crate::field::{MASK, Tight, carried, loose};

/// Every limb is below 2^52, which is all that the multiplier reads.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

/// A product, whose limbs are below 2^61, or a sum of a few. It is carried only when it is next multiplied.
#[derive(Clone, Copy)]
pub struct Wide([__m512i; 5]);

impl Field {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn splat(number: Tight) -> Self {
        Self(number.0.map(|limb| _mm512_set1_epi64(limb as i64)))
    }

    /// The three parts of each lane's entry. Its limbs are rows, which become columns four at a time.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn gather(entries: [&Addend; 8]) -> [Self; 3] {
        let (even, odd) =
            (_mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13), _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15));
        let mut parts = [Self([_mm512_setzero_si512(); 5]); 3];
        for quarter in 0..4 {
            // SAFETY: an entry is 16 words and so aligned. The last is padding, which is zero, and is dropped below.
            let load = |lane: usize| unsafe {
                _mm256_load_si256(std::ptr::from_ref(entries[lane]).cast::<__m256i>().add(quarter))
            };
            let row = |lane| _mm512_inserti64x4::<1>(_mm512_castsi256_si512(load(lane)), load(lane + 4));
            let (a, b, c, d) = (row(0), row(1), row(2), row(3));
            let low = [_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d)];
            let high = [_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d)];
            for (word, ([first, second], from)) in
                (4 * quarter..15).zip([(low, even), (high, even), (low, odd), (high, odd)])
            {
                parts[word / 5].0[word % 5] = _mm512_permutex2var_epi64(first, from, second);
            }
        }
        parts
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn lane(self, lane: usize) -> Tight {
        let from = _mm512_set1_epi64(lane as i64);
        let limb = |limbs| _mm_cvtsi128_si64(_mm512_castsi512_si128(_mm512_permutexvar_epi64(from, limbs)));
        carried(loose(self.0.map(|limbs| limb(limbs) as u64)))
    }

    /// The two, exchanged in the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn exchanged(mut self, mut other: Self, lanes: u8) -> (Self, Self) {
        for (a, b) in self.0.iter_mut().zip(&mut other.0) {
            (*a, *b) = (_mm512_mask_blend_epi64(lanes, *a, *b), _mm512_mask_blend_epi64(lanes, *b, *a));
        }
        (self, other)
    }

    /// Lane `i` gets lane `i ^ distance`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn swap(mut self, distance: usize) -> Self {
        let lanes = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7);
        let from = _mm512_xor_si512(lanes, _mm512_set1_epi64(distance as i64));
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(from, *limb);
        }
        self
    }

    #[inline]
    pub fn wide(self) -> Wide {
        Wide(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn times(self, other: Self) -> Wide {
        let mut sums = [_mm512_setzero_si512(); 10];
        for (i, a) in self.0.into_iter().enumerate() {
            for (j, b) in other.0.into_iter().enumerate() {
                sums[i + j + 1] = _mm512_madd52hi_epu64(sums[i + j + 1], a, b);
            }
        }
        // A high half starts at 2^52, so it counts twice in the next limb.
        for sum in &mut sums {
            *sum = _mm512_add_epi64(*sum, *sum);
        }
        for (i, a) in self.0.into_iter().enumerate() {
            for (j, b) in other.0.into_iter().enumerate() {
                sums[i + j] = _mm512_madd52lo_epu64(sums[i + j], a, b);
            }
        }
        // Each sum is below 2^56. 2^255 is 19, which is 1 + 2 + 16.
        let mut out = self.0;
        for (place, out) in out.iter_mut().enumerate() {
            let over = sums[place + 5];
            let eighteen = _mm512_add_epi64(_mm512_slli_epi64::<1>(over), _mm512_slli_epi64::<4>(over));
            *out = _mm512_add_epi64(_mm512_add_epi64(sums[place], over), eighteen);
        }
        Wide(out)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn squared(self) -> Wide {
        self.times(self)
    }
}

impl Wide {
    /// Its limbs are then below 2^51 + 2^18.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn carried(self) -> Field {
        let mut out = self.0;
        for (place, out) in out.iter_mut().enumerate() {
            let (low, carry) = (
                _mm512_and_si512(*out, _mm512_set1_epi64(MASK as i64)),
                _mm512_srli_epi64::<51>(self.0[(place + 4) % 5]),
            );
            *out = match place {
                0 => _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(low, carry),
            };
        }
        Field(out)
    }

    /// A limb has room for four products and one subtraction.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(mut self, other: Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, other);
        }
        self
    }

    /// `product` must be no sum. Each limb of 2^11 times p, which is added first, is then above its own.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn minus(mut self, product: Self) -> Self {
        for ((limb, other), of_p) in self.0.iter_mut().zip(product.0).zip([MASK - 18, MASK, MASK, MASK, MASK])
        {
            *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, _mm512_set1_epi64((of_p << 11) as i64)), other);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::field::{self, Limbs, times, to_bytes};

    /// The longest sum that a point's formulas have, and a difference of two products.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn sums([a, b, c]: [Limbs; 3]) -> [Tight; 2] {
        let [a, b, c] = Field::gather([&Addend::new([a, b, c]); 8]);
        let (ab, bc) = (a.times(b), b.times(c));
        [ab.plus(ab).plus(ab).plus(ab).minus(bc), c.wide().minus(ab)].map(|it| it.carried().lane(7))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn the_largest_limbs_agree_with_the_proven_arithmetic(numbers in prop::array::uniform3(prop::array::uniform5(
            prop_oneof![3 => Just(2 * MASK + 1), 1 => Just(0), 1 => 0..=2 * MASK + 1]
        ))) {
            let [a, b, c] = numbers.map(loose);
            let twice = |it| carried(field::plus(it, it));
            let expected =
                [field::minus(twice(twice(times(a, b))), times(b, c)), field::minus(carried(c), times(a, b))];
            if crate::lanes::is_usable() {
                // SAFETY: the processor has the features.
                prop_assert_eq!(unsafe { sums(numbers) }.map(to_bytes), expected.map(carried).map(to_bytes));
            }
        }
    }
}
