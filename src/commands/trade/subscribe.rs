//! `evencast subscribe`.

use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use evencast_client::{Arrival, Cursor, Event, Fairness, Health, Order, Start, Subscriber};
use tokio::io::Interest;
use tokio::net::unix::pipe;

use super::{NodeArgs, stop_request, unless_closed};

const EXAMPLES: &str = "\
Examples:
  evencast subscribe                              from now on, until Ctrl-C
  evencast subscribe --from beginning --until-live   all that the node has kept
  evencast subscribe --json --cursor place.json   carry on where the last run stopped

Orders go to standard output, as: publisher, sequence, id, arrival, microseconds
after the instant, text. Other events go to standard error. With --json, all go
to standard output, as on the WebSocket.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Where to start, unless the cursor file exists
    #[arg(long, value_enum, default_value_t = Origin::Now)]
    from: Origin,
    /// Resume from this file, and keep it up to date
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Stop after this many orders
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// Stop when the replay is over
    #[arg(long)]
    until_live: bool,
    /// Print each event as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Origin {
    Now,
    /// The oldest order that the node has kept
    Beginning,
}

impl Args {
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        let start = match (self.cursor.as_deref().map(load).transpose()?.flatten(), self.from) {
            (Some(cursor), _) => Start::At(cursor),
            (None, Origin::Now) => Start::Now,
            (None, Origin::Beginning) => Start::Beginning,
        };
        let mut subscriber = self.node.explain(Subscriber::connect(self.node.target()?, start).await)?;
        self.save(&subscriber, Cursor::save)?;
        let mut out = BufWriter::with_capacity(64 * 1024, io::stdout().lock());
        let outcome = tokio::select! {
            biased;
            stopped = stop_request() => Ok(stopped.map(|()| true)?),
            () = reader_gone() => Ok(false),
            outcome = self.print_events(&mut subscriber, &mut out) => outcome,
        };
        // The cursor never moves past what the reader was given.
        if outcome? && unless_closed(out.flush())? {
            self.save(&subscriber, Cursor::save)?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// False if the reader has gone.
    async fn print_events(&self, subscriber: &mut Subscriber, out: &mut impl Write) -> anyhow::Result<bool> {
        let mut orders = 0;
        while self.count != Some(orders) {
            let event = tokio::select! {
                biased;
                event = subscriber.next() => Some(event),
                () = std::future::ready(()) => None,
            };
            let event = match event {
                Some(event) => event,
                None if unless_closed(out.flush())? => subscriber.next().await,
                None => return Ok(false),
            };
            let event = self.node.explain(event)?;
            if !unless_closed(self.print(&event, out))? {
                return Ok(false);
            }
            match event {
                Event::Order(_) => orders += 1,
                Event::Live if self.until_live => break,
                // The whole cursor would hold up orders. This one serves only after a crash, which repeats some anyway.
                Event::Heartbeat { .. } if unless_closed(out.flush())? => {
                    self.save(subscriber, Cursor::save_brief)?
                }
                _ => {}
            }
        }
        Ok(true)
    }

    fn print(&self, event: &Event, out: &mut impl Write) -> io::Result<()> {
        match event {
            Event::Heartbeat { .. } => Ok(()),
            _ if self.json => {
                serde_json::to_writer(&mut *out, event).map_err(Into::into).and_then(|()| writeln!(out))
            }
            Event::Order(order) => print_order(order, out),
            other => {
                out.flush()?;
                writeln!(io::stderr(), "{}", describe(other))
            }
        }
    }

    fn save(&self, subscriber: &Subscriber, form: fn(&Cursor) -> String) -> anyhow::Result<()> {
        let Some(path) = &self.cursor else { return Ok(()) };
        let text = form(subscriber.cursor());
        let draft = path.with_added_extension("new");
        let saved = std::fs::write(&draft, text + "\n").and_then(|()| std::fs::rename(&draft, path));
        saved.with_context(|| format!("cannot save the cursor in {}", path.display()))
    }
}

/// In a quiet venue no write would fail, and `evencast subscribe | head` would wait for the next order.
async fn reader_gone() {
    // As a receiver it stays blocking, and is not woken each time that the pipe has room.
    if let Ok(out) =
        io::stdout().as_fd().try_clone_to_owned().and_then(pipe::Receiver::from_owned_fd_unchecked)
        && out.ready(Interest::ERROR).await.is_ok()
    {
        return;
    }
    // A file cannot be watched, and has no reader to lose.
    std::future::pending().await
}

fn load(path: &Path) -> anyhow::Result<Option<Cursor>> {
    let read = || {
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        anyhow::Ok(Some(Cursor::load(text.trim_start_matches('\u{feff}'))?))
    };
    read().with_context(|| format!("cannot resume from {}", path.display()))
}

/// Another member wrote the order, so nothing in it may reach the terminal as a control character.
fn print_order(order: &Order, out: &mut impl Write) -> io::Result<()> {
    let arrival = match order.arrival {
        Arrival::OnTime => "on_time",
        Arrival::Late => "late",
        Arrival::Repaired => "repaired",
        Arrival::Replayed => "replayed",
    };
    let after_us = order.arrived.nanos_after(order.instant) / 1_000;
    write!(out, "{} {} {:032x} {arrival} {after_us:+}us ", order.publisher, order.sequence, order.id.0)?;
    for chunk in order.bytes.utf8_chunks() {
        for piece in chunk.valid().split_inclusive(needs_escape) {
            match piece.chars().next_back().filter(|&last| needs_escape(last)) {
                Some(last) => {
                    write!(out, "{}{}", &piece[..piece.len() - last.len_utf8()], last.escape_default())?
                }
                None => out.write_all(piece.as_bytes())?,
            }
        }
        write!(out, "{}", chunk.invalid().escape_ascii())?;
    }
    writeln!(out)
}

fn needs_escape(character: char) -> bool {
    let turns_or_breaks_the_line = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    character.is_control() || character == '\\' || turns_or_breaks_the_line
}

fn describe(event: &Event) -> String {
    match event {
        Event::Live => "live".into(),
        Event::Gap { publisher, from, to } => {
            format!("gap: node {publisher}'s orders from {from} up to {to} are past retention")
        }
        Event::Restart { publisher, next } => format!("restart: node {publisher} goes on at sequence {next}"),
        Event::Abandoned { publisher, from, to } => {
            format!("abandoned: node {publisher} gave up its unconfirmed orders from {from} up to {to}")
        }
        Event::Fork { publisher, equivocated: true, .. } => {
            format!(
                "fork: node {publisher} signed two versions of a batch and is barred (--json shows the proof)"
            )
        }
        Event::Fork { publisher, .. } => format!("fork: node {publisher} passed over unconfirmed orders"),
        Event::KeyReplaced { publisher, next, roster } => format!(
            "key replaced: from {next} on, node {publisher} is a new holder, whom roster {roster} installed"
        ),
        Event::Silent { publisher, quiet_ms } => {
            format!("silent: nothing from node {publisher} for {quiet_ms} ms")
        }
        Event::Health(health) => format!("health: {}", describe_health(*health)),
        Event::Disconnected { detail } => format!("reconnecting: {detail}"),
        other => format!("{other:?}"),
    }
}

fn describe_health(health: Health) -> String {
    let fairness = match health.fairness {
        Fairness::Surveying => "surveying",
        Fairness::Fair => "fair",
        Fairness::Degraded => "fairness degraded",
    };
    let troubles = [
        (!health.caught_up, ", catching up"),
        (health.cut_off, ", cut off"),
        (!health.confirming, ", not confirming"),
        (!health.disk_ok, ", disk failing"),
        (health.refusal.is_some(), ", refusing orders"),
    ];
    [fairness]
        .into_iter()
        .chain(troubles.into_iter().filter_map(|(holds, words)| holds.then_some(words)))
        .collect()
}
