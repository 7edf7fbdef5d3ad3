//! The same sum as `plain`, with AVX-512. Each of eight lanes takes one block of the scalars, so a product
//! is eight additions and seven doublings, and three more additions join the lanes.

mod field;

use curve25519_dalek::scalar::Scalar;

use crate::comb::{Addend, Comb, TWICE_D};
use crate::field::{ONE, Tight, ZERO};
use field::Field;

/// 8 KiB.
pub type LaneComb = Comb<8, 4, 8>;

/// Eight points (x/z, y/z), with t = x·y/z.
#[derive(Clone, Copy)]
struct Points {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

impl Points {
    /// The other points come as an entry has them, and `both_z` is the product of each pair's z.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn plus(self, [sum, difference, product]: [Field; 3], both_z: Field) -> Self {
        let (a, b) = (self.y.minus(self.x).times(difference), self.y.plus(self.x).times(sum));
        let (c, d) = (self.t.times(product), both_z.plus(both_z));
        Self::from_parts(b.minus(a), d.minus(c), d.plus(c), b.plus(a))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn doubled(self) -> Self {
        let (a, b, c) = (self.x.squared(), self.y.squared(), self.z.squared());
        let (h, g) = (a.plus(b), a.minus(b));
        Self::from_parts(h.minus(self.x.plus(self.y).squared()), c.plus(c).plus(g), g, h)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn from_parts(e: Field, f: Field, g: Field, h: Field) -> Self {
        Self { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn column_of(terms: &[[(&Addend, bool); 8]; 8], column: usize) -> [Field; 3] {
    let (mut negated, mut entries) = (0, [&terms[0][0].0.0; 8]);
    for (lane, place) in entries.iter_mut().enumerate() {
        let (entry, is_minus) = terms[lane][column];
        (*place, negated) = (&entry.0, negated | u8::from(is_minus) << lane);
    }
    let (sum, difference) = (Field::gather(entries, 0), Field::gather(entries, 1));
    let product = Field::gather(entries, 2);
    let opposite = Field::splat(ZERO).minus(product);
    [sum.blend(negated, difference), difference.blend(negated, sum), product.blend(negated, opposite)]
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn sum_of(key: &LaneComb, k: &Scalar, base: &LaneComb, s: &Scalar) -> [Tight; 3] {
    // A key's table is seldom in cache. Asked for together, its lines come together.
    for entry in key.entries.iter().chain(&base.entries) {
        for part in [&entry.0[0], &entry.0[2]] {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(part.as_ptr().cast());
        }
    }
    let products = [key.terms(k), base.terms(s)];
    let (zero, one) = (Field::splat(ZERO), Field::splat(ONE));
    let mut sum = Points { x: zero, y: one, z: one, t: zero };
    for column in (0..LaneComb::COLUMNS).rev() {
        for terms in &products {
            sum = sum.plus(column_of(terms, column), sum.z);
        }
        if column > 0 {
            sum = sum.doubled();
        }
    }
    for by in [4, 2, 1] {
        let (x, y, t) = (sum.x.swap(by), sum.y.swap(by), sum.t.swap(by));
        sum = sum.plus([y.plus(x), y.minus(x), t.times(Field::splat(TWICE_D))], sum.z.times(sum.z.swap(by)));
    }
    [sum.x.first(), sum.y.first(), sum.z.first()]
}
