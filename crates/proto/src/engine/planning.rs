//! Bursts planned on a driver's other thread, so that the copies that arrive meanwhile do not wait.

use evencast_types::Now;

use super::Core;
use crate::crypto::Suite;
use crate::publish::booking::{Booked, Booking};
use crate::publish::burst::Burst;
use crate::store::{Mark, Store};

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

    /// A burst whose batch is not yet on disk, and the mark that the log must reach before any of it leaves. A node that
    /// is behind would be as late in hearing of the sync, so its driver may have the log's own thread release the burst.
    /// Ask before carrying out an [`Output::Sync`](super::Output::Sync).
    pub fn poll_burst_ahead(&mut self, now: Now) -> Option<(Burst<S>, Mark)> {
        #[cfg(feature = "testbed")]
        if self.conduct.is_some() {
            return None;
        }
        (self.is_behind() && !self.has_posts()).then_some(())?;
        let Self { publisher, context, sessions, estimator, .. } = self;
        let (booking, mark) =
            publisher.poll_booking_ahead(now.mono, self.durable, context, sessions, estimator.as_ref())?;
        let (burst, booked) = booking.run();
        self.handle_booked(now, booked);
        Some((burst, mark))
    }

    pub(super) fn next_booking(&mut self, now: Now) -> Option<Booking<S>> {
        self.check_clock(now);
        let Self { context, sessions, estimator, .. } = self;
        // The last batch's way to the posts has to be taken first.
        self.fleet.hauls.is_empty().then_some(())?;
        self.publisher.poll_booking(now.mono, self.durable, context, sessions, estimator.as_ref())
    }

    pub fn handle_booked(&mut self, now: Now, booked: Booked) {
        let (batch, instant) = self.publisher.handle_booked(booked);
        self.borrower.handle_batch();
        let by_lenders = self.by_lenders(now);
        let (ahead_ns, now) = (batch.header().instant.nanos_after(now.wall), self.by_host(now));
        if let Some(shares) = self.publisher.planner.shares.take() {
            let haul =
                self.borrower.load(by_lenders, &self.context, &mut self.publisher.planner, instant, shares);
            self.fleet.hauls.extend(haul);
        } else {
            let trial =
                self.borrower.try_lenders(by_lenders, &self.context, &mut self.publisher.planner, instant);
            self.fleet.hauls.extend(trial);
            let planner = &self.publisher.planner;
            let signed = now.shifted(ahead_ns).wall - planner.clock_corrected;
            let named = planner.stamp_by_host(now, instant).max(signed);
            let instant = Now { mono: instant, wall: named };
            self.fleet.load(now, self.context.me, &mut self.publisher.planner, &batch, instant);
        }
    }
}
