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

/// These make a town late by all of the way that they hide, and so are left out of the tests that no trick pays.
pub const OPEN: &[Trick] = &[SilenceVictimsWay, SilenceVictimsTown];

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
    for &trick in OPEN {
        let twin = duel(&RunOptions { nodes: 100, ..playing(trick) }, Anchor);
        assert!(!holds(&twin), "{trick:?} no longer harms, so take it off the list");
        assert!(twin.best_colluder_us.max(twin.coalition_us) <= GAIN_TARGET_US, "{trick:?}: {twin:?}");
    }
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

/// From `sim attacks --search 128 --nodes 60 --seed 3`.
#[test]
fn what_the_search_found_against_gates_no_longer_pays() {
    for attack in [
        "silence-town+flood-router+false-hints:lie=90ms:form=9",
        "routed-block+rush-panel:lie=95ms700us:form=54",
        "rush-panel:lie=2ms:form=28",
        "silence-town+flood-router+false-hints:lie=1ms800us:form=28",
    ] {
        let options = RunOptions { nodes: 60, seed: 3, seconds: 8.0, ..options(attack) };
        assert_holds(&options, &duel(&options, Anchor));
    }
}
