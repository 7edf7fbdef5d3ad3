//! What a node tells a member that would borrow from it.

use std::time::Duration;

use evencast_types::{NodeId, Now};

use super::Fleet;
use super::outpost::Outpost;
use crate::crypto::Suite;
use crate::post::Fitness;
use crate::post::clock::micros;
use crate::post::split::LoanKey;
use crate::post::split::desk::ShareQueue;
use crate::wire::{Frame, Loan, PostAddress};

impl<S: Suite> Fleet<S> {
    pub fn lends(&self) -> bool {
        self.plan.lends
    }

    /// The owner's own `desk` `needs` so long before a tick.
    pub fn loan(
        &self,
        asked: Now,
        borrower: NodeId,
        (needs, desk): (Duration, &ShareQueue),
        is_late: bool,
    ) -> Frame<'static> {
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
            missed: if self.has_posts() { self.missed().try_into().unwrap_or(u16::MAX) } else { u16::MAX },
            is_late: is_late || desk.is_late(asked.mono),
            is_crowded: desk.is_crowded(asked.mono)
                || fit().any(|post| post.pulse.is_some_and(|it| it.is_crowded)),
        };
        Frame::Lent { loan, posts: fit().map(address).collect() }
    }
}
