//! Gives each hop one turn in every sweep, and sometimes one out of turn.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_types::Instant;

use super::HopId;

const FULL_CIRCLE: f64 = 4_294_967_296.0;

/// The hops lie at random places on a circle that a hand sweeps. Changing its speed changes every hop's
/// rate at once, with no timer to move.
pub(super) struct Sweep {
    places: Vec<(u32, HopId)>,
    hand: u32,
    hand_at: Instant,
    period: Duration,
    /// The last hop to have had its turn.
    passed: Option<(u32, HopId)>,
    out_of_turn: BTreeSet<(Instant, HopId)>,
    pub laps: u32,
}

impl Sweep {
    pub fn new(now: Instant) -> Self {
        let (places, out_of_turn) = (Vec::new(), BTreeSet::new());
        Self {
            places,
            hand: 0,
            hand_at: now,
            period: Duration::from_secs(1),
            passed: None,
            out_of_turn,
            laps: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    pub fn insert(&mut self, now: Instant, place: u32, hop: HopId) {
        self.set_period(now, self.period);
        self.places.insert(self.places.partition_point(|&it| it < (place, hop)), (place, hop));
    }

    pub fn remove(&mut self, hop: HopId) {
        self.places.retain(|it| it.1 != hop);
    }

    pub fn set_period(&mut self, now: Instant, period: Duration) {
        let travelled = (now - self.hand_at).div_duration_f64(self.period) * FULL_CIRCLE;
        let room = self.next().map_or(0, |(_, distance)| distance.saturating_sub(1));
        let travelled = (travelled as u64).min(room) as u32;
        if travelled > 0 {
            let (hand, has_lapped) = self.hand.overflowing_add(travelled);
            (self.hand, self.passed, self.laps) = (hand, None, self.laps + u32::from(has_lapped));
        }
        (self.hand_at, self.period) = (now, period);
    }

    /// The next hop, and how far the hand must go to reach it.
    fn next(&self) -> Option<((u32, HopId), u64)> {
        let passed = self.passed.unwrap_or((self.hand, HopId::MAX));
        match self.places.get(self.places.partition_point(|&it| it <= passed)) {
            Some(&next) => Some((next, u64::from(next.0 - self.hand))),
            None => self
                .places
                .first()
                .map(|&first| (first, (1 << 32) - u64::from(self.hand) + u64::from(first.0))),
        }
    }

    fn next_turn_at(&self) -> Instant {
        let travel = |(_, distance)| self.hand_at + self.period.mul_f64(distance as f64 / FULL_CIRCLE);
        self.next().map_or(Instant::NEVER, travel)
    }

    pub fn poll_turn(&mut self, now: Instant) -> Option<HopId> {
        let due = Some(self.next_turn_at()).filter(|&due| due <= now)?;
        let (next, distance) = self.next()?;
        self.laps += u32::from(u64::from(self.hand) + distance >= 1 << 32);
        // After a stall the hand goes on from where it was, without a rush to catch up.
        (self.hand, self.hand_at, self.passed) =
            (next.0, due.max(now - Duration::from_millis(20)), Some(next));
        Some(next.1)
    }

    pub fn bring_forward(&mut self, at: Instant, hop: HopId) {
        self.out_of_turn.insert((at, hop));
    }

    pub fn poll_out_of_turn(&mut self, now: Instant) -> Option<HopId> {
        self.out_of_turn.first().filter(|it| it.0 <= now)?;
        self.out_of_turn.pop_first().map(|it| it.1)
    }

    pub fn poll_timeout(&self) -> Instant {
        self.out_of_turn.first().map_or(Instant::NEVER, |it| it.0).min(self.next_turn_at())
    }
}
