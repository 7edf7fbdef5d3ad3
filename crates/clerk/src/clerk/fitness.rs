//! A clerk that has lately been held up declines to lead, and the others then pass over it without a timeout.
//!
//! It goes by each clerk's word on itself, so a liar can only give up its own turn. journal/slow-clerks.md has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_tape::Bench;
use evencast_types::{Instant, NodeId};
use serde::{Deserialize, Serialize};

/// A leader that is held up for less costs the tape less than a change of leader does.
const BEARABLE: Duration = Duration::from_millis(250);
/// A delay is remembered as at most so long, and halves in this time.
const LONGEST: Duration = Duration::from_secs(5);
const HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The longest that the clerk has lately been held up.
    delay_ms: u32,
    pub declines: bool,
}

#[derive(Default)]
pub struct Fitness {
    /// The worst delay, and when it was.
    worst: (Duration, Instant),
    pub own: Condition,
    others: BTreeMap<NodeId, Condition>,
    /// A test network's false clerk leads however slow it is.
    pub is_stubborn: bool,
}

impl Fitness {
    pub fn hear(&mut self, from: NodeId, condition: Condition) {
        self.others.insert(from, condition);
    }

    /// The clerk is now behind the others by `delay`, and its reports are late by `backlog`. A backlog that the tape waits
    /// for makes it no worse a leader. True if the others should be told at once.
    pub fn review(&mut self, delay: Duration, backlog: Duration, bench: &Bench, now: Instant) -> bool {
        let mut worst = self.worst.0.mul_f32(0.5f32.powf((now - self.worst.1).div_duration_f32(HALF_LIFE)));
        if delay > worst {
            worst = delay.min(LONGEST);
            self.worst = (worst, now);
        }
        let delay_ms = if self.is_stubborn { 0 } else { worst.max(backlog.min(LONGEST)).as_millis() as u32 };
        // Liars are under a third, so some honest clerks are among that half, and the fittest of them always lead.
        let is_fitter = |id: &NodeId| self.others.get(id).is_some_and(|it| it.delay_ms < delay_ms / 2);
        let declines = worst > BEARABLE && 2 * bench.ids().filter(is_fitter).count() >= bench.seats().len();
        std::mem::replace(&mut self.own, Condition { delay_ms, declines }).declines != declines
    }

    /// How long the slowest of the fittest quorum has been held up, or this clerk if that is longer. Liars cannot raise it
    /// above an honest clerk's delay while the honest are a quorum.
    pub fn quorums_delay(&self, live_peers: impl Iterator<Item = NodeId>, quorum: usize) -> Duration {
        let delays = live_peers.map(|id| self.others.get(&id).map_or(0, |it| it.delay_ms));
        let mut delays = Vec::from_iter(delays.chain([self.own.delay_ms]));
        delays.sort_unstable();
        let needed = delays[quorum.clamp(1, delays.len()) - 1];
        Duration::from_millis(needed.max(self.own.delay_ms).into()).min(LONGEST)
    }

    pub fn declines(&self, id: NodeId) -> bool {
        self.others.get(&id).is_some_and(|it| it.declines)
    }
}
