//! A log that cannot be read, or can keep no more.

use std::time::Duration;

use evencast_proto::Store;
use evencast_proto::store::{MAX_UNCONFIRMED_BYTES, Record};
use evencast_proto::wire::Frame;
use evencast_types::{MAX_ORDER_BYTES, Refusal, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::net::{Net, id, ms};
use crate::strays::Losing;
use crate::upgrades::without_node_0;

fn damage(net: &mut Net, node: usize, orders: &[(Sequence, u128)]) {
    net.core(node).store_mut().damaged.extend(orders.iter().map(|&(sequence, _)| (id(0), sequence + 1)));
}

#[test]
fn a_publisher_refuses_orders_that_its_log_could_not_keep() {
    let mut net = Net::new(4, 1).started();
    net.passes = Box::new(|from, to| from / 2 == to / 2);
    let mut accepted_bytes = 0;
    for order in 0..20_000 {
        match net.submit(0, order, &[0; MAX_ORDER_BYTES]) {
            Ok(_) => accepted_bytes += MAX_ORDER_BYTES as u64,
            Err(refusal) => assert_eq!(refusal, Refusal::Overloaded),
        }
        net.run(ms(1));
    }
    assert!(
        (MAX_UNCONFIRMED_BYTES * 7 / 8..MAX_UNCONFIRMED_BYTES).contains(&accepted_bytes),
        "{accepted_bytes}"
    );
    net.passes = Box::new(|_, _| true);
    net.run(ms(40_000));
    assert_eq!(net.core(0).store().unconfirmed_bytes(), 0);
    assert!(net.submit(0, u128::MAX, b"order").is_ok());
}

#[test]
fn peers_wait_for_logs_that_cannot_be_read() {
    let mut net = Net::new(4, 2).started();
    net.passes = Box::new(|from, to| from / 2 == to / 2);
    let orders = net.publish(0, 20, 0, ms(50));
    (0..2).for_each(|node| net.core(node).store_mut().fails_reads = true);
    net.tape_passes = Some(Box::new(|_, _| false));
    net.passes = Box::new(|_, _| true);
    net.run(ms(15_000));
    assert!(net.handed_over(2, 0).is_empty() && net.core(0).confirmed() <= orders[0].0);
    (0..2).for_each(|node| net.core(node).store_mut().fails_reads = false);
    net.run(ms(5000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn an_answer_waits_for_a_slow_disk_and_tells_of_no_retention() {
    let mut net = Net::new(4, 7).started();
    net.passes = Box::new(|from, to| from / 2 == to / 2);
    let orders = net.publish(0, 100, 3000, ms(10));
    (0..2).for_each(|node| net.core(node).store_mut().is_sluggish = true);
    (0..2).for_each(|node| net.core(node).store_mut().is_slow = true);
    net.tape_passes = Some(Box::new(|_, _| false));
    net.passes = Box::new(|_, _| true);
    net.run(ms(3000));
    assert!(net.handed_over(2, 0).is_empty());
    (0..2).for_each(|node| net.core(node).store_mut().is_slow = false);
    net.run(ms(3000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn damage_is_fetched_again_and_the_node_is_unwell_until_then() {
    let mut net = Net::new(4, 3).started();
    let orders = net.publish(0, 60, 3000, ms(20));
    net.run(ms(500));
    net.passes = Box::new(|from, _| from != 1);
    damage(&mut net, 1, &orders[5..50]);
    damage(&mut net, 2, &orders[20..21]);
    net.run(ms(1000));
    assert!(!net.core(1).health().disk_ok && net.core(2).health().disk_ok);
    (net.passes, net.loss) = (Box::new(|_, _| true), 0.02);
    net.run(ms(10_000));
    assert!(net.core(1).health().disk_ok);
    assert!(
        net.core(1)
            .store()
            .read(id(0), Sequence::ZERO, &mut |batch| {
                assert_eq!(batch.header().previous.end, Sequence::ZERO);
                std::ops::ControlFlow::Break(())
            })
            .is_ok()
    );
}

fn damage_what_only_a_silent_peer_has() -> Net {
    let mut net = Net::new(4, 4).started();
    let orders = net.publish(0, 10, 0, ms(100));
    net.run(ms(500));
    [0, 2].into_iter().for_each(|node| net.core(node).store_mut().retain_last(2));
    net.passes = Box::new(|from, _| from != 3);
    damage(&mut net, 1, &orders[3..5]);
    net.run(ms(10_000));
    net
}

#[test]
fn damage_is_given_up_only_when_no_peer_retains_it() {
    let mut net = damage_what_only_a_silent_peer_has();
    assert!(!net.core(1).store().is_whole());
    net.core(3).store_mut().retain_last(2);
    net.passes = Box::new(|_, _| true);
    net.run(ms(5000));
    assert!(net.core(1).store().is_whole());
}

#[test]
fn only_the_part_of_a_hole_that_no_peer_ever_had_is_given_up() {
    let mut net = Net::new(4, 8).started();
    let mut orders = net.publish(0, 5, 0, ms(100));
    net.passes = Box::new(|from, _| from != 0);
    orders.extend(net.publish(0, 2, 0, ms(20)));
    net.run(ms(100));
    damage(&mut net, 0, &orders[3..6]);
    net.passes = Box::new(|_, _| true);
    net.run(ms(10_000));
    assert_eq!(net.core(0).store().given_up.first(), Some(&(orders[5].0..orders[6].0)));
    assert!(net.core(0).store().is_whole());
}

#[test]
fn a_publisher_opens_only_when_it_has_read_every_young_id() {
    for is_damaged in [false, true] {
        let mut net = Net::new(4, 5).started();
        let orders = net.publish(0, 10, 0, ms(100));
        net.run(ms(500));
        net.kill(0);
        net.start(0);
        if is_damaged {
            damage(&mut net, 0, &orders[3..4]);
        } else {
            net.core(0).store_mut().fails_reads = true;
            net.run(ms(3000));
            assert_eq!(net.submit(0, orders[3].1, b""), Err(Refusal::CatchingUp));
            net.core(0).store_mut().fails_reads = false;
        }
        net.wait_until_open();
        assert!(orders.iter().all(|&(sequence, id)| net.retry(0, id, b"") == Ok(sequence)));
    }
}

/// Each gives a retry its number, and has any other order refused.
fn assert_knows_the_last_ids(net: &mut Net, numbers: &[Sequence]) {
    for (order, &number) in numbers.iter().enumerate().skip(5000) {
        assert_eq!(net.submit(0, order as u128, b""), Err(Refusal::OldId), "{order}");
        assert_eq!(net.retry(0, order as u128, b""), Ok(number), "{order}");
    }
}

#[test]
fn a_start_reads_no_more_old_ids_than_a_running_node_keeps() {
    let mut net = Net::new(4, 6).started();
    let mut submit = |order| {
        net.run(ms(u64::from(order % 10 == 0)));
        net.submit(0, order, b"").unwrap()
    };
    let numbers: Vec<_> = (0..10_000).map(&mut submit).collect();
    net.run(ms(1000));
    net.kill(0);
    net.start(0);
    net.core(0).store_mut().aged = numbers[9000];
    let mut turns = Vec::new();
    while net.core(0).health().refusal.is_some() {
        net.run(Duration::from_micros(40));
        let reads = net.core(0).store().reads.take();
        turns.extend(reads.first().copied().zip(reads.last().copied()));
    }
    assert!(turns.iter().all(|&(first, last)| first.min(last) > numbers[4000]));
    let going_on = turns.iter().filter(|&&(first, last)| last.since(first) > 500);
    assert!(going_on.count() >= 4, "it reads in turns: {turns:?}");
    assert_knows_the_last_ids(&mut net, &numbers);
}

#[test]
fn a_new_disk_leaves_unread_only_the_ids_that_two_thirds_of_its_peers_call_old() {
    for (calling_old, is_known) in [(1, true), (2, false)] {
        let mut net = Net::new(4, 6).started();
        let mut submit = |order| {
            net.run(ms(u64::from(order % 10 == 0)));
            net.submit(0, order, b"").unwrap()
        };
        let numbers: Vec<_> = (0..10_000).map(&mut submit).collect();
        net.run(ms(1000));
        (1..=calling_old).for_each(|node| net.core(node).store_mut().aged = numbers[9000]);
        replace_disk(&mut net, 0);
        net.wait_until_open();
        assert_knows_the_last_ids(&mut net, &numbers);
        assert_eq!(net.retry(0, 4000, b"") == Ok(numbers[4000]), is_known);
    }
}

#[test]
fn a_new_disk_is_not_caught_up_while_its_fetches_stall() {
    let mut net = Net::new(4, 12).with_clerks([0, 1, 2]);
    (0..3).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, 100, 10, ms(10));
    net.run(ms(1000));
    net.tape().retire_all();
    let lose = |net: &mut Net, is_lost| {
        (0..3).for_each(|node| net.core(node).set_conduct(Box::new(Losing(is_lost))));
    };
    lose(&mut net, |frame| matches!(frame, Frame::Repair { .. }));
    net.start(3);
    net.run(ms(60_000));
    assert!(net.handed_over(3, 0).len() < orders.len());
    assert!(!net.core(3).health().caught_up);
    lose(&mut net, |_| false);
    net.run(ms(15_000));
    assert!(net.handed_over(3, 0) == orders && net.core(3).health().caught_up);
}

#[test]
#[should_panic(expected = "limit 1.4")]
fn accepted_orders_outlive_the_loss_of_an_unconfirmed_one_before_them() {
    let mut net = Net::new(4, 13).started();
    net.publish(0, 1, 10, ms(1000));
    split(&mut net, &[&[0], &[1, 2, 3]]);
    let orders = net.publish(0, 4, 10, ms(100));
    net.run(ms(500));
    net.kill(0);
    // It is damaged both in its segment and in the mirror.
    net.nodes[0].disk.retain(|record| match record {
        Record::Signed(batch) | Record::Batch { batch, .. } => batch.header().first != orders[1].0,
        _ => true,
    });
    heal(&mut net);
    net.start(0);
    net.run(ms(60_000));
    assert_eq!(net.core(0).health().refusal, None);
    assert!(net.handed_over(1, 0).ends_with(&orders[2..]), "limit 1.4");
}

#[test]
fn a_new_disk_learns_before_it_has_caught_up_which_of_its_orders_it_need_not_keep() {
    let mut net = Net::new(4, 6).started();
    let orders = net.publish(0, 100, 10, ms(10));
    net.run(ms(1000));
    net.tape().retire_all();
    for node in 1..4 {
        net.core(node).store_mut().aged = orders[10 * node].0;
        net.core(node).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Repair { .. }))));
    }
    replace_disk(&mut net, 0);
    net.run(ms(5000));
    assert!(net.handed_over(0, 0).is_empty());
    assert_eq!(net.core(0).store().aged_at_peers, orders[20].0);
    assert!(net.core(0).store().confirmed > orders[99].0);
}

#[test]
#[should_panic(expected = "open bug 32.2")]
fn damage_is_given_up_soon_though_one_peer_is_down() {
    let mut net = damage_what_only_a_silent_peer_has();
    assert!(net.core(1).store().is_whole(), "open bug 32.2");
}

/// Only node 1 gets node 0's last two orders. Its disk damages the first of those, and two confirmed ones.
fn damage_across_the_final_head() -> (Net, Vec<(Sequence, u128)>) {
    let mut net = Net::new(7, 8).started();
    let mut orders = net.publish(0, 5, 0, ms(300));
    net.run(ms(1000));
    split(&mut net, &[&[0, 1], &[2, 3, 4, 5, 6]]);
    orders.extend(net.publish(0, 2, 0, ms(300)));
    damage(&mut net, 1, &orders[3..6]);
    net.kill(0);
    heal(&mut net);
    (net, orders)
}

#[test]
fn damage_that_the_tape_has_yet_to_decide_is_not_given_up_because_all_peers_are_behind() {
    let (mut net, orders) = damage_across_the_final_head();
    // The publisher has them only as signed, and cannot send them yet.
    net.nodes[0].disk.retain(|it| !matches!(it, Record::Batch { batch, .. } if batch.header().publisher == id(0) && batch.header().first >= orders[5].0));
    net.start(0);
    net.core(0).store_mut().full = true;
    net.run(ms(15_000));
    net.core(0).store_mut().full = false;
    net.run(ms(10_000));
    assert_eq!(net.handed_over(2, 0), orders);
    assert!(net.core(1).store().is_whole() && net.core(1).store().given_up.is_empty());
}

#[test]
fn a_damaged_stray_of_a_leaver_takes_no_confirmed_order_with_it() {
    let (mut net, orders) = damage_across_the_final_head();
    net.set_roster(without_node_0(7));
    net.run(ms(15_000));
    assert!(net.core(1).store().is_whole());
    assert_eq!(net.core(1).store().last(id(0)).map(|it| it.header().first), Some(orders[4].0));
}
