//! Logs have wrapped, and a node with a new disk must get all that some holder can still give, and take a gap for the rest.

use std::time::Duration;

use evencast_types::Sequence;

use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, ms};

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
    (0..NODES).filter(|&node| node != KEEPER).for_each(|node| net.core(node).store_mut().retain_last(3));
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
fn peers_whose_disks_are_slow_still_vote_for_a_gap() {
    for (nodes, read_time) in [(7, ms(50)), (40, ms(50)), (40, ms(2500))] {
        let mut net = Net::new(nodes, 1).started();
        let orders = net.publish(0, 20, 10, ms(100));
        net.run(ms(1000));
        (0..nodes).for_each(|node| net.core(node).store_mut().retain_last(2));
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
