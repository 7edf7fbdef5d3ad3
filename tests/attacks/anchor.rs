//! Every trick against an open venue, but for the known holes.

use std::collections::BTreeSet;

use evencast_baselines::EstimatorKind::Anchor;
use evencast_colluders::{Tactic, Trick};
use evencast_world::{RunOptions, Vouch};

use crate::duel::{assert_holds, duel, holds, holds_or_is_barred, lying, options, twins};
use crate::each_form::{assert_none_pays, each_form};
use crate::holes::{OPEN, SILENCING, assert_no_credit_is_too_high};
use crate::parts::{Part, in_parts};

/// A round trip like that of a remote site's last link, and one like that to another city.
const SMALL_LIE: &str = "6400us";
const LARGE_LIE: &str = "30ms";

fn assert_no_trick_pays(part: Part, lie: &str, vouch: Vouch) {
    let mut winners = Vec::new();
    // No rule that rests on probes can beat a member with power over routers. What pays until it is seen is below.
    let apart = [
        Tactic::JamRouter,
        Tactic::OwnRouter,
        Tactic::FalseFact,
        Tactic::HideShortening,
        Tactic::QueueAtSender,
    ];
    let tricks: BTreeSet<_> = Tactic::CATALOGUE
        .iter()
        .filter(|tactic| !apart.contains(tactic))
        .flat_map(|&tactic| Trick::forms_of(tactic))
        .filter(|trick| trick.needs_a_seat() && !OPEN.contains(trick))
        .collect();
    for &trick in part.share_of(tricks) {
        let options = RunOptions { vouch, ..lying(trick, lie) };
        let report = twins(&options, |_| ());
        if SILENCING.contains(&trick) {
            assert_no_credit_is_too_high(&options, &report);
        }
        if !holds_or_is_barred(&options, &report) {
            winners.push(format!("{trick:?}: {:?}", report.twin));
        }
    }
    assert!(winners.is_empty(), "{}", winners.join("\n"));
}

fn no_large_lie_pays(part: Part) {
    assert_no_trick_pays(part, LARGE_LIE, Vouch::None);
}
in_parts!(no_large_lie_pays: a b c d e f g h);

fn no_small_lie_pays(part: Part) {
    assert_no_trick_pays(part, SMALL_LIE, Vouch::None);
}
in_parts!(no_small_lie_pays: a b c d e f g h);

fn no_large_lie_pays_in_a_subnet_that_is_vouched_for(part: Part) {
    assert_no_trick_pays(part, LARGE_LIE, Vouch::All);
}
in_parts!(no_large_lie_pays_in_a_subnet_that_is_vouched_for: a b c d e f g h);

fn no_small_lie_pays_in_a_subnet_that_is_vouched_for(part: Part) {
    assert_no_trick_pays(part, SMALL_LIE, Vouch::All);
}
in_parts!(no_small_lie_pays_in_a_subnet_that_is_vouched_for: a b c d e f g h);

fn no_queue_at_a_sender_or_change_of_route_pays_once_it_is_seen(part: Part) {
    assert_none_pays(options, part.share_of(each_form("queue-at-sender+hide-shortening")));
}
in_parts!(no_queue_at_a_sender_or_change_of_route_pays_once_it_is_seen: a b c d);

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
    let options = options(
        "slow-replies+creep+false-hints+false-alarms+false-watch+early-repair+withhold+equivocate+stuff",
    );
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
        "creep+borrowed-hops+silence-router:lie=3ms:form=distant-router-hop+silence-victims-router",
        "creep+borrowed-hops+silence-router:lie=3ms:form=borrowed-in-block+silence-victims-router",
        "silence-router:lie=2ms:form=silence-own-router",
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
