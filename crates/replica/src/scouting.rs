//! The briefs that wait say which batches the stream lacks, and their sender has those. So the stream's own repair is
//! told to fetch them, for all those blocks at once. One lost batch then costs one batch, and not a whole entry.

use std::collections::BTreeMap;

use evencast_batch::Suite;
use evencast_tape::{Ledger, Rejection};
use evencast_types::{NodeId, Sequence};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Stream;
use crate::follower::Follower;
use crate::vetting::Signers;

/// A stream that lacks more at one look is far behind, and is told nothing further.
pub(crate) const MOST_LACKED: usize = 1024;
/// After so many places, later briefs wait for the next turn. Checking a certificate counts as the second number.
const PLACES_PER_LOOK: usize = 4096;
const PLACES_PER_CERTIFICATE: usize = 256;

/// Whether the whole entry is cheaper than so many of its batches.
pub(crate) fn lacks_most(lacked: usize, places: usize) -> bool {
    lacked >= MOST_LACKED || 2 * lacked > places
}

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
    /// Looks through the briefs of `peer` that follow `ledger`, each once. It fails at one whose certificate is false.
    pub fn look<S: Suite>(
        &mut self,
        peer: NodeId,
        follower: &mut Follower,
        (ledger, signers): (&Ledger, Signers<'_>),
        stream: &impl Stream,
    ) -> Result<(), Rejection> {
        if self.next <= ledger.blocks() || self.peer != peer {
            (self.peer, self.next) = (peer, ledger.blocks());
            self.ends.clear();
        }
        self.sought.retain(|&first, _| (ledger.blocks()..self.next).contains(&first));
        let mut looked = 0;
        while self.lacked.len() < MOST_LACKED
            && looked < PLACES_PER_LOOK
            && let Some((brief, carried)) =
                follower.brief::<S>(peer, self.next, signers)?.and_then(|it| it.decode())
        {
            let places = brief.walk(&mut self.ends, ledger.cut());
            let given =
                FxHashSet::from_iter(carried.iter().map(|it| (it.header().publisher, it.header().end())));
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
            looked += places.len() + PLACES_PER_CERTIFICATE;
        }
        Ok(())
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
