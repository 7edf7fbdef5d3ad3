//! What the checks of this host's uplink show of a queue there.
//!
//! A router that holds its own replies looks like a queue that comes and goes. But a queue also delays a *witness*, an
//! echo to another router that leaves with the check, so a check counts for no more than its witness.

mod onsets;
mod spells;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;
use smallvec::SmallVec;

use self::onsets::Onsets;
pub use self::spells::Stake;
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
    has_witness: bool,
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
    pub stake: Stake,
    delays: Onsets<Micros>,
    losses: Onsets<()>,
    drops_until: Instant,
    alert_until: Instant,
    bursts: (Micros, Instant),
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
        self.checks.push_back(Check {
            sent,
            own: None,
            witness: Some(None),
            has_witness: false,
            reading: None,
        });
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

    /// Whether the latest checks differ, so that the one that has just begun needs a witness.
    pub fn needs_witness(&self) -> bool {
        let (own, now) = (self.latest_of(|check| check.own, KEPT), self.last_sent().unwrap_or_default());
        let follows_silence =
            self.checks.iter().nth_back(1).is_some_and(|check| check.own.flatten().is_none());
        let is_suspect = follows_silence || self.delays.has_any(now) || self.losses.has_any(now);
        (self.stake != Stake::Idle && is_suspect)
            || own
                .iter()
                .max()
                .zip(own.iter().min())
                .is_some_and(|(&most, &least)| most > least + Micros::NOISE)
    }

    /// One has left with the last check.
    pub fn await_witness(&mut self) {
        self.checks
            .back_mut()
            .into_iter()
            .for_each(|check| (check.witness, check.has_witness) = (None, true));
    }

    pub fn handle_check(&mut self, now: Instant, sent: Instant, excess: Option<Micros>) -> Option<Sight> {
        let nth = self.checks.iter().rposition(|check| check.sent == sent)?;
        self.checks[nth].own = Some(excess);
        self.count_onset(now, nth);
        self.read(now, nth)
    }

    pub fn handle_witness(&mut self, now: Instant, sent: Instant, excess: Option<Micros>) -> Option<Sight> {
        let nth = self.checks.iter().rposition(|check| check.sent == sent)?;
        self.checks[nth].witness = Some(excess);
        self.count_onset(now, nth);
        self.read(now, nth)
    }

    fn expect_again(&mut self, now: Instant, depth: Micros) {
        self.depths.retain(|it| it.0 > depth + Micros::NOISE);
        self.depths.push((depth, now + QUEUE_LASTS));
    }

    /// The greatest reading that counts as no queue. A long access link can hold every check near that limit. If it then
    /// came and went, it would be taken off some routers' round trips and not off others'.
    fn noise(&self) -> Micros {
        let is_near_the_limit = self.latest.0 > Micros::ZERO && self.latest.0 <= Micros::NOISE * 2;
        if is_near_the_limit { Micros(Micros::NOISE.0 / 2) } else { Micros::NOISE }
    }

    fn read(&mut self, now: Instant, nth: usize) -> Option<Sight> {
        let Check { sent, own: Some(own), witness, reading: None, .. } = self.checks[nth] else {
            return None;
        };
        let Some(own) = own else {
            self.checks[nth].reading = Some(None);
            return None;
        };
        let row = self.latest_of(|check| check.own, CHECKS_TO_STAND);
        let stood = row.iter().copied().fold(own, Micros::min) * i32::from(row.len() == CHECKS_TO_STAND);
        let witness = if own <= stood + Micros::NOISE { None } else { witness? };
        let reading = witness.filter(|&it| it + Micros::NOISE < own).map_or(own, |it| it.max(stood));
        let noise = self.noise();
        let reading = if reading > noise { reading } else { Micros::ZERO };
        self.checks[nth].reading = Some(Some(reading));

        let mut readings = self.latest_of(|check| check.reading, KEPT);
        readings.sort_unstable_by(|a, b| b.cmp(a));
        let common = readings.get(TO_BE_COMMON - 1).copied();
        let shown = level::highest(&readings, Micros::ZERO).max(common).unwrap_or_default().max(stood);
        // Two routers are hardly ever late alike. A stall can make them so, but a queue that varies is the likelier cause.
        let shown = if is_seconded(own, witness) && self.longest_until(now) > stood + SLIGHT {
            reading
        } else {
            shown
        };
        let believed = Some(reading.min(shown)).filter(|&it| it > noise).unwrap_or_default();
        // A stall drains, so its depth does not recur. A queue whose depth does, and that comes back, is a pulse.
        if believed > SLIGHT && level::recurs(believed, &readings) {
            let rest = self.recurred_at.replace(now).map(|at| now - at);
            if rest.is_some_and(|rest| (EACH_SIGHT.0..QUEUE_LASTS).contains(&rest)) {
                self.expect_again(now, believed);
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
        *self = Self { checks: std::mem::take(&mut self.checks), stake: self.stake, ..Self::default() };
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

fn is_seconded(own: Micros, witness: Option<Micros>) -> bool {
    witness.is_some_and(|it| (it - own).abs() <= Micros::NOISE)
}
