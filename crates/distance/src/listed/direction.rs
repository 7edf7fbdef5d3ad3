//! Which way a queue in this host's uplink points.
//!
//! Only a queue on the way out lets a neighbour read early. One on the way in delays every other publisher's copies
//! as they arrive, so it shows there. What does not show is taken to point outward. Only changes in a publisher's
//! offset are used, so no clock need be right.
//!
//! A step of a clock raises every offset too, and so does a route in that grows. So a rise counts only if it came with the
//! queue. Baselines are renewed while the checks find the link empty, and a rise that the queue has no room for is left out.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashSet;

use super::scouts::NEWS;
use super::uplink::QUEUE_LASTS;
use crate::Micros;
use crate::alarm::MILLIS_PER_US_OF_DRIFT;

/// Every copy of this time, just before a check or just after it, must have met the queue.
const WINDOW: Duration = Duration::from_millis(200);
/// Copies from more than this share of the members show that honest ones are publishing.
const COLLUDING: f64 = 0.15;
/// A baseline is from no longer than this before the link was last found empty.
const BASELINE_LASTS_MS: i32 = 10_000;
/// A check whose witness is lost is weighed only a second after it has left.
const COPIES_LAST: Duration = Duration::from_millis(1600);
const MOST_COPIES: usize = 16_384;

struct Copy {
    publisher: NodeId,
    /// When it left, and when it would have arrived with no queue.
    way: [Instant; 2],
    queued: Micros,
}

/// A copy's offset, and when it came. Both wrap.
#[derive(Clone, Copy)]
struct Offset {
    us: i32,
    at_ms: u32,
}

impl Offset {
    fn age_ms(self, now: Instant) -> i32 {
        millis_of(now).wrapping_sub(self.at_ms) as i32
    }
}

fn millis_of(now: Instant) -> u32 {
    (now.as_nanos() / 1_000_000) as u32
}

#[derive(Clone, Copy)]
struct Witness {
    baseline: Offset,
    /// It becomes the baseline if a later check finds the link empty.
    next: Offset,
}

#[derive(Default)]
pub struct Direction {
    /// By id.
    witnesses: Vec<Option<Witness>>,
    /// When the last check left that found the link empty.
    empty_at: Instant,
    /// The same, of the time before the present queue.
    calm_at: Instant,
    /// Since the link was last empty: how much of the queue has pointed outward, and how much of every rise is no queue.
    stood: Micros,
    step: Micros,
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
        self.witnesses.reserve_exact((publisher.index() + 1).saturating_sub(self.witnesses.len()));
        self.witnesses.resize(self.witnesses.len().max(publisher.index() + 1), None);
        let offset = Offset { us: (offset_ns / 1000) as i32, at_ms: millis_of(now) };
        if !is_queue {
            (self.calm_at, self.step) = (self.empty_at, Micros::ZERO);
        }
        let slot = &mut self.witnesses[publisher.index()];
        if let Some(witness) =
            slot.as_mut().filter(|it| self.calm_at > Instant::ZERO && it.next.age_ms(self.calm_at) > 0)
        {
            *witness = Witness { baseline: witness.next, next: offset };
            slot.take_if(|it| it.baseline.age_ms(self.calm_at) > BASELINE_LASTS_MS);
        }
        let Some(Witness { baseline, .. }) = slot else {
            // A first copy that may have met the queue is no baseline.
            return *slot = Some(Witness { baseline: offset, next: offset }).filter(|_| !is_queue);
        };
        let drift_us = baseline.age_ms(now) / MILLIS_PER_US_OF_DRIFT as i32;
        let queued = Micros(offset.us.wrapping_sub(baseline.us).saturating_sub(drift_us));
        if queued <= Micros::ZERO {
            *baseline = offset;
        }
        while self.copies.len() >= MOST_COPIES
            || self.copies.front().is_some_and(|it| now > it.way[1] + COPIES_LAST)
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
        let around = start - WINDOW * 3..start + WINDOW * 2;
        let publishers = || {
            self.copies
                .iter()
                .filter(|copy| copy.queued > Micros::NOISE && around.contains(&copy.way[1]))
                .map(|copy| copy.publisher)
                .collect::<FxHashSet<_>>()
                .len()
        };
        let least = least.filter(|_| publishers() as f64 > members as f64 * COLLUDING);
        (least.unwrap_or_default() - self.step).max(Micros::ZERO)
    }

    /// A check that left at `sent` seems to have met `reading`, of which `queue` is believed.
    pub fn handle_check(
        &mut self,
        now: Instant,
        sent: Instant,
        reading: Micros,
        queue: Micros,
        members: usize,
    ) {
        if queue == Micros::ZERO {
            self.stood = Micros::ZERO;
        }
        if reading == Micros::ZERO {
            self.empty_at = self.empty_at.max(sent);
        }
        let is_known = now + QUEUE_LASTS / 2 < self.longest.1 && queue <= self.longest.0 + Micros::NOISE;
        if queue > Micros::ZERO {
            let (inward, room) = (self.inward(sent - WINDOW, members), reading - self.stood.min(queue));
            if inward > room + NEWS {
                self.step = self.step + inward - room;
            }
            if !is_known && queue > inward.min(room) + Micros::NOISE {
                self.unexplained.push_back((sent, queue));
            }
        }
        self.review(now, members);
    }

    pub fn review(&mut self, now: Instant, members: usize) {
        while let Some((sent, queue)) =
            self.unexplained.pop_front_if(|it| now >= it.0 + WINDOW + it.1.whole())
        {
            let outward = queue - self.inward(sent - WINDOW, members).max(self.inward(sent, members));
            // A queue that seems to turn round may have stood still while a clock moved.
            let outward = outward.max(self.stood.min(queue));
            self.stood = if sent > self.empty_at { outward } else { Micros::ZERO };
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
                direction.handle_check(at(ms), at(1000), QUEUE, QUEUE, 20);
            }
        }
        direction.review(at(1500), 20);
        direction.outward(at(1500))
    }

    #[test]
    fn a_queue_points_inward_only_if_every_publisher_meets_it() {
        assert_eq!([20, 19, 3, 0].map(outward_with), [Micros::ZERO, QUEUE, QUEUE, QUEUE]);
    }

    /// The least and the most that points outward in those `seconds`. `state` gives the queue at each second, and how
    /// much every offset has risen, both in milliseconds.
    fn outward_ms(seconds: std::ops::Range<u64>, state: impl Fn(u64) -> (i32, i64)) -> [i32; 2] {
        let (mut direction, mut seen) = (Direction::default(), Vec::new());
        for ms in (0..seconds.end * 1000).step_by(10) {
            let (now, (queue_ms, rise_ms)) = (Instant::ZERO + Duration::from_millis(ms), state(ms / 1000));
            let (publisher, queue) = (NodeId((ms / 10 % 5) as u16), Micros(queue_ms * 1000));
            direction.handle_arrival(
                now,
                publisher,
                rise_ms * 1_000_000,
                Duration::from_millis(5),
                queue_ms > 0,
            );
            if ms % 40 == 0 {
                direction.handle_check(now, now, queue, queue, 5);
            }
            let outward = direction.outward(now).min(queue);
            seen.extend(seconds.contains(&(ms / 1000)).then_some(outward.0 / 1000));
        }
        [*seen.iter().min().unwrap(), *seen.iter().max().unwrap()]
    }

    #[test]
    fn a_step_of_the_clock_hides_no_outward_queue_whenever_it_comes() {
        for (step_at, step_ms) in [(5, 80), (9, 35), (15, 80), (15, 35)] {
            let state = |second| (40 * i32::from(second >= 10), step_ms * i64::from(second >= step_at));
            assert_eq!(outward_ms(10..150, state), [40, 40], "{step_ms} ms at {step_at} s");
        }
    }

    #[test]
    fn a_step_during_a_queue_does_not_hide_that_it_grows() {
        let state = |second| ([0, 5, 5, 40][(second as usize / 10).min(3)], 35 * i64::from(second >= 20));
        assert_eq!(outward_ms(30..150, state), [40, 40]);
    }

    #[test]
    fn a_queue_that_follows_a_step_can_still_point_inward() {
        let state = |second| (40 * i32::from(second >= 10), [0, 80, 120][(second as usize / 5).min(2)]);
        assert_eq!(outward_ms(11..12, state), [0, 0]);
    }
}
