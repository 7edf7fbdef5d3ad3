//! Eight numbers modulo p = 2^255 - 19, side by side.

use std::arch::x86_64::*;

use crypto_bigint::{Odd, U256};

/// Least first, each worth 2^51 of the one before.
pub type Limbs = [u64; 5];

const P: Odd<U256> =
    Odd::<U256>::from_be_hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
const MASK: u64 = (1 << 51) - 1;

/// Every limb is below 2^52, which is all that the multiplier reads.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

impl Field {
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn splat(limbs: Limbs) -> Self {
        Self::from_lanes([&limbs; 8])
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn small(value: u64) -> Self {
        Self::splat([value, 0, 0, 0, 0])
    }

    /// The top bit is left out.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let bits = |from: usize| {
            let at = (from / 8).min(24);
            u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight are left")) >> (from - 8 * at) & MASK
        };
        Self::splat([0, 51, 102, 153, 204].map(bits))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn from_lanes(lanes: [&Limbs; 8]) -> Self {
        let mut out = [_mm512_setzero_si512(); 5];
        for (limb, out) in out.iter_mut().enumerate() {
            let [a, b, c, d, e, f, g, h] = lanes.map(|lane| lane[limb] as i64);
            *out = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
        }
        Self(out)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn lane(self, lane: usize) -> Limbs {
        let mut limbs = [0; 5];
        for (limb, vector) in limbs.iter_mut().zip(self.0) {
            *limb = _mm512_mask_reduce_or_epi64(1 << lane, vector) as u64;
        }
        limbs
    }

    /// A lane's one encoding: below p, and little-endian.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn bytes(self, lane: usize) -> [u8; 32] {
        let limbs = Self::carried(self.0).lane(lane);
        // The value is below 2p. It is p or more exactly if adding 19 carries out of the top.
        let is_over = limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
        let (mut bytes, mut sum, mut bits, mut filled) = ([0; 32], u128::from(19 * is_over), 0, 0);
        for limb in limbs {
            (sum, bits) = (sum + (u128::from(limb) << bits), bits + 51);
            while bits >= 8 {
                bytes[filled] = sum as u8;
                (sum, bits, filled) = (sum >> 8, bits - 8, filled + 1);
            }
        }
        bytes[31] = sum as u8 & 0x7f;
        bytes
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
    pub fn negated(self) -> Self {
        Self::small(0).minus(self)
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

    /// To the power 2^`count`, times `other`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn shifted_times(mut self, count: usize, other: Self) -> Self {
        for _ in 0..count {
            self = self.squared();
        }
        self.times(other)
    }

    /// To the power (p - 5) / 8, which is 2^252 - 3. Each `ones_n` is the power whose n bits are all set.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn power_for_roots(self) -> Self {
        let ones_2 = self.shifted_times(1, self);
        let ones_5 = ones_2.shifted_times(2, ones_2).shifted_times(1, self);
        let ones_10 = ones_5.shifted_times(5, ones_5);
        let ones_25 = ones_10.shifted_times(10, ones_10).shifted_times(5, ones_5);
        let ones_50 = ones_25.shifted_times(25, ones_25);
        let ones_100 = ones_50.shifted_times(50, ones_50);
        ones_100.shifted_times(100, ones_100).shifted_times(50, ones_50).shifted_times(2, self)
    }

    /// Euclid's way is several times quicker than a power, but only one lane wide.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn inverse_of_first_lane(self) -> Self {
        let inverse = U256::from_le_slice(&self.bytes(0)).invert_odd_mod_vartime(&P).unwrap_or(U256::ZERO);
        Self::from_bytes(&inverse.to_le_bytes().into())
    }

    /// To the power p - 2.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn inverse(self) -> Self {
        self.power_for_roots().shifted_times(3, self.shifted_times(1, self))
    }
}
