//! Reading one publisher's chain.

use std::ops::ControlFlow;

use evencast_proto::batch::Batch;
use evencast_types::{NodeId, Sequence};

use crate::entry::Entry;
use crate::shared::Shared;

/// A batch that is part of its chain.
pub struct Link {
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
            for Link { batch, .. } in stretch {
                let header = *batch.header();
                if reached.is_some_and(|end| end != header.previous.end) || visit(batch).is_break() {
                    return;
                }
                reached = Some(header.end());
            }
        }
    }

    /// The first readable batches that end after `after`, up to a waypoint or the head, in order.
    pub fn stretch(&self, publisher: NodeId, after: Sequence) -> Vec<Link> {
        let mut stretch = Vec::new();
        let mut next = self.top_of_stretch(publisher, after);
        let mut wanted_end = None;
        while let Some(entry) = next {
            let Some(batch) = entry.batch().filter(|batch| batch.header().publisher == publisher) else {
                break;
            };
            let (previous_end, end) = (batch.header().previous.end, batch.header().end());
            match wanted_end {
                // A later batch rewound the chain to before this one.
                Some(wanted_end) if wanted_end <= previous_end => {}
                Some(wanted_end) if wanted_end != end => break,
                _ => {
                    stretch.push(Link { entry: entry.clone(), batch: batch.clone() });
                    wanted_end = Some(previous_end);
                }
            }
            next = entry.back.filter(|_| wanted_end > Some(after)).and_then(|back| self.entry(back));
        }
        stretch.reverse();
        stretch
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
