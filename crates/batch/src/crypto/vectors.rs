//! The signature check against published cases: Project Wycheproof's, and those of ZIP 215. And against the library,
//! in groups.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use evencast_types::PublicKey;
use proptest::prelude::*;
use sha2::{Digest, Sha512};
use wycheproof::TestResult;
use wycheproof::eddsa::{TestName, TestSet};

use super::{FULL_GROUP, Signature, Signed, comb, holds_by_library, verify_each};

/// The verdict, which is the same before and after the key has a table, and whether the comb alone gave it.
fn judge(key: [u8; 32], message: &[u8], signature: &Signature) -> (bool, bool) {
    let group = [Signed { key: &PublicKey(key), message, signature }];
    let verdicts = [(); 4].map(|()| verify_each(&group)[0]);
    assert_eq!(verdicts, [verdicts[0]; 4]);
    (verdicts[0], comb::each_holds_by_table(&group)[0])
}

#[test]
fn the_comb_passes_every_valid_wycheproof_case_and_no_other() {
    let mut judged = 0;
    for group in TestSet::load(TestName::Ed25519).unwrap().test_groups {
        for case in group.tests {
            // A signature of another length has no place in a batch.
            let Ok(signature) = Signature::try_from(&case.sig[..]) else { continue };
            let (holds, by_comb) = judge(group.key.pk[..].try_into().unwrap(), &case.msg, &signature);
            let is_valid = case.result == TestResult::Valid;
            assert_eq!(by_comb, is_valid, "case {}", case.tc_id);
            // ZIP 215 also takes a point's other encodings.
            let r = CompressedEdwardsY(*signature.first_chunk().unwrap());
            let is_recoded = r.decompress().is_some_and(|point| point.compress() != r);
            assert!(holds == is_valid || is_recoded, "case {}", case.tc_id);
            judged += 1;
        }
    }
    assert!(judged > 130);
}

/// Every encoding of a point of small order: either sign, and y or y + p.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let past_p = |low| {
        std::array::from_fn(|place| match place {
            0 => low,
            31 => 0x7f,
            _ => 0xff,
        })
    };
    let ys = EIGHT_TORSION.iter().map(|point| point.compress().0).chain([0xed, 0xee].map(past_p));
    let with_sign = |mut y: [u8; 32], sign| {
        y[31] = y[31] & 0x7f | sign;
        y
    };
    let mut encodings: Vec<_> = ys.flat_map(|y| [with_sign(y, 0), with_sign(y, 0x80)]).collect();
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

#[test]
fn all_196_small_order_cases_of_zip_215_hold() {
    let encodings = small_order_encodings();
    assert_eq!(encodings.len(), 14);
    for (key, r) in encodings.iter().flat_map(|key| encodings.iter().map(move |r| (key, r))) {
        assert!(judge(*key, b"Zcash", &[*r, [0; 32]].concat().try_into().unwrap()).0);
    }
}

#[test]
fn torsion_in_the_key_or_the_nonce_changes_no_verdict() {
    let (secret, nonce) = (Scalar::from(7_u8).invert(), Scalar::from(11_u8).invert());
    for (in_key, in_nonce) in EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.iter().map(move |b| (a, b))) {
        let key = (EdwardsPoint::mul_base(&secret) + in_key).compress().0;
        let r = (EdwardsPoint::mul_base(&nonce) + in_nonce).compress().0;
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([&r[..], &key, b"order"].concat()).into());
        let signature = [r, (nonce + k * secret).to_bytes()].concat().try_into().unwrap();
        assert!(judge(key, b"order", &signature).0);
        assert_eq!(judge(key, b"other", &signature), (false, false));
    }
}

/// A point's encoding, and its multiple of the base point if its part of small order is left out.
fn point() -> impl Strategy<Value = ([u8; 32], Scalar)> {
    let scalar = || any::<[u8; 32]>().prop_map(Scalar::from_bytes_mod_order);
    let with_torsion = |(it, torsion): (Scalar, usize)| {
        ((EdwardsPoint::mul_base(&it) + EIGHT_TORSION[torsion]).compress().0, it)
    };
    prop_oneof![
        6 => (scalar(), Just(0)).prop_map(with_torsion),
        1 => (scalar(), 1..8_usize).prop_map(with_torsion),
        1 => prop::sample::select(small_order_encodings()).prop_map(|it| (it, Scalar::ZERO)),
        // Half of these are no points.
        1 => (any::<[u8; 32]>(), scalar()),
    ]
}

/// A key and its signature of b"order". Most are true, and the rest are odd or false in each way that we know.
fn signed() -> impl Strategy<Value = (PublicKey, Signature)> {
    (point(), point(), 0..12, 0..512_usize).prop_map(|((key, secret), (r, nonce), fault, bit)| {
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([&r[..], &key, b"order"].concat()).into());
        // With the nonce's negative, the sum differs from `r` only in its sign.
        let s = if fault == 0 { -nonce } else { nonce } + k * secret;
        let mut signature: Signature = [r, s.to_bytes()].concat().try_into().unwrap();
        if fault == 1 {
            signature[bit / 8] ^= 1 << (bit % 8);
        } else if fault == 2 {
            // The same scalar plus the group's order, which is -1 and one more.
            let mut carry = 1;
            for (byte, more) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
                let sum = u16::from(*byte) + u16::from(more) + carry;
                (*byte, carry) = (sum as u8, sum >> 8);
            }
        }
        (PublicKey(key), signature)
    })
}

proptest! {
    #[test]
    fn each_of_a_group_gets_the_librarys_verdict_whatever_the_others_are(all in prop::collection::vec(signed(), 0..=FULL_GROUP + 3)) {
        let group = Vec::from_iter(all.iter().map(|(key, signature)| Signed { key, message: b"order", signature }));
        let (expected, by_table) = (Vec::from_iter(group.iter().map(holds_by_library)), comb::each_holds_by_table(&group));
        for (nth, signed) in group.iter().enumerate() {
            let [key, r] = [&signed.key.0[..], &signed.signature[..32]].map(|it| CompressedEdwardsY::from_slice(it).unwrap());
            let is_usual = |it: CompressedEdwardsY| it.decompress().is_some_and(|point| point.is_torsion_free() && point.compress() == it);
            prop_assert!(by_table[nth] == expected[nth] || expected[nth] && !(is_usual(key) && is_usual(r)));
            prop_assert_eq!(by_table[nth], comb::each_holds_by_table(&[*signed])[0]);
        }
        // The keys earn their tables meanwhile.
        for _ in 0..4 {
            prop_assert_eq!(&verify_each(&group)[..], &expected);
        }
    }
}
