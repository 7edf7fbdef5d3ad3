//! Each of the product's defences, shown to stop some attack. Several stand behind others, which go first.

use evencast_baselines::EstimatorKind::{Anchor, AnchorWithout};
use evencast_colluders::Trick;
use evencast_distance::Defence;
use evencast_measure::Variant;
use evencast_world::{ProfileName, RunOptions, Vouch};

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
fn the_gate_stops_a_forged_city() {
    assert_stopped_by_last_of(&[Defence::Gate], &playing(Trick::LongLinkFirst));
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
    let without = &[Defence::Gate, Defence::LinkCap, Defence::BlindAddress];
    assert_stopped_by_last_of(without, &lying(Trick::PastTheFilter, "6ms"));
}

#[test]
fn the_same_path_check_stops_a_borrowed_router_where_nothing_is_blind() {
    let without = &[Defence::Gate, Defence::LinkCap, Defence::SamePath];
    assert_stopped_by_last_of(without, &playing(Trick::BorrowedInBlock));
}

#[test]
fn the_quorum_stops_false_votes() {
    let options = options("false-hints:lie=30ms:form=0");
    assert_holds(&options, &duel(&options, Anchor));
    let twin = duel(&options, AnchorWithout(&[Defence::Quorum]));
    assert!(twin.best_colluder_us > 1000.0, "{twin:?}");
}

#[test]
fn the_lowest_delay_of_a_link_stops_a_later_queue() {
    let options = RunOptions { seconds: 20.0, rate: 50.0, ..options("flood-router:lie=4ms:start=0s") };
    assert_stopped_by_last_of(&[Defence::Gate, Defence::LinkCap, Defence::LowestLink], &options);
}

/// A port still moves a copy by half of what its branch adds, as any asymmetry does.
#[test]
fn timing_the_orders_own_flow_lessens_what_a_port_wins() {
    let options = RunOptions { profile: ProfileName::Internet, ..playing(Trick::QuickestPort) };
    let [with, without] =
        [Anchor, AnchorWithout(&[Defence::OwnFlow])].map(|it| duel(&options, it).best_colluder_us);
    assert!(without > with * 1.4, "{with} us with the defence, and {without} without");
}

#[test]
fn the_cap_on_alarms_stops_a_probe_storm() {
    let options = RunOptions { nodes: 100, ..options("false-alarms") };
    let probes = |variant, estimator| {
        run(&options, variant, |config| config.estimator = estimator).0.report.probes_per_s
    };
    let (calm, capped) = (probes(Variant::Honest, Anchor), probes(Variant::Attacked, Anchor));
    let uncapped = probes(Variant::Attacked, AnchorWithout(&[Defence::AlarmCap]));
    assert!(capped.node_max <= 500 && capped.node_mean <= 50.0, "{capped:?}");
    assert!(capped.node_mean < calm.node_mean * 1.1, "{capped:?}, and {calm:?} with no alarms");
    assert!(uncapped.router_max * 2 > capped.router_max * 3, "{uncapped:?}, and {capped:?} with the cap");
}
