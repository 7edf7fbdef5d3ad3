//! What should hold and does not yet. journal/bugs has a file for each id.

use evencast_baselines::EstimatorKind::{Anchor, DirectPing};
use evencast_colluders::Trick::{self, *};
use evencast_colluders::table::{GAIN_TARGET_US, HARM_TARGET_US};
use evencast_colluders::{cast, seat};
use evencast_measure::Variant;
use evencast_netmodel::{Behaviour, Change, HostId};
use evencast_proto::RoutePolicy;
use evencast_sim::{Config, Simulation, StandIn, TICK_NS};
use evencast_world::{Action, Event, Flow, ProfileName, RunOptions, Venue, Vouch};

use crate::duel::{duel, options, playing, run, twins};
use crate::listed::{MOST_PROBES_INTO_SILENCE, MOST_PROBES_UNDER_ATTACK};

const MOST_HEAD_START_US: f64 = 1000.0;
const MOST_PROBES_AT_A_ROUTER: u32 = 100;

fn assert_gains_nothing(trick: Trick, profile: ProfileName) {
    let gain_us = duel(&RunOptions { profile, ..playing(trick) }, Anchor).best_colluder_us;
    assert!(gain_us <= GAIN_TARGET_US, "open bug 5.7: {trick} gains {gain_us} us");
}

#[test]
#[should_panic(expected = "open bug 5.7")]
fn a_router_that_forwards_broadcasts_gains_its_tenant_nothing() {
    assert_gains_nothing(ForwardedTwice, ProfileName::Clean);
}

#[test]
#[should_panic(expected = "open bug 5.7")]
fn a_routed_block_with_a_second_site_gains_nothing() {
    assert_gains_nothing(FriendsRouterNext, ProfileName::Clean);
}

#[test]
#[should_panic(expected = "open bug 5.7")]
fn an_unlisted_member_gains_nothing_by_its_port() {
    assert_gains_nothing(QuickestPort, ProfileName::Internet);
}

#[test]
#[should_panic(expected = "open bug 5.7")]
fn a_sudden_queue_beside_a_publisher_gains_nothing_before_it_is_seen() {
    let options = RunOptions { vouch: Vouch::All, pin_subnets: true, ..playing(SuddenQueueOut) };
    let unseen = duel(&options, Anchor).once_seen;
    let lead_ms = unseen.busy_after_ms.max(unseen.idle_after_ms);
    assert!(lead_ms == 0.0, "open bug 5.7: it leads for {lead_ms} ms");
}

#[test]
#[should_panic(expected = "open bug 5.7")]
fn a_flickering_queue_smears_no_order_of_a_publisher_with_no_other_way_out() {
    let options = RunOptions { vouch: Vouch::All, pin_subnets: true, seconds: 5.0, ..playing(FlickerOut) };
    let head_start_us = duel(&options, Anchor).once_seen.head_start_us.p99.unwrap();
    assert!(head_start_us <= MOST_HEAD_START_US, "open bug 5.7: {head_start_us} us");
}

#[test]
#[should_panic(expected = "open bug 5.10")]
fn a_queue_beside_a_publisher_makes_no_neighbour_late() {
    let options = RunOptions { vouch: Vouch::All, pin_subnets: true, ..playing(StandingQueueIn) };
    let late_us = duel(&options, Anchor).held_back_us;
    assert!(late_us <= HARM_TARGET_US, "open bug 5.10: {late_us} us");
}

#[test]
#[should_panic(expected = "open bug 5.10")]
fn colluders_who_are_nine_tenths_of_a_city_make_nobody_late() {
    let options = RunOptions { nodes: 300, rate: 600.0, ..options("crowd-city:form=total-famine") };
    let report =
        twins(&options, |config| (config.estimator, config.route) = (DirectPing, RoutePolicy::Relayed));
    // Only the first orders are late, so the mean may hide them.
    let worst_us = report.head_start_us.max.unwrap() - report.honest_head_start_us.unwrap().max.unwrap();
    let late_us = report.twin.unwrap().harm_us.max(worst_us);
    assert!(late_us <= HARM_TARGET_US, "open bug 5.10: {late_us} us");
}

fn assert_probes_within(options: &RunOptions, most_unless_flooded: u32) {
    let probes @ (flooded, others) = run(options, Variant::Attacked, |_| ()).1.most_probes();
    assert!(
        flooded <= MOST_PROBES_INTO_SILENCE && others <= most_unless_flooded,
        "open bug 5.12: {probes:?} a second"
    );
}

#[test]
#[should_panic(expected = "open bug 5.12")]
fn an_open_venue_keeps_to_the_budget_of_probes_under_floods() {
    assert_probes_within(&playing(SilenceVictimsWay), MOST_PROBES_AT_A_ROUTER);
}

fn assert_moves_behind_one_router_draw_no_storm(nodes: usize) {
    let attack = options("hide-shortening+false-watch:form=anchors-left-for-one-router");
    let options = RunOptions { nodes, vouch: Vouch::All, pin_subnets: true, ..attack };
    assert_probes_within(&options, MOST_PROBES_UNDER_ATTACK);
}

#[test]
fn sites_that_all_move_behind_one_router_do_not_add_up_their_watchers_probes() {
    assert_moves_behind_one_router_draw_no_storm(120);
}

#[test]
#[should_panic(expected = "open bug 5.12")]
fn more_sites_that_move_behind_one_router_do_not_add_up_their_watchers_probes() {
    assert_moves_behind_one_router_draw_no_storm(240);
}

#[test]
#[should_panic(expected = "limit 5.13")]
fn peers_read_together_on_asymmetric_routes_without_posts() {
    let listed = RunOptions { vouch: Vouch::All, pin_subnets: true, ..options("slow-replies") };
    let report =
        run(&RunOptions { profile: ProfileName::Routed, ..listed }, Variant::Honest, |_| ()).0.report;
    let head_start_us = report.head_start_us.p99.unwrap();
    assert!(head_start_us <= MOST_HEAD_START_US, "limit 5.13: {head_start_us} us");
}

#[test]
#[should_panic(expected = "limit 5.13")]
fn a_publisher_cannot_overtake_earlier_orders_by_not_holding_its_own() {
    let options = RunOptions { flow: Flow::Even, ..options("skip-hold") };
    let overtaken = |variant| {
        run(&options, variant, |config| config.estimator = DirectPing)
            .0
            .report
            .overtaking
            .earlier_order
            .unwrap()
    };
    let (held, unheld) = (overtaken(Variant::Honest), overtaken(Variant::Attacked));
    assert!(unheld <= held + 0.05, "limit 5.13: {held} of peers when held, and {unheld} when not");
}

#[test]
#[should_panic(expected = "open bug 83.2")]
fn a_queue_at_an_unlisted_border_gains_nothing_on_any_publisher() {
    for seed in 22..=24 {
        let options = RunOptions { profile: ProfileName::Routed, nodes: 60, seed, ..playing(QueueAtBorder) };
        // Parallel routes alone are worth up to 5 ms to one pair on this network.
        let gain_us = duel(&options, Anchor).once_seen.pair_us;
        assert!(gain_us < 5500.0, "open bug 83.2: {gain_us} us on seed {seed}");
    }
}

fn rare_pulses() -> RunOptions {
    let scenario =
        Some(concat!(env!("CARGO_MANIFEST_DIR"), "/testbed/sim/scenarios/rare-pulses.toml").into());
    let listed = RunOptions { vouch: Vouch::All, pin_subnets: true, scenario, ..RunOptions::default() };
    RunOptions { nodes: 40, colluders: 0.0, rate: 100.0, seed: 9123, profile: ProfileName::Crowded, ..listed }
}

#[test]
fn a_short_queue_that_keeps_returning_pays_only_at_first() {
    const FOURTH_PULSE_NS: u64 = 37_000_000_000;
    let venue = cast(&rare_pulses(), Variant::Honest).unwrap().0;
    let (busiest, config) = (venue.busiest(), Config::new(&venue));
    let mut simulation = Simulation::<StandIn>::new(venue, None, config);
    simulation.warm_up(300, |_, _| ());
    let mut margins = Vec::new();
    simulation.play(false, TICK_NS, |simulation, elapsed_ns| {
        let estimator = simulation.core(busiest).unwrap().estimator();
        let widest = simulation.nodes().map(|peer| estimator.margin(peer)).max().unwrap();
        margins.extend((elapsed_ns < FOURTH_PULSE_NS).then_some(widest.as_millis()));
    });
    assert!(margins.iter().any(|&ms| ms >= 29), "no pulse was seen");
    let last_ms = margins.pop().unwrap();
    assert!(last_ms >= 29, "open bug 39.3: the fourth pulse meets a margin of {last_ms} ms");
}

#[test]
fn a_short_queue_in_an_uplink_draws_no_storm_of_probes() {
    let probes = run(&rare_pulses(), Variant::Honest, |_| ()).0.report.probes_per_s.router_max;
    assert!(probes <= 350, "{probes} a second");
}

fn quiet_and_listed(attack: &str, seed: u64) -> RunOptions {
    RunOptions { vouch: Vouch::All, pin_subnets: true, rate: 10.0, seconds: 120.0, seed, ..options(attack) }
}

fn late_side_under_pulsed_load_us(is_anchor_flooded: bool) -> f64 {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/testbed/sim/scenarios/pulsed-load.toml");
    let options = RunOptions { scenario: Some(scenario.into()), attack: None, ..quiet_and_listed("", 6103) };
    let mut venue = cast(&options, Variant::Honest).unwrap().0;
    let network = &mut venue.network;
    let router = network.router(network.host(HostId(1)).router).parent.unwrap();
    let behaviour = Behaviour { drained: is_anchor_flooded, ..network.router(router).behaviour };
    network.apply(&Change::Behaviour { router, behaviour });
    let mut config = Config::new(&venue);
    config.costs.stalls.clear();
    let mut simulation = Simulation::<StandIn>::new(venue, None, config);
    simulation.warm_up(300, |_, _| ());
    simulation.play(true, TICK_NS, |_, _| ()).report.late_side_us.p99.unwrap()
}

#[test]
fn a_gateway_that_is_loaded_in_pulses_makes_nobody_late() {
    let late_us = late_side_under_pulsed_load_us(false);
    assert!(late_us <= MOST_HEAD_START_US, "{late_us} us");
}

#[test]
fn a_gateway_that_is_loaded_in_pulses_behind_a_flooded_anchor_makes_nobody_late() {
    let late_us = late_side_under_pulsed_load_us(true);
    assert!(late_us <= MOST_HEAD_START_US, "{late_us} us");
}

#[test]
fn a_queue_that_swings_hides_no_shorter_route() {
    const MS: u64 = 1_000_000;
    let options = quiet_and_listed("hide-shortening:form=shorter-for-a-few", 6121);
    let options = RunOptions { nodes: 80, colluders: 0.05, rate: 20.0, ..options };
    let (mut venue, coalition) = cast(&options, Variant::Attacked).unwrap();
    let attack = options.attack.as_ref().unwrap().parse().unwrap();
    for seat in seat(&attack, &mut Venue::build(&options).unwrap()).0 {
        let (router, up_ns) = (venue.network.host(seat.node.into()).router, seat.lie.as_nanos() as u32);
        for began_ns in (0..venue.duration_ns - 1000 * MS).step_by(1013 * MS as usize) {
            venue.events.extend([(1, up_ns + 60 * MS as u32), (600, up_ns)].map(|(after, up_ns)| Event {
                at_ns: began_ns + after * MS,
                action: Action::Network(Change::Queue { router, up_ns, down_ns: 0 }),
            }));
        }
    }
    venue.events.sort_by_key(|it| it.at_ns);
    let mut config = Config::new(&venue);
    config.costs.stalls.clear();
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
    simulation.warm_up(300, |_, _| ());
    let early_us = simulation.play(true, TICK_NS, |_, _| ()).report.early_side_us.max.unwrap();
    assert!(early_us <= MOST_HEAD_START_US, "{early_us} us");
}

#[test]
fn controls_that_float_away_cost_an_honest_member_no_long_last_link() {
    let options = quiet_and_listed("far-address:form=floats-the-controls", 6102);
    let options = RunOptions { profile: ProfileName::Routed, rate: 5.0, seconds: 300.0, ..options };
    let late_us = duel(&options, Anchor).harm_us;
    assert!(late_us <= HARM_TARGET_US, "{late_us} us");
}
