//! What the log knows without reading the disk: the records kept for ever, and a way into each chain.

use std::collections::{BTreeMap, VecDeque};

use evencast_proto::batch::{Batch, Header};
use evencast_proto::store::Record;
use evencast_types::{NodeId, Sequence};
use rustc_hash::FxHashMap;

use crate::entry::Entry;

/// A chain gets a waypoint after this many bytes. Links back lead from a waypoint to the batches before it,
/// so the index takes 2 MiB for each GiB of log, and finding any batch reads about this much.
const WAYPOINT_SPACING_BYTES: u32 = 8 * 1024;

/// Where the batch with this end is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waypoint {
    pub end: Sequence,
    pub position: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Chain {
    /// Always a `Record::Batch`.
    pub head: Entry,
    pub waypoints: VecDeque<Waypoint>,
    pub bytes_since_waypoint: u32,
}

impl Chain {
    pub fn last(&self) -> &Batch {
        self.head.batch().expect("only a batch becomes a head")
    }

    pub fn end(&self) -> Sequence {
        self.last().header().end()
    }

    pub fn waypoint_after(&self, end: Sequence) -> Option<Waypoint> {
        self.waypoints.get(self.waypoints.partition_point(|waypoint| waypoint.end <= end)).copied()
    }

    pub fn forget_before(&mut self, position: u64) {
        let retired = self.waypoints.partition_point(|waypoint| waypoint.position < position);
        self.waypoints.drain(..retired);
        self.waypoints.shrink_to(2 * self.waypoints.len());
    }

    fn extend(&mut self, head: Entry, header: &Header) {
        if head.back.is_none() || self.end() < header.previous.end {
            self.waypoints.clear();
        }
        while self.waypoints.back().is_some_and(|waypoint| waypoint.end > header.previous.end) {
            self.waypoints.pop_back();
        }
        self.bytes_since_waypoint = self.bytes_since_waypoint.saturating_add(head.frame_bytes() as u32);
        if self.bytes_since_waypoint >= WAYPOINT_SPACING_BYTES {
            self.bytes_since_waypoint = 0;
            self.waypoints.push_back(Waypoint { end: header.end(), position: head.position });
        }
        self.head = head;
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Index {
    pub chains: FxHashMap<NodeId, Chain>,
    pub unsent: Vec<Entry>,
    pub forks: BTreeMap<NodeId, Entry>,
    pub words: FxHashMap<NodeId, Entry>,
}

impl Index {
    /// The link back for a record that is about to be appended. A chain that starts afresh has none.
    pub fn back_for(&self, record: &Record) -> Option<u64> {
        let Record::Batch { batch, .. } = record else { return None };
        let chain = self.chains.get(&batch.header().publisher)?;
        (chain.end() >= batch.header().previous.end).then_some(chain.head.position)
    }

    pub fn apply(&mut self, entry: Entry) {
        match &entry.record {
            Record::Signed(_) => self.unsent.push(entry),
            Record::Fork { .. } => drop(self.forks.insert(entry.publisher(), entry)),
            Record::Word(word) => drop(self.words.insert(word.publisher, entry)),
            Record::Batch { batch, .. } => {
                let header = *batch.header();
                if self.unsent.first().is_some_and(|own| own.publisher() == header.publisher) {
                    self.unsent.retain(
                        |own| matches!(&own.record, Record::Signed(own) if own.header().end() > header.end()),
                    );
                }
                let fresh =
                    || Chain { head: entry.clone(), waypoints: VecDeque::new(), bytes_since_waypoint: 0 };
                self.chains.entry(header.publisher).or_insert_with(fresh).extend(entry, &header);
            }
        }
    }

    /// The records that outlive retention, in no order.
    pub fn kept(&self) -> impl Iterator<Item = &Entry> {
        self.chains
            .values()
            .map(|chain| &chain.head)
            .chain(&self.unsent)
            .chain(self.forks.values())
            .chain(self.words.values())
    }
}
