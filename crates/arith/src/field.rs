//! Numbers modulo p = 2^255 - 19, on the proven arithmetic of fiat-crypto. Its types keep each limb in range.

use fiat_crypto::curve25519_64::*;

use crate::Group;
use crate::inverse::quick_inverse;

/// Least first, each worth 2^51 of the one before.
pub type Limbs = [u64; 5];
/// A sum or a difference. It can only be multiplied, or carried.
pub type Loose = fiat_25519_loose_field_element;
pub type Tight = fiat_25519_tight_field_element;

pub const MASK: u64 = (1 << 51) - 1;
pub const ZERO: Tight = tight([0; 5]);
pub const ONE: Tight = tight([1, 0, 0, 0, 0]);

pub const fn tight(limbs: Limbs) -> Tight {
    fiat_25519_tight_field_element(limbs)
}

pub const fn loose(limbs: Limbs) -> Loose {
    fiat_25519_loose_field_element(limbs)
}

/// The library writes each result through its first argument.
macro_rules! returning {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ident = $function:ident;)*) => {$(
        #[inline(always)]
        pub fn $name($($argument: $type),*) -> $result {
            let mut result = $result { 0: [0; 5] };
            $function(&mut result, $(&$argument),*);
            result
        }
    )*};
}

returning! {
    plus(a: Tight, b: Tight) -> Loose = fiat_25519_add;
    minus(a: Tight, b: Tight) -> Loose = fiat_25519_sub;
    times(a: Loose, b: Loose) -> Tight = fiat_25519_carry_mul;
    squared(a: Loose) -> Tight = fiat_25519_carry_square;
    carried(a: Loose) -> Tight = fiat_25519_carry;
    relaxed(a: Tight) -> Loose = fiat_25519_relax;
}

pub fn product(a: Tight, b: Tight) -> Tight {
    times(relaxed(a), relaxed(b))
}

/// The top bit is left out.
pub fn from_bytes(mut bytes: [u8; 32]) -> Tight {
    bytes[31] &= 0x7f;
    let mut number = ZERO;
    fiat_25519_from_bytes(&mut number, &bytes);
    number
}

/// The encoding of each point (x/z, y/z). They share one inversion, of the product of every z, so none may be zero.
pub fn encode_all(points: &[[Tight; 3]]) -> Group<[u8; 32]> {
    let Some(([.., first], rest)) = points.split_first() else { return Group::new() };
    // Before each of the rest, the product of every z so far.
    let mut all = *first;
    let before = rest.iter().map(|[.., z]| {
        let next = product(all, *z);
        std::mem::replace(&mut all, next)
    });
    let before = Group::from_iter(before);
    let mut inverse = quick_inverse(all).unwrap_or_else(|| power_inverse(all));
    let mut encodings = Group::new();
    for (&[x, y, z], before) in rest.iter().zip(before).rev() {
        encodings.push(encode(x, y, product(inverse, before)));
        inverse = product(inverse, z);
    }
    encodings.push(encode(points[0][0], points[0][1], inverse));
    encodings.reverse();
    encodings
}

fn encode(x: Tight, y: Tight, inverse_of_z: Tight) -> [u8; 32] {
    let mut bytes = to_bytes(product(y, inverse_of_z));
    bytes[31] |= to_bytes(product(x, inverse_of_z))[0] << 7;
    bytes
}

pub fn to_bytes(number: Tight) -> [u8; 32] {
    let mut bytes = [0; 32];
    fiat_25519_to_bytes(&mut bytes, &number);
    bytes
}

/// The number to the power p - 2. That of zero is zero.
pub fn power_inverse(number: Tight) -> Tight {
    // `high` squared so many times, times `low`. Each `ones_n` is the number to the power 2^n - 1.
    let join = |high, squarings, low| product((0..squarings).fold(high, |it, _| squared(relaxed(it))), low);
    let square = squared(relaxed(number));
    let ninth = join(square, 2, number);
    let eleventh = product(ninth, square);
    let ones_5 = join(eleventh, 1, ninth);
    let ones_10 = join(ones_5, 5, ones_5);
    let ones_20 = join(ones_10, 10, ones_10);
    let ones_50 = join(join(ones_20, 20, ones_20), 10, ones_10);
    let ones_100 = join(ones_50, 50, ones_50);
    let ones_250 = join(join(ones_100, 100, ones_100), 50, ones_50);
    join(ones_250, 5, eleventh)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn a_number_times_its_inverse_is_one(bytes in prop::array::uniform32(prop_oneof![Just(0), Just(0xff), any::<u8>()]), length in 0..40_usize) {
            let number = from_bytes(std::array::from_fn(|at| if at < length { bytes[at] } else { 0 }));
            let expected = if to_bytes(number) == [0; 32] { ZERO } else { ONE };
            prop_assert_eq!(to_bytes(product(number, power_inverse(number))), to_bytes(expected));
        }
    }
}
