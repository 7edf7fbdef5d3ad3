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
