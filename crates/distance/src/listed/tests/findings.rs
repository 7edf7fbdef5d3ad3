//! What a sender makes of its watchers' words.

use std::cell::Cell;

use super::bench::{Bench, Shape};
use crate::listed::watch::word::{Left, Page, Shown, Word};
use crate::listed::*;

#[test]
fn a_site_that_may_have_moved_gets_no_credit_while_the_first_probes_to_its_gateway_are_lost() {
    let anchor = Ipv4Addr::new(203, 0, 113, 8);
    let left = Word::Left(Left { station: anchor, nearer: Micros::ZERO, evidence: Shown::Parted });
    for (word, credit_ms) in [(None, 60), (Some(left), 0), (Some(Word::Delayed(Micros(90_000))), 0)] {
        let [mut starting, mut idle] =
            [(); 2].map(|()| Bench::new(Shape { has_anchors: true, has_others: true }, 0));
        idle.run(20);
        // An idle sender of a large venue has asked only once by now.
        idle.listed.place(Ipv4Addr::new(198, 51, 101, 1)).misses = 1;
        let note = Note::Watched(Page::all(anchor, Vec::from_iter(word.map(|it| (NodeId(1), it))))).encode();
        for bench in [&mut starting, &mut idle] {
            for watcher in [1, 2] {
                bench.listed.handle_note(bench.listed.now, NodeId(watcher), &note);
            }
        }
        assert_eq!(idle.listed.one_way(NodeId(1)).unwrap().as_millis(), credit_ms, "{word:?}");
        // After four misses, the gateway is taken to be silent by nature.
        let is_awaited = |it: &Listed| it.places.values().all(|place| place.misses < 4);
        for bench in [&mut starting, &mut idle] {
            let credits = bench.watch(5, |it| it.one_way(NodeId(1)).filter(|_| is_awaited(it)));
            assert!(credits.iter().flatten().all(|it| it.as_millis() == credit_ms), "{word:?}: {credits:?}");
        }
    }
}

/// The far site has left its anchor before the start. A queue keeps its gateway as far, and floods hide both routes.
#[test]
fn a_route_that_is_hidden_from_the_start_is_never_credited_as_listed() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed);
        (bench.way, bench.gateway_answers) = (&super::BESIDE, true);
        (bench.flooded, bench.leak) = (&[8, 22], 0.01);
        bench.added = |router| if router == 122 { 110_000 } else { 0 };
        let credits = bench.run(120);
        assert!(credits.iter().all(|&it| it <= Some(5)) && credits.last() >= Some(&Some(4)), "{credits:?}");
    }
}

#[test]
#[should_panic(expected = "open bug 5.1")]
fn a_route_that_shortens_loses_its_credit_at_once() {
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, 0);
    bench.gateway_answers = true;
    assert_eq!(bench.run(60).pop(), Some(Some(60)));
    bench.way = &super::BESIDE;
    let credits = bench.run(20);
    assert!(credits.last() <= Some(&Some(5)), "{credits:?}");
    assert!(credits.iter().all(|&it| it <= Some(5)), "open bug 5.1: {credits:?}");
}

#[test]
fn a_second_subnet_of_one_router_cannot_move_behind_a_queue() {
    for (seed, moves_at_s) in (0..16).flat_map(|seed| [(seed, 60), (seed, 0)]) {
        let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed);
        let credit_ms = |it: &Listed| it.one_way(NodeId(2)).map(|it| it.as_millis());
        bench.gateway_answers = true;
        bench.share_last_router();
        assert!(bench.watch(moves_at_s, credit_ms).pop().is_none_or(|it| it == Some(60)));
        (bench.other_way, bench.added) = (&super::BESIDE, |router| if router == 122 { 110_000 } else { 0 });
        bench.run(moves_at_s / 2);
        let credits = bench.watch(90, credit_ms);
        assert!(
            credits.iter().all(|&it| it <= Some(5)) && credits.last() >= Some(&Some(4)),
            "seed {seed}, {moves_at_s} s: {credits:?}"
        );
        bench.other_way = &super::TRANSIT;
        assert_eq!(bench.watch(60, credit_ms).pop(), Some(Some(60)), "seed {seed}");
    }
}

/// Until a probe leaks through, it draws the very replies that the hidden route above does.
#[test]
#[should_panic(expected = "open bug 76.10")]
fn a_site_behind_a_flood_is_credited_as_soon_as_any_other() {
    let credits_after_5_s = |flooded| {
        let credit = |seed| {
            let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed);
            (bench.gateway_answers, bench.flooded, bench.leak) = (true, flooded, 0.01);
            let credit = bench.run(5).pop().flatten();
            assert_eq!(bench.run(120).pop(), Some(Some(60)));
            credit
        };
        (0..16).map(credit).collect::<Vec<_>>()
    };
    assert_eq!(credits_after_5_s(&[]), [Some(60); 16]);
    assert_eq!(credits_after_5_s(&[6, 7, 8]), [Some(60); 16], "open bug 76.10");
}

/// What the sender would tell another watcher now.
fn words(bench: &mut Bench) -> Vec<(NodeId, Word)> {
    bench.listed.handle_peer_up(bench.listed.now, NodeId(2));
    let pages = std::iter::from_fn(|| bench.listed.poll_output()).filter_map(|output| {
        let Output::Note { bytes, .. } = output else { return None };
        if let Note::Watched(pages) = Note::decode(&bytes)? { Some(pages) } else { None }
    });
    pages.flatten().flat_map(|page| page.words).collect()
}

#[test]
fn a_watcher_tells_how_deep_a_swinging_queue_has_lately_been() {
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, 0);
    (bench.gateway_answers, bench.added) = (true, |router| if router == 108 { 90_000 } else { 0 });
    bench.run(30);
    bench.added = |router| if router == 108 { 30_000 } else { 0 };
    bench.run(10);
    assert_eq!(words(&mut bench), [(NodeId(1), Word::Delayed(Micros(90_000)))]);
}

#[test]
fn a_second_subnet_with_no_anchor_must_share_the_route_to_the_first() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: false, has_others: true }, seed);
        let credits_ms =
            |it: &Listed| [1, 2].map(|id| it.one_way(NodeId(id)).unwrap_or_default().as_millis());
        bench.gateway_answers = true;
        bench.share_last_router();
        bench.run(10);
        assert_eq!(bench.watch(200, credits_ms), [[60, 60]]);
        (bench.other_way, bench.added) = (&super::BESIDE, |router| if router == 122 { 110_000 } else { 0 });
        assert_eq!(bench.watch(200, credits_ms), [[60, 60], [60, 0]], "seed {seed}");
    }
}

#[test]
fn a_watcher_tells_the_delay_of_the_timed_gateway_whichever_has_its_turn() {
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, 0);
    bench.share_last_router();
    (bench.gateway_answers, bench.other_way) = (true, &super::BESIDE);
    bench.added = |router| if router == 108 { 30_000 } else { 0 };
    bench.run(30);
    for second in 0..60 {
        bench.run(1);
        let words = words(&mut bench);
        assert!(words.contains(&(NodeId(1), Word::Delayed(Micros(30_000)))), "{second} s: {words:?}");
    }
}

#[test]
fn a_hop_that_holds_some_replies_back_has_not_left_its_anchor() {
    thread_local!(static REPLIES: Cell<u8> = const { Cell::new(0) });
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, 0);
    bench.way = &[(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 60), (7, 60), (8, 60), (9, 60)];
    bench.gateway_answers = true;
    bench.added = |router| 30_000 * u64::from(router == 9 && REPLIES.replace((REPLIES.get() + 1) % 3) == 0);
    for second in 0..120 {
        bench.run(1);
        let words = words(&mut bench);
        assert!(words.iter().all(|it| !matches!(it.1, Word::Left(_))), "{second} s: {words:?}");
    }
    assert_eq!(bench.run(1), [Some(60)]);
}
