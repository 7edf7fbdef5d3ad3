//! Gives the clerk the log's batches.
//!
//! The tape's thread replays those that are past the cut. From then on the clerk's thread takes them itself at each
//! turn, because its report waits for them. Whichever thread reaches the log's end tells the clerk how far the node has read.

use evencast_clerk::Input;
use evencast_proto::Record;
use evencast_store::{Halt, Reader, Tail};
use evencast_tape::Ledger;
use evencast_types::{Sequence, WallTime};

pub(super) struct ClerkFeed {
    log: Reader,
    tail: Tail,
    /// By id, the chains that had begun on the tape when it had so many blocks. What the log has of any other is from before the
    /// tape, and was acted on long ago.
    begun: (Vec<bool>, u64),
    records: Vec<(u64, Record)>,
    /// What the clerk last got as [`Input::ReadUntil`].
    told: Option<WallTime>,
}

impl ClerkFeed {
    pub fn new(log: &Reader, ledger: &Ledger) -> Self {
        let cursor = |id| if ledger.cut().has_begun(id) { ledger.cut().end(id) } else { Sequence::MAX };
        Self {
            log: log.clone(),
            tail: log.replay(cursor),
            begun: Default::default(),
            records: Vec::new(),
            told: None,
        }
    }

    pub fn follow(&mut self, ledger: &Ledger) {
        let ((begun, blocks), cut) = (&mut self.begun, ledger.cut());
        if std::mem::replace(blocks, ledger.blocks()) != ledger.blocks() {
            for (id, _) in cut.heads() {
                begun.resize(begun.len().max(id.index() + 1), false);
                begun[id.index()] = begun[id.index()] || cut.has_begun(id);
            }
        }
    }

    /// Whether there is something new, which needs no disk.
    pub fn is_at_hand(&self, read_until: Option<WallTime>) -> bool {
        match self.tail.behind_bytes() {
            0 if self.tail.is_caught_up() => self.told != read_until,
            _ => self.tail.is_in_memory(),
        }
    }

    /// The log already has every batch that came before `read_until`. True if there is more at once.
    pub fn pass_on(
        &mut self,
        mut tell: impl FnMut(Input),
        read_until: Option<WallTime>,
    ) -> Result<bool, Halt> {
        let outcome = self.tail.read_as(&mut self.records, |position, record| (position, record));
        if !self.records.is_empty() {
            tell(Input::LogSynced(self.log.durable_end()));
        }
        // Each wait for memory would otherwise come after the last.
        let batches = self
            .records
            .iter()
            .filter_map(|it| if let Record::Batch { batch, .. } = &it.1 { Some(batch) } else { None });
        std::hint::black_box(batches.fold(0, |sum, it| sum ^ it.header().publisher.0));
        for (position, record) in self.records.drain(..) {
            let Record::Batch { batch, arrived, .. } = record else { continue };
            if self.begun.0.get(batch.header().publisher.index()) == Some(&true) {
                tell(Input::Batch {
                    batch,
                    arrived,
                    position: Some(position).filter(|_| !self.tail.is_replaying()),
                });
            }
        }
        // A report would wait for ever for a log that cannot be read.
        let has_more = outcome != Err(Halt::Unreadable) && !self.tail.is_caught_up();
        if let Some(time) =
            read_until.filter(|&it| outcome != Err(Halt::Lapsed) && !has_more && self.told != Some(it))
        {
            self.told = read_until;
            tell(Input::ReadUntil(time));
        }
        outcome.map(|()| has_more)
    }
}
