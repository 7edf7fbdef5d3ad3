//! Members leave, and keys rotate or are revoked. No confirmed order goes missing for that.

use std::sync::Arc;

use evencast_proto::batch::{Draft, Header, Place};
use evencast_proto::wire::{Frame, Piece};
use evencast_proto::{Conduct, Output, Production, Record};
use evencast_types::{Arrival, Now, OrderId, Replacement, Roster, Rules, Sequence, WallTime};

use crate::net::{Net, id, key, member, ms, roster};

pub const NEW_KEY: usize = 100;

pub fn with_keys(net: &Net, keys: &[usize]) -> Arc<Roster> {
    let mut members: Vec<_> = (0..net.nodes.len()).map(member).collect();
    members[0].keys = keys.iter().map(|&it| key(it).public()).collect();
    roster(members, Rules::default())
}

/// Kills node 0, replaces its key, and leaves it down.
pub fn revoke(net: &mut Net) {
    net.kill(0);
    net.set_roster(with_keys(net, &[NEW_KEY]));
    net.nodes[0].secret = key(NEW_KEY);
}

pub fn wipe(net: &mut Net, node: usize) {
    net.kill(node);
    net.nodes[node].disk.clear();
    net.start(node);
}

#[test]
fn a_member_with_a_new_key_and_an_empty_disk_recovers_its_chain_and_its_ids() {
    let mut net = Net::new(7, 1).started();
    let mut orders = net.publish(0, 200, 0, ms(4));
    net.run(ms(500));
    revoke(&mut net);
    wipe(&mut net, 0);
    net.wait_until_open();
    assert!(net.core(0).counters().fetches_sent < 30);
    assert_eq!(net.retry(0, orders[7].1, b""), Ok(orders[7].0));
    orders.extend(net.publish(0, 1, 10, ms(500)));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_kill_as_the_key_is_revoked_loses_no_accepted_order() {
    // The last orders reach nobody, one peer, or all; and the log has shown them or still holds them back.
    for (reach, run_ms) in [(0, 1), (0, 300), (1, 300), (7, 1), (7, 100)] {
        let mut net = Net::new(7, 2).started();
        let mut orders = net.publish(0, 2, 10, ms(500));
        net.passes =
            Box::new(move |from, to| reach == 7 || (from == 0 && to <= reach) || (from > 1 && to > 1));
        orders.extend(net.publish(0, 1, 10, ms(run_ms)));
        assert!(net.core(0).accepted() > orders[2].0);
        revoke(&mut net);
        net.passes = Box::new(|_, _| true);
        net.start(0);
        net.wait_until_open();
        orders.extend(net.publish(0, 1, 10, ms(4000)));
        net.assert_everyone_has(0, &orders);
        assert!(net.core(0).confirmed() > orders[3].0);
    }
}

#[test]
fn a_publisher_with_a_new_key_opens_though_its_last_orders_left_its_peers_at_different_heads() {
    let mut net = Net::new(7, 12).started();
    let mut orders = net.publish(0, 1, 10, ms(500));
    // Peers do not reach each other, and each order reaches one fewer of the nearest.
    for reached in [&[2, 4, 5][..], &[2, 5], &[2]] {
        net.passes = Box::new(move |from, to| from == 0 && reached.contains(&to));
        orders.extend(net.publish(0, 1, 10, ms(125)));
    }
    revoke(&mut net);
    net.nodes[0]
        .disk
        .retain(|record| orders[1..].iter().all(|it| record.arrival_of(id(0), it.0 + 1).is_none()));
    (1..7).for_each(|node| net.core(node).store_mut().retain_last(1));
    net.passes = Box::new(|_, _| true);
    net.start(0);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 10, ms(5000)));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_peer_that_was_away_for_a_revocation_gets_the_orders_of_both_keys_over_a_lossy_path() {
    let mut net = Net::new(7, 3).started();
    let mut orders = net.publish(0, 2, 100, ms(300));
    net.kill(3);
    orders.extend(net.publish(0, 50_000, 200, ms(1) / 5));
    net.run(ms(500));
    revoke(&mut net);
    net.start(0);
    net.wait_until_open();
    orders.extend(net.publish(0, 100, 100, ms(3)));
    net.loss = 0.05;
    net.start(3);
    net.run(ms(10_000));
    net.assert_everyone_has(0, &orders);
    assert_eq!(net.core(3).counters().gaps, 0);
}

#[test]
fn a_revocation_in_the_middle_of_a_lossy_catch_up_costs_little_time() {
    let mut net = Net::new(7, 11).started();
    net.kill(3);
    let orders = net.publish(0, 30_000, 200, ms(1) / 5);
    net.run(ms(500));
    net.tape().retire_all();
    net.loss = 0.05;
    net.start(3);
    while net.handed_over(3, 0).len() < 1000 {
        net.run(ms(10));
    }
    revoke(&mut net);
    net.run(ms(8000));
    assert!(net.core(3).counters().batches_testified > 100);
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_new_disk_gets_all_that_wrapped_logs_retain_of_a_key_that_has_gone() {
    let mut net = Net::new(7, 4).started();
    let mut orders = net.publish(0, 50, 100, ms(10));
    net.run(ms(500));
    (0..7).for_each(|node| net.core(node).store_mut().retain_last(20));
    net.set_roster(with_keys(&net, &[0, NEW_KEY]));
    net.kill(0);
    net.nodes[0].secret = key(NEW_KEY);
    net.start(0);
    net.wait_until_open();
    net.wrap_logs([0], 20);
    net.set_roster(
        Roster::clone(&with_keys(&net, &[NEW_KEY])).with_former_keys(vec![(id(0), key(0).public())]).into(),
    );
    orders.extend(net.publish(0, 5, 100, ms(100)));
    wipe(&mut net, 4);
    orders.extend(net.publish(0, 5, 100, ms(1000)));
    assert_eq!(net.handed_over(4, 0), orders[30..]);
    assert_eq!(net.core(4).counters().gaps, 1);
}

#[test]
fn a_node_that_starts_after_a_removal_gets_the_leavers_last_orders() {
    for (leaver, wait_ms) in [(6, 2000), (1, 40_000)] {
        let mut net = Net::new(7, 5).started();
        net.kill(2);
        let orders = net.publish(leaver, 3, 100, ms(400));
        assert!(net.core(leaver).confirmed() > orders[2].0);
        net.kill(leaver);
        let rest = roster((0..7).filter(|&node| node != leaver).map(member).collect(), Rules::default());
        net.set_roster(Roster::clone(&rest).with_retired_ids(vec![id(leaver)]).into());
        net.run(ms(wait_ms));
        // Nobody then remembers the leaver's key.
        for node in (0..7).filter(|&node| node != leaver) {
            net.kill(node);
            net.start(node);
        }
        net.wait_until_open();
        net.assert_everyone_has(leaver, &orders);
    }
}

/// Holds node 0's stolen key, and answers every fetch with an order of its own making.
struct Thief;

impl Conduct<Production> for Thief {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output {
            let mut draft = Draft::default();
            draft.push(OrderId(1), b"forged");
            let header = Header {
                publisher: id(0),
                previous: Place::default(),
                first: Sequence(1),
                count: 0,
                instant: WallTime::ZERO,
            };
            let forged = draft.sign::<Production>(header, &key(0), "test");
            if let Some(Frame::Repair { .. }) = Frame::decode(&mut &frames[..]) {
                *frames = Frame::Repair { piece: Piece::cut(&forged).next().unwrap() }.to_bytes();
            }
        }
        out.push(output);
    }
}

#[test]
fn a_revoked_key_in_the_hands_of_a_new_disks_neighbours_forges_nothing() {
    let mut net = Net::new(10, 6).started();
    let orders = net.publish(0, 3, 100, ms(300));
    revoke(&mut net);
    [1, 4].into_iter().for_each(|node| net.core(node).set_conduct(Box::new(Thief)));
    wipe(&mut net, 8);
    net.run(ms(8000));
    assert_eq!(net.handed_over(8, 0), orders);
    assert!(net.core(8).counters().fetches_sent > 1, "it asked a thief first");
}

#[test]
fn a_member_that_lacks_the_newest_roster_says_so_and_then_gets_the_joiners_orders() {
    let mut net = Net::new(5, 7);
    let (old, new) = (roster((0..4).map(member).collect(), Rules::default()), net.roster.clone());
    net.tape();
    net.roster = old;
    net.start(1);
    net.roster = new.clone();
    [0, 2, 3, 4].into_iter().for_each(|node| net.start(node));
    net.run(ms(5000));
    assert_eq!(net.submit(1, 1, b"order"), Err(evencast_types::Refusal::CatchingUp));
    let orders = net.publish(4, 1, 10, ms(3000));
    let health =
        |net: &mut Net, node| (net.core(node).health().caught_up, net.core(node).health().roster_agreed);
    assert_eq!([1, 2].map(|node| health(&mut net, node)), [(false, false), (true, true)]);
    net.set_roster(new);
    net.run(ms(3000));
    assert_eq!(health(&mut net, 1), (true, true));
    net.assert_everyone_has(4, &orders);
}

fn arrivals(net: &Net, node: usize) -> Vec<Arrival> {
    let arrival = |record: &Record| match record {
        Record::Batch { batch, arrival, .. } if batch.header().count > 0 => Some(*arrival),
        _ => None,
    };
    net.records(node).iter().filter_map(arrival).collect()
}

#[test]
fn orders_are_replayed_only_to_the_node_that_was_away() {
    let mut net = Net::new(7, 9).started();
    for (away, publisher) in [(0, 0), (1, 2)] {
        net.passes = Box::new(move |from, to| from != away && to != away);
        net.publish(publisher, 1, 10, ms(3000));
        net.passes = Box::new(|_, _| true);
        net.run(ms(3000));
    }
    assert_eq!(arrivals(&net, 1), [Arrival::Repaired, Arrival::Replayed]);
}

#[test]
fn a_node_is_caught_up_only_while_it_has_what_the_venue_has() {
    let mut net = Net::new(7, 10).started();
    net.core(1).store_mut().full = true;
    let orders = net.publish(0, 1, 10, ms(3500));
    assert_eq!([1, 2].map(|node| net.core(node).health().caught_up), [false, true]);
    net.core(1).store_mut().full = false;
    net.run(ms(500));
    assert!(net.core(1).health().caught_up);
    net.assert_everyone_has(0, &orders);
}

/// Each of these peers alone has an epoch that node 0 opened before losing its disk.
fn strand(net: &mut Net, peers: &[usize]) {
    let previous = net.nodes[1].reads.last().unwrap().1.receipt().place();
    net.passes = Box::new(|from, _| from == 0);
    for &peer in peers {
        let mut draft = Draft::default();
        draft.push(OrderId(900 + peer as u128), b"stray");
        let (first, instant) = (previous.end + 1000 * peer as u64, net.clock(0).wall);
        let header = Header { previous, first, instant, publisher: id(0), count: 0 };
        let batch = draft.sign::<Production>(header, &key(0), net.roster.name());
        Piece::cut(&batch).for_each(|piece| net.send_frames(0, peer, &Frame::Copy { piece }.to_bytes()));
    }
    net.run(ms(200));
    assert!(peers.iter().all(|&peer| net.handed_over(peer, 0).last().unwrap().1 == 900 + peer as u128));
}

#[test]
fn a_new_key_and_an_empty_disk_get_past_strays_that_differ() {
    let mut net = Net::new(7, 13).started();
    let confirmed = net.publish(0, 3, 10, ms(500));
    strand(&mut net, &[1, 2, 3]);
    revoke(&mut net);
    net.passes = Box::new(|_, _| true);
    wipe(&mut net, 0);
    net.wait_until_open();
    let after = net.publish(0, 1, 10, ms(5000));
    assert!(net.core(0).confirmed() > after[0].0);
    for node in 0..7 {
        let shown = net.handed_over(node, 0);
        assert!(shown.starts_with(&confirmed) && shown.ends_with(&after), "at node {node}: {shown:?}");
    }
}

#[test]
fn a_new_holders_orders_wait_for_the_roster_that_announces_it() {
    let mut net = Net::new(7, 3).started();
    let stale = with_keys(&net, &[0]);
    revoke(&mut net);
    let replacement = Replacement { member: id(0), roster: 1, keys: vec![key(NEW_KEY).public()] };
    let announced =
        Arc::new(Arc::unwrap_or_clone(with_keys(&net, &[NEW_KEY])).with_replacements(vec![replacement]));
    net.set_roster(Arc::clone(&announced));
    let now = net.clock(6);
    net.core(6).set_roster(now, stale);
    net.start(0);
    net.run(ms(3000));
    let mut orders = net.publish(0, 3, 10, ms(4));
    net.run(ms(10_000));
    assert_eq!((net.handed_over(5, 0), net.handed_over(6, 0)), (orders.clone(), Vec::new()));
    net.set_roster(announced);
    orders.extend(net.publish(0, 50, 10, ms(20)));
    net.run(ms(5000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_new_holders_orders_wait_too_for_the_roster_that_gives_it_its_second_key() {
    let mut net = Net::new(7, 3).started();
    let holding = |net: &Net, keys: &[usize]| {
        let held = (NEW_KEY..=keys[0]).map(|it| key(it).public()).collect::<Vec<_>>();
        let roster = Arc::unwrap_or_clone(with_keys(net, keys)).with_history(held.len() as u32, Vec::new());
        Arc::new(roster.with_replacements(vec![Replacement { member: id(0), roster: 1, keys: held }]))
    };
    let (stale, rotated) = (holding(&net, &[NEW_KEY]), holding(&net, &[NEW_KEY + 1]));
    net.kill(0);
    net.set_roster(Arc::clone(&rotated));
    let now = net.clock(6);
    net.core(6).set_roster(now, stale);
    net.nodes[0].secret = key(NEW_KEY + 1);
    net.start(0);
    net.run(ms(3000));
    let orders = net.publish(0, 3, 10, ms(4));
    net.run(ms(10_000));
    assert_eq!((net.handed_over(5, 0), net.handed_over(6, 0)), (orders.clone(), Vec::new()));
    net.set_roster(rotated);
    net.run(ms(5000));
    net.assert_everyone_has(0, &orders);
}
