//! What a cursor remembers of one order.

use crate::Order;

/// An order's id and the CRC-32 of its bytes. An id that the node has forgotten may be used for another order.
pub type Mark = [u8; 20];

pub fn mark(order: &Order) -> Mark {
    let mut mark = Mark::default();
    mark[..16].copy_from_slice(&order.id.0.to_be_bytes());
    mark[16..].copy_from_slice(&crc32fast::hash(&order.bytes).to_be_bytes());
    mark
}

/// Marks end to end, in base64.
pub(super) mod marks {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Mark;

    pub fn serialize<S: Serializer>(marks: &[Mark], out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&BASE64_STANDARD.encode(marks.as_flattened()))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Mark>, D::Error> {
        match BASE64_STANDARD.decode(String::deserialize(input)?).map_err(Error::custom)?.as_chunks() {
            (marks, []) => Ok(marks.to_vec()),
            _ => Err(Error::custom("a list of orders is cut short")),
        }
    }
}
