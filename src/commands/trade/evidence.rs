//! `evencast batch` and `evencast verify`: the signed batch behind an order, and a check of it.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use evencast_client::{NodeId, SignedBatch};

use super::{NodeArgs, unless_closed};

/// Several times the longest batch in base64.
const MAX_FILE_BYTES: u64 = 256 << 10;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  evencast batch 7 1799147942057454 > order.batch")]
pub struct BatchArgs {
    /// The publisher's id, as `subscribe` prints it
    publisher: u16,
    /// The order's sequence number
    sequence: u64,
    #[command(flatten)]
    node: NodeArgs,
}

impl BatchArgs {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let batch = SignedBatch::fetch(&self.node.target()?, NodeId(self.publisher), self.sequence)
            .with_context(|| format!("asking the node at {} (--api names another)", self.node.api))?;
        unless_closed(writeln!(io::stdout(), "{batch}"))?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(clap::Args)]
#[command(after_help = "It needs no node, and exits with 1 unless the signature holds.")]
pub struct VerifyArgs {
    /// What `evencast batch` printed, or - for standard input
    file: PathBuf,
    /// The venue file
    #[arg(long, value_name = "FILE", default_value = "venue.toml")]
    venue: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl VerifyArgs {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let roster = evencast_config::read_venue(&self.venue)?;
        let check = || -> anyhow::Result<_> {
            let input: Box<dyn Read> = if self.file.as_os_str() == "-" {
                Box::new(io::stdin())
            } else {
                Box::new(std::fs::File::open(&self.file)?)
            };
            let text = io::read_to_string(input.take(MAX_FILE_BYTES))?;
            Ok(text.trim_start_matches('\u{feff}').parse::<SignedBatch>()?.verify(&roster)?)
        };
        let verified = check().with_context(|| self.file.display().to_string())?;
        let text = if self.json {
            serde_json::to_string(&verified)?
        } else {
            let name = roster.member(verified.publisher).map_or("", |member| &member.name);
            let which = if verified.is_former_key { "former key" } else { "key" };
            let heading = format!(
                "signed by member {} {name:?}, with its {which} {}",
                verified.publisher, verified.key
            );
            let orders = verified
                .orders
                .iter()
                .map(|it| format!("\n{} {:032x} {}", it.sequence, it.id.0, it.bytes.escape_ascii()));
            heading + &orders.collect::<String>()
        };
        unless_closed(writeln!(io::stdout(), "{text}"))?;
        Ok(ExitCode::SUCCESS)
    }
}
