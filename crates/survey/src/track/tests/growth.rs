//! The sender's own uplink grows, which looks like a queue for ever. Every credit must then leave it out.

use super::*;

const GROWTH: Micros = Micros(20_000);

fn assert_stays_at(bench: &mut Bench, ms: u128) {
    let seed = bench.seed;
    bench.watch(60, |bench| assert!(bench.credit_ms() <= Some(ms), "seed {seed}: {:?}", bench.credit_ms()));
    assert!(bench.credit_ms() >= Some(ms - 1), "seed {seed}: {:?}", bench.credit_ms());
}

#[test]
fn no_anchor_keeps_the_growth_of_a_standby_gateways_uplink() {
    for (blind, jitter) in [GATEWAY, BROADCAST].into_iter().flat_map(|it| [(it, 0), (it, 1200)]) {
        for mut bench in benches(Some(blind)) {
            bench.assert_settles(20, 60);
            (bench.tracker.standings.is_trusted, bench.cut_after) = (true, Some(1));
            bench.run(1 + bench.seed / 2);
            (bench.cut_after, bench.growth) = (None, (GROWTH, Micros(jitter)));
            bench.run(6);
            assert_stays_at(&mut bench, 60);
        }
    }
}

#[test]
fn jitter_in_a_grown_uplink_hides_no_shorter_way() {
    for mut bench in benches(Some(GATEWAY)) {
        bench.assert_settles(20, 60);
        bench.growth = (GROWTH, Micros(1200));
        bench.run(30);
        bench.way.iter_mut().for_each(|hop| hop.1 = hop.1.min(52));
        bench.run(20);
        assert_stays_at(&mut bench, 52);
    }
}

#[test]
fn a_sender_knows_that_a_grown_uplink_delays_every_copy_until_it_restarts() {
    for mut bench in benches(Some(GATEWAY)) {
        bench.assert_settles(20, 60);
        assert!(!bench.tracker.uplink.delays_every_copy);
        bench.growth.0 = GROWTH;
        bench.run(20);
        assert!(bench.tracker.uplink.delays_every_copy, "seed {}", bench.seed);
        bench.restart();
        bench.assert_settles(20, 70);
        assert!(!bench.tracker.uplink.delays_every_copy);
    }
}

#[test]
fn a_check_that_meets_a_deeper_burst_takes_back_no_more_than_the_rise() {
    let mut bench = Bench::new(Some(GATEWAY), false, 0);
    bench.assert_settles(20, 60);
    bench.growth.0 = Micros(4000);
    let id = bench.tracker.timed_at(bench.tracker.peers[PEER.index()].subnet.unwrap()).unwrap();
    let reply = bench.answer(Query::echo(address(BEACON))).unwrap();
    (0..3).for_each(|_| bench.tracker.sample_anchor(bench.now, id, reply));
    let (subnet, ping) = (bench.tracker.peers[PEER.index()].subnet.unwrap(), GATEWAY.query(0));
    bench.tracker.handle_answer(
        bench.now,
        Errand(crate::track::Task::Gateway(subnet)),
        ping,
        bench.answer(ping),
    );
    assert_eq!(bench.credit_ms(), Some(62));
    bench.growth.0 = GROWTH;
    bench.run(2);
    assert_eq!(bench.credit_ms(), Some(60));
}

/// The credit ten seconds after each of three spells of bursts.
fn credits_after_bursts(blind: Option<Blind>, seed: u64, restarts: bool) -> [Option<u128>; 3] {
    let mut bench = Bench::new(blind, false, seed);
    bench.run(20);
    [(); 3].map(|()| {
        if restarts {
            bench.restart();
        }
        bench.bursts_until = bench.now + Duration::from_secs(6);
        bench.run(2);
        bench.tracker.standings.is_trusted = true;
        bench.run(14);
        bench.credit_ms()
    })
}

/// They can pass for an ECMP branch, which makes the peer early, or for a queue that stands, which makes it late.
#[test]
fn bursts_in_the_uplink_leave_no_mark_on_a_credit() {
    for blind in [Some(GATEWAY), Some(BROADCAST), None] {
        for (seed, restarts) in (0..100).flat_map(|seed| [(seed, true), (seed, false)]) {
            assert_eq!(
                credits_after_bursts(blind, seed, restarts),
                [Some(60); 3],
                "{blind:?}, {seed}, {restarts}"
            );
        }
    }
}

#[test]
fn a_credit_is_right_soon_after_bursts_that_have_passed_for_branches() {
    let credits = credits_after_bursts(Some(GATEWAY), 122, true).map(Option::unwrap);
    assert_eq!(credits, [60; 3]);
}

#[test]
fn no_peer_is_early_soon_after_bursts() {
    // The first leaves its anchor to be sounded, and the second gives it only the even turns.
    for (blind, seed) in [(GATEWAY, 1311), (BROADCAST, 979)] {
        assert_eq!(credits_after_bursts(Some(blind), seed, true), [Some(60); 3], "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "open bug 25.3")]
fn no_peer_is_early_while_bursts_last() {
    let mut bench = Bench::new(Some(GATEWAY), false, 1311);
    bench.run(20);
    bench.restart();
    bench.bursts_until = bench.now + Duration::from_secs(6);
    bench.watch(6, |bench| assert!(bench.credit_ms() <= Some(60), "open bug 25.3"));
}
