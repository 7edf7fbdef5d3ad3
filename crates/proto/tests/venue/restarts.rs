use std::collections::{BTreeMap, BTreeSet};

use evencast_proto::Record;
use evencast_proto::fork::ForkKind;
use rand::Rng;

use evencast_types::Sequence;

use crate::disputes::standing;
use crate::net::{Net, ms};

fn forks(net: &Net, node: usize) -> Vec<ForkKind> {
    let kind = |record: &Record| match record {
        Record::Fork { fork, .. } => Some(fork.kind()),
        _ => None,
    };
    net.records(node).iter().filter_map(kind).collect()
}

fn restart(net: &mut Net, node: usize, records_kept: usize) {
    net.kill(node);
    net.nodes[node].disk.truncate(records_kept);
    net.start(node);
}

#[test]
fn an_accepted_order_that_never_left_is_published_after_the_restart() {
    let mut net = Net::new(7, 1).started();
    net.passes = Box::new(|from, _| from != 0);
    let sequence = net.submit(0, 1, b"order").unwrap();
    net.run(ms(1));
    assert_eq!(net.core(0).accepted(), sequence + 1);
    restart(&mut net, 0, usize::MAX);
    net.passes = Box::new(|_, _| true);
    net.wait_until_open();
    assert_eq!(net.retry(0, 1, b"order"), Ok(sequence));
    net.run(ms(500));
    assert!(net.core(0).confirmed() > sequence);
    net.assert_everyone_has(0, &[(sequence, 1)]);
}

/// The interface counts the core's memory of ids from the first mark, and the core reads them only as it opens.
#[test]
fn a_start_that_sends_held_back_orders_gives_no_accepted_mark_until_it_has_read_its_ids() {
    let mut net = Net::new(7, 1).started();
    net.passes = Box::new(|from, _| from != 0);
    let sequence = net.submit(0, 1, b"order").unwrap();
    net.run(ms(1));
    assert!(matches!(net.records(0).last(), Some(Record::Signed(_))));
    restart(&mut net, 0, usize::MAX);
    net.passes = Box::new(|_, _| true);
    for _ in 0..5000 {
        if net.core(0).accepted() == Sequence::ZERO {
            net.run(ms(1));
        }
    }
    assert!(net.core(0).accepted() > sequence);
    assert_eq!(net.retry(0, 1, b"order"), Ok(sequence));
}

#[test]
fn an_old_or_empty_disk_and_a_clock_set_back_reuse_no_number_and_double_no_order() {
    for records_kept in [0, 3] {
        let mut net = Net::new(7, 2).started();
        let mut orders = net.publish(0, 5, 0, ms(300));
        net.nodes[0].clock_step_ns = -3_600_000_000_000;
        restart(&mut net, 0, records_kept);
        net.wait_until_open();
        assert_eq!(net.retry(0, orders[4].1, b""), Ok(orders[4].0));
        orders.extend(net.publish(0, 2, 0, ms(300)));
        assert!(orders.is_sorted());
        net.assert_everyone_has(0, &orders);
        assert!((0..7).all(|node| forks(&net, node).is_empty()));
    }
}

/// Node 0 gives one order to `peer` alone, and loses its disk while `peer` and `others` are cut off.
fn strand_an_order(net: &mut Net, peer: usize, others: &'static [usize]) -> (Sequence, u128) {
    let is_away = move |node| node == peer || others.contains(&node);
    net.passes =
        Box::new(move |from, to| (from, to) == (0, peer) || !(from == 0 || is_away(from) || is_away(to)));
    let stranded = net.publish(0, 1, 10, ms(200))[0];
    assert_eq!(net.handed_over(peer, 0).last(), Some(&stranded));
    net.passes = Box::new(move |from, to| !is_away(from) && !is_away(to));
    stranded
}

#[test]
fn an_unconfirmed_order_lost_with_its_disk_leaves_proof_everywhere() {
    let mut net = Net::new(10, 3).started();
    let before = net.publish(0, 1, 10, ms(500));
    let stranded = strand_an_order(&mut net, 5, &[]);
    restart(&mut net, 0, 0);
    net.run(ms(3000));
    let after = net.publish(0, 1, 10, ms(500));
    net.passes = Box::new(|_, _| true);
    net.run(ms(4000));
    assert_eq!(net.handed_over(5, 0), [before[0], stranded, after[0]]);
    assert_eq!(net.handed_over(6, 0), [before[0], after[0]]);
    assert!((0..10).all(|node| matches!(forks(&net, node)[..], [ForkKind::Abandoned { .. }])));
}

#[test]
fn two_lost_disks_in_a_row_lose_no_confirmed_order() {
    let mut net = Net::new(10, 4).started();
    let confirmed = net.publish(0, 1, 10, ms(500))[0];
    let first = strand_an_order(&mut net, 5, &[]);
    restart(&mut net, 0, 0);
    // The second run reaches node 2 alone: from its first burst on, the others are deaf to it.
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    strand_an_order(&mut net, 2, &[5]);
    net.passes = Box::new(|from, to| from != 2 && to != 2);
    restart(&mut net, 0, 0);
    net.run(ms(4000));
    let retried = (net.submit(0, first.1, &[first.1 as u8; 10]).unwrap(), first.1);
    net.passes = Box::new(|_, _| true);
    net.run(ms(4000));
    assert!(retried.0 > first.0 && net.core(0).confirmed() > retried.0);
    assert!((0..10).all(|node| standing(&mut net, node) == [confirmed, retried]));
}

#[test]
fn random_crashes_and_partitions_lose_no_confirmed_order() {
    for seed in 0..8 {
        const NODES: usize = 8;
        let mut net = Net::new(NODES, seed).started();
        (net.loss, net.duplication) = (0.05, 0.05);
        let mut sent = vec![Vec::new(); NODES];
        let mut confirmed = vec![BTreeSet::new(); NODES];
        for step in 0..1500 {
            let node = net.rng.random_range(0..NODES);
            match net.rng.random_range(0..300) {
                0 => restart(&mut net, node, usize::MAX),
                1 if (0..NODES).all(|node| net.core(node).health().caught_up) => {
                    let kept = net.rng.random_range(0..=1) * net.nodes[node].disk.len() / 2;
                    restart(&mut net, node, kept);
                }
                2 => net.passes = Box::new(move |from, to| from != node && (step % 2 == 0 || to != node)),
                3 | 4 => net.passes = Box::new(|_, _| true),
                _ => sent[node].extend(net.submit(node, step, b"order").map(|sequence| (sequence, step))),
            }
            if net.core(node).accepted() == Sequence::ZERO {
                sent[node].retain(|order| order.1 == step);
            }
            let end = net.core(node).confirmed();
            confirmed[node].extend(sent[node].extract_if(.., |order| order.0 < end));
            net.run(ms(10));
        }
        net.passes = Box::new(|_, _| true);
        net.run(ms(8000));
        assert!(confirmed.iter().map(BTreeSet::len).sum::<usize>() > 500);
        for (publisher, confirmed) in confirmed.iter().enumerate() {
            let mut meanings = BTreeMap::new();
            for node in 0..NODES {
                let orders = net.handed_over(node, publisher);
                assert!(orders.is_sorted_by(|a, b| a.0 < b.0), "seed {seed}");
                assert!(orders.iter().all(|&(sequence, id)| *meanings.entry(sequence).or_insert(id) == id));
                assert!(
                    confirmed.is_subset(&orders.into_iter().collect()),
                    "seed {seed}, {publisher} to {node}"
                );
                assert!(!forks(&net, node).contains(&ForkKind::Equivocated));
            }
        }
    }
}

#[test]
fn epochs_rise_though_quick_starts_lose_their_disks_and_every_peer_restarts() {
    let mut net = Net::new(7, 5).started();
    net.publish(0, 1, 10, ms(500));
    let start_from_nothing = |net: &mut Net| {
        net.passes = Box::new(|_, _| true);
        restart(net, 0, 0);
        while net.core(0).health().refusal.is_some() {
            net.run(ms(1) / 4);
        }
        // Nobody hears of this epoch.
        net.passes = Box::new(|from, _| from != 0);
        net.publish(0, 1, 10, ms(200))[0].0
    };
    let mut firsts: Vec<_> = (0..4).map(|_| start_from_nothing(&mut net)).collect();
    (1..7).for_each(|node| restart(&mut net, node, usize::MAX));
    firsts.push(start_from_nothing(&mut net));
    assert!(firsts.is_sorted(), "{firsts:?}");
}

#[test]
fn an_accepted_order_that_never_left_outlasts_a_stray_from_the_disk_before() {
    let mut net = Net::new(10, 6).started();
    net.publish(0, 1, 10, ms(500));
    let stray = strand_an_order(&mut net, 5, &[]);
    restart(&mut net, 0, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    net.passes = Box::new(|from, _| from != 0);
    let sequence = net.submit(0, 1, b"order").unwrap();
    net.run(ms(5));
    assert!(net.core(0).accepted() > sequence);
    restart(&mut net, 0, usize::MAX);
    net.passes = Box::new(|_, _| true);
    net.wait_until_open();
    assert!(!net.handed_over(0, 0).contains(&stray));
    assert_eq!(net.retry(0, 1, b"order"), Ok(sequence));
    net.run(ms(4000));
    assert!(net.core(0).confirmed() > sequence);
    assert!((0..10).all(|node| net.handed_over(node, 0).last() == Some(&(sequence, 1))));
    assert!(net.submit(0, stray.1, &[stray.1 as u8; 10]).unwrap() > sequence);
}

const HOUR_NS: i64 = 3_600_000_000_000;

#[test]
fn epochs_that_nobody_heard_of_rise_whatever_the_clocks_do() {
    for seed in 0..8 {
        let mut net = Net::new(7, seed).started();
        let mut epochs = Vec::new();
        for hours in [5, 0, -1, -2] {
            // Only the others' disks remember the last epoch.
            for node in 0..7 {
                net.nodes[node].clock_step_ns = hours * HOUR_NS;
                restart(&mut net, node, if node == 0 { 0 } else { usize::MAX });
            }
            net.passes = Box::new(|_, _| true);
            while net.core(0).health().refusal.is_some() {
                net.run(ms(1) / 4);
            }
            net.passes = Box::new(|from, _| from != 0);
            epochs.push(net.publish(0, 1, 10, ms(200))[0].0);
        }
        assert!(epochs.is_sorted_by(|a, b| a < b), "{epochs:?}");
    }
}

#[test]
fn epochs_rise_though_every_disk_is_lost() {
    for seed in 0..8 {
        let mut net = Net::new(7, seed).started();
        net.run(ms(6000));
        net.nodes[0].clock_step_ns = -HOUR_NS;
        let mut epochs = Vec::new();
        for _ in 0..2 {
            // Every node restarts from before the last epoch, so that nothing but the clocks remembers it.
            (0..7).for_each(|node| net.kill(node));
            (0..7).for_each(|node| net.nodes[node].disk.clear());
            (0..7).for_each(|node| net.start(node));
            net.wait_until_open();
            epochs.push(net.publish(0, 1, 10, ms(2000))[0].0);
        }
        assert!(epochs[0] < epochs[1], "{epochs:?}");
    }
}

#[test]
fn a_minority_of_fast_clocks_neither_raises_a_publishers_numbers_nor_holds_it_up() {
    let mut net = Net::new(7, 13).started();
    (1..4).for_each(|node| net.nodes[node].clock_step_ns = 100_000 * HOUR_NS);
    restart(&mut net, 0, usize::MAX);
    net.run(ms(3000));
    let sequence = net.submit(0, 1, b"order").unwrap();
    assert!(sequence.0 < net.clock(0).wall.as_nanos() / 1000 + 60_000_000);
}

#[test]
fn a_peer_that_holds_a_stray_from_a_fast_clock_gets_the_next_epoch_after_the_peers_restart() {
    let mut net = Net::new(7, 11).started();
    net.nodes[0].clock_step_ns = HOUR_NS;
    restart(&mut net, 0, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    let stray = strand_an_order(&mut net, 5, &[]);
    net.nodes[0].clock_step_ns = 0;
    [1, 2, 3, 4, 6].into_iter().for_each(|node| restart(&mut net, node, usize::MAX));
    restart(&mut net, 0, 0);
    net.run(ms(8000));
    let orders = net.publish(0, 3, 10, ms(500));
    assert!(net.core(0).confirmed() > orders[2].0 && orders[0].0 > stray.0);
    net.passes = Box::new(|_, _| true);
    net.run(ms(5000));
    assert!((0..7).all(|node| net.handed_over(node, 0).ends_with(&orders)));
}
