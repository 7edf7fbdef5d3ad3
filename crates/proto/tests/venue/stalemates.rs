//! Strays, and too few members left who saw what became of them. The tape remembers.

use evencast_proto::batch::Header;
use evencast_proto::{Record, Store};
use evencast_types::{Arrival, Rules, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, id, member, ms, roster};
use crate::strays::{accept_past_a_stray, confirm_past_a_stray};
use crate::withdrawals::{batch, head};

/// Node 0 comes back with a new key and a new disk while node 4 is down.
fn return_with_nothing(net: &mut Net) {
    net.kill(4);
    revoke(net);
    heal(net);
    replace_disk(net, 0);
    net.run(ms(30_000));
}

fn venue_with_an_order() -> Net {
    let mut net = Net::new(5, 1).started();
    net.publish(0, 1, 10, ms(500));
    net
}

fn starts_past_a_stray(clerks: std::ops::Range<usize>) -> bool {
    let mut net = Net::new(5, 1).with_clerks(clerks).started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(300));
    return_with_nothing(&mut net);
    net.core(0).health().refusal.is_none()
}

#[test]
fn a_new_key_on_a_new_disk_starts_though_one_peer_holds_a_stray_and_another_is_down() {
    assert!(starts_past_a_stray(1..5));
}

#[test]
fn a_clerks_new_key_starts_though_another_of_five_clerks_is_down() {
    assert!(starts_past_a_stray(0..5));
}

#[test]
fn it_starts_once_that_clerk_is_back_and_keeps_its_orders() {
    let mut net = Net::new(5, 1).with_clerks(0..5).started();
    let mut orders = net.publish(0, 1, 10, ms(500));
    return_with_nothing(&mut net);
    net.start(4);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 10, ms(1000)));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_new_key_on_a_new_disk_does_not_build_on_what_one_peer_has_forged_with_the_old_key() {
    let mut net = venue_with_an_order();
    let previous = head(&mut net, 1);
    let forged = batch(&net, previous, previous.end, b"forged");
    let record = Record::Batch { batch: forged, arrived: net.clock(1).wall, arrival: Arrival::Repaired };
    net.kill(0);
    net.kill(1);
    net.nodes[1].disk.push(record);
    revoke(&mut net);
    net.start(1);
    return_with_nothing(&mut net);
    assert!([0, 2, 3].into_iter().all(|node| net.handed_over(node, 0).len() == 1));
}

#[test]
fn a_new_key_on_a_new_disk_does_not_pass_over_a_confirmed_order_that_one_peer_denies() {
    let mut net = venue_with_an_order();
    let before = net.nodes[2].disk.clone();
    split(&mut net, &[&[0, 1, 2, 4]]);
    let (order, _) = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order);
    net.kill(2);
    net.nodes[2].disk = before;
    revoke(&mut net);
    net.start(2);
    return_with_nothing(&mut net);
    let passes_over = |header: Header| header.passes_over(order + 1);
    assert!(!net.core(3).store().last(id(0)).is_some_and(|last| passes_over(*last.header())));
}

/// Node 1 holds a stray and is away. The others make the opening of node 0's new disk final.
fn open_past_a_stray() -> Net {
    let mut net = venue_with_an_order();
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(300));
    split(&mut net, &[&[0, 2, 3, 4]]);
    replace_disk(&mut net, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    net
}

fn confirms_once_healed(net: &mut Net) -> bool {
    heal(net);
    net.run(ms(20_000));
    let order = net.submit(0, 1, b"order");
    net.run(ms(5000));
    order.is_ok_and(|order| net.core(0).confirmed() > order)
}

#[test]
fn the_holder_of_a_stray_follows_though_a_peer_stopped_just_after_the_opening() {
    let mut net = open_past_a_stray();
    while net.core(0).confirmed() == Sequence::ZERO {
        net.run(ms(1));
    }
    net.kill(4);
    assert!(confirms_once_healed(&mut net));
}

/// Nodes 1 and 2 hold a stray and are away, while all but `left` nodes leave and the last of those replaces its disk.
fn shrink_and_replace_a_disk(nodes: usize, left: usize) -> Net {
    let (mut net, _) = confirm_past_a_stray(nodes, 2);
    (left..nodes).for_each(|node| net.kill(node));
    net.set_roster(roster((0..left).map(member).collect(), Rules::default()));
    net.restart_tape_if_stranded();
    net.kill(left - 1);
    net.nodes[left - 1].disk.clear();
    net.start(left - 1);
    net
}

#[test]
fn a_venue_that_has_shrunk_confirms_while_a_third_of_its_peers_have_seen_the_opening() {
    for (nodes, left) in [(7, 6), (10, 6), (10, 7)] {
        assert!(confirms_once_healed(&mut shrink_and_replace_a_disk(nodes, left)), "{left} of {nodes}");
    }
}

#[test]
fn a_venue_that_has_shrunk_confirms_though_one_peer_of_four_is_left_that_has_seen_the_opening() {
    assert!(confirms_once_healed(&mut shrink_and_replace_a_disk(7, 5)));
}

#[test]
fn a_publisher_that_was_cut_off_as_it_started_confirms_though_two_peers_of_nine_have_left() {
    let mut net = Net::new(10, 5).started();
    accept_past_a_stray(&mut net, 3);
    (8..10).for_each(|node| net.kill(node));
    net.set_roster(roster((0..8).map(member).collect(), Rules::default()));
    assert!(confirms_once_healed(&mut net));
}
