//! Every trick against the product, but for the known holes.

use evencast_baselines::EstimatorKind::Anchor;
use evencast_colluders::{Tactic, Trick};
use evencast_measure::Variant;
use evencast_world::{RunOptions, Vouch};

use crate::duel::{assert_holds, duel, holds, holds_or_is_barred, lying, options, run, twins};
use crate::holes::{OPEN, SILENCING, assert_nobody_is_credited_too_much};

/// A round trip like that of a remote site's last link, and one like that to another city.
const SMALL_LIE: &str = "6400us";
const LARGE_LIE: &str = "30ms";

fn assert_no_trick_pays(lie: &str, vouch: Vouch) {
    let mut winners = Vec::new();
    // No rule that rests on probes can beat a member with power over routers. `holes` has a route that shortens.
    let tricks = Tactic::CATALOGUE
        .iter()
        .filter(|&&tactic| ![Tactic::JamRouter, Tactic::OwnRouter, Tactic::HideShortening].contains(&tactic))
        .flat_map(|&tactic| Trick::forms_of(tactic));
    for &trick in tricks.filter(|trick| !OPEN.contains(trick)) {
        let options = RunOptions { vouch, ..lying(trick, lie) };
        if SILENCING.contains(&trick) {
            assert_nobody_is_credited_too_much(&options);
            continue;
        }
        let report = twins(&options, |_| ());
        if !holds_or_is_barred(&options, &report) {
            winners.push(format!("{trick:?}: {:?}", report.twin));
        }
    }
    assert!(winners.is_empty(), "{}", winners.join("\n"));
}

#[test]
fn no_large_lie_pays() {
    assert_no_trick_pays(LARGE_LIE, Vouch::None);
}

#[test]
fn no_small_lie_pays() {
    assert_no_trick_pays(SMALL_LIE, Vouch::None);
}

#[test]
fn no_large_lie_pays_in_a_subnet_that_is_vouched_for() {
    assert_no_trick_pays(LARGE_LIE, Vouch::All);
}

#[test]
fn no_small_lie_pays_in_a_subnet_that_is_vouched_for() {
    assert_no_trick_pays(SMALL_LIE, Vouch::All);
}

#[test]
fn lies_that_start_after_the_first_survey_pay_nothing() {
    let options = RunOptions {
        nodes: 70,
        seconds: 15.0,
        rate: 50.0,
        ..options("routed-block+ttl-first+flood-router:start=0s")
    };
    assert_holds(&options, &duel(&options, Anchor));
}

#[test]
fn the_tactics_that_need_no_seat_do_not_pay_together() {
    let options =
        options("slow-replies+creep+false-hints+false-alarms+early-repair+withhold+equivocate+stuff");
    assert_holds(&options, &duel(&options, Anchor));
}

#[test]
fn pinned_subnets_stop_every_routed_block() {
    for &trick in [Tactic::RoutedBlock, Tactic::TtlFirst].map(Trick::forms_of).concat().iter() {
        let options = RunOptions { pin_subnets: true, ..lying(trick, SMALL_LIE) };
        let report = twins(&options, |_| ());
        // A block that cannot be pinned earns no credit, and reads late, at times that repair decides.
        let is_late = report.bias_us.best_colluder.unwrap() < -1000.0;
        assert!(is_late || report.twin.as_ref().is_some_and(holds), "{trick:?}: {:?}", report.twin);
    }
}

/// Each of these paid, or did harm, when `sim attacks --search 128 --nodes 60 --seed 3` first met it.
#[test]
fn what_the_search_found_no_longer_pays() {
    for attack in [
        "creep+borrowed-hops+silence-router:lie=3ms:form=40",
        "creep+borrowed-hops+silence-router:lie=3ms:form=28",
        "silence-router:lie=2ms:form=0",
    ] {
        let options = RunOptions { nodes: 60, seed: 3, seconds: 8.0, ..options(attack) };
        assert_holds(&options, &duel(&options, Anchor));
    }
}

#[test]
fn a_flooded_town_is_found_by_the_replies_that_get_through() {
    let options = RunOptions { vouch: Vouch::All, ..lying(Trick::SilenceVictimsWay, LARGE_LIE) };
    assert_holds(&options, &duel(&options, Anchor));
}

#[test]
fn a_venue_that_lists_its_sites_starts_under_every_attack_at_once() {
    let options = RunOptions { nodes: 100, vouch: Vouch::All, ..options("all") };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    assert!(report.orders > 0 && report.refused == 0, "{} taken, {} refused", report.orders, report.refused);
    assert!(report.head_start_us.p99.is_some_and(|us| us < 1000.0), "{:?}", report.head_start_us);
}
