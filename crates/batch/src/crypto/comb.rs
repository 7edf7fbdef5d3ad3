//! A quicker check of signatures by keys that come again and again, as a roster's do.
//!
//! An Ed25519 check computes `s·B - k·A`, and most of its time goes on 253 doublings. A table of
//! multiples of the key `A` spares nearly all of them.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, PoisonError, RwLock};

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::Scalar;
use evencast_arith::{Group, Multiples, Sum, encode_sums, read_shared_ahead};
use evencast_types::PublicKey;
use rustc_hash::FxHashMap;
use sha2::{Digest, Sha512};

use crate::crypto::Signed;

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
    fn get(&self, key: &PublicKey) -> Option<&Arc<Known>> {
        self.listed.get(key).or_else(|| self.unlisted.get(key))
    }

    fn add_unlisted(&mut self, key: &PublicKey) -> Arc<Known> {
        if self.unlisted.len() >= MOST_UNLISTED {
            self.unlisted.clear();
        }
        Arc::clone(self.unlisted.entry(*key).or_default())
    }

    fn list(&mut self, keys: impl Iterator<Item = PublicKey>) {
        self.listed = keys.map(|key| (key, self.get(&key).cloned().unwrap_or_default())).collect();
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

    /// Counts a check, and gives the table if the key has earned one.
    fn earned_table(&self, key: &PublicKey) -> Option<&Multiples> {
        let is_new =
            self.table.get().is_none() && self.checks.fetch_add(1, Ordering::Relaxed) < CHECKS_BEFORE_TABLE;
        if is_new { None } else { self.table(key) }
    }
}

fn look_up(group: &[Signed<'_>]) -> Group<Arc<Known>> {
    let keys = KEYS.read().unwrap_or_else(PoisonError::into_inner);
    let found = Group::from_iter(group.iter().map(|it| keys.get(it.key).inspect(|it| read_shared_ahead(it))));
    let known = Group::from_iter(found.into_iter().map(Option::<&_>::cloned));
    drop(keys);
    let add = |key| KEYS.write().unwrap_or_else(PoisonError::into_inner).add_unlisted(key);
    known.into_iter().zip(group).map(|(known, it)| known.unwrap_or_else(|| add(it.key))).collect()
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
pub(super) fn each_holds(group: &[Signed<'_>]) -> Group<bool> {
    let known = look_up(group);
    each_holds_by(group, known.iter().zip(group).map(|(known, it)| known.earned_table(it.key)))
}

/// With tables of their own, since other tests' keys can empty the shared memo at any moment.
#[cfg(test)]
pub(super) fn each_holds_by_table(group: &[Signed<'_>]) -> Group<bool> {
    let known = Vec::from_iter(group.iter().map(|_| Known::default()));
    each_holds_by(group, known.iter().zip(group).map(|(known, it)| known.table(it.key)))
}

fn each_holds_by<'a>(
    group: &[Signed<'_>],
    tables: impl Iterator<Item = Option<&'a Multiples>>,
) -> Group<bool> {
    let (mut sums, mut has_sum) = (Group::new(), Group::new());
    for (signed, table) in group.iter().zip(tables) {
        let sum = table.and_then(|table| nonce_of(signed, table));
        has_sum.push(sum.is_some());
        sums.extend(sum);
    }
    let mut nonces = encode_sums(&sums).into_iter();
    let holds =
        |(it, has_sum): (&Signed<'_>, bool)| has_sum && nonces.next().as_ref() == it.signature.first_chunk();
    group.iter().zip(has_sum).map(holds).collect()
}

/// The point that the first half of a true signature encodes.
fn nonce_of<'a>(&Signed { key, message, signature }: &Signed<'_>, point: &'a Multiples) -> Option<Sum<'a>> {
    let [r, s] = signature.as_chunks::<32>().0 else { return None };
    let s = Scalar::from_canonical_bytes(*s).into_option()?;
    let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message).finalize();
    Some(Sum { point, k: Scalar::from_bytes_mod_order_wide(&k.into()), s })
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
            let holds = |message: &Hash, signature: &_| {
                each_holds_by(&[Signed { key: &key, message, signature }], [known.earned_table(&key)].into_iter())[0]
            };
            prop_assert_eq!([(); 4].map(|()| holds(&digest, &signature)), [false, false, true, true]);
            *signature.iter_mut().chain(&mut digest).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            prop_assert!(!holds(&digest, &signature));
            prop_assert!(!Production::verify(&key, &digest, &signature));
        }
    }
}
