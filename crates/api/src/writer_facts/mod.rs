//! What a subscriber is told with a writer's order, so that it knows the order's other copies: the publisher's firm at
//! the time, or no firm if the node cannot know it. See `journal/copies-of-an-order.md` and `journal/no-guessed-firms.md`.

use std::mem::discriminant;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arc_swap::ArcSwap;
use evencast_client::{Event, writers_mark};
use evencast_proto::batch::Batch;
use evencast_types::{Act, Firms, NodeId, Roster, WallTime};
use rustc_hash::FxHashMap;

use crate::blocks::Blocks;
use crate::roster_times::{Bounds, KeptTimes, Lack, RosterTimes};
use crate::shared::lock;

const MOST_CACHED: usize = 1 << 16;
/// A node's tape is not this far behind its orders in ordinary running.
const FAR_BEHIND: Duration = Duration::from_secs(3);
/// A node hears of a roster sooner than this, so an order that it reads later may be from a time when it heard nothing.
const LIVE_FOR: Duration = Duration::from_secs(1);
/// No order waits for blocks that have come no nearer in this time, so a node whose tape has stopped still shows orders.
const PATIENCE: Duration = Duration::from_secs(10);
/// Only a wrong clock dates an order further ahead, and no tape would reach it soon.
const FARTHEST_AHEAD: Duration = Duration::from_secs(5);
/// A process that has had no tick for so long has been paused.
const LONGEST_TICK: Duration = Duration::from_millis(1500);
/// After a longer silence of the clerks, a whole notice may pass unheard before the next tick.
const LONGEST_SILENCE: Duration = Firms::NOTICE.saturating_sub(crate::server::TICK);

/// A publisher, and the first and last of some rosters.
type Span = (NodeId, u32, u32);

/// What the firms of one batch's orders depend on.
#[derive(Clone, Copy)]
pub struct Subject {
    publisher: NodeId,
    instant: WallTime,
    arrived: WallTime,
    /// The last block in which one of its writers says that it opened.
    opened: Option<u64>,
}

impl Subject {
    pub fn of(batch: &Batch, arrived: WallTime) -> Self {
        let opened = batch.orders().filter_map(|it| opened_in(it.conditions.writer?.act)).max();
        Self { publisher: batch.header().publisher, instant: batch.header().instant, arrived, opened }
    }
}

pub struct WriterFacts {
    roster: Arc<ArcSwap<Roster>>,
    times: ArcSwap<RosterTimes>,
    /// As they were last sent to the disk.
    kept: Mutex<KeptTimes>,
    /// The last lack of each kind that an order has waited for, and since when.
    lacks: Mutex<Vec<(Lack, WallTime)>>,
    /// The first and last tick of the present spell in which the node has run, and has heard the members and the clerks.
    contact: Mutex<(WallTime, WallTime)>,
    aliases: Mutex<FxHashMap<Span, Vec<NodeId>>>,
}

impl WriterFacts {
    pub fn new(roster: Arc<ArcSwap<Roster>>) -> Self {
        let (times, kept, lacks, contact, aliases) = Default::default();
        Self { roster, times, kept, lacks, contact, aliases }
    }

    /// Goes on from what an earlier run has kept.
    pub fn take_up(&self, kept: KeptTimes) {
        self.times.store(Arc::new(RosterTimes::from_kept(kept, &self.roster.load())));
    }

    /// Gives `write` the times if they are due for the disk. It returns whether it has taken them.
    pub fn keep(&self, write: impl FnOnce(KeptTimes) -> bool) {
        let mut kept = lock(&self.kept);
        if let Some(times) = self.times.load().to_keep(&kept, &self.roster.load())
            && write(times.clone())
        {
            *kept = times;
        }
    }

    pub fn handle_tick(&self, now: WallTime, is_cut_off: bool, clerks_silence: Duration) {
        let (first, last) = &mut *lock(&self.contact);
        if is_cut_off || clerks_silence > LONGEST_SILENCE || now < *last || *last + LONGEST_TICK < now {
            *first = now;
        }
        *last = now;
    }

    /// Whether the roster gives the node a firm that may be yet to take effect.
    pub fn is_changing(&self, node: NodeId, now: WallTime) -> bool {
        let roster = self.roster.load();
        let (first, firms) = (*self.times.load().at(now, &roster).rosters.start(), roster.firms());
        Firms::need_notice(roster.wire())
            && (first..roster.number()).any(|it| firms.of(node, it) != firms.of(node, roster.number()))
    }

    /// Call it at each tick, and at each block while [`Self::expects_change`].
    pub fn follow(&self, tape: &impl Blocks) {
        let mut times = RosterTimes::clone(&self.times.load());
        times.follow(tape, &self.roster.load());
        self.times.store(Arc::new(times));
    }

    /// Whether the tape is yet to be read, or the node's roster names a firm that the tape has yet to come to.
    pub fn expects_change(&self) -> bool {
        let (roster, times) = (self.roster.load(), self.times.load());
        !times.is_open() || roster.firms().change_between(times.in_block(u64::MAX), roster.number())
    }

    /// Whether the batch must wait, because its firm is in doubt and the node is getting what will settle that.
    pub fn must_wait(&self, subject: Subject, now: WallTime) -> bool {
        let Some(lack) = self.lack(subject, now) else { return false };
        // Without the roster, the node cannot even name the firms under which the order may have another copy.
        if matches!(lack, Lack::Roster | Lack::Contact) {
            return true;
        }
        if subject.instant > now + FARTHEST_AHEAD {
            return false;
        }
        let mut lacks = lock(&self.lacks);
        let since = lacks.iter().find(|it| it.0 == lack).map_or(now, |it| it.1.min(now));
        lacks.retain(|it| discriminant(&it.0) != discriminant(&lack));
        lacks.push((lack, since));
        // An order that the node had missed can come before a roster that it has missed too.
        let has_just_come = subject.instant + LIVE_FOR < subject.arrived
            && (now - Firms::NOTICE..now + LIVE_FOR).contains(&subject.arrived);
        let may_lack_roster = || has_just_come || !self.is_in_touch(now);
        now < since + PATIENCE || matches!(lack, Lack::LaterBlocks(_)) && may_lack_roster()
    }

    /// Whether the node has been in touch with the venue for long enough to have heard of every roster.
    fn is_in_touch(&self, now: WallTime) -> bool {
        let (first, last) = *lock(&self.contact);
        now <= last + LONGEST_TICK && first + Firms::NOTICE <= now
    }

    fn lack(&self, Subject { publisher, instant, opened, .. }: Subject, now: WallTime) -> Option<Lack> {
        let (roster, times) = (self.roster.load(), self.times.load());
        // However old its writer is, the publisher may have joined that writer's firm while this node heard nothing.
        let is_old = instant + LIVE_FOR < now;
        if is_old.then_some(u64::MAX).or(opened).is_some_and(|it| times.in_block(it) > roster.number()) {
            return Some(Lack::Roster);
        }
        if Firms::need_notice(roster.wire()) {
            let noticed = times.noticed_by(instant, u32::MAX);
            if *noticed.rosters.start() > roster.number() {
                return Some(Lack::Roster);
            }
            // Where the tape does not reach the notice, the peers have had as long to pass the roster on.
            if matches!(noticed.lack, Some(Lack::LaterBlocks(_))) && !self.is_in_touch(now) {
                return Some(Lack::Contact);
            }
        }
        // A node that was away may not know yet that it has missed a roster.
        let is_behind = |time| {
            times.is_open() && times.last().is_none_or(|it| it.end <= instant && it.end + FAR_BEHIND < time)
        };
        if is_old && is_behind(now) || is_behind(instant) && opened.is_some_and(|it| it >= times.unread()) {
            return Some(Lack::LaterBlocks(times.unread()));
        }
        let Bounds { rosters, lack } = times.at(instant, &roster);
        lack.filter(|_| is_in_doubt(roster.firms(), publisher, rosters))
    }

    /// Whether one writer, which opened in that block, may have written through both nodes.
    pub fn have_shared_a_firm(&self, [one, other]: [NodeId; 2], since: u64) -> bool {
        let roster = self.roster.load();
        let first = self.times.load().firms_in_block(since, &roster);
        (first..=roster.number()).any(|it| roster.firms().of(one, it) == roster.firms().of(other, it))
    }

    /// Fills in a writer's order, once it need not wait. If its firm is still in doubt it gets none, and `other_firms`
    /// has all that it may be.
    pub fn complete(&self, mut event: Event) -> Event {
        let Event::Order(order) = &mut event else { return event };
        let Some(tag) = order.conditions.writer else { return event };
        let (roster, times) = (self.roster.load(), self.times.load());
        let (Bounds { rosters, lack }, opened) = (times.at(order.instant, &roster), opened_in(tag.act));
        // A cursor files the writer under this firm. One from before the writer opened would be named by no other copy.
        let has_read_opening = opened.is_some_and(|it| it < times.unread());
        let is_past_tape = matches!(lack, Some(Lack::LaterBlocks(_)));
        let then = if is_past_tape && has_read_opening { *rosters.start() } else { *rosters.end() };
        let firm = roster.firms().of(order.publisher, then);
        let (mut first, mut last) = (then, then);
        if is_in_doubt(roster.firms(), order.publisher, rosters.clone()) {
            order.other_firms.push(firm);
            (first, last) = rosters.into_inner();
        } else {
            order.firm = Some(firm);
        }
        if let Some(number) = opened {
            first = times.firms_in_block(number, &roster).min(first);
            // Only a mark tells two writers apart whose firms have since become one.
            last = if writers_mark(order.id).is_some() { roster.number() } else { last };
        }
        if roster.firms().change_between(first, last) {
            let mut aliases = lock(&self.aliases);
            if aliases.len() >= MOST_CACHED {
                aliases.clear();
            }
            let find = || roster.firms().aliases(order.publisher, first, last);
            let all = aliases.entry((order.publisher, first, last)).or_insert_with(find);
            order.other_firms.extend(all.iter().filter(|&&it| it != firm));
        }
        event
    }
}

/// Whether those rosters give the publisher more than one firm.
fn is_in_doubt(firms: &Firms, publisher: NodeId, mut rosters: RangeInclusive<u32>) -> bool {
    let first = firms.of(publisher, *rosters.start());
    firms.change_between(*rosters.start(), *rosters.end())
        && rosters.any(|it| firms.of(publisher, it) != first)
}

fn opened_in(act: Act) -> Option<u64> {
    if let Act::Write { number, .. } = act { Some(number) } else { None }
}

#[cfg(test)]
mod tests;
