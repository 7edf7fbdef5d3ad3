//! Signed combs: tables of a point's multiples that spare a product most of its doublings.
//!
//! A scalar is written with binary digits that are each +1 or -1, and cut into blocks. A column takes every
//! `COLUMNS`th digit of a block. The table has the point times each column whose top digit is +1.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;

use crate::field::{Limbs, Tight, carried, from_bytes, minus, plus, product, tight};

/// Twice the curve's constant, -121665/121666.
pub const TWICE_D: Tight =
    tight([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);
/// Adding this point, of order 4, turns (x, y) into one whose y is x over `ROOT_OF_MINUS_ONE`.
const QUARTER_TURN: EdwardsPoint = EIGHT_TORSION[2];
const ROOT_OF_MINUS_ONE: Tight =
    tight([0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);

/// A point made ready to be added, on two cache lines: y + x, y - x and 2·d·x·y. A spare word lets it be loaded whole.
#[derive(Clone, Copy)]
#[repr(C, align(128))]
pub struct Addend(pub [Limbs; 3], pub u64);

impl Addend {
    pub fn new(parts: [Limbs; 3]) -> Self {
        Self(parts, 0)
    }
}

/// Least first. A clear bit stands for -1, and so does each digit past these.
pub type Digits = [u8; 32];

pub struct Comb<const BLOCKS: usize, const TEETH: usize, const COLUMNS: usize, E = Addend> {
    pub entries: Box<[E]>,
}

impl<const BLOCKS: usize, const TEETH: usize, const COLUMNS: usize, E: From<Addend>>
    Comb<BLOCKS, TEETH, COLUMNS, E>
{
    pub const COLUMNS: usize = COLUMNS;
    const DIGITS: usize = BLOCKS * TEETH * COLUMNS;
    const PER_BLOCK: usize = 1 << (TEETH - 1);

    pub fn new(point: EdwardsPoint) -> Self {
        const { assert!(Self::DIGITS >= 256 && Self::DIGITS <= 288 && COLUMNS <= 25) };
        let next_tooth = |&tooth: &EdwardsPoint| Some((0..COLUMNS).fold(tooth, |point, _| point + point));
        let teeth: Vec<_> = std::iter::successors(Some(point), next_tooth).take(BLOCKS * TEETH).collect();
        let mut sums = Vec::with_capacity(BLOCKS * Self::PER_BLOCK);
        for block in teeth.chunks(TEETH) {
            let (first, (top, others)) = (sums.len(), block.split_last().expect("a comb has teeth"));
            sums.push(top - others.iter().sum::<EdwardsPoint>());
            for minus_to_plus in others.iter().map(|tooth| tooth + tooth) {
                (first..sums.len()).for_each(|index| sums.push(sums[index] + minus_to_plus));
            }
        }
        // The library gives away only a point's y.
        let both: Vec<_> = sums.into_iter().flat_map(|sum| [sum, sum + QUARTER_TURN]).collect();
        let entry = |pair: &[CompressedEdwardsY]| {
            let (y, x) = (from_bytes(pair[0].0), product(from_bytes(pair[1].0), ROOT_OF_MINUS_ONE));
            Addend::new([carried(plus(y, x)).0, carried(minus(y, x)).0, product(product(x, y), TWICE_D).0])
        };
        Self {
            entries: EdwardsPoint::compress_batch_alloc(&both).chunks(2).map(entry).map(E::from).collect(),
        }
    }

    pub fn digits(scalar: &Scalar) -> Digits {
        static ALL_ONES: LazyLock<Vec<Scalar>> = LazyLock::new(|| {
            std::iter::successors(Some(Scalar::ZERO), |ones| Some(ones + ones + Scalar::ONE))
                .take(300)
                .collect()
        });
        (scalar + ALL_ONES[Self::DIGITS]).div_by_2().to_bytes()
    }

    /// The entry for each column of each block, and whether it is to be subtracted.
    #[inline(always)]
    pub fn terms(&self, scalar: &Scalar) -> [[(&E, bool); COLUMNS]; BLOCKS] {
        let (mut digits, mut terms) = ([0; 40], [[(&self.entries[0], false); COLUMNS]; BLOCKS]);
        digits[..32].copy_from_slice(&Self::digits(scalar));
        for (block, terms) in terms.iter_mut().enumerate() {
            let mut signs = [0; COLUMNS];
            for tooth in 0..TEETH {
                let place = (block * TEETH + tooth) * COLUMNS;
                let row = u32::from_le_bytes(digits[place / 8..].as_chunks().0[0]) >> (place % 8);
                for (column, signs) in signs.iter_mut().enumerate() {
                    *signs |= (row >> column & 1) << tooth;
                }
            }
            for (term, signs) in terms.iter_mut().zip(signs) {
                *term = self.pick(block, signs as usize);
            }
        }
        terms
    }

    /// The entry for a column of `block` whose digits are `signs`, and whether it is to be subtracted.
    #[inline(always)]
    pub fn pick(&self, block: usize, signs: usize) -> (&E, bool) {
        let is_minus = signs < Self::PER_BLOCK;
        let flip = usize::from(is_minus).wrapping_neg();
        (&self.entries[block * Self::PER_BLOCK + (signs ^ flip) % Self::PER_BLOCK], is_minus)
    }
}
