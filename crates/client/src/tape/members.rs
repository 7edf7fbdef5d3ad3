//! Who is in the venue, as a reader of the tape is told it.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::message::Block;
use crate::binary::{DecodeError, get_code, get_node, put_code};
use crate::evidence::fetch_page;
use crate::{EvidenceError, Target};

/// A code is a place in this table, so it only ever grows at the end.
const KINDS: [ChangeKind; 6] = [
    ChangeKind::Admitted,
    ChangeKind::Removed,
    ChangeKind::Barred,
    ChangeKind::Rekeyed,
    ChangeKind::Revoked,
    ChangeKind::Regrouped,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// Block 0 admits the founders.
    Admitted,
    /// It has a new key, at its own request.
    Rekeyed,
    /// The signers have replaced its key, which may have been stolen.
    Revoked,
    /// It has another firm.
    Regrouped,
    Removed,
    /// It has signed two versions of a batch.
    Barred,
}

/// What became of one member with a block. That block can still have its last orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct MemberChange {
    pub member: NodeId,
    pub kind: ChangeKind,
    /// By the block's roster.
    pub firm: NodeId,
}

/// On the binary stream this comes before each part of a block, so that a client of an earlier release can skip it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members {
    changes: Vec<MemberChange>,
    /// By publisher, the firms of the part's orders that have no writer, but for those that go by their own id.
    firms: BTreeMap<NodeId, NodeId>,
}

impl Members {
    pub(super) fn of(block: &Block) -> Option<Self> {
        let changes = block.changes.clone()?;
        let plain = block.orders.iter().filter(|it| it.conditions.writer.is_none());
        let firms =
            plain.filter_map(|it| Some((it.publisher, it.firm.filter(|&firm| firm != it.publisher)?)));
        Some(Self { changes, firms: firms.collect() })
    }

    pub fn complete(self, block: &mut Block) {
        for order in block.orders.iter_mut().filter(|it| it.firm.is_none()) {
            order.firm = Some(*self.firms.get(&order.publisher).unwrap_or(&order.publisher));
        }
        block.changes = Some(self.changes);
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_u32_le(self.changes.len() as u32);
        for change in &self.changes {
            out.put_u16_le(change.member.0);
            put_code(out, &KINDS, change.kind);
            out.put_u16_le(change.firm.0);
        }
        out.put_u32_le(self.firms.len() as u32);
        for (publisher, firm) in &self.firms {
            out.put_u16_le(publisher.0);
            out.put_u16_le(firm.0);
        }
    }

    pub(super) fn decode(body: &mut Bytes) -> Result<Self, DecodeError> {
        let change = |body: &mut Bytes| {
            Ok(MemberChange { member: get_node(body)?, kind: get_code(body, &KINDS)?, firm: get_node(body)? })
        };
        let changes =
            (0..body.try_get_u32_le()?).map(|_| change(body)).collect::<Result<_, DecodeError>>()?;
        let firms = (0..body.try_get_u32_le()?).map(|_| Ok((get_node(body)?, get_node(body)?)));
        Ok(Self { changes, firms: firms.collect::<Result<_, DecodeError>>()? })
    }
}

/// What one roster says of the members. It is the same at every node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub number: u32,
    pub clerks: Vec<NodeId>,
    /// In order of id.
    pub members: Vec<Seat>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub id: NodeId,
    pub firm: NodeId,
    /// In hex. A member has two while it changes its key.
    pub keys: Vec<String>,
}

impl Membership {
    /// Of the roster with that number, or else the newest. It asks each node in turn, and blocks.
    pub fn fetch(target: &Target, number: Option<u32>) -> Result<Self, EvidenceError> {
        let page = fetch_page(target, &number.map_or("/v1/roster".into(), |it| format!("/v1/roster/{it}")))?;
        serde_json::from_str(&page).map_err(|error| EvidenceError::Declined(error.to_string()))
    }
}
