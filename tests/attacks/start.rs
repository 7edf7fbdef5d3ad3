//! The first minute of a listed venue.

use std::time::Duration;

use evencast_colluders::cast;
use evencast_measure::Variant;
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::NodeId;
use evencast_world::{ProfileName, RunOptions, Vouch};

use crate::duel::options;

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

/// The last second in which some sender credited a colluder most of its lie.
fn paid_until_s(options: &RunOptions, seconds: u64) -> Option<u64> {
    let mut simulation = cold_start(options, Variant::Attacked);
    let (liars, honest): (Vec<_>, Vec<_>) = simulation.nodes().partition(|&it| simulation.colludes(it));
    let pays = |second: &u64| {
        simulation.warm_up_within(1..=1, |_, _| ());
        let paid = |(from, to): (NodeId, NodeId)| {
            let estimator = simulation.core(from).unwrap().estimator();
            let due = Duration::from_nanos(simulation.network().last_router_ns(from.into(), to.into()));
            let excess = estimator.one_way(to)?.checked_sub(due).filter(|it| it.as_millis() >= 10)?;
            Some((from, to, excess, estimator.verdict(to), estimator.readiness()))
        };
        let pairs = honest.iter().flat_map(|&from| liars.iter().map(move |&to| (from, to)));
        let paid: Vec<_> = pairs.filter_map(paid).collect();
        println!("{second} s: {} pairs, such as {:?}", paid.len(), paid.first());
        !paid.is_empty()
    };
    (1..=seconds).filter(pays).fold(None, |_, second| Some(second))
}

#[test]
fn a_site_that_forges_its_inlet_is_never_credited_its_lie() {
    let attack = listed("hide-shortening+false-watch:lie=30ms:form=forges-its-inlet");
    let options = RunOptions { profile: ProfileName::Internet, nodes: 200, seed: 14631, ..attack };
    assert_eq!(paid_until_s(&options, 40), None);
}

/// It gives a first sight, and so pays until the ordinary looks have found the route.
#[test]
fn a_false_inlet_pays_for_under_two_minutes() {
    let options =
        RunOptions { nodes: 200, colluders: 0.01, ..listed("false-fact:lie=30ms:form=false-inlet") };
    let paid_until_s = paid_until_s(&options, 130);
    assert!(paid_until_s.is_some_and(|it| it < 120), "{paid_until_s:?}");
}
