//! What still pays against the product. journal/holes.md has the sizes and the causes.

use evencast_baselines::EstimatorKind::Anchor;
use evencast_colluders::Trick::{self, *};
use evencast_testbed::{ProfileName, RunOptions, Vouch};

use crate::duel::{duel, holds, options, playing};

/// Each is tried in the venue that [`where_it_pays`] gives, and is left out of the tests that no trick pays.
pub const OPEN: &[Trick] = &[
    QueueBehindSilence,
    TownBehindSilence,
    SilenceVictimsWay,
    SilenceVictimsTown,
    TwoFacedWays,
    FalseParent,
    NoParent,
    FalseNext,
    NoNeighbour,
    WaysRoundTheTown,
    SplitEveryPanel,
    SlowBranchTown,
    DecoyNeighbour,
];

fn where_it_pays(trick: Trick) -> RunOptions {
    let small = playing(trick);
    match trick {
        NoParent => RunOptions { vouch: Vouch::All, ..small },
        SilenceVictimsTown => RunOptions { nodes: 100, ..small },
        DecoyNeighbour => RunOptions { nodes: 100, seed: 2, ..small },
        WaysRoundTheTown | SlowBranchTown => {
            RunOptions { nodes: 100, profile: ProfileName::Internet, ..small }
        }
        _ => small,
    }
}

/// A hole that has closed fails, so that the list and the docs cannot outlive it.
fn assert_all_pay(venues: impl IntoIterator<Item = RunOptions>) {
    let closed: Vec<_> =
        venues.into_iter().filter(|it| holds(&duel(it, Anchor))).map(|it| it.attack).collect();
    assert!(closed.is_empty(), "these no longer pay, so assert that they hold: {closed:?}");
}

#[test]
fn the_known_holes_are_still_open() {
    assert_all_pay(OPEN.iter().copied().map(where_it_pays));
}

#[test]
fn a_forged_town_still_pays_in_a_venue_too_small_for_panels() {
    assert_all_pay([RunOptions { nodes: 12, ..playing(TownAtHome) }]);
}

/// From `sim attacks --search 128 --nodes 60 --seed 3`.
#[test]
fn what_the_search_found_still_pays() {
    let attacks = [
        "silence-town+flood-router+false-hints:lie=90ms:form=9",
        "routed-block+rush-panel:lie=95ms700us:form=54",
        "rush-panel:lie=2ms:form=28",
        "silence-town+flood-router+false-hints:lie=1ms800us:form=28",
    ];
    assert_all_pay(attacks.map(|attack| RunOptions { nodes: 60, seed: 3, seconds: 8.0, ..options(attack) }));
}
