//! The node's messages. A thread of their own writes them, so a reader that stalls holds up nothing else.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::Context;
use evencast_sys::host::Signals;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;

const QUEUED_LINES: usize = 256;
/// How long an ending process waits for its last lines to be taken.
const LAST_WAIT: Duration = Duration::from_secs(1);

/// A line, and who waits for it to be written.
type Line = (Vec<u8>, Option<SyncSender<()>>);

static QUEUE: OnceLock<SyncSender<Line>> = OnceLock::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

fn level_named(name: &str) -> anyhow::Result<LevelFilter> {
    match name.trim() {
        // The parser would take this for `error`.
        "" => Ok(LevelFilter::INFO),
        name => name.parse().context("EVENCAST_LOG must be off, error, warn, info or debug"),
    }
}

/// Logs to standard error, at the level that `EVENCAST_LOG` names.
pub fn init_logging() -> anyhow::Result<()> {
    let level = level_named(&std::env::var("EVENCAST_LOG").unwrap_or_default())?;
    // A handle of its own, so that it never holds the lock of `io::stderr`.
    let out = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    let (queue, lines) = sync_channel(QUEUED_LINES);
    Signals::withheld(|| std::thread::Builder::new().name("messages".into()).spawn(|| write(lines, out)))??;
    let _ = QUEUE.set(queue);
    let logger = tracing_subscriber::fmt().with_max_level(level).with_target(false).with_ansi(false);
    // Libraries' messages are left out. The consensus engine's would show that an order is on its way.
    let own = Targets::new().with_target("evencast", level);
    Ok(tracing::subscriber::set_global_default(logger.with_writer(|| Queued).finish().with(own))?)
}

/// Writes `text` after every earlier line, unless the reader has stalled.
pub fn last_words(text: &str) {
    let Some(queue) = QUEUE.get() else { return drop(io::stderr().write_all(text.as_bytes())) };
    let (tell, written) = sync_channel(1);
    if queue.try_send((text.into(), Some(tell))).is_ok() {
        let _ = written.recv_timeout(LAST_WAIT);
    }
}

struct Queued;

impl Write for Queued {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if QUEUE.get().is_none_or(|queue| queue.try_send((line.into(), None)).is_err()) {
            DROPPED.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A node whose terminal has gone must keep running, so errors are ignored.
fn write(lines: Receiver<Line>, mut out: File) {
    for (line, waiter) in lines {
        let _ = out.write_all(&line);
        let dropped = DROPPED.swap(0, Ordering::Relaxed);
        if dropped > 0 {
            let _ = writeln!(out, "{dropped} messages were dropped, because standard error was not read");
        }
        drop(waiter);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_level_is_the_default() {
        let levels = ["", " ", "warn\r", "loud"].map(|name| level_named(name).ok());
        assert_eq!(levels, [Some(LevelFilter::INFO), Some(LevelFilter::INFO), Some(LevelFilter::WARN), None]);
    }
}
