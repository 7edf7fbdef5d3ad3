//! One point's table, in the form that suits this processor.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::EdwardsPoint;
use curve25519_dalek::scalar::Scalar;

use crate::comb::Comb;
use crate::field::{Tight, encode};
use crate::plain;
#[cfg(target_arch = "x86_64")]
use crate::{lanes, words};

/// These take up to milliseconds to make, so they come with the first key's table, and not with its first check.
#[cfg(target_arch = "x86_64")]
static LANE_BASE: LazyLock<lanes::LaneComb> = LazyLock::new(|| Comb::new(ED25519_BASEPOINT_POINT));
#[cfg(target_arch = "x86_64")]
static WORD_BASE: LazyLock<words::BaseComb> = LazyLock::new(|| Comb::new(ED25519_BASEPOINT_POINT));
static PLAIN_BASE: LazyLock<plain::BaseComb> = LazyLock::new(|| Comb::new(ED25519_BASEPOINT_POINT));

/// Whether this processor multiplies in eight lanes: Intel's since Ice Lake, and AMD's since Zen 4.
#[cfg(target_arch = "x86_64")]
fn has_lanes() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

/// Multiples of one point of Ed25519's curve. Making them takes as long as three signature checks without.
pub struct Multiples(Form);

enum Form {
    #[cfg(target_arch = "x86_64")]
    Lanes(lanes::LaneComb),
    #[cfg(target_arch = "x86_64")]
    Words(words::KeyComb),
    Plain(plain::KeyComb),
}

impl Multiples {
    pub fn new(point: EdwardsPoint) -> Self {
        #[cfg(target_arch = "x86_64")]
        if has_lanes() {
            LazyLock::force(&LANE_BASE);
            return Self(Form::Lanes(Comb::new(point)));
        } else if words::is_usable() {
            LazyLock::force(&WORD_BASE);
            return Self(Form::Words(Comb::new(point)));
        }
        LazyLock::force(&PLAIN_BASE);
        Self(Form::Plain(Comb::new(point)))
    }

    /// The encoding of `k` times the point plus `s` times the base point. Where the point has a part of
    /// small order, the sum may be off by one too.
    pub fn combine(&self, k: &Scalar, s: &Scalar) -> [u8; 32] {
        encode(match &self.0 {
            #[cfg(target_arch = "x86_64")]
            Form::Lanes(key) => {
                // SAFETY: `new` makes this form only where the processor has the features.
                unsafe { lanes::sum_of(key, k, &LANE_BASE, s) }
            }
            #[cfg(target_arch = "x86_64")]
            Form::Words(key) => {
                // SAFETY: `new` makes this form only where the processor has the features.
                unsafe { words::sum_of(key, k, &WORD_BASE, s) }
            }
            Form::Plain(key) => plain_sum(key, k, s),
        })
    }
}

fn plain_sum(key: &plain::KeyComb, k: &Scalar, s: &Scalar) -> [Tight; 3] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("bmi2") {
        #[target_feature(enable = "bmi2")]
        fn with_mulx(key: &plain::KeyComb, k: &Scalar, s: &Scalar) -> [Tight; 3] {
            plain::sum_of(key, k, &PLAIN_BASE, s)
        }
        // SAFETY: the processor has the feature that this is compiled for.
        return unsafe { with_mulx(key, k, s) };
    }
    plain::sum_of(key, k, &PLAIN_BASE, s)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use proptest::prelude::*;

    use super::*;

    fn scalar() -> impl Strategy<Value = Scalar> {
        let edges = prop::sample::select(vec![Scalar::ZERO, Scalar::ONE, -Scalar::ONE]);
        prop_oneof![1 => edges, 3 => any::<[u8; 32]>().prop_map(Scalar::from_bytes_mod_order)]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(1000))]
        #[test]
        fn each_form_gives_the_librarys_sum(of_point in scalar(), k in scalar(), s in scalar(), torsion in 1..8_usize) {
            let point = EdwardsPoint::mul_base(&of_point);
            let expected = point * k + EdwardsPoint::mul_base(&s);
            let mut forms = vec![Multiples::new as fn(_) -> _, |point| Multiples(Form::Plain(Comb::new(point)))];
            #[cfg(target_arch = "x86_64")]
            if words::is_usable() {
                forms.push(|point| Multiples(Form::Words(Comb::new(point))));
            }
            for make in forms {
                prop_assert_eq!(make(point).combine(&k, &s), expected.compress().0);
                let mixed = CompressedEdwardsY(make(point + EIGHT_TORSION[torsion]).combine(&k, &s));
                prop_assert!((mixed.decompress().unwrap() - expected).is_small_order());
            }
        }
    }
}
