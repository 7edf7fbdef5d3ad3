//! When a batch that is here may be named to peers, and when given to them.
//!
//! A peer whose timed copy is only slow asks just as one whose copy is lost, and nothing that it says
//! tells them apart. So a batch is given only once nearly every timed copy has arrived. It is named
//! well before that, so that an honest fetch is already waiting, and asking blindly is no quicker.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, WallTime};

use crate::wire::Head;

/// A batch is named in digests this long after both its arrival and its instant.
pub(crate) const NAMED_AFTER: Duration = Duration::from_millis(2);
/// It is ripe this long after that: as late as still repairs a lost copy within 20 ms.
pub(crate) const RIPENING: Duration = Duration::from_millis(12);
/// The instant is on the publisher's clock, which may be wrong.
const LONGEST_WAIT_FOR_INSTANT: Duration = Duration::from_millis(50);

pub(crate) enum Stage {
    Named,
    Ripe,
}

#[derive(Default)]
pub(crate) struct Ripening {
    unnamed: BinaryHeap<Reverse<(Instant, NodeId, u64)>>,
    /// Each with when it is ripe, the soonest first.
    named: VecDeque<(Instant, Head)>,
}

impl Ripening {
    pub fn add(&mut self, arrived: Now, instant: WallTime, head: Head) {
        let wait = (instant - arrived.wall).min(LONGEST_WAIT_FOR_INSTANT) + NAMED_AFTER;
        self.unnamed.push(Reverse((arrived.mono + wait, head.publisher, head.end)));
    }

    pub fn next_named(&self) -> Instant {
        self.unnamed.peek().map_or(Instant::NEVER, |Reverse((at, ..))| *at)
    }

    /// When a named batch that ends after `head` is first ripe.
    pub fn next_ripe_after(&self, head: Head) -> Option<Instant> {
        self.named.iter().find(|(_, it)| it.publisher == head.publisher && it.end > head.end).map(|it| it.0)
    }

    /// The next batch that has come to a new stage.
    pub fn poll(&mut self, now: Instant) -> Option<(Stage, Head)> {
        if self.next_named() <= now
            && let Some(Reverse((at, publisher, end))) = self.unnamed.pop()
        {
            let (ripe_at, head) = (at + RIPENING, Head { publisher, end });
            self.named.insert(self.named.partition_point(|it| it.0 <= ripe_at), (ripe_at, head));
            return Some((Stage::Named, head));
        }
        self.named.pop_front_if(|it| it.0 <= now).map(|(_, head)| (Stage::Ripe, head))
    }
}
