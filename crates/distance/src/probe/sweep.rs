//! Gives each station one turn in every sweep, and sometimes one out of turn.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::Instant;

/// A router, known by one of its addresses.
type Station = Ipv4Addr;

const FULL_CIRCLE: f64 = 4_294_967_296.0;

/// The stations lie at random places on a circle that a hand sweeps. Changing its speed changes every station's
/// rate at once, with no timer to move.
pub(crate) struct Sweep {
    places: Vec<(u32, Station)>,
    hand: u32,
    hand_at: Instant,
    period: Duration,
    /// The last station to have had its turn.
    passed: Option<(u32, Station)>,
    out_of_turn: BTreeSet<(Instant, Station)>,
}

impl Sweep {
    /// Linux makes one error a second for each prober.
    pub const SHORTEST: Duration = Duration::from_millis(1050);

    pub fn new(now: Instant) -> Self {
        let (places, out_of_turn) = (Vec::new(), BTreeSet::new());
        Self { places, hand: 0, hand_at: now, period: Duration::from_secs(1), passed: None, out_of_turn }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    pub fn insert(&mut self, now: Instant, place: u32, station: Station) {
        self.set_period(now, self.period);
        self.places.insert(self.places.partition_point(|&it| it < (place, station)), (place, station));
    }

    pub fn remove(&mut self, station: Station) {
        self.places.retain(|it| it.1 != station);
    }

    pub fn set_period(&mut self, now: Instant, period: Duration) {
        let travelled = (now - self.hand_at).div_duration_f64(self.period) * FULL_CIRCLE;
        let room = self.next().map_or(0, |(_, distance)| distance.saturating_sub(1));
        let travelled = (travelled as u64).min(room) as u32;
        if travelled > 0 {
            (self.hand, self.passed) = (self.hand.wrapping_add(travelled), None);
        }
        (self.hand_at, self.period) = (now, period);
    }

    /// The next station, and how far the hand must go to reach it.
    fn next(&self) -> Option<((u32, Station), u64)> {
        let passed = self.passed.unwrap_or((self.hand, Station::BROADCAST));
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

    pub fn poll_turn(&mut self, now: Instant) -> Option<Station> {
        let due = Some(self.next_turn_at()).filter(|&due| due <= now)?;
        let (next, _) = self.next()?;
        // After a stall the hand goes on from where it was, without a rush to catch up.
        (self.hand, self.hand_at, self.passed) =
            (next.0, due.max(now - Duration::from_millis(20)), Some(next));
        Some(next.1)
    }

    pub fn bring_forward(&mut self, at: Instant, station: Station) {
        self.out_of_turn.insert((at, station));
    }

    pub fn poll_out_of_turn(&mut self, now: Instant) -> Option<Station> {
        self.out_of_turn.first().filter(|it| it.0 <= now)?;
        self.out_of_turn.pop_first().map(|it| it.1)
    }

    pub fn poll_timeout(&self) -> Instant {
        self.out_of_turn.first().map_or(Instant::NEVER, |it| it.0).min(self.next_turn_at())
    }
}
