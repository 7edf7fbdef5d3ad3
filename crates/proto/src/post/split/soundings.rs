//! How a borrower watches its own way out: eight times a second, it times the ways to all its lenders at once.
//!
//! A queue near the borrower delays every sounding of such a volley alike, which jitter does not, and no minority of
//! lenders can feign or hide that. Routers have too few answers for every quiet sender to check its uplink so often, and
//! some have none. Soundings need no router, and meet a queue on whichever link of the way out it lies.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use evencast_distance::ProbeId;
use evencast_types::{Instant, Now, WallTime};
use rand::Rng;
use smallvec::SmallVec;

use super::MOST_LENDERS;
use crate::post::MOST_QUEUE;
use crate::post::clock::span_of;
use crate::post::way_out::Peak;

/// It is drawn each time, so that nobody can time a queue to fall between volleys.
const GAP: Range<Duration> = Duration::from_millis(60)..Duration::from_millis(190);
/// More than leave in the longest round trip.
const VOLLEYS_KEPT: usize = 16;
/// A queue counts from this depth, and so many times the usual difference between the soundings of a volley.
const LEAST_QUEUE: (Duration, u32) = (Duration::from_micros(100), 8);
/// That difference is a mean over about so many volleys. Until a quarter of them are in, only a deep queue counts.
const JITTER_VOLLEYS: u32 = 64;
/// The soundings that show a queue differ by under one part in this many of it.
const ALIKE_PARTS: u32 = 3;
/// A way that has been longer for this long is taken to be a new route.
const QUICKEST_KEPT: Duration = Duration::from_secs(600);
/// No estimator's probe has this bit in its id.
const MARK: u64 = 1 << 63;

/// The quickest that the way to one lender has been.
pub(super) struct Quickest {
    /// The way there, the round trip, and the most that the clocks' bounds allow the way there to have been, all negated.
    peaks: [Peak<i64>; 3],
    there_ns: i64,
}

impl Quickest {
    pub fn new() -> Self {
        Self { peaks: [(); 3].map(|()| Peak::new(QUICKEST_KEPT)), there_ns: i64::MAX }
    }

    /// How much longer this sounding took to get there. The two clocks are within `bounds` of each other.
    pub fn rise(&mut self, left: Instant, came: WallTime, back: Now, bounds: Duration) -> Duration {
        let (there_ns, round_ns) = (came.nanos_after(back.wall_at(left)), back.mono.nanos_after(left));
        let bounds_ns = bounds.as_nanos() as i64;
        let mut least =
            |at: usize, ns: i64| self.peaks[at].add(back.mono, ns.saturating_neg()).saturating_neg();
        self.there_ns = least(0, there_ns);
        let there = span_of(there_ns.saturating_sub(self.there_ns));
        let round = span_of(round_ns.saturating_sub(least(1, round_ns)));
        let proven_ns =
            there_ns.saturating_sub(bounds_ns).saturating_sub(least(2, there_ns.saturating_add(bounds_ns)));
        // Clocks that wander leave the round trip alone. So does a queue that turns round, but it has no such bound.
        there.min(round).max(span_of(proven_ns))
    }

    /// A way that took `there_ns`, without as much of a queue's `swing` as it may have met.
    pub fn unqueued(&self, there_ns: i64, swing: Duration) -> Duration {
        span_of(there_ns).saturating_sub(swing).max(span_of(self.there_ns.min(there_ns)))
    }
}

struct Volley {
    number: u32,
    /// By the lender's place, until it has answered.
    left: [Option<Instant>; MOST_LENDERS],
    /// In ascending order.
    rises: SmallVec<[Duration; 5]>,
}

pub(crate) struct Soundings {
    pub(super) due: Instant,
    /// The latest first.
    volleys: VecDeque<Volley>,
    /// How far apart most soundings of a volley are, which no queue here changes, and how many volleys say so.
    jitter: (Duration, u32),
}

impl Soundings {
    pub(super) fn new(due: Instant) -> Self {
        Self { due, volleys: VecDeque::new(), jitter: Default::default() }
    }

    /// Returns the new volley's number.
    pub(super) fn begin(&mut self, now: Instant, lenders: usize, rng: &mut impl Rng) -> u32 {
        let number = rng.random();
        self.due = now + rng.random_range(GAP);
        let answered =
            self.volleys.get(VOLLEYS_KEPT / 4).into_iter().flat_map(|it| it.rises.windows(most_of(lenders)));
        if let Some(spread) = answered.map(|alike| alike[alike.len() - 1] - alike[0]).min() {
            let count = JITTER_VOLLEYS.min(self.jitter.1 + 1);
            self.jitter = ((self.jitter.0 * (count - 1) + spread.min(MOST_QUEUE)) / count, count);
        }
        self.volleys.truncate(VOLLEYS_KEPT - 1);
        self.volleys.push_front(Volley { number, left: Default::default(), rises: SmallVec::new() });
        number
    }

    /// A sounding leaves as a probe, so that the kernel says when. A stall of this host then passes for no queue.
    pub(super) fn probe_id(volley: u32, place: usize) -> ProbeId {
        ProbeId(MARK | (place as u64) << u32::BITS | u64::from(volley))
    }

    fn volley(&mut self, number: u32) -> Option<&mut Volley> {
        self.volleys.iter_mut().find(|it| it.number == number)
    }

    /// False if the probe is no sounding.
    pub fn handle_sent(&mut self, ProbeId(id): ProbeId, left: Instant) -> bool {
        let is_sounding = id & MARK != 0;
        if let Some(volley) = self.volley(id as u32).filter(|_| is_sounding) {
            volley.left[(id >> u32::BITS) as usize % MOST_LENDERS] = Some(left);
        }
        is_sounding
    }

    /// The queue that the volley shows with this answer. `rise` is told when the sounding left.
    pub(super) fn handle_answer(
        &mut self,
        number: u32,
        (place, lenders): (usize, usize),
        rise: impl FnOnce(Instant) -> Duration,
    ) -> Option<Duration> {
        let (jitter, count) = self.jitter;
        let least = if count < JITTER_VOLLEYS / 4 { MOST_QUEUE } else { LEAST_QUEUE.0 };
        let volley = self.volley(number)?;
        volley.rises.push(rise(volley.left[place].take()?));
        volley.rises.sort_unstable();
        shared_queue(&volley.rises, most_of(lenders), least + jitter * LEAST_QUEUE.1)
    }
}

fn most_of(lenders: usize) -> usize {
    lenders / 2 + 1
}

/// The longest delay that `most` of these sorted rises have in common.
fn shared_queue(rises: &[Duration], most: usize, least: Duration) -> Option<Duration> {
    let ends = rises.windows(most).map(|alike| (alike[0], alike[most - 1]));
    { ends }.rfind(|&(low, high)| low > least + (high - low) * ALIKE_PARTS).map(|(low, _)| low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_lenders_of_five_neither_feign_a_queue_nor_hide_one_and_jitter_is_none() {
        let queue_us = |rises: [u64; 5]| {
            shared_queue(&rises.map(Duration::from_micros), 3, LEAST_QUEUE.0).map(|it| it.as_micros())
        };
        assert_eq!(queue_us([0, 10, 20, 30_000, 30_000]), None);
        assert_eq!(queue_us([0, 0, 600, 610, 640]), Some(600));
        assert_eq!(queue_us([600, 610, 640, 90_000, 90_000]), Some(600));
        assert_eq!(queue_us([200, 450, 900, 1400, 3000]), None);
    }
}
