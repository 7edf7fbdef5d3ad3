//! `evencast batch` and `evencast verify`: the signed batch behind an order, and a check of it.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use evencast_client::{EvidenceError, NodeId, SignedBatch, Verified};
use evencast_config::{Venue, read_venue_file};
use evencast_roster::Chain;
use evencast_types::Roster;
use serde::Serialize;

use super::{NodeArgs, unless_closed};

/// Several times the longest batch in base64.
const MAX_FILE_BYTES: u64 = 256 << 10;
const WITHDRAWN: u8 = 3;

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
#[command(
    after_help = "It needs no node. It exits with 1 unless the signature holds, and with 3 if the signers have since \
                        withdrawn that key, since a thief may hold it."
)]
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

#[derive(Serialize)]
struct Judged {
    #[serde(flatten)]
    verified: Verified,
    withdrawn_by_roster: Option<u32>,
}

impl VerifyArgs {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Venue { roster, chain } = read_venue_file(&self.venue, &[])?;
        let check = || -> anyhow::Result<_> {
            let input: Box<dyn Read> = if self.file.as_os_str() == "-" {
                Box::new(io::stdin())
            } else {
                Box::new(std::fs::File::open(&self.file)?)
            };
            let text = io::read_to_string(input.take(MAX_FILE_BYTES))?;
            let batch: SignedBatch = text.trim_start_matches('\u{feff}').parse()?;
            let judge = |roster: &Roster, withdrawn_by_roster| {
                let verified = batch.verify(roster)?;
                let name = roster.member(verified.publisher).map(|it| it.name.clone()).unwrap_or_default();
                Ok::<_, EvidenceError>((name, Judged { verified, withdrawn_by_roster }))
            };
            let earlier = chain.iter().flat_map(Chain::before_withdrawals);
            Ok(judge(&roster, None).or_else(|error| {
                earlier.filter_map(|(number, roster)| judge(&roster, Some(number)).ok()).last().ok_or(error)
            })?)
        };
        let (name, judged) = check().with_context(|| self.file.display().to_string())?;
        let Judged { verified, withdrawn_by_roster } = &judged;
        let text = if self.json {
            serde_json::to_string(&judged)?
        } else {
            let withdrawn =
                withdrawn_by_roster.map(|it| format!(", which roster {it} WITHDREW")).unwrap_or_default();
            let which = if verified.is_former_key { "former key" } else { "key" };
            let heading = format!(
                "signed by member {} {name:?}, with its {which} {}{withdrawn}",
                verified.publisher, verified.key
            );
            let orders = verified
                .orders
                .iter()
                .map(|it| format!("\n{} {:032x} {}", it.sequence, it.id.0, it.bytes.escape_ascii()));
            heading + &orders.collect::<String>()
        };
        unless_closed(writeln!(io::stdout(), "{text}"))?;
        Ok(withdrawn_by_roster.map_or(ExitCode::SUCCESS, |_| WITHDRAWN.into()))
    }
}
