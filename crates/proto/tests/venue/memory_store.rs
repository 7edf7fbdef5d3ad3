use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use evencast_proto::batch::{Batch, Place, Receipt};
use evencast_proto::fork::Fork;
use evencast_proto::jumps::{Jump, Jumps};
use evencast_proto::store::{Hole, Reach, Unreadable, Visit};
use evencast_proto::{Record, Store, Word};
use evencast_types::{NodeId, Sequence, WallTime};

#[derive(Default)]
pub struct MemoryStore {
    pub records: Vec<Record>,
    /// The same, without words.
    pub shown: Vec<Record>,
    pub full: bool,
    /// Only the last batch of each chain can be read.
    pub fails_reads: bool,
    /// The batches that cannot be read until they are mended, by publisher and end.
    pub damaged: BTreeSet<(NodeId, Sequence)>,
    /// Nothing is read for a peer yet.
    pub is_slow: bool,
    /// What a subscriber would miss.
    pub asked: Option<Hole>,
    /// A subscriber has resumed here, before every hole.
    pub is_resumed: bool,
    /// Every search goes to the disk.
    pub is_cold: bool,
    /// One batch at a time is read for a peer.
    pub is_sluggish: bool,
    /// The parts of holes that were given up while the rest was not.
    pub given_up: Vec<std::ops::Range<Sequence>>,
    pub aged: Sequence,
    pub aged_at_peers: Sequence,
    pub confirmed: Sequence,
    /// The end of each batch that has been read.
    pub reads: RefCell<Vec<Sequence>>,
    jumps: Jumps,
    signed: Vec<Batch>,
    chains: BTreeMap<NodeId, Vec<Batch>>,
}

impl MemoryStore {
    pub fn holding(records: &[Record]) -> Self {
        let mut store = Self::default();
        records.iter().for_each(|record| store.append(record.clone()));
        store
    }

    pub fn retain_last(&mut self, count: usize) {
        for chain in self.chains.values_mut() {
            chain.drain(..chain.len().saturating_sub(count));
        }
    }

    /// As a log does whose last batch of that chain has been withdrawn.
    pub fn retire_whole(&mut self, publisher: NodeId) {
        self.chains.remove(&publisher);
    }

    /// As after damage that no peer could mend.
    pub fn lose(&mut self, publisher: NodeId, order: Sequence) {
        self.chains.entry(publisher).or_default().retain(|it| it.header().first != order);
    }

    fn show<'a>(&self, batches: impl Iterator<Item = &'a Batch>, visit: Visit<'_>) -> Result<(), Unreadable> {
        let mut last: Option<&Batch> = None;
        for batch in batches {
            let follows = |a: &Batch, b: &Batch| a.header().previous.end == b.header().end();
            if last.replace(batch).is_some_and(|last| !follows(batch, last) && !follows(last, batch)) {
                break;
            }
            let (publisher, end) = (batch.header().publisher, batch.header().end());
            let fails = self.fails_reads && self.last(publisher).as_ref() != Some(batch);
            if fails || self.damaged.contains(&(publisher, end)) {
                return Err(Unreadable);
            }
            self.reads.borrow_mut().push(end);
            if visit(batch.clone()).is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl Store for MemoryStore {
    fn append(&mut self, record: Record) {
        self.jumps.apply(&record);
        if let Record::Fork { fork, rewind_to: Some(end) } = &record {
            self.chains.entry(fork.publisher()).or_default().retain(|it| it.header().end() <= *end);
        }
        if let Record::Rewind { publisher, to, .. } = &record {
            self.chains.entry(*publisher).or_default().retain(|it| it.header().end() <= to.end);
            self.signed.retain(|it| it.header().publisher != *publisher || it.header().end() <= to.end);
        }
        if let Record::Word(word) = &record
            && let Some((doubt, chain)) = word.doubt().zip(self.chains.get_mut(&word.publisher))
        {
            chain.retain(|it| !doubt.strands(it.header().end()));
        }
        if let Record::Signed(batch) = &record {
            self.signed.push(batch.clone());
        }
        if let Record::Batch { batch, .. } = &record {
            let chain = self.chains.entry(batch.header().publisher).or_default();
            chain.truncate(chain.partition_point(|it| it.header().end() <= batch.header().previous.end));
            let is_stray =
                |it: &mut Batch| self.jumps.over(it.header().publisher, it.header().end()).is_some();
            while chain.pop_if(is_stray).is_some() {}
            chain.push(batch.clone());
        }
        self.shown.extend(Some(record.clone()).filter(|it| !matches!(it, Record::Word(_))));
        self.records.push(record);
    }

    fn has_room(&self) -> bool {
        !self.full
    }

    fn read(&self, publisher: NodeId, after: Sequence, visit: Visit<'_>) -> Result<(), Unreadable> {
        let chain = self.chains.get(&publisher).map_or(&[][..], Vec::as_slice);
        self.show(chain[chain.partition_point(|it| it.header().end() <= after)..].iter(), visit)
    }

    fn read_promptly(
        &self,
        publisher: NodeId,
        after: Sequence,
        visit: Visit<'_>,
    ) -> Result<Reach, Unreadable> {
        if self.is_slow {
            Ok(Reach::MoreSoon)
        } else if self.is_sluggish {
            let mut reach = Reach::All;
            self.read(publisher, after, &mut |batch| {
                reach = if visit(batch).is_continue() { Reach::MoreSoon } else { Reach::All };
                std::ops::ControlFlow::Break(())
            })?;
            Ok(reach)
        } else {
            self.read(publisher, after, visit).map(|()| Reach::All)
        }
    }

    fn read_back(&self, publisher: NodeId, end: Sequence, visit: Visit<'_>) -> Result<(), Unreadable> {
        let chain = self.chains.get(&publisher).map_or(&[][..], Vec::as_slice);
        self.show(chain[..chain.partition_point(|it| it.header().end() <= end)].iter().rev(), visit)
    }

    fn read_back_promptly(
        &self,
        publisher: NodeId,
        end: Sequence,
        visit: Visit<'_>,
    ) -> Result<Reach, Unreadable> {
        if self.is_slow {
            Ok(Reach::MoreSoon)
        } else {
            self.read_back(publisher, end, visit).map(|()| Reach::All)
        }
    }

    fn is_in_memory(&self, _: NodeId, _: Sequence) -> bool {
        !self.is_cold
    }

    fn aged(&self, _: NodeId) -> Sequence {
        self.aged
    }

    fn note_aged_at_peers(&mut self, end: Sequence) {
        self.aged_at_peers = end;
    }

    fn confirm(&mut self, end: Sequence) {
        self.confirmed = end;
    }

    fn unconfirmed_bytes(&self) -> u64 {
        let signed = self.signed.iter().rev().map(|it| (it.header().end(), it.bytes().len() as u64));
        signed.take_while(|&(end, _)| end > self.confirmed).map(|(_, bytes)| bytes).sum()
    }

    fn unconfirmed_from(&self, me: NodeId) -> Sequence {
        let mut from = Sequence::MAX;
        let _ = self.read_back(me, Sequence::MAX, &mut |batch| {
            if batch.header().end() <= self.confirmed {
                return std::ops::ControlFlow::Break(());
            }
            from = batch.header().previous.end;
            std::ops::ControlFlow::Continue(())
        });
        from
    }

    fn is_whole(&self) -> bool {
        self.damaged.is_empty()
    }

    fn is_awaited(&self, _: NodeId, _: Sequence) -> bool {
        self.is_resumed
    }

    fn holes(&self) -> Vec<Hole> {
        let hole = |(&publisher, chain): (&NodeId, &Vec<Batch>)| {
            let mut damaged =
                chain.iter().filter(|it| self.damaged.contains(&(publisher, it.header().end())));
            let last = damaged.next_back()?;
            let after = damaged.next().unwrap_or(last).header().previous.end;
            Some(Hole { publisher, after, last: last.receipt().place(), is_damage: true })
        };
        self.chains.iter().filter_map(hole).chain(self.asked).collect()
    }

    fn may_have_holes(&self) -> bool {
        !self.is_whole() || self.asked.is_some()
    }

    fn fill(&mut self, batch: Batch, _: WallTime) {
        let (header, chain) = (*batch.header(), self.chains.entry(batch.header().publisher).or_default());
        if self.damaged.remove(&(header.publisher, header.end())) {
            return assert!(chain.contains(&batch));
        }
        chain.insert(chain.partition_point(|it| it.header().end() < header.end()), batch);
        self.asked =
            self.asked.map(|it| Hole { last: header.previous, ..it }).filter(|it| it.after < it.last.end);
    }

    fn give_up(&mut self, Hole { publisher, last, .. }: Hole, rest: Option<Place>) {
        if let Some(asked) = self.asked.take() {
            return self.asked = rest.map(|last| Hole { last, ..asked });
        }
        if let Some(rest) = rest {
            self.given_up.push(rest.end..last.end);
            return self.damaged.retain(|&(other, end)| other != publisher || end <= rest.end);
        }
        self.damaged.retain(|&(other, _)| other != publisher);
        self.chains.entry(publisher).or_default().retain(|it| it.header().end() > last.end);
    }

    fn words(&self) -> Vec<Word> {
        let word = |record: &Record| match record {
            Record::Word(word) => Some((word.publisher, *word)),
            _ => None,
        };
        self.records.iter().filter_map(word).collect::<BTreeMap<_, _>>().into_values().collect()
    }

    fn jumps(&self, publisher: NodeId) -> Vec<Jump> {
        self.jumps.of(publisher)
    }

    fn opening_over(&self, publisher: NodeId, position: Sequence) -> Option<Receipt> {
        self.jumps.opening_over(publisher, position)
    }

    fn last(&self, publisher: NodeId) -> Option<Batch> {
        self.chains.get(&publisher)?.last().cloned()
    }

    fn unsent(&self) -> Vec<Batch> {
        let reached = |batch: &Batch| {
            self.last(batch.header().publisher).map_or(Sequence::ZERO, |last| last.header().end())
        };
        self.signed.iter().filter(|batch| batch.header().end() > reached(batch)).cloned().collect()
    }

    fn forks(&self) -> Vec<Fork> {
        let fork = |record: &Record| match record {
            Record::Fork { fork, .. } => Some((fork.publisher(), (**fork).clone())),
            _ => None,
        };
        self.records.iter().filter_map(fork).collect::<BTreeMap<_, _>>().into_values().collect()
    }
}
