//! How far back a daemon's orders go. Finding out reads the disk, so it is done seldom, and never on the core thread.

use std::time::Duration;

use evencast_types::{Instant, WallTime};
use serde::{Deserialize, Serialize};

const LOOK_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Oldest {
    /// When the log's first batch arrived.
    pub log_ns: Option<WallTime>,
    /// When the tape's first block ended.
    pub tape_ns: Option<WallTime>,
}

pub struct Horizon {
    log: Option<evencast_store::Reader>,
    tape: evencast_replica::Reader,
    oldest: Oldest,
    next_look: Instant,
}

impl Horizon {
    pub fn new(log: Option<evencast_store::Reader>, tape: evencast_replica::Reader) -> Self {
        Self { log, tape, oldest: Oldest::default(), next_look: Instant::ZERO }
    }

    pub fn oldest(&mut self, now: Instant) -> Oldest {
        if now >= self.next_look {
            self.next_look = now + LOOK_EVERY;
            let first = self.tape.find(self.tape.numbers().start).ok();
            let first = first.and_then(|found| evencast_replica::Entry::decode(found.read().ok()?));
            self.oldest = Oldest {
                log_ns: self.log.as_ref().and_then(|log| log.oldest_arrival()),
                tape_ns: first.and_then(|entry| Some(entry.certified.blocks.first()?.end)),
            };
        }
        self.oldest
    }
}
