//! What a node's surveys share: the replies that they have had, and what they have spent of each router's
//! rate limit, taken to be Linux's.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_types::Instant;
use rustc_hash::FxHashMap;

/// A Linux router earns one more error for each prober in a second, and keeps up to six. The excess is
/// more than a control's delay, so two witnessed probes in a row never both fall just before a new token.
pub(super) const REFILL: Duration = Duration::from_millis(1040);
/// Some are left for the first probe to a hop, whose router is not known yet.
const BURSTS: [u32; 2] = [4, 2];
const LONGEST_WAIT: Duration = REFILL.saturating_mul(3);
const REMEMBERED: Duration = Duration::from_secs(90);
/// Between two probes that hunt, of all surveys together: until one is answered, and after that. A router that is
/// only silent never draws the quicker pace, and beside a flood it is little.
pub(super) const HUNTING_GAPS: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(5)];

#[derive(Default)]
pub(crate) struct Limits {
    /// Many surveys are under way in the venue, so each spreads its probes.
    pub is_crowded: bool,
    pub(super) hunt_at: Instant,
    /// When each router's bucket is full again.
    full_at: FxHashMap<Ipv4Addr, Instant>,
    /// Neighbouring subnets have most of their candidates in common. A silence is kept only if it had a witness.
    replies: FxHashMap<Query, (Instant, Option<Heard>)>,
}

impl Limits {
    pub fn spend(&mut self, router: Ipv4Addr, at: Instant) {
        let full_at = self.full_at.entry(router).or_default();
        *full_at = at.max(*full_at) + REFILL;
    }

    /// A probe that `router` answers when it can has gone unanswered, so the count was wrong.
    pub(super) fn run_dry(&mut self, router: Ipv4Addr, now: Instant) {
        self.full_at.insert(router, now + REFILL * 6);
    }

    /// A probe that was expected at `router` has ended elsewhere.
    pub(super) fn refund(&mut self, router: Ipv4Addr) {
        self.full_at.entry(router).and_modify(|full_at| *full_at = *full_at - REFILL);
    }

    /// When a probe can next expect an answer from `router`.
    pub(super) fn token_at(&self, router: Ipv4Addr) -> Instant {
        let burst = BURSTS[usize::from(self.is_crowded)];
        self.full_at.get(&router).map_or(Instant::ZERO, |&full_at| full_at - REFILL * (burst - 1))
    }

    /// When to repeat a probe that was `sent` and met silence. It may have ended at any router, so it waits until
    /// none is overdrawn. A host can forge replies in any name, so the wait is bounded.
    pub(super) fn retry_at(&self, sent: Instant) -> Instant {
        let emptiest = self.full_at.values().filter(|_| !self.is_crowded).max();
        emptiest.map_or(Instant::ZERO, |&full_at| full_at - REFILL * BURSTS[0]).min(sent + LONGEST_WAIT)
    }

    pub(super) fn remember(&mut self, now: Instant, query: Query, heard: Option<Heard>) {
        self.replies.insert(query, (now, heard));
    }

    pub(super) fn recall(&self, now: Instant, query: Query) -> Option<Option<Heard>> {
        self.replies.get(&query).filter(|it| now < it.0 + REMEMBERED).map(|it| it.1)
    }

    /// A survey is being made again, so what the last one heard from the target's /16 must not decide it.
    pub fn forget_replies(&mut self, target: Ipv4Addr) {
        self.replies.retain(|query, _| query.to.ip().octets()[..2] != target.octets()[..2]);
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.full_at.retain(|_, full_at| *full_at > now);
        self.replies.retain(|_, it| now < it.0 + REMEMBERED);
    }

    /// No survey is running or due.
    pub fn rest(&mut self) {
        self.replies = FxHashMap::default();
    }
}
