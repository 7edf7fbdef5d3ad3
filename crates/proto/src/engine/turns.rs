//! The core's timers, and the two kinds of turn.
//!
//! Most turns bring only the venue's flow: batches, their parts, and digests of them. That can move a few timers and send
//! a few frames, so a *short* turn looks at nothing else. A *whole* turn asks every part for its timer and its outputs.

use std::time::Duration;

use evencast_types::{Instant, Now};

use super::Core;
use crate::crypto::Suite;
use crate::store::Store;
use crate::wire::Frame;

/// The flow can also change the node's health, which only a whole turn tells. One follows within this time.
const WHOLE_EVERY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct Turns {
    /// Something other than the flow has come since the last whole turn.
    pub is_stirred: bool,
    /// When the next whole turn is due, by the timers that the flow cannot move.
    whole_by: Instant,
    /// When every part last had its timer fired. Some have none of their own, and go by the others'.
    pub swept: Instant,
}

pub(super) fn is_of_the_flow(frame: &Frame<'_>) -> bool {
    matches!(
        frame,
        Frame::Copy { .. }
            | Frame::Key { .. }
            | Frame::Shard { .. }
            | Frame::Relay { .. }
            | Frame::Spare { .. }
            | Frame::WideRelay { .. }
            | Frame::WideSpare { .. }
            | Frame::Digest { .. }
    )
}

impl<S: Suite, L: Store> Core<S, L> {
    pub fn poll_timeout(&self) -> Instant {
        self.light_timeout().min(self.heavy_timeout()).min(self.other_timeout())
    }

    /// The flow moves these timers, and a short turn can fire them.
    fn light_timeout(&self) -> Instant {
        let estimator = self.estimator.poll_timeout().unwrap_or(Instant::NEVER);
        estimator.min(self.neighbours.timeout(&self.streams)).min(self.relays_timeout())
    }

    /// The flow moves these too, but they call for a whole turn.
    fn heavy_timeout(&self) -> Instant {
        let repair = self.backlog.defer(self.repair.timeout());
        repair.min(self.fairness.timeout()).min(self.locality.timeout()).min(self.assessor.timeout())
    }

    fn other_timeout(&self) -> Instant {
        let timeouts = [
            #[cfg(feature = "testbed")]
            self.conduct.as_ref().map_or(Instant::NEVER, |conduct| conduct.poll_timeout()),
            self.sessions.timeout(),
            self.server.timeout(&self.context),
            self.anti_entropy.timeout(),
            self.publisher.timeout(),
            self.publisher.past_timeout(),
            self.publisher.booking_timeout(),
            self.fleet.timeout(),
            self.borrower.timeout(),
            self.shares_timeout(),
        ];
        timeouts.into_iter().fold(Instant::NEVER, Instant::min)
    }

    /// As [`Self::poll_timeout`], once [`Self::poll_output`] has run dry. The next turns may then be short.
    pub fn end_whole_turn(&mut self, now: Instant) -> Instant {
        let other = self.other_timeout();
        (self.turns.is_stirred, self.turns.whole_by) = (false, other.min(now + WHOLE_EVERY));
        self.light_timeout().min(self.heavy_timeout()).min(other)
    }

    /// For a driver that has given the core only datagrams and ICMP since [`Self::end_whole_turn`].
    ///
    /// If this is true, the timers that were due have fired. Drain [`Self::poll_untimed`], and sleep until
    /// [`Self::short_timeout`]. If it is false nothing has changed, and the turn must be a whole one.
    pub fn try_short_turn(&mut self, now: Now) -> bool {
        let now = now.mono;
        #[cfg(feature = "testbed")]
        if self.conduct.is_some() {
            return false;
        }
        if self.turns.is_stirred || now >= self.turns.whole_by || now >= self.heavy_timeout() {
            return false;
        }
        if now >= self.light_timeout() {
            if now >= self.turns.swept + WHOLE_EVERY {
                return false;
            }
            self.judge_relays(now);
            self.fire_estimator(now);
            self.neighbours.handle_timeout(now, &mut self.context, &mut self.streams);
        }
        self.judge_waits(now);
        true
    }

    pub fn short_timeout(&self) -> Instant {
        debug_assert!(self.turns.whole_by <= self.other_timeout(), "the flow has moved another part's timer");
        self.light_timeout().min(self.heavy_timeout()).min(self.turns.whole_by)
    }

    pub(super) fn fire_estimator(&mut self, now: Instant) {
        if self.estimator.poll_timeout().is_some_and(|at| at <= now) {
            self.estimator.handle_timeout(now);
        }
    }
}
