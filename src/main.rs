//! The `evencast` command: arguments and printing only.

#[cfg_attr(not(feature = "testbed"), allow(unused, reason = "only the test network prints with them"))]
#[macro_use]
mod printing;

mod commands;

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;

use commands::{node, operate, post, probe, trade};

/// Other threads free what the core thread has allocated. glibc does that under a lock, for which an order then sleeps.
#[cfg(not(feature = "testbed"))]
#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXAMPLES: &str = "\
Examples:
  evencast node --config node.toml     run a node
  evencast publish 'buy 10 at 99'      hand an order to the local node
  evencast subscribe                   print every order in the venue";

fn examples() -> String {
    let demo =
        "\n  evencast demo                        a venue with liars in it, four estimators side by side";
    EXAMPLES.to_owned() + if cfg!(feature = "testbed") { demo } else { "" }
}

/// Broadcast that lands on every peer at the same instant, even when peers lie about their distance.
#[derive(Parser)]
#[command(name = "evencast", version, after_help = examples())]
enum Cli {
    #[command(flatten)]
    Node(node::Command),
    #[command(flatten)]
    Post(post::Command),
    #[command(flatten)]
    Trade(trade::Command),
    #[command(flatten)]
    Operate(operate::Command),
    #[command(flatten)]
    Probe(probe::Command),
    #[cfg(feature = "testbed")]
    #[command(flatten)]
    Testbed(commands::testbed::Command),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse() {
        Cli::Node(command) => command.run(),
        Cli::Post(command) => command.run(),
        Cli::Trade(command) => command.run(),
        Cli::Operate(command) => command.run(),
        Cli::Probe(command) => command.run(),
        #[cfg(feature = "testbed")]
        Cli::Testbed(command) => command.run(),
    };
    outcome.unwrap_or_else(|error| {
        // Standard error may be on the very disk that is full.
        let _ = writeln!(std::io::stderr(), "error: {error:#}");
        ExitCode::FAILURE
    })
}
