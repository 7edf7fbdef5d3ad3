//! One client's way through the tape, and the proof of a block.

use std::collections::VecDeque;
use std::sync::Arc;

use evencast_client::{Block, BlockHash, BlockProof, Message, TapeMessage, TapeOrder};
use evencast_replica::{Entry, Proof, ReadError, Reader, STOPPED_AFTER};
use evencast_sys::host::clock;
use evencast_tape::Placed;
use evencast_types::Now;

use crate::http;
use crate::wire::Wire;

/// As JSON, whose worst escape takes six bytes for one, a part is still under the limit of a frame.
const PART_BYTES: usize = 96 * 1024;
/// What an order takes beyond its own bytes, in the same measure.
const ORDER_OVERHEAD_BYTES: usize = 48;

/// The node's tape, and the venue's time. That dates the orders, so it is the only time that clients are told.
#[derive(Clone)]
pub struct TapeView {
    pub reader: Reader,
    pub clock: VenueClock,
}

pub type VenueClock = Arc<dyn Fn() -> Now + Send + Sync>;

impl Default for TapeView {
    /// A tape that never opens, and the host's clock.
    fn default() -> Self {
        Self { reader: Reader::new("".as_ref(), clock::mono()), clock: Arc::new(clock::now) }
    }
}

pub struct Reading {
    tape: Reader,
    /// None until the reader has been told where it starts.
    next: Option<u64>,
    from: Option<u64>,
    parts: VecDeque<Block>,
    has_ended: bool,
}

impl Reading {
    pub fn new(tape: Reader, from: Option<u64>) -> Self {
        Self { tape, next: None, from, parts: VecDeque::new(), has_ended: false }
    }

    pub fn can_be_fed(&self) -> bool {
        let has_more = |next| !self.parts.is_empty() || self.tape.has_come(next);
        !self.has_ended && self.tape.is_open() && self.next.is_none_or(has_more)
    }

    /// Reads one entry at most, and sends one part's worth of it.
    pub fn feed(&mut self, wire: &mut Wire) {
        let mut send = |message| wire.send(&Message::Tape(message));
        let Some(next) = self.next else {
            let next = *self.next.insert(self.from.unwrap_or(self.tape.numbers().end));
            return send(TapeMessage::Taping { next });
        };
        if self.parts.is_empty() {
            match self.tape.entry(next) {
                Ok(entry) => self.queue(entry, next),
                Err(ReadError::NotYet) => {}
                Err(error) => {
                    self.has_ended = true;
                    return send(match error {
                        ReadError::TooOld { first } => TapeMessage::TooOld { first },
                        _ => TapeMessage::Unreadable { number: next },
                    });
                }
            }
        }
        self.parts.pop_front().map(TapeMessage::Block).into_iter().for_each(send);
    }

    fn queue(&mut self, mut entry: Entry, next: u64) {
        entry.start_at(next);
        self.next = Some(entry.certified.tip().blocks);
        for (block, batches) in entry.blocks() {
            let mut whole = client_block(block, &batches);
            let (orders, mut bytes) = (std::mem::take(&mut whole.orders), 0);
            let mut part = whole.clone();
            for order in orders {
                if bytes >= PART_BYTES {
                    self.parts.push_back(Block { more: true, ..std::mem::replace(&mut part, whole.clone()) });
                    bytes = 0;
                }
                bytes += order.bytes.len() + ORDER_OVERHEAD_BYTES;
                part.orders.push(order);
            }
            self.parts.push_back(part);
        }
    }

    pub fn handle_tick(&self, wire: &mut Wire) {
        let lag = self.tape.lag(clock::mono());
        if lag > STOPPED_AFTER && self.tape.is_still(clock::mono()) && !self.has_ended && !self.can_be_fed() {
            wire.send(&Message::Tape(TapeMessage::TapeStopped { lag_ms: lag.as_millis() as u64 }));
        }
    }
}

/// A block as a client is shown it.
pub fn client_block(block: &evencast_tape::Block, batches: &[Placed]) -> Block {
    let orders = batches.iter().flat_map(|Placed { batch, time, late }| {
        batch.orders().map(|order| TapeOrder {
            publisher: batch.header().publisher,
            sequence: order.sequence.0,
            id: order.id,
            instant: batch.header().instant,
            time: *time,
            late: *late,
            bytes: batch.bytes().slice_ref(order.bytes),
        })
    });
    Block {
        number: block.number,
        end: block.end,
        hash: BlockHash(block.hash()),
        parent: BlockHash(block.parent),
        roster: block.roster.number,
        more: false,
        orders: orders.collect(),
    }
}

/// The status and body of the answer.
pub fn proof_page(tape: &Reader, number: u64) -> (&'static str, String) {
    match tape.entry(number).and_then(|entry| Proof::of(entry, number).ok_or(ReadError::NotYet)) {
        Ok(proof) => (http::OK, format!("{}\n", BlockProof(proof.encode()))),
        Err(ReadError::TooOld { first }) => (
            http::NOT_FOUND,
            format!("That block is past this node's retention, which begins at block {first}.\n"),
        ),
        Err(ReadError::NotYet) if tape.awaited().contains(&number) => {
            (http::ACCEPTED, "This node is still fetching that block.\n".into())
        }
        Err(ReadError::NotYet) => {
            (http::NOT_FOUND, format!("This node's tape has only come to block {}.\n", tape.shown_end()))
        }
        Err(ReadError::Unreadable(_)) => {
            (http::UNAVAILABLE, "This node cannot read that block from its disk. Ask another node.\n".into())
        }
    }
}
