//! Where a genuine batch goes: to the subscribers, behind a hole, or before the witnesses.

use std::time::Duration;

use evencast_types::{Arrival, LATE_AFTER, NodeId, Now, Sequence};

use super::{Change, Checked, Stream, Streams};
use crate::context::Context;
use crate::crypto::Suite;
use crate::store::{Record, Refused, Store, Word};
use crate::wire::Jump;
use crate::wire::batch::{Header, Place, Receipt};
use crate::wire::fork::{Fork, ForkKind};

/// A fetched batch whose instant is farther from now than this is history.
const HISTORY_AFTER: Duration = Duration::from_secs(1);
/// The most waiting batches that go in one step, so that a filled hole does not hold up other publishers.
const MOST_DRAINED: usize = 128;

impl<L: Store> Streams<L> {
    pub fn accept<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let publisher = checked.batch.header().publisher;
        if self.has(publisher, checked.batch.header().end()) {
            context.counters.batches_repeated += 1;
            return;
        }
        self.charge(now, context, &checked);
        self.place::<S>(now, context, checked);
        self.drain::<S>(now, context, publisher);
    }

    pub(super) fn charge(&mut self, now: Now, context: &Context, checked: &Checked) {
        let mut rules = context.roster.rules();
        if let Some((before, _)) = self.former_rules.filter(|&(_, until)| now.mono < until) {
            rules.max_orders_per_s = rules.max_orders_per_s.max(before.max_orders_per_s);
            rules.max_bytes_per_s = rules.max_bytes_per_s.max(before.max_bytes_per_s);
        }
        let stream = &mut self.streams[checked.batch.header().publisher.index()];
        if checked.timed || checked.batch.header().end() > stream.held_by_most {
            stream.allowance.charge(now.mono, rules, &checked.batch, is_history(now, checked));
        }
    }

    /// Gives up on the hole before the first waiting batch. Subscribers see it as a gap, after an abandonment if the hole
    /// holds a `missed` jump over their place.
    pub fn skip_hole<S: Suite>(
        &mut self,
        now: Now,
        context: &mut Context,
        publisher: NodeId,
        missed: Vec<Jump>,
    ) {
        let Some(first) = self.first_waiting(publisher).map(|batch| *batch.header()) else { return };
        assert!(first.previous.end > self.head(publisher).end, "there is no hole");
        let checked = self.waiting.remove(publisher, first.end()).expect("it is waiting");
        context.counters.gaps += 1;
        let word = Word { whole_from: first.previous.end, ..self.word(publisher) };
        for missed in missed.into_iter().filter(|it| it.to <= first.previous.end) {
            self.give_word(Word { missed, ..word });
        }
        self.give_word(word);
        self.hand_over(now, context, checked);
        self.drain::<S>(now, context, publisher);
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

    fn place<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let header = *checked.batch.header();
        let Stream { head, barred, .. } = self.streams[header.publisher.index()];
        let is_superseded = header.is_opening() && self.waiting.supersedes(now.mono, &header);
        if (barred && checked.timed) || header.end() <= head.end || is_superseded {
            return;
        }
        if header.previous.end > head.end {
            context.counters.dropped_no_room += if self.walks.contains_key(&header.publisher) {
                self.waiting.insert(checked)
            } else {
                self.waiting.insert_behind_hole(checked)
            };
        } else if header.previous != head {
            self.handle_rival::<S>(now, context, checked);
        } else if header.is_opening() && self.is_known_to_abandon(&header) {
            self.contest(checked);
        } else {
            self.check_against_left::<S>(now.mono, context, &checked.batch);
            self.hand_over(now, context, checked);
        }
    }

    /// Whether others hold orders that `opening` passes over, which this node has yet to get.
    fn is_known_to_abandon(&self, opening: &Header) -> bool {
        self.forks.get(&opening.publisher).is_some_and(|fork| fork.receipts()[1].header == *opening)
    }

    /// `checked` ends after the head, but follows something other than it.
    fn handle_rival<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let header = *checked.batch.header();
        if self.contested.get(&header.publisher).is_some_and(|known| known.hash == checked.hash) {
            return;
        }
        // If a key has left the roster there is no proof to pass on.
        if let Some(fork) = self.fork_with(&checked).filter(|fork| fork.is_signed::<S>(&context.roster)) {
            self.record_fork(now.mono, context, &fork);
            if fork.kind() == ForkKind::Equivocated {
                self.rest_if_barred(now.mono, header.publisher);
                return self.changes.push(Change::Diverged { publisher: header.publisher });
            }
        }
        if header.first > self.head(header.publisher).end && !self.has_other_version(&header) {
            self.contest(checked);
        } else {
            self.rest_if_barred(now.mono, header.publisher);
            self.changes.push(Change::Diverged { publisher: header.publisher });
        }
    }

    /// Whether the numbers just before `rival` have another meaning here than in the batch that it builds on.
    fn has_other_version(&self, rival: &Header) -> bool {
        let end = rival.previous.end;
        self.batch_after(rival.publisher, end - 1).is_some_and(|own| {
            own.header().previous.end < end
                && !own.header().passes_over(end)
                && own.receipt().place() != rival.previous
        })
    }

    fn fork_with(&self, rival: &Checked) -> Option<Fork> {
        Fork::between(self.head_receipt(rival.batch.header().publisher)?, rival.batch.receipt())
    }

    /// Of two openings, the later is its publisher's last word. But it may be refused for good, so once a third of the
    /// witnesses object any other takes its place. If it is the true one, it is fetched again.
    fn contest(&mut self, opening: Checked) {
        let (publisher, end) = (opening.batch.header().publisher, opening.batch.header().end());
        let gives_way = |known: &Checked| {
            known.batch.header().end() < end
                || (known.hash != opening.hash && self.doubted.contains(&publisher))
        };
        if self.contested.get(&publisher).is_none_or(gives_way) {
            self.contested.insert(publisher, opening);
            self.doubted.remove(&publisher);
            self.changes.push(Change::Contested { publisher });
        }
    }

    pub fn doubt_contested(&mut self, publisher: NodeId) {
        self.doubted.insert(publisher);
    }

    /// The opening that waits for the witnesses' consent, unless the chain has gone past it.
    pub fn contested(&mut self, publisher: NodeId) -> Option<Receipt> {
        let opening = self.contested.get(&publisher)?.batch.receipt();
        if opening.header.first <= self.head(publisher).end {
            self.contested.remove(&publisher);
            return None;
        }
        Some(opening)
    }

    /// The witnesses consent to the opening that ends at `end`.
    pub fn follow_contested<S: Suite>(
        &mut self,
        now: Now,
        context: &mut Context,
        publisher: NodeId,
        end: Sequence,
    ) {
        let Some(Receipt { header, .. }) = self.contested(publisher).filter(|it| it.header.end() == end)
        else {
            return;
        };
        // While the log cannot be read the opening stays contested, and the witnesses are asked again.
        let Ok(branch) = self.try_batch_after(publisher, header.previous.end) else { return };
        let opening = self.contested.remove(&publisher).expect("it is contested");
        if self.waiting.supersedes(now.mono, &header) {
            return;
        }
        // After two lost disks in a row, an opening can build on batches that the one before passed over.
        let branch = branch.map(|batch| *batch.header());
        if let Some(Header { previous, .. }) = branch.filter(|branch| branch.passes_over(header.previous.end))
            && let Some(fork) = self.fork_with(&opening)
        {
            self.withdraw(fork, previous);
        }
        if header.previous.end > self.head(publisher).end {
            context.counters.dropped_no_room += self.waiting.insert(opening);
        } else {
            self.hand_over(now, context, opening);
        }
        self.drain::<S>(now, context, publisher);
    }

    fn withdraw(&mut self, fork: Fork, head: Place) {
        let publisher = fork.publisher();
        // The log keeps only a publisher's last proof, and that of a bar must stay.
        let hides_bar = self.is_barred(publisher) && fork.kind() != ForkKind::Equivocated;
        self.give_word(Word { rewound_to: head, ..self.word(publisher) });
        self.append(Record::Fork { fork: Box::new(fork), rewind_to: Some(head.end) });
        if hides_bar {
            self.append(Record::Fork { fork: Box::new(self.forks[&publisher].clone()), rewind_to: None });
        }
        self.rests.remove(&publisher);
        let (stream, word) = (&mut self.streams[publisher.index()], self.words.get(&publisher).copied());
        (stream.head, stream.named) = (head, stream.named.min(head.end));
        self.closings.remove(&publisher);
        if let Some(word) = word {
            let [acknowledged, whole_from, settled] =
                [word.acknowledged, word.whole_from, word.settled].map(|it| it.min(head.end));
            self.give_word(Word { acknowledged, whole_from, settled, ..word });
        }
    }

    /// Goes back to `head`, on which both branches of `fork` build, since the witnesses have refused the one that is here.
    pub fn rewind(&mut self, fork: Fork, head: Place) {
        let publisher = fork.publisher();
        if self.has_ended(publisher) {
            return;
        }
        self.forget_rivals(publisher);
        let left = self.batch_after(publisher, head.end).map(|batch| batch.receipt());
        let first = left.map_or(head.end, |it| it.header.first);
        self.left.extend(left.map(|it| (publisher, it)));
        let refused = Refused { after: head.end, first, end: self.head(publisher).end };
        self.give_word(Word { refused, ..self.word(publisher) });
        self.withdraw(fork.clone(), head);
        if fork.kind() != ForkKind::Equivocated && !self.is_barred(publisher) {
            // The proof keeps the opening from being followed unasked when it comes again.
            self.forks.insert(publisher, fork);
        }
    }

    /// Drops all that has not been handed over.
    pub fn forget_rivals(&mut self, publisher: NodeId) {
        self.contested.remove(&publisher);
        self.forget_waiting(publisher);
    }

    pub fn hand_over(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let (header, arrival) = (*checked.batch.header(), self.arrival(now, &checked));
        let (publisher, counters) = (header.publisher, &mut context.counters);
        *match arrival {
            Arrival::OnTime => &mut counters.orders_on_time,
            Arrival::Late => &mut counters.orders_late,
            Arrival::Repaired => &mut counters.orders_repaired,
            Arrival::Replayed => &mut counters.orders_replayed,
        } += u64::from(header.count);
        self.mark_first_word(context.me);
        let head = &mut self.streams[publisher.index()].head;
        assert!(header.first >= head.end, "a sequence number is handed over once");
        *head = checked.place();
        self.embargo.add(now, &header);
        self.changes.push(Change::Advanced { publisher, timed: checked.timed });
        self.append(Record::Batch { batch: checked.batch, arrived: now.wall, arrival });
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
