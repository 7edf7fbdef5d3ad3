//! Finding who still holds a hole that the usual sources do not fill.
//!
//! Only a hole that is final is ever given up, since its publisher keeps any other. One holder is enough to fill it, and
//! no number of peers that lack it counts against that one. So colluders cannot talk a node into a gap.

use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::admission::assessors::assessors_of;
use crate::context::{Context, quorum};
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::{Fetch, Fetched, Frame};

/// So many peers are asked about a hole that is not final. Anyone can claim one, so it must cost little.
const DRAWN: usize = 12;
const DRAW_LIFE: Duration = Duration::from_secs(8);
/// Those that are silent are asked so many times, each after longer than the farthest round trip.
const CALLS: u8 = 4;
const CALL_PATIENCE: Duration = Duration::from_millis(400);
const LATER_CALLS_EVERY: Duration = Duration::from_secs(1);
/// A peer that says it holds the hole may be false. It is passed over once it has been asked for it so often, in
/// so long, and given none. The publisher is only once it falls silent, since it can hold up only its own chain.
const HOLDER_TRIES: u8 = 3;
const HOLDER_PATIENCE: Duration = Duration::from_secs(5);
/// How long a silent publisher is waited for. It is the likeliest to hold its own orders, and may only be restarting.
const PUBLISHER_PATIENCE: Duration = crate::ID_MEMORY;
/// A node that starts must have a dead publisher's later orders soon, or the next disk may be replaced while it lacks them. So
/// unless a subscriber awaits the hole, a publisher that it has never met gets only the time of a restart, from when this
/// node came into touch, and none before the chain has begun.
const UNMET_PUBLISHER_PATIENCE: Duration = Duration::from_secs(15);
const EXCUSED_FOR: Duration = Duration::from_secs(10);

struct Asked {
    peer: NodeId,
    /// What it keeps past the hole's start. None while it is silent, or holds another roster.
    kept: Option<Range<Sequence>>,
    /// A batch that its answers have left out, and how often. Once, that may have been a late answer to another fetch.
    lacks: (Sequence, u8),
    /// When it first answered, or the hole last shrank. If it is the publisher, when it last answered.
    since: Instant,
    tries: u8,
}

impl Asked {
    fn new(now: Instant, peer: NodeId) -> Self {
        Self { peer, kept: None, lacks: Default::default(), since: now, tries: 0 }
    }

    /// Whether it may hold what a hole with this end needs.
    fn holds(&self, end: Sequence) -> Option<bool> {
        self.kept.as_ref().map(|kept| {
            kept.start < kept.end.min(end) && !(self.lacks.0 == end && self.lacks.1 >= HOLDER_TRIES)
        })
    }
}

/// If any of these changes, the answers so far say nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Question {
    after: Sequence,
    is_final: bool,
    /// The print of this node's roster. On an old one it may not know every holder, or their addresses.
    terms: u32,
    present_since: Instant,
}

struct Poll {
    question: Question,
    /// The least end that the hole has had. A walk fills it from there.
    until: Sequence,
    asked: Vec<Asked>,
    /// So many answers are enough, and so are those of most of these clerks, once they have been called in.
    needed: usize,
    clerks: Option<(Vec<NodeId>, usize)>,
    began: Instant,
    calls: u8,
    due: Instant,
}

/// Those that have been waited for in vain. Retention moves on, so the next hole must not wait for them again.
#[derive(Default)]
struct Excused {
    silent: Vec<NodeId>,
    failed: Vec<NodeId>,
    /// A poll that begins after this waits for them again.
    until: Instant,
}

#[derive(Default)]
pub(super) struct Search {
    /// The last source no longer keeps what it was asked for.
    pub has_met_retention: bool,
    /// Sources in a row that did not fill the hole.
    refusals: u32,
    /// The last source that helped. It is taken for a holder even if its answers to a poll are lost.
    giver: Option<NodeId>,
    poll: Option<Poll>,
    /// Since when only the publisher's silence has kept a hole open.
    awaited_since: Option<Instant>,
    excused: Excused,
}

impl Search {
    const AFTER_REFUSALS: u32 = 8;

    pub fn start_afresh(&mut self) {
        let Self { excused, giver, awaited_since, .. } = std::mem::take(self);
        *self = Self { excused, giver, awaited_since, ..Self::default() };
    }

    pub fn record(&mut self, source: NodeId, has_helped: bool, answer: Option<Fetched>) {
        self.giver = has_helped.then_some(source).or(self.giver);
        self.has_met_retention = answer.is_some_and(|answer| answer.is_trimmed());
        self.refusals = if has_helped { 0 } else { self.refusals + 1 };
    }

    /// Asks peers what they hold of `hole`, if there is cause to.
    pub fn ask(
        &mut self,
        now: Instant,
        context: &mut Context,
        publisher: NodeId,
        (hole, is_final): (Range<Sequence>, bool),
        present_since: Instant,
    ) {
        let question =
            Question { after: hole.start, is_final, terms: context.roster_print.terms, present_since };
        let stale =
            self.poll.take_if(|it| it.question != question || !is_final && now >= it.began + DRAW_LIFE);
        if stale.is_some_and(|it| Question { after: hole.start, is_final, ..it.question } != question) {
            self.excused = Excused::default();
        }
        if self.poll.is_none() && (self.has_met_retention || self.refusals >= Self::AFTER_REFUSALS) {
            if now >= self.excused.until {
                self.excused = Excused::default();
            }
            self.poll = Some(Poll::new(now, context, publisher, question, self.giver));
        }
        let Some(poll) = &mut self.poll else { return };
        if hole.end < poll.until {
            poll.until = hole.end;
            poll.asked.iter_mut().for_each(|it| (it.since, it.tries) = (now, 0));
        }
        if now >= poll.due {
            let has_most = poll.are_most(|it| it.kept.is_some());
            if !has_most && now >= poll.began + CALL_PATIENCE * CALLS.into() {
                poll.call_in_clerks(now, context);
            }
            let unsure = poll.asked.iter().filter(|it| it.holds(hole.end) != Some(false));
            let fetch = Fetch { publisher, after: hole.start, until: hole.end, limit_bytes: 0, gap_us: 0 };
            context.send_to_all(unsure.map(|it| it.peer), &Frame::Fetch { fetch });
            // Nobody's silence counts until most have answered, since the fault may be here.
            poll.calls = if has_most { poll.calls.saturating_add(1) } else { 1 };
            poll.due = now + if poll.calls <= CALLS { CALL_PATIENCE } else { LATER_CALLS_EVERY };
            if poll.calls > CALLS {
                self.excused.silent =
                    poll.asked.iter().filter(|it| it.kept.is_none()).map(|it| it.peer).collect();
                self.excused.until = now + EXCUSED_FOR;
            }
        }
        for holder in poll.asked.iter().filter(|it| it.holds(hole.end) == Some(true)) {
            let is_false = holder.tries >= HOLDER_TRIES && now >= holder.since + HOLDER_PATIENCE;
            if is_false && !self.excused.failed.contains(&holder.peer) {
                self.excused.failed.push(holder.peer);
                self.excused.until = now + EXCUSED_FOR;
            }
        }
    }

    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) {
        let Fetched { publisher, after, floor, head, roster, .. } = fetched;
        let is_asked = |it: &&mut Poll| (it.question.after, it.question.terms) == (after, roster.terms);
        let mut all = self.poll.iter_mut().filter(is_asked).flat_map(|poll| &mut poll.asked);
        let Some(asked) = all.find(|it| it.peer == from) else { return };
        self.excused.silent.retain(|&peer| peer != from);
        if from == publisher {
            self.excused.failed.retain(|&peer| peer != from);
            self.awaited_since = None;
        }
        if asked.kept.is_none() || from == publisher {
            asked.since = now;
        }
        // An answer that tells of no retention may only not have read it.
        asked.kept = Some(asked.kept.as_ref().map_or(after, |it| it.start).max(floor)..head);
    }

    /// `source` lacks the batch with this `end`, which a walk needs.
    pub fn handle_lack(&mut self, source: NodeId, end: Sequence) {
        let all = self.poll.iter_mut().flat_map(|poll| &mut poll.asked);
        all.filter(|it| it.peer == source).for_each(|it| {
            it.lacks = (end, if it.lacks.0 == end { it.lacks.1.saturating_add(1) } else { 1 })
        });
    }

    /// Whether most peers have nothing past `head` either.
    pub fn do_most_lack(&self, head: Sequence) -> bool {
        let ends_by = |it: &Asked| it.kept.as_ref().is_some_and(|kept| kept.end <= head);
        self.poll.as_ref().is_some_and(|it| it.question.after == head && it.are_most(ends_by))
    }

    /// A peer that holds some of `hole`, and is due another try.
    pub fn next_holder(&mut self, hole: Range<Sequence>) -> Option<NodeId> {
        let poll = self.poll.as_mut().filter(|it| it.question.after == hole.start)?;
        let holders = poll.asked.iter_mut().filter(|it| it.holds(hole.end) == Some(true));
        let holder =
            holders.filter(|it| !self.excused.failed.contains(&it.peer)).min_by_key(|it| it.tries)?;
        holder.tries = holder.tries.saturating_add(1);
        Some(holder.peer)
    }

    /// Whether nobody within reach will give anything that ends by `end`, of a hole that is final.
    pub fn is_gone(&self, end: Sequence) -> bool {
        let Some(poll) = self.poll.as_ref().filter(|it| it.question.is_final) else { return false };
        let is_done = |it: &Asked| match it.holds(end) {
            Some(true) => self.excused.failed.contains(&it.peer),
            Some(false) => true,
            None => self.excused.silent.contains(&it.peer),
        };
        // Those that have not come so far are no sign that it has been retired, and there may be any number of them.
        let has_passed = |it: &Asked| it.kept.as_ref().is_some_and(|kept| kept.end >= end);
        let (lacking, holding) =
            (|it: &Asked| it.holds(end) == Some(false), |it: &Asked| it.holds(end) != Some(false));
        poll.asked.iter().all(is_done)
            && poll.are_most(lacking)
            && (poll.count(|it| lacking(it) && has_passed(it)) > 0 || poll.count(holding) == 0)
    }

    /// Whether a hole that [is gone](Self::is_gone) waits for its publisher.
    pub fn awaits_publisher<L: Store>(
        &mut self,
        now: Instant,
        context: &Context,
        streams: &Streams<L>,
        (publisher, end): (NodeId, Sequence),
    ) -> bool {
        let has_met = context.peers.get(publisher.index()).is_some_and(|it| it.rtt().is_some());
        let is_owed = has_met || streams.store.is_awaited(publisher, end);
        let is_patient = |it: &&Poll| {
            let Question { after, present_since, .. } = it.question;
            is_owed || after > Sequence::ZERO && now < present_since + UNMET_PUBLISHER_PATIENCE
        };
        let mut asked = self.poll.iter().filter(is_patient).flat_map(|it| &it.asked);
        let is_silent = asked.any(|it| it.peer == publisher && it.holds(end) != Some(false));
        self.awaited_since = self.awaited_since.or(Some(now)).filter(|_| is_silent);
        let present_since = self.poll.as_ref().map_or(now, |it| it.question.present_since);
        self.awaited_since.is_some_and(|since| now < since.max(present_since) + PUBLISHER_PATIENCE)
    }

    /// As [`Self::is_gone`], for a later hole. A holder that has failed to give one hole may yet give another.
    pub fn is_gone_too(&self, end: Sequence) -> bool {
        self.is_gone(end) && self.poll.iter().all(|poll| poll.count(|it| it.holds(end) == Some(true)) == 0)
    }
}

impl Poll {
    fn new(
        now: Instant,
        context: &mut Context,
        publisher: NodeId,
        question: Question,
        giver: Option<NodeId>,
    ) -> Self {
        let mut peers =
            if question.is_final { assessors_of(&context.roster, publisher) } else { context.sample(DRAWN) };
        peers.extend((!peers.contains(&publisher)).then_some(publisher));
        // One that has no session yet is waited for like any that is silent, since its hello may only be lost.
        peers.retain(|&peer| peer != context.me && context.roster.member(peer).is_some());
        let needed = quorum(peers.len());
        let asked = peers.into_iter().map(|peer| Asked {
            kept: (Some(peer) == giver).then_some(question.after..Sequence::MAX),
            ..Asked::new(now, peer)
        });
        let asked = asked.collect();
        Self { question, until: Sequence::MAX, asked, needed, clerks: None, began: now, calls: 0, due: now }
    }

    /// Those that were asked may not be running, and need not be.
    fn call_in_clerks(&mut self, now: Instant, context: &Context) {
        for &clerk in &self.clerks.insert(context.most_clerks()).0 {
            if self.asked.iter().all(|it| it.peer != clerk) {
                self.asked.push(Asked::new(now, clerk));
            }
        }
    }

    fn are_most(&self, counts: impl Fn(&Asked) -> bool) -> bool {
        let are_most_clerks = |(clerks, needed): &(Vec<NodeId>, usize)| {
            self.count(|it| clerks.contains(&it.peer) && counts(it)) >= *needed && self.count(&counts) > 0
        };
        self.count(&counts) >= self.needed || self.clerks.as_ref().is_some_and(are_most_clerks)
    }

    fn count(&self, counts: impl Fn(&Asked) -> bool) -> usize {
        self.asked.iter().filter(|it| counts(it)).count()
    }
}
