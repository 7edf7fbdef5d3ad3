//! The log's batches that no block has placed yet, kept at hand for the briefs to come.
//!
//! To find a batch in the log is to walk back along its chain, under the lock that every hand-over needs. This reads the
//! log once, in order. A brief is held to its certificate's hash, so a batch here that is not the tape's spoils nothing.

use std::time::Duration;

use evencast_proto::Record;
use evencast_proto::batch::Batch;
use evencast_store::{Reader, Tail};
use evencast_tape::{Certified, Ledger};
use evencast_types::{NodeId, Sequence, WallTime};
use rustc_hash::FxHashMap;

/// Over half a second of ten times the peak flow. A tape that is further behind goes on reading from the log's files.
const MOST_BYTES: usize = 64 << 20;
/// What a batch takes in memory beyond its bytes.
const OVERHEAD_BYTES: usize = 256;
const READS_PER_TURN: usize = 64;
/// By the tape's time. A batch that has waited so long will hardly be placed, and the log still has it.
const KEEP_FOR: Duration = Duration::from_secs(5);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AtHand {
    tail: Option<Tail>,
    records: Vec<Record>,
    batches: FxHashMap<(NodeId, Sequence), Batch>,
    bytes: usize,
    swept_at: WallTime,
}

fn size(batch: &Batch) -> usize {
    batch.bytes().len() + OVERHEAD_BYTES
}

impl AtHand {
    /// Takes what the log has gained, as far as there is room.
    pub fn follow(&mut self, log: &Reader, ledger: &Ledger) {
        let (cut, end) = (ledger.cut(), ledger.tip().end);
        if end >= self.swept_at + SWEEP_EVERY {
            self.batches.retain(|&(id, last), it| last > cut.end(id) && end < it.header().instant + KEEP_FOR);
            (self.bytes, self.swept_at) = (self.batches.values().map(size).sum(), end);
        }
        let tail = self.tail.get_or_insert_with(|| log.tail().1);
        for _ in 0..READS_PER_TURN {
            if tail.is_caught_up() || self.bytes >= MOST_BYTES {
                return;
            }
            let outcome = tail.read(&mut self.records);
            for record in self.records.drain(..) {
                let Record::Batch { batch, .. } = record else { continue };
                let (publisher, last) = (batch.header().publisher, batch.header().end());
                // Its time shows that nearly every batch is unplaced, which spares a look at the heads.
                if batch.header().instant > end || last > cut.end(publisher) {
                    self.bytes += size(&batch);
                    self.bytes -= self.batches.insert((publisher, last), batch).as_ref().map_or(0, size);
                }
            }
            if outcome.is_err() {
                return self.tail = None;
            }
        }
    }

    pub fn get(&self, publisher: NodeId, end: Sequence) -> Option<&Batch> {
        self.batches.get(&(publisher, end))
    }

    /// They were last touched a block's time to finality ago. Each loop's reads overlap, since none waits for another.
    pub fn read_ahead(&self, places: &[(NodeId, Sequence)]) {
        let batches = Vec::from_iter(places.iter().filter_map(|place| self.batches.get(place)));
        batches.iter().for_each(|batch| batch.read_ahead());
        batches.iter().for_each(|batch| batch.read_bytes_ahead());
    }

    pub fn handle_placed(&mut self, certified: &Certified) {
        for entry in certified.blocks.iter().flat_map(|it| &it.entries) {
            self.bytes -= self.batches.remove(&(entry.publisher, entry.end)).as_ref().map_or(0, size);
        }
    }
}
