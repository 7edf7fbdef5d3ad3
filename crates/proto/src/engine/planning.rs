//! Bursts planned on a driver's other thread, so that the copies that arrive meanwhile do not wait.

use evencast_types::Now;

use super::Core;
use crate::crypto::Suite;
use crate::post::split::tick_of;
use crate::publish::booking::{Booked, Booking};
use crate::store::Store;

impl<S: Suite, L: Store> Core<S, L> {
    /// The next batch that is ready to be booked. Run it, give what it booked to [`Self::handle_booked`]
    /// before reporting the burst as sent, and send the burst. No other comes until then. A batch that
    /// is not taken here is booked by [`Self::poll_output`].
    pub fn poll_booking(&mut self, now: Now) -> Option<Booking<S>> {
        #[cfg(feature = "testbed")]
        if self.conduct.is_some() {
            return None;
        }
        self.next_booking(now)
    }

    pub(super) fn next_booking(&mut self, now: Now) -> Option<Booking<S>> {
        self.check_borrowers_clock(now);
        let Self { context, sessions, estimator, .. } = self;
        // The last batch's way to the posts has to be taken first.
        self.fleet.haul.is_none().then_some(())?;
        self.publisher.poll_booking(now.mono, self.durable, context, sessions, estimator.as_ref())
    }

    pub fn handle_booked(&mut self, now: Now, booked: Booked) {
        let (batch, instant) = self.publisher.handle_booked(booked);
        self.fleet.load(now, self.context.me, &mut self.publisher.planner, &batch, instant);
        self.borrower.handle_batch();
        if let Some(shares) = self.publisher.planner.shares.take() {
            let (planner, tick) = (&mut self.publisher.planner, tick_of(now.wall_at(instant)));
            self.fleet.haul = self.borrower.load(now.mono, &mut self.context, planner, tick, shares);
        }
    }
}
