//! `cut_off` and `confirming` describe the present.

use evencast_types::Refusal;

use crate::faults::{heal, split};
use crate::net::{Net, ms};

fn samples_cut_off(reached: usize) -> usize {
    let mut net = Net::new(61, 1);
    net.is_tapped = false;
    let mut net = net.started();
    net.passes = Box::new(move |from, to| from.min(to) != 0 || from.max(to) <= reached);
    net.run(ms(5000));
    let is_cut_off = |_: &usize| {
        net.run(ms(100));
        net.core(0).health().cut_off
    };
    (0..600).filter(is_cut_off).count()
}

#[test]
fn a_node_that_reaches_a_third_of_its_peers_never_says_that_it_is_cut_off() {
    assert_eq!([20, 26].map(samples_cut_off), [0, 0]);
}

#[test]
fn a_node_that_reaches_a_sixth_says_so_all_the_time() {
    assert_eq!(samples_cut_off(10), 600);
}

#[test]
fn a_node_that_starts_in_isolation_says_that_it_is_cut_off() {
    let mut net = Net::new(5, 2).started();
    split(&mut net, &[&[1, 2, 3, 4]]);
    net.kill(0);
    net.start(0);
    net.run(ms(2000));
    assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::CutOff));
    heal(&mut net);
    net.wait_until_open();
}

#[test]
fn a_node_that_is_cut_off_just_after_its_start_says_so_within_a_second() {
    let mut net = Net::new(5, 2).started();
    net.kill(0);
    net.start(0);
    split(&mut net, &[&[1, 2, 3, 4]]);
    net.run(ms(1000));
    assert!(net.core(0).health().cut_off);
}

#[test]
fn a_node_that_is_cut_off_during_its_first_handshake_with_a_far_peer_says_so_within_a_second() {
    for (seed, cut_ms) in (0..20).flat_map(|seed| (150..200).step_by(20).map(move |it| (seed, it))) {
        let mut net = Net::new(5, seed);
        net.places_us = vec![0, 150_000, 150_000, 150_000, 150_000];
        let mut net = net.started();
        net.kill(0);
        split(&mut net, &[&[0, 1], &[1, 2, 3, 4]]);
        net.start(0);
        net.run(ms(cut_ms));
        split(&mut net, &[&[1, 2, 3, 4]]);
        net.run(ms(1000));
        assert!(net.core(0).health().cut_off, "cut after {cut_ms} ms");
    }
}

#[test]
fn a_quiet_node_says_whether_it_could_confirm_an_order() {
    for (nodes, dead) in [(5, 2), (31, 11)] {
        let mut net = Net::new(nodes, 3).started();
        (1..dead).for_each(|node| net.kill(node));
        for _ in 0..100 {
            net.run(ms(100));
            assert!(net.core(0).health().confirming);
        }
        net.kill(dead);
        net.run(ms(8000));
        assert!(!net.core(0).health().confirming && !net.core(0).health().cut_off);
        net.start(dead);
        net.run(ms(2000));
        assert!(net.core(0).health().confirming);
    }
}
