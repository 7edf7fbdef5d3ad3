//! One point's table, in the form that suits this processor.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::EdwardsPoint;
use curve25519_dalek::scalar::Scalar;

use crate::comb::Comb;
use crate::field::{Tight, encode_all};
use crate::{FULL_GROUP, Group, plain};
#[cfg(target_arch = "x86_64")]
use crate::{lanes, words};

/// These take up to milliseconds to make, so they come with the first key's table, and not with its first check.
#[cfg(target_arch = "x86_64")]
static LANE_BASE: LazyLock<lanes::BaseComb> = LazyLock::new(|| Comb::new(ED25519_BASEPOINT_POINT));
#[cfg(target_arch = "x86_64")]
static WORD_BASE: LazyLock<words::BaseComb> = LazyLock::new(|| Comb::new(ED25519_BASEPOINT_POINT));
static PLAIN_BASE: LazyLock<plain::BaseComb> = LazyLock::new(|| Comb::new(ED25519_BASEPOINT_POINT));

/// Multiples of one point of Ed25519's curve. Making them takes as long as three signature checks without.
pub struct Multiples(Form);

enum Form {
    #[cfg(target_arch = "x86_64")]
    Lanes(lanes::KeyComb),
    #[cfg(target_arch = "x86_64")]
    Words(words::KeyComb),
    Plain(plain::KeyComb),
}

impl Multiples {
    pub fn new(point: EdwardsPoint) -> Self {
        #[cfg(target_arch = "x86_64")]
        if lanes::is_usable() {
            LazyLock::force(&LANE_BASE);
            return Self(Form::Lanes(Comb::new(point)));
        } else if words::is_usable() {
            LazyLock::force(&WORD_BASE);
            return Self(Form::Words(Comb::new(point)));
        }
        LazyLock::force(&PLAIN_BASE);
        Self(Form::Plain(Comb::new(point)))
    }
}

/// `k` times a point plus `s` times the base point.
#[derive(Clone, Copy)]
pub struct Sum<'a> {
    pub point: &'a Multiples,
    pub k: Scalar,
    pub s: Scalar,
}

/// The encoding of each sum. Where its point has a part of small order, a sum may be off by one too.
///
/// No sum depends on the others. The formulas are complete, so no z is zero, whatever the points and scalars are.
pub fn encode_sums(mut sums: &[Sum<'_>]) -> Group<[u8; 32]> {
    let mut points = Group::new();
    while let [Sum { point, k, s }, ..] = sums {
        let done = points.len();
        match &point.0 {
            #[cfg(target_arch = "x86_64")]
            Form::Lanes(_) => sum_in_lanes(sums, &mut points),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `new` makes this form only where the processor has the features.
            Form::Words(key) => points.push(unsafe { words::sum_of(key, k, &WORD_BASE, s) }),
            Form::Plain(key) => points.push(plain_sum(key, k, s)),
        }
        sums = &sums[points.len() - done..];
    }
    encode_all(&points)
}

/// Takes the first of `sums`, and as many more as can share the lanes with it.
#[cfg(target_arch = "x86_64")]
fn sum_in_lanes(sums: &[Sum<'_>], points: &mut Group<[Tight; 3]>) {
    let (mut keys, mut bases) = (Group::new(), Group::new());
    for Sum { point, k, s } in &sums[..FULL_GROUP.min(1 << sums.len().ilog2())] {
        let Form::Lanes(key) = &point.0 else { unreachable!("a processor has one form") };
        keys.push((key, lanes::KeyComb::digits(k)));
        bases.push((&*LANE_BASE, lanes::BaseComb::digits(s)));
    }
    // SAFETY: `new` makes this form only where the processor has the features.
    unsafe { lanes::sums_of(&keys, &bases, |point| points.push(point)) }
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
        fn each_form_gives_the_librarys_sums_in_a_group_of_any_size(
            group in prop::collection::vec((scalar(), scalar(), scalar(), prop_oneof![Just(0), 1..8_usize]), 0..=2 * FULL_GROUP)
        ) {
            let mut forms = vec![Multiples::new as fn(_) -> _, |point| Multiples(Form::Plain(Comb::new(point)))];
            #[cfg(target_arch = "x86_64")]
            if words::is_usable() {
                forms.push(|point| Multiples(Form::Words(Comb::new(point))));
            }
            for make in forms {
                let tables = Vec::from_iter(group.iter().map(|it| make(EdwardsPoint::mul_base(&it.0) + EIGHT_TORSION[it.3])));
                let sums = Vec::from_iter(tables.iter().zip(&group).map(|(point, &(_, k, s, _))| Sum { point, k, s }));
                let encodings = encode_sums(&sums);
                prop_assert_eq!(encodings.len(), group.len());
                for (encoding, (of_point, k, s, torsion)) in encodings.into_iter().zip(&group) {
                    let expected = EdwardsPoint::mul_base(&(of_point * k + s));
                    prop_assert!((CompressedEdwardsY(encoding).decompress().unwrap() - expected).is_small_order());
                    prop_assert!(*torsion > 0 || encoding == expected.compress().0);
                }
            }
        }
    }
}
