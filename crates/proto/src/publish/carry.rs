//! A timed datagram also carries the one before it, while batches come in quick succession.
//!
//! A peer cannot read a batch until it has the one before. So one lost datagram would hold up all that follow until it
//! had been fetched, which takes longest in a burst. See journal/chains-in-a-burst.md.

use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, Sequence};

use crate::wire::MAX_FRAMES_BYTES;
use crate::wire::batch::Header;

/// By then a peer has fetched what it lost, unless it is far behind.
const WORTH_CARRYING: Duration = Duration::from_millis(50);
/// Batches that come closer than this, on average, are frequent.
const FREQUENT: Duration = Duration::from_millis(25);

pub(crate) struct Carry {
    /// The last batch's end, its instant, and its timed frame if it had only one.
    last: Option<(Sequence, Instant, Bytes)>,
    /// A running mean of the time between batches, and when the last came.
    gap: (Duration, Instant),
}

impl Default for Carry {
    fn default() -> Self {
        Self { last: None, gap: (WORTH_CARRYING, Instant::ZERO) }
    }
}

impl Carry {
    pub fn handle_batch(&mut self, now: Instant) {
        self.gap = ((3 * self.gap.0 + (now - self.gap.1).min(WORTH_CARRYING)) / 4, now);
    }

    pub fn is_frequent(&self) -> bool {
        self.gap.0 < FREQUENT
    }

    /// The predecessor's frame followed by this batch's only one, if both may go together. A predecessor that is due
    /// later, as at a post that had them out of order, would show early.
    pub fn join(&mut self, header: &Header, instant: Instant, frame: Option<&Bytes>) -> Option<Bytes> {
        let own = frame.map(|frame| (header.end(), instant, frame.clone()));
        let ((end, due, before), frame) = std::mem::replace(&mut self.last, own).zip(frame)?;
        let follows = end == header.previous.end && (due..due + WORTH_CARRYING).contains(&instant);
        (follows && before.len() + frame.len() <= MAX_FRAMES_BYTES)
            .then(|| [&before[..], frame].concat().into())
    }
}
