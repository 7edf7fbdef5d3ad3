//! Members that are no clerks, and do not run, hold nobody up.

use evencast_types::Refusal;

use crate::faults::{replace_disk, split};
use crate::net::{Net, ms};

fn assert_confirms(net: &mut Net, node: usize) {
    net.wait_until_open();
    let (order, _) = net.publish(node, 1, 10, ms(2000))[0];
    assert!(net.core(node).confirmed() > order && net.core(node).health().caught_up);
}

fn assert_never_cut_off(net: &mut Net, node: usize) {
    for _ in 0..300 {
        net.run(ms(100));
        assert_eq!(net.core(node).health().refusal, None);
    }
}

/// Four clerks, and other members that have never run.
fn clerks_among(members: usize) -> Net {
    let mut net = Net::new(members, 1).with_clerks(0..4);
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    net
}

/// The others have run, and stopped.
fn clerks_left_of(members: usize) -> Net {
    let mut net = Net::new(members, 1).with_clerks(0..4).started();
    (4..members).for_each(|node| net.kill(node));
    net
}

#[test]
fn a_venue_starts_and_trades_though_most_members_have_never_run() {
    for members in [7, 16, 300] {
        let mut net = clerks_among(members);
        assert_never_cut_off(&mut net, 1);
        assert_confirms(&mut net, 1);
    }
}

#[test]
fn a_bare_quorum_of_clerks_is_not_cut_off_when_all_others_stop() {
    let mut net = clerks_left_of(61);
    net.kill(3);
    assert_never_cut_off(&mut net, 1);
    assert_confirms(&mut net, 1);
}

#[test]
fn a_node_restarts_while_only_the_clerks_run() {
    let mut net = clerks_left_of(7);
    for node in [1, 5] {
        net.kill(1);
        net.start(1);
        if node != 1 {
            net.start(node);
        }
        assert_confirms(&mut net, node);
    }
}

#[test]
fn a_new_disk_passes_what_the_clerks_have_retired_while_only_they_run() {
    let mut net = Net::new(12, 1).with_clerks(0..4).started();
    (5..12).for_each(|node| net.kill(node));
    net.wait_until_open();
    for _ in 0..10 {
        [0, 4].into_iter().for_each(|node| drop(net.publish(node, 1, 10, ms(300))));
    }
    net.run(ms(1000));
    net.wrap_logs(0..4, 2);
    replace_disk(&mut net, 4);
    assert_confirms(&mut net, 4);
    let before = net.handed_over(4, 0).len();
    net.publish(0, 1, 10, ms(2000));
    assert_eq!(net.handed_over(4, 0).len(), before + 1);
}

#[test]
fn a_clerk_among_absent_members_says_within_a_second_that_it_is_cut_off() {
    let mut net = clerks_among(16);
    split(&mut net, &[&[0, 2, 3]]);
    net.run(ms(1000));
    assert_eq!(net.submit(1, 1, b"order"), Err(Refusal::CutOff));
}

#[test]
fn members_that_are_all_behind_do_not_tell_each_other_that_they_have_caught_up() {
    let mut net = Net::new(16, 1).with_clerks(0..4).started();
    (4..16).for_each(|node| net.kill(node));
    net.publish(0, 1, 10, ms(1000));
    split(&mut net, &[&[0, 1, 2, 3], &Vec::from_iter(4..16)]);
    (4..16).for_each(|node| net.start(node));
    net.run(ms(10_000));
    assert!((4..16).all(|node| !net.core(node).health().caught_up));
}

#[test]
fn damage_that_no_clerk_can_mend_is_given_up_though_most_members_do_not_run() {
    let mut net = clerks_among(16);
    let orders = net.publish(1, 10, 0, ms(100));
    net.run(ms(500));
    [0, 2, 3].into_iter().for_each(|node| net.core(node).store_mut().retain_last(2));
    net.core(1).store_mut().damaged.insert((crate::net::id(1), orders[3].0 + 1));
    net.run(ms(85_000));
    assert!(!net.core(1).health().disk_ok);
    net.run(ms(10_000));
    assert!(net.core(1).health().disk_ok);
}
