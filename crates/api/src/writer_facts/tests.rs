use evencast_client::Order;
use evencast_proto::batch::{Draft, Header, Place};
use evencast_proto::{Production, SecretKey};
use evencast_types::{
    Arrival, Committee, Conditions, Firms, OrderId, Sequence, TapeEnd, WireSwitch, WriterTag,
};

use super::*;
use crate::blocks::stand_in::{Tape, roster};
use crate::kept_file::KeptFile;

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
/// Stands for the firm of an order that is shown with none.
const UNKNOWN: u16 = u16::MAX;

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
        for second in seconds {
            self.facts.handle_tick(WallTime::from_nanos(second * SECOND), is_cut_off, Duration::ZERO);
        }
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

    /// The same node after a restart, once its tape begins at block `first`.
    fn restarted(self, first: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(KeptTimes::NAME);
        self.facts.keep(|it| it.write(&path).is_ok());
        let facts = WriterFacts::new(Arc::clone(&self.facts.roster));
        facts.take_up(KeptTimes::read(&path).unwrap());
        self.tape.first.set(first);
        facts.follow(&&self.tape);
        Self { facts, ..self }
    }

    /// An order of second `at`, when it is second `now`. None while it waits.
    fn order(&self, publisher: u16, [opened, at, arrived, now]: [u64; 4]) -> Option<Order> {
        let batch = batch(publisher, MARKED, opened, at * SECOND);
        let [arrived, now] = [arrived, now].map(|it| WallTime::from_nanos(it * SECOND));
        (!self.facts.must_wait(Subject::of(&batch, arrived), now)).then(|| shown(&self.facts, &batch))
    }

    /// Of such an order that came in time. None while it waits.
    fn firm(&self, publisher: u16, [opened, at, now]: [u64; 3]) -> Option<u16> {
        let order = self.order(publisher, [opened, at, at, now])?;
        Some(order.firm.map_or(UNKNOWN, |it| it.0))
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
    for (roster_number, blocks) in [0, 1].into_iter().flat_map(|it| (90..115).map(move |blocks| (it, blocks)))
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

/// 190.2.
#[test]
fn no_order_waits_for_a_tape_that_has_stopped_or_for_a_date_far_ahead_and_none_gets_a_guess() {
    for wire in [4, 5] {
        let node = Node::on_wire(wire, 1, 50);
        node.tick(0..=130, false);
        assert_eq!([120, 129, 130].map(|now| node.firm(2, [110, 120, now])), [None, None, Some(UNKNOWN)]);
        assert_eq!([1, 3].map(|it| node.firm(it, [10, 120, 130])), [Some(1), Some(3)]);
        // A cursor files it under the first of these, which the writer's other copies name too.
        let others = |opened| node.order(2, [opened, 120, 120, 130]).unwrap().other_firms;
        assert_eq!([110, 10].map(others), [[1, 2].map(NodeId), [2, 1].map(NodeId)]);
        node.grow(51);
        assert_eq!([120, 140].map(|at| node.firm(2, [110, at, 131])), [None, Some(UNKNOWN)]);
    }
}

/// 190.2.
#[test]
fn an_order_waits_without_limit_for_a_roster_that_the_tape_names() {
    let node = Node::with_notice(0, 150);
    node.tick(151..=200, false);
    assert_eq!([150, 200].map(|now| node.firm(2, [10, 120, now])), [None, None]);
    node.take_roster(1);
    node.grow(150);
    assert_eq!(node.firm(2, [10, 120, 200]), Some(1));
}

/// 190.2. The tape has gone on beyond a partition, where node 2 has joined a firm.
#[test]
fn an_order_that_the_node_had_missed_waits_for_a_missed_roster_however_long_the_tape_has_stood() {
    for (wire, is_cut_off) in [(4, true), (4, false), (5, false)] {
        let node = Node::on_wire(wire, 0, 50);
        node.tick(0..=60, false);
        assert_eq!(node.firm(3, [10, 55, 60]), None);
        node.tick(61..=130, is_cut_off);
        let arrived = if is_cut_off { 120 } else { 130 };
        assert_eq!(node.order(2, [10, 120, arrived, 130]), None);
        node.tick(131..=134, false);
        assert!(node.order(3, [10, 120, arrived, 134]).is_some());
    }
}

/// 190.3. The node heard a third of the members throughout a partition. That has just ended, and the roster is yet to come.
#[test]
fn a_live_order_from_beyond_a_partition_has_no_firm_of_a_roster_that_has_ended() {
    let node = Node::with_notice(0, 50);
    for second in 51..130 {
        node.facts.handle_tick(
            WallTime::from_nanos(second * SECOND),
            false,
            Duration::from_secs(second - 50),
        );
    }
    node.tick(130..=130, false);
    assert_eq!(node.firm(2, [10, 130, 130]), None);
    node.take_roster(1);
    node.grow(130);
    assert_eq!(node.firm(2, [10, 130, 130]), Some(1));
}

fn firms_around_the_change(node: &Node) -> [Option<u16>; 4] {
    [50, 103, 104, 200].map(|at| node.firm(2, [10, at, 300]))
}

/// 190.1.
#[test]
fn a_node_remembers_when_a_firm_changed_after_a_restart_though_the_tape_has_retired_those_blocks() {
    let node = Node::with_notice(1, 300).restarted(250).restarted(290);
    assert_eq!(firms_around_the_change(&node), [2, 2, 1, 1].map(Some));
}

/// 190.1.
#[test]
fn a_node_that_never_had_the_blocks_around_a_change_gives_no_firm_to_the_orders_that_depend_on_them() {
    let node = Node::with_notice(1, 0);
    node.tape.first.set(250);
    node.grow(300);
    assert_eq!(firms_around_the_change(&node), [Some(UNKNOWN); 4]);
    assert_eq!([(1, 50), (2, 260)].map(|(id, at)| node.firm(id, [10, at, 300])), [Some(1), Some(1)]);
}

#[test]
fn a_node_forgets_a_change_in_blocks_that_the_signers_have_given_up() {
    let mut node = Node::with_notice(1, 300).restarted(0);
    let roster = Roster::clone(&node.facts.roster.load()).with_history(2, Vec::new());
    let restart = Some(TapeEnd { next: 90, parent: [0; 32] });
    let committees = vec![Committee { from: 2, clerks: Vec::new(), restart, continues: None }];
    node.facts.roster.store(Arc::new(roster.with_committees(committees)));
    node.tape = Tape::default();
    for (block, end) in (0..).zip((1..=90).chain(250..=300)) {
        node.tape.push(WallTime::from_nanos(end * SECOND), if block < 90 { 0 } else { 2 }, &[]);
    }
    node.facts.follow(&&node.tape);
    assert_eq!([200, 252, 253].map(|at| node.firm(2, [10, at, 300])), [2, 2, 1].map(Some));
}

#[test]
fn the_first_form_of_the_file_is_read_and_is_not_written_at_each_tick() {
    let node = Node::with_notice(1, 0);
    node.facts.take_up(serde_json::from_str(include_str!("firms.json")).unwrap());
    assert_eq!(firms_around_the_change(&node), [2, 2, 1, 1].map(Some));
    let mut writes = 0;
    for blocks in 300..400 {
        node.grow(blocks);
        node.facts.keep(|_| {
            writes += 1;
            true
        });
    }
    assert_eq!(writes, 4);
}
