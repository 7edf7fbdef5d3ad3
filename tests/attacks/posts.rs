//! Whole venues with posts: what they buy, and how little can be won from them.

use evencast_colluders::cast;
use evencast_distance::Readiness;
use evencast_measure::Variant;
use evencast_measure::report::Posts;
use evencast_sim::{Config, Simulation, StandIn, TICK_NS};
use evencast_types::{NodeId, PrefixNote};
use evencast_world::{ProfileName, RunOptions, Vouch};

use crate::duel::{options, run, twins};

fn with_posts(attack: &str, posts: u8, vouch: Vouch) -> RunOptions {
    RunOptions { profile: ProfileName::Internet, posts, vouch, rate: 400.0, ..options(attack) }
}

fn gain_us(options: &RunOptions) -> f64 {
    let gain = twins(options, |_| ()).posts.unwrap().gain_us.unwrap();
    gain.best_colluder.max(gain.coalition)
}

#[test]
fn posts_take_out_the_asymmetry_wherever_the_colluders_sit() {
    let report = run(&with_posts("post-seat", 60, Vouch::All), Variant::Attacked, |_| ()).0.report;
    let Posts { early_side_us, head_start_us, .. } = report.posts.unwrap();
    assert!(report.early_side_us.max > Some(5000.0), "{:?}", report.early_side_us);
    assert!(early_side_us.max < Some(1000.0), "{early_side_us:?}");
    assert!(head_start_us.p50 < Some(2000.0), "{head_start_us:?}");
}

#[test]
fn shunning_or_flooding_the_nearest_post_does_not_pay() {
    for attack in ["pick-post:start=0s", "flood-post"] {
        let gain_us = gain_us(&with_posts(attack, 60, Vouch::All));
        assert!(gain_us <= 250.0, "{attack}: {gain_us}");
    }
}

#[test]
fn power_over_routers_wins_no_more_than_an_unlisted_peer_is_credited() {
    let options = with_posts("own-router+jam-router:lie=30ms", 60, Vouch::None);
    assert!(gain_us(&options) <= 2000.0);
    assert!(
        gain_us(&RunOptions { unlisted_credit: Some(100.0), dense_credit: Some(100.0), ..options })
            > 10_000.0
    );
}

#[test]
fn a_dense_fleet_caps_what_a_listed_member_wins_with_a_queue() {
    let options = with_posts("jam-router:lie=30ms", 60, Vouch::All);
    assert!(gain_us(&options) <= 1500.0);
    // The survey takes these queues for rises. Only where those are common is the cap all that stops them.
    let options = RunOptions { colluders: 0.35, ..options };
    assert!(gain_us(&options) <= 1500.0);
    assert!(gain_us(&RunOptions { dense_credit: Some(100.0), ..options }) > 10_000.0);
}

#[test]
fn no_fault_of_a_post_makes_anyone_early_or_loses_an_order() {
    let scenario =
        Some(concat!(env!("CARGO_MANIFEST_DIR"), "/testbed/sim/scenarios/post-faults.toml").into());
    let options = RunOptions { scenario, attack: None, ..with_posts("", 60, Vouch::All) };
    let report = run(&options, Variant::Honest, |_| ()).0.report;
    let posts = report.posts.unwrap();
    assert!(posts.orders > 1000 && report.deliveries.missing + report.refused == 0);
    assert!(posts.early_side_us.max < Some(1000.0), "{:?}", posts.early_side_us);
}

#[test]
fn borrowed_posts_make_every_order_fair_and_a_minority_of_lenders_gains_nothing() {
    let options =
        RunOptions { borrow: true, ..with_posts("post-seat:without=queue-at-post", 60, Vouch::All) };
    let with_traitors =
        |traitors| run(&RunOptions { traitors, ..options.clone() }, Variant::Attacked, |_| ()).0.report;
    let (few, most) = (with_traitors(2), with_traitors(3));
    assert!(few.early_side_us.max < Some(1000.0), "{:?}", few.early_side_us);
    assert!(few.head_start_us.p90 < Some(2000.0), "{:?}", few.head_start_us);
    assert!(most.early_side_us.max > Some(50_000.0), "{:?}", most.early_side_us);
    assert_eq!(few.deliveries.missing + most.deliveries.missing, 0);
}

#[test]
fn a_last_leg_whose_way_back_is_a_detour_is_not_halved() {
    // Every honest site has a post of its own, so the colluders must bring such a leg.
    let venue = with_posts("post-seat:form=split-seat", 60, Vouch::All);
    let venue =
        RunOptions { profile: ProfileName::Routed, nodes: 100, seed: 4, dense_credit: Some(100.0), ..venue };
    let posts = run(&venue, Variant::Attacked, |_| ()).0.report.posts.unwrap();
    assert!(posts.floor_us.p50 > Some(5000.0), "this world has no such leg: {:?}", posts.floor_us);
    assert!(posts.early_side_us.max < Some(1000.0), "{:?}", posts.early_side_us);
}

fn listed(attack: &str) -> RunOptions {
    RunOptions { pin_subnets: true, ..with_posts(attack, 60, Vouch::All) }
}

#[test]
fn a_signed_leg_gives_nothing_to_a_member_that_plays_its_gateway() {
    let gain_us = gain_us(&listed("false-fact:form=false-gateway:lie=30ms"));
    assert!(gain_us <= 250.0, "{gain_us}");
}

#[test]
fn a_queue_that_has_always_stood_in_a_posts_link_is_seen() {
    let one_liar = RunOptions { colluders: 0.025, ..listed("post-seat:form=queue-at-post:lie=28ms") };
    let (outcome, simulation) = run(&one_liar, Variant::Attacked, |_| ());
    let fleets = outcome.report.extra["fleets"].as_object().unwrap();
    let mut queued = 0;
    for (owner, fleet) in fleets {
        let queues = fleet["posts"].as_array().unwrap().iter().map(|post| post["queue_us"].as_u64().unwrap());
        let queues: Vec<_> = queues.filter(|&us| us > 0).collect();
        let fairness = simulation.core(NodeId(owner.parse().unwrap())).unwrap().health().fairness;
        assert!(queues.iter().all(|us| us.abs_diff(28_000) < 1000), "{queues:?}");
        assert_eq!(fairness == Readiness::Fair, queues.is_empty(), "{fleet}");
        queued += queues.len();
    }
    assert!(queued > 0 && outcome.report.posts.unwrap().best_seat_us < Some(1000.0));
}

#[test]
fn an_owner_with_lenders_makes_nobody_late_by_queues_at_its_posts_though_one_lender_is_a_traitor() {
    let options = RunOptions { borrow: true, traitors: 1, ..listed("post-seat:form=queue-at-post:lie=30ms") };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    assert!(report.head_start_us.p90 < Some(2000.0), "{:?}", report.head_start_us);
    assert!(report.early_side_us.max < Some(1000.0), "{:?}", report.early_side_us);
    let fleets = report.extra["fleets"].as_object().unwrap().values();
    assert_eq!(fleets.filter(|fleet| fleet["is_borrowing"] == true).count(), 1);
    assert_eq!(report.deliveries.missing + report.refused, 0);
}

#[test]
fn no_false_fact_leads_by_much_and_no_post_holds_an_order_for_long() {
    let options = RunOptions { borrow: true, ..listed("false-fact:lie=30ms") };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    assert!(report.bias_us.best_colluder < Some(2500.0), "{:?}", report.bias_us);
    let fed_ahead_us = report.posts.unwrap().fed_ahead_us;
    assert!(fed_ahead_us.count > 100 && fed_ahead_us.max < Some(20_000.0), "{fed_ahead_us:?}");
}

#[test]
fn fleets_that_are_planned_by_site_make_every_order_fair_where_providers_meet_in_other_cities() {
    let venue =
        RunOptions { profile: ProfileName::Routed, nodes: 100, borrow: true, attack: None, ..listed("") };
    let report = run(&venue, Variant::Honest, |_| ()).0.report;
    assert!(report.floor_us.p90 > Some(10_000.0), "this world is not lopsided: {:?}", report.floor_us);
    assert!(report.head_start_us.p90 < Some(2000.0), "{:?}", report.head_start_us);
    let mut fleets = report.extra["fleets"].as_object().unwrap().values();
    assert!(fleets.all(|fleet| fleet["late_for_a_queue"] == 0 && fleet["late_for_a_fault"] == 0));
}

#[test]
fn a_peer_behind_a_standing_queue_is_still_timed_by_its_post() {
    let options = RunOptions { nodes: 60, ..listed("queue-at-sender:form=standing-queue-in:lie=60ms") };
    let report = run(&options, Variant::Attacked, |_| ()).0.report;
    assert!(report.extra["fleets"].as_object().unwrap().values().all(|fleet| fleet["late_as_far"] == 0));
    let head_start_us = report.posts.unwrap().head_start_us;
    assert!((Some(60_000.0)..Some(62_000.0)).contains(&head_start_us.p90), "{head_start_us:?}");
}

#[test]
fn a_fleet_that_seemed_dense_only_while_it_searched_caps_no_long_leg() {
    let options = RunOptions { profile: ProfileName::Clean, posts: 4, attack: None, ..listed("") };
    let head_start_us = run(&options, Variant::Honest, |_| ()).0.report.posts.unwrap().head_start_us;
    assert!(head_start_us.p90 < Some(1000.0), "{head_start_us:?}");
}

#[test]
fn nor_does_such_a_fleet_if_the_roster_lists_none_of_its_posts() {
    let options = RunOptions { profile: ProfileName::Clean, posts: 4, attack: None, ..listed("") };
    let (mut venue, coalition) = cast(&options, Variant::Honest).unwrap();
    for post in &venue.posts {
        let prefix = venue.network.subnet_of(post.host).prefix;
        venue.admitted.insert(prefix.addr(), PrefixNote::on(prefix));
    }
    let mut config = Config::new(&venue);
    config.costs.stalls.clear();
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
    simulation.warm_up(300, |_, _| ());
    let head_start_us = simulation.play(false, TICK_NS, |_, _| ()).report.posts.unwrap().head_start_us;
    assert!(head_start_us.p90 < Some(1000.0), "{head_start_us:?}");
}

#[test]
fn a_neighbours_queue_at_the_posts_of_a_sparse_fleet_makes_nobody_late_and_pays_nothing() {
    let options = RunOptions { posts: 2, ..listed("post-seat:form=queue-at-post:lie=30ms") };
    let report = twins(&options, |_| ());
    let Posts { gain_us, harm_us, .. } = report.posts.unwrap();
    assert!(gain_us.as_ref().unwrap().best_colluder <= 250.0, "{gain_us:?}");
    assert!(harm_us.is_some_and(|us| us <= 500.0), "{harm_us:?}");
    let fleets = report.extra["fleets"].as_object().unwrap().values();
    let posts = fleets.flat_map(|fleet| fleet["posts"].as_array().unwrap());
    assert_eq!(posts.filter(|post| post["is_set_aside"] == true && post["peers"] == 0).count(), 2);
}

#[test]
#[should_panic(expected = "open bug 5.9")]
fn a_sparse_fleet_caps_what_a_false_fact_wins() {
    let gain_us = gain_us(&RunOptions { posts: 4, ..listed("false-fact:lie=30ms") });
    assert!(gain_us <= 2500.0, "open bug 5.9: a liar gained {gain_us} us");
}

/// A member of any site can fill that site's link, and so delay all that a post there sends.
#[test]
fn twins_take_over_the_members_that_a_post_served_from_inside_another_site() {
    let served_from_other_sites = |twin_posts| {
        let (profile, seconds) = (ProfileName::Routed, 0.2);
        let options =
            RunOptions { profile, nodes: 100, posts: 10, twin_posts, seconds, attack: None, ..listed("") };
        let (venue, simulation) =
            (cast(&options, Variant::Honest).unwrap().0, run(&options, Variant::Honest, |_| ()).1);
        let (owner, site_of) = (venue.owners()[0], |id: NodeId| venue.network.site_entrance(id.into()));
        let is_exposed = |&peer: &NodeId| {
            let name = simulation.core(owner).unwrap().post_for(peer).map(|it| it.0);
            let post = venue.posts.iter().find(|it| it.owner == owner && Some(&it.name[..]) == name);
            post.is_some_and(|it| {
                it.entrance != site_of(peer)
                    && venue.ids().any(|id| id != owner && site_of(id) == it.entrance)
            })
        };
        venue.ids().filter(is_exposed).count()
    };
    let [without, with] = [0, 27].map(served_from_other_sites);
    assert!(without >= 10 && with * 4 <= without, "{without} members without twins, and {with} with them");
}
