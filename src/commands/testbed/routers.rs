//! `evencast routers`.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{ValueEnum, value_parser};
use evencast_routers::{
    Facts, Layout, Leak, MOST_POSTED_HEAD_START_US, Outcome, Recipe, Trial, Trick, flood_leak, try_posts,
    try_venue,
};

use crate::commands::operate::text::print;

const EXAMPLES: &str = "\
Examples:
  evencast routers run --seed 3
  evencast routers run --seed 1-30 --members 8,20 --jobs 8 --json routers.json
  evencast routers run --seed 3 --trick held-queue --facts none --daemon /usr/local/bin/evencast

It needs `ip` and no root, and sends nothing on the machine's network. It exits with 1 if a venue is unfair.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start venues on networks drawn from seeds, and judge who reads when
    #[command(after_help = EXAMPLES)]
    Run(RunArgs),
    /// Make every long haul lopsided, give three members a fleet of posts, and hold their orders to 2 ms
    Posts {
        #[command(flatten)]
        worlds: Worlds,
        /// Write every figure here
        #[arg(long)]
        json: Option<PathBuf>,
    },
    /// Print the networks that seeds draw
    Show(Worlds),
    /// Measure how many honest probes a flooded router answers
    Flood {
        /// Forged packets a second, in each prober's name
        #[arg(long, value_delimiter = ',', default_value = "10,50,200", value_parser = value_parser!(u32).range(1..=10_000))]
        rate: Vec<u32>,
        /// How many probes each of 100 probers sends
        #[arg(long, default_value_t = 30)]
        rounds: u32,
    },
}

#[derive(clap::Args)]
pub struct Worlds {
    /// Seeds, or ranges such as 1-30
    #[arg(long, value_delimiter = ',', default_value = "1", value_parser = parse_seeds)]
    seed: Vec<RangeInclusive<u64>>,
    /// The sizes of venue to draw from each seed
    #[arg(long, value_delimiter = ',', default_value = "8", value_parser = value_parser!(u8).range(Recipe::MEMBERS))]
    members: Vec<u8>,
    /// In place of the one that is drawn
    #[arg(long)]
    layout: Option<Layout>,
    /// One for each liar, such as routed-block+forged-hops, in place of those that are drawn. With no value, nobody lies
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    trick: Option<Vec<Trick>>,
    /// Draw no ECMP branch that is slower than the one beside it
    #[arg(long)]
    equal_ecmp: bool,
}

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    worlds: Worlds,
    /// What the venue file says. Each gets a run of its own
    #[arg(long, value_delimiter = ',', default_value = "none,listed")]
    facts: Vec<Facts>,
    /// The evencast binary to run on every host [default: this one]
    #[arg(long)]
    daemon: Option<PathBuf>,
    /// List no inlets, as a daemon of wire 4 needs
    #[arg(long)]
    no_inlets: bool,
    /// How many venues run at once
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..))]
    jobs: u8,
    /// How many orders each honest member publishes
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u16).range(1..=1000))]
    orders: u16,
    /// The longest wait for every honest node to say `fair`, in seconds
    #[arg(long, default_value_t = 90)]
    patience: u64,
    /// A further wait before the orders, in seconds
    #[arg(long, default_value_t = 0)]
    settle: u64,
    /// Judge lateness by the senders' credits, since this machine may delay every copy
    #[arg(long)]
    busy: bool,
    /// Give the daemons these dice, so that a run can be repeated [default: they draw their own]
    #[arg(long)]
    luck: Option<u16>,
    /// Write every figure here, for each pair of members too
    #[arg(long)]
    json: Option<PathBuf>,
}

fn parse_seeds(text: &str) -> anyhow::Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let seeds = first.parse()?..=last.parse()?;
    ensure!((1..=10_000).contains(&seeds.clone().take(10_001).count()), "a range holds 1 to 10,000 seeds");
    Ok(seeds)
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let isolate = || evencast_netns::isolate().context("cannot make a user namespace");
        match self {
            Self::Run(args) => return isolate().and_then(|()| args.run()),
            Self::Posts { worlds, json } => return isolate().and_then(|()| run_posts(&worlds, json)),
            Self::Show(worlds) => {
                let worlds: Vec<_> =
                    worlds.recipes()?.iter().map(|it| format!("seed {}: {}", it.seed, it.draw())).collect();
                print(worlds.join("\n").trim_end())?;
            }
            Self::Flood { rate, rounds } => {
                isolate()?;
                for per_s in rate {
                    let Leak { probes, errors, echoes } = flood_leak(per_s, 100, rounds)?;
                    println!(
                        "{per_s} a second for each prober: of {probes} probes, {errors} drew an error and {echoes} an echo"
                    );
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Worlds {
    fn recipes(&self) -> anyhow::Result<Vec<Recipe>> {
        let mut recipes = Vec::new();
        for members in self.members.iter().map(|&members| usize::from(members)) {
            let liars = self.trick.as_ref().map_or(0, Vec::len);
            ensure!(liars * 2 < members, "{liars} liars are too many for {members} members");
            let recipe = |seed| Recipe {
                seed,
                members,
                layout: self.layout,
                tricks: self.trick.clone(),
                has_equal_ecmp: self.equal_ecmp,
            };
            recipes.extend(self.seed.iter().cloned().flatten().map(recipe));
        }
        Ok(recipes)
    }
}

impl RunArgs {
    fn run(self) -> anyhow::Result<ExitCode> {
        let daemon = self.daemon.clone().map_or_else(std::env::current_exe, Ok)?;
        let daemon = daemon.canonicalize().with_context(|| format!("cannot find {}", daemon.display()))?;
        let trial = |recipe: &Recipe, facts| Trial {
            recipe: recipe.clone(),
            facts,
            lists_inlets: !self.no_inlets,
            daemon: daemon.clone(),
            orders: self.orders.into(),
            patience: Duration::from_secs(self.patience),
            settle: Duration::from_secs(self.settle),
            is_busy: self.busy,
            luck: self.luck,
        };
        let recipes = self.worlds.recipes()?;
        let trials =
            Mutex::new(recipes.iter().flat_map(|it| self.facts.iter().map(|&facts| trial(it, facts))));
        let next = || trials.lock().expect("no holder panics").next();
        let work = || std::iter::from_fn(next).map(|trial| try_and_print(&trial)).collect::<Vec<_>>();

        println!("Times are in us, and start in s. Gain and late count from what a member is due.");
        println!(
            "seed members facts     start    gain   early    late  spread head start  rig  liars: faults"
        );
        let outcomes: Vec<_> = std::thread::scope(|scope| {
            let workers: Vec<_> = (0..self.jobs).map(|_| scope.spawn(work)).collect();
            workers.into_iter().flat_map(|worker| worker.join().expect("no trial panics")).collect()
        });
        let (tried, mut outcomes) = (outcomes.len(), outcomes.into_iter().flatten().collect::<Vec<_>>());
        outcomes.sort_by_key(|outcome| (outcome.members, outcome.seed, outcome.facts));
        if let Some(path) = &self.json {
            std::fs::write(path, serde_json::to_vec(&outcomes)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let fair = outcomes.iter().filter(|outcome| outcome.faults.is_empty()).count();
        println!("{fair} of {tried} venues were fair");
        Ok(if fair == tried { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn run_posts(worlds: &Worlds, json: Option<PathBuf>) -> anyhow::Result<ExitCode> {
    let (daemon, recipes, mut outcomes) = (std::env::current_exe()?, worlds.recipes()?, Vec::new());
    println!(
        "Head starts are in us. `usual` is the median of the worst owner, and `direct` that of a member with no posts."
    );
    println!("  seed posts   usual     p99  direct  liars");
    for recipe in &recipes {
        match try_posts(recipe, &daemon) {
            Ok(it) => {
                let liars = it.tricks.iter().map(Trick::to_string).collect::<Vec<_>>().join(" ");
                let (own, direct_us) = (it.through_posts, it.direct.usual_us);
                println!(
                    "{:6} {:5} {:7} {:7} {direct_us:7}  {liars}",
                    it.seed, it.posts, own.usual_us, own.p99_us
                );
                outcomes.push(it);
            }
            Err(error) => println!("{:6} error: {error:#}", recipe.seed),
        }
    }
    if let Some(path) = json {
        std::fs::write(&path, serde_json::to_vec(&outcomes)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let fair = outcomes.iter().filter(|it| it.through_posts.usual_us <= MOST_POSTED_HEAD_START_US).count();
    println!("{fair} of {} venues were fair", recipes.len());
    Ok(if fair == recipes.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("none is hidden").get_name().into()
}

/// None if the venue could not be run.
fn try_and_print(trial: &Trial) -> Option<Outcome> {
    let which = format!("{:4} {:7} {:9}", trial.recipe.seed, trial.recipe.members, name(&trial.facts));
    let outcome = try_venue(trial).inspect_err(|error| println!("{which} error: {error:#}")).ok()?;
    let start = outcome.start_s.map_or("never".into(), |seconds| format!("{seconds:.0}"));
    let it = &outcome.figures;
    let queued =
        Some(it.queued_us).filter(|&us| us >= 500).map(|us| format!(" (sharers of a queue: {us} us late)"));
    println!(
        "{which} {start:>5} {:7} {:7} {:7} {:7} {:10} {:4}  {}: {}{}",
        it.gain_us,
        it.early_us,
        it.late_us,
        it.spread_us,
        it.head_start_us,
        outcome.rig_error_us,
        outcome.tricks.iter().map(Trick::to_string).collect::<Vec<_>>().join(" "),
        if outcome.faults.is_empty() { "fair".into() } else { outcome.faults.join("; ") },
        queued.unwrap_or_default(),
    );
    Some(outcome)
}
