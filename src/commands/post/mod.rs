//! `evencast post`, on a post's host, and `evencast posts`, on its owner's.

mod fleet;
mod host;
mod plan;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a post: a publisher's own host in another metro, which sends the copies for the peers near it
    Post(host::Args),
    /// Show a node's posts, plan where the next should stand, or add, renew and revoke them
    Posts(fleet::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Post(args) => args.run(),
            Self::Posts(args) => args.run(),
        }
    }
}
