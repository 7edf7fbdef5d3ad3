//! What a run has put on the tape, and the checks that hold in every run.

use std::collections::{BTreeMap, BTreeSet};

use evencast_tape::{Block, Hash, Vote};
use evencast_types::{NodeId, WallTime};
use rustc_hash::FxHashMap;

use crate::flow::Publisher;

/// One batch on the tape.
#[derive(Clone, Copy, Debug)]
pub struct Taped {
    pub publisher: NodeId,
    pub orders: u16,
    pub block: u64,
    /// Its place among all the batches.
    pub rank: usize,
    pub time: WallTime,
    pub is_late: bool,
    pub lands: u64,
}

/// An epoch, a committee and a view.
type Occasion = (u64, u32, u64);

#[derive(Default)]
pub struct Record {
    pub blocks: Vec<Block>,
    /// For each block, when it was final at each honest host, in ms of the run.
    pub finals: Vec<Vec<(NodeId, u64)>>,
    pub batches: FxHashMap<Hash, Taped>,
    /// Pairs of an honest batch and a backdated reaction to it.
    pub races: Vec<(Hash, Hash)>,
    /// The batches that are beside their publishers' own chains.
    pub(crate) forged: FxHashMap<Hash, NodeId>,
    /// The members of whose forks a clerk has given its node a proof.
    pub proven: BTreeSet<NodeId>,
    taped: FxHashMap<NodeId, usize>,
    votes: BTreeMap<(NodeId, Occasion), Vec<(u32, Vote)>>,
    /// Votes that contradict one which the same clerk cast before its disk lost it.
    pub forgotten_votes: usize,
    /// When each honest clerk last voted.
    pub last_vote: BTreeMap<NodeId, u64>,
}

impl Record {
    pub(crate) fn block(&mut self, block: &Block, publishers: &[Publisher], host: NodeId, now: u64) {
        if let Some(first) = self.blocks.get(block.number as usize) {
            assert!(first == block, "the tapes differ at block {}", block.number);
        } else {
            self.append(block, publishers);
        }
        let finals = &mut self.finals[block.number as usize];
        if finals.iter().all(|it| it.0 != host) {
            finals.push((host, now));
        }
    }

    fn append(&mut self, block: &Block, publishers: &[Publisher]) {
        let mut time = self.blocks.last().map_or(WallTime::ZERO, |it| it.end);
        assert!(time < block.end && block.number == self.blocks.len() as u64);
        for entry in &block.entries {
            assert!((time..=block.end).contains(&entry.time), "block {} is out of order", block.number);
            time = entry.time;
            if self.forged.contains_key(&entry.hash) {
                continue;
            }
            let next = self.taped.entry(entry.publisher).or_default();
            let sent = &publishers[entry.publisher.index()].chain[*next];
            assert_eq!(entry.place(), sent.place, "a batch is skipped or repeated");
            *next += 1;
            let (header, rank) = (sent.batch.header(), self.batches.len());
            let (publisher, is_late) = (entry.publisher, entry.time != header.instant);
            let taped = Taped {
                publisher,
                orders: header.count,
                block: block.number,
                rank,
                time: entry.time,
                is_late,
                lands: sent.lands,
            };
            self.batches.insert(entry.hash, taped);
        }
        self.blocks.push(block.clone());
        self.finals.push(Vec::new());
    }

    pub(crate) fn vote(
        &mut self,
        (id, incarnation): (NodeId, u32),
        (epoch, committee, vote): (u64, u32, Vote),
        now: u64,
    ) {
        let earlier = self.votes.entry((id, (epoch, committee, vote.view()))).or_default();
        self.last_vote.insert(id, now);
        if earlier.iter().any(|it| it.1 == vote) {
            return;
        }
        for &(then, other) in earlier.iter() {
            let is_notarize = |it| matches!(it, Vote::Notarize { .. });
            if is_notarize(vote) == is_notarize(other) {
                assert!(then < incarnation, "clerk {id} voted {other:?} and then {vote:?} in epoch {epoch}");
                self.forgotten_votes += 1;
            }
        }
        earlier.push((incarnation, vote));
    }

    /// How many backdated reactions precede the batch that they react to.
    pub fn races_lost(&self) -> usize {
        let rank = |hash| self.batches.get(hash).map_or(usize::MAX, |it| it.rank);
        self.races.iter().filter(|(honest, reaction)| rank(reaction) < rank(honest)).count()
    }
}
