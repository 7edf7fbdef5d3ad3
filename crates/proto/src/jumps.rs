//! Where each chain's numbers have jumped. That outlives the openings, so that whoever comes back after retention
//! with an order from inside a jump can still be told that it was abandoned.

use std::collections::{BTreeMap, VecDeque};

use evencast_types::{NodeId, Sequence};

use crate::store::Record;
pub use crate::wire::Jump;

/// For each publisher. Each of its starts makes one.
pub(crate) const JUMPS_KEPT: usize = 64;

impl Jump {
    /// Whether whoever has read up to `position` has read orders that were given up.
    pub fn strands(self, position: Sequence) -> bool {
        self.from < position && position < self.to
    }
}

/// Each publisher's, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Jumps(pub BTreeMap<NodeId, VecDeque<Jump>>);

impl Jumps {
    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Batch { batch, .. } if batch.header().is_opening() => {
                let header = batch.header();
                self.add(header.publisher, Jump { from: header.previous.end, to: header.first });
            }
            Record::Word(word) if word.missed != Jump::default() => self.add(word.publisher, word.missed),
            Record::Fork { fork, rewind_to: Some(end) } => {
                self.0.entry(fork.publisher()).and_modify(|jumps| jumps.retain(|it| it.to <= *end));
                self.0.retain(|_, jumps| !jumps.is_empty());
            }
            _ => {}
        }
    }

    pub fn of(&self, publisher: NodeId) -> Vec<Jump> {
        self.0.get(&publisher).into_iter().flatten().copied().collect()
    }

    pub fn over(&self, publisher: NodeId, position: Sequence) -> Option<Jump> {
        self.0.get(&publisher)?.iter().rev().copied().find(|jump| jump.strands(position))
    }

    fn add(&mut self, publisher: NodeId, jump: Jump) {
        let jumps = self.0.entry(publisher).or_default();
        jumps.retain(|earlier| earlier.to <= jump.from);
        jumps.push_back(jump);
        jumps.drain(..jumps.len().saturating_sub(JUMPS_KEPT));
    }
}
