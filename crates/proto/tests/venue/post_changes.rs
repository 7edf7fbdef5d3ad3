//! What an owner knows of its posts' legs neither outlives its evidence nor is lost with a restart.

use evencast_distance::Cause;
use evencast_proto::fairness::{Claim, Reason};
use evencast_proto::post::Fitness;

use crate::net::{id, ms};
use crate::posts::{BOTH, FAIR_US, assert_fair, fleet};
use crate::posts_net::*;

#[test]
fn an_owner_that_is_seconds_behind_a_flood_in_its_posts_name_still_hears_its_posts() {
    let mut line = fleet(&BOTH);
    let are_fit =
        |line: &Line| line.nodes[OWNER].fleet().posts.iter().all(|post| post.standing == Fitness::Fit);
    line.is_owner_flooded = true;
    for _ in 0..80 {
        line.run(ms(100));
        assert!(are_fit(&line));
    }
    line.start_post(FAR_POST);
    line.run(ms(3000));
    assert!(are_fit(&line));
}

#[test]
fn a_post_that_hears_no_answers_gives_up_its_credits_until_it_does() {
    let mut line = fleet(&[MIDDLE_POST]);
    line.change(|it| _ = it.deaf.insert(MIDDLE_POST));
    line.run(ms(500));
    let legs = FAR_PEERS.into_iter().flat_map(|peer| [(MIDDLE_POST, peer), (peer, MIDDLE_POST)]);
    line.change(|it| it.routes.extend(legs.map(|leg| (leg, ms(30)))));
    let (early_us, _) = line.try_out(OWNER);
    assert!(early_us <= FAIR_US, "{early_us} us early");
    assert_eq!(line.nodes[OWNER].claim(), Claim::Degraded);

    line.change(|it| it.deaf.clear());
    line.run(ms(2000));
    assert_fair(line.try_out(OWNER));
    assert_eq!(line.nodes[OWNER].claim(), Claim::Fair);
}

#[test]
fn an_owner_that_replaces_a_post_in_one_step_is_not_fair_until_the_new_one_serves() {
    let mut line = fleet(&BOTH);
    line.set_fleet(OWNER, plan(&[MIDDLE_POST, SPARE_POST]));
    line.run(ms(30));
    for _ in 0..800 {
        let server = line.nodes[OWNER].post_for(id(FAR_PEERS[0])).and_then(|it| it.0.parse().ok());
        assert!(server == Some(SPARE_POST) || line.nodes[OWNER].claim() == Claim::Degraded);
        line.run(ms(10));
    }
    assert_eq!(line.nodes[OWNER].claim(), Claim::Fair);
}

#[test]
fn a_post_takes_its_neighbour_back_after_a_detour() {
    let (mut line, peer) = (fleet(&[NEAR_POST, MIDDLE_POST, FAR_POST]), FAR_PEERS[0]);
    let server = |line: &Line| line.nodes[OWNER].post_for(id(peer)).unwrap().0.parse::<usize>().unwrap();
    line.change(|it| it.routes.extend([((FAR_POST, peer), ms(120)), ((peer, FAR_POST), ms(120))]));
    line.run(ms(12_000));
    assert_eq!(server(&line), MIDDLE_POST);
    line.change(|it| it.routes.clear());
    line.run(ms(2000));
    assert_eq!(server(&line), FAR_POST);
    assert_fair(line.try_out(OWNER));
}

#[test]
fn an_owner_that_restarts_while_a_post_is_down_makes_only_that_posts_peers_late() {
    let mut line = fleet(&[FAR_POST]);
    line.posts.remove(&FAR_POST);
    assert_that_restarts_make_only_the_far_peers_late(line);
}

#[test]
fn so_does_one_that_restarts_while_a_post_hears_no_answers() {
    let mut line = fleet(&[FAR_POST]);
    line.change(|it| _ = it.deaf.insert(FAR_POST));
    line.run(ms(2000));
    assert_that_restarts_make_only_the_far_peers_late(line);
}

#[test]
fn a_new_way_of_timing_peers_while_a_post_is_deaf_makes_no_others_late() {
    let mut line = fleet(&[FAR_POST]);
    line.change(|it| _ = it.deaf.insert(FAR_POST));
    line.run(ms(3000));
    line.change(|it| it.lead.push(1));
    line.run(ms(2000));
    let orders = line.trade(OWNER, ms(20));
    let [beside, middle] = [1, 2].map(|peer| line.soonest_read(&[peer], &orders));
    assert!(middle <= beside, "{beside:?} {middle:?}");
}

fn assert_that_restarts_make_only_the_far_peers_late(mut line: Line) {
    for _ in 0..2 {
        let saved = line.nodes[OWNER].save_fleet().unwrap();
        line.start_node(OWNER);
        line.set_fleet(OWNER, plan(&[FAR_POST]));
        line.nodes[OWNER].recall_fleet(&saved);
        line.run(ms(8000));
        let orders = line.trade(OWNER, ms(20));
        let [beside, middle, far] = [1, 2, FAR_PEERS[0]].map(|peer| line.soonest_read(&[peer], &orders));
        assert!(middle <= beside && far > beside + ms(10), "{beside:?} {middle:?} {far:?}");
        let causes = [2, FAR_PEERS[0]].map(|peer| line.nodes[OWNER].verdict(id(peer)).cause);
        assert_eq!(causes, [None, Some(Cause::NoPost)]);
    }
}

#[test]
#[should_panic(expected = "open bug 95.1")]
fn so_does_one_that_starts_on_a_new_disk_while_a_post_is_down() {
    let mut line = fleet(&[FAR_POST]);
    line.posts.remove(&FAR_POST);
    line.start_node(OWNER);
    line.set_fleet(OWNER, plan(&[FAR_POST]));
    line.run(ms(8000));
    assert_eq!(line.nodes[OWNER].claim(), Claim::Degraded);
    let orders = line.trade(OWNER, ms(20));
    let [beside, middle] = [1, 2].map(|peer| line.soonest_read(&[peer], &orders));
    assert!(middle <= beside, "open bug 95.1: {beside:?} {middle:?}");
}

fn fleet_whose_hauls_have_traded_places() -> Line {
    let mut line = fleet(&BOTH);
    // They were 80 ms there and 120 back.
    line.change(|it| it.routes.extend([((OWNER, FAR_POST), ms(60)), ((FAR_POST, OWNER), ms(140))]));
    line.change(|it| it.routes.extend([((OWNER, MIDDLE_POST), ms(12)), ((MIDDLE_POST, OWNER), ms(68))]));
    line
}

#[test]
#[should_panic(expected = "open bug 95.2")]
fn routes_that_trade_places_make_nobody_early_before_the_sources_have_looked_again() {
    let mut line = fleet_whose_hauls_have_traded_places();
    line.run(ms(3000));
    assert_eq!(line.nodes[OWNER].claim(), Claim::Degraded);
    let (early_us, _) = line.try_out(OWNER);
    assert!(early_us <= FAIR_US, "open bug 95.2: {early_us} us early");
}

#[test]
fn routes_that_trade_places_pass_for_a_clock_only_until_both_sources_have_looked_again() {
    let mut line = fleet_whose_hauls_have_traded_places();
    for checks in 1..=6 {
        line.run(ms(1000));
        line.nodes[OWNER].set_clock_checks(checks);
        line.posts.values_mut().for_each(|post| post.set_clock_checks(checks));
    }
    assert_fair(line.try_out(OWNER));
    assert_eq!(line.nodes[OWNER].claim(), Claim::Fair);
}

#[test]
fn peers_that_are_late_count_though_posts_serve_them() {
    for (last_link, reason) in [(ms(2), None), (ms(20), Some(Reason::ManyLate))] {
        let mut line = Line::new(plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]), true);
        line.last_link = last_link;
        line.change(|it| it.has_last_links = true);
        assert_eq!(line.started().nodes[OWNER].reasons().next(), reason);
    }
}

/// How early a member reads that seems 10 ms farther than it is, where every member has a post beside it.
fn liars_gain_us(lies_from_the_start: bool) -> i64 {
    let lie = |line: &mut Line| line.change(|it| _ = it.lies.insert(3, ms(10)));
    let mut line = Line::new(plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]), true);
    if lies_from_the_start {
        lie(&mut line);
    }
    let mut line = line.started();
    lie(&mut line);
    line.run(ms(10_000));
    line.try_out(OWNER).0
}

#[test]
fn a_liar_does_not_lift_the_cap_of_a_dense_fleet() {
    assert!(liars_gain_us(false) <= 2500);
}

#[test]
#[should_panic(expected = "open bug 45.1")]
fn nor_does_it_keep_a_fleet_from_becoming_dense() {
    let gain_us = liars_gain_us(true);
    assert!(gain_us <= 2500, "open bug 45.1: {gain_us} us early");
}
