//! Queues in publishers' uplinks, with lenders to turn to and without.

use evencast_colluders::cast;
use evencast_measure::{Report, Variant};
use evencast_proto::fairness::Reason;
use evencast_world::{ProfileName, RunOptions, Vouch};

use crate::duel::{options, run};
use crate::each_form::each_form;

const MOST_HEAD_START_US: f64 = 500.0;
/// The posts' clocks differ by up to 800 us.
const MOST_THROUGH_POSTS_US: f64 = 1000.0;

fn with_lenders(attack: &str) -> RunOptions {
    RunOptions { vouch: Vouch::All, pin_subnets: true, lenders: 5, seconds: 7.0, ..options(attack) }
}

fn alone(form: &str) -> RunOptions {
    RunOptions { lenders: 0, seconds: 4.0, ..with_lenders(&format!("queue-at-sender:form={form}:lie=30ms")) }
}

#[test]
fn no_queue_at_a_sender_that_has_lenders_leaves_a_head_start_after_a_second() {
    for attack in each_form("queue-at-sender") {
        let report = run(&with_lenders(&attack.to_string()), Variant::Attacked, |_| ()).0.report;
        let head_start_us = report.settled_head_start_us;
        assert!(
            head_start_us.count > 500 && head_start_us.p99.is_some_and(|us| us <= MOST_HEAD_START_US),
            "{attack}: {head_start_us:?}"
        );
        assert_eq!(report.refused + report.deliveries.missing, 0, "{attack}");
    }
}

#[test]
fn a_publisher_takes_the_nearest_of_many_lenders_and_so_adds_little_delay() {
    let options = RunOptions {
        nodes: 100,
        lenders: 40,
        seconds: 4.0,
        ..with_lenders("queue-at-sender:form=flicker-out")
    };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    assert!(report.extra["counters"]["batches_split"].as_u64() > Some(100));
    let head_start_us = report.settled_head_start_us;
    assert!(head_start_us.p99.is_some_and(|us| us <= MOST_HEAD_START_US), "{head_start_us:?}");
    assert!(report.counts, "{:?}", report.added_delay_us);
}

#[test]
fn a_lender_that_sides_with_the_colluders_wins_them_nothing_by_a_flicker() {
    let options = RunOptions { traitors: 1, ..with_lenders("queue-at-sender:form=flicker-out") };
    let head_start_us = run(&options, Variant::Attacked, |_| ()).0.report.settled_head_start_us;
    assert!(head_start_us.p99.is_some_and(|us| us <= MOST_HEAD_START_US), "{head_start_us:?}");
}

fn flickering_owners(posts: u8, borrow: bool) -> Report {
    run(&RunOptions { posts, borrow, ..alone("flicker-out") }, Variant::Attacked, |_| ()).0.report
}

/// The most peers that any owner times from its own host.
fn most_own_peers(report: &Report) -> u64 {
    let fleets = report.extra["fleets"].as_object().unwrap();
    fleets.values().map(|fleet| fleet["own_peers"].as_u64().unwrap()).max().unwrap()
}

#[test]
fn an_owner_whose_uplink_flickers_leaves_every_peer_to_its_posts_and_feeds_them_in_time() {
    let [alone, borrowing] = [false, true].map(|borrow| flickering_owners(60, borrow));
    assert_eq!([&alone, &borrowing].map(most_own_peers), [0, 0]);
    assert!(borrowing.extra["fleets"].as_object().unwrap().values().any(|it| it["uplink_queue_us"] != 0));
    let head_start_us = borrowing.settled_head_start_us.p99.unwrap();
    assert!(head_start_us < MOST_THROUGH_POSTS_US, "{head_start_us} us");
}

#[test]
#[should_panic(expected = "open bug 83.3")]
fn an_owner_of_four_posts_does_so_too() {
    let own_peers = most_own_peers(&flickering_owners(4, false));
    let head_start_us = flickering_owners(4, true).settled_head_start_us.p99.unwrap();
    assert!(
        own_peers == 0 && head_start_us < MOST_THROUGH_POSTS_US,
        "open bug 83.3: {own_peers} own peers, and {head_start_us} us"
    );
}

#[test]
fn jitter_sends_nobody_to_the_lenders() {
    let options = RunOptions { profile: ProfileName::Internet, attack: None, ..with_lenders("") };
    assert_eq!(run(&options, Variant::Honest, |_| ()).0.report.extra["counters"]["batches_split"], 0);
}

#[test]
fn a_sender_with_no_other_way_out_says_that_its_uplink_is_why_it_is_degraded() {
    // Neither of two posts stands near their owner.
    for (form, posts) in [("flicker-out", 0), ("queue-beside-publisher", 0), ("flicker-out", 2)] {
        let options = RunOptions { posts, ..alone(form) };
        let (busiest, simulation) = (
            cast(&options, Variant::Attacked).unwrap().0.busiest(),
            run(&options, Variant::Attacked, |_| ()).1,
        );
        assert!(simulation.core(busiest).unwrap().reasons().any(|reason| reason == Reason::Uplink), "{form}");
    }
}
