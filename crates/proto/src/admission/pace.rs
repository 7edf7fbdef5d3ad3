//! Rate limits.

use std::time::Duration;

use evencast_types::{Instant, Rules};

use crate::wire::batch::{BATCH_OVERHEAD_BYTES, Batch};

/// A token bucket, kept as the time at which it will be full again.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pace(Instant);

impl Pace {
    pub fn allows(self, now: Instant, burst: Duration) -> bool {
        self.0 <= now + burst
    }

    /// When it will next allow anything.
    pub fn allows_at(self, burst: Duration) -> Instant {
        self.0 - burst
    }

    pub fn charge(&mut self, now: Instant, cost: Duration) {
        self.0 = self.0.max(now) + cost;
    }

    /// Takes back `cost`, and returns what was not owed.
    pub fn refund(&mut self, now: Instant, cost: Duration) -> Duration {
        let repaid = cost.min(self.0 - now);
        self.0 = self.0 - repaid;
        cost - repaid
    }

    /// Forgives whatever is owed beyond `most`.
    pub fn cap(&mut self, now: Instant, most: Duration) {
        self.0 = self.0.min(now + most);
    }
}

/// How long the venue's rate takes to allow these orders.
pub(crate) fn rate_cost(rules: Rules, orders: u16, bytes: usize) -> Duration {
    let by_count = u64::from(orders) * 1_000_000_000 / u64::from(rules.max_orders_per_s);
    let by_size = bytes as u64 * 1_000_000_000 / u64::from(rules.max_bytes_per_s);
    Duration::from_nanos(by_count.max(by_size))
}

/// How a batch has come. Its publisher's own date says whether it is history.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Timing {
    Live,
    /// History, at a node that has lately been away.
    Missed,
    /// History, at a node that was there to see it.
    Backdated,
}

/// What a receiver lets one publisher send. It is looser than the publisher's own limit, so that
/// clock drift and bunching on the way never cut an honest one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Allowance {
    orders: Pace,
    /// Each batch costs a signature check, however few orders it holds.
    batches: Pace,
    /// A publisher can pass anything off as history, so what most peers lack keeps to the rate in the long run.
    history: Pace,
    /// The signatures of the history that has come at a replay's speed. Beyond its burst, history comes as timed batches do.
    quick: Pace,
    /// The time of the latest charge. A copy that has waited in a backlog arrived before that, but is read after it.
    charged: Instant,
}

impl Allowance {
    const BURST: Duration = Duration::from_secs(1);
    /// History may come this many times faster than it was made.
    const REPLAY_SPEED: u32 = 32;
    /// Enough for a short absence, with no need to ask what most peers hold.
    const HISTORY_BURST: Duration = Duration::from_secs(120);
    /// Enough for a loss that lasts until the tape or most peers have vouched for the rest.
    const BACKDATED_BURST: Duration = Duration::from_secs(4);

    pub fn allows(self, now: Instant) -> bool {
        let now = now.max(self.charged);
        self.orders.allows(now, Self::BURST)
            && self.batches.allows(now, Self::BURST)
            && self.history.allows(now, Self::HISTORY_BURST)
    }

    pub fn charge(&mut self, now: Instant, rules: Rules, batch: &Batch, timing: Timing) {
        let orders = rate_cost(rules, batch.header().count, batch.bytes().len() - BATCH_OVERHEAD_BYTES);
        // An honest batch closes before its time only when it is full.
        let signature = rate_cost(rules, 0, 16 * 1024).min(Duration::from_millis(1));
        let is_quick = match timing {
            Timing::Live => false,
            Timing::Missed => self.quick.allows(now, Self::HISTORY_BURST),
            Timing::Backdated => self.quick.allows(now, Self::BACKDATED_BURST),
        };
        let speed = |is_quick| if is_quick { Self::REPLAY_SPEED } else { 1 };
        let orders = orders - orders / 16;
        self.charged = now.max(self.charged);
        self.orders.charge(now, orders / speed(timing != Timing::Live));
        self.history.charge(now, orders);
        self.batches.charge(now, signature / speed(is_quick));
        if is_quick {
            self.quick.charge(now, signature);
        }
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{NodeId, Sequence, WallTime};

    use super::*;
    use crate::crypto::{Production, SecretKey};
    use crate::wire::batch::{Draft, Header, Place};

    #[test]
    fn a_copy_that_has_waited_is_not_refused_for_a_later_charge_but_a_flood_still_is() {
        let header = Header {
            publisher: NodeId(1),
            previous: Place::default(),
            first: Sequence(1),
            count: 0,
            instant: WallTime::ZERO,
        };
        let batch = Draft::default().sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "venue");
        let [arrived, read] = [10, 12].map(|seconds| Instant::ZERO + Duration::from_secs(seconds));
        let mut allowance = Allowance::default();
        allowance.charge(read, Rules::default(), &batch, Timing::Missed);
        assert!(allowance.allows(arrived));
        (0..100_000).for_each(|_| allowance.charge(arrived, Rules::default(), &batch, Timing::Live));
        assert!(!allowance.allows(arrived) && !allowance.allows(read));
    }
}
