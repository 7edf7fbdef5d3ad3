//! A subscriber's replay is told of a gap only on its peers' word, and never because this node hears nobody.

use std::ops::ControlFlow;
use std::time::Duration;

use evencast_proto::Store;
use evencast_proto::store::Hole;
use evencast_proto::wire::Frame;
use evencast_types::Sequence;

use crate::faults::{heal, split};
use crate::net::{Net, id, ms};
use crate::strays::Losing;

const NODES: usize = 7;
const READER: usize = 6;

/// Only `keeper` retains node 0's orders. Gives a hole for each order that the others have retired.
fn retire_all_but_at(keeper: Option<usize>) -> (Net, Vec<Hole>) {
    let mut net = Net::new(NODES, 1).started();
    net.publish(0, 22, 10, ms(100));
    net.run(ms(1000));
    let (mut holes, publisher) = (Vec::new(), id(0));
    let read = net.core(0).store().read(publisher, Sequence::ZERO, &mut |batch| {
        let (after, last) = (batch.header().previous.end, batch.receipt().place());
        holes.extend((batch.header().count > 0).then_some(Hole { publisher, after, last, is_damage: false }));
        ControlFlow::Continue(())
    });
    assert!(read.is_ok() && holes.len() == 22);
    holes.truncate(20);
    net.wrap_logs((0..NODES).filter(|&node| Some(node) != keeper), 2);
    (net, holes)
}

fn ask(net: &mut Net, hole: Hole) {
    net.core(READER).store_mut().asked = Some(hole);
}

/// How long the reader's node goes on asking, and whether it has then got the hole's batch.
fn outcome(net: &mut Net, hole: Hole) -> (Duration, bool) {
    let began = net.now;
    while net.core(READER).store().asked.is_some() {
        assert!(net.now - began < ms(200_000), "the replay waits for ever");
        net.run(ms(10));
    }
    let mut has_it = false;
    let _ = net.core(READER).store().read(id(0), hole.after, &mut |batch| {
        has_it = batch.receipt().place() == hole.last;
        ControlFlow::Break(())
    });
    (net.now - began, has_it)
}

fn withhold_batches(net: &mut Net, node: usize) {
    net.core(node).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Repair { .. }))));
}

/// 124.1.
#[test]
fn a_node_that_hears_nobody_or_only_a_few_tells_no_gap() {
    for side in [&[READER][..], &[4, 5, READER]] {
        let (mut net, holes) = retire_all_but_at(Some(2));
        split(&mut net, &[&Vec::from_iter((0..NODES).filter(|it| !side.contains(it))), side]);
        ask(&mut net, holes[19]);
        net.run(ms(20_000));
        heal(&mut net);
        assert!(outcome(&mut net, holes[19]).1, "{side:?}");
    }
}

#[test]
fn the_time_for_which_a_node_was_cut_off_does_not_count_against_a_holder() {
    let (mut net, holes) = retire_all_but_at(Some(2));
    split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
    ask(&mut net, holes[19]);
    net.run(ms(8000));
    net.passes = Box::new(|from, to| (from, to) != (2, READER));
    net.run(ms(2000));
    heal(&mut net);
    assert!(outcome(&mut net, holes[19]).1);
}

/// 128.1. The reader's node stays in touch with the other half.
#[test]
fn a_holder_that_returns_just_after_most_of_the_venue_is_waited_for() {
    for (keeper, comes, away_ms) in [(Some(2), true, 30_000), (Some(2), true, 2000), (None, false, 30_000)] {
        let (mut net, holes) = retire_all_but_at(keeper);
        (0..4).for_each(|node| net.kill(node));
        ask(&mut net, holes[19]);
        net.run(ms(away_ms));
        assert!(net.core(READER).store().asked.is_some());
        for node in [0, 1, 3] {
            net.start(node);
        }
        net.wrap_logs([0, 1, 3], 2);
        net.run(ms(2000));
        net.start(2);
        net.wrap_logs(keeper.is_none().then_some(2), 2);
        let (waited, has_come) = outcome(&mut net, holes[19]);
        assert!(has_come == comes && waited < ms(3000), "{keeper:?}, {away_ms}: {waited:?}");
    }
}

/// 100.1.
#[test]
fn a_publisher_that_says_it_holds_the_orders_is_waited_for_but_not_for_ever() {
    for (lost_for, comes) in [(ms(80_000), true), (ms(95_000), false)] {
        let (mut net, holes) = retire_all_but_at(Some(0));
        withhold_batches(&mut net, 0);
        ask(&mut net, holes[19]);
        net.run(lost_for);
        net.core(0).set_conduct(Box::new(Losing(|_| false)));
        assert_eq!(outcome(&mut net, holes[19]).1, comes);
    }
}

/// 124.2.
#[test]
fn a_replay_over_many_gaps_waits_once_for_a_peer_that_is_down_or_gives_nothing() {
    for (keeper, first_wait) in [(None, ms(3000)), (Some(2), ms(15_000))] {
        let (mut net, holes) = retire_all_but_at(keeper);
        withhold_batches(&mut net, 2);
        net.kill(3);
        let mut wait_for = |hole| {
            ask(&mut net, hole);
            outcome(&mut net, hole).0
        };
        let waits = Vec::from_iter(holes.iter().map(|&hole| wait_for(hole)));
        assert!((first_wait..first_wait + ms(2000)).contains(&waits[0]), "{waits:?}");
        assert!(waits[1..].iter().all(|&it| it < ms(1500)), "{waits:?}");
        assert!(wait_for(holes[0]) >= first_wait, "the next replay waits again");
    }
}

#[test]
fn a_holder_that_returns_during_a_replay_is_waited_for_again() {
    let (mut net, holes) = retire_all_but_at(Some(2));
    net.passes = Box::new(|from, to| (from, to) != (2, READER));
    ask(&mut net, holes[18]);
    assert!(!outcome(&mut net, holes[18]).1);
    heal(&mut net);
    withhold_batches(&mut net, 2);
    ask(&mut net, holes[19]);
    net.run(ms(5000));
    net.core(2).set_conduct(Box::new(Losing(|_| false)));
    assert!(outcome(&mut net, holes[19]).1);
}
