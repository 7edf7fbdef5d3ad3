//! The test network's subcommands, which the production binary lacks.

mod attacks;
mod bench;
mod check;
mod lab;
mod routers;
mod sim;
mod world;

use std::process::ExitCode;

#[global_allocator]
static HEAP: evencast_heap::Heap = evencast_heap::Heap;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Measure this machine
    #[command(subcommand)]
    Bench(bench::Command),
    #[command(flatten)]
    Lab(lab::Command),
    /// Run whole venues on real Linux routers, with shapes drawn from a seed
    #[command(subcommand)]
    Routers(routers::Command),
    /// Run a venue in virtual time
    #[command(subcommand)]
    Sim(SimCommand),
    #[command(flatten)]
    World(world::Command),
    #[command(flatten)]
    Check(check::Command),
}

#[derive(clap::Subcommand)]
pub enum SimCommand {
    #[command(flatten)]
    Run(sim::Command),
    #[command(flatten)]
    Attacks(attacks::Command),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if matches!(self, Self::Sim(_)) {
            evencast_heap::restart_for_a_simulation();
        }
        match self {
            Self::Bench(command) => command.run(),
            Self::Lab(command) => command.run(),
            Self::Routers(command) => command.run(),
            Self::Sim(SimCommand::Run(command)) => command.run(),
            Self::Sim(SimCommand::Attacks(command)) => command.run(),
            Self::World(command) => command.run(),
            Self::Check(command) => command.run(),
        }
    }
}
