//! Arithmetic on public values, with AVX-512. No library offers these steps without build flags.
//!
//! It is only ever a short cut. On other processors every function declines, and the caller goes on to a
//! library. Unsafe code only calls what the processor has been seen to run, and loads and stores slices.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod bytes;
#[cfg(target_arch = "x86_64")]
mod comb;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod point;

/// Whether this processor has all that the crate uses: Intel's since Ice Lake, and AMD's since Zen 4.
pub fn is_available() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512ifma")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("gfni");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Adds to each of `sums` its byte of `input` times one factor, in a field of 256 elements. `of_bits` has
/// the factor's products with 1, 2, 4 and so on. False if the processor is not one for this crate.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn add_products(of_bits: [u8; 8], input: &[u8], sums: &mut [u8]) -> bool {
    #[cfg(target_arch = "x86_64")]
    if is_available() {
        // SAFETY: the processor has the features that this is compiled for.
        unsafe { bytes::add_products(of_bits, input, sums) };
        return true;
    }
    false
}

/// Multiples of one point of Ed25519's curve, in 8 KiB.
pub struct Table(#[cfg(target_arch = "x86_64")] Box<comb::Comb>);

#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
impl Table {
    /// None if the bytes are not a point, or the processor is not one for this crate.
    pub fn new(point: &[u8; 32]) -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        if is_available() {
            // SAFETY: the processor has the features that this is compiled for.
            return unsafe { comb::Comb::new(point) }.map(Self);
        }
        None
    }

    /// The encoding of the sum of each point times its scalar. A scalar is given as 256 digits, least
    /// first, in which a set bit stands for +1 and a clear one for -1.
    pub fn sum_of(products: [(&Self, &[u8; 32]); 2]) -> [u8; 32] {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: there is a table, so `new` has seen the features.
        return unsafe { comb::sum_of(products.map(|(table, digits)| (&*table.0, digits))) };
        #[cfg(not(target_arch = "x86_64"))]
        unreachable!("no table can be made here")
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
    use curve25519_dalek::traits::Identity;
    use proptest::prelude::*;

    use super::*;

    fn times(point: EdwardsPoint, digits: &[u8; 32]) -> EdwardsPoint {
        let term = |place: usize| if digits[place / 8] >> (place % 8) & 1 == 1 { point } else { -point };
        (0..256).rev().fold(EdwardsPoint::identity(), |sum, place| sum + sum + term(place))
    }

    /// Runs of zeros and ones, which make the longest carries, and anything else.
    fn bytes() -> impl Strategy<Value = [u8; 32]> {
        let edge = || prop_oneof![4 => Just(0), 4 => Just(0xff), 1 => any::<u8>()];
        let around = |fill| {
            (any::<u8>(), edge()).prop_map(move |(low, high)| {
                std::array::from_fn(|at| {
                    if at == 0 {
                        low
                    } else if at == 31 {
                        high
                    } else {
                        fill
                    }
                })
            })
        };
        let small_order = (0..8_usize).prop_map(|index| EIGHT_TORSION[index].compress().0);
        prop_oneof![any::<[u8; 32]>(), prop::array::uniform32(edge()), around(0), around(0xff), small_order]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]
        #[test]
        fn any_bytes_give_the_points_and_sums_that_the_library_gives(of in [bytes(), bytes()], digits in [bytes(), bytes()]) {
            let (tables, points) = (of.map(|it| Table::new(&it)), of.map(|it| CompressedEdwardsY(it).decompress()));
            prop_assert_eq!(tables.each_ref().map(Option::is_some), points.map(|it| it.is_some() && is_available()));
            if let ([Some(a), Some(b)], [Some(p), Some(q)]) = (&tables, points) {
                let expected = times(p, &digits[0]) + times(q, &digits[1]);
                prop_assert_eq!(Table::sum_of([(a, &digits[0]), (b, &digits[1])]), expected.compress().0);
            }
        }
    }
}
