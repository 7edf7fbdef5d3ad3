//! What a node says to a reader of the tape, in either encoding.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use evencast_types::{Conditions, Lapse, NodeId, OrderId, Void, WallTime};
use serde::Serialize;

use super::members::{MemberChange, Members};
use crate::SnapshotName;
use crate::binary::{DecodeError, frame, get_code, get_conditions, get_name, get_node, put_code};
use crate::spelling::{hex_id, order_body};

const TAPING: u8 = 0x40;
const BLOCK: u8 = 0x41;
const TOO_OLD: u8 = 0x42;
const STOPPED: u8 = 0x43;
const UNREADABLE: u8 = 0x44;
const MEMBERS: u8 = 0x45;
const WANT_ENTRIES: u8 = 0x50;
const WANT_CHECKPOINT: u8 = 0x51;
const WANT_ROSTERS: u8 = 0x52;
const PIECE: u8 = 0x53;
const WANT_SNAPSHOT: u8 = 0x54;
pub(crate) const KINDS: &[u8] = &[TAPING, BLOCK, TOO_OLD, STOPPED, UNREADABLE, MEMBERS, PIECE];
const VOIDS: [Option<Void>; 6] = [
    None,
    Some(Void::Expired),
    Some(Void::Fenced),
    Some(Void::Repeat),
    Some(Void::OutOfTurn),
    Some(Void::TooMany),
];

/// What an archive copies. It comes as the source has stored it, so that the archive can check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// Certified blocks with their signed batches, without end.
    Entries { from: u64 },
    /// The first place after this block from which the tape can be checked.
    Checkpoint { after: u64 },
    /// The newest venue file.
    Rosters,
    /// An engine's state, which any reader may want.
    Snapshot(SnapshotName),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum TapeMessage {
    /// The number of the first block that the reader will get.
    Taping {
        next: u64,
    },
    Block(Block),
    /// The next block is past the node's retention, which begins at `first`. No more blocks come.
    TooOld {
        first: u64,
    },
    /// The node's last block ended this long ago.
    TapeStopped {
        lag_ms: u64,
    },
    /// The node's disk cannot give the next block. No more blocks come.
    Unreadable {
        number: u64,
    },
    /// Only the binary stream has it. It [completes](Members::complete) the next part of a block.
    #[serde(skip)]
    Members(Members),
    /// Part of something that is [`Wanted`]. All but its last part have `more`.
    #[serde(skip)]
    Piece {
        more: bool,
        bytes: Bytes,
    },
}

/// As text it is 64 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockHash(pub [u8; 32]);

impl fmt::Display for BlockHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl Serialize for BlockHash {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Block {
    pub number: u64,
    /// The end of the time that it covers, by the venue's clock.
    #[serde(rename = "end_ns")]
    pub end: WallTime,
    pub hash: BlockHash,
    /// The hash of the block before.
    pub parent: BlockHash,
    /// The number of the roster in force for it.
    pub roster: u32,
    /// A large block comes in parts, and this is set in all but the last. [`Tape`](crate::Tape) joins them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub more: bool,
    /// The writers whose leases ran out before the first of its orders.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lapsed: Vec<Lapse>,
    /// In order of member. None from a node of an earlier release that cannot tell, and in a writer's blocks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes: Option<Vec<MemberChange>>,
    pub orders: Vec<TapeOrder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TapeOrder {
    pub publisher: NodeId,
    pub sequence: u64,
    #[serde(serialize_with = "hex_id")]
    pub id: OrderId,
    /// As its publisher stated it.
    #[serde(rename = "instant_ns")]
    pub instant: WallTime,
    /// Its time on the tape. That is its instant, unless it is late.
    #[serde(rename = "time_ns")]
    pub time: WallTime,
    pub late: bool,
    /// An engine must pass over an order that has this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub void: Option<Void>,
    /// Its publisher's firm. A writer's order has the former one for 3 s after a change. Where the block has no
    /// `changes`, only a writer's order may have this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub firm: Option<NodeId>,
    #[serde(flatten)]
    pub conditions: Conditions,
    #[serde(flatten, serialize_with = "order_body")]
    pub bytes: Bytes,
}

impl TapeOrder {
    /// It only opens a writer, or renews its lease.
    pub fn is_blank(&self) -> bool {
        self.conditions.writer.is_some() && self.bytes.is_empty()
    }
}

pub(crate) fn encode(message: &TapeMessage, out: &mut Vec<u8>) {
    let (kind, number) = match message {
        TapeMessage::Taping { next } => (TAPING, next),
        TapeMessage::Block(block) => {
            if let Some(members) = Members::of(block) {
                frame(out, MEMBERS, |out| members.encode(out));
            }
            return frame(out, BLOCK, |out| put_block(out, block));
        }
        TapeMessage::Members(members) => return frame(out, MEMBERS, |out| members.encode(out)),
        TapeMessage::Piece { more, bytes } => {
            return frame(out, PIECE, |out| out.put([u8::from(*more)].chain(&bytes[..])));
        }
        TapeMessage::TooOld { first } => (TOO_OLD, first),
        TapeMessage::TapeStopped { lag_ms } => (STOPPED, lag_ms),
        TapeMessage::Unreadable { number } => (UNREADABLE, number),
    };
    frame(out, kind, |out| out.put_u64_le(*number));
}

pub(crate) fn encode_wanted(wanted: Wanted, out: &mut Vec<u8>) {
    match wanted {
        Wanted::Entries { from } => frame(out, WANT_ENTRIES, |out| out.put_u64_le(from)),
        Wanted::Checkpoint { after } => frame(out, WANT_CHECKPOINT, |out| out.put_u64_le(after)),
        Wanted::Rosters => frame(out, WANT_ROSTERS, |_| ()),
        Wanted::Snapshot(SnapshotName { engine, sha256 }) => frame(out, WANT_SNAPSHOT, |out| {
            out.put_slice(&sha256);
            engine.encode(out);
        }),
    }
}

pub(crate) fn decode_wanted(kind: u8, body: &mut Bytes) -> Result<Wanted, DecodeError> {
    match kind {
        WANT_ENTRIES => Ok(Wanted::Entries { from: body.try_get_u64_le()? }),
        WANT_CHECKPOINT => Ok(Wanted::Checkpoint { after: body.try_get_u64_le()? }),
        WANT_ROSTERS => Ok(Wanted::Rosters),
        WANT_SNAPSHOT => {
            let mut sha256 = [0; 32];
            body.try_copy_to_slice(&mut sha256)?;
            Ok(Wanted::Snapshot(SnapshotName { sha256, engine: get_name(body)? }))
        }
        other => Err(DecodeError::UnknownType(other)),
    }
}

fn put_block(out: &mut Vec<u8>, block: &Block) {
    out.put_u64_le(block.number);
    out.put_u64_le(block.end.as_nanos());
    out.put_slice(&block.hash.0);
    out.put_slice(&block.parent.0);
    out.put_u32_le(block.roster);
    out.put_u8(block.more.into());
    out.put_u32_le(block.orders.len() as u32);
    let orders = || block.orders.iter();
    orders().for_each(|it| out.put_u16_le(it.publisher.0));
    orders().for_each(|it| out.put_u64_le(it.sequence));
    orders().for_each(|it| out.put_u128(it.id.0));
    orders().for_each(|it| out.put_u64_le(it.instant.as_nanos()));
    orders().for_each(|it| out.put_u64_le(it.time.as_nanos()));
    orders().for_each(|it| out.put_u8(it.late.into()));
    orders().for_each(|it| out.put_u16_le(it.bytes.len() as u16));
    orders().for_each(|it| out.put_slice(&it.bytes));
    out.put_u32_le(block.lapsed.len() as u32);
    for lapse in &block.lapsed {
        out.put_u16_le(lapse.firm.0);
        out.put_u64_le(lapse.number);
        lapse.name.encode(out);
    }
    for (place, order) in (0..).zip(&block.orders).filter(|(_, it)| !it.conditions.is_none()) {
        out.put_u32_le(place);
        put_code(out, &VOIDS, order.void);
        out.put_u16_le(order.firm.unwrap_or_default().0);
        order.conditions.encode(out);
    }
}

pub(crate) fn decode(kind: u8, body: &mut Bytes) -> Result<TapeMessage, DecodeError> {
    if kind == PIECE {
        return Ok(TapeMessage::Piece { more: body.try_get_u8()? != 0, bytes: std::mem::take(body) });
    }
    if kind == MEMBERS {
        return Members::decode(body).map(TapeMessage::Members);
    }
    let number = body.try_get_u64_le()?;
    Ok(match kind {
        TAPING => TapeMessage::Taping { next: number },
        BLOCK => TapeMessage::Block(get_block(number, body)?),
        TOO_OLD => TapeMessage::TooOld { first: number },
        STOPPED => TapeMessage::TapeStopped { lag_ms: number },
        UNREADABLE => TapeMessage::Unreadable { number },
        other => return Err(DecodeError::UnknownType(other)),
    })
}

fn get_block(number: u64, body: &mut Bytes) -> Result<Block, DecodeError> {
    let hash = |body: &mut Bytes| {
        let mut hash = [0; 32];
        body.try_copy_to_slice(&mut hash).map(|()| BlockHash(hash))
    };
    let mut block = Block {
        number,
        end: WallTime::from_nanos(body.try_get_u64_le()?),
        hash: hash(body)?,
        parent: hash(body)?,
        roster: body.try_get_u32_le()?,
        more: body.try_get_u8()? != 0,
        changes: None,
        orders: get_orders(body)?,
        lapsed: (0..body.try_get_u32_le()?).map(|_| get_lapse(body)).collect::<Result<_, _>>()?,
    };
    while body.has_remaining() {
        let order = block.orders.get_mut(body.try_get_u32_le()? as usize).ok_or(DecodeError::Value)?;
        let (void, firm, conditions) = (get_code(body, &VOIDS)?, get_node(body)?, get_conditions(body)?);
        (order.void, order.firm, order.conditions) = (void, conditions.writer.map(|_| firm), conditions);
    }
    Ok(block)
}

fn get_lapse(body: &mut Bytes) -> Result<Lapse, DecodeError> {
    Ok(Lapse { firm: get_node(body)?, number: body.try_get_u64_le()?, name: get_name(body)? })
}

fn get_orders(body: &mut Bytes) -> Result<Vec<TapeOrder>, DecodeError> {
    let count = body.try_get_u32_le()? as usize;
    let mut take = |length| (length <= body.len()).then(|| body.split_to(length)).ok_or(DecodeError::Short);
    let (mut publishers, mut sequences, mut ids) = (take(2 * count)?, take(8 * count)?, take(16 * count)?);
    let (mut instants, mut times) = (take(8 * count)?, take(8 * count)?);
    let (mut late, mut lengths) = (take(count)?, take(2 * count)?);
    let next_order = |_| {
        Ok(TapeOrder {
            publisher: NodeId(publishers.get_u16_le()),
            sequence: sequences.get_u64_le(),
            id: OrderId(ids.get_u128()),
            instant: WallTime::from_nanos(instants.get_u64_le()),
            time: WallTime::from_nanos(times.get_u64_le()),
            late: late.get_u8() != 0,
            void: None,
            firm: None,
            conditions: Conditions::NONE,
            bytes: take(lengths.get_u16_le().into())?,
        })
    };
    (0..count).map(next_order).collect()
}
