//! The signed batch behind an order: evidence that anyone can check with the venue's roster alone.

use std::io;

use base64::prelude::{BASE64_STANDARD, Engine};
use evencast_types::NodeId;

use crate::{Target, http};

#[derive(Debug, thiserror::Error)]
pub enum EvidenceError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The node's own words, such as that the order is past its retention.
    #[error("{0}")]
    Declined(String),
    #[error("this is not a batch in base64")]
    Malformed,
    #[error(
        "no key that this roster lists for member {0} has signed the batch; if the member has left, or its key \
         was revoked, use a roster from before that, or a venue file with signers"
    )]
    Unsigned(NodeId),
}

/// A batch's bytes, exactly as its publisher signed them. As text it is base64.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedBatch(pub Vec<u8>);

impl SignedBatch {
    /// Asks a node for the batch that holds an order. It blocks.
    pub fn fetch(target: &Target, publisher: NodeId, sequence: u64) -> Result<Self, EvidenceError> {
        let response = http::get(target, &format!("/v1/batch/{publisher}/{sequence}"))?;
        if response.status != 200 {
            return Err(EvidenceError::Declined(response.body.trim().into()));
        }
        response.body.parse()
    }
}

impl std::str::FromStr for SignedBatch {
    type Err = EvidenceError;

    /// Line breaks and spaces do not count.
    fn from_str(text: &str) -> Result<Self, EvidenceError> {
        let digits: String = text.split_whitespace().collect();
        BASE64_STANDARD.decode(digits).map(Self).map_err(|_| EvidenceError::Malformed)
    }
}

impl std::fmt::Display for SignedBatch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&BASE64_STANDARD.encode(&self.0))
    }
}

#[cfg(feature = "verify")]
pub use verify::{SignedOrder, Verified};

#[cfg(feature = "verify")]
mod verify {
    use bytes::Bytes;
    use evencast_proto::Production;
    use evencast_proto::batch::Batch;
    use evencast_types::{NodeId, OrderId, PublicKey, Roster, WallTime};
    use serde::Serialize;

    use super::{EvidenceError, SignedBatch};
    use crate::spelling::{hex_id, order_body};

    /// What a publisher has put its key to.
    #[derive(Clone, Debug, PartialEq, Eq, Serialize)]
    pub struct Verified {
        pub publisher: NodeId,
        #[serde(serialize_with = "hex_key")]
        pub key: PublicKey,
        /// The member has since rotated away from that key.
        pub is_former_key: bool,
        #[serde(rename = "instant_ns")]
        pub instant: WallTime,
        pub orders: Vec<SignedOrder>,
    }

    #[derive(Clone, Debug, PartialEq, Eq, Serialize)]
    pub struct SignedOrder {
        pub sequence: u64,
        #[serde(serialize_with = "hex_id")]
        pub id: OrderId,
        #[serde(flatten, serialize_with = "order_body")]
        pub bytes: Bytes,
    }

    fn hex_key<S: serde::Serializer>(key: &PublicKey, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(key)
    }

    impl SignedBatch {
        /// It asks no node.
        pub fn verify(&self, roster: &Roster) -> Result<Verified, EvidenceError> {
            let batch = Batch::decode(self.0.clone().into()).ok_or(EvidenceError::Malformed)?;
            let (receipt, publisher) = (batch.receipt(), batch.header().publisher);
            let present = roster.member(publisher).map_or(&[][..], |member| &member.keys);
            let has_signed =
                |key: &&PublicKey| receipt.is_signed_by::<Production>(roster.name(), [*key].into_iter());
            let key = present.iter().chain(roster.former_keys(publisher)).find(has_signed);
            let key = *key.ok_or(EvidenceError::Unsigned(publisher))?;
            let orders = batch.orders().map(|order| SignedOrder {
                sequence: order.sequence.0,
                id: order.id,
                bytes: batch.bytes().slice_ref(order.bytes),
            });
            Ok(Verified {
                publisher,
                key,
                is_former_key: !present.contains(&key),
                instant: batch.header().instant,
                orders: orders.collect(),
            })
        }
    }
}
