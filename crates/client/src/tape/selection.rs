//! Which part of the tape a reader wants.

use bytes::{Buf, BufMut, Bytes};
use evencast_types::WallTime;

use crate::binary::DecodeError;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// A reader that names no block starts with the first that ends after this time, or with the next if none has.
    pub since: Option<WallTime>,
    pub prefixes: Prefixes,
}

/// Only the orders that begin with one of these are sent. With none, all are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Prefixes(Vec<Bytes>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a reader names up to {} prefixes, each of 1 to 255 bytes", Prefixes::MOST)]
pub struct PrefixesError;

impl Prefixes {
    pub const MOST: usize = 1024;

    pub fn new<P: Into<Bytes>>(prefixes: impl IntoIterator<Item = P>) -> Result<Self, PrefixesError> {
        let mut all: Vec<Bytes> = prefixes.into_iter().map(Into::into).collect();
        if all.len() > Self::MOST || all.iter().any(|it| !(1..=u8::MAX.into()).contains(&it.len())) {
            return Err(PrefixesError);
        }
        // With none that begins with another, only the last one before an order can match it.
        all.sort_unstable();
        all.dedup_by(|later, earlier| later.starts_with(earlier));
        Ok(Self(all))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn select(&self, order: &[u8]) -> bool {
        let before = &self.0[..self.0.partition_point(|it| &it[..] <= order)];
        before.last().map_or(self.is_empty(), |it| order.starts_with(it))
    }
}

impl Selection {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.since.unwrap_or(WallTime::NEVER).as_nanos());
        for prefix in &self.prefixes.0 {
            out.put_u8(prefix.len() as u8);
            out.put_slice(prefix);
        }
    }

    pub(crate) fn decode(body: &mut Bytes) -> Result<Self, DecodeError> {
        let since = Some(WallTime::from_nanos(body.try_get_u64_le()?)).filter(|&it| it != WallTime::NEVER);
        let mut prefixes = Vec::new();
        while body.has_remaining() && prefixes.len() <= Prefixes::MOST {
            let length =
                Some(body.get_u8().into()).filter(|&it| it <= body.len()).ok_or(DecodeError::Short)?;
            prefixes.push(Bytes::copy_from_slice(&body.split_to(length)));
        }
        Ok(Self { since, prefixes: Prefixes::new(prefixes).map_err(|_| DecodeError::Value)? })
    }
}

#[test]
fn an_order_is_selected_if_it_begins_with_any_prefix() {
    let words = ["a", "ab", "abc", "b", "ba", "bb", "c", ""];
    for set in 1..1 << 7 {
        let chosen = Vec::from_iter((0..7).filter(|at| set >> at & 1 == 1).map(|at| words[at]));
        let prefixes = Prefixes::new(chosen.clone()).unwrap();
        for order in words {
            assert_eq!(prefixes.select(order.as_bytes()), chosen.iter().any(|it| order.starts_with(it)));
        }
    }
    assert!(Prefixes::default().select(b"") && Prefixes::new([""]).is_err());
}
