//! The part of a publisher's lateness that every copy has. A route delays all copies, and a busy host or link only some.

use std::time::Duration;

use evencast_types::{Instant, WallTime};
use smallvec::SmallVec;

/// Spans go by the publisher's instants, so every member judges by the same batches.
const SPAN_NS: u64 = 4_000_000_000;

#[derive(Clone, Copy)]
struct Span {
    number: u32,
    least_us: i32,
    began: Instant,
}

/// The least offset in each of the last three spans that had a batch, the newest first.
#[derive(Default)]
pub(super) struct Floor(SmallVec<[Span; 1]>);

impl Floor {
    pub fn push(&mut self, now: Instant, instant: WallTime, offset_us: i32) {
        let number = (instant.as_nanos() / SPAN_NS) as u32;
        if let Some(span) = self.0.iter_mut().find(|span| span.number == number) {
            span.least_us = span.least_us.min(offset_us);
        } else {
            self.0.truncate(2);
            self.0.insert(0, Span { number, least_us: offset_us, began: now });
        }
    }

    pub fn read_ahead(&self) {
        evencast_arith::read_ahead(&self.0[..]);
    }

    pub fn least(&self) -> Option<i32> {
        self.0.iter().map(|span| span.least_us).min()
    }

    /// The median of the three, if all began within `age`.
    pub fn get(&self, now: Instant, age: Duration) -> Option<i32> {
        let spans = self.0.first_chunk::<3>().filter(|all| all.iter().all(|it| now <= it.began + age))?;
        let mut least = spans.map(|it| it.least_us);
        least.sort_unstable();
        Some(least[1])
    }
}
