//! `evencast lab up` and `evencast lab exec`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::Context;
use evencast_lab::{Control, Lab, Listing, Pace, Script, Setup, Timeline};
use evencast_world::{EstimatorName, ProfileName, RunOptions, Vouch};

use super::progress::Line;

pub const EXAMPLES: &str = "\
Examples:
  evencast lab up --attack phantom-hops
  evencast lab exec 3 -- evencast subscribe
  evencast lab exec 0 -- evencast publish 'buy 10 at 99'
  evencast lab exec 0 -- traceroute ADDRESS      (`lab up` lists the addresses)
  evencast lab exec 0 -- evencast probe ADDRESS
  evencast lab kill 3; evencast lab restart 3
  evencast lab partition 4 5; evencast lab heal";

const MOST_LISTED: usize = 40;
const CHECK_EVERY_NS: u64 = 50_000_000;

#[derive(clap::Args)]
pub struct Place {
    /// The lab's directory, which it makes and removes [default: evencast-lab-UID in the temporary directory]
    #[arg(long, value_name = "DIR", env = "EVENCAST_LAB")]
    dir: Option<PathBuf>,
}

impl Place {
    pub fn directory(self) -> anyhow::Result<PathBuf> {
        self.dir.map_or_else(evencast_lab::default_directory, Ok)
    }
}

#[derive(clap::Args)]
pub struct UpArgs {
    /// Members at the start
    #[arg(long, default_value_t = 20, conflicts_with = "workload")]
    nodes: usize,
    /// Draws the network, the keys and the colluders
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How awkward the network is
    #[arg(long, value_enum, default_value_t)]
    profile: ProfileName,
    /// The share of the nodes that collude, from 0 to 1
    #[arg(long, value_name = "FRACTION", default_value_t = 0.15)]
    colluders: f64,
    /// What the colluders do
    #[arg(long, value_name = "NAME")]
    attack: Option<String>,
    /// How senders find their peers' distances
    #[arg(long, value_enum, default_value_t)]
    estimator: EstimatorName,
    /// A CSV of round trips in ms between cities, in place of the built-in map
    #[arg(long, value_name = "FILE")]
    rtt_matrix: Option<PathBuf>,
    /// A directory whose nodes.csv places the nodes. Its orders are not sent
    #[arg(long, value_name = "DIR")]
    workload: Option<PathBuf>,
    /// A timeline of changes and faults, played once from when the venue is ready
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// The roster lists every member's site
    #[arg(long)]
    listed: bool,
    /// Hold an auction every so many ms
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=i64::from(evencast_types::TapeRules::LONGEST_AUCTION_MS)))]
    auction_ms: u32,
    /// Give each of the five busiest honest publishers up to this many posts
    #[arg(long, value_name = "K", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    posts: u8,
    /// Every other honest node borrows those posts
    #[arg(long, requires = "posts")]
    borrow: bool,
    /// This many quiet honest nodes each get a router of their own, and lend their hosts to the others
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "borrow")]
    lenders: usize,
    /// Under an attack, this many lenders withhold their shares
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "borrow")]
    traitors: usize,
    /// The clocks of posts, owners and borrowers are off by anything up to this, which their time sources admit
    #[arg(long, value_name = "MS", requires = "posts")]
    clock_error: Option<f64>,
    /// Keep some cores spinning, as `lab run` does, so that the lab is late by microseconds only
    #[arg(long)]
    exact: bool,
    /// Tell the daemons that their links are this slow, so that a small venue uses relays
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    link_mbit_s: Option<u32>,
    #[command(flatten)]
    place: Place,
}

impl UpArgs {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self {
            nodes,
            seed,
            profile,
            colluders,
            attack,
            estimator,
            rtt_matrix,
            workload,
            scenario,
            listed,
            auction_ms,
            posts,
            borrow,
            lenders,
            traitors,
            clock_error,
            exact,
            link_mbit_s,
            place,
        } = self;
        let options = RunOptions {
            nodes,
            auction_ms,
            seed,
            profile,
            colluders,
            attack,
            estimator,
            rtt_matrix,
            workload,
            scenario,
            vouch: if listed { Vouch::All } else { Vouch::default() },
            pin_subnets: listed,
            posts,
            borrow,
            lenders,
            traitors,
            clock_error,
            ..RunOptions::default()
        };
        let setup = Setup {
            pace: if exact { Pace::Exact } else { Pace::Stamped },
            directory: Some(place.directory()?),
            link_mbit_s,
            ..Setup::new(Script::single(options))
        };
        let mut lab = Lab::start(evencast_lab::enter()?, setup)?;
        let control = Control::open(&lab)?;
        print_nodes(&lab.publish_listing()?, &lab);

        let line = Line::new();
        line.label("lab");
        lab.await_ready(Duration::MAX, &|progress| line.show(progress))?;
        drop(line);
        println!("The venue is ready. In another terminal, try `evencast lab exec 0 -- evencast status`.");
        println!("Ctrl-C stops it and removes {}.", lab.directory().display());

        let clock = lab.clock();
        let mut timeline = Timeline::new(&lab.venue().events, clock.now_ns());
        loop {
            timeline.play(&mut lab, clock.now_ns() + CHECK_EVERY_NS, |_, _| {})?;
            control.serve(&mut lab);
            if let Err(ending) = lab.check() {
                eprintln!("{ending}\nIt stays down until `evencast lab restart`.");
            }
        }
    }
}

fn print_nodes(listing: &Listing, lab: &Lab) {
    println!("{:>4}  {:<16} {:<16} {:<16} {:>18}", "node", "name", "city", "address", "round trip from 0");
    for node in listing.nodes.iter().take(MOST_LISTED) {
        let round_trip_ms =
            lab.venue().network.round_trip_ns(listing.nodes[0].id.into(), node.id.into()) as f64 / 1e6;
        println!(
            "{:>4}  {:<16} {:<16} {:<16} {round_trip_ms:>15.2} ms{}",
            node.id,
            node.name.escape_debug().to_string(),
            node.city.escape_debug().to_string(),
            node.address.ip(),
            if node.colluder { "  colluder" } else { "" },
        );
    }
    if listing.nodes.len() > MOST_LISTED {
        println!("All {} are in {}.", listing.nodes.len(), lab.directory().join("lab.json").display());
    }
}

#[derive(clap::Args)]
pub struct ExecArgs {
    /// A node's number or name
    node: String,
    #[command(flatten)]
    place: Place,
    /// The program and its arguments. `evencast` is this same executable
    #[arg(required = true, trailing_var_arg = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

impl ExecArgs {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let listing = Listing::read(&self.place.directory()?)?;
        let (program, arguments) = self.command.split_first().context("no command was given")?;
        let mut command = match program == "evencast" {
            true => Command::new(std::env::current_exe()?),
            false => Command::new(program),
        };
        listing.visit(listing.node(&self.node)?, command.args(arguments))?;
        Err(command.exec()).with_context(|| format!("running {}", program.display()))
    }
}
