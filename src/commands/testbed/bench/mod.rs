use std::path::PathBuf;
use std::process::ExitCode;

const BENCH_HELP: &str = "\
Examples:
  evencast bench node --out results
  evencast bench node --role busiest --nodes 10000 --out results
  evencast bench node --role ordinary --hostile idle,steady --out results

It needs no root and sends nothing on the machine's network. Three cores play the peers and the
trader, so give it 12 or more. It fails if an order or a copy is lost, wrong or early.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one real node at its full share of a large venue's load, and time it from outside
    #[command(after_help = BENCH_HELP)]
    Node(evencast_bench::Options),
    #[command(hide = true)]
    Subject { dir: PathBuf },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Node(options) => bench_node(&options),
            Self::Subject { dir } => evencast_bench::subject::run(&dir).map(|()| ExitCode::SUCCESS),
        }
    }
}

fn bench_node(options: &evencast_bench::Options) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe()?;
    let subject = || {
        let mut command = std::process::Command::new(&program);
        command.args(["bench", "subject"]);
        command
    };
    let all = evencast_bench::run(options, subject, |figures| println!("{figures}"))?;
    println!("The figures are in {}", options.out.join("node.json").display());
    anyhow::ensure!(
        all.iter().all(|figures| figures.is_correct()),
        "orders or copies were lost, wrong or early"
    );
    Ok(ExitCode::SUCCESS)
}
