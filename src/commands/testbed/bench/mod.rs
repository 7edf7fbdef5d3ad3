use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use evencast_bench::{Figures, Headlines};

const BENCH_HELP: &str = "\
Examples:
  evencast bench node --out results
  evencast bench node --clerks 31 --floor --climb --role ordinary,ordinary-even,spinning,clerk,busiest
  evencast bench node --role busiest --nodes 10000 --out results
  evencast bench node --role ordinary --hostile idle,steady --out results

It needs no root and sends nothing on the machine's network. Three cores play the peers and the
trader, so give it 12 or more. It fails if an order or a copy is lost, wrong or early.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one real node at its full share of a large venue's load, and time it from outside
    #[command(after_help = BENCH_HELP)]
    Node(evencast_bench::Options),
    /// Run real clerks and members among thousands of played publishers, and time the tape
    Venue(evencast_bench::venue::Options),
    #[command(hide = true)]
    Subject { dir: PathBuf },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Node(options) => bench_node(&options),
            Self::Venue(options) => bench_venue(&options),
            Self::Subject { dir } => evencast_bench::subject::run(&dir).map(|()| ExitCode::SUCCESS),
        }
    }
}

fn subject(program: Option<&Path>) -> anyhow::Result<impl Fn() -> std::process::Command + use<>> {
    let program = match program {
        Some(path) => path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?,
        None => std::env::current_exe()?,
    };
    Ok(move || {
        let mut command = std::process::Command::new(&program);
        command.args(["bench", "subject"]);
        command
    })
}

fn bench_venue(options: &evencast_bench::venue::Options) -> anyhow::Result<ExitCode> {
    let figures = evencast_bench::venue::run(options, subject(options.program.as_deref())?)?;
    println!("The figures are in {}\n{figures}", options.out.join("venue.json").display());
    anyhow::ensure!(figures.is_correct(), "the tape lacks orders, is wrong, or differs between daemons");
    Ok(ExitCode::SUCCESS)
}

fn bench_node(options: &evencast_bench::Options) -> anyhow::Result<ExitCode> {
    let all =
        evencast_bench::run(options, subject(options.program.as_deref())?, |figures| println!("{figures}"))?;
    print!("The figures are in {}\n\n{}", options.out.join("node.json").display(), Headlines(&all));
    // A climb ends where the node falls behind, but even then it may show nothing wrong or early.
    let is_sound = |it: &Figures| {
        if it.rate > options.rate { it.orders.wrong + it.bursts.copies_early == 0 } else { it.is_correct() }
    };
    anyhow::ensure!(all.iter().all(is_sound), "orders or copies were lost, wrong or early");
    Ok(ExitCode::SUCCESS)
}
