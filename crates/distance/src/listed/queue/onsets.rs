//! Whether trouble in the uplink keeps beginning anew, however briefly it lasts and however much it varies.
//!
//! An *onset* is a check that fares worse than the one before it. One stall makes one onset. Two routers that are late, or
//! lose replies, each for reasons of its own make many, but seldom fare alike. Bursts in the link make many, and the
//! witness seconds each.

use std::collections::VecDeque;

use evencast_types::Instant;

use super::QUEUE_LASTS;
use crate::level::TO_RECUR;

/// At least one onset in this many must be seconded. Chance seconds one in 200 where a fifth of all replies are held.
const BEYOND_CHANCE: usize = 8;
const KEPT: usize = 128;

/// Of the last `QUEUE_LASTS`: when each was, and what it showed if its witness seconded that.
#[derive(Default)]
pub(super) struct Onsets<T>(VecDeque<(Instant, Option<T>)>);

impl<T: Copy + Ord> Onsets<T> {
    pub fn add(&mut self, now: Instant, seconded: Option<T>) {
        self.0.truncate(KEPT - 1);
        self.0.push_front((now, seconded));
    }

    fn recent(&self, now: Instant) -> impl Iterator<Item = Option<T>> {
        self.0.iter().take_while(move |it| now < it.0 + QUEUE_LASTS).map(|it| it.1)
    }

    pub fn has_any(&self, now: Instant) -> bool {
        self.recent(now).next().is_some()
    }

    /// The worst that any has shown, unless chance explains that. A stall may.
    pub fn suspected(&self, now: Instant) -> Option<T> {
        let seconded = || self.recent(now).flatten();
        seconded().max().filter(|_| seconded().count() * BEYOND_CHANCE >= self.recent(now).count())
    }

    /// If neither a stall nor chance explains them, the worst that two have shown.
    pub fn proven(&self, now: Instant) -> Option<T> {
        let mut seconded: Vec<_> = self.recent(now).flatten().collect();
        let is_proven =
            seconded.len() >= TO_RECUR && seconded.len() * BEYOND_CHANCE >= self.recent(now).count();
        is_proven.then(|| *seconded.select_nth_unstable_by(1, |a, b| b.cmp(a)).1)
    }
}
