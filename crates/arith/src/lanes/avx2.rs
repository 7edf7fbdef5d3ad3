//! Four lanes of AVX2, in ten limbs of 26 and 25 bits by turns.

use std::arch::x86_64::*;

use super::field::Field;
use crate::comb::Addend;
use crate::field::{Tight, carried, loose};

type Limbs = [__m256i; 10];

/// Every limb is about as long as it should be, and no longer than 26 bits and a little.
#[derive(Clone, Copy)]
pub struct Avx2(Limbs);

const LOW_26: i64 = (1 << 26) - 1;
const LOW_25: i64 = (1 << 25) - 1;

/// Runs `$body` for each of these, with no loop left for the compiler to keep.
macro_rules! unrolled {
    ($name:ident in [$($value:literal),*] $body:block) => {$({ let $name: usize = $value; $body })*};
    ($name:ident $body:block) => { unrolled!($name in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] $body) };
}

impl Field for Avx2 {
    const LANES: usize = 4;
    /// A product's limbs are below 2^61.
    type Wide = Limbs;

    fn is_usable() -> bool {
        is_x86_feature_detected!("avx2")
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn splat(number: Tight) -> Self {
        Self(std::array::from_fn(|at| {
            let limb = number.0[at / 2] as i64;
            _mm256_set1_epi64x(if at % 2 == 0 { limb & LOW_26 } else { limb >> 26 })
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn gather(entries: &[&Addend]) -> [Self; 3] {
        let mut parts = [Self([_mm256_setzero_si256(); 10]); 3];
        unrolled!(pair in [0, 1, 2, 3, 4, 5, 6, 7] {
            let words = |lane: usize| std::ptr::from_ref(entries[lane]).cast::<__m128i>().wrapping_add(pair);
            // SAFETY: an entry is 16 words, or eight pairs.
            let (even, odd) = unsafe { (_mm256_loadu2_m128i(words(2), words(0)), _mm256_loadu2_m128i(words(3), words(1))) };
            for (word, limb) in (2 * pair..15).zip([_mm256_unpacklo_epi64(even, odd), _mm256_unpackhi_epi64(even, odd)]) {
                let (part, at) = (&mut parts[word / 5].0, 2 * (word % 5));
                (part[at], part[at + 1]) = (_mm256_and_si256(limb, _mm256_set1_epi64x(LOW_26)), _mm256_srli_epi64::<26>(limb));
            }
        });
        parts
    }

    #[target_feature(enable = "avx2")]
    unsafe fn lane(&self, lane: usize) -> Tight {
        // SAFETY: a vector is four words, and any bits make a word.
        let limb = |at: usize| unsafe { std::mem::transmute::<__m256i, [u64; 4]>(self.0[at])[lane] };
        carried(loose(std::array::from_fn(|at| limb(2 * at) + (limb(2 * at + 1) << 26))))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn exchanged(mut self, mut other: Self, lanes: u8) -> (Self, Self) {
        let bits = _mm256_setr_epi64x(1, 2, 4, 8);
        let mask = _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(lanes.into()), bits), bits);
        for (a, b) in self.0.iter_mut().zip(&mut other.0) {
            let change = _mm256_and_si256(_mm256_xor_si256(*a, *b), mask);
            (*a, *b) = (_mm256_xor_si256(*a, change), _mm256_xor_si256(*b, change));
        }
        (self, other)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn swap(mut self, distance: usize) -> Self {
        let halves = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
        let from = _mm256_xor_si256(halves, _mm256_set1_epi32(2 * distance as i32));
        for limb in &mut self.0 {
            *limb = _mm256_permutevar8x32_epi32(*limb, from);
        }
        self
    }

    fn wide(self) -> Limbs {
        self.0
    }

    // Ten limbs and ten sums outnumber the registers, so a call costs nothing, and keeps the loop in the cache.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn times(&self, other: &Self) -> Limbs {
        let (mut sums, mut over) = ([_mm256_setzero_si256(); 10], other.0);
        // 2^255 is 19.
        for limb in &mut over {
            *limb = _mm256_mul_epu32(*limb, _mm256_set1_epi64x(19));
        }
        unrolled!(i {
            // Two limbs of 25 bits each start half a bit late.
            let by_parity = [self.0[i], _mm256_add_epi32(self.0[i], self.0[i])];
            unrolled!(j {
                let product = _mm256_mul_epu32(by_parity[i & j & 1], if i + j < 10 { other.0[j] } else { over[j] });
                sums[(i + j) % 10] = _mm256_add_epi64(sums[(i + j) % 10], product);
            });
        });
        sums
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn squared(&self) -> Limbs {
        let mut sums = [_mm256_setzero_si256(); 10];
        unrolled!(j {
            let over = _mm256_mul_epu32(self.0[j], _mm256_set1_epi64x(19));
            unrolled!(i {
                if i <= j {
                    // As in a product, and a pair of different limbs counts twice.
                    let doublings = _mm_cvtsi32_si128(i32::from(i < j) + (i & j & 1) as i32);
                    let product = _mm256_mul_epu32(_mm256_sll_epi32(self.0[i], doublings), if i + j < 10 { self.0[j] } else { over });
                    sums[(i + j) % 10] = _mm256_add_epi64(sums[(i + j) % 10], product);
                }
            });
        });
        sums
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn carried(mut limbs: Limbs) -> Self {
        // Two chains of carries run side by side.
        unrolled!(at in [0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0] {
            let (mut carry, low) = match at % 2 {
                0 => (_mm256_srli_epi64::<26>(limbs[at]), LOW_26),
                _ => (_mm256_srli_epi64::<25>(limbs[at]), LOW_25),
            };
            if at == 9 {
                carry = _mm256_add_epi64(_mm256_add_epi64(carry, _mm256_slli_epi64::<1>(carry)), _mm256_slli_epi64::<4>(carry));
            }
            limbs[at] = _mm256_and_si256(limbs[at], _mm256_set1_epi64x(low));
            limbs[(at + 1) % 10] = _mm256_add_epi64(limbs[(at + 1) % 10], carry);
        });
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn plus(mut a: Limbs, b: Limbs) -> Limbs {
        unrolled!(at { a[at] = _mm256_add_epi64(a[at], b[at]) });
        a
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn minus(mut a: Limbs, product: Limbs) -> Limbs {
        unrolled!(at {
            let of_p = [LOW_26, LOW_25][at % 2] - if at == 0 { 18 } else { 0 };
            a[at] = _mm256_sub_epi64(_mm256_add_epi64(a[at], _mm256_set1_epi64x(of_p << 36)), product[at]);
        });
        a
    }
}
