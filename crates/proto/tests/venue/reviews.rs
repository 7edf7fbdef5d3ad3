//! What a witness stands by, of a chain that it has only fetched.

use std::sync::Arc;

use evencast_proto::Store;
use evencast_proto::wire::Frame;
use evencast_types::{Roster, Rules, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::net::{Net, id, member, ms, roster};
use crate::strays::{assert_all_follow, confirm_past_a_stray};
use crate::withdrawals::assert_withdrawal_fails;

fn first(members: usize) -> Arc<Roster> {
    roster((0..members).map(member).collect(), Rules::default())
}

fn acknowledged(net: &mut Net, node: usize) -> Sequence {
    let words = net.core(node).store().words();
    words.iter().find(|word| word.publisher == id(0)).map_or(Sequence::ZERO, |word| word.acknowledged)
}

#[test]
fn witnesses_that_have_promised_do_not_stand_by_a_stray_because_a_member_has_left() {
    for earlier_orders in [0, 1] {
        let mut net = Net::new(7, 1).started();
        net.publish(0, earlier_orders, 10, ms(500));
        split(&mut net, &[&[0, 1, 2], &[3, 4, 5, 6]]);
        let (stray, _) = net.publish(0, 1, 10, ms(500))[0];
        split(&mut net, &[&[0, 3, 4, 5, 6]]);
        replace_disk(&mut net, 0);
        while net.core(0).health().refusal.is_some() {
            net.run(ms(1) / 4);
        }
        split(&mut net, &[&[1, 2, 3, 4, 5, 6]]);
        let order = net.publish(0, 1, 10, ms(3000))[0];
        net.kill(6);
        net.set_roster(first(6));
        net.run(ms(3000));
        assert!(
            (3..6).all(|node| net.handed_over(node, 0).len() > earlier_orders
                && acknowledged(&mut net, node) <= stray)
        );
        assert_all_follow(net, order, 6);
    }
}

#[test]
fn members_that_triple_a_venue_defend_a_silent_publishers_orders() {
    for asks_for_promises in [false, true] {
        let mut net = Net::new(14, 2);
        net.places_us.fill(0);
        net.roster = first(4);
        (0..4).for_each(|node| net.start(node));
        net.wait_until_open();
        let orders = net.publish(0, 1, 10, ms(500));
        net.kill(0);
        net.set_roster(first(14));
        (4..14).for_each(|node| net.start(node));
        if asks_for_promises {
            // It keeps its sessions, and asks for nothing else.
            net.start(0);
            net.core(0).set_conduct(Box::new(crate::strays::Losing(|frame| {
                matches!(
                    frame,
                    Frame::Solicit { .. } | Frame::Copy { .. } | Frame::Pong { .. } | Frame::Ping { .. }
                )
            })));
            let recover =
                Frame::Recover { proposal: orders[0].0 + (1 << 30), head: orders[0].0 + 1 }.to_bytes();
            for _ in 0..500 {
                (4..14).for_each(|node| net.send_frames(0, node, &recover));
                net.run(ms(10));
            }
            net.kill(0);
        }
        net.run(ms(5000));
        assert_withdrawal_fails(&mut net, &orders);
    }
}

#[test]
fn a_settled_opening_stays_so_while_the_witnesses_replace_their_disks_in_turn() {
    let (mut net, order) = confirm_past_a_stray(10, 2);
    net.kill(0);
    for node in 3..10 {
        replace_disk(&mut net, node);
        net.run(ms(5000));
    }
    (6..10).for_each(|node| net.kill(node));
    net.set_roster(first(6));
    net.kill(5);
    heal(&mut net);
    net.run(ms(5000));
    assert!((1..5).all(|node| net.handed_over(node, 0).last() == Some(&order)));
}

#[test]
fn a_new_disk_that_restarts_before_its_first_word_does_not_stand_by_a_stray() {
    let mut net = Net::new(7, 3).started();
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(500));
    net.kill(0);
    heal(&mut net);
    replace_disk(&mut net, 2);
    while net.handed_over(2, 0).is_empty() {
        net.run(ms(1));
    }
    net.nodes[2].disk = net.core(2).store().records.clone();
    net.kill(2);
    net.start(2);
    net.run(ms(3000));
    assert_eq!(acknowledged(&mut net, 2), Sequence::ZERO);
}

#[test]
fn the_holders_of_a_publishers_first_stray_do_not_pass_for_the_elders() {
    let mut net = Net::new(8, 4);
    net.roster = first(7);
    (0..7).for_each(|node| net.start(node));
    net.wait_until_open();
    split(&mut net, &[&[0, 1, 2], &[3, 4, 5, 6]]);
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 3, 4, 5, 6]]);
    replace_disk(&mut net, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    split(&mut net, &[&[1, 2, 3, 4, 5, 6, 7]]);
    let order = net.publish(0, 1, 10, ms(500))[0];
    net.set_roster(first(8));
    net.start(7);
    net.run(ms(5000));
    assert_eq!((net.handed_over(7, 0).len(), acknowledged(&mut net, 7)), (1, Sequence::ZERO));
    assert_all_follow(net, order, 8);
}

/// Nodes 1 to `holders` hold a stray, which spreads while node 0's new disk is cut off with the order that is returned.
pub fn accept_past_a_stray(net: &mut Net, holders: usize) -> (Sequence, u128) {
    let nodes = net.nodes.len();
    let (near, far): (Vec<_>, Vec<_>) = (0..nodes).partition(|&node| node <= holders);
    split(net, &[&near, &far]);
    net.publish(0, 1, 10, ms(500));
    split(net, &[&[&[0], &far[..]].concat()]);
    replace_disk(net, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    split(net, &[&Vec::from_iter(1..nodes)]);
    net.publish(0, 1, 10, ms(3000))[0]
}

#[test]
fn a_new_disk_does_not_give_the_holders_of_a_stray_the_vote_that_they_lack_after_a_member_has_left() {
    for (nodes, holders) in [(7, 2), (10, 3)] {
        let mut net = Net::new(nodes, 5).started();
        let order = accept_past_a_stray(&mut net, holders);
        net.kill(nodes - 1);
        net.set_roster(first(nodes - 1));
        net.run(ms(5000));
        replace_disk(&mut net, nodes - 2);
        net.run(ms(5000));
        assert_all_follow(net, order, nodes - 1);
    }
}

#[test]
fn members_that_double_a_venue_do_not_take_the_holders_of_a_first_stray_for_the_elders() {
    let mut net = Net::new(16, 6);
    // The founders that have only promised answer last.
    net.places_us = (0..16).map(|node| if (3..7).contains(&node) { 50_000 } else { 0 }).collect();
    net.roster = first(7);
    (0..7).for_each(|node| net.start(node));
    net.wait_until_open();
    let order = accept_past_a_stray(&mut net, 2);
    for node in 7..16 {
        net.set_roster(first(node + 1));
        net.start(node);
        net.run(ms(3000));
    }
    assert!((7..16).all(|node| acknowledged(&mut net, node) == Sequence::ZERO));
    assert_all_follow(net, order, 16);
}
