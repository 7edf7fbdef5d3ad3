//! The same sum as `plain`, which is its portable twin, on four whole words. A product takes fewer instructions with two chains of carries.

use std::arch::asm;
use std::arch::x86_64::{_MM_HINT_T0, _addcarry_u64, _mm_prefetch, _subborrow_u64};

use curve25519_dalek::scalar::Scalar;

use crate::comb::{Addend, Comb};
use crate::field::{MASK, Tight, carried, loose, tight, to_bytes};

/// How many columns ahead the entries are asked for.
const AHEAD: usize = 4;

/// Least first. Any value below 2^256 stands for itself modulo p, and 2^256 is 38.
type Words = [u64; 4];

#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct WordAddend([Words; 3]);

impl From<Addend> for WordAddend {
    fn from(Addend(parts, ..): Addend) -> Self {
        let words = |bytes: [u8; 32]| std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        Self(parts.map(|limbs| words(to_bytes(tight(limbs)))))
    }
}

/// 12 KiB.
pub type KeyComb = Comb<2, 7, 19, WordAddend>;
pub type BaseComb = Comb<2, 11, 12, WordAddend>;

fn limbs([a, b, c, d]: Words) -> Tight {
    let [a, b, c, low] = [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39].map(|it| it & MASK);
    carried(loose([a, b, c, low, d >> 12]))
}

macro_rules! with_carries {
    ($name:ident, $step:ident, $last:ident) => {
        #[inline]
        #[target_feature(enable = "adx,bmi2")]
        fn $name(a: &Words, b: &Words) -> Words {
            let mut out = [0; 4];
            let mut carry = 0;
            for at in 0..4 {
                carry = $step(carry, a[at], b[at], &mut out[at]);
            }
            let folded = [38 * u64::from(carry), 0, 0, 0];
            carry = 0;
            for at in 0..4 {
                carry = $step(carry, out[at], folded[at], &mut out[at]);
            }
            // After a second carry the lowest word has room.
            out[0] = out[0].$last(38 * u64::from(carry));
            out
        }
    };
}
with_carries!(plus, _addcarry_u64, wrapping_add);
with_carries!(minus, _subborrow_u64, wrapping_sub);

/// Adds `a` times one word of `b` to the four words that are named first, and starts the fifth.
#[rustfmt::skip]
macro_rules! row {
    ($offset:literal, $w0:literal, $w1:literal, $w2:literal, $w3:literal, $w4:literal) => { concat!(
        "mov rdx, [{b} + ", $offset, "]; xor ", $w4, ", ", $w4, ";",
        "mulx {high}, {low}, [{a}];      adox ", $w0, ", {low}; adcx ", $w1, ", {high};",
        "mulx {high}, {low}, [{a} + 8];  adox ", $w1, ", {low}; adcx ", $w2, ", {high};",
        "mulx {high}, {low}, [{a} + 16]; adox ", $w2, ", {low}; adcx ", $w3, ", {high};",
        "mulx {high}, {low}, [{a} + 24]; adox ", $w3, ", {low}; adcx {high}, ", $w4, "; adox ", $w4, ", {high}",
    ) };
}

#[inline]
#[target_feature(enable = "adx,bmi2")]
fn times(a: &Words, b: &Words) -> Words {
    let (w0, w1, w2, w3);
    // SAFETY: it reads the four words behind each reference, and writes only to the registers that it names.
    unsafe {
        asm!(
            "mov rdx, [{b}]; mulx {w1}, {w0}, [{a}]",
            "mulx {w2}, {low}, [{a} + 8];  add {w1}, {low}",
            "mulx {w3}, {low}, [{a} + 16]; adc {w2}, {low}",
            "mulx {w4}, {low}, [{a} + 24]; adc {w3}, {low}; adc {w4}, 0",
            row!(8, "{w1}", "{w2}", "{w3}", "{w4}", "{w5}"),
            row!(16, "{w2}", "{w3}", "{w4}", "{w5}", "{w6}"),
            row!(24, "{w3}", "{w4}", "{w5}", "{w6}", "{b}"),
            "mov edx, 38; xor {high}, {high}",
            "mulx {w4}, {low}, {w4}; adox {w0}, {low}; adcx {w1}, {w4}",
            "mulx {w5}, {low}, {w5}; adox {w1}, {low}; adcx {w2}, {w5}",
            "mulx {w6}, {low}, {w6}; adox {w2}, {low}; adcx {w3}, {w6}",
            "mulx {b}, {low}, {b};   adox {w3}, {low}; adcx {b}, {high}; adox {b}, {high}",
            // What lies from bit 255 up is small, and is worth 19 each.
            "btr {w3}, 63; adc {b}, {b}; imul {b}, {b}, 19",
            "add {w0}, {b}; adc {w1}, 0; adc {w2}, 0; adc {w3}, 0",
            a = in(reg) a, b = inout(reg) std::ptr::from_ref(b) => _,
            w0 = out(reg) w0, w1 = out(reg) w1, w2 = out(reg) w2, w3 = out(reg) w3,
            w4 = out(reg) _, w5 = out(reg) _, w6 = out(reg) _, low = out(reg) _, high = out(reg) _, out("rdx") _,
            options(pure, readonly, nostack),
        );
    }
    [w0, w1, w2, w3]
}

#[target_feature(enable = "adx,bmi2,avx2")]
pub fn sum_of(key: &KeyComb, k: &Scalar, base: &BaseComb, s: &Scalar) -> [Tight; 3] {
    let (of_key, of_base) = (key.terms(k), base.terms(s));
    let terms = |column: usize| {
        let of_key = of_key.iter().filter_map(move |it| it.get(column));
        of_key.chain(of_base.iter().filter_map(move |it| it.get(column)))
    };
    // A key's table is seldom in cache, so each column is asked for while those before it are added.
    let ask_for = |column| {
        for (WordAddend(entry), _) in terms(column) {
            _mm_prefetch::<_MM_HINT_T0>(entry[0].as_ptr().cast());
            _mm_prefetch::<_MM_HINT_T0>(entry[2].as_ptr().cast());
        }
    };
    for nth in 1..=AHEAD {
        ask_for(KeyComb::COLUMNS - nth);
    }
    // As in `plain`: x is e·f, y is g·h, z is f·g and t is e·h. A subtraction swaps f and g, by index and not by a copy.
    let ([mut e, mut h], mut sides, mut f) = ([[0; 4], [1, 0, 0, 0]], [[1, 0, 0, 0]; 2], 0);
    for column in (0..KeyComb::COLUMNS).rev() {
        ask_for(column.wrapping_sub(AHEAD));
        for &(WordAddend(entry), is_minus) in terms(column) {
            let (x, y) = (times(&e, &sides[f]), times(&sides[1 - f], &h));
            let (t, z) = (times(&e, &h), times(&sides[0], &sides[1]));
            f = usize::from(is_minus);
            let (less, more, d) = (minus(&y, &x), plus(&y, &x), plus(&z, &z));
            let (c, a, b) = (times(&t, &entry[2]), times(&less, &entry[1 - f]), times(&more, &entry[f]));
            (sides, e, h) = ([minus(&d, &c), plus(&d, &c)], minus(&b, &a), plus(&b, &a));
        }
        if column > 0 {
            let [x, y, z] = [times(&e, &sides[f]), times(&sides[1 - f], &h), times(&sides[0], &sides[1])];
            let both = plus(&x, &y);
            let (a, b, c, both) = (times(&x, &x), times(&y, &y), times(&z, &z), times(&both, &both));
            (h, sides[1], f) = (plus(&a, &b), minus(&a, &b), 0);
            (e, sides[0]) = (minus(&h, &both), plus(&plus(&c, &c), &sides[1]));
        }
    }
    [times(&e, &sides[f]), times(&sides[1 - f], &h), times(&sides[0], &sides[1])].map(limbs)
}

pub fn is_usable() -> bool {
    is_x86_feature_detected!("adx") && is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("avx2")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::field;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(200_000))]
        #[test]
        fn words_agree_with_the_proven_arithmetic(both in prop::array::uniform2(prop::array::uniform4(
            prop_oneof![0..40_u64, u64::MAX - 40.., Just(u64::MAX), Just(0), Just(u64::MAX >> 1), any::<u64>()]
        ))) {
            let ([a, b], [x, y]) = (both, both.map(limbs));
            let expected = [carried(field::plus(x, y)), carried(field::minus(x, y)), field::product(x, y)];
            if is_usable() {
                // SAFETY: the processor has the features.
                let ours = unsafe { [plus(&a, &b), minus(&a, &b), times(&a, &b)] };
                prop_assert_eq!(ours.map(limbs).map(to_bytes), expected.map(to_bytes));
            }
        }
    }
}
