//! A node's log in the simulator. It can crash, be wiped, be rolled back, fill up and be damaged.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use evencast_proto::batch::{Batch, Header, Place, Receipt};
use evencast_proto::fork::Fork;
use evencast_proto::jumps::{Jump, Jumps};
use evencast_proto::store::{Hole, Mark, Record, Store, Unreadable, Visit, Word};
use evencast_types::{NodeId, Sequence, WallTime};
use rustc_hash::FxHashMap;

use crate::archive::{BatchId, Desk};
use crate::damage::{Damage, ReadFault, name};

/// The kernel writes back by itself once this many records are waiting.
const MOST_UNSYNCED: usize = 4096;
/// A log commits by itself after this long.
const LAZY_SYNC_NS: u64 = 2_000_000_000;
const MOST_DAMAGED: usize = 8;
/// In records: the longest stretch that a copy lacks, and how far before the log's end that may lie.
const MOST_UNCOPIED: usize = 2048;

/// The end and the size of each own batch that is not confirmed.
type Unconfirmed = VecDeque<(Sequence, u64)>;

/// How to take one record back. A disk holds thousands, and nearly all are of batches.
enum Undo {
    Signed,
    Batch {
        publisher: NodeId,
        tip: Option<BatchId>,
    },
    /// For a rewind, or a batch that started its chain afresh.
    Chain(Box<FormerChain>),
    Fork,
    /// With the word that it replaced.
    Word(Box<Word>),
}

struct FormerChain {
    publisher: NodeId,
    tip: Option<BatchId>,
    start: Sequence,
    /// Before a rewind of the node's own chain: what was signed, and what was unconfirmed.
    own: Option<(Vec<BatchId>, Unconfirmed)>,
}

/// A batch that the core has just handed over.
pub(crate) struct Handed {
    pub batch: BatchId,
    pub publisher: NodeId,
}

pub struct Disk {
    me: NodeId,
    desk: Desk,
    retention_ns: u64,
    /// The last batch of each publisher's chain.
    tips: Vec<Option<BatchId>>,
    /// Where a chain starts, if not at the beginning.
    starts: FxHashMap<NodeId, Sequence>,
    signed: Vec<BatchId>,
    unconfirmed: Unconfirmed,
    unconfirmed_bytes: u64,
    /// When own orders were confirmed, and up to where. Their retention counts from then.
    confirmations: VecDeque<(u64, Sequence)>,
    forks: Vec<Fork>,
    words: FxHashMap<NodeId, Word>,
    /// With the time of each record. It reaches back to the last sync, or to the start with `records`.
    undo: VecDeque<(u64, Undo)>,
    records: Option<Vec<Record>>,
    appended: Mark,
    durable: Mark,
    damage: Damage,
    pub(crate) full: bool,
    pub(crate) handed: Vec<Handed>,
    /// What has been handed over since the node's clerk last looked, if it has.
    pub(crate) for_clerk: Option<Vec<(Batch, WallTime)>>,
    /// Orders that were handed over again with no crash or fork to explain it.
    pub(crate) duplicates: u64,
}

impl Disk {
    /// Only a disk that `keeps_records` can list them, or be rolled back past its last sync.
    pub(crate) fn new(me: NodeId, desk: Desk, retention_ns: u64, keeps_records: bool) -> Self {
        Self {
            me,
            desk,
            retention_ns,
            tips: Vec::new(),
            starts: FxHashMap::default(),
            signed: Vec::new(),
            unconfirmed: VecDeque::new(),
            unconfirmed_bytes: 0,
            confirmations: VecDeque::new(),
            forks: Vec::new(),
            words: FxHashMap::default(),
            undo: VecDeque::new(),
            records: keeps_records.then(Vec::new),
            appended: Mark(0),
            durable: Mark(0),
            damage: Damage::default(),
            full: false,
            handed: Vec::new(),
            for_clerk: None,
            duplicates: 0,
        }
    }

    /// Every record that is in the log, oldest first, whatever the retention.
    pub fn records(&self) -> &[Record] {
        self.records.as_deref().unwrap_or_default()
    }

    /// Whether the core has given this batch up after damage.
    pub fn has_lost(&self, batch: &Batch) -> bool {
        self.damage.is_lost(batch)
    }

    /// How many damaged batches peers have given back.
    pub fn mended(&self) -> u64 {
        self.damage.mended
    }

    pub(crate) fn suffer(&mut self, fault: ReadFault) {
        let chains = (0..self.tips.len()).map(|id| self.retained(NodeId(id as u16), Sequence::ZERO));
        let victims: Vec<_> = match fault {
            ReadFault::Failing(is_failing) => return self.damage.is_failing = is_failing,
            ReadFault::Damage { luck } => {
                let (place, count) = (luck as usize, 1 + (luck >> 32) as usize % MOST_DAMAGED);
                let run = |chain: Vec<_>| (place % chain.len().max(1), chain);
                let ids =
                    chains.map(run).flat_map(|(first, chain)| chain.into_iter().skip(first).take(count));
                ids.map(|id| self.batch(id)).collect()
            }
            ReadFault::RunningCopy { luck } => {
                let [later, count] = [luck, luck >> 32].map(|it| it as usize % MOST_UNCOPIED);
                let stretch =
                    self.records().iter().rev().skip(later % self.records().len().max(1)).take(1 + count);
                let missing: BTreeSet<_> = stretch
                    .filter_map(|record| match record {
                        Record::Batch { batch, .. } => Some(name(batch)),
                        _ => None,
                    })
                    .collect();
                chains.flatten().map(|id| self.batch(id)).filter(|it| missing.contains(&name(it))).collect()
            }
        };
        for batch in victims {
            if !self.is_in_memory(&batch) {
                self.damage.add(batch);
            }
        }
    }

    /// A log keeps there the last batch of each chain, and its own unconfirmed ones.
    fn is_in_memory(&self, batch: &Batch) -> bool {
        let (publisher, end) = (batch.header().publisher, batch.header().end());
        end == self.end(publisher)
            || publisher == self.me && self.unconfirmed.front().is_some_and(|it| it.0 <= end)
    }

    fn unsynced(&self) -> usize {
        (self.appended.0 - self.durable.0) as usize
    }

    pub(crate) fn sync(&mut self, mark: Mark) {
        self.durable = self.durable.max(mark.min(self.appended));
        if self.records.is_none() {
            self.undo.drain(..self.undo.len() - self.unsynced());
        }
    }

    /// A power cut: `luck` picks how many of the unsynced records are lost.
    pub(crate) fn crash(&mut self, luck: u64) {
        let now_ns = self.desk.archive.now_ns();
        let is_pending = |(at_ns, _): &&(u64, Undo)| self.full || now_ns < at_ns + LAZY_SYNC_NS;
        let unsynced = self.undo.iter().rev().take(self.unsynced()).take_while(is_pending).count();
        self.for_clerk = None;
        let lost = if luck.is_multiple_of(2) { unsynced } else { (luck / 2) as usize % (unsynced + 1) };
        (0..lost).for_each(|_| self.take_back());
        self.sync(self.appended);
        (self.appended, self.durable) = (Mark(0), Mark(0));
        if self.records.is_none() {
            self.undo.clear();
        }
    }

    /// Puts a crashed disk back to how it was at `to_ns`.
    pub(crate) fn roll_back(&mut self, to_ns: u64) {
        while self.undo.back().is_some_and(|&(at_ns, _)| at_ns > to_ns) {
            self.take_back();
        }
    }

    pub(crate) fn wipe(&mut self) {
        let empty = Self::new(self.me, self.desk.clone(), self.retention_ns, self.records.is_some());
        *self = Self { full: self.full, duplicates: self.duplicates, ..empty };
    }

    fn take_back(&mut self) {
        let Some((_, undo)) = self.undo.pop_back() else { return };
        self.records.as_mut().map(Vec::pop);
        self.appended.0 = self.appended.0.saturating_sub(1);
        match undo {
            Undo::Signed => {
                self.signed.pop();
                self.unconfirmed_bytes -= self.unconfirmed.pop_back().map_or(0, |(_, bytes)| bytes);
            }
            Undo::Fork => drop(self.forks.pop()),
            Undo::Word(word) if *word == Word { publisher: word.publisher, ..Word::default() } => {
                self.words.remove(&word.publisher);
            }
            Undo::Word(word) => self.words.extend([(word.publisher, *word)]),
            Undo::Batch { publisher, tip } => {
                self.tips[publisher.index()] = tip;
                self.damage.forget_after(publisher, self.end(publisher) - 1);
            }
            Undo::Chain(former) => {
                let FormerChain { publisher, tip, start, own } = *former;
                self.tips[publisher.index()] = tip;
                self.starts.insert(publisher, start);
                if let Some(own) = own {
                    (self.signed, self.unconfirmed) = own;
                    self.unconfirmed_bytes = self.unconfirmed.iter().map(|it| it.1).sum();
                }
            }
        }
    }

    pub(crate) fn tip(&self, publisher: NodeId) -> Option<BatchId> {
        *self.tips.get(publisher.index())?
    }

    fn start(&self, publisher: NodeId) -> Sequence {
        self.starts.get(&publisher).copied().unwrap_or(Sequence::ZERO)
    }

    fn end(&self, publisher: NodeId) -> Sequence {
        self.tip(publisher)
            .map_or(Sequence::ZERO, |tip| self.desk.archive.shelves().get(tip).batch.header().end())
    }

    /// This node's own batch that ends at `end`, if it signed one lately.
    pub(crate) fn signed_batch(&self, end: Sequence) -> Option<(BatchId, Batch)> {
        let shelves = self.desk.archive.shelves();
        let lately = self.signed.iter().rev().map(|&id| shelves.get(id));
        let found = lately.take_while(|filed| filed.batch.header().end() >= end).last()?;
        (found.batch.header().end() == end).then(|| (found.id, found.batch.clone()))
    }

    /// The batches that end after `after`, the latest first.
    fn retained(&self, publisher: NodeId, after: Sequence) -> Vec<BatchId> {
        let Some(tip) = self.tip(publisher) else { return Vec::new() };
        let archive = &self.desk.archive;
        let (after, oldest_ns) =
            (after.max(self.start(publisher)), archive.now_ns().saturating_sub(self.retention_ns));
        let released = self.confirmations.partition_point(|&(at_ns, _)| at_ns < oldest_ns).checked_sub(1);
        let released = released.map_or(Sequence::ZERO, |last| self.confirmations[last].1);
        let kept_after = if publisher == self.me { released } else { Sequence::MAX };
        let shelves = archive.shelves();
        std::iter::successors(Some(shelves.get(tip)), |filed| shelves.parent(filed))
            .take_while(|filed| {
                let end = filed.batch.header().end();
                end > after && (filed.id == tip || filed.born_ns >= oldest_ns || end > kept_after)
            })
            .map(|filed| filed.id)
            .collect()
    }

    /// A copy, so that the lock is not held while a visitor runs, which may come back to this store.
    fn batch(&self, id: BatchId) -> Batch {
        self.desk.archive.shelves().get(id).batch.clone()
    }

    fn extend_chain(&mut self, batch: &Batch) -> Undo {
        let header = batch.header();
        let publisher = header.publisher;
        let (id, parent) = self.desk.file(batch);
        let tip = self.tip(publisher);
        let mut undo = Undo::Batch { publisher, tip };
        let follows = parent == tip && (tip.is_some() || header.previous.end == Sequence::ZERO);
        if !follows {
            self.damage.forget_after(publisher, header.previous.end);
            let (start, end) = (self.start(publisher), self.end(publisher));
            if header.end() <= end && !self.forks.iter().any(|fork| fork.publisher() == publisher) {
                self.duplicates += u64::from(header.count);
            }
            if !(start..=end).contains(&header.previous.end) {
                self.starts.insert(publisher, header.previous.end);
                undo = Undo::Chain(Box::new(FormerChain { publisher, tip, start, own: None }));
            }
        }
        if self.tips.len() <= publisher.index() {
            self.tips.resize(publisher.index() + 1, None);
        }
        self.tips[publisher.index()] = Some(id);
        if header.count > 0 && publisher != self.me {
            self.handed.push(Handed { batch: id, publisher });
        }
        undo
    }

    fn rewind(&mut self, publisher: NodeId, to: Place) -> Undo {
        let (tip, start) = (self.tip(publisher), self.start(publisher));
        self.tips.resize(self.tips.len().max(publisher.index() + 1), None);
        // A chain can close beyond a gap.
        if to.end <= self.end(publisher) {
            self.tips[publisher.index()] = self.desk.archive.shelves().find(&to.hash);
        }
        self.starts.entry(publisher).and_modify(|start| *start = to.end.min(*start));
        self.damage.forget_after(publisher, to.end - 1);
        let mut own = None;
        if publisher == self.me {
            own = Some((self.signed.clone(), self.unconfirmed.clone()));
            let shelves = self.desk.archive.shelves();
            self.signed.retain(|&id| shelves.get(id).batch.header().end() <= to.end);
            self.unconfirmed.retain(|it| it.0 <= to.end);
            self.unconfirmed_bytes = self.unconfirmed.iter().map(|it| it.1).sum();
        }
        Undo::Chain(Box::new(FormerChain { publisher, tip, start, own }))
    }

    /// A disk that keeps no records knows of none.
    fn all_jumps(&self) -> Jumps {
        let mut jumps = Jumps::default();
        self.records().iter().for_each(|record| jumps.apply(record));
        jumps
    }
}

impl Store for Disk {
    fn append(&mut self, record: Record) {
        let undo = match &record {
            Record::Signed(batch) => {
                self.signed.push(self.desk.file(batch).0);
                self.unconfirmed.push_back((batch.header().end(), batch.bytes().len() as u64));
                self.unconfirmed_bytes += batch.bytes().len() as u64;
                Undo::Signed
            }
            Record::Batch { batch, arrived, .. } => {
                self.for_clerk.iter_mut().for_each(|it| it.push((batch.clone(), *arrived)));
                self.extend_chain(batch)
            }
            Record::Fork { fork, .. } => {
                self.forks.push(Fork::clone(fork));
                Undo::Fork
            }
            &Record::Rewind { publisher, to, .. } => self.rewind(publisher, to),
            Record::Word(word) => {
                let none = Word { publisher: word.publisher, ..Word::default() };
                Undo::Word(self.words.insert(word.publisher, *word).unwrap_or(none).into())
            }
        };
        self.undo.push_back((self.desk.archive.now_ns(), undo));
        self.appended.0 += 1;
        if let Some(records) = &mut self.records {
            records.push(record);
        }
        if self.unsynced() >= MOST_UNSYNCED && !self.full {
            self.sync(Mark(self.appended.0 - MOST_UNSYNCED as u64 / 2));
        }
    }

    fn has_room(&self) -> bool {
        !self.full
    }

    fn read(&self, publisher: NodeId, after: Sequence, visit: Visit<'_>) -> Result<(), Unreadable> {
        let batches = self.retained(publisher, after).into_iter().rev().map(|id| self.batch(id));
        self.damage.show(batches, |batch| self.is_in_memory(batch), visit)
    }

    fn read_back(&self, publisher: NodeId, end: Sequence, visit: Visit<'_>) -> Result<(), Unreadable> {
        let batches = self.retained(publisher, Sequence::ZERO).into_iter().map(|id| self.batch(id));
        self.damage.show(
            batches.filter(|batch| batch.header().end() <= end),
            |it| self.is_in_memory(it),
            visit,
        )
    }

    fn aged(&self, _: NodeId) -> Sequence {
        Sequence::ZERO
    }

    fn confirm(&mut self, end: Sequence) {
        while let Some((_, bytes)) = self.unconfirmed.pop_front_if(|(own, _)| *own <= end) {
            self.unconfirmed_bytes -= bytes;
        }
        let now_ns = self.desk.archive.now_ns();
        self.confirmations.push_back((now_ns, end));
        while self.confirmations.get(1).is_some_and(|&(at_ns, _)| now_ns - at_ns > self.retention_ns) {
            self.confirmations.pop_front();
        }
    }

    fn unconfirmed_bytes(&self) -> u64 {
        self.unconfirmed_bytes
    }

    /// It keeps only those that it has signed, and none that it has fetched.
    fn unconfirmed_from(&self, me: NodeId) -> Sequence {
        let first = self.unconfirmed.front().map_or(Sequence::MAX, |&(end, _)| end);
        let oldest = self.retained(me, first - 1).pop();
        oldest.map_or(Sequence::MAX, |id| self.batch(id).header().previous.end)
    }

    fn is_whole(&self) -> bool {
        self.damage.is_whole()
    }

    fn holes(&self) -> Vec<Hole> {
        self.damage.holes()
    }

    fn fill(&mut self, batch: Batch, _: WallTime) {
        let Header { publisher, previous, .. } = *batch.header();
        self.starts.entry(publisher).and_modify(|start| *start = previous.end.min(*start));
        self.damage.mend(&batch);
    }

    fn give_up(&mut self, hole: Hole, rest: Option<Place>) {
        self.damage.give_up(hole, rest);
    }

    fn jumps(&self, publisher: NodeId) -> Vec<Jump> {
        self.all_jumps().of(publisher)
    }

    fn opening_over(&self, publisher: NodeId, position: Sequence) -> Option<Receipt> {
        self.all_jumps().opening_over(publisher, position)
    }

    fn last(&self, publisher: NodeId) -> Option<Batch> {
        self.tip(publisher).map(|tip| self.desk.archive.shelves().get(tip).batch.clone())
    }

    fn unsent(&self) -> Vec<Batch> {
        let reached = self.end(self.me);
        let shelves = self.desk.archive.shelves();
        let signed = self.signed.iter().map(|&id| &shelves.get(id).batch);
        signed.filter(|batch| batch.header().end() > reached).cloned().collect()
    }

    fn forks(&self) -> Vec<Fork> {
        let last: BTreeMap<_, _> = self.forks.iter().map(|fork| (fork.publisher(), fork)).collect();
        last.into_values().cloned().collect()
    }

    fn words(&self) -> Vec<Word> {
        self.words.values().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;
    use std::sync::Arc;

    use evencast_proto::batch::Draft;
    use evencast_proto::crypto::SecretKey;
    use evencast_types::{Arrival, OrderId};

    use super::*;
    use crate::StandIn;

    const PUBLISHER: NodeId = NodeId(1);

    /// Batches of one order each, which end at 1, 2, 3 and so on.
    fn chain(length: u64) -> Vec<Batch> {
        let mut previous = Place::default();
        let next = |first: u64| {
            let mut draft = Draft::default();
            draft.push(OrderId(first.into()), b"order");
            let header = Header {
                publisher: PUBLISHER,
                previous,
                first: Sequence(first),
                count: 0,
                instant: WallTime::ZERO,
            };
            let batch = draft.sign::<StandIn>(header, &SecretKey::from_bytes([1; 32]), "venue");
            previous = batch.receipt().place();
            batch
        };
        (0..length).map(next).collect()
    }

    fn disk(me: NodeId, keeps_records: bool) -> Disk {
        Disk::new(me, Desk::new(Arc::default()), 100, keeps_records)
    }

    fn hand_over(disk: &mut Disk, batch: &Batch, at_ns: u64) {
        disk.desk.archive.set_time(at_ns);
        disk.append(Record::Batch {
            batch: batch.clone(),
            arrived: WallTime::ZERO,
            arrival: Arrival::OnTime,
        });
    }

    fn ends(disk: &Disk, after: u64) -> Vec<u64> {
        let mut ends = Vec::new();
        disk.read(PUBLISHER, Sequence(after), &mut |batch| {
            ends.push(batch.header().end().0);
            ControlFlow::Continue(())
        })
        .unwrap();
        ends
    }

    #[test]
    fn a_crash_loses_only_what_was_not_synced() {
        let mut lengths = Vec::new();
        for luck in 0..8 {
            let mut disk = disk(NodeId(0), false);
            chain(5).iter().for_each(|batch| hand_over(&mut disk, batch, 0));
            disk.sync(Mark(2));
            disk.crash(luck);
            lengths.push(ends(&disk, 0).len());
        }
        assert_eq!(lengths, [2, 5, 2, 4, 2, 3, 2, 2]);
    }

    #[test]
    fn a_roll_back_loses_synced_records_too() {
        let mut disk = disk(NodeId(0), true);
        chain(4).iter().zip(0..).for_each(|(batch, at_ns)| hand_over(&mut disk, batch, at_ns));
        disk.sync(Mark(4));
        disk.crash(0);
        disk.roll_back(1);
        assert_eq!((ends(&disk, 0), disk.records().len()), (vec![1, 2], 2));
        disk.wipe();
        assert_eq!(disk.last(PUBLISHER), None);
    }

    #[test]
    fn a_node_reads_only_what_it_took_and_still_retains() {
        let (batches, mut disk) = (chain(5), disk(NodeId(0), false));
        for batch in &batches[..3] {
            disk.desk.file(batch);
        }
        for (index, at_ns) in [(0, 0), (2, 0), (3, 50), (4, 60)] {
            hand_over(&mut disk, &batches[index], at_ns);
        }
        assert_eq!((ends(&disk, 0), ends(&disk, 4)), (vec![3, 4, 5], vec![5]));
        disk.desk.archive.set_time(120);
        assert_eq!(ends(&disk, 0), [4, 5]);
        disk.desk.archive.set_time(1000);
        assert_eq!((ends(&disk, 0), disk.duplicates), (vec![5], 0));
        hand_over(&mut disk, &batches[4], 1000);
        assert_eq!(disk.duplicates, 1);
    }

    #[test]
    fn a_signed_batch_is_unsent_and_unseen_until_it_is_handed_over() {
        let (batches, mut disk) = (chain(2), disk(PUBLISHER, false));
        batches.iter().for_each(|batch| disk.append(Record::Signed(batch.clone())));
        hand_over(&mut disk, &batches[0], 0);
        assert_eq!((disk.unsent(), ends(&disk, 0)), (batches[1..].to_vec(), vec![1]));
    }
}
