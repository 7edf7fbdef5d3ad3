//! What this node lacks of one publisher's chain, and whom it asks next.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId};
use rand::seq::IteratorRandom;
use smallvec::SmallVec;

use super::{MAX_WINDOW_BYTES, SLICE_BYTES};
use crate::context::{Context, quorum};
use crate::repair::neighbours::Neighbours;
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::{Fetch, Fetched, Frame};

const FIRST_WINDOW_BYTES: u32 = 8 << 10;
const WINDOW_GROWTH: u32 = 8;
/// The most holes that are asked for in one round.
const MAX_HOLES: usize = 128;
/// Only a guess, by which a window is shared among holes.
const ORDER_BYTES: u64 = 256;
/// A neighbour that lacked the batch may have it a moment later.
const EMPTY_RETRY: Duration = Duration::from_millis(1);
const ANSWER_TIME: Duration = Duration::from_millis(3);
/// The pace of small batches, each with a signature to check.
const TAKE_IN_NS_PER_BYTE: u64 = 100;
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// A peer that claims a batch and fails this often to give it is no longer believed.
const STRIKES: u8 = 3;
/// After each of this many failures, a live repair also asks this many more neighbours at once.
const HEDGED_FAILURES: u32 = 3;
const HEDGES: usize = 3;
const MAX_CLAIMS: usize = 12;
/// What this many peers report as a node starts is not struck out, since their silence may be a
/// partition. It takes a poll in which most peers lack it too.
const FIRM_CLAIMS: usize = 3;
/// How many peers, drawn at random, are asked about batches that will not come.
const POLL_SIZE: usize = 12;
const POLL_AFTER_FAILURES: u32 = 8;
const POLL_LIFE: Duration = Duration::from_secs(1);

/// A peer's word that a chain reaches `end`. It only prompts a fetch.
#[derive(Clone, Copy)]
struct Claim {
    peer: NodeId,
    end: u64,
    /// What it claimed as this node started, or zero.
    backlog_end: u64,
    strikes: u8,
}

/// One round of fetches. The answer to its last ends it.
struct Round {
    peer: NodeId,
    head: u64,
    last: Fetch,
    /// Some holes did not fit in the window.
    is_cut_short: bool,
    answer: Option<Fetched>,
}

/// Colluders must not be able to talk a node into a gap, so it takes most of a random draw.
struct Poll {
    after: u64,
    unanswered: Vec<NodeId>,
    /// Where retention begins at those who say that the hole is past it.
    floors: Vec<u64>,
    /// How many have nothing past `after` either.
    lacking: usize,
    /// The same at the publisher, if it no longer has the hole either.
    publishers_floor: Option<u64>,
    until: Instant,
}

pub(super) struct Want {
    pub due: Instant,
    pub failures: u32,
    /// It was found as the node started, which has not caught up until it is met or stuck.
    pub backlog: bool,
    /// What the round under way may bring at once.
    pub in_flight_bytes: u32,
    claims: SmallVec<[Claim; 2]>,
    round: Option<Round>,
    /// Whose pieces are taken: the last few peers asked, since an answer may outlast its timeout.
    sources: SmallVec<[NodeId; 8]>,
    /// The source of the last round, if it helped and has more.
    proven: Option<NodeId>,
    /// A peer that claimed the batch and did not give it.
    let_down_by: Option<NodeId>,
    /// The last source no longer keeps what follows the head.
    met_retention: bool,
    window_bytes: u32,
    poll: Option<Poll>,
}

impl Want {
    pub fn idle() -> Self {
        Self {
            due: Instant::NEVER,
            failures: 0,
            backlog: false,
            in_flight_bytes: 0,
            claims: SmallVec::new(),
            round: None,
            sources: SmallVec::new(),
            proven: None,
            let_down_by: None,
            met_retention: false,
            window_bytes: FIRST_WINDOW_BYTES,
            poll: None,
        }
    }

    /// Neither waiting for an answer nor backing off.
    pub fn is_idle(&self) -> bool {
        self.round.is_none() && self.failures == 0
    }

    /// Gives up a round that began with no later batch to show, since one that shows it need not wait.
    pub fn drop_blind_round(&mut self) -> bool {
        let is_urgent = self.is_urgent();
        self.round.take_if(|it| is_urgent && it.last.until == u64::MAX && it.last.after == it.head).is_some()
    }

    /// A lost copy, not a backlog.
    pub fn is_urgent(&self) -> bool {
        !self.backlog && self.failures <= HEDGED_FAILURES && self.window_bytes == FIRST_WINDOW_BYTES
    }

    pub fn next_slice_bytes(&self) -> u32 {
        self.window_bytes.min(SLICE_BYTES)
    }

    pub fn expects(&self, peer: NodeId) -> bool {
        self.sources.contains(&peer)
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn backlog_claims(&self, head: u64) -> usize {
        self.claims.iter().filter(|claim| claim.backlog_end > head).count()
    }

    pub fn claim(&mut self, peer: NodeId, end: u64, is_fresh: bool, is_backlog: bool) {
        let place = self.claims.iter().position(|claim| claim.peer == peer).unwrap_or_else(|| {
            // A liar's claim must not leave a real loss waiting out its backoff.
            if is_fresh && self.failures > 0 {
                (self.round, self.failures) = (None, 0);
            }
            if self.claims.len() == MAX_CLAIMS {
                self.claims.remove(self.claims.iter().position(|claim| claim.backlog_end == 0).unwrap_or(0));
            }
            self.claims.push(Claim { peer, end, backlog_end: 0, strikes: 0 });
            self.claims.len() - 1
        });
        let claim = &mut self.claims[place];
        claim.end = claim.end.max(end);
        if is_backlog {
            claim.backlog_end = end;
        }
    }

    /// Returns when to go on, if this ends the round.
    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) -> Option<Instant> {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.after == fetched.after)
            && let Some(place) = poll.unanswered.iter().position(|&peer| peer == from)
        {
            poll.unanswered.swap_remove(place);
            poll.floors.extend(fetched.is_trimmed().then_some(fetched.floor));
            poll.lacking += usize::from(fetched.head <= fetched.after);
        }
        if let Some(poll) =
            self.poll.as_mut().filter(|poll| poll.after == fetched.after && from == fetched.publisher)
        {
            poll.publishers_floor = fetched.is_trimmed().then_some(fetched.floor);
        }
        let is_useful = fetched.sent > fetched.after && !fetched.is_trimmed();
        let is_hedge = is_useful && self.is_urgent() && self.expects(from);
        let round = self
            .round
            .as_mut()
            .filter(|it| it.last.after == fetched.after && (it.peer == from || is_hedge))?;
        (round.peer, round.answer) = (from, Some(fetched));
        Some(if is_useful { now } else { now + self.backoff().max(EMPTY_RETRY) })
    }

    /// Whether all of `hole` is gone from the venue. Its end matters as much as its start: what lies
    /// between the peers' retention and a live copy can still be fetched.
    pub fn is_past_retention(&self, context: &Context, publisher: NodeId, hole: Range<u64>) -> bool {
        let votes = |poll: &Poll| {
            let votes = poll.floors.iter().filter(|&&floor| floor >= hole.end).count();
            // Peers that are stuck at the same hole count too, once the publisher cannot fill it either.
            let is_hopeless =
                poll.publishers_floor.map_or(publisher == context.me && votes > 0, |floor| floor >= hole.end);
            votes + if is_hopeless { poll.lacking } else { 0 }
        };
        self.poll_says(context, hole.start, votes)
    }

    /// The hole has been given up, and what failed before it says nothing of what follows.
    pub fn start_afresh(&mut self) {
        (self.round, self.poll, self.failures, self.met_retention) = (None, None, 0, false);
    }

    fn poll_says(&self, context: &Context, head: u64, count: impl Fn(&Poll) -> usize) -> bool {
        let needed = quorum(context.peer_count().min(POLL_SIZE));
        self.poll.as_ref().is_some_and(|poll| count(poll) >= needed && poll.after == head)
    }

    /// Judges the last round, now that the chain has reached `head`.
    pub fn review(&mut self, now: Instant, context: &Context, head: u64, neighbours: &mut Neighbours) {
        self.claims.retain(|claim| claim.end > head);
        if self.poll_says(context, head, |poll| poll.lacking) {
            self.claims.iter_mut().for_each(|claim| claim.backlog_end = 0);
        }
        let Some(Round { peer, head: before, last, is_cut_short, answer }) = self.round.take() else {
            return;
        };
        self.met_retention = answer.is_some_and(|answer| answer.is_trimmed());
        // Timed copies move the head too, so a round helped only if its source also says that it sent something.
        let is_long = self.window_bytes > FIRST_WINDOW_BYTES;
        let has_helped = head > before && answer.map_or(is_long, |answer| answer.sent > answer.after);
        self.proven = (has_helped && answer.is_some_and(|answer| answer.head > head)).then_some(peer);
        if !has_helped {
            return self.fail(now, context, head, neighbours, peer, answer.is_some());
        }
        self.failures = 0;
        self.claims.iter_mut().filter(|claim| claim.peer == peer).for_each(|claim| claim.strikes = 0);
        if let Some(other) = self.let_down_by.take().filter(|&other| other != peer && !is_long) {
            neighbours.shun(now, other);
        }
        if let Some(answer) = answer {
            if is_cut_short || answer.sent < answer.head.min(last.until) {
                self.window_bytes = (self.window_bytes * WINDOW_GROWTH).min(MAX_WINDOW_BYTES);
            }
            if answer.head > head && self.claims.is_empty() {
                self.claim(peer, answer.head, false, false);
            }
        }
    }

    fn fail(
        &mut self,
        now: Instant,
        context: &Context,
        head: u64,
        neighbours: &mut Neighbours,
        peer: NodeId,
        answered: bool,
    ) {
        self.failures += 1;
        if self.met_retention {
            // Retention moves on while the poll is taken, so only a long run of batches stays ahead of it.
            self.window_bytes = MAX_WINDOW_BYTES;
        } else if !answered || self.failures > 1 {
            // Once, a piece of the first hole may simply have been lost again, which says nothing of the window.
            self.window_bytes = (self.window_bytes / WINDOW_GROWTH).max(FIRST_WINDOW_BYTES);
        }
        let is_firm = self.backlog_claims(head) >= FIRM_CLAIMS.min(quorum(context.peer_count()));
        if let Some(place) = self.claims.iter().position(|claim| claim.peer == peer && !is_firm) {
            self.claims[place].strikes += 1;
            self.let_down_by.get_or_insert(peer);
            if self.claims[place].strikes == STRIKES {
                self.claims.remove(place);
                neighbours.shun(now, peer);
            }
        }
    }

    /// Starts a round for the holes in `publisher`'s chain. False if there is nobody to ask.
    /// Its answers will queue behind `others_bytes`.
    pub fn ask<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        neighbours: &Neighbours,
        streams: &Streams<L>,
        publisher: NodeId,
        others_bytes: u32,
    ) -> bool {
        let proven = self.proven.take().filter(|&peer| context.is_up(peer));
        let Some(peer) = proven.or_else(|| self.choose_source(context, neighbours, publisher)) else {
            return false;
        };
        // Later holes are worth asking for only while a source is giving.
        let is_flowing = !self.met_retention && self.failures <= HEDGED_FAILURES;
        let (mut left_bytes, mut fetches) = (self.window_bytes, SmallVec::<[Fetch; 1]>::new());
        let (most_holes, mut is_cut_short) = (if is_flowing { MAX_HOLES } else { 1 }, false);
        for hole in streams.holes(publisher) {
            let is_unclaimed = hole.end == u64::MAX && self.claims.iter().all(|it| it.end <= hole.start);
            if is_unclaimed && !fetches.is_empty() {
                break;
            }
            if left_bytes == 0 || fetches.len() == most_holes {
                is_cut_short = true;
                break;
            }
            fetches.push(Fetch { publisher, after: hole.start, until: hole.end, limit_bytes: left_bytes });
            left_bytes -= (hole.end - hole.start).saturating_mul(ORDER_BYTES).min(left_bytes.into()) as u32;
        }
        let (first, last) = (fetches[0], fetches[fetches.len() - 1]);
        let is_in_doubt = first.until != u64::MAX || self.backlog_claims(first.after) > 0;
        if is_in_doubt && (self.met_retention || self.failures >= POLL_AFTER_FAILURES) {
            self.open_poll(now, context, first);
        }
        // The batch behind the first hole shows that the hole is a loss. Any other fetch may have to wait.
        let mut opening = Vec::new();
        if let Some(later) = streams.first_waiting(publisher).filter(|_| self.is_urgent()) {
            Frame::Receipt { receipt: Box::new(later.receipt()) }.encode(&mut opening);
        }
        let may_wait = self.is_urgent() && (opening.is_empty() || fetches.len() > 1);
        Frame::Fetch { fetch: first }.encode(&mut opening);
        let others = match self.failures {
            0 if may_wait => neighbours.feeders().filter(|&feeder| feeder != peer).collect(),
            1.. if self.is_urgent() => self.hedges(context, neighbours, peer),
            _ => Vec::new(),
        };
        let opening = Bytes::from(opening);
        others.into_iter().chain([peer]).for_each(|peer| self.send(context, peer, &opening));
        fetches[1..].iter().for_each(|&fetch| self.send(context, peer, &Frame::Fetch { fetch }.to_bytes()));

        self.round = Some(Round { peer, head: first.after, last, is_cut_short, answer: None });
        self.in_flight_bytes = self.next_slice_bytes();
        let transfer =
            Duration::from_nanos(u64::from(others_bytes + self.window_bytes) * TAKE_IN_NS_PER_BYTE);
        let wait = if may_wait { embargo_for(context.rtt(peer)) } else { Duration::ZERO };
        self.due = now + context.rtt(peer) * 5 / 4 + ANSWER_TIME + wait + transfer + self.backoff();
        true
    }

    /// Each failure moves on to the next kind of source, so that no set of peers can hold a want captive.
    fn choose_source(
        &self,
        context: &mut Context,
        neighbours: &Neighbours,
        publisher: NodeId,
    ) -> Option<NodeId> {
        let mut sources: SmallVec<[NodeId; 16]> = neighbours.feeders().collect();
        sources.extend(neighbours.near().take(6).choose(&mut context.rng));
        sources.extend(self.claims.iter().map(|claim| claim.peer));
        // A near peer that claims the batch comes first, and a far one after the neighbours.
        let reach =
            neighbours.feeders().map(|feeder| context.rtt(feeder)).max().unwrap_or_default() + ANSWER_TIME;
        let is_claimer = |peer| self.claims.iter().any(|claim| claim.peer == peer);
        sources.sort_by_key(|&peer| (context.rtt(peer) > reach, !is_claimer(peer)));
        sources.push(publisher);
        sources.extend(context.random_peer());
        let distinct =
            |&(place, peer): &(usize, &NodeId)| context.is_up(*peer) && !sources[..place].contains(peer);
        let choices: SmallVec<[NodeId; 16]> =
            sources.iter().enumerate().filter(distinct).map(|(_, peer)| *peer).collect();
        choices.get((self.failures as usize).checked_rem(choices.len())?).copied()
    }

    fn send(&mut self, context: &mut Context, peer: NodeId, fetch: &Bytes) {
        context.send_frames([peer], fetch);
        context.counters.fetches_sent += 1;
        self.sources.retain(|source| *source != peer);
        self.sources.truncate(self.sources.inline_size() - 1);
        self.sources.insert(0, peer);
    }

    /// A few of the nearest peers, to be asked too, so that the wait for a far or silent one costs nothing.
    fn hedges(&self, context: &mut Context, neighbours: &Neighbours, asked: NodeId) -> Vec<NodeId> {
        let others = || neighbours.near().filter(|&peer| peer != asked && Some(peer) != self.let_down_by);
        let mut peers: Vec<_> = others().take(1).collect();
        peers.extend(others().skip(1).take(2 * HEDGES).choose_multiple(&mut context.rng, HEDGES - 1));
        peers
    }

    fn open_poll(&mut self, now: Instant, context: &mut Context, fetch: Fetch) {
        if self.poll.as_ref().is_none_or(|poll| poll.after != fetch.after || poll.until < now) {
            let unanswered = context.sample(POLL_SIZE);
            let publisher = Some(fetch.publisher).filter(|id| !unanswered.contains(id));
            context.send_to_all(
                unanswered.iter().copied().chain(publisher),
                &Frame::Fetch { fetch: Fetch { limit_bytes: 0, ..fetch } },
            );
            self.poll = Some(Poll {
                after: fetch.after,
                unanswered,
                floors: Vec::new(),
                lacking: 0,
                publishers_floor: None,
                until: now + POLL_LIFE,
            });
        }
    }

    fn backoff(&self) -> Duration {
        (Duration::from_millis(1) * self.failures.saturating_sub(2).min(100).pow(2)).min(LONGEST_RETRY)
    }
}
