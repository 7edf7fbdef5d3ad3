//! What a publisher may sign with an order, so that the tape voids the order if it goes stale.
//! See `journal/stale-orders.md`.

use bytes::{Buf, BufMut};
use serde::Serialize;

use crate::{Act, LEASES_MS, WallTime, WriterName, WriterTag};

const EXPIRES: u8 = 1;
const WRITES: u8 = 2;
const OPENS: u8 = 4;

/// Most orders have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Conditions {
    /// By the venue's clock.
    #[serde(rename = "expires_ns", skip_serializing_if = "Option::is_none")]
    pub expires: Option<WallTime>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer: Option<WriterTag>,
}

/// Why an order that is on the tape is void. An engine passes over it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Void {
    /// Its time on the tape is after its expiry.
    Expired,
    /// Its writer does not hold the name: another does, or its lease has lapsed.
    Fenced,
    /// Its writer has had that turn already.
    Repeat,
    /// An earlier turn of its writer's is missing.
    OutOfTurn,
    /// It would open one more writer than its firm may have.
    TooMany,
}

impl std::fmt::Display for Void {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl Conditions {
    pub const NONE: Self = Self { expires: None, writer: None };

    pub fn is_none(&self) -> bool {
        self.expires.is_none() && self.writer.is_none()
    }

    pub fn has_expired(&self, time: WallTime) -> bool {
        self.expires.is_some_and(|expires| time > expires)
    }

    pub fn encoded_bytes(&self) -> usize {
        let of_writer = |WriterTag { name, act }| match act {
            Act::Open { .. } => 12 + name.as_str().len(),
            Act::Write { .. } => 17 + name.as_str().len(),
        };
        1 + self.expires.map_or(0, |_| 8) + self.writer.map_or(0, of_writer)
    }

    /// The one form that they have in a batch and on the binary stream: a byte of flags, and the fields that it names.
    pub fn encode(&self, out: &mut impl BufMut) {
        let act = self.writer.map_or(0, |it| if matches!(it.act, Act::Open { .. }) { OPENS } else { WRITES });
        out.put_u8(self.expires.map_or(0, |_| EXPIRES) | act);
        self.expires.into_iter().for_each(|time| out.put_u64_le(time.as_nanos()));
        let Some(WriterTag { name, act }) = self.writer else { return };
        name.encode(out);
        match act {
            Act::Open { since, lease_ms, standby } => {
                out.put_u64_le(since);
                out.put_u16_le(lease_ms);
                out.put_u8(standby.into());
            }
            Act::Write { number, turn } => {
                out.put_u64_le(number);
                out.put_u64_le(turn);
            }
        }
    }

    pub fn decode(bytes: &mut impl Buf) -> Option<Self> {
        let flags = bytes.try_get_u8().ok()?;
        let expires = (flags & EXPIRES != 0).then(|| bytes.try_get_u64_le()).transpose().ok()?;
        let writer = match flags & !EXPIRES {
            0 => None,
            WRITES => Some(WriterTag {
                name: WriterName::decode(bytes)?,
                act: Act::Write { number: bytes.try_get_u64_le().ok()?, turn: bytes.try_get_u64_le().ok()? },
            }),
            OPENS => Some(WriterTag {
                name: WriterName::decode(bytes)?,
                act: Act::Open {
                    since: bytes.try_get_u64_le().ok()?,
                    lease_ms: bytes.try_get_u16_le().ok().filter(|it| LEASES_MS.contains(it))?,
                    standby: bytes.try_get_u8().ok()? != 0,
                },
            }),
            _ => return None,
        };
        Some(Self { expires: expires.map(WallTime::from_nanos), writer })
    }
}
