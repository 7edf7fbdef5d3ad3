//! How this node is treated, for its operator.

use evencast_types::Instant;

use super::Core;
use crate::crypto::Suite;
use crate::fairness::{Standing, Summary};
use crate::store::Store;

impl<S: Suite, L: Store> Core<S, L> {
    /// One for each publisher that has been heard lately.
    pub fn standings(&self, now: Instant) -> Vec<Standing> {
        self.fairness.standings(now, &self.context)
    }

    pub fn fairness(&self, now: Instant) -> Summary {
        self.fairness.summary(now, &self.context)
    }
}
