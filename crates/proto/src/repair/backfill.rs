//! Fetches a range of a chain whose last hash is known. Each batch names the hash of the one before it, so they come
//! the latest first, from anyone, and need no vote. See `journal/one-backfill.md`.
//!
//! A round asks some peers at once whether they hold any of the range, and then fetches from those that may, in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Roster, Sequence};

use crate::ID_MEMORY;
use crate::admission::pace::Pace;
use crate::context::{Context, quorum};
use crate::crypto::Suite;
use crate::repair::anti_entropy::PAUSE;
use crate::repair::spacing::{MOST_TORN_ROUNDS, Spacing};
use crate::repair::turns::{TURN, Turns};
use crate::store::{Hole, Store};
use crate::stream::Streams;
use crate::wire::batch::{Batch, Place, Receipt};
use crate::wire::{Fetch, Fetched, Frame};

/// How many peers a round asks, besides the publisher.
const ROUND_PEERS: usize = 12;
/// Rounds begin at this pace, so that thousands of holes hold up no timed copy.
const POLL_EVERY: Duration = Duration::from_millis(3);
const MOST_FETCHES: usize = 8;
/// A fetch asks for twice as much as the last, if all of that came.
const WINDOW_BYTES: [u32; 2] = [64 << 10, 512 << 10];
const ANSWER_TIME: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_millis(500);
/// A peer that lacks a batch which another holds gets it within this time.
const SPREAD_TIME: Duration = Duration::from_secs(5);
/// How long silent peers are waited for, where the log has no reason to think that they hold the range.
const BRIEF_WAIT: Duration = Duration::from_secs(3);
/// The same for a peer that has seemed to hold it. Datagrams get lost, but any member can seem so and give nothing.
const HOLDERS_WAIT: Duration = Duration::from_secs(15);
/// The same for the publisher, which is the likeliest to be right. It too may be false, and a replay that waits for one
/// chain waits for all.
const PUBLISHERS_WAIT: Duration = ID_MEMORY;
/// A publisher that leaves a question unanswered for so long has been away.
const ABSENCE: Duration = Duration::from_secs(1);
/// How long after one hole is given up the chain's next counts as part of the same replay.
const EXCUSED_FOR: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(50);

struct Filling {
    hole: Hole,
    /// When a batch last came.
    progress_at: Instant,
    /// When this node was last cut off, paused or without most of its peers. Its peers' silence before then says nothing of them.
    away_at: Instant,
    /// When the publisher last came back. Its first answers may be to old questions, and look like refusals to give.
    returned_at: Option<Instant>,
    /// When a round last ended in which most peers had denied holding the range.
    denied_at: Option<Instant>,
    due: Instant,
    window_bytes: u32,
    spacing: Spacing,
    /// The peer that is being fetched from, and when it was first asked.
    turn: Option<(NodeId, Instant)>,
    turns: Turns,
    unsigned: Unsigned,
    /// Those that have seemed to hold some of it, and have not denied that since.
    likely: BTreeSet<NodeId>,
    /// Those that have been asked, each with whether it has ever answered.
    heard: BTreeMap<NodeId, bool>,
    excused: Option<Excused>,
    fetch: Option<UnderWay>,
    round: Round,
}

/// No hash covers a signature, so a peer can spoil a true batch. One with a bad signature is taken only after a whole
/// round has brought no better, as when the roster no longer has its key.
#[derive(Default)]
struct Unsigned {
    /// How many may be taken now.
    left: u32,
    /// How many the last such round allowed. Each allows twice as many, until a good signature comes.
    allowed: u32,
}

/// The peers that a replay has waited for in vain at one hole. A chain may have hundreds of gaps, so at its later
/// ones they are asked once, and not waited for.
#[derive(Clone)]
struct Excused {
    /// The end of that hole.
    from: Sequence,
    until: Instant,
    silent: BTreeSet<NodeId>,
    /// These seemed to hold the range, and gave none of it.
    failed: BTreeSet<NodeId>,
}

struct UnderWay {
    peer: NodeId,
    /// The latest batch in the hole that it has given.
    offer: Option<Receipt>,
    has_helped: bool,
    has_pieces: bool,
    /// It has given a batch with a bad signature, so the rest of its answer is not checked.
    is_suspect: bool,
    /// Its turn has ended in the middle of its answer.
    has_had_turn: bool,
    /// What it has given before its turn, by end. One datagram that is overtaken must not waste the rest of a fetch.
    early: BTreeMap<Sequence, Batch>,
    early_bytes: usize,
}

#[derive(Default)]
struct Round {
    asked: Vec<NodeId>,
    /// Those that have yet to say whether they hold any of the hole.
    polled: Vec<NodeId>,
    /// Those that may. The next to be asked is last.
    holders: Vec<NodeId>,
    /// Those that have answered without the batch. Some say that it is past their retention, and some that
    /// their chain ends before it or has a gap there.
    empty: Vec<NodeId>,
    trimmed: usize,
    behind: usize,
    /// The latest batch in the hole that each of them gave instead.
    offers: Vec<Receipt>,
    /// Those that gave the batch with a bad signature.
    spoilers: Vec<NodeId>,
}

#[derive(Default)]
pub(crate) struct Backfill {
    holes: BTreeMap<NodeId, Filling>,
    excused: BTreeMap<NodeId, Excused>,
    /// Of each chain whose hole has closed or changed, until when they are kept. A replay meets one hole after another.
    turns: BTreeMap<NodeId, (Instant, Turns)>,
    /// When each publisher was first asked for a hole in its chain, since it last answered.
    unanswered: BTreeMap<NodeId, Instant>,
    due: Instant,
    polls: Pace,
}

impl Backfill {
    /// A new hole waits for whatever wakes the core next.
    pub fn timeout(&self) -> Instant {
        if self.holes.is_empty() { Instant::NEVER } else { self.due }
    }

    pub fn expects(&self, publisher: NodeId, from: NodeId) -> bool {
        self.holes.get(&publisher).and_then(|it| it.fetch.as_ref()).is_some_and(|it| it.peer == from)
    }

    pub fn handle_piece(&mut self, now: Instant, publisher: NodeId, from: NodeId) {
        let Some(filling) = self.holes.get_mut(&publisher) else { return };
        if let Some(fetch) = filling.fetch.as_mut().filter(|it| it.peer == from) {
            fetch.has_pieces = true;
            if !fetch.has_had_turn {
                filling.due = filling.due.max(filling.turn_ends().min(now) + ANSWER_TIME);
            }
        }
    }

    /// True if `batch` was the next that the log needs.
    pub fn take<S: Suite, L: Store>(
        &mut self,
        now: Now,
        roster: &Roster,
        store: &mut L,
        from: NodeId,
        batch: &Batch,
    ) -> bool {
        let (publisher, end) = (batch.header().publisher, batch.header().end());
        let Some(Filling {
            hole,
            progress_at,
            due,
            window_bytes,
            turns,
            unsigned,
            round,
            fetch: Some(fetch),
            ..
        }) = self.holes.get_mut(&publisher)
        else {
            return false;
        };
        let Hole { after, last, .. } = *hole;
        if fetch.peer != from || end <= after || end > last.end {
            return false;
        }
        if fetch.offer.is_none_or(|offer| offer.header.end() < end) {
            fetch.offer = Some(batch.receipt());
        }
        if fetch.early_bytes <= *window_bytes as usize && !fetch.is_suspect {
            fetch.early_bytes += batch.bytes().len();
            let receipt = batch.receipt();
            let (is_next, is_signed) = (receipt.place() == last, receipt.was_signed::<S>(roster));
            if is_next && is_signed {
                *unsigned = Unsigned::default();
            } else if is_next && unsigned.left > 0 {
                unsigned.left -= 1;
            } else if !is_signed {
                fetch.is_suspect = true;
                round.spoilers.extend(is_next.then_some(from));
                return is_next;
            }
            fetch.early.insert(end, batch.clone());
        }
        while let Some(batch) =
            fetch.early.remove(&hole.last.end).filter(|it| it.receipt().place() == hole.last)
        {
            let previous = batch.header().previous;
            store.fill(batch, now.wall);
            (hole.last, *progress_at, fetch.has_helped) = (previous, now.mono, true);
            fetch.has_had_turn = fetch.has_had_turn || !turns.handle_help(now.mono, from);
            if !fetch.has_had_turn {
                *due = (*due).max(now.mono + ANSWER_TIME);
            }
        }
        hole.last != last
    }

    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) {
        if self.unanswered.remove(&from).is_some_and(|asked_at| now - asked_at >= ABSENCE)
            && let Some(filling) = self.holes.get_mut(&from)
        {
            filling.handle_return(now);
        }
        let Some(filling) =
            self.holes.get_mut(&fetched.publisher).filter(|it| it.hole.after == fetched.after)
        else {
            return;
        };
        let Filling { hole: Hole { after, last, .. }, ref fetch, ref mut round, .. } = *filling;
        let is_trimmed = fetched.floor >= last.end;
        filling.heard.entry(from).and_modify(|it| *it = true);
        if fetched.sent != after && round.polled.contains(&from) {
            // It ends an earlier fetch. To take it for the poll's answer would leave each later answer one step behind.
            filling.likely.insert(from);
            return;
        } else if round.polled.extract_if(.., |peer| *peer == from).count() > 0 {
            round.holders.splice(..0, (!is_trimmed).then_some(from));
            round.empty.extend(is_trimmed.then_some(from));
            filling.likely.retain(|&peer| peer != from || !is_trimmed);
            round.trimmed += usize::from(is_trimmed);
        } else if let Some(fetch) = fetch.as_ref().filter(|fetch| fetch.peer == from) {
            // If the latest batch that it sent was lost on the way, its answer says nothing of what it lacks.
            if !fetch.has_helped
                && !round.spoilers.contains(&from)
                && fetched.sent == fetch.offer.map_or(after, |offer| offer.header.end())
            {
                let offer = fetch.offer.filter(|offer| offer.header.end() < last.end);
                round.offers.extend(offer);
                round.empty.push(from);
                round.trimmed += usize::from(is_trimmed);
                round.behind += usize::from(!is_trimmed && (offer.is_some() || fetched.head < last.end));
            }
            filling.end_fetch(now, true);
        } else {
            return;
        }
        if filling.round.polled.is_empty() {
            (filling.due, self.due) = (now, now);
        }
    }

    pub fn handle_timeout<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
    ) {
        let store = &streams.store;
        if now < self.due || (self.holes.is_empty() && !store.may_have_holes()) {
            return;
        }
        let is_away = streams.present_since.is_none() || !self.holes.is_empty() && now > self.due + PAUSE;
        self.due = now + LOOK_EVERY;
        self.excused.retain(|_, it| now < it.until);
        self.turns.retain(|_, (until, _)| now < *until);
        let mut known = std::mem::take(&mut self.holes);
        for (&publisher, filling) in &mut known {
            self.turns.insert(publisher, (now + EXCUSED_FOR, std::mem::take(&mut filling.turns)));
        }
        for hole in store.holes() {
            let same = known.remove(&hole.publisher).filter(|it| it.hole == hole);
            let mut filling = same.unwrap_or_else(|| {
                let excused = self.excused.get(&hole.publisher);
                Filling::new(
                    now,
                    hole,
                    excused.filter(|it| !hole.is_damage && it.from <= hole.after).cloned(),
                )
            });
            filling.turns = self.turns.remove(&hole.publisher).unwrap_or_default().1;
            if is_away {
                (filling.away_at, filling.excused) = (now, None);
            }
            self.holes.insert(hole.publisher, filling);
        }
        for filling in self.holes.values_mut().filter(|filling| filling.due <= now) {
            filling.end_fetch(now, false);
            filling.round.polled.clear();
        }
        let mut fetches = self.holes.values().filter(|it| it.fetch.is_some()).count();
        let mut due: Vec<_> =
            self.holes.values_mut().filter(|it| it.due <= now && store.has_room()).collect();
        due.sort_by_key(|filling| filling.due);
        for filling in due {
            filling.round.holders.sort_by_key(|&peer| Reverse(filling.turns.rank(peer)));
            if let Some(peer) = filling.round.holders.pop_if(|_| fetches < MOST_FETCHES) {
                filling.fetch_from(now, context, peer);
                fetches += 1;
            } else if !filling.round.holders.is_empty() {
                continue;
            } else if filling.unsigned.left == 0
                && !filling.round.spoilers.is_empty()
                && !filling.round.asked.is_empty()
            {
                let allowed = filling.unsigned.allowed.saturating_mul(2).max(1);
                filling.unsigned = Unsigned { left: allowed, allowed };
                filling.round.holders = std::mem::take(&mut filling.round.spoilers);
            } else if filling.is_hopeless(now, context, streams)
                && !filling.awaits_publisher(now, context, streams, &self.unanswered)
            {
                let rest = filling.proven_offer::<S, L>(context, streams);
                streams.store.give_up(filling.hole, rest);
                self.excused.remove(&filling.hole.publisher);
                self.excused.extend(filling.excuses(now).map(|it| (filling.hole.publisher, it)));
            } else if !filling.round.asked.is_empty() {
                filling.end_round(now, context);
            } else if self.polls.allows(now, LOOK_EVERY) {
                filling.poll(now, context);
                self.unanswered.entry(filling.hole.publisher).or_insert(now);
                self.polls.charge(now, POLL_EVERY);
            }
        }
    }
}

impl Round {
    fn do_most_lack(&self, context: &Context) -> bool {
        let (Self { asked, empty, .. }, (clerks, needed)) = (self, context.most_clerks());
        empty.len() >= quorum(asked.len())
            || !empty.is_empty() && empty.iter().filter(|it| clerks.contains(it)).count() >= needed
    }
}

impl Filling {
    fn new(now: Instant, hole: Hole, excused: Option<Excused>) -> Self {
        Self {
            hole,
            progress_at: now,
            away_at: now,
            returned_at: None,
            denied_at: None,
            due: now,
            window_bytes: WINDOW_BYTES[0],
            spacing: Spacing::default(),
            turn: None,
            turns: Turns::default(),
            unsigned: Unsigned::default(),
            likely: BTreeSet::new(),
            heard: BTreeMap::new(),
            excused,
            fetch: None,
            round: Round::default(),
        }
    }

    /// A false publisher can come and go for ever, so after its whole wait that counts no more.
    fn handle_return(&mut self, now: Instant) {
        if self.returned_at.is_none() || now - self.progress_at < PUBLISHERS_WAIT {
            self.returned_at = Some(now);
        }
    }

    /// A peer whose pieces come is asked again until then, though they make no whole batch.
    fn turn_ends(&self) -> Instant {
        self.turn.map_or(Instant::ZERO, |(_, began)| began.max(self.progress_at) + TURN)
    }

    /// A peer that has helped is asked again while its turn lasts, and what others said of later batches no longer counts.
    fn end_fetch(&mut self, now: Instant, has_ended: bool) {
        let Some(UnderWay { peer, has_helped, has_pieces, has_had_turn, early, .. }) = self.fetch.take()
        else {
            return;
        };
        let ([least, most], has_all_come) = (WINDOW_BYTES, has_ended && has_helped && early.is_empty());
        self.window_bytes = if has_all_come { (2 * self.window_bytes).min(most) } else { least };
        if has_pieces && has_ended {
            self.spacing.speed_up();
            self.spacing.torn = 0;
        } else if has_pieces && self.spacing.torn < MOST_TORN_ROUNDS {
            self.spacing.slow_down();
        } else if has_pieces {
            // No gap has helped, so the loss is random, and only quick tries add up.
            self.spacing = Spacing::default();
        }
        if self.round.empty.contains(&peer) {
            self.likely.remove(&peer);
        } else {
            self.likely.insert(peer);
            let is_torn = has_pieces && !self.round.spoilers.contains(&peer);
            self.round.holders.extend((is_torn && now < self.turn_ends()).then_some(peer));
        }
        if has_helped {
            self.excused = None;
            let holders = Vec::from_iter((!has_had_turn).then_some(peer));
            (self.round, self.spacing.torn) = (Round { holders, ..Round::default() }, 0);
        }
    }

    /// Peers that return together do not answer together, so a replay's wait for a holder begins again once most are back.
    fn end_round(&mut self, now: Instant, context: &Context) {
        if self.round.do_most_lack(context) {
            self.denied_at = Some(now);
        } else if !self.hole.is_damage && self.denied_at.is_none_or(|it| now - it >= BRIEF_WAIT) {
            self.away_at = now;
            self.excused.take_if(|_| now - self.denied_at.unwrap_or(self.progress_at) >= BRIEF_WAIT);
        }
        let rest = if self.hole.is_damage { REST } else { LOOK_EVERY };
        (self.round, self.due) = (Round::default(), now + rest);
    }

    /// A whole round has brought nothing. It takes longer if some peers are silent, or cannot read the batch either.
    /// Nobody's silence counts until most have answered, since the fault may be here.
    fn is_hopeless<L: Store>(&self, now: Instant, context: &Context, streams: &Streams<L>) -> bool {
        let Round { asked, trimmed, behind, .. } = &self.round;
        let do_all_lack = trimmed + behind == asked.len();
        let do_most_lack = || self.round.do_most_lack(context);
        let (waited, waited_in_touch) = (now - self.progress_at, now - self.progress_at.max(self.away_at));
        // A publisher keeps what is not final, even while it cannot give it yet.
        let Hole { publisher, last, is_damage, .. } = self.hole;
        let is_undecided = publisher != context.me && streams.is_undecided(publisher, last.end);
        let is_given_up = match is_damage {
            true if do_all_lack && !is_undecided => waited >= if *behind == 0 { REST } else { SPREAD_TIME },
            true => waited_in_touch >= ID_MEMORY && do_most_lack(),
            false => do_all_lack || waited_in_touch >= self.patience(context) && do_most_lack(),
        };
        let is_just_back = !do_all_lack && self.returned_at.is_some_and(|it| now - it < BRIEF_WAIT);
        (!asked.is_empty() || context.peer_count() == 0) && is_given_up && !is_just_back
    }

    /// A subscriber that has resumed is told no gap until a silent publisher has been so for its whole wait, while this node
    /// was in touch. One that this process has never met has been silent all along.
    fn awaits_publisher<L: Store>(
        &self,
        now: Instant,
        context: &Context,
        streams: &Streams<L>,
        unanswered: &BTreeMap<NodeId, Instant>,
    ) -> bool {
        let Hole { publisher, last, is_damage, .. } = self.hole;
        let asked_at = unanswered.get(&publisher).filter(|_| context.is_up(publisher));
        let silent_since = streams.present_since.unwrap_or(now).max(asked_at.copied().unwrap_or_default());
        !is_damage
            && self.heard.get(&publisher) == Some(&false)
            && now < silent_since + PUBLISHERS_WAIT
            && streams.store.is_awaited(publisher, last.end)
    }

    /// How long a replay waits for the peers that have not denied holding the range.
    fn patience(&self, context: &Context) -> Duration {
        let excused = self.excused.as_ref();
        let of_holder = |peer: &NodeId| match excused {
            Some(it) if it.failed.contains(peer) => Duration::ZERO,
            _ if *peer == self.hole.publisher => PUBLISHERS_WAIT,
            _ => HOLDERS_WAIT,
        };
        // Where most members do not run, each round draws others that have no session.
        let is_excused = |peer: &NodeId| {
            let is_still_silent = |it: &Excused| it.silent.contains(peer) && !self.heard[peer];
            excused.is_some_and(|it| it.failed.contains(peer) || is_still_silent(it) || !context.is_up(*peer))
        };
        let is_settled = self.round.asked.iter().all(|it| self.round.empty.contains(it) || is_excused(it));
        let least = if is_settled && excused.is_some() { Duration::ZERO } else { BRIEF_WAIT };
        self.likely.iter().map(of_holder).fold(least, Duration::max)
    }

    /// Whom the chain's later holes need not wait for, now that this one is given up.
    fn excuses(&self, now: Instant) -> Option<Excused> {
        let earlier = self.excused.iter().flat_map(|it| &it.silent);
        let silent = earlier.chain(self.heard.keys()).filter(|it| self.heard.get(it) != Some(&true));
        let (silent, failed) = (BTreeSet::from_iter(silent.copied()), self.likely.clone());
        let is_needed = !(self.hole.is_damage || silent.is_empty() && failed.is_empty());
        is_needed.then_some(Excused { from: self.hole.last.end, until: now + EXCUSED_FOR, silent, failed })
    }

    /// The latest batch that peers have given in place of the hole's last. No later batch names its hash, so it takes
    /// what any batch takes at the head: the tape's word, or a listed key's signature and no sign that it has been withdrawn.
    fn proven_offer<S: Suite, L: Store>(&self, context: &Context, streams: &Streams<L>) -> Option<Place> {
        let stands = |offer: &&Receipt| {
            let (publisher, place) = (self.hole.publisher, offer.place());
            streams.anchor_for(publisher, place.end) == Some(place)
                || streams.store.jump_over(publisher, place.end).is_none()
                    && offer.is_signed::<S>(&context.roster)
        };
        self.round.offers.iter().filter(stands).map(Receipt::place).max_by_key(|place| place.end)
    }

    fn poll(&mut self, now: Instant, context: &mut Context) {
        let (publisher, mut polled) = (self.hole.publisher, context.sample(ROUND_PEERS));
        // Those that are drawn may not be running, and need not be.
        let needs_clerks = self.excused.is_some() || now - self.progress_at >= SPREAD_TIME;
        let clerks = if needs_clerks { context.most_clerks().0 } else { Vec::new() };
        for peer in [publisher].into_iter().chain(clerks) {
            if peer != context.me && context.roster.member(peer).is_some() && !polled.contains(&peer) {
                polled.push(peer);
            }
        }
        self.due = polled.iter().map(|&peer| self.ask(now, context, peer, 0)).fold(now, Instant::max);
        for &peer in &polled {
            self.heard.entry(peer).or_default();
        }
        self.round = Round { asked: polled.clone(), polled, ..Round::default() };
        self.turn = None;
    }

    fn fetch_from(&mut self, now: Instant, context: &mut Context, peer: NodeId) {
        self.due = self.ask(now, context, peer, self.spacing.round_bytes(self.window_bytes));
        self.turn = self.turn.filter(|it| it.0 == peer).or(Some((peer, now)));
        self.fetch = Some(UnderWay {
            peer,
            offer: None,
            has_helped: false,
            has_pieces: false,
            is_suspect: false,
            has_had_turn: false,
            early: BTreeMap::new(),
            early_bytes: 0,
        });
    }

    /// Returns when the answer is overdue.
    fn ask(&self, now: Instant, context: &mut Context, peer: NodeId, limit_bytes: u32) -> Instant {
        let Hole { publisher, after, last, .. } = self.hole;
        let fetch = Fetch { publisher, after, until: last.end, limit_bytes, gap_us: self.spacing.gap_us };
        context.send(peer, &Frame::FetchBack { fetch });
        context.counters.fetches_sent += 1;
        if context.is_up(peer) { now + context.answer_time(peer) * 2 + ANSWER_TIME } else { now }
    }
}
