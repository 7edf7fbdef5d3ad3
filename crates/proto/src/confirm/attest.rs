//! This node as a witness: it acknowledges what is on its disk, and tells a publisher that has
//! just started how far its chain had come.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use crate::confirm::witnesses::OPENING_JUMP;
use crate::context::Context;
use crate::store::{Mark, Store};
use crate::stream::Streams;
use crate::wire::{Frame, Head, Recovered};

/// The least time between syncs. It is small beside the trip back to the publisher, and it bounds this node's syncs to 40 a second.
const SYNC_EVERY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Attester {
    owed: Vec<NodeId>,
    due: Option<Instant>,
    synced: Instant,
    /// Acknowledgements that wait for the disk to reach `mark`.
    syncing: VecDeque<Head>,
    mark: Mark,
    promises: FxHashMap<NodeId, u64>,
}

impl Attester {
    pub fn owe(&mut self, now: Instant, publisher: NodeId) {
        if let Err(place) = self.owed.binary_search(&publisher) {
            self.owed.insert(place, publisher);
        }
        self.due.get_or_insert(now.max(self.synced + SYNC_EVERY));
    }

    /// One sync is out at a time, so a slow disk builds no queue here.
    pub fn timeout(&self) -> Instant {
        self.due.filter(|_| self.syncing.is_empty()).unwrap_or(Instant::NEVER)
    }

    /// Returns the mark that the disk must reach.
    pub fn handle_timeout<L: Store>(&mut self, now: Instant, streams: &Streams<L>) -> Option<Mark> {
        if now < self.timeout() {
            return None;
        }
        let heads = self.owed.drain(..).map(|publisher| Head { publisher, end: streams.head(publisher).end });
        self.syncing.extend(heads.filter(|head| head.end > 0));
        (self.due, self.synced, self.mark) = (None, now, streams.appended);
        (!self.syncing.is_empty()).then_some(self.mark)
    }

    pub fn handle_durable(&mut self, context: &mut Context, durable: Mark) {
        if durable >= self.mark {
            self.syncing
                .drain(..)
                .for_each(|head| context.send(head.publisher, &Frame::Ack { end: head.end }));
        }
    }

    pub fn handle_recover(&mut self, context: &mut Context, publisher: NodeId, proposal: u64, head: u64) {
        let promised = self.promises.entry(publisher).or_default();
        if proposal >= promised.saturating_add(OPENING_JUMP) {
            *promised = proposal;
        }
        context
            .send(publisher, &Frame::Recovered { answer: Recovered { proposal, head, promised: *promised } });
    }
}
