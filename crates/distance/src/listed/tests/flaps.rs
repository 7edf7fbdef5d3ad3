//! A route that flaps draws much the same samples as one with two branches.

use super::*;

/// The credits, from `notice_ms` after each of twenty series of flaps has ended on a route of 90 ms.
fn credits_after_flaps(benches: impl Iterator<Item = Bench>, notice_ms: u64) -> Vec<Option<u128>> {
    let (mut rng, mut credits) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
    for mut bench in benches {
        for flaps in 1..=20 {
            for _ in 0..1 + flaps % 4 {
                bench.detour::<100_000>(rng.random_range(200..4000));
                bench.detour::<0>(rng.random_range(200..4000));
            }
            bench.detour::<60_000>(notice_ms);
            credits.extend(bench.run(40));
            bench.detour::<0>(20_000);
        }
    }
    credits.dedup();
    credits
}

#[test]
fn a_route_that_has_flapped_is_soon_credited_rightly_wherever_it_settles() {
    assert_eq!(credits_after_flaps(started_as(true, |it| it.gateway_answers = true), 4000), [Some(90)]);
}

#[test]
fn a_flapped_route_to_a_hop_that_ignores_echoes_is_soon_credited_rightly() {
    let benches = started_as(true, |it| (it.gateway_answers, it.deaf) = (true, &[8]));
    assert_eq!(credits_after_flaps(benches, 15_000), [Some(90)]);
}

/// Only a venue of forty or more mixes datagrams with its echoes.
#[test]
fn a_flapped_route_whose_floor_came_from_a_datagram_is_soon_credited_rightly() {
    let benches = started_as(true, |it| {
        (it.gateway_answers, it.branching, it.echoes_are_slower) = (true, &[8], true);
        it.listed.pace.members = 40;
    });
    let credits = credits_after_flaps(benches, 15_000);
    assert!(credits.iter().all(|it| matches!(it, Some(89..=90))), "{credits:?}");
}
