//! A member can slow its gateway and its own answers, so no credit may rest on those to correct it.

use super::*;

#[test]
fn a_slow_gateway_does_not_win_a_beacon_that_lies_off_the_way() {
    let way = [&PEERING[..5], &[(LAST, 60)]].concat();
    for mut bench in benches(Some(GATEWAY)) {
        (bench.way, bench.member_hops) = (way.clone(), Some(6));
        bench.watch(60, |bench| assert!(bench.credit_ms() <= Some(5), "seed {}", bench.seed));
        assert_eq!(bench.credit_ms(), Some(5));
    }
}

fn behind_a_slow_spine(orders: Vec<Hop>) -> impl Iterator<Item = Bench> {
    benches(Some(GATEWAY)).map(move |mut bench| {
        (bench.slow, bench.routes) = (vec![BEACON, LAST], vec![(MEMBER, orders.clone())]);
        bench
    })
}

#[test]
fn a_slow_spine_that_the_orders_do_not_pass_earns_nothing() {
    let beside = [&TRANSIT[..7], &[(30, 60), (LAST, 60)]].concat();
    behind_a_slow_spine(beside).for_each(|mut bench| bench.assert_settles(40, 60));
}

/// The long link that it may as well be is the panel's to judge.
#[test]
fn an_anchor_that_the_orders_pass_a_hop_later_is_no_slow_spine() {
    let longer = [&TRANSIT[..2], &[(30, 0)], &TRANSIT[2..]].concat();
    behind_a_slow_spine(longer).for_each(|mut bench| bench.assert_settles(40, 70));
}

#[test]
fn a_router_that_turns_slow_never_lifts_the_last_routers_cap() {
    for mut bench in benches(Some(GATEWAY)).chain(benches(Some(BROADCAST))) {
        bench.assert_settles(40, 60);
        bench.slow = vec![BEACON];
        bench.assert_settles(0, 60);
    }
}
