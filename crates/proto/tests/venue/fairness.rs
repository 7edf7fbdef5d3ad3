use std::time::Duration;

use evencast_distance::FixedDelays;
use evencast_proto::batch::Receipt;
use evencast_proto::wire::{Datagram, Fetch, Frame, Lane};
use evencast_proto::{Conduct, Output, Production, Record, RoutePolicy, WireCosts};
use evencast_types::{Now, Sequence};

use crate::net::{Net, id, ms};

const TIGHT: Duration = Duration::from_micros(150);

/// Passes on no shards.
struct Withhold;

impl Conduct<Production> for Withhold {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let is_shard = |mut frames: &[u8]| matches!(Frame::decode(&mut frames), Some(Frame::Shard { .. }));
        if !matches!(&output, Output::Frames { frames, .. } if is_shard(frames)) {
            out.push(output);
        }
    }
}

#[test]
fn every_peer_reads_together_by_either_route_at_any_size() {
    for route in [RoutePolicy::Direct, RoutePolicy::Relayed] {
        let mut net = Net::new(42, 1);
        net.route = route;
        let mut net = net.started();
        let orders = [0, 200, 4096].map(|bytes| net.publish(1, 3, bytes, ms(5))).concat();
        net.run(ms(500));
        net.assert_everyone_has(1, &orders);
        for node in (0..42).filter(|&node| node != 1) {
            assert_eq!(net.lags(node).len(), 9);
            assert!(net.lags(node).iter().all(|&lag| lag < TIGHT), "{route:?} {node} {:?}", net.lags(node));
        }
        assert_eq!(net.core(1).counters().batches_relayed, if route == RoutePolicy::Relayed { 9 } else { 0 });
    }
}

#[test]
fn a_lone_order_waits_only_for_the_disk_and_the_farthest_peer() {
    let mut net = Net::new(7, 2).started();
    let submitted = net.now;
    net.publish(0, 1, 100, ms(500));
    assert!(net.nodes[3].reads[0].0 - submitted < net.delay(0, 3) + ms(1) + TIGHT);
}

#[test]
fn the_node_relays_large_batches_and_sends_small_ones_directly() {
    let mut net = Net::new(70, 3).started();
    net.publish(0, 1, 100, ms(200));
    assert_eq!((net.core(0).counters().batches_direct, net.core(0).counters().batches_relayed), (1, 0));
    net.publish(0, 8, 4000, Duration::ZERO);
    net.run(ms(200));
    assert_eq!(net.core(0).counters().batches_relayed, 1);
}

#[test]
fn withholding_relays_make_nobody_late() {
    let mut net = Net::new(70, 4);
    net.route = RoutePolicy::Relayed;
    let mut net = net.started();
    (0..70).filter(|node| node % 6 == 5).for_each(|node| net.core(node).set_conduct(Box::new(Withhold)));
    net.publish(0, 30, 3000, ms(4));
    net.run(ms(300));
    assert!((1..70).all(|node| net.lags(node).len() == 30 && net.lags(node).iter().all(|&lag| lag < TIGHT)));
}

#[test]
fn a_small_city_that_is_two_thirds_withholders_is_never_late() {
    for (hosts, bytes) in [(6, 3000), (7, 100), (12, 4096), (24, 3000)] {
        let mut net = Net::new(hosts + 1, 8);
        net.route = RoutePolicy::Relayed;
        net.places_us = (0..=hosts).map(|node| if node == 0 { 0 } else { 50_000 }).collect();
        let mut net = net.started();
        (1..=hosts * 2 / 3).for_each(|node| net.core(node).set_conduct(Box::new(Withhold)));
        net.publish(0, 40, bytes, ms(4));
        net.run(ms(300));
        let lags = net.lags(hosts);
        assert!(lags.len() == 40 && lags.iter().all(|&lag| lag < TIGHT), "{hosts} hosts: {lags:?}");
    }
}

#[test]
fn a_peer_alone_among_withholders_soon_gets_its_shards_directly() {
    let mut net = Net::new(70, 5);
    net.route = RoutePolicy::Relayed;
    let mut net = net.started();
    (0..70)
        .filter(|node| node % 7 == 1 && *node != 1)
        .for_each(|node| net.core(node).set_conduct(Box::new(Withhold)));
    let orders = net.publish(0, 40, 3000, ms(20));
    net.run(ms(300));
    net.assert_everyone_has(0, &orders);
    assert!(net.core(1).counters().keys_without_body > 0);
    assert!(net.lags(1)[20..].iter().all(|&lag| lag < TIGHT), "{:?}", net.lags(1));
}

/// Passes on no shards of one body in this many, and repairs nothing.
struct Drip(u64);

impl Conduct<Production> for Drip {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let is_kept = |mut frames: &[u8]| match Frame::decode(&mut frames) {
            Some(Frame::Shard { shard }) => shard.body % self.0 == 0,
            other => matches!(other, Some(Frame::Repair { .. })),
        };
        if !matches!(&output, Output::Frames { frames, .. } if is_kept(frames)) {
            out.push(output);
        }
    }
}

#[test]
fn colluders_who_fill_a_city_cannot_keep_a_peer_late_however_seldom_they_withhold() {
    for one_in in [1, 40, 100] {
        let mut net = Net::new(9, 11);
        net.route = RoutePolicy::Relayed;
        net.places_us = (0..9).map(|node| [0, 70_000].get(node).copied().unwrap_or(100_000)).collect();
        let mut net = net.started();
        (3..9).for_each(|node| net.core(node).set_conduct(Box::new(Drip(one_in))));
        // Past the minute for which a publisher honours one request for a bypass.
        net.publish(0, 3500, 100, ms(20));
        net.run(ms(1000));
        let lags = net.lags(2);
        assert!(lags.len() == 3500 && lags.iter().any(|&lag| lag > TIGHT));
        // Nothing can help in the second after the first withheld body, while the publisher has yet to hear.
        let first = lags.iter().position(|&lag| lag > TIGHT).unwrap();
        let harm = lags[..first].iter().chain(&lags[first + 50..]).sum::<Duration>() / 3450;
        assert!(harm < Duration::from_micros(250), "one in {one_in}: {harm:?}");
        assert!(lags[2900..].iter().all(|&lag| lag < TIGHT), "one in {one_in}: the bypass lapsed");
    }
}

#[test]
fn nothing_shows_an_order_before_its_instant() {
    let mut net = Net::new(7, 6).started();
    net.publish(0, 1, 100, Duration::ZERO);
    let fetch = Frame::Fetch {
        fetch: Fetch {
            publisher: id(0),
            after: Sequence::ZERO,
            until: Sequence::MAX,
            limit_bytes: 9000,
            gap_us: 0,
        },
    };
    while net.nodes[3].reads.is_empty() {
        assert_eq!(net.handed_over(0, 0), []);
        assert_eq!(net.core(0).counters().orders_published, 0);
        (0..7).for_each(|node| net.send_frames(2, node, &fetch.to_bytes()));
        net.run(ms(1) / 4);
    }
    net.run(ms(1));
    assert!(net.core(0).counters().fetches_served > 400);
    assert!(net.lags(3)[0] < TIGHT);
}

/// Node 1 loses its copies of two batches, and all the while sends its neighbours what `pry` makes of the
/// second one's receipt. Returns how long after them it reads the first.
fn lag_while_prying(pry: impl Fn(Receipt) -> Vec<Frame<'static>>) -> Duration {
    let mut net = Net::new(6, 9);
    net.places_us = vec![0, 50_000, 50_000, 50_000, 50_000, 50_000];
    let mut net = net.started();
    net.passes = Box::new(|from, to| (from, to) != (0, 1));
    net.publish(0, 2, 100, ms(4));
    let Some(Record::Signed(second)) = net.records(0).last() else { panic!("both batches are held") };
    let frames: Vec<u8> = pry(second.receipt()).iter().flat_map(Frame::to_bytes).collect();
    for _ in 0..400 {
        (2..6).for_each(|node| net.send_frames(1, node, &frames));
        net.run(ms(1) / 4);
    }
    net.lags(1)[0]
}

#[test]
fn only_the_proof_of_a_loss_gets_a_batch_sooner_than_waiting_for_a_digest() {
    let fetch = || Frame::Fetch {
        fetch: Fetch {
            publisher: id(0),
            after: Sequence::ZERO,
            until: Sequence::MAX,
            limit_bytes: 9000,
            gap_us: 0,
        },
    };
    let showing = |receipt| vec![Frame::Receipt { receipt: Box::new(receipt) }, fetch()];
    let guessing = |mut receipt: Receipt| {
        receipt.header.previous.hash[31] ^= 1;
        showing(receipt)
    };
    let patient = lag_while_prying(|_| Vec::new());
    for pried in [lag_while_prying(|_| vec![fetch()]), lag_while_prying(guessing)] {
        assert!(pried + TIGHT > patient, "{pried:?}, and {patient:?} by waiting");
    }
    assert!(lag_while_prying(showing) < ms(1));
}

#[test]
fn a_peer_that_reads_far_too_early_passes_nothing_on_before_the_instant() {
    let mut net = Net::new(4, 10);
    net.places_us = vec![0, 0, 0, 150_000];
    net.estimator = Box::new(|_| Box::new(FixedDelays::ByPeer([0, 150, 0, 150].map(ms).into())));
    let mut net = net.started();
    net.publish(0, 1, 100, ms(1000));
    let [early, beside, far] = [1, 2, 3].map(|node| net.lags(node)[0]);
    assert!(far > early + ms(140), "{far:?}");
    assert!(beside + TIGHT > far, "{beside:?} against {far:?}");
}

#[test]
fn a_hole_is_filled_as_soon_as_the_next_batch_shows_it() {
    let mut net = Net::new(14, 10).started();
    net.passes = Box::new(|from, to| (from, to) != (0, 3));
    let mut orders = net.publish(0, 1, 100, ms(3));
    net.passes = Box::new(|_, _| true);
    orders.extend(net.publish(0, 1, 100, ms(200)));
    net.assert_everyone_has(0, &orders);
    assert!((ms(3)..ms(5)).contains(&net.lags(3)[0]), "{:?}", net.lags(3));
}

#[test]
fn outlying_sites_share_their_metros_shards_and_read_on_time() {
    let mut net = Net::new(40, 7);
    net.route = RoutePolicy::Relayed;
    net.places_us =
        (0..40).map(|node| [0, 53_000, 52_900, 47_000].get(node).copied().unwrap_or(50_000)).collect();
    let mut net = net.started();
    net.recording = Some(Vec::new());
    net.publish(0, 1, 3000, ms(100));
    assert!((1..40).all(|node| net.lags(node)[0] < TIGHT));
    let is_from_publisher = |datagram: &[u8]| matches!(Datagram::decode(datagram), Some(Datagram::Sealed(it)) if it.lane == Lane::Body);
    let shards: Vec<_> = net.recording.unwrap().into_iter().filter(|(_, it)| is_from_publisher(it)).collect();
    // One set for all: enough for any third of the 36 relays, and a spare for each outlying site.
    let dealt_to = |site| shards.iter().filter(|(node, _)| *node == site).count();
    assert_eq!((shards.len(), [1, 2, 3].map(dealt_to)), (31, [1; 3]));
}

#[test]
fn outlying_sites_feed_each_other_when_their_whole_metro_withholds() {
    let mut net = Net::new(28, 12);
    net.route = RoutePolicy::Relayed;
    net.places_us =
        (0..28).map(|node| [0, 52_500, 50_000][usize::from(node > 0) + usize::from(node > 9)]).collect();
    let mut net = net.started();
    (10..28).for_each(|node| net.core(node).set_conduct(Box::new(Withhold)));
    net.publish(0, 100, 3000, ms(4));
    net.run(ms(300));
    for lags in (1..10).map(|node| net.lags(node)) {
        assert!(lags.len() == 100 && lags[0] < ms(1) && lags[1..].iter().all(|&lag| lag < TIGHT), "{lags:?}");
    }
}

#[test]
fn peers_that_are_bypassed_still_serve_those_that_are_not() {
    let mut net = Net::new(13, 8);
    net.route = RoutePolicy::Relayed;
    net.places_us = (0..13).map(|node| if node == 0 { 0 } else { 50_000 }).collect();
    let mut net = net.started();
    (1..=8).for_each(|node| net.core(node).set_conduct(Box::new(Withhold)));
    (9..=11).for_each(|node| net.send_frames(node, 0, &Frame::Bypass {}.to_bytes()));
    net.run(ms(300));
    net.publish(0, 40, 4096, ms(4));
    net.run(ms(300));
    for node in 9..=12 {
        let lags = net.lags(node);
        assert!(lags.len() == 40 && lags.iter().all(|&lag| lag < TIGHT), "node {node}: {lags:?}");
    }
}

#[test]
fn relays_that_have_struck_once_cannot_delay_a_publisher_that_has_never_used_them() {
    let mut net = Net::new(42, 5);
    net.route = RoutePolicy::Relayed;
    net.places_us = (0..42).map(|node| if node < 2 { 0 } else { 50_000 }).collect();
    let mut net = net.started();
    (6..42).for_each(|node| net.core(node).set_conduct(Box::new(Withhold)));
    net.publish(0, 4, 4000, ms(4));
    net.run(ms(1000));
    net.publish(1, 30, 4000, ms(4));
    net.run(ms(1000));
    for lags in (2..6).map(|node| net.lags(node)) {
        assert!(lags.len() == 34 && lags[..4].iter().any(|&lag| lag > TIGHT), "{lags:?}");
        assert!(lags[4..].iter().all(|&lag| lag < TIGHT), "{lags:?}");
    }
}

#[test]
fn a_sender_that_has_become_slow_brings_each_peer_only_a_key_more() {
    let datagrams = |copy_ns, order_bytes| {
        let mut net = Net::new(30, 3);
        net.places_us = (0..30).map(|node| if node == 0 { 0 } else { 50_000 }).collect();
        let mut net = net.started();
        net.core(0).set_costs(WireCosts { copy_ns, threads: 1, link_mbit_s: 25_000 });
        net.recording = Some(Vec::new());
        let orders = net.publish(0, 20, order_bytes, ms(40));
        net.run(ms(100));
        let received = net.recording.take().unwrap().len();
        net.assert_everyone_has(0, &orders);
        received
    };
    // A key ahead of which the body has gone keeps a slow sender's crowd together. Relays would triple the count.
    for (order_bytes, keys) in [(200, 0), (4000, 20 * 29)] {
        let [quick, starved] = [1000, 200_000].map(|copy_ns| datagrams(copy_ns, order_bytes));
        assert!(starved <= quick + keys + quick / 50, "{order_bytes} bytes: {starved} against {quick}");
    }
}
