//! An operator's commands.

pub mod doctor;
mod edits;
mod fairness;
pub mod files;
mod history;
pub mod in_use;
pub mod join;
mod list;
mod objections;
mod peers;
mod permit;
mod probed;
mod proposing;
mod provider;
mod rekey;
mod review;
pub mod service;
pub mod setup;
mod signing;
pub mod status;
mod suggest;
mod tape_restart;
pub mod text;
mod token;
mod trial;
mod usage;
mod venue;
mod wire_switch;

use std::process::ExitCode;

use anyhow::{Context, bail};
use clap::CommandFactory;
use evencast_client::Target;

const COMPLETIONS_HELP: &str = "\
Examples:
  evencast completions bash > ~/.local/share/bash-completion/completions/evencast
  evencast completions zsh > ~/.zfunc/_evencast
  evencast completions fish > ~/.config/fish/completions/evencast.fish";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a member's key and config, and write its request to a venue's signers
    Join(join::Args),
    /// Make a node's secret key, and print its public key
    Keygen(setup::Keygen),
    /// Print the public key of a key file
    Pubkey(setup::Pubkey),
    /// Found a venue, and change its roster
    Venue(venue::Args),
    /// For a hosting provider: state the facts about your sites
    #[command(subcommand)]
    Provider(provider::Args),
    /// Write a node's config
    Config(setup::Config),
    /// Add, list and withdraw the tokens that let clients in
    Token(token::Args),
    /// Check the files of a node or of an archive, or a venue file, without starting anything
    Validate(setup::Validate),
    /// Check that this host can run a fair node, and say how to fix what is wrong
    Doctor(doctor::Args),
    /// Show whether a node is fair and keeping up
    Status(status::Args),
    /// Show each peer's distance, its anchor and the evidence
    Peers(peers::Args),
    /// Show how early or late each publisher's orders reach a node, and why
    Fairness(fairness::Args),
    /// Show which firms send the most
    Usage(usage::Args),
    /// Print a shell's completion script
    #[command(after_help = COMPLETIONS_HELP)]
    Completions { shell: clap_complete::Shell },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Doctor(args) => return args.run(),
            Self::Status(args) => return args.run(),
            Self::Join(args) => args.run()?,
            Self::Keygen(args) => args.run()?,
            Self::Pubkey(args) => args.run()?,
            Self::Venue(args) => args.run()?,
            Self::Provider(args) => args.run()?,
            Self::Config(args) => args.run()?,
            Self::Token(args) => args.run()?,
            Self::Validate(args) => args.run()?,
            Self::Fairness(args) => args.run()?,
            Self::Usage(args) => args.run()?,
            Self::Peers(args) => args.run()?,
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut crate::Cli::command(), "evencast", &mut script);
                text::print(String::from_utf8(script)?.trim_end())?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// The body of one of a node's pages.
pub fn fetch(target: &Target, path: &str) -> anyhow::Result<String> {
    let endpoint = &target.endpoint;
    let response = evencast_client::http::get(target, path)
        .with_context(|| format!("no node answers at {endpoint} (--api names another)"))?;
    match response.status {
        200 => Ok(response.body),
        401 => bail!("the node at {endpoint} wants its credential or a token (--credential-file)"),
        other => bail!("the node at {endpoint} answered {other}: {}", text::plain(response.body.trim())),
    }
}
