//! What a publisher may sign with an order, so that the tape voids the order if it goes stale.
//! See `journal/stale-orders.md`.

use bytes::{Buf, BufMut};
use serde::Serialize;

use crate::WallTime;

const EXPIRES: u8 = 1;

/// Most orders have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Conditions {
    /// By the venue's clock.
    #[serde(rename = "expires_ns", skip_serializing_if = "Option::is_none")]
    pub expires: Option<WallTime>,
}

/// Why an order that is on the tape is void. An engine passes over it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Void {
    /// Its time on the tape is after its expiry.
    Expired,
}

impl std::fmt::Display for Void {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl Conditions {
    pub const NONE: Self = Self { expires: None };

    pub fn is_none(&self) -> bool {
        self.expires.is_none()
    }

    pub fn has_expired(&self, time: WallTime) -> bool {
        self.expires.is_some_and(|expires| time > expires)
    }

    pub fn encoded_bytes(&self) -> usize {
        1 + self.expires.map_or(0, |_| 8)
    }

    /// The one form that they have in a batch and on the binary stream: a byte of flags, and the fields that it names.
    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u8(self.expires.map_or(0, |_| EXPIRES));
        self.expires.into_iter().for_each(|time| out.put_u64_le(time.as_nanos()));
    }

    pub fn decode(bytes: &mut impl Buf) -> Option<Self> {
        let expires = match bytes.try_get_u8().ok()? {
            0 => None,
            EXPIRES => Some(WallTime::from_nanos(bytes.try_get_u64_le().ok()?)),
            _ => return None,
        };
        Some(Self { expires })
    }
}
