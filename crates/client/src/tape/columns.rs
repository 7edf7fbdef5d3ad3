//! A block's JSON with a list for each field, which takes far less time to parse than an object for each order.

use std::collections::BTreeMap;

use evencast_types::{Lapse, NodeId};
use serde::{Serialize, Serializer};

use super::members::MemberChange;
use super::message::{Block, BlockHash, TapeOrder};
use crate::spelling::hex_id;

#[derive(Serialize)]
#[serde(tag = "type", rename = "columns")]
pub struct Columns<'a> {
    number: u64,
    end_ns: u64,
    hash: BlockHash,
    parent: BlockHash,
    roster: u32,
    more: bool,
    lapsed: &'a [Lapse],
    changes: Option<&'a [MemberChange]>,
    publisher: Vec<u16>,
    firm: Vec<Option<NodeId>>,
    sequence: Vec<u64>,
    id: Vec<Id<'a>>,
    instant_ns: Vec<u64>,
    time_ns: Vec<u64>,
    late: Vec<bool>,
    /// None for bytes that are not UTF-8.
    text: Vec<Option<&'a str>>,
    /// By their places, the orders that have conditions or are no text.
    whole: BTreeMap<usize, &'a TapeOrder>,
}

struct Id<'a>(&'a TapeOrder);

impl Serialize for Id<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        hex_id(&self.0.id, out)
    }
}

impl<'a> From<&'a Block> for Columns<'a> {
    fn from(block @ &Block { number, hash, parent, roster, more, .. }: &'a Block) -> Self {
        let orders = || block.orders.iter();
        let text: Vec<_> = orders().map(|it| str::from_utf8(&it.bytes).ok()).collect();
        Self {
            number,
            end_ns: block.end.as_nanos(),
            hash,
            parent,
            roster,
            more,
            lapsed: &block.lapsed,
            publisher: orders().map(|it| it.publisher.0).collect(),
            changes: block.changes.as_deref(),
            firm: orders().map(|it| it.firm).collect(),
            sequence: orders().map(|it| it.sequence).collect(),
            id: orders().map(Id).collect(),
            instant_ns: orders().map(|it| it.instant.as_nanos()).collect(),
            time_ns: orders().map(|it| it.time.as_nanos()).collect(),
            late: orders().map(|it| it.late).collect(),
            whole: orders()
                .enumerate()
                .filter(|&(at, it)| text[at].is_none() || !it.conditions.is_none())
                .collect(),
            text,
        }
    }
}
