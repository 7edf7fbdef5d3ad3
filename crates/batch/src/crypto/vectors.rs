//! The signature check against published cases: Project Wycheproof's, and those of ZIP 215.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use evencast_types::PublicKey;
use sha2::{Digest, Sha512};
use wycheproof::TestResult;
use wycheproof::eddsa::{TestName, TestSet};

use super::{Signature, comb, verify};

/// The verdict, which is the same before and after the key has a table, and whether the comb alone gave it.
fn judge(key: [u8; 32], message: &[u8], signature: &Signature) -> (bool, bool) {
    let key = &PublicKey(key);
    let verdicts = [(); 4].map(|()| verify(key, message, signature));
    assert_eq!(verdicts, [verdicts[0]; 4]);
    (verdicts[0], comb::holds_by_table(key, message, signature))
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
