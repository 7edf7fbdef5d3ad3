//! Which clerks give the batches that they name. A false one could otherwise cost each proposal a round trip.
//!
//! Honest clerks fail too, when they are busy or hold another branch. So the time of the last failure says little, and each
//! failure adds to a debt, which time and good answers pay off.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

/// A failure has a clerk asked last for so much longer.
const FAILURE: Duration = Duration::from_secs(60);
const MOST_DEBT: Duration = Duration::from_secs(3600);
const GOOD_ANSWER: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Record {
    paid_at: Instant,
    failed_at: Instant,
    /// When it last gave an answer that had no room for more.
    filled_at: Instant,
}

#[derive(Default)]
pub struct Repute(BTreeMap<NodeId, Record>);

impl Repute {
    /// Clerks are asked in rising order of this.
    pub fn debt(&self, id: NodeId, now: Instant) -> Duration {
        self.0.get(&id).map_or(Duration::ZERO, |it| it.paid_at - now)
    }

    /// How many it has yet to pay off.
    pub fn failures(&self, id: NodeId, now: Instant) -> usize {
        self.debt(id, now).as_secs().div_ceil(FAILURE.as_secs()) as usize
    }

    /// It has not given all that it was asked for in that time. Requests that waited together are one failure. Large
    /// batches may only have filled its answer, or any member could give the honest clerks the same debts as the false.
    pub fn note_failure(&mut self, id: NodeId, waited: Range<Instant>) {
        let record = self.0.entry(id).or_default();
        if record.failed_at.max(record.filled_at) < waited.start {
            let debt = (record.paid_at - waited.end + FAILURE).min(MOST_DEBT);
            (record.paid_at, record.failed_at) = (waited.end + debt, waited.end);
        }
    }

    pub fn note_answer(&mut self, id: NodeId, is_full: bool, now: Instant) {
        let record = self.0.entry(id).or_default();
        record.paid_at = now + (record.paid_at - now).saturating_sub(GOOD_ANSWER);
        if is_full {
            record.filled_at = now;
        }
    }
}
