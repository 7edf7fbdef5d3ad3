//! `evencast batch` and `evencast verify`: the signed batch behind an order, and a check of it.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use evencast_client::{BlockProof, EvidenceError, NodeId, SignedBatch, Verified};
use evencast_types::{Ending, KeyEnd};
use serde::Serialize;

use super::{NodeArgs, unless_closed};
use crate::commands::operate::files::VenueArgs;

/// The longest proof of a block that a node gives.
const MAX_FILE_BYTES: u64 = 1 << 30;
const KEY_ENDED: u8 = 3;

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

const VERIFY_HELP: &str = "\
It needs no node. It exits with 0 if a key that may still sign has signed the batch, and with 1 if no key of
the publisher's has. It exits with 3 if the key has ended: whoever holds an old key can still sign with it, and
can give the batch any instant. For the proof of a block, the same three go by the clerks who signed it.

A venue file may lack the newest rosters, which a node always keeps in its data directory. So run this beside
the node's config, name that with --config, or use a fresh file from `evencast venue export`.";

#[derive(clap::Args)]
#[command(after_help = VERIFY_HELP)]
pub struct VerifyArgs {
    /// What `evencast batch` or `evencast tape --proof` printed, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    files: VenueArgs,
    /// Judge by this earlier roster. Use it only if you have held the batch since that roster was in force
    #[arg(long, value_name = "NUMBER")]
    roster: Option<u32>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Judged {
    #[serde(flatten)]
    verified: Verified,
    holds: bool,
    /// The newest that was known here. None in a venue with no signers.
    newest_roster: Option<u32>,
    withdrawn_by_roster: Option<u32>,
}

impl VerifyArgs {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let files = self.files.find()?;
        let venue = files.newest()?;
        venue.check_in_force(&files.venue, false)?;
        let roster = venue.roster;
        let read = || {
            let input: Box<dyn Read> = if self.file.as_os_str() == "-" {
                Box::new(io::stdin())
            } else {
                Box::new(std::fs::File::open(&self.file)?)
            };
            io::read_to_string(input.take(MAX_FILE_BYTES))
        };
        let (name, as_of) = (self.file.display().to_string(), self.roster.unwrap_or(roster.number()));
        let text = read().context(name.clone())?;
        let text = text.trim_start_matches('\u{feff}').trim_start();
        if text.starts_with(BlockProof::HEADING) {
            let (shown, holds) = super::tape::verify(text, &roster, as_of, self.json).context(name)?;
            unless_closed(writeln!(io::stdout(), "{shown}"))?;
            return Ok(if holds { ExitCode::SUCCESS } else { KEY_ENDED.into() });
        }
        let check = || -> anyhow::Result<_> {
            match text.parse::<SignedBatch>()?.verify_at(&roster, as_of) {
                Err(EvidenceError::KeyEnded(verified)) => Ok((*verified, false)),
                outcome => Ok((outcome?, true)),
            }
        };
        let (verified, holds) = check().context(name)?;
        let newest_roster = roster.has_signers().then(|| roster.number());
        let text = if self.json {
            let withdrawn_by_roster =
                verified.key_end.filter(|end| end.cause != Ending::Rotated).map(|end| end.roster);
            serde_json::to_string(&Judged { verified, holds, newest_roster, withdrawn_by_roster })?
        } else {
            let name =
                roster.member(verified.publisher).map(|it| format!(" {:?}", it.name)).unwrap_or_default();
            let ended = |KeyEnd { roster: number, cause }| {
                let when =
                    if roster.has_signers() { format!(" with roster {number}") } else { String::new() };
                let doubt = if holds { "" } else { "; the batch may have been signed since" };
                format!(", which ENDED{when}, when {cause}{doubt}")
            };
            let (publisher, key, ended) = (verified.publisher, verified.key, verified.key_end.map(ended));
            let heading = format!(
                "signed by member {publisher}{name}, with its key {key}{}",
                ended
                    .or(newest_roster.map(|it| format!(", which roster {it} still lists")))
                    .unwrap_or_default()
            );
            let orders = verified
                .orders
                .iter()
                .map(|it| format!("\n{} {:032x} {}", it.sequence, it.id.0, it.bytes.escape_ascii()));
            heading + &orders.collect::<String>()
        };
        unless_closed(writeln!(io::stdout(), "{text}"))?;
        Ok(if holds { ExitCode::SUCCESS } else { KEY_ENDED.into() })
    }
}
