//! Logs have wrapped, and a node with a new disk must get all that some holder can still give, and take a gap for the rest.

use std::time::Duration;

use evencast_proto::store::Hole;
use evencast_proto::wire::Frame;
use evencast_proto::{Record, Store};
use evencast_types::{Roster, Rules, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, id, member, ms, roster};
use crate::strays::{Losing, confirm_past_a_stray};
use crate::upgrades::stop_and_forget_the_tape;

const NODES: usize = 7;
const KEEPER: usize = 4;
const LATE: usize = 6;

/// Node 0 publishes under a key that is then revoked, and under its new one.
fn change_key(net: &mut Net, old_orders: usize) -> Vec<(Sequence, u128)> {
    let mut orders = net.publish(0, old_orders, 1000, ms(4));
    net.run(ms(500));
    revoke(net);
    net.start(0);
    net.wait_until_open();
    orders.extend(net.publish(0, 20, 1000, ms(50)));
    net.run(ms(1000));
    orders
}

fn wrap_all_but_the_keeper(net: &mut Net) {
    net.wrap_logs((0..NODES).filter(|&node| node != KEEPER), 3);
}

#[test]
fn orders_under_an_old_key_that_one_witness_holds_are_no_gap() {
    for seed in 0..12 {
        let mut net = Net::new(NODES, seed).started();
        let orders = change_key(&mut net, 300);
        wrap_all_but_the_keeper(&mut net);
        replace_disk(&mut net, LATE);
        net.run(ms(15_000));
        assert!(net.handed_over(LATE, 0) == orders, "seed {seed}");
    }
}

#[test]
fn a_new_disk_does_not_wait_for_ever_for_a_publishers_piece_that_nothing_proves() {
    for seed in 0..6 {
        let mut net = Net::new(NODES, seed).started();
        let orders = change_key(&mut net, 60);
        net.wrap_logs(1..NODES, if seed % 2 == 0 { 3 } else { 30 });
        net.core(0).store_mut().lose(id(0), orders[20].0);
        replace_disk(&mut net, LATE);
        // With loss, the batches before the lost one come early, and the publisher is then asked for that one alone.
        net.loss = if seed < 2 { 0.0 } else { 0.1 };
        net.run(ms(20_000));
        net.loss = 0.0;
        net.run(ms(20_000));
        assert!(net.handed_over(LATE, 0) == orders[21..] && net.core(LATE).health().caught_up, "seed {seed}");
    }
}

#[test]
fn a_holder_is_not_passed_over_while_a_long_walk_back_gets_batches_from_it() {
    for seed in 0..4 {
        let mut net = Net::new(NODES, seed).started();
        let orders = change_key(&mut net, 3000);
        wrap_all_but_the_keeper(&mut net);
        replace_disk(&mut net, LATE);
        while net.core(LATE).counters().batches_testified == 0 && net.core(LATE).counters().gaps == 0 {
            net.run(ms(10));
        }
        // Its way to the holder comes and goes.
        for _ in 0..10 {
            net.passes = Box::new(|from, to| (from, to) != (KEEPER, LATE));
            net.run(ms(900));
            heal(&mut net);
            net.run(ms(300));
        }
        net.run(ms(15_000));
        assert!(net.handed_over(LATE, 0) == orders, "seed {seed}");
    }
}

#[test]
fn a_holder_whose_chain_ends_inside_the_hole_gives_what_its_last_signed_batch_proves() {
    for seed in 0..4 {
        let mut net = Net::new(NODES, seed).started();
        let held = change_key(&mut net, 50);
        split(&mut net, &[&[0, 1, 2, 3, 5, 6]]);
        let later = net.publish(0, 10, 10, ms(100));
        net.run(ms(1000));
        wrap_all_but_the_keeper(&mut net);
        net.core(KEEPER).store_mut().full = true;
        heal(&mut net);
        replace_disk(&mut net, LATE);
        net.run(ms(20_000));
        assert!(net.handed_over(LATE, 0) == [&held[..], &later[7..]].concat(), "seed {seed}");
    }
}

#[test]
fn peers_whose_disks_are_slow_still_tell_of_their_retention() {
    for (nodes, read_time) in [(7, ms(50)), (40, ms(50)), (40, ms(2500))] {
        let mut net = Net::new(nodes, 1).started();
        let orders = net.publish(0, 20, 10, ms(100));
        net.run(ms(1000));
        net.wrap_logs(0..nodes, 2);
        replace_disk(&mut net, LATE);
        // A read comes back now and then, and no question arrives just as one does.
        let until = net.now + Duration::from_secs(30);
        while net.now < until {
            for (is_slow, span) in [(true, read_time), (false, ms(1))] {
                (0..nodes).for_each(|node| net.core(node).store_mut().is_slow = is_slow);
                net.run(span);
            }
        }
        assert_eq!(net.handed_over(LATE, 0), orders[18..], "{nodes} nodes, {read_time:?}");
    }
}

/// The late node is down while node 0 publishes, and only the keeper retains that.
fn miss_orders(net: &mut Net) -> Vec<(Sequence, u128)> {
    net.kill(LATE);
    let orders = net.publish(0, 20, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs((0..LATE).filter(|&node| node != KEEPER), 3);
    orders
}

#[test]
fn a_silent_witness_is_waited_for_while_peers_hold_another_roster() {
    let mut net = Net::new(NODES, 1).started();
    let orders = miss_orders(&mut net);
    let mut members: Vec<_> = (0..NODES).map(member).collect();
    members[KEEPER].address.set_ip([127, 0, 0, 9].into());
    let present = std::mem::replace(&mut net.roster, roster(members, Rules::default()));
    net.passes = Box::new(|from, to| ![from, to].contains(&KEEPER) || ![from, to].contains(&LATE));
    net.start(LATE);
    net.run(ms(8000));
    heal(&mut net);
    net.set_roster(present);
    net.run(ms(8000));
    assert_eq!(net.handed_over(LATE, 0), orders);
}

#[test]
fn a_node_that_is_cut_off_after_the_vote_does_not_take_silence_for_retention() {
    let begin = || {
        let mut net = Net::new(NODES, 1).started();
        let orders = miss_orders(&mut net);
        net.passes = Box::new(|from, to| (from, to) != (KEEPER, LATE));
        net.start(LATE);
        (net, orders)
    };
    let (mut rehearsal, _) = begin();
    while rehearsal.core(LATE).counters().gaps == 0 {
        rehearsal.run(ms(10));
    }
    let (mut net, orders) = begin();
    net.run(rehearsal.now - net.now - ms(1200));
    split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
    net.run(ms(8000));
    heal(&mut net);
    net.run(ms(8000));
    assert_eq!(net.handed_over(LATE, 0), orders);
}

#[test]
fn a_node_that_returns_on_an_old_roster_waits_for_a_holder_that_has_joined() {
    const JOINER: usize = NODES;
    let mut net = Net::new(NODES + 1, 1);
    let founding = roster((0..NODES).map(member).collect(), Rules::default());
    let present = std::mem::replace(&mut net.roster, founding.clone());
    (0..NODES).for_each(|node| net.start(node));
    net.run(ms(5000));
    split(&mut net, &[&[0, 1, 2, 3, 4, 5, JOINER]]);
    net.set_roster(present.clone());
    let now = net.clock(LATE);
    net.core(LATE).set_roster(now, founding);
    net.start(JOINER);
    net.run(ms(5000));
    let orders = net.publish(0, 20, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs(0..NODES, 3);
    heal(&mut net);
    net.run(ms(8000));
    net.set_roster(present);
    net.run(ms(8000));
    assert_eq!(net.handed_over(LATE, 0), orders);
}

#[test]
fn a_witness_that_has_taken_a_gap_gives_what_precedes_it_but_for_a_stray() {
    for has_stray in [false, true] {
        let mut net = Net::new(NODES, 1).started();
        let early = net.publish(0, 10, 10, ms(100));
        net.run(ms(1000));
        if has_stray {
            split(&mut net, &[&[0, KEEPER], &[1, 2, 3, 5, 6]]);
            net.publish(0, 1, 10, ms(300));
            net.run(ms(2500));
        }
        net.kill(KEEPER);
        heal(&mut net);
        if has_stray {
            replace_disk(&mut net, 0);
            net.wait_until_open();
        }
        let later = net.publish(0, 10, 10, ms(100));
        net.run(ms(1000));
        wrap_all_but_the_keeper(&mut net);
        net.start(KEEPER);
        net.run(ms(8000));
        assert_eq!(net.handed_over(KEEPER, 0).len(), 13 + usize::from(has_stray));
        replace_disk(&mut net, LATE);
        net.run(ms(15_000));
        assert_eq!(net.handed_over(LATE, 0), [&early[..], &later[7..]].concat());
    }
}

#[test]
fn peers_with_a_gap_in_place_of_a_damaged_batch_give_the_damaged_one_before_it() {
    let mut net = Net::new(4, 8).started();
    let orders = net.publish(0, 7, 0, ms(100));
    net.run(ms(1000));
    (1..4).for_each(|node| net.core(node).store_mut().lose(id(0), orders[5].0));
    net.publish(0, 1, 0, ms(500));
    net.kill(0);
    net.start(0);
    net.core(0).store_mut().damaged.extend([4, 5].map(|it| (id(0), orders[it].0 + 1)));
    net.run(ms(10_000));
    assert_eq!(net.core(0).store().given_up.first(), Some(&(orders[5].0..orders[6].0)));
    assert!(net.core(0).store().is_whole());
}

#[test]
fn a_batch_that_is_lost_on_its_way_is_not_taken_for_one_that_peers_lack() {
    for seed in 0..30 {
        let mut net = Net::new(4, seed).started();
        let mut orders = net.publish(0, 5, 4000, ms(100));
        net.run(ms(300));
        net.passes = Box::new(|from, _| from != 0);
        orders.extend(net.publish(0, 2, 0, ms(20)));
        net.run(ms(300));
        net.core(0).store_mut().damaged.extend(orders[2..6].iter().map(|it| (id(0), it.0 + 1)));
        (net.passes, net.loss) = (Box::new(|_, _| true), 0.1);
        net.run(ms(100_000));
        assert_eq!(net.core(0).store().given_up.first(), Some(&(orders[5].0..orders[6].0)), "seed {seed}");
    }
}

#[test]
fn answers_that_go_back_wait_for_a_slow_disk() {
    let mut net = Net::new(NODES, 1).started();
    let orders = change_key(&mut net, 50);
    net.wrap_logs(0..NODES, 40);
    replace_disk(&mut net, LATE);
    for _ in 0..500 {
        for (is_slow, span) in [(true, ms(50)), (false, ms(1))] {
            (0..NODES).for_each(|node| net.core(node).store_mut().is_slow = is_slow);
            net.run(span);
        }
    }
    assert_eq!(net.handed_over(LATE, 0), orders[31..]);
}

#[test]
fn a_new_disk_takes_no_order_until_it_has_what_wrapped_logs_still_hold() {
    for (nodes, down) in [(4, None), (5, Some(1)), (NODES, Some(2))] {
        let mut net = Net::new(nodes, 5).started();
        let (orders, late) = (net.publish(0, 300, 1000, ms(4)), nodes - 1);
        net.run(ms(500));
        net.wrap_logs(0..nodes, 100);
        down.into_iter().for_each(|node| net.kill(node));
        replace_disk(&mut net, late);
        for _ in 0..8000 {
            net.run(ms(1));
            let health = net.core(late).health();
            if health.caught_up || health.refusal.is_none() {
                break;
            }
        }
        assert!(net.core(late).health().caught_up, "{nodes}");
        assert!(net.handed_over(late, 0).ends_with(&orders[250..]), "{nodes}");
    }
}

#[test]
fn what_a_subscriber_would_miss_comes_from_the_one_peer_that_has_it_and_waits_only_briefly_for_silent_ones() {
    for (kept, down, within_ms) in
        [(200, 0, 3000), (120, 0, 3000), (2, 0, 1000), (200, 3, 3000), (2, 1, 5000), (2, 3, 5000)]
    {
        let mut net = Net::new(6, 4).started();
        let orders = net.publish(0, 200, 4000, ms(20));
        net.run(ms(500));
        (0..6).for_each(|node| net.core(node).store_mut().retain_last(if node == 2 { kept } else { 2 }));
        let must_wait = (kept, down) == (2, 3);
        (6 - down + usize::from(must_wait)..6).for_each(|node| net.kill(node));
        let first = |net: &mut Net| {
            let mut first = None;
            let _ = net.core(1).store().read(id(0), orders[9].0, &mut |batch| {
                first = Some(batch.header().previous);
                std::ops::ControlFlow::Break(())
            });
            first.unwrap()
        };
        let hole = Hole { publisher: id(0), after: orders[10].0, last: first(&mut net), is_damage: false };
        net.core(1).store_mut().asked = Some(hole);
        if must_wait {
            // Half of the venue cannot say that the orders are gone. One more can, though two stay silent.
            split(&mut net, &[&[0, 1, 2]]);
            net.run(ms(20_000));
            assert_eq!(net.core(1).store().asked, Some(hole));
            heal(&mut net);
        }
        net.run(ms(within_ms));
        let found = (net.core(1).store().asked, first(&mut net).end);
        assert_eq!(found, (None, orders[(200 - kept).max(10)].0), "{kept} kept, {down} down");
    }
}

#[test]
fn members_that_join_together_pass_a_gap_while_its_publisher_is_down() {
    for members in [6, 9, 20] {
        let mut net = Net::new(members, 6);
        let of = |members: usize| roster((0..members).map(member).collect(), Rules::default());
        net.roster = of(4);
        (0..4).for_each(|node| net.start(node));
        net.wait_until_open();
        let orders = net.publish(0, 80, 4000, ms(20));
        net.run(ms(500));
        net.kill(0);
        net.wrap_logs(1..4, 50);
        net.set_roster(of(members));
        (4..members).for_each(|node| net.start(node));
        // Retention moves on while they wait for the publisher, which makes a second hole.
        net.run(ms(1000));
        net.wrap_logs(1..4, 20);
        net.run(ms(20_000));
        assert!((4..members).all(|node| net.handed_over(node, 0).ends_with(&orders[65..])), "{members}");
    }
}

#[test]
fn a_new_disk_takes_no_order_while_it_tries_one_peers_piece_under_an_ended_key() {
    let mut net = Net::new(NODES, 3).started();
    net.publish(0, 20, 1000, ms(4));
    net.run(ms(500));
    net.kill(KEEPER);
    let orders = change_key(&mut net, 20);
    wrap_all_but_the_keeper(&mut net);
    net.start(KEEPER);
    net.run(ms(15_000));
    assert!(net.core(KEEPER).counters().gaps > 0);
    replace_disk(&mut net, LATE);
    for _ in 0..2000 {
        net.run(ms(10));
        if net.core(LATE).health().refusal.is_none() {
            break;
        }
    }
    assert_eq!(net.core(LATE).health().refusal, None);
    assert_eq!(net.handed_over(LATE, 0).last(), orders.last());
}

#[test]
fn a_new_disk_passes_one_peers_piece_under_an_ended_key_while_another_peer_is_down() {
    for down in [0, 1] {
        let mut net = Net::new(5, 3).started();
        net.publish(0, 20, 1000, ms(4));
        net.run(ms(500));
        net.kill(KEEPER);
        let orders = change_key(&mut net, 20);
        net.wrap_logs(0..KEEPER, 3);
        net.start(KEEPER);
        net.run(ms(15_000));
        assert!(net.core(KEEPER).counters().gaps > 0);
        net.kill(down);
        replace_disk(&mut net, 2);
        net.run(ms(20_000));
        assert_eq!(net.handed_over(2, 0).last(), orders.last(), "node {down} is down");
    }
}

#[test]
fn members_that_ran_with_a_publisher_wait_for_the_orders_that_it_accepted_during_a_cut() {
    for form in ["first orders", "new disk", "restart after a gap"] {
        let mut net = Net::new(4, 2).started();
        if form != "first orders" {
            net.publish(0, 10, 10, ms(100));
        }
        if form == "restart after a gap" {
            net.wrap_logs(0..4, 3);
            replace_disk(&mut net, 2);
            net.run(ms(10_000));
            net.publish(0, 1, 10, ms(500));
        }
        split(&mut net, &[&[0, 1], &[2, 3]]);
        let orders = net.publish(0, 20, 10, ms(10));
        net.run(ms(1000));
        net.core(1).store_mut().retain_last(3);
        net.kill(0);
        heal(&mut net);
        if form == "new disk" {
            replace_disk(&mut net, 2);
        } else if form == "restart after a gap" {
            net.kill(2);
            net.start(2);
        }
        net.run(ms(10_000));
        net.start(0);
        net.run(ms(15_000));
        assert!((2..4).all(|node| net.handed_over(node, 0).ends_with(&orders)), "{form}");
    }
}

#[test]
fn a_new_disk_passes_one_peers_piece_of_a_leavers_chain_while_another_peer_is_down() {
    let mut net = Net::new(5, 3).started();
    net.publish(0, 20, 1000, ms(4));
    net.run(ms(500));
    net.kill(KEEPER);
    let orders = net.publish(0, 20, 1000, ms(50));
    net.run(ms(1000));
    net.wrap_logs(0..KEEPER, 3);
    net.start(KEEPER);
    net.run(ms(15_000));
    net.kill(0);
    let rest = Roster::clone(&roster((1..5).map(member).collect(), Rules::default()));
    net.set_roster(rest.with_retired_ids(vec![id(0)]).into());
    net.run(ms(4000));
    net.kill(1);
    replace_disk(&mut net, 2);
    net.run(ms(20_000));
    assert_eq!(net.handed_over(2, 0).last(), orders.last());
}

#[test]
fn a_new_disk_takes_no_order_while_it_lacks_the_tape_that_proves_an_ended_keys_orders() {
    let mut net = Net::new(5, 3);
    net.places_us.fill(0);
    let mut net = net.started();
    let orders = net.publish(0, 20, 1000, ms(4));
    net.run(ms(500));
    revoke(&mut net);
    net.tape_passes = Some(Box::new(|from, _| from != KEEPER));
    replace_disk(&mut net, KEEPER);
    for _ in 0..600 {
        net.run(ms(10));
        assert!(net.core(KEEPER).health().refusal.is_some() || net.handed_over(KEEPER, 0) == orders);
    }
    net.tape_passes = None;
    net.wait_until_open();
    assert_eq!(net.handed_over(KEEPER, 0), orders);
}

#[test]
fn a_piece_that_begins_under_an_ended_key_and_ends_at_its_holders_gap_is_proven_by_the_next_key() {
    for seed in 0..12 {
        let mut net = Net::new(NODES, seed).started();
        let held = change_key(&mut net, 50);
        net.kill(KEEPER);
        let later = net.publish(0, 10, 10, ms(100));
        net.run(ms(1000));
        wrap_all_but_the_keeper(&mut net);
        net.start(KEEPER);
        net.run(ms(15_000));
        assert!(net.core(KEEPER).counters().gaps > 0);
        replace_disk(&mut net, LATE);
        net.run(ms(20_000));
        assert!(net.handed_over(LATE, 0) == [&held[..], &later[7..]].concat(), "seed {seed}");
    }
}

#[test]
fn a_founder_that_was_away_and_those_that_join_then_pass_a_gap_while_its_publisher_is_down() {
    for members in [5, 6, 7, 12] {
        let mut net = Net::new(members, 6);
        let of = |members: usize| roster((0..members).map(member).collect(), Rules::default());
        net.roster = of(4);
        (0..4).for_each(|node| net.start(node));
        net.wait_until_open();
        net.publish(0, 1, 10, ms(1000));
        net.kill(3);
        let orders = net.publish(0, 40, 1000, ms(20));
        net.run(ms(500));
        net.kill(0);
        net.wrap_logs(1..3, 20);
        net.set_roster(of(members));
        (3..members).for_each(|node| net.start(node));
        net.run(ms(20_000));
        assert!((3..members).all(|node| net.handed_over(node, 0).ends_with(&orders[25..])), "{members}");
    }
}

#[test]
fn members_with_new_disks_wait_for_the_orders_that_a_publisher_accepted_during_a_cut() {
    let mut net = Net::new(4, 2).started();
    split(&mut net, &[&[0, 1], &[2, 3]]);
    let orders = net.publish(0, 20, 10, ms(10));
    net.run(ms(1000));
    net.core(1).store_mut().retain_last(3);
    net.kill(0);
    heal(&mut net);
    (2..4).for_each(|node| replace_disk(&mut net, node));
    net.run(ms(10_000));
    net.start(0);
    net.run(ms(15_000));
    assert_eq!(net.handed_over(3, 0), orders);
}

#[test]
fn a_joiner_makes_no_founder_skip_the_orders_that_a_publisher_accepted_during_a_cut() {
    let mut net = Net::new(5, 2);
    let clerks = [0, 1].map(id);
    let of = |members| Roster::clone(&roster((0..members).map(member).collect(), Rules::default()));
    net.roster = of(4).with_clerks(&clerks).into();
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    let mut orders = net.publish(0, 1, 10, ms(1000));
    split(&mut net, &[&[0, 2, 3], &[1, 4]]);
    net.set_roster(of(5).into());
    net.start(4);
    orders.extend(net.publish(0, 20, 10, ms(10)));
    net.run(ms(4000));
    (2..4).for_each(|node| net.core(node).store_mut().retain_last(3));
    net.kill(0);
    heal(&mut net);
    net.run(ms(12_000));
    net.start(0);
    net.run(ms(15_000));
    assert_eq!(net.handed_over(1, 0), orders);
}

#[test]
fn a_walk_back_waits_for_holders_whose_batches_do_not_come_while_too_few_have_retired_the_orders() {
    for (seed, cut_after) in [(0, 400), (1, 3500), (2, 8000)] {
        let mut net = Net::new(8, seed).started();
        let orders = net.publish(0, 300, 2000, ms(2));
        net.run(ms(1000));
        net.kill(0);
        let rest = Roster::clone(&roster((1..8).map(member).collect(), Rules::default()));
        net.set_roster(rest.with_retired_ids(vec![id(0)]).into());
        net.run(ms(4000));
        net.wrap_logs(1..4, 50);
        // The holders answer questions, but their batches are lost. Then they are cut off.
        for node in 4..7 {
            net.core(node).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Repair { .. }))));
        }
        replace_disk(&mut net, 7);
        net.run(ms(1000 + cut_after));
        split(&mut net, &[&[1, 2, 3, 4, 5, 6], &[1, 2, 3, 7]]);
        (4..7).for_each(|node| net.core(node).set_conduct(Box::new(Losing(|_| false))));
        net.run(ms(8000));
        heal(&mut net);
        net.run(ms(15_000));
        assert!(net.handed_over(7, 0) == orders, "seed {seed}, cut after {cut_after} ms");
    }
}

/// Node 1 has a stray, which is returned, and is cut off while the opening that passes over it leaves the other logs.
fn retire_the_opening_past_a_stray() -> (Net, (Sequence, u128)) {
    let (mut net, _) = confirm_past_a_stray(NODES, 1);
    net.publish(0, 10, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs([0, 2, 3, 4, 5, 6], 3);
    let stray = *net.handed_over(1, 0).last().unwrap();
    (net, stray)
}

#[test]
fn a_new_disk_takes_no_stray_that_the_tape_has_passed_over() {
    let (mut net, stray) = retire_the_opening_past_a_stray();
    net.core(1).store_mut().full = true;
    heal(&mut net);
    replace_disk(&mut net, LATE);
    net.run(ms(20_000));
    let (shown, all) = (net.handed_over(LATE, 0), net.handed_over(2, 0));
    assert!(!shown.contains(&stray));
    assert_eq!(shown, [&all[..1], &all[9..]].concat());
}

#[test]
#[should_panic(expected = "limit 11.3")]
fn a_new_disk_takes_no_stray_whose_jump_is_from_before_the_tape() {
    let (mut net, stray) = retire_the_opening_past_a_stray();
    heal(&mut net);
    net.run(ms(10_000));
    let same = net.roster.clone();
    stop_and_forget_the_tape(&mut net, same);
    // Release 0.2.0 noted no jump with a gap.
    net.nodes[1].disk.retain(|record| !matches!(record, Record::Word(_)));
    let mut net = net.started();
    net.wrap_logs([0, 2, 3, 4, 5, 6], 3);
    replace_disk(&mut net, LATE);
    net.run(ms(20_000));
    assert!(net.core(LATE).health().caught_up);
    assert!(!net.handed_over(LATE, 0).contains(&stray), "limit 11.3");
}

#[test]
#[should_panic(expected = "limit 28.8")]
fn a_new_disk_gets_a_piece_under_an_ended_key_that_no_hash_leads_to() {
    let mut net = Net::new(NODES, 3).started();
    let piece = net.publish(0, 20, 1000, ms(4));
    net.run(ms(1500));
    net.kill(KEEPER);
    change_key(&mut net, 20);
    wrap_all_but_the_keeper(&mut net);
    net.start(KEEPER);
    net.run(ms(15_000));
    replace_disk(&mut net, LATE);
    net.run(ms(30_000));
    assert!(net.handed_over(KEEPER, 0).starts_with(&piece) && net.core(LATE).health().caught_up);
    assert!(net.handed_over(LATE, 0).starts_with(&piece), "limit 28.8");
}

#[test]
fn a_new_disk_does_not_wait_long_for_unconfirmed_orders_whose_start_has_been_retired() {
    let mut net = Net::new(6, 2).started();
    net.publish(0, 1, 10, ms(1000));
    split(&mut net, &[&[0, 1, 2, 3], &[4, 5]]);
    net.publish(0, 20, 10, ms(100));
    net.run(ms(1000));
    net.kill(0);
    (1..4).for_each(|node| net.core(node).store_mut().retain_last(1));
    heal(&mut net);
    replace_disk(&mut net, 0);
    net.run(ms(15_000));
    assert_eq!(net.core(0).health().refusal, None);
}
