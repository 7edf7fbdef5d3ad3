//! When a batch that is here may be named to peers, and when it may be given to them.
//!
//! A peer whose timed copy is only slow asks just as one whose copy is lost, and nothing that it says
//! tells them apart. So a batch is given to a peer only when that peer could have heard of it in a digest
//! and asked. An honest fetch is waiting by then, and asking blindly is no quicker.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};

use crate::wire::batch::Header;

pub(crate) const DIGEST_EVERY: Duration = Duration::from_millis(8);
/// A batch is named in digests this long after both its arrival and its instant. So a peer that happens
/// to read early tells its neighbours nothing.
pub(crate) const NAMED_AFTER: Duration = Duration::from_millis(2);
/// The shortest embargo after that: for the next digest to go, and for a follower to wake and ask.
pub(crate) const EMBARGO: Duration = DIGEST_EVERY.saturating_add(Duration::from_micros(500));
/// By then a timed copy has come, however lopsided its path.
const LONGEST_EMBARGO: Duration = Duration::from_millis(60);
/// Catching up takes room for many thousands of batches, which is given back down to this.
const USUAL_ROOM: usize = 256;

/// How long a named batch is under embargo for a peer at `rtt`. A peer can only stretch its round
/// trip, and so only lengthen its own wait.
pub(crate) fn embargo_for(rtt: Duration) -> Duration {
    (EMBARGO + rtt).min(LONGEST_EMBARGO)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Naming {
    pub at: Instant,
    pub publisher: NodeId,
    /// The end of the batch before.
    pub after: Sequence,
    pub end: Sequence,
}

#[derive(Default)]
pub(crate) struct Embargo {
    unnamed: BinaryHeap<Reverse<Naming>>,
    /// Those that are not yet released for every peer, the oldest first.
    named: VecDeque<Naming>,
}

impl Embargo {
    /// The instant is on the publisher's clock, which may be wrong. No false credit brings a copy over `max_delay` early.
    pub fn add(&mut self, arrived: Now, header: &Header, max_delay: Duration) {
        let at = arrived.mono + (header.instant - arrived.wall).min(max_delay) + NAMED_AFTER;
        let (publisher, after, end) = (header.publisher, header.previous.end, header.end());
        self.unnamed.push(Reverse(Naming { at, publisher, after, end }));
    }

    pub fn next_naming(&self) -> Instant {
        self.unnamed.peek().map_or(Instant::NEVER, |Reverse(naming)| naming.at)
    }

    pub fn poll_naming(&mut self, now: Instant) -> Option<Naming> {
        while self.named.pop_front_if(|it| it.at + LONGEST_EMBARGO <= now).is_some() {}
        if self.named.is_empty() {
            self.named.shrink_to(USUAL_ROOM);
            self.unnamed.shrink_to(USUAL_ROOM.max(2 * self.unnamed.len()));
        }
        let Reverse(naming) = (self.next_naming() <= now).then(|| self.unnamed.pop())??;
        if self.named.back().is_none_or(|it| it.at <= naming.at) {
            self.named.push_back(naming);
        } else {
            self.named.insert(self.named.partition_point(|it| it.at <= naming.at), naming);
        }
        Some(naming)
    }

    /// The batches of `publisher` that were named less than `embargo` ago.
    pub fn embargoed(
        &self,
        now: Instant,
        publisher: NodeId,
        embargo: Duration,
    ) -> impl Iterator<Item = &Naming> {
        let young = self.named.iter().rev().take_while(move |it| now < it.at + embargo);
        young.filter(move |it| it.publisher == publisher)
    }
}
