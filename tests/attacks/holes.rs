//! What still pays against the product. journal/holes.md has the sizes and the causes.

use evencast_baselines::EstimatorKind::Anchor;
use evencast_colluders::Trick::{self, *};
use evencast_measure::{Report, Variant};
use evencast_world::{ProfileName, RunOptions, Vouch};

use crate::duel::{assert_holds, duel, options, playing, run};

const MOST_TOO_HIGH_US: f64 = 250.0;

/// These drain routers from before the first survey. Whoever lies behind those is late by all of the way.
pub const SILENCING: [Trick; 10] = [
    QueueBehindSilence,
    TownBehindSilence,
    SilenceVictimsWay,
    SilenceVictimsTown,
    DecoyBehindSilence,
    ExitBehindSilence,
    NothingBefore,
    SilenceTransit,
    SilenceOtherTowns,
    PackedPanel,
];

/// Where honest voters disagree on a town's gate, these tip it to the deeper hop. That misses the target.
pub const TIPPING: [Trick; 2] = [DecoyNeighbour, NoParent];
pub const LONGEST_LINK_INTO_A_GATE_US: f64 = 150.0;

/// Runs the attack alone, since under these there may be no order to compare with a twin's.
pub fn assert_nobody_is_credited_too_much(options: &RunOptions) -> Report {
    let report = run(options, Variant::Attacked, |_| ()).0.report;
    let too_high = &report.estimate_error.as_ref().unwrap().all.too_high_us;
    assert!(
        too_high.count > 0 && too_high.max.is_some_and(|us| us <= MOST_TOO_HIGH_US),
        "{:?}: {too_high:?}",
        options.attack
    );
    report
}

/// A hole that has closed fails, so that the list and the docs cannot outlive it.
#[test]
fn a_silenced_town_is_late_or_stops_the_venue_but_nobody_is_credited_too_much() {
    for trick in SILENCING {
        let report = assert_nobody_is_credited_too_much(&RunOptions { nodes: 100, ..playing(trick) });
        let too_low_us = report.estimate_error.unwrap().all.too_low_us.max;
        assert!(too_low_us > Some(10_000.0), "{trick:?} no longer harms, so take it off the list");
    }
}

#[test]
fn a_routed_block_behind_the_senders_router_fools_it_where_there_are_no_panels() {
    let twin = duel(&RunOptions { nodes: 12, ..playing(ExitFromABlock) }, Anchor);
    assert!(twin.best_colluder_us > 30_000.0, "it no longer pays, so take it off the list: {twin:?}");
}

/// Each paid only in such a venue.
#[test]
fn closed_holes_stay_closed() {
    for (trick, nodes, seed) in [
        (DecoyNeighbour, 100, 2),
        (TownAtHome, 12, 1),
        (ExitNextDoor, 12, 1),
        (ExitNextDoor, 100, 1),
        (ExitFromABlock, 100, 1),
        (VetoEveryGate, 100, 3),
        (BorrowedExit, 300, 3),
    ] {
        let options = RunOptions { nodes, seed, ..playing(trick) };
        assert_holds(&options, &duel(&options, Anchor));
    }
    assert_nobody_is_credited_too_much(&RunOptions { nodes: 260, seed: 871, ..playing(PackedPanel) });
    let vouched =
        RunOptions { nodes: 100, seed: 3, vouch: Vouch::All, flood_leak: 0.0, ..playing(NothingBefore) };
    assert_nobody_is_credited_too_much(&vouched);
}

/// Its voters split between two hops of one town, and the withheld ways leave neither side enough.
#[test]
fn false_ways_leave_no_member_of_a_contested_town_without_a_gate() {
    let options = RunOptions { nodes: 500, seed: 2, ..options("false-hints") };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    assert_eq!(report.estimate_error.unwrap().prompt.unknown_share, 0.0);
}

/// Twins differ by more than the target there, so this asks only that the lie of 15 ms is not credited.
#[test]
fn no_forged_town_is_credited_on_the_internet() {
    for trick in [WaysRoundTheTown, SlowBranchTown, DecoyNeighbour] {
        let twin = duel(&RunOptions { nodes: 100, profile: ProfileName::Internet, ..playing(trick) }, Anchor);
        assert!(twin.best_colluder_us < 1000.0, "{trick:?}: {twin:?}");
    }
}

/// From `sim attacks --search 128 --nodes 60 --seed 3`. A form counts modulo each tactic's number of forms,
/// so these must be worked out again when a tactic gains one.
#[test]
fn what_the_search_found_against_gates_no_longer_pays() {
    let found = |attack| RunOptions { nodes: 60, seed: 3, seconds: 8.0, ..options(attack) };
    for options in ["routed-block+rush-panel:lie=95ms700us:form=14", "rush-panel:lie=2ms:form=1"].map(found) {
        assert_holds(&options, &duel(&options, Anchor));
    }
}

/// These kept to the targets while senders surveyed alone after a panel failed. journal/gates.md says why they no longer do.
#[test]
fn what_the_search_found_with_silence_stops_a_cold_start() {
    for attack in [
        "flood-router+false-hints+mute-router:lie=90ms:form=0",
        "flood-router+false-hints+mute-router:lie=1ms800us:form=22",
    ] {
        let options = RunOptions { nodes: 60, seed: 3, seconds: 8.0, ..options(attack) };
        assert_eq!(assert_nobody_is_credited_too_much(&options).orders, 0, "{attack} no longer stops it");
    }
}
