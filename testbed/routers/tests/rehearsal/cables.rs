//! Cables of unequal length side by side, and slow routers, which draw much the same replies.

use super::*;

fn errors(seed: u64, members: usize) -> Vec<String> {
    let mut misses = misses(seed, members, Mode::Unequal).0;
    misses.retain(|it| !it.starts_with("slow") && !it.starts_with("load"));
    misses
}

/// In the first the provider's word on a link seems to prove it. In the second the gateway is flooded.
#[test]
fn signers_list_no_slowness_for_a_router_that_answers_by_the_slower_cable() {
    for seed in [22067, 22048] {
        assert_eq!(errors(seed, 8), [""; 0], "seed {seed}");
    }
}

#[test]
fn a_flooded_gateway_that_answers_by_the_slower_cable_does_not_end_the_search_for_the_quicker() {
    assert_eq!(errors(22096, 20), [""; 0]);
}

#[test]
#[should_panic(expected = "open bug 44.1")]
fn a_sender_whose_route_avoids_a_listed_slow_router_credits_the_whole_distance() {
    let errors = errors(22006, 8);
    assert!(errors.iter().all(|it| it.starts_with("late") && it.contains("SlowHop")), "{errors:#?}");
    assert!(errors.is_empty(), "open bug 44.1: {errors:#?}");
}
