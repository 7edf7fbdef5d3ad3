//! Counts a panel's votes on one block.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use smallvec::{SmallVec, smallvec};

use super::draw::{Panel, Ranks};
use crate::note::Vote;
use crate::{Finding, Proof};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// A quorum agrees on the whole finding, so nothing more is to be learned.
    Placed(Finding),
    /// Half the panel has voted, and a quorum agrees on all but the last router's address.
    Proven(Finding),
    /// Most of the panel has voted, and agrees on nothing.
    Disputed,
    Open,
}

#[derive(Default)]
pub(crate) struct Tally {
    votes: Vec<(Vote, SmallVec<[NodeId; 12]>)>,
}

impl Tally {
    /// A vote replaces the voter's earlier ones for the same addresses, which bounds the list.
    pub fn add(&mut self, voter: NodeId, vote: Vote) {
        self.votes.retain_mut(|(earlier, voters)| {
            if earlier.first <= vote.last && vote.first <= earlier.last {
                voters.retain(|id| *id != voter);
            }
            !voters.is_empty()
        });
        match self.votes.iter_mut().find(|(earlier, _)| *earlier == vote) {
            Some((_, voters)) => voters.push(voter),
            None => {
                self.votes.reserve_exact(1);
                self.votes.push((vote, smallvec![voter]));
            }
        }
    }

    /// The ranks that voted on `address` with a finding that `agrees`.
    pub fn ranks(&self, panel: Panel, address: Ipv4Addr, agrees: impl Fn(&Finding) -> bool) -> Ranks {
        let votes = self.votes.iter().filter(|(vote, _)| vote.covers(address) && agrees(&vote.finding));
        let ranks = votes.flat_map(|(_, voters)| voters).filter_map(|&id| panel.rank(id));
        ranks.fold(0, |ranks, rank| ranks | 1 << rank)
    }

    /// What is decided about `address` now that `newest` has been voted for. A parent sets the credit as
    /// much as a proof does, so it needs the same support.
    pub fn decide(
        &self,
        panel: Panel,
        address: Ipv4Addr,
        newest: Finding,
        is_quorum: impl Fn(Ranks) -> bool,
    ) -> Decision {
        let ranks = |finding: Finding| self.ranks(panel, address, |other| *other == finding);
        if is_quorum(ranks(newest)) {
            return Decision::Placed(newest);
        }
        let voted = self.ranks(panel, address, |_| true).count_ones() as usize;
        if voted * 2 < panel.size() {
            return Decision::Open;
        }
        let is_final = voted * 8 >= panel.size() * 7;
        let findings =
            || self.votes.iter().filter(|(vote, _)| vote.covers(address)).map(|(vote, _)| vote.finding);
        if let Some(finding) = findings().find(|&finding| is_quorum(ranks(finding))) {
            return Decision::Placed(finding);
        }
        let has_support =
            |&gist: &Finding| is_quorum(self.ranks(panel, address, |&other| gist_of(other) == gist));
        match findings().map(gist_of).find(has_support) {
            Some(gist) => Decision::Proven(gist),
            None if is_final => Decision::Disputed,
            None => Decision::Open,
        }
    }
}

/// A finding without the addresses that only tell neighbours apart, which a drained router hides from some.
fn gist_of(finding: Finding) -> Finding {
    let proof = match finding.proof {
        Proof::Gate { gate, .. } => Proof::Gate { gate, next: None },
        proof => proof,
    };
    Finding { proof, router: None, ..finding }
}
