//! What still pays against the product, and what once did. journal/holes.md has the sizes and the causes.

use evencast_baselines::EstimatorKind::Anchor;
use evencast_colluders::Tactic;
use evencast_colluders::Trick::{self, *};
use evencast_measure::{Report, Variant};
use evencast_world::{ProfileName, RunOptions, Vouch};

use crate::duel::{as_part_of, assert_holds, duel, holds_or_is_barred, options, playing, run, twins};

const MOST_TOO_HIGH_US: f64 = 250.0;

/// These flood routers from before the first survey. If nothing leaks, whoever lies behind those may be late by all of the way.
pub const SILENCING: [Trick; 12] = [
    FloodVictimsEchoes,
    SilenceVictimsRouter,
    QueueBehindSilence,
    SilenceVictimsWay,
    SilenceVictimsTown,
    DecoyBehindSilence,
    ExitBehindSilence,
    NothingBefore,
    SilenceTransit,
    SilenceOtherTowns,
    TownBehindSilence,
    HurryPastSilence,
];

/// These need no power over routers, and still pay in an open venue.
pub const OPEN: &[Trick] = &[
    FriendsRouterNext,
    FriendBehindSilence,
    FriendUnsampled,
    BorrowedWitness,
    BlockBesideGateway,
    ForwardedTwice,
    FloatingAddress,
    FloatsLater,
    FloatsInSilence,
    FloatsNextDoor,
    FloatsFromSilence,
    FloatsUnseen,
    FloatsBehindLoad,
    FloatsFromANarrowSubnet,
    FloatsAHopNearer,
    FloatsFarFromSilence,
    FloatsOnceCleared,
    FloatsWithAControl,
    FloatsWithHalfTheControls,
    FloatsToAndFro,
    FloatsFromAMuteRouter,
    FloatsOutOfEarshot,
    FloatsUpItsWay,
    FloatsNextDoorWithAControl,
    FloatsPastAMuteHop,
];

/// Runs the attack alone, since under these there may be no order to compare with a twin's.
pub fn assert_nobody_is_credited_too_much(options: &RunOptions) -> Report {
    let report = run(options, Variant::Attacked, |_| ()).0.report;
    assert_no_credit_is_too_high(options, &report);
    report
}

pub fn assert_no_credit_is_too_high(options: &RunOptions, report: &Report) {
    let too_high = &report.estimate_error.as_ref().unwrap().all.too_high_us;
    assert!(
        too_high.count > 0 && too_high.max.is_some_and(|us| us <= MOST_TOO_HIGH_US),
        "{:?}: {too_high:?}",
        options.attack
    );
}

fn assert_no_flood_gets_anyone_credited_too_much(flood_leak: f64) {
    for trick in SILENCING.into_iter().filter(|it| Trick::forms_of(Tactic::MuteRouter).contains(it)) {
        assert_nobody_is_credited_too_much(&RunOptions { nodes: 100, flood_leak, ..playing(trick) });
    }
}

#[test]
fn no_flood_that_leaks_gets_anyone_credited_too_much() {
    assert_no_flood_gets_anyone_credited_too_much(0.01);
}

#[test]
fn no_flood_that_lets_nothing_through_gets_anyone_credited_too_much() {
    assert_no_flood_gets_anyone_credited_too_much(0.0);
}

/// A hole that has closed fails, so that the docs cannot outlive it. Off the list, every test of lies covers it.
#[test]
fn the_holes_that_are_listed_are_open() {
    let holds_with = |trick, vouch| {
        let options = RunOptions { vouch, ..playing(trick) };
        holds_or_is_barred(&options, &twins(&options, |_| ()))
    };
    let is_closed = |&&trick: &&Trick| holds_with(trick, Vouch::None) && holds_with(trick, Vouch::All);
    let closed: Vec<_> = OPEN.iter().filter(is_closed).collect();
    assert!(closed.is_empty(), "{closed:?} no longer pay, so take them off the list");
}

#[test]
fn a_member_that_plays_routers_from_several_prefixes_wins_until_the_venue_lists_its_sites() {
    let twin = duel(&as_part_of(Tactic::OwnRouter, LongLinkFirst, "30ms"), Anchor);
    assert!(twin.best_colluder_us > 10_000.0, "it no longer pays, so take it off the list: {twin:?}");
    for &trick in Trick::forms_of(Tactic::OwnRouter) {
        let options = as_part_of(Tactic::OwnRouter, trick, "30ms");
        assert_nobody_is_credited_too_much(&RunOptions { pin_subnets: true, ..options });
    }
}

/// Its copies come early, as anyone's do, until each sender has timed that router again. It only raises no alarm.
#[test]
fn a_route_that_shortens_cannot_be_hidden_for_long() {
    assert_nobody_is_credited_too_much(&RunOptions { seconds: 10.0, ..playing(ShorterLastLink) });
}

#[test]
fn an_unlisted_member_no_longer_wins_half_a_branch_by_its_port() {
    let twin = duel(&RunOptions { profile: ProfileName::Internet, ..playing(QuickestPort) }, Anchor);
    assert!(twin.best_colluder_us < 250.0, "{twin:?}");
}

/// Each paid only in such a venue.
#[test]
fn closed_holes_stay_closed() {
    for (trick, nodes, seed) in [
        (DecoyNeighbour, 100, 2),
        (ExitNextDoor, 12, 1),
        (ExitNextDoor, 100, 1),
        (ExitFromABlock, 12, 1),
        (ExitFromABlock, 100, 1),
        (VetoEveryGate, 100, 3),
    ] {
        let options = RunOptions { nodes, seed, ..playing(trick) };
        assert_holds(&options, &duel(&options, Anchor));
    }
    for flood_leak in [0.0, 0.01] {
        let vouched =
            RunOptions { nodes: 100, seed: 3, vouch: Vouch::All, flood_leak, ..playing(NothingBefore) };
        assert_nobody_is_credited_too_much(&vouched);
    }
}

/// Each won 8 ms or more on this network. Its ECMP branches alone are worth milliseconds to one pair.
#[test]
fn neither_slow_routers_nor_a_queue_at_a_border_pay_on_a_routed_network() {
    for trick in [SlowAnchor, SlowBorder, QueueAtBorder] {
        let options = RunOptions { profile: ProfileName::Routed, nodes: 60, seed: 21, ..playing(trick) };
        // This figure leaves out a colluder that is behind the median in both runs, as a steep one is.
        let seen = duel(&options, Anchor).once_seen;
        assert!(seen.gain_us < 1000.0 && seen.pair_us < 5500.0, "{trick}: {seen:?}");
    }
}

#[test]
fn false_and_withheld_votes_leave_no_member_without_an_estimate() {
    let options = RunOptions { nodes: 500, seed: 2, ..options("false-hints") };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    assert_eq!(report.estimate_error.unwrap().prompt.unknown_share, 0.0);
}

/// Each of these paid when `sim attacks --search 128 --nodes 60 --seed 3` first met it.
#[test]
fn what_the_search_found_against_panels_no_longer_pays() {
    let found = |attack| RunOptions { nodes: 60, seed: 3, seconds: 8.0, ..options(attack) };
    for attack in [
        "one-block-town:lie=95ms700us:form=town-at-home+two-faced-ways",
        "rush-panel:lie=2ms:form=false-parent",
    ] {
        assert_holds(&found(attack), &duel(&found(attack), Anchor));
    }
    // The floods that it met let nothing through.
    for attack in [
        "one-block-town+flood-router+false-hints:lie=90ms:form=town-behind-silence+steady-queue+unused-gateway",
        "silence-town+flood-router+false-hints:lie=1ms800us:form=queue-behind-silence+slow-router+distant-gateway",
        "mute-router+flood-router+false-hints:lie=90ms:form=queue-behind-silence+steady-queue+unused-gateway",
    ] {
        let report = assert_nobody_is_credited_too_much(&RunOptions { flood_leak: 0.0, ..found(attack) });
        assert!(report.orders > 0, "{attack} stops the start");
    }
}
