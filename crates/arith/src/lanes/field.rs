//! Eight numbers modulo p = 2^255 - 19, side by side.

use std::arch::x86_64::*;

use crate::field::{Limbs, MASK, Tight, loose};

/// Every limb is below 2^52, which is all that the multiplier reads.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

impl Field {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn splat(number: Tight) -> Self {
        Self::gather([&[number.0; 3]; 8], 0)
    }

    /// One part of each lane's entry.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn gather(entries: [&[Limbs; 3]; 8], part: usize) -> Self {
        let mut out = [_mm512_setzero_si512(); 5];
        for (limb, out) in out.iter_mut().enumerate() {
            let at = |lane: usize| entries[lane][part][limb] as i64;
            *out = _mm512_setr_epi64(at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7));
        }
        Self(out)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn first(self) -> Tight {
        let limbs = self.0.map(|limb| _mm_cvtsi128_si64(_mm512_castsi512_si128(limb)) as u64);
        crate::field::carried(loose(limbs))
    }

    /// `other` in the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn blend(mut self, lanes: u8, other: Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_mask_blend_epi64(lanes, *limb, other);
        }
        self
    }

    /// Lane `i` gets lane `i ^ distance`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn swap(mut self, distance: i64) -> Self {
        let from = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(distance));
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(from, *limb);
        }
        self
    }

    /// From limbs of any size to limbs below 2^51 + 2^18.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn carried(limbs: [__m512i; 5]) -> Self {
        let mut out = limbs;
        for (place, out) in out.iter_mut().enumerate() {
            let (low, carry) = (
                _mm512_and_si512(*out, _mm512_set1_epi64(MASK as i64)),
                _mm512_srli_epi64::<51>(limbs[(place + 4) % 5]),
            );
            *out = match place {
                0 => _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(low, carry),
            };
        }
        Self(out)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(mut self, other: Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, other);
        }
        Self::carried(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn minus(mut self, other: Self) -> Self {
        // Each limb of 4p is above any of `other`.
        for ((limb, other), of_p) in self.0.iter_mut().zip(other.0).zip([MASK - 18, MASK, MASK, MASK, MASK]) {
            *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, _mm512_set1_epi64(4 * of_p as i64)), other);
        }
        Self::carried(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn times(self, other: Self) -> Self {
        let (mut low, mut high) = ([_mm512_setzero_si512(); 10], [_mm512_setzero_si512(); 10]);
        for (i, a) in self.0.into_iter().enumerate() {
            for (j, b) in other.0.into_iter().enumerate() {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], a, b);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], a, b);
            }
        }
        // A high half starts at 2^52, so it counts twice in the next limb. Each sum is below 2^56.
        for (low, high) in low.iter_mut().zip(high) {
            *low = _mm512_add_epi64(*low, _mm512_add_epi64(high, high));
        }
        // 2^255 is 19, which is 1 + 2 + 16.
        let mut out = self.0;
        for (place, out) in out.iter_mut().enumerate() {
            let over = low[place + 5];
            let eighteen = _mm512_add_epi64(_mm512_slli_epi64::<1>(over), _mm512_slli_epi64::<4>(over));
            *out = _mm512_add_epi64(_mm512_add_epi64(low[place], over), eighteen);
        }
        Self::carried(out)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn squared(self) -> Self {
        self.times(self)
    }
}
