//! `evencast subscribe`. One thread prints, and may block on the reader. Another keeps the cursor and hears signals.

mod output;
mod place;
mod shown;
mod text;

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, ensure};
use evencast_client::{Arrival, Event, Start, Subscriber};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{NodeArgs, STALLED_READER, StopRequests, runtime, unless_closed};
use output::{Output, Pace, WRITE_BYTES, has_room, join_writers};
use place::{Place, Printed};
use shown::Shown;

const SAVE_PERIOD: Duration = Duration::from_millis(250);
const LAST_WRITE: Duration = Duration::from_secs(2);
/// For a reader that is still reading, since not every output lets lines be taken back.
const LAST_READ: Duration = Duration::from_millis(200);
const LAST_POLL_PERIOD: Duration = Duration::from_millis(2);

const MAY_REPEAT: u8 = 3;

const EXAMPLES: &str = "\
Examples:
  evencast subscribe                              from now on, until Ctrl-C
  evencast subscribe --from beginning --until-live   all that the node has kept
  evencast subscribe --json --cursor place.json   carry on where the last run stopped

Orders go to standard output, as: publisher, sequence, id, arrival, microseconds
after the instant, text. Other events go to standard error. With --json, all go
to standard output, as on the WebSocket.

The cursor moves only past what has been read from the output. So with --cursor,
the command does not end until a pipe's reader has taken everything, or has gone.
If a signal ends it sooner, it takes the unread lines back. Where it cannot, as from
a socket, it exits with 3, and the next run shows those lines again. A file that
the output is appended to gets each order once, even after a crash.";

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
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let saved = self.cursor.as_deref().map(place::load).transpose()?.flatten();
        let (start, read_back_to) = match (saved, self.from) {
            (Some((cursor, read_back_to)), _) => (Start::At(cursor), read_back_to),
            (None, Origin::Now) => (Start::Now, None),
            (None, Origin::Beginning) => (Start::Beginning, None),
        };
        let (printing, keeping, out) = (runtime()?, runtime()?, Arc::new(Output::standard()?));
        ensure!(
            self.cursor.is_none() || !out.is_remote(),
            "--cursor cannot see what the reader of a network socket has taken; write to a pipe or a file, or use a library"
        );
        let writing = out.open_file();
        let is_alone = writing.as_ref().is_some_and(join_writers);
        let mut shown = Shown::default();
        if let (Start::At(cursor), Some(file)) = (&start, &writing) {
            shown = Shown::in_output(file, &cursor.positions(), read_back_to).context("standard output")?;
            if is_alone && shown.has_unended_line() {
                let scout = printing.block_on(Subscriber::connect(self.node.target()?, start.clone()));
                let next =
                    self.node.explain(scout).map(|it| printing.block_on(shown.first_missing(it, self.json)));
                // An error that is written behind a cut line would damage it for good.
                if next.is_ok() || out.is_standard_error_too().unwrap_or(false) {
                    let next = next.as_ref().ok().cloned().flatten();
                    shown
                        .end_line(&out.file, &cursor.positions(), next, self.json)
                        .context("standard output")?;
                }
                next?;
            }
        }
        let mut subscriber =
            self.node.explain(printing.block_on(Subscriber::connect(self.node.target()?, start)))?;
        let signals = keeping.block_on(async { StopRequests::new() })?;
        let (log, printed) = mpsc::channel();
        let place = self
            .cursor
            .clone()
            .map(|path| Place::new(path, subscriber.cursor().clone(), printed, shown.extent()));
        place.iter().try_for_each(|place| place.save_whole(&out.file))?;

        let ((stop, stopped), (end, ended)) = (watch::channel(()), oneshot::channel());
        let (printer_out, log) = (Arc::clone(&out), place.is_some().then_some(log));
        std::thread::spawn(move || {
            let mut out = BufWriter::with_capacity(WRITE_BYTES, &*printer_out);
            let mut stopping = stopped.clone();
            let printed = printing.block_on(async {
                tokio::select! {
                    biased;
                    _ = stopping.changed() => Ok(()),
                    printed = self.print_events(&mut subscriber, &mut out, shown, log, stopped) => printed,
                }
            });
            let flushed = unless_closed(out.flush()).context("standard output");
            // Dropping it would try again to write what is left.
            drop(out.into_parts());
            let _ = end.send(printed.and(flushed.map(drop)));
        });
        keeping.block_on(keep(&out, place, signals, stop, ended))
    }

    async fn print_events(
        &self,
        subscriber: &mut Subscriber,
        out: &mut BufWriter<&Output>,
        mut shown: Shown,
        log: Option<mpsc::Sender<Printed>>,
        stopped: watch::Receiver<()>,
    ) -> anyhow::Result<()> {
        let (mut orders, mut line, mut printed_bytes, mut pace) = (0, Vec::new(), 0, Pace::default());
        // Everything in the output must be counted, or it could not be taken back.
        let has_one_output = out.get_ref().is_standard_error_too().unwrap_or(false);
        // A backlog never waits, so it would not hear the stop otherwise.
        while self.count != Some(orders) && stopped.has_changed().is_ok() {
            let Some((mut event, is_shown)) = shown.poll_event() else {
                let event = tokio::select! {
                    biased;
                    event = subscriber.next() => Some(event),
                    () = std::future::ready(()) => None,
                };
                let event = match event {
                    Some(event) => event,
                    None if unless_closed(out.flush())? => subscriber.next().await,
                    None => break,
                };
                shown.handle_event(self.node.explain(event)?).context("standard output")?;
                continue;
            };
            let now = std::time::Instant::now();
            if pace.is_behind(now, || out.get_ref().taken_bytes())
                && let Event::Order(order) = &mut event
                && order.arrival == Arrival::OnTime
            {
                order.arrival = Arrival::Late;
            }
            line.clear();
            match &event {
                Event::Heartbeat { .. } => continue,
                _ if is_shown => {}
                _ if self.json => text::print_json(&event, &mut line)?,
                // A repeat goes where its abandonment went, so that the orders alone come once each.
                Event::Order(order) if !order.repeat => text::print_order(order, &mut line)?,
                other if has_one_output => writeln!(line, "{}", text::describe(other))?,
                other
                    if unless_closed(
                        out.flush().and_then(|()| writeln!(io::stderr(), "{}", text::describe(other))),
                    )? => {}
                _ => break,
            }
            printed_bytes += line.len() as u64;
            orders +=
                u64::from(matches!(&event, Event::Order(order) if !is_shown && (self.json || !order.repeat)));
            let is_last = self.until_live && event == Event::Live;
            // It is noted first, since the write may end in the middle of it.
            let printed = || Printed { event, line: line.clone(), end_bytes: printed_bytes };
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

/// Saves the cursor until the printing has ended and the reader has all of it, or has gone. After a signal it waits
/// only while the reader goes on reading, and a second signal ends that too.
async fn keep(
    out: &Output,
    mut place: Option<Place>,
    mut signals: StopRequests,
    stop: watch::Sender<()>,
    mut ended: oneshot::Receiver<anyhow::Result<()>>,
) -> anyhow::Result<ExitCode> {
    let (mut stop, mut outcome) = (Some(stop), None);
    let (mut taken_bytes, mut moved, mut saved) = (0, Instant::now(), Instant::now());
    let (mut is_over, mut saving) = (false, Ok(()));
    while !is_over {
        let is_ending = stop.is_none() || outcome.is_some();
        tokio::select! {
            () = signals.next() => (is_over, moved) = (stop.take().is_none(), Instant::now()),
            end = &mut ended, if outcome.is_none() => outcome = Some(end.context("the printing failed")?),
            () = sleep(if is_ending { LAST_POLL_PERIOD } else { SAVE_PERIOD }) => {}
        }
        // In a quiet venue no write would fail, and `evencast subscribe | head` would wait for the next order.
        let is_unread = out.has_lost_its_reader();
        stop.take_if(|_| is_unread);
        if std::mem::replace(&mut taken_bytes, out.taken_bytes()) != taken_bytes {
            moved = Instant::now();
        }
        is_over |= outcome.is_some() && (place.is_none() || is_unread || taken_bytes == out.written_bytes());
        is_over |= stop.is_none() && moved.elapsed() > STALLED_READER;
        if let Some(place) = &mut place {
            place.advance(taken_bytes.saturating_sub(out.hidden_bytes()));
            if saved.elapsed() >= SAVE_PERIOD {
                saved = Instant::now();
                saving = place.save_brief(&out.file);
                is_over |= saving.is_err();
            }
        }
    }
    drop(stop);
    let mut status = ExitCode::SUCCESS;
    if let Some(mut place) = place {
        out.give_up();
        // Printing that does not end now is held up by standard error, and has flushed the output.
        if outcome.is_none() {
            outcome = timeout(LAST_WRITE, ended).await.ok().and_then(Result::ok);
        }
        let settled = settle(&mut place, out).await;
        place.save_whole(&out.file)?;
        if let Err(cause) = settled {
            status = MAY_REPEAT.into();
            if has_room(io::stderr()) {
                let _ =
                    writeln!(io::stderr(), "the next run repeats lines that cannot be taken back: {cause}");
            }
        }
    } else if outcome.is_none() && out.is_mid_line() {
        if out.enlarge_pipe().is_ok() {
            outcome = timeout(LAST_WRITE, ended).await.ok().and_then(Result::ok);
        }
        // Standard error may be the same stalled output, so only the status can say it.
        if out.is_mid_line() {
            status = ExitCode::FAILURE;
        }
    }
    saving.and(outcome.unwrap_or(Ok(()))).map(|()| status)
}

/// Brings the cursor to the last line that the reader will ever get, since one that was given up on may yet read on.
async fn settle(place: &mut Place, out: &Output) -> io::Result<()> {
    let began = Instant::now();
    while out.taken_bytes() < out.written_bytes() && !out.has_lost_its_reader() && began.elapsed() < LAST_READ
    {
        sleep(LAST_POLL_PERIOD).await;
    }
    if !out.has_lost_its_reader() || out.is_named_pipe() {
        place.advance(out.taken_bytes());
        return place.take_back(out);
    }
    place.advance(out.taken_bytes().saturating_sub(out.hidden_bytes()));
    // Only a pipe still says how much its reader left.
    if place.has_untaken_orders() && !out.is_pipe() {
        return Err(io::Error::other("their reader has gone, and may have read them"));
    }
    Ok(())
}
