//! An inverse by Bernstein and Yang's division steps. Its time depends on the number, so it is only for public ones.

use std::sync::LazyLock;

use crate::field::{MASK, ONE, Tight, carried, minus, power_inverse, product, tight, to_bytes};

const STEPS: u32 = 62;
const LOW: i64 = (1 << STEPS) - 1;
/// No number takes more than 738 steps.
const ROUNDS: usize = 12;

/// Least first, each worth 2^62 of the one before. Only the last may be negative.
type Signed = [i64; 5];

/// What each round has multiplied by, divided out.
static UNDO: LazyLock<Vec<Tight>> = LazyLock::new(|| {
    let one_round = power_inverse(tight([0, 1 << (STEPS - 51), 0, 0, 0]));
    std::iter::successors(Some(one_round), |it| Some(product(*it, one_round))).take(ROUNDS).collect()
});

/// The answer is checked by a product, so nothing rests on the steps but speed. Zero has none.
pub fn quick_inverse(number: Tight) -> Option<Tight> {
    let bytes = to_bytes(number);
    let [a, b, c, d] = std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
    let mut g = [a, a >> 62 | b << 2, b >> 60 | c << 4, c >> 58 | d << 6, d >> 56].map(|it| it as i64 & LOW);
    let (mut f, mut balance) = ([LOW - 18, LOW, LOW, LOW, 127], -1);
    // Times the number, these are f and g, times 2^62 for each round so far.
    let (mut of_f, mut of_g) = ([0; 5], [1, 0, 0, 0, 0]);
    for undo in &*UNDO {
        let [first, second] = steps(&mut balance, f[0], g[0]);
        (f, g) = (mixed(first, &f, &g), mixed(second, &f, &g));
        if g == [0; 5] {
            let row = first.map(|it| if f[4] < 0 { -it } else { it });
            let inverse = product(element(mixed_in_field(row, &of_f, &of_g)), *undo);
            return (to_bytes(product(inverse, number)) == to_bytes(ONE)).then_some(inverse);
        }
        (of_f, of_g) = (mixed_in_field(first, &of_f, &of_g), mixed_in_field(second, &of_f, &of_g));
    }
    None
}

/// One round's steps, which the lowest limbs decide. Each row says how to make the next f or g, times 2^62.
fn steps(balance: &mut i32, mut f: i64, mut g: i64) -> [[i64; 2]; 2] {
    let (mut first, mut second, mut left) = ([1_i64, 0], [0_i64, 1], STEPS);
    loop {
        let zeros = (g | 1 << left).trailing_zeros();
        (g, first, left) = (g >> zeros, first.map(|it| it << zeros), left - zeros);
        *balance -= zeros as i32;
        if left == 0 {
            return [first, second];
        }
        if *balance < 0 {
            (*balance, f, g) = (-*balance, g, f.wrapping_neg());
            (first, second) = (second, first.map(i64::wrapping_neg));
        }
        // An odd f times f·f - 2 is -1 modulo 64, so this multiple of f clears up to six bits of g.
        let bits = (*balance as u32 + 1).min(left).min(6);
        let factor = g.wrapping_mul(f).wrapping_mul(f.wrapping_mul(f).wrapping_sub(2)) & ((1 << bits) - 1);
        g = g.wrapping_add(f.wrapping_mul(factor));
        second = [0, 1].map(|at| second[at].wrapping_add(first[at].wrapping_mul(factor)));
    }
}

fn mixed([u, v]: [i64; 2], f: &Signed, g: &Signed) -> Signed {
    let term = |at: usize| i128::from(u) * i128::from(f[at]) + i128::from(v) * i128::from(g[at]);
    let (mut sum, mut out) = (term(0) >> STEPS, [0; 5]);
    for at in 1..5 {
        sum += term(at);
        (out[at - 1], sum) = (sum as i64 & LOW, sum >> STEPS);
    }
    out[4] = sum as i64;
    out
}

/// The same modulo p, on limbs of 51 bits that may be negative.
fn mixed_in_field([u, v]: [i64; 2], f: &[i64; 5], g: &[i64; 5]) -> [i64; 5] {
    let (mut sum, mut out) = (0, [0; 5]);
    for at in 0..5 {
        sum += i128::from(u) * i128::from(f[at]) + i128::from(v) * i128::from(g[at]);
        (out[at], sum) = (sum as i64 & MASK as i64, sum >> 51);
    }
    sum = 19 * sum + i128::from(out[0]);
    (out[0], out[1]) = (sum as i64 & MASK as i64, out[1] + (sum >> 51) as i64);
    out
}

fn element(limbs: [i64; 5]) -> Tight {
    let part = |sign: i64| tight(limbs.map(|it| (sign * it).max(0) as u64));
    carried(minus(part(1), part(-1)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::field::from_bytes;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn the_steps_invert_all_but_zero(bytes in prop::array::uniform32(prop_oneof![Just(0), Just(0xff), any::<u8>()])) {
            let number = from_bytes(bytes);
            let expected = Some(to_bytes(power_inverse(number))).filter(|it| *it != [0; 32]);
            prop_assert_eq!(quick_inverse(number).map(to_bytes), expected);
        }
    }
}
