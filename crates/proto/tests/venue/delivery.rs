use std::time::Duration;

use evencast_proto::{Record, RoutePolicy};
use evencast_types::{Arrival, Refusal, Rules};

use crate::net::{Net, id, key, member, ms, roster};

#[test]
fn venues_of_one_two_and_three_confirm_orders() {
    for nodes in 1..=3 {
        let mut net = Net::new(nodes, 1).started();
        let orders = net.publish(0, 3, 10, ms(200));
        net.assert_everyone_has(0, &orders);
        assert_eq!(net.core(0).confirmed(), orders[2].0 + 1);
    }
}

#[test]
fn every_order_arrives_once_and_in_sequence_over_a_bad_network() {
    for route in [RoutePolicy::Direct, RoutePolicy::Relayed] {
        let mut net = Net::new(21, 2);
        (net.loss, net.duplication, net.route) = (0.1, 0.2, route);
        let mut net = net.started();
        let orders = [net.publish(3, 100, 150, ms(1)), net.publish(3, 60, 4096, ms(1) / 2)].concat();
        net.run(ms(6000));
        net.assert_everyone_has(3, &orders);
        assert_eq!(net.core(3).confirmed(), orders[159].0 + 1);
    }
}

#[test]
fn in_a_small_venue_no_single_lost_datagram_makes_a_peer_late_for_a_large_order() {
    let mut net = Net::new(50, 8).started();
    // Of three orders at once, the last two share a batch.
    for (orders, lost) in
        [1, 3].into_iter().flat_map(|orders| (0..14).step_by(2).map(move |lost| (orders, lost)))
    {
        let sent = std::cell::Cell::new(0);
        net.passes = Box::new(move |from, to| (from, to) != (0, 7) || sent.replace(sent.get() + 1) != lost);
        net.publish(0, orders, 4096, Duration::ZERO);
        net.run(ms(250));
    }
    let lags = net.lags(7);
    assert!(lags.len() == 21 && lags.iter().all(|&lag| lag < ms(1)), "{lags:?}");
}

#[test]
fn a_neighbour_repairs_the_last_batch_of_a_publisher_that_died() {
    let mut net = Net::new(14, 3).started();
    net.passes = Box::new(|from, to| (from, to) != (3, 0));
    let orders = net.publish(3, 1, 100, ms(122));
    net.kill(3);
    net.run(ms(100));
    net.assert_everyone_has(3, &orders);
    assert!(net.lags(0)[0] < ms(12));
    assert!(matches!(net.records(0), [.., Record::Batch { arrival: Arrival::Repaired, .. }]));
}

#[test]
fn a_batch_that_reached_one_peer_reaches_all() {
    let mut net = Net::new(21, 4).started();
    net.passes = Box::new(|from, to| from != 0 || to == 3);
    let orders = net.publish(0, 1, 100, ms(50));
    net.kill(0);
    net.run(ms(5000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_cut_off_node_says_so_within_a_second_and_confirms_nothing() {
    let cuts: [fn(usize, usize) -> bool; 3] =
        [|from, _| from != 0, |_, to| to != 0, |from, to| (from < 3) == (to < 3)];
    for (seed, passes) in (0..).zip(cuts) {
        let mut net = Net::new(21, seed).started();
        net.passes = Box::new(passes);
        let orders = net.publish(0, 1, 100, ms(1000));
        assert_eq!(net.submit(0, 1, b"more"), Err(Refusal::CutOff));
        assert_eq!(net.core(0).confirmed(), orders[0].0);
        net.passes = Box::new(|_, _| true);
        net.run(ms(4000));
        assert_eq!(net.core(0).health().refusal, None);
        assert_eq!(net.core(0).confirmed(), orders[0].0 + 1);
        net.assert_everyone_has(0, &orders);
    }
}

/// A venue that has been answering slowly makes a node patient, but not with a cut.
#[test]
fn a_node_that_a_slow_venue_has_made_patient_says_so_within_a_second_too() {
    let cuts: [fn(usize, usize) -> bool; 2] = [|from, _| from != 0, |_, to| to != 0];
    for (seed, passes) in (0..).zip(cuts) {
        let mut net = Net::new(21, seed);
        net.places_us.fill(0);
        let mut net = net.started();
        net.places_us[0] = 100_000;
        net.run(ms(3000));
        net.places_us[0] = 0;
        net.run(ms(300));
        assert_eq!(net.core(0).health().refusal, None);
        net.passes = Box::new(passes);
        net.publish(0, 1, 100, ms(1000));
        assert_eq!(net.submit(0, 1, b"more"), Err(Refusal::CutOff));
    }
}

#[test]
fn an_order_that_waits_for_room_is_not_counted_as_refused() {
    let mut net = Net::new(4, 5);
    net.roster = roster((0..4).map(member).collect(), Rules { max_orders_per_s: 100, ..Rules::default() });
    let mut net = net.started();
    assert_eq!((1..100).find_map(|order| net.submit(0, order, b"").err()), Some(Refusal::OverRate));
    let now = net.clock(0);
    let offers = [(0, true), (0, true), (0, false), (4097, true)].map(|(bytes, may_wait)| {
        let (id, conditions) = (evencast_types::OrderId(200), evencast_types::Conditions::NONE);
        net.core(0).offer_order(now, id, &vec![0; bytes], &conditions, may_wait).unwrap_err();
        net.core(0).counters().orders_refused
    });
    assert_eq!(offers, [1, 1, 2, 3]);
}

#[test]
fn refusals_name_their_cause() {
    let mut net = Net::new(4, 5);
    net.roster = roster((0..4).map(member).collect(), Rules { max_orders_per_s: 100, ..Rules::default() });
    net.start(0);
    assert_eq!(net.submit(0, 1, b"early"), Err(Refusal::CatchingUp));
    let mut net = net.started();
    assert_eq!(net.submit(0, 1, &[0; 4097]), Err(Refusal::TooLarge));
    let sequence = net.submit(0, 1, b"one").unwrap();
    assert_eq!(net.submit(0, 1, b"other"), Err(Refusal::IdReused));
    assert_eq!((2..100).find_map(|order| net.submit(0, order, b"").err()), Some(Refusal::OverRate));
    net.core(0).store_mut().full = true;
    assert_eq!(net.submit(0, 200, b""), Err(Refusal::Disk));
    assert_eq!(net.submit(0, 1, b"one"), Ok(sequence));
}

#[test]
fn clerks_with_full_disks_confirm_nothing_until_they_have_room() {
    let mut net = Net::new(7, 6).started();
    (1..4).for_each(|node| net.core(node).store_mut().full = true);
    let orders = net.publish(0, 1, 100, ms(2500));
    assert_eq!((net.core(0).confirmed(), net.core(0).health().confirming), (orders[0].0, false));
    (1..4).for_each(|node| net.core(node).store_mut().full = false);
    net.run(ms(1500));
    assert_eq!((net.core(0).confirmed(), net.core(0).health().confirming), (orders[0].0 + 1, true));
}

#[test]
fn a_joiner_gets_what_is_retained_and_goes_on_from_there() {
    let mut net = Net::new(8, 7);
    net.roster = roster((0..7).map(member).collect(), Rules::default());
    (0..7).for_each(|node| net.start(node));
    net.wait_until_open();
    let before = net.publish(0, 10, 100, ms(10));
    net.run(ms(500));
    net.wrap_logs(0..7, 4);
    net.set_roster(roster((0..8).map(member).collect(), Rules::default()));
    net.start(7);
    net.wait_until_open();
    let after = net.publish(0, 1, 100, ms(500));
    assert_eq!(net.handed_over(7, 0), [&before[6..], &after].concat());
    assert_eq!(net.core(7).counters().gaps, 1);
}

#[test]
fn a_key_rotates_through_the_roster() {
    let mut net = Net::new(7, 8).started();
    let with_keys = |keys: &[usize]| {
        let mut members: Vec<_> = (0..7).map(member).collect();
        members[0].keys = keys.iter().map(|&it| key(it).public()).collect();
        roster(members, Rules::default())
    };
    let mut orders = net.publish(0, 2, 100, ms(300));
    net.set_roster(with_keys(&[0, 100]));
    orders.extend(net.publish(0, 2, 100, ms(300)));
    net.kill(0);
    net.nodes[0].secret = key(100);
    net.start(0);
    net.wait_until_open();
    orders.extend(net.publish(0, 2, 100, ms(300)));
    net.set_roster(with_keys(&[100]));
    orders.extend(net.publish(0, 2, 100, ms(300)));
    net.assert_everyone_has(0, &orders);

    // A new disk gets it all, though no roster names the old key any more.
    net.kill(1);
    net.nodes[1].disk.clear();
    net.start(1);
    orders.extend(net.publish(0, 1, 100, ms(3000)));
    net.assert_everyone_has(0, &orders);
    assert!(net.core(1).peer(id(0)).is_some_and(|peer| peer.up && !peer.barred));
}

#[test]
fn a_node_that_was_away_catches_up_at_many_times_the_rate() {
    let mut net = Net::new(4, 9).started();
    net.kill(1);
    let orders = net.publish(0, 60_000, 200, Duration::from_micros(50));
    net.start(1);
    net.run(ms(3000));
    assert!(net.core(1).health().caught_up);
    assert!(net.handed_over(1, 0) == orders);
}

#[test]
fn the_last_batch_of_a_member_that_leaves_is_abandoned_if_too_few_clerks_have_it() {
    let mut net = Net::new(14, 10).started();
    net.passes = Box::new(|from, to| from != 13 || to == 3);
    let orders = net.publish(13, 1, 100, ms(77));
    assert_eq!(net.handed_over(3, 13), orders);
    net.kill(13);
    net.set_roster(roster((0..13).map(member).collect(), Rules::default()));
    net.run(ms(5000));
    assert_eq!(net.records(3).last().and_then(Record::rewinds_to), Some(orders[0].0));
    assert!((0..13).all(|node| node == 3 || net.handed_over(node, 13).is_empty()));
}

#[test]
fn a_remote_node_catches_up_over_a_lossy_path_while_the_flow_goes_on() {
    let mut net = Net::new(4, 11).started();
    net.kill(3);
    let mut orders = net.publish(0, 100_000, 200, Duration::from_micros(50));
    net.loss = 0.01;
    net.start(3);
    orders.extend(net.publish(0, 120_000, 200, Duration::from_micros(50)));
    assert!(net.core(3).health().caught_up);
    assert!(orders.len() - net.handed_over(3, 0).len() < 20_000);
    net.run(ms(2000));
    assert!(net.handed_over(3, 0) == orders);
}

#[test]
fn a_hole_that_half_the_venue_lacks_and_the_rest_has_retired_becomes_a_gap() {
    let mut net = Net::new(9, 12);
    net.roster = evencast_types::Roster::clone(&net.roster).with_clerks(&[0, 1, 2, 3, 4].map(id)).into();
    let mut net = net.started();
    net.passes = Box::new(|from, to| (from < 5) == (to < 5));
    let orders = net.publish(0, 4, 100, ms(100));
    net.run(ms(500));
    net.wrap_logs(0..5, 2);
    net.passes = Box::new(|_, _| true);
    net.run(ms(6000));
    assert!((5..9).all(|node| net.handed_over(node, 0) == orders[2..]));
}

#[test]
fn a_remote_node_keeps_up_with_a_busy_publisher_through_steady_loss() {
    let mut net = Net::new(4, 13).started();
    net.loss = 0.05;
    let orders = net.publish(0, 40_000, 200, Duration::from_micros(250));
    // Two seconds of flow, of which the way to node 3 and one repair there take a quarter.
    assert!((1..4).all(|node| orders.len() - net.handed_over(node, 0).len() < 8000));
}
