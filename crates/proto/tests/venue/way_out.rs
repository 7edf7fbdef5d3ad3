//! Lenders with no posts stand by, and time a publisher's orders while its own way out holds a queue.

use std::sync::Arc;

use evencast_distance::Readiness;
use evencast_proto::fairness::Reason;
use evencast_proto::post::{FleetPlan, Lending};
use evencast_types::Roster;

use crate::net::{id, ms};
use crate::posts_net::*;

fn name_lenders(line: &mut Line, lenders: &[usize]) {
    let ids: Vec<_> = lenders.iter().copied().map(id).collect();
    let roster = Arc::new(Roster::clone(line.nodes[OWNER].roster()).with_lenders(&ids));
    for node in 0..NODES {
        let now = line.clock(node);
        line.nodes[node].set_roster(now, roster.clone());
    }
}

/// Node 0 trusts the venue's lenders, who are the five others.
fn trusting() -> Line {
    let mut line = Line::new(FleetPlan { trusts_venue: true, ..FleetPlan::default() }, true).started();
    name_lenders(&mut line, &[1, 2, 3, 4, 5]);
    line.run(ms(1000));
    assert!(line.nodes[OWNER].fleet().lenders_stand_by);
    line
}

fn is_borrowing(line: &Line) -> bool {
    line.nodes[OWNER].fleet().is_borrowing
}

fn pulse(line: &mut Line) {
    line.slow_way_out = ms(10);
    line.run(ms(200));
    line.slow_way_out = ms(0);
    line.run(ms(300));
}

#[test]
fn one_pulse_sends_a_publisher_to_its_lenders_until_a_long_calm() {
    let mut line = trusting();
    line.try_out(OWNER);
    assert_eq!(line.nodes[OWNER].counters().batches_split, 0);
    pulse(&mut line);
    line.try_out(OWNER);
    assert_eq!(line.nodes[OWNER].counters().batches_split, 10);
    assert_eq!(line.nodes[1].counters().orders_repaired, 0);
    line.run(ms(115_000));
    assert!(is_borrowing(&line));
    line.run(ms(140_000));
    assert!(line.nodes[OWNER].fleet().lenders_stand_by);
}

#[test]
fn a_member_that_has_not_chosen_to_trust_the_venues_lenders_has_none() {
    assert_eq!(trusting().nodes[1].fleet().lenders, []);
}

#[test]
fn a_stall_of_its_own_is_no_queue() {
    let mut line = trusting();
    line.probes_wait = ms(20);
    line.run(ms(2000));
    assert!(!is_borrowing(&line));
}

#[test]
fn a_publisher_whose_lenders_cannot_serve_is_degraded_by_a_pulse_before_any_order() {
    // Three lenders leave no share to spare, and with a bad clock of its own it can use none.
    for (own_error, reason) in [(ms(0), Reason::Lenders), (ms(101), Reason::Uplink)] {
        let mut line = trusting();
        line.set_clock_error(OWNER, Some(own_error));
        [4, 5].into_iter().for_each(|lender| line.set_clock_error(lender, None));
        line.run(ms(15_000));
        assert_eq!(line.nodes[OWNER].fleet().lenders[4].state, Lending::Refuses);
        assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Fair);
        pulse(&mut line);
        assert!(line.nodes[OWNER].reasons().any(|it| it == reason));
        assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Degraded);
    }
}

#[test]
fn a_lender_that_the_roster_no_longer_names_gets_no_share() {
    let mut line = trusting();
    name_lenders(&mut line, &[1, 2, 3]);
    pulse(&mut line);
    assert!(is_borrowing(&line) && !line.nodes[5].fleet().lends);
    assert_eq!(line.nodes[OWNER].fleet().lenders.len(), 3);
}

#[test]
fn on_lopsided_routes_a_shallow_pulse_is_not_worth_the_lenders() {
    let mut line = trusting();
    line.trade(OWNER, ms(18_000));
    assert!(line.nodes[OWNER].spread().is_uneven);
    line.slow_way_out = ms(3);
    line.run(ms(500));
    assert!(line.nodes[OWNER].fleet().uplink_queue_us > 0 && !is_borrowing(&line));
    assert!(line.nodes[OWNER].reasons().any(|reason| reason == Reason::Uplink));
    pulse(&mut line);
    assert!(is_borrowing(&line));
}
