//! What becomes of a listed site's credit when its way changes or falls silent.

mod bench;
mod caps;
mod findings;
mod flaps;
mod inlets;
mod moves;
mod own_route;
mod own_side;
mod shortcuts;

use super::*;
use crate::Cause;
use bench::{Bench, Hop, Shape, TRANSIT};

const PEERING: [Hop; 6] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (20, 5)];
/// It has as many routers as `TRANSIT`.
const BESIDE: [Hop; 8] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (20, 5), (21, 5), (22, 5)];
const DETOUR: [Hop; 6] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (25, 100)];
const LOOP: [Hop; 40] = {
    let (mut way, mut depth) = ([(5, 1); 40], 0);
    while depth < way.len() {
        way[depth] = if depth < 5 { TRANSIT[depth] } else { ([5, 30][depth % 2], 30 * depth as u64 - 120) };
        depth += 1;
    }
    way
};

const PROMPTLY: Option<Duration> = Some(Duration::from_micros(300));

fn started_as(has_others: bool, set_up: fn(&mut Bench)) -> impl Iterator<Item = Bench> {
    (0..16).map(move |seed| {
        let mut bench = Bench::new(Shape { has_anchors: seed % 2 == 0, has_others }, seed);
        set_up(&mut bench);
        assert_eq!(bench.run(90).last(), Some(&Some(60)));
        assert_eq!(bench.listed.readiness(), Readiness::Fair);
        bench
    })
}

/// The gateway answers nothing.
fn started() -> impl Iterator<Item = Bench> {
    started_as(false, |_| ())
}

fn among_others() -> impl Iterator<Item = Bench> {
    started_as(true, |_| ())
}

/// After a change, the sender is soon either right or not fair, and in the end it is right. It is fair once the member answers.
fn assert_follows(bench: &mut Bench, notice_s: u64, credit_ms: u128) {
    bench.run(notice_s);
    let fair = bench.run_fairly(30);
    assert!(fair.iter().all(|&it| it == Some(credit_ms)), "{fair:?}");
    assert_eq!(bench.run(150), [Some(credit_ms)]);
    bench.member_answers = true;
    assert_eq!(bench.run(30), [Some(credit_ms)]);
    assert_eq!(bench.listed.readiness(), Readiness::Fair);
}

#[test]
fn a_way_that_loses_two_hops_is_followed() {
    for mut bench in started() {
        bench.way = &PEERING;
        bench.run(30);
        assert_eq!(bench.run(60), [Some(5)]);
    }
}

#[test]
fn a_flood_on_the_last_hops_takes_no_credit_away() {
    for mut bench in started() {
        (bench.flooded, bench.leak) = (&[6, 7, 8], 0.01);
        assert_eq!(bench.run(600), [Some(60)]);
    }
}

#[test]
fn a_credit_lapses_behind_a_flood_that_lets_nothing_through_and_one_answer_brings_it_back() {
    for mut bench in started() {
        bench.flooded = &[6, 7, 8];
        assert_eq!(bench.run(25), [Some(60)]);
        assert_eq!(bench.run(60), [Some(60), Some(1)]);
        bench.flooded = &[];
        assert_eq!(bench.run(10).last(), Some(&Some(60)));
    }
}

#[test]
fn a_flood_that_stops_most_echoes_too_takes_no_credit_away() {
    for mut bench in among_others() {
        (bench.flooded, bench.leak, bench.are_policed) = (&[6, 7, 8], 0.01, true);
        assert_eq!(bench.run(600), [Some(60)]);
    }
}

#[test]
fn a_sender_that_cannot_tell_a_flood_from_a_new_way_says_so_until_it_can() {
    for mut bench in among_others() {
        bench.flooded = &[6, 7, 8];
        bench.run(40);
        assert_eq!(bench.run_fairly(200), []);
        assert_eq!(bench.listed.verdict(NodeId(1)).cause, Some(Cause::Silent));
        bench.flooded = &[];
        assert_follows(&mut bench, 0, 60);
    }
}

#[test]
fn a_deaf_sender_refuses_orders_until_it_hears_again() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        bench.cut = &[1];
        bench.run(7);
        assert_eq!(bench.watch(120, Listed::readiness), [Readiness::Surveying]);
        bench.cut = &[];
        assert_eq!(bench.run(10), [Some(60)]);
        assert_eq!(bench.listed.readiness(), Readiness::Fair);
    }
}

#[test]
fn a_dead_hop_loses_its_credit() {
    for (way, credit_ms) in [(&PEERING, 5), (&DETOUR, 100)] {
        for mut bench in among_others() {
            (bench.way, bench.cut) = (way, &[6]);
            assert_follows(&mut bench, 15, credit_ms);
        }
    }
}

#[test]
fn a_hop_that_answers_only_pings_loses_its_credit() {
    for way in [&PEERING[..], &BESIDE] {
        for mut bench in started_as(true, |it| it.filtering = &[6, 7, 8]) {
            bench.way = way;
            assert_follows(&mut bench, 30, 5);
        }
    }
}

#[test]
fn a_flood_on_the_old_way_does_not_hide_a_shorter_one() {
    for mut bench in among_others() {
        (bench.way, bench.flooded) = (&PEERING, &[8]);
        assert_follows(&mut bench, 30, 5);
    }
}

#[test]
fn a_gateway_that_falls_silent_does_not_hide_a_shorter_way() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        (bench.way, bench.gateway_answers) = (&PEERING, false);
        bench.run(60);
        assert_eq!(bench.run(60), [Some(5)]);
    }
}

#[test]
fn a_longer_way_is_not_held_to_the_old_ones_caps() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        (bench.way, bench.cut) = (&DETOUR, &[6]);
        bench.run(20);
        assert_eq!(bench.run_fairly(60), [Some(100)]);
    }
}

#[test]
fn a_routing_loop_takes_no_credit_away() {
    for mut bench in among_others() {
        bench.way = &LOOP;
        assert_eq!(bench.run(40), [Some(60)]);
        bench.way = &TRANSIT;
        assert_eq!(bench.run_fairly(60), [Some(60)]);
    }
}

#[test]
fn a_loop_too_short_to_be_seen_leaves_no_wrong_credit_called_fair() {
    for mut bench in among_others() {
        for _ in 0..8 {
            bench.way = &LOOP;
            let during = bench.run_fairly(1);
            bench.way = &TRANSIT;
            let fair = [during, bench.run_fairly(40)].concat();
            assert!(fair.iter().all(|&it| it == Some(60)) && !fair.is_empty(), "{fair:?}");
        }
    }
}

#[test]
fn a_short_cut_takes_no_credit_away() {
    for mut bench in among_others().chain(started_as(true, |it| it.gateway_answers = true)) {
        bench.cut = &[6];
        assert_eq!(bench.run(12), [Some(60)]);
        bench.cut = &[];
        assert_eq!(bench.run(60), [Some(60)]);
    }
}

#[test]
fn after_a_long_cut_a_sender_is_not_fair_until_the_credit_is_back() {
    const TO_THE_CORE: &[Hop] = TRANSIT.split_at(5).0;
    for (way, cut) in [(&TRANSIT[..], &[6][..]), (TO_THE_CORE, &[])] {
        for answers in [false, true] {
            for mut bench in started_as(true, if answers { |it| it.gateway_answers = true } else { |_| () }) {
                (bench.way, bench.cut, bench.gateway_answers) = (way, cut, false);
                bench.run(80);
                (bench.way, bench.cut, bench.gateway_answers) = (&TRANSIT, &[], answers);
                assert_eq!(bench.run_fairly(20), [Some(60)]);
                assert_eq!(bench.listed.verdict(NodeId(1)).cause, None);
            }
        }
    }
}

#[test]
fn a_town_that_stops_answering_is_never_believed_to_be_near() {
    for member_answers in [false, true] {
        for mut bench in among_others() {
            (bench.flooded, bench.are_policed, bench.member_answers) = (&[6, 7, 8], true, member_answers);
            bench.run(30);
            assert_eq!(bench.run_fairly(400), []);
            assert_eq!(bench.listed.verdict(NodeId(1)).cause, Some(Cause::Silent));
        }
    }
}

#[test]
fn a_members_prompt_answer_shows_that_its_shorter_way_is_no_cut() {
    for mut bench in started_as(true, |it| it.member_answers = true) {
        (bench.way, bench.cut) = (&PEERING, &[6]);
        bench.run(45);
        assert_eq!(bench.run_fairly(1), [Some(5)]);
    }
}

#[test]
fn behind_a_mute_gateway_a_member_is_credited_no_more_than_its_own_answer() {
    for mut bench in started_as(true, |it| it.member_answers = true) {
        (bench.way, bench.cut) = (&PEERING, &[6]);
        bench.run(5);
        assert_eq!(bench.run(10), [Some(5)]);
    }
}

#[test]
fn a_member_that_answers_nothing_loses_a_dead_hops_credit_once_that_has_missed_two_pings() {
    for mut bench in among_others() {
        (bench.way, bench.cut) = (&PEERING, &[6]);
        bench.run(3);
        let credits = bench.run(90);
        assert!(credits.iter().all(|&it| it <= Some(5)) && credits.ends_with(&[Some(5)]), "{credits:?}");
        assert_eq!(bench.listed.readiness(), Readiness::Degraded);
    }
}

#[test]
#[should_panic(expected = "open bug 10.2")]
fn a_new_way_that_shows_no_router_loses_a_dead_hops_credit_as_soon() {
    for mut bench in among_others() {
        (bench.way, bench.cut, bench.flooded) = (&PEERING, &[6], &[20]);
        bench.run(3);
        let credits = bench.run(10);
        assert!(credits.iter().all(|&it| it <= Some(5)), "open bug 10.2: {credits:?}");
    }
}

#[test]
fn a_way_that_fails_over_and_back_gets_its_credit_back() {
    for seconds in [5, 12, 60] {
        for mut bench in started_as(true, |it| it.node_answers = PROMPTLY) {
            (bench.way, bench.cut) = (&PEERING, &[6]);
            bench.run(seconds);
            (bench.way, bench.cut) = (&TRANSIT, &[]);
            bench.run(20);
            assert_eq!(bench.run_fairly(20), [Some(60)], "after {seconds} s");
        }
    }
}

#[test]
fn a_node_that_answers_for_a_host_that_ignores_pings_caps_its_credit_and_ends_the_doubt() {
    for mut bench in started_as(true, |it| it.node_answers = PROMPTLY) {
        // The new way shows no router of its own.
        (bench.way, bench.cut, bench.flooded) = (&PEERING, &[6], &[20]);
        bench.run(2);
        assert_eq!(bench.run(10), [Some(5)]);
        bench.flooded = &[];
        bench.run(45);
        assert_eq!(bench.run_fairly(1), [Some(5)]);
    }
}

#[test]
fn a_node_that_answers_from_afar_leaves_a_silent_town_in_doubt() {
    for mut bench in started_as(true, |it| it.node_answers = PROMPTLY) {
        (bench.flooded, bench.are_policed) = (&[6, 7, 8], true);
        bench.run(30);
        assert_eq!(bench.run_fairly(200), []);
    }
}

#[test]
fn a_spare_uplink_moves_every_credit_alike() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        bench.added = |router| [0, 0, 100_000, 100_000].get(usize::from(router)).copied().unwrap_or(60_000);
        bench.run(10);
        assert_eq!(bench.watch(120, gap_ms), [Some(48)]);
    }
}

#[test]
fn an_own_anchor_that_answers_only_by_the_spare_uplink_leaves_no_old_cap() {
    let hide_anchor = |it: &mut Bench| (it.gateway_answers, it.flooded, it.are_policed) = (true, &[3], true);
    for mut bench in started_as(true, hide_anchor) {
        bench.flooded = &[];
        bench.added = |router| [0, 0, 80_000, 50_000].get(usize::from(router)).copied().unwrap_or(60_000);
        // That trouble is named only if there is no other.
        let sure =
            |it: &Listed| gap_ms(it).filter(|_| it.trouble().is_none_or(|it| it == standing::LONG_UPLINK));
        bench.run(10);
        let gaps = bench.watch(200, sure);
        assert!(gaps.iter().flatten().all(|&ms| ms == 48) && gaps.ends_with(&[Some(48)]), "{gaps:?}");
    }
}

#[test]
fn a_station_that_a_queue_spares_does_not_disprove_it() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        bench.added = |router| if [0, 1, 30, 31, 131].contains(&router) { 0 } else { 50_000 };
        bench.run(10);
        assert_eq!(bench.run(60), [Some(60)]);
    }
}

#[test]
fn a_neighbour_that_only_a_trace_has_found_is_set_back_by_a_queue() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: seed % 2 == 0, has_others: true }, seed);
        (bench.way, bench.gateway_answers) = (&[], true);
        bench.run(30);
        bench.added = |router| if router > 1 { 28_000 } else { 0 };
        for gateway_answers in [true, false] {
            bench.run(5);
            bench.gateway_answers = gateway_answers;
            let margins = |it: &Listed| [1, 2].map(|peer| it.margin(NodeId(peer)).as_millis());
            assert_eq!(bench.watch(60, margins), [[0, 28]], "seed {seed}, {gateway_answers}");
            assert_eq!(bench.listed.verdict(NodeId(1)).cause, Some(Cause::Uplink));
        }
    }
}

#[test]
fn a_neighbour_cannot_pass_its_queue_off_as_inward_by_delaying_its_own_copies() {
    for mut bench in (0..16).map(|seed| beside_mute(&[], seed % 2 == 0, seed)) {
        bench.take_copies(2, 0);
        bench.added = |router| if router > 1 { 28_000 } else { 0 };
        bench.take_copies(70, 100);
        assert_eq!(bench.listed.margin(NodeId(2)).as_millis(), 28);
    }
}

/// The far peer is next door, and these routers fall silent.
fn beside_mute(routers: &'static [u8], has_anchors: bool, seed: u8) -> Bench {
    let mut bench = Bench::new(Shape { has_anchors, has_others: true }, seed);
    (bench.way, bench.gateway_answers) = (&[], true);
    bench.run(30);
    (bench.flooded, bench.are_policed) = (routers, true);
    bench.run(30);
    bench
}

#[test]
fn a_queue_is_seen_though_the_own_anchor_has_fallen_silent() {
    for mut bench in (0..16).map(|seed| beside_mute(&[3], true, seed)) {
        bench.added = |router| if router > 1 { 28_000 } else { 0 };
        bench.run(5);
        assert_eq!(bench.watch(60, |it| it.margin(NodeId(2)).as_millis()), [28]);
    }
}

#[test]
fn a_queue_is_seen_at_a_farther_router_while_none_near_the_uplink_answers() {
    for mut bench in (0..16).map(|seed| beside_mute(&[2, 3], seed % 2 == 0, seed)) {
        let margin_ms = |it: &Listed| it.margin(NodeId(2)).as_millis();
        assert_eq!(bench.watch(30, margin_ms), [0]);
        bench.added = |router| if router > 1 { 28_000 } else { 0 };
        bench.run(5);
        assert_eq!(bench.watch(60, margin_ms), [28]);
        bench.flooded = &[];
        assert_eq!(bench.watch(200, margin_ms), [28]);
    }
}

#[test]
#[should_panic(expected = "open bug 31.7")]
fn a_queue_from_before_the_start_is_seen_past_silent_routers() {
    let mut bench = Bench::new(Shape { has_anchors: false, has_others: true }, 0);
    (bench.way, bench.gateway_answers, bench.flooded, bench.are_policed) = (&[], true, &[2, 3], true);
    bench.added = |router| if router > 1 { 28_000 } else { 0 };
    bench.run(90);
    assert!(bench.listed.margin(NodeId(2)).as_millis() >= 28, "open bug 31.7");
}

#[test]
fn a_sender_with_a_neighbour_is_not_fair_until_its_uplink_has_once_been_checked() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: false, has_others: true }, seed);
        (bench.way, bench.gateway_answers, bench.flooded, bench.are_policed) = (&[], true, &[2, 3], true);
        bench.added = |router| if router > 1 { 28_000 } else { 0 };
        assert!(!bench.watch(120, Listed::readiness).contains(&Readiness::Fair), "on seed {seed}");
        (bench.flooded, bench.added) = (&[], |_| 0);
        bench.run(90);
        assert_eq!(bench.listed.readiness(), Readiness::Fair, "on seed {seed}");
    }
}

#[test]
fn a_neighbour_whose_gateway_has_never_answered_is_set_back_by_a_queue() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: seed % 2 == 0, has_others: true }, seed);
        bench.move_next_door();
        bench.run(120);
        bench.added = |router| if router > 1 { 28_000 } else { 0 };
        bench.run(5);
        assert_eq!(bench.watch(60, |it| [1, 2].map(|peer| it.margin(NodeId(peer)).as_millis())), [[0, 28]]);
    }
}

#[test]
fn a_sender_with_a_neighbour_is_degraded_if_its_ways_grow_while_it_cannot_check_its_uplink() {
    for mut bench in (0..16).map(|seed| beside_mute(&[2, 3], seed % 2 == 0, seed)) {
        assert_eq!(bench.watch(10, Listed::readiness), [Readiness::Fair]);
        bench.added = |router| if router > 1 { 28_000 } else { 0 };
        bench.run(5);
        assert_eq!(bench.watch(60, Listed::readiness), [Readiness::Degraded]);
        bench.flooded = if bench.listed.exit.anchor.is_some() { &[2] } else { &[] };
        bench.run(15);
        assert_eq!(bench.listed.margin(NodeId(2)).as_millis(), 28);
    }
}

#[test]
fn a_way_that_has_come_back_to_its_anchor_is_no_longer_said_to_have_left_it() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed);
        bench.gateway_answers = true;
        for (way, credit_ms, cause) in
            [(&TRANSIT[..], 60, None), (&PEERING, 5, Some(Cause::AnchorLeft)), (&TRANSIT, 60, None)]
        {
            bench.way = way;
            assert_eq!(bench.run(90).last(), Some(&Some(credit_ms)));
            assert_eq!(bench.listed.verdict(NodeId(1)).cause, cause, "seed {seed}");
        }
    }
}

#[test]
fn a_route_that_is_shorter_for_a_moment_leaves_no_cap() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        bench.detour::<60_000>(30_000);
        for _ in 0..12 {
            bench.detour::<0>(300);
            bench.detour::<60_000>(30_000);
            assert_eq!(bench.run(1), [Some(90)]);
        }
    }
}

#[test]
fn a_rise_is_soon_believed_though_detours_have_passed_for_a_branch() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        // Each is too short to be believed.
        let is_uneven =
            |it: &Listed| it.stations.values().any(|it| it.gauge.is_some_and(|it| it.is_uneven()));
        for _ in 0..2000 {
            if !is_uneven(&bench.listed) {
                bench.detour::<100_000>(250);
                bench.detour::<0>(400);
            }
        }
        assert!(is_uneven(&bench.listed));
        bench.detour::<60_000>(6000);
        assert!(bench.run_fairly(9).iter().all(|&it| it == Some(90)));
        assert_eq!(bench.run(30), [Some(90)]);
    }
}

/// By how much the far peer is credited more than the other.
fn gap_ms(listed: &Listed) -> Option<u128> {
    Some((listed.one_way(NodeId(1))?.checked_sub(listed.one_way(NodeId(2))?)?).as_millis())
}
