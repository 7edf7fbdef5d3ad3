//! A credit for a place under a router with members, until this node has traced it.
//!
//! Dozens of places can lie under one border router, and that router must answer every sender's trace to each. So in a large
//! venue they go by its credit and the vouched length, as if it were an anchor, once watchers have seen their routes reach it.

use rand::Rng;

use super::Listed;
use super::credit::{Evidence, TOLERANCE};
use super::places::{Key, Place};
use super::scouts::NEWS;
use super::standing::Progress;
use super::watch::word::{Left, Shown, Word};
use crate::Micros;

/// The places under one router are together traced as often as this many others.
const TRACED_AS: u32 = 3;

impl Listed {
    /// The place that it is under, if it may go by that.
    fn upper(&self, place: &Place) -> Option<&Place> {
        let upper = &self.places[&place.upper?];
        let is_crowded = upper.lower.len() > TRACED_AS as usize && !self.pace.is_small();
        (is_crowded && self.me.is_some() && !place.is_inside() && !upper.is_inside()).then_some(upper)
    }

    /// Whether nothing has shown that this node's route misses the upper router, as a transit customer's can.
    fn may_pass(&self, place: &Place, upper: &Place) -> bool {
        let is_deeper = place.depth.zip(upper.depth).is_none_or(|(own, upper)| own > upper);
        is_deeper && !place.finding.has_shortfall()
    }

    /// Whether the place's progress is that of the one above it.
    pub(super) fn progress_from_above(&self, place: &Place) -> Option<Progress> {
        let upper = self.upper(place).filter(|_| !place.standing.is_traced)?;
        let is_known = place.depth.and(upper.depth).and(self.cap_from_above(place)).is_some();
        (is_known && self.may_pass(place, upper) && place.finding.is_whole())
            .then_some(upper.standing.progress)
    }

    /// For a place with no station. One that has lost its grounds keeps nothing.
    pub(super) fn evidence_from_above(&self, place: &Place) -> Option<Evidence> {
        self.upper(place).filter(|_| !place.standing.is_traced)?;
        let whole = self.progress_from_above(place).and(self.cap_from_above(place));
        Some(Evidence { router: whole.unwrap_or_default(), length: Micros::ZERO, cap: place.cap() })
    }

    /// Whether the place's turn in the sweep of traces is taken.
    pub(super) fn is_worth_tracing(&mut self, key: Key) -> bool {
        let Some(place) = self.places.get(&key) else { return false };
        let can_wait = self.progress_from_above(place).is_some() || self.is_in_first_watch();
        let upper = self.upper(place).filter(|upper| can_wait && self.may_pass(place, upper));
        upper.map(|it| it.lower.len() as u32).is_none_or(|lower| self.rng.random_ratio(TRACED_AS, lower))
    }

    /// What a watcher has against the place, unless its own route goes as far as the upper router.
    pub(super) fn word_on_upper(&self, place: &Place) -> Option<Word> {
        let upper = self.upper(place)?;
        if !upper.standing.is_traced || !place.standing.is_traced {
            return Some(Word::Unseen);
        }
        let due =
            upper.way.filter(|way| way.is_last).and_then(|way| way.rtt).map(|it| it + upper.facts.last_link);
        let (reached, slack) = (place.way.and_then(|way| way.rtt), TOLERANCE + self.scatter);
        let falls_short = due.zip(reached).is_none_or(|(due, reached)| reached + slack < due);
        falls_short.then_some(Word::Left(Left {
            station: place.upper?,
            nearer: NEWS,
            evidence: Shown::Parted,
        }))
    }
}
