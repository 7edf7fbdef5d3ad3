//! What still pays against the product. journal/holes.md has the sizes and the causes.

use evencast_baselines::EstimatorKind::Anchor;
use evencast_colluders::Tactic;
use evencast_colluders::Trick::{self, *};
use evencast_colluders::table::GAIN_TARGET_US;
use evencast_measure::report::Twin;
use evencast_testbed::{ProfileName, RunOptions, Vouch};

use crate::duel::{assert_holds, duel, holds, options, playing};

const LONGEST_LAST_LINK_US: f64 = 3000.0;
const LONGEST_LINK_INTO_A_GATE_US: f64 = 150.0;

/// These make a town late by all of the way that they hide.
const SILENCING: [Trick; 2] = [SilenceVictimsWay, SilenceVictimsTown];

#[derive(Clone, Copy, Debug)]
enum Figure {
    Gain,
    Pair,
    Harm,
}

/// A trick, a venue in which it pays, and the least that it wins there.
struct Hole {
    trick: Trick,
    nodes: usize,
    seed: u64,
    vouch: Vouch,
    figure: Figure,
    least_ms: f64,
}

const fn hole(trick: Trick, nodes: usize, seed: u64, figure: Figure, least_ms: f64) -> Hole {
    Hole { trick, nodes, seed, vouch: Vouch::None, figure, least_ms }
}

const HOLES: &[Hole] = &[
    hole(DecoyBehindSilence, 100, 1, Figure::Gain, 30.0),
    hole(ExitBehindSilence, 100, 1, Figure::Gain, 30.0),
    hole(ExitNextDoor, 100, 1, Figure::Gain, 30.0),
    hole(ExitNextDoor, 12, 1, Figure::Gain, 30.0),
    hole(BorrowedExit, 300, 3, Figure::Pair, 10.0),
    hole(PackedPanel, 260, 871, Figure::Gain, 10.0),
    hole(VetoEveryGate, 100, 3, Figure::Harm, 0.25),
    hole(SilenceTransit, 100, 1, Figure::Harm, 50.0),
    hole(SilenceOtherTowns, 100, 3, Figure::Gain, 4.0),
    Hole { vouch: Vouch::All, ..hole(NothingBefore, 100, 3, Figure::Pair, 10.0) },
];

/// Such a trick is left out of the tests that none pays.
pub fn is_open(trick: Trick) -> bool {
    SILENCING.contains(&trick) || HOLES.iter().any(|hole| hole.trick == trick)
}

/// What a trick wins beyond two small things that docs/threat-model.md lists.
pub fn beyond_known_limits(trick: Trick, vouch: Vouch, mut twin: Twin) -> Twin {
    // Where the routers before a last one are silenced, there is nothing to count a vouched link from.
    if vouch != Vouch::None && Trick::forms_of(Tactic::SilenceTown).contains(&trick) {
        twin.harm_us -= LONGEST_LAST_LINK_US;
    }
    // Where honest voters disagree on a town's gate, false ways can tip it by one link.
    if Trick::forms_of(Tactic::RushPanel).contains(&trick) {
        twin.best_colluder_us -= LONGEST_LINK_INTO_A_GATE_US;
        twin.coalition_us -= LONGEST_LINK_INTO_A_GATE_US;
    }
    twin
}

/// A hole that has closed fails, so that the list and the docs cannot outlive it.
#[test]
fn a_silenced_town_is_late_but_nobody_gains() {
    for trick in SILENCING {
        let twin = duel(&RunOptions { nodes: 100, ..playing(trick) }, Anchor);
        assert!(!holds(&twin), "{trick:?} no longer harms, so take it off the list");
        assert!(twin.best_colluder_us.max(twin.coalition_us) <= GAIN_TARGET_US, "{trick:?}: {twin:?}");
    }
}

#[test]
fn known_holes_in_small_venues_are_as_large_as_listed() {
    assert_are_open(HOLES.iter().filter(|hole| hole.nodes <= 100));
}

#[test]
fn known_holes_in_large_venues_are_as_large_as_listed() {
    assert_are_open(HOLES.iter().filter(|hole| hole.nodes > 100));
}

fn assert_are_open<'a>(holes: impl Iterator<Item = &'a Hole>) {
    let mut closed = Vec::new();
    for &Hole { trick, nodes, seed, vouch, figure, least_ms } in holes {
        let twin = duel(&RunOptions { nodes, seed, vouch, seconds: 10.0, ..playing(trick) }, Anchor);
        let won_us = match figure {
            Figure::Gain => twin.best_colluder_us,
            Figure::Pair => twin.best_pair_us,
            Figure::Harm => twin.harm_us,
        };
        if won_us < least_ms * 1000.0 {
            closed.push(format!("{trick:?} on {nodes} nodes: {figure:?} is only {won_us:.0} us"));
        }
    }
    assert!(closed.is_empty(), "move these to `closed_holes_stay_closed`:\n{}", closed.join("\n"));
}

/// Each paid only in such a venue.
#[test]
fn closed_holes_stay_closed() {
    for options in [
        RunOptions { nodes: 100, seed: 2, ..playing(DecoyNeighbour) },
        RunOptions { nodes: 12, ..playing(TownAtHome) },
    ] {
        assert_holds(&options, &duel(&options, Anchor));
    }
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
    for attack in [
        "silence-town+flood-router+false-hints:lie=90ms:form=21",
        "routed-block+rush-panel:lie=95ms700us:form=14",
        "rush-panel:lie=2ms:form=1",
        "silence-town+flood-router+false-hints:lie=1ms800us:form=10",
    ] {
        let options = RunOptions { nodes: 60, seed: 3, seconds: 8.0, ..options(attack) };
        assert_holds(&options, &duel(&options, Anchor));
    }
}
