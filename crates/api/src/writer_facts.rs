//! What a subscriber is told with a writer's order, so that it knows the order's other copies: the publisher's firm at
//! the time. See `journal/copies-of-an-order.md`.

use std::mem::discriminant;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arc_swap::ArcSwap;
use evencast_client::{Event, writers_mark};
use evencast_proto::batch::Batch;
use evencast_types::{Act, Firms, NodeId, Roster, WallTime};
use rustc_hash::FxHashMap;

use crate::blocks::Blocks;
use crate::roster_times::{Bounds, Lack, RosterTimes};
use crate::shared::lock;

const MOST_CACHED: usize = 1 << 16;
/// A node's tape is not this far behind its orders in ordinary running.
const FAR_BEHIND: Duration = Duration::from_secs(3);
/// A node hears of a roster sooner than this, so an order that it reads later may be from a time when it heard nothing.
const LIVE_FOR: Duration = Duration::from_secs(1);
/// No order waits for what has come no nearer in this time, so a node whose tape has stopped still shows orders.
const PATIENCE: Duration = Duration::from_secs(10);
/// Only a wrong clock dates an order further ahead, and no tape would reach it soon.
const FARTHEST_AHEAD: Duration = Duration::from_secs(5);
/// A process that has had no tick for so long has been paused.
const LONGEST_TICK: Duration = Duration::from_millis(1500);

/// A publisher, and the first and last of some rosters.
type Span = (NodeId, u32, u32);

/// What the firms of one batch's orders depend on.
#[derive(Clone, Copy)]
pub struct Subject {
    publisher: NodeId,
    instant: WallTime,
    /// The last block in which one of its writers says that it opened.
    opened: Option<u64>,
}

impl Subject {
    pub fn of(batch: &Batch) -> Self {
        let opened = batch.orders().filter_map(|it| opened_in(it.conditions.writer?.act)).max();
        Self { publisher: batch.header().publisher, instant: batch.header().instant, opened }
    }
}

pub struct WriterFacts {
    roster: Arc<ArcSwap<Roster>>,
    times: ArcSwap<RosterTimes>,
    /// The last lack of each kind that an order has waited for, and since when.
    lacks: Mutex<Vec<(Lack, WallTime)>>,
    /// The first and last tick of the present spell in which the node has run, and has not been cut off.
    contact: Mutex<(WallTime, WallTime)>,
    aliases: Mutex<FxHashMap<Span, Vec<NodeId>>>,
}

impl WriterFacts {
    pub fn new(roster: Arc<ArcSwap<Roster>>) -> Self {
        let (times, lacks, contact, aliases) = Default::default();
        Self { roster, times, lacks, contact, aliases }
    }

    pub fn handle_tick(&self, now: WallTime, is_cut_off: bool) {
        let (first, last) = &mut *lock(&self.contact);
        if is_cut_off || now < *last || *last + LONGEST_TICK < now {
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
        if subject.instant > now + FARTHEST_AHEAD {
            return false;
        }
        let mut lacks = lock(&self.lacks);
        let since = lacks.iter().find(|it| it.0 == lack).map_or(now, |it| it.1.min(now));
        lacks.retain(|it| discriminant(&it.0) != discriminant(&lack));
        lacks.push((lack, since));
        now < since + PATIENCE
    }

    fn lack(&self, Subject { publisher, instant, opened }: Subject, now: WallTime) -> Option<Lack> {
        let (roster, times) = (self.roster.load(), self.times.load());
        // However old its writer is, the publisher may have joined that writer's firm while this node heard nothing.
        let is_old = instant + LIVE_FOR < now;
        if is_old.then_some(u64::MAX).or(opened).is_some_and(|it| times.in_block(it) > roster.number()) {
            return Some(Lack::Roster(roster.number()));
        }
        if Firms::need_notice(roster.wire()) {
            let noticed = times.noticed_by(instant, u32::MAX);
            if *noticed.rosters.start() > roster.number() {
                return Some(Lack::Roster(roster.number()));
            }
            // Where the tape does not reach the notice, the peers have had as long to pass the roster on.
            if let Some(Lack::LaterBlocks(_)) = noticed.lack {
                let (first, last) = *lock(&self.contact);
                if last + LONGEST_TICK < now || now < first + Firms::NOTICE {
                    return Some(Lack::Contact(first));
                }
            }
        }
        // A node that was away may not know yet that it has missed a roster.
        let is_behind = |time| {
            times.is_open() && times.last().is_none_or(|it| it.end <= instant && it.end + FAR_BEHIND < time)
        };
        if is_old && is_behind(now) || is_behind(instant) && opened.is_some_and(|it| it >= times.unread()) {
            return Some(Lack::LaterBlocks(times.unread()));
        }
        let (Bounds { mut rosters, lack }, firms) = (times.at(instant, &roster), roster.firms());
        let first = firms.of(publisher, *rosters.start());
        lack.filter(|_| {
            firms.change_between(*rosters.start(), *rosters.end())
                && rosters.any(|it| firms.of(publisher, it) != first)
        })
    }

    /// Whether one writer, which opened in that block, may have written through both nodes.
    pub fn have_shared_a_firm(&self, [one, other]: [NodeId; 2], since: u64) -> bool {
        let roster = self.roster.load();
        let first = self.times.load().firms_in_block(since, &roster);
        (first..=roster.number()).any(|it| roster.firms().of(one, it) == roster.firms().of(other, it))
    }

    /// Fills in a writer's order, once it need not wait.
    pub fn complete(&self, mut event: Event) -> Event {
        let Event::Order(order) = &mut event else { return event };
        let Some(tag) = order.conditions.writer else { return event };
        let (roster, times) = (self.roster.load(), self.times.load());
        let Bounds { rosters, lack } = times.at(order.instant, &roster);
        // A doubt that remains must not yield a roster from before the writer opened, which no other copy would name.
        let has_read_opening = opened_in(tag.act).is_some_and(|it| it < times.unread());
        let is_past_tape = matches!(lack, Some(Lack::LaterBlocks(_)));
        let then = if is_past_tape && has_read_opening { *rosters.start() } else { *rosters.end() };
        let firm = *order.firm.insert(roster.firms().of(order.publisher, then));
        if let Act::Write { number, .. } = tag.act {
            let first = times.firms_in_block(number, &roster).min(then);
            // Only a mark tells two writers apart whose firms have since become one.
            let last = if writers_mark(order.id).is_some() { roster.number() } else { then };
            if roster.firms().change_between(first, last) {
                let mut aliases = lock(&self.aliases);
                if aliases.len() >= MOST_CACHED {
                    aliases.clear();
                }
                let find = || roster.firms().aliases(order.publisher, first, last);
                let all = aliases.entry((order.publisher, first, last)).or_insert_with(find);
                order.other_firms.extend(all.iter().filter(|&&it| it != firm));
            }
        }
        event
    }
}

fn opened_in(act: Act) -> Option<u64> {
    if let Act::Write { number, .. } = act { Some(number) } else { None }
}

#[cfg(test)]
mod tests {
    use evencast_client::Order;
    use evencast_proto::batch::{Draft, Header, Place};
    use evencast_proto::{Production, SecretKey};
    use evencast_types::{Arrival, Conditions, Firms, OrderId, Sequence, WireSwitch, WriterTag};

    use super::*;
    use crate::blocks::stand_in::{Tape, roster};

    const MARKED: u128 = 7 << 40 | 0x13_ec1d_7412;

    fn batch(publisher: u16, id: u128, number: u64, at: u64) -> Batch {
        let (mut draft, act) = (Draft::default(), Act::Write { number, turn: 1 });
        let writer = Some(WriterTag { name: "m".parse().unwrap(), act });
        draft.push_with(OrderId(id), b"buy", &Conditions { expires: None, writer });
        let (publisher, previous, instant) = (NodeId(publisher), Place::default(), WallTime::from_nanos(at));
        let header = Header { publisher, previous, first: Sequence::ZERO, count: 0, instant };
        draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test")
    }

    fn shown(facts: &WriterFacts, batch: &Batch) -> Order {
        let order = crate::feed::orders(batch, WallTime::ZERO, Arrival::Replayed).next().unwrap();
        let Event::Order(order) = facts.complete(Event::Order(order)) else { unreachable!() };
        order
    }

    #[test]
    fn an_order_has_the_firm_of_its_time_and_names_the_others_that_its_writer_may_have_gone_by() {
        // Nodes 1 and 2 become a firm at block 100, and node 3 takes node 2's place at block 200.
        let (mut firms, tape) = (Firms::default(), Tape::default());
        firms.name(1, &[NodeId(1), NodeId(2)]);
        firms.name(2, &[NodeId(1), NodeId(3)]);
        (0..300).for_each(|block| tape.push(WallTime::from_nanos(block + 1), block as u32 / 100, &[]));
        let roster = roster().with_firms(firms).with_history(2, Vec::new());
        let facts = WriterFacts::new(Arc::new(ArcSwap::from_pointee(roster)));
        for first in [250, 0, 290] {
            tape.first.set(first);
            facts.follow(&&tape);
        }
        for (id, opened, at, firm, others) in [
            (1, 50, 99, 2, &[][..]),
            (MARKED, 50, 99, 2, &[1]),
            (1, 100, 100, 1, &[]),
            (1, 150, 200, 2, &[1]),
            (MARKED, 200, 250, 2, &[]),
        ] {
            let order = shown(&facts, &batch(2, id, opened, at));
            assert_eq!(order.firm, Some(NodeId(firm)), "{at}");
            assert_eq!(Vec::from_iter(order.other_firms.iter().map(|it| it.0)), others, "{at}");
        }
    }

    /// Block `n` covers second `n`. Nodes 1 and 2 become a firm in block 100, by roster 1.
    struct Node {
        facts: WriterFacts,
        tape: Tape,
        wire: WireSwitch,
    }

    const SECOND: u64 = 1_000_000_000;

    impl Node {
        fn new(roster_number: u32, blocks: u64) -> Self {
            Self::on_wire(4, roster_number, blocks)
        }

        /// The firm takes effect at second 104. The node has been in touch with the venue until its tape's end.
        fn with_notice(roster_number: u32, blocks: u64) -> Self {
            let node = Self::on_wire(5, roster_number, blocks);
            node.tick(0..=blocks, false);
            node
        }

        fn tick(&self, seconds: std::ops::RangeInclusive<u64>, is_cut_off: bool) {
            seconds.for_each(|it| self.facts.handle_tick(WallTime::from_nanos(it * SECOND), is_cut_off));
        }

        fn on_wire(wire: u8, roster_number: u32, blocks: u64) -> Self {
            let facts = WriterFacts::new(Arc::new(ArcSwap::from_pointee(roster())));
            let node = Self { facts, tape: Tape::default(), wire: WireSwitch::new(wire, 0).unwrap() };
            node.take_roster(roster_number);
            node.grow(blocks);
            node
        }

        fn take_roster(&self, number: u32) {
            let mut firms = Firms::default();
            (1..=number).for_each(|it| firms.name(it, &[NodeId(1), NodeId(2)]));
            (1..=number).filter(|_| Firms::need_notice(self.wire)).for_each(|it| firms.give_notice(it));
            let roster = roster().with_firms(firms).with_history(number, Vec::new()).with_wire(self.wire);
            self.facts.roster.store(Arc::new(roster));
        }

        fn grow(&self, blocks: u64) {
            for block in (&self.tape).end()..blocks {
                self.tape.push(WallTime::from_nanos((block + 1) * SECOND), u32::from(block >= 100), &[]);
            }
            self.facts.follow(&&self.tape);
        }

        /// Of an order in second `at`, when it is second `now`. None while it waits.
        fn firm(&self, publisher: u16, [opened, at, now]: [u64; 3]) -> Option<u16> {
            let batch = batch(publisher, MARKED, opened, at * SECOND);
            let waits = self.facts.must_wait(Subject::of(&batch), WallTime::from_nanos(now * SECOND));
            shown(&self.facts, &batch).firm.map(|it| it.0).filter(|_| !waits)
        }
    }

    #[test]
    fn a_node_that_is_catching_up_gives_a_firm_only_once_it_has_the_change_and_its_roster() {
        for roster_number in [0, 1] {
            let node = Node::new(roster_number, 0);
            for blocks in [0, 50, 100] {
                node.grow(blocks);
                assert_eq!(node.firm(2, [110, 120, 120]), None);
            }
            node.grow(111);
            assert_eq!(node.firm(2, [110, 120, 120]), (roster_number == 1).then_some(1));
            node.take_roster(1);
            assert_eq!([[110, 120, 120], [10, 99, 120]].map(|it| node.firm(2, it)), [Some(1), Some(2)]);
        }
    }

    /// 130.1. The writer opened before the node went away, and node 2 has joined its firm since.
    #[test]
    fn a_node_that_was_away_gives_an_older_writers_order_no_firm_by_a_roster_that_has_ended() {
        let node = Node::new(0, 95);
        assert_eq!([94, 101].map(|at| node.firm(2, [10, at, 104])), [Some(2), None]);
        node.grow(104);
        assert_eq!(node.firm(2, [10, 101, 104]), None);
        node.take_roster(1);
        assert_eq!(node.firm(2, [10, 101, 104]), Some(1));
    }

    /// 130.3. Whatever a node that has just come back has of the tape and the roster, it waits or is right.
    #[test]
    fn nor_does_a_node_that_is_yet_to_hear_of_a_roster_that_has_just_come_into_force() {
        for (roster_number, blocks) in
            [0, 1].into_iter().flat_map(|it| (90..115).map(move |blocks| (it, blocks)))
        {
            for at in 95..115 {
                let firm = Node::with_notice(roster_number, blocks).firm(2, [10, at, at.max(blocks)]);
                let (on_tape, what) = (if at < 104 { 2 } else { 1 }, (roster_number, blocks, at));
                assert!(firm.is_none_or(|it| it == on_tape), "{what:?}");
                // No live order waits at a node that keeps up.
                let keeps_up = (blocks..blocks + 3).contains(&at) && (roster_number == 1 || at < 104);
                assert!(firm.is_some() || !keeps_up, "{what:?}");
            }
        }
    }

    #[test]
    fn a_stalled_tape_holds_live_orders_only_at_a_node_that_has_been_out_of_touch() {
        let node = Node::with_notice(1, 150);
        node.tick(151..=210, false);
        assert_eq!(node.firm(2, [110, 210, 210]), Some(1));
        for second in 211..=230 {
            node.tick(second..=second, true);
            assert_eq!(node.firm(2, [110, second, second]), None);
        }
        let in_touch = |second| {
            node.tick(second..=second, false);
            node.firm(2, [110, second, second])
        };
        assert_eq!([231, 232, 233].map(in_touch), [None, None, Some(1)]);
    }

    #[test]
    fn a_writer_that_opened_during_a_notice_may_have_gone_by_the_former_firm() {
        let node = Node::with_notice(1, 300);
        let others = |opened| shown(&node.facts, &batch(2, MARKED, opened, 200 * SECOND)).other_firms;
        assert_eq!([99, 103, 104].map(others), [vec![NodeId(2)], vec![NodeId(2)], vec![]]);
        let is_changing =
            |(id, second)| node.facts.is_changing(NodeId(id), WallTime::from_nanos(second * SECOND));
        assert_eq!([(1, 103), (2, 103), (2, 104)].map(is_changing), [false, true, false]);
    }

    #[test]
    fn a_live_order_waits_only_if_its_own_firm_is_about_to_change() {
        // The writer may have opened in a block that is still on its way here.
        assert_eq!(Node::new(0, 50).firm(2, [50, 51, 51]), Some(2));
        assert_eq!(Node::new(1, 150).firm(2, [150, 151, 151]), Some(1));
        // The clerks have been down for a minute.
        assert_eq!(Node::new(1, 150).firm(2, [110, 210, 210]), Some(1));
        // The node lacks a roster, and the writer is older than that.
        assert_eq!(Node::new(0, 150).firm(3, [10, 151, 151]), Some(3));
        let node = Node::new(1, 99);
        assert_eq!([1, 2, 3].map(|it| node.firm(it, [10, 100, 100])), [Some(1), None, Some(3)]);
        node.grow(101);
        assert_eq!(node.firm(2, [10, 100, 101]), Some(1));
    }

    #[test]
    fn a_change_that_the_node_has_leapt_over_is_placed_when_its_block_comes() {
        let node = Node::new(1, 0);
        node.tape.awaited.set(Some(100));
        node.grow(201);
        let firms = || [99, 100, 102].map(|at| node.firm(2, [10, at, 300]));
        assert_eq!(firms(), [Some(2), None, Some(1)]);
        node.tape.awaited.set(None);
        node.grow(201);
        assert_eq!(firms(), [Some(2), Some(1), Some(1)]);
    }

    #[test]
    fn no_order_waits_for_a_tape_that_has_stopped_or_for_a_date_far_ahead() {
        let node = Node::new(1, 50);
        assert_eq!([120, 129, 130].map(|now| node.firm(2, [110, 120, now])), [None, None, Some(1)]);
        assert_eq!(node.firm(2, [10, 120, 130]), Some(2));
        node.grow(51);
        assert_eq!([120, 140].map(|at| node.firm(2, [110, at, 131])), [None, Some(1)]);
    }
}
