//! Gives the clerk the log's batches.
//!
//! The tape's thread replays those that are past the cut. From then on the core thread passes each one on as it comes,
//! because a batch that reaches the clerk after its report is late, whenever it reached the node.

use std::collections::BTreeSet;

use evencast_clerk::Input;
use evencast_proto::Record;
use evencast_store::{Halt, Reader, Tail};
use evencast_tape::Ledger;
use evencast_types::{NodeId, Sequence};

use super::machine::Clerk;

/// A longer backlog would keep the core thread from the network.
const MOST_DIRECT_BYTES: u64 = 256 * 1024;

pub(super) struct Conveyor {
    tail: Tail,
    /// The chains that had begun on the tape when it had so many blocks. What the log has of any other is from before the
    /// tape, and was acted on long ago.
    begun: (BTreeSet<NodeId>, u64),
    records: Vec<Record>,
}

impl Conveyor {
    pub fn new(log: &Reader, ledger: &Ledger) -> Self {
        let cursor = |id| if ledger.cut().has_begun(id) { ledger.cut().end(id) } else { Sequence::MAX };
        Self { tail: log.replay(cursor), begun: Default::default(), records: Vec::new() }
    }

    pub fn follow(&mut self, ledger: &Ledger) {
        let ((begun, blocks), cut) = (&mut self.begun, ledger.cut());
        if std::mem::replace(blocks, ledger.blocks()) != ledger.blocks() {
            begun.extend(cut.heads().map(|(id, _)| id).filter(|&id| cut.has_begun(id)));
        }
    }

    /// Whether there is something new, and little enough for the core thread.
    pub fn is_at_hand(&self) -> bool {
        (1..=MOST_DIRECT_BYTES).contains(&self.tail.behind_bytes()) && self.tail.is_in_memory()
    }

    /// True if there is more at once.
    pub fn pass_on(&mut self, clerk: &dyn Clerk) -> Result<bool, Halt> {
        let outcome = self.tail.read(&mut self.records);
        for record in self.records.drain(..) {
            let Record::Batch { batch, arrived, .. } = record else { continue };
            if self.begun.0.contains(&batch.header().publisher) {
                clerk.tell(Input::Batch { batch, arrived });
            }
        }
        outcome.map(|()| !self.tail.is_caught_up())
    }
}
