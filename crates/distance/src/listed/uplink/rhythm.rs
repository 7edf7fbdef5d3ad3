//! When the uplink is checked. The senders behind one router share its budget, by what each has at stake.

use std::time::Duration;

use evencast_types::Instant;

use super::{MOST_MISSES, MOST_SPARE, Uplink};
use crate::listed::pools;
use crate::listed::queue::{QUEUE_LASTS, SHORTEST_GAP, Stake};

/// Between two checks of a busy sender that has neighbours.
const VIGILANT_GAP: Duration = Duration::from_millis(40);
/// Linux makes one error a second for each prober, and traces need some of them.
pub(super) const EXPIRY_GAP: Duration = Duration::from_secs(2);
/// A sender that publishes and has neighbours rests at least this long.
const SHORTEST_SHARED_REST: Duration = Duration::from_millis(80);
/// Such senders check this many times as often, while they look whether a burst recurs.
const ALERT_HASTE: u32 = 4;

/// Between two unprompted checks by one of a `crowd`: usually, and while it publishes beside a neighbour.
pub(super) fn rests(crowd: usize) -> (Duration, Duration) {
    let share_of = |pool| Duration::from_secs_f64(crowd as f64 / pool);
    (
        share_of(pools::IDLE_CHECKS).max(Duration::from_secs(1)),
        share_of(pools::SHARED_CHECKS).max(SHORTEST_SHARED_REST),
    )
}

impl Uplink {
    /// A host that has just become busy does not wait out the rest of an idle one.
    pub fn set_vigilant(&mut self, now: Instant, is_vigilant: bool) {
        if is_vigilant && !self.is_vigilant {
            self.due = self.due.min(now);
        }
        self.is_vigilant = is_vigilant;
    }

    /// This host has been offered an order.
    pub fn handle_demand(&mut self, now: Instant, has_neighbours: bool) {
        if has_neighbours && self.stake(now) != Stake::Shared {
            self.due = self.due.min(now + self.shared_rest);
        }
        self.stake = (if has_neighbours { Stake::Shared } else { Stake::Alone }, now + QUEUE_LASTS);
    }

    /// Whether it is publishing beside a neighbour.
    pub fn is_shared(&self, now: Instant) -> bool {
        self.stake(now) == Stake::Shared
    }

    /// So many other senders that may check the same router are `busy`, and so many publish at all.
    pub fn set_fellows(&mut self, busy: u32, publishing: usize) {
        (self.fellows, self.shared_rest) = ((busy, publishing), rests(publishing + 1).1);
    }

    /// One more has begun to publish.
    pub fn add_fellow(&mut self) {
        self.set_fellows(self.fellows.0, self.fellows.1 + 1);
    }

    fn stake(&self, now: Instant) -> Stake {
        if now < self.stake.1 { self.stake.0 } else { Stake::Idle }
    }

    /// The time between two checks, if this host is publishing.
    pub fn publishers_rest(&self, now: Instant) -> Option<Duration> {
        let rest = match self.stake(now) {
            Stake::Idle => return None,
            Stake::Alone => self.rest,
            Stake::Shared => self.shared_rest,
        };
        Some(if self.queue.is_alert(now) { VIGILANT_GAP.max(rest / ALERT_HASTE) } else { rest })
    }

    /// Asks for a check at once.
    pub fn demand(&mut self) {
        self.check_within(SHORTEST_GAP);
    }

    /// Asks for one soon, on grounds that anybody can give.
    pub fn suspect(&mut self) {
        self.check_within(self.rest / 2);
    }

    fn check_within(&mut self, gap: Duration) {
        let Some(last) = self.queue.last_sent().filter(|_| self.misses < MOST_MISSES) else { return };
        let is_allowed =
            self.spare > 0 || self.needs_watching(last) || !self.has_been_tried() || self.follow_ups > 0;
        if is_allowed && last + gap < self.due {
            (self.due, self.is_prompted) = (last + gap, true);
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        let last = self.queue.last_sent().filter(|_| self.by_expiry && !self.is_anchor);
        last.map_or(self.due, |last| self.due.max(last + EXPIRY_GAP))
    }

    /// A check leaves now.
    pub(super) fn book_next(&mut self, now: Instant, luck: f64) {
        // A silent router is left alone, unless it may be a full queue that loses the checks.
        let may_overflow =
            self.stake(now) == Stake::Shared && self.is_wary(now) && self.queue.has_losses(now);
        let gap = match (self.misses < MOST_MISSES || may_overflow, self.follow_ups, self.is_vigilant) {
            (true, 1.., _) => SHORTEST_GAP,
            (true, _, true) => VIGILANT_GAP
                .max(Duration::from_secs_f64(f64::from(self.fellows.0 + 1) / pools::VIGILANT_CHECKS)),
            (true, ..) => self.publishers_rest(now).unwrap_or(self.rest),
            _ => self.rest,
        };
        self.queue.stake = self.stake(now);
        self.follow_ups = self.follow_ups.saturating_sub(1);
        // Nobody must be able to time a queue to fall between checks.
        self.due = now + gap.mul_f64(0.75 + luck / 2.0);
        self.sent += 1;
        self.spare = match std::mem::take(&mut self.is_prompted) {
            true => self.spare.saturating_sub(1),
            false => MOST_SPARE.min(self.spare + 1),
        };
    }
}
