//! `evencast demo`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use evencast_lab::{Pace, Patience, Progress, Run, Script, Setup};
use evencast_measure::{Micros, Report};
use evencast_sim::{SimOptions, Stage};
use evencast_world::{EstimatorName, RunOptions, Vouch};

use super::progress::Line;

/// Each of the two fools one of the naive estimators.
const ATTACK: &str = "slow-replies+phantom-hops";
const ESTIMATORS: [(EstimatorName, &str); 4] = [
    (EstimatorName::None, "send at once"),
    (EstimatorName::DirectPing, "ping the peer"),
    (EstimatorName::LastHop, "traceroute"),
    (EstimatorName::Anchor, "Evencast"),
];
const SECONDS: f64 = 2.0;
/// A busy machine can keep a node from saying `fair`, and the table then shows what that costs.
const PATIENCE: Patience =
    Patience { settle: Duration::from_millis(500), start_limit: Duration::from_secs(12), start_anyway: true };
/// Members whose sites are not listed must be surveyed, and liars drag that out.
const SURVEY_LIMIT: Duration = Duration::from_secs(150);

#[derive(clap::Args)]
pub struct Args {
    /// Where the reports go, one directory for each estimator
    #[arg(long, value_name = "DIR", default_value = "evencast-demo")]
    out: PathBuf,
    /// Members [default: to suit this machine's cores]
    #[arg(long)]
    nodes: Option<usize>,
    /// Draws the network, the liars and the orders
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Whose subnet and last link the venue file vouches for, with lengths that it takes from the model.
    /// With less than all, nodes survey their peers, which takes a minute more
    #[arg(long, value_enum, default_value_t = Vouch::All)]
    vouch: Vouch,
    /// Simulate the nodes, so that the figures are the same on any machine
    #[arg(long)]
    simulate: bool,
    /// Leave out the second part, which shows posts on asymmetric routes
    #[arg(long)]
    no_posts: bool,
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let options = RunOptions {
            nodes: self.nodes.unwrap_or((2 * cores).clamp(13, 26)),
            rate: (6 * cores).clamp(50, 200) as f64,
            seconds: SECONDS,
            seed: self.seed,
            vouch: self.vouch,
            pin_subnets: self.vouch == Vouch::All,
            attack: Some(ATTACK.into()),
            ..RunOptions::default()
        };
        let liars = Script::single(options.clone()).cast()?.venue.colluders().len();
        let enter =
            || evencast_lab::enter().inspect_err(|why| println!("Using the simulator, because {why}.")).ok();
        let entered = if self.simulate { None } else { enter() };
        println!(
            "{} {} nodes around the world, {} orders a second. {liars} of the nodes lie about their distance,\n\
             by answering late and by forging routers, to be sent their copies early.\n",
            options.nodes,
            if entered.is_some() { "real" } else { "simulated" },
            options.rate,
        );

        let line = Line::new();
        let with = |estimator| RunOptions { estimator, ..options.clone() };
        let start_limit = if options.pin_subnets { PATIENCE.start_limit } else { SURVEY_LIMIT };
        // One venue runs at a time, since the start of one would stall the wires of the others. The naive estimators are
        // out by milliseconds, and need no cores of their own to show it.
        let play = |entered, estimator| {
            let pace = if estimator == EstimatorName::Anchor { Pace::Exact } else { Pace::Relaxed };
            let run = Run::start(entered, Setup { pace, ..Setup::new(Script::single(with(estimator))) })?;
            let findings =
                run.finish(Patience { start_limit, ..PATIENCE }, &|progress| line.show(progress))?;
            anyhow::Ok(findings.expect("this is the only machine").outcome.report)
        };
        let (mut reports, mut page) = (Vec::new(), PathBuf::new());
        for (estimator, _) in ESTIMATORS {
            line.label(&estimator.to_string());
            let report = match entered {
                Some(entered) => play(entered, estimator)?,
                None => simulate(&with(estimator), Some(&line))?,
            };
            page = evencast_report::write(&self.out.join(estimator.to_string()), &report)?;
            reports.push(report);
        }
        drop(line);
        print_side_by_side(&reports);
        let [ping, evencast] = [&reports[1], &reports[3]].map(|report| Micros(liars_lead(report)));
        println!(
            "\nAgainst a ping, the best liar read {ping} before most members. Against Evencast, {evencast}."
        );
        println!("The head start is how long the first reader has an order before nearly everyone has it.");
        if self.vouch == Vouch::None {
            println!(
                "Most of Evencast's is remote sites, which are late by a last link that no probe can prove.\n\
                 `--vouch all` shows a venue file that vouches for those links."
            );
        }
        reports.last().iter().flat_map(|report| &report.notes).for_each(|note| println!("note: {note}"));
        println!("report: {} (the other three are beside it)", page.display());
        if !self.no_posts {
            super::lopsided::show(&options, &self.out)?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

pub(super) fn simulate(options: &RunOptions, line: Option<&Line>) -> anyhow::Result<Report> {
    let of = Duration::from_secs_f64(SECONDS);
    evencast_sim::run(options, &SimOptions { no_twin: true, ..SimOptions::default() }, &mut |progress| {
        let Some(line) = line else { return };
        line.show(match progress.stage {
            Stage::WarmingUp => Progress::Joining { ready: (progress.share * 100.0) as usize, of: 100 },
            Stage::Measuring => Progress::Trading { done: of.mul_f64(progress.share), of },
        });
    })
}

fn liars_lead(report: &Report) -> Option<f64> {
    Some(report.bias_us.best_colluder.unwrap_or_default().max(0.0))
}

fn print_side_by_side(reports: &[Report]) {
    let row = |name: &str, cells: Vec<String>| {
        println!("{name:<32}{}", cells.iter().map(|cell| format!("{cell:>17}")).collect::<String>());
    };
    let spans = |figure: fn(&Report) -> Option<f64>| {
        reports.iter().map(|it| Micros(figure(it)).to_string()).collect()
    };
    let faulty =
        |Report { deliveries, .. }: &Report| deliveries.missing + deliveries.duplicate + deliveries.wrong;
    row("estimator", ESTIMATORS.map(|(name, _)| name.to_string()).into());
    row("", ESTIMATORS.map(|(_, meaning)| format!("({meaning})")).into());
    row("head start, median", spans(|report| report.head_start_us.p50));
    row("head start, 99th percentile", spans(|report| report.head_start_us.p99));
    row("hand-over, 99th percentile", spans(|report| report.hand_over_us?.p99));
    row("first reader's lead, median", spans(|report| report.early_side_us.p50));
    row("best liar's lead on the median", spans(liars_lead));
    row(
        "copies delivered",
        reports
            .iter()
            .map(|report| report.deliveries.expected - report.deliveries.missing)
            .map(|count| count.to_string())
            .collect(),
    );
    row("missing, doubled or altered", reports.iter().map(|report| faulty(report).to_string()).collect());
}
