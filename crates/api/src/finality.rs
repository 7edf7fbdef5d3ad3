//! Tells a subscriber how far the orders that it has been shown are on the tape. See `journal/brief-cursors.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use evencast_client::{Message, Positions};
use evencast_proto::Final;
use evencast_replica::STOPPED_AFTER;
use evencast_store::Reader;
use evencast_sys::host::clock;
use evencast_types::{NodeId, Sequence};
use rustc_hash::FxHashMap;

/// Three seconds' worth. The core is not so far behind the tape in ordinary running.
const MOST_UNTOLD_BLOCKS: u64 = 60;

pub struct FinalEnds {
    /// By publisher, where its chain ends on the tape.
    ends: Box<[AtomicU64]>,
    blocks: AtomicU64,
    /// It rises after any of the ends has changed.
    revision: AtomicU64,
}

impl Default for FinalEnds {
    fn default() -> Self {
        let ends = (0..=u16::MAX).map(|_| AtomicU64::new(0)).collect();
        Self { ends, blocks: AtomicU64::new(0), revision: AtomicU64::new(0) }
    }
}

impl FinalEnds {
    pub fn handle_final(&self, news: &Final) {
        for link in &news.links {
            self.ends[link.publisher.index()].store(link.place.end.0, SeqCst);
        }
        self.blocks.fetch_max(news.blocks, SeqCst);
        self.revision.fetch_add(1, SeqCst);
    }

    pub fn revision(&self) -> u64 {
        self.revision.load(SeqCst)
    }

    pub fn of(&self, publisher: NodeId) -> u64 {
        self.ends[publisher.index()].load(SeqCst)
    }

    /// Whether the tape is running, and these are its latest ends.
    pub fn are_current(&self, tape: &evencast_replica::Reader) -> bool {
        let blocks = self.blocks.load(SeqCst);
        blocks > 0
            && blocks + MOST_UNTOLD_BLOCKS >= tape.shown_end()
            && tape.lag(clock::mono()) < STOPPED_AFTER
    }
}

pub struct Finality {
    ends: Arc<FinalEnds>,
    told: FxHashMap<NodeId, u64>,
}

impl Finality {
    pub fn new(ends: Arc<FinalEnds>) -> Self {
        Self { ends, told: FxHashMap::default() }
    }

    /// Whether a subscriber that has come through `end` to `next` can no longer be told to abandon what lies before `end`.
    pub fn stands(&self, publisher: NodeId, (end, next): (u64, u64), log: &Reader) -> bool {
        let taped = self.ends.of(publisher);
        if taped < end {
            // The tape forgets a chain that it has closed.
            return log.refused(publisher).is_some_and(|(it, last)| it.end == Sequence::MAX && end <= last.0);
        }
        end == 0 || taped <= next || is_on_the_tapes_chain(publisher, Sequence(end), Sequence(taped), log)
    }

    /// What a subscriber at these positions has yet to be told.
    pub fn news(&mut self, positions: impl Iterator<Item = (NodeId, u64)>, log: &Reader) -> Option<Message> {
        let mut cursor = Positions::new();
        for (publisher, next) in positions {
            let (end, told) = (self.ends.of(publisher), self.told.entry(publisher).or_default());
            if end.min(next) != *told && is_on_the_tapes_chain(publisher, Sequence(next), Sequence(end), log)
            {
                *told = end.min(next);
                cursor.insert(publisher, *told);
            }
        }
        (!cursor.is_empty()).then_some(Message::Final { cursor })
    }
}

/// The tape's chain, which ends at `end`, may have passed over the position, or have taken another branch.
fn is_on_the_tapes_chain(publisher: NodeId, next: Sequence, end: Sequence, log: &Reader) -> bool {
    let has_reached_it = || {
        log.last(publisher).is_some_and(|it| it.header().end() >= end) && !log.may_be_stray(publisher, next)
    };
    (end <= next || has_reached_it())
        && log.refused(publisher).is_none_or(|(it, _)| !(it.first..=it.end).contains(&next))
}

#[cfg(test)]
mod tests {
    use evencast_proto::batch::{Batch, Draft, Header, Place};
    use evencast_proto::{FinalPlace, Production, Record, SecretKey, Store};
    use evencast_store::{Log, Options};
    use evencast_types::{Arrival, OrderId, WallTime};

    use super::*;

    #[test]
    fn an_order_that_the_tape_has_passed_over_is_not_called_final() {
        let (dir, publisher) = (tempfile::tempdir().unwrap(), NodeId(1));
        let options = Options {
            dir: dir.path().into(),
            venue: "test".into(),
            node: NodeId(0),
            retention_bytes: 1 << 30,
        };
        let mut log = Log::open(options, |_| ()).unwrap();
        let [stands, stray, opening] = [(0, 0), (1, 1), (1, 1 << 20)].map(|(after, first)| {
            let (mut draft, previous) =
                (Draft::default(), Place { end: Sequence(after), ..Place::default() });
            draft.push(OrderId(first.into()), b"buy");
            let header =
                Header { publisher, previous, first: Sequence(first), count: 0, instant: WallTime::ZERO };
            draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test")
        });
        let (reader, ends) = (log.reader(), Arc::<FinalEnds>::default());
        let told = |last: &Batch| {
            let links = vec![FinalPlace { publisher, place: last.receipt().place(), batch: None }];
            ends.handle_final(&Final { links, ..Final::default() });
            [1, 2].map(|next| Finality::new(ends.clone()).news([(publisher, next)].into_iter(), &reader))
        };
        let mut append =
            |batch| log.append(Record::Batch { batch, arrived: WallTime::ZERO, arrival: Arrival::OnTime });
        let first = Some(Message::Final { cursor: [(publisher, 1)].into() });
        append(stands.clone());
        append(stray);
        assert_eq!((told(&stands), told(&opening)), ([first.clone(), first.clone()], [None, None]));
        append(opening.clone());
        assert_eq!(told(&opening), [first, None]);
    }
}
