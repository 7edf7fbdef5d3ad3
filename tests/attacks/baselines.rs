//! An attack that cannot win proves nothing, so these beat the naive estimators.

use evencast_baselines::EstimatorKind::{self, DirectPing, LastHop};
use evencast_colluders::{Tactic, Trick};
use evencast_measure::Variant;
use evencast_world::{ProfileName, RunOptions};

use crate::duel::{duel, options, playing, run};

/// A lie of 30 ms in the round trip is worth half that.
const WORTH_US: f64 = 15_000.0;

fn assert_wins_what_it_fakes(options: &RunOptions, estimator: EstimatorKind) {
    let gain_us = duel(options, estimator).best_colluder_us;
    // A few senders share a router with the liar, and trace nothing of it.
    assert!((0.7..1.1).contains(&(gain_us / WORTH_US)), "{:?} won {gain_us} us", options.attack);
}

#[test]
fn late_answers_beat_direct_ping() {
    assert_wins_what_it_fakes(&options("slow-replies:lie=30ms"), DirectPing);
    for trick in [Trick::PoseAsGateway, Trick::FarProxy] {
        assert_wins_what_it_fakes(&playing(trick), DirectPing);
    }
}

#[test]
fn creeping_beats_direct_ping() {
    let gain_us =
        duel(&RunOptions { seconds: 30.0, rate: 20.0, ..options("creep") }, DirectPing).best_colluder_us;
    assert!(gain_us > 500.0, "{gain_us}");
}

#[test]
fn forged_hops_and_floods_beat_last_hop() {
    use Trick::*;
    let forgeries =
        [Tactic::PhantomHops, Tactic::RoutedBlock, Tactic::TtlFirst].map(Trick::forms_of).concat();
    let others = [
        NarrowSubnet,
        SecondAddressHop,
        SilenceOwnRouter,
        SilenceMidSurvey,
        SteadyQueue,
        SlowRouter,
        TruthToSenders,
    ];
    for trick in forgeries.into_iter().chain(others) {
        assert_wins_what_it_fakes(&playing(trick), LastHop);
    }
}

#[test]
fn moved_addresses_slow_anchors_and_a_senders_queue_beat_last_hop() {
    use Trick::*;
    for trick in [
        FloatsLater,
        FloatsBehindLoad,
        FloatsFromANarrowSubnet,
        FloatsAHopNearer,
        AnchorLeftBehind,
        OwnAddressGateway,
        SlowAnchor,
        QueueBesidePublisher,
    ] {
        let gain_us = duel(&playing(trick), LastHop).best_pair_us;
        assert!(gain_us > 0.7 * WORTH_US, "{trick} won {gain_us} us");
    }
}

#[test]
fn a_borrowed_router_wins_its_whole_distance_from_last_hop() {
    for trick in [Trick::DistantRouterHop, Trick::RentedHop] {
        let gain_us = duel(&playing(trick), LastHop).best_colluder_us;
        assert!(gain_us > 20_000.0, "{trick:?} won {gain_us} us");
    }
}

#[test]
fn lies_that_take_time_or_fool_only_some_beat_last_hop() {
    let least_gains =
        [(Trick::ShorterLastLink, 7000.0), (Trick::CreepingQueue, 300.0), (Trick::TruthToPanel, 1000.0)];
    for (trick, least_us) in least_gains {
        let options = RunOptions { nodes: 70, seconds: 30.0, rate: 20.0, ..playing(trick) };
        let gain_us = duel(&options, LastHop).best_colluder_us;
        assert!(gain_us > least_us, "{trick:?} won {gain_us} us");
    }
}

#[test]
fn a_port_beats_an_estimator_that_times_another_flow() {
    let options = RunOptions { profile: ProfileName::Internet, ..playing(Trick::QuickestPort) };
    let gain_us = duel(&options, DirectPing).best_colluder_us;
    assert!(gain_us > 200.0, "{gain_us}");
}

#[test]
fn victims_of_the_baselines_are_made_late() {
    for (trick, estimator) in [(Trick::SilenceVictimsRouter, LastHop), (Trick::GuessTags, DirectPing)] {
        let harm_us = duel(&playing(trick), estimator).harm_us;
        assert!(harm_us > 500.0, "{trick:?} did {harm_us} us of harm");
    }
}

/// No estimator here lets a neighbour set a victim's distance. One that did would be off by this much.
#[test]
fn a_private_line_answers_sooner_than_the_subnet_can() {
    let gain_us = duel(&playing(Trick::CrowdAsHost), DirectPing).best_colluder_us;
    assert!(gain_us < -500.0, "the answers were only {gain_us} us off");
}

#[test]
fn a_chosen_seat_leads_with_no_lie() {
    for (trick, estimator) in [(Trick::LopsidedSeat, DirectPing), (Trick::SlowRouterSeat, LastHop)] {
        let options = RunOptions { nodes: 100, profile: ProfileName::Internet, ..playing(trick) };
        let report = run(&options, Variant::Honest, |config| config.estimator = estimator).0.report;
        assert!(report.bias_us.best_colluder.unwrap() > 500.0, "{trick:?}: {:?}", report.bias_us);
    }
}
