//! A quicker check of signatures by keys that come again and again, as a roster's do.
//!
//! An Ed25519 check computes `s·B - k·A`, and most of its time goes on 253 doublings. A table of
//! multiples of the key `A` spares nearly all of them.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, PoisonError, RwLock};

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::Scalar;
use evencast_arith::Multiples;
use evencast_types::PublicKey;
use rustc_hash::FxHashMap;
use sha2::{Digest, Sha512};

use crate::crypto::Signature;

/// Of the keys that no roster lists. Anyone can make such keys up, so past this all of them are forgotten.
const MOST_UNLISTED: usize = 256;
/// A key that signs only now and then is not worth a table.
const CHECKS_BEFORE_TABLE: u32 = 2;

/// Only a memo: no answer depends on what is in it.
static KEYS: LazyLock<RwLock<Keys>> = LazyLock::new(RwLock::default);

#[derive(Default)]
struct Keys {
    listed: FxHashMap<PublicKey, Arc<Known>>,
    unlisted: FxHashMap<PublicKey, Arc<Known>>,
}

impl Keys {
    fn get(&self, key: &PublicKey) -> Option<Arc<Known>> {
        self.listed.get(key).or_else(|| self.unlisted.get(key)).cloned()
    }

    fn add_unlisted(&mut self, key: &PublicKey) -> Arc<Known> {
        if self.unlisted.len() >= MOST_UNLISTED {
            self.unlisted.clear();
        }
        Arc::clone(self.unlisted.entry(*key).or_default())
    }

    fn list(&mut self, keys: impl Iterator<Item = PublicKey>) {
        self.listed = keys.map(|key| (key, self.get(&key).unwrap_or_default())).collect();
    }
}

#[derive(Default)]
struct Known {
    checks: AtomicU32,
    /// Of the key's negative, if the key is a point.
    table: OnceLock<Option<Multiples>>,
}

impl Known {
    fn table(&self, key: &PublicKey) -> Option<&Multiples> {
        let make = || CompressedEdwardsY(key.0).decompress().map(|point| Multiples::new(-point));
        self.table.get_or_init(make).as_ref()
    }

    fn holds(&self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        if self.table.get().is_none() && self.checks.fetch_add(1, Ordering::Relaxed) < CHECKS_BEFORE_TABLE {
            return false;
        }
        self.table(key).is_some_and(|table| holds_by(table, key, message, signature))
    }
}

fn look_up(key: &PublicKey) -> Arc<Known> {
    let known = KEYS.read().unwrap_or_else(PoisonError::into_inner).get(key);
    known.unwrap_or_else(|| KEYS.write().unwrap_or_else(PoisonError::into_inner).add_unlisted(key))
}

/// The tables of these keys stay, whatever other keys come.
pub(super) fn list_keys(keys: impl Iterator<Item = PublicKey>) {
    KEYS.write().unwrap_or_else(PoisonError::into_inner).list(keys);
}

/// Makes the table of a member's `key` now, so that no signature waits for that.
pub fn prepare_key(key: &PublicKey) {
    let known =
        Arc::clone(KEYS.write().unwrap_or_else(PoisonError::into_inner).listed.entry(*key).or_default());
    known.table(key);
}

/// True only for a signature that holds under ZIP 215. False says nothing: the key may have no
/// table yet, or the signature may hold only with the cofactor.
pub(super) fn holds(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    look_up(key).holds(key, message, signature)
}

/// With a table of its own, since other tests' keys can empty the shared memo at any moment.
#[cfg(test)]
pub(super) fn holds_by_table(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    Known::default().table(key).is_some_and(|table| holds_by(table, key, message, signature))
}

fn holds_by(table: &Multiples, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let [r, s] = signature.as_chunks::<32>().0 else { return false };
    let Some(s) = Scalar::from_canonical_bytes(*s).into_option() else { return false };
    let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message).finalize();
    let k = Scalar::from_bytes_mod_order_wide(&k.into());
    table.combine(&k, &s) == *r
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::crypto::{Hash, Production, SecretKey, Suite};

    #[test]
    fn made_up_keys_push_out_no_members_table() {
        let [stays, leaves] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]).public());
        let mut keys = Keys::default();
        keys.list([stays, leaves].into_iter());
        assert!(keys.get(&stays).unwrap().table(&stays).is_some());
        for junk in 0..50_000u32 {
            keys.add_unlisted(&PublicKey(blake3::hash(&junk.to_le_bytes()).into()));
        }
        keys.list([stays].into_iter());
        assert!(keys.get(&stays).unwrap().table.get().is_some());
        assert!(keys.get(&leaves).is_none() && keys.unlisted.len() <= MOST_UNLISTED);
    }

    proptest! {
        #[test]
        fn a_table_passes_a_true_signature_and_none_with_a_bit_changed(seed: [u8; 32], digest: Hash, bit in 0..768usize) {
            let secret = SecretKey::from_bytes(seed);
            let (key, mut digest, mut signature) = (secret.public(), digest, Production::sign(&secret, &digest));
            // Other tests' keys can empty the shared memo at any moment.
            let known = Known::default();
            prop_assert_eq!([(); 4].map(|()| known.holds(&key, &digest, &signature)), [false, false, true, true]);
            *signature.iter_mut().chain(&mut digest).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            prop_assert!(!known.holds(&key, &digest, &signature));
            prop_assert!(!Production::verify(&key, &digest, &signature));
        }
    }
}
