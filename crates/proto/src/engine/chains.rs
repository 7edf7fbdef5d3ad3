//! Batches on their way into the streams, and what peers say about chains.

use std::time::Duration;

use evencast_types::{Arrival, Instant, NodeId, Now};

use super::Core;
use super::opening::Start;
use crate::admission::cost;
use crate::admission::intake::Source;
use crate::crypto::Suite;
use crate::repair::Grounds;
use crate::repair::anti_entropy::{page_ids, print};
use crate::store::Store;
use crate::stream::embargo::EMBARGO;
use crate::stream::{Change, Checked};
use crate::wire::batch::Batch;
use crate::wire::fork::Fork;
use crate::wire::{Frame, Head, Ping, PrintedHead};

/// A hole may be only two datagrams that swapped places.
const REORDER_WAIT: Duration = Duration::from_micros(300);
const FORK_FAN_OUT: usize = 4;

impl<S: Suite, L: Store> Core<S, L> {
    /// Whether this node follows `publisher`'s chain from what others send. Once it publishes, it leads its own.
    /// The chain of a member that has left is followed too, to its end.
    pub(super) fn follows(&self, publisher: NodeId) -> bool {
        let leads = publisher == self.context.me && matches!(self.start, Start::Open);
        self.context.has_chain(publisher) && !(leads || self.streams.has_ended(publisher))
    }

    /// This node's own log is proof enough of its own batches. False if `batch` is not one that it has held back.
    pub(super) fn take_unsent_up_to(&mut self, now: Now, batch: &Batch) -> bool {
        let own = self.publisher.unsent_up_to(batch.receipt().place());
        let is_own = !own.is_empty();
        for batch in own {
            let checked = Checked { hash: batch.receipt().hash(), batch, timed: false, is_final: false };
            self.streams.accept::<S>(now, &mut self.context, checked);
        }
        is_own
    }

    /// `from` has given a fetched batch that no listed key has signed.
    pub(super) fn handle_unsigned(&mut self, now: Now, from: NodeId, batch: &Batch) {
        if self.take_unsent_up_to(now, batch) {
            return self.follow_changes(now.mono);
        }
        // The fine bounds the checks that a false source can cause. It is paid back if a walk begins.
        self.context.counters.dropped_bad_signature += 1;
        self.charge(now.mono, from, cost::of_bad_signature(false, 0));
        self.repair.handle_unsigned::<S, L>(
            now.mono,
            &mut self.context,
            &mut self.streams,
            batch.header(),
            from,
        );
    }

    pub(super) fn handle_claim(&mut self, due: Instant, from: NodeId, head: Head, grounds: Grounds) {
        // Nearly every claim is of a batch that is here.
        if !self.context.has_chain(head.publisher) || head.end <= self.streams.head(head.publisher).end {
            return;
        }
        // Word of a batch can overtake it in the intake. If it is lost after all, the next shows the hole.
        let is_unread =
            grounds != Grounds::Start && self.context.intake.takes_turns(Source::Timed(head.publisher));
        // Only the tape can add to a chain whose signatures no longer count.
        let is_signed =
            self.context.roster.member(head.publisher).is_some() && !self.streams.is_barred(head.publisher);
        let is_heeded = self.follows(head.publisher) && (is_signed || grounds == Grounds::Start);
        if is_heeded && !is_unread {
            self.repair.claim(due, head, from, grounds);
        }
    }

    /// Call it for a pong whose stamp holds.
    pub(super) fn handle_heads(&mut self, now: Instant, from: NodeId, ping: Ping, heads: &[PrintedHead]) {
        let grounds = if self.anti_entropy.is_sweeping() { Grounds::Start } else { Grounds::Hearsay };
        self.anti_entropy.handle_pong(now, &mut self.context, from, ping);
        let Some(asked) = page_ids(&self.context, ping.page) else { return };
        let mut has_sent_receipt = false;
        for &PrintedHead { publisher, end, print: theirs } in heads {
            if !asked.contains(&publisher) {
                continue;
            }
            self.handle_claim(now, from, Head { publisher, end }, grounds);
            let head = self.streams.head(publisher);
            let differs = head.end == end && theirs != 0 && theirs != print(&head.hash, ping.salt);
            if differs
                && !has_sent_receipt
                && !self.streams.is_barred(publisher)
                && self.streams.released(now, publisher, EMBARGO) == end
                && let Some(receipt) = self.streams.head_receipt(publisher)
            {
                self.context.send(from, &Frame::Receipt { receipt: Box::new(receipt) });
                has_sent_receipt = true;
            }
        }
    }

    pub(super) fn handle_fork(&mut self, now: Instant, from: NodeId, fork: &Fork) {
        if self.streams.is_news(now, fork)
            && self.streams.store.has_room()
            && self.context.admit(now, from, cost::PROOF)
            && self.streams.is_real::<S>(&self.context.roster, fork)
        {
            self.streams.record_fork(now, &mut self.context, fork);
            self.follow_changes(now);
        }
    }

    pub(super) fn follow_changes(&mut self, now: Instant) {
        let Self { context, streams, .. } = self;
        let mut changes = std::mem::take(&mut streams.changes);
        for change in changes.drain(..) {
            match change {
                Change::Advanced { publisher, .. } if publisher == context.me => {
                    if streams.head(publisher).end > streams.final_head(publisher).end {
                        self.offers.handle_released(now);
                    }
                }
                Change::Advanced { publisher, timed, arrival } => {
                    streams.debug_check(publisher);
                    if let Some(arrival) = arrival {
                        self.fairness.misses.handle_batch(now, publisher, arrival);
                    }
                    if arrival == Some(Arrival::Repaired) {
                        self.neighbours.handle_loss(now);
                    }
                    self.assessor.handle_advance(context, publisher);
                    if self.leases.handle_advance(now, publisher, timed) {
                        context.send(publisher, &Frame::Unserved {});
                    }
                    if timed {
                        self.neighbours.handle_copy(now);
                    }
                }
                Change::Stalled { publisher } => {
                    self.repair.handle_hole(
                        now + REORDER_WAIT,
                        Head { publisher, end: streams.head(publisher).end },
                    );
                }
                Change::Behind { publisher } => self.repair.handle_final(now, publisher),
                Change::Forked { publisher } => {
                    self.turns.is_stirred = true;
                    if streams.is_barred(publisher) {
                        self.wanted = streams.appended;
                    }
                    let peers = context.sample(FORK_FAN_OUT).into_iter().chain(self.neighbours.followers());
                    context.send_to_all(
                        peers,
                        &Frame::Fork { fork: Box::new(streams.forks()[&publisher].clone()) },
                    );
                }
            }
        }
        streams.changes = changes;
    }
}
