//! First sights by a site's own router.

use super::BESIDE;
use super::bench::{Bench, Hop, INLET, Shape};

/// `BESIDE`, with one router more.
const LONGER_BESIDE: [Hop; 9] = [(1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (20, 5), (21, 5), (23, 5), (22, 5)];

fn bench(seed: u8) -> Bench {
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed).with_inlet();
    bench.gateway_answers = true;
    bench
}

/// The far site has left its anchor before the start. A queue keeps its gateway as far, and floods hide both routes.
fn moved(seed: u8) -> Bench {
    let mut bench = bench(seed);
    (bench.way, bench.flooded, bench.leak, bench.forges) = (&BESIDE, &[8, 22, 23, 122], 0.01, Some(INLET));
    bench.added = |router| if [0, 122].contains(&router) { 110_000 } else { 0 };
    bench
}

fn clears_within(seconds: u64, mut bench: Bench) -> bool {
    let credits = bench.run(seconds);
    assert!(credits.iter().all(|&it| it <= Some(5)), "its own knock has earned a credit: {credits:?}");
    bench.has_cleared
}

#[test]
fn a_site_is_seen_within_seconds_though_its_anchor_lets_nothing_through() {
    for seed in 0..16 {
        let mut bench = bench(seed);
        bench.muted = &[6, 7, 8];
        assert!(clears_within(14, bench), "seed {seed}");
    }
}

#[test]
fn a_flood_at_its_own_router_only_delays_that() {
    let is_seen = |seed, seconds| {
        let mut bench = bench(seed);
        (bench.flooded, bench.leak, bench.muted) = (&[108], 0.01, &[6, 7, 8]);
        clears_within(seconds, bench)
    };
    let slow = Vec::from_iter((0..16).filter(|&seed| !is_seen(seed, 35)));
    assert!(slow.len() <= 8, "{slow:?}");
    assert_eq!(Vec::from_iter(slow.into_iter().filter(|&seed| !is_seen(seed, 300))), [0_u8; 0]);
}

#[test]
fn a_host_that_has_moved_cannot_forge_its_inlet() {
    assert!((0..16).all(|seed| !clears_within(60, moved(seed))));
}

/// The host sees a knock if the gateway's flow takes the longer branch, and the knock's the shorter. With one flow, that
/// would fool a watcher in four.
#[test]
fn unequal_branches_let_it_fool_few_watchers() {
    let is_fooled = |&seed: &u8| {
        let mut bench = moved(seed);
        bench.other_way = Some(&LONGER_BESIDE);
        (bench.flooded, bench.muted) = (&[], &[8, 22, 23]);
        clears_within(14, bench)
    };
    let fooled = (0..128).filter(is_fooled).count();
    assert!((1..=128 / 9).contains(&fooled), "{fooled} of 128");
}
