//! The bytes between nodes: datagrams, and the frames sealed inside them. All integers are little-endian.

pub mod body;
pub mod hello;
pub mod seal;

mod frames;
mod members;
mod records;
mod release;

use bytes::BufMut;
use evencast_types::NodeId;

use crate::hello::{HELLO_KIND, Hello};
use evencast_batch::crypto::TAG_BYTES;

pub use evencast_batch::{Field, MAX_DATAGRAM_BYTES, WIRE_VERSION, batch, fork, notice};
pub use frames::Frame;
pub use members::Members;
pub use records::*;
pub use release::Release;

pub const ENVELOPE_BYTES: usize = 12;
pub const MAX_FRAMES_BYTES: usize = MAX_DATAGRAM_BYTES - ENVELOPE_BYTES - TAG_BYTES;
/// A batch is cut into pieces or shards of at most this size, which leaves room for a relay's group.
pub const PIECE_BYTES: usize = 936;
/// The most peers that one relay passes a shard on to, if they are named in a plain list, and as [`Members`].
pub const MAX_GROUP: usize = 128;
pub const MAX_WIDE_GROUP: usize = 256;
/// The most chain heads in a pong.
pub const PAGE_HEADS: usize = 80;
/// The most chain heads in a digest.
pub const DIGEST_HEADS: usize = 120;

/// Each lane counts its datagrams apart, because their orders of sending are unrelated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Control = 1,
    Timed = 2,
    Body = 3,
    Share = 4,
    /// From one clerk's own thread to another's. It is of wire 5.
    Clerk = 5,
    /// From any member's core to a clerk's own thread. It is of wire 5.
    Notice = 6,
}

impl Lane {
    /// The lanes that the kernel steers to a clerk's own socket.
    pub const OF_CLERKS: [Self; 2] = [Self::Clerk, Self::Notice];
}

pub const LANES: usize = 6;

/// The clear header of a sealed datagram. It is authenticated with the frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub lane: Lane,
    pub from: NodeId,
    pub counter: u64,
}

impl Envelope {
    /// Also the nonce: the sender's id keeps the two directions apart.
    pub fn encode(self) -> [u8; ENVELOPE_BYTES] {
        let mut bytes = [0; ENVELOPE_BYTES];
        let mut out = &mut bytes[..];
        out.put_slice(&[WIRE_VERSION, self.lane as u8]);
        out.put_u16_le(self.from.0);
        out.put_u64_le(self.counter);
        bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram {
    Hello(Hello),
    Sealed(Envelope),
    /// Every version begins with its number, a kind and the sender's id.
    OtherVersion {
        version: u8,
        from: NodeId,
    },
}

impl Datagram {
    /// Reads the clear part. Nothing in it is authentic until its tag has been checked.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        if datagram.len() > MAX_DATAGRAM_BYTES {
            return None;
        }
        let bytes = &mut datagram.get(..datagram.len().checked_sub(TAG_BYTES)?)?;
        let (version, kind, from) = (u8::get(bytes)?, u8::get(bytes)?, NodeId::get(bytes)?);
        if version != WIRE_VERSION {
            return Some(Self::OtherVersion { version, from });
        }
        let lane = match kind {
            HELLO_KIND => return Hello::decode(from, bytes).map(Self::Hello),
            1 => Lane::Control,
            2 => Lane::Timed,
            3 => Lane::Body,
            4 => Lane::Share,
            5 => Lane::Clerk,
            6 => Lane::Notice,
            _ => return None,
        };
        Some(Self::Sealed(Envelope { lane, from, counter: Field::get(bytes)? }))
    }
}
