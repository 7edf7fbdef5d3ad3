//! What became of one batch at one node, in eight bytes. A large burst has hundreds of millions open at once.

use evencast_types::Instant;

use crate::outbox::ReadNote;

/// Enough for 137 s, which is longer than any batch is waited for.
const READ_BITS: u32 = 37;
/// Enough for 68 s.
const HAND_OVER_BITS: u32 = 26;
const HAND_OVER_SHIFT: u32 = 10;

/// From the top: the hand-over in units of about a microsecond, one more than the nanoseconds from the
/// batch's first submission to its read, and whether its timed copy was lost.
#[derive(Clone, Copy)]
pub(crate) struct Cell(pub u64);

impl Cell {
    pub const LOST: Self = Self(1);

    pub fn new(submitted: Instant, note: &ReadNote, was_lost: bool) -> Self {
        let read = (note.at_ns.saturating_sub(submitted.as_nanos()) + 1).min((1 << READ_BITS) - 1);
        let hand_over =
            (note.handed_ns.saturating_sub(note.at_ns) >> HAND_OVER_SHIFT).min((1 << HAND_OVER_BITS) - 1);
        Self((hand_over << READ_BITS | read) << 1 | u64::from(was_lost))
    }

    pub fn is_read(self) -> bool {
        self.0 > Self::LOST.0
    }

    pub fn was_lost(self) -> bool {
        self.0 & Self::LOST.0 != 0
    }

    /// When the batch was read, and when it was handed over.
    pub fn times(self, submitted: Instant) -> Option<(Instant, Instant)> {
        let read_ns = submitted.as_nanos() + ((self.0 >> 1) & ((1 << READ_BITS) - 1)).checked_sub(1)?;
        let hand_over_ns = (self.0 >> (READ_BITS + 1)) << HAND_OVER_SHIFT;
        Some((Instant::from_nanos(read_ns), Instant::from_nanos(read_ns + hand_over_ns)))
    }
}
