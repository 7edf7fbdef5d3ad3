//! The same sums as `plain`, with AVX-512. One, two, four or eight sums share the eight lanes.
//!
//! A sum takes 96 additions, which are dealt to its lanes. Each lane is doubled seven times, and a sum's lanes are then
//! joined. So a lone sum takes 167 products of vectors, and one of eight takes 91.

mod field;

use std::arch::x86_64::_pext_u32;

use crate::comb::{Addend, Comb, Digits, TWICE_D};
use crate::field::{ONE, Tight, ZERO};
use crate::read_ahead;
use field::{Field, Wide};

const LANES: usize = 8;
/// A key's table is seldom in cache, so the entries of a step are asked for this many steps before it.
const AHEAD: usize = 6;

/// 8 KiB. Each block is 32 digits, in this comb and the next.
pub type KeyComb = Comb<8, 4, 8>;
/// There is one base point, so its table can be 16 times as large.
pub type BaseComb = Comb<8, 8, 4>;

/// Whether this processor multiplies in eight lanes: Intel's since Ice Lake, and AMD's since Zen 4.
pub fn is_usable() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512ifma")
        && is_x86_feature_detected!("bmi2")
}

/// Eight points (x/z, y/z), with t = x·y/z. Each coordinate is one product.
#[derive(Clone, Copy)]
struct Points {
    x: Wide,
    y: Wide,
    z: Wide,
    t: Wide,
}

/// A step's result, before its last products: x is e·f, y is g·h, z is f·g and t is e·h.
type Parts = [Field; 4];

// Each of these is called in one place, so that the loop has no calls and no copies.
impl Points {
    /// The other points come as an entry has them, and `z` is the product of each pair's. They are subtracted in the
    /// lanes that are `negated`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn plus(self, [sum, difference, product]: [Field; 3], negated: u8) -> Parts {
        let (sum, difference) = sum.exchanged(difference, negated);
        let a = self.y.minus(self.x).carried().times(difference);
        let b = self.y.plus(self.x).carried().times(sum);
        let (c, d) = (self.t.carried().times(product), self.z.plus(self.z));
        let (f, g) = d.minus(c).carried().exchanged(d.plus(c).carried(), negated);
        [b.minus(a).carried(), f, g, b.plus(a).carried()]
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn doubled(self) -> Parts {
        let (a, b, c) = (self.x.carried().squared(), self.y.carried().squared(), self.z.carried().squared());
        let (h, g, both) = (a.plus(b), a.minus(b), self.x.plus(self.y).carried().squared());
        [h.minus(both).carried(), c.plus(c).plus(g).carried(), g.carried(), h.carried()]
    }

    /// For each lane, the point that is `distance` from it, as an entry. It makes `z` ready for their sum.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn neighbours(&mut self, distance: usize) -> [Field; 3] {
        let (z, product) = (self.z.carried(), self.t.carried().times(Field::splat(TWICE_D)));
        self.z = z.times(z.swap(distance));
        let (sum, difference) = (self.y.plus(self.x).carried(), self.y.minus(self.x).carried());
        [sum.swap(distance), difference.swap(distance), product.carried().swap(distance)]
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn from_parts([e, f, g, h]: Parts) -> Self {
        Self { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }
}

enum Step<'a> {
    Double,
    Add(Term<'a>),
}

enum Term<'a> {
    /// With the lanes in which they are subtracted.
    Entries([&'a Addend; LANES], u8),
    /// The lane at this distance.
    Neighbour(usize),
}

impl Step<'_> {
    #[inline]
    fn ask_for(&self) {
        if let Self::Add(Term::Entries(entries, _)) = *self {
            entries.into_iter().for_each(read_ahead);
        }
    }
}

/// Lane `i` works for product `i` modulo their number, and takes every so many of its blocks.
#[inline]
#[target_feature(enable = "bmi2")]
fn deal<'a, const TEETH: usize, const COLUMNS: usize>(
    products: &[(&'a Comb<8, TEETH, COLUMNS>, Digits)],
    column: usize,
    steps: &mut Vec<Step<'a>>,
) {
    let (count, teeth) = (products.len(), (u32::MAX / ((1 << COLUMNS) - 1)) << column);
    for nth in 0..count {
        let (mut entries, mut negated) = ([&products[0].0.entries[0]; LANES], 0);
        for (lane, place) in entries.iter_mut().enumerate() {
            let (comb, digits) = &products[lane & (count - 1)];
            let block = (nth * LANES + lane) >> count.trailing_zeros();
            let signs = _pext_u32(u32::from_le_bytes(digits.as_chunks().0[block]), teeth);
            let (entry, is_minus) = comb.pick(block, signs as usize);
            (*place, negated) = (entry, negated | u8::from(is_minus) << lane);
        }
        steps.push(Step::Add(Term::Entries(entries, negated)));
    }
}

/// Gives `each` the x, y and z of each key's product plus the base's. Their number is a power of two, up to eight.
#[target_feature(enable = "avx512f,avx512ifma,bmi2")]
pub fn sums_of(keys: &[(&KeyComb, Digits)], bases: &[(&BaseComb, Digits)], mut each: impl FnMut([Tight; 3])) {
    let count = keys.len();
    assert!(count.is_power_of_two() && count <= LANES && count == bases.len());
    let mut steps = Vec::with_capacity(count * (KeyComb::COLUMNS + BaseComb::COLUMNS) + KeyComb::COLUMNS + 2);
    for column in (0..KeyComb::COLUMNS).rev() {
        let dealt = steps.len();
        deal(keys, column, &mut steps);
        steps.iter().take(AHEAD).skip(dealt).for_each(Step::ask_for);
        if column < BaseComb::COLUMNS {
            deal(bases, column, &mut steps);
        }
        steps.extend((column > 0).then_some(Step::Double));
    }
    steps.extend([4, 2, 1].into_iter().filter(|&it| it >= count).map(|it| Step::Add(Term::Neighbour(it))));
    let (zero, one) = (Field::splat(ZERO).wide(), Field::splat(ONE).wide());
    let mut sum = Points { x: zero, y: one, z: one, t: zero };
    for (nth, step) in steps.iter().enumerate() {
        if let Some(later) = steps.get(nth + AHEAD) {
            later.ask_for();
        }
        sum = Points::from_parts(match step {
            Step::Double => sum.doubled(),
            Step::Add(term) => {
                let (others, negated) = match *term {
                    Term::Entries(entries, negated) => (Field::gather(entries), negated),
                    Term::Neighbour(distance) => (sum.neighbours(distance), 0),
                };
                sum.plus(others, negated)
            }
        });
    }
    let xyz = [sum.x.carried(), sum.y.carried(), sum.z.carried()];
    for lane in 0..count {
        each([xyz[0].lane(lane), xyz[1].lane(lane), xyz[2].lane(lane)]);
    }
}
