//! Which way a queue in this host's uplink points.
//!
//! Only a queue on the way out lets a neighbour read early. One on the way in delays every other publisher's copies
//! as they arrive, so it shows there. What does not show is taken to point outward. Only changes in a publisher's
//! offset are used, so no clock need be right.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashSet;

use super::uplink::QUEUE_LASTS;
use crate::Micros;
use crate::alarm::MILLIS_PER_US_OF_DRIFT;

/// Every copy of this time, just before a check or just after it, must have met the queue.
const WINDOW: Duration = Duration::from_millis(200);
/// Copies from more than this share of the members show that honest ones are publishing.
const COLLUDING: f64 = 0.15;
const MOST_COPIES: usize = 16_384;

struct Copy {
    publisher: NodeId,
    /// When it left, and when it would have arrived with no queue.
    way: [Instant; 2],
    queued: Micros,
}

#[derive(Default)]
pub struct Direction {
    /// By id, the least offset in microseconds, and the millisecond of it. Both wrap.
    baselines: Vec<Option<(i32, u32)>>,
    copies: VecDeque<Copy>,
    /// Checks that have met a queue, and wait for the copies that follow them.
    unexplained: VecDeque<(Instant, Micros)>,
    longest: (Micros, Instant),
}

impl Direction {
    /// A copy has come from past the uplink, `distance` away. It is kept only while there `is_queue`.
    pub fn handle_arrival(
        &mut self,
        now: Instant,
        publisher: NodeId,
        offset_ns: i64,
        distance: Duration,
        is_queue: bool,
    ) {
        self.baselines.reserve_exact((publisher.index() + 1).saturating_sub(self.baselines.len()));
        self.baselines.resize(self.baselines.len().max(publisher.index() + 1), None);
        let (offset_us, now_ms) = ((offset_ns / 1000) as i32, (now.as_nanos() / 1_000_000) as u32);
        let baseline = &mut self.baselines[publisher.index()];
        let Some(baseline) = baseline else {
            // A first copy that may have met the queue is no baseline.
            return *baseline = Some((offset_us, now_ms)).filter(|_| !is_queue);
        };
        let drift_us = (now_ms.wrapping_sub(baseline.1) / MILLIS_PER_US_OF_DRIFT) as i32;
        let queued = Micros(offset_us.wrapping_sub(baseline.0).saturating_sub(drift_us));
        if queued <= Micros::ZERO {
            *baseline = (offset_us, now_ms);
        }
        while self.copies.len() >= MOST_COPIES
            || self.copies.front().is_some_and(|it| now > it.way[1] + WINDOW * 4)
        {
            self.copies.pop_front();
        }
        if is_queue {
            let queued = queued.max(Micros::ZERO);
            let due = now - queued.whole();
            self.copies.push_back(Copy { publisher, way: [due - distance, due], queued });
        }
    }

    /// The least queue that the copies of the window from `start` have met.
    fn inward(&self, start: Instant, members: usize) -> Micros {
        let copies = self.copies.iter().filter(|copy| copy.way[0] >= start && copy.way[1] <= start + WINDOW);
        let least = copies.map(|copy| copy.queued).min().filter(|&least| least > Micros::NOISE);
        let publishers = || {
            self.copies
                .iter()
                .filter(|copy| copy.queued > Micros::NOISE)
                .map(|copy| copy.publisher)
                .collect::<FxHashSet<_>>()
                .len()
        };
        least.filter(|_| publishers() as f64 > members as f64 * COLLUDING).unwrap_or_default()
    }

    /// A check that left at `sent` has met `queue`.
    pub fn handle_check(&mut self, now: Instant, sent: Instant, queue: Micros, members: usize) {
        let is_known = now + QUEUE_LASTS / 2 < self.longest.1 && queue <= self.longest.0 + Micros::NOISE;
        if queue > Micros::ZERO && !is_known && queue > self.inward(sent - WINDOW, members) + Micros::NOISE {
            self.unexplained.push_back((sent, queue));
        }
        self.review(now, members);
    }

    pub fn review(&mut self, now: Instant, members: usize) {
        while let Some((sent, queue)) =
            self.unexplained.pop_front_if(|it| now >= it.0 + WINDOW + it.1.whole())
        {
            let outward = queue - self.inward(sent - WINDOW, members).max(self.inward(sent, members));
            if outward > Micros::NOISE && (now >= self.longest.1 || outward + Micros::NOISE > self.longest.0)
            {
                self.longest = (outward, now + QUEUE_LASTS);
            }
        }
    }

    /// The longest queue that may point outward now.
    pub fn outward(&self, now: Instant) -> Micros {
        let known = Some(self.longest.0).filter(|_| now < self.longest.1);
        self.unexplained.iter().map(|it| it.1).chain(known).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUEUE: Micros = Micros(30_000);

    /// Twenty publishers with wrong clocks take turns. A check at one second meets a queue, and so do `delayed` of them.
    fn outward_with(delayed: u16) -> Micros {
        let (mut direction, at) = (Direction::default(), |ms: u64| Instant::ZERO + Duration::from_millis(ms));
        for ms in 0..1500 {
            let (publisher, is_queue) = (ms as u16 % 20, ms >= 900);
            let queued_ns = if is_queue && publisher < delayed { 30_000_000 } else { 0 };
            let offset_ns = i64::from(publisher) * 7_000_000 + queued_ns;
            direction.handle_arrival(
                at(ms),
                NodeId(publisher),
                offset_ns,
                Duration::from_millis(5),
                is_queue,
            );
            if ms == 1030 {
                direction.handle_check(at(ms), at(1000), QUEUE, 20);
            }
        }
        direction.review(at(1500), 20);
        direction.outward(at(1500))
    }

    #[test]
    fn a_queue_points_inward_only_if_every_publisher_meets_it() {
        assert_eq!([20, 19, 3, 0].map(outward_with), [Micros::ZERO, QUEUE, QUEUE, QUEUE]);
    }
}
