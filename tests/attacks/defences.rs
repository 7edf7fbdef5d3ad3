//! Each of the product's defences, shown to stop some attack. Several stand behind others, which go first.

use evencast_baselines::EstimatorKind::{Anchor, AnchorWithout};
use evencast_colluders::Trick;
use evencast_measure::Variant;
use evencast_survey::Defence;
use evencast_world::{RunOptions, Vouch};

use crate::duel::{assert_holds, duel, lying, options, playing, run};

/// With the defences in `without` gone the attack pays, and with the last of them back it does not.
#[track_caller]
fn assert_stopped_by_last_of(without: &'static [Defence], options: &RunOptions) {
    for estimator in [Anchor, AnchorWithout(&without[..without.len() - 1])] {
        assert_holds(options, &duel(options, estimator));
    }
    let twin = duel(options, AnchorWithout(without));
    assert!(twin.best_colluder_us > 1000.0, "{twin:?}");
}

#[test]
fn the_vouched_length_of_a_link_stops_a_queue_held_from_the_start() {
    assert_stopped_by_last_of(
        &[Defence::LinkCap],
        &RunOptions { vouch: Vouch::All, ..playing(Trick::SteadyQueue) },
    );
}

#[test]
fn the_blind_address_stops_a_hop_from_the_liars_own_subnet() {
    let without = &[Defence::SamePath, Defence::BlindAddress];
    assert_stopped_by_last_of(without, &lying(Trick::PastTheFilter, "6ms"));
}

#[test]
fn the_same_path_check_stops_a_borrowed_router_where_nothing_is_blind() {
    let without = &[Defence::LinkCap, Defence::SamePath];
    assert_stopped_by_last_of(without, &playing(Trick::BorrowedInBlock));
}

#[test]
fn the_same_path_check_stops_forged_routers_in_a_routed_block() {
    assert_stopped_by_last_of(&[Defence::SamePath], &playing(Trick::TownFarAway));
}

#[test]
fn the_quorum_stops_false_votes() {
    let options = options("false-hints:lie=30ms:form=unused-gateway");
    assert_holds(&options, &duel(&options, Anchor));
    let twin = duel(&options, AnchorWithout(&[Defence::Quorum]));
    assert!(twin.best_colluder_us > 1000.0, "{twin:?}");
}

#[test]
fn the_cap_on_a_last_link_stops_a_later_queue() {
    let options = RunOptions { seconds: 20.0, rate: 50.0, ..options("flood-router:lie=4ms:start=0s") };
    assert_stopped_by_last_of(&[Defence::LinkCap], &options);
}

#[test]
fn the_cap_on_alarms_stops_a_probe_storm() {
    let options = RunOptions { nodes: 100, ..options("false-alarms") };
    let probes = |variant, estimator| {
        run(&options, variant, |config| config.estimator = estimator).0.report.probes_per_s
    };
    let (calm, capped) = (probes(Variant::Honest, Anchor), probes(Variant::Attacked, Anchor));
    assert!(capped.node_max <= 500 && capped.node_mean <= 50.0, "{capped:?}");
    assert!(capped.node_mean < calm.node_mean * 1.1, "{capped:?}, and {calm:?} with no alarms");
    assert!(capped.router_max <= 100, "{capped:?}");
}
