//! Where a genuine batch goes: to the subscribers, or behind a hole. Only the tape chooses between branches.

use std::time::Duration;

use evencast_types::{Arrival, LATE_AFTER, NodeId, Now, Sequence};

use super::{Change, Checked, Streams};
use crate::admission::pace::Timing;
use crate::context::Context;
use crate::crypto::Suite;
use crate::store::{Record, Store, Word};
use crate::wire::batch::{Batch, Header};
use crate::wire::fork::Fork;

/// A fetched batch whose instant is farther from now than this is history.
const HISTORY_AFTER: Duration = Duration::from_secs(1);
/// By this long after its return, a node has heard from the tape or its peers what it has missed.
const LATELY: Duration = Duration::from_secs(10);
/// The most waiting batches that go in one step, so that a filled hole does not hold up other publishers.
const MOST_DRAINED: usize = 128;

impl<L: Store> Streams<L> {
    pub fn accept<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let publisher = checked.batch.header().publisher;
        if self.has_batch(&checked.batch) {
            context.counters.batches_repeated += 1;
            return;
        }
        self.charge(now, context, &checked);
        if let Some(rival) = self.waiting.get(publisher, checked.batch.header().end()) {
            let (fork, stays) =
                (Fork::between(rival.batch.receipt(), checked.batch.receipt()), rival.is_final);
            self.record_rivals::<S>(now.mono, context, fork);
            // Otherwise the new one takes its rival's place, unless the two have barred their publisher.
            if stays || checked.batch.header().count == 0 {
                return;
            }
        }
        self.place::<S>(now, context, checked);
        self.drain::<S>(now, context, publisher);
    }

    pub fn charge(&mut self, now: Now, context: &Context, checked: &Checked) {
        let mut rules = context.roster.rules();
        if let Some((before, _)) = self.former_rules.filter(|&(_, until)| now.mono < until) {
            rules.max_orders_per_s = rules.max_orders_per_s.max(before.max_orders_per_s);
            rules.max_bytes_per_s = rules.max_bytes_per_s.max(before.max_bytes_per_s);
        }
        let (publisher, end) = (checked.batch.header().publisher, checked.batch.header().end());
        let is_past = |it: &Self| {
            end <= it.final_head(publisher).end
                || it.held_by_most.get(&publisher).is_some_and(|&held| end <= held)
        };
        if checked.timed || !is_past(self) {
            let timing = match is_history(now, checked) {
                false => Timing::Live,
                true if self.present_since.is_none_or(|since| now.mono < since + LATELY) => Timing::Missed,
                true => Timing::Backdated,
            };
            self.streams[publisher.index()].allowance.charge(now.mono, rules, &checked.batch, timing);
        }
    }

    /// Gives up on the hole before the first waiting batch, which must be final. Subscribers see it as a gap, after an
    /// abandonment if the hole holds a jump over their place.
    pub fn skip_hole<S: Suite>(&mut self, now: Now, context: &mut Context, publisher: NodeId) {
        let Some(first) = self.first_waiting(publisher).map(|batch| *batch.header()) else { return };
        let hole = self.head(publisher).end + 1..=first.previous.end;
        assert!(!hole.is_empty() && first.previous.end <= self.final_head(publisher).end, "no hole is final");
        let checked = self.waiting.remove(publisher, first.end()).expect("it is waiting");
        if self.is_ruled_out(&checked) || self.is_barred(publisher) && !checked.is_final {
            return;
        }
        self.note_gap(context, publisher, first.previous.end);
        self.hand_over(now, context, checked);
        self.drain::<S>(now, context, publisher);
    }

    /// The chain is about to pass from its head to `end`.
    pub(super) fn note_gap(&mut self, context: &mut Context, publisher: NodeId, end: Sequence) {
        context.counters.gaps += 1;
        let (hole, unproven) = (self.head(publisher).end + 1..=end, self.doubt_before_gap(publisher));
        let word = Word { whole_from: end, unproven, ..self.word(publisher) };
        for seam in Vec::from_iter(self.seams(publisher).filter(|it| hole.contains(&it.next))) {
            self.give_word(Word { missed: seam.jump(), ..word });
        }
        self.give_word(word);
    }

    /// Places some of the waiting batches that no hole holds back. True if there may be more.
    pub fn drain<S: Suite>(&mut self, now: Now, context: &mut Context, publisher: NodeId) -> bool {
        let mut placed = 0;
        while placed < MOST_DRAINED
            && let Some(end) = self.waiting.due(publisher, self.head(publisher).end)
        {
            let checked = self.waiting.remove(publisher, end).expect("it is waiting");
            self.place::<S>(now, context, checked);
            placed += 1;
        }
        if self.waiting.has_any(publisher) {
            self.changes.push(Change::Stalled { publisher });
        }
        placed == MOST_DRAINED
    }

    pub(super) fn place<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let header @ Header { publisher, previous, .. } = *checked.batch.header();
        let (head, barred) = (self.head(publisher), self.is_barred(publisher));
        if ((barred || self.is_stranded(&header)) && !checked.is_final) || header.end() <= head.end {
            return;
        }
        // A node that is behind reads out of turn, so what fills a hole can be older than what waits behind it.
        let placed_at = &mut self.streams[publisher.index()].placed_at;
        *placed_at = now.mono.max(*placed_at);
        let now = Now { mono: *placed_at, wall: now.wall_at(*placed_at) };
        if previous.end > head.end {
            context.counters.dropped_no_room += if self.walks.contains_key(&publisher) {
                self.waiting.insert(checked)
            } else {
                self.waiting.insert_behind_hole(checked)
            };
            return;
        }
        if self.takes_next(&header, checked.hash) {
            // Two branches may part at an opening, and give a number two meanings only farther on.
            if self.left.get(&publisher).is_some_and(|it| it.header.first < header.end()) {
                let fork =
                    self.left.remove(&publisher).and_then(|it| Fork::between(it, checked.batch.receipt()));
                self.record_rivals::<S>(now.mono, context, fork);
            }
            return self.hand_over(now, context, checked);
        }
        let fork = self.head_receipt(publisher).and_then(|own| Fork::between(own, checked.batch.receipt()));
        self.record_rivals::<S>(now.mono, context, fork);
        if checked.is_final {
            self.overrule::<S>(now, context, checked);
        } else {
            self.seek(publisher, self.final_head(publisher));
        }
    }

    pub fn hand_over(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let arrival = self.move_head(now, &checked);
        self.note_advance(now, context, &checked.batch, checked.timed, arrival);
        self.append(Record::Batch { batch: checked.batch, arrived: now.wall, arrival });
    }

    /// Moves the head to a timed batch, if the batch follows it and nothing else is afoot in its chain. Call
    /// [`Self::note_advance`] and append it before any other method that changes a chain.
    pub fn try_follow(&mut self, now: Now, context: &Context, checked: &Checked) -> Option<Arrival> {
        let header @ Header { publisher, .. } = checked.batch.header();
        let is_plain = self.takes_next(header, checked.hash)
            && !(self.is_barred(*publisher)
                || self.is_stranded(header)
                || self.has_waiting(*publisher)
                || self.left.contains_key(publisher));
        is_plain.then(|| {
            self.charge(now, context, checked);
            self.move_head(now, checked)
        })
    }

    fn move_head(&mut self, now: Now, checked: &Checked) -> Arrival {
        let header = checked.batch.header();
        let head = &mut self.streams[header.publisher.index()].head;
        assert!(header.first >= head.end, "a sequence number is handed over once");
        if std::mem::replace(head, checked.place()) != header.previous {
            self.cut_tail(header.publisher, header.previous);
        }
        self.arrival(now, checked)
    }

    /// All that follows from a move of the head: the tail, the embargo and the counters, but not the log.
    pub fn note_advance(
        &mut self,
        now: Now,
        context: &mut Context,
        batch: &Batch,
        timed: bool,
        arrival: Arrival,
    ) {
        let header = *batch.header();
        let (publisher, counters) = (header.publisher, &mut context.counters);
        *match arrival {
            Arrival::OnTime => &mut counters.orders_on_time,
            Arrival::Late => &mut counters.orders_late,
            Arrival::Repaired => &mut counters.orders_repaired,
            Arrival::Replayed => &mut counters.orders_replayed,
        } += u64::from(header.count);
        self.extend_tail(publisher, batch.place());
        self.rewound_from.remove(&publisher);
        self.embargo.add(now, &header, context.roster.rules().max_delay);
        let of_orders = (header.count > 0).then_some(arrival);
        self.changes.push(Change::Advanced { publisher, timed, arrival: of_orders });
    }

    /// An old batch is replayed only if this node was away for it. Otherwise it was its publisher that was.
    fn arrival(&self, now: Now, checked: &Checked) -> Arrival {
        let age = now.wall - checked.batch.header().instant;
        let was_away = || self.present_since.is_none_or(|since| now.mono - since < age);
        match checked.timed {
            true if age > LATE_AFTER => Arrival::Late,
            true => Arrival::OnTime,
            false if is_history(now, checked) && was_away() => Arrival::Replayed,
            false => Arrival::Repaired,
        }
    }
}

fn is_history(now: Now, checked: &Checked) -> bool {
    let instant = checked.batch.header().instant;
    !checked.timed && (now.wall - instant).max(instant - now.wall) > HISTORY_AFTER
}
