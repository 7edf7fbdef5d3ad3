//! Gives each station one turn in every sweep, and sometimes one out of turn.

use std::collections::{BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::Instant;

/// A router, known by one of its addresses.
type Station = Ipv4Addr;

const LAP: u64 = 1 << 32;

/// The stations lie at random places on a circle that a hand sweeps. Changing its speed changes every station's
/// rate at once, with no timer to move.
#[derive(Default)]
pub struct Sweep {
    /// How far the hand will have gone at each station's next turn, in order.
    turns: VecDeque<(u64, Station)>,
    next_turn_at: Option<Instant>,
    hand: u64,
    hand_at: Instant,
    pub period: Duration,
    /// The hand pauses for a turn that is brought forward, so that those add little to the routers' load. It pauses only once
    /// between two of its own turns, so nothing can stop it.
    pub pays_for_haste: bool,
    has_paused: bool,
    pub out_of_turn: BTreeSet<(Instant, Station)>,
}

impl Sweep {
    /// Linux makes one error a second for each prober.
    pub const SHORTEST: Duration = Duration::from_millis(1050);

    pub fn insert(&mut self, now: Instant, place: u32, station: Station) {
        self.set_period(now, self.period);
        self.add_turn((self.hand + u64::from(place), station));
    }

    fn add_turn(&mut self, turn: (u64, Station)) {
        if self.turns.back().is_none_or(|&last| last < turn) {
            self.turns.push_back(turn);
        } else if let Err(nth) = self.turns.binary_search(&turn) {
            self.turns.insert(nth, turn);
        }
        self.plan();
    }

    pub fn remove(&mut self, station: Station) {
        self.turns.retain(|it| it.1 != station);
        self.plan();
    }

    pub fn set_period(&mut self, now: Instant, period: Duration) {
        let travelled = ((now - self.hand_at).div_duration_f64(self.period) * LAP as f64) as u64;
        self.hand =
            self.turns.front().map_or(self.hand, |next| next.0.min(self.hand.saturating_add(travelled)));
        // Only a pause keeps the hand ahead of `now`.
        let hand_at = if self.pays_for_haste || self.has_paused { self.hand_at.max(now) } else { now };
        (self.hand_at, self.period) = (hand_at, period);
        self.plan();
    }

    fn plan(&mut self) {
        let travel = |next: &(u64, _)| self.period.mul_f64((next.0 - self.hand) as f64 / LAP as f64);
        self.next_turn_at = self.turns.front().map(|next| self.hand_at + travel(next));
    }

    /// The next station that is due, and whether it was brought forward.
    pub fn poll(&mut self, now: Instant) -> Option<(Station, bool)> {
        if self.out_of_turn.first().is_some_and(|it| it.0 <= now) {
            if self.pays_for_haste && !std::mem::replace(&mut self.has_paused, true) {
                self.hand_at += self.period / self.turns.len().max(1) as u32 / 2;
                self.plan();
            }
            return self.out_of_turn.pop_first().map(|it| (it.1, true));
        }
        let due = self.next_turn_at.filter(|&due| due <= now)?;
        let (place, station) = self.turns.pop_front()?;
        // After a stall the hand goes on from where it was, without a rush to catch up.
        (self.hand, self.hand_at) = (place, due.max(now - Duration::from_millis(20)));
        self.has_paused = false;
        self.add_turn((place + LAP, station));
        Some((station, false))
    }

    pub fn poll_timeout(&self) -> Instant {
        self.out_of_turn
            .first()
            .map_or(Instant::NEVER, |it| it.0)
            .min(self.next_turn_at.unwrap_or(Instant::NEVER))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many turns 100 stations get in one period of 10 s, if each turn of the hand brings another forward.
    fn turns(pays_for_haste: bool) -> usize {
        let mut sweep = Sweep { period: Duration::from_secs(10), pays_for_haste, ..Sweep::default() };
        for nth in 0..100 {
            sweep.insert(Instant::ZERO, nth * (u32::MAX / 100), nth.into());
        }
        let mut turns = 0;
        for now in (0..1000).map(|tick| Instant::ZERO + Duration::from_millis(tick * 10)) {
            while let Some((station, is_hastened)) = sweep.poll(now) {
                sweep.out_of_turn.extend((!is_hastened).then_some((now, station)));
                turns += 1;
            }
            sweep.set_period(now, sweep.period);
        }
        turns
    }

    #[test]
    fn turns_that_are_brought_forward_slow_a_sweep_that_pays_for_them() {
        assert_eq!([turns(false), turns(true)], [200, 134]);
    }
}
