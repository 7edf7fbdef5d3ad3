use std::collections::BTreeMap;
use std::ops::ControlFlow;

use evencast_proto::batch::Batch;
use evencast_proto::fork::Fork;
use evencast_proto::{Record, Store, Word};
use evencast_types::{NodeId, Sequence};

#[derive(Default)]
pub struct MemoryStore {
    pub records: Vec<Record>,
    /// The same, without words.
    pub shown: Vec<Record>,
    pub full: bool,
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
}

impl Store for MemoryStore {
    fn append(&mut self, record: Record) {
        if let Record::Batch { batch, .. } = &record {
            let chain = self.chains.entry(batch.header().publisher).or_default();
            chain.truncate(chain.partition_point(|it| it.header().end() <= batch.header().previous.end));
            if chain.last().is_some_and(|last| last.header().end() != batch.header().previous.end) {
                chain.clear();
            }
            chain.push(batch.clone());
        }
        self.shown.extend(Some(record.clone()).filter(|it| !matches!(it, Record::Word(_))));
        self.records.push(record);
    }

    fn has_room(&self) -> bool {
        !self.full
    }

    fn read(&self, publisher: NodeId, after: Sequence, visit: &mut dyn FnMut(Batch) -> ControlFlow<()>) {
        let chain = self.chains.get(&publisher).map_or(&[][..], Vec::as_slice);
        let _ = chain[chain.partition_point(|it| it.header().end() <= after)..]
            .iter()
            .cloned()
            .try_for_each(visit);
    }

    fn read_back(&self, publisher: NodeId, end: Sequence, visit: &mut dyn FnMut(Batch) -> ControlFlow<()>) {
        let chain = self.chains.get(&publisher).map_or(&[][..], Vec::as_slice);
        let _ = chain[..chain.partition_point(|it| it.header().end() <= end)]
            .iter()
            .rev()
            .cloned()
            .try_for_each(visit);
    }

    fn words(&self) -> Vec<Word> {
        let word = |record: &Record| match record {
            Record::Word(word) => Some((word.publisher, *word)),
            _ => None,
        };
        self.records.iter().filter_map(word).collect::<BTreeMap<_, _>>().into_values().collect()
    }

    fn last(&self, publisher: NodeId) -> Option<Batch> {
        self.chains.get(&publisher)?.last().cloned()
    }

    fn unsent(&self) -> Vec<Batch> {
        let reached = |batch: &Batch| {
            self.last(batch.header().publisher).map_or(Sequence::ZERO, |last| last.header().end())
        };
        let unsent = |record: &Record| match record {
            Record::Signed(batch) if batch.header().end() > reached(batch) => Some(batch.clone()),
            _ => None,
        };
        self.records.iter().filter_map(unsent).collect()
    }

    fn forks(&self) -> Vec<Fork> {
        let fork = |record: &Record| match record {
            Record::Fork { fork, .. } => Some((fork.publisher(), (**fork).clone())),
            _ => None,
        };
        self.records.iter().filter_map(fork).collect::<BTreeMap<_, _>>().into_values().collect()
    }
}
