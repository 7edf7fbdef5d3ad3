//! Keys, signatures and sealing.

mod comb;
mod noise;
#[cfg(test)]
mod vectors;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use evencast_types::{PublicKey, Roster};
use std::sync::Arc;
use zeroize::Zeroizing;

pub use comb::prepare_key;
pub use evencast_arith::{FULL_GROUP, Group};

pub const TAG_BYTES: usize = 16;
pub type Tag = [u8; TAG_BYTES];
pub type Hash = [u8; 32];
pub type Signature = [u8; 64];
/// An ephemeral public key and a tag.
pub type NoiseMessage = [u8; 48];
pub type SessionKey = [u8; 16];

/// A signature, and what it should be of.
#[derive(Clone, Copy)]
struct Signed<'a> {
    key: &'a PublicKey,
    message: &'a [u8],
    signature: &'a Signature,
}

/// The two sides of a handshake, as one of them sees it.
#[derive(Clone, Copy)]
pub struct Parties<'a> {
    pub mine: &'a SecretKey,
    pub theirs: &'a PublicKey,
    /// What the session is for. Both sides must give the same.
    pub prologue: &'a [u8],
}

/// A node's Ed25519 key. It signs batches, and shakes hands in its X25519 form.
#[derive(Clone)]
pub struct SecretKey {
    seed: Zeroizing<[u8; 32]>,
    signing: SigningKey,
}

impl SecretKey {
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self { signing: SigningKey::from(seed), seed: Zeroizing::new(seed) }
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.signing).into())
    }
}

/// Whether `key` is a point that a secret key can stand behind.
pub fn is_usable(key: &PublicKey) -> bool {
    CompressedEdwardsY(key.0).decompress().is_some_and(|point| !point.is_small_order())
}

/// The costly primitives. A node runs [`Production`]; a large simulation may swap in cheap ones.
pub trait Suite: Send + Sync + 'static {
    /// A key made ready for sealing. It is cheap to clone.
    type Cipher: Clone + Send + Sync + 'static;
    /// A handshake that waits for its answer.
    type Initiator: Send + 'static;

    /// The secret that two nodes share: the same from either side.
    fn agree(mine: &SecretKey, theirs: &PublicKey) -> Option<[u8; 32]>;
    /// `fresh` is the ephemeral key: secret, and never used again.
    fn initiate(parties: Parties<'_>, fresh: [u8; 32]) -> Option<(Self::Initiator, NoiseMessage)>;
    fn respond(
        parties: Parties<'_>,
        fresh: [u8; 32],
        offer: &NoiseMessage,
    ) -> Option<(SessionKey, NoiseMessage)>;
    fn finish(initiator: Self::Initiator, answer: &NoiseMessage) -> Option<SessionKey>;
    fn cipher(key: &[u8; 16]) -> Self::Cipher;
    fn seal(cipher: &Self::Cipher, nonce: [u8; 12], header: &[u8], text: &mut [u8]) -> Tag;
    /// Opens `sealed`, which ends with its tag, in place.
    fn open(cipher: &Self::Cipher, nonce: [u8; 12], header: &[u8], sealed: &mut [u8]) -> bool;
    fn sign(key: &SecretKey, digest: &Hash) -> Signature;
    fn verify(key: &PublicKey, digest: &Hash, signature: &Signature) -> bool;
    /// What [`Self::verify`] says of each. Up to [`FULL_GROUP`] may cost less together.
    fn verify_each(group: &[(&PublicKey, Hash, &Signature)]) -> Group<bool> {
        group.iter().map(|(key, digest, signature)| Self::verify(key, digest, signature)).collect()
    }
    /// These members' signatures will come again and again.
    fn follow_roster(_roster: &Roster) {}
    /// Begins to load `cipher` into the cache.
    fn read_ahead(_cipher: &Self::Cipher) {}
}

/// Noise KK, AES-128-GCM and Ed25519 under the rules of ZIP 215, by which all checkers agree.
#[derive(Clone, Copy, Debug)]
pub struct Production;

impl Suite for Production {
    type Cipher = Arc<LessSafeKey>;
    type Initiator = snow::HandshakeState;

    fn agree(mine: &SecretKey, theirs: &PublicKey) -> Option<[u8; 32]> {
        noise::agree(mine, theirs)
    }

    fn initiate(parties: Parties<'_>, fresh: [u8; 32]) -> Option<(Self::Initiator, NoiseMessage)> {
        noise::initiate(parties, fresh)
    }

    fn respond(
        parties: Parties<'_>,
        fresh: [u8; 32],
        offer: &NoiseMessage,
    ) -> Option<(SessionKey, NoiseMessage)> {
        noise::respond(parties, fresh, offer)
    }

    fn finish(initiator: Self::Initiator, answer: &NoiseMessage) -> Option<SessionKey> {
        noise::finish(initiator, answer)
    }

    fn cipher(key: &[u8; 16]) -> Self::Cipher {
        Arc::new(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key is 16 bytes")))
    }

    fn seal(cipher: &Self::Cipher, nonce: [u8; 12], header: &[u8], text: &mut [u8]) -> Tag {
        let tag = cipher
            .seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(header), text)
            .expect("a batch is far below the cipher's limit");
        tag.as_ref().try_into().expect("a GCM tag is 16 bytes")
    }

    fn open(cipher: &Self::Cipher, nonce: [u8; 12], header: &[u8], sealed: &mut [u8]) -> bool {
        cipher.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(header), sealed).is_ok()
    }

    fn sign(key: &SecretKey, digest: &Hash) -> Signature {
        key.signing.sign(digest).to_bytes()
    }

    fn verify(key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        verify_each(&[Signed { key, message: digest, signature }])[0]
    }

    fn verify_each(group: &[(&PublicKey, Hash, &Signature)]) -> Group<bool> {
        verify_each(&Group::from_iter(group.iter().map(|(key, message, signature)| Signed {
            key,
            message,
            signature,
        })))
    }

    fn read_ahead(cipher: &Self::Cipher) {
        std::hint::black_box(cipher.algorithm());
    }

    fn follow_roster(roster: &Roster) {
        comb::list_keys(roster.members().flat_map(|member| member.keys.iter().copied()));
    }
}

/// A table can only say yes. What it does not pass goes to the library.
fn verify_each(group: &[Signed<'_>]) -> Group<bool> {
    let mut verdicts = comb::each_holds(group);
    for (holds, signed) in verdicts.iter_mut().zip(group) {
        *holds = *holds || holds_by_library(signed);
    }
    verdicts
}

fn holds_by_library(&Signed { key, message, signature }: &Signed<'_>) -> bool {
    VerificationKey::try_from(key.0).and_then(|key| key.verify(&(*signature).into(), message)).is_ok()
}
