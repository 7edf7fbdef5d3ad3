//! A batch is on time by when it reached the host, so a report waits until the node has read all that came by then.
//! See `journal/bugs/121.1-a-clerk-reports-before-it-has-read.md`.

use std::time::Duration;

use evencast_tape::slot;
use evencast_types::WallTime;

/// A clerk whose node is further behind gets the batches that it must vote on from the others.
const LONGEST_WAIT: Duration = Duration::from_millis(400);

/// How far the node has read. No report waits until the node has first said.
#[derive(Default)]
pub struct Unread {
    pub since: Option<WallTime>,
}

impl Unread {
    /// The time up to which the clerk may report, however long ago that is. The tape needs no report up to its `end`.
    pub fn report_until(&self, now: WallTime, end: WallTime) -> WallTime {
        self.since.map_or(now, |it| it.max(end).min(now))
    }

    /// The time from which on the clerk leaves batches to its own node, which will soon have read them.
    pub fn awaited_from(&self, now: WallTime) -> WallTime {
        self.since.filter(|_| self.long_backlog(now).is_none()).map_or(now, |it| it.min(now))
    }

    pub fn long_backlog(&self, now: WallTime) -> Option<Duration> {
        self.since.filter(|&it| now >= slot::due(slot::open(it)) + LONGEST_WAIT).map(|it| now - it)
    }

    /// Whether the node has yet to read as far as `time`, and so will say when it has.
    pub fn is_before(&self, time: WallTime) -> bool {
        self.since.is_some_and(|it| it < time)
    }
}
