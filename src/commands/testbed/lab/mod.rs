//! `evencast lab` and `evencast demo`.

mod demo;
mod faults;
mod lopsided;
mod progress;
mod run;
mod up;

use std::path::PathBuf;
use std::process::ExitCode;

use evencast_types::NodeId;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a venue with liars in it, and compare four ways of finding a peer's distance
    Demo(demo::Args),
    /// Run real nodes on an emulated network, with no root and no link to this machine's own
    #[command(subcommand)]
    Lab(LabCommand),
}

#[derive(clap::Subcommand)]
pub enum LabCommand {
    /// Play orders through a venue, and measure how fair it was
    #[command(after_help = run::EXAMPLES)]
    Run(Box<run::Args>),
    /// Keep a venue running until Ctrl-C
    #[command(after_help = up::EXAMPLES)]
    Up(Box<up::UpArgs>),
    /// Run a program on one of the hosts of `evencast lab up`
    #[command(after_help = up::EXAMPLES)]
    Exec(up::ExecArgs),
    #[command(flatten)]
    Fault(faults::Command),
    /// What the lab runs on each of its hosts
    #[command(hide = true)]
    Host {
        directory: PathBuf,
        node: u16,
        #[arg(long)]
        colludes: bool,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(args) => args.run(),
            Self::Lab(LabCommand::Run(args)) => args.run(),
            Self::Lab(LabCommand::Up(args)) => args.run(),
            Self::Lab(LabCommand::Exec(args)) => args.run(),
            Self::Lab(LabCommand::Fault(command)) => command.run(),
            Self::Lab(LabCommand::Host { directory, node, colludes }) => {
                evencast_lab::run_host(&directory, NodeId(node), colludes).map(|()| ExitCode::SUCCESS)
            }
        }
    }
}
