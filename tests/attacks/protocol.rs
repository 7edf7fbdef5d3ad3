//! Cheats inside the protocol. Distances are not in question here, so honest pings stand in for anchors.

use std::collections::{BTreeMap, BTreeSet};

use evencast_baselines::EstimatorKind;
use evencast_measure::{Report, Variant};
use evencast_proto::batch::Batch;
use evencast_proto::{Defence, Record, RoutePolicy};
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::NodeId;
use evencast_world::{Flow, ProfileName, RunOptions};

use crate::duel::{holds, options, run, twins};

fn pinging(config: &mut Config) {
    config.estimator = EstimatorKind::DirectPing;
}

fn without(defence: Option<Defence>) -> impl Fn(&mut Config) {
    move |config| {
        pinging(config);
        (config.without, config.keeps_records) = (defence, true);
    }
}

/// The colluders' batches that `node` handed to its traders.
fn from_colluders(simulation: &Simulation<StandIn>, node: NodeId) -> impl Iterator<Item = &Batch> {
    simulation.disk(node).records().iter().filter_map(|record| match record {
        Record::Batch { batch, .. } if simulation.colludes(batch.header().publisher) => Some(batch),
        _ => None,
    })
}

fn honest(simulation: &Simulation<StandIn>) -> impl Iterator<Item = NodeId> {
    simulation.nodes().filter(|&node| !simulation.colludes(node))
}

fn counter(report: &Report, name: &str) -> u64 {
    report.extra["counters"][name].as_u64().unwrap()
}

fn assert_harmless(report: &Report) {
    assert!(report.twin.as_ref().is_some_and(holds), "{:?}", report.twin);
    let deliveries = report.deliveries;
    assert_eq!((deliveries.missing, deliveries.duplicate, deliveries.wrong, report.refused), (0, 0, 0, 0));
}

#[test]
fn asking_for_held_orders_shows_none_by_either_route() {
    for route in [RoutePolicy::Direct, RoutePolicy::Relayed] {
        let report = twins(&options("early-repair"), |config| {
            pinging(config);
            config.route = route;
        });
        assert!(counter(&report, "fetches_served") > 1000, "the colluders hardly asked");
        assert_harmless(&report);
        assert_eq!(report.early_copies_share, 0.0);
    }
}

/// Asymmetry makes some colluders late, so their neighbours have something to give.
#[test]
fn the_embargo_stops_a_late_peer_from_gaining_by_asking_blindly() {
    let options =
        RunOptions { profile: ProfileName::Internet, nodes: 100, seconds: 4.0, ..options("early-repair") };
    let [with, bare] = [None, Some(Defence::Embargo)].map(|it| twins(&options, without(it)).twin.unwrap());
    assert!(holds(&with), "{with:?}");
    assert!(bare.best_colluder_us > 500.0, "{bare:?}");
}

#[test]
fn a_few_withholding_relays_harm_nobody_and_a_majority_does() {
    let relayed = |colluders| {
        twins(&RunOptions { nodes: 120, colluders, ..options("withhold") }, |config| {
            pinging(config);
            config.route = RoutePolicy::Relayed;
        })
    };
    let (few, most) = (relayed(0.15), relayed(0.8));
    assert_harmless(&few);
    assert!(counter(&most, "keys_without_body") > 10 * counter(&few, "keys_without_body").max(1));
}

#[test]
fn every_honest_node_bars_every_colluder_that_signed_two_versions() {
    let options = RunOptions { flow: Flow::Even, seconds: 8.0, ..options("equivocate") };
    let (outcome, simulation) = run(&options, Variant::Attacked, pinging);
    let (colluders, honest): (Vec<_>, Vec<_>) =
        simulation.nodes().partition(|&node| simulation.colludes(node));
    for (&node, &colluder) in
        honest.iter().flat_map(|node| colluders.iter().map(move |colluder| (node, colluder)))
    {
        assert!(simulation.core(node).unwrap().peer(colluder).unwrap().barred, "{node} trusts {colluder}");
    }
    assert_eq!(outcome.report.deliveries.missing, 0);
}

#[test]
fn fork_proofs_stop_two_versions_from_passing_unexposed() {
    let options = RunOptions { flow: Flow::Even, seconds: 8.0, ..options("equivocate") };
    let unexposed = |defence| {
        let (_, simulation) = run(&options, Variant::Attacked, without(defence));
        let mut versions = BTreeMap::<_, BTreeSet<_>>::new();
        for batch in honest(&simulation).flat_map(|node| from_colluders(&simulation, node)) {
            let header = batch.header();
            versions.entry((header.publisher, header.end())).or_default().insert(batch.receipt().hash());
        }
        let trusts = |node, publisher| !simulation.core(node).unwrap().peer(publisher).unwrap().barred;
        let is_trusted = |publisher| honest(&simulation).any(|node| trusts(node, publisher));
        versions.iter().filter(|((publisher, _), hashes)| hashes.len() > 1 && is_trusted(*publisher)).count()
    };
    assert_eq!(unexposed(None), 0);
    assert!(unexposed(Some(Defence::ForkProof)) > 0);
}

#[test]
fn the_allowance_stops_a_publisher_from_exceeding_the_venues_rate() {
    let options = RunOptions { seconds: 4.0, ..options("stuff") };
    // The most that an honest node took beyond the rate, in seconds of it. A burst of one is allowed.
    let excess_s = |defence| {
        let (_, simulation) = run(&options, Variant::Attacked, without(defence));
        let rate = f64::from(simulation.roster().rules().max_orders_per_s);
        let at = |node| {
            let stuffed: Vec<_> =
                from_colluders(&simulation, node).map(Batch::header).filter(|it| it.count > 100).collect();
            let orders: f64 = stuffed.iter().map(|it| f64::from(it.count)).sum();
            Some(orders / rate - (stuffed.last()?.instant - stuffed[0].instant).as_secs_f64())
        };
        honest(&simulation).filter_map(at).fold(0.0, f64::max)
    };
    let (with, bare) = (excess_s(None), excess_s(Some(Defence::Allowance)));
    assert!(with < 1.4 && bare > 5.0, "{with} s with the allowance, and {bare} s without");
}

#[test]
fn stuffing_is_cut_and_harms_nobody() {
    let report = twins(&RunOptions { seconds: 4.0, ..options("stuff") }, pinging);
    assert!(counter(&report, "dropped_over_rate") > 0, "nothing was cut");
    assert_harmless(&report);
}

/// This one is a stated limit, not a defence.
#[test]
fn an_unheld_order_overtakes_earlier_ones() {
    let options = RunOptions { flow: Flow::Even, ..options("skip-hold") };
    let overtaken = |variant| run(&options, variant, pinging).0.report.overtaking.earlier_order.unwrap();
    let (held, unheld) = (overtaken(Variant::Honest), overtaken(Variant::Attacked));
    assert!(unheld > held + 0.2, "{held} of peers when held, and {unheld} when not");
}

#[test]
fn colluders_who_are_two_thirds_of_a_city_make_nobody_late() {
    for form in ["steady-famine", "selective-famine"] {
        let options = RunOptions {
            nodes: 300,
            rate: 600.0,
            seconds: 2.0,
            ..options(&format!("crowd-city:form={form}"))
        };
        let report = twins(&options, |config| {
            pinging(config);
            config.route = RoutePolicy::Relayed;
        });
        assert!(counter(&report, "spares_asked") > 0, "nobody went short");
        assert_harmless(&report);
    }
}

#[test]
fn colluders_who_all_ask_for_whole_bodies_harm_nobody() {
    assert_harmless(&twins(&RunOptions { nodes: 120, ..options("withhold:form=whole-bodies") }, |config| {
        pinging(config);
        config.route = RoutePolicy::Relayed;
    }));
}
