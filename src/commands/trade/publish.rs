//! `evencast publish`.

use std::ffi::OsString;
use std::fs::File;
use std::future::ready;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use evencast_client::json::parse_id;
use evencast_client::{
    MAX_ORDER_BYTES, NodeId, OrderId, Pending, PublishError, Published, Publisher, Submission, Writer,
    WriterName, WriterOptions,
};
use serde_json::json;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{NodeArgs, STALLED_READER, StopRequests, unless_closed};

const EXAMPLES: &str = "\
Examples:
  evencast publish 'buy 10 at 99'
  evencast publish --id 7f3a 'buy 10 at 99'       under an id of your own
  evencast publish --retry 7f3a --age 40 --node 3 'buy 10 at 99'   after an unknown outcome
  evencast publish --rate 1000 < orders.txt       one order for each line
  ./quotes | evencast publish --writer maker --expires-in 0.3 --api unix:a.sock,unix:b.sock

In a pipe, the last line needs its line end too, since its writer may have died.

While the node is catching up, surveying, cut off or overloaded, orders wait for it
in turn, until their timeout. Pass --expires-in for orders that go stale, or --fail-fast.

Exit status: 0 if every order came as far as --wait says, 3 if the outcome of any is unknown,
and otherwise 1: something was refused, not sent, expired or fenced. A retry that
cannot reach the node is unknown.";

/// The writer's own options name these too, since clap waives a requirement that conflicts with a given argument.
const NOT_A_WRITERS: [&str; 3] = ["id", "retry", "fail_fast"];
const UNKNOWN_OUTCOME: u8 = 3;
const MAX_UNREPORTED_ORDERS: usize = 1 << 16;
const CONNECT_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The order. With none, each line of standard input is one
    #[arg(group = "one")]
    order: Option<OsString>,
    /// Publish this file's bytes as one order
    #[arg(long, group = "one")]
    file: Option<PathBuf>,
    /// The order's id: up to 32 hex digits, or a UUID. It must be new to the node
    #[arg(long, value_parser = parse_id, requires = "one")]
    id: Option<OrderId>,
    /// The id of an earlier attempt whose outcome is unknown, from the last 90 s
    #[arg(long, value_name = "ID", value_parser = parse_id, requires = "one", conflicts_with = "id")]
    retry: Option<OrderId>,
    /// With an id of your own: the first attempt began at most this long ago. Without it, a retry that the node
    /// cannot find may end as unknown
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "retry", conflicts_with_all = ["id", "writer"])]
    age: Option<Duration>,
    /// With an id of your own: the first attempt went to the node with this id, which `evencast status` shows. Without
    /// it, a retry is only looked up, and never published
    #[arg(long = "node", value_name = "ID", requires = "retry", conflicts_with_all = ["id", "writer"])]
    first_node: Option<u16>,
    /// What to wait for
    #[arg(long, value_enum, default_value_t = Wait::Confirmed)]
    wait: Wait,
    /// How long to wait for each order's outcome
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=60))]
    timeout: u32,
    /// Have the tape void an order that gets its place later than this, such as 0.3. Allow for the venue's hold
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    expires_in: Option<Duration>,
    /// Publish as the writer of this name, through any of the firm's nodes. That fences the last one
    #[arg(long, value_name = "NAME", conflicts_with_all = NOT_A_WRITERS)]
    writer: Option<WriterName>,
    /// The writer lapses this long after the command has ended or lost its nodes
    #[arg(long, value_name = "SECONDS", value_parser = lease, default_value = "1", requires = "writer", conflicts_with_all = NOT_A_WRITERS)]
    lease: Duration,
    /// Fence nobody: wait until the name is free. A pipe's lines time out or expire meanwhile
    #[arg(long, requires = "writer", conflicts_with_all = NOT_A_WRITERS)]
    standby: bool,
    /// Give up on an order at its first refusal
    #[arg(long)]
    fail_fast: bool,
    /// Send at most this many lines a second. With --expires-in, a pipe's lines age while they wait
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Print each outcome as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Wait {
    /// On the node's own disk
    Accepted,
    /// Final on the tape
    Confirmed,
}

/// Each with the time at which it was read.
type Orders = mpsc::Receiver<(anyhow::Result<Vec<u8>>, Instant)>;

impl Args {
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        let (status, error) = match self.publish().await {
            Ok((status, Ok(()))) => return Ok(status.into()),
            Ok((status, Err(error))) => (status, error),
            Err(error) => (1, error),
        };
        // Whatever kept a retry from being sent, its first attempt may have been published.
        if let Some(id) = self.retry {
            let unknown = Err(PublishError::Unknown { id, last_refusal: None });
            let _ = writeln!(io::stdout(), "{}", self.describe(id, unknown));
        } else if status != UNKNOWN_OUTCOME {
            return Err(error);
        }
        let _ = writeln!(io::stderr(), "error: {error:#}");
        Ok(UNKNOWN_OUTCOME.into())
    }

    /// The exit status of the orders that were sent, and what kept the rest from being sent.
    async fn publish(&self) -> anyhow::Result<(u8, anyhow::Result<()>)> {
        let deadline = Instant::now() + self.timeout();
        let early = self.life().map(|_| self.orders(MAX_UNREPORTED_ORDERS));
        let Some(name) = self.writer else {
            return self
                .publish_by(self.connect(deadline).await?, deadline, early, std::future::pending())
                .await;
        };
        let options = WriterOptions { lease: self.lease, standby: self.standby };
        let (publisher, opening) = self.node.explain(
            Writer::begin_by(self.node.target()?, name, options, (!self.standby).then_some(deadline)).await,
        )?;
        let opening = async {
            let writer = opening.await?;
            let _ = writeln!(
                io::stderr(),
                "writing as {name}, number {}, of firm {}",
                writer.number(),
                writer.firm()
            );
            anyhow::Ok(writer)
        };
        // A producer's lines would go stale in the pipe, with their expiries yet to begin.
        if self.order.is_none() && self.file.is_none() && has_producer() {
            return self
                .publish_by(publisher, deadline, early, async { Err(opening.await?.ended().await.into()) })
                .await;
        }
        let writer = opening.await?;
        self.publish_by(publisher, deadline, early, async { Err(writer.ended().await.into()) }).await
    }

    async fn publish_by(
        &self,
        publisher: Publisher,
        deadline: Instant,
        early: Option<Orders>,
        writers_end: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<(u8, anyhow::Result<()>)> {
        tokio::spawn(tell_why_orders_wait(publisher.held_by()));
        tokio::spawn(tell_why_orders_wait(publisher.turned_away()));
        let (submitted, pending) = mpsc::channel(MAX_UNREPORTED_ORDERS);
        let (mut stop_sending, stop_waiting) = (StopRequests::new()?, StopRequests::new()?);
        // Whatever goes wrong with the input, the orders that were sent still get their outcomes.
        let send = async {
            tokio::select! {
                sent = self.send(&publisher, submitted, deadline, early) => sent,
                end = writers_end => end,
                () = stop_sending.next() => Err(anyhow!("interrupted")),
            }
        };
        let (sent, status) = tokio::join!(send, self.report(pending, stop_waiting));
        Ok((status, sent))
    }

    /// How long a producer's quotes are of use. They age while they wait, so none may wait unread.
    fn life(&self) -> Option<Duration> {
        let is_piped = self.order.is_none() && self.file.is_none() && has_producer();
        self.expires_in.filter(|_| is_piped).map(|it| it.min(self.timeout()))
    }

    fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    /// A retry waits for its node, since a restart is the usual cause of an unknown outcome.
    async fn connect(&self, deadline: Instant) -> anyhow::Result<Publisher> {
        loop {
            let target = self.node.target()?;
            let publisher = if self.fail_fast {
                Publisher::connect(target).await
            } else {
                Publisher::connect_patient(target).await
            };
            let may_wait = self.retry.is_some() && Instant::now() + CONNECT_PAUSE < deadline;
            match publisher {
                Err(error) if may_wait && !error.is_final() => sleep(CONNECT_PAUSE).await,
                outcome => return self.node.explain(outcome),
            }
        }
    }

    /// It reads so many lines ahead.
    fn orders(&self, room: usize) -> Orders {
        let (sender, orders) = mpsc::channel(room);
        let (order, file) = (self.order.clone(), self.file.clone());
        std::thread::spawn(move || {
            let send = |order| sender.blocking_send((order, Instant::now())).is_ok();
            match (order, file) {
                (Some(order), _) => send(Ok(order.into_vec())),
                (_, Some(path)) => send(read_order(&path).with_context(|| path.display().to_string())),
                _ => read_lines(io::stdin().lock(), has_producer(), |order| send(Ok(order)))
                    .map_or_else(|e| send(Err(e)), |()| true),
            }
        });
        orders
    }

    async fn send(
        &self,
        publisher: &Publisher,
        submitted: mpsc::Sender<Pending>,
        retry_deadline: Instant,
        early: Option<Orders>,
    ) -> anyhow::Result<()> {
        let (mut due, is_live) = (Instant::now(), has_producer());
        let (life, mut orders) = (self.life(), early.unwrap_or_else(|| self.orders(1024)));
        while let Some((order, read_at)) = orders.recv().await {
            // The rate is not spent on a line that has too little time left for the venue's hold.
            let is_stale = life.is_some_and(|life| {
                let now = Instant::now();
                read_at + life <= now || now < due && read_at + life / 4 < due
            });
            let mut submission = Submission::new(order?);
            if let Some(rate) = self.rate.filter(|_| !is_stale) {
                let now = Instant::now();
                if due > now {
                    sleep_until(due).await;
                }
                // Timers are coarse, so a little lost time is made up. A pause in the input is not.
                let spacing = Duration::from_secs(1) / rate;
                due = due.max(now - Duration::from_millis(5)) + spacing;
                submission = submission.with_spacing(spacing);
                // A producer's line goes stale as it waits, so its timeout must begin.
                if !is_live {
                    publisher.backlog_gone().await;
                }
            }
            let age =
                if is_stale { Duration::MAX } else { life.map_or(Duration::ZERO, |_| read_at.elapsed()) };
            let submission = submission.with_timeout(self.timeout().saturating_sub(age));
            let mut submission = match (self.id, self.retry) {
                (Some(id), _) => submission.with_id(id),
                (_, Some(id)) => submission.retry_of(id).with_timeout(retry_deadline - Instant::now()),
                _ => submission,
            };
            if let Some(age) = self.age {
                submission = submission.with_age(age + (retry_deadline - self.timeout()).elapsed());
            }
            if let Some(node) = self.first_node {
                submission = submission.with_node(NodeId(node));
            }
            if let Some(expiry) = self.expires_in {
                submission = submission.expires_in(expiry.saturating_sub(age));
            }
            let Ok(place) = submitted.reserve().await else { break };
            place.send(publisher.submit(submission).await);
        }
        Ok(())
    }

    /// Returns the exit status.
    async fn report(&self, mut pending: mpsc::Receiver<Pending>, mut stop: StopRequests) -> u8 {
        let ((lines, printed), mut status, mut is_stopping) = (start_printing(), 0, false);
        while let Some(order) = pending.recv().await {
            let id = order.id();
            // After Ctrl-C it waits no more, but it still names each order that may have been published.
            let unknown = Err(PublishError::Unknown { id, last_refusal: None });
            let outcome = tokio::select! {
                biased;
                outcome = unconstrained(self.outcome(order)) => outcome,
                () = ready(()), if is_stopping => unknown,
                () = stop.next(), if !is_stopping => {
                    is_stopping = true;
                    unknown
                }
            };
            status = status.max(match outcome {
                Ok(_) => 0,
                Err(PublishError::Unknown { .. }) => UNKNOWN_OUTCOME,
                Err(_) => 1,
            });
            if unless_stalled(lines.send(self.describe(id, outcome)), &mut stop, &mut is_stopping)
                .await
                .is_none()
            {
                return UNKNOWN_OUTCOME;
            }
        }
        drop(lines);
        unless_stalled(printed, &mut stop, &mut is_stopping).await.map_or(UNKNOWN_OUTCOME, |_| status)
    }

    async fn outcome(&self, mut order: Pending) -> Result<Published, PublishError> {
        match self.wait {
            Wait::Accepted => order.accepted().await,
            Wait::Confirmed => order.confirmed().await,
        }
    }

    fn describe(&self, id: OrderId, outcome: Result<Published, PublishError>) -> String {
        let success = match self.wait {
            Wait::Accepted => "accepted",
            Wait::Confirmed => "confirmed",
        };
        let id = format!("{:032x}", id.0);
        if !self.json {
            return match outcome {
                Ok(Published { sequence, .. }) => format!("{id} {success} as sequence {sequence}"),
                Err(error) => format!("{id} {error}"),
            };
        }
        let line = match outcome {
            Ok(Published { sequence, .. }) => json!({"type": success, "id": id, "sequence": sequence}),
            Err(PublishError::Refused(reason)) => json!({"type": "refused", "id": id, "reason": reason}),
            Err(PublishError::Expired { sequence }) => {
                json!({"type": "expired", "id": id, "sequence": sequence})
            }
            Err(PublishError::Fenced) => json!({"type": "fenced", "id": id}),
            Err(PublishError::NotSent | PublishError::ChosenId) => json!({"type": "not_sent", "id": id}),
            Err(PublishError::Unknown { last_refusal, .. }) => {
                json!({"type": "unknown", "id": id, "last_refusal": last_refusal})
            }
        };
        line.to_string()
    }
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let span = text.parse().ok().and_then(|it| Duration::try_from_secs_f64(it).ok());
    span.filter(|it| !it.is_zero() && *it <= Submission::MAX_EXPIRY)
        .ok_or("give seconds with no unit, such as 0.3, and at most a day")
}

fn lease(text: &str) -> anyhow::Result<Duration> {
    let lease = seconds(text).map_err(anyhow::Error::msg)?;
    Ok(WriterOptions { lease, standby: false }.check().map(|()| lease)?)
}

/// On a thread of its own, so that a reader that stalls holds up neither retries nor signals. The receiver hears
/// when all is printed.
fn start_printing() -> (mpsc::Sender<String>, oneshot::Receiver<()>) {
    let ((lines, mut unprinted), (end, ended)) = (mpsc::channel::<String>(1024), oneshot::channel());
    std::thread::spawn(move || {
        while let Some(line) = unprinted.blocking_recv() {
            // The exit status speaks of the orders alone.
            if let Err(error) = unless_closed(writeln!(io::stdout(), "{line}")) {
                let _ = writeln!(io::stderr(), "{line} (standard output: {error})");
            }
        }
        end.send(())
    });
    (lines, ended)
}

/// Waits for the reader, but not for long once a signal has come.
async fn unless_stalled<T>(
    reading: impl Future<Output = T>,
    stop: &mut StopRequests,
    is_stopping: &mut bool,
) -> Option<T> {
    let mut reading = std::pin::pin!(reading);
    if !*is_stopping {
        tokio::select! {
            biased;
            done = &mut reading => return Some(done),
            () = stop.next() => *is_stopping = true,
        }
    }
    timeout(STALLED_READER, reading).await.ok()
}

async fn tell_why_orders_wait(mut held_by: watch::Receiver<Option<impl std::fmt::Display + Clone>>) {
    while held_by.changed().await.is_ok() {
        let reason = held_by.borrow_and_update().clone();
        if let Some(reason) = reason {
            let _ = writeln!(io::stderr(), "waiting, because {reason}");
        }
    }
}

/// One byte past the limit is enough to have the order refused.
fn read_order(path: &Path) -> io::Result<Vec<u8>> {
    let mut order = Vec::new();
    BufReader::new(File::open(path)?).take(MAX_ORDER_BYTES as u64 + 1).read_to_end(&mut order)?;
    Ok(order)
}

/// Whether a program writes standard input while it is read. The input then ends wherever that program dies.
fn has_producer() -> bool {
    let file = io::stdin().as_fd().try_clone_to_owned().map(File::from);
    !file.and_then(|it| it.metadata()).is_ok_and(|it| it.is_file())
}

/// Line ends, blank lines and a byte order mark are no part of any order.
fn read_lines(
    mut input: impl BufRead,
    has_producer: bool,
    mut send: impl FnMut(Vec<u8>) -> bool,
) -> anyhow::Result<()> {
    const ROOM_BYTES: u64 = MAX_ORDER_BYTES as u64 + 8;
    for number in 1_u64.. {
        let mut line = Vec::new();
        if input.by_ref().take(ROOM_BYTES).read_until(b'\n', &mut line).context("standard input")? == 0 {
            break;
        }
        let stop = |cause| format!("standard input, line {number}: {cause}. Nothing from here on was sent");
        ensure!(
            (line.len() as u64) < ROOM_BYTES,
            stop(format!("an order is at most {MAX_ORDER_BYTES} bytes"))
        );
        let Some(text) = str::from_utf8(&line).ok().filter(|text| !text.contains('\0')) else {
            bail!(stop("this is not UTF-8 text (--file publishes any bytes)".into()));
        };
        let order = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        ensure!(!order.contains('\r'), stop("a carriage return that does not end the line".into()));
        if order.trim().is_empty() {
            continue;
        }
        let unfinished =
            "it has no line end, so it may be cut short (end the line, or give a whole file with `< FILE`)";
        ensure!(text.ends_with(['\r', '\n']) || !has_producer, stop(unfinished.into()));
        if !send(order.into()) {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(input: &[u8]) -> (Vec<Vec<u8>>, Option<String>) {
        let mut orders = Vec::new();
        let outcome = read_lines(input, false, |order| {
            orders.push(order);
            true
        });
        (orders, outcome.err().map(|error| error.to_string()))
    }

    #[test]
    fn a_file_saved_on_windows_gives_the_same_orders() {
        assert_eq!(
            lines("\u{feff}buy 1\r\n\r\nsell 2".as_bytes()),
            (vec![b"buy 1".into(), b"sell 2".into()], None)
        );
    }

    #[test]
    fn a_bad_line_is_named_and_ends_the_input() {
        for bad in [&b"caf\xe9"[..], b"b\0u\0y\0", b"a\rb", &[b'x'; 9_000]] {
            let (orders, error) = lines(&[b"good\n", bad, b"\nlater\n"].concat());
            assert_eq!(orders, [b"good"]);
            assert!(error.unwrap().contains("line 2"));
        }
    }
}
