//! Whole runs, from options to report.

use evencast_measure::Report;
use evencast_sim::{Cipher, Config, Costs, Route, SimOptions, Simulation, StandIn, TICK_NS};
use evencast_world::{EstimatorName, ProfileName, RunOptions, Venue, Vouch};

fn small(estimator: EstimatorName) -> RunOptions {
    RunOptions { nodes: 40, rate: 200.0, seconds: 1.0, estimator, ..RunOptions::default() }
}

fn quick() -> SimOptions {
    SimOptions { cipher: Cipher::StandIn, ..SimOptions::default() }
}

fn run(options: &RunOptions, sim: &SimOptions) -> Report {
    evencast_sim::run(options, sim, &mut |_| ()).unwrap()
}

fn assert_delivered(report: &Report) {
    let deliveries = report.deliveries;
    assert!(deliveries.expected > 0);
    assert_eq!((deliveries.missing, deliveries.duplicate, deliveries.wrong), (0, 0, 0), "{report}");
}

#[test]
fn holding_copies_removes_the_head_start() {
    let (held, unheld) =
        (run(&small(EstimatorName::DirectPing), &quick()), run(&small(EstimatorName::None), &quick()));
    assert_delivered(&held);
    assert!(held.counts && held.head_start_us.p90.unwrap() < 500.0, "{held}");
    assert!((20.0..200.0).contains(&held.floor_us.p50.unwrap()), "the floor is the jitter alone: {held}");
    assert!(unheld.head_start_us.p50.unwrap() > 50_000.0, "{unheld}");
}

#[test]
fn threads_do_not_change_a_run() {
    let options = RunOptions {
        attack: Some("all".into()),
        profile: ProfileName::Internet,
        scenario: Some("kill-tenth".into()),
        rate: 50.0,
        ..small(EstimatorName::LastHop)
    };
    let on = |threads| run(&options, &SimOptions { threads: Some(threads), no_twin: true, ..quick() });
    assert!(on(1) == on(3));
}

#[test]
fn the_stand_in_cipher_gives_the_real_one_s_figures() {
    let options = small(EstimatorName::DirectPing);
    let with = |cipher| run(&options, &SimOptions { cipher, route: Route::Relayed, ..quick() });
    let (real, stand_in) = (with(Cipher::Real), with(Cipher::StandIn));
    assert_delivered(&real);
    assert_eq!((real.head_start_us, &real.by_node), (stand_in.head_start_us, &stand_in.by_node));
    assert!(real.notes.is_empty() && stand_in.notes[0].contains("stand-in"));
}

#[test]
fn a_slow_reply_pays_by_half_its_delay_when_the_target_is_timed() {
    let options =
        RunOptions { attack: Some("slow-replies:lie=20ms".into()), ..small(EstimatorName::DirectPing) };
    let gain = run(&options, &quick()).gain_us.unwrap();
    assert!((9900.0..10_100.0).contains(&gain.best_colluder), "{gain:?}");
    assert!(gain.noise.unwrap() < 20.0, "{gain:?}");
}

#[test]
fn a_slow_sender_shows_in_the_head_start() {
    let options = small(EstimatorName::DirectPing);
    let with =
        |copy_ns| run(&options, &SimOptions { copy_ns: Some(copy_ns), ..quick() }).head_start_us.p50.unwrap();
    assert!(with(200_000) > with(1000) + 500.0);
}

#[test]
fn a_saved_state_skips_the_cold_start_of_its_own_venue_only() {
    // With no vouching, remote sites are late by their last links, of up to 3 ms.
    for (vouch, head_start_us) in [(Vouch::All, 500.0), (Vouch::None, 3500.0)] {
        starts_from_a_saved_state(vouch, head_start_us);
    }
}

fn starts_from_a_saved_state(vouch: Vouch, head_start_us: f64) {
    let dir = tempfile::tempdir().unwrap();
    let sim = SimOptions { state: Some(dir.path().into()), ..quick() };
    let options = RunOptions { vouch, ..small(EstimatorName::Anchor) };
    let (cold, warm) = (run(&options, &sim), run(&RunOptions { rate: 300.0, ..options.clone() }, &sim));
    assert!(!cold.extra.contains_key("restart"));
    assert_eq!(warm.extra["cold_start"], cold.extra["cold_start"]);
    let fair_s = |start: &str| warm.extra[start]["all_fair_s"].as_f64().unwrap();
    assert!(fair_s("restart") < fair_s("cold_start"));
    assert!(warm.counts && warm.head_start_us.p90.unwrap() < head_start_us, "{warm}");

    let file = std::fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
    std::fs::write(&file, &std::fs::read(&file).unwrap()[..100]).unwrap();
    let error = evencast_sim::run(&options, &sim, &mut |_| ()).unwrap_err();
    assert!(format!("{error:#}").contains("damaged; delete it"), "{error:#}");
    assert!(!run(&RunOptions { seed: 2, ..options }, &sim).extra.contains_key("restart"));
}

fn run_charged(options: &RunOptions, charge: impl Fn(&mut Costs)) -> Report {
    let venue = Venue::build(options).unwrap();
    let mut config = Config { estimator: "direct-ping".parse().unwrap(), ..Config::new(&venue) };
    charge(&mut config.costs);
    let mut simulation = Simulation::<StandIn>::new(venue, None, config);
    simulation.warm_up(300, |_, _| ());
    simulation.play(false, TICK_NS, |_, _| ()).report
}

#[test]
fn a_full_core_drops_datagrams_and_repair_makes_up_for_them() {
    let options = RunOptions { nodes: 20, scenario: Some("burst".into()), ..RunOptions::default() };
    assert_eq!(run_charged(&options, |_| ()).extra["datagrams_overflowed"], 0);
    let report = run_charged(&options, |costs| (costs.receive_ns, costs.socket_datagrams) = (300_000, 50));
    assert!(report.extra["datagrams_overflowed"].as_u64() > Some(0));
    assert_delivered(&report);
}

#[test]
fn slow_planning_shows_in_the_figures() {
    let delay_us = |plan_copy_ns| {
        let report =
            run_charged(&small(EstimatorName::DirectPing), |costs| costs.plan_copy_ns = plan_copy_ns);
        report.head_start_us.p50.unwrap() + report.added_delay_us.p50.unwrap()
    };
    // A held batch is booked 3 ms before it has to be, which hides that much.
    let hidden_ns = 3_000_000 / small(EstimatorName::DirectPing).nodes as u32;
    assert!(delay_us(hidden_ns + 50_000) > delay_us(100) + 1000.0);
}

/// The ideal tape cannot stall, so only these show it if an attack on the cores does that to the clerks.
#[test]
fn real_clerks_keep_the_tape_going_beside_real_cores_while_one_offers_a_lost_opening() {
    let options = RunOptions {
        nodes: 7,
        colluders: 0.15,
        rate: 100.0,
        seconds: 8.0,
        attack: Some("lost-opening".into()),
        ..small(EstimatorName::DirectPing)
    };
    let report = run(&options, &SimOptions { real_clerks: true, no_twin: true, ..quick() });
    assert_delivered(&report);
    let lags_ms = report.extra["tape_lags_ms"].as_array().unwrap();
    assert!(lags_ms.len() >= 8 && lags_ms.iter().all(|it| it.as_u64().unwrap() < 1500), "{lags_ms:?}");
}

/// A peer that lacks an order is at most 150 ms from one that has it.
#[test]
#[should_panic(expected = "open bug 141.1")]
fn a_dead_publishers_last_orders_land_within_a_round_trip() {
    let scenario = Some(concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios/dead-publishers.toml").into());
    let options =
        RunOptions { nodes: 100, rate: 100.0, colluders: 0.0, scenario, ..small(EstimatorName::DirectPing) };
    let report = run(&options, &SimOptions { no_twin: true, ..quick() });
    let spread_us = report.interrupted_head_start_us.p90.unwrap();
    assert!(spread_us < 300_000.0, "open bug 141.1: {spread_us} us");
}
