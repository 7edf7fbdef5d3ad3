//! A writer: one program's run of orders under a name, through any of its firm's nodes. See `journal/writers.md`.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::NodeId;

const MAX_NAME_BYTES: usize = 24;
pub const LEASES_MS: RangeInclusive<u16> = 100..=60_000;

/// A lease is renewed only once in each auction, so it must last for several.
pub fn least_lease_ms(auction_ms: u16) -> u16 {
    auction_ms.saturating_mul(3)
}

/// Each firm has its own names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct WriterName([u8; MAX_NAME_BYTES]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a writer's name is 1 to {MAX_NAME_BYTES} of the characters A-Z, a-z, 0-9, '.', '-' and '_'")]
pub struct WriterNameError;

impl WriterName {
    fn new(name: &[u8]) -> Option<Self> {
        let mut padded = [0; MAX_NAME_BYTES];
        padded.get_mut(..name.len())?.copy_from_slice(name);
        let is_plain = name.iter().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(it));
        (is_plain && !name.is_empty()).then_some(Self(padded))
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII").trim_end_matches('\0')
    }

    /// Its length in a byte, and then its characters.
    pub fn encode(&self, out: &mut impl BufMut) {
        let name = self.as_str();
        out.put_u8(name.len() as u8);
        out.put_slice(name.as_bytes());
    }

    pub fn decode(bytes: &mut impl Buf) -> Option<Self> {
        let mut room = [0; MAX_NAME_BYTES];
        let name = room.get_mut(..bytes.try_get_u8().ok()?.into())?;
        bytes.try_copy_to_slice(name).ok()?;
        Self::new(name)
    }
}

impl FromStr for WriterName {
    type Err = WriterNameError;

    fn from_str(text: &str) -> Result<Self, WriterNameError> {
        Self::new(text.as_bytes()).ok_or(WriterNameError)
    }
}

impl TryFrom<String> for WriterName {
    type Error = WriterNameError;

    fn try_from(text: String) -> Result<Self, WriterNameError> {
        text.parse()
    }
}

impl Serialize for WriterName {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(self.as_str())
    }
}

impl fmt::Display for WriterName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for WriterName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.as_str())
    }
}

/// What an order says of its writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct WriterTag {
    pub name: WriterName,
    #[serde(flatten)]
    pub act: Act,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Act {
    /// Takes the name. If this stands, the number of its block is the new writer's number.
    Open {
        /// It fences only a writer that opened before this block, so it does no harm if it is held up.
        since: u64,
        lease_ms: u16,
        /// It fences nobody, and stands only if the name is free.
        standby: bool,
    },
    /// Turns count from 1. Each renews the lease, so a writer with nothing to say sends an empty order.
    Write { number: u64, turn: u64 },
}

/// A writer whose lease has run out. None of its later orders stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Lapse {
    pub firm: NodeId,
    pub name: WriterName,
    pub number: u64,
}
