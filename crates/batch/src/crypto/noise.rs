//! The Noise KK handshake, run by `snow` on the X25519 forms of two Ed25519 keys.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use curve25519_dalek::edwards::CompressedEdwardsY;
use evencast_types::PublicKey;
use sha2::{Digest, Sha512};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error, HandshakeState};
use zeroize::Zeroizing;

use crate::crypto::{NoiseMessage, Parties, SecretKey, SessionKey};

const PROTOCOL: &str = "Noise_KK_25519_ChaChaPoly_SHA256";

pub(super) fn agree(mine: &SecretKey, theirs: &PublicKey) -> Option<[u8; 32]> {
    let (mut key, mut shared) = (KeyPair::default(), [0; 32]);
    key.set(&*scalar(mine));
    key.dh(&montgomery(theirs)?, &mut shared).ok().map(|()| shared)
}

pub(super) fn initiate(parties: Parties<'_>, fresh: [u8; 32]) -> Option<(HandshakeState, NoiseMessage)> {
    let mut state = begin(parties, fresh, |builder| builder.build_initiator())?;
    let offer = write(&mut state)?;
    Some((state, offer))
}

pub(super) fn respond(
    parties: Parties<'_>,
    fresh: [u8; 32],
    offer: &NoiseMessage,
) -> Option<(SessionKey, NoiseMessage)> {
    let mut state = begin(parties, fresh, |builder| builder.build_responder())?;
    state.read_message(offer, &mut []).ok()?;
    let answer = write(&mut state)?;
    Some((session_key(state), answer))
}

pub(super) fn finish(mut state: HandshakeState, answer: &NoiseMessage) -> Option<SessionKey> {
    state.read_message(answer, &mut []).ok()?;
    Some(session_key(state))
}

fn begin(
    Parties { mine, theirs, prologue }: Parties<'_>,
    fresh: [u8; 32],
    build: impl FnOnce(Builder<'_>) -> Result<HandshakeState, Error>,
) -> Option<HandshakeState> {
    let (mine, theirs) = (scalar(mine), montgomery(theirs)?);
    let resolver = Box::new(Resolver(Zeroizing::new(fresh)));
    let builder = Builder::with_resolver(PROTOCOL.parse().expect("snow knows this protocol"), resolver);
    let builder = builder.local_private_key(&*mine).and_then(|it| it.remote_public_key(&theirs));
    builder.and_then(|it| it.prologue(prologue)).and_then(build).ok()
}

fn write(state: &mut HandshakeState) -> Option<NoiseMessage> {
    let mut message = [0; _];
    state.write_message(&[], &mut message).ok().map(|_| message)
}

/// One key serves both directions, since the sender's id is in every nonce.
fn session_key(mut state: HandshakeState) -> SessionKey {
    *state.dangerously_get_raw_split().0.first_chunk().expect("a Noise key is 32 bytes")
}

fn scalar(key: &SecretKey) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(*Sha512::digest(key.as_bytes()).first_chunk().expect("SHA-512 gives 64 bytes"))
}

fn montgomery(key: &PublicKey) -> Option<[u8; 32]> {
    let point = CompressedEdwardsY(key.0).decompress().filter(|point| !point.is_small_order())?;
    Some(point.to_montgomery().0)
}

/// Gives `snow` the caller's randomness, and a quicker X25519 than its own.
#[derive(Clone)]
struct Resolver(Zeroizing<[u8; 32]>);

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(KeyPair::default()))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

/// Each side of a handshake draws one ephemeral key, and nothing else.
impl Random for Resolver {
    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Error> {
        out.copy_from_slice(&*self.0);
        Ok(())
    }
}

#[derive(Default)]
struct KeyPair {
    scalar: Zeroizing<[u8; 32]>,
    private: Option<PrivateKey>,
    public: [u8; 32],
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, scalar: &[u8]) {
        let private = PrivateKey::from_private_key(&X25519, scalar).expect("any 32 bytes are a key");
        self.public.copy_from_slice(private.compute_public_key().expect("it is a key").as_ref());
        self.scalar.copy_from_slice(scalar);
        self.private = Some(private);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut scalar = Zeroizing::new([0; 32]);
        random.try_fill_bytes(&mut *scalar).map(|()| self.set(&*scalar))
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &*self.scalar
    }

    fn dh(&self, theirs: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let theirs = UnparsedPublicKey::new(&X25519, &theirs[..32]);
        agreement::agree(self.private.as_ref().ok_or(Error::Dh)?, theirs, Error::Dh, |shared| {
            out[..32].copy_from_slice(shared);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys() -> [SecretKey; 3] {
        [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]))
    }

    /// The session key, if `a`, who wants `b`, and `c`, who wants `d`, come to one.
    fn shake([a, b, c, d]: [&SecretKey; 4], prologues: [&[u8]; 2], fresh: [u8; 2]) -> Option<SessionKey> {
        let (state, offer) =
            initiate(Parties { mine: a, theirs: &b.public(), prologue: prologues[0] }, [fresh[0]; 32])?;
        let (key, answer) = respond(
            Parties { mine: c, theirs: &d.public(), prologue: prologues[1] },
            [fresh[1]; 32],
            &offer,
        )?;
        assert_eq!(finish(state, &answer), Some(key));
        Some(key)
    }

    #[test]
    fn a_session_key_needs_both_members_and_changes_with_either_ephemeral_key() {
        let [a, b, c] = &keys();
        let keys = [[1, 2], [1, 3], [3, 2]].map(|fresh| shake([a, b, b, a], [b"x", b"x"], fresh).unwrap());
        assert!(keys[0] != keys[1] && keys[0] != keys[2]);
        assert_eq!(shake([a, b, b, a], [b"x", b"y"], [1, 2]), None);
        assert_eq!(shake([c, b, b, a], [b"x", b"x"], [1, 2]), None);
        assert_eq!(shake([a, b, c, a], [b"x", b"x"], [1, 2]), None);
    }

    #[test]
    fn x25519_agrees_with_the_edwards_form_of_the_same_keys() {
        let [a, b, _] = &keys();
        let point = CompressedEdwardsY(b.public().0).decompress().unwrap();
        assert_eq!(agree(a, &b.public()), Some(point.mul_clamped(*scalar(a)).to_montgomery().0));
        assert_eq!(agree(a, &b.public()), agree(b, &a.public()));
        assert_eq!(agree(a, &PublicKey([0; 32])), None);
    }
}
