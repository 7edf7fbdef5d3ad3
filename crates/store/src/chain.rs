//! Reading one publisher's chain.

use std::ops::ControlFlow;

use evencast_proto::batch::Batch;
use evencast_types::{NodeId, Sequence};

use crate::entry::Entry;
use crate::shared::Shared;

/// A batch that is part of its chain.
pub struct Chained {
    pub entry: Entry,
    pub batch: Batch,
}

impl Shared {
    /// Each batch visited follows the one before. A hole, left by damage, ends the visit; a visit
    /// that starts at the hole shows it, as a first batch whose `previous.end` is beyond `after`.
    pub fn visit_chain(
        &self,
        publisher: NodeId,
        after: Sequence,
        visit: &mut dyn FnMut(Batch) -> ControlFlow<()>,
    ) {
        let mut reached = None;
        loop {
            let stretch = self.stretch(publisher, reached.unwrap_or(after));
            if stretch.is_empty() {
                return;
            }
            for Chained { batch, .. } in stretch {
                let header = *batch.header();
                if reached.is_some_and(|end| end != header.previous.end) || visit(batch).is_break() {
                    return;
                }
                reached = Some(header.end());
            }
        }
    }

    /// Each batch visited is the one that the last builds on. A hole, left by damage, ends the visit.
    pub fn visit_chain_back(
        &self,
        publisher: NodeId,
        end: Sequence,
        visit: &mut dyn FnMut(Batch) -> ControlFlow<()>,
    ) {
        let head = || self.state.lock().index.chains.get(&publisher).map(|chain| chain.head.clone());
        let top = self.top_of_stretch(publisher, end - 1).or_else(head);
        let batches = self.batches_back(publisher, top, Sequence::ZERO).map(|it| it.batch);
        let _ = batches.filter(|batch| batch.header().end() <= end).try_for_each(visit);
    }

    /// The first readable batches that end after `after`, up to a waypoint or the head, in order.
    pub fn stretch(&self, publisher: NodeId, after: Sequence) -> Vec<Chained> {
        let mut stretch: Vec<_> =
            self.batches_back(publisher, self.top_of_stretch(publisher, after), after).collect();
        stretch.reverse();
        stretch
    }

    /// The batch in `top`, and those that it builds on that end after `after`. Each is read only when it is asked for.
    fn batches_back(
        &self,
        publisher: NodeId,
        mut top: Option<Entry>,
        after: Sequence,
    ) -> impl Iterator<Item = Chained> {
        let (mut back, mut wanted_end) = (None, None);
        std::iter::from_fn(move || {
            loop {
                let entry = top.take().or_else(|| self.entry(back.take()?))?;
                let batch = entry.batch().filter(|batch| batch.header().publisher == publisher)?.clone();
                let (previous_end, end) = (batch.header().previous.end, batch.header().end());
                match wanted_end {
                    // A later batch rewound the chain to before this one.
                    Some(wanted_end) if wanted_end <= previous_end => back = entry.back,
                    Some(wanted_end) if wanted_end != end => return None,
                    _ => {
                        (back, wanted_end) =
                            (entry.back.filter(|_| previous_end > after), Some(previous_end));
                        return Some(Chained { entry, batch });
                    }
                }
            }
        })
    }

    fn top_of_stretch(&self, publisher: NodeId, mut after: Sequence) -> Option<Entry> {
        loop {
            let state = self.state.lock();
            let chain = state.index.chains.get(&publisher).filter(|chain| chain.end() > after)?;
            let Some(waypoint) = chain
                .waypoint_after(after)
                .filter(|waypoint| waypoint.end > after && waypoint.end < chain.end())
            else {
                return Some(chain.head.clone());
            };
            drop(state);
            let is_at_waypoint =
                |entry: &Entry| entry.batch().is_some_and(|batch| batch.header().end() == waypoint.end);
            match self.entry(waypoint.position).filter(is_at_waypoint) {
                Some(entry) => return Some(entry),
                None => after = waypoint.end,
            }
        }
    }
}
