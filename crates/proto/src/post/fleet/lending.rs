//! What an owner tells a member that would borrow its posts.

use std::time::Duration;

use evencast_types::{NodeId, Now};

use super::Fleet;
use super::outpost::Outpost;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::Fitness;
use crate::post::clock::micros;
use crate::post::split::LoanKey;
use crate::post::split::desk::Desk;
use crate::wire::{Frame, Loan, PostAddress};

impl<S: Suite> Fleet<S> {
    pub fn lends(&self) -> bool {
        self.plan.lends && !self.posts.is_empty()
    }

    /// None unless the fleet is for lending. The owner's own `desk` `needs` so long before a tick.
    pub fn loan(
        &self,
        asked: Now,
        context: &Context,
        borrower: NodeId,
        (needs, desk): (Duration, &Desk),
    ) -> Option<Frame<'static>> {
        self.lends().then_some(())?;
        let fit = || self.posts.iter().filter(|post| post.standing == Fitness::Fit);
        let address = |post: &Outpost<S>| PostAddress {
            number: post.number.0,
            ip: post.delegation.address.ip().to_bits(),
            port: post.delegation.address.port(),
        };
        let loan = Loan {
            key: LoanKey::of(&self.fleet_key, borrower).0,
            asked_ns: asked.wall.as_nanos(),
            needs_us: micros(needs),
            clock_us: self.clock.state().error_us.unwrap_or(u32::MAX),
            posts_out: self.posts.iter().filter(|post| post.is_out(asked.mono)).count() as u8,
            is_late: self.is_degraded(context) || desk.is_late(asked.mono),
            is_crowded: desk.is_crowded(asked.mono)
                || fit().any(|post| post.pulse.is_some_and(|it| it.is_crowded)),
        };
        Some(Frame::Lent { loan, posts: fit().map(address).collect() })
    }
}
