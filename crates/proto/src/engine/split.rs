//! The core's part in borrowed posts: as a borrower, as a lender, and as a peer of both.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Now};

use super::Core;
use crate::admission::cost;
use crate::crypto::Suite;
use crate::post::handshake::owner_of;
use crate::post::split::gather::Gathered;
use crate::post::split::{LoanKey, TICK};
use crate::publish::burst::Burst;
use crate::publish::planner::Borrowing;
use crate::store::Store;
use crate::wire::{PostAddress, Share};

impl<S: Suite, L: Store> Core<S, L> {
    pub(super) fn tend_loans(&mut self, now: Now) {
        self.borrower.handle_timeout(now.mono, &mut self.context);
        let most = 2 * self.context.roster.rules().max_delay;
        let terms = self.borrower.terms(now.mono, most);
        let tick = now.mono - Duration::from_nanos(now.wall.as_nanos() % TICK.as_nanos() as u64);
        self.publisher.planner.borrowing = terms.map(|(lead, lenders)| Borrowing { lead, lenders, tick });
        self.check_borrowers_clock(now);
    }

    /// By a clock that has stepped, this node would show a batch before its posts do.
    pub(super) fn check_borrowers_clock(&mut self, now: Now) {
        self.publisher.planner.borrowing.take_if(|_| !self.fleet.clock.observe(now).is_trusted());
    }

    pub(super) fn lacks_loans(&self) -> bool {
        self.borrower.has_lenders() && self.publisher.planner.borrowing.is_none()
    }

    pub(super) fn handle_lent(&mut self, arrived: Now, from: NodeId, key: u128, posts: &[PostAddress]) {
        let hails = self.borrower.handle_lent(arrived, self.context.me, from, LoanKey(key), posts);
        self.fleet.datagrams.extend(hails);
    }

    pub(super) fn lend(&mut self, borrower: NodeId) {
        if let Some(loan) = self.fleet.loan(borrower).filter(|_| self.publisher.is_open()) {
            self.context.send(borrower, &loan);
        }
    }

    pub(super) fn handle_lenders_post(&mut self, now: Instant, datagram: &[u8]) {
        let taken = owner_of(datagram).and_then(|lender| self.borrower.handle_answer(now, lender, datagram));
        self.context.counters.dropped_forged += u64::from(taken.is_none());
    }

    /// A lender's posts send it nothing, so it keeps its own share.
    pub(super) fn handle_hold(&mut self, arrived: Now, publisher: NodeId, tick: u64, share: u128) {
        self.desk.handle_share(arrived, publisher, tick, share);
        self.handle_shares(arrived, &[Share { publisher, share }]);
    }

    pub(super) fn shares_timeout(&self) -> Instant {
        let Self { desk, publisher, .. } = self;
        if publisher.is_between_bookings() { desk.timeout(&publisher.planner) } else { Instant::NEVER }
    }

    /// For the peers that a lender serves itself.
    pub(super) fn book_shares(&mut self, now: Now) -> Option<Burst<S>> {
        (self.shares_timeout() <= now.mono).then_some(())?;
        let Self { desk, context, publisher, .. } = self;
        if !self.fleet.clock.observe(now).is_trusted() {
            desk.clear();
        }
        publisher.planner.refresh(context, self.estimator.as_ref());
        let links = self.sessions.links(context);
        desk.book(now.mono, context, &mut publisher.planner, links)
    }

    /// A share proves itself, so it does not matter who brought it.
    pub fn handle_shares(&mut self, arrived: Now, shares: &[Share]) {
        for &share in shares {
            let gathered = self.gathering.handle_share(arrived.mono, share);
            self.take_gathered(arrived, share.publisher, gathered);
        }
    }

    pub(super) fn take_gathered(&mut self, arrived: Now, publisher: NodeId, gathered: Gathered) {
        let idle_bytes = match gathered {
            Gathered::Nothing => 0,
            Gathered::Key(batch_bytes) => batch_bytes.into(),
            Gathered::Batch(batch) => {
                let is_old = self.streams.has(publisher, batch.header().end());
                let idle_bytes = if is_old { batch.bytes().len() } else { 0 };
                self.take_in(arrived, Some(batch), publisher, true);
                idle_bytes
            }
        };
        self.charge(arrived.mono, publisher, cost::of_idle_key(idle_bytes));
    }
}
