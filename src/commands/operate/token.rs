//! `evencast token`.

use std::path::PathBuf;

use evencast_config::{Scope, TokenEdit, read_tokens};

use super::text::print;

const HELP: &str = "\
Examples:
  evencast token add prometheus --scope metrics
  evencast token add desk --scope read,publish
  evencast token remove desk

A change counts from the next reload: `systemctl reload evencast`, or SIGHUP.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The config of a node or of an archive
    #[arg(long, global = true, value_name = "FILE", env = "EVENCAST_CONFIG", default_value = "node.toml")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a new token to a file, and its hash to the config
    Add {
        name: String,
        /// What it allows: metrics, read or publish. It may be repeated
        #[arg(long, required = true, value_delimiter = ',')]
        scope: Vec<Scope>,
        /// An existing file is never overwritten [default: NAME.token]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Withdraw a token. The next reload closes its connections
    Remove { name: String },
    /// Print the name and scopes of each token in the config
    List,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        match self.action {
            Action::Add { name, scope, out } => {
                let out = out.unwrap_or_else(|| format!("{name}.token").into());
                if let Some(credential) = TokenEdit::open(&self.config)?.add(&name, &scope, &out)? {
                    let credential = credential.display();
                    print(&format!(
                        "every client will now need a token, or the new credential in {credential}"
                    ))?;
                }
                print(&format!("wrote the token to {}; it works from the next reload", out.display()))?;
            }
            Action::Remove { name } => {
                TokenEdit::open(&self.config)?.remove(&name)?;
                print(&format!("removed {name}; it works until the next reload"))?;
            }
            Action::List => {
                for token in read_tokens(&self.config)? {
                    let scopes: Vec<_> = token.scopes.iter().map(Scope::to_string).collect();
                    print(&format!("{} {}", token.name, scopes.join(",")))?;
                }
            }
        }
        Ok(())
    }
}
