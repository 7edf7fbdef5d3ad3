//! `evencast tape`: the venue's orders in their final sequence, and the proof of a block.

use std::borrow::Cow;
use std::fmt::Write as _;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use evencast_client::{
    Block, BlockProof, Error, Membership, Prefixes, Selection, Tape, TapeEvent, TapeMessage, TapeOrder,
};
use evencast_proto::Production;
use evencast_replica::Proof;
use evencast_types::{Roster, WallTime};

use super::{NodeArgs, runtime, unless_closed};

const TOO_OLD: u8 = 3;

const HELP: &str = "\
Each line is one order: its block, its publisher's id, its sequence number, `late` or `on_time`, and its bytes.
An order that is void has the cause, such as `expired`, in place of its timing. A writer's lapse has a line
too: its block, its firm, its number, `lapsed`, and its name.
Blocks with no orders, writers' empty orders, and changes among the members show only with --json, where each line is one block.

To resume, give --from the number after the last block that you have whole. It means the same on every node.
It exits with 3 if that block is past the node's retention.

Examples:
  evencast tape --from 0
  evencast tape --since 2027-01-31T09:00Z --prefix 'BTC '
  evencast tape --proof 1234 > block.proof && evencast verify block.proof";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// Start with this block [default: the next one]
    #[arg(long, value_name = "BLOCK")]
    from: Option<u64>,
    /// Start with the block that covers this time, such as 2027-01-31T09:00Z, or with the next if that is yet to come
    #[arg(long, value_name = "TIME", conflicts_with = "from")]
    since: Option<jiff::Timestamp>,
    /// Show only the orders that begin with this. It may be repeated
    #[arg(long, value_name = "TEXT")]
    prefix: Vec<String>,
    /// Stop after the block that brings the number of orders to this
    #[arg(long, value_name = "ORDERS", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// Stop after this block
    #[arg(long, value_name = "BLOCK")]
    to: Option<u64>,
    /// Print one JSON object for each block
    #[arg(long)]
    json: bool,
    /// Print the proof that this block is final, for `evencast verify`
    #[arg(long, value_name = "BLOCK", conflicts_with_all = ["from", "since", "prefix", "count", "to", "json"])]
    proof: Option<u64>,
    /// Print the members, firms, keys and clerks of the roster with this number, as JSON
    #[arg(long, value_name = "NUMBER", conflicts_with_all = ["from", "since", "prefix", "count", "to", "proof"])]
    roster: Option<u32>,
    #[command(flatten)]
    node: NodeArgs,
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let page = match (self.proof, self.roster) {
            (Some(block), _) => BlockProof::fetch(&self.node.target()?, block).map(|it| it.to_string()),
            (_, None) => return runtime()?.block_on(self.follow()),
            (_, roster) => {
                Membership::fetch(&self.node.target()?, roster).map(|it| serde_json::json!(it).to_string())
            }
        };
        let page =
            page.with_context(|| format!("asking the node at {} (--api names another)", self.node.api))?;
        unless_closed(writeln!(io::stdout(), "{page}"))?;
        Ok(ExitCode::SUCCESS)
    }

    async fn follow(self) -> anyhow::Result<ExitCode> {
        let since =
            self.since.map(|it| WallTime::from_nanos(it.as_nanosecond().clamp(0, i64::MAX.into()) as u64));
        let selection = Selection { since, prefixes: Prefixes::new(self.prefix.clone())? };
        let mut tape = self.node.explain(Tape::select(self.node.target()?, self.from, selection).await)?;
        let (mut orders, mut is_stopped) = (0, false);
        while self.count.is_none_or(|count| orders < count) && self.to.is_none_or(|to| tape.cursor() <= to) {
            match tape.next_event().await {
                Ok(TapeEvent::Block(block)) => {
                    if std::mem::take(&mut is_stopped) {
                        say("the tape goes on");
                    }
                    orders += shown(&block).count() as u64;
                    let text = if self.json { json(block)? + "\n" } else { lines(&block) };
                    if !unless_closed(io::stdout().write_all(text.as_bytes()))? {
                        break;
                    }
                }
                Ok(TapeEvent::Stopped { lag_ms }) if !is_stopped => {
                    is_stopped = true;
                    let seconds = lag_ms / 1000;
                    say(&format!(
                        "the tape has stopped for {seconds} s, and `evencast status` says why; waiting"
                    ));
                }
                Ok(TapeEvent::Stopped { .. }) => {}
                Ok(TapeEvent::Disconnected { detail }) => say(&format!("{detail}; connecting again")),
                Err(error @ Error::TooOld { first }) => {
                    if self.json {
                        let line = serde_json::to_string(&TapeMessage::TooOld { first })?;
                        unless_closed(writeln!(io::stdout(), "{line}"))?;
                    }
                    say(&format!("too_old: {error}"));
                    return Ok(TOO_OLD.into());
                }
                Err(error) => return self.node.explain(Err(error)),
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn say(text: &str) {
    let _ = writeln!(io::stderr(), "evencast: {text}");
}

fn json(block: Block) -> serde_json::Result<String> {
    serde_json::to_string(&TapeMessage::Block(block))
}

fn shown(block: &Block) -> impl Iterator<Item = &TapeOrder> {
    block.orders.iter().filter(|it| !it.is_blank())
}

fn lines(block: &Block) -> String {
    let lapses = block
        .lapsed
        .iter()
        .map(|it| format!("{} {} {} lapsed {}\n", block.number, it.firm, it.number, it.name));
    shown(block).fold(lapses.collect::<Vec<_>>().concat(), |mut text, order| {
        let (timing, bytes) = (if order.late { "late" } else { "on_time" }, escaped(&order.bytes));
        let timing = order.void.map_or_else(|| timing.into(), |void| void.to_string());
        let _ = writeln!(text, "{} {} {} {timing} {bytes}", block.number, order.publisher, order.sequence);
        text
    })
}

/// `escape_ascii` would take most of a replay's time. This check never stops early, so it takes many bytes at once.
fn escaped(bytes: &[u8]) -> Cow<'_, str> {
    let is_plain =
        |byte: u8| matches!(byte, b' '..=b'~') & (byte != b'"') & (byte != b'\'') & (byte != b'\\');
    match str::from_utf8(bytes) {
        Ok(text) if bytes.iter().fold(true, |all, &byte| all & is_plain(byte)) => text.into(),
        _ => bytes.escape_ascii().to_string().into(),
    }
}

/// What `evencast verify` prints for the proof of a block, and whether its clerks are still in office.
pub fn verify(text: &str, roster: &Roster, as_of: u32, is_json: bool) -> anyhow::Result<(String, bool)> {
    let proof = BlockProof::parse(text).ok_or(evencast_replica::ProofError::Malformed)?;
    let proven = Proof::check::<Production>(&proof.0, roster)?;
    anyhow::ensure!(proven.committee <= as_of, "its clerks came only with roster {}", proven.committee);
    // A proof does not show which roster the block before had.
    let mut block = Block { changes: None, ..evencast_api::client_block(&proven.block, &proven.batches) };
    if block.roster <= roster.number() {
        evencast_api::name_firms(&mut block, roster);
    }
    let successor = roster.committees().iter().map(|it| it.from).find(|&from| from > proven.committee);
    let holds = proven.is_conclusive && successor.is_none_or(|from| from > as_of);
    if is_json {
        let mut object = serde_json::to_value(TapeMessage::Block(block))?;
        object["holds"] = holds.into();
        return Ok((object.to_string(), holds));
    }
    let (number, hash, signatures) = (block.number, block.hash, proven.signatures);
    let doubt = successor.filter(|_| !holds).map(|from| {
        format!(", whom roster {from} has REPLACED or given new keys; they may have signed it since")
    });
    let heading = format!("block {number} has the hash {hash}, and is final by {signatures} of the clerks");
    Ok((
        format!("{heading}{}\n{}", doubt.unwrap_or_default(), lines(&block)).trim_end_matches('\n').into(),
        holds,
    ))
}

#[test]
fn no_byte_that_needs_an_escape_goes_without() {
    for byte in 0..=u8::MAX {
        assert_eq!(escaped(&[b'a', byte]), [b'a', byte].escape_ascii().to_string());
    }
}
