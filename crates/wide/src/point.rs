//! Eight points of the curve -x² + y² = 1 + d·x²·y², side by side.
//!
//! The formulas are those of RFC 8032, 5.1.3 and 5.1.4. They are complete, so no point is a special case.

use crate::field::{Field, Limbs};

/// The curve's constant, -121665/121666.
const D: Limbs = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const ROOT_OF_MINUS_ONE: Limbs =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// The points (x/z, y/z), with t = x·y/z.
#[derive(Clone, Copy)]
pub struct Point {
    x: Field,
    y: Field,
    pub z: Field,
    t: Field,
}

/// Points with z = 1, ready to be added: y + x, y - x and 2·d·x·y.
pub type Addend = [Field; 3];

impl Point {
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn identity() -> Self {
        Self { x: Field::small(0), y: Field::small(1), z: Field::small(1), t: Field::small(0) }
    }

    /// The same point in every lane. As ZIP 215 has it, y need not be below p.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn decode(bytes: &[u8; 32]) -> Option<Self> {
        let (y, one) = (Field::from_bytes(bytes), Field::small(1));
        let (u, v) = (y.squared().minus(one), y.squared().times(Field::splat(D)).plus(one));
        let root = u.times(u.times(v).power_for_roots());
        let is_root = |x: &Field| v.times(x.squared()).bytes(0) == u.bytes(0);
        let x = [root, root.times(Field::splat(ROOT_OF_MINUS_ONE))].into_iter().find(is_root)?;
        let x = if x.bytes(0)[0] & 1 == bytes[31] >> 7 { x } else { x.negated() };
        Some(Self { x, y, z: one, t: x.times(y) })
    }

    /// Of the first lane.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn encode(self) -> [u8; 32] {
        let inverse = self.z.inverse_of_first_lane();
        let mut bytes = self.y.times(inverse).bytes(0);
        bytes[31] |= self.x.times(inverse).bytes(0)[0] << 7;
        bytes
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn addend(self, inverse_of_z: Field) -> Addend {
        self.scaled_addend().map(|part| part.times(inverse_of_z))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn scaled_addend(self) -> Addend {
        [self.y.plus(self.x), self.y.minus(self.x), self.t.plus(self.t).times(Field::splat(D))]
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(self, other: Self) -> Self {
        self.add(&other.scaled_addend(), self.z.times(other.z))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus_addend(self, other: &Addend) -> Self {
        self.add(other, self.z)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(self, &[sum, difference, product]: &Addend, both_z: Field) -> Self {
        let (a, b) = (self.y.minus(self.x).times(difference), self.y.plus(self.x).times(sum));
        let (c, d) = (self.t.times(product), both_z.plus(both_z));
        Self::from_parts(b.minus(a), d.minus(c), d.plus(c), b.plus(a))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn doubled(self) -> Self {
        let (a, b, c) = (self.x.squared(), self.y.squared(), self.z.squared());
        let (h, g) = (a.plus(b), a.minus(b));
        Self::from_parts(h.minus(self.x.plus(self.y).squared()), c.plus(c).plus(g), g, h)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn from_parts(e: Field, f: Field, g: Field, h: Field) -> Self {
        Self { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn negated(self) -> Self {
        Self { x: self.x.negated(), t: self.t.negated(), ..self }
    }

    /// `other` in the lanes whose bit is set.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn blend(self, lanes: u8, other: Self) -> Self {
        let Self { x, y, z, t } = self;
        Self {
            x: x.blend(lanes, other.x),
            y: y.blend(lanes, other.y),
            z: z.blend(lanes, other.z),
            t: t.blend(lanes, other.t),
        }
    }

    /// The sum of all lanes, in each.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn total(mut self) -> Self {
        for by in [4, 2, 1] {
            self = self.plus(Self {
                x: self.x.swap(by),
                y: self.y.swap(by),
                z: self.z.swap(by),
                t: self.t.swap(by),
            });
        }
        self
    }
}
