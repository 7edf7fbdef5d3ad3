//! Fetches back what the log has lost to damage. The batch after a hole names the hash of the one before it, so the
//! batches come the latest first, from anyone, and need no signature.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};

use crate::ID_MEMORY;
use crate::context::{Context, quorum};
use crate::repair::refill::Refills;
use crate::store::{History, Hole, Store};
use crate::stream::Streams;
use crate::wire::batch::{Batch, Place};
use crate::wire::{Fetch, Fetched, Frame};

/// How many peers a round asks in turn, besides the publisher.
const ROUND_PEERS: usize = 12;
const MOST_FETCHES: usize = 8;
const FETCH_BYTES: u32 = 64 << 10;
const ANSWER_TIME: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_secs(1);
/// A peer that lacks a batch which another holds gets it within this time.
const SPREAD_TIME: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(50);

struct Mending {
    hole: Hole,
    is_refill: bool,
    /// When a batch last came.
    progress_at: Instant,
    due: Instant,
    /// Who has been asked, and has yet to answer or time out.
    asked: Option<NodeId>,
    /// The latest batch in the hole that it has given.
    offer: Option<Place>,
    has_helped: bool,
    /// What it has given before its turn, by end. One datagram that is overtaken must not waste the rest of a fetch.
    early: BTreeMap<Sequence, Batch>,
    early_bytes: usize,
    round: Round,
}

#[derive(Default)]
struct Round {
    size: usize,
    /// The next to be asked is last.
    left: Vec<NodeId>,
    /// How many have answered without the batch. Of those, some say that it is past their retention, and some that
    /// their chain ends before it or has a gap there.
    empty: usize,
    trimmed: usize,
    behind: usize,
    /// The latest batch in the hole that each of them gave instead.
    offers: Vec<Place>,
}

#[derive(Default)]
pub(crate) struct Mender {
    holes: BTreeMap<NodeId, Mending>,
    due: Instant,
    pub refills: Refills,
}

impl Mender {
    /// A new hole waits for whatever wakes the core next.
    pub fn timeout(&self) -> Instant {
        if self.holes.is_empty() { Instant::NEVER } else { self.due }
    }

    pub fn expects(&self, publisher: NodeId, from: NodeId) -> bool {
        self.holes.get(&publisher).is_some_and(|mending| mending.asked == Some(from))
    }

    /// True if `batch` was the next that the log needs.
    pub fn take<L: Store>(
        &mut self,
        now: Now,
        streams: &mut Streams<L>,
        from: NodeId,
        batch: &Batch,
    ) -> bool {
        let header = batch.header();
        let Some(mending) = self.holes.get_mut(&header.publisher) else { return false };
        let (Hole { after, last, .. }, end) = (mending.hole, header.end());
        let is_latest = mending.offer.map_or(after, |offer| offer.end) < end && end <= last.end;
        if is_latest && mending.asked == Some(from) {
            mending.offer = Some(batch.receipt().place());
        }
        let is_early = after < end && end < last.end && mending.asked == Some(from);
        if is_early && mending.early_bytes < FETCH_BYTES as usize {
            mending.early_bytes += batch.bytes().len();
            mending.early.insert(end, batch.clone());
        }
        let mut next = (end == last.end).then(|| batch.clone());
        while let Some(batch) = next.filter(|batch| batch.receipt().place() == mending.hole.last) {
            let previous = batch.header().previous;
            if !mending.is_refill {
                streams.store.mend(batch, now.wall);
            } else if self.refills.hole(header.publisher) == Some(mending.hole) {
                self.refills.take(now.wall, streams, &batch);
            }
            (mending.hole.last, mending.progress_at, mending.has_helped) = (previous, now.mono, true);
            next = mending.early.remove(&previous.end);
        }
        mending.hole.last != last
    }

    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) {
        let is_answer = |it: &&mut Mending| it.asked == Some(from) && it.hole.after == fetched.after;
        let Some(mending) = self.holes.get_mut(&fetched.publisher).filter(is_answer) else { return };
        let Mending { hole: Hole { after, last, .. }, offer, has_helped, ref mut round, .. } = *mending;
        // If the latest batch that it sent was lost on the way, its answer says nothing of what it lacks.
        if !has_helped && fetched.sent == offer.map_or(after, |offer| offer.end) {
            let offer = offer.filter(|offer| offer.end < last.end);
            round.offers.extend(offer);
            round.empty += 1;
            round.trimmed += usize::from(fetched.floor >= last.end);
            round.behind += usize::from(offer.is_some() || fetched.head.max(fetched.floor) < last.end);
        }
        mending.end_fetch();
        (mending.due, self.due) = (now, now);
    }

    pub fn handle_timeout<L: Store>(&mut self, now: Instant, context: &mut Context, store: &mut L) {
        if now < self.due
            || (self.holes.is_empty() && store.is_whole() && self.refills.holes().next().is_none())
        {
            return;
        }
        self.due = now + LOOK_EVERY;
        let mut known = std::mem::take(&mut self.holes);
        // Readers wait at damage, so a refill of the same chain gives way to it.
        let damaged = store.holes().into_iter().map(|hole| (hole, false));
        for (hole, is_refill) in damaged.chain(self.refills.holes().map(|hole| (hole, true))) {
            let same =
                known.remove(&hole.publisher).filter(|it| (it.hole, it.is_refill) == (hole, is_refill));
            let mending = || same.unwrap_or_else(|| Mending::new(now, hole, is_refill));
            self.holes.entry(hole.publisher).or_insert_with(mending);
        }
        self.holes.values_mut().filter(|mending| mending.due <= now).for_each(Mending::end_fetch);
        let under_way = self.holes.values().filter(|mending| mending.asked.is_some()).count();
        let mut due: Vec<_> =
            self.holes.values_mut().filter(|it| it.due <= now && store.has_room()).collect();
        due.sort_by_key(|mending| mending.due);
        for mending in due.into_iter().take(MOST_FETCHES - under_way) {
            if !mending.is_hopeless(now, context, store.history_of(mending.hole)) {
                mending.ask_next(now, context);
            } else if mending.is_refill {
                self.refills.pause(mending.hole.publisher);
            } else {
                store.give_up(mending.hole, mending.round.agreed_offer());
            }
        }
    }
}

impl Round {
    /// The latest that so many have given that one of them is honest. No later batch names its hash.
    fn agreed_offer(&self) -> Option<Place> {
        let is_agreed =
            |offer: &&Place| 3 * self.offers.iter().filter(|other| other == offer).count() > self.size;
        self.offers.iter().filter(is_agreed).max_by_key(|offer| offer.end).copied()
    }

    /// Whether those that have not answered plainly are too few to bring about any later agreed offer.
    fn is_offer_final(&self) -> bool {
        let agreed = self.agreed_offer().map(|offer| offer.end);
        let later = self.offers.iter().filter(|offer| Some(offer.end) > agreed).count();
        3 * (later + self.size.saturating_sub(self.trimmed + self.offers.len())) <= self.size
    }
}

impl Mending {
    fn new(now: Instant, hole: Hole, is_refill: bool) -> Self {
        Self {
            hole,
            is_refill,
            progress_at: now,
            due: now,
            asked: None,
            offer: None,
            has_helped: false,
            early: BTreeMap::new(),
            early_bytes: 0,
            round: Round {
                left: is_refill.then_some(hole.publisher).into_iter().collect(),
                ..Round::default()
            },
        }
    }

    /// A peer that has helped is asked again, and what others said of later batches no longer counts.
    fn end_fetch(&mut self) {
        (self.offer, self.early, self.early_bytes) = Default::default();
        if let Some(source) = self.asked.take().filter(|_| std::mem::take(&mut self.has_helped)) {
            self.round = Round { left: vec![source], ..Round::default() };
        }
    }

    /// A whole round has brought nothing. It takes longer if some peers are silent, or cannot read the batch either.
    fn is_hopeless(&self, now: Instant, context: &Context, history: History) -> bool {
        let Round { size, ref left, empty, trimmed, behind, .. } = self.round;
        let waited = now - self.progress_at;
        let is_over = left.is_empty() && (size > 0 || context.peer_count() == 0);
        let has_waited = waited >= ID_MEMORY && empty >= quorum(size);
        let do_all_lack = waited >= SPREAD_TIME && trimmed + behind == size;
        let is_settled = match history {
            History::Damaged => trimmed == size,
            History::EndsInGap => self.round.is_offer_final(),
            History::GivenUp => true,
        };
        is_over && waited >= REST && (is_settled || do_all_lack || has_waited)
    }

    fn ask_next(&mut self, now: Instant, context: &mut Context) {
        let Hole { publisher, after, last } = self.hole;
        if let Some(peer) = self.round.left.pop() {
            let fetch = Fetch { publisher, after, until: last.end, limit_bytes: FETCH_BYTES, gap_us: 0 };
            context.send(peer, &Frame::FetchBack { fetch });
            context.counters.fetches_sent += 1;
            let wait = if context.is_up(peer) {
                context.answer_time(peer) * 2 + ANSWER_TIME
            } else {
                Duration::ZERO
            };
            (self.asked, self.due) = (Some(peer), now + wait);
            return;
        }
        self.due = if self.round.size > 0 { now + REST } else { now };
        let mut peers = context.sample(ROUND_PEERS);
        if publisher != context.me
            && context.roster.member(publisher).is_some()
            && !peers.contains(&publisher)
        {
            peers.insert(0, publisher);
        }
        self.round = Round { size: peers.len(), left: peers, ..Round::default() };
    }
}
