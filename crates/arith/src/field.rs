//! Numbers modulo p = 2^255 - 19, on the proven arithmetic of fiat-crypto. Its types keep each limb in range.

use std::sync::LazyLock;

use fiat_crypto::curve25519_64::*;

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

/// The encoding of the point (x/z, y/z).
pub fn encode([x, y, z]: [Tight; 3]) -> [u8; 32] {
    let inverse = inverse(z);
    let mut bytes = to_bytes(product(y, inverse));
    bytes[31] |= to_bytes(product(x, inverse))[0] << 7;
    bytes
}

fn to_bytes(number: Tight) -> [u8; 32] {
    let mut bytes = [0; 32];
    fiat_25519_to_bytes(&mut bytes, &number);
    bytes
}

/// Halvings in a round. That many leave its matrix within one limb.
const STEPS: u32 = 51;
/// Bernstein and Yang show that 741 steps are enough for any 256 bits.
const MOST_ROUNDS: usize = 15;

/// By Bernstein and Yang's division steps, in under half the time of a power. That of zero is zero.
fn inverse(number: Tight) -> Tight {
    /// What undoes the factor of 2^51 that each round leaves.
    static SCALES: LazyLock<Vec<Tight>> = LazyLock::new(|| {
        let inverse_of_limb =
            tight([0x7fffffffffff5, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x4a1af286bca1a]);
        std::iter::successors(Some(ONE), |&scale| Some(product(scale, inverse_of_limb)))
            .take(MOST_ROUNDS + 1)
            .collect()
    });
    // Whole numbers, whose top limbs carry their signs. Modulo p, and scaled, they are `d` and `e` times `number`.
    let mut f = [MASK - 18, MASK, MASK, MASK, MASK].map(|limb| limb as i64);
    let mut g = from_bytes(to_bytes(number)).0.map(|limb| limb as i64);
    let (mut d, mut e, mut balance, mut rounds) = (ZERO, ONE, -1, 0);
    while g != [0; 5] {
        let [top, bottom] = steps(&mut balance, f[0], g[0]);
        (f, g) = (combine_whole(top, &f, &g), combine_whole(bottom, &f, &g));
        (d, e) = (combine(top, d, e), combine(bottom, d, e));
        rounds += 1;
    }
    product(if f[4] < 0 { carried(minus(ZERO, d)) } else { d }, SCALES[rounds])
}

/// The matrix of one round, which only the lowest limbs decide. `f` is odd.
fn steps(balance: &mut i32, mut f: i64, mut g: i64) -> [[i64; 2]; 2] {
    let (mut top, mut bottom, mut left) = ([1, 0], [0, 1_i64], STEPS);
    loop {
        let zeros = (g | 1 << left).trailing_zeros();
        (g, top, left) = (g >> zeros, top.map(|it| it << zeros), left - zeros);
        *balance -= zeros as i32;
        if left == 0 {
            return [top, bottom];
        }
        if *balance < 0 {
            (*balance, f, g, top, bottom) = (-*balance, g, f.wrapping_neg(), bottom, top.map(|it| -it));
        }
        // The multiple of `f` that clears up to six low bits of `g`. Modulo 64, -1/f is f·(f² - 2).
        let bits = left.min(*balance as u32 + 1).min(6);
        let factor = f.wrapping_mul(g).wrapping_mul(f.wrapping_mul(f).wrapping_sub(2)) & ((1 << bits) - 1);
        g = g.wrapping_add(f.wrapping_mul(factor));
        bottom = [bottom[0] + top[0] * factor, bottom[1] + top[1] * factor];
    }
}

/// (u·f + v·g) / 2^51, which is whole.
fn combine_whole([u, v]: [i64; 2], f: &[i64; 5], g: &[i64; 5]) -> [i64; 5] {
    let term = |limb: usize| i128::from(u) * i128::from(f[limb]) + i128::from(v) * i128::from(g[limb]);
    let (mut carry, mut out) = (term(0) >> STEPS, [0; 5]);
    for limb in 1..5 {
        carry += term(limb);
        (out[limb - 1], carry) = (carry as i64 & MASK as i64, carry >> STEPS);
    }
    out[4] = carry as i64;
    out
}

#[inline(always)]
fn combine([u, v]: [i64; 2], d: Tight, e: Tight) -> Tight {
    let term = |factor: i64, number| {
        let signed = if factor < 0 { minus(ZERO, number) } else { relaxed(number) };
        times(signed, loose([factor.unsigned_abs(), 0, 0, 0, 0]))
    };
    carried(plus(term(u, d), term(v, e)))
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
            prop_assert_eq!(to_bytes(product(number, inverse(number))), to_bytes(expected));
        }
    }
}
