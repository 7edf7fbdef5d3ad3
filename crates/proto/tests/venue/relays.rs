use std::time::Duration;

use evencast_proto::wire::Frame;
use evencast_proto::{Conduct, Output, Production, RoutePolicy, postpone};
use evencast_types::{Now, OrderId};

use crate::net::{Net, ms};

const TIGHT: Duration = Duration::from_micros(150);

/// Passes on no true shard and gives no true repair.
#[derive(Clone, Copy, Debug)]
enum Fail {
    Silently,
    /// With one bit changed, which a shard does not show until its key comes.
    Falsely,
}

impl Conduct<Production> for Fail {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let is_served = |mut frames: &[u8]| {
            matches!(Frame::decode(&mut frames), Some(Frame::Shard { .. } | Frame::Repair { .. }))
        };
        match (output, self) {
            (Output::Frames { frames, .. }, Self::Silently) if is_served(&frames) => {}
            (Output::Frames { to, frames }, Self::Falsely) if is_served(&frames) => {
                let mut frames = frames.to_vec();
                frames[100] ^= 1;
                out.push(Output::Frames { to, frames: frames.into() });
            }
            (output, _) => out.push(output),
        }
    }
}

/// The publisher is node 0. Each city is its number of members and its distance from the publisher.
fn venue(cities: &[(usize, u64)], seed: u64) -> Net {
    let places_us = cities.iter().flat_map(|&(members, us)| std::iter::repeat_n(us, members));
    let places_us: Vec<_> = [0].into_iter().chain(places_us).collect();
    let mut net = Net::new(places_us.len(), seed);
    (net.route, net.places_us) = (RoutePolicy::Relayed, places_us);
    net.started()
}

#[test]
fn a_large_city_of_which_a_third_serves_has_even_its_first_bodies_before_their_keys() {
    for fail in [Fail::Silently, Fail::Falsely] {
        let mut net = venue(&[(45, 50_000)], 1);
        (1..=30).for_each(|node| net.core(node).set_conduct(Box::new(fail)));
        net.publish(0, 20, 4096, ms(4));
        net.run(ms(300));
        for node in 31..=45 {
            assert_eq!(
                (net.lags(node).len(), net.core(node).counters().keys_without_body),
                (20, 0),
                "{fail:?}"
            );
        }
    }
}

#[test]
fn spares_stay_with_their_holders_while_relays_serve() {
    let mut net = venue(&[(45, 50_000)], 2);
    net.recording = Some(Vec::new());
    net.publish(0, 10, 1000, ms(4));
    net.run(ms(300));
    // Seven shards of each body are passed on. At most one more is a spare that the publisher deals to this node.
    let is_shard = |bytes: usize| (500..900).contains(&bytes);
    let shards = net.recording.unwrap().iter().filter(|(to, it)| *to == 1 && is_shard(it.len())).count();
    assert!((70..=80).contains(&shards), "{shards}");
}

#[test]
fn a_city_of_withholders_cannot_keep_a_peer_behind_a_busy_publisher_on_the_far_side_of_the_world() {
    for fail in [Fail::Silently, Fail::Falsely] {
        let mut net = venue(&[(40, 140_000), (20, 125_000)], 3);
        (2..=40).for_each(|node| net.core(node).set_conduct(Box::new(fail)));
        net.publish(0, 400, 4096, ms(3));
        net.run(ms(1000));
        // The publisher hears after a round trip, which is under 100 batches. Until then the next city serves.
        let lags = net.lags(1);
        assert!(lags.len() == 400 && lags.iter().all(|&lag| lag < ms(250)), "{fail:?}: {lags:?}");
        assert!(lags[160..].iter().all(|&lag| lag < TIGHT), "{fail:?}: {lags:?}");
    }
}

/// Withholds every shard of the publishers numbered below this.
struct Strike(u16);

impl Conduct<Production> for Strike {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let is_kept = |mut frames: &[u8]| matches!(Frame::decode(&mut frames), Some(Frame::Shard { shard }) if shard.publisher.0 < self.0);
        if !matches!(&output, Output::Frames { frames, .. } if is_kept(frames)) {
            out.push(output);
        }
    }
}

#[test]
fn relays_that_have_starved_a_peer_of_one_publishers_bodies_cannot_do_so_with_the_next() {
    let mut net = venue(&[(1, 100), (30, 50_000)], 6);
    for striking in [1, 2] {
        (3..=31).for_each(|node| net.core(node).set_conduct(Box::new(Strike(striking))));
        net.publish(usize::from(striking) - 1, 50, 3000, ms(4));
        net.publish(1, 100, 3000, ms(4));
        net.run(ms(500));
    }
    let lags = net.lags(2);
    assert!(lags.len() == 300 && lags[0] > TIGHT, "{lags:?}");
    assert!(lags[150..].iter().all(|&lag| lag < TIGHT), "{lags:?}");
}

#[test]
fn a_publisher_with_wire_to_spare_depends_on_no_relay() {
    let mut net = Net::new(70, 5);
    net.places_us = (0..70).map(|node| if node == 0 { 0 } else { 50_000 }).collect();
    let mut net = net.started();
    (2..70).for_each(|node| net.core(node).set_conduct(Box::new(Fail::Silently)));
    net.publish(0, 4, 4000, Duration::ZERO);
    net.run(ms(300));
    assert!(net.core(0).counters().batches_relayed > 0, "the batch went as a body and a key");
    assert!(!net.lags(1).is_empty() && net.lags(1).iter().all(|&lag| lag < TIGHT), "{:?}", net.lags(1));
}

#[test]
fn relays_add_no_delay_where_the_farthest_peers_have_none() {
    let mut net = venue(&[(30, 50_000), (2, 100_000)], 4);
    net.publish(0, 1, 3000, ms(500));
    let submitted = net.now;
    net.publish(0, 1, 3000, ms(500));
    assert!((1..=32).all(|node| net.lags(node)[1] < TIGHT));
    assert!(net.nodes[1].reads[1].0 - submitted < net.delay(0, 32) + ms(2));
}

#[test]
fn a_body_whose_planner_was_held_up_is_booked_for_times_that_have_not_passed() {
    let mut net = venue(&[(45, 50_000)], 8);
    net.publish(0, 1, 4096, ms(300));
    let (now, core) = (net.clock(0), net.core(0));
    core.submit(now, OrderId(1), &[7; 4096]).unwrap();
    let sync = |output| if let Output::Sync(mark) = output { Some(mark) } else { None };
    let mark = std::iter::from_fn(|| core.poll_output(now)).find_map(sync).unwrap();
    core.handle_durable(now, mark);
    let booking = core.poll_booking(now).expect("the batch is on disk");
    let dealt = now.mono + ms(20);
    let (mut burst, _) = booking.run_by(&|| dealt);
    assert_eq!(postpone(&mut burst.departures, dealt), Duration::ZERO);
}

#[test]
fn no_shard_shows_a_batchs_size_over_ten_milliseconds_ahead_though_the_link_is_full() {
    /// Checks each of the publisher's bursts, given the way to each node.
    struct Check(Vec<Duration>);

    impl Conduct<Production> for Check {
        fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
            if let Output::Burst(burst) = &output {
                let first = burst.departures.iter().map(|it| it.at + self.0[it.peer.index()]).min().unwrap();
                assert!(burst.instant - first <= ms(10), "{:?}", burst.instant - first);
            }
            out.push(output);
        }
    }

    let mut net = Net::new(51, 7);
    net.places_us = (0..51).map(|node| [0, 20_000, 100_000][usize::div_ceil(node, 40)]).collect();
    (net.route, net.link_mbit_s) = (RoutePolicy::Relayed, 300);
    let mut net = net.started();
    let ways = (0..51).map(|node| net.delay(0, node)).collect();
    net.core(0).set_conduct(Box::new(Check(ways)));
    let orders = net.publish(0, 40, 4096, ms(1));
    net.run(ms(500));
    net.assert_everyone_has(0, &orders);
    assert!(net.core(0).counters().batches_moved > 0, "the link was full");
}
