//! Signatures take most of a run's time, so a run may swap in cheap ones.

use std::cell::Cell;

use evencast_proto::crypto::{Hash, NoiseMessage, Parties, SessionKey, Signature, Tag};
use evencast_proto::{Production, SecretKey, Suite};
use evencast_types::{PublicKey, Roster};

thread_local! {
    pub(crate) static IS_REAL: Cell<bool> = const { Cell::new(false) };
    /// How many signatures have been checked.
    pub(crate) static CHECKS: Cell<u64> = const { Cell::new(0) };
}

/// It is one type with a switch, since the engine is slow to compile for each.
pub(crate) struct Switched;

fn cheap(key: &PublicKey, digest: &Hash) -> Signature {
    let mut signature = [0; 64];
    blake3::Hasher::new_keyed(&key.0).update(digest).finalize_xof().fill(&mut signature);
    signature
}

impl Suite for Switched {
    type Cipher = ();
    type Initiator = ();

    fn sign(key: &SecretKey, digest: &Hash) -> Signature {
        if IS_REAL.get() { Production::sign(key, digest) } else { cheap(&key.public(), digest) }
    }

    fn verify(key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        CHECKS.set(CHECKS.get() + 1);
        if IS_REAL.get() {
            Production::verify(key, digest, signature)
        } else {
            cheap(key, digest) == *signature
        }
    }

    fn follow_roster(roster: &Roster) {
        if IS_REAL.get() {
            Production::follow_roster(roster);
        }
    }

    fn agree(_: &SecretKey, _: &PublicKey) -> Option<[u8; 32]> {
        unreachable!("clerks have no sessions")
    }

    fn initiate(_: Parties<'_>, _: [u8; 32]) -> Option<((), NoiseMessage)> {
        unreachable!("clerks have no sessions")
    }

    fn respond(_: Parties<'_>, _: [u8; 32], _: &NoiseMessage) -> Option<(SessionKey, NoiseMessage)> {
        unreachable!("clerks have no sessions")
    }

    fn finish((): (), _: &NoiseMessage) -> Option<SessionKey> {
        unreachable!("clerks have no sessions")
    }

    fn cipher(_: &[u8; 16]) {}

    fn seal((): &(), _: [u8; 12], _: &[u8], _: &mut [u8]) -> Tag {
        unreachable!("clerks have no sessions")
    }

    fn open((): &(), _: [u8; 12], _: &[u8], _: &mut [u8]) -> bool {
        unreachable!("clerks have no sessions")
    }
}
