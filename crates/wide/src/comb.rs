//! Eight signed combs of one point, one for each lane.
//!
//! A lane takes four bytes of a scalar's digits. Each step takes one bit of each byte, so that a whole
//! product is eight additions and seven doublings, and three more additions join the lanes.

use crate::field::{Field, Limbs};
use crate::point::{Addend, Point};

const LANES: usize = 8;
const TEETH: usize = 4;
/// The top tooth is always +1. The other half of the entries are these, negated.
const ENTRIES: usize = 1 << (TEETH - 1);

/// One lane of an `Addend`, on two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(128))]
struct Entry([Limbs; 3]);

pub struct Comb([[Entry; ENTRIES]; LANES]);

impl Comb {
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn new(point: &[u8; 32]) -> Option<Box<Self>> {
        let mut power = Point::decode(point)?;
        let mut teeth = [power; TEETH];
        for byte in 1..LANES * TEETH {
            for _ in 0..8 {
                power = power.doubled();
            }
            teeth[byte % TEETH] = teeth[byte % TEETH].blend(1 << (byte / TEETH), power);
        }
        let mut sums = vec![teeth[TEETH - 1]];
        for &tooth in &teeth[..TEETH - 1] {
            sums = [tooth.negated(), tooth]
                .iter()
                .flat_map(|&tooth| sums.iter().map(move |sum| sum.plus(tooth)))
                .collect();
        }

        // One inversion serves them all: that of their product.
        let mut products = vec![Field::small(1)];
        sums.iter().enumerate().for_each(|(index, sum)| products.push(products[index].times(sum.z)));
        let (mut inverse, mut comb) = (products[ENTRIES].inverse(), Box::new(Self(Default::default())));
        for (index, sum) in sums.iter().enumerate().rev() {
            let addend = sum.addend(inverse.times(products[index]));
            inverse = inverse.times(sum.z);
            for (lane, entries) in comb.0.iter_mut().enumerate() {
                entries[index] = Entry(addend.map(|part| part.lane(lane)));
            }
        }
        Some(comb)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn term(&self, digits: &[u8; 32], bit: usize) -> Addend {
        let (mut negated, mut entries) = (0, [&self.0[0][0].0; LANES]);
        for (lane, word) in digits.as_chunks::<TEETH>().0.iter().enumerate() {
            // The product gathers one bit of each byte in its top byte.
            let signs =
                ((u32::from_le_bytes(*word) >> bit & 0x0101_0101).wrapping_mul(0x0102_0408) >> 24) as usize;
            let is_minus = signs < ENTRIES;
            negated |= u8::from(is_minus) << lane;
            entries[lane] = &self.0[lane][if is_minus { !signs } else { signs } % ENTRIES].0;
        }
        let sum = Field::from_lanes(entries.map(|entry| &entry[0]));
        let difference = Field::from_lanes(entries.map(|entry| &entry[1]));
        let product = Field::from_lanes(entries.map(|entry| &entry[2]));
        [
            sum.blend(negated, difference),
            difference.blend(negated, sum),
            product.blend(negated, product.negated()),
        ]
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn sum_of(products: [(&Comb, &[u8; 32]); 2]) -> [u8; 32] {
    // A key's table is seldom in cache. Asked for together, its lines come together.
    for entry in products.iter().flat_map(|(comb, _)| comb.0.as_flattened()) {
        for part in [&entry.0[0], &entry.0[2]] {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(part.as_ptr().cast());
        }
    }
    let mut sum = Point::identity();
    for bit in (0..8).rev() {
        if bit < 7 {
            sum = sum.doubled();
        }
        for (comb, digits) in products {
            sum = sum.plus_addend(&comb.term(digits, bit));
        }
    }
    sum.total().encode()
}
