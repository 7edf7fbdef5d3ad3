//! A quicker check of signatures by keys that come again and again, as a roster's do.
//!
//! An Ed25519 check computes `s·B - k·A`, and most of its time goes on 253 doublings. A table of
//! multiples of the key `A`, a signed comb, cuts those to 32, with the library's arithmetic. Where
//! the processor allows, eight combs work side by side, and need 7. All of it is on public values.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, PoisonError, RwLock};

use curve25519_dalek::constants::{ED25519_BASEPOINT_COMPRESSED, ED25519_BASEPOINT_POINT};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::Identity;
use evencast_types::PublicKey;
use evencast_wide::Table as WideComb;
use rustc_hash::FxHashMap;
use sha2::{Digest, Sha512};

use crate::crypto::Signature;

/// A key's table takes 20 KiB, and as long to make as two ordinary checks.
type KeyComb = Comb<8, 32>;
/// There is one base point, so its table can be eight times the size.
type BaseComb = Comb<11, 23>;

/// Enough for the largest venue. Past this the tables are forgotten, with those of keys long gone.
const MOST_KEYS: usize = 12_000;
/// A key that signs only now and then is not worth a table.
const CHECKS_BEFORE_TABLE: u32 = 2;

static BASE: LazyLock<BaseComb> = LazyLock::new(|| Comb::new(ED25519_BASEPOINT_POINT));
static WIDE_BASE: LazyLock<Option<WideComb>> =
    LazyLock::new(|| WideComb::new(&ED25519_BASEPOINT_COMPRESSED.0));

/// Only a memo: no answer depends on what is in it.
static KEYS: LazyLock<RwLock<FxHashMap<PublicKey, Arc<Known>>>> = LazyLock::new(RwLock::default);

#[derive(Default)]
struct Known {
    checks: AtomicU32,
    /// Of the key's negative, if the key is a point.
    table: OnceLock<Option<Table>>,
}

enum Table {
    Wide(WideComb),
    Plain(KeyComb),
}

impl Table {
    fn new(key: &PublicKey) -> Option<Self> {
        let point = -CompressedEdwardsY(key.0).decompress()?;
        Some(WideComb::new(&point.compress().0).map_or_else(|| Self::Plain(Comb::new(point)), Self::Wide))
    }

    /// The encoding of `k` times this table's point, plus `s` times the base point.
    fn combine(&self, k: &Scalar, s: &Scalar) -> [u8; 32] {
        static ALL_ONES: LazyLock<Scalar> = LazyLock::new(|| Scalar::from_bytes_mod_order([0xff; 32]));
        match self {
            Self::Wide(table) => {
                let base = WIDE_BASE.as_ref().expect("one wide table has been made");
                WideComb::sum_of([
                    (table, &signed_digits(k, &ALL_ONES)),
                    (base, &signed_digits(s, &ALL_ONES)),
                ])
            }
            Self::Plain(table) => sum_of([table.terms(k), BASE.terms(s)]).compress().0,
        }
    }
}

/// `all_ones` is the scalar whose digits are all +1. A clear bit stands for -1.
fn signed_digits(scalar: &Scalar, all_ones: &Scalar) -> [u8; 32] {
    (scalar + all_ones).div_by_2().to_bytes()
}

fn look_up(key: &PublicKey) -> Arc<Known> {
    let known = KEYS.read().unwrap_or_else(PoisonError::into_inner).get(key).cloned();
    known.unwrap_or_else(|| {
        let mut keys = KEYS.write().unwrap_or_else(PoisonError::into_inner);
        if keys.len() > MOST_KEYS {
            keys.clear();
        }
        Arc::clone(keys.entry(*key).or_default())
    })
}

/// True only for a signature that holds under ZIP 215. False says nothing: the key may have no
/// table yet, or the signature may hold only with the cofactor.
pub(super) fn holds(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let known = look_up(key);
    if known.table.get().is_none() && known.checks.fetch_add(1, Ordering::Relaxed) < CHECKS_BEFORE_TABLE {
        return false;
    }
    let table = known.table.get_or_init(|| Table::new(key));
    table.as_ref().is_some_and(|table| holds_by(table, key, message, signature))
}

fn holds_by(table: &Table, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let [r, s] = signature.as_chunks::<32>().0 else { return false };
    let Some(s) = Scalar::from_canonical_bytes(*s).into_option() else { return false };
    let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message).finalize();
    let k = Scalar::from_bytes_mod_order_wide(&k.into());
    table.combine(&k, &s) == *r
}

/// A scalar is written with `TEETH * COLUMNS` binary digits that are each +1 or -1. A column takes
/// every `COLUMNS`th digit, and the table has the point times each column whose top digit is +1.
struct Comb<const TEETH: usize, const COLUMNS: usize> {
    table: Box<[EdwardsPoint]>,
    /// The scalar whose digits are all +1.
    all_ones: Scalar,
}

impl<const TEETH: usize, const COLUMNS: usize> Comb<TEETH, COLUMNS> {
    fn new(point: EdwardsPoint) -> Self {
        const { assert!(253 <= TEETH * COLUMNS && TEETH * COLUMNS <= 256) };
        let mut teeth = [point; TEETH];
        for tooth in 1..TEETH {
            teeth[tooth] = (0..COLUMNS).fold(teeth[tooth - 1], |point, _| point + point);
        }
        let (top, others) = teeth.split_last().expect("a comb has teeth");
        let mut table = Vec::with_capacity(1 << others.len());
        table.push(top - others.iter().sum::<EdwardsPoint>());
        for tooth in others {
            let minus_to_plus = tooth + tooth;
            for index in 0..table.len() {
                table.push(table[index] + minus_to_plus);
            }
        }
        let mut all_ones = [0xff; 32];
        all_ones[31] >>= 256 - TEETH * COLUMNS;
        Self { table: table.into(), all_ones: Scalar::from_bytes_mod_order(all_ones) }
    }

    /// `scalar` times the point is the sum of each term times two to the power of its place.
    /// They are copied out together, so that their cache misses overlap.
    fn terms(&self, scalar: &Scalar) -> Vec<Term> {
        let digits = signed_digits(scalar, &self.all_ones);
        let is_plus = |place: usize| usize::from(digits[place / 8] >> (place % 8) & 1);
        let columns: [usize; COLUMNS] = std::array::from_fn(|column| {
            (0..TEETH).map(|tooth| is_plus(tooth * COLUMNS + column) << tooth).sum()
        });
        let top = self.table.len();
        let term = |signs: usize| match signs.checked_sub(top) {
            Some(index) => Term { point: self.table[index], is_plus: true },
            None => Term { point: self.table[top - 1 - signs], is_plus: false },
        };
        columns.into_iter().map(term).collect()
    }
}

struct Term {
    point: EdwardsPoint,
    is_plus: bool,
}

impl Term {
    fn add_to(&self, sum: &mut EdwardsPoint) {
        if self.is_plus { *sum += &self.point } else { *sum -= &self.point }
    }
}

/// The sum of several combs' products, which share their doublings. The longest comes first.
fn sum_of<const N: usize>(products: [Vec<Term>; N]) -> EdwardsPoint {
    let mut sum = EdwardsPoint::identity();
    for column in (0..products[0].len()).rev() {
        sum += sum;
        products.iter().filter_map(|terms| terms.get(column)).for_each(|term| term.add_to(&mut sum));
    }
    sum
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::crypto::{Hash, Production, SecretKey, Suite};

    proptest! {
        #[test]
        fn a_comb_multiplies_as_the_library_does(of_point: [u8; 32], bytes: [u8; 32]) {
            let point = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(of_point));
            let comb = KeyComb::new(point);
            for scalar in [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from_bytes_mod_order(bytes)] {
                prop_assert_eq!(sum_of([comb.terms(&scalar)]), point * scalar);
                prop_assert_eq!(sum_of([BASE.terms(&scalar)]), EdwardsPoint::mul_base(&scalar));
            }
        }

        #[test]
        fn a_table_passes_a_true_signature_and_none_with_a_bit_changed(seed: [u8; 32], digest: Hash, bit in 0..768usize) {
            let secret = SecretKey::from_bytes(seed);
            let (key, mut digest, mut signature) = (secret.public(), digest, Production::sign(&secret, &digest));
            prop_assert_eq!([(); 4].map(|()| holds(&key, &digest, &signature)), [false, false, true, true]);
            let plain = Table::Plain(Comb::new(-CompressedEdwardsY(key.0).decompress().unwrap()));
            prop_assert!(holds_by(&plain, &key, &digest, &signature));
            *signature.iter_mut().chain(&mut digest).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            prop_assert!(!holds(&key, &digest, &signature) && !holds_by(&plain, &key, &digest, &signature));
            prop_assert!(!Production::verify(&key, &digest, &signature));
        }
    }
}
