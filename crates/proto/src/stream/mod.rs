//! Every publisher's chain as this node has it: what is handed over, what waits, and what forked.

pub(crate) mod assembly;
pub(crate) mod ceiling;
pub(crate) mod embargo;
pub(crate) mod shards;
pub(crate) mod shelf;

mod forks;
mod invariants;
mod place;
mod settle;
mod waiting;
mod walk;
mod words;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use evencast_arith::read_ahead;
use evencast_types::{Arrival, Instant, NodeId, Roster, Rules, Sequence};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::admission::pace::{Allowance, Pace};
use crate::context::Context;
use crate::crypto::Suite;
use crate::finality::FinalPlace;
use crate::hooks::defence::{Defence, Defences};
use crate::store::{Mark, Record, Store, Unreadable, Word};
use crate::stream::embargo::{Embargo, Naming};
use crate::wire::batch::{Batch, Place, Receipt};
use crate::wire::fork::Fork;

use settle::Settled;
pub(crate) use waiting::Checked;
use waiting::Waiting;
use walk::Walk;

/// A publisher may take up a lower rate later than its peers, so they allow the higher one for this long.
const RATE_GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
struct Stream {
    head: Place,
    /// The end of what followers may be told about.
    named: Sequence,
    named_at: Instant,
    /// The latest arrival of a batch that had to be placed.
    placed_at: Instant,
    allowance: Allowance,
}

/// What the rest of the core must hear of.
pub(crate) enum Change {
    Advanced {
        publisher: NodeId,
        timed: bool,
        /// None for an opening, which has no orders and gets no timed copy.
        arrival: Option<Arrival>,
    },
    Stalled {
        publisher: NodeId,
    },
    Forked {
        publisher: NodeId,
    },
    /// Some final batches of this chain have yet to be fetched.
    Behind {
        publisher: NodeId,
    },
}

pub(crate) struct Streams<L> {
    pub store: L,
    pub appended: Mark,
    pub changes: Vec<Change>,
    pub embargo: Embargo,
    pub defences: Defences,
    /// Since when this node has been running and in touch with the venue. None while it is not.
    pub present_since: Option<Instant>,
    streams: Vec<Stream>,
    /// By id. The tape has barred the member, or this node holds the proof that will. Its signature no longer counts.
    barred: Vec<bool>,
    /// Most peers have taken this much within their own allowances, so fetching it is not charged.
    held_by_most: FxHashMap<NodeId, Sequence>,
    settled: FxHashMap<NodeId, Settled>,
    /// The latest batches of each tail, so that the log is not read as each becomes final.
    tails: FxHashMap<NodeId, VecDeque<Place>>,
    /// By id. The tape may know a member before the roster does.
    final_heads: Vec<Place>,
    /// The chains that have yet to be held to what the tape has said.
    unreviewed: BTreeSet<NodeId>,
    /// Final batches that came with a bad signature, and when each is taken all the same.
    unsigned: VecDeque<(Instant, FinalPlace)>,
    /// Where each chain ended that has gone back, until it has another batch.
    rewound_from: FxHashMap<NodeId, Sequence>,
    /// Batches that came before the ones that they follow.
    waiting: Waiting,
    /// Batches under ended keys, which wait for a walk to come back to them.
    unproven: Waiting,
    walks: FxHashMap<NodeId, Walk>,
    /// The first batch of the branch that each chain has last gone back from, until the chain has passed its numbers.
    left: FxHashMap<NodeId, Receipt>,
    forks: BTreeMap<NodeId, Fork>,
    /// Proofs of equivocation under keys that the roster does not list. They count only if the tape bars their member.
    lapsed: BTreeMap<NodeId, Fork>,
    abandonments: FxHashMap<NodeId, Pace>,
    words: FxHashMap<NodeId, Word>,
    /// The rules before the last change, and until when their rates still hold.
    former_rules: Option<(Rules, Instant)>,
}

impl<L: Store> Streams<L> {
    pub fn new(store: L) -> Self {
        Self {
            forks: store.forks().into_iter().map(|fork| (fork.publisher(), fork)).collect(),
            lapsed: BTreeMap::new(),
            words: store.words().into_iter().map(|word| (word.publisher, word)).collect(),
            store,
            appended: Mark::default(),
            changes: Vec::new(),
            embargo: Embargo::default(),
            defences: Defences::default(),
            present_since: None,
            streams: Vec::new(),
            barred: Vec::new(),
            held_by_most: FxHashMap::default(),
            settled: FxHashMap::default(),
            tails: FxHashMap::default(),
            final_heads: Vec::new(),
            unreviewed: BTreeSet::new(),
            unsigned: VecDeque::new(),
            left: FxHashMap::default(),
            rewound_from: FxHashMap::default(),
            waiting: Waiting::default(),
            unproven: Waiting::default(),
            walks: FxHashMap::default(),
            abandonments: FxHashMap::default(),
            former_rules: None,
        }
    }

    pub fn follow_roster<S: Suite>(&mut self, context: &Context, old: Option<&Roster>) {
        S::follow_roster(&context.roster);
        let restore = |id| {
            let head = self.store.head(NodeId(id as u16));
            Stream { head, named: head.end, ..Stream::default() }
        };
        self.streams.extend((self.streams.len()..context.peers.len()).map(restore));
        self.barred.resize(self.streams.len(), false);
        // A thief may have signed what has not been handed over. What is true comes again, by the tape.
        for before in old.into_iter().flat_map(Roster::members) {
            if context
                .roster
                .member(before.id)
                .is_some_and(|now| before.keys.iter().any(|it| !now.keys.contains(it)))
            {
                self.forget_waiting(before.id);
            }
        }
        self.review_forks::<S>(&context.roster, old);
    }

    /// What publishers owe was reckoned by the rules `before`, so it is forgiven.
    pub fn follow_rules(&mut self, now: Instant, before: Rules) {
        self.former_rules = Some((before, now + RATE_GRACE));
        self.streams.iter_mut().for_each(|stream| stream.allowance = Allowance::default());
    }

    pub fn append(&mut self, record: Record) -> Mark {
        self.store.append(record);
        self.appended.0 += 1;
        self.appended
    }

    pub fn append_all(&mut self, records: &mut Vec<Record>) {
        self.appended.0 += records.len() as u64;
        self.store.append_all(records);
    }

    /// Begins to load the heads and the allowance of `publisher`.
    #[inline]
    pub fn read_ahead(&self, publisher: NodeId) {
        self.streams.get(publisher.index()).inspect(|it| read_ahead(*it));
        self.final_heads.get(publisher.index()).inspect(|it| read_ahead(*it));
    }

    pub fn head(&self, publisher: NodeId) -> Place {
        self.streams[publisher.index()].head
    }

    pub fn named(&self, publisher: NodeId) -> Sequence {
        self.streams[publisher.index()].named
    }

    /// The end of what was named at least `embargo` ago.
    pub fn released(&self, now: Instant, publisher: NodeId, embargo: Duration) -> Sequence {
        let Stream { head, named, named_at, .. } = self.streams[publisher.index()];
        if !self.defences.has(Defence::Embargo) {
            return head.end;
        }
        if named_at + embargo <= now {
            return named;
        }
        self.embargo.embargoed(now, publisher, embargo).map(|it| it.after).fold(named, Sequence::min)
    }

    /// Calls `on_named` for each publisher that has more to tell of.
    pub fn name_due(&mut self, now: Instant, mut on_named: impl FnMut(NodeId)) {
        let mut due = SmallVec::<[_; 32]>::new();
        while let Some(naming) = self.embargo.poll_naming(now) {
            read_ahead(&self.streams[naming.publisher.index()]);
            due.push(naming);
        }
        for Naming { at, publisher, end, .. } in due {
            let stream = &mut self.streams[publisher.index()];
            stream.named = stream.named.max(end.min(stream.head.end));
            stream.named_at = stream.named_at.max(at);
            on_named(publisher);
        }
    }

    pub fn is_barred(&self, publisher: NodeId) -> bool {
        self.barred[publisher.index()]
    }

    pub fn set_held_by_most(&mut self, publisher: NodeId, end: Sequence) {
        self.held_by_most.insert(publisher, end);
    }

    pub fn is_within_rate(&self, now: Instant, publisher: NodeId) -> bool {
        self.streams[publisher.index()].allowance.allows(now) || !self.defences.has(Defence::Allowance)
    }

    /// Whether a batch with this end is handed over or waiting.
    pub fn has(&self, publisher: NodeId, end: Sequence) -> bool {
        end <= self.head(publisher).end || self.waiting.get(publisher, end).is_some()
    }

    /// The same for this very batch. Otherwise a publisher could shut it out with another, behind a made-up hole.
    pub fn has_batch(&self, batch: &Batch) -> bool {
        let (publisher, end) = (batch.header().publisher, batch.header().end());
        end <= self.head(publisher).end
            || self.waiting.get(publisher, end).is_some_and(|it| it.hash == batch.hash())
    }

    pub fn has_waiting(&self, publisher: NodeId) -> bool {
        self.waiting.has_any(publisher)
    }

    pub fn forget_waiting(&mut self, publisher: NodeId) {
        self.waiting.forget(publisher);
        self.forget_walk(publisher);
    }

    /// What lies between the head and the batches that are held, and between those. The last hole has no end.
    pub fn holes(&self, publisher: NodeId) -> impl Iterator<Item = Range<Sequence>> {
        let span = |it: &Checked| (it.batch.header().previous.end, it.batch.header().end());
        let mut held = [&self.waiting, &self.unproven].map(|it| it.iter(publisher).map(span).peekable());
        let lowest = move || {
            let [waiting, unproven] = &mut held;
            let bound = waiting.peek().map_or(Sequence::MAX, |it| it.1);
            unproven.next_if(|it| it.1 < bound).or_else(|| waiting.next())
        };
        let mut reached = self.head(publisher).end;
        let before = move |(start, end): (Sequence, Sequence)| {
            let hole = reached..start;
            reached = reached.max(end);
            hole
        };
        std::iter::from_fn(lowest)
            .chain([(Sequence::MAX, Sequence::MAX)])
            .map(before)
            .filter(|hole| !hole.is_empty())
    }

    /// The holes before `end`, the latest first. There is at least one.
    pub fn holes_before(&self, publisher: NodeId, end: Sequence) -> impl Iterator<Item = Range<Sequence>> {
        let holes = self.holes(publisher).take_while(|hole| hole.start < end);
        let mut holes: Vec<_> = holes.map(|hole| hole.start..hole.end.min(end)).collect();
        holes.extend(holes.is_empty().then(|| self.head(publisher).end..end));
        holes.into_iter().rev()
    }

    /// The genuine batch that follows the first hole.
    pub fn first_waiting(&self, publisher: NodeId) -> Option<&Batch> {
        self.waiting.iter(publisher).next().map(|checked| &checked.batch)
    }

    /// As `batch_after`, but None also while a slow disk is being read. Any read that a peer's word sets off goes this way.
    pub fn prompt_batch_after(&self, publisher: NodeId, end: Sequence) -> Option<Batch> {
        let mut first = None;
        _ = self.store.read_promptly(publisher, end, &mut |batch| {
            first = Some(batch);
            ControlFlow::Break(())
        });
        first
    }

    /// As `try_batch_after`, for callers that do nothing without the batch, and conclude nothing from its absence.
    pub fn batch_after(&self, publisher: NodeId, end: Sequence) -> Option<Batch> {
        self.try_batch_after(publisher, end).ok().flatten()
    }

    /// The first stored batch that ends after `end`.
    pub fn try_batch_after(&self, publisher: NodeId, end: Sequence) -> Result<Option<Batch>, Unreadable> {
        let mut first = None;
        self.store.read(publisher, end, &mut |batch| {
            first = Some(batch);
            ControlFlow::Break(())
        })?;
        Ok(first)
    }

    pub fn is_in_chain(&self, publisher: NodeId, place: Place) -> Result<bool, Unreadable> {
        Ok(place.end == Sequence::ZERO
            || self
                .try_batch_after(publisher, place.end - 1)?
                .is_some_and(|it| it.receipt().place() == place || it.header().previous == place))
    }

    /// A log keeps its heads in memory. One that a chain has gone back to may have to wait for the disk, and is then None.
    pub fn head_receipt(&self, publisher: NodeId) -> Option<Receipt> {
        let head = self.head(publisher);
        Some(self.prompt_batch_after(publisher, head.end - 1)?.receipt())
            .filter(|it| it.header.end() == head.end)
    }
}
