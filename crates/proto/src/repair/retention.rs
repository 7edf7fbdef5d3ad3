//! Giving up a hole that is past the venue's retention. Colluders must not be able to talk a node into a
//! gap, so it takes most of a random draw. Even then, the publisher and its witnesses are asked, and any of them that
//! holds some of the hole is tried first.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::confirm::jury::witnesses_of;
use crate::context::{Context, quorum};
use crate::jumps::JUMPS_KEPT;
use crate::repair::missed::Reports;
use crate::wire::{Closing, Fetch, Fetched, Frame, Jump, Question};

const POLL_SIZE: usize = 12;
const POLL_AFTER_REFUSALS: u32 = 8;
const POLL_LIFE: Duration = Duration::from_secs(1);
const MOST_CALLS_OF_A_DRAW: u32 = 16;
/// Those that are silent are asked so many times, each after longer than the farthest round trip.
const CALLS: u8 = 4;
const CALL_PATIENCE: Duration = Duration::from_millis(400);
/// A peer that says it holds the hole may be false. It is passed over once it has been asked for it so often, in
/// so long, and given none. The publisher is only once it falls silent or its piece is useless, since it can hold up only
/// its own chain.
const HOLDER_TRIES: u8 = 3;
const HOLDER_PATIENCE: Duration = Duration::from_secs(5);
const EXCUSED_FOR: Duration = Duration::from_secs(10);

struct Poll {
    after: Sequence,
    /// The print of the members from whom it was drawn.
    members: u32,
    /// Each with its last answer. A peer whose disk is slow tells of its retention only in a later one.
    drawn: Vec<(NodeId, Option<Fetched>)>,
    /// The jumps past `after` that each has named.
    jumps: BTreeMap<NodeId, Vec<Jump>>,
    /// Those that have said that they never ran with the publisher.
    strangers: Vec<NodeId>,
    /// Where retention begins at the publisher, if it no longer has the hole either.
    publishers_floor: Option<Sequence>,
    /// How often this hole has been asked about, and when that is due again.
    calls: u32,
    until: Instant,
}

impl Poll {
    fn needed(&self) -> usize {
        quorum(self.drawn.len()).max(1)
    }

    /// A node that was away may not know all who hold the hole, so an answer counts only if it is on the same members.
    /// Nor does it count without its jumps, whose loss would pass for a vote against them.
    fn answers(&self) -> impl Iterator<Item = Fetched> {
        self.answers_by_peer().map(|(_, answer)| answer)
    }

    fn answers_by_peer(&self) -> impl Iterator<Item = (NodeId, Fetched)> {
        let whole = |&(peer, answer): &(NodeId, Option<Fetched>)| {
            Some((peer, answer.filter(|it| !it.has_jumps || self.jumps.contains_key(&peer))?))
        };
        self.drawn.iter().filter_map(whole).filter(|(_, it)| it.roster.members == self.members)
    }

    fn votes_for(&self, end: Sequence) -> usize {
        self.answers().filter(|answer| answer.floor >= end).count()
    }

    fn ending_by(&self, end: Sequence) -> usize {
        self.answers().filter(|answer| answer.head <= end).count()
    }

    /// Those that have not got past `hole` either, and joined after its publisher and after a peer that has retired `hole`.
    /// They would wait for each other for as long as the publisher is down.
    fn newcomers(&self, publisher: NodeId, hole: &Range<Sequence>) -> impl Iterator<Item = NodeId> {
        let answers = || self.answers_by_peer();
        let elder = answers().filter(|(_, it)| it.floor >= hole.end).map(|(peer, _)| peer).min();
        let is_later = move |peer| elder.is_some_and(|elder| peer > elder.max(publisher));
        answers().filter(move |&(peer, it)| it.head < hole.end && is_later(peer)).map(|(peer, _)| peer)
    }

    /// Each draw is given twice as long as the last, since its votes may only be slow to come.
    fn is_spent(&self) -> bool {
        (self.calls + 1).is_power_of_two() || (self.calls + 1).is_multiple_of(MOST_CALLS_OF_A_DRAW)
    }
}

struct Holder {
    peer: NodeId,
    /// What it keeps past this node's head.
    kept: Range<Sequence>,
    /// When it first said so, or the hole last shrank. If it is the publisher, when it last said so.
    since: Instant,
    tries: u8,
}

/// The search for anyone who still holds what follows `after`.
#[derive(Default)]
struct Search {
    after: Sequence,
    /// The least end that the hole has had. A walk fills it from there.
    until: Sequence,
    /// The print of the roster by which it calls, and since when this node has been in touch with the venue.
    footing: (u32, Instant),
    unanswered: Vec<NodeId>,
    calls: u8,
    due: Instant,
    holders: Vec<Holder>,
    reports: Reports,
}

impl Search {
    fn handle_fetched(
        &mut self,
        now: Instant,
        peer: NodeId,
        fetched @ Fetched { publisher, after, floor, head, .. }: Fetched,
        is_useless: bool,
    ) {
        if after != self.after {
            return;
        }
        self.reports.handle_fetched(peer, fetched);
        if self.unanswered.extract_if(.., |other| *other == peer).count() > 0 {
            self.holders.push(Holder { peer, kept: floor..head, since: now, tries: 0 });
        }
        for holder in self.holders.iter_mut().filter(|holder| holder.peer == peer) {
            holder.kept = floor.max(after)..head;
            holder.since = if peer == publisher && !is_useless { now } else { holder.since };
        }
        self.holders.retain(|holder| !holder.kept.is_empty());
    }
}

/// Those that a search has waited for in vain. Retention moves on, so the next hole must not wait for them again.
#[derive(Default)]
struct Excused {
    silent: Vec<NodeId>,
    failed: Vec<NodeId>,
    /// A search that begins after this waits for them again.
    until: Instant,
}

#[derive(Default)]
pub(super) struct Retention {
    /// Since the head last moved, a source has given batches that no witness stood behind.
    pub is_unprovable: bool,
    /// Sources that have shown that they hold only a piece under an ended key, which is of no use.
    useless: Vec<NodeId>,
    /// This node once ran with the publisher.
    pub was_there: bool,
    /// This node has never had the chain whole, and has not stopped fetching it since it had nothing, or since its start.
    pub is_new: bool,
    /// The last source no longer keeps what follows the head.
    pub is_met: bool,
    /// Sources in a row that did not fill the hole.
    refusals: u32,
    poll: Option<Poll>,
    search: Search,
    excused: Excused,
}

impl Retention {
    pub fn start_afresh(&mut self) {
        let Self { was_there, is_new, .. } = *self;
        *self = Self { excused: std::mem::take(&mut self.excused), was_there, is_new, ..Self::default() };
    }

    pub fn record(&mut self, has_helped: bool, answer: Option<Fetched>) {
        self.is_met = answer.is_some_and(|answer| answer.is_trimmed());
        self.is_unprovable &= !has_helped;
        self.useless.retain(|_| !has_helped);
        self.refusals = if has_helped { 0 } else { self.refusals + 1 };
    }

    /// No witness stands behind what `source` gave, or it lacks the batch that a walk needs. Silence shows neither.
    pub fn find_useless(&mut self, source: NodeId) {
        if !self.useless.contains(&source) {
            self.useless.push(source);
        }
    }

    /// Polls the venue about `fetch`, if there is cause to and no poll is under way.
    pub fn doubt(&mut self, now: Instant, context: &mut Context, fetch: Fetch) {
        let members = context.roster_print.members;
        let last = self.poll.as_ref().filter(|poll| poll.after == fetch.after);
        let is_asked = last.is_some_and(|poll| now <= poll.until);
        if is_asked || !context.roster_print.is_sure || !(self.is_met || self.refusals >= POLL_AFTER_REFUSALS)
        {
            return;
        }
        let calls = last.map_or(0, |poll| poll.calls) + 1;
        let (drawn, jumps, strangers, publishers_floor) =
            match last.filter(|it| it.members == members && !it.is_spent()) {
                Some(poll) => {
                    (poll.drawn.clone(), poll.jumps.clone(), poll.strangers.clone(), poll.publishers_floor)
                }
                None => (
                    context.sample(POLL_SIZE).into_iter().map(|peer| (peer, None)).collect(),
                    BTreeMap::new(),
                    Vec::new(),
                    None,
                ),
            };
        let peers = || drawn.iter().map(|&(peer, _)| peer);
        // A node that has just started reaches too few, and a poll that must fail would hold up the next.
        if peers().filter(|&peer| context.is_up(peer)).count() < quorum(drawn.len()) {
            self.poll.iter_mut().for_each(|poll| poll.calls = 1);
            return;
        }
        let publisher = Some(fetch.publisher).filter(|&id| peers().all(|peer| peer != id));
        let question = Frame::Fetch { fetch: Fetch { limit_bytes: 0, gap_us: 0, ..fetch } };
        context.send_to_all(peers().chain(publisher), &question);
        let has_met = self.is_met || last.is_some_and(|poll| poll.answers().any(|it| it.is_trimmed()));
        if has_met && publishers_floor.is_none() && (calls > 1 || !context.is_up(fetch.publisher)) {
            // It asks for no batch, but the answer says whether its sender ever ran with the publisher.
            let question =
                Question { publisher: fetch.publisher, after: Sequence::MAX, until: Sequence::ZERO, keys: 0 };
            context
                .send_to_all(peers().filter(|peer| !strangers.contains(peer)), &Frame::Inquire { question });
        }
        self.poll = Some(Poll {
            after: fetch.after,
            members,
            drawn,
            jumps,
            strangers,
            publishers_floor,
            calls,
            until: now + POLL_LIFE,
        });
    }

    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) {
        self.search.handle_fetched(now, from, fetched, self.useless.contains(&from));
        self.excused.silent.retain(|&peer| peer != from);
        let Some(poll) = self.poll.as_mut().filter(|poll| poll.after == fetched.after) else { return };
        if let Some((_, answer)) = poll.drawn.iter_mut().find(|(peer, _)| *peer == from) {
            // An answer that tells of no retention may only not have read it.
            let told = answer.filter(|_| !fetched.is_trimmed()).unwrap_or(fetched);
            *answer = Some(Fetched { head: fetched.head, roster: fetched.roster, ..told });
        }
        if from == fetched.publisher && fetched.is_trimmed() {
            poll.publishers_floor = Some(fetched.floor);
        }
    }

    pub fn handle_closing(&mut self, from: NodeId, closing: Closing) {
        if let Some(poll) = &mut self.poll
            && closing.is_new
            && poll.drawn.iter().any(|&(peer, _)| peer == from)
            && !poll.strangers.contains(&from)
        {
            poll.strangers.push(from);
        }
    }

    pub fn handle_jumps(&mut self, from: NodeId, after: Sequence, mut jumps: Vec<Jump>) {
        jumps.truncate(JUMPS_KEPT);
        jumps.retain(|jump| after < jump.to && jump.from < jump.to);
        jumps.sort_unstable_by_key(|jump| jump.to);
        jumps.dedup_by_key(|jump| jump.to);
        if self.search.after == after {
            self.search.reports.handle_jumps(from, &jumps);
        }
        if let Some(poll) = self
            .poll
            .as_mut()
            .filter(|it| it.after == after && it.drawn.iter().any(|&(peer, _)| peer == from))
        {
            poll.jumps.insert(from, jumps);
        }
    }

    /// The jumps past this node's head that most of the poll name, in order. Peers that are stuck too name none, so where
    /// the vote needed them, those that the search agreed on count as well.
    pub fn missed_jumps(&self) -> Vec<Jump> {
        let Some(poll) = &self.poll else { return Vec::new() };
        let drawn = poll.drawn.len();
        let mut named: Vec<_> = poll.jumps.values().flatten().copied().collect();
        named.sort_unstable_by_key(|jump| (jump.to, jump.from));
        let voted = named.chunk_by(|a, b| a == b).filter(|votes| 2 * votes.len() > drawn);
        let mut missed: Vec<_> = voted.map(|votes| votes[0]).collect();
        if poll.votes_for(self.search.until) < poll.needed() {
            missed.extend(self.search.reports.agreed());
            missed.sort_by_key(|jump| jump.to);
            missed.dedup_by_key(|jump| jump.to);
        }
        missed
    }

    /// Whether most peers have nothing past `head` either. What too few witnesses hold to prove it, two thirds of them
    /// lack, but only if this node is counted among them.
    pub fn do_most_lack(&self, head: Sequence) -> bool {
        let itself = usize::from(self.is_unprovable);
        self.poll
            .as_ref()
            .is_some_and(|poll| poll.after == head && poll.ending_by(head) + itself >= poll.needed())
    }

    /// Where the chain ends at `peer`, if most have lost what follows `head` and it has not.
    pub fn holders_end(&self, peer: NodeId, head: Sequence) -> Option<Sequence> {
        let holder = self.search.holders.iter().find(|holder| holder.peer == peer);
        holder.filter(|_| self.search.after == head).map(|holder| holder.kept.end)
    }

    /// A peer that holds some of `hole`, and is due another try.
    pub fn next_holder(&mut self, hole: Range<Sequence>) -> Option<NodeId> {
        let search = Some(&mut self.search).filter(|search| search.after == hole.start)?;
        let holders = search.holders.iter_mut().filter(|it| it.kept.start < hole.end);
        let holder =
            holders.filter(|it| !self.excused.failed.contains(&it.peer)).min_by_key(|it| it.tries)?;
        holder.tries = holder.tries.saturating_add(1);
        Some(holder.peer)
    }

    /// Whether all of `hole` is gone from the venue. It asks for what it needs to know that.
    pub fn is_gone(
        &mut self,
        now: Instant,
        context: &mut Context,
        publisher: NodeId,
        hole: Range<Sequence>,
        present_since: Instant,
    ) -> bool {
        if !self.is_voted_gone(context, publisher, &hole) {
            return false;
        }
        let Self { search, excused, poll, .. } = self;
        let (terms, is_begun) = (context.roster_print.terms, search.calls > 0);
        let footing = (terms, present_since);
        if (search.after, search.footing) != (hole.start, footing) || !is_begun {
            if now >= excused.until || is_begun && search.footing != footing {
                *excused = Excused::default();
            }
            let mut unanswered = witnesses_of(&context.roster, publisher);
            unanswered.push(publisher);
            // One that has no session yet is waited for like any that is silent, since its hello may only be lost.
            unanswered.retain(|&peer| peer != context.me && context.roster.member(peer).is_some());
            let reports = Reports::of(&unanswered);
            *search = Search {
                after: hole.start,
                until: hole.end,
                footing,
                unanswered,
                reports,
                ..Search::default()
            };
        }
        if hole.end < search.until {
            search.until = hole.end;
            search.holders.iter_mut().for_each(|holder| (holder.since, holder.tries) = (now, 0));
        }
        // Nobody's silence counts while this node may be calling old addresses.
        if poll
            .iter()
            .any(|poll| poll.answers().filter(|it| it.roster.terms == terms).count() < poll.needed())
        {
            search.calls = search.calls.min(1);
            excused.silent.clear();
        }
        if now >= search.due && search.calls < CALLS {
            let fetch = Fetch { publisher, after: hole.start, until: hole.end, limit_bytes: 0, gap_us: 0 };
            context.send_to_all(search.unanswered.iter().copied(), &Frame::Fetch { fetch });
            (search.calls, search.due) = (search.calls + 1, now + CALL_PATIENCE);
        } else if now >= search.due {
            (excused.silent, excused.until) = (search.unanswered.clone(), now + EXCUSED_FOR);
        }
        let holders = || search.holders.iter().filter(|it| it.kept.start < hole.end);
        for &Holder { peer, since, tries, .. } in holders() {
            let is_false = tries >= HOLDER_TRIES && now >= since + HOLDER_PATIENCE;
            if is_false && !excused.failed.contains(&peer) {
                excused.failed.push(peer);
                excused.until = now + EXCUSED_FOR;
            }
        }
        holders().all(|holder| excused.failed.contains(&holder.peer))
            && search.unanswered.iter().all(|peer| excused.silent.contains(peer))
    }

    /// Call it when a hole has just been found gone. Whether the same answers show that of a later one, up to `end`.
    pub fn is_gone_too(&self, end: Sequence) -> bool {
        let is_voted = |poll: &Poll| poll.votes_for(end) >= poll.needed();
        // A holder that has failed to give one hole may yet give another.
        self.poll.as_ref().is_some_and(is_voted) && self.search.holders.iter().all(|it| it.kept.start >= end)
    }

    /// Whether most peers say that all of `hole` is gone. Its end matters as much as its start: what lies
    /// between the peers' retention and a live copy can still be fetched.
    fn is_voted_gone(&self, context: &Context, publisher: NodeId, hole: &Range<Sequence>) -> bool {
        let is_current =
            |poll: &&Poll| (poll.after, poll.members) == (hole.start, context.roster_print.members);
        self.poll.as_ref().filter(is_current).is_some_and(|poll| {
            let votes = poll.votes_for(hole.end);
            // Peers that are stuck at the same hole count too, once the publisher cannot fill it either.
            let cannot_be_asked = publisher == context.me || context.roster.member(publisher).is_none();
            let is_hopeless =
                poll.publishers_floor.map_or(cannot_be_asked && votes > 0, |floor| floor >= hole.end);
            // So do those that are farther into it, if what they have beyond this node cannot be proven.
            let stuck = poll.ending_by(if self.is_unprovable { hole.end - 1 } else { hole.start });
            // Members that ran with the publisher wait for it, since it may hold accepted orders that only they missed.
            let counts = |peer: &NodeId| is_hopeless || !self.was_there && poll.strangers.contains(peer);
            let newcomers =
                poll.newcomers(publisher, hole).filter(|peer| self.is_new && counts(peer)).count();
            // Holders of a useless piece are left to the search, unless they outnumber the votes.
            let is_useless = |(peer, it): &(NodeId, Fetched)| {
                it.floor < hole.end && hole.end <= it.head && self.useless.contains(peer)
            };
            let unproven = poll.answers_by_peer().filter(is_useless).count().min(votes);
            // Nobody waits for those that joined since, who cannot have confirmed anything.
            let strangers = poll.newcomers(publisher, hole).filter(|it| poll.strangers.contains(it)).count();
            votes + unproven + if is_hopeless { stuck.max(newcomers) } else { newcomers } >= poll.needed()
                || votes >= quorum(poll.drawn.len() - strangers).max(2)
        })
    }
}
