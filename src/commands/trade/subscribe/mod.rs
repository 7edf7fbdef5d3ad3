//! `evencast subscribe`. One thread prints, and may block on the reader. Another keeps the cursor and hears signals.

mod lines;
mod output;
mod place;
mod record;
mod text;

use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::error::ErrorKind;
use evencast_client::{Arrival, Event, Message, Positions, Prefixes, Start, Subscriber};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{NodeArgs, STALLED_READER, StopRequests, runtime, unless_closed};
use lines::Holes;
use output::{Output, Pace, WRITE_BYTES};
use place::{Place, Printed};

const SAVE_PERIOD: Duration = Duration::from_millis(250);
const LAST_WRITE: Duration = Duration::from_secs(2);
/// After a second signal, for a reader that is still reading.
const LAST_READ: Duration = Duration::from_millis(200);
const LAST_POLL_PERIOD: Duration = Duration::from_millis(2);

const EXACT_WAYS: &str = "\
to resume, use one of the two ways that neither lose nor repeat an order:
  --cursor FILE --output ORDERS          appends each event to ORDERS once
  --cursor FILE --json --after HANDLED   goes on after the lines that your program has appended to HANDLED
";

const EXAMPLES: &str = "\
Examples:
  evencast subscribe                              from now on, until Ctrl-C
  evencast subscribe --from beginning --until-live   all that the node has kept
  evencast subscribe --cursor place.json --output orders.jsonl   each order once, even after a crash
  evencast subscribe --cursor place.json --json --after handled.jsonl | bot

Orders go to standard output, as: publisher, sequence, id, arrival, microseconds
after the instant, text. Other events go to standard error. With --json, all go
to standard output, as on the WebSocket.

With --after, the reader appends each line to that file as it handles it, whatever its
type and from the first run on. The next run goes on from there.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Where to start, unless the cursor file exists
    #[arg(long, value_enum, default_value_t = Origin::Now)]
    from: Origin,
    /// Resume from this file. It needs --output, or --json and --after
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Append the events to this file as JSON, each once. Nothing else may write to it
    #[arg(long, value_name = "FILE", requires = "cursor")]
    output: Option<PathBuf>,
    /// Resume after these JSON lines, which the reader has handled. The cursor file then only notes
    /// where the first run began
    #[arg(long, value_name = "FILE", requires = "cursor", conflicts_with = "output")]
    after: Option<PathBuf>,
    /// Only the orders that begin with this. Give it again for more
    #[arg(long, value_name = "TEXT")]
    prefix: Vec<String>,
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
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if self.cursor.is_some() && self.output.is_none() && !(self.json && self.after.is_some()) {
            clap::Error::raw(ErrorKind::MissingRequiredArgument, EXACT_WAYS).exit();
        }
        let prefixes = Prefixes::new(self.prefix.clone())?;
        let (start, out) = self.open()?;
        let (printing, keeping, out) = (runtime()?, runtime()?, Arc::new(out));
        let mut subscriber =
            self.node.explain(printing.block_on(Subscriber::select(self.node.target()?, start, prefixes)))?;
        let signals = keeping.block_on(async { StopRequests::new() })?;
        let (log, printed) = mpsc::channel();
        let place = match self.cursor.clone() {
            Some(path) if self.output.is_some() => {
                Some(Place::begin(path, (subscriber.cursor().clone(), self.holes()), printed, &out)?)
            }
            Some(path) if !path.exists() => place::write(&path, subscriber.cursor().save()).map(|()| None)?,
            _ => None,
        };

        let ((stop, stopped), (end, ended)) = (watch::channel(()), oneshot::channel());
        let (printer_out, log) = (Arc::clone(&out), place.is_some().then_some(log));
        std::thread::spawn(move || {
            let mut out = BufWriter::with_capacity(WRITE_BYTES, &*printer_out);
            let mut stopping = stopped.clone();
            let printed = printing.block_on(async {
                tokio::select! {
                    biased;
                    _ = stopping.changed() => Ok(()),
                    printed = self.print_events(&mut subscriber, &mut out, log, stopped) => printed,
                }
            });
            let flushed = unless_closed(out.flush()).context("cannot write the output");
            // Dropping it would try again to write what is left.
            drop(out.into_parts());
            let _ = end.send(printed.and(flushed.map(drop)));
        });
        keeping.block_on(keep(&out, place, signals, stop, ended))
    }

    fn holes(&self) -> Holes {
        if self.prefix.is_empty() { Holes::Unrecorded } else { Holes::Filtered }
    }

    /// Where to start, and where the lines go.
    fn open(&self) -> anyhow::Result<(Start, Output)> {
        if let Some(cursor) = self.cursor.as_deref().and_then(real_path) {
            let others = [self.output.as_deref(), self.after.as_deref(), Some(Path::new("/proc/self/fd/1"))];
            let mut others = others.into_iter().flatten().filter_map(real_path);
            ensure!(others.all(|other| other != cursor), "--cursor needs a file of its own");
        }
        let saved = self.cursor.as_deref().map(place::load).transpose()?.flatten();
        let mut resumes = saved.is_some();
        let (mut cursor, passed) = saved.unwrap_or_default();
        let about = |path: &PathBuf| format!("cannot resume from {}", path.display());
        let out = if let Some(path) = &self.output {
            let file = record::open(path, &mut cursor, passed, self.holes()).with_context(|| about(path))?;
            resumes |= file.metadata()?.len() > 0;
            Output::new(file)?
        } else {
            let out = Output::new(io::stdout().as_fd().try_clone_to_owned()?.into())?;
            if let Some(path) = &self.after {
                lines::pass_handled(path, &mut cursor, self.holes()).with_context(|| about(path))?;
                resumes |= !cursor.positions().is_empty();
            }
            if resumes {
                out.begin_on_a_new_line()?;
            }
            out
        };
        let start =
            if resumes || matches!(self.from, Origin::Beginning) { Start::At(cursor) } else { Start::Now };
        Ok((start, out))
    }

    async fn print_events(
        &self,
        subscriber: &mut Subscriber,
        out: &mut BufWriter<&Output>,
        log: Option<mpsc::Sender<Printed>>,
        stopped: watch::Receiver<()>,
    ) -> anyhow::Result<()> {
        let (mut orders, mut line, mut printed_bytes, mut pace) = (0, Vec::new(), 0, Pace::default());
        let is_json = self.json || self.output.is_some();
        let mut told_final = subscriber.cursor().confirmed();
        // A backlog never waits, so it would not hear the stop otherwise.
        while self.count != Some(orders) && stopped.has_changed().is_ok() {
            let event = tokio::select! {
                biased;
                event = subscriber.next() => Some(event),
                () = std::future::ready(()) => None,
            };
            let mut event = self.node.explain(match event {
                Some(event) => event,
                None if unless_closed(out.flush())? => subscriber.next().await,
                None => break,
            })?;
            let now = std::time::Instant::now();
            if pace.is_behind(now, || out.get_ref().taken_bytes())
                && let Event::Order(order) = &mut event
                && order.arrival == Arrival::OnTime
            {
                order.arrival = Arrival::Late;
            }
            line.clear();
            // A later run must know what is on the tape, or a fork would make it withdraw confirmed orders.
            let mut confirmed = Positions::new();
            if self.cursor.is_some() && matches!(event, Event::Heartbeat { .. } | Event::Live) {
                let earlier = std::mem::replace(&mut told_final, subscriber.cursor().confirmed());
                confirmed.extend(
                    told_final.iter().filter(|&(publisher, end)| earlier.get(publisher) != Some(end)),
                );
            }
            if !confirmed.is_empty() {
                text::print_json(&Message::Final { cursor: confirmed.clone() }, &mut line)?;
            }
            match &event {
                Event::Heartbeat { .. } => {}
                _ if is_json => text::print_json(&event, &mut line)?,
                Event::Order(order) if order.is_blank() => {}
                // A repeat goes where its abandonment went, so that the orders alone come once each.
                Event::Order(order) if !order.repeat => text::print_order(order, &mut line)?,
                other
                    if unless_closed(
                        out.flush().and_then(|()| writeln!(io::stderr(), "{}", text::describe(other))),
                    )? => {}
                _ => break,
            }
            printed_bytes += line.len() as u64;
            orders += u64::from(
                matches!(&event, Event::Order(order) if !order.is_blank() && (is_json || !order.repeat)),
            );
            let is_last = self.until_live && event == Event::Live;
            // It is noted first, since the write may end in the middle of it.
            let printed = || Printed { event, confirmed, end_bytes: printed_bytes };
            if log.as_ref().is_some_and(|log| log.send(printed()).is_err()) {
                break;
            }
            if !unless_closed(out.write_all(&line))? || is_last {
                break;
            }
            pace.handle_printed(now, printed_bytes);
        }
        Ok(())
    }
}

/// With no link in it, whether or not the file exists yet.
fn real_path(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.canonicalize().ok().or_else(|| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?)))
}

/// Keeps the cursor of `--output` until the printing has ended. After a signal it waits only while the reader goes on
/// reading, and a second signal ends that too.
async fn keep(
    out: &Output,
    mut place: Option<Place>,
    mut signals: StopRequests,
    stop: watch::Sender<()>,
    mut ended: oneshot::Receiver<anyhow::Result<()>>,
) -> anyhow::Result<ExitCode> {
    let (mut stop, mut outcome) = (Some(stop), None);
    let (mut taken_bytes, mut moved, mut saved) = (0, Instant::now(), Instant::now());
    let (mut is_over, mut saving, mut urged) = (false, Ok(()), None);
    while !is_over {
        tokio::select! {
            () = signals.next() => {
                moved = Instant::now();
                // The first signal stops the printing, and a second hurries the end.
                urged = urged.or(stop.take().is_none().then_some(moved));
            }
            end = &mut ended, if outcome.is_none() => outcome = Some(end.context("the printing failed")?),
            () = sleep(if stop.is_none() { LAST_POLL_PERIOD } else { SAVE_PERIOD }) => {}
        }
        // In a quiet venue no write would fail, and `evencast subscribe | head` would wait for the next order.
        let is_unread = out.has_lost_its_reader();
        stop.take_if(|_| is_unread);
        if std::mem::replace(&mut taken_bytes, out.taken_bytes()) != taken_bytes {
            moved = Instant::now();
        }
        is_over |= outcome.is_some();
        is_over |= stop.is_none() && moved.elapsed() > STALLED_READER;
        is_over |= urged.is_some_and(|at| at.elapsed() > LAST_READ);
        if let Some(place) = &mut place {
            place.advance(out.written_bytes());
            if saved.elapsed() >= SAVE_PERIOD {
                saved = Instant::now();
                saving = place.save_if_due(out);
                is_over |= saving.is_err();
            }
        }
    }
    drop(stop);
    let mut status = ExitCode::SUCCESS;
    if outcome.is_none() && out.is_mid_line() {
        if out.enlarge_pipe().is_ok() {
            outcome = timeout(LAST_WRITE, ended).await.ok().and_then(Result::ok);
        }
        // Standard error may be the same stalled output, so only the status can say it.
        if out.is_mid_line() {
            status = ExitCode::FAILURE;
        }
    }
    if let Some(mut place) = place {
        place.advance(out.written_bytes());
        place.save(out, outcome.is_none())?;
    }
    saving.and(outcome.unwrap_or(Ok(()))).map(|()| status)
}
