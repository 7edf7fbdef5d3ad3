//! The datagrams of a handshake.

use bytes::BufMut;
use evencast_types::{NodeId, PublicKey, WallTime};

use crate::batch::take;
use crate::{Field, Release, WIRE_VERSION};
use evencast_batch::crypto::{NoiseMessage, TAG_BYTES};

pub(super) const HELLO_KIND: u8 = 0;
/// A hello without its tag, and without the padding that fills its datagram.
pub const HELLO_BYTES: usize = 101;

/// The first bytes of a public key. They tell apart the two that a member may have in the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyHint(pub [u8; 4]);

impl KeyHint {
    pub fn of(key: &PublicKey) -> Self {
        Self(*key.0.first_chunk().expect("a key is 32 bytes"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Carries Noise's first message.
    Offer = 0,
    /// Carries Noise's second.
    Answer = 1,
    /// The offer may be a replay, and must come again with this token.
    Retry = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub from: NodeId,
    pub key: KeyHint,
    pub step: Step,
    /// Names the handshake. Its initiator draws it.
    pub name: u64,
    /// Rises with each hello. It is compared only with the same sender's, and only saves a round trip.
    pub time: WallTime,
    pub token: u64,
    pub stamp: u64,
    /// In an answer, the offer's stamp.
    pub stamp_echo: u64,
    pub noise: NoiseMessage,
    pub release: Release,
}

impl Hello {
    pub fn encode(&self) -> [u8; HELLO_BYTES] {
        let mut bytes = [0; HELLO_BYTES];
        let mut out = &mut bytes[..];
        out.put_slice(&[WIRE_VERSION, HELLO_KIND]);
        out.put_u16_le(self.from.0);
        out.put_slice(&self.key.0);
        out.put_u8(self.step as u8);
        for word in [self.name, self.time.as_nanos(), self.token, self.stamp, self.stamp_echo] {
            out.put_u64_le(word);
        }
        out.put_slice(&self.noise);
        out.put_slice(&self.release.to_bytes());
        bytes
    }

    /// `bytes` begin after the sender's id.
    pub(super) fn decode(from: NodeId, bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            from,
            key: KeyHint(take(bytes)?),
            step: *[Step::Offer, Step::Answer, Step::Retry].get(usize::from(u8::get(bytes)?))?,
            name: Field::get(bytes)?,
            time: WallTime::from_nanos(Field::get(bytes)?),
            token: Field::get(bytes)?,
            stamp: Field::get(bytes)?,
            stamp_echo: Field::get(bytes)?,
            noise: take(bytes)?,
            release: Field::get(bytes)?,
        })
    }

    /// The hello in `datagram`, and its tag.
    pub fn split(datagram: &[u8]) -> Option<(&[u8], &[u8])> {
        Some(datagram.get(..HELLO_BYTES + TAG_BYTES)?.split_at(HELLO_BYTES))
    }
}
