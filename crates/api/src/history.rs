//! Compares the orders that a subscriber last read with this node's chains. See `journal/positions.md`.

use std::collections::BTreeMap;

use evencast_client::{BatchHash, LastOrder};
use evencast_proto::batch::Batch;
use evencast_proto::store::Unreadable;
use evencast_store::Reader;
use evencast_types::{NodeId, Sequence};
use rustc_hash::FxHashMap;

use crate::feed::Feed;

/// Each may take a few dozen reads of the disk.
const LOOKS_PER_TURN: usize = 4;

/// It must be made after the subscription's tail, so that any batch which the log lacks at a look comes by that tail.
pub struct Checks {
    unread: Vec<(NodeId, LastOrder)>,
    /// Those that this node's chains had yet to reach.
    awaited: FxHashMap<NodeId, LastOrder>,
}

impl Checks {
    pub fn new(last: BTreeMap<NodeId, LastOrder>) -> Self {
        Self { unread: last.into_iter().collect(), awaited: FxHashMap::default() }
    }

    /// No record may be shown until this is false.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether the subscriber may have read another version of the publisher's orders than this node's.
    pub fn is_open(&self, publisher: NodeId) -> bool {
        self.has_unread() || self.awaited.contains_key(&publisher)
    }

    /// For a new tail, which lacks what has been appended since the looks.
    pub fn look_again(&mut self) {
        self.unread.extend(self.awaited.drain());
    }

    /// Looks a few orders up, and gives one that the log has in another version.
    pub fn look_up(&mut self, log: &Reader, feed: &Feed) -> Result<Option<(NodeId, Sequence)>, Unreadable> {
        for _ in 0..LOOKS_PER_TURN {
            let Some(&(publisher, last)) = self.unread.last() else { break };
            let sequence = Sequence(last.sequence);
            let batch = log.batch_after(publisher, sequence)?;
            self.unread.pop();
            self.awaited.insert(publisher, last);
            // Where a gap follows the order, peers may yet give the batch that names it.
            let is_near = |it: &Batch| it.header().previous.end.0 <= feed.position(publisher);
            if batch.filter(is_near).is_some_and(|batch| self.is_contradicted_by(&batch, feed)) {
                return Ok(Some((publisher, sequence)));
            }
        }
        Ok(None)
    }

    /// Call it before `feed` reads the batch.
    pub fn is_contradicted_by(&mut self, batch: &Batch, feed: &Feed) -> bool {
        let header = batch.header();
        let Some(&LastOrder { sequence, batch: theirs }) = self.awaited.get(&header.publisher) else {
            return false;
        };
        let is_withdrawn = feed.position(header.publisher) <= sequence;
        if !is_withdrawn && header.end().0 <= sequence {
            return false;
        }
        self.awaited.remove(&header.publisher);
        let ours = if header.first.0 <= sequence {
            batch.receipt().hash()
        } else if header.previous.end.0 == sequence + 1 {
            header.previous.hash
        } else {
            // The order is past retention, or was abandoned. The feed tells the subscriber which, and its cursor
            // then doubts the orders before it.
            return false;
        };
        !is_withdrawn && BatchHash::from(ours) != theirs
    }
}
