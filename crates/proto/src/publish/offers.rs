//! Batches that go straight to the clerks. An opening has no other way to them. Others are offered when the tape moves
//! and this node's chain does not: the clerks may have retired them, may hold another branch, or may not know their key.

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Sequence};

use crate::store::Store;
use crate::wire::batch::Batch;
use crate::wire::{Frame, MAX_FRAMES_BYTES, Piece};

/// A tape that has brought no block for so long has stopped. The death of a leader costs less.
const STOPPED_AFTER: Duration = Duration::from_secs(3);
const OVERDUE_AFTER: Duration = Duration::from_secs(2);
/// Longer than a venue takes to work off an overload.
const STUCK_AFTER: Duration = Duration::from_secs(15);
/// The wait for an offer doubles from the first of these to the second. A batch is usually final well within the first.
const PATIENCE: [Duration; 2] = [Duration::from_millis(1500), Duration::from_secs(6)];
/// The same for an opening, since the node takes no order meanwhile.
const OPENING_PATIENCE: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];
/// An offer that is taken is followed by one that is larger, up to the second of these.
const WINDOW_BYTES: [usize; 2] = [4 << 10, 256 << 10];
/// Well within what a clerk allows one publisher at once.
const MOST_BATCHES: usize = 512;
const GROWTH: usize = 4;
const MOST_BYTES_TO_ALL: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Offers {
    /// When the tape last brought anything.
    heard_at: Option<Instant>,
    /// Since when some batch has waited, and none has become final.
    waiting_since: Option<Instant>,
    /// The wait for the next offer counts from then.
    counted_from: Instant,
    /// How many offers in a row have brought nothing.
    tries: u32,
    /// The end and the window of the last offer, if it left batches out.
    cut_short: Option<(Sequence, usize)>,
    /// Just that much has become final, so the next offer is due.
    is_taken: bool,
}

impl Offers {
    pub fn handle_blocks(&mut self, now: Instant) {
        // A tape that goes on has a backlog, and needs no help with that.
        if !self.is_tape_moving(now) {
            (self.counted_from, self.tries) = (now, 0);
        }
        self.heard_at = Some(now);
    }

    /// This node's chain has become final up to `end`.
    pub fn handle_progress(&mut self, now: Instant, end: Sequence, has_more: bool) {
        self.cut_short.take_if(|&mut (offered, _)| offered < end);
        self.is_taken = self.cut_short.is_some_and(|(offered, _)| offered == end);
        self.waiting_since = has_more.then_some(now);
        // Clerks that have each lost another part of an offer agree on only one batch in a block.
        if self.cut_short.is_none() || self.is_taken {
            (self.counted_from, self.tries) = (now, 0);
        }
    }

    /// A batch has begun to wait.
    pub fn handle_released(&mut self, now: Instant) {
        if self.waiting_since.is_none() {
            (self.waiting_since, self.counted_from, self.tries) = (Some(now), now, 0);
        }
    }

    pub fn has_heard(&self) -> bool {
        self.heard_at.is_some()
    }

    pub fn is_tape_moving(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now < at + STOPPED_AFTER)
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.waiting_since.is_some_and(|since| now >= since + OVERDUE_AFTER)
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.is_cut_short() || self.waiting_since.is_some_and(|since| now >= since + STUCK_AFTER)
    }

    pub fn is_cut_short(&self) -> bool {
        self.cut_short.is_some()
    }

    pub fn tries(&self) -> u32 {
        self.tries
    }

    pub fn is_due(&self, now: Instant, has_opening: bool) -> bool {
        let [least, most] = if has_opening && !self.is_cut_short() { OPENING_PATIENCE } else { PATIENCE };
        let due = self.counted_from + (least * (1 << self.tries.min(8))).min(most);
        let has_waited = if has_opening {
            now >= due && self.is_tape_moving(now)
        } else {
            self.heard_at.is_some_and(|at| at >= due)
        };
        self.waiting_since.is_some() && (self.is_taken || has_waited)
    }

    /// The oldest batches that end after `after`, as many as an offer to so many `clerks` may have.
    pub fn choose(
        &mut self,
        now: Instant,
        store: &impl Store,
        me: NodeId,
        after: Sequence,
        clerks: usize,
    ) -> Vec<Batch> {
        let [least, most] = WINDOW_BYTES;
        let is_taken = std::mem::take(&mut self.is_taken);
        let last = self.cut_short.take().filter(|_| is_taken);
        let window =
            last.map_or(least, |(_, it)| (it * GROWTH).min(most).min(MOST_BYTES_TO_ALL / clerks.max(1)));
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let _ = store.read(me, after, &mut |batch| {
            if bytes >= window || batches.len() == MOST_BATCHES {
                self.cut_short = Some((batch.header().previous.end, window));
                return ControlFlow::Break(());
            }
            bytes += batch.bytes().len();
            batches.push(batch);
            ControlFlow::Continue(())
        });
        (self.counted_from, self.tries) = (now, self.tries + 1);
        batches
    }
}

/// The frames of each datagram that it takes to offer `batches`.
pub(crate) fn pack(batches: &[Batch]) -> Vec<Bytes> {
    let mut datagrams: Vec<Vec<u8>> = Vec::new();
    for frame in batches.iter().flat_map(Piece::cut).map(|piece| Frame::Offer { piece }.to_bytes()) {
        match datagrams.last_mut().filter(|last| last.len() + frame.len() <= MAX_FRAMES_BYTES) {
            Some(last) => last.extend_from_slice(&frame),
            None => datagrams.push(frame.into()),
        }
    }
    datagrams.into_iter().map(Bytes::from).collect()
}
