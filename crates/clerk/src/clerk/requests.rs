//! What this clerk has asked each holder for, by the bytes that it expects. A row does not say how large its batch is, so
//! that goes by its publisher's last ones.
//!
//! If it asked for more than a link carries, the answers would be overdue, and it would ask again at other holders, until
//! the links carried little but repeats. See `journal/badly-served-batches.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use evencast_batch::batch::Batch;
use evencast_tape::Row;
use evencast_types::{Instant, NodeId, Sequence};
use rustc_hash::FxHashMap;

use crate::message::{MOST_ANSWER_BYTES, MOST_WANTED};

/// One request is for no more, so that its answer has room for a wrong guess.
pub const REQUEST_BYTES: usize = MOST_ANSWER_BYTES / 2;
/// A holder that owes so much is asked for no more. It is what a link has in flight.
const MOST_OWED_BYTES: usize = 1 << 20;
/// It allows for a link at under half of its pace.
const BYTES_PER_MS: usize = 2000;
/// Each batch moves the guess by one part in so many.
const MEMORY: usize = 8;

/// A row, and the end after which its ancestors are wanted too.
pub type Wanted = (Row, Sequence);

#[derive(Default)]
struct Holder {
    /// The bytes of each request that it has yet to answer, and when that is overdue.
    sent: VecDeque<(usize, Instant)>,
    unsent: Vec<(usize, Vec<Wanted>)>,
    owed_bytes: usize,
}

#[derive(Default)]
pub struct Requests {
    holders: BTreeMap<NodeId, Holder>,
    /// The bytes and the orders of a publisher's usual batch, both times [`MEMORY`].
    sizes: FxHashMap<NodeId, (usize, usize)>,
}

impl Requests {
    pub fn learn_size(&mut self, batch: &Batch) {
        let (bytes, orders) = (batch.bytes().len(), usize::from(batch.header().count).max(1));
        let usual = self.sizes.entry(batch.header().publisher).or_insert((bytes * MEMORY, orders * MEMORY));
        *usual = (usual.0 - usual.0 / MEMORY + bytes, usual.1 - usual.1 / MEMORY + orders);
    }

    /// Zero until one has come.
    pub fn batch_bytes(&self, publisher: NodeId) -> usize {
        self.sizes.get(&publisher).map_or(0, |it| it.0 / MEMORY)
    }

    pub fn bytes_of(&self, (row, after): Wanted) -> usize {
        let Some(&(bytes, orders)) = self.sizes.get(&row.publisher) else { return 0 };
        // An opening skips numbers.
        let numbers = u16::try_from(row.end.since(after)).map_or(0, usize::from);
        (numbers * bytes / orders).max(bytes / MEMORY).min(MOST_ANSWER_BYTES)
    }

    pub fn owed_by(&self, holder: NodeId) -> usize {
        self.holders.get(&holder).map_or(0, |it| it.owed_bytes)
    }

    /// How long what it owes may take.
    pub fn backlog_at(&self, holder: NodeId) -> Duration {
        Duration::from_millis((self.owed_by(holder) / BYTES_PER_MS) as u64)
    }

    pub fn has_room_at(&self, holder: NodeId) -> bool {
        self.owed_by(holder) < MOST_OWED_BYTES
    }

    pub fn add(&mut self, holder: NodeId, wanted: Wanted) {
        let bytes = self.bytes_of(wanted);
        let holder = self.holders.entry(holder).or_default();
        holder.owed_bytes += bytes;
        match holder.unsent.last_mut().filter(|it| it.0 + bytes <= REQUEST_BYTES && it.1.len() < MOST_WANTED)
        {
            Some(request) => {
                request.0 += bytes;
                request.1.push(wanted);
            }
            None => holder.unsent.push((bytes, vec![wanted])),
        }
    }

    /// Each must then be [sent](Self::note_sent).
    pub fn take_unsent(&mut self) -> Vec<(NodeId, usize, Vec<Wanted>)> {
        let mut all = Vec::new();
        for (&id, holder) in &mut self.holders {
            for (bytes, wanted) in holder.unsent.drain(..) {
                holder.owed_bytes -= bytes;
                all.push((id, bytes, wanted));
            }
        }
        all
    }

    /// Returns when the answer is overdue, if a small one would be at `due`.
    pub fn note_sent(&mut self, holder: NodeId, bytes: usize, due: Instant) -> Instant {
        self.holders.entry(holder).or_default().owed_bytes += bytes;
        let due = due + self.backlog_at(holder);
        self.holders.entry(holder).or_default().sent.push_back((bytes, due));
        due
    }

    /// A holder answers in order.
    pub fn note_answer(&mut self, holder: NodeId) {
        if let Some(holder) = self.holders.get_mut(&holder) {
            holder.owed_bytes -= holder.sent.pop_front().map_or(0, |it| it.0);
        }
    }

    pub fn expire(&mut self, now: Instant) {
        for holder in self.holders.values_mut() {
            while let Some((bytes, _)) = holder.sent.pop_front_if(|it| now >= it.1) {
                holder.owed_bytes -= bytes;
            }
        }
    }
}
