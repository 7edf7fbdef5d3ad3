//! A publisher that makes its own openings and proofs, and a peer that makes up heads.

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::fork::Fork;
use evencast_proto::wire::{Frame, Head, Piece};
use evencast_proto::{Conduct, Output, Production, Record};
use evencast_types::{Now, Sequence};

use crate::net::{Net, id, key, ms};
use crate::withdrawals::{head, send_copy};

fn opening(net: &Net, previous: Place, first: Sequence) -> Batch {
    let header = Header { publisher: id(0), previous, first, count: 0, instant: net.clock(0).wall };
    Draft::default().sign::<Production>(header, &key(0), "test")
}

fn count(net: &Net, node: usize, is_counted: impl Fn(&Record) -> bool) -> usize {
    net.records(node).iter().filter(|record| is_counted(record)).count()
}

/// Node 0 passes over all that it has published. Every peer must refuse, and have the proof.
fn assert_orders_stand(net: &mut Net, orders: &[(Sequence, u128)]) {
    let last = orders.last().unwrap().0;
    assert!(net.core(0).confirmed() > last);
    let withdrawal = opening(net, Place::default(), last + 5);
    let offer = Frame::Offer { piece: Piece::cut(&withdrawal).next().unwrap() }.to_bytes();
    for node in 1..7 {
        send_copy(net, node, &withdrawal);
        net.send_frames(0, node, &offer);
    }
    net.run(ms(5000));
    for node in 1..7 {
        assert_eq!(count(net, node, |it| it.arrival_of(id(0), last + 5).is_some()), 0, "node {node}");
        assert_eq!(count(net, node, |it| matches!(it, Record::Fork { rewind_to: None, .. })), 1);
    }
    net.assert_everyone_has(0, orders);
}

#[test]
fn a_confirmed_order_stands_and_its_publisher_can_only_build_on_it() {
    let mut net = Net::new(7, 1).started();
    let mut orders = net.publish(0, 3, 10, ms(500));
    assert_orders_stand(&mut net, &orders);
    orders.extend(net.publish(0, 1, 10, ms(500)));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn it_stands_though_every_peer_has_restarted() {
    let mut net = Net::new(7, 3).started();
    let orders = net.publish(0, 2, 10, ms(500));
    for node in 1..7 {
        net.kill(node);
        net.start(node);
    }
    net.wait_until_open();
    assert_orders_stand(&mut net, &orders);
}

#[test]
fn it_stands_though_most_peers_had_it_second_hand() {
    let mut net = Net::new(7, 4).started();
    net.passes = Box::new(|from, to| from != 0 || to == 2);
    let orders = net.publish(0, 1, 10, ms(200));
    net.passes = Box::new(|_, _| true);
    net.run(ms(1500));
    assert_orders_stand(&mut net, &orders);
}

#[test]
fn it_stands_though_it_came_second_hand_and_the_peers_then_restart_in_turn() {
    let mut net = Net::new(7, 4).started();
    net.passes = Box::new(|from, to| from != 0 || to == 2);
    let orders = net.publish(0, 1, 10, ms(200));
    net.passes = Box::new(|_, _| true);
    net.run(ms(1500));
    for node in 1..7 {
        net.kill(node);
        net.start(node);
        net.run(ms(3000));
    }
    assert_orders_stand(&mut net, &orders);
}

#[test]
fn a_stray_spreads_no_farther_once_an_opening_has_passed_over_it() {
    let mut net = Net::new(10, 5).started();
    let before = net.publish(0, 1, 10, ms(500));
    net.passes =
        Box::new(|from, to| (from, to) == (0, 5) || ![from, to].iter().any(|it| [0, 5].contains(it)));
    let stray = net.publish(0, 1, 10, ms(200));
    net.passes = Box::new(|from, to| from != 5 && to != 5);
    net.kill(0);
    net.nodes[0].disk.clear();
    net.start(0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    net.passes = Box::new(|from, to| from != 0 && to != 0);
    let after = net.publish(0, 1, 10, ms(4000));
    for node in 1..10 {
        assert_eq!(net.handed_over(node, 0), [before[0], stray[0]][..1 + usize::from(node == 5)]);
        net.kill(node);
        net.start(node);
    }
    net.passes = Box::new(|_, _| true);
    net.run(ms(8000));
    assert!(net.core(0).confirmed() > after[0].0);
    assert!((0..10).all(|node| net.handed_over(node, 0).last() == after.last()));
}

#[test]
fn a_filled_hole_lets_held_openings_through_a_few_at_a_time() {
    let mut net = Net::new(4, 6).started();
    let (last, before) = (head(&mut net, 2), net.records(2).len());
    let first = opening(&net, last, last.end + 1);
    let mut previous = first.receipt().place();
    for _ in 0..3000 {
        let next = opening(&net, previous, previous.end + 1);
        previous = next.receipt().place();
        send_copy(&mut net, 2, &next);
        net.run(ms(1));
    }
    send_copy(&mut net, 2, &first);
    while net.records(2).len() == before {
        net.run(ms(1) / 20);
    }
    assert!(net.records(2).len() < 200);
    net.run(ms(20));
    assert_eq!(net.records(2).len(), before + 3001);
}

#[test]
fn proofs_of_abandonment_keep_to_a_rate_and_the_last_reaches_all() {
    let mut net = Net::new(7, 7).started();
    let passed = opening(&net, Place::default(), Sequence(1)).receipt();
    let proof =
        |net: &Net, first| Fork::between(passed, opening(net, Place::default(), first).receipt()).unwrap();
    for first in 10..210 {
        let fork = Box::new(proof(&net, Sequence(first)));
        net.send_frames(0, 1 + first as usize % 6, &Frame::Fork { fork }.to_bytes());
        net.run(ms(20));
    }
    net.run(ms(6000));
    let last = |node| net.records(node).last().cloned();
    for node in 1..7 {
        let proofs = count(&net, node, |it| matches!(it, Record::Fork { .. }));
        assert!((1..=9).contains(&proofs), "{proofs}");
        assert_eq!(last(node), last(1));
    }
}

/// Answers no fetch.
struct Hollow;

impl Conduct<Production> for Hollow {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let is_answer = |mut frames: &[u8]| {
            matches!(Frame::decode(&mut frames), Some(Frame::Fetched { .. } | Frame::Repair { .. }))
        };
        if !matches!(&output, Output::Frames { frames, .. } if is_answer(frames)) {
            out.push(output);
        }
    }
}

#[test]
fn a_feeder_that_makes_up_every_head_slows_no_repair() {
    const NODES: usize = 60;
    let mut net = Net::new(NODES, 8).started();
    let liar = (1..NODES).find(|&node| net.core(0).peer(id(node)).unwrap().feeder).unwrap();
    net.core(liar).set_conduct(Box::new(Hollow));
    net.passes = Box::new(|from, to| (from, to) != (1, 0));
    let heads = (1..NODES).map(|node| Head { publisher: id(node), end: Sequence(1 << 52) }).collect();
    let lie = Frame::Digest { heads }.to_bytes();
    let mut orders = Vec::new();
    for _ in 0..10 {
        net.send_frames(liar, 0, &lie);
        orders.extend(net.publish(1, 1, 10, ms(200)));
    }
    net.assert_everyone_has(1, &orders);
    assert!(net.lags(0).iter().all(|&lag| lag < ms(13)), "{:?}", net.lags(0));
    assert!(net.core(0).counters().fetches_sent < 400, "{}", net.core(0).counters().fetches_sent);
    assert!(net.core(0).health().caught_up);
}

fn openings_at(net: &Net, node: usize) -> usize {
    count(
        net,
        node,
        |it| matches!(it, Record::Batch { batch, .. } if (batch.header().publisher, batch.header().count) == (id(0), 0)),
    )
}

fn assert_fair_while_it_trades(net: &mut Net) {
    for _ in 0..10 {
        net.publish(0, 1, 10, ms(1000));
        assert_eq!(Vec::from_iter(net.core(0).reasons()), []);
    }
}

#[test]
fn a_node_that_has_its_opening_from_a_peer_before_its_block_signs_no_other() {
    let mut net = Net::new(7, 1).started();
    net.kill(0);
    net.start(0);
    while openings_at(&net, 1) < 2 && !net.core(0).has_opened() {
        net.tape_passes = Some(Box::new(|_, _| true));
        net.run(ms(25));
        net.tape_passes = Some(Box::new(|from, to| from != 0 && to != 0));
        net.run(ms(1000));
    }
    net.run(ms(4000));
    assert!(!net.core(0).has_opened());
    net.tape_passes = None;
    net.wait_until_open();
    assert_eq!(openings_at(&net, 1), 2);
    assert_fair_while_it_trades(&mut net);
}

#[test]
fn openings_have_no_timed_copies_for_members_to_miss() {
    let mut net = Net::new(7, 1).started();
    for _ in 0..4 {
        net.kill(0);
        net.start(0);
        net.wait_until_open();
    }
    assert_eq!(openings_at(&net, 1), 5);
    assert_fair_while_it_trades(&mut net);
}

#[test]
fn a_node_signs_no_opening_and_takes_no_order_while_it_does_not_know_the_time() {
    let mut net = Net::new(4, 1).started();
    net.core(0).set_knows_time(false);
    assert_eq!(net.submit(0, 1, b"quote"), Err(evencast_types::Refusal::CatchingUp));
    net.kill(0);
    net.start(0);
    net.core(0).set_knows_time(false);
    let openings = |net: &Net| count(net, 1, |it| matches!(it, Record::Batch { .. }));
    let before = openings(&net);
    net.run(ms(5000));
    assert_eq!(openings(&net), before);
    net.core(0).set_knows_time(true);
    net.wait_until_open();
    assert!(openings(&net) > before && net.submit(0, 1, b"quote").is_ok());
}
