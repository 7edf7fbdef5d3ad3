//! Unconfirmed orders that few nodes hold when their publisher loses its disk.

use std::sync::Arc;

use evencast_proto::batch::Place;
use evencast_proto::wire::Frame;
use evencast_proto::{Conduct, Output, Production, Record};
use evencast_types::{Now, Refusal, Roster, Rules, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, id, member, ms, roster};
use crate::withdrawals::{batch, head, send_copy};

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
fn the_holder_of_a_stray_follows_though_a_clerk_has_stopped_and_the_others_have_restarted() {
    let (mut net, order) = confirm_past_a_stray(5, 1);
    (2..5).for_each(|node| net.kill(node));
    (2..4).for_each(|node| net.start(node));
    assert_all_follow(net, order, 4);
}

#[test]
fn the_holders_of_a_stray_follow_though_members_that_followed_the_opening_have_left() {
    let (mut net, order) = confirm_past_a_stray(10, 3);
    (8..10).for_each(|node| net.kill(node));
    net.set_roster(roster((0..8).map(member).collect(), Rules::default()));
    assert_all_follow(net, order, 8);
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
fn openings_that_lose_are_never_shown_and_get_nobody_barred() {
    let mut net = Net::new(10, 4).started();
    let mut orders = net.publish(0, 1, 10, ms(1000));
    split(&mut net, &[&[0, 1]]);
    orders.extend(net.publish(0, 1, 10, ms(300)));
    // Its openings pass over the stray, and reach no clerk but its own until the stray has spread.
    split(&mut net, &[&[0, 2, 3, 4, 5, 6, 7, 8, 9]]);
    for hours in [5, -1] {
        net.nodes[0].clock_step_ns = hours * 3_600_000_000_000;
        replace_disk(&mut net, 0);
        net.core(0).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Offer { .. }))));
        net.run(ms(4000));
        assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::CatchingUp));
    }
    heal(&mut net);
    net.run(ms(4000));
    net.core(0).set_conduct(Box::new(Losing(|_| false)));
    net.wait_until_open();
    assert_eq!(net.retry(0, orders[1].1, &[orders[1].1 as u8; 10]), Ok(orders[1].0));
    orders.extend(net.publish(0, 1, 10, ms(1000)));
    net.assert_everyone_has(0, &orders);
    let is_plain = |record: &Record| matches!(record, Record::Batch { .. } | Record::Signed(_));
    assert!((0..10).all(|node| net.records(node).iter().all(is_plain)));
}

#[test]
fn holders_of_a_stray_withdraw_no_confirmed_order_though_they_are_most_of_the_peers_that_are_left() {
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
            assert_eq!(crate::disputes::rewinds(&net, node), 0);
        }
    }
}

#[test]
fn a_new_disk_does_not_stand_by_a_stray_that_its_one_peer_has_given_it() {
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
fn an_accepted_order_outlives_a_stray_though_what_both_build_on_has_been_retired() {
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
    assert!(!net.handed_over(0, 0).contains(&stray));
    net.core(0).store_mut().retain_last(1);
    heal(&mut net);
    net.wait_until_open();
    assert_all_follow(net, order, 7);
}

fn first(members: usize) -> Arc<Roster> {
    roster((0..members).map(member).collect(), Rules::default())
}

#[test]
fn a_final_opening_stays_so_while_the_clerks_replace_their_disks_in_turn() {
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
fn an_accepted_order_outlives_a_stray_though_one_member_leaves_and_another_loses_its_disk() {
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
fn an_accepted_order_outlives_a_stray_though_the_venue_doubles() {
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
    assert_all_follow(net, order, 16);
}

/// 11.3. The holder of the stray restarts too, after the tape has passed it and before it can take the gap.
#[test]
fn a_new_disk_takes_no_stray_whose_jump_is_older_than_those_that_the_cut_keeps() {
    for (starts, restarts_holder) in [(3, false), (64, false), (64, true)] {
        let (mut net, _) = confirm_past_a_stray(7, 1);
        let held = net.handed_over(1, 0);
        for _ in 0..starts {
            net.kill(0);
            net.start(0);
            while net.core(0).health().refusal.is_some() {
                net.run(ms(50));
            }
        }
        let later = net.publish(0, 10, 10, ms(100));
        net.run(ms(1000));
        net.wrap_logs([0, 2, 3, 4, 5, 6], 3);
        heal(&mut net);
        if restarts_holder {
            net.core(1).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Fetch { .. }))));
            net.run(ms(5000));
            assert_eq!(net.core(1).counters().gaps, 0);
            net.kill(1);
            net.start(1);
        }
        net.run(ms(10_000));
        replace_disk(&mut net, 6);
        net.run(ms(20_000));
        assert_eq!((held.len(), net.handed_over(6, 0)), (2, [&held[..1], &later[7..]].concat()), "{starts}");
    }
}

/// 207.2.
#[test]
fn a_version_that_has_lost_is_given_to_nobody_from_before_a_gap() {
    let mut net = Net::new(7, 2).started();
    net.publish(0, 1, 10, ms(500));
    let previous = head(&mut net, 1);
    split(&mut net, &[&[0, 1], &[2, 3, 4, 5, 6]]);
    let lost = batch(&net, previous, previous.end, b"buy 10");
    send_copy(&mut net, 1, &lost);
    net.run(ms(45));
    split(&mut net, &[&[0, 2, 3, 4, 5, 6]]);
    let held = net.handed_over(1, 0);
    let later = net.publish(0, 10, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs([0, 2, 3, 4, 5, 6], 3);
    heal(&mut net);
    net.run(ms(10_000));
    replace_disk(&mut net, 6);
    net.run(ms(20_000));
    assert_eq!((held.len(), held[1].0), (2, later[0].0));
    assert_eq!(net.handed_over(6, 0), [&held[..1], &later[7..]].concat());
}
