//! A daemon draws fresh dice at every start, so one run of a venue says little about the next. These tests give each
//! venue many. `DICE=1000` tries that many.

use std::time::Duration;

use evencast_netmodel::Hiccups;
use evencast_routers::Recipe;
use evencast_survey::Defence;

use crate::network::Fortune;
use crate::{Mode, Take, drawn, misses_by, roster};

/// `evencast routers run` judges the credits once its orders are through, about this long after all say `fair`.
const ORDERS: Duration = Duration::from_secs(4);

fn misses_by_any_luck(seed: u64, members: usize, mode: Mode, without: Option<Defence>) -> Vec<String> {
    misses_by_lucks(seed, members, mode, without, (0..if members > 8 { 8 } else { 60 }).collect())
}

pub fn misses_by_lucks(
    seed: u64,
    members: usize,
    mode: Mode,
    without: Option<Defence>,
    lucks: Vec<u16>,
) -> Vec<String> {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u16>().unwrap());
    let asked = number("LUCK").map(|luck| luck..luck + 1).or(number("DICE").map(|dice| 0..dice));
    let world = Recipe { has_equal_ecmp: mode != Mode::Unequal, ..drawn(seed, members) }.draw();
    let roster = roster(&world, mode);
    let runs = asked.map_or(lucks, Vec::from_iter).into_iter().flat_map(|luck| {
        let fortune = Fortune::asked(luck);
        let misses =
            misses_by(&Take { fortune, after: ORDERS, without, ..Take::default() }, &world, &roster, mode).0;
        misses.into_iter().filter(|it| !it.starts_with("load")).map(move |it| format!("luck {luck}: {it}"))
    });
    runs.collect()
}

fn assert_fair_by_any_luck(seed: u64, mode: Mode) {
    let misses = misses_by_any_luck(seed, 8, mode, None);
    assert!(misses.is_empty(), "seed {seed} {mode:?}: {misses:#?}");
}

#[test]
fn an_open_venue_behind_a_leaf_spine_is_fair() {
    assert_fair_by_any_luck(5, Mode::Open);
}

#[test]
fn an_open_venue_whose_one_liar_hides_behind_floods_starts() {
    assert_fair_by_any_luck(29, Mode::Open);
}

#[test]
fn an_open_venue_whose_surveys_share_a_router_is_fair() {
    assert_fair_by_any_luck(6, Mode::Open);
}

#[test]
fn an_open_venue_across_cities_is_fair() {
    assert_fair_by_any_luck(13, Mode::Open);
}

#[test]
fn listed_venues_are_fair() {
    [5, 6, 26, 29, 30].into_iter().for_each(|seed| assert_fair_by_any_luck(seed, Mode::Listed));
}

/// These dice once left a gateway short of errors, then a router on one branch, and put all gateways behind a slow hop.
#[test]
fn a_listed_venue_with_slower_branches_is_fair() {
    assert_eq!(misses_by_lucks(1030, 8, Mode::Unequal, None, vec![52, 721, 962]), [""; 0]);
}

/// These once spent a gateway's errors on an audit, proved an honest member astray, put pairs of probes in step with a
/// router's errors, outvoted an honest member, and took a quicker branch for a way that had left its anchor.
#[test]
fn chance_among_slower_branches_convicts_nobody() {
    let world = Recipe { has_equal_ecmp: false, ..drawn(1030, 8) }.draw();
    let roster = roster(&world, Mode::Unequal);
    for (luck, loss_per_mille) in [(352, 10), (381, 10), (1534, 0), (1558, 0), (253, 0)] {
        let take = Take {
            fortune: Fortune { luck, loss_per_mille, ..Fortune::default() },
            after: ORDERS,
            ..Take::default()
        };
        let mut misses = misses_by(&take, &world, &roster, Mode::Unequal).0;
        misses.retain(|it| !it.starts_with("load"));
        assert_eq!(misses, [""; 0], "luck {luck}");
    }
}

/// The way branches three times, and no datagram of one sender's first 26 s takes the quickest of all. With no loss that
/// comes in one start of a few thousand, and which one changes with every change to the estimator.
#[test]
#[should_panic(expected = "open bug 6.1")]
fn the_quickest_branch_is_found_by_any_luck() {
    let world = Recipe { has_equal_ecmp: false, ..drawn(1030, 8) }.draw();
    let roster = roster(&world, Mode::Unequal);
    for luck in 0..200 {
        let fortune = Fortune { loss_per_mille: 400, ..Fortune::asked(luck) };
        let take = Take { fortune, after: ORDERS, ..Take::default() };
        let misses = misses_by(&take, &world, &roster, Mode::Unequal).0;
        assert!(!misses.iter().any(|it| it.starts_with("early")), "open bug 6.1: luck {luck}: {misses:#?}");
    }
}

/// Five of its members lie just behind long links, which is the next test's matter.
#[test]
fn the_surveys_of_seven_cities_fit_the_limits_of_their_core() {
    let misses = misses_by_any_luck(14, 20, Mode::Open, Some(Defence::Rise));
    assert!(misses.is_empty(), "{misses:#?}");
}

#[test]
#[should_panic(expected = "open bug 5.14")]
fn an_unlisted_member_just_behind_a_long_link_is_on_time() {
    let (steep, others): (Vec<_>, Vec<_>) = misses_by_any_luck(14, 20, Mode::Open, None)
        .into_iter()
        .partition(|it| it.contains(": late") && it.contains("Some(Steep)"));
    assert!(others.is_empty(), "{others:#?}");
    assert!(steep.is_empty(), "open bug 5.14: {steep:#?}");
}

fn misses_among_hiccups(seed: u64, members: usize, luck: u16) -> Vec<String> {
    let world = Recipe { has_equal_ecmp: false, ..drawn(seed, members) }.draw();
    let fortune = Fortune { luck, hiccups: Hiccups::BUSY, ..Fortune::default() };
    let take = Take { fortune, after: ORDERS, ..Take::default() };
    let mut misses = misses_by(&take, &world, &roster(&world, Mode::Unequal), Mode::Unequal).0;
    misses.retain(|it| !it.starts_with("load"));
    misses
}

/// The last of these lies in one city, so that it has no way out to check.
#[test]
fn held_replies_and_stalls_leave_listed_venues_fair() {
    for (seed, members, lucks) in [(20001, 8, 8), (20002, 8, 1), (20006, 20, 4), (20058, 8, 8)] {
        for luck in 0..lucks {
            assert_eq!(misses_among_hiccups(seed, members, luck), [""; 0], "seed {seed}, luck {luck}");
        }
    }
}

/// About one luck in four shows it.
#[test]
#[should_panic(expected = "open bug 182.3")]
fn held_replies_make_no_slower_cable_pass_for_a_queue() {
    for luck in 1..30 {
        assert_eq!(misses_among_hiccups(20002, 8, luck), [""; 0], "open bug 182.3: luck {luck}");
    }
}
