//! `confirmed` counts the disks that hold an order now, among the witnesses of the present roster.

use std::ops::ControlFlow;

use evencast_proto::Store;
use evencast_types::{NodeId, Refusal, Rules, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::net::{Net, member, ms, roster};

#[test]
fn an_acknowledgement_from_a_disk_that_has_been_replaced_does_not_count() {
    let mut net = Net::new(4, 1).started();
    split(&mut net, &[&[0, 1], &[2, 3]]);
    let (order, _) = net.publish(0, 1, 10, ms(300))[0];
    split(&mut net, &[&[1, 2, 3]]);
    replace_disk(&mut net, 1);
    net.run(ms(2000));
    split(&mut net, &[&[0, 2], &[1, 3]]);
    net.run(ms(5000));
    assert!(net.handed_over(2, 0).len() == 1 && net.handed_over(1, 0).is_empty());
    assert!(net.core(0).confirmed() <= order);
    heal(&mut net);
    net.run(ms(5000));
    assert!(net.core(0).confirmed() > order);
}

#[test]
fn an_acknowledgement_from_a_disk_that_is_still_there_is_renewed() {
    let mut net = Net::new(4, 2).started();
    split(&mut net, &[&[0, 1]]);
    let (order, _) = net.publish(0, 1, 10, ms(20_000))[0];
    split(&mut net, &[&[0, 1, 2]]);
    net.run(ms(2000));
    assert!(net.core(0).confirmed() > order);
}

#[test]
fn a_witness_that_has_given_up_a_hole_confirms_nothing_in_it() {
    let mut net = Net::new(4, 3).started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1], &[2, 3]]);
    let orders = net.publish(0, 5, 10, ms(100));
    [0, 1].into_iter().for_each(|node| net.core(node).store_mut().retain_last(1));
    heal(&mut net);
    net.run(ms(120_000));
    assert_eq!([2, 3].map(|node| net.core(node).counters().gaps), [1, 1]);
    assert!(net.core(0).confirmed() <= orders[0].0);
}

#[test]
fn waiting_orders_are_counted_again_when_a_dead_witness_is_removed() {
    for members in [2, 3] {
        let mut net = Net::new(members, 4).started();
        net.kill(members - 1);
        let (order, _) = net.publish(0, 1, 10, ms(5000))[0];
        assert!(net.core(0).confirmed() <= order);
        net.set_roster(roster((0..members - 1).map(member).collect(), Rules::default()));
        net.run(ms(2000));
        assert!(net.core(0).confirmed() > order && net.core(0).health().confirming);
        assert_eq!(net.core(0).health().refusal, None);
    }
}

#[test]
fn a_debt_from_a_mistaken_rate_ends_with_that_rate() {
    let mut net = Net::new(3, 5).started();
    let at =
        |max_bytes_per_s| roster((0..3).map(member).collect(), Rules { max_bytes_per_s, ..Rules::default() });
    net.set_roster(at(16));
    net.run(ms(11_000));
    net.publish(0, 1, 4096, ms(500));
    assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::OverRate));
    net.set_roster(at(16_000_000));
    let (order, _) = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order);
}

#[test]
fn a_publisher_that_takes_up_a_lower_rate_a_second_late_is_not_held_back() {
    let mut net = Net::new(4, 6).started();
    let slow = roster((0..4).map(member).collect(), Rules { max_orders_per_s: 10, ..Rules::default() });
    for node in 1..4 {
        let now = net.clock(node);
        net.core(node).set_roster(now, slow.clone());
    }
    net.publish(0, 1000, 10, ms(1));
    net.set_roster(slow);
    let (order, _) = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order);
}

/// Node 0's last orders spread, but it is cut off before it hears that. The logs wrap, and two joiners take a gap.
fn cut_off_past_retention(seed: u64) -> (Net, Sequence) {
    let mut net = Net::new(6, seed);
    let of = |members: usize| roster((0..members).map(member).collect(), Rules::default());
    net.roster = of(4);
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    net.passes = Box::new(|_, to| to != 0);
    let (first, _) = net.publish(0, 3, 10, ms(50))[0];
    net.run(ms(500));
    split(&mut net, &[&[1, 2, 3, 4, 5]]);
    net.run(ms(90_000));
    (1..4).for_each(|node| net.core(node).store_mut().retain_last(1));
    for joiner in 4..6 {
        net.set_roster(of(joiner + 1));
        net.start(joiner);
        net.run(ms(8000));
    }
    assert_eq!([4, 5].map(|node| net.core(node).counters().gaps), [1, 1]);
    (net, first)
}

fn holds(net: &mut Net, node: usize, order: Sequence) -> bool {
    let mut is_held = false;
    let read = net.core(node).store_mut().read(NodeId(0), order, &mut |batch| {
        is_held = batch.header().first <= order;
        ControlFlow::Break(())
    });
    read.is_ok() && is_held
}

#[test]
fn orders_that_the_venue_has_taken_and_retired_do_not_stop_confirmation_for_good() {
    let (mut net, _) = cut_off_past_retention(7);
    heal(&mut net);
    net.run(ms(6000));
    let (order, _) = net.publish(0, 1, 10, ms(2000))[0];
    assert!(net.core(0).confirmed() > order);
}

#[test]
fn witnesses_fetch_unconfirmed_orders_from_inside_their_gap_before_they_confirm_them() {
    for restarts in [false, true] {
        let (mut net, first) = cut_off_past_retention(7);
        if restarts {
            net.kill(0);
            net.start(0);
        }
        heal(&mut net);
        for _ in 0..10_000 {
            net.run(ms(1));
            let is_held = holds(&mut net, 4, first) || holds(&mut net, 5, first);
            assert!(net.core(0).confirmed() <= first || is_held, "{restarts}");
        }
        assert!(net.core(0).confirmed() > first + 2, "{restarts}");
    }
}

#[test]
fn a_publisher_that_has_missed_a_change_of_its_witnesses_confirms_nothing_until_it_has_the_roster() {
    // Three members join, or one takes the place of another that goes on running.
    for members in [&[0, 1, 2, 3, 4, 5, 6][..], &[0, 1, 3, 4]] {
        let mut net = Net::new(7, 8);
        net.roster = roster((0..4).map(member).collect(), Rules::default());
        (0..4).for_each(|node| net.start(node));
        net.wait_until_open();
        split(&mut net, &[&[0, 1, 2]]);
        net.roster = roster(members.iter().copied().map(member).collect(), Rules::default());
        for node in 1..4 {
            let (now, new) = (net.clock(node), net.roster.clone());
            net.core(node).set_roster(now, new);
        }
        let (order, _) = net.publish(0, 1, 10, ms(3000))[0];
        assert!(net.core(0).confirmed() <= order && !net.core(0).health().confirming);
        heal(&mut net);
        members.iter().filter(|&&node| node > 3).for_each(|&node| net.start(node));
        net.set_roster(net.roster.clone());
        net.run(ms(5000));
        assert!(net.core(0).confirmed() > order);
    }
}

#[test]
fn witnesses_that_have_yet_to_take_the_publishers_roster_still_confirm() {
    let mut net = Net::new(5, 9).started();
    let now = net.clock(0);
    net.core(0).set_roster(now, roster((0..4).map(member).collect(), Rules::default()));
    let (order, _) = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order);
}

#[test]
fn a_publisher_that_has_missed_a_return_to_earlier_witnesses_needs_a_quorum_of_those() {
    let first = |members| roster((0..members).map(member).collect(), Rules::default());
    let mut net = Net::new(7, 10);
    net.roster = first(4);
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    net.set_roster(first(7));
    (4..7).for_each(|node| net.start(node));
    net.wait_until_open();
    let now = net.clock(1);
    (1..4).for_each(|node| net.core(node).set_roster(now, first(4)));
    net.passes = Box::new(|from, to| ![from, to].iter().any(|it| [2, 3].contains(it)));
    let (order, _) = net.publish(0, 1, 10, ms(3000))[0];
    assert!(net.core(0).confirmed() <= order);
    heal(&mut net);
    net.set_roster(first(4));
    net.run(ms(5000));
    assert!(net.core(0).confirmed() > order);
}
