//! Makes each chain agree with the tape. What follows a chain's final head is its *tail*, and only that can be withdrawn.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_arith::read_ahead;
use evencast_types::{NodeId, Now, Sequence};

use super::{Change, Checked, Streams};
use crate::context::Context;
use crate::crypto::{Hash, Suite};
use crate::finality::{Closure, FinalPlace, Seam};
use crate::store::{Record, Refused, Store, Unreadable, Word};
use crate::wire::batch::{Batch, Header, Place, Receipt};
use crate::wire::fork::Fork;

/// Several seconds of the busiest publisher's batches.
const LONGEST_TAIL: usize = 4096;
/// No hash covers a batch's signature, so whoever passes a block on can spoil it. Peers get this long to bring a good one.
const SIGNATURE_PATIENCE: Duration = Duration::from_secs(1);
const MOST_UNSIGNED: usize = 1024;

/// What there is to know of one chain besides its final head. Most of the time that is nothing.
#[derive(Default)]
pub(super) struct Settled {
    closure: Option<Closure>,
    /// Those that this node had not passed when it was told of them.
    seams: Vec<Seam>,
}

impl<L: Store> Streams<L> {
    pub(super) fn extend_tail(&mut self, publisher: NodeId, place: Place) {
        if place.end > self.final_head(publisher).end {
            let tail = self.tails.entry(publisher).or_default();
            tail.drain(..usize::from(tail.len() == LONGEST_TAIL));
            // Most have one or two batches, and would be given room for four.
            tail.reserve_exact(usize::from(tail.len() < 2));
            tail.push_back(place);
        }
    }

    /// Begins to load where the next place of `publisher`'s tail will go.
    pub fn read_tail_ahead(&self, publisher: NodeId) {
        if let Some(last) = self.tails.get(&publisher).and_then(VecDeque::back) {
            read_ahead(last);
        }
    }

    /// Begins to load what [`Self::settle`] will need for each of these, and what dropping them will.
    pub fn read_links_ahead(&self, links: &[FinalPlace]) {
        for link in links {
            self.read_ahead(link.publisher);
            link.batch.iter().for_each(Batch::read_ahead);
        }
        let tails = links.iter().filter_map(|it| self.tails.get(&it.publisher));
        tails.flat_map(|tail| tail.iter().take(2)).for_each(read_ahead);
    }

    /// True if `place` was in the tail.
    fn advance(&mut self, publisher: NodeId, place: Place) -> bool {
        self.note_unproven(publisher, place.end);
        if place.end > self.final_head(publisher).end {
            let len = self.final_heads.len().max(self.streams.len()).max(publisher.index() + 1);
            self.final_heads.resize(len, Place::default());
            self.final_heads[publisher.index()] = place;
        }
        let Some(tail) = self.tails.get_mut(&publisher) else { return false };
        let last = std::iter::from_fn(|| tail.pop_front_if(|it| it.end <= place.end)).last();
        if tail.is_empty() {
            self.tails.remove(&publisher);
        }
        last == Some(place)
    }

    /// The last place in the chain that the tape has told of. The head may be before it or after it.
    pub fn final_head(&self, publisher: NodeId) -> Place {
        self.final_heads.get(publisher.index()).copied().unwrap_or_default()
    }

    /// Whether this node has the batch with this end in a tail on which the tape has yet to decide.
    pub fn is_undecided(&self, publisher: NodeId, end: Sequence) -> bool {
        let stream = self.streams.get(publisher.index());
        self.closure(publisher).is_none()
            && self.final_head(publisher).end < end
            && stream.is_some_and(|it| end <= it.head.end)
    }

    pub fn closure(&self, publisher: NodeId) -> Option<Closure> {
        self.settled.get(&publisher)?.closure
    }

    /// Whether the tape has closed the chain, and all of it has come.
    pub fn has_ended(&self, publisher: NodeId) -> bool {
        self.closure(publisher).is_some() && self.final_head(publisher) == self.head(publisher)
    }

    /// Whether a genuine batch follows the head, and the tape does not rule it out.
    pub fn takes_next(&self, header: &Header, hash: Hash) -> bool {
        let (head, place) = (self.head(header.publisher), Place { end: header.end(), hash });
        let last = self.final_head(header.publisher);
        let is_bounded = head.end < last.end || self.closure(header.publisher).is_some();
        header.previous == head && !(is_bounded && place.end >= last.end && place != last)
    }

    pub fn settle<S: Suite>(&mut self, now: Now, context: &mut Context, link: &FinalPlace) {
        let FinalPlace { publisher, place, .. } = *link;
        if self.advance(publisher, place) {
            return self.debug_check(publisher);
        }
        if !context.has_chain(publisher) {
            self.unreviewed.insert(publisher);
            return;
        }
        let is_signed = |batch: &Batch| batch.receipt().was_signed::<S>(&context.roster);
        if self.head(publisher).end >= place.end || link.batch.as_ref().is_none_or(is_signed) {
            return self.conform::<S>(now, context, link);
        }
        if self.unsigned.len() < MOST_UNSIGNED {
            self.unsigned.push_back((now.mono + SIGNATURE_PATIENCE, link.clone()));
        }
        self.conform::<S>(now, context, &FinalPlace { batch: None, ..*link });
    }

    fn conform<S: Suite>(&mut self, now: Now, context: &mut Context, link: &FinalPlace) {
        let FinalPlace { publisher, place, .. } = *link;
        let batch = link.batch.as_ref().filter(|_| self.store.has_room());
        let made_way = self.make_way::<S>(now, context, publisher, place, || batch.map(|it| it.receipt()));
        if let Some(batch) = batch.filter(|_| made_way.is_ok() && self.head(publisher).end < place.end) {
            let checked = Checked { batch: batch.clone(), hash: place.hash, timed: false, is_final: true };
            self.place::<S>(now, context, checked);
            self.drain::<S>(now, context, publisher);
        }
        if self.head(publisher).end < place.end {
            // Otherwise the log would keep all the history that it fetches of its own chain, as if no peer had it.
            if publisher == context.me {
                self.store.confirm(place.end);
            }
            self.changes.push(Change::Behind { publisher });
        }
    }

    /// Takes the seams that a cut keeps: each chain's latest, in order.
    pub fn add_seams(&mut self, all: &[(NodeId, Seam)]) {
        for kept in all.chunk_by(|a, b| a.0 == b.0) {
            let publisher = kept[0].0;
            let head = self.streams.get(publisher.index()).map_or(Sequence::ZERO, |it| it.head.end);
            let seams = &mut self.settled.entry(publisher).or_default().seams;
            seams.retain(|it| it.next > head);
            let known = seams.last().map_or(head, |it| it.next);
            seams.extend(kept.iter().map(|it| it.1).filter(|it| it.next > known));
        }
    }

    pub(super) fn seams(&self, publisher: NodeId) -> impl Iterator<Item = Seam> {
        self.settled.get(&publisher).into_iter().flat_map(|it| &it.seams).copied()
    }

    /// The nearest place that the tape has told of, from which a walk back comes to `end`.
    pub fn anchor_for(&self, publisher: NodeId, end: Sequence) -> Option<Place> {
        self.seams(publisher).map(|it| it.last).chain([self.final_head(publisher)]).find(|it| it.end >= end)
    }

    /// Whether a genuine batch is one that the tape has passed over.
    pub(super) fn is_ruled_out(&self, checked: &Checked) -> bool {
        let (header, place) = (checked.batch.header(), checked.place());
        let last = self.final_head(header.publisher);
        let spans_last = header.previous.end <= last.end && last.end <= place.end;
        spans_last && place != last && (header.previous != last || self.closure(header.publisher).is_some())
            || self.is_stranded(header)
    }

    /// Whether a final opening jumps over the batch.
    pub(super) fn is_stranded(&self, header: &Header) -> bool {
        self.seams(header.publisher).any(|it| it.jump().strands(header.end()))
    }

    pub fn close(&mut self, publisher: NodeId, closure: Closure) {
        if self.settled.entry(publisher).or_default().closure.replace(closure) != Some(closure) {
            self.unreviewed.insert(publisher);
        }
    }

    /// If the chain is closed, gives up all that it lacks. A replay that misses them has peers asked again.
    pub fn skip_closed_end(&mut self, context: &mut Context, publisher: NodeId) {
        let last = self.final_head(publisher);
        if self.closure(publisher).is_some() && self.head(publisher).end < last.end {
            self.note_gap(context, publisher, last.end);
            // A peer that walks back from there learns from the name that this node has passed over what it needs.
            let stream = &mut self.streams[publisher.index()];
            (stream.head, stream.named) = (last, last.end);
            self.end_chain(publisher, last);
        }
    }

    fn end_chain(&mut self, publisher: NodeId, last: Place) {
        self.unreviewed.remove(&publisher);
        self.forget_waiting(publisher);
        self.rewind(publisher, last);
        // No batch will follow, to show that to a subscriber who has read a tail at another node.
        let refused = Refused { after: last.end, first: last.end, end: Sequence::MAX };
        self.append(Record::Rewind { publisher, to: last, refused });
        self.debug_check(publisher);
    }

    /// Holds to the tape those chains that it has closed, or that could not be compared with it at the time.
    pub fn review<S: Suite>(&mut self, now: Now, context: &mut Context) {
        while let Some((_, link)) = self.unsigned.pop_front_if(|(until, _)| *until <= now.mono) {
            self.conform::<S>(now, context, &link);
        }
        let due: Vec<_> = self.unreviewed.extract_if(.., |&id| context.has_chain(id)).collect();
        for publisher in due {
            let (last, closure) = (self.final_head(publisher), self.closure(publisher));
            if closure == Some(Closure::Barred) {
                self.bar(publisher);
            }
            if self.make_way::<S>(now, context, publisher, last, || None).is_err() {
                continue;
            }
            if self.head(publisher).end < last.end {
                self.changes.push(Change::Behind { publisher });
                self.unreviewed.extend(closure.and(Some(publisher)));
            } else if closure.is_some() {
                self.end_chain(publisher, last);
            }
        }
    }

    /// Drops the batches that cannot be in one chain with the final `place`. Earlier ones may have to go too, which
    /// shows once the batches before `place` have come. `rival` is the final batch that they lose to, if that is here.
    fn make_way<S: Suite>(
        &mut self,
        now: Now,
        context: &mut Context,
        publisher: NodeId,
        place: Place,
        rival: impl FnOnce() -> Option<Receipt>,
    ) -> Result<(), Unreadable> {
        let head = self.head(publisher);
        if head.end < place.end || head == place || place == Place::default() {
            return Ok(());
        }
        let covering = self.try_batch_after(publisher, place.end - 1);
        self.unreviewed.extend(covering.is_err().then_some(publisher));
        let Some(own) = covering?.map(|batch| batch.receipt()) else { return Ok(()) };
        let previous = own.header.previous;
        // Behind a gap, or past retention, there is nothing to compare.
        if own.place() != place && previous != place && previous.end <= place.end {
            self.record_rivals::<S>(now.mono, context, rival().and_then(|it| Fork::between(own, it)));
            self.rewind(publisher, if previous.end < place.end { previous } else { place });
        }
        Ok(())
    }

    /// Takes a final batch that ends after the head, and builds on something other than it.
    pub(super) fn overrule<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let header = *checked.batch.header();
        let (publisher, previous) = (header.publisher, header.previous);
        if self.make_way::<S>(now, context, publisher, previous, || Some(checked.batch.receipt())).is_err() {
            return;
        }
        let head = self.head(publisher).end;
        if head < previous.end {
            context.counters.dropped_no_room += self.waiting.insert(checked);
            return self.seek(publisher, previous);
        }
        // An opening withdraws by itself what it passes over.
        if !header.passes_over(head) {
            self.rewind(publisher, previous);
        }
        self.hand_over(now, context, checked);
        self.forget_walk(publisher);
    }

    /// The chain here may part from the final one somewhere before `place`. A walk back finds where.
    pub(super) fn seek(&mut self, publisher: NodeId, place: Place) {
        if self.head(publisher).end < place.end && self.frontier(publisher).is_none() {
            self.walk_back_from(publisher, place);
            self.changes.push(Change::Behind { publisher });
        }
    }

    /// Withdraws all that follows `to`.
    pub fn rewind(&mut self, publisher: NodeId, to: Place) {
        let end = self.head(publisher).end;
        if end <= to.end {
            return;
        }
        let left = self.batch_after(publisher, to.end).map(|it| it.receipt());
        let first = left.map_or(to.end, |it| it.header.first);
        self.left.extend(left.map(|it| (publisher, it)));
        // Steps back with no batch between them leave one branch.
        let end = *self.rewound_from.entry(publisher).or_insert(end);
        self.append(Record::Rewind { publisher, to, refused: Refused { after: to.end, first, end } });
        let stream = &mut self.streams[publisher.index()];
        (stream.head, stream.named) = (to, stream.named.min(to.end));
        self.cut_tail(publisher, to);
        let word = self.word(publisher);
        self.give_word(Word { whole_from: word.whole_from.min(to.end), ..word });
        self.debug_check(publisher);
    }

    pub(super) fn cut_tail(&mut self, publisher: NodeId, to: Place) {
        if let Some(tail) = self.tails.get_mut(&publisher) {
            while tail.pop_back_if(|it| it.end > to.end).is_some() {}
        }
    }
}
