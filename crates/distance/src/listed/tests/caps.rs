//! A cap stays until a new figure replaces it, and no longer.

use super::*;

/// The far member's node answers in 10 ms, though its anchor is 60 ms away and its gateway is silent.
fn hear_near_node(bench: &mut Bench) {
    bench.listed.handle_round_trip(bench.listed.now, NodeId(1), Duration::from_millis(10));
}

#[test]
fn a_new_roster_lifts_no_cap_by_a_node() {
    for mut bench in among_others() {
        hear_near_node(&mut bench);
        bench.renew_roster();
        assert_eq!(bench.run(5), [Some(5)]);
    }
}

#[test]
fn a_node_that_has_answered_before_its_site_is_timed_caps_the_first_credit() {
    for seed in 0..16 {
        let mut bench = Bench::new(Shape { has_anchors: seed % 2 == 0, has_others: true }, seed);
        hear_near_node(&mut bench);
        assert_eq!(bench.run(60), [None, Some(5)]);
    }
}

#[test]
fn an_anchor_that_turns_slow_never_lifts_the_gateways_cap() {
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        bench.added = |router| if router == 8 { 60_000 } else { 0 };
        assert_eq!(bench.run(30), [Some(60)]);
    }
}

#[test]
fn a_route_that_returns_to_its_anchor_is_not_held_to_the_gateways_old_flows() {
    for mut bench in started_as(true, |it| (it.gateway_answers, it.branching) = (true, &[31])) {
        bench.way = &PEERING;
        assert_eq!(bench.run(60).last(), Some(&Some(5)));
        bench.way = &TRANSIT;
        bench.run(40);
        assert_eq!(bench.run_fairly(20), [Some(60)]);
    }
}

/// The far site's anchor answers 200 ms late, and only its gateway shows that.
fn with_a_slow_anchor() -> impl Iterator<Item = Bench> {
    (0..8).map(|seed| {
        let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, seed);
        (bench.gateway_answers, bench.added) = (true, |router| if router == 8 { 200_000 } else { 0 });
        assert_eq!(bench.run(90).last(), Some(&Some(60)));
        bench
    })
}

#[test]
fn a_site_that_has_exposed_its_anchor_leaves_no_lasting_doubt_and_gains_nothing_by_slowing_its_gateway() {
    for mut bench in with_a_slow_anchor() {
        assert_eq!(bench.watch(30, Listed::readiness), [Readiness::Fair]);
        bench.added = |router| if [8, 108].contains(&router) { 200_000 } else { 0 };
        bench.renew_roster();
        assert_eq!(bench.run(300), [Some(60)]);
    }
}

#[test]
fn such_a_site_is_credited_a_longer_route_whether_or_not_its_anchor_has_been_mended() {
    for mut bench in with_a_slow_anchor() {
        bench.added =
            |router| 20_000 * u64::from([6, 7, 8, 108].contains(&router)) + 200_000 * u64::from(router == 8);
        assert_eq!(bench.run(120).last(), Some(&Some(70)));
        bench.detour::<20_000>(60_000);
        assert_eq!(bench.run(1), [Some(70)]);
    }
}
