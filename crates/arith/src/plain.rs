//! The sum of two combs' products, one step at a time. The formulas are those of RFC 8032, 5.1.4, which are
//! complete, so no point is a special case.

use curve25519_dalek::scalar::Scalar;

use crate::comb::{Addend, Comb};
use crate::field::{Loose, ONE, Tight, ZERO, carried, loose, minus, plus, relaxed, squared, times};

/// 16 KiB.
pub type KeyComb = Comb<2, 7, 19>;
/// There is one base point, so its table can be larger.
pub type BaseComb = Comb<2, 11, 12>;

/// A step's result, before its last products: x is e·f, y is g·h, z is f·g and t is e·h.
struct Parts([Loose; 4]);

impl Parts {
    #[inline(always)]
    fn xyz(&self) -> [Tight; 3] {
        let [e, f, g, h] = self.0;
        [times(e, f), times(g, h), times(f, g)]
    }

    #[inline(always)]
    fn doubled(&self) -> Self {
        let [x, y, z] = self.xyz();
        let (a, b, c) = (squared(relaxed(x)), squared(relaxed(y)), squared(relaxed(z)));
        let (h, g) = (carried(plus(a, b)), carried(minus(a, b)));
        Self([minus(h, squared(plus(x, y))), plus(carried(plus(c, c)), g), relaxed(g), relaxed(h)])
    }

    #[inline(always)]
    fn plus(&self, (Addend(entry, ..), is_minus): (&Addend, bool)) -> Self {
        let ([x, y, z], t, flip) = (self.xyz(), times(self.0[0], self.0[3]), usize::from(is_minus));
        let (a, b) = (times(minus(y, x), loose(entry[1 - flip])), times(plus(y, x), loose(entry[flip])));
        let (c, d) = (times(relaxed(t), loose(entry[2])), carried(plus(z, z)));
        let sides = [minus(d, c), plus(d, c)];
        Self([minus(b, a), sides[flip], sides[1 - flip], plus(b, a)])
    }
}

/// The sum's x, y and z.
#[inline(always)]
pub fn sum_of(key: &KeyComb, k: &Scalar, base: &BaseComb, s: &Scalar) -> [Tight; 3] {
    let (k, s) = (key.terms(k), base.terms(s));
    let mut terms = Vec::with_capacity(64);
    for column in (0..KeyComb::COLUMNS).rev() {
        terms.extend(k.iter().map(|block| Some(block[column])));
        terms.extend(s.iter().filter_map(|block| block.get(column)).map(|term| Some(*term)));
        terms.extend((column > 0).then_some(None));
    }
    // A key's table is seldom in cache. Touched together, its lines come together.
    std::hint::black_box(
        terms.iter().flatten().fold(0, |all, (Addend(entry, ..), _)| all ^ entry[0][0] ^ entry[2][0]),
    );
    let mut sum = Parts([ZERO, ONE, ONE, ONE].map(relaxed));
    for term in terms {
        sum = match term {
            Some(term) => sum.plus(term),
            None => sum.doubled(),
        };
    }
    sum.xyz()
}
