//! A receiver's side of split keys: it gathers lenders' shares until they give a body's key.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};
use smallvec::SmallVec;

use super::audit::Waits;
use super::{MOST_LENDERS, needed_of, print, shamir};
use crate::post::clock::micros;
use crate::stream::assembly::BODY_LIFE;
use crate::stream::shelf::Shelf;
use crate::wire::{BodyKey, Shard, Share, Split};

const SHARE_LIFE: Duration = Duration::from_millis(100);
/// An audit names a body by the print in this place, so that one is kept when its share has come.
const NAMING_PLACE: u8 = 0;

/// A publisher, and one of its bodies or the print of one of its shares.
type Name = (NodeId, u64);

struct SplitKey {
    split: Split,
    needed: usize,
    /// Each with its lender's place.
    shares: SmallVec<[(u8, u128); 4]>,
    /// A bit for each place whose share has come, even after the key was whole.
    places: u16,
    /// When its first shard reached this host, and the later of the first two shares.
    body_at: Instant,
    second_share_at: Instant,
    /// When the last of that shard and the shares in use did.
    came_at: Instant,
}

pub(crate) struct Gathering {
    keys: Shelf<Name, SplitKey>,
    /// The body that each share is for, and its place.
    awaited: Shelf<Name, (u64, u8)>,
    early: Shelf<Name, (u128, Instant)>,
}

impl Gathering {
    pub fn new() -> Self {
        Self { keys: Shelf::new(BODY_LIFE), awaited: Shelf::new(BODY_LIFE), early: Shelf::new(SHARE_LIFE) }
    }

    /// The key to the shard's body, if enough of its shares came first. The shard must have come from its publisher.
    pub fn handle_prints(
        &mut self,
        now: Instant,
        split: Split,
        prints: &[u64],
        shard: &Shard<'_>,
    ) -> Option<BodyKey> {
        self.expect(now, (shard.publisher, shard.body), split, prints, needed_of(prints.len()))
    }

    /// Notes whose shares come, though they open nothing.
    pub fn handle_trial(&mut self, now: Instant, borrower: NodeId, prints: &[u64]) {
        if let Some(&name) = prints.first() {
            self.expect(
                now,
                (borrower, name),
                Split { end: Sequence::ZERO, batch_bytes: 0 },
                prints,
                usize::MAX,
            );
        }
    }

    fn expect(
        &mut self,
        now: Instant,
        name: Name,
        split: Split,
        prints: &[u64],
        needed: usize,
    ) -> Option<BodyKey> {
        let (publisher, body) = name;
        if prints.len() > MOST_LENDERS || self.keys.get_mut(&name).is_some() {
            return None;
        }
        let new = || SplitKey {
            split,
            needed,
            shares: SmallVec::new(),
            places: 0,
            body_at: now,
            second_share_at: Instant::ZERO,
            came_at: now,
        };
        let key = self.keys.grow(now, publisher, name, size_of::<SplitKey>(), new);
        for (&print, place) in prints.iter().zip(0..) {
            let print = (publisher, print);
            let has_come = self.early.remove(&print).map(|(share, at)| key.add(at, place, share)).is_some();
            if !has_come || place == NAMING_PLACE {
                self.awaited.grow(now, publisher, print, 0, || (body, place));
            }
        }
        key.join(body)
    }

    /// The key that this share completes. It came `from` a lender or its post, or so that member says.
    pub fn handle_share(
        &mut self,
        now: Instant,
        from: NodeId,
        Share { publisher, share }: Share,
    ) -> Option<BodyKey> {
        let print = (publisher, print(share));
        let Some(&mut (body, place)) = self.awaited.get_mut(&print) else {
            self.early.grow(now, from, print, 0, || (share, now));
            return None;
        };
        if place != NAMING_PLACE {
            self.awaited.remove(&print);
        }
        let key = self.keys.get_mut(&(publisher, body))?;
        key.add(now, place, share).then(|| key.join(body))?
    }

    /// When a body could first be read here, if the datagram that completes it `arrived` then. A node that is behind
    /// reads shares out of turn, so that datagram need not be the last to have come.
    pub fn readable_at(&mut self, arrived: Now, publisher: NodeId, body: u64) -> Now {
        let mono =
            self.keys.get_mut(&(publisher, body)).map_or(arrived.mono, |key| key.came_at.max(arrived.mono));
        Now { mono, wall: arrived.wall_at(mono) }
    }

    /// Whose shares came for the body that lists this print, a bit for each lender, and how long its opening took.
    pub fn account(&mut self, publisher: NodeId, print: u64) -> Option<(u16, Option<Waits>)> {
        let &mut (body, _) = self.awaited.get_mut(&(publisher, print))?;
        let key = self.keys.get_mut(&(publisher, body))?;
        let waits = (key.shares.len() == key.needed).then(|| Waits {
            for_body_ns: key.body_at.nanos_after(key.second_share_at),
            to_read_us: micros(key.came_at - key.second_share_at),
        });
        Some((key.places, waits))
    }
}

impl SplitKey {
    /// Returns whether the key still lacked it.
    fn add(&mut self, arrived: Instant, place: u8, share: u128) -> bool {
        let is_wanted = self.places & (1 << place) == 0 && self.shares.len() < self.needed;
        self.places |= 1 << place;
        if is_wanted {
            self.shares.push((place, share));
            self.came_at = self.came_at.max(arrived);
            if self.shares.len() <= 2 {
                self.second_share_at = self.second_share_at.max(arrived);
            }
        }
        is_wanted
    }

    fn join(&self, body: u64) -> Option<BodyKey> {
        let Split { end, batch_bytes } = self.split;
        Some(BodyKey { body, key: shamir::join(self.shares.get(..self.needed)?), end, batch_bytes })
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::WallTime;

    use super::*;

    #[test]
    fn a_body_that_is_read_after_its_shares_counts_as_having_come_with_them() {
        let at = |ms: u64| Now {
            mono: Instant::from_nanos(ms * 1_000_000),
            wall: WallTime::from_nanos(ms * 1_000_000),
        };
        let (mut gathering, publisher, shares) = (Gathering::new(), NodeId(0), [1, 2, 3]);
        for (share, ms) in shares.into_iter().zip([99, 100]) {
            assert!(gathering.handle_share(at(ms).mono, NodeId(1), Share { publisher, share }).is_none());
        }
        let (split, shard) =
            (Split { end: Sequence(1), batch_bytes: 1 }, Shard { publisher, body: 7, index: 0, sealed: &[] });
        assert!(gathering.handle_prints(at(20).mono, split, &shares.map(print), &shard).is_some());
        assert_eq!(gathering.readable_at(at(20), publisher, 7).wall, at(100).wall);
        assert_eq!(gathering.readable_at(at(120), publisher, 7).wall, at(120).wall);
    }
}
