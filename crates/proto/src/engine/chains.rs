//! Batches on their way into the streams, and what peers say about chains.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};

use super::Core;
use crate::admission::cost;
use crate::confirm::testimony::{replacements, testify};
use crate::crypto::Suite;
use crate::repair::Grounds;
use crate::repair::anti_entropy::{page_ids, print};
use crate::store::Store;
use crate::stream::embargo::EMBARGO;
use crate::stream::{Change, Checked};
use crate::wire::batch::{Batch, Receipt};
use crate::wire::fork::Fork;
use crate::wire::{Frame, Head, Ping, PrintedHead, Recovered, Stance};

/// A hole may be only two datagrams that swapped places.
const REORDER_WAIT: Duration = Duration::from_micros(300);
const FORK_FAN_OUT: usize = 4;

impl<S: Suite, L: Store> Core<S, L> {
    /// Whether this node follows `publisher`'s chain from what others send. Once it publishes, it leads its own.
    /// The chain of a member that has left is followed too, to its end.
    pub(super) fn follows(&self, publisher: NodeId) -> bool {
        self.context.has_chain(publisher)
            && !self.streams.is_barred(publisher)
            && !(publisher == self.context.me && self.publisher.is_open())
    }

    /// Holds a fetched batch that no key in the roster has signed, for its witnesses' word. False if it will not.
    /// This node's own log is proof enough of its own batches.
    pub(super) fn take_unproven(&mut self, now: Now, from: NodeId, batch: &Batch, receipt: &Receipt) -> bool {
        let (publisher, bytes) = (receipt.header.publisher, batch.bytes().len());
        if let Some(own) = self.publisher.unsent_up_to(batch) {
            for batch in own {
                let checked = Checked { hash: batch.receipt().hash(), batch, timed: false };
                self.streams.accept::<S>(now, &mut self.context, checked);
            }
            self.follow_changes(now.mono);
            return true;
        }
        let is_first = !self.streams.has_unproven(publisher);
        // Where a present key signed the head, the source is likelier to be false than the roster.
        let is_signed = |head: Receipt| head.is_signed::<S>(&self.context.roster);
        let is_unlikely = is_first
            && !self.repair.is_dry(publisher)
            && self.streams.head_receipt(publisher).is_some_and(is_signed);
        if is_unlikely || !self.repair.has_room_for_unproven(publisher, bytes) {
            return false;
        }
        // One fine for each round bounds the inquiries that a false source can cause.
        if is_first {
            self.charge(now.mono, from, cost::of_bad_signature(false, 0));
        }
        let checked = Checked { hash: receipt.hash(), batch: batch.clone(), timed: false };
        self.streams.hold_unproven(&mut self.context, checked);
        true
    }

    pub(super) fn handle_claim(&mut self, due: Instant, from: NodeId, head: Head, grounds: Grounds) {
        if self.follows(head.publisher) && head.end > self.streams.head(head.publisher).end {
            self.repair.claim(due, head, from, grounds);
        }
    }

    /// Call it for a pong whose stamp holds.
    pub(super) fn handle_heads(&mut self, now: Instant, from: NodeId, ping: Ping, heads: &[PrintedHead]) {
        let grounds = if self.anti_entropy.is_sweeping() { Grounds::Start } else { Grounds::Hearsay };
        self.anti_entropy.handle_pong(from, ping);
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
            && fork.is_signed::<S>(&self.context.roster)
        {
            self.streams.record_fork(now, &mut self.context, fork);
            self.follow_changes(now);
        }
    }

    pub(super) fn handle_solicit(&mut self, now: Instant, publisher: NodeId, end: Sequence) {
        self.context.peers[publisher.index()].witnessed = true;
        self.attester.handle_solicit(now, publisher, end, self.streams.head(publisher).end);
        self.handle_claim(now, publisher, Head { publisher, end }, Grounds::Hearsay);
    }

    pub(super) fn handle_recover(
        &mut self,
        now: Now,
        publisher: NodeId,
        proposal: Sequence,
        after: Sequence,
    ) {
        self.context.peers[publisher.index()].witnessed = true;
        let head = self.streams.head(publisher).end;
        if self.has_started && !self.repair.is_behind(publisher, head) {
            self.streams.untime_waiting(publisher);
            let next = self.streams.successor(publisher, after);
            self.attester.handle_recover(
                now.wall,
                &mut self.context,
                publisher,
                Recovered { proposal, head, promised: Sequence::ZERO, after, next },
            );
        }
    }

    pub(super) fn handle_inquire(&mut self, now: Instant, from: NodeId, head: Head) {
        if self.context.has_chain(head.publisher) {
            self.neighbours.name_due(now, &mut self.streams);
            testify::<S, L>(now, &mut self.context, &self.streams, self.publisher.secret(), from, head);
        }
    }

    pub(super) fn handle_testimony(&mut self, now: Now, from: NodeId, receipt: &Receipt, replaced: u32) {
        let Self { repair, context, streams, .. } = self;
        // The key may be a new holder's, whose orders must wait for the roster that says so.
        if replaced > replacements(context, receipt.header.publisher) {
            return;
        }
        if repair.inquiries.handle_testimony::<S, L>(now, context, streams, from, receipt) {
            repair.wake(now.mono, receipt.header.publisher);
        }
        self.follow_changes(now.mono);
    }

    pub(super) fn handle_contest(&mut self, now: Instant, from: NodeId, opening: &Receipt, stray: Sequence) {
        if let Some(stance) = self.stance(now, opening, stray) {
            self.context.send(from, &Frame::Stance { stance });
        }
    }

    /// None while this node is in no state to say. `stray` is the first batch that the asker would lose, or zero.
    fn stance(&mut self, now: Instant, opening: &Receipt, stray: Sequence) -> Option<Stance> {
        let publisher = Some(opening.header.publisher).filter(|&id| self.context.has_chain(id))?;
        self.neighbours.name_due(now, &mut self.streams);
        // Anyone can make an opening up, and must not learn from the answer that an order has just come.
        let (named, head) = (self.streams.named(publisher), self.streams.head(publisher).end);
        let is_real = || opening.header.passes_over(head) && opening.is_signed::<S>(&self.context.roster);
        let limit = if named < head && is_real() { head } else { named };
        // One that holds another branch has no say on this one.
        let own = self.streams.successor(publisher, opening.header.previous.end);
        let objects = (own == stray || own == Sequence::ZERO || stray == Sequence::ZERO)
            && self.attester.objects_to(&self.streams, &opening.header, limit);
        Some(Stance { publisher, end: opening.header.end(), objects })
    }

    pub(super) fn handle_stance(&mut self, now: Now, from: NodeId, stance: Stance) {
        self.contests.handle_stance::<S, L>(now, &mut self.context, &mut self.streams, from, stance);
        self.follow_changes(now.mono);
    }

    pub(super) fn advance_contests(&mut self, now: Now) {
        for opening in self.contests.handle_timeout(now.mono, &mut self.context, &mut self.streams) {
            if let Some(stance) = self.stance(now.mono, &opening, Sequence::ZERO) {
                self.handle_stance(now, self.context.me, stance);
            }
        }
    }

    pub(super) fn follow_changes(&mut self, now: Instant) {
        let Self { context, streams, .. } = self;
        let mut changes = std::mem::take(&mut streams.changes);
        for change in changes.drain(..) {
            match change {
                Change::Advanced { publisher, .. } if publisher == context.me => {
                    if self.publisher.is_open() {
                        self.witnesses.handle_released(now, streams.head(publisher).end);
                    }
                }
                Change::Advanced { publisher, timed } => {
                    if context.peers[publisher.index()].witnessed {
                        self.attester.handle_advance(now, publisher, timed);
                    }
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
                Change::Contested { publisher } => self.contests.open(now, publisher),
                Change::Forked { publisher } => {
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
