//! The core's part in borrowed posts: as a borrower, as a lender, and as a peer of both.

use evencast_types::{Instant, NodeId, Now};

use super::Core;
use crate::crypto::Suite;
use crate::post::handshake::owner_of;
use crate::post::split::desk;
use crate::publish::burst::Burst;
use crate::store::Store;
use crate::wire::{BodyKey, Frame, Loan, PostAddress, Shard, Share, Split};

impl<S: Suite, L: Store> Core<S, L> {
    pub(super) fn tend_loans(&mut self, now: Now) {
        self.borrower.handle_timeout(now, &mut self.context);
        self.borrower
            .set_swing(now.mono, self.estimator.uplink_swing().min(self.context.roster.rules().max_delay));
        self.fleet.datagrams.extend(self.borrower.poll_hails(now, self.context.me));
        self.check_clock(now);
        self.note_way(now.mono);
    }

    /// A node that sends through posts names each instant as early as its clock may be ahead, and so is never early itself.
    pub(super) fn check_clock(&mut self, now: Now) {
        let planner = &mut self.publisher.planner;
        if !self.fleet.has_posts() {
            self.fleet.clock.moved_us = self.borrower.ahead_us;
        }
        let uses_posts = self.fleet.has_posts() || self.borrower.has_lenders();
        let lateness = self.fleet.clock.observe(now).lateness().filter(|_| uses_posts);
        planner.borrowing = lateness.and_then(|lateness| self.borrower.terms(now, lateness));
        planner.clock_lateness = lateness.unwrap_or_default();
    }

    pub(super) fn handle_lent(&mut self, arrived: Now, from: NodeId, loan: Loan, posts: &[PostAddress]) {
        self.borrower.handle_lent(arrived, self.fleet.clock.state().error_us, from, loan, posts);
    }

    pub(super) fn lend(&mut self, asked: Now, borrower: NodeId) {
        let planner = &self.publisher.planner;
        let desk = (desk::lead(planner).saturating_sub(planner.clock_lateness), &self.desk);
        if let Some(loan) =
            self.fleet.loan(asked, &self.context, borrower, desk).filter(|_| self.publisher.is_open())
        {
            self.context.send(borrower, &loan);
        }
    }

    pub(super) fn answer_audit(&mut self, borrower: NodeId, print: u64) {
        if let Some(places) = self.gathering.places(borrower, print) {
            self.context.send(borrower, &Frame::Audited { print, places });
        }
    }

    pub(super) fn handle_lenders_post(&mut self, now: Instant, datagram: &[u8]) {
        let taken = owner_of(datagram).and_then(|lender| self.borrower.handle_answer(now, lender, datagram));
        self.context.counters.dropped_forged += u64::from(taken.is_none());
    }

    /// A lender's posts send it nothing, so it keeps its own share.
    pub(super) fn handle_hold(&mut self, arrived: Now, publisher: NodeId, tick: u64, share: u128) {
        self.desk.handle_share(arrived, self.publisher.planner.clock_lateness, publisher, tick, share);
        self.handle_shares(arrived, publisher, &[Share { publisher, share }]);
    }

    pub(super) fn shares_timeout(&self) -> Instant {
        let Self { desk, publisher, .. } = self;
        if publisher.is_between_bookings() { desk.timeout(&publisher.planner) } else { Instant::NEVER }
    }

    /// For the peers that a lender serves itself.
    pub(super) fn book_shares(&mut self, now: Now) -> Option<Burst<S>> {
        (self.shares_timeout() <= now.mono).then_some(())?;
        let Self { desk, context, publisher, .. } = self;
        if !self.fleet.clock.observe(now).is_usable() {
            desk.clear();
        }
        publisher.planner.refresh(context, self.estimator.as_ref());
        let links = self.sessions.links(context);
        desk.book(now.mono, context, &mut publisher.planner, links)
    }

    /// A share proves itself, so it does not matter who brought it.
    pub fn handle_shares(&mut self, arrived: Now, from: NodeId, shares: &[Share]) {
        for &share in shares {
            if let Some(key) = self.gathering.handle_share(arrived.mono, from, share) {
                self.handle_joined_key(arrived, share.publisher, &key);
            }
        }
    }

    pub(super) fn handle_sealed(&mut self, arrived: Now, split: Split, prints: &[u64], shard: &Shard<'_>) {
        let batch = self.assembly.handle_unrelayed(arrived.mono, shard);
        let readable = self.gathering.readable_at(arrived, shard.publisher, shard.body);
        self.take_decoded(readable, shard.publisher, batch);
        if let Some(key) = self.gathering.handle_prints(arrived.mono, split, prints, shard) {
            self.handle_joined_key(arrived, shard.publisher, &key);
        }
    }

    fn handle_joined_key(&mut self, arrived: Now, publisher: NodeId, key: &BodyKey) {
        let batch = self.assembly.handle_key(arrived.mono, publisher, key).batch();
        let readable = self.gathering.readable_at(arrived, publisher, key.body);
        self.take_decoded(readable, publisher, batch);
    }
}
