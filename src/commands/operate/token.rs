//! `evencast token`.

use std::path::PathBuf;

use evencast_config::{Scope, Token, TokenEdit, TokenLimits, WriterPattern, read_tokens};

use super::text::print;

const HELP: &str = "\
Examples:
  evencast token add prometheus --scope metrics
  evencast token add desk --scope read,publish --writers 'desk-*' --rate 5000
  evencast token limit desk --connections 8
  evencast token remove desk

A change counts from the next reload: `systemctl reload evencast`, which fails
unless the daemon has taken it up. Without systemd, send SIGHUP, and then run
`evencast validate --in-use`.";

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
        /// What it allows: metrics, read, publish or attest. It may be repeated
        #[arg(long, required = true, value_delimiter = ',')]
        scope: Vec<Scope>,
        /// An existing file is never overwritten [default: NAME.token]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        limits: Limits,
    },
    /// Change what a token may take of the node
    #[command(mut_group("Limits", |it| it.required(true)))]
    Limit {
        name: String,
        #[command(flatten)]
        limits: Limits,
    },
    /// Withdraw a token. The next reload closes its connections
    Remove { name: String },
    /// Print the name, scopes and limits of each token in the config
    List,
}

#[derive(clap::Args)]
struct Limits {
    /// The writers that it may be, each a name or the start of one and `*` [default: its own name, or any while no
    /// other token may publish and the node is in no firm]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    writers: Option<Vec<WriterPattern>>,
    /// The most orders that it may publish in a second [default: whatever the other tokens leave]
    #[arg(long, value_name = "ORDERS")]
    rate: Option<u32>,
    /// The most that it may have open [default: all but those that are kept for the other tokens]
    #[arg(long, value_name = "COUNT")]
    connections: Option<usize>,
}

impl From<Limits> for TokenLimits {
    fn from(Limits { writers, rate, connections }: Limits) -> Self {
        Self { writers, orders_per_s: rate, connections }
    }
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        match self.action {
            Action::Add { name, scope, out, limits } => {
                let before = read_tokens(&self.config)?;
                let out = out.unwrap_or_else(|| format!("{name}.token").into());
                if let Some(credential) =
                    TokenEdit::open(&self.config)?.add(&name, &scope, &limits.into(), &out)?
                {
                    let credential = credential.display();
                    print(&format!(
                        "every client will now need a token, or the new credential in {credential}"
                    ))?;
                }
                print(&format!("wrote the token to {}; it works from the next reload", out.display()))?;
                let after = read_tokens(&self.config)?;
                for Token { name, .. } in before.iter().filter(|it| {
                    it.writers(it.is_alone_among(&before)) != it.writers(it.is_alone_among(&after))
                }) {
                    print(&format!(
                        "{name} is no longer the only token that may publish, so it can then be only the writer of its own \
                         name; to allow others, run `evencast token limit {name} --writers NAME`"
                    ))?;
                }
            }
            Action::Limit { name, limits } => {
                TokenEdit::open(&self.config)?.limit(&name, &limits.into())?;
                print(&format!("changed {name}; that counts from the next reload"))?;
            }
            Action::Remove { name } => {
                TokenEdit::open(&self.config)?.remove(&name)?;
                print(&format!("removed {name}; it works until the next reload"))?;
            }
            Action::List => {
                for token in read_tokens(&self.config)? {
                    let limits = [
                        token.writers.map(|it| format!(" writers={}", with_commas(&it))),
                        token.orders_per_s.map(|it| format!(" rate={it}")),
                        token.connections.map(|it| format!(" connections={it}")),
                    ];
                    let limits = String::from_iter(limits.into_iter().flatten());
                    print(&format!("{} {}{limits}", token.name, with_commas(&token.scopes)))?;
                }
            }
        }
        Ok(())
    }
}

fn with_commas(items: &[impl ToString]) -> String {
    Vec::from_iter(items.iter().map(ToString::to_string)).join(",")
}
