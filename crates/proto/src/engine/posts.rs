//! The core's part in posts: as the owner of a fleet, and as a peer of other members' posts.

use std::time::Duration;

use evencast_types::{NodeId, Now};

use super::Core;
use crate::crypto::Suite;
use crate::post::lease::Unopened;
use crate::post::siting::SiteReport;
use crate::post::{FleetPlan, FleetStatus, PostNumber, handshake};
use crate::store::Store;
use crate::wire::{Datagram, Frame};

impl<S: Suite, L: Store> Core<S, L> {
    /// Replaces this node's posts.
    pub fn set_fleet(&mut self, now: Now, plan: FleetPlan) {
        self.borrower.set_plan(now.mono, &self.context, &plan);
        self.fleet.set_plan(now.mono, &self.context, plan, self.publisher.is_open());
    }

    /// What [`Self::recall_fleet`] wants after a restart. None without posts.
    pub fn save_fleet(&self) -> Option<Vec<u8>> {
        self.fleet.save(&self.context)
    }

    /// Call it after the first [`Self::set_fleet`].
    pub fn recall_fleet(&mut self, saved: &[u8]) {
        self.fleet.recall(&self.context, saved);
    }

    /// A fresh reading of this host's own clocks, where other calls give the venue's time.
    pub fn set_host_clock(&mut self, host: Now) {
        self.host_clock = Some(host);
    }

    /// Posts and lenders send by their own clocks, so all that passes between them and this node goes by its own.
    /// Otherwise the clerks could spread its copies.
    pub(super) fn by_host(&self, now: Now) -> Now {
        self.host_clock.map_or(now, |host| Now { wall: host.wall_at(now.mono), ..now })
    }

    /// The time source's bound on the wall clock's error. Without one, no post serves.
    pub fn set_clock_error(&mut self, error: Option<Duration>) {
        self.fleet.clock.error = error;
        self.fairness.set_clock_bound(self.fleet.clock.state().lateness());
    }

    /// How often the time source has measured the clock since this node's start.
    pub fn set_clock_checks(&mut self, checks: u32) {
        self.fleet.clock.checks = checks;
    }

    /// How long before its instant each post had its latest batch. It is cheap, as [`Self::fleet`] is not.
    pub fn posts_held_us(&self) -> impl Iterator<Item = (std::net::SocketAddrV4, u32)> {
        self.fleet.held_us()
    }

    pub fn fleet(&self) -> FleetStatus {
        let is_borrowing = self.publisher.planner.borrowing.is_some();
        FleetStatus {
            lenders: self.borrower.status(),
            is_borrowing,
            peers_open_late: self.borrower.finds_late_peers(),
            lenders_stand_by: !is_borrowing
                && self.borrower.lead().is_some()
                && self.fleet.clock.state().is_usable(),
            lends: self.lends(),
            uplink_queue_us: self.way_out.queue.as_micros() as u32,
            ..self.fleet.status(&self.context)
        }
    }

    pub fn sites(&self) -> SiteReport {
        self.fleet.sites(&self.context, self.estimator.as_ref())
    }

    /// The post that sends `peer` its copies, and what it credits.
    pub fn post_for(&self, peer: NodeId) -> Option<(&str, Duration)> {
        self.fleet.server(peer)
    }

    pub(super) fn handle_post_datagram(&mut self, arrived: Now, post: PostNumber, datagram: &mut [u8]) {
        if handshake::owner_of(datagram) == Some(self.context.me) {
            let (arrived, mut note) = (self.by_host(arrived), None);
            let taken = self
                .fleet
                .handle_datagram(arrived, &self.context, post, datagram, |post, it| note = Some((post, it)));
            note.into_iter().for_each(|(post, note)| self.handle_roster_note(post.alias(), &note));
            return self.context.counters.dropped_forged += u64::from(taken.is_none());
        }
        let Some(Datagram::Sealed(envelope)) = Datagram::decode(datagram) else {
            return self.context.counters.dropped_malformed += 1;
        };
        let (owner, is_up) = (envelope.from, self.context.is_up(envelope.from));
        let counters = &mut self.context.counters;
        let frames = match self.leases.open(arrived.mono, post, envelope, datagram) {
            Ok(frames) if is_up => frames,
            Ok(_) | Err(Unopened::NoLease) => return counters.dropped_no_session += 1,
            Err(Unopened::Repeated) => return counters.copies_repeated += 1,
            Err(Unopened::Forged) => return counters.dropped_forged += 1,
        };
        // A post speaks for its owner in nothing but the owner's signed batches.
        self.handle_frames(arrived, owner, frames, |frame| {
            matches!(
                frame,
                Frame::Copy { .. }
                    | Frame::Key { .. }
                    | Frame::Shard { .. }
                    | Frame::Relay { .. }
                    | Frame::Spare { .. }
                    | Frame::Shares { .. }
                    | Frame::Knock {}
            )
        });
    }

    pub(super) fn send_lease_receipt(&mut self, owner: NodeId) {
        if let Some(receipt) = self.leases.receipt(owner) {
            self.context.send(owner, &receipt);
        }
    }
}
