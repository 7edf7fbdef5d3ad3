//! The keys of a handshake: the one that tags a pair's hellos, and the ephemeral ones.

use evencast_types::{NodeId, PublicKey};
use zeroize::Zeroizing;

use crate::crypto::{SecretKey, Suite, Tag};
use crate::wire::MAX_DATAGRAM_BYTES;
use crate::wire::hello::{Hello, KeyHint, Step};

/// What two members' long-term keys give them in common, within one venue. It keeps strangers from
/// causing any work, and has no part in a session's key.
#[derive(Clone, Copy)]
pub struct HelloKey {
    /// The other member's key.
    pub theirs: KeyHint,
    secret: [u8; 32],
}

impl HelloKey {
    pub fn agree<S: Suite>(mine: &SecretKey, theirs: &PublicKey, venue: &str) -> Option<Self> {
        let secret = blake3::keyed_hash(&S::agree(mine, theirs)?, venue.as_bytes()).into();
        Some(Self { theirs: KeyHint::of(theirs), secret })
    }

    fn tag(&self, hello: &[u8]) -> Tag {
        *blake3::keyed_hash(&self.secret, hello).as_bytes().first_chunk().expect("a hash is 32 bytes")
    }

    /// It is of the largest size, so that no session opens over a path on which data is lost.
    pub fn datagram(&self, hello: &Hello) -> Vec<u8> {
        let (hello, mut datagram) = (hello.encode(), Vec::with_capacity(MAX_DATAGRAM_BYTES));
        datagram.extend(hello.into_iter().chain(self.tag(&hello)));
        datagram.resize(MAX_DATAGRAM_BYTES, 0);
        datagram
    }

    pub(super) fn is_authentic(&self, datagram: &[u8]) -> bool {
        Hello::split(datagram).is_some_and(|(hello, tag)| {
            aws_lc_rs::constant_time::verify_slices_are_equal(&self.tag(hello), tag).is_ok()
        })
    }
}

/// Binds a handshake to its venue, and each key to its id.
pub fn prologue(venue: &str, initiator: NodeId, responder: NodeId) -> Vec<u8> {
    [b"evencast session", &initiator.0.to_le_bytes()[..], &responder.0.to_le_bytes(), venue.as_bytes()]
        .concat()
}

/// Where ephemeral keys come from.
pub(crate) enum Ephemerals {
    /// It moves on with each key, so what is in memory tells nothing of earlier ones.
    Ratchet(Zeroizing<[u8; 32]>),
    /// They follow from the long-term key, so that a [`crate::Tap`] can open the sessions.
    #[cfg(feature = "testbed")]
    Tapped(Zeroizing<[u8; 32]>),
}

impl Ephemerals {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::Ratchet(blake3::derive_key("evencast ephemeral keys", seed).into())
    }

    #[cfg(feature = "testbed")]
    pub fn tapped(secret: &SecretKey) -> Self {
        Self::Tapped(blake3::derive_key("evencast tapped keys", secret.as_bytes()).into())
    }

    /// The key for this side's `step` of the handshake `name`.
    pub fn draw(&mut self, name: u64, step: Step) -> [u8; 32] {
        let purpose = [name, step as u64].map(u64::to_le_bytes);
        match self {
            Self::Ratchet(state) => {
                let key = blake3::keyed_hash(state, purpose.as_flattened());
                **state = blake3::keyed_hash(state, &[]).into();
                key.into()
            }
            #[cfg(feature = "testbed")]
            Self::Tapped(secret) => blake3::keyed_hash(secret, purpose.as_flattened()).into(),
        }
    }
}
