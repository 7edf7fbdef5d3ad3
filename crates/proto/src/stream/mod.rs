//! Every publisher's chain as this node has it: what is handed over, what waits, and what forked.

pub(crate) mod assembly;
pub(crate) mod embargo;
pub mod fork;

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use evencast_types::{Arrival, Instant, NodeId, Now, Roster};
use rustc_hash::FxHashMap;

use crate::admission::pace::Allowance;
use crate::context::Context;
use crate::crypto::{Hash, Suite};
use crate::hooks::defence::{Defence, Defences};
use crate::store::{Mark, Record, Store};
use crate::stream::embargo::{Embargo, Naming};
use crate::stream::fork::{Fork, ForkKind};
use crate::wire::batch::{Batch, Header, Place, Receipt};

/// A timed copy that becomes readable this long after its instant is flagged late. The instant is signed
/// before the sync and the calendar, which can move a whole burst by a few milliseconds.
pub const LATE_AFTER: Duration = Duration::from_millis(5);
/// A fetched batch whose instant is farther from now than this is history, not repair.
const HISTORY_AFTER: Duration = Duration::from_secs(1);
const WAITING_BYTES_EACH: usize = 24 << 20;
const WAITING_BYTES: usize = 96 << 20;
/// What even a full node keeps for each publisher, so that others' backlogs cannot shut one out.
const WAITING_BYTES_ASSURED: usize = 32 << 10;

/// A batch whose signature holds.
pub(crate) struct Checked {
    pub batch: Batch,
    pub hash: Hash,
    /// It came as a timed copy, not by a fetch.
    pub timed: bool,
}

#[derive(Clone, Copy, Default)]
struct Stream {
    head: Place,
    /// The end of what followers may be told about.
    named: u64,
    named_at: Instant,
    allowance: Allowance,
    has_waiting: bool,
    barred: bool,
}

/// Batches that came before the ones that they follow, by end.
#[derive(Default)]
struct Waiting {
    batches: BTreeMap<u64, Checked>,
    /// An opening can pass over a hole that will never be filled, so each is watched apart.
    openings: Vec<Header>,
    bytes: usize,
}

impl Waiting {
    fn remove(&mut self, end: u64) -> Option<Checked> {
        let checked = self.batches.remove(&end)?;
        self.openings.retain(|opening| opening.end() != end);
        self.bytes -= checked.batch.bytes().len();
        Some(checked)
    }
}

/// What the rest of the core must hear of.
pub(crate) enum Change {
    Advanced { publisher: NodeId, timed: bool },
    Stalled { publisher: NodeId },
    Forked { publisher: NodeId },
}

pub(crate) struct Streams<L> {
    pub store: L,
    pub appended: Mark,
    pub changes: Vec<Change>,
    pub embargo: Embargo,
    pub defences: Defences,
    streams: Vec<Stream>,
    waiting: FxHashMap<NodeId, Waiting>,
    waiting_bytes: usize,
    forks: BTreeMap<NodeId, Fork>,
}

impl<L: Store> Streams<L> {
    pub fn new(store: L) -> Self {
        Self {
            forks: store.forks().into_iter().map(|fork| (fork.publisher(), fork)).collect(),
            store,
            appended: Mark::default(),
            changes: Vec::new(),
            streams: Vec::new(),
            waiting: FxHashMap::default(),
            waiting_bytes: 0,
            embargo: Embargo::default(),
            defences: Defences::default(),
        }
    }

    pub fn follow_roster<S: Suite>(&mut self, context: &Context, old: Option<&Roster>) {
        let restore = |id| {
            let head =
                self.store.last(NodeId(id as u16)).map_or(Place::default(), |batch| batch.receipt().place());
            Stream { head, named: head.end, ..Stream::default() }
        };
        self.streams.extend((self.streams.len()..context.peers.len()).map(restore));
        // A proof lapses with the key that signed it.
        let roster = &context.roster;
        self.forks.retain(|&id, fork| {
            let is_unchanged =
                old.and_then(|old| old.member(id)).is_some_and(|it| Some(it) == roster.member(id));
            let holds = is_unchanged || fork.is_signed::<S>(roster);
            if let Some(stream) = self.streams.get_mut(id.index()) {
                stream.barred = holds && fork.kind() == ForkKind::Equivocated;
            }
            holds
        });
    }

    pub fn append(&mut self, record: Record) -> Mark {
        self.store.append(record);
        self.appended.0 += 1;
        self.appended
    }

    pub fn head(&self, publisher: NodeId) -> Place {
        self.streams[publisher.index()].head
    }

    pub fn named(&self, publisher: NodeId) -> u64 {
        self.streams[publisher.index()].named
    }

    /// The end of what was named at least `embargo` ago.
    pub fn released(&self, now: Instant, publisher: NodeId, embargo: Duration) -> u64 {
        let Stream { head, named, named_at, .. } = self.streams[publisher.index()];
        if !self.defences.has(Defence::Embargo) {
            return head.end;
        }
        if named_at + embargo <= now {
            return named;
        }
        self.embargo.embargoed(now, publisher, embargo).map(|it| it.after).fold(named, u64::min)
    }

    pub fn is_barred(&self, publisher: NodeId) -> bool {
        self.streams[publisher.index()].barred
    }

    pub fn is_within_rate(&self, now: Instant, publisher: NodeId) -> bool {
        self.streams[publisher.index()].allowance.allows(now) || !self.defences.has(Defence::Allowance)
    }

    pub fn forks(&self) -> &BTreeMap<NodeId, Fork> {
        &self.forks
    }

    fn waiting(&self, publisher: NodeId) -> Option<&Waiting> {
        self.streams[publisher.index()].has_waiting.then(|| &self.waiting[&publisher])
    }

    /// Whether the batch with this end is handed over or waiting.
    pub fn has(&self, publisher: NodeId, end: u64) -> bool {
        end <= self.head(publisher).end
            || self.waiting(publisher).is_some_and(|it| it.batches.contains_key(&end))
    }

    pub fn has_waiting(&self, publisher: NodeId) -> bool {
        self.streams[publisher.index()].has_waiting
    }

    /// What lies between the head and the waiting batches, and between those. The last hole has no end.
    pub fn holes(&self, publisher: NodeId) -> impl Iterator<Item = Range<u64>> {
        let waiting = self.waiting(publisher).into_iter().flat_map(|it| it.batches.values());
        let held = waiting.map(|it| it.batch.header()).map(|header| (header.previous.end, header.end()));
        let mut reached = self.head(publisher).end;
        let before = move |(start, end)| std::mem::replace(&mut reached, end)..start;
        held.chain([(u64::MAX, u64::MAX)]).map(before).filter(|hole| !hole.is_empty())
    }

    /// The batch that follows the first hole.
    pub fn first_waiting(&self, publisher: NodeId) -> Option<&Batch> {
        self.waiting(publisher)?.batches.values().next().map(|checked| &checked.batch)
    }

    /// The first stored batch that ends after `end`.
    pub fn batch_after(&self, publisher: NodeId, end: u64) -> Option<Batch> {
        let mut first = None;
        self.store.read(publisher, end, &mut |batch| {
            first = Some(batch);
            ControlFlow::Break(())
        });
        first
    }

    pub fn head_receipt(&self, publisher: NodeId) -> Option<Receipt> {
        Some(self.batch_after(publisher, self.head(publisher).end.checked_sub(1)?)?.receipt())
    }

    /// A former key may only go straight on from a head that no present key has signed.
    pub fn takes_former_key<S: Suite>(&self, roster: &Roster, header: &Header) -> bool {
        header.previous.end <= self.head(header.publisher).end
            && self.head_receipt(header.publisher).is_none_or(|head| !head.is_signed::<S>(roster))
    }

    pub fn accept<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let publisher = checked.batch.header().publisher;
        if self.has(publisher, checked.batch.header().end()) {
            context.counters.batches_repeated += 1;
            return;
        }
        let replayed = arrival(now, &checked) == Arrival::Replayed;
        self.streams[publisher.index()].allowance.charge(
            now.mono,
            context.roster.rules(),
            &checked.batch,
            replayed,
        );
        self.place::<S>(now, context, checked);
        self.drain::<S>(now, context, publisher);
    }

    /// Gives up on the hole before the first waiting batch. Subscribers see it as a gap.
    pub fn skip_hole<S: Suite>(&mut self, now: Now, context: &mut Context, publisher: NodeId) {
        if let Some(checked) = self.take_waiting(publisher, |waiting| waiting.batches.keys().next().copied())
        {
            context.counters.gaps += 1;
            self.hand_over(now, context, checked);
            self.drain::<S>(now, context, publisher);
        }
    }

    fn drain<S: Suite>(&mut self, now: Now, context: &mut Context, publisher: NodeId) {
        while self.streams[publisher.index()].has_waiting {
            let head = self.head(publisher).end;
            let next = |waiting: &Waiting| {
                let first = waiting.batches.values().next().map(|checked| checked.batch.header());
                first
                    .into_iter()
                    .chain(&waiting.openings)
                    .find(|header| header.previous.end <= head)
                    .map(Header::end)
            };
            match self.take_waiting(publisher, next) {
                Some(checked) => self.place::<S>(now, context, checked),
                None => return self.changes.push(Change::Stalled { publisher }),
            }
        }
    }

    fn place<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let header = *checked.batch.header();
        let Stream { head, barred, .. } = self.streams[header.publisher.index()];
        if barred || header.end() <= head.end || self.is_superseded(&header) {
            return;
        }
        if header.previous == head {
            self.hand_over(now, context, checked);
        } else if header.previous.end > head.end {
            self.hold(context, checked);
        } else {
            self.resolve_fork::<S>(now, context, checked);
        }
    }

    /// Whether this is an opening that passes over the batch on which a later opening builds.
    fn is_superseded(&self, header: &Header) -> bool {
        let builds_on_passed =
            |later: &Header| later.first > header.first && passes_over(header, later.previous.end);
        header.is_opening()
            && self.waiting(header.publisher).is_some_and(|it| it.openings.iter().any(builds_on_passed))
    }

    /// `checked` ends after the head, but follows something other than it.
    fn resolve_fork<S: Suite>(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let header = *checked.batch.header();
        let publisher = header.publisher;
        let fork = self.head_receipt(publisher).and_then(|head| Fork::between(head, checked.batch.receipt()));
        let Some(fork) = fork.filter(|fork| fork.is_signed::<S>(&context.roster)) else {
            // The head was signed by a key that has left the roster, and the new key starts afresh.
            if header.first > self.head(publisher).end {
                self.hand_over(now, context, checked);
            }
            return;
        };
        if fork.kind() == ForkKind::Equivocated {
            return self.record_fork(context, fork, None);
        }
        // After two lost disks in a row, an opening can build on batches that the one before passed over.
        let branch = self.batch_after(publisher, header.previous.end).map(|batch| *batch.header());
        match branch.filter(|branch| passes_over(branch, header.previous.end)) {
            Some(Header { previous, .. }) => {
                self.record_fork(context, fork, Some(previous.end));
                let stream = &mut self.streams[publisher.index()];
                (stream.head, stream.named) = (previous, stream.named.min(previous.end));
                self.hold(context, checked);
            }
            None => {
                self.record_fork(context, fork, None);
                self.hand_over(now, context, checked);
            }
        }
    }

    pub fn is_news(&self, fork: &Fork) -> bool {
        self.defences.has(Defence::ForkProof)
            && self.forks.get(&fork.publisher()).is_none_or(|known| known.kind() < fork.kind())
    }

    /// Takes in a fork whose signatures hold. One is kept for each publisher: the gravest, then the latest.
    pub fn record_fork(&mut self, context: &mut Context, fork: Fork, rewind_to: Option<u64>) {
        let (publisher, is_news) = (fork.publisher(), self.is_news(&fork));
        if is_news || rewind_to.is_some() {
            self.append(Record::Fork { fork: Box::new(fork.clone()), rewind_to });
        }
        if is_news {
            if fork.kind() == ForkKind::Equivocated {
                self.streams[publisher.index()].barred = true;
                self.forget_waiting(publisher);
            }
            context.counters.forks += 1;
            self.forks.insert(publisher, fork);
            self.changes.push(Change::Forked { publisher });
        }
    }

    pub fn hand_over(&mut self, now: Now, context: &mut Context, checked: Checked) {
        let (header, arrival) = (*checked.batch.header(), arrival(now, &checked));
        let (publisher, counters) = (header.publisher, &mut context.counters);
        *match arrival {
            Arrival::OnTime => &mut counters.orders_on_time,
            Arrival::Late => &mut counters.orders_late,
            Arrival::Repaired => &mut counters.orders_repaired,
            Arrival::Replayed => &mut counters.orders_replayed,
        } += u64::from(header.count);
        self.streams[publisher.index()].head = Place { end: header.end(), hash: checked.hash };
        self.embargo.add(now, &header);
        self.changes.push(Change::Advanced { publisher, timed: checked.timed });
        self.append(Record::Batch { batch: checked.batch, arrived: now.wall, arrival });
    }

    /// Calls `on_named` for each publisher that has more to tell of.
    pub fn name_due(&mut self, now: Instant, mut on_named: impl FnMut(NodeId)) {
        while let Some(Naming { at, publisher, end, .. }) = self.embargo.poll_naming(now) {
            let stream = &mut self.streams[publisher.index()];
            stream.named = stream.named.max(end.min(stream.head.end));
            stream.named_at = stream.named_at.max(at);
            on_named(publisher);
        }
    }

    fn hold(&mut self, context: &mut Context, checked: Checked) {
        let header = *checked.batch.header();
        self.streams[header.publisher.index()].has_waiting = true;
        let waiting = self.waiting.entry(header.publisher).or_default();
        self.waiting_bytes -= waiting.bytes;
        waiting.remove(header.end());
        waiting.openings.extend(header.is_opening().then_some(header));
        waiting.bytes += checked.batch.bytes().len();
        waiting.batches.insert(header.end(), checked);
        // The latest go first: they can be fetched again once the hole is filled.
        let room =
            WAITING_BYTES.saturating_sub(self.waiting_bytes).clamp(WAITING_BYTES_ASSURED, WAITING_BYTES_EACH);
        while waiting.bytes > room
            && let Some((&latest, _)) = waiting.batches.last_key_value()
        {
            waiting.remove(latest);
            context.counters.dropped_no_room += 1;
        }
        self.waiting_bytes += waiting.bytes;
    }

    fn take_waiting(
        &mut self,
        publisher: NodeId,
        choose: impl FnOnce(&Waiting) -> Option<u64>,
    ) -> Option<Checked> {
        let waiting = self.waiting.get_mut(&publisher)?;
        let checked = waiting.remove(choose(waiting)?)?;
        self.waiting_bytes -= checked.batch.bytes().len();
        if waiting.batches.is_empty() {
            self.forget_waiting(publisher);
        }
        Some(checked)
    }

    pub fn forget_waiting(&mut self, publisher: NodeId) {
        self.waiting_bytes -= self.waiting.remove(&publisher).map_or(0, |waiting| waiting.bytes);
        self.streams[publisher.index()].has_waiting = false;
    }
}

fn passes_over(opening: &Header, end: u64) -> bool {
    opening.previous.end < end && end < opening.first
}

fn arrival(now: Now, checked: &Checked) -> Arrival {
    let instant = checked.batch.header().instant;
    match checked.timed {
        true if now.wall - instant > LATE_AFTER => Arrival::Late,
        true => Arrival::OnTime,
        false if (now.wall - instant).max(instant - now.wall) > HISTORY_AFTER => Arrival::Replayed,
        false => Arrival::Repaired,
    }
}
