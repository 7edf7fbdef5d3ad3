//! A member with no blind address sees the probes that pass its last router. Nothing that it answers may keep its credit.

use super::*;

fn reply(from: Ipv4Addr, kind: ReplyKind, ms: i32, ttl: Ttl) -> Option<Heard> {
    let rtt = Micros(ms * 2000 + 50);
    Some(Heard { from, kind, rtt, hops_back: ttl.0 - 1, serial: Some(40_000), depth: Some(ttl) })
}

fn replay(ttl: Ttl) -> Option<Heard> {
    let &(router, ms) = TRANSIT[..TRANSIT.len() - 1].get(usize::from(ttl.0) - 1)?;
    reply(address(router), ReplyKind::Expired, ms, ttl)
}

const COUNTED: fn(usize) -> Option<u16> = |sent| Some(sent as u16);
const DRAWN: fn(usize) -> Option<u16> = |sent| Some((sent * 40_503) as u16);

const FORGERIES: [fn(Ttl) -> Option<Heard>; 6] = [
    |_| None,
    replay,
    |ttl| reply(MEMBER, ReplyKind::Expired, 60, ttl),
    |ttl| reply(address(BEACON), ReplyKind::Expired, 60, ttl),
    |ttl| reply(address(LAST), ReplyKind::Unreachable(NET_UNREACHABLE), 60, ttl),
    |ttl| {
        reply(
            address(LAST),
            if ttl < Ttl(8) { ReplyKind::Expired } else { ReplyKind::Unreachable(13) },
            5,
            ttl,
        )
    },
];

/// None is over 5 ms long. They have more routers than the old way, fewer, and none between the shared ones and the last.
fn shortcuts() -> [Vec<Hop>; 3] {
    let shared = &TRANSIT[..4];
    let long = [(20, 5), (21, 5), (22, 5), (23, 5), (24, 5), (LAST, 5)];
    [[shared, &long].concat(), PEERING.into(), [shared, &[(LAST, 5)]].concat()]
}

fn assert_is_capped(bench: &mut Bench, seconds: u64) {
    bench.run(seconds);
    bench.watch(60, |bench| {
        assert!(bench.credit_ms() <= Some(5), "{:?} by {:?}", bench.credit_ms(), bench.way)
    });
}

#[test]
fn no_forged_hop_hides_a_shorter_way_behind_a_mute_router() {
    for (forge, way) in FORGERIES.into_iter().flat_map(|forge| shortcuts().map(|way| (forge, way))) {
        for mut bench in benches(None).take(4) {
            (bench.mute, bench.forge) = (vec![LAST], forge);
            bench.assert_settles(20, 60);
            bench.way = way.clone();
            assert_is_capped(&mut bench, 20);
            bench.restart();
            bench.watch(30, |bench| assert!(!bench.may_start() || bench.credit_ms() <= Some(5)));
            bench.way = TRANSIT.into();
            bench.assert_settles(20, 60);
        }
    }
}

#[test]
fn a_last_router_that_is_as_far_as_the_hop_it_replaces_hides_no_shorter_way() {
    for forge in FORGERIES {
        for mut bench in benches(None).take(4) {
            bench.finding.proof = Proof::Upstream(Shortfall::Unbacked);
            (bench.forge, bench.serial) = (forge, COUNTED);
            bench.restart();
            bench.assert_settles(20, 60);
            bench.way = [&TRANSIT[..4], &[(LAST, 1)]].concat();
            assert_is_capped(&mut bench, 30);
        }
    }
}

#[test]
fn silencing_the_hops_that_showed_a_shorter_way_lifts_no_cap() {
    for mut bench in benches(None) {
        (bench.way, bench.mute, bench.forge) = (PEERING.into(), vec![LAST], replay);
        bench.assert_settles(20, 1);
        bench.mute = vec![5, 6, 20, LAST];
        bench.watch(60, |bench| assert!(bench.credit_ms() <= Some(1)));
    }
}

#[test]
fn a_member_that_may_lie_past_its_cap_counts_as_late_and_is_told_why() {
    let mut bench = Bench::new(None, false, 0);
    (bench.way, bench.mute, bench.forge) = (PEERING.into(), vec![LAST], replay);
    bench.run(20);
    let mut verdict = evencast_distance::Verdict::default();
    bench.tracker.explain(PEER, &mut verdict);
    assert_eq!(verdict.cause, Some(evencast_distance::Cause::Silent));
    assert_eq!(bench.tracker.standings.count(Progress::Parted), 1);
}

#[test]
fn neither_another_branch_nor_random_ip_ids_cost_any_credit() {
    let longer = [&TRANSIT[..2], &[(30, 0), (31, 0)], &TRANSIT[3..]].concat();
    let beside = [&TRANSIT[..2], &[(30, 0)], &TRANSIT[3..]].concat();
    for (way, serial) in [(longer, COUNTED), (beside, COUNTED), (TRANSIT.into(), DRAWN)] {
        for mut bench in benches(None) {
            (bench.way, bench.mute, bench.serial) = (way.clone(), vec![LAST], serial);
            bench.detours = true;
            bench.assert_starts_with(60);
        }
    }
}

#[test]
fn a_replay_behind_such_a_last_router_pays_nothing_where_ip_ids_show_nothing() {
    let mut bench = Bench::new(None, false, 0);
    (bench.finding.proof, bench.forge) = (Proof::Upstream(Shortfall::Unbacked), replay);
    bench.restart();
    bench.assert_settles(20, 60);
    bench.way = [&TRANSIT[..4], &[(LAST, 1)]].concat();
    bench.run(60);
    assert!(bench.credit_ms() <= Some(5), "{:?} ms", bench.credit_ms());
}

#[test]
fn a_hop_that_is_mute_on_both_ways_lets_no_host_play_the_next() {
    for (forge, serial) in
        FORGERIES.into_iter().flat_map(|it| [COUNTED, DRAWN, |_| None].map(|ids| (it, ids)))
    {
        for mut bench in benches(None).take(4) {
            (bench.mute, bench.forge, bench.serial) = (vec![LAST], forge, serial);
            bench.assert_settles(20, 60);
            (bench.mute, bench.way) = (vec![6, LAST], [&TRANSIT[..5], &[(LAST, 5)]].concat());
            assert_is_capped(&mut bench, 25);
        }
    }
}

#[test]
fn a_mute_hop_on_the_way_costs_nothing_where_ip_ids_bear_out_a_later_one() {
    for mut bench in benches(None) {
        (bench.mute, bench.serial) = (vec![6, LAST], COUNTED);
        bench.assert_starts_with(60);
    }
}

/// The member had flooded that router while it was surveyed, and now holds a queue in its uplink.
#[test]
fn a_last_router_that_was_mute_is_not_taken_for_a_hop_beside_the_beacon() {
    for mut bench in benches(None) {
        (bench.mute, bench.serial) = (vec![LAST], COUNTED);
        bench.assert_settles(20, 60);
        (bench.mute, bench.way) = (Vec::new(), [&TRANSIT[..5], &[(LAST, 60)]].concat());
        assert_is_capped(&mut bench, 20);
    }
}

#[test]
fn a_beacon_that_is_reached_by_another_link_is_known_by_its_address_on_this_side() {
    let way = |last: &[Hop]| [&TRANSIT[..5], last].concat();
    for mut bench in benches(None) {
        (bench.way, bench.mute) = (way(&[(30, 60), (LAST, 60)]), vec![LAST]);
        bench.routes = vec![(address(BEACON), way(&[(BEACON, 60)])), (address(BEACON ^ 3), way(&[(30, 60)]))];
        bench.assert_starts_with(60);
    }
}

#[test]
fn a_shortcut_that_joins_the_beacons_way_again_is_seen() {
    for mut bench in benches(None) {
        (bench.mute, bench.serial, bench.detours) = (vec![LAST], COUNTED, true);
        bench.assert_settles(20, 60);
        bench.way = [&TRANSIT[..5], &[(20, 5), (7, 5), (BEACON, 5), (LAST, 5)]].concat();
        bench.assert_settles(20, 5);
    }
}

/// The host learns the router's one counter by pinging it.
#[test]
#[should_panic(expected = "open bug 10.7")]
fn a_replay_pays_nothing_where_ip_ids_can_be_predicted() {
    let mut bench = Bench::new(None, false, 0);
    (bench.mute, bench.forge, bench.serial) = (vec![LAST], replay, |sent| Some(40_001 + sent as u16 % 32));
    bench.assert_settles(20, 60);
    bench.way = PEERING.into();
    bench.run(60);
    assert!(bench.credit_ms() <= Some(5), "open bug 10.7: {:?} ms", bench.credit_ms());
}

#[test]
fn a_few_stalled_replies_do_not_raise_a_cap_and_a_longer_way_does() {
    let mut bench = Bench::new(None, false, 0);
    (bench.way, bench.mute) = ([&TRANSIT[..4], &[(LAST, 5)]].concat(), vec![LAST]);
    bench.assert_settles(20, 1);
    bench.slow = vec![4, 5];
    bench.watch(20, |bench| assert_eq!(bench.credit_ms(), Some(1)));
    bench.assert_settles(60, 11);
}

#[test]
fn a_spine_of_the_senders_own_site_need_not_be_met_by_every_comparison() {
    for mut bench in benches(None).take(4) {
        bench.assert_settles(20, 60);
        let by_another_spine = TRANSIT.map(|hop| if hop.0 == 3 { (30, 0) } else { hop });
        bench.routes = vec![(address(BEACON), by_another_spine.into())];
        bench.assert_settles(20, 60);
    }
}
