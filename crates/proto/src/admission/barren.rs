//! Finds the members whose parts of batches never add up to one.
//!
//! A part cannot be judged alone, so it is counted when it has been read, and taken off the count when its batch turns
//! out to be well signed. What still waits is not counted, so no backlog makes an honest publisher barren.
//!
//! Relays and lenders carry parts of others' batches, and a false publisher can have an honest one carry junk. So they are
//! judged only all together.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use super::pace::Pace;
use crate::wire::PIECE_BYTES;
use crate::wire::batch::MAX_BATCH_BYTES;

/// One part is forgiven in this time, since an honest batch can lose another, or come by repair first.
const EACH: Duration = Duration::from_millis(200);
const MOST: Duration = worth(MAX_BATCH_BYTES);
/// All carriers together are forgiven as much as so many senders.
const CARRIERS: u32 = 1000;
const MOST_CARRIED: Duration = Duration::from_secs(1);

/// More than the parts of a batch, with their second copies or their parity.
const fn worth(batch_bytes: usize) -> Duration {
    EACH.saturating_mul(4 * batch_bytes.div_ceil(PIECE_BYTES) as u32 + 16)
}

#[derive(Default)]
pub(crate) struct Barren {
    senders: FxHashMap<NodeId, Pace>,
    carriers: Pace,
}

impl Barren {
    pub fn has(&self, now: Instant, peer: NodeId) -> bool {
        self.senders.get(&peer).is_some_and(|it| !it.allows(now, MOST))
    }

    pub fn handle_part(&mut self, now: Instant, from: NodeId) {
        let count = self.senders.entry(from).or_default();
        count.charge(now, EACH);
        count.cap(now, MOST + worth(0));
    }

    pub fn has_carriers(&self, now: Instant) -> bool {
        !self.carriers.allows(now, MOST_CARRIED)
    }

    pub fn handle_carried(&mut self, now: Instant) {
        self.carriers.charge(now, EACH / CARRIERS);
        self.carriers.cap(now, 2 * MOST_CARRIED);
    }

    pub fn handle_batch(&mut self, now: Instant, publisher: NodeId, batch_bytes: usize) {
        self.carriers.refund(now, worth(batch_bytes) / CARRIERS);
        if self.senders.get_mut(&publisher).is_some_and(|it| !it.refund(now, worth(batch_bytes)).is_zero()) {
            self.senders.remove(&publisher);
        }
    }
}
