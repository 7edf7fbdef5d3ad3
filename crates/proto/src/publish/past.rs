//! The ids of the orders from before this start. A node does not open until it has read them, or a retry would be
//! published twice.

use std::ops::ControlFlow;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};

use crate::publish::order_ids::{IDS_KEPT, OrderIds};
use crate::store::{Store, Unreadable};
use crate::stream::Streams;
use crate::wire::batch::{Batch, Place};

/// About a millisecond of work, and the rest after it, in which the node hands over the orders of others.
const ORDERS_PER_TURN: usize = 1024;
const REST: Duration = Duration::from_micros(50);

#[derive(Default)]
pub(super) struct Past {
    pub ids: OrderIds,
    /// The last batch that has been read.
    reached: Place,
    /// When the next turn is, if the last was too short.
    pub due: Option<Instant>,
}

impl Past {
    /// Reads on towards `tip`, and says whether it is there. It keeps its place if the log cannot be read, or the chain grows.
    /// No retry needs the ids up to `aged`.
    pub fn read_to<L: Store>(
        &mut self,
        now: Now,
        me: NodeId,
        streams: &Streams<L>,
        tip: Place,
        aged: Sequence,
    ) -> Result<bool, Unreadable> {
        if self.reached == tip {
            return Ok(true);
        }
        if self.reached.end > tip.end || !streams.is_in_chain(me, self.reached)? {
            *self = Self::default();
        }
        let mut after = self.reached.end;
        if after < aged {
            after = after.max(first_needed(me, &streams.store, aged.min(tip.end)));
        }
        // A gap ends a visit.
        let mut orders = 0;
        while after < tip.end {
            if orders >= ORDERS_PER_TURN {
                self.due = Some(now.mono + REST);
                return Ok(false);
            }
            let mut last = None;
            let read = streams.store.read(me, after, &mut |batch| {
                if batch.header().end() > tip.end {
                    return ControlFlow::Break(());
                }
                orders += usize::from(batch.header().count.max(1));
                self.remember(now.mono, last.insert(batch));
                if orders < ORDERS_PER_TURN { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            self.reached = last.as_ref().map_or(self.reached, |last| last.receipt().place());
            after = read.map(|()| last.map_or(tip.end, |last| last.header().end()))?;
        }
        self.reached = tip;
        Ok(true)
    }

    pub fn remember(&mut self, now: Instant, batch: &Batch) {
        batch
            .orders()
            .filter(|it| it.conditions.writer.is_none())
            .for_each(|it| self.ids.insert_earlier(now, it.id, it.bytes, it.sequence));
    }
}

/// Where the ids begin that a node would still know had it not stopped. Damage to the old ones does not hold it up.
fn first_needed<L: Store>(me: NodeId, store: &L, aged: Sequence) -> Sequence {
    let (mut after, mut orders) = (aged, 0);
    // A gap ends a visit.
    let mut before = Sequence::MAX;
    while orders < IDS_KEPT && after < before {
        before = after;
        let _ = store.read_back(me, before, &mut |batch| {
            (after, orders) = (batch.header().previous.end, orders + usize::from(batch.header().count));
            if orders < IDS_KEPT { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
    }
    after
}
