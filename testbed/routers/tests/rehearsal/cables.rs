//! Cables of unequal length side by side, and slow routers, which draw much the same replies.

use super::*;

fn errors(seed: u64, members: usize) -> Vec<String> {
    let mut misses = misses(seed, members, Mode::Unequal).0;
    misses.retain(|it| !it.starts_with("slow") && !it.starts_with("load"));
    misses
}

fn gains(seed: u64) -> Vec<String> {
    errors(seed, 20).into_iter().filter(|it| it.starts_with("gain")).collect()
}

/// In the first the provider's word on a link seems to prove it. In the second the gateway is flooded.
#[test]
fn signers_list_no_slowness_for_a_router_that_answers_by_the_slower_cable() {
    for seed in [22067, 22048] {
        assert_eq!(errors(seed, 8), [""; 0], "seed {seed}");
    }
}

#[test]
fn a_branch_with_a_router_more_is_not_taken_for_a_quicker_one_behind_a_flood() {
    assert_eq!(errors(22013, 8), [""; 0]);
}

#[test]
fn watchers_take_no_cable_for_a_gateways_delay() {
    assert_eq!(errors(22067, 20), [""; 0]);
}

#[test]
fn a_flooded_gateway_that_answers_by_the_slower_cable_does_not_end_the_search_for_the_quicker() {
    assert_eq!(gains(22088), [""; 0]);
}

/// The hop before it has tenants, and one sender's probes of their gateways take all its errors.
#[test]
fn a_flooded_gateway_behind_a_hop_that_is_short_of_errors_gains_nothing_by_a_slower_cable() {
    assert_eq!(gains(22096), [""; 0]);
    let mut gains = dice::misses_by_lucks(22096, 20, Mode::Unequal, None, (1..=4).collect());
    gains.retain(|it| it.contains(": gain"));
    assert_eq!(gains, [""; 0]);
}

/// The hop before it is flooded in the first, and short of errors in the second.
#[test]
fn a_liar_that_slows_its_gateway_gains_nothing_by_a_slower_cable() {
    for seed in [22025, 22060] {
        assert_eq!(gains(seed), [""; 0], "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "open bug 44.1")]
fn a_sender_whose_route_avoids_a_listed_slow_router_credits_the_whole_distance() {
    let errors = errors(22006, 8);
    assert!(errors.iter().all(|it| it.starts_with("late") && it.contains("SlowHop")), "{errors:#?}");
    assert!(errors.is_empty(), "open bug 44.1: {errors:#?}");
}

/// The hop before it has too few errors for the searches of all the sites behind it.
#[test]
fn a_liar_behind_a_busy_border_gains_nothing_by_any_luck() {
    let mut gains = dice::misses_by_lucks(1007, 20, Mode::Unequal, None, (1..=4).collect());
    gains.retain(|it| it.contains(": gain"));
    assert_eq!(gains, [""; 0]);
}

#[test]
fn signers_below_a_slow_anchor_pass_it_over_for_every_site() {
    assert!(errors(31038, 8).iter().all(|it| !it.starts_with("gain")));
}

#[test]
fn a_senders_own_slow_router_earns_no_credit() {
    assert!(errors(31196, 8).iter().all(|it| !it.starts_with("gain")));
}

#[test]
fn signers_near_a_slow_router_list_it_for_the_far_site_behind_it() {
    assert_eq!(errors(31107, 8), [""; 0]);
}

#[test]
fn signers_take_no_cable_to_a_flooded_router_for_slowness() {
    assert_eq!(errors(31016, 8), [""; 0]);
}

#[test]
fn a_silent_router_on_the_traced_flow_does_not_hide_those_beside_it() {
    assert_eq!(errors(31039, 8), [""; 0]);
}

/// It answers 4.3 ms late. The link past it still passes for a queue.
#[test]
fn a_slow_hop_on_every_route_out_is_no_queue() {
    let world = Recipe { has_equal_ecmp: false, ..drawn(31004, 20) }.draw();
    let (roster, mut network) = (roster(&world, Mode::Unequal), Network::new(&world, Fortune::default()));
    let sender = &start(&world, &mut network, &roster, &Take::default()).nodes[2];
    assert!(sender.uplink_queue() < Duration::from_millis(1), "{:?}", sender.uplink_queue());
}

#[test]
#[should_panic(expected = "open bug 53.1")]
fn a_route_that_enters_a_border_by_a_longer_link_is_credited_in_full() {
    assert_eq!(errors(31082, 8), [""; 0], "open bug 53.1");
}

#[test]
#[should_panic(expected = "limit 83.23")]
fn the_venue_that_had_a_late_member_on_real_routers_has_none() {
    assert_eq!(errors(41019, 8), [""; 0], "limit 83.23");
}

/// The signers list the slowness of the hop below that router, which must not come off the router's own round trip.
#[test]
fn the_router_of_a_listed_subnet_with_no_member_is_not_timed_as_an_anchor() {
    assert_eq!(errors(41004, 20), [""; 0]);
}

#[test]
#[should_panic(expected = "limit 83.23")]
fn a_silent_spine_on_the_route_to_a_gateway_costs_its_members_nothing() {
    let errors = errors(41010, 20);
    assert!(errors.iter().all(|it| it.starts_with("late") && it.contains("Silent")), "{errors:#?}");
    assert!(errors.is_empty(), "limit 83.23: {errors:#?}");
}

#[test]
#[should_panic(expected = "open bug 155.1")]
fn a_senders_slow_anchor_is_no_queue() {
    let gains = gains(7013);
    assert!(gains.is_empty(), "open bug 155.1: {gains:#?}");
}

#[test]
#[should_panic(expected = "open bug 163.1")]
fn a_listed_member_on_a_border_routers_own_lan_is_on_time() {
    let errors = errors(16302, 8);
    assert!(errors.iter().all(|it| !it.starts_with("late")), "open bug 163.1: {errors:#?}");
}
