//! From a whole batch to its chain: whether it may come in, and whether its publisher signed it.

use evencast_types::{NodeId, Now};

use super::Core;
use crate::admission::cost;
use crate::crypto::Suite;
use crate::store::Store;
use crate::stream::Checked;
use crate::stream::ceiling::is_under_ceiling;
use crate::wire::batch::{Batch, Header};

impl<S: Suite, L: Store> Core<S, L> {
    /// Checks a batch's signature, unless something cheaper rules it out. `from` answers for a bad one.
    pub(super) fn take_in(&mut self, arrived: Now, batch: Option<Batch>, from: NodeId, timed: bool) {
        if let Some(batch) = batch {
            self.take_in_proven(arrived, batch, from, timed, false);
            self.book_landed();
        }
    }

    /// The signature of one that `is_proven` is known to hold. Call [`Self::book_landed`] afterwards.
    pub(super) fn take_in_proven(
        &mut self,
        arrived: Now,
        batch: Batch,
        from: NodeId,
        timed: bool,
        is_proven: bool,
    ) {
        let header = *batch.header();
        let publisher = header.publisher;
        if !timed
            && self.repair.backfill.take::<S, L>(
                arrived,
                &self.context.roster,
                &mut self.streams.store,
                from,
                &batch,
            )
        {
            return;
        }
        // A barred member's signature shows nothing, as if its key had ended. The tape says what stands.
        let is_barred = self.follows(publisher) && self.streams.is_barred(publisher);
        if !self.follows(publisher) || (is_barred && timed) {
            return self.context.counters.dropped_unasked += 1;
        }
        let (batch_bytes, late_ns) = (batch.bytes().len(), arrived.wall.nanos_after(header.instant));
        let offset_ns = late_ns.wrapping_sub(self.context.leaps.observe(arrived));
        let fine = cost::of_bad_signature(timed, batch_bytes);
        let may_check = self.allows(arrived.mono, from, fine.account);
        let is_walked = !timed && self.streams.is_walked(&header);
        let counters = &mut self.context.counters;
        if self.streams.has_batch(&batch) {
            counters.batches_repeated += 1;
            // Its orders have been counted, or came by repair. Only its lateness is news.
            if timed {
                self.estimator.handle_arrival(arrived.mono, publisher, 0, offset_ns);
                self.fairness.handle_arrival(arrived.mono, publisher, late_ns, false);
            }
        } else if !timed && !is_walked && self.repair.suspects(publisher, from) {
            counters.dropped_unasked += 1;
        } else if !(may_check || is_walked) || !self.streams.is_within_rate(arrived.mono, publisher) {
            counters.dropped_over_rate += 1;
        } else if !self.streams.store.has_room() {
            counters.dropped_no_room += 1;
        } else if is_walked {
            self.streams.take_walked::<S>(arrived, &mut self.context, batch);
            self.follow_changes(arrived.mono);
        } else if is_barred {
            self.handle_unsigned(arrived, from, &batch);
        } else if !(timed && self.leave_unchecked(arrived, &batch)) {
            let roster = &self.context.roster;
            let is_signed = is_proven
                || roster
                    .member(publisher)
                    .is_some_and(|it| batch.is_signed_by::<S>(roster.name(), &it.keys));
            // Above its ceiling a key has no authority.
            let is_signed = is_signed && is_under_ceiling(roster, publisher, header.end());
            if !is_signed && timed {
                self.context.counters.dropped_bad_signature += 1;
                self.charge(arrived.mono, from, fine);
            } else if is_signed {
                self.take_signed(
                    arrived,
                    Checked { hash: batch.hash(), batch, timed, is_final: false },
                    offset_ns,
                );
            } else {
                self.handle_unsigned(arrived, from, &batch);
            }
        }
    }

    fn take_signed(&mut self, arrived: Now, checked: Checked, offset_ns: i64) {
        if checked.timed
            && let Some(arrival) = self.streams.try_follow(arrived, &self.context, &checked)
        {
            return self.landed.push(arrived, checked, arrival, offset_ns);
        }
        self.book_landed();
        self.note_batch(arrived, &checked.batch, checked.timed, offset_ns);
        let Header { publisher, previous, .. } = *checked.batch.header();
        // Peers may have retired what precedes it, which would make a gap of what the log has signed.
        if publisher == self.context.me && previous.end > self.streams.head(publisher).end {
            self.take_unsent_up_to(arrived, &checked.batch);
        }
        self.streams.accept::<S>(arrived, &mut self.context, checked);
        self.follow_changes(arrived.mono);
    }

    /// Tells the parts that watch the flow of a new batch.
    pub(super) fn note_batch(&mut self, arrived: Now, batch: &Batch, timed: bool, offset_ns: i64) {
        let Header { publisher, count, instant, .. } = *batch.header();
        let (now, batch_bytes) = (arrived.mono, batch.bytes().len());
        if timed {
            self.context.rationer.handle_batch(now, publisher, batch_bytes);
            self.estimator.handle_arrival(now, publisher, count, offset_ns);
            self.fairness.handle_arrival(now, publisher, arrived.wall.nanos_after(instant), true);
        } else {
            self.context.rationer.handle_repaired(batch_bytes);
        }
        self.credit_publisher(now, publisher, batch_bytes);
    }
}
