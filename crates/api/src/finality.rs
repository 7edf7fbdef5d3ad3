//! Tells a subscriber how far the orders that it has been shown are on the tape. See `journal/brief-cursors.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use evencast_client::{Message, Positions};
use evencast_proto::batch::Place;
use evencast_proto::{Final, Record};
use evencast_replica::STOPPED_AFTER;
use evencast_store::{Reader, Tail};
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
    /// Each publisher's last batch that the subscriber was given while it had more of the log to read.
    given: FxHashMap<NodeId, Place>,
}

impl Finality {
    pub fn new(ends: Arc<FinalEnds>) -> Self {
        Self { ends, told: FxHashMap::default(), given: FxHashMap::default() }
    }

    /// The subscriber is about to be given these, which `tail` has read.
    pub fn handle_records(&mut self, records: &[Record], tail: &Tail) {
        for record in records.iter().filter(|_| !tail.is_caught_up()) {
            if let Record::Batch { batch, .. } = record {
                self.given.insert(batch.header().publisher, batch.place());
            }
        }
    }

    /// Whether the subscriber may be on a branch that the chain leaves later in the log. The log keeps only the last such
    /// branch's numbers, so it takes the hash to rule that out.
    fn may_be_astray(&self, publisher: NodeId, next: u64, (log, tail): (&Reader, &Tail)) -> bool {
        let is_in_chain = |given: &Place| {
            let held = log.batch_after(publisher, given.end - 1).ok().flatten();
            held.is_some_and(|it| it.place() == *given || it.header().previous == *given)
        };
        !tail.is_caught_up()
            && log.refused(publisher).is_some()
            && !self.given.get(&publisher).filter(|it| it.end.0 == next).is_some_and(is_in_chain)
    }

    /// Whether a subscriber that has come through `end` to `next` can no longer be told to abandon what lies before `end`.
    pub fn stands(&self, publisher: NodeId, (end, next): (u64, u64), (log, tail): (&Reader, &Tail)) -> bool {
        let taped = self.ends.of(publisher);
        if end > 0 && self.may_be_astray(publisher, next, (log, tail)) {
            return false;
        }
        if taped < end {
            // The tape forgets a chain that it has closed.
            return log.refused(publisher).is_some_and(|(it, last)| it.end == Sequence::MAX && end <= last.0);
        }
        end == 0 || taped <= next || is_on_the_tapes_chain(publisher, Sequence(end), Sequence(taped), log)
    }

    /// What a subscriber at these positions has yet to be told.
    pub fn news(
        &mut self,
        positions: impl Iterator<Item = (NodeId, u64)>,
        (log, tail): (&Reader, &Tail),
    ) -> Option<Message> {
        let mut cursor = Positions::new();
        for (publisher, next) in positions {
            let (end, told) = (self.ends.of(publisher), self.told.get(&publisher).copied().unwrap_or(0));
            if end.min(next) != told
                && is_on_the_tapes_chain(publisher, Sequence(next), Sequence(end), log)
                && !self.may_be_astray(publisher, next, (log, tail))
            {
                self.told.insert(publisher, end.min(next));
                cursor.insert(publisher, end.min(next));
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
    use evencast_proto::batch::{Batch, Draft, Header};
    use evencast_proto::store::Refused;
    use evencast_proto::{FinalPlace, Production, SecretKey, Store};
    use evencast_store::{Log, Options};
    use evencast_types::{Arrival, OrderId, WallTime};

    use super::*;

    const PUBLISHER: NodeId = NodeId(1);

    fn open(dir: &std::path::Path) -> Log {
        let options =
            Options { dir: dir.into(), venue: "test".into(), node: NodeId(0), retention_bytes: 1 << 30 };
        Log::open(options, |_| ()).unwrap()
    }

    fn batch(after: u64, first: u64, order: &[u8]) -> Batch {
        let (mut draft, previous) = (Draft::default(), Place { end: Sequence(after), ..Place::default() });
        draft.push(OrderId(first.into()), order);
        let header = Header {
            publisher: PUBLISHER,
            previous,
            first: Sequence(first),
            count: 0,
            instant: WallTime::ZERO,
        };
        draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test")
    }

    /// 204.4.
    #[test]
    fn a_replay_does_not_call_a_version_final_that_its_barred_publisher_lost_with() {
        let dir = tempfile::tempdir().unwrap();
        let (mut log, ends, publisher) = (open(dir.path()), Arc::<FinalEnds>::default(), PUBLISHER);
        let (first, lost, stands) = (batch(0, 0, b"buy"), batch(1, 1, b"buy"), batch(1, 1, b"sell"));
        let record = |it: &Batch| Record::Batch {
            batch: it.clone(),
            arrived: WallTime::ZERO,
            arrival: Arrival::OnTime,
        };
        let rewind = |to: Place, end| Record::Rewind {
            publisher,
            to,
            refused: Refused { after: to.end, first: to.end, end },
        };
        let records = [
            record(&first),
            record(&lost),
            rewind(first.place(), Sequence(2)),
            record(&stands),
            record(&batch(2, 2, b"last")),
        ];
        let last = batch(2, 2, b"last").place();
        records.into_iter().chain([rewind(last, Sequence::MAX)]).for_each(|it| log.append(it));
        let links = vec![FinalPlace { publisher, place: last, batch: None }];
        ends.handle_final(&Final { links, ..Final::default() });
        let reader = log.reader();
        let (replay, mut finality) = (reader.replay(|_| Sequence::ZERO), Finality::new(ends));
        let told = [lost, stands].map(|given| {
            finality.handle_records(&[record(&given)], &replay);
            finality.news([(publisher, 2)].into_iter(), (&reader, &replay))
        });
        assert_eq!(told, [None, Some(Message::Final { cursor: [(publisher, 2)].into() })]);
    }

    #[test]
    fn an_order_that_the_tape_has_passed_over_is_not_called_final() {
        let (dir, publisher) = (tempfile::tempdir().unwrap(), PUBLISHER);
        let mut log = open(dir.path());
        let [stands, stray, opening] =
            [(0, 0), (1, 1), (1, 1 << 20)].map(|(after, first)| batch(after, first, b"buy"));
        let (reader, ends) = (log.reader(), Arc::<FinalEnds>::default());
        let told = |last: &Batch| {
            let links = vec![FinalPlace { publisher, place: last.receipt().place(), batch: None }];
            ends.handle_final(&Final { links, ..Final::default() });
            [1, 2].map(|next| {
                Finality::new(ends.clone()).news([(publisher, next)].into_iter(), (&reader, &reader.tail().1))
            })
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
