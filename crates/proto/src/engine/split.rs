//! The core's part in borrowed posts: as a borrower, as a lender, and as a peer of both.

use std::time::Duration;

use evencast_distance::{Probe, ProbeId};
use evencast_types::{Instant, NodeId, Now, WallTime};

use super::Core;
use crate::crypto::Suite;
use crate::fairness::{Claim, audit_frame};
use crate::post::clock::{micros, span_of};
use crate::post::handshake::owner_of;
use crate::post::split::audit::AuditNote;
use crate::post::split::desk;
use crate::publish::burst::Burst;
use crate::store::Store;
use crate::wire::{BodyKey, Frame, Loan, MAX_DATAGRAM_BYTES, PostAddress, Shard, Share, Split};

/// An owner turns to its lenders if that spares more than one peer in this many.
const WORTH_BORROWING: usize = 400;

impl<S: Suite, L: Store> Core<S, L> {
    pub(super) fn tend_loans(&mut self, now: Now) {
        let host = self.by_host(now);
        self.borrower.handle_timeout(host, &mut self.context);
        self.review_way_out(now.mono, Duration::ZERO);
        self.fleet.datagrams.extend(self.borrower.poll_hails(host, self.context.me));
        self.check_clock(now);
        self.note_way(now.mono);
        let has_only_loans = !self.fleet.has_posts() && !self.borrower.lacks_posts && !self.lends();
        self.estimator.set_resting(has_only_loans && self.publisher.planner.borrowing.is_some());
    }

    /// A node that sends through posts names each instant as early as its clock may be ahead, and so is never early itself.
    pub(super) fn check_clock(&mut self, now: Now) {
        let host = self.by_host(now);
        if !self.fleet.has_posts() {
            self.fleet.clock.moved_us = micros(span_of(self.borrower.gained_ns));
        }
        self.context.leaps.observe(now);
        let (wants_lenders, clock) = (self.wants_lenders(), self.fleet.clock.observe(host));
        let lateness = clock.lateness().filter(|_| self.fleet.has_posts() || wants_lenders);
        let corrected = Duration::from_micros(clock.ahead_us.into()).min(host.wall - now.wall);
        let now = self.by_lenders(now);
        let planner = &mut self.publisher.planner;
        let terms = lateness
            .filter(|_| wants_lenders)
            .and_then(|lateness| self.borrower.terms(now, lateness, self.way_out.queue));
        planner.offer_loans(now.mono, terms);
        planner.clock_lateness = lateness.unwrap_or_default();
        planner.clock_corrected = corrected.min(planner.clock_lateness);
    }

    /// The time by which ticks are named. A slow clock would have peers read before the instant that was signed, so this is
    /// the venue's time, as far as this host's clock may be behind.
    pub(super) fn by_lenders(&self, now: Now) -> Now {
        let host = self.by_host(now).wall;
        Now {
            wall: now.wall.clamp(host, host + self.fleet.clock.most_behind(self.borrower.gained_ns)),
            ..now
        }
    }

    /// Lenders with no posts halve round trips as this node would, and the way through them is longer. So they only
    /// stand by, for when its own way out holds a queue. An owner's lenders stand by for when its own fleet ails.
    pub(super) fn wants_lenders(&self) -> bool {
        if self.fleet.has_posts() {
            let would_do_better =
                |missed| missed + self.context.peer_count() / WORTH_BORROWING < self.fleet.missed();
            return self.borrower.has_lenders()
                && self.fleet.is_ailing
                && self.borrower.missed().is_some_and(would_do_better);
        }
        self.borrower.has_lenders() && (!self.borrower.lacks_posts || self.way_out.is_worse_than_halves())
    }

    pub(super) fn lends(&self) -> bool {
        self.fleet.lends() || self.context.roster.lenders().contains(&self.context.me)
    }

    pub(super) fn answer_sounding(&mut self, arrived: Now, borrower: NodeId, volley: u32) {
        if self.lends() {
            self.context
                .send(borrower, &Frame::Sounded { volley, came_ns: self.by_host(arrived).wall.as_nanos() });
        }
    }

    pub(super) fn poll_sounding(&mut self) -> Option<Probe> {
        loop {
            let ((lender, id, frames), mut out) =
                (self.borrower.unsent_soundings.pop()?, [0; MAX_DATAGRAM_BYTES]);
            let from = self.context.roster.member(self.context.me).map(|me| me.address);
            if let Some((from, (to, length))) = from.zip(self.seal(lender, &frames, &mut out)) {
                return Some(Probe { id, ..Probe::datagram(from, to, &out[..length]) });
            }
        }
    }

    /// When an [`Output::Probe`](super::Output::Probe) left. The driver says so before it passes on any reply.
    pub fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        if !self.borrower.soundings.handle_sent(id, left) {
            self.estimator.handle_probe_sent(id, left);
        }
    }

    pub(super) fn handle_sounded(&mut self, arrived: Now, lender: NodeId, volley: u32, came_ns: u64) {
        let (host, came) = (self.by_host(arrived), WallTime::from_nanos(came_ns));
        let clock = self.fleet.clock.observe(host);
        let clock_us = clock.error_us.map(|us| {
            us.saturating_add(clock.ahead_us)
                .max(micros(self.fleet.clock.most_behind(self.borrower.gained_ns)))
        });
        if let Some(queue) = self.borrower.handle_sounded(host, clock_us, lender, volley, came) {
            self.review_way_out(arrived.mono, queue);
            self.check_clock(arrived);
        }
    }

    fn review_way_out(&mut self, now: Instant, sounded: Duration) {
        self.way_out.observe(
            now,
            &self.context.roster,
            self.estimator.as_ref(),
            sounded,
            self.fleet.has_posts(),
        );
        self.way_out.observe_spread(now, self.spread());
        (self.fleet.own_queue, self.fleet.own_swing) = (self.way_out.queue, self.way_out.swing);
        self.borrower.set_swing(self.way_out.swing);
    }

    pub(super) fn handle_lent(&mut self, arrived: Now, from: NodeId, loan: Loan, posts: &[PostAddress]) {
        self.borrower.handle_lent(self.by_host(arrived), &self.fleet.clock, from, loan, posts);
    }

    pub(super) fn lend(&mut self, asked: Now, borrower: NodeId) {
        let (clock, has_posts) = (self.fleet.clock.state(), self.fleet.has_posts());
        if !(self.lends() && self.publisher.is_open() && (has_posts || clock.is_usable())) {
            return;
        }
        let claim = self.own_grounds().claim();
        if claim == Claim::Surveying {
            return;
        }
        self.publisher.planner.refresh(&self.context, self.estimator.as_ref());
        let needs = desk::lead(&self.publisher.planner).saturating_sub(clock.lateness().unwrap_or_default());
        let is_late = claim != Claim::Fair || !clock.is_tight();
        self.context
            .send(borrower, &self.fleet.loan(self.by_host(asked), borrower, (needs, &self.desk), is_late));
    }

    pub(super) fn answer_audit(&mut self, borrower: NodeId, print: u64) {
        let Some((places, waits)) = self.gathering.account(borrower, print) else { return };
        let waited = waits.map(|waits| audit_frame(AuditNote::Waited { print, waits })).unwrap_or_default();
        let frames = [waited, Frame::Audited { print, places }.to_bytes()].concat();
        self.context.send_frames([borrower], &frames.into());
    }

    pub(super) fn handle_audit_note(&mut self, now: Instant, from: NodeId, note: AuditNote) {
        match note {
            AuditNote::Trial { prints } => self.gathering.handle_trial(now, from, &prints),
            AuditNote::Waited { print, waits } => self.borrower.handle_waits(from, print, waits),
        }
    }

    pub(super) fn handle_lenders_post(&mut self, now: Instant, datagram: &[u8]) {
        let taken = owner_of(datagram).and_then(|lender| self.borrower.handle_answer(now, lender, datagram));
        self.context.counters.dropped_forged += u64::from(taken.is_none());
    }

    /// A lender's posts send it nothing, so it keeps its own share.
    pub(super) fn handle_hold(&mut self, arrived: Now, publisher: NodeId, tick: u64, share: u128) {
        let lateness = self.fleet.clock.state().lateness().unwrap_or_default();
        self.desk.handle_share(self.by_host(arrived), lateness, publisher, tick, share);
        self.handle_shares(arrived, publisher, &[Share { publisher, share }]);
    }

    pub(super) fn shares_timeout(&self) -> Instant {
        let Self { desk, publisher, .. } = self;
        if publisher.is_between_bookings() { desk.timeout(&publisher.planner) } else { Instant::NEVER }
    }

    /// For the peers that a lender serves itself.
    pub(super) fn book_shares(&mut self, now: Now) -> Option<Burst<S>> {
        (self.shares_timeout() <= now.mono).then_some(())?;
        let now = self.by_host(now);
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
