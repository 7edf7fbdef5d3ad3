//! The first minute of a listed venue.

use std::ops::RangeInclusive;
use std::time::Duration;

use evencast_colluders::cast;
use evencast_measure::Variant;
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::NodeId;
use evencast_world::{ProfileName, RunOptions, Vouch};

use crate::duel::options;
use crate::listed::{MOST_PROBES_INTO_SILENCE, MOST_PROBES_UNDER_ATTACK};

fn listed(attack: &str) -> RunOptions {
    RunOptions { vouch: Vouch::All, pin_subnets: true, seconds: 0.1, ..options(attack) }
}

fn cold_start(options: &RunOptions, variant: Variant) -> Simulation<StandIn> {
    let (venue, coalition) = cast(options, variant).unwrap();
    let config = Config::new(&venue);
    Simulation::new(venue, coalition, config)
}

/// Every member is offered orders, and none has yet published one.
#[test]
fn senders_that_begin_together_share_the_checks_of_their_router() {
    let venue = RunOptions {
        profile: ProfileName::Crowded,
        nodes: 300,
        rate: 2000.0,
        seconds: 1.0,
        attack: None,
        ..listed("")
    };
    let mut simulation = cold_start(&venue, Variant::Honest);
    simulation.warm_up_within(20..=20, |_, _| ());
    let probes = simulation.probe_rates().router_max;
    assert!(probes <= 150, "{probes} a second");
}

/// The last second in which some sender credited a colluder most of its lie, and the last in which one that took orders did.
fn paid_until_s(options: &RunOptions, seconds: u64) -> [Option<u64>; 2] {
    let mut simulation = cold_start(options, Variant::Attacked);
    let (liars, honest): (Vec<_>, Vec<_>) = simulation.nodes().partition(|&it| simulation.colludes(it));
    let takes_orders = |it: &Simulation<StandIn>, id| it.core(id).unwrap().health().refusal.is_none();
    let mut until = [None; 2];
    for second in 1..=seconds {
        simulation.warm_up_within(1..=1, |_, _| ());
        let pays = |from: NodeId, to: NodeId| {
            let due = Duration::from_nanos(simulation.network().last_router_ns(from.into(), to.into()));
            simulation.core(from).unwrap().estimator().one_way(to) > Some(due + Duration::from_millis(10))
        };
        for &from in honest.iter().filter(|&&from| liars.iter().any(|&to| pays(from, to))) {
            until[..=usize::from(takes_orders(&simulation, from))].fill(Some(second));
        }
    }
    assert!(honest.iter().any(|&id| takes_orders(&simulation, id)));
    until
}

#[test]
fn a_site_that_forges_its_inlet_is_never_credited_its_lie() {
    let attack = listed("hide-shortening+false-watch:lie=30ms:form=forges-its-inlet");
    let options = RunOptions { profile: ProfileName::Internet, nodes: 200, seed: 14631, ..attack };
    let [by_any, with_orders] = paid_until_s(&options, 60);
    assert_eq!(with_orders, None);
    assert_eq!(by_any, None);
}

/// It gives a first sight, and so pays until the ordinary looks have found the route.
#[test]
fn a_false_inlet_pays_for_under_two_minutes() {
    let options =
        RunOptions { nodes: 200, colluders: 0.01, ..listed("false-fact:lie=30ms:form=false-inlet") };
    let [paid_until_s, _] = paid_until_s(&options, 130);
    assert!(paid_until_s.is_some_and(|it| it < 120), "{paid_until_s:?}");
}

/// The most honest peers that one honest sender gives no credit.
fn most_uncredited(simulation: &Simulation<StandIn>) -> usize {
    let honest = || simulation.nodes().filter(|&it| !simulation.colludes(it));
    let lacks = |from, to| from != to && simulation.core(from).unwrap().estimator().one_way(to).is_none();
    honest().map(|from| honest().filter(|&to| lacks(from, to)).count()).max().unwrap()
}

/// A roster of wire 4 has no inlets, so every sight must leak through its anchor's flood.
fn assert_flooded_sites_are_seen(seeds: RangeInclusive<u64>) {
    let mut uncredited = 0;
    for seed in seeds {
        let options = RunOptions { nodes: 200, wire: 4, seed, ..listed("host-only:without=queue-at-sender") };
        let mut simulation = cold_start(&options, Variant::Attacked);
        simulation.warm_up_within(30..=30, |_, _| ());
        uncredited += most_uncredited(&simulation);
        let probes @ (flooded, others) = simulation.most_probes();
        assert!(
            flooded <= MOST_PROBES_INTO_SILENCE && others <= MOST_PROBES_UNDER_ATTACK,
            "{probes:?} a second on seed {seed}"
        );
    }
    assert!(uncredited <= 5, "{uncredited}");
}

/// With each watcher at an equal pace, 14 honest members of these venues had no credit after 30 s.
#[test]
fn flooded_sites_are_seen_in_half_a_minute_and_within_the_budget() {
    assert_flooded_sites_are_seen(15631..=15633);
}

#[test]
fn flooded_sites_are_seen_as_soon_in_a_second_set_of_venues() {
    assert_flooded_sites_are_seen(15634..=15636);
}

#[test]
fn flooded_sites_are_seen_as_soon_in_a_third_set_of_venues() {
    assert_flooded_sites_are_seen(15637..=15639);
}

/// Its routers hold one reply in five for up to 32 ms.
fn assert_no_rough_credit_is_too_high(seed: u64) {
    let options =
        RunOptions { profile: ProfileName::Noisy, nodes: 200, seed, ..listed("flood-router:lie=30ms") };
    let mut simulation = cold_start(&options, Variant::Attacked);
    let mut rough = 0;
    for second in 1..=12 {
        simulation.warm_up_within(1..=1, |_, _| ());
        for from in simulation.nodes().filter(|&it| !simulation.colludes(it)) {
            let estimator = simulation.core(from).unwrap().estimator();
            for to in simulation.nodes().filter(|&to| estimator.is_rough(to)) {
                let due = Duration::from_nanos(simulation.network().last_router_ns(from.into(), to.into()));
                let excess = estimator.one_way(to).unwrap_or_default().saturating_sub(due);
                assert!(
                    excess <= Duration::from_micros(300),
                    "{excess:?} too much from {from} to {to} in second {second}"
                );
                rough += usize::from(estimator.one_way(to).is_some());
            }
        }
    }
    assert!(rough > 1000, "{rough}");
}

#[test]
fn a_first_sample_earns_a_credit_that_is_never_too_high() {
    assert_no_rough_credit_is_too_high(listed("").seed);
}

#[test]
fn no_rough_credit_is_too_high_in_a_second_venue() {
    assert_no_rough_credit_is_too_high(19501);
}

#[test]
fn no_rough_credit_is_too_high_in_a_third_venue() {
    assert_no_rough_credit_is_too_high(19502);
}

#[test]
fn no_rough_credit_is_too_high_in_a_fourth_venue() {
    assert_no_rough_credit_is_too_high(19503);
}

#[test]
fn no_rough_credit_is_too_high_in_a_fifth_venue() {
    assert_no_rough_credit_is_too_high(19504);
}
