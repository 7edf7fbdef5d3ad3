//! Keeps the batches that a clerk has voted for safe from a power cut, until its node has stored their blocks.
//!
//! The node's log has usually synced them by the time of the vote, and the clerk then saves only where they are. That
//! log keeps a record for 20 s at the least, so they are copied from it if the tape stalls, and after a restart.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use evencast_batch::batch::Batch;
use evencast_tape::{Block, Desk, Hash, Proposal, decode, encode};
use evencast_types::{Instant, Now};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::ReadLog;
use crate::store::Store;

/// Both have a file for each proposal, which is named after its number of blocks and its hash.
const COPIES: &str = "batches";
const REFERENCES: &str = "logged";
/// The log is relied on for no batch that is older than this.
const OLDEST_RELIED_ON: Duration = Duration::from_secs(10);
/// How much of that is left when a reference is made. Clerks that work off a backlog have no time to copy its batches,
/// and store its blocks within moments.
const RELIANCE: Duration = Duration::from_secs(5);
const BACKLOGS_RELIANCE: Duration = Duration::from_secs(2);

/// The start of a hash. A second batch with the same would only be held too.
type Print = [u8; 8];
/// Some positions in the node's log, and the batches among them.
type Reference = (Range<u64>, Vec<Print>);

fn print_of(hash: &Hash) -> Print {
    *hash.first_chunk().expect("32 bytes")
}

pub struct Voted {
    store: Store,
    read_log: ReadLog,
    /// The node's log is on its disk up to here.
    pub synced: u64,
    /// Until when each reference may be relied on, by the file's name.
    relied: Vec<(Vec<u8>, Instant)>,
}

impl Voted {
    /// Puts the batches back on the desk, unless the node has `stored` their blocks.
    pub fn open(store: Store, read_log: ReadLog, stored: u64, desk: &mut Desk, now: Now) -> Self {
        let mut voted = Self { store, read_log, synced: 0, relied: Vec::new() };
        voted.stored(stored);
        voted.copy_from_log(now.mono);
        for name in voted.store.names(COPIES) {
            for batch in voted.copies(&name).into_iter().filter_map(Batch::decode) {
                let hash = batch.hash();
                desk.hold(batch, hash, now.wall);
            }
        }
        voted
    }

    fn copies(&self, name: &[u8]) -> Vec<Bytes> {
        self.store.get(COPIES, name).and_then(|it| decode(&it)).unwrap_or_default()
    }

    /// Call it before the vote. Unless it `may_refer`, every batch is copied.
    pub fn save(&mut self, proposal: &Proposal, desk: &Desk, may_refer: bool, now: Now) {
        let (mut copies, mut prints, mut first, mut last) = (Vec::new(), Vec::new(), u64::MAX, 0);
        let is_backlog =
            proposal.blocks().next().is_some_and(|it| now.wall - it.end > RELIANCE - BACKLOGS_RELIANCE);
        let reliance = if is_backlog { BACKLOGS_RELIANCE } else { RELIANCE };
        for row in proposal.blocks().inspect(|it| desk.expect_rows(it.rows())).flat_map(Block::rows) {
            match desk.position(&row, now.wall - (OLDEST_RELIED_ON - reliance)).map(u64::from) {
                Some(position) if may_refer && position < self.synced => {
                    (first, last) = (first.min(position), last.max(position));
                    prints.push(print_of(&row.hash));
                }
                _ => copies.extend(desk.batch(&row).map(Batch::bytes)),
            }
        }
        let tip = &proposal.ballot.tip;
        let name = [&tip.blocks.to_be_bytes()[..], &tip.hash[..8]].concat();
        // The same blocks may come in a later view.
        if self.store.has(COPIES, &name) || self.store.has(REFERENCES, &name) {
            return self.save_again(&name, proposal, desk);
        }
        if !copies.is_empty() {
            self.store.put(COPIES, &name, &encode(&copies));
        }
        if !prints.is_empty() {
            self.store.put(REFERENCES, &name, &encode(&(first..last + 1, prints)));
            self.relied.push((name, now.mono + reliance));
        }
    }

    /// The two proposals may begin at different blocks, so neither may replace the other's batches.
    fn save_again(&self, name: &[u8], proposal: &Proposal, desk: &Desk) {
        let rows = proposal.blocks().flat_map(Block::rows);
        self.add_copies(name, rows.filter_map(|row| desk.batch(&row)));
    }

    fn add_copies<'a>(&self, name: &[u8], batches: impl Iterator<Item = &'a Batch>) {
        let mut copies = self.copies(name);
        let known = FxHashSet::from_iter(copies.clone());
        copies.extend(batches.map(Batch::bytes).filter(|&it| !known.contains(it)).cloned());
        self.store.put(COPIES, name, &encode(&copies));
    }

    /// True if it has copied batches, which should then be saved at once.
    pub fn tend(&mut self, now: Instant) -> bool {
        let is_due = self.relied.iter().any(|it| now >= it.1);
        if is_due {
            self.copy_from_log(now);
        }
        is_due
    }

    /// A reference stays until all its batches have been read, since a read error may pass.
    fn copy_from_log(&mut self, now: Instant) {
        let read = |name: Vec<u8>| Some((decode::<Reference>(&self.store.get(REFERENCES, &name)?)?, name));
        let references = Vec::from_iter(self.store.names(REFERENCES).into_iter().filter_map(read));
        self.relied.clear();
        let spans = references.iter().map(|it| it.0.0.clone());
        let Some(span) = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else { return };
        let logged =
            FxHashMap::from_iter((self.read_log)(span).into_iter().map(|it| (print_of(&it.hash()), it)));
        for ((span, prints), name) in references {
            self.add_copies(&name, prints.iter().filter_map(|it| logged.get(it)));
            let lacking = Vec::from_iter(prints.into_iter().filter(|it| !logged.contains_key(it)));
            if lacking.is_empty() {
                self.store.remove(REFERENCES, &name);
            } else {
                self.store.put(REFERENCES, &name, &encode(&(span, lacking)));
                self.relied.push((name, now + RELIANCE));
            }
        }
    }

    /// The node has stored the first `blocks`.
    pub fn stored(&mut self, blocks: u64) {
        let is_stored = |name: &[u8]| name[..8] <= blocks.to_be_bytes()[..];
        for folder in [COPIES, REFERENCES] {
            for name in self.store.names(folder).iter().take_while(|it| is_stored(it)) {
                self.store.remove(folder, name);
            }
        }
        self.relied.retain(|it| !is_stored(&it.0));
    }
}
