//! What the checks of this host's uplink show of a queue there.
//!
//! A router that holds its own replies looks like a queue that comes and goes. But a queue also delays a *witness*, an
//! echo to another router that leaves with the check, so a check counts for no more than its witness.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;
use smallvec::SmallVec;

use crate::Micros;
use crate::level::{self, KEPT};

/// A queue this short is taken off round trips with no check to go with each.
pub const SLIGHT: Micros = Micros(1100);
/// No two checks are closer. One this near a probe shows the queue that the probe met.
pub const SHORTEST_GAP: Duration = Duration::from_millis(25);
const TOGETHER: Duration = Duration::from_millis(1);
/// A queue whose depth never recurs is believed once this many of the latest checks have met it.
const TO_BE_COMMON: usize = 5;
/// And one that no witness meets, once this many in a row have.
pub const CHECKS_TO_STAND: usize = 8;
const CHECKS_KEPT: usize = 64;
/// A neighbour may turn its queue on and off, so each check that meets one makes it count for a second longer, and for
/// twenty times as long as it has stood since the last. So a stall is soon forgotten, and a pulse is not.
const EACH_SIGHT: (Duration, u32) = (Duration::from_secs(1), 20);
pub const QUEUE_LASTS: Duration = Duration::from_secs(60);
/// A queue that counts for less than this is new.
const YOUNG: Duration = Duration::from_secs(8);

/// What the uplink did while a probe was away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum During {
    /// The check that followed it has yet to end.
    Unknown,
    Steady(Micros),
    /// The queue changed. This is the one that a check met as the probe left, or failing that the longest.
    Changed(Micros),
}

/// How much longer a probe took than it would with the link empty. `None` while it is away, and `Some(None)` if lost.
type Excess = Option<Option<Micros>>;

struct Check {
    sent: Instant,
    own: Excess,
    witness: Excess,
    /// What the two make together.
    reading: Excess,
}

#[derive(Default)]
pub struct Queue {
    checks: VecDeque<Check>,
    /// As much of the latest reading as is believed, and when that check left.
    latest: (Micros, Instant),
    /// The depths that have been believed, each with the time until which it counts.
    depths: SmallVec<[(Micros, Instant); 2]>,
    shortest: (Micros, Instant),
    /// When a depth last recurred.
    recurred_at: Option<Instant>,
}

/// What a check has shown.
#[derive(Clone, Copy)]
pub struct Sight {
    /// The queue that it seems to have met, and as much of that as is believed.
    pub reading: Micros,
    pub believed: Micros,
    /// No more checks are needed to tell what it means.
    pub(super) is_settled: bool,
}

impl Queue {
    pub fn last_sent(&self) -> Option<Instant> {
        self.checks.back().map(|check| check.sent)
    }

    pub fn begin_check(&mut self, sent: Instant) {
        if self.checks.len() == CHECKS_KEPT {
            self.checks.pop_front();
        }
        self.checks.push_back(Check { sent, own: None, witness: Some(None), reading: None });
    }

    /// False if it has been written off, or has ended.
    pub fn awaits(&self, sent: Instant) -> bool {
        self.checks.iter().rev().any(|check| check.sent == sent && check.own.is_none())
    }

    /// How much longer that check took than it would with the link empty, if it has been answered.
    pub fn excess_of(&self, sent: Instant) -> Option<Micros> {
        self.checks.iter().rfind(|check| check.sent == sent)?.own?
    }

    fn latest_of(&self, part: fn(&Check) -> Excess, count: usize) -> SmallVec<[Micros; KEPT]> {
        self.checks.iter().rev().filter_map(|check| part(check).flatten()).take(count).collect()
    }

    /// Whether the latest checks differ, so that the next needs a witness.
    pub fn needs_witness(&self) -> bool {
        let own = self.latest_of(|check| check.own, KEPT);
        own.iter().max().zip(own.iter().min()).is_some_and(|(&most, &least)| most > least + Micros::NOISE)
    }

    /// One has left with the last check.
    pub fn await_witness(&mut self) {
        self.checks.back_mut().into_iter().for_each(|check| check.witness = None);
    }

    pub fn handle_check(&mut self, now: Instant, sent: Instant, excess: Option<Micros>) -> Option<Sight> {
        let nth = self.checks.iter().rposition(|check| check.sent == sent)?;
        self.checks[nth].own = Some(excess);
        self.read(now, nth)
    }

    pub fn handle_witness(&mut self, now: Instant, sent: Instant, excess: Option<Micros>) -> Option<Sight> {
        let nth = self.checks.iter().rposition(|check| check.sent == sent)?;
        self.checks[nth].witness = Some(excess);
        self.read(now, nth)
    }

    fn read(&mut self, now: Instant, nth: usize) -> Option<Sight> {
        let Check { sent, own: Some(own), witness, reading: None } = self.checks[nth] else { return None };
        let Some(own) = own else {
            self.checks[nth].reading = Some(None);
            return None;
        };
        let row = self.latest_of(|check| check.own, CHECKS_TO_STAND);
        let stood = row.iter().copied().fold(own, Micros::min) * i32::from(row.len() == CHECKS_TO_STAND);
        let witness = if own <= stood + Micros::NOISE { None } else { witness? };
        let reading = witness.filter(|&it| it + Micros::NOISE < own).map_or(own, |it| it.max(stood));
        let reading = if reading > Micros::NOISE { reading } else { Micros::ZERO };
        self.checks[nth].reading = Some(Some(reading));

        let mut readings = self.latest_of(|check| check.reading, KEPT);
        readings.sort_unstable_by(|a, b| b.cmp(a));
        let common = readings.get(TO_BE_COMMON - 1).copied();
        let shown = level::highest(&readings, Micros::ZERO).max(common).unwrap_or_default().max(stood);
        // Two routers are hardly ever late alike. A stall can make them so, but a queue that varies is the likelier cause.
        let is_seconded = witness.is_some_and(|it| (it - own).abs() <= Micros::NOISE);
        let shown = if is_seconded && self.longest_until(now) > stood + SLIGHT { reading } else { shown };
        let believed = Some(reading.min(shown)).filter(|&it| it > Micros::NOISE).unwrap_or_default();
        // A stall drains, so its depth does not recur. A queue whose depth does, and that comes back, is a pulse.
        if believed > SLIGHT && level::recurs(believed, &readings) {
            let rest = self.recurred_at.replace(now).map(|at| now - at);
            if rest.is_some_and(|rest| (EACH_SIGHT.0..QUEUE_LASTS).contains(&rest)) {
                self.depths.retain(|it| it.0 > believed + Micros::NOISE);
                self.depths.push((believed, now + QUEUE_LASTS));
            }
        }
        self.remember(now, sent, believed);
        let is_settled = self.longest_until(now + YOUNG) + Micros::NOISE >= reading;
        Some(Sight { reading, believed, is_settled })
    }

    fn remember(&mut self, now: Instant, sent: Instant, queue: Micros) {
        let (before, sent_before) = self.latest;
        if sent >= sent_before {
            self.latest = (queue, sent);
        }
        if queue <= self.shortest.0 + Micros::NOISE || now >= self.shortest.1 {
            self.shortest = (queue, now + QUEUE_LASTS);
        }
        self.depths.retain(|it| now < it.1);
        match self.depths.iter_mut().find(|it| (it.0 - queue).abs() <= Micros::NOISE) {
            Some((depth, _)) => *depth = queue,
            None if queue > Micros::ZERO => self.depths.push((queue, now)),
            None => {}
        }
        for (depth, until) in self.depths.iter_mut().filter(|it| it.0 <= queue) {
            let stood = if before + Micros::NOISE >= *depth { sent - sent_before } else { Duration::ZERO };
            *until = (*until + EACH_SIGHT.0 + stood * EACH_SIGHT.1).min(now + QUEUE_LASTS);
        }
    }

    fn longest_until(&self, when: Instant) -> Micros {
        self.depths.iter().filter(|it| when < it.1).map(|it| it.0).max().unwrap_or_default()
    }

    /// The checks were of a router that has since been replaced.
    pub fn write_off(&mut self) {
        self.checks.iter_mut().for_each(|check| (check.own, check.reading) = (Some(None), Some(None)));
        *self = Self { checks: std::mem::take(&mut self.checks), ..Self::default() };
    }

    pub fn is_wary(&self, now: Instant) -> bool {
        self.depths.iter().any(|it| now < it.1)
    }

    /// The longest queue that may be there now.
    pub fn longest(&self, now: Instant) -> Micros {
        self.longest_until(now).max(self.latest.0)
    }

    /// The queue that the latest checks have all met, unless it is as slight as an access link.
    pub fn standing(&self) -> Micros {
        Some(self.least()).filter(|&it| it > SLIGHT).unwrap_or_default()
    }

    /// The same, however slight.
    pub fn least(&self) -> Micros {
        self.latest_of(|check| check.reading, CHECKS_TO_STAND).into_iter().fold(self.latest.0, Micros::min)
    }

    /// How much longer the queue may be than it has lately been at its shortest.
    pub fn swing(&self, now: Instant) -> Micros {
        (self.longest_until(now) - self.shortest.0).max(Micros::ZERO)
    }

    /// The queue that a probe met, by the last check before it left and the first after it came back. It waits for that
    /// one only while checks `are_answered`.
    pub fn during(&self, left: Instant, arrived: Instant, are_answered: bool) -> During {
        let before = self.checks.iter().rfind(|check| check.sent <= left + SHORTEST_GAP / 2);
        let after = self.checks.iter().find(|check| check.sent >= arrived).and_then(|check| check.reading);
        if are_answered && (after.is_none() || before.is_some_and(|check| check.reading.is_none())) {
            return During::Unknown;
        }
        let left_together = before.is_some_and(|check| left <= check.sent + TOGETHER);
        let readings = [before.and_then(|check| check.reading), after];
        let [before, after] =
            readings.map(|it| it.flatten().unwrap_or(self.latest.0).min(self.longest(arrived)));
        match (before - after).abs() <= Micros::NOISE {
            true => During::Steady(before.min(after)),
            false if left_together => During::Changed(before),
            false => During::Changed(before.max(after)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const GAP: Duration = Duration::from_millis(40);

    /// The queue after each of so many checks. `excess` gives that of the nth check, and of its witness.
    fn queues(checks: u32, mut excess: impl FnMut(u32) -> [i32; 2]) -> Vec<i32> {
        let mut queue = Queue::default();
        let check = |nth| {
            let (now, [own, witness]) = (Instant::ZERO + GAP * nth, excess(nth).map(|us| Some(Micros(us))));
            let has_witness = queue.needs_witness();
            queue.begin_check(now);
            if has_witness {
                queue.await_witness();
                queue.handle_witness(now, now, witness);
            }
            queue.handle_check(now, now, own);
            queue.longest(now).0
        };
        (0..checks).map(check).collect()
    }

    fn sometimes(rng: &mut ChaCha8Rng, share: f64) -> i32 {
        if rng.random_bool(share) { rng.random_range(0..32_000) } else { 0 }
    }

    #[test]
    fn routers_that_hold_one_reply_in_five_show_a_queue_for_under_a_hundredth_of_an_hour() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let queues = queues(90_000, |_| [0, 1].map(|_| sometimes(&mut rng, 0.2)));
        assert!(queues.iter().filter(|&&us| us > 0).count() < 900);
    }

    /// It is as frequent and as uneven as those routers' delay.
    #[test]
    fn a_queue_that_passes_itself_off_as_a_busy_router_is_believed() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut depths = Vec::new();
        let queues = queues(9000, |_| [*depths.push_mut(sometimes(&mut rng, 0.2)); 2]);
        let unmet: i32 = depths[1..].iter().zip(&queues).map(|(depth, margin)| (depth - margin).max(0)).sum();
        assert!(unmet * 4 < depths.iter().sum(), "{unmet} of {}", depths.iter().sum::<i32>());
    }

    #[test]
    fn a_stall_is_no_queue_and_a_long_one_is_soon_forgotten() {
        let stall = |ms: i32| {
            queues(200, move |nth| [(ms - 40 * (nth as i32 - 20)).max(0) * 1000 * i32::from(nth >= 20); 2])
        };
        assert_eq!(stall(150).iter().max(), Some(&0));
        assert_eq!(stall(250).last(), Some(&0));
    }

    #[test]
    fn a_queue_is_believed_at_its_third_sight_and_a_pulse_counts_until_the_next() {
        for (full, period) in [(75, 1500), (5, 25), (2, 5)] {
            let queues = queues(5000, |nth| [30_000 * i32::from(nth % period >= period - full); 2]);
            let third = (0..).filter(|nth| nth % period >= period - full).nth(2).unwrap() as usize;
            assert!(queues[third..].iter().all(|&us| us == 30_000), "{full} of {period}");
        }
    }

    #[test]
    fn a_short_pulse_that_comes_back_counts_for_a_minute_whatever_its_depth() {
        let queues =
            queues(3000, |nth| [(30_000 + 1000 * (nth as i32 / 300 % 2)) * i32::from(nth % 300 >= 294); 2]);
        assert!(queues[600..].iter().all(|&us| us >= 30_000));
    }

    #[test]
    fn a_witness_that_leaves_by_another_link_hides_no_queue_that_stands() {
        assert_eq!(queues(30, |nth| [30_000 * i32::from(nth >= 22), 0])[28..], [0, 30_000]);
    }
}
