//! The same sums as `plain`, in the lanes of vectors, which one, two, four or eight sums share.
//!
//! A sum takes 96 additions, which are dealt to its lanes. Each lane is doubled seven times, and a sum's lanes are then
//! joined. So in eight lanes a lone sum takes 167 products of vectors, and one of eight takes 91.

mod avx2;
mod field;
mod ifma;
mod points;

use std::arch::x86_64::_pext_u32;

use crate::comb::{Addend, Comb, Digits};
use crate::field::Tight;
use crate::{FULL_GROUP, Group, read_ahead};
use avx2::Avx2;
use field::Field;
use ifma::Ifma;
use points::Points;

const BLOCKS: usize = 8;
/// A key's table is seldom in cache, so the entries of a step are asked for this many steps before it.
const AHEAD: usize = 6;

/// 8 KiB. Each block is 32 digits, in this comb and the next.
pub type KeyComb = Comb<BLOCKS, 4, 8>;
/// There is one base point, so its table can be 16 times as large.
pub type BaseComb = Comb<BLOCKS, 8, 4>;

/// So many lanes, which this processor is known to have.
#[derive(Clone, Copy)]
pub struct Lanes(usize);

impl Lanes {
    /// The widest first.
    pub fn usable() -> impl Iterator<Item = Self> {
        let all = [(Ifma::LANES, Ifma::is_usable()), (Avx2::LANES, Avx2::is_usable())];
        all.into_iter().filter(|it| it.1 && is_x86_feature_detected!("bmi2")).map(|it| Self(it.0))
    }

    /// How many of so many sums share them next.
    pub fn take(self, count: usize) -> usize {
        self.0.min(1 << count.ilog2())
    }

    /// Adds to `out` the x, y and z of each key's product plus the base's.
    pub fn sum(
        self,
        keys: &[(&KeyComb, Digits)],
        bases: &[(&BaseComb, Digits)],
        out: &mut Group<[Tight; 3]>,
    ) {
        #[target_feature(enable = "avx512f,avx512ifma,bmi2")]
        unsafe fn by_ifma(
            keys: &[(&KeyComb, Digits)],
            bases: &[(&BaseComb, Digits)],
            out: &mut Group<[Tight; 3]>,
        ) {
            // SAFETY: this has the features.
            unsafe { run::<Ifma>(&plan::<{ Ifma::LANES }>(keys, bases), keys.len(), out) }
        }
        #[target_feature(enable = "avx2,bmi2")]
        unsafe fn by_avx2(
            keys: &[(&KeyComb, Digits)],
            bases: &[(&BaseComb, Digits)],
            out: &mut Group<[Tight; 3]>,
        ) {
            // SAFETY: this has the features.
            unsafe { run::<Avx2>(&plan::<{ Avx2::LANES }>(keys, bases), keys.len(), out) }
        }
        assert!(keys.len() == self.take(keys.len()) && keys.len() == bases.len());
        // SAFETY: only `usable` makes these.
        unsafe { if self.0 == Ifma::LANES { by_ifma(keys, bases, out) } else { by_avx2(keys, bases, out) } }
    }
}

enum Step<'a> {
    Double,
    Add(Term<'a>),
}

enum Term<'a> {
    /// One for each lane, with the lanes in which they are subtracted.
    Entries([&'a Addend; FULL_GROUP], u8),
    /// The lane at this distance.
    Neighbour(usize),
}

impl Step<'_> {
    #[inline]
    fn ask_for(&self, lanes: usize) {
        if let Self::Add(Term::Entries(entries, _)) = self {
            entries[..lanes].iter().for_each(|&it| read_ahead(it));
        }
    }
}

#[target_feature(enable = "bmi2")]
fn plan<'a, const LANES: usize>(
    keys: &[(&'a KeyComb, Digits)],
    bases: &[(&'a BaseComb, Digits)],
) -> Vec<Step<'a>> {
    let additions = keys.len() * BLOCKS * (KeyComb::COLUMNS + BaseComb::COLUMNS) / LANES;
    let mut steps = Vec::with_capacity(additions + KeyComb::COLUMNS + 2);
    for column in (0..KeyComb::COLUMNS).rev() {
        let dealt = steps.len();
        deal::<LANES, _, _>(keys, column, &mut steps);
        steps.iter().take(AHEAD).skip(dealt).for_each(|it| it.ask_for(LANES));
        if column < BaseComb::COLUMNS {
            deal::<LANES, _, _>(bases, column, &mut steps);
        }
        steps.extend((column > 0).then_some(Step::Double));
    }
    let distances = [4, 2, 1].into_iter().filter(|it| (keys.len()..LANES).contains(it));
    steps.extend(distances.map(|it| Step::Add(Term::Neighbour(it))));
    steps
}

/// Lane `i` works for product `i` modulo their number, and takes every so many of its blocks.
#[inline]
#[target_feature(enable = "bmi2")]
fn deal<'a, const LANES: usize, const TEETH: usize, const COLUMNS: usize>(
    products: &[(&'a Comb<BLOCKS, TEETH, COLUMNS>, Digits)],
    column: usize,
    steps: &mut Vec<Step<'a>>,
) {
    let (count, teeth) = (products.len(), (u32::MAX / ((1 << COLUMNS) - 1)) << column);
    for nth in 0..count * BLOCKS / LANES {
        let (mut entries, mut negated) = ([&products[0].0.entries[0]; FULL_GROUP], 0);
        for (lane, place) in entries[..LANES].iter_mut().enumerate() {
            let (comb, digits) = &products[lane & (count - 1)];
            let block = (nth * LANES + lane) >> count.trailing_zeros();
            let signs = _pext_u32(u32::from_le_bytes(digits.as_chunks().0[block]), teeth);
            let (entry, is_minus) = comb.pick(block, signs as usize);
            (*place, negated) = (entry, negated | u8::from(is_minus) << lane);
        }
        steps.push(Step::Add(Term::Entries(entries, negated)));
    }
}

/// Each formula is used in one place, so that the loop stays small.
///
/// # Safety
/// The processor must have the field's features.
#[inline(always)]
#[allow(unsafe_op_in_unsafe_fn)]
unsafe fn run<F: Field>(steps: &[Step<'_>], count: usize, out: &mut Group<[Tight; 3]>) {
    let mut sum = Points::<F>::zero();
    for (nth, step) in steps.iter().enumerate() {
        if let Some(later) = steps.get(nth + AHEAD) {
            later.ask_for(F::LANES);
        }
        sum = Points::from_parts(&match step {
            Step::Double => sum.doubled(),
            Step::Add(term) => {
                let (others, negated) = match term {
                    Term::Entries(entries, negated) => (F::gather(entries), *negated),
                    Term::Neighbour(distance) => (sum.neighbours(*distance), 0),
                };
                sum.plus(others, negated)
            }
        });
    }
    let [x, y, z] = sum.xyz();
    for lane in 0..count {
        out.push([x.lane(lane), y.lane(lane), z.lane(lane)]);
    }
}
