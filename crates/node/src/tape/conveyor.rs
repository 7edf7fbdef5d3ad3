//! Gives the clerk the log's batches.
//!
//! The tape's thread replays those that are past the cut. From then on the core thread passes each one on as it comes,
//! because a batch that reaches the clerk after its report is late, whenever it reached the node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use evencast_clerk::{Input, Running};
use evencast_proto::Record;
use evencast_store::{Halt, Reader, Tail};
use evencast_tape::Cut;
use evencast_types::{Arrival, NodeId, Roster, Sequence};

/// A longer backlog would keep the core thread from the network.
const MOST_DIRECT_BYTES: u64 = 256 * 1024;

pub(super) struct Conveyor {
    log: Reader,
    tail: Tail,
    roster: Arc<Roster>,
    /// Publishers that had a batch on the tape, or whose opening has been given to the clerk since.
    begun: BTreeSet<NodeId>,
    records: Vec<Record>,
}

impl Conveyor {
    pub fn new(log: &Reader, roster: &Arc<Roster>, cut: &Cut, untaped: &BTreeMap<NodeId, Sequence>) -> Self {
        let cursor = |publisher| match cut.head(publisher) {
            Some(head) => head.end,
            None if roster.member(publisher).is_none() => Sequence::MAX,
            None => untaped.get(&publisher).copied().unwrap_or_default(),
        };
        let begun = cut.heads().map(|(publisher, _)| publisher).collect();
        Self {
            log: log.clone(),
            tail: log.replay(cursor),
            roster: Arc::clone(roster),
            begun,
            records: Vec::new(),
        }
    }

    /// Whether there is something new, and little enough for the core thread.
    pub fn is_at_hand(&self) -> bool {
        (1..=MOST_DIRECT_BYTES).contains(&self.tail.behind_bytes()) && self.tail.is_in_memory()
    }

    /// True if there is more at once.
    pub fn pass_on(&mut self, clerk: &Running) -> Result<bool, Halt> {
        let outcome = self.tail.read(&mut self.records);
        for record in self.records.drain(..) {
            let Record::Batch { batch, arrived, arrival } = record else { continue };
            let header = batch.header();
            // What was sent before there was a tape must not get on it by way of a clerk's empty disk.
            let is_history = || {
                let latest = self.log.opening_before(header.publisher, Sequence::MAX);
                let has_ended = latest.is_some_and(|it| it.header.first > header.first);
                let has_left = self.roster.retired_ids().contains(&header.publisher);
                arrival == Arrival::Replayed && (has_ended || has_left)
            };
            if header.is_opening() && !is_history() {
                self.begun.insert(header.publisher);
            }
            if self.begun.contains(&header.publisher) {
                clerk.tell(Input::Batch { batch, arrived });
            }
        }
        outcome.map(|()| !self.tail.is_caught_up())
    }
}
