//! What this node lacks of one publisher's chain: rounds of fetches, and whom each goes to.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Now, Sequence};
use rand::seq::IteratorRandom;
use smallvec::SmallVec;

use crate::admission::intake::Source;
use crate::context::{Context, quorum};
use crate::crypto::Suite;
use crate::repair::busy::Busy;
use crate::repair::catch_up::{CatchUp, NEAR_WINDOW_BYTES, SLICE_BYTES, plan_fetches};
use crate::repair::claims::{Claims, Grounds, Trust};
use crate::repair::famine::{self, Famine};
use crate::repair::live::Live;
use crate::repair::neighbours::Neighbours;
use crate::repair::search::Search;
use crate::repair::turns::Turns;
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::{Fetch, Fetched, Frame};

/// A neighbour that lacked the batch may have it a moment later.
const EMPTY_RETRY: Duration = Duration::from_millis(1);
const ANSWER_TIME: Duration = Duration::from_millis(3);
/// The pace of small batches, each with a signature to check.
const TAKE_IN_NS_PER_BYTE: u64 = 100;
/// A long answer whose pieces pause for this long has ended.
const LONGEST_LULL: Duration = Duration::from_millis(100);
/// The size of a hole is only guessed, so an answer with gaps may take several times as long as planned.
const LONGEST_SPACED_ROUND: Duration = Duration::from_secs(4);
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// What this many peers report as a node starts is not struck out, since their silence may be a
/// partition. It takes a poll in which most peers lack it too.
const FIRM_CLAIMS: usize = 3;
const MOST_GAPS_AT_ONCE: usize = 128;

/// One round of fetches. The answer to its last ends it.
struct Round {
    peer: NodeId,
    head: Sequence,
    /// Where the walk had come to, if the round goes back.
    frontier: Option<Sequence>,
    last: Fetch,
    /// Some holes did not fit in the window.
    is_cut_short: bool,
    /// The answer should have arrived by then.
    until: Instant,
    /// A long answer is waited for until then, but only while its pieces keep coming.
    latest: Instant,
    last_piece_at: Option<Instant>,
    answer: Option<Fetched>,
}

/// How much a round may bring.
#[derive(Clone, Copy)]
pub(super) enum Room {
    /// Its answers will queue behind so many bytes.
    Window {
        others_bytes: u32,
    },
    OneBatch,
}

#[derive(Default)]
pub(super) struct Want {
    pub since: Instant,
    pub due: Instant,
    /// It was found as the node started, which is not over until it is met or stuck.
    pub holds_up_start: bool,
    pub is_behind_tape: bool,
    /// Only its publisher's silence keeps a hole open.
    pub awaits_publisher: bool,
    /// What the round under way may bring at once.
    pub in_flight_bytes: u32,
    /// When its next round may begin, if its copies are [withheld](super::withheld).
    pub booked: Option<Instant>,
    /// A source has given the batch with this end, under a key that has most likely ended. Only the tape can prove it, so
    /// no other source is asked before this time.
    pub awaits_anchor: Option<(NodeId, Sequence, Instant)>,
    pub claims: Claims,
    pub catch_up: CatchUp,
    pub search: Search,
    /// Those that have given a batch with no good signature in this round. The rest of their answers is not checked.
    pub suspects: Vec<NodeId>,
    /// A walk has found the batch with this end gone, so nothing proves those before it.
    given_up: Sequence,
    live: Live,
    pub famine: Famine,
    round: Option<Round>,
    /// Whose pieces are taken: the last few peers asked, since an answer may outlast its timeout.
    sources: SmallVec<[NodeId; 24]>,
    /// Moves on with each round that brings nothing: to another source, after a longer pause.
    turn: u32,
    /// Of the sources that help, while the chain is behind.
    turns: Turns,
}

impl Want {
    pub fn new(now: Instant) -> Self {
        Self { since: now, due: Instant::NEVER, ..Self::default() }
    }

    /// Neither waiting for an answer nor backing off.
    pub fn is_idle(&self) -> bool {
        self.round.is_none() && self.turn == 0
    }

    /// A lost copy, not a backlog.
    pub fn is_live(&self) -> bool {
        self.live.has_tries_left() && !self.holds_up_start && !self.catch_up.is_under_way()
    }

    /// When the round's answer will have been read, if it is still coming, or has come in time and lies in the intake.
    pub fn answer_read_by(&self, context: &Context) -> Option<Instant> {
        let round = self.round.as_ref().filter(|round| round.answer.is_none())?;
        let flows_until = round.last_piece_at.map(|at| (at + LONGEST_LULL).min(round.latest));
        let until = flows_until.filter(|&it| it > round.until);
        let wait = context.intake.wait(Source::Control(round.peer));
        until.or((!wait.is_zero()).then_some(round.until)).map(|until| until + wait)
    }

    /// The source of a catch-up's round that has had no answer.
    pub fn silent_source(&self) -> Option<NodeId> {
        self.round.as_ref().filter(|it| it.answer.is_none() && self.catch_up.is_under_way()).map(|it| it.peer)
    }

    pub fn handle_piece(&mut self, now: Instant, from: NodeId) {
        if let Some(round) = self.round.as_mut().filter(|round| round.peer == from) {
            round.last_piece_at = Some(now);
        }
    }

    pub fn expects(&self, peer: NodeId) -> bool {
        self.sources.contains(&peer)
    }

    pub fn handle_claim(&mut self, peer: NodeId, end: Sequence, grounds: Grounds) {
        if grounds == Grounds::Fresh && !self.claims.is_from(peer) {
            self.hasten();
        }
        self.claims.add(peer, end, grounds);
    }

    /// A signed batch waits behind a hole at `head`.
    pub fn handle_hole(&mut self, head: Sequence) {
        // A round for a longer hole moves the head as its answers come, and must be left to finish.
        let is_asked = self
            .round
            .as_ref()
            .is_some_and(|it| (it.head..it.last.until).contains(&head) && it.last.until != Sequence::MAX);
        if self.live.note_hole(head) && !is_asked {
            self.hasten();
        }
        // A round that began with no later batch to show may be waiting out an embargo, and now need not.
        let is_live = self.is_live();
        self.round.take_if(|it| is_live && it.last.until == Sequence::MAX && it.last.after == it.head);
    }

    /// A real loss must not wait out the rounds and pauses that a false claim has caused.
    fn hasten(&mut self) {
        if !self.live.is_first_try() && !self.holds_up_start && !self.catch_up.is_under_way() {
            self.start_afresh();
        }
        self.live.begin();
    }

    /// What has failed so far says nothing of what follows.
    pub fn start_afresh(&mut self) {
        (self.round, self.turn) = (None, 0);
        self.search.start_afresh();
        self.catch_up.resume();
    }

    /// A walk begins. The last round was not `source`'s fault, and it has what is needed.
    pub fn turn_back(&mut self, source: NodeId) {
        (self.round, self.catch_up.source, self.turn) = (None, Some(source), 0);
        self.catch_up.resume();
    }

    /// Returns when to go on, if this ends the round.
    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) -> Option<Instant> {
        self.search.handle_fetched(now, from, fetched);
        let is_useful = fetched.sent > fetched.after && !fetched.is_trimmed();
        let is_hedge = is_useful && (self.is_live() || self.famine.is_on()) && self.expects(from);
        let round = self
            .round
            .as_mut()
            .filter(|it| it.last.after == fetched.after && (it.peer == from || is_hedge))?;
        (round.peer, round.answer) = (from, Some(fetched));
        // Even an answer that looks useful keeps to the pause, or batches that cannot be taken would be fetched without one.
        let due = now + self.pause().max(if is_useful { Duration::ZERO } else { EMPTY_RETRY });
        Some(due)
    }

    fn is_firm(&self, context: &Context, head: Sequence) -> bool {
        self.claims.at_start(head) >= FIRM_CLAIMS.min(quorum(context.peer_count()))
    }

    /// Whether it has been tried for long enough not to be waited for.
    pub fn is_hopeless<L: Store>(
        &self,
        now: Instant,
        context: &Context,
        streams: &Streams<L>,
        publisher: NodeId,
    ) -> bool {
        let head = streams.head(publisher).end;
        let (is_final, is_firm) = (head < streams.final_head(publisher).end, self.is_firm(context, head));
        let is_stuck = self.catch_up.is_stuck() && !self.catch_up.has_hope(now, is_final, is_firm);
        streams.present_since.is_some() && (is_stuck || self.awaits_publisher)
    }

    /// What the chain lacks first, or what its walk still lacks. It may have no end.
    fn first_hole<L: Store>(&self, streams: &Streams<L>, publisher: NodeId) -> Range<Sequence> {
        let waiting_after = streams.first_waiting(publisher).map(|batch| batch.header().previous.end);
        let closed_at = streams.closure(publisher).map(|_| streams.final_head(publisher).end);
        let end = streams.frontier(publisher).or(waiting_after).or(closed_at).unwrap_or(Sequence::MAX);
        streams.head(publisher).end.max(self.given_up)..end
    }

    /// Searches for what no source gives, and gives up what is final and gone.
    pub fn pass_gaps<S: Suite, L: Store>(
        &mut self,
        now: Now,
        context: &mut Context,
        streams: &mut Streams<L>,
        publisher: NodeId,
    ) {
        self.awaits_publisher = false;
        // To a node that is cut off, every holder is silent.
        let Some(present_since) = streams.present_since else { return };
        self.catch_up.forget_stalls_before(present_since);
        let (hole, last) = (self.first_hole(streams, publisher), streams.final_head(publisher).end);
        if hole.end <= streams.head(publisher).end {
            return;
        }
        if !hole.is_empty() {
            let is_final = hole.start < last;
            self.search.ask(now.mono, context, publisher, (hole.clone(), is_final), present_since);
            if hole.end > last || !self.search.is_gone(hole.end) {
                return;
            }
            self.awaits_publisher =
                self.search.awaits_publisher(now.mono, context, streams, (publisher, hole.end));
            if self.awaits_publisher {
                return;
            }
        }
        self.given_up = self.given_up.max(hole.end);
        streams.give_up_frontier(publisher);
        // Loss leaves many holes, and with a search for each they would age faster than they are given up.
        for _ in 0..MOST_GAPS_AT_ONCE {
            let head = streams.head(publisher).end;
            let end = streams.first_waiting(publisher).map_or(head, |batch| batch.header().previous.end);
            if end <= head || end > last || end > self.given_up && !self.search.is_gone_too(end) {
                break;
            }
            streams.skip_hole::<S>(now, context, publisher);
        }
        if self.given_up >= last && !streams.has_waiting(publisher) {
            streams.skip_closed_end(context, publisher);
        }
        self.start_afresh();
    }

    /// Judges the last round by how far the chain, and any walk, have now come. If it helped, returns the head at which
    /// it began.
    pub fn review<L: Store>(
        &mut self,
        now: Instant,
        context: &Context,
        streams: &Streams<L>,
        publisher: NodeId,
        neighbours: &mut Neighbours,
        trust: &mut Trust,
    ) -> Option<Sequence> {
        let (head, frontier) = (streams.head(publisher).end, streams.frontier(publisher));
        self.claims.prune(now, head, trust);
        if self.search.do_most_lack(head) {
            self.claims.overrule_start();
        }
        let Round {
            peer, head: before, frontier: walked_to, last, is_cut_short, last_piece_at, answer, ..
        } = self.round.take()?;
        // Timed copies move the head too, so a round helped only if its source also says that it sent something.
        let is_long = self.catch_up.is_under_way();
        let has_walked = frontier.is_some() && frontier < walked_to;
        let has_helped =
            has_walked || head > before && answer.map_or(is_long, |answer| answer.sent > answer.after);
        self.live.record(has_helped);
        self.catch_up.judge_helpers(last, answer.filter(|it| it.sent <= head));
        self.search.record(peer, has_helped, answer);
        self.catch_up.source = (has_helped && answer.is_some_and(|it| it.head > head)).then_some(peer);
        if !self.holds_up_start && head >= streams.final_head(publisher).end {
            self.turns = Turns::default();
        } else if has_helped && !self.turns.handle_help(now, peer) {
            self.catch_up.source = None;
        }
        let is_spaced = self.catch_up.spacing.gap_us > 0;
        let has_ended = |at: Instant| if is_spaced { at + LONGEST_LULL <= now } else { !has_helped };
        if answer.is_none() && last_piece_at.is_some_and(has_ended) {
            self.catch_up.spacing.slow_down();
        } else if has_helped {
            self.catch_up.spacing.speed_up();
        }
        if !has_helped {
            // An empty answer may be to a poll, so only a source that gave earlier batches, or whose next one begins
            // later, is known to lack the one that is needed.
            let lacks_it =
                |it: Fetched| it.after < it.sent && it.sent < last.until || Some(it.floor) >= walked_to;
            if let Some(end) = walked_to.filter(|_| answer.is_some_and(lacks_it)) {
                self.search.handle_lack(peer, end);
            }
            self.turn += 1;
            self.catch_up.stall(now, answer.is_some(), self.search.has_met_retention);
            // A peer whose log has wrapped is not false, and a poll is under way that would show it if it were.
            // Nor is any peer, for all that a node can tell which is out of touch.
            let is_excused = (self.search.has_met_retention || streams.present_since.is_none())
                && self.claims.at_start(head) > 0;
            if self.claims.is_from(peer) && !is_excused && !self.is_firm(context, head) {
                self.live.let_down_by.get_or_insert(peer);
                if head == before && !self.search.has_met_retention {
                    trust.strike(now, peer);
                }
                if self.claims.strike(peer) {
                    neighbours.shun(now, peer);
                }
            }
            return None;
        }
        self.turn = 0;
        self.catch_up.resume();
        self.claims.forgive(peer);
        if let Some(other) = self.live.let_down_by.take().filter(|&other| other != peer && !is_long) {
            neighbours.shun(now, other);
        }
        if let Some(answer) = answer {
            if is_cut_short || has_walked || answer.sent < answer.head.min(last.until) {
                self.catch_up.widen(context.rtt(peer));
            }
            if answer.head > head && self.claims.is_empty() {
                self.claims.add(peer, answer.head, Grounds::Hearsay);
            }
        }
        Some(before)
    }

    /// Starts a round for the holes in `publisher`'s chain. Returns how long its first slice should take to take in, or
    /// none if there is nobody to ask.
    pub fn ask<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        (neighbours, busy): (&Neighbours, &Busy),
        streams: &Streams<L>,
        publisher: NodeId,
        room: Room,
    ) -> Option<Duration> {
        self.suspects.clear();
        let (head, frontier) = (streams.head(publisher).end, streams.frontier(publisher));
        let hole = self.first_hole(streams, publisher);
        let is_long = self.catch_up.is_under_way();
        let is_busy = |peer| is_long && busy.has(now, peer);
        let source = self
            .catch_up
            .source
            .take()
            .filter(|&it| !is_busy(it))
            .or_else(|| self.search.next_holder(hole.clone()));
        let source = source.filter(|&peer| context.is_up(peer));
        let mut afar = if source.is_none() { self.famine.sources(context, self.turn) } else { Vec::new() };
        if !afar.is_empty() {
            self.catch_up.window_bytes = self.catch_up.window_bytes.max(famine::WINDOW_BYTES);
        }
        let peer = source
            .or(afar.first().copied())
            .or_else(|| self.choose_source(context, neighbours, publisher, is_busy))?;
        let (window_bytes, others_bytes) = match room {
            Room::Window { others_bytes } if self.awaits_publisher => (NEAR_WINDOW_BYTES, others_bytes),
            Room::Window { others_bytes } => (self.catch_up.round_bytes(), others_bytes),
            Room::OneBatch => (1, 0),
        };
        streams.first_waiting(publisher).into_iter().for_each(|batch| self.catch_up.sample(batch));
        let is_first_only = self.search.has_met_retention || self.catch_up.is_dry();
        let plan = |holes: &mut dyn Iterator<Item = Range<Sequence>>, window_bytes| {
            let holes = holes.map(|it| it.start.max(hole.start).min(it.end)..it.end);
            plan_fetches(publisher, holes, &self.claims, window_bytes, &self.catch_up, is_first_only)
        };
        // Peers go on retiring what follows the hole, so that is fetched during the wait.
        let later = streams.holes(publisher).filter(|it| it.start >= hole.end);
        let later = self.awaits_publisher.then(|| later.choose(&mut context.rng)).flatten();
        let frontier = frontier.filter(|_| later.is_none());
        let (fetches, is_cut_short) = match frontier {
            None if later.is_some() => plan(&mut later.into_iter(), window_bytes),
            Some(frontier) => plan(&mut streams.holes_before(publisher, frontier), window_bytes),
            None => plan(&mut streams.holes(publisher), window_bytes),
        };
        let goes_back = frontier.is_some();
        let frame = |fetch| if goes_back { Frame::FetchBack { fetch } } else { Frame::Fetch { fetch } };
        let (first, last) = (fetches[0], fetches[fetches.len() - 1]);
        // The batch behind the first hole shows that the hole is a loss. Any other fetch may have to wait.
        let (mut frames, is_live) = (Vec::new(), self.is_live() && !goes_back);
        if let Some(later) = streams.first_waiting(publisher).filter(|_| is_live) {
            Frame::Receipt { receipt: Box::new(later.receipt()) }.encode(&mut frames);
        }
        let may_wait = is_live && (frames.is_empty() || fetches.len() > 1);
        let mut hedged = frames.clone();
        frame(first).encode(&mut frames);
        // Each hedge is asked for one batch, or a long hole would come back seven times over.
        frame(if is_live { Fetch { limit_bytes: 1, ..first } } else { first }).encode(&mut hedged);
        // While this node is behind, silence more likely means a slow source than a bad one.
        let is_withheld = self.booked.take().is_some() && self.live.is_first_try();
        let hedges = if is_live && (is_withheld || !context.lag.is_zero()) {
            Vec::new()
        } else if is_live {
            self.live.hedges(context, neighbours, peer, may_wait)
        } else {
            afar.split_off(afar.len().min(1))
        };
        let hedged = Bytes::from(hedged);
        hedges.into_iter().for_each(|peer| self.send(context, peer, &hedged));
        self.send(context, peer, &frames.into());
        fetches[1..].iter().for_each(|&fetch| self.send(context, peer, &frame(fetch).to_bytes()));
        // Several chains at once have several sources already.
        if !goes_back && others_bytes < SLICE_BYTES {
            let fetches = self.catch_up.helpers_fetches(last);
            let helpers = self.choose_helpers(context, neighbours, peer, fetches.len());
            std::iter::zip(helpers, fetches)
                .for_each(|(to, it)| self.send(context, to, &frame(it).to_bytes()));
        }

        self.in_flight_bytes = self.catch_up.slice_bytes().min(window_bytes);
        let take_in = |bytes: u32| Duration::from_nanos(u64::from(bytes) * TAKE_IN_NS_PER_BYTE);
        let transfer = take_in(others_bytes + window_bytes.min(NEAR_WINDOW_BYTES));
        let rest = match self.catch_up.spacing.gap_us {
            0 => take_in(window_bytes.saturating_sub(NEAR_WINDOW_BYTES)),
            _ => LONGEST_SPACED_ROUND,
        };
        let wait = if may_wait { embargo_for(context.rtt(peer)) } else { Duration::ZERO };
        self.due = now + context.answer_time(peer) * 5 / 4 + ANSWER_TIME + wait + transfer + self.pause();
        self.round = Some(Round {
            peer,
            head,
            frontier,
            last,
            is_cut_short,
            until: self.due,
            latest: self.due + rest,
            last_piece_at: None,
            answer: None,
        });
        Some(take_in(self.catch_up.likely_bytes(&fetches).min(self.in_flight_bytes)))
    }

    /// Each turn moves on to the next kind of source, so that no set of peers can hold a want captive.
    fn choose_source(
        &self,
        context: &mut Context,
        neighbours: &Neighbours,
        publisher: NodeId,
        is_busy: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let mut sources: SmallVec<[NodeId; 16]> = neighbours.feeders().collect();
        sources.extend(neighbours.near().take(6).choose(&mut context.rng));
        sources.extend(self.claims.peers());
        // A near peer that claims the batch comes first, and a far one after the neighbours.
        let reach =
            neighbours.feeders().map(|feeder| context.rtt(feeder)).max().unwrap_or_default() + ANSWER_TIME;
        sources.sort_by_key(|&peer| (context.rtt(peer) > reach, !self.claims.is_from(peer)));
        sources.push(publisher);
        sources.extend(context.random_peer());
        sources.sort_by_key(|&peer| (is_busy(peer), self.turns.rank(peer)));
        let distinct =
            |&(place, peer): &(usize, &NodeId)| context.is_up(*peer) && !sources[..place].contains(peer);
        let choices: SmallVec<[NodeId; 16]> =
            sources.iter().enumerate().filter(distinct).map(|(_, peer)| *peer).collect();
        choices.get((self.turn as usize).checked_rem(choices.len())?).copied()
    }

    /// Up to `count` peers about as near as `first`. If one gives nothing, the round is no slower for that.
    fn choose_helpers(
        &self,
        context: &mut Context,
        neighbours: &Neighbours,
        first: NodeId,
        count: usize,
    ) -> Vec<NodeId> {
        if count == 0 {
            return Vec::new();
        }
        let reach = context.rtt(first) * 5 / 4 + ANSWER_TIME;
        let fits = |&peer: &NodeId| peer != first && context.is_up(peer) && context.rtt(peer) <= reach;
        let peers: BTreeSet<_> = neighbours.near().take(6).chain(self.claims.peers()).filter(fits).collect();
        peers.into_iter().choose_multiple(&mut context.rng, count)
    }

    fn send(&mut self, context: &mut Context, peer: NodeId, fetch: &Bytes) {
        context.send_frames([peer], fetch);
        context.counters.fetches_sent += 1;
        self.sources.retain(|source| *source != peer);
        self.sources.truncate(self.sources.inline_size() - 1);
        self.sources.insert(0, peer);
    }

    fn pause(&self) -> Duration {
        (Duration::from_millis(1) * self.turn.saturating_sub(2).min(100).pow(2)).min(LONGEST_RETRY)
    }
}
