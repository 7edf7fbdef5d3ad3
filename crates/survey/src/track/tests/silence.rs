//! Silence must neither keep a credit that the way has left, nor take one that it has not.

use super::*;

const PROOFS: [Option<Blind>; 3] = [Some(BROADCAST), Some(GATEWAY), None];

#[test]
fn a_member_gains_nothing_by_hiding_or_misstating_its_depth() {
    for member_hops in [None, Some(1), Some(6), Some(9), Some(12), Some(45)] {
        for mut bench in benches(Some(BROADCAST)) {
            (bench.way, bench.member_hops) = (PEERING.into(), member_hops);
            bench.assert_starts_with(5);
        }
    }
}

#[test]
fn a_beacon_off_the_way_is_not_credited_behind_a_mute_router() {
    for (mute, ms) in [(vec![LAST], 5), (vec![20], 1), (vec![20, LAST], 1)] {
        for mut bench in benches(Some(BROADCAST)) {
            (bench.way, bench.mute) = (PEERING.into(), mute.clone());
            bench.assert_starts_with(ms);
        }
    }
}

fn shortened(blind: Option<Blind>, mute: Vec<u8>) -> impl Iterator<Item = Bench> {
    benches(blind).map(move |mut bench| {
        bench.mute = mute.clone();
        bench.assert_settles(20, 60);
        bench.way = PEERING.into();
        bench
    })
}

#[test]
fn a_way_that_loses_three_hops_is_followed() {
    for mute in [vec![], vec![LAST]] {
        shortened(Some(BROADCAST), mute).for_each(|mut bench| bench.assert_settles(20, 5));
    }
}

#[test]
fn a_queue_that_comes_and_goes_in_the_uplink_hides_no_shorter_way() {
    for mut bench in benches(Some(BROADCAST)) {
        bench.assert_settles(20, 60);
        bench.pulse = Micros(2000);
        bench.run(30);
        bench.way = PEERING.into();
        bench.run(40);
        assert!(bench.credit_ms().is_some_and(|ms| (4..=5).contains(&ms)), "{:?}", bench.credit_ms());
    }
}

#[test]
fn a_shortcut_past_a_beacon_is_seen_with_no_blind_address() {
    for mut bench in shortened(None, vec![LAST]) {
        bench.assert_settles(40, 1);
        bench.way = TRANSIT.into();
        bench.assert_settles(20, 60);
    }
}

#[test]
fn a_beacon_is_checked_before_a_node_starts_with_no_blind_address() {
    for mut bench in benches(None) {
        (bench.way, bench.mute) = (PEERING.into(), vec![LAST]);
        bench.assert_starts_as(Progress::Parted, 1);
    }
}

#[test]
fn a_way_that_parts_at_the_senders_own_router_leads_next_door_only_in_its_own_block() {
    use Progress::{Done, Parted, Tunnelled};
    for (is_own_block, member_us, progress) in
        [(false, 1900, Done), (false, 2200, Parted), (true, 1900, Done), (true, 2200, Tunnelled)]
    {
        for mut bench in benches(None) {
            if is_own_block {
                bench.move_sender_beside_member();
            }
            (bench.way, bench.member_hops, bench.member_rtt) = (vec![(1, 0)], Some(1), Micros(member_us));
            bench.routes = vec![(address(BEACON), vec![(1, 0), (BEACON, 1)])];
            bench.run(60);
            assert_eq!(bench.tracker.standings.one_way(PEER), Some(Duration::ZERO));
            assert!(bench.is(progress), "{member_us} us");
        }
    }
}

#[test]
fn a_saved_way_is_traced_again_before_a_node_starts() {
    for mut bench in PROOFS.into_iter().flat_map(|blind| shortened(blind, vec![LAST])) {
        bench.restart();
        match bench.finding.blind() {
            Some(_) => bench.assert_starts_with(5),
            None => bench.assert_starts_as(Progress::Parted, 1),
        }
    }
}

#[test]
fn a_gateway_that_answers_as_late_as_before_bears_out_no_saved_way() {
    for mut bench in benches(Some(GATEWAY)) {
        bench.member_hops = Some(9);
        bench.assert_settles(20, 60);
        // It has lost as much as the member now adds at its router.
        bench.way = PEERING.iter().map(|&hop| if hop.0 == LAST { (LAST, 60) } else { hop }).collect();
        bench.restart();
        bench.assert_starts_with(5);
    }
}

#[test]
#[should_panic(expected = "open bug 206.4")]
fn nor_does_it_in_a_venue_of_forty() {
    let mut bench = Bench::new(Some(GATEWAY), true, 0);
    bench.member_hops = Some(9);
    bench.assert_settles(20, 60);
    let absent = |id: u8| Member {
        id: NodeId(id.into()),
        name: id.to_string(),
        keys: vec![PublicKey([id; 32])],
        address: SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 10 + id), 7400),
        gateway: None,
    };
    let members = bench.roster.members().cloned().chain((2..40).map(absent)).collect();
    let notes = bench.roster.prefixes().to_vec();
    bench.roster = Arc::new(Roster::new("test".into(), [7; 32], Rules::default(), members, notes).unwrap());
    bench.way = PEERING.iter().map(|&hop| if hop.0 == LAST { (LAST, 60) } else { hop }).collect();
    bench.restart();
    let mut credits = Vec::new();
    bench.watch(60, |bench| credits.extend(bench.is(Progress::Done).then(|| bench.credit_ms()).flatten()));
    credits.dedup();
    assert_eq!(credits.last(), Some(&5));
    assert_eq!(credits, [5], "open bug 206.4");
}

#[test]
fn a_credit_comes_back_after_an_outage() {
    for (blind, refuses, restarts) in (0..12).map(|it| (PROOFS[it % 3], it / 3 % 2 == 1, it >= 6)) {
        for mut bench in benches(blind) {
            bench.assert_settles(20, 60);
            (bench.cut_after, bench.refuses) = (Some(5), refuses);
            bench.run(20 + 3 * bench.seed);
            bench.cut_after = None;
            if restarts {
                bench.restart();
            }
            bench.assert_settles(15, 60);
        }
    }
}

#[test]
fn a_cap_from_a_cut_does_not_wait_for_the_surveys_that_the_cut_began() {
    for mut bench in benches(None) {
        bench.assert_settles(20, 60);
        bench.cut_after = Some(5);
        bench.run(4);
        bench.tracker.comparisons.yields_to_surveys = true;
        bench.run(20 + 3 * bench.seed);
        bench.cut_after = None;
        bench.assert_settles(10, 60);
    }
}

#[test]
fn a_mute_router_where_the_trace_starts_costs_nothing() {
    for (mute, member_hops) in [(5, Some(6)), (4, Some(5)), (1, Some(1)), (BEACON, None)] {
        for mut bench in benches(Some(BROADCAST)) {
            (bench.mute, bench.member_hops) = (vec![mute], member_hops);
            bench.assert_starts_with(60);
        }
    }
}

const FLOODS: [&[u8]; 3] = [&[6, 7, BEACON], &[6, 7, BEACON, LAST], &[4, 5, 6, 7, BEACON, LAST]];

#[test]
fn routers_that_run_out_of_errors_take_no_credit_away_while_the_last_one_answers() {
    for (blind, mute) in FLOODS.map(|it| (GATEWAY, it)).into_iter().chain([(BROADCAST, FLOODS[0])]) {
        for mut bench in benches(Some(blind)) {
            bench.assert_settles(20, 60);
            bench.mute = mute.into();
            bench.assert_settles(0, 60);
            bench.mute.clear();
            bench.assert_settles(0, 60);
        }
    }
}

/// It draws the very replies that a shorter way to a mute last router would.
#[test]
fn a_way_that_shows_nothing_loses_its_credit_counts_as_late_and_comes_back() {
    let blind = FLOODS[1..].iter().map(|&it| (Some(BROADCAST), it));
    for (blind, mute) in blind.chain(FLOODS.map(|it| (None, it))) {
        for mut bench in benches(blind) {
            bench.assert_settles(20, 60);
            bench.mute = mute.into();
            bench.assert_settles(60, u128::from(!mute.contains(&4)));
            assert!(bench.is(Progress::Parted));
            bench.mute.clear();
            bench.assert_settles(20, 60);
            assert!(bench.is(Progress::Done));
        }
    }
}

#[test]
fn neither_a_filter_nor_a_mute_router_on_the_way_to_the_beacon_hides_a_shorter_way() {
    for (blind, is_filter) in PROOFS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        for mut bench in benches(blind) {
            bench.mute = vec![LAST];
            bench.assert_settles(20, 60);
            bench.way = [&TRANSIT[..5], &[(LAST, 5)]].concat();
            bench.deaf = vec![LAST];
            match is_filter {
                true => bench.filter_after = Some(5),
                false => bench.mute.push(6),
            }
            bench.assert_settles(60, 1);
        }
    }
}

#[test]
fn a_filter_alone_costs_no_credit() {
    for mut bench in PROOFS.into_iter().flat_map(benches) {
        (bench.mute, bench.filter_after) = (vec![LAST], Some(5));
        bench.assert_starts_with(60);
    }
}

fn peered(blind: Blind) -> impl Iterator<Item = Bench> {
    benches(Some(blind)).map(|mut bench| {
        bench.way = PEERING.into();
        bench.assert_settles(20, 5);
        bench
    })
}

#[test]
fn a_traced_anchor_that_runs_out_of_errors_is_pinged() {
    for mut bench in peered(GATEWAY) {
        bench.mute = vec![20];
        bench.watch(60, |bench| {
            let mut verdict = evencast_distance::Verdict::default();
            bench.tracker.explain(PEER, &mut verdict);
            assert_eq!((verdict.anchor, bench.credit_ms()), (Some(address(20)), Some(5)));
        });
    }
}

#[test]
fn silencing_a_traced_anchor_does_not_bring_back_a_farther_beacon() {
    for mut bench in peered(BROADCAST) {
        (bench.mute, bench.deaf) = (vec![5, 20, LAST], vec![20]);
        bench.watch(120, |bench| assert!(bench.credit_ms() <= Some(5)));
    }
}

/// A stall that passes for a change of route has every flow timed afresh.
#[test]
fn probes_of_a_members_flow_do_not_keep_a_shorter_way_from_being_traced() {
    for mut bench in benches(Some(BROADCAST)) {
        bench.assert_settles(20, 60);
        bench.tracker.standings.is_trusted = true;
        (bench.way, bench.tracker.peers[PEER.index()].flow) = (PEERING.into(), Default::default());
        bench.assert_settles(20, 5);
    }
}
