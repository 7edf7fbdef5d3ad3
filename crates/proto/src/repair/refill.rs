//! A witness confirms nothing that it has had only as a gap. So a publisher that still keeps unconfirmed orders from
//! inside that gap has the witness fetch them after all. They are mended into the log, but no reader waits for them.

use std::collections::BTreeMap;

use evencast_types::{NodeId, Sequence, WallTime};

use crate::store::{Hole, MAX_UNCONFIRMED_BYTES, Record, Store, Word};
use crate::stream::Streams;
use crate::wire::batch::{Batch, Place};

/// For each gap. It is twice what an honest publisher can have unconfirmed.
const MOST_BYTES: u64 = 2 * MAX_UNCONFIRMED_BYTES;

struct Refill {
    /// The word's `whole_from`, by which it is known to be of the same gap.
    gap_end: Sequence,
    /// The latest batch that is not known to be in the log.
    last: Option<Place>,
    /// Where the fetching ends, while it goes on.
    after: Option<Sequence>,
    /// All that follows this is in the log, before a record that a sync waits for.
    whole_from: Sequence,
    bytes: u64,
}

/// A restart forgets them. The publisher then asks again.
#[derive(Default)]
pub(crate) struct Refills(BTreeMap<NodeId, Refill>);

impl Refills {
    /// Where the part of a chain begins that this node has taken without a hole.
    pub fn whole_from(&self, word: &Word) -> Sequence {
        let refill = self.0.get(&word.publisher).filter(|refill| refill.gap_end == word.whole_from);
        refill.map_or(word.whole_from, |refill| refill.whole_from)
    }

    /// `publisher` still has all that follows `after`, and waits for this node to acknowledge it.
    pub fn handle_request<L: Store>(&mut self, streams: &mut Streams<L>, publisher: NodeId, after: Sequence) {
        let word = streams.word(publisher);
        if after >= self.whole_from(&word) || streams.is_barred(publisher) {
            return;
        }
        let gap_end = word.whole_from;
        let known = self.0.remove(&publisher).filter(|refill| refill.gap_end == gap_end);
        let mut refill =
            known.unwrap_or(Refill { gap_end, last: None, after: None, whole_from: gap_end, bytes: 0 });
        // The batch after the gap may have been retired. Then a later one names the first hash.
        refill.last =
            refill.last.or_else(|| Some(streams.batch_after(publisher, gap_end)?.header().previous));
        refill.after = Some(after);
        refill.conclude(streams, publisher);
        self.0.insert(publisher, refill);
    }

    pub fn hole(&self, publisher: NodeId) -> Option<Hole> {
        let refill = self.0.get(&publisher).filter(|refill| refill.bytes < MOST_BYTES)?;
        Some(Hole { publisher, after: refill.after?, last: refill.last?, is_damage: false })
    }

    pub fn holes(&self) -> impl Iterator<Item = Hole> {
        self.0.keys().filter_map(|&publisher| self.hole(publisher))
    }

    /// Nobody gives the next batch. The fetching goes on from there if the publisher asks again.
    pub fn pause(&mut self, publisher: NodeId) {
        self.0.entry(publisher).and_modify(|refill| refill.after = None);
    }

    /// `batch` is the last of its publisher's `hole`.
    pub fn take<L: Store>(&mut self, now: WallTime, streams: &mut Streams<L>, batch: &Batch) {
        let header = batch.header();
        let Some(refill) = self.0.get_mut(&header.publisher) else { return };
        refill.bytes += batch.bytes().len() as u64;
        // Between two gaps the log has the batches already. A publisher must not slip another version in there.
        match streams.try_batch_after(header.publisher, header.first.min(header.end() - 1)) {
            Ok(Some(next)) if next.header().previous.end >= header.end() => {
                streams.store.fill(batch.clone(), now)
            }
            Ok(Some(same)) if same.receipt().place() == batch.receipt().place() => {}
            Ok(_) => return (refill.last, refill.after) = (None, None),
            Err(_) => return refill.after = None,
        }
        refill.last = Some(header.previous);
        refill.conclude(streams, header.publisher);
    }
}

impl Refill {
    fn conclude<L: Store>(&mut self, streams: &mut Streams<L>, publisher: NodeId) {
        if let Some(last) = self.last.filter(|last| Some(last.end) <= self.after) {
            (self.whole_from, self.after) = (self.whole_from.min(last.end), None);
            // No mark counts a mend, so an acknowledgement would not wait for the disk to have them.
            streams.append(Record::Word(streams.word(publisher)));
        }
    }
}
