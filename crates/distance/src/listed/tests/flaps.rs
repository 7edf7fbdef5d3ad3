//! A route that flaps draws much the same samples as one with two branches.

use super::*;

#[test]
fn a_route_that_has_flapped_is_soon_credited_rightly_wherever_it_settles() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for mut bench in started_as(true, |it| it.gateway_answers = true) {
        for flaps in 1..=20 {
            for _ in 0..1 + flaps % 4 {
                bench.detour::<100_000>(rng.random_range(200..4000));
                bench.detour::<0>(rng.random_range(200..4000));
            }
            bench.detour::<60_000>(4000);
            assert_eq!(bench.run(40), [Some(90)]);
            bench.detour::<0>(20_000);
        }
    }
}
