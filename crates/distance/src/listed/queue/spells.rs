//! Bursts that drain at once, and spells of loss. Neither has a depth that recurs.

use std::time::Duration;

use evencast_types::{Instant, LATE_AFTER};

use super::{CHECKS_TO_STAND, Check, QUEUE_LASTS, Queue, SLIGHT, is_seconded};
use crate::Micros;
use crate::level::KEPT;

/// Bursts are looked for again this long before they would be forgotten.
const RENEWAL: Duration = Duration::from_secs(20);
/// Longer than any round trip.
const OVERDUE: Duration = Duration::from_millis(350);
/// A queue overflows if so many checks of this long a time are lost in it. The latest few count for longer, since
/// losses can slow the checks down.
const TO_OVERFLOW: usize = 3;
const OVERFLOW_LASTS: [Duration; 2] = [Duration::from_millis(1500), Duration::from_secs(5)];

/// What a queue would cost this host now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stake {
    /// It has no orders.
    #[default]
    Idle,
    /// Some of its copies would be late.
    Alone,
    /// And a neighbour's would not.
    Shared,
}

impl Stake {
    /// A burst that is no deeper is passed over.
    fn harmless(self) -> Micros {
        match self {
            Self::Idle => Micros(i32::MAX),
            Self::Alone => Micros::of(LATE_AFTER),
            Self::Shared => SLIGHT,
        }
    }
}

impl Check {
    fn is_heard(&self) -> bool {
        self.own.flatten().or(self.witness.flatten()).is_some()
    }

    /// Any one router may just have stopped answering.
    fn is_missing(&self, now: Instant) -> bool {
        self.has_witness && !self.is_heard() && now >= self.sent + OVERDUE
    }
}

impl Queue {
    /// Holds a check against the one before it, once it and its witness have both ended.
    pub(super) fn count_onset(&mut self, now: Instant, nth: usize) {
        let Check { own: Some(own), witness: Some(witness), has_witness, .. } = self.checks[nth] else {
            return;
        };
        let before = nth.checked_sub(1).and_then(|before| self.checks[before].own?);
        match (before, own) {
            (Some(_), None) if self.stake == Stake::Shared => {
                self.losses.add(now, (has_witness && witness.is_none()).then_some(()));
                if has_witness && witness.is_none() && self.losses.proven(now).is_some() {
                    self.drops_until = now + QUEUE_LASTS;
                }
            }
            (Some(before), Some(own)) if own - before > self.stake.harmless() => {
                let seconded = is_seconded(own, witness).then_some(own);
                self.delays.add(now, seconded);
                if seconded.is_some() || witness.is_none() {
                    self.alert_until = now + QUEUE_LASTS;
                }
                let known = Some(self.bursts(now).min(own)).filter(|&it| it > Micros::ZERO);
                if let Some(depth) = seconded.and(self.delays.proven(now).or(known)) {
                    self.bursts = (depth, now + QUEUE_LASTS);
                    self.expect_again(now, depth);
                }
            }
            _ => {}
        }
    }

    /// Whether a burst has been met that is not yet believed, or a queue that is believed may overflow.
    pub fn is_alert(&self, now: Instant) -> bool {
        match self.longest_until(now + RENEWAL) > SLIGHT {
            true => self.has_losses(now),
            false => now < self.alert_until,
        }
    }

    /// The depth of the bursts that witnesses have lately borne out.
    pub fn bursts(&self, now: Instant) -> Micros {
        if now < self.bursts.1 { self.bursts.0 } else { Micros::ZERO }
    }

    /// Whether a burst that would part its copies has been met, and is not yet believed. That is too little to set a
    /// neighbour back by, but `fair` needs evidence that the link is calm.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        let is_deep = |depth: Micros| depth > self.longest(now) + Micros::of(LATE_AFTER);
        self.stake == Stake::Shared && self.delays.suspected(now).is_some_and(is_deep)
    }

    pub fn has_losses(&self, now: Instant) -> bool {
        self.checks.iter().rev().take(2 * KEPT).any(|it| it.is_missing(now))
    }

    /// Whether the link loses packets in spells, or carries none now. A full queue drops copies, whose peers then wait for
    /// repair, and no margin is long enough for that.
    pub fn drops(&self, now: Instant) -> bool {
        let mut unheard = self.checks.iter().rev().take_while(|it| !it.is_heard());
        self.stake == Stake::Shared && (now < self.drops_until || unheard.any(|it| it.is_missing(now)))
    }

    /// Whether a queue has spilt over within the last moments.
    pub fn overflows(&self, now: Instant) -> bool {
        let lasts = |nth| OVERFLOW_LASTS[usize::from(nth < CHECKS_TO_STAND)];
        let recent = self.checks.iter().rev().enumerate().take_while(|(nth, it)| now < it.sent + lasts(*nth));
        let lost = recent.filter(|it| it.1.is_missing(now));
        self.stake == Stake::Shared && self.longest(now) > SLIGHT && lost.count() >= TO_OVERFLOW
    }
}
