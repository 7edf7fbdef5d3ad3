//! What a node says about its tape.

use std::time::Duration;

use evencast_replica::{Reader, STOPPED_AFTER};
use evencast_types::{Instant, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TapeStatus {
    /// The node holds the blocks `first..next`.
    pub first: u64,
    pub next: u64,
    /// What block `next` will name as its parent.
    pub hash: String,
    /// Too few of the clerks in office are left to go on from there.
    pub needs_restart: bool,
    /// How long ago the last block ended. With no block, it is how long the node has waited for one.
    pub lag_ms: u64,
    /// How far the last block ends in the future, after the clerks' clocks were ahead. Every order is late until then.
    pub ahead_ms: u64,
    /// Present while the tape does not grow.
    pub stopped_because: Option<String>,
    /// How many clerks are in office, and how many of them a block needs.
    pub clerks: usize,
    pub quorum: usize,
    /// The peer that sends it new blocks. None while its own clerk does.
    pub feed: Option<NodeId>,
    /// None unless the node is a clerk.
    pub clerk: Option<ClerkStatus>,
    /// From a batch's close until its instant.
    pub hold_us: u64,
    /// What it adds to this host's clock, to get the venue's time.
    pub clock_offset_us: i64,
    /// Of the notes between replicas and between clerks, since the start.
    pub bytes_received: u64,
    pub bytes_sent: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClerkStatus {
    pub voting: bool,
    /// Why it does not vote.
    pub detail: Option<String>,
}

impl TapeStatus {
    pub(super) fn completed(self, now: Instant, tape: &Reader, hold: Duration) -> Self {
        let (numbers, lag) = (tape.numbers(), tape.lag(now));
        let is_stopped = lag > STOPPED_AFTER && tape.is_still(now);
        let no_quorum = || {
            if self.needs_restart {
                return format!(
                    "too many clerks were removed or replaced before they had handed over; if no node has more \
                     blocks, the signers can go on with `evencast venue restart-tape {} {}`",
                    self.next, self.hash
                );
            }
            format!(
                "it needs {} of its {} clerks, running and in touch, and all of them if one has lost its disk",
                self.quorum, self.clerks
            )
        };
        Self {
            first: numbers.start,
            needs_restart: self.needs_restart && is_stopped,
            lag_ms: lag.as_millis() as u64,
            stopped_because: is_stopped.then(|| self.stopped_because.clone().unwrap_or_else(no_quorum)),
            hold_us: hold.as_micros() as u64,
            ..self
        }
    }
}
