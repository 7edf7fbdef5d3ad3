//! What a node says about its tape.

use std::time::Duration;

use evencast_proto::batch::Header;
use evencast_replica::{Reader, STOPPED_AFTER};
use evencast_types::{Instant, NodeId, WallTime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TapeStatus {
    /// The node holds the blocks `first..next`.
    pub first: u64,
    pub next: u64,
    /// How many of those it is still fetching.
    pub awaited: u64,
    /// Those that are damaged, or that no peer had. It goes on asking for them.
    #[serde(default)]
    pub missing: Vec<std::ops::Range<u64>>,
    /// Its peers may have later blocks, since it has yet to draw level with them. Release 0.5.0 does not say.
    #[serde(default)]
    pub behind: Option<bool>,
    /// The running peers that it has yet to ask for earlier blocks which it lacks, and has room for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub yet_to_ask: Vec<NodeId>,
    /// What block `next` will name as its parent.
    pub hash: String,
    /// The committee that made the last block. It is given once the tape has been restarted, for the next restart to name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committee: Option<u32>,
    /// Too few of the clerks in office are left to go on from there.
    pub needs_restart: bool,
    /// How long ago the last block ended. With no block, it is how long the node has waited for one.
    pub lag_ms: u64,
    /// How far the venue's time is ahead of the clerks' clocks, after those were set back.
    pub ahead_ms: u64,
    /// Present while the tape does not grow.
    pub stopped_because: Option<String>,
    /// The tape's disk reads nothing, or the clerk has failed. The node's health shows it.
    #[serde(skip)]
    pub disk_fails: bool,
    /// How many clerks are in office, and how many of them a block needs.
    pub clerks: usize,
    pub quorum: usize,
    /// Those that have not answered this node lately.
    pub clerks_down: Vec<NodeId>,
    pub time_to_final: TimeToFinal,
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
    #[serde(skip)]
    pub made_at: Option<Instant>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClerkStatus {
    pub voting: bool,
    /// Why it does not vote.
    pub detail: Option<String>,
}

/// From each order's instant until this node had its block. Blocks that it had to catch up with do not count.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeToFinal {
    /// Up to each of [`Self::BOUNDS_MS`], and then the rest.
    pub orders: [u64; TimeToFinal::BOUNDS_MS.len() + 1],
    pub sum_s: f64,
}

impl TimeToFinal {
    pub const BOUNDS_MS: [u32; 14] =
        [50, 75, 100, 150, 200, 300, 400, 500, 600, 800, 1000, 2000, 5000, 30_000];

    pub(super) fn add(&mut self, now: WallTime, batch: &Header) {
        let wait_ns = now.nanos_after(batch.instant).max(0);
        let bucket = Self::BOUNDS_MS.iter().filter(|&&ms| i64::from(ms) * 1_000_000 < wait_ns).count();
        self.orders[bucket] += u64::from(batch.count);
        self.sum_s += wait_ns as f64 * 1e-9 * f64::from(batch.count);
    }
}

impl TapeStatus {
    /// The words after `evencast venue` that restart the tape where this node's ends.
    pub fn restart_command(&self) -> String {
        let committee = self.committee.map(|it| format!(" {it}")).unwrap_or_default();
        format!("restart-tape {} {}{committee}", self.next, self.hash)
    }

    pub(super) fn completed(self, now: Instant, tape: &Reader, hold: Duration) -> Self {
        let (numbers, lag) = (tape.numbers(), tape.lag(now));
        let is_stopped = lag > STOPPED_AFTER && tape.is_still(now);
        let no_quorum = || {
            if self.made_at.is_some_and(|it| now > it + STOPPED_AFTER / 2) {
                return "this node's own copy is held up, so check its disk".to_owned();
            }
            if self.needs_restart {
                let cause = match self.quorum {
                    0 => "the signers have restarted it at a block that no peer has",
                    _ => {
                        "too many clerks were removed or replaced before they had handed over, or have never run"
                    }
                };
                return format!(
                    "{cause}; if no node has more blocks, the signers can go on with `evencast venue {}`",
                    self.restart_command()
                );
            }
            if tape.shown_end() < numbers.end {
                return "its only clerk's last blocks are not on a second member's disk yet".to_owned();
            }
            if self.clerks < self.quorum {
                return format!(
                    "the clerks in office at this node's last block need {} votes, and the roster has left {} of them; start a member that has later blocks",
                    self.quorum, self.clerks
                );
            }
            format!(
                "it needs {} of its {} clerks, running and in touch, and all of them for the first block or if one has lost its disk",
                self.quorum, self.clerks
            )
        };
        Self {
            first: numbers.start,
            awaited: tape.awaited().count() as u64,
            missing: tape.missing(),
            behind: Some(self.behind != Some(false) || lag > STOPPED_AFTER && !is_stopped),
            needs_restart: self.needs_restart && is_stopped,
            lag_ms: lag.as_millis() as u64,
            stopped_because: is_stopped.then(|| self.stopped_because.clone().unwrap_or_else(no_quorum)),
            hold_us: hold.as_micros() as u64,
            ..self
        }
    }
}
