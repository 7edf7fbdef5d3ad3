//! The briefs that wait say which batches the stream lacks, and their sender has those. So the stream's own repair is
//! told to fetch them, for all those blocks at once. One lost batch then costs one batch, and not a whole entry.

use std::collections::BTreeMap;

use evencast_tape::Ledger;
use evencast_types::{NodeId, Sequence};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::follower::Follower;
use crate::{Entry, Stream};

/// A stream that lacks more at one look is far behind, and is told nothing further.
const MOST_LACKED: usize = 1024;

/// A batch that the stream should fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lacked {
    /// It says that the batch is final, and may be lying.
    pub peer: NodeId,
    pub publisher: NodeId,
    pub end: Sequence,
}

#[derive(Default)]
pub(crate) struct Scouting {
    /// Whose briefs it has looked through, and up to which block.
    peer: NodeId,
    next: u64,
    /// Where the chains that those briefs have moved end.
    ends: FxHashMap<NodeId, Sequence>,
    /// By each entry's first block, the batches that the stream has been told to fetch.
    sought: BTreeMap<u64, Vec<Lacked>>,
    pub lacked: Vec<Lacked>,
}

impl Scouting {
    /// Looks through the briefs of `peer` that follow `ledger`, each once.
    pub fn look(&mut self, peer: NodeId, follower: &Follower, ledger: &Ledger, stream: &impl Stream) {
        if self.next <= ledger.blocks() || self.peer != peer {
            (self.peer, self.next) = (peer, ledger.blocks());
            self.ends.clear();
        }
        self.sought.retain(|&first, _| (ledger.blocks()..self.next).contains(&first));
        while self.lacked.len() < MOST_LACKED
            && let Some((brief, empty)) = follower.brief(peer, self.next).and_then(Entry::decode_brief)
            && brief.first() == self.next
            && brief.certificate().tip().blocks > self.next
        {
            let places = brief.walk(&mut self.ends, ledger.cut());
            let given =
                FxHashSet::from_iter(empty.iter().map(|it| (it.header().publisher, it.header().end())));
            let lacks =
                |it: &&(NodeId, Sequence)| stream.batch_ending(it.0, it.1).is_none() && !given.contains(it);
            let lacking = Vec::from_iter(places.iter().filter(lacks).take(MOST_LACKED));
            // If most are lacking, the whole entry is cheaper.
            if (1..=places.len() / 2).contains(&lacking.len()) {
                let lacked = lacking.iter().map(|&&(publisher, end)| Lacked { peer, publisher, end });
                self.lacked.extend(lacked.clone());
                self.sought.insert(self.next, lacked.collect());
            }
            self.next = brief.certificate().tip().blocks;
        }
    }

    pub fn has_sought(&self, first: u64) -> bool {
        self.sought.contains_key(&first)
    }

    /// Whether that peer's brief of the entry still cannot be read, which is far cheaper to learn so than by trying.
    pub fn awaits(&self, peer: NodeId, first: u64, stream: &impl Stream) -> bool {
        let mut sought = self.sought.get(&first).into_iter().flatten();
        sought.any(|it| it.peer == peer && stream.batch_ending(it.publisher, it.end).is_none())
    }
}
