//! Unconfirmed orders that few nodes hold when their publisher loses its disk.

use evencast_proto::batch::Place;
use evencast_proto::wire::{Frame, Stance};
use evencast_proto::{Conduct, Output, Production, Record, Store};
use evencast_types::{Now, Rules, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, id, member, ms, roster};
use crate::withdrawals::{batch, send_copy};

#[test]
fn a_first_order_that_is_lost_with_its_disk_is_settled_though_no_other_follows() {
    let mut net = Net::new(5, 1).started();
    split(&mut net, &[&[0, 1], &[2, 3, 4]]);
    let (stray, _) = net.publish(0, 1, 10, ms(300))[0];
    split(&mut net, &[&[0, 2, 3, 4]]);
    replace_disk(&mut net, 0);
    net.run(ms(4000));
    heal(&mut net);
    net.run(ms(5000));
    let passes_over = |record: &Record| matches!(record, Record::Batch { batch, .. } if batch.header().publisher == id(0) && batch.header().passes_over(stray + 1));
    assert!((0..5).all(|node| net.records(node).iter().any(passes_over)));
}

/// Nodes 1 to `holders` hold a stray, and are away while node 0 confirms the order that is returned.
pub fn confirm_past_a_stray(nodes: usize, holders: usize) -> (Net, (Sequence, u128)) {
    let mut net = Net::new(nodes, 2).started();
    net.publish(0, 1, 10, ms(500));
    let (near, far): (Vec<_>, Vec<_>) = (0..nodes).partition(|&node| node <= holders);
    split(&mut net, &[&near, &far]);
    net.publish(0, 1, 10, ms(400));
    split(&mut net, &[&[&[0], &far[..]].concat()]);
    replace_disk(&mut net, 0);
    net.run(ms(4000));
    let order = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order.0);
    (net, order)
}

pub fn assert_all_follow(mut net: Net, order: (Sequence, u128), running: usize) {
    heal(&mut net);
    net.run(ms(5000));
    assert!((0..running).all(|node| net.handed_over(node, 0).last() == Some(&order)));
    let (next, _) = net.publish(0, 1, 10, ms(2000))[0];
    assert!(net.core(0).confirmed() > next);
}

#[test]
fn the_holder_of_a_stray_follows_though_a_witness_has_stopped_and_the_others_have_restarted() {
    let (mut net, order) = confirm_past_a_stray(5, 1);
    (2..5).for_each(|node| net.kill(node));
    (2..4).for_each(|node| net.start(node));
    assert_all_follow(net, order, 4);
}

#[test]
fn the_holders_of_a_stray_follow_though_witnesses_that_consented_have_left() {
    let (mut net, order) = confirm_past_a_stray(10, 3);
    (8..10).for_each(|node| net.kill(node));
    net.set_roster(roster((0..8).map(member).collect(), Rules::default()));
    assert_all_follow(net, order, 8);
}

#[test]
fn the_proof_is_logged_while_an_opening_is_still_contested() {
    let (mut net, order) = confirm_past_a_stray(7, 1);
    // Node 1 hears the publisher, but none of the other witnesses.
    net.passes = Box::new(|from, to| from.min(to) != 1);
    net.run(ms(5000));
    assert!(net.records(1).iter().any(|record| matches!(record, Record::Fork { .. })));
    assert!(!net.handed_over(1, 0).contains(&order));
    heal(&mut net);
    net.run(ms(5000));
    assert!(net.handed_over(1, 0).contains(&order));
}

/// What it sends is lost, if that begins with such a frame.
pub struct Losing(pub fn(&Frame<'_>) -> bool);

impl Conduct<Production> for Losing {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let is_lost = |mut frames: &[u8]| Frame::decode(&mut frames).is_some_and(|frame| self.0(&frame));
        if !matches!(&output, Output::Frames { frames, .. } if is_lost(frames)) {
            out.push(output);
        }
    }
}

#[test]
fn consent_that_comes_while_a_nodes_own_opening_waits_does_not_break_its_chain() {
    let mut net = Net::new(5, 3).started();
    let mut orders = net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[1, 2, 3, 4]]);
    orders.extend(net.publish(0, 1, 10, ms(300)));
    let first_disk = net.core(0).store().records.clone();
    // It runs on a spare disk, whose opening reaches node 1 alone.
    open_for(&mut net, &[0, 1, 2, 3, 4], 1);
    let end = net.core(1).store().last(id(0)).unwrap().header().end();
    (1..5).for_each(|node| {
        net.core(node).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Stance { .. }))))
    });
    net.kill(0);
    net.nodes[0].disk = first_disk;
    net.passes = Box::new(|from, to| from == 0 || to == 0);
    net.start(0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    let consent =
        Frame::Stance { stance: Stance { publisher: id(0), end, objects: false, is_settled: false } };
    for node in 1..5 {
        let mut out = [0; evencast_proto::MAX_DATAGRAM_BYTES];
        let (_, length) = net.core(node).seal(id(0), &consent.to_bytes(), &mut out).unwrap();
        net.inject(0, out[..length].to_vec());
    }
    for node in 1..5 {
        net.kill(node);
        net.start(node);
    }
    heal(&mut net);
    net.run(ms(5000));
    orders.extend(net.publish(0, 1, 10, ms(5000)));
    assert!(net.core(0).confirmed() > orders[2].0);
    assert!(
        net.records(0).iter().all(|record| record.arrival_of(id(0), end).is_none()),
        "it took the spare's opening"
    );
    net.assert_everyone_has(0, &orders);
}

/// Node 0 starts on an empty disk among `heard`, and its opening reaches `reached` alone.
fn open_for(net: &mut Net, heard: &[usize], reached: usize) {
    split(net, &[heard]);
    replace_disk(net, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    split(net, &[&[0, reached]]);
    net.run(ms(300));
}

#[test]
fn an_opening_whose_predecessor_is_lost_for_good_does_not_keep_the_true_chain_out() {
    let mut net = Net::new(10, 4);
    net.places_us.fill(0);
    let mut net = net.started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(300));
    open_for(&mut net, &[0, 2, 4, 5, 6, 7, 8, 9], 2);
    // The third disk builds on node 1's stray, which it then withholds from node 3.
    replace_disk(&mut net, 0);
    net.core(0)
        .set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Repair { .. } | Frame::Fetched { .. }))));
    net.core(3).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Recovered { .. }))));
    net.passes = Box::new(|from, to| (from == 0 || to == 0) && from.max(to) != 2);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    split(&mut net, &[&[0, 3]]);
    net.run(ms(300));
    split(&mut net, &[&[0, 2, 4, 5, 6, 7, 8, 9]]);
    replace_disk(&mut net, 0);
    net.run(ms(4000));
    let order = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order.0);
    net.kill(1);
    heal(&mut net);
    net.run(ms(15_000));
    assert_eq!(net.handed_over(3, 0).last(), Some(&order));
}

#[test]
fn holders_of_a_stray_withdraw_no_confirmed_order_though_they_are_most_of_the_witnesses_that_are_left() {
    for (nodes, holders, left) in [(4, 1, 3), (10, 3, 5)] {
        let (mut net, order) = confirm_past_a_stray(nodes, holders);
        (left..nodes).for_each(|node| net.kill(node));
        net.set_roster(roster((0..left).map(member).collect(), Rules::default()));
        heal(&mut net);
        net.run(ms(5000));
        net.kill(0);
        net.start(0);
        net.run(ms(10_000));
        for node in [0, left - 1] {
            assert_eq!(net.handed_over(node, 0).last(), Some(&order), "node {node} of {nodes}");
            assert!(
                !net.records(node).iter().any(|it| matches!(it, Record::Fork { rewind_to: Some(_), .. }))
            );
        }
    }
}

#[test]
fn a_new_disk_does_not_stand_by_a_stray_on_the_word_of_its_one_fellow_witness() {
    let (mut net, order) = confirm_past_a_stray(4, 1);
    net.kill(3);
    net.set_roster(roster((0..3).map(member).collect(), Rules::default()));
    split(&mut net, &[&[1, 2]]);
    replace_disk(&mut net, 2);
    net.core(0)
        .set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Repair { .. } | Frame::Fetched { .. }))));
    net.run(ms(2000));
    heal(&mut net);
    net.run(ms(4000));
    net.core(0).set_conduct(Box::new(Losing(|_| false)));
    assert_all_follow(net, order, 3);
}

#[test]
fn a_refused_opening_does_not_keep_out_a_lower_one_that_is_true() {
    for is_revoked in [false, true] {
        let mut net = Net::new(7, 5).started();
        let (confirmed, _) = net.publish(0, 1, 10, ms(500))[0];
        split(&mut net, &[&[0, 1]]);
        net.publish(0, 1, 10, ms(300));
        let stolen = batch(&net, Place::default(), confirmed + (1 << 40), b"stolen");
        send_copy(&mut net, 1, &stolen);
        net.run(ms(300));
        split(&mut net, &[&[0, 2, 3, 4, 5, 6]]);
        if is_revoked {
            revoke(&mut net);
        }
        replace_disk(&mut net, 0);
        net.run(ms(5000));
        let order = net.publish(0, 1, 10, ms(500))[0];
        assert_all_follow(net, order, 7);
    }
}

#[test]
fn an_opening_on_disk_outlives_a_stray_though_what_both_build_on_has_been_retired() {
    let mut net = Net::new(7, 6).started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1]]);
    let stray = net.publish(0, 1, 10, ms(300))[0];
    split(&mut net, &[&[0, 2, 3, 4, 5, 6]]);
    replace_disk(&mut net, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    split(&mut net, &[]);
    let order = net.publish(0, 1, 10, ms(10))[0];
    assert!(net.core(0).accepted() > order.0);
    net.kill(0);
    split(&mut net, &[&[0, 1]]);
    net.start(0);
    net.run(ms(4000));
    assert_eq!(net.handed_over(0, 0).last(), Some(&stray));
    net.core(0).store_mut().retain_last(1);
    heal(&mut net);
    net.wait_until_open();
    assert_all_follow(net, order, 7);
}

#[test]
fn a_new_roster_while_an_opening_waits_for_the_disk_binds_no_witness_to_a_stray() {
    let mut net = Net::new(5, 7).started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(300));
    split(&mut net, &[&[0, 2, 3, 4]]);
    replace_disk(&mut net, 0);
    net.slow_disk = Some((0, ms(6000)));
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    heal(&mut net);
    net.run(ms(2000));
    assert!((1..5).all(|node| net.handed_over(node, 0).len() == 2));
    net.set_roster(net.roster.clone());
    net.slow_disk = None;
    net.run(ms(8000));
    let order = net.publish(0, 1, 10, ms(500))[0];
    assert_all_follow(net, order, 5);
}
