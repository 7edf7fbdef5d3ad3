//! How this node is treated and how it treats its peers, for its operator.

use evencast_distance::Readiness;
use evencast_types::Instant;

use super::Core;
use crate::crypto::Suite;
use crate::fairness::{Spread, Standing, Summary, Way};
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
        self.fairness.set_way(now, Way { serving_posts: self.fleet.serving_posts(), is_borrowing });
    }

    fn times_peers(&self) -> bool {
        self.publisher.planner.borrowing.is_none() && !self.fleet.serves_most
    }

    /// It has timed its peers, and knows too many of them to be late. Waiting will not mend that.
    pub fn serves_many_late(&self) -> bool {
        let has_timed = self.times_peers() && self.estimator.readiness() == Readiness::Fair;
        has_timed && self.fairness.shortfall.is_too_wide
    }

    pub(super) fn claimed_fairness(&self) -> Readiness {
        match self.readiness() {
            Readiness::Fair if self.spread().is_uneven || self.serves_many_late() => Readiness::Degraded,
            readiness => readiness,
        }
    }

    /// Each reason for which the core is degraded, with what would mend it.
    pub fn degraded_because(&self) -> Vec<String> {
        let (mut reasons, spread) = (Vec::new(), self.spread());
        let uses_posts = self.fleet.has_posts() || self.borrower.has_lenders();
        if self.readiness() == Readiness::Degraded {
            if self.times_peers() && self.estimator.readiness() == Readiness::Degraded {
                let trouble = self.estimator.trouble().unwrap_or("some distances are not known");
                reasons.push(format!("{trouble}; `evencast peers --late` shows who is served late, and why"));
            }
            if self.borrower.has_lenders() {
                reasons.push("borrowed posts do not serve it in full; `evencast posts` says why".into());
            } else if self.fleet.is_degraded(&self.context) {
                reasons.push("its posts serve some peers late; `evencast posts` says why".into());
            }
        }
        if self.serves_many_late() {
            let reason =
                "too many of its peers get its orders over 5 ms late; `evencast peers --late` says why";
            reasons.push(reason.into());
        }
        if let Some(us) = spread.proven_us.filter(|_| spread.is_uneven) {
            let posts = if uses_posts { "more posts" } else { "posts near the members" };
            reasons.push(format!(
                "members with good clocks read its orders at least {:.1} ms apart; if `evencast peers --late` \
                 does not explain that, routes are congested or slower one way than the other, and it needs {posts} \
                 (`evencast posts plan`)",
                f64::from(us) / 1e3
            ));
        }
        reasons
    }
}
