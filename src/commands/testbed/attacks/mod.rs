//! `evencast sim attacks`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use evencast_colluders::table::{Row, Table};
use evencast_colluders::{Attack, Tactic, Trick, search};
use evencast_sim::{Cipher, SimOptions, Twins};
use evencast_world::{EstimatorName, ProfileName, RunOptions, Venue, Vouch};
use indicatif::{ProgressBar, ProgressStyle};

const EXAMPLES: &str = "\
Examples:
  evencast sim attacks                                 every attack against three estimators
  evencast sim attacks --list                          what each attack does
  evencast sim attacks --attack flood-router:lie=8ms:start=2s --estimator anchor --seconds 60
  evencast sim attacks --search 64 --estimator anchor  let the colluders look for what pays";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the table of attacks against estimators
    #[command(after_help = EXAMPLES)]
    Attacks(Attacks),
}

#[derive(clap::Args)]
pub struct Attacks {
    /// Rows of the table: names joined by +, then any of :lie=30ms :start=5s :form=NAME :without=NAME [default: each, host-only and all]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    attack: Vec<Attack>,
    /// Give each form of those attacks a row of its own
    #[arg(long, conflicts_with = "search")]
    each_form: bool,
    /// Give each attack that those are made of a row of its own
    #[arg(long, conflicts_with_all = ["search", "each_form"])]
    each_attack: bool,
    /// The estimators to attack
    #[arg(long, value_enum, value_delimiter = ',', default_value = "anchor,last-hop,direct-ping")]
    estimator: Vec<EstimatorName>,
    /// The networks to attack them on
    #[arg(long, value_enum, value_delimiter = ',', default_value = "clean")]
    profile: Vec<ProfileName>,
    /// Members of the venue
    #[arg(long, default_value_t = 100)]
    nodes: usize,
    /// The share of them that collude
    #[arg(long, value_name = "FRACTION", default_value_t = 0.15)]
    colluders: f64,
    /// Orders a second, over the whole venue
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
    /// How long to measure, from when estimates have converged
    #[arg(long, default_value_t = 20.0)]
    seconds: f64,
    /// Whose subnet and last link the venue file vouches for, with lengths that it takes from the model
    #[arg(long, value_enum, default_value_t)]
    vouch: Vouch,
    /// The most credit for the last link of a pinned subnet that is not vouched for [default: 0]
    #[arg(long, value_name = "MS")]
    max_last_link: Option<f64>,
    /// Have the venue file pin each member's true subnet, and credit nothing outside those
    #[arg(long)]
    pin_subnets: bool,
    /// Give each of the five busiest honest publishers posts at this many sites
    #[arg(long, value_name = "K", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    posts: u8,
    /// The share of honest probes that a flooded router still answers
    #[arg(long, value_name = "FRACTION", default_value_t = RunOptions::default().flood_leak)]
    flood_leak: f64,
    /// Start measuring after this many virtual seconds, even if some nodes are not ready
    #[arg(long, value_name = "SECONDS", default_value_t = SimOptions::default().warm_up_limit)]
    warm_up_limit: u32,
    /// Start measuring no sooner than this many virtual seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    warm_up_least: u32,
    /// The first seed
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many seeds to run. A row shows the worst
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1000))]
    seeds: u64,
    /// Also make a second honest run, to show how much of a gain is noise
    #[arg(long)]
    noise: bool,
    /// Try this many combinations of the attacks, with their seats, sizes and starts, and rank them
    #[arg(long, value_name = "TRIALS", conflicts_with = "seeds")]
    search: Option<usize>,
    /// How many runs go side by side [default: as many as the cores allow]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    jobs: Option<u16>,
    /// Threads for each run
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: u16,
    /// Write every seed's figures to DIR/attacks.json, and the table to DIR/attacks.html, as they come
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Say what each attack and each of its forms does, and run nothing
    #[arg(long, exclusive = true)]
    list: bool,
    /// Print the attack of each row, as --attack takes it, and run nothing
    #[arg(long)]
    names: bool,
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Attacks(attacks) = self;
        if attacks.list {
            list();
            return Ok(ExitCode::SUCCESS);
        }
        if attacks.names {
            attacks.attacks().iter().for_each(|attack| println!("{attack}"));
            return Ok(ExitCode::SUCCESS);
        }
        if let Some(dir) = &attacks.out {
            std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        }
        let table = attacks.measure()?;
        print!("{table}");
        attacks.write(&table)?;
        Ok(ExitCode::SUCCESS)
    }
}

fn list() {
    println!(
        "{:16} Everything below, but for skip-hold, flood-post, flood-lending, lost-opening and what needs power over routers.",
        "all"
    );
    println!("{:16} As all, without the forms marked *.", "host-only");
    println!(
        "{:16} Those need a prefix or an address routed to the colluder, or a router that forwards broadcasts.",
        ""
    );
    for &tactic in Tactic::CATALOGUE {
        println!("\n{:16} {}", tactic.name(), tactic.summary());
        for form in Trick::forms_of(tactic) {
            let mark = if form.needs_routing() { '*' } else { ' ' };
            println!("  {mark} form={form:26} {}", form.summary());
        }
    }
}

impl Attacks {
    fn write(&self, table: &Table) -> anyhow::Result<()> {
        if let Some(dir) = &self.out {
            evencast_report::write_attacks(dir, table)
                .with_context(|| format!("cannot write in {}", dir.display()))?;
        }
        Ok(())
    }

    fn measure(&self) -> anyhow::Result<Table> {
        let Self { nodes, colluders, rate, seconds, seed, vouch, max_last_link, pin_subnets, .. } = *self;
        let base = RunOptions {
            nodes,
            colluders,
            rate,
            seconds,
            seed,
            vouch,
            max_last_link,
            pin_subnets,
            flood_leak: self.flood_leak,
            posts: self.posts,
            ..RunOptions::default()
        };
        ensure!(
            !Venue::build(&base)?.colluders().is_empty(),
            "no node colludes; raise --colluders or --nodes"
        );
        let sim = SimOptions {
            threads: Some(self.threads),
            cipher: Cipher::StandIn,
            no_noise: !self.noise,
            // A stall hits one twin's order and not the other's, and would pass for a gain.
            no_stalls: true,
            warm_up_limit: self.warm_up_limit,
            warm_up_least: self.warm_up_least,
            ..SimOptions::default()
        };
        let rows = self.rows();
        let networks =
            self.profile.iter().flat_map(|&profile| self.estimator.iter().map(move |&it| (profile, it)));
        let trials =
            self.search.map_or(rows.len() * self.seeds as usize, |trials| trials * networks.clone().count());
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} twin runs, {eta} left")?;
        let bar = ProgressBar::new(trials as u64)
            .with_style(style)
            .with_finish(indicatif::ProgressFinish::AndClear);
        let cores = std::thread::available_parallelism()?.get();
        let jobs = self.jobs.map_or(cores.div_ceil(self.threads.into()), usize::from);
        let mut twins = Twins::new(sim);
        twins.side_by_side = jobs >= 2 * trials;
        let run = |options: &RunOptions| twins.run(options).inspect(|_| bar.inc(1));

        let Some(trials) = self.search else {
            return Table::fill(&base, rows, self.seeds, jobs, &run, &|table| self.write(table));
        };
        let all = Attack::new(self.attack.iter().flat_map(|attack| attack.tactics()).copied());
        let all = if self.attack.is_empty() { Attack::all() } else { all };
        let mut table = Table::new(&base);
        for (profile, estimator) in networks {
            let base = RunOptions { profile, estimator, ..base.clone() };
            table.rows.extend(search(&base, all.tactics(), trials, jobs, &run)?.rows);
        }
        Ok(table)
    }

    fn attacks(&self) -> Vec<Attack> {
        let catalogue = Tactic::CATALOGUE.iter().map(|&tactic| Attack::new([tactic]));
        let catalogue = catalogue.chain(Attack::bundles().map(|(_, bundle)| bundle));
        let mut attacks = if self.attack.is_empty() { catalogue.collect() } else { self.attack.clone() };
        if self.each_attack || self.each_form {
            attacks = attacks.iter().flat_map(Attack::each_tactic).collect();
        }
        if self.each_form {
            attacks = attacks.iter().flat_map(Attack::each_form).collect();
        }
        attacks
    }

    fn rows(&self) -> Vec<Row> {
        let (attacks, mut rows) = (self.attacks(), Vec::new());
        for &profile in &self.profile {
            for attack in &attacks {
                let row = |&estimator| Row { attack: attack.clone(), profile, estimator, scores: Vec::new() };
                rows.extend(self.estimator.iter().map(row));
            }
        }
        rows
    }
}
