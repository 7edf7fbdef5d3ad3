//! How this node is treated and how it treats its peers, for its operator.

use evencast_distance::{Readiness, Verdict};
use evencast_types::{Instant, NodeId};

use super::Core;
use crate::crypto::Suite;
use crate::fairness::{self, Claim, Grounds, Host, Reach, Reason, SendingMeans, Spread, Standing, Summary};
use crate::post::MOST_QUEUE;
use crate::store::Store;

impl<S: Suite, L: Store> Core<S, L> {
    /// One for each publisher that has been heard lately.
    pub fn standings(&self, now: Instant) -> Vec<Standing> {
        self.fairness.standings(now, &self.context)
    }

    pub fn fairness(&self, now: Instant) -> Summary {
        self.fairness.summary(now, &self.context)
    }

    /// How far apart members read this node's own copies.
    pub fn spread(&self) -> Spread {
        self.fairness.spread()
    }

    pub(super) fn note_way(&mut self, now: Instant) {
        let is_borrowing = self.publisher.planner.borrowing.is_some();
        self.fairness.set_way(now, SendingMeans { serving_posts: self.fleet.serving_posts(), is_borrowing });
    }

    /// A node that borrows, or whose own posts stand near most peers, needs no distances of its own.
    fn times_peers(&self) -> bool {
        self.publisher.planner.borrowing.is_none() && !self.fleet.serves_most
    }

    pub(super) fn is_surveying(&self) -> bool {
        self.times_peers() && self.estimator.readiness() == Readiness::Surveying
    }

    pub fn set_host(&mut self, host: Host) {
        self.fairness.host = host;
    }

    /// Whether the tape has lately marked many of this node's orders late.
    pub fn set_placed_late(&mut self, is_so: bool) {
        self.fairness.is_placed_late = is_so;
    }

    /// What the driver's echoes show of each peer. Cheap enough for every turn.
    pub fn review_reach(&mut self, now: Instant, reach: impl Fn(NodeId) -> Reach) {
        self.fairness.review_reach(now, &mut self.context, reach);
    }

    /// What bears on all that this node and its posts send, be it their own copies or borrowers' shares.
    pub(super) fn own_grounds(&self) -> Grounds<'_> {
        Grounds {
            host: self.fairness.host,
            is_placed_late: false,
            usual_sync: self.publisher.usual_sync,
            estimates: (!self.fleet.serves_most)
                .then(|| (self.estimator.readiness(), self.estimator.trouble())),
            shortfall: Some(&self.fairness.shortfall),
            peers: self.context.peer_count(),
            unreached: self.fairness.unreached.running(),
            missed_by: 0,
            spread: if self.publisher.planner.borrowing.is_some() {
                Spread::default()
            } else {
                self.spread()
            },
            uses_posts: self.fleet.has_posts() || (self.borrower.has_lenders() && !self.borrower.lacks_posts),
            lenders_fall_short: false,
            times_through_a_queue: match self.fleet.has_posts() {
                true => self.way_out.queue > MOST_QUEUE && self.fleet.left_peers > 0,
                false => self.way_out.is_unfair,
            },
            posts_fall_short: self.fleet.is_degraded(&self.context),
        }
    }

    fn grounds(&self) -> Grounds<'_> {
        let own = Grounds {
            is_placed_late: self.fairness.is_placed_late,
            missed_by: self.fairness.missed_by(),
            ..self.own_grounds()
        };
        match self.publisher.planner.borrowing {
            None => Grounds { lenders_fall_short: self.wants_lenders() && !self.fleet.serves_most, ..own },
            // Each lender's word stands for its own grounds.
            Some(_) => Grounds {
                estimates: None,
                shortfall: None,
                spread: self.spread(),
                lenders_fall_short: !self.borrower.is_served,
                times_through_a_queue: false,
                ..own
            },
        }
    }

    pub fn claim(&self) -> Claim {
        self.grounds().claim()
    }

    /// Each reason for which a node that takes orders is not fair.
    pub fn reasons(&self) -> impl Iterator<Item = Reason> {
        self.grounds().reasons().filter(|_| !self.is_surveying())
    }

    /// It has timed its peers, and knows too many of them to be late. Waiting will not mend that.
    pub fn serves_peers_late(&self) -> bool {
        self.reasons().any(|reason| matches!(reason, Reason::Withheld | Reason::ManyLate | Reason::Uplink))
    }

    /// How this node serves `peer`, and why.
    pub fn verdict(&self, peer: NodeId) -> Verdict {
        fairness::verdict(&self.context, (self.estimator.as_ref(), self.fleet.is_capped(peer)), peer)
    }
}
