//! Holds each frame that a peer sends to its admission.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Now};

use super::Core;
use super::turns::is_of_the_flow;
use crate::admission::cost::{self, Cost};
use crate::admission::{Account, Payer};
use crate::crypto::Suite;
use crate::store::Store;
use crate::wire::Frame;

/// A fetch may follow a refused receipt. After more than that, the rest is not even decoded.
const MOST_REFUSED: usize = 2;

impl<S: Suite, L: Store> Core<S, L> {
    /// Handles the frames of one datagram at `from`'s cost, if its sender `may_send` them.
    pub(super) fn handle_frames(
        &mut self,
        arrived: Now,
        from: NodeId,
        mut frames: &[u8],
        may_send: impl Fn(&Frame<'_>) -> bool,
    ) {
        #[cfg(feature = "testbed")]
        self.run_conduct(|conduct, out| conduct.handle_frames(arrived, from, frames, out));
        let (mut free, mut refused) = (cost::FREE, 0);
        while !frames.is_empty() && refused < MOST_REFUSED {
            let frame = Frame::decode(&mut frames);
            #[cfg(feature = "testbed")]
            let frame = frame.and_then(|it| crate::hooks::next_wire::read(it, from, self.context.release));
            let Some(frame) = frame else {
                return self.context.counters.dropped_malformed += 1;
            };
            if !may_send(&frame) {
                return self.context.counters.dropped_unasked += 1;
            }
            self.turns.is_stirred |= !is_of_the_flow(&frame);
            if !frames.is_empty() && self.has_carried(from, &frame) {
                continue;
            }
            let Cost { account, work } = cost::of_frame(&frame);
            if work > free && !self.allows(arrived.mono, from, account) {
                self.context.counters.dropped_over_rate += 1;
                refused += 1;
                continue;
            }
            // The server has its own total for what it sends.
            let (is_served, waiting) =
                (matches!(frame, Frame::Fetch { .. } | Frame::FetchBack { .. }), self.context.outbox.len());
            self.handle_frame(arrived, from, frame);
            let sent = if is_served { 0 } else { self.context.outbox.len() - waiting };
            let work = work + cost::SEND * sent as u32;
            self.charge(arrived.mono, from, Cost { account, work: work.saturating_sub(free) });
            free = free.saturating_sub(work);
        }
    }

    /// A timed frame that another follows is the sender's batch before, which only a peer that lost it needs.
    fn has_carried(&self, from: NodeId, frame: &Frame<'_>) -> bool {
        match frame {
            Frame::Copy { piece } => self.streams.has(from, piece.end),
            Frame::Key { key, .. } => self.streams.has(from, key.end),
            _ => false,
        }
    }

    pub(super) fn allows(&self, now: Instant, peer: NodeId, account: Account) -> bool {
        let admission = &self.context.admission;
        !admission.has_spent(peer, account) || admission.allows(now, self.payer(peer), account)
    }

    pub(super) fn charge(&mut self, now: Instant, peer: NodeId, cost: Cost) {
        if cost.work > Duration::ZERO {
            let payer = self.payer(peer);
            self.context.admission.charge(now, payer, cost);
        }
    }

    /// A well-signed batch pays for its own relaying, and for its key having come too soon or too late.
    pub(super) fn credit_publisher(&mut self, now: Instant, publisher: NodeId, batch_bytes: usize) {
        self.context.intake.barren.handle_batch(now, publisher, batch_bytes);
        self.spares.allowances.handle_batch(now, publisher, batch_bytes);
        for earned in cost::earned_by(batch_bytes) {
            if self.context.admission.has_spent(publisher, earned.account) {
                let payer = self.payer(publisher);
                self.context.admission.earn(now, payer, earned);
            }
        }
    }

    pub(super) fn payer(&self, peer: NodeId) -> Payer {
        let is_neighbour = self.neighbours.feeders().chain(self.neighbours.near()).any(|id| id == peer);
        Payer { is_neighbour, ..self.context.payer(peer) }
    }
}
