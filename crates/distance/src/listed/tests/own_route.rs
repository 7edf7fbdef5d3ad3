//! What a sender's own trace leaves of a credit, where watchers tell only of a delay, or of a site that is adrift.

use super::bench::{Bench, Hop, Shape};
use crate::listed::watch::word::{ANY_DISTANCE, Left, Page, Shown, Word};
use crate::listed::*;

/// The watchers' routes still pass the anchor, so they tell only of the queue, which may have been deeper when they met it.
#[test]
fn a_route_that_has_shortened_for_this_sender_alone_keeps_only_what_a_flood_lets_it_show() {
    for delay_us in [110_000, 300_000] {
        let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, 0);
        bench.gateway_answers = true;
        assert_eq!(bench.run(30).pop(), Some(Some(60)));
        (bench.way, bench.flooded) = (&super::BESIDE, &[8, 22]);
        bench.added = |router| if router == 122 { 110_000 } else { 0 };
        let words = vec![(NodeId(1), Word::Delayed(Micros(delay_us)))];
        let note = Note::Watched(Page::all(Ipv4Addr::new(203, 0, 113, 8), words)).encode();
        for _ in 0..120 {
            for watcher in [1, 2] {
                bench.listed.handle_note(bench.listed.now, NodeId(watcher), &note);
            }
            bench.run(1);
        }
        let credits = bench.run(1);
        assert!(credits.iter().all(|&it| it <= Some(5)), "{delay_us} us: {credits:?}");
    }
}

/// Its watchers can name no hop, and any that this sender's trace meets may answer by a longer way back.
#[test]
fn a_site_that_is_adrift_earns_nothing_by_the_senders_own_trace() {
    let ways: [(&[Hop], &[u8]); 3] =
        [(&super::TRANSIT, &[]), (&super::BESIDE, &[8, 22]), (&super::TRANSIT, &[6, 7, 8])];
    for (way, flooded) in ways {
        let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, 0);
        bench.gateway_answers = true;
        assert_eq!(bench.run(30).pop(), Some(Some(60)));
        (bench.way, bench.flooded) = (way, flooded);
        bench.added = |router| if router == 122 { 110_000 } else { 0 };
        let station = Ipv4Addr::new(203, 0, 113, 8);
        let left = Left { station, nearer: ANY_DISTANCE, evidence: Shown::Parted };
        let note = Note::Watched(Page::all(station, vec![(NodeId(1), Word::Left(left))])).encode();
        let mut credits = Vec::new();
        for _ in 0..15 {
            for watcher in [1, 2] {
                bench.listed.handle_note(bench.listed.now, NodeId(watcher), &note);
            }
            credits.extend(bench.run(1));
        }
        credits.dedup();
        assert_eq!(credits, [Some(0)]);
    }
}
