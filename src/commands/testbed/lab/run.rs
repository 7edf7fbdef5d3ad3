//! `evencast lab run`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use evencast_checker::campaign::lab_run;
use evencast_lab::{Cast, Machines, Pace, Patience, Progress, Recording, Script, Setup};
use evencast_measure::{Micros, Report};
use evencast_world::RunOptions;
use serde_json::Value;

use super::progress::Line;

pub const EXAMPLES: &str = "\
Examples:
  evencast lab run --nodes 100 --rate 1000 --out run
  evencast lab run --attack slow-replies --estimator direct-ping
  evencast lab run --nodes 30 --rate 200 --scenario faults --check 10
  evencast lab run --nodes 120 --machines a:7000,b:7000,c:7000 --place 1      (on machine b)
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
    /// At the start limit, send the orders all the same
    #[arg(long)]
    start_anyway: bool,
    /// Make only the attacking run, and so measure no gain
    #[arg(long)]
    no_twin: bool,
    /// Record all that traders and this many subscribers see, and hold it against the promises
    #[arg(long, value_name = "SUBSCRIBERS", value_parser = clap::value_parser!(u16).range(1..))]
    check: Option<u16>,
    /// Time only one honest node in this many, and every colluder. The others cost far less, and are checked by their last block
    #[arg(long, value_name = "EVERY", default_value = "1", value_parser = clap::value_parser!(u16).range(1..), conflicts_with = "peer")]
    sample: u16,
    /// Span these machines. Run the same command on each. The first writes the report
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = machine, requires = "place", conflicts_with = "districts")]
    machines: Vec<SocketAddr>,
    /// This machine's place in that list, from 0
    #[arg(long, requires = "machines")]
    place: Option<u16>,
    /// Start nothing, and print each machine's nodes, clerks, share of the flow and cities. Give --districts in place of --machines
    #[arg(long)]
    seats: bool,
    /// A new directory for the nodes' disks, removed at the end. A machine that lost power finds them there
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Keep converged estimates here, and start from them in a later run of the same venue
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Threads that hand packets to the hosts [default: a quarter of the cores, at most 6; 12 for a light load on 32 cores]
    #[arg(long, value_name = "THREADS")]
    couriers: Option<usize>,
    /// Share the machine: keep no core for the hub, and hide its lateness from the nodes. The figures are then less exact
    #[arg(long)]
    relaxed: bool,
    /// Keep the daemons to this many cores of their own, so that they are overloaded before the lab is
    #[arg(long, value_name = "CORES")]
    daemon_cores: Option<usize>,
    /// Tell the daemons that their links are this slow, so that a small venue uses relays
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    link_mbit_s: Option<u32>,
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

fn machine(text: &str) -> anyhow::Result<SocketAddr> {
    text.trim().to_socket_addrs()?.find(SocketAddr::is_ipv4).context("it has no IPv4 address")
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self {
            mut options,
            settle,
            start_limit,
            start_anyway,
            no_twin,
            check,
            sample,
            machines,
            place,
            seats,
            dir,
            state,
            couriers,
            relaxed,
            daemon_cores,
            link_mbit_s,
            peer,
        } = self;
        let out = std::mem::take(&mut options.out);
        if place.is_some() {
            options.districts = machines.len().try_into()?;
        }
        let mut setup = Setup {
            peer: Some(peer).filter(|peer| !peer.is_empty()),
            directory: dir,
            state,
            pace: if relaxed { Pace::Stamped } else { Pace::Exact },
            couriers,
            daemon_cores,
            link_mbit_s,
            sample: sample.into(),
            timesheet: Some(out.join("time.md")),
            recording: check.map(|count| Recording { scribe: lab_run::scribe, subscribers: count.into() }),
            ..Setup::new(Script::single(options))
        };
        // Bad options and a bad place for the report are both better found before the run than after it.
        let cast = setup.script.cast()?;
        if seats {
            print_seats(&cast);
            return Ok(ExitCode::SUCCESS);
        }
        let has_twins = cast.coalition.is_some() && !no_twin;
        let plan = format!(
            "{} {:?}",
            serde_json::to_string(&setup.script.options)?,
            (has_twins, check, sample, cast.fingerprint())
        );
        drop(cast);
        if place.is_none_or(|place| place == 0) {
            std::fs::create_dir_all(&out).with_context(|| format!("making {}", out.display()))?;
        }
        let meeting = place.map(|place| Machines::meet(machines, place, plan)).transpose()?;
        let entered = evencast_lab::enter()
            .map_err(|why| anyhow!("{why}. `evencast sim run` takes the same options, and needs none"))?;
        if let Some(meeting) = meeting {
            setup.machines = Arc::new(meeting.hold()?);
        }

        let (line, patience) = (Line::new(), Patience { settle, start_limit, start_anyway });
        let found = evencast_lab::run_with_twins(entered, &setup, (patience, has_twins), &|progress| {
            if let Progress::Starting(variant) = progress {
                line.label(if has_twins { variant.name() } else { "lab" });
            }
            line.show(progress);
        })?;
        drop(line);
        let Some((mut report, clients)) = found else {
            println!("This machine's part is done. The first machine writes the report.");
            return Ok(ExitCode::SUCCESS);
        };
        let verdict =
            check.map(|_| lab_run::record(&clients).map(|it| evencast_checker::judge(&it))).transpose()?;
        if let Some(verdict) = &verdict {
            report.extra.insert("promises".into(), serde_json::to_value(verdict)?);
        }
        let page = evencast_report::write(&out, &report)?;
        print!("{report}");
        print_lab_figures(&report);
        if let Some(verdict) = &verdict {
            print!("{}{verdict}", verdict.tally);
            ensure!(verdict.tally.deliveries > 0, "no order was delivered, so the record shows nothing");
            println!(
                "{}",
                if verdict.is_clean() { "Every promise was kept." } else { "A promise was broken." }
            );
        }
        println!("report: {}", page.display());
        Ok(if verdict.is_none_or(|verdict| verdict.is_clean()) {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }
}

fn print_seats(cast: &Cast) {
    let (venue, roster) = (&cast.venue, cast.roster(cast.venue.ids().take(cast.venue.founders)));
    println!("place nodes honest_clerks share cities");
    for place in BTreeSet::from_iter(&venue.machines) {
        let nodes = Vec::from_iter(venue.ids().filter(|node| venue.machines[node.index()] == *place));
        let clerks =
            nodes.iter().filter(|it| roster.clerks().contains(it) && !venue.colludes[it.index()]).count();
        let share: f64 = nodes.iter().map(|node| venue.shares[node.index()]).sum();
        let cities = BTreeSet::from_iter(
            nodes.iter().map(|&it| venue.network.city_name(venue.network.city_of(it.into()))),
        );
        println!("{place} {} {clerks} {share:.4} {}", nodes.len(), Vec::from_iter(cities).join(","));
    }
}

fn print_lab_figures(report: &Report) {
    let (lab, cost) = (&report.extra["lab"], &report.extra["cost"]);
    let number = |value: &Value| value.as_f64().unwrap_or(0.0);
    let spread = |of: &Value| {
        format!("{} at p50 and {} at p99", Micros(of["p50"].as_f64()), Micros(of["p99"].as_f64()))
    };
    println!(
        "the lab: {:.2} of {} cores, {:.0} packets/s, late by {}; ready after {:.1} s",
        number(&cost["cores_used_by_lab"]),
        lab["cores"],
        number(&lab["packets_per_s"]),
        spread(&lab["lateness_us"]),
        number(&lab["ready_after_s"]),
    );
    println!("head start less the lab's lateness: {}", spread(&lab["head_start_less_lateness_us"]));
    if let Some(others) = report.extra.get("others") {
        let (real, less) = (spread(&others["head_start_us"]), spread(&others["head_start_less_lateness_us"]));
        println!("head start among nodes that were never cut off or lost: {real}; less lateness, {less}");
    }
    if let Some(tape) = report.extra.get("tape") {
        println!(
            "the tape: {} of {} orders, {} marked late; {} of {} nodes lack its last block",
            tape["taped"],
            tape["offered"],
            tape["marked_late"],
            tape["nodes_without_last_block"],
            tape["nodes"],
        );
        if let Some(why) = tape["reading_stopped"].as_str() {
            println!("The tape was not read to its end, since {why}.");
        }
    }
    if report.extra.contains_key("machines") {
        println!(
            "the machines: {}, crossed in {}; their clocks agreed within {}",
            lab["machines"],
            spread(&lab["crossing_us"]),
            Micros(lab["clock_error_us"].as_f64()),
        );
    }
    let handed = cost["orders_per_core_s"]
        .as_f64()
        .map(|it| format!("; {it:.0} orders handed over for each second of CPU"));
    println!(
        "the nodes: {:.2} cores and {:.0} MiB in all{}",
        number(&cost["cores_used_by_nodes"]),
        number(&cost["resident_mib_in_all"]),
        handed.unwrap_or_default(),
    );
}
