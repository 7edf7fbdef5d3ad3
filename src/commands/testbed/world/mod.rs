//! `evencast world`: looking at the test network and its files without running a venue.

mod check_map;
mod show;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use evencast_measure::Report;
use evencast_netmodel::{Map, Network};
use evencast_world::{ProfileName, RttMatrix, RunOptions, Venue, built_in_scenarios};

const CHECKED_NODES: usize = 4000;
const EXAMPLES: &str = "\
Examples:
  evencast world show --nodes 4000 --profile internet    what a run with these options would be
  evencast world show --scenario mine.toml --all         check a file, and list its events
  evencast world scenarios faults > mine.toml            start from a built-in scenario";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Look at the test network, its files and its reports
    #[command(subcommand, after_help = EXAMPLES)]
    World(World),
}

#[derive(clap::Subcommand)]
pub enum World {
    /// Check the options and files of a run, and describe the venue that they make
    Show {
        #[command(flatten)]
        options: Box<RunOptions>,
        /// Also list every node, event and order
        #[arg(long)]
        all: bool,
    },
    /// List the cities, each with its round trip from the home metro
    Cities {
        /// A CSV of round trips, in place of the built-in map
        #[arg(long, value_name = "FILE")]
        rtt_matrix: Option<PathBuf>,
    },
    /// List the built-in scenarios, or print one
    Scenarios { name: Option<String> },
    /// Compare a profile's round trips between cities with a CSV of measured ones
    CheckMap {
        matrix: PathBuf,
        /// Which network to compare
        #[arg(long, value_enum, default_value_t)]
        profile: ProfileName,
        /// Draws the network
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Make DIR/report.html again from DIR/report.json, and DIR/attacks.json if it is there
    Report { dir: PathBuf },
    /// Print an SVG that shows one order of each of two runs, side by side
    Picture { left_dir: PathBuf, right_dir: PathBuf },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::World(command) = self;
        let text = match command {
            World::Show { options, all } => show::describe(&Venue::build(&options)?, all)?,
            World::Cities { rtt_matrix } => cities(rtt_matrix.as_deref())?,
            World::Scenarios { name } => scenarios(name.as_deref())?,
            World::CheckMap { matrix, profile, seed } => {
                let network = Network::generate(Map::built_in(), profile.profile(), CHECKED_NODES, seed);
                check_map::describe(&RttMatrix::read(&matrix)?, &network)?
            }
            World::Report { dir } => {
                format!("{}\n", evencast_report::write_html(&dir, &read_report(&dir)?)?.display())
            }
            World::Picture { left_dir, right_dir } => {
                evencast_report::picture(&read_report(&left_dir)?, &read_report(&right_dir)?)
                    .context("the two runs drew no publisher in common; give them the same nodes and seed")?
            }
        };
        match std::io::stdout().write_all(text.as_bytes()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(ExitCode::SUCCESS),
        }
    }
}

fn cities(matrix: Option<&Path>) -> anyhow::Result<String> {
    let map = match matrix {
        Some(path) => Arc::new(RttMatrix::read(path)?.into_map()),
        None => Map::built_in(),
    };
    let line = |(id, city): (_, &evencast_netmodel::City)| {
        format!("{:<20}{:>7.1} ms\n", city.name, 2.0 * f64::from(map.one_way_ns(map.home(), id)) / 1e6)
    };
    Ok(map.city_ids().zip(map.cities()).map(line).collect())
}

fn scenarios(wanted: Option<&str>) -> anyhow::Result<String> {
    let Some(wanted) = wanted else {
        let line = |(name, text): &(&str, &str)| {
            format!("{name:<20}{}\n", text.lines().next().unwrap_or("").trim_start_matches("# "))
        };
        return Ok(built_in_scenarios().iter().map(line).collect());
    };
    let found = built_in_scenarios().iter().find(|(name, _)| *name == wanted);
    Ok(found.with_context(|| format!("no built-in scenario is called {wanted:?}"))?.1.to_owned())
}

fn read_report(dir: &Path) -> anyhow::Result<Report> {
    let path = dir.join("report.json");
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}
