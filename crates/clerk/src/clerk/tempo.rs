//! The engine's clock. Its timeouts are fixed, so clerks with slow disks or starved processors would time out for ever.
//! This clock runs slower while a quorum votes and yet makes no block, which stretches every timeout.

use std::time::Duration;

use evencast_types::Instant;

/// It is longer than a few dead leaders in a row take.
const STALL: Duration = Duration::from_secs(4);
const MOST_STRETCH: u32 = 16;
/// The stretch is halved again after so long.
const CALM: Duration = Duration::from_secs(60);
/// It is halved sooner if, for so long, every block has become final within the timeout that would then hold.
const BRISK: Duration = Duration::from_secs(2);
/// The engine's longest wait for a view is so many halves of its timeout.
const HURRIES: u32 = 3;

pub struct Tempo {
    /// The node's clock and the engine's, when they were last read.
    read: (Instant, Instant),
    stretch: u32,
    /// It runs so many times slower still, for as long as a new leader would not help.
    pub drag: u32,
    changed: Instant,
    /// The last moment at which a stall had another explanation.
    excused: Instant,
    /// Since when every block has become final that quickly.
    brisk: Option<Instant>,
    /// The view that it has last hurried, since when, and how often.
    hurried: (u64, Instant, u32),
}

impl Tempo {
    pub fn new(now: Instant) -> Self {
        Self {
            read: (now, now),
            stretch: 1,
            drag: 1,
            changed: now,
            excused: now,
            brisk: None,
            hurried: (0, now, 0),
        }
    }

    pub fn stretch(&self) -> u32 {
        self.stretch
    }

    /// The tape last moved at `moved`. True if the stall has outlasted a stretch, so that slowness may not be its cause.
    pub fn advance(&mut self, now: Instant, moved: Instant, has_quorum: impl FnOnce() -> bool) -> bool {
        self.read = (now, self.read.1 + (now - self.read.0) / (self.stretch * self.drag));
        let stalled = now - moved.max(self.excused).max(self.changed);
        if now - moved > STALL / 4 && !has_quorum() {
            self.excused = now;
        } else if stalled > STALL * self.stretch {
            let is_again = self.changed > moved;
            self.brisk = None;
            (self.stretch, self.changed) = ((self.stretch * 2).min(MOST_STRETCH), now);
            return is_again;
        } else if self.stretch > 1 && now - self.changed > CALM && now - moved < STALL {
            (self.stretch, self.changed) = (self.stretch / 2, now);
        }
        false
    }

    /// A block has become final, `age` after its end. `timeout` is the engine's, with no stretch.
    pub fn note_final(&mut self, now: Instant, age: Duration, timeout: Duration) {
        if age >= timeout * (self.stretch / 2) {
            self.brisk = None;
        } else if now - *self.brisk.get_or_insert(now) >= BRISK {
            (self.stretch, self.changed, self.brisk) = (self.stretch / 2, now, None);
        }
    }

    /// The clerk has not run for so long, and must read what has come before it calls anyone late.
    pub fn skip(&mut self, pause: Duration) {
        self.read.0 += pause;
    }

    /// Brings the end of that view half a `timeout` nearer. False if that has been done often enough for now, since the
    /// engine may be fetching what it needs to enter the view, and those timeouts run out too.
    pub fn hurry(&mut self, view: u64, timeout: Duration, now: Instant) -> bool {
        if self.hurried.0 != view || now >= self.hurried.1 + timeout {
            self.hurried = (view, now, 0);
        }
        let has_room = self.hurried.2 < HURRIES;
        if has_room {
            (self.read.1, self.hurried.2) = (self.read.1 + timeout / 2, self.hurried.2 + 1);
        }
        has_room
    }

    pub fn engine_time(&self) -> Instant {
        self.read.1
    }

    /// When the engine's clock will show `time`.
    pub fn when(&self, time: Instant) -> Instant {
        self.read.0 + (time - self.read.1).min(CALM) * self.stretch * self.drag
    }
}
