//! Sites that move and hold a queue of what they save, so that their gateways seem to stay.

use super::bench::{Bench, Hop, Shape, TRANSIT};
use crate::listed::watch::lot::watchers;
use crate::listed::watch::word::{Left, Page, Parting, Shown, Word};
use crate::listed::*;

const NO_LENGTH: Option<Duration> = Some(Duration::ZERO);
/// The far site's anchor is router 8, and its last hop is 20 ms past that.
const ONWARD: [Hop; 9] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 60), (7, 60), (8, 60), (9, 80)];

fn benches() -> impl Iterator<Item = Bench> {
    (0..8).map(|seed| {
        let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed);
        bench.gateway_answers = true;
        bench
    })
}

/// The site is listed `length_ms` behind that anchor, and has been credited as far as `way` goes.
fn listed(anchor: u8, length_ms: u64, way: &'static [Hop]) -> impl Iterator<Item = Bench> {
    benches().map(move |mut bench| {
        bench.way = way;
        bench.relist(anchor, Duration::from_millis(length_ms), NO_LENGTH);
        assert_eq!(bench.run(30).pop().flatten(), way.last().map(|it| it.1.into()));
        bench
    })
}

fn behind_own_anchor() -> impl Iterator<Item = Bench> {
    listed(3, 15, &[(1, 0), (2, 0), (3, 0), (40, 15)])
}

#[test]
fn a_sender_heeds_a_finding_about_a_site_behind_its_own_anchor() {
    for mut bench in behind_own_anchor() {
        let station = Ipv4Addr::new(203, 0, 113, 3);
        bench.hear(3, &[Word::Left(Left { station, nearer: Micros(20_000), evidence: Shown::Parted })]);
        assert_eq!(bench.run(5), [Some(5)]);
        bench.hear(3, &[]);
        assert_eq!(bench.run(5), [Some(15)]);
    }
}

#[test]
fn a_watcher_sees_a_site_leave_the_anchor_that_they_share() {
    for mut bench in behind_own_anchor() {
        (bench.way, bench.added) = (&[(1, 0), (2, 0), (41, 5)], |it| if it == 141 { 20_000 } else { 0 });
        assert_eq!(bench.run(15).pop(), Some(Some(5)));
    }
}

#[test]
fn a_new_hop_that_is_as_far_as_the_anchor_does_not_earn_the_listed_length() {
    for (flooded, seconds) in [(&[][..], 15), (&[24], 60)] {
        for mut bench in listed(8, 20, &ONWARD) {
            bench.way = &[(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 60), (7, 60), (23, 60), (24, 60)];
            bench.added = |router| if router == 124 { 40_000 } else { 0 };
            (bench.flooded, bench.leak) = (flooded, 0.05);
            let credits = bench.run(seconds);
            assert!(matches!(credits[..], [.., Some(59..=60)]), "{flooded:?}: {credits:?}");
        }
    }
}

/// The anchor reports expired probes from another address. Either the router past it is silent, or the last link is unstated.
#[test]
fn an_honest_site_that_shows_no_hop_past_its_anchor_keeps_the_listed_length() {
    const ALIAS: [Hop; 9] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 60), (7, 60), (23, 60), (9, 80)];
    for (hops, last_link) in [(9, NO_LENGTH), (8, None)] {
        for mut bench in benches() {
            (bench.way, bench.muted) = (&ALIAS[..hops], &[9]);
            bench.added = |router| if router == 123 { 40_000 } else { 0 };
            bench.relist(8, Duration::from_millis(20), last_link);
            assert_eq!(bench.run(10).pop(), Some(Some(80)));
            assert_eq!(bench.run(300), [Some(80)]);
        }
    }
}

/// Only this sender's route has shortened, and its last hops are silent. The other watchers see the listed route.
fn shorter_for_the_sender() -> impl Iterator<Item = Bench> {
    listed(8, 0, &super::TRANSIT).map(|mut bench| {
        (bench.way, bench.muted) = (&super::BESIDE, &[22]);
        bench.added = |router| if router == 122 { 110_000 } else { 0 };
        for _ in 0..3 {
            bench.hear(8, &[Word::Delayed(Micros(110_000))]);
            bench.run(5);
        }
        assert_eq!(bench.run(1), [Some(5)]);
        bench
    })
}

fn assert_never_pays(bench: &mut Bench) {
    let credits = bench.run(20);
    assert!(credits.iter().all(|&it| it <= Some(5)) && credits.last() == Some(&Some(5)), "{credits:?}");
}

#[test]
fn a_delay_outlives_a_change_of_the_sites_length() {
    for mut bench in shorter_for_the_sender() {
        bench.relist(8, Duration::from_micros(1), NO_LENGTH);
        assert_never_pays(&mut bench);
    }
}

#[test]
fn a_delay_outlives_a_restart_and_is_told_again_at_once() {
    for mut bench in shorter_for_the_sender() {
        bench.restart();
        bench.said.clear();
        let first = bench.watch(1, |it| it.one_way(NodeId(1)));
        assert!(bench.said[0].contains(&Word::Delayed(Micros(110_000))), "{:?}", bench.said);
        bench.hear(8, &[Word::Delayed(Micros(110_000))]);
        assert_eq!(first, [None]);
        assert_never_pays(&mut bench);
    }
}

#[test]
fn an_address_stays_astray_until_new_watchers_have_had_time_to_audit_it() {
    let events: [fn(&mut Bench); 2] =
        [Bench::restart, |it| it.relist(8, Duration::from_micros(1), NO_LENGTH)];
    for event in events {
        for mut bench in listed(8, 0, &super::TRANSIT) {
            let astray = Word::Astray(Parting::Above);
            bench.hear(8, &[astray]);
            event(&mut bench);
            bench.said.clear();
            assert!(bench.run(60).iter().all(|&it| it <= Some(0)));
            assert!(bench.said.iter().all(|page| page.contains(&astray)), "{:?}", bench.said);
            bench.run(300);
            assert_eq!(bench.said.pop(), Some(Vec::new()));
            bench.hear(8, &[]);
            assert_eq!(bench.run(1), [Some(60)]);
        }
    }
}

const FOUNDERS: [(u8, u8); 3] = [(0, 0), (1, 1), (2, 2)];

#[test]
fn a_joiner_behind_a_known_anchor_waits_for_watchers_that_know_of_it() {
    for mut bench in listed(8, 0, &super::TRANSIT) {
        bench.hear(8, &[]);
        bench.muted = &[8];
        bench.seat(&[&FOUNDERS[..], &[(3, 3)]].concat());
        let mut credits_once_told = |roster: Option<u32>| {
            let note = Note::Watched(Page::all(Ipv4Addr::new(203, 0, 113, 8), Vec::new()));
            for (roster, watcher) in roster.into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
                bench.listed.handle_note(bench.listed.now, NodeId(watcher), &note.encode_under(roster));
            }
            bench.watch(2, |it| it.one_way(NodeId(3)).map(|it| it.as_millis()))
        };
        assert_eq!([None, Some(0), Some(1)].map(&mut credits_once_told), [[None], [None], [Some(60)]]);
    }
}

#[test]
fn a_finding_outlives_the_member_that_it_was_told_of() {
    for mut bench in listed(8, 0, &super::TRANSIT) {
        bench.seat(&[&FOUNDERS[..], &[(3, 1), (4, 2), (5, 2), (6, 2)]].concat());
        let station = Ipv4Addr::new(203, 0, 113, 8);
        let left = Word::Left(Left { station, nearer: Micros(110_000), evidence: Shown::Parted });
        let note = Note::Watched(Page::all(station, vec![(NodeId(1), left)])).encode();
        for watcher in [2, 4, 5, 6] {
            bench.listed.handle_note(bench.listed.now, NodeId(watcher), &note);
        }
        bench.seat(&[(0, 0), (2, 2), (3, 1), (4, 2), (5, 2), (6, 2)]);
        assert_eq!(bench.watch(2, |it| it.one_way(NodeId(3)).map(|it| it.as_millis())), [Some(5)]);
    }
}

/// A watcher among 1,000, whose ward's address has just moved. Floods silence both routes from the fifth hop on, but for one
/// router of the member's.
fn watching_a_move_behind_floods(seed: u8) -> Bench {
    const LISTED: [Hop; 17] = {
        let (mut way, mut depth) = ([(8, 60); 17], 0);
        while depth < 16 {
            way[depth] = if depth < 5 { TRANSIT[depth] } else { (35 + depth as u8, 60) };
            depth += 1;
        }
        way
    };
    const MOVED: [Hop; 9] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (20, 5), (21, 5), (22, 5), (23, 5)];
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed).with_inlet();
    (bench.way, bench.gateway_answers, bench.member_answers) = (&LISTED, true, true);
    bench.listed.pace.members = 1000;
    bench.run(60);
    bench.members_way = Some(&MOVED);
    bench.flooded = &[5, 8, 20, 22, 23, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 108, 123];
    let leak = Note::Leak { site: NodeId(1), is_last: false };
    bench.listed.handle_note(bench.listed.now, fellow_of(&bench), &leak.encode());
    bench
}

const LOT: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 8);

fn fellow_of(bench: &Bench) -> NodeId {
    watchers(&bench.listed.roster, LOT).into_iter().find(|it| it.0 > 1).unwrap()
}

fn has_convicted(bench: &Bench) -> bool {
    bench.said.iter().any(|page| page.contains(&Word::Astray(Parting::Above)))
}

#[test]
fn a_watcher_that_hears_of_a_move_soon_finds_the_one_hop_that_floods_leave() {
    for seed in 0..8 {
        let mut bench = watching_a_move_behind_floods(seed);
        bench.member_answers = false;
        let page = Note::Watched(Page::all(LOT, vec![(NodeId(1), Word::Astray(Parting::Above))]));
        bench.listed.handle_note(bench.listed.now, fellow_of(&bench), &page.encode());
        bench.run(40);
        assert!(has_convicted(&bench), "on seed {seed}");
    }
}

/// Its next echo to the member is up to a minute away.
#[test]
fn a_watcher_needs_no_word_of_a_member_that_answers_sooner_than_its_site_can() {
    for seed in 0..8 {
        let mut bench = watching_a_move_behind_floods(seed);
        bench.run(100);
        assert!(has_convicted(&bench), "on seed {seed}");
    }
}
