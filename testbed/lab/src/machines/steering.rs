//! Keeps this machine's copy of the common clock close to the first machine's.
//!
//! A steady error moves no figure, since a packet's delay and its read time are both on the common
//! clock. It only uses up some of the gap between districts. An error that changes while a sender holds a
//! copy does count, so the clock is never stepped once it is set.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(super) const PING_EVERY: Duration = Duration::from_millis(25);
const PINGS_TO_SET: usize = 20;
const PINGS_KEPT: usize = 160;
/// Each ping takes away this part of the error.
const GAIN: i64 = 80;
/// That is 100 ppm, the most that two ordinary crystals differ by.
const MOST_STEP_NS: i64 = 2_500;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockError {
    /// Half the quickest recent round trip, and how far the clock was from what that ping showed.
    pub bound_ns: u64,
    /// The most that it was moved for one ping.
    pub step_ns: u64,
}

impl ClockError {
    /// How fast the clock was moved.
    pub fn ppm(self) -> f64 {
        self.step_ns as f64 / PING_EVERY.as_nanos() as f64 * 1e6
    }
}

#[derive(Default)]
pub(super) struct Steering {
    /// Each round trip, and the offset that it shows.
    pings: VecDeque<(u64, i64)>,
    offset_ns: i64,
    worst: ClockError,
}

impl Steering {
    pub fn is_set(&self) -> bool {
        self.pings.len() > PINGS_TO_SET
    }

    /// Returns the offset to use from now on.
    pub fn learn(&mut self, sent_ns: u64, there_ns: u64, back_ns: u64) -> i64 {
        if self.pings.len() == PINGS_KEPT {
            self.pings.pop_front();
        }
        self.pings.push_back((back_ns - sent_ns, there_ns as i64 - sent_ns.midpoint(back_ns) as i64));
        if !self.is_set() {
            self.offset_ns = self.likeliest_offset_ns();
            return self.offset_ns;
        }
        let &(round_trip_ns, shown_ns) = self.pings.iter().min().expect("one was just added");
        self.worst.bound_ns = self.worst.bound_ns.max(round_trip_ns / 2 + shown_ns.abs_diff(self.offset_ns));
        let step_ns =
            ((self.likeliest_offset_ns() - self.offset_ns) / GAIN).clamp(-MOST_STEP_NS, MOST_STEP_NS);
        self.worst.step_ns = self.worst.step_ns.max(step_ns.unsigned_abs());
        self.offset_ns += step_ns;
        self.offset_ns
    }

    /// From the quickest trip there and the quickest back. One ping seldom has both.
    fn likeliest_offset_ns(&self) -> i64 {
        let (mut least_ns, mut most_ns) = (i64::MIN, i64::MAX);
        for &(round_trip_ns, shown_ns) in &self.pings {
            least_ns = least_ns.max(shown_ns.saturating_sub_unsigned(round_trip_ns / 2));
            most_ns = most_ns.min(shown_ns.saturating_add_unsigned(round_trip_ns / 2));
        }
        least_ns.midpoint(most_ns)
    }

    pub fn take_error(&mut self) -> ClockError {
        std::mem::take(&mut self.worst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_drifting_clock_through_uneven_delays_within_its_stated_error() {
        let (mut steering, mut worst_ns) = (Steering::default(), 0);
        let there = |here_ns: u64| here_ns + 7_000_000_000 + here_ns / 25_000;
        for ping in 0..4000 {
            let sent_ns = ping * PING_EVERY.as_nanos() as u64;
            let delay_ns = |way| 300_000 + evencast_netmodel::mix(ping, way) % 3_000_000;
            let (arrived_ns, back_ns) = (sent_ns + delay_ns(0), sent_ns + delay_ns(0) + delay_ns(1));
            let offset_ns = steering.learn(sent_ns, there(arrived_ns), back_ns);
            if steering.is_set() {
                worst_ns = worst_ns.max(back_ns.saturating_add_signed(offset_ns).abs_diff(there(back_ns)));
            }
        }
        let error = steering.take_error();
        assert!(worst_ns <= error.bound_ns && worst_ns < 400_000, "{worst_ns} against {error:?}");
        assert!((40.0..=100.0).contains(&error.ppm()));
    }
}
