//! Cheap stand-ins for the handshake, the cipher and the signature, of the same sizes.

use evencast_proto::crypto::{
    Hash, NoiseMessage, Parties, SecretKey, SessionKey, Signature, Suite, TAG_BYTES, Tag,
};
use evencast_types::PublicKey;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

/// Rejects a wrong key, nonce or byte just as the real suite does, and so the core takes the same
/// paths. It hides nothing, and anyone who read this file could forge it.
#[derive(Clone, Copy, Debug)]
pub struct StandIn;

fn tag(key: u64, nonce: [u8; 12], header: &[u8], text: &[u8]) -> Tag {
    let seed = xxh3_64_with_seed(header, xxh3_64_with_seed(&nonce, key));
    xxh3_128_with_seed(text, seed).to_le_bytes()
}

fn signature(key: &PublicKey, digest: &Hash) -> Signature {
    let mut signature = [0; 64];
    signature[..TAG_BYTES].copy_from_slice(&tag(0, [0; 12], &key.0, digest));
    signature
}

/// What the two sides of a handshake have in common before it begins.
fn common(Parties { mine, theirs, prologue }: Parties<'_>) -> u64 {
    xxh3_64_with_seed(&mine.public().0, 0) ^ xxh3_64_with_seed(&theirs.0, 0) ^ xxh3_64_with_seed(prologue, 1)
}

fn message(state: u64, ephemeral: &[u8]) -> NoiseMessage {
    let mut message = [0; _];
    message[..32].copy_from_slice(&ephemeral[..32]);
    message[32..].copy_from_slice(&tag(state, [0; 12], &[], &ephemeral[..32]));
    message
}

impl Suite for StandIn {
    type Cipher = u64;
    type Initiator = u64;

    fn agree(mine: &SecretKey, theirs: &PublicKey) -> Option<[u8; 32]> {
        let mine = mine.public();
        Some(blake3::keyed_hash(&mine.min(*theirs).0, &mine.max(*theirs).0).into())
    }

    fn initiate(parties: Parties<'_>, fresh: [u8; 32]) -> Option<(Self::Initiator, NoiseMessage)> {
        let offer = message(common(parties), &fresh);
        Some((xxh3_64_with_seed(&offer, 0), offer))
    }

    fn respond(
        parties: Parties<'_>,
        fresh: [u8; 32],
        offer: &NoiseMessage,
    ) -> Option<(SessionKey, NoiseMessage)> {
        let state = xxh3_64_with_seed(offer, 0);
        let answer = message(state, &fresh);
        Self::finish(state, &answer).zip(Some(answer)).filter(|_| message(common(parties), offer) == *offer)
    }

    fn finish(initiator: Self::Initiator, answer: &NoiseMessage) -> Option<SessionKey> {
        (message(initiator, answer) == *answer).then(|| tag(initiator, [1; 12], &[], answer))
    }

    fn cipher(key: &[u8; 16]) -> u64 {
        xxh3_64_with_seed(key, 0)
    }

    fn seal(key: &u64, nonce: [u8; 12], header: &[u8], text: &mut [u8]) -> Tag {
        tag(*key, nonce, header, text)
    }

    fn open(key: &u64, nonce: [u8; 12], header: &[u8], sealed: &mut [u8]) -> bool {
        sealed.split_last_chunk().is_some_and(|(text, given)| tag(*key, nonce, header, text) == *given)
    }

    fn sign(key: &SecretKey, digest: &Hash) -> Signature {
        signature(&key.public(), digest)
    }

    fn verify(key: &PublicKey, digest: &Hash, given: &Signature) -> bool {
        signature(key, digest) == *given
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_key_nonce_or_byte_does_not_open() {
        let (key, nonce) = (StandIn::cipher(&[1; 16]), [2; 12]);
        let mut sealed = b"buy 10 at 99".to_vec();
        let tag = StandIn::seal(&key, nonce, b"header", &mut sealed);
        sealed.extend(tag);
        assert!(StandIn::open(&key, nonce, b"header", &mut sealed.clone()));
        assert!(!StandIn::open(&StandIn::cipher(&[3; 16]), nonce, b"header", &mut sealed.clone()));
        assert!(!StandIn::open(&key, [4; 12], b"header", &mut sealed.clone()));
        assert!(!StandIn::open(&key, nonce, b"Header", &mut sealed.clone()));
        assert!(!StandIn::open(&key, nonce, b"header", &mut sealed[..TAG_BYTES - 1]));
        for index in 0..sealed.len() {
            let mut altered = sealed.clone();
            altered[index] ^= 1;
            assert!(!StandIn::open(&key, nonce, b"header", &mut altered));
        }
    }

    #[test]
    fn signatures_and_pair_secrets_belong_to_their_keys() {
        let [a, b, c] = [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]));
        let signed = StandIn::sign(&a, &[7; 32]);
        assert!(StandIn::verify(&a.public(), &[7; 32], &signed));
        assert!(!StandIn::verify(&b.public(), &[7; 32], &signed));
        assert!(!StandIn::verify(&a.public(), &[8; 32], &signed));
        assert_eq!(StandIn::agree(&a, &b.public()), StandIn::agree(&b, &a.public()));
        assert_ne!(StandIn::agree(&a, &b.public()), StandIn::agree(&c, &b.public()));
    }
}
