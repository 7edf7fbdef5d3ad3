//! The checks of the uplink take longer or are lost, and not for a plain queue.

use super::*;

/// How long before the instant each peer's copy leaves, in milliseconds.
fn leads_ms(listed: &Listed) -> [u128; 2] {
    [1, 2]
        .map(NodeId)
        .map(|peer| (listed.one_way(peer).unwrap_or_default() + listed.margin(peer)).as_millis())
}

fn with_a_sibling(seed: u8) -> Bench {
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed);
    bench.move_behind_own_anchor();
    bench.gateway_answers = true;
    bench.run(30);
    assert_eq!(leads_ms(&bench.listed), [0, 12]);
    bench
}

/// The link into the sender's anchor is 20 ms longer each way. Copies to its sibling turn off before it.
fn grow_below_anchor(router: u8) -> u64 {
    if [0, 1, 2, 102].contains(&router) { 0 } else { 40_000 }
}

#[test]
fn a_link_that_grows_below_the_own_anchor_is_credited_to_the_peers_beyond_it() {
    for mut bench in (0..16).map(with_a_sibling) {
        bench.added = grow_below_anchor;
        bench.run(15);
        assert_eq!(bench.watch(120, |it| (leads_ms(it), it.readiness())), [([0, 32], Readiness::Fair)]);
    }
}

#[test]
fn a_sibling_is_set_back_while_no_router_shows_where_the_delay_lies() {
    for mut bench in (0..16).map(with_a_sibling) {
        (bench.added, bench.flooded) = (grow_below_anchor, &[2]);
        bench.run(5);
        assert_eq!(bench.watch(120, leads_ms), [[0, 52]]);
        assert_eq!(bench.listed.verdict(NodeId(1)).cause, Some(Cause::Uplink));
    }
}

#[test]
fn a_sibling_is_not_set_back_by_a_queue_that_its_own_copies_meet() {
    for mut bench in (0..16).map(with_a_sibling) {
        bench.added = |router| if router > 1 { 40_000 } else { 0 };
        bench.run(5);
        assert_eq!(bench.watch(120, leads_ms), [[0, 12]]);
    }
}

#[test]
fn a_detour_to_the_own_anchor_moves_no_credit_against_another() {
    for flooded in [&[][..], &[2]] {
        for mut bench in started_as(true, |it| it.gateway_answers = true).step_by(2) {
            (bench.added, bench.flooded) = (|router| if router == 3 { 40_000 } else { 0 }, flooded);
            bench.run(15);
            assert_eq!(bench.watch(120, gap_ms), [Some(48)], "{flooded:?}");
        }
    }
}

#[test]
fn a_publisher_with_a_neighbour_is_not_fair_while_its_uplink_carries_nothing_or_keeps_doing_so() {
    for mut bench in (0..16).map(|seed| beside_mute(&[], seed % 2 == 0, seed)) {
        let after_outages = [(); 4].map(|()| {
            bench.publish();
            bench.run(1);
            bench.cut = &[2];
            assert_eq!(bench.watch(1, Listed::trouble).last(), Some(&Some(uplink::DROPS)));
            bench.cut = &[];
            bench.run(9);
            bench.listed.readiness()
        });
        assert!(matches!(after_outages, [Readiness::Fair, .., Readiness::Degraded]), "{after_outages:?}");
    }
}

#[test]
fn a_trace_that_ends_at_the_own_router_does_not_make_a_queue_pass_for_a_detour() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: false, has_others: true }, seed);
        (bench.way, bench.flooded, bench.gateway_answers) = (&[(1, 0), (40, 1)], &[40], true);
        bench.added = |router| if router > 1 { 20_000 } else { 0 };
        bench.run(30);
        for flooded in [&[40][..], &[]] {
            bench.flooded = flooded;
            let credits = bench.watch(60, |it| it.one_way(NodeId(2)).map(|it| it.as_millis()));
            assert_eq!(credits, [Some(12)], "seed {seed}, {flooded:?}");
        }
    }
}
