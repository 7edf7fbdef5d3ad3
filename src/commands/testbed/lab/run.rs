//! `evencast lab run`.

use std::ffi::OsString;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use evencast_lab::{Patience, Progress, Script, Setup};
use evencast_measure::{Micros, Report};
use evencast_world::RunOptions;

use super::progress::Line;

pub const EXAMPLES: &str = "\
Examples:
  evencast lab run --nodes 100 --rate 1000 --out run
  evencast lab run --attack slow-replies --estimator direct-ping
  evencast lab run --nodes 30 --rate 200 --scenario faults
  evencast lab run --colluders 0 -- bench/gossipsub/target/release/evencast-gossipsub-peer --flood";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: RunOptions,
    /// Start measuring once the nodes are ready and their estimates have not risen for this long
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = seconds)]
    settle: Duration,
    /// Give up if the nodes are not ready after this many seconds
    #[arg(long, value_name = "SECONDS", default_value = "1800", value_parser = seconds)]
    start_limit: Duration,
    /// Another program to run on every host in place of the daemon. It is given `--config FILE`, and
    /// must serve the client protocol
    #[arg(last = true, value_name = "PEER")]
    peer: Vec<OsString>,
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.0..=86_400.0).contains(&seconds), "it must be from 0 to 86400");
    Ok(Duration::from_secs_f64(seconds))
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self { options, settle, start_limit, peer } = self;
        let out = options.out.clone();
        let setup =
            Setup { peer: Some(peer).filter(|peer| !peer.is_empty()), ..Setup::new(Script::single(options)) };
        // Bad options and a bad place for the report are both better found before the run than after it.
        let has_twins = setup.script.cast()?.coalition.is_some();
        std::fs::create_dir_all(&out).with_context(|| format!("making {}", out.display()))?;
        let entered = evencast_lab::enter()
            .map_err(|why| anyhow!("{why}. `evencast sim run` takes the same options, and needs none"))?;

        let line = Line::new();
        let report =
            evencast_lab::run_with_twins(entered, &setup, Patience { settle, start_limit }, &|progress| {
                if let Progress::Starting(variant) = progress {
                    line.label(if has_twins { variant.name() } else { "lab" });
                }
                line.show(progress);
            })?;
        drop(line);
        let page = evencast_report::write(&out, &report)?;
        print!("{report}");
        print_lab_figures(&report);
        println!("report: {}", page.display());
        Ok(ExitCode::SUCCESS)
    }
}

fn print_lab_figures(report: &Report) {
    let (lab, cost) = (&report.extra["lab"], &report.extra["cost"]);
    let late = |quantile: &str| Micros(lab["lateness_us"][quantile].as_f64());
    let number = |value: &serde_json::Value| value.as_f64().unwrap_or(0.0);
    println!(
        "the lab: {} cores, {:.0} packets/s, handed over {} late at p50 and {} at p99; ready after {:.1} s",
        lab["cores"],
        number(&lab["packets_per_s"]),
        late("p50"),
        late("p99"),
        number(&lab["ready_after_s"]),
    );
    println!(
        "the nodes: {:.2} cores and {:.0} MiB in all; {:.0} orders handed over for each second of CPU",
        number(&cost["cores_used_by_nodes"]),
        number(&cost["resident_mib_in_all"]),
        number(&cost["orders_per_core_s"]),
    );
}
