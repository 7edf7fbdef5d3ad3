//! Peers' word on how far one chain reaches. It only ever prompts a fetch.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::admission::pace::Pace;

const MAX_CLAIMS: usize = 12;
/// A peer that claims a batch and fails this often to give it is no longer believed about that chain.
const STRIKES: u8 = 3;
/// A peer may fail to give what it claims 50 times a second, and 10 times at once, over all chains.
const STRIKE_COST: Duration = Duration::from_millis(20);
const STRIKE_BURST: Duration = Duration::from_millis(200);
const LONGEST_DISBELIEF: Duration = Duration::from_secs(2);

/// Why a claim was heard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Grounds {
    /// This node has just started, and asked.
    Start,
    /// A feeder has just had the batch, or its timed key has come here.
    Fresh,
    Hearsay,
}

/// Which peers' claims have come to nothing lately.
#[derive(Default)]
pub(super) struct Trust(FxHashMap<NodeId, Pace>);

impl Trust {
    pub fn believes(&self, now: Instant, peer: NodeId) -> bool {
        self.0.get(&peer).is_none_or(|strikes| strikes.allows(now, STRIKE_BURST))
    }

    pub fn strike(&mut self, now: Instant, peer: NodeId) {
        let strikes = self.0.entry(peer).or_default();
        strikes.charge(now, STRIKE_COST);
        strikes.cap(now, LONGEST_DISBELIEF);
    }
}

#[derive(Clone, Copy)]
struct Claim {
    peer: NodeId,
    end: Sequence,
    /// What it claimed as this node started, or zero.
    start_end: Sequence,
    strikes: u8,
}

#[derive(Default)]
pub(super) struct Claims(SmallVec<[Claim; 2]>);

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().map(|claim| claim.peer)
    }

    pub fn is_from(&self, peer: NodeId) -> bool {
        self.peers().any(|other| other == peer)
    }

    pub fn reach_past(&self, end: Sequence) -> bool {
        self.0.iter().any(|claim| claim.end > end)
    }

    /// How many peers reported more than `head` as this node started.
    pub fn at_start(&self, head: Sequence) -> usize {
        self.0.iter().filter(|claim| claim.start_end > head).count()
    }

    pub fn add(&mut self, peer: NodeId, end: Sequence, grounds: Grounds) {
        let place = self.0.iter().position(|claim| claim.peer == peer).unwrap_or_else(|| {
            if self.0.len() == MAX_CLAIMS {
                self.0.remove(self.0.iter().position(|claim| claim.start_end == Sequence::ZERO).unwrap_or(0));
            }
            self.0.push(Claim { peer, end, start_end: Sequence::ZERO, strikes: 0 });
            self.0.len() - 1
        });
        let claim = &mut self.0[place];
        claim.end = claim.end.max(end);
        if grounds == Grounds::Start {
            claim.start_end = end;
        }
    }

    /// Drops those that are met, and those of peers that are not believed.
    pub fn prune(&mut self, now: Instant, head: Sequence, trust: &Trust) {
        self.0.retain(|it| it.end > head && (it.start_end > head || trust.believes(now, it.peer)));
    }

    pub fn overrule_start(&mut self) {
        self.0.iter_mut().for_each(|claim| claim.start_end = Sequence::ZERO);
    }

    pub fn forgive(&mut self, peer: NodeId) {
        self.0.iter_mut().filter(|claim| claim.peer == peer).for_each(|claim| claim.strikes = 0);
    }

    /// True if that was its last chance.
    pub fn strike(&mut self, peer: NodeId) -> bool {
        self.0.iter_mut().filter(|claim| claim.peer == peer).for_each(|claim| claim.strikes += 1);
        self.0.retain(|claim| claim.strikes < STRIKES);
        !self.is_from(peer)
    }
}
