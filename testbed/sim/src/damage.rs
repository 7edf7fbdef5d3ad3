//! What a simulated log cannot read: everything for a while, or some batches until peers give them back.

use std::collections::{BTreeMap, BTreeSet};

use evencast_proto::batch::{Batch, Place};
use evencast_proto::store::{Hole, Unreadable, Visit};
use evencast_types::{NodeId, Sequence};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    /// Whether every read fails, but for what a log keeps in memory.
    Failing(bool),
    /// A few batches in a row are damaged, in each chain. `luck` picks them.
    Damage { luck: u64 },
    /// The log is a copy that was taken while its node ran. One segment was copied before it was finished, so a stretch of
    /// records is missing, whoever's they were, but for those that the checkpoint holds. `luck` picks the stretch.
    RunningCopy { luck: u64 },
}

#[derive(Default)]
pub(crate) struct Damage {
    pub is_failing: bool,
    /// By publisher and end.
    batches: BTreeMap<(NodeId, Sequence), Batch>,
    /// Those that the core has given up.
    lost: BTreeSet<(NodeId, Sequence)>,
    pub mended: u64,
}

pub(crate) fn name(batch: &Batch) -> (NodeId, Sequence) {
    (batch.header().publisher, batch.header().end())
}

impl Damage {
    pub fn add(&mut self, batch: Batch) {
        if !self.is_lost(&batch) {
            self.batches.insert(name(&batch), batch);
        }
    }

    pub fn is_whole(&self) -> bool {
        !self.is_failing && self.batches.is_empty()
    }

    pub fn is_lost(&self, batch: &Batch) -> bool {
        self.lost.contains(&name(batch))
    }

    /// `publisher`'s chain has gone back to `end`.
    pub fn forget_after(&mut self, publisher: NodeId, end: Sequence) {
        self.batches.retain(|&(other, its), _| other != publisher || its <= end);
    }

    /// Shows `batches` as far as they can be read and follow one another.
    pub fn show(
        &self,
        batches: impl Iterator<Item = Batch>,
        is_in_memory: impl Fn(&Batch) -> bool,
        visit: Visit<'_>,
    ) -> Result<(), Unreadable> {
        for batch in batches.skip_while(|it| self.is_lost(it)).take_while(|it| !self.is_lost(it)) {
            if self.batches.contains_key(&name(&batch)) || self.is_failing && !is_in_memory(&batch) {
                return Err(Unreadable);
            }
            if visit(batch).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// The latest run of damaged batches in each chain.
    pub fn holes(&self) -> Vec<Hole> {
        let mut holes = BTreeMap::<NodeId, Hole>::new();
        for (&(publisher, _), batch) in &self.batches {
            let previous = batch.header().previous.end;
            let run = holes.get(&publisher).filter(|run| run.last.end == previous);
            let after = run.map_or(previous, |run| run.after);
            holes
                .insert(publisher, Hole { publisher, after, last: batch.receipt().place(), is_damage: true });
        }
        holes.into_values().collect()
    }

    pub fn mend(&mut self, batch: &Batch) {
        self.mended += u64::from(self.batches.remove(&name(batch)).is_some());
    }

    pub fn give_up(&mut self, Hole { publisher, after, last, .. }: Hole, rest: Option<Place>) {
        let from = rest.map_or(after, |rest| rest.end) + 1;
        let gone = self.batches.extract_if((publisher, from)..=(publisher, last.end), |_, _| true);
        self.lost.extend(gone.map(|(name, _)| name));
    }
}
