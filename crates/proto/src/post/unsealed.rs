//! Notes about rosters, between an owner and a post that have no channel.
//!
//! A post that has missed its owner's change of key cannot open one until it has the roster that made the change.
//! Rosters are public and signed, so these notes need no seal. Their tag only keeps out the members, who all know a
//! post's address but not its key.

use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_types::{Instant, NodeId, PublicKey};

use super::PostNumber;
use crate::admission::pace::Pace;
use crate::wire::WIRE_VERSION;

const NOTE_KIND: u8 = 0x42;
/// No note about rosters begins with it.
const WHEREABOUTS: u8 = 0xff;
/// A question about rosters is no longer than this, and an answer that carries one is.
pub(crate) const QUESTION_BYTES: usize = 48;
const TAG_BYTES: usize = 16;
const NAME_BYTES: usize = 8;
const NOTE_COST: Duration = Duration::from_millis(2);
const NOTE_BURST: Duration = Duration::from_millis(200);

pub(crate) fn is_note(datagram: &[u8]) -> bool {
    datagram.starts_with(&[WIRE_VERSION, NOTE_KIND])
}

/// For a post that may have missed its owner's move, and so asks for rosters at an old address.
pub(crate) fn whereabouts(owner: SocketAddrV4) -> Vec<u8> {
    [&[WHEREABOUTS][..], &owner.ip().octets(), &owner.port().to_le_bytes()].concat()
}

pub(crate) fn read_whereabouts(note: &[u8]) -> Option<SocketAddrV4> {
    let &[WHEREABOUTS, a, b, c, d, low, high] = note else { return None };
    Some(SocketAddrV4::new([a, b, c, d].into(), u16::from_le_bytes([low, high])))
}

pub(crate) struct Unsealed {
    key: [u8; 32],
    /// Tells the owner which of its posts has written, since the post may not know its number.
    name: [u8; NAME_BYTES],
    pace: Pace,
}

impl Unsealed {
    pub fn new(post: PublicKey) -> Self {
        let key = blake3::derive_key("evencast note to or from a post", &post.0);
        let name = *blake3::hash(&key).as_bytes().first_chunk().expect("a hash is 32 bytes");
        Self { key, name, pace: Pace::default() }
    }

    fn tag(&self, note: &[u8]) -> [u8; TAG_BYTES] {
        *blake3::keyed_hash(&self.key, note).as_bytes().first_chunk().expect("a hash is 32 bytes")
    }

    pub fn wrap(&self, owner: NodeId, note: &[u8]) -> Vec<u8> {
        let mut datagram =
            [&[WIRE_VERSION, NOTE_KIND][..], &owner.0.to_le_bytes(), &self.name, &self.tag(note), note]
                .concat();
        PostNumber(0).mark(&mut datagram);
        datagram
    }

    pub fn unwrap(&mut self, now: Instant, datagram: &[u8]) -> Option<Vec<u8>> {
        let (tag, note) = datagram.get(4..)?.strip_prefix(&self.name)?.split_first_chunk()?;
        let is_taken = *tag == self.tag(note) && self.pace.allows(now, NOTE_BURST);
        is_taken.then(|| self.pace.charge(now, NOTE_COST)).map(|()| note.to_vec())
    }
}
