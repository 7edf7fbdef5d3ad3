//! `evencast check`: holds what clients sent and got back against the guarantees.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use evencast_checker::campaign::clients::{self, Clients};
use evencast_checker::campaign::{Interface, lab, virtual_time};
use evencast_checker::record::{self, TimedFact};
use evencast_checker::{Verdict, judge};
use evencast_client::{Endpoint, Target};
use evencast_config::ApiConfig;
use evencast_lab::Entered;
use evencast_world::{EstimatorName, Vouch};
use indicatif::ProgressBar;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Hold what clients sent and got back against the guarantees; exits with 1 if one is broken
    #[command(subcommand)]
    Check(Check),
}

#[derive(clap::Subcommand)]
pub enum Check {
    /// Judge a saved record
    Record { file: PathBuf },
    /// Play drawn faults on small venues in virtual time
    Sim {
        /// How many seeds to play
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        seeds: u32,
        /// The first of them
        #[arg(long, default_value_t = 1)]
        seed: u32,
        /// The size of every venue [default: drawn, from 4 to 16, or to 31 with relays]
        #[arg(long, value_parser = clap::value_parser!(u16).range(4..=300))]
        nodes: Option<u16>,
        /// Orders a second, over the whole venue [default: drawn, from 20 to 500]
        #[arg(long, value_parser = rate())]
        rate: Option<u32>,
        /// What 15% of the nodes do meanwhile, such as withhold
        #[arg(long, value_name = "NAME")]
        attack: Option<String>,
        /// First keep some nodes away for longer than their peers retain
        #[arg(long)]
        gaps: bool,
        /// First have a publisher lose two disks, and build on orders that it had passed over
        #[arg(long, conflicts_with = "gaps")]
        revival: bool,
        /// Have reads of logs fail for a while, batches damaged, and old disks copied from running nodes
        #[arg(long)]
        damage: bool,
        /// Use the product's estimator, so that a node with a new disk must survey again
        #[arg(long)]
        surveys: bool,
        /// Have members join and leave, and rotate and revoke their keys
        #[arg(long, conflicts_with = "revival")]
        rosters: bool,
        /// How many rounds of 45 s each seed plays. With more than one, logs wrap
        #[arg(long, default_value_t = 1, conflicts_with = "revival", value_parser = clap::value_parser!(u16).range(1..=100))]
        rounds: u16,
        #[command(flatten)]
        ways: Ways,
        /// Save the verdict, and the record and the faults of each seed that breaks a promise
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Play drawn faults on real daemons in the lab, and watch their memory
    Lab {
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=600))]
        minutes: u16,
        /// Have members join and leave, and rotate and revoke their keys
        #[arg(long)]
        rosters: bool,
        /// Orders a second, over the whole venue
        #[arg(long, default_value_t = 200, value_parser = rate())]
        rate: u32,
        #[command(flatten)]
        venue: LabVenue,
    },
    /// In the lab, time a cut-off node's warning, and a node's catching up after 30 s away
    Absence {
        /// Orders a second, over the whole venue
        #[arg(long, default_value_t = 20_000, value_parser = rate())]
        rate: u32,
        #[command(flatten)]
        venue: LabVenue,
    },
    /// In the lab, shorten a node's routes while it is down, and start it with its estimates, then with none
    Reroute {
        /// Orders a second, over the whole venue
        #[arg(long, default_value_t = 1000, value_parser = rate())]
        rate: u32,
        #[command(flatten)]
        venue: LabVenue,
    },
    /// Load a test venue of your own with random orders, while you make the faults
    ///
    /// It must have no other traders. Keep every disk, and have all nodes up again before the time is over.
    Venue {
        /// The client API of each node
        #[arg(required = true, value_name = "API")]
        apis: Vec<Endpoint>,
        /// The credential that they all ask for
        #[arg(long, value_name = "FILE")]
        credential_file: Option<PathBuf>,
        /// The interfaces that traders and subscribers use
        #[arg(long, value_enum, value_delimiter = ',', default_value = "rust")]
        clients: Vec<Interface>,
        #[arg(long, default_value_t = 60)]
        seconds: u32,
        /// Orders a second, over the whole venue
        #[arg(long, default_value_t = 200, value_parser = rate())]
        rate: u32,
        /// Save the record and the verdict
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct LabVenue {
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(4..=100))]
    nodes: u16,
    /// The interfaces that traders and subscribers use
    #[arg(long, value_enum, value_delimiter = ',', default_value = "rust")]
    clients: Vec<Interface>,
    /// Have writers that fence each other and lapse, in place of traders and subscribers
    #[arg(long, conflicts_with = "clients")]
    writers: bool,
    /// Draws the network, the orders and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How senders find their peers' distances
    #[arg(long, value_enum, default_value_t)]
    estimator: EstimatorName,
    /// Whose subnet and last link the venue file vouches for
    #[arg(long, value_enum, default_value_t)]
    vouch: Vouch,
    /// Have each node keep only this much log, so that there are gaps
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..=1024))]
    retention_mib: Option<u32>,
    /// Give each signed roster to only two nodes, which must pass it on
    #[arg(long)]
    signers: bool,
    #[command(flatten)]
    ways: Ways,
    /// Save the record, the verdict, and each daemon's memory in every second
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

/// What a campaign adds to the plain venue and its faults.
#[derive(clap::Args)]
pub struct Ways {
    /// Put half of the venue in one city, and have relays carry the orders there
    #[arg(long)]
    relays: bool,
    /// Give the busiest publishers posts in this many metros, which fail too
    #[arg(long, value_name = "K", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=12))]
    posts: u8,
    /// Also restart the nodes one at a time, between two starts of a publisher whose clock goes back
    #[arg(long)]
    rolling: bool,
}

fn rate() -> impl clap::builder::TypedValueParser<Value = u32> {
    clap::value_parser!(u32).range(1..=100_000)
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Check(check) = self;
        let is_clean = match check {
            Check::Record { file } => report(&record::read(&file)?, &[], None)?,
            Check::Sim {
                seeds,
                seed,
                nodes,
                rate,
                attack,
                gaps,
                revival,
                damage,
                rosters,
                surveys,
                rounds,
                ways,
                out,
            } => {
                let setup = virtual_time::Setup {
                    nodes: nodes.map(usize::from),
                    rate_per_s: rate.map(f64::from),
                    attack,
                    has_gaps: gaps,
                    has_revival: revival,
                    has_damage: damage,
                    has_surveys: surveys,
                    has_roster_changes: rosters,
                    earlier_rounds: rounds - 1,
                    has_relays: ways.relays,
                    posts: ways.posts,
                    is_rolling: ways.rolling,
                    ..Default::default()
                };
                simulate(seed.into(), seeds.into(), &setup, make(&out)?)?
            }
            Check::Lab { minutes, rosters, rate, venue } => {
                let length = Duration::from_secs(u64::from(minutes) * 60);
                venue.play(rate, |entered, setup, progress| {
                    lab::storm(entered, setup, length, rosters, progress)
                })?
            }
            Check::Absence { rate, venue } => venue.play(rate, lab::absence)?,
            Check::Reroute { rate, venue } => venue.play(rate, lab::reroute)?,
            Check::Venue { apis, credential_file, clients: interfaces, seconds, rate, out } => {
                let out = make(&out)?;
                let credential = ApiConfig { credential_file, ..ApiConfig::default() }.credential()?;
                let target = |api| Target { credential: credential.clone(), ..Target::new(api) };
                let targets: Vec<_> = apis.into_iter().map(target).collect();
                let clients = Clients::start(clients::Setup {
                    publishers: targets.clone(),
                    subscribers: targets,
                    interfaces,
                    has_visitors: true,
                    has_writers: false,
                    rate_per_s: rate.into(),
                    seed: 1,
                })?;
                std::thread::sleep(Duration::from_secs(seconds.into()));
                report(&clients.finish()?, &[], out)?
            }
        };
        println!("{}", if is_clean { "Every promise was kept." } else { "A promise was broken." });
        Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Before the run, so that a bad path does not cost it.
fn make(out: &Option<PathBuf>) -> anyhow::Result<Option<&Path>> {
    if let Some(out) = out {
        std::fs::create_dir_all(out).with_context(|| format!("making {}", out.display()))?;
    }
    Ok(out.as_deref())
}

/// `crashes` are the last words of daemons that stopped by themselves.
fn save(verdict: &Verdict, crashes: &[String], out: &Path) -> anyhow::Result<()> {
    let mut json = serde_json::to_value(verdict)?;
    json["crashes"] = crashes.into();
    Ok(std::fs::write(out.join("verdict.json"), json.to_string())?)
}

fn report(record: &[TimedFact], crashes: &[String], out: Option<&Path>) -> anyhow::Result<bool> {
    let verdict = judge(record);
    if let Some(out) = out {
        save(&verdict, crashes, out)?;
        record::write(&out.join("record.jsonl"), record)?;
    }
    crashes.iter().for_each(|crash| println!("CRASH: {crash}"));
    print!("{}{verdict}", verdict.tally);
    anyhow::ensure!(
        verdict.tally.deliveries + verdict.tally.counted > 0,
        "no order was delivered, so the record shows nothing"
    );
    Ok(verdict.is_clean() && crashes.is_empty())
}

fn simulate(first: u64, count: u64, setup: &virtual_time::Setup, out: Option<&Path>) -> anyhow::Result<bool> {
    let bar = ProgressBar::new(count);
    let verdicts = virtual_time::judge_seeds(first..first + count, setup, || bar.inc(1))?;
    bar.finish_and_clear();
    let (mut total, mut failed) = (Verdict::default(), 0);
    for (seed, verdict) in &verdicts {
        total.add(verdict);
        if verdict.is_clean() {
            continue;
        }
        failed += 1;
        print!("seed {seed}\n{verdict}");
        if let Some(out) = out {
            record::write(&out.join(format!("{seed}.jsonl")), &virtual_time::run(*seed, setup)?)?;
            let faults = virtual_time::faults(*seed, setup)?.into_iter();
            let lines: String = faults.map(|cue| format!("{:6} ms  {:?}\n", cue.at_ms, cue.what)).collect();
            std::fs::write(out.join(format!("{seed}.faults")), lines)?;
        }
    }
    print!("{failed} of {count} seeds broke a promise\n{}", total.tally);
    out.map(|out| save(&total, &[], out)).transpose()?;
    Ok(failed == 0)
}

impl LabVenue {
    fn play(
        self,
        rate: u32,
        campaign: impl FnOnce(Entered, lab::Setup, &dyn Fn(u64, u64)) -> anyhow::Result<lab::Outcome>,
    ) -> anyhow::Result<bool> {
        let (out, entered) = (make(&self.out)?, evencast_lab::enter()?);
        let Self { nodes, seed, estimator, vouch, retention_mib, clients, signers, ways, .. } = self;
        let setup = lab::Setup {
            has_writers: self.writers,
            interfaces: clients,
            has_own_files: signers,
            has_relays: ways.relays,
            posts: ways.posts,
            is_rolling: ways.rolling,
            nodes: nodes.into(),
            rate_per_s: rate.into(),
            seed,
            estimator,
            vouch,
            retention_mib,
        };
        let bar = ProgressBar::no_length();
        let progress = |second, seconds| {
            bar.set_length(seconds);
            bar.set_position(second);
        };
        let outcome = campaign(entered, setup, &progress)?;
        bar.finish_and_clear();
        if let Some(out) = out {
            std::fs::write(out.join("memory.json"), serde_json::to_vec(&outcome.memory)?)?;
        }
        print!("{}", outcome.memory);
        report(&outcome.record, &outcome.crashes, out)
    }
}
