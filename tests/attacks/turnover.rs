//! A listed venue whose members die or join while colluders hide shorter routes.

use evencast_measure::Variant;
use evencast_world::{RunOptions, Vouch};

use crate::duel::{options, run};

const MOST_HEAD_START_US: f64 = 1000.0;

/// The head start at the 90th percentile, in the scenario's last phase.
fn last_head_start_us(scenario: &str, attack: &str, nodes: usize, seed: u64) -> f64 {
    let scenario = format!("{}/testbed/sim/scenarios/{scenario}.toml", env!("CARGO_MANIFEST_DIR"));
    let listed = RunOptions { vouch: Vouch::All, pin_subnets: true, ..options(attack) };
    let options = RunOptions { nodes, seed, rate: 10.0, scenario: Some(scenario.into()), ..listed };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    report.phases.last().unwrap().head_start_us.p90.unwrap()
}

#[test]
fn a_hidden_shortening_stops_paying_while_three_members_in_ten_are_down() {
    let us = last_head_start_us("many-down", "hide-shortening:form=anchor-left-behind:start=6s", 80, 9105);
    assert!(us <= MOST_HEAD_START_US, "a head start of {us} us");
}

#[test]
fn a_hidden_shortening_that_the_venue_has_found_does_not_pay_on_joiners_orders() {
    let us = last_head_start_us("joiners", "hide-shortening:form=anchor-left-unseen", 60, 9111);
    assert!(us <= MOST_HEAD_START_US, "a head start of {us} us");
}

#[test]
fn colluders_who_hide_their_own_routes_keep_no_sender_from_being_fair() {
    let attack = options("hide-shortening:form=anchor-left-unseen");
    let listed = RunOptions { vouch: Vouch::All, pin_subnets: true, ..attack };
    let options = RunOptions { nodes: 60, seed: 9142, rate: 10.0, seconds: 10.0, ..listed };
    let simulation = run(&options, Variant::Attacked, |_| ()).1;
    let honest = simulation.nodes().filter(|&id| !simulation.colludes(id));
    let readiness = honest.map(|id| simulation.core(id).unwrap().estimator().readiness());
    let unfair = readiness.filter(|&it| it != evencast_distance::Readiness::Fair).count();
    assert!(unfair == 0, "{unfair} honest senders are not fair");
}
