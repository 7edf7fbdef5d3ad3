//! A batch is on time by when it reached the host, so a report waits until the node has read all that came by then.
//! See `journal/bugs/121.1-a-clerk-reports-before-it-has-read.md`.

use std::time::Duration;

use evencast_tape::slot;
use evencast_types::WallTime;

/// A clerk whose node is further behind does not wait at all, so a flood cannot stall the tape.
const LONGEST_WAIT: Duration = Duration::from_millis(400);

/// How far the node has read. No report waits until the node has first said.
#[derive(Default)]
pub struct Unread {
    pub since: Option<WallTime>,
}

impl Unread {
    /// The time up to which the clerk may report.
    pub fn report_until(&self, now: WallTime) -> WallTime {
        self.since.filter(|&it| now < end_of_wait(it)).map_or(now, |it| it.min(now))
    }

    /// When [`Self::report_until`] reaches `time`, unless the node reads on before.
    pub fn reaches(&self, time: WallTime) -> WallTime {
        self.since.filter(|&it| it < time).map_or(time, |it| end_of_wait(it).max(time))
    }
}

fn end_of_wait(unread_since: WallTime) -> WallTime {
    slot::due(slot::open(unread_since)) + LONGEST_WAIT
}
