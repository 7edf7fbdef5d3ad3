//! Tells a publisher when its copies begin to arrive earlier or later, and caps what it hears.
//!
//! An alarm only brings a probe forward. It never moves an estimate.

use evencast_types::{Instant, NodeId};

const SHIFT_US: i32 = 500;
/// Two clocks that each drift by 100 ppm part by a microsecond in five milliseconds.
pub(crate) const MILLIS_PER_US_OF_DRIFT: u32 = 5;
/// Queues and stalls make single copies late, but nothing makes one early by accident.
const LATE_IN_A_ROW: u8 = 3;
/// Between two alarms to or from one peer.
const QUIET_S: u16 = 5;
/// A step of this node's own clock shifts every publisher at once.
const MOST_RAISED_PER_S: u8 = 20;

/// Times wrap, since only small differences matter.
#[derive(Clone, Copy, Default)]
struct Track {
    offset_us: i32,
    seen_ms: u32,
    raised_s: u16,
    heeded_s: u16,
    late: u8,
    known: bool,
}

#[derive(Default)]
pub struct Alarms {
    tracks: Vec<Track>,
    second: u16,
    raised: u8,
}

/// Starts late enough that a track's zero lies in the past.
fn second_of(now: Instant) -> u16 {
    ((now.as_nanos() / 1_000_000_000) as u16).wrapping_add(QUIET_S)
}

impl Alarms {
    pub fn set_id_limit(&mut self, id_limit: usize) {
        self.tracks.resize(self.tracks.len().max(id_limit), Track::default());
    }

    /// True if the publisher should be sent an alarm.
    pub fn handle_arrival(&mut self, now: Instant, publisher: NodeId, offset_ns: i64) -> bool {
        let Some(track) = self.tracks.get_mut(publisher.index()) else { return false };
        let (offset_us, now_ms) = ((offset_ns / 1000) as i32, (now.as_nanos() / 1_000_000) as u32);
        let shift_us = offset_us.wrapping_sub(track.offset_us);
        let drift_us = (now_ms.wrapping_sub(track.seen_ms) / MILLIS_PER_US_OF_DRIFT) as i32;
        let shifted = track.known && shift_us.saturating_abs() > SHIFT_US + drift_us;
        if shifted && shift_us > 0 && track.late + 1 < LATE_IN_A_ROW {
            track.late += 1;
            return false;
        }
        *track = Track { offset_us, seen_ms: now_ms, late: 0, known: true, ..*track };
        if !shifted {
            return false;
        }
        let second = second_of(now);
        if second != self.second {
            (self.second, self.raised) = (second, 0);
        }
        let raise = self.raised < MOST_RAISED_PER_S && second.wrapping_sub(track.raised_s) >= QUIET_S;
        if raise {
            (track.raised_s, self.raised) = (second, self.raised + 1);
        }
        raise
    }

    /// True if an alarm from `peer` is within its cap.
    pub fn heed(&mut self, now: Instant, peer: NodeId) -> bool {
        let second = second_of(now);
        let track =
            self.tracks.get_mut(peer.index()).filter(|it| second.wrapping_sub(it.heeded_s) >= QUIET_S);
        track.map(|track| track.heeded_s = second).is_some()
    }
}
