//! One attack against one estimator, in a venue small enough for a test.

use evencast_baselines::EstimatorKind;
use evencast_colluders::table::{GAIN_TARGET_US, HARM_TARGET_US};
use evencast_colluders::{Tactic, Trick, cast};
use evencast_measure::report::Twin;
use evencast_measure::{Outcome, Report, Variant, twin_runs};
use evencast_sim::{Config, Simulation, StandIn, TICK_NS};
use evencast_world::RunOptions;

const WARM_UP_LIMIT_S: u64 = 300;

pub fn options(attack: &str) -> RunOptions {
    RunOptions { nodes: 40, rate: 200.0, seconds: 2.0, attack: Some(attack.into()), ..RunOptions::default() }
}

/// `trick` alone, by every colluder, with no power over routers if it can do without.
pub fn lying(trick: Trick, lie: &str) -> RunOptions {
    let tactic = Tactic::CATALOGUE.iter().find(|&&tactic| Trick::forms_of(tactic).contains(&trick));
    as_part_of(*tactic.unwrap(), trick, lie)
}

pub fn as_part_of(tactic: Tactic, trick: Trick, lie: &str) -> RunOptions {
    options(&format!("{}:lie={lie}:form={trick}", tactic.name()))
}

pub fn playing(trick: Trick) -> RunOptions {
    lying(trick, "30ms")
}

/// Also returns the simulation as it ended, to be looked into.
pub fn run(
    options: &RunOptions,
    variant: Variant,
    set: impl Fn(&mut Config),
) -> (Outcome, Simulation<StandIn>) {
    let (venue, coalition) = cast(options, variant).unwrap();
    let mut config = Config::new(&venue);
    config.costs.stalls.clear();
    set(&mut config);
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
    simulation.warm_up(WARM_UP_LIMIT_S, |_, _| ());
    (simulation.play(true, TICK_NS, |_, _| ()), simulation)
}

pub fn twins(options: &RunOptions, set: impl Fn(&mut Config)) -> Report {
    let report = twin_runs(false, |variant| anyhow::Ok(run(options, variant, &set).0)).unwrap();
    assert!(report.orders > 0, "{:?}: nothing was measured", options.attack);
    report
}

pub fn duel(options: &RunOptions, estimator: EstimatorKind) -> Twin {
    twins(options, |config| config.estimator = estimator).twin.unwrap()
}

pub fn holds(twin: &Twin) -> bool {
    twin.best_colluder_us.max(twin.coalition_us) <= GAIN_TARGET_US && twin.harm_us <= HARM_TARGET_US
}

/// A colluder that the venue file bars is credited nothing in either run, and reads when repair lets it. That time
/// varies between the runs, so it must instead be far behind.
pub fn holds_or_is_barred(options: &RunOptions, report: &Report) -> bool {
    let (twin, venue) = (report.twin.as_ref().unwrap(), cast(options, Variant::Attacked).unwrap().0);
    let roster = venue.roster();
    let are_barred = venue.colluders().into_iter().all(|id| roster.bars(id));
    let are_late = report.bias_us.best_colluder.is_some_and(|us| us < -1000.0);
    holds(twin) || (are_barred && are_late && twin.harm_us <= HARM_TARGET_US)
}

pub fn assert_holds(options: &RunOptions, twin: &Twin) {
    assert!(holds(twin), "{:?}: {twin:?}", options.attack);
}
