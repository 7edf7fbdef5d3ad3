//! Batches on their way into the streams, and what peers say about chains.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};
use rand::seq::IteratorRandom;

use super::Core;
use crate::admission::cost;
use crate::admission::intake::Source;
use crate::confirm::attest::objects_to;
use crate::confirm::ceiling::is_under_ceiling;
use crate::confirm::jury::witnesses_of;
use crate::confirm::{dispute, inquiry, review};
use crate::crypto::Suite;
use crate::repair::Grounds;
use crate::repair::anti_entropy::{page_ids, print};
use crate::store::Store;
use crate::stream::embargo::{EMBARGO, embargo_for};
use crate::stream::{Change, Checked};
use crate::wire::batch::{Batch, Receipt};
use crate::wire::fork::{Fork, ForkKind};
use crate::wire::{Canvassed, Frame, Head, Ping, PrintedHead, Question, Stance};

/// A hole may be only two datagrams that swapped places.
const REORDER_WAIT: Duration = Duration::from_micros(300);
const FORK_FAN_OUT: usize = 4;

impl<S: Suite, L: Store> Core<S, L> {
    /// Whether this node follows `publisher`'s chain from what others send. Once it publishes, it leads its own.
    /// The chain of a member that has left is followed too, to its end.
    pub(super) fn follows(&self, publisher: NodeId) -> bool {
        let leads = publisher == self.context.me && self.publisher.is_open();
        self.context.has_chain(publisher)
            && !(leads || self.streams.has_ended(publisher) || self.streams.is_suspended(publisher))
    }

    /// This node's own log is proof enough of its own batches. False if `batch` is not one that it has held back.
    pub(super) fn take_unsent_up_to(&mut self, now: Now, batch: &Batch) -> bool {
        let Some(own) = self.publisher.unsent_up_to(batch) else { return false };
        for batch in own {
            let checked = Checked { hash: batch.receipt().hash(), batch, timed: false };
            self.streams.accept::<S>(now, &mut self.context, checked);
        }
        true
    }

    /// `from` has given a fetched batch that no listed key has signed.
    pub(super) fn handle_unsigned(&mut self, now: Now, from: NodeId, batch: &Batch) {
        if self.take_unsent_up_to(now, batch) {
            return self.follow_changes(now.mono);
        }
        // The fine bounds the inquiries that a false source can cause. It is paid back if the witnesses name a closing.
        self.context.counters.dropped_bad_signature += 1;
        self.charge(now.mono, from, cost::of_bad_signature(false, 0));
        self.repair.handle_unsigned::<S, L>(
            now.mono,
            &mut self.context,
            &self.streams,
            batch.header().publisher,
            from,
        );
    }

    pub(super) fn handle_claim(&mut self, due: Instant, from: NodeId, head: Head, grounds: Grounds) {
        // Word of a batch can overtake it in the intake. If it is lost after all, the next shows the hole.
        let is_unread =
            grounds != Grounds::Start && self.context.intake.takes_turns(Source::Timed(head.publisher));
        let is_heeded = self.follows(head.publisher) && !self.streams.is_resting(due, head.publisher);
        if is_heeded && head.end > self.streams.head(head.publisher).end && !is_unread {
            self.repair.claim(due, head, from, grounds);
        }
    }

    /// Call it for a pong whose stamp holds.
    pub(super) fn handle_heads(&mut self, now: Instant, from: NodeId, ping: Ping, heads: &[PrintedHead]) {
        let grounds = if self.anti_entropy.is_sweeping() { Grounds::Start } else { Grounds::Hearsay };
        self.anti_entropy.handle_pong(now, &mut self.context, from, ping);
        self.witnesses.attendance.handle_pong(now, from);
        let Some(asked) = page_ids(&self.context, ping.page) else { return };
        let is_lower = |it: &&PrintedHead| {
            asked.contains(&it.publisher)
                && (self.follows(it.publisher)
                    || (it.publisher == self.context.me && !self.witnesses.is_confirming()))
                && it.end < self.streams.head(it.publisher).end
        };
        // Each takes a look in the log, so only one is tried.
        let lower: Vec<_> = heads.iter().filter(is_lower).collect();
        if let Some(&theirs) = lower.into_iter().choose(&mut self.context.rng) {
            self.handle_lower_head(now, from, theirs, ping.salt);
        }
        let mut has_sent_receipt = false;
        for &PrintedHead { publisher, end, print: theirs } in heads {
            if !asked.contains(&publisher) {
                continue;
            }
            self.is_chain_reported |= publisher == self.context.me;
            self.handle_claim(now, from, Head { publisher, end }, grounds);
            let head = self.streams.head(publisher);
            let differs = head.end == end && theirs != 0 && theirs != print(&head.hash, ping.salt);
            if differs && self.follows(publisher) {
                self.disputes.open(now, &mut self.context, &self.streams, publisher, from);
            }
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

    /// `from` may only be behind. Or its head may be one that the chain here has passed over, or has in another version.
    fn handle_lower_head(&mut self, now: Instant, from: NodeId, theirs: PrintedHead, salt: u8) {
        let PrintedHead { publisher, end, .. } = theirs;
        let Some(next) = self.streams.batch_after(publisher, end) else { return };
        let previous = next.header().previous;
        let differs = previous.end < end
            || (previous.end == end && theirs.print != 0 && theirs.print != print(&previous.hash, salt));
        if next.header().passes_over(end) {
            self.appeals.handle_lower_head(now, &mut self.context, &self.streams, Head { publisher, end });
        } else if differs && self.follows(publisher) {
            self.disputes.open(now, &mut self.context, &self.streams, publisher, from);
        }
    }

    pub(super) fn handle_compare(&mut self, now: Instant, from: NodeId, publisher: NodeId, after: Sequence) {
        self.neighbours.name_due(now, &mut self.streams);
        dispute::answer(now, &mut self.context, &self.streams, from, publisher, after);
    }

    pub(super) fn handle_compared(
        &mut self,
        now: Instant,
        from: NodeId,
        after: Sequence,
        theirs: Receipt,
        is_acknowledged: bool,
    ) {
        let publisher = theirs.header.publisher;
        if self.follows(publisher)
            && let Self { disputes, context, streams, .. } = self
            && let Some(fork) =
                disputes.handle_answer(now, context, streams, from, after, (theirs, is_acknowledged))
        {
            // The two may part at an opening, and give a number two meanings only farther on.
            let farther = streams.batch_after(publisher, theirs.header.first - 1).map(|own| own.receipt());
            for proof in farther.and_then(|own| Fork::between(own, theirs)).iter().chain([&fork]) {
                streams.record_equivocation::<S>(now, context, proof);
            }
            streams.rewind(fork, theirs.header.previous);
            self.attester.handle_rewind(publisher);
            self.follow_changes(now);
        }
    }

    pub(super) fn handle_fork(&mut self, now: Instant, from: NodeId, fork: &Fork) {
        if self.streams.is_news(now, fork)
            && self.streams.store.has_room()
            && self.context.admit(now, from, cost::PROOF)
            && let Some(fork) = self.believe(now, from, fork)
        {
            self.streams.record_fork(now, &mut self.context, &fork);
            self.follow_changes(now);
        }
    }

    /// The proof to keep, if `fork` is real or completes the witnesses' word on a bar.
    fn believe(&mut self, now: Instant, from: NodeId, fork: &Fork) -> Option<Fork> {
        match fork.kind() {
            _ if fork.is_signed::<S>(&self.context.roster) => Some(fork.clone()),
            ForkKind::Equivocated => self.hearsay.handle_proof::<S>(now, &mut self.context, from, fork),
            ForkKind::Abandoned { .. } => None,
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
        // This node may have acknowledged what it now lacks, but that does not matter if the publisher has it.
        let head = self.streams.head(publisher).end;
        if self.has_started
            && is_under_ceiling(&self.context.roster, publisher, proposal)
            && !self.repair.is_behind(publisher, head.max(after))
            && !self.reviews.holds_up_promise(now.mono, self.streams.word(publisher), head)
        {
            self.streams.untime_waiting(publisher);
            self.attester.handle_recover(now.mono, publisher, proposal, after);
        }
    }

    pub(super) fn handle_inquire(&mut self, now: Instant, from: NodeId, question: Question) {
        let Self { context, streams, .. } = self;
        let publisher = question.publisher;
        if context.has_chain(publisher) {
            self.neighbours.name_due(now, streams);
            if streams.is_barred(publisher) {
                context.send(from, &Frame::Fork { fork: Box::new(streams.forks()[&publisher].clone()) });
            }
            let is_level = self.has_started && !self.repair.is_behind(publisher, question.after);
            if let Ok(closing) = inquiry::answer::<S, L>(now, context, streams, from, question, is_level) {
                context.send(from, &Frame::Closing { closing });
            }
        }
    }

    pub(super) fn handle_contest(&mut self, now: Instant, from: NodeId, opening: &Receipt, stray: Sequence) {
        let Some(stance @ Stance { publisher, end, objects, .. }) = self.stance(now, opening, stray) else {
            return;
        };
        self.context.send(from, &Frame::Stance { stance });
        let released = self.streams.released(now, publisher, embargo_for(self.context.rtt(from)));
        if objects
            && let Some(passed) = self.streams.batch_after(publisher, opening.header.previous.end)
            && passed.header().end() <= released
        {
            self.context.send(from, &Frame::Objection { end, passed: Box::new(passed.receipt()) });
        }
    }

    pub(super) fn handle_canvass(&mut self, now: Instant, from: NodeId, publisher: NodeId, until: Sequence) {
        self.neighbours.name_due(now, &mut self.streams);
        if let Ok(answer) = review::answer(now, &self.context, &self.streams, from, publisher, until) {
            self.context.send(from, &Frame::Canvassed { answer });
        }
    }

    pub(super) fn handle_canvassed(&mut self, from: NodeId, answer: Canvassed) {
        let before = self.streams.appended;
        self.reviews.handle_answer(self.context.me, &mut self.streams, from, answer);
        if self.streams.appended > before {
            self.wanted = self.streams.appended;
        }
    }

    /// None while this node is in no state to say. `stray` is the first batch that the asker would lose, or zero.
    fn stance(&mut self, now: Instant, opening: &Receipt, stray: Sequence) -> Option<Stance> {
        let publisher =
            Some(opening.header.publisher).filter(|&id| self.has_started && self.context.has_chain(id))?;
        self.neighbours.name_due(now, &mut self.streams);
        // Anyone can make an opening up, and must not learn from the answer that an order has just come.
        let (named, head) = (self.streams.named(publisher), self.streams.head(publisher).end);
        let is_real = || opening.header.passes_over(head) && opening.is_signed::<S>(&self.context.roster);
        let limit = if named < head && is_real() { head } else { named };
        // One that holds another branch has no say on this one.
        let own = self.streams.successor(publisher, opening.header.previous.end).ok()?;
        let objects = (own == stray || own == Sequence::ZERO || stray == Sequence::ZERO)
            && objects_to(&self.streams, &opening.header, limit).ok()?;
        let end = opening.header.end();
        let is_settled = end <= self.streams.word(publisher).settled
            && self.streams.is_in_chain(publisher, opening.place()).ok()?;
        Some(Stance { publisher, end, objects, is_settled })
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
                    } else if context.roster.member(publisher).is_none() || streams.is_barred(publisher) {
                        self.reviews.look_again(now, publisher);
                    }
                }
                Change::Stalled { publisher } => {
                    self.repair.handle_hole(
                        now + REORDER_WAIT,
                        Head { publisher, end: streams.head(publisher).end },
                    );
                }
                Change::Contested { publisher } => self.contests.open(now, publisher),
                Change::Diverged { .. } if self.disputes.is_busy(now) => {}
                Change::Diverged { publisher } => {
                    let witnesses = witnesses_of(&context.roster, publisher);
                    let guides = witnesses.into_iter().filter(|&id| context.is_up(id)).collect::<Vec<_>>();
                    if let Some(guide) = guides.into_iter().choose(&mut context.rng) {
                        self.disputes.open(now, context, streams, publisher, guide);
                    }
                }
                Change::Forked { publisher } => {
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
