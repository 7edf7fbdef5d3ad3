//! A venue of slow hosts is given more than it can take, and recovers while orders keep flowing.

use evencast_measure::Report;
use evencast_measure::report::Slice;
use evencast_sim::{Cipher, SimOptions};
use evencast_world::{EstimatorName, Flow, RunOptions};

const NODES: usize = 30;
const SLOWDOWN: u32 = 150;
/// In orders a second. The first test holds it to its definition.
const CAPACITY: f64 = 190.0;
const RUNS: u64 = 25;

/// Its length in seconds, its load as a multiple of the capacity, and any event.
type Phase = (f64, f64, &'static str);

fn play(
    phases: &[Phase],
    (slow_nodes, slowdown): (u32, u32),
    change: impl FnOnce(&mut RunOptions),
) -> Report {
    let table = |(index, (seconds, load, event)): (usize, &Phase)| {
        let event = if event.is_empty() { String::new() } else { format!("event = [{{ {event} }}]") };
        format!("[[phase]]\nname = \"{index}\"\nseconds = {seconds}\nload = {load}\n{event}\n")
    };
    let scenario = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&scenario, phases.iter().enumerate().map(table).collect::<String>()).unwrap();
    let mut options = RunOptions {
        nodes: NODES,
        rate: CAPACITY,
        flow: Flow::Even,
        colluders: 0.0,
        estimator: EstimatorName::DirectPing,
        scenario: Some(scenario.path().into()),
        ..RunOptions::default()
    };
    change(&mut options);
    let sim =
        SimOptions { cipher: Cipher::StandIn, slow_nodes, slowdown, no_twin: true, ..SimOptions::default() };
    let report = evencast_sim::run(&options, &sim, &mut |_| ()).unwrap();
    println!("{report}");
    let deliveries = report.deliveries;
    assert_eq!((deliveries.missing, deliveries.duplicate, deliveries.wrong), (0, 0, 0));
    report
}

fn on_slow_hosts(phases: &[Phase]) -> Report {
    play(phases, (100, SLOWDOWN), |_| ())
}

fn age_ms(phase: &Slice) -> (f64, f64) {
    let age = phase.age_us.unwrap();
    (age.p50.unwrap() / 1e3, age.p99.unwrap() / 1e3)
}

fn taken_per_s(phase: &Slice) -> f64 {
    phase.orders as f64 / (phase.until_s - phase.from_s)
}

fn assert_recovers_from(load: f64, event: &'static str) {
    let report = on_slow_hosts(&[
        (2.0, 0.75, ""),
        (1.0, 0.75, ""),
        (4.0, load, event),
        (5.0, 0.75, ""),
        (2.0, 0.75, ""),
    ]);
    let [before, after] = [0, 4].map(|phase| report.phases[phase].timely_share);
    assert!(before > 0.99 && after >= 0.95 * before);
}

/// The orders refused for each one taken, at the capacity and a fifth past it.
fn refusals(run: u64) -> [f64; 2] {
    let report = play(&[(5.0, 1.0, ""), (5.0, 1.2, "")], (100, SLOWDOWN), |options| options.seed += run);
    assert!(age_ms(&report.phases[0]).0 < 100.0, "run {run}");
    [0, 1].map(|phase| report.phases[phase].refused as f64 / report.phases[phase].orders as f64)
}

fn is_within_limits([at, past]: [f64; 2]) -> bool {
    at < 0.01 && past > 0.05
}

#[test]
#[should_panic(expected = "open bug 6.4")]
fn the_venue_takes_its_capacity_on_every_run() {
    assert!((0..RUNS).map(refusals).all(is_within_limits), "open bug 6.4");
}

/// At its capacity the venue is on an edge, where about half of all seeds keep to the limits on refusals. One seed would
/// be a toss. The totals bound the seeds that miss.
#[test]
fn the_venue_takes_its_capacity_and_little_more() {
    let shares: Vec<_> = std::thread::scope(|scope| {
        let runs: Vec<_> = (0..RUNS).map(|run| scope.spawn(move || refusals(run))).collect();
        runs.into_iter().map(|run| run.join().unwrap()).collect()
    });
    let held = shares.iter().filter(|&&it| is_within_limits(it)).count() as u64;
    assert!(3 * held > RUNS, "{held} of {RUNS} runs held");
    let [at, past] = [0, 1].map(|phase| shares.iter().map(|it| it[phase]).sum::<f64>() / RUNS as f64);
    assert!(at < 0.02 && past > 0.05, "{shares:?}");
}

#[test]
fn it_recovers_from_a_spike_of_five_times_the_load() {
    assert_recovers_from(5.0 * 0.75, "");
}

#[test]
fn it_recovers_from_a_pause_of_all_nodes() {
    assert_recovers_from(0.75, r#"do = "pause", nodes = "all", for_s = 4"#);
}

#[test]
fn it_recovers_from_a_partition() {
    assert_recovers_from(0.75, r#"do = "partition", nodes = "40%", for_s = 4"#);
}

#[test]
fn at_its_capacity_it_recovers_within_ten_seconds_of_a_pause() {
    let pause = r#"do = "pause", nodes = "all", for_s = 4"#;
    let report = on_slow_hosts(&[(3.0, 1.0, ""), (4.0, 1.0, pause), (10.0, 1.0, ""), (3.0, 1.0, "")]);
    assert!(report.phases[3].timely_share > 0.99);
}

#[test]
fn at_twice_its_capacity_it_shows_fresh_orders_fairly_and_refuses_the_rest_evenly() {
    let report = on_slow_hosts(&[(2.0, 2.0, ""), (12.0, 2.0, "")]);
    let steady = &report.phases[1];
    assert!(taken_per_s(steady) >= 0.9 * CAPACITY && age_ms(steady).1 < 500.0);
    assert!(report.head_start_us.p99.unwrap() < 5000.0);
    assert_eq!(report.refused_by_reason.keys().collect::<Vec<_>>(), ["overloaded"]);
    let taken: Vec<_> = report.by_node.iter().map(|node| node.head_start_us.count as f64).collect();
    let mean = taken.iter().sum::<f64>() / NODES as f64;
    assert!(taken.iter().all(|orders| (0.8..1.2).contains(&(orders / mean))), "{taken:?}");
}

fn busy_publishers_are_timely_and_hardly_refused(slowdown: u32, run: u64) -> bool {
    let report = play(&[(7.0, 1.0, ""), (5.0, 1.0, "")], (100, slowdown), |options| {
        (options.rate, options.seed) = (1200.0, options.seed + run);
    });
    report.phases[1].timely_share > 0.95 && report.phases[1].refused * 100 < report.phases[1].orders
}

/// Unbatched, these hosts can read about 400 orders a second.
#[test]
fn busy_publishers_meet_their_rations_by_batching_and_then_refuse_hardly_any() {
    assert!(busy_publishers_are_timely_and_hardly_refused(45, 0));
}

/// 130.2. Notices on the core thread made these hosts fall behind.
#[test]
fn so_do_they_on_hosts_that_are_a_third_slower() {
    assert!(busy_publishers_are_timely_and_hardly_refused(60, 0));
}

#[test]
#[should_panic(expected = "open bug 6.4")]
fn so_do_they_on_other_seeds() {
    assert!((1..=12).all(|run| busy_publishers_are_timely_and_hardly_refused(60, run)), "open bug 6.4");
}

#[test]
fn only_the_publishers_that_overload_it_are_refused() {
    let event = r#"do = "burst", nodes = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], load = 2, for_s = 8"#;
    let report = on_slow_hosts(&[(1.0, 0.4, ""), (8.0, 0.4, event)]);
    let (greedy, modest) = report.by_node.split_at(10);
    assert!(greedy.iter().all(|node| node.refused > 0) && modest.iter().all(|node| node.refused == 0));
}

#[test]
fn a_slow_minority_falls_behind_alone_and_the_measures_show_it() {
    let [quick, mixed] = [0, 15].map(|slow_nodes| play(&[(4.0, 2.0, "")], (slow_nodes, SLOWDOWN), |_| ()));
    assert_eq!(mixed.refused, 0);
    assert!(age_ms(&mixed.phases[0]).0 < age_ms(&quick.phases[0]).0 + 1.0);
    assert!(mixed.head_start_us.p99.unwrap() < 1000.0, "their interfaces have the orders on time");
    assert!(
        mixed.hand_over_us.unwrap().p90.unwrap() > 100_000.0
            && quick.hand_over_us.unwrap().p99.unwrap() < 1000.0
    );
    assert!((0.85..0.9).contains(&mixed.timely_share) && quick.timely_share > 0.999);
}

/// The share of honest orders that are timely, at this multiple of the usual load.
fn timely_beside_stuffers(load: f64) -> f64 {
    let event = r#"do = "burst", nodes = "colluders", load = 4, for_s = 8"#;
    let report = play(&[(2.0, 0.5, ""), (3.0, 0.5, event), (5.0, 0.5, "")], (100, SLOWDOWN), |options| {
        (options.colluders, options.attack) = (0.15, Some("cry-overload".into()));
        options.rate *= load;
    });
    assert_eq!(report.refused, 0);
    report.phases[2].timely_share
}

#[test]
fn colluders_that_cry_overload_and_stuff_make_no_honest_publisher_refuse() {
    assert!(timely_beside_stuffers(1.0) > 0.95);
}

#[test]
fn nor_do_they_delay_honest_orders_by_a_smaller_excess() {
    assert!(timely_beside_stuffers(0.75) > 0.95);
}
