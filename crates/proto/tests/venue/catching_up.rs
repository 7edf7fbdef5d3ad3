//! A node that lacks much: far away, behind a policer, or new to a long history.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use evencast_proto::Store;
use evencast_proto::wire::Frame;
use evencast_types::{Rules, Sequence};

use crate::faults::{heal, split};
use crate::net::{Net, id, member, ms, roster};
use crate::strays::Losing;

const PUBLISHER: usize = 0;
const LATE: usize = 3;

/// Three nodes in one city, and one more so far from them.
fn venue(one_way_ms: u64, rules: Rules) -> Net {
    let mut net = Net::new(4, 1);
    net.roster = roster((0..4).map(member).collect(), rules);
    (net.places_us, net.is_tapped) = (vec![0, 0, 0, one_way_ms * 1000], false);
    net.started()
}

fn head(net: &mut Net, node: usize) -> Sequence {
    net.core(node).store().last(id(PUBLISHER)).map_or(Sequence::ZERO, |batch| batch.header().end())
}

/// How many orders the late node lacks.
fn lacks(net: &mut Net) -> u64 {
    head(net, PUBLISHER).since(head(net, LATE))
}

/// So many orders of so many bytes every 10 ms.
fn flow(net: &mut Net, orders: usize, bytes: usize, seconds: u64) {
    for _ in 0..100 * seconds {
        net.publish(PUBLISHER, orders, bytes, Duration::ZERO);
        net.run(ms(10));
    }
}

/// The late node's port has a bucket of so many datagrams, and gains one in each `refill`.
fn run_policed(net: &mut Net, bucket: u32, refill: Duration, seconds: u32) {
    let (clock, full_at) = (Rc::new(Cell::new(net.now)), Cell::new(net.now));
    let now = Rc::clone(&clock);
    net.passes = Box::new(move |_, to| {
        let has_token = full_at.get() < now.get() + refill * bucket;
        if to == LATE && has_token {
            full_at.set(full_at.get().max(now.get()) + refill);
        }
        to != LATE || has_token
    });
    // The ideal tape would bring batches past the policer.
    let usual = std::mem::replace(&mut net.tape().fetched_bytes_per_s, 1.0);
    for _ in 0..5000 * seconds {
        net.run(ms(1) / 5);
        clock.set(net.now);
    }
    net.tape().fetched_bytes_per_s = usual;
    heal(net);
}

fn assert_a_far_node_gains(away_s: u64, loss: f64, within_s: u64) {
    let mut net = venue(150, Rules::default());
    net.kill(LATE);
    flow(&mut net, 35, 4096, away_s);
    net.start(LATE);
    net.loss = loss;
    flow(&mut net, 35, 4096, within_s);
    assert!(lacks(&mut net) < 3500, "it lacks {} orders", lacks(&mut net));
}

#[test]
fn a_far_node_gains_on_a_flow_near_the_venues_rate() {
    assert_a_far_node_gains(3, 0.0, 7);
}

#[test]
fn a_far_node_gains_on_a_flow_near_the_venues_rate_though_its_path_loses_datagrams() {
    assert_a_far_node_gains(4, 0.005, 8);
}

#[test]
fn a_batch_that_is_larger_than_a_policers_bucket_gets_through() {
    // 20, 2 and 0.8 Mbit/s.
    for (bucket, refill_us) in [(15, 400), (4, 4000), (15, 10_000)] {
        let mut net = venue(1, Rules::default());
        net.publish(PUBLISHER, 300, 200, Duration::ZERO);
        run_policed(&mut net, bucket, Duration::from_micros(refill_us), 10);
        assert_eq!(lacks(&mut net), 0, "with a bucket of {bucket} and {refill_us} us a datagram");
    }
}

/// The late node has been down for 200 s of trading at nine tenths of the rate.
fn long_history(one_way_ms: u64, bytes: usize) -> Net {
    let mut net = venue(one_way_ms, Rules { max_orders_per_s: 100, ..Rules::default() });
    net.kill(LATE);
    net.publish(PUBLISHER, 18_000, bytes, ms(11));
    net.start(LATE);
    net
}

#[test]
fn history_that_most_peers_hold_comes_faster_than_the_venues_rate() {
    let mut net = long_history(1, 20);
    net.publish(PUBLISHER, 450, 20, ms(11));
    assert!(lacks(&mut net) < 10, "it lacks {} orders", lacks(&mut net));
}

#[test]
fn a_node_takes_no_order_while_most_peers_hold_history_that_it_lacks() {
    let mut net = long_history(1, 1000);
    for _ in 0..12 {
        run_policed(&mut net, 100, ms(4), 5);
        let health = net.core(LATE).health();
        assert!(!health.caught_up && health.refusal.is_some(), "{health:?}");
    }
    assert!(lacks(&mut net) > 0, "the link is too good for this test");
    net.wait_until_open();
    assert_eq!(lacks(&mut net), 0);
}

#[test]
fn a_cut_does_not_let_a_node_start_without_the_history() {
    for cut_s in [12, 50] {
        let mut net = long_history(1, 1000);
        while head(&mut net, LATE) == Sequence::ZERO {
            net.run(ms(1));
        }
        split(&mut net, &[&[0, 1, 2]]);
        net.run(ms(cut_s * 1000));
        for _ in 0..6 {
            run_policed(&mut net, 100, ms(4), 1);
            let health = net.core(LATE).health();
            assert!(!health.caught_up && health.refusal.is_some(), "{cut_s} s: {health:?}");
        }
        assert!(lacks(&mut net) > 0, "the link is too good for this test");
        net.wait_until_open();
        assert_eq!(lacks(&mut net), 0);
    }
}

#[test]
fn nor_does_a_cut_that_comes_when_only_some_peers_have_told_of_the_history() {
    for first_heard in [&[0, LATE][..], &[0, 1, LATE]] {
        let mut net = Net::new(5, 1);
        (net.places_us, net.is_tapped) = (vec![0; 5], false);
        let mut net = net.started();
        net.kill(LATE);
        net.publish(PUBLISHER, 2000, 4000, ms(2));
        split(&mut net, &[&[0, 1, 2, 4], first_heard]);
        net.start(LATE);
        while head(&mut net, LATE) == Sequence::ZERO {
            net.run(ms(1));
        }
        split(&mut net, &[&[0, 1, 2, 4]]);
        net.run(ms(12_000));
        net.kill(4);
        for node in 0..LATE {
            net.core(node).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Repair { .. }))));
        }
        heal(&mut net);
        net.run(ms(5000));
        assert!(lacks(&mut net) > 0, "the link is too good for this test");
        assert!(net.core(LATE).health().refusal.is_some(), "{first_heard:?}");
    }
}

#[test]
fn orders_missed_in_a_partition_come_within_three_seconds_however_high_ids_go() {
    let mut net = venue(1, Rules::default());
    let founding = net.roster.clone();
    net.set_roster(roster([0, 1, 2, 3, 60_000].map(member).into(), Rules::default()));
    net.set_roster(founding);
    net.run(ms(5000));
    for _ in 0..3 {
        split(&mut net, &[&[0, 1, 2]]);
        net.publish(PUBLISHER, 10, 20, ms(1));
        net.run(ms(3000));
        heal(&mut net);
        net.run(ms(3000));
        assert_eq!(lacks(&mut net), 0);
    }
}

/// On links of 1 Gbit/s, with a flow of 15 MB/s.
fn time_to_catch_up(one_way_ms: u64, away_s: u64) -> Duration {
    let mut net = Net::new(4, 1);
    (net.places_us, net.is_tapped, net.link_mbit_s) = (vec![0, 0, 0, one_way_ms * 1000], false, 1000);
    let mut net = net.started();
    net.kill(LATE);
    flow(&mut net, 37, 4096, away_s);
    net.start(LATE);
    let began = net.now;
    while lacks(&mut net) > 1000 && net.now < began + ms(12_000) {
        net.publish(PUBLISHER, 37, 4096, Duration::ZERO);
        net.run(ms(10));
    }
    net.now - began
}

#[test]
fn a_near_node_catches_up_on_the_venues_full_rate_in_a_quarter_of_its_absence() {
    assert!(time_to_catch_up(0, 8) <= ms(2000));
}

#[test]
fn a_far_node_goes_on_gaining_when_no_more_live_copies_can_wait() {
    assert!(time_to_catch_up(140, 16) <= ms(5800));
}

#[test]
#[ignore = "it takes gigabytes of memory"]
fn a_far_node_catches_up_on_30_s_of_the_venues_full_rate_in_10_s() {
    assert!(time_to_catch_up(140, 30) <= ms(10_000));
}

#[test]
fn a_far_node_that_lacks_a_little_of_many_chains_fetches_them_together() {
    const PUBLISHERS: usize = 80;
    let mut net = Net::new(PUBLISHERS + 1, 2);
    net.places_us = Vec::from_iter((0..PUBLISHERS as u64).map(|it| it % 5 * 1000).chain([150_000]));
    net.is_tapped = false;
    let mut net = net.started();
    net.tape().fetched_bytes_per_s = 1.0;
    let round = |net: &mut Net, orders| {
        (0..PUBLISHERS).for_each(|publisher| _ = net.publish(publisher, orders, 200, Duration::ZERO));
        net.run(ms(200));
    };
    let ends = |net: &mut Net, node| {
        Vec::from_iter(
            (0..PUBLISHERS).map(|it| net.core(node).store().last(id(it)).map(|it| it.header().end())),
        )
    };
    net.passes = Box::new(|from, to| from.max(to) < PUBLISHERS);
    (0..4).for_each(|_| round(&mut net, 30));
    net.run(ms(400));
    let missed = ends(&mut net, 0);
    heal(&mut net);
    round(&mut net, 1);
    // The later batch shows the hole. One round trip then brings a first batch or two, and the next the rest.
    net.run(ms(1100));
    let lacked = ends(&mut net, PUBLISHERS).iter().zip(&missed).filter(|(has, end)| has < end).count();
    assert_eq!(lacked, 0);
}

/// 202.3.
#[test]
fn a_node_whose_neighbours_are_too_busy_catches_up_from_afar() {
    const FAR: usize = 12;
    const LATE: usize = 15;
    let mut net = Net::new(LATE + 1, 2).with_clerks(0..4);
    net.places_us = Vec::from_iter((0..=LATE).map(|it| u64::from(it >= FAR) * 50_000));
    net.is_tapped = false;
    for node in 0..=LATE {
        // A link that is said to be slow stands for a thread that others have filled.
        net.link_mbit_s = if (FAR..LATE).contains(&node) { 20 } else { 10_000 };
        net.start(node);
    }
    net.run(ms(3500));
    net.wait_until_open();
    net.tape().fetched_bytes_per_s = 1.0;
    let round = |net: &mut Net| {
        (0..FAR).for_each(|publisher| _ = net.publish(publisher, 1, 4000, Duration::ZERO));
        net.run(ms(20));
    };
    let ends = |net: &mut Net, node| {
        Vec::from_iter((0..FAR).map(|it| net.core(node).store().last(id(it)).map(|it| it.header().end())))
    };
    net.passes = Box::new(|from, to| from.max(to) < LATE);
    (0..100).for_each(|_| round(&mut net));
    let (missed, healed_at) = (ends(&mut net, 0), net.now);
    heal(&mut net);
    while ends(&mut net, LATE).iter().zip(&missed).any(|(has, end)| has < end) {
        round(&mut net);
        net.run(ms(80));
    }
    // Its two feeders need 1.9 s for it.
    assert!(net.now - healed_at < ms(1000), "{:?}", net.now - healed_at);
}
