//! Whether a sender may time copies from its own host.
//!
//! A queue that changes while a burst leaves delays some copies and not others, and no margin can undo that. So one sight
//! of a queue closes the way, and only a long calm opens it again.

use std::time::Duration;

use evencast_distance::Estimator;
use evencast_types::{Instant, Roster};

use super::MOST_QUEUE;
use crate::fairness::Spread;
use crate::fairness::shortfall::WITHHELD_AFTER;

/// A queue is remembered for this long at least. Each new one pays for under a second, so for under 1% of the time.
const CALM: Duration = Duration::from_secs(120);
/// A queue that was sounded is taken to be there still for this long.
const SOUNDED_LASTS: Duration = Duration::from_secs(5);

/// The most that was seen in the last span, or in the one before it.
pub(crate) struct Peak<T> {
    span: Duration,
    most: [Option<T>; 2],
    until: Instant,
}

impl<T: Copy + Ord> Peak<T> {
    pub fn new(span: Duration) -> Self {
        Self { span, most: [None; 2], until: Instant::ZERO }
    }

    pub fn add(&mut self, now: Instant, value: T) -> T {
        if now >= self.until {
            let last = self.most[0].filter(|_| now < self.until + self.span);
            (self.most, self.until) = ([None, last], now + self.span);
        }
        self.most[0] = self.most[0].max(Some(value));
        self.most.into_iter().flatten().fold(value, T::max)
    }
}

pub(crate) struct WayOut {
    swings: Peak<Duration>,
    sounded: Peak<Duration>,
    /// The queue that stands, or the deepest since the last long calm. While there is one, other hosts time this
    /// node's copies if any can.
    pub queue: Duration,
    /// The most by which that has delayed what leaves, beyond what it does at its shortest.
    pub swing: Duration,
    /// The copies that this host timed now would not land together, or would not if a neighbour so chose.
    pub is_unfair: bool,
    /// How far apart members have lately read its orders, where no queue of its own explains that.
    skews: Peak<Duration>,
    skew: Duration,
    /// Whether a neighbour is set back, at this revision of the estimates.
    has_margin: Option<(u64, bool)>,
}

impl WayOut {
    pub fn new() -> Self {
        let (queue, swing, is_unfair, skew, has_margin) = Default::default();
        let [swings, sounded, skews] = [CALM, SOUNDED_LASTS, CALM].map(Peak::new);
        Self { swings, sounded, queue, swing, is_unfair, skews, skew, has_margin }
    }

    pub fn observe_spread(&mut self, now: Instant, spread: Spread) {
        let proven = Duration::from_micros(spread.proven_us.unwrap_or(0).into());
        let is_skew = spread.is_uneven && proven > self.queue * 2;
        self.skew = self.skews.add(now, if is_skew { proven } else { Duration::ZERO });
    }

    /// Whether lenders that halve their round trips would do better. On lopsided routes their shares land far apart, and one
    /// traitor among them wins more than a shallow queue does.
    pub fn is_worse_than_halves(&self) -> bool {
        self.queue * 2 > self.skew
    }

    /// `sounded` is a queue that the ways to its lenders have just shown.
    pub fn observe(
        &mut self,
        now: Instant,
        roster: &Roster,
        estimator: &dyn Estimator,
        sounded: Duration,
        has_posts: bool,
    ) {
        // A router's answer cannot tell a shorter one from this host's access link.
        let over = |depth| if depth > MOST_QUEUE { depth } else { Duration::ZERO };
        let swing = over(estimator.uplink_swing()).max(self.sounded.add(now, sounded));
        let (queue, swing) = (over(estimator.uplink_queue()), swing.min(roster.rules().max_delay));
        self.is_unfair =
            swing > MOST_QUEUE || (!queue.is_zero() && self.sets_a_neighbour_back(roster, estimator));
        // A steady queue delays all of a lone sender's copies alike, but not those of its posts.
        let queue = if self.is_unfair || has_posts { queue } else { Duration::ZERO };
        self.swing = self.swings.add(now, swing);
        self.queue = queue.max(self.swing);
    }

    fn sets_a_neighbour_back(&mut self, roster: &Roster, estimator: &dyn Estimator) -> bool {
        let revision = estimator.revision();
        self.has_margin.take_if(|it| it.0 != revision);
        let find = || (revision, roster.ids().iter().any(|&id| estimator.margin(id) > WITHHELD_AFTER));
        self.has_margin.get_or_insert_with(find).1
    }
}
