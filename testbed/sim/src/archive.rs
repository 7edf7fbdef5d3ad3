//! Every batch of the run, held once for all nodes.
//!
//! Batches are chained by hash, so a node's whole copy of a publisher's stream is named by its last
//! batch. A node's log then costs four bytes a publisher, however long its retention.

use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use evencast_proto::batch::Batch;
use evencast_proto::crypto::Hash;
use evencast_types::NodeId;
use rustc_hash::FxHashMap;

/// Numbers depend on how threads interleave, so nothing may be ordered by them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BatchId(NonZeroU32);

impl BatchId {
    pub fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

#[derive(Clone)]
pub(crate) struct Filed {
    pub id: BatchId,
    pub batch: Batch,
    /// The batch before, if it was filed first.
    pub parent: Option<BatchId>,
    pub born_ns: u64,
}

#[derive(Default)]
pub(crate) struct Shelves {
    pub batches: Vec<Filed>,
    by_hash: FxHashMap<Hash, BatchId>,
    by_end: FxHashMap<(NodeId, u64), BatchId>,
}

impl Shelves {
    pub fn get(&self, id: BatchId) -> &Filed {
        &self.batches[id.index()]
    }

    /// The latest of `publisher`'s batches to end at `end`.
    pub fn named(&self, publisher: NodeId, end: u64) -> Option<(BatchId, Batch)> {
        self.by_end.get(&(publisher, end)).map(|&id| (id, self.get(id).batch.clone()))
    }

    pub fn find(&self, hash: &Hash) -> Option<BatchId> {
        self.by_hash.get(hash).copied()
    }

    pub fn parent(&self, of: &Filed) -> Option<&Filed> {
        let id = of.parent.or_else(|| self.by_hash.get(&of.batch.header().previous.hash).copied())?;
        Some(self.get(id))
    }
}

#[derive(Default)]
pub(crate) struct Archive {
    shelves: RwLock<Shelves>,
    /// The start of the current step.
    now_ns: AtomicU64,
}

impl Archive {
    pub fn set_time(&self, now_ns: u64) {
        self.now_ns.store(now_ns, Ordering::Relaxed);
    }

    pub fn now_ns(&self) -> u64 {
        self.now_ns.load(Ordering::Relaxed)
    }

    pub fn shelves(&self) -> RwLockReadGuard<'_, Shelves> {
        self.shelves.read().expect("no thread has panicked")
    }

    fn file(&self, batch: &Batch) -> Filed {
        let hash = batch.receipt().hash();
        {
            let shelves = self.shelves();
            if let Some(&id) = shelves.by_hash.get(&hash) {
                return shelves.get(id).clone();
            }
        }
        let shelves = &mut *self.shelves.write().expect("no thread has panicked");
        let id = *shelves
            .by_hash
            .entry(hash)
            .or_insert(BatchId(NonZeroU32::MIN.saturating_add(shelves.batches.len() as u32)));
        if id.index() == shelves.batches.len() {
            let parent = shelves.by_hash.get(&batch.header().previous.hash).copied();
            shelves.by_end.insert((batch.header().publisher, batch.header().end().0), id);
            shelves.batches.push(Filed { id, batch: batch.clone(), parent, born_ns: self.now_ns() });
        }
        shelves.get(id).clone()
    }
}

/// One shard's way into the archive. Its nodes all take a batch at about one instant, so it remembers
/// each publisher's latest and seldom touches the shared lock.
#[derive(Clone)]
pub(crate) struct Desk {
    pub archive: Arc<Archive>,
    latest: Arc<Mutex<Vec<Option<Filed>>>>,
}

impl Desk {
    pub fn new(archive: Arc<Archive>) -> Self {
        Self { archive, latest: Arc::default() }
    }

    /// The batch's number, and its parent's if that is known.
    pub fn file(&self, batch: &Batch) -> (BatchId, Option<BatchId>) {
        let mut latest = self.latest.lock().expect("no thread has panicked");
        let publisher = batch.header().publisher.index();
        if latest.len() <= publisher {
            latest.resize(publisher + 1, None);
        }
        let filed = match &mut latest[publisher] {
            Some(filed) if filed.batch == *batch => filed,
            stale => stale.insert(self.archive.file(batch)),
        };
        (filed.id, filed.parent)
    }
}
