//! The formulas of `plain`, on a point in each lane.
//!
//! These are compiled into a caller that has the field's features, and are unsafe only because they need those.
#![allow(unsafe_op_in_unsafe_fn)]

use super::field::Field;
use crate::comb::TWICE_D;
use crate::field::{ONE, ZERO};

/// Points (x/z, y/z), with t = x·y/z. Each coordinate is one product.
pub struct Points<F: Field> {
    x: F::Wide,
    y: F::Wide,
    z: F::Wide,
    t: F::Wide,
}

/// A step's result, before its last products: x is e·f, y is g·h, z is f·g and t is e·h.
type Parts<F> = [F; 4];

impl<F: Field> Points<F> {
    #[inline(always)]
    pub unsafe fn zero() -> Self {
        let (zero, one) = (F::splat(ZERO).wide(), F::splat(ONE).wide());
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline(always)]
    pub unsafe fn from_parts([e, f, g, h]: &Parts<F>) -> Self {
        Self { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }

    #[inline(always)]
    pub unsafe fn xyz(&self) -> [F; 3] {
        [F::carried(self.x), F::carried(self.y), F::carried(self.z)]
    }

    /// The other points come as an entry has them, and `z` must be the product of each pair's. They are subtracted in
    /// the lanes that are `negated`.
    #[inline(always)]
    pub unsafe fn plus(&self, [sum, difference, product]: [F; 3], negated: u8) -> Parts<F> {
        let (sum, difference) = sum.exchanged(difference, negated);
        let a = F::carried(F::minus(self.y, self.x)).times(&difference);
        let b = F::carried(F::plus(self.y, self.x)).times(&sum);
        let (c, d) = (F::carried(self.t).times(&product), F::plus(self.z, self.z));
        let (f, g) = F::carried(F::minus(d, c)).exchanged(F::carried(F::plus(d, c)), negated);
        [F::carried(F::minus(b, a)), f, g, F::carried(F::plus(b, a))]
    }

    #[inline(always)]
    pub unsafe fn doubled(&self) -> Parts<F> {
        let [x, y, z] = self.xyz();
        let (a, b, c) = (x.squared(), y.squared(), z.squared());
        let (h, g, both) = (F::plus(a, b), F::minus(a, b), F::carried(F::plus(self.x, self.y)).squared());
        [F::carried(F::minus(h, both)), F::carried(F::plus(F::plus(c, c), g)), F::carried(g), F::carried(h)]
    }

    /// For each lane, the point that is `distance` from it, as an entry. It makes `z` ready for their sum.
    #[inline(always)]
    pub unsafe fn neighbours(&mut self, distance: usize) -> [F; 3] {
        let (z, product) = (F::carried(self.z), F::carried(self.t).times(&F::splat(TWICE_D)));
        self.z = z.times(&z.swap(distance));
        let (sum, difference) = (F::carried(F::plus(self.y, self.x)), F::carried(F::minus(self.y, self.x)));
        [sum.swap(distance), difference.swap(distance), F::carried(product).swap(distance)]
    }
}
