//! `evencast sim run` and `evencast sim tape`.

mod progress;

use std::process::ExitCode;

use anyhow::Context;
use evencast_sim::SimOptions;
use evencast_world::RunOptions;

use progress::Display;

const EXAMPLES: &str = "\
Examples:
  evencast sim run --nodes 500 --rate 200 --attack phantom-hops --estimator last-hop
  evencast sim run --nodes 4000 --rate 20000 --flow even --seconds 3 --state sim-state";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Simulate a venue packet by packet, and measure how fair it is
    #[command(after_help = EXAMPLES)]
    Run {
        #[command(flatten)]
        options: Box<RunOptions>,
        #[command(flatten)]
        sim: SimOptions,
    },
    /// Simulate the tape's clerks, and measure how soon orders are final
    Tape(evencast_clerks::benchmark::Options),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (options, sim) = match self {
            Self::Run { options, sim } => (options, sim),
            Self::Tape(options) => {
                println!("{}", evencast_clerks::benchmark::run(&options));
                return Ok(ExitCode::SUCCESS);
            }
        };
        let cannot_write = || format!("cannot write to {}", options.out.display());
        // A long run should not be the way to learn this.
        std::fs::create_dir_all(&options.out).with_context(cannot_write)?;
        let mut display = Display::new();
        let report = evencast_sim::run(&options, &sim, &mut |progress| display.show(progress))?;
        drop(display);
        let page = evencast_report::write(&options.out, &report).with_context(cannot_write)?;
        println!("{report}\nreport: {}", page.display());
        Ok(ExitCode::SUCCESS)
    }
}
