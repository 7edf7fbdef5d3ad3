//! A hole is given up only when nobody in reach will fill it.

use evencast_proto::batch::Place;
use evencast_proto::store::Hole;
use evencast_proto::wire::{Fetched, Frame};
use evencast_proto::{Conduct, Output, Production, Store};
use evencast_types::{Now, Sequence};

use crate::faults::{heal, replace_disk};
use crate::keys::revoke;
use crate::net::{Net, id, ms};

const NODES: usize = 20;
const AWAY: usize = NODES - 1;

/// One node misses node 0's orders, and only `keeper` retains them.
fn miss_orders(seed: u64, keeper: usize) -> (Net, Vec<(Sequence, u128)>) {
    let mut net = Net::new(NODES, seed).started();
    net.passes = Box::new(|from, to| from != AWAY && to != AWAY);
    let orders = net.publish(0, 20, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs((0..AWAY).filter(|&node| node != keeper), 2);
    heal(&mut net);
    (net, orders)
}

#[test]
fn orders_that_the_publisher_or_one_witness_still_holds_are_no_gap() {
    for (seed, keeper) in [(1, 0), (2, 0), (3, 3), (4, 10), (5, 13)] {
        let (mut net, orders) = miss_orders(seed, keeper);
        net.run(ms(5000));
        assert_eq!(net.handed_over(AWAY, 0), orders, "kept by {keeper}");
    }
}

#[test]
fn a_holder_whose_first_hello_is_lost_is_waited_for() {
    for (seed, keeper) in [(1, 0), (2, 0), (3, 3), (4, 10), (5, 13)] {
        let (mut net, orders) = miss_orders(seed, keeper);
        net.kill(AWAY);
        net.passes = Box::new(move |from, to| (from, to) != (AWAY, keeper));
        net.start(AWAY);
        net.run(ms(700));
        heal(&mut net);
        net.run(ms(5000));
        assert_eq!(net.handed_over(AWAY, 0), orders, "kept by {keeper}");
    }
}

/// Whether the node that was away ends with every order, if their only holder, the publisher, is down for so long.
/// After a restart, a long stop is waited for only if a subscriber has resumed there.
fn outlasts_the_publishers_stop(stop_ms: u64, is_restarted: bool) -> bool {
    let (mut net, orders) = miss_orders(9, 0);
    net.kill(0);
    if is_restarted {
        net.kill(AWAY);
        net.start(AWAY);
        net.core(AWAY).store_mut().is_resumed = stop_ms > 15_000;
    }
    net.run(ms(8000));
    assert_eq!(net.core(AWAY).health().refusal, None);
    assert!(!net.core(AWAY).health().caught_up);
    net.run(ms(stop_ms - 8000));
    net.start(0);
    net.run(ms(10_000));
    net.handed_over(AWAY, 0) == orders
}

#[test]
fn a_publisher_that_is_down_for_a_minute_is_waited_for() {
    assert!(outlasts_the_publishers_stop(60_000, false));
}

#[test]
fn a_publisher_that_restarts_is_waited_for_by_a_node_that_has_just_started() {
    assert!(outlasts_the_publishers_stop(12_000, true));
}

#[test]
fn a_publisher_that_is_down_is_waited_for_by_a_node_that_has_just_started() {
    assert!(outlasts_the_publishers_stop(60_000, true));
}

#[test]
fn and_by_a_new_disk_at_which_a_subscriber_has_resumed() {
    let (mut net, orders) = miss_orders(9, 0);
    net.kill(0);
    replace_disk(&mut net, AWAY);
    net.core(AWAY).store_mut().is_resumed = true;
    net.run(ms(60_000));
    net.start(0);
    net.run(ms(10_000));
    assert_eq!(net.handed_over(AWAY, 0), orders);
}

#[test]
fn a_resumed_replay_waits_for_a_silent_publisher_for_ninety_seconds_in_all() {
    let mut net = Net::new(5, 12).started();
    let orders = net.publish(0, 5, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs(1..5, 1);
    let last = net.core(4).store().last(id(0)).unwrap().header().previous;
    let hole = Hole { publisher: id(0), after: orders[0].0, last, is_damage: false };
    net.kill(0);
    net.core(4).store_mut().is_resumed = true;
    for (wait_ms, is_open) in [(85_000, true), (10_000, false), (5000, false)] {
        net.core(4).store_mut().asked = Some(hole);
        net.run(ms(wait_ms));
        assert_eq!(net.core(4).store().asked.is_some(), is_open, "{wait_ms}");
    }
}

/// 214.2. It answers all the questions that have queued, and one of those answers can pass for that to a fetch.
#[test]
fn a_paused_publisher_is_fetched_from_when_it_returns() {
    for pause_ms in (6000..6400).step_by(25) {
        assert_replayed_whole(pause_ms, |net| {
            net.core(3).store_mut().is_resumed = true;
            let back_at = net.now + ms(pause_ms);
            // The queue takes some time to read.
            let began = net.now;
            net.queued_until =
                Box::new(move |_, to, at| if to == 0 { at.max(back_at + (at - began) / 500) } else { at });
        });
    }
}

#[test]
fn time_out_of_touch_does_not_count_against_a_silent_publisher() {
    let (mut net, orders) = miss_orders(9, 0);
    net.kill(0);
    net.run(ms(8000));
    net.passes = Box::new(|from, to| from != AWAY && to != AWAY);
    net.run(ms(100_000));
    heal(&mut net);
    net.run(ms(20_000));
    net.start(0);
    net.run(ms(10_000));
    assert_eq!(net.handed_over(AWAY, 0), orders);
}

#[test]
fn a_publisher_that_stays_down_is_given_up_after_ninety_seconds() {
    let (mut net, orders) = miss_orders(10, 0);
    net.kill(0);
    net.run(ms(100_000));
    assert_eq!(net.handed_over(AWAY, 0), orders[18..]);
}

/// Says that it holds everything, and gives nothing.
struct Boastful;

impl Conduct<Production> for Boastful {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let Output::Frames { to, frames } = &output else { return out.push(output) };
        let mut unread = &frames[..];
        let kept = std::iter::from_fn(|| Frame::decode(&mut unread)).filter_map(|frame| match frame {
            Frame::Repair { .. } => None,
            Frame::Fetched { fetched } => {
                Some(Frame::Fetched { fetched: Fetched { sent: fetched.after, ..fetched } })
            }
            frame => Some(frame),
        });
        out.extend(kept.map(|frame| Output::Frames { to: *to, frames: frame.to_bytes() }));
    }
}

#[test]
fn a_witness_that_only_says_it_holds_them_delays_the_gap_by_seconds() {
    let (mut net, orders) = miss_orders(6, 3);
    net.core(3).set_conduct(Box::new(Boastful));
    net.kill(4);
    net.run(ms(10_000));
    assert_eq!(net.handed_over(AWAY, 0), orders[18..]);
}

#[test]
fn a_publisher_that_comes_and_goes_and_gives_nothing_is_given_up() {
    let mut net = Net::new(5, 12).started();
    let orders = net.publish(0, 5, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs(1..5, 1);
    let last = net.core(4).store().last(id(0)).unwrap().header().previous;
    net.core(4).store_mut().asked =
        Some(Hole { publisher: id(0), after: orders[0].0, last, is_damage: false });
    net.core(0).set_conduct(Box::new(Boastful));
    for _ in 0..48 {
        net.passes = Box::new(|from, to| (from, to) != (4, 0));
        net.run(ms(1500));
        heal(&mut net);
        net.run(ms(500));
    }
    assert_eq!(net.core(4).store().asked, None);
}

#[test]
fn many_holes_past_retention_are_given_up_together_and_those_that_one_peer_holds_are_not() {
    let mut net = Net::new(NODES, 7).started();
    let mut orders = Vec::new();
    for serial in 0..200 {
        net.passes = Box::new(move |from, to| from != AWAY && (to != AWAY || (from == 0 && serial % 2 == 1)));
        orders.extend(net.publish(0, 1, 10, ms(250)));
    }
    (0..AWAY).for_each(|node| net.core(node).store_mut().retain_last(if node == 3 { 20 } else { 2 }));
    net.tape().retire_all();
    heal(&mut net);
    net.run(ms(8000));
    let kept = orders.iter().enumerate().filter(|(serial, _)| serial % 2 == 1 || *serial >= 180);
    assert_eq!(net.handed_over(AWAY, 0), kept.map(|(_, order)| *order).collect::<Vec<_>>());
}

#[test]
fn one_peer_can_name_a_signed_batch_for_a_subscribers_gap_and_all_of_them_no_other() {
    for (holders, is_taken) in [(1, true), (AWAY, false)] {
        let mut net = Net::new(NODES, 8).started();
        let orders = net.publish(0, 5, 10, ms(100));
        net.run(ms(500));
        net.wrap_logs(holders..AWAY, 0);
        if !is_taken {
            revoke(&mut net);
            // The tape names the chain's last batch, so peers offer the one before it.
            (1..AWAY).for_each(|node| net.core(node).store_mut().lose(id(0), orders[4].0));
        }
        // No peer has a batch of this hash.
        let last = Place { end: orders[4].0 + 1000, hash: [7; 32] };
        let hole = Hole { publisher: id(0), after: orders[0].0, last, is_damage: false };
        for _ in 0..10 {
            net.core(AWAY).store_mut().asked = Some(hole);
            while net.core(AWAY).store().asked == Some(hole) {
                net.run(ms(1));
            }
            let offer = net.core(AWAY).store_mut().asked.take();
            assert_eq!(offer.is_some(), is_taken);
            net.run(ms(1000));
        }
    }
}

#[test]
fn the_wait_for_a_dead_publisher_costs_none_of_the_orders_that_peers_retire_meanwhile() {
    let mut net = Net::new(5, 11).started();
    net.passes = Box::new(|from, to| from != 4 && to != 4);
    let orders = net.publish(0, 3000, 4000, ms(10));
    net.run(ms(1000));
    net.kill(0);
    (1..4).for_each(|node| net.wrap_logs([node], 600 * node));
    let mut oldest = Sequence::MAX;
    let _ = net.core(3).store().read(id(0), Sequence::ZERO, &mut |batch| {
        oldest = batch.header().first;
        std::ops::ControlFlow::Break(())
    });
    heal(&mut net);
    net.run(ms(20_000));
    net.wrap_logs(1..4, 2);
    net.run(ms(90_000));
    let held = &orders[orders.partition_point(|it| it.0 < oldest)..];
    assert!(held.len() >= 1800 && held.len() < 3000);
    assert!(net.handed_over(4, 0) == held, "{} of {}", net.handed_over(4, 0).len(), held.len());
}

/// A subscriber at node 3 needs twenty large batches that only their publisher holds. Returns how many seconds it waits.
fn assert_replayed_whole(seed: u64, spoil: impl FnOnce(&mut Net)) -> u64 {
    let mut net = Net::new(4, seed).started();
    let burst = |_| {
        net.run(ms(300));
        net.publish(0, 14, 4000, ms(0))[0].0
    };
    let firsts = Vec::from_iter((0..21).map(burst));
    net.run(ms(1000));
    net.wrap_logs(1..4, 1);
    let last = net.core(3).store().last(id(0)).unwrap().header().previous;
    net.core(3).store_mut().asked = Some(Hole { publisher: id(0), after: firsts[0], last, is_damage: false });
    spoil(&mut net);
    let asked_at = net.now;
    while net.core(3).store().asked.is_some() {
        net.run(ms(1000));
    }
    let mut oldest = Sequence::MAX;
    let _ = net.core(3).store().read(id(0), firsts[0], &mut |batch| {
        oldest = batch.header().first;
        std::ops::ControlFlow::Break(())
    });
    assert_eq!(oldest, firsts[0], "seed {seed}");
    (net.now - asked_at).as_secs()
}

/// 100.1.
#[test]
fn a_lossy_link_turns_no_replay_into_a_gap() {
    for seed in 0..8 {
        assert_replayed_whole(seed, |net| net.loss = 0.25);
    }
}

/// The script on real daemons allows a minute for 8 MB, and this is 1.1 MB.
#[test]
#[should_panic(expected = "open bug 100.1")]
fn nor_does_it_make_a_replay_crawl() {
    let seconds = [0, 1, 2].map(|seed| assert_replayed_whole(seed, |net| net.loss = 0.2));
    assert!(seconds.iter().all(|&it| it <= 8), "open bug 100.1: {seconds:?} s");
}

/// 100.2.
#[test]
fn a_closed_chain_that_every_peer_has_retired_whole_ends_in_a_gap() {
    for loses_disk in [false, true] {
        let mut net = Net::new(7, 3).started();
        net.publish(0, 2, 10, ms(300));
        net.kill(6);
        net.publish(0, 2, 10, ms(1000));
        net.kill(0);
        net.set_roster(crate::upgrades::without_node_0(7));
        net.run(ms(3000));
        (1..6).for_each(|node| net.core(node).store_mut().retire_whole(id(0)));
        net.wrap_logs(1..6, 2);
        net.nodes[6].disk.retain(|_| !loses_disk);
        for _ in 0..2 {
            net.start(6);
            net.run(ms(10_000));
            assert!(net.core(6).health().caught_up);
            let closing = |node| net.records(node).iter().find_map(|it| it.closes());
            assert!(closing(1).is_some() && closing(6) == closing(1));
            net.kill(6);
        }
    }
}

/// 204.3.
#[test]
fn a_closed_chain_whose_end_a_peer_has_passed_over_ends_in_a_gap() {
    let mut net = Net::new(4, 3).with_clerks([1]).started();
    for node in [3, 2, 0] {
        net.publish(0, 10, 1000, ms(10));
        net.run(ms(1500));
        net.kill(node);
    }
    net.set_roster(crate::upgrades::without_node_0(4));
    net.run(ms(3000));
    net.core(1).store_mut().retire_whole(id(0));
    net.wrap_logs([], 0);
    for node in [2, 3] {
        net.start(node);
        net.run(ms(20_000));
        assert!(net.core(node).health().caught_up, "node {node}");
        let closing = |node| net.records(node).iter().find_map(|it| it.closes());
        assert!(closing(1).is_some() && closing(node) == closing(1), "node {node}");
    }
}
