//! Finds out whether a connection's final orders have expired, which only their blocks tell.

use std::collections::VecDeque;
use std::ops::Range;

use evencast_client::Message;
use evencast_replica::{Entry, ReadError, Reader};
use evencast_types::{NodeId, OrderId, Sequence};

const RETRIES_PER_TURN: usize = 64;

struct Final {
    id: OrderId,
    sequence: u64,
    /// None until its block has been read.
    has_expired: Option<bool>,
}

/// It reads the tape backwards from its end, once for all the orders that wait. That is one entry or two, except for
/// a late retry.
#[derive(Default)]
pub struct Expiries {
    /// They gave no expiry, but their first attempts may have.
    pub retries: VecDeque<(OrderId, u64)>,
    /// For the next search.
    later: Vec<Final>,
    /// In sequence.
    sought: Vec<Final>,
    /// The blocks that the last search has read, and the end of this node's last batch in them.
    read: Range<u64>,
    head: u64,
    /// A node that is catching up knows that an order is final before it has the block.
    awaits_blocks: bool,
}

impl Expiries {
    pub fn waiting(&self) -> usize {
        self.retries.len() + self.later.len() + self.sought.len()
    }

    pub fn add(&mut self, id: OrderId, sequence: u64) {
        self.later.push(Final { id, sequence, has_expired: None });
    }

    /// True if there is more to do at once.
    pub fn sort_retries(
        &mut self,
        me: NodeId,
        log: &evencast_store::Reader,
        mut emit: impl FnMut(Message),
    ) -> bool {
        for _ in 0..RETRIES_PER_TURN {
            let Some((id, sequence)) = self.retries.pop_front() else { return false };
            let batch = log.batch_after(me, Sequence(sequence));
            let mut orders = batch.iter().flatten().flat_map(|it| it.orders());
            if batch.is_err() || orders.any(|it| it.sequence.0 == sequence && it.conditions.expires.is_some())
            {
                self.add(id, sequence);
            } else {
                emit(Message::Confirmed { id, sequence });
            }
        }
        true
    }

    /// Reads one entry at most. True if there is more to do at once.
    pub fn take_turn(&mut self, me: NodeId, tape: &Reader, mut emit: impl FnMut(Message)) -> bool {
        if self.sought.is_empty() {
            if self.later.is_empty() || self.awaits_blocks && self.read.end == tape.shown_end() {
                return false;
            }
            let end = tape.shown_end();
            *self = Self { sought: std::mem::take(&mut self.later), read: end..end, ..Self::default() };
            self.sought.sort_by_key(|it| it.sequence);
        }
        let is_over = match self.read.start.checked_sub(1).map(|number| tape.entry(number)) {
            Some(Ok(entry)) => self.read(me, &entry),
            Some(Err(ReadError::NotYet)) => return false,
            Some(Err(_)) | None => true,
        };
        if is_over {
            for Final { id, sequence, has_expired } in self.sought.drain(..) {
                match has_expired {
                    Some(true) => emit(Message::Expired { id, sequence }),
                    Some(false) => emit(Message::Confirmed { id, sequence }),
                    None if (1..=sequence).contains(&self.head) => {
                        self.awaits_blocks = true;
                        self.later.push(Final { id, sequence, has_expired });
                    }
                    // Its block is past retention or damaged, so its outcome stays unknown.
                    None => {}
                }
            }
        }
        self.waiting() > 0
    }

    /// True if no earlier entry can hold an order that is sought.
    fn read(&mut self, me: NodeId, entry: &Entry) -> bool {
        let mut is_over = false;
        for (block, batches) in entry.blocks() {
            self.read.start = self.read.start.min(block.number);
            for placed in batches.iter().filter(|it| it.batch.header().publisher == me) {
                self.head = self.head.max(placed.batch.header().end().0);
                is_over |= placed.batch.header().first.0 <= self.sought[0].sequence;
                for order in placed.batch.orders() {
                    let first = self.sought.partition_point(|it| it.sequence < order.sequence.0);
                    for it in self.sought[first..].iter_mut().take_while(|it| it.sequence == order.sequence.0)
                    {
                        it.has_expired = Some(order.conditions.has_expired(placed.time));
                    }
                }
            }
        }
        is_over
    }
}
