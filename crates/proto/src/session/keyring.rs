//! Opening datagrams away from the core, on any thread.
//!
//! A keyring decides nothing. The core still holds each datagram to its session and its replay window, so a stale
//! keyring can cost time, but lets nothing in.

use std::ops::Deref;
use std::sync::Arc;

use evencast_types::{NodeId, Now};

use crate::crypto::{SessionKey, Suite};
use crate::wire::{Datagram, Frame, Lane, WIRE_VERSION, seal};

/// Each peer's session key, with that session's generation. Clones share them, until the core changes one.
///
/// A key is made ready anew for each datagram. That takes 0.2 us, and loading a cold one that is ready takes 1.2.
#[derive(Clone, Default)]
pub struct Keyring(Arc<Vec<Option<(u32, SessionKey)>>>);

/// When a datagram came, and what has been done to it since.
#[derive(Clone, Copy, Debug)]
pub struct Arrived {
    pub at: Now,
    pub(crate) tried: Option<Tried>,
    pub(crate) is_part_of_batch: bool,
}

/// A keyring has tried the key of this generation. If it fitted, the datagram's frames are now in the clear.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tried {
    pub generation: u32,
    pub fits: bool,
}

impl Arrived {
    /// Whether it seems to carry orders. That says only how soon it should be read.
    pub fn is_part_of_batch(&self) -> bool {
        self.is_part_of_batch
    }
}

impl From<Now> for Arrived {
    fn from(at: Now) -> Self {
        Self { at, tried: None, is_part_of_batch: false }
    }
}

impl Deref for Arrived {
    type Target = Now;

    fn deref(&self) -> &Now {
        &self.at
    }
}

impl Keyring {
    pub(super) fn set(&mut self, peer: NodeId, session: Option<(u32, SessionKey)>) {
        let keys = Arc::make_mut(&mut self.0);
        keys.resize(keys.len().max(peer.index() + 1), None);
        keys[peer.index()] = session;
    }

    pub fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Appends `datagram` to `out`, opened if a key here fits it. Give the core those bytes along with the result.
    pub fn open<S: Suite>(&self, at: Now, datagram: &[u8], out: &mut Vec<u8>) -> Arrived {
        let start = out.len();
        out.extend_from_slice(datagram);
        let copy = &mut out[start..];
        let envelope = match Datagram::decode(datagram) {
            Some(Datagram::Sealed(envelope)) if !Lane::OF_CLERKS.contains(&envelope.lane) => envelope,
            // Only the core has the keys of posts, which mark the first byte.
            _ => {
                let is_timed = matches!(*datagram, [first, lane, ..] if first > WIRE_VERSION && lane != Lane::Control as u8);
                return Arrived { is_part_of_batch: is_timed, ..at.into() };
            }
        };
        let Some(&Some((generation, key))) = self.0.get(envelope.from.index()) else { return at.into() };
        let (fits, is_part_of_batch) = match seal::open::<S>(&S::cipher(&key), envelope, copy) {
            Some(frames) => (true, envelope.lane != Lane::Control || Frame::is_shard(frames)),
            None => (false, false),
        };
        if !fits {
            copy.copy_from_slice(datagram);
        }
        Arrived { at, tried: Some(Tried { generation, fits }), is_part_of_batch }
    }
}
