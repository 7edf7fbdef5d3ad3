//! `confirmed` means final, and a publisher keeps its orders until they are.

use evencast_proto::wire::Frame;
use evencast_types::{Refusal, Rules, Sequence};

use crate::faults::{heal, split};
use crate::net::{Net, member, ms, roster};
use crate::strays::Losing;

#[test]
fn with_no_quorum_orders_land_and_are_confirmed_only_once_it_is_back() {
    let mut net = Net::new(4, 2).started();
    split(&mut net, &[&[0, 1]]);
    let orders = net.publish(0, 1, 10, ms(20_000));
    assert_eq!(net.handed_over(1, 0), orders);
    assert!(net.core(0).confirmed() <= orders[0].0 && !net.core(0).health().confirming);
    split(&mut net, &[&[0, 1, 2]]);
    net.run(ms(2000));
    assert!(net.core(0).confirmed() > orders[0].0 && net.core(0).health().confirming);
}

#[test]
fn orders_that_every_peer_has_retired_during_a_stop_become_final_and_are_no_gap() {
    for restarts in [false, true] {
        let mut net = Net::new(4, 3).started();
        let mut orders = net.publish(0, 1, 10, ms(1000));
        [2, 3].into_iter().for_each(|node| net.kill(node));
        orders.extend(net.publish(0, 3000, 100, ms(3)));
        net.run(ms(3000));
        net.kill(1);
        (1..4).for_each(|node| net.start(node));
        net.core(1).store_mut().retain_last(1);
        if restarts {
            net.kill(0);
            net.start(0);
        }
        // Only its offers get through.
        net.core(0).set_conduct(Box::new(Losing(|frame| matches!(frame, Frame::Repair { .. }))));
        net.run(ms(15_000));
        assert!(net.core(0).confirmed() > orders[3000].0, "{restarts}");
        assert!([2, 3].into_iter().all(|node| net.handed_over(node, 0) == orders), "{restarts}");
    }
}

#[test]
fn with_no_quorum_a_publisher_refuses_what_it_cannot_keep() {
    let mut net = Net::new(4, 1).started();
    [2, 3].into_iter().for_each(|node| net.kill(node));
    let mut last = Sequence::ZERO;
    for order in 0..17_000 {
        last = net.submit(0, order, &[0; 4096]).unwrap_or(last);
        net.run(ms(1) / 2);
    }
    assert_eq!(net.submit(0, u128::MAX, b"order"), Err(Refusal::Overloaded));
    [2, 3].into_iter().for_each(|node| net.start(node));
    net.run(ms(20_000));
    assert!(net.core(0).confirmed() > last && net.submit(0, u128::MAX, b"order").is_ok());
}

#[test]
fn waiting_orders_are_confirmed_when_a_dead_clerk_is_removed() {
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
    net.wrap_logs(1..4, 1);
    for joiner in 4..6 {
        net.set_roster(of(joiner + 1));
        net.start(joiner);
        net.run(ms(8000));
    }
    assert_eq!([4, 5].map(|node| net.core(node).counters().gaps), [1, 1]);
    (net, first)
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
fn clerks_that_have_yet_to_take_the_publishers_roster_still_confirm() {
    let mut net = Net::new(5, 9).started();
    let now = net.clock(0);
    net.core(0).set_roster(now, roster((0..4).map(member).collect(), Rules::default()));
    let (order, _) = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order);
}

fn assert_door_opens(net: &mut Net) {
    net.run(ms(10_000));
    assert_eq!(net.core(0).confirmed(), net.core(0).accepted());
    assert!(net.submit(0, u128::MAX, b"order").is_ok());
}

#[test]
fn a_tape_that_moves_and_is_five_seconds_behind_has_orders_refused_until_it_has_caught_up() {
    let mut net = Net::new(5, 2).with_clerks(1..5).started();
    net.tape_passes = Some(Box::new(|from, to| from.min(to) != 0));
    net.submit(0, 1000, b"order").unwrap();
    for (wait_ms, outcome) in [(4000, None), (1500, Some(Refusal::Overloaded))] {
        net.run(ms(wait_ms));
        let now = net.clock(0);
        net.core(0).handle_final(now, &evencast_proto::Final { blocks: 1, ..Default::default() });
        assert_eq!(net.submit(0, wait_ms.into(), b"order").err(), outcome);
    }
    net.tape_passes = None;
    assert_door_opens(&mut net);
}

#[test]
fn a_member_refuses_orders_while_starved_clerks_make_no_block() {
    let mut net = Net::new(5, 2).with_clerks(1..5).started();
    net.tape_passes = Some(Box::new(|_, _| false));
    (1..5).for_each(|clerk| net.core(clerk).set_tape_pace(evencast_proto::TapePace::Starved));
    net.core(0).set_tape_pace(evencast_proto::TapePace::StarvedElsewhere);
    let first = net.submit(0, 1000, b"order").unwrap();
    let is_taken = |&order: &u128| {
        net.run(ms(1000));
        net.submit(0, order, b"order").is_ok()
    };
    let taken = (0..20).filter(is_taken).count();
    assert!(net.core(0).confirmed() <= first);
    assert!(taken < 10);
}

#[test]
fn a_tape_that_makes_no_block_has_orders_refused_only_if_it_has_a_quorum() {
    let mut net = Net::new(4, 2).started();
    split(&mut net, &[&[0, 1]]);
    assert_eq!(net.publish(0, 60, 10, ms(1000)), net.handed_over(1, 0));
    net.core(0).set_tape_pace(evencast_proto::TapePace::Starved);
    assert_eq!(net.submit(0, 1000, b"order"), Err(Refusal::Overloaded));
    heal(&mut net);
    assert_door_opens(&mut net);
}

#[test]
fn an_id_from_before_a_long_stop_is_known_to_be_old() {
    let mut net = Net::new(4, 6).started();
    let first = net.submit(0, 1, b"cancel all").unwrap();
    net.run(ms(1000));
    (0..4).for_each(|node| net.kill(node));
    net.run(ms(200_000));
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    assert_eq!(net.submit(0, 1, b"other"), Err(Refusal::IdReused));
    assert_eq!(net.submit(0, 1, b"cancel all"), Err(Refusal::OldId));
    assert_eq!(net.retry(0, 1, b"cancel all"), Ok(first));
}
