//! Counts a panel's votes on one block.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use smallvec::{SmallVec, smallvec};

use super::draw::{Panel, Ranks};
use crate::finding::Finding;
use crate::note::Vote;
use crate::{Claim, Hints, Micros, Proof, Shortfall};

/// Every sender pings each of a finding's beacons.
const MOST_BEACONS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// Nothing more is to be learned.
    Placed(Finding),
    /// A quorum agrees on the blind address, and more votes may add a beacon.
    Proven(Finding),
    /// The beacons are too far from the member to stand in for it, unless a sender's own survey agrees.
    Far(Finding),
    /// Most of the panel has voted, and agrees on nothing.
    Disputed,
    Open,
}

/// Those who cast one vote, each with the length that it measured for the rest of the way.
type Voters = SmallVec<[(NodeId, Option<u16>); 2]>;
const REST_UNIT: i32 = 10;

#[derive(Default)]
pub(super) struct Tally {
    votes: Vec<(Vote, Voters)>,
    voted: Ranks,
}

/// The votes on one address.
struct Count<'a> {
    claims: SmallVec<[(&'a Claim, &'a Voters, Ranks); 8]>,
}

impl Tally {
    /// A vote replaces the voter's earlier ones for the same addresses, which bounds the list.
    /// Returns the ranks that have voted on any address of the block.
    pub fn add(&mut self, voter: NodeId, rank: usize, mut vote: Vote) -> Ranks {
        self.voted |= 1 << rank;
        self.votes.retain_mut(|(earlier, voters)| {
            if earlier.first <= vote.last && vote.first <= earlier.last {
                voters.retain(|it| it.0 != voter);
            }
            !voters.is_empty()
        });
        vote.claim.beacon.take_if(|_| vote.claim.proof == Proof::OnLink);
        let rest = vote.claim.rest.take().map(|rest| (rest.0 / REST_UNIT).clamp(0, u16::MAX.into()) as u16);
        match self.votes.iter_mut().find(|(earlier, _)| *earlier == vote) {
            Some((_, voters)) => voters.push((voter, rest)),
            None => {
                self.votes.reserve_exact(1);
                self.votes.push((vote, smallvec![(voter, rest)]));
            }
        }
        self.voted
    }

    pub fn treats_alike(&self, a: Ipv4Addr, b: Ipv4Addr) -> bool {
        self.votes.iter().all(|(vote, _)| vote.covers(a) == vote.covers(b))
    }

    fn count(&self, panel: Panel, address: Ipv4Addr) -> Count<'_> {
        let ranks = |voters: &Voters| {
            voters.iter().filter_map(|it| panel.rank(it.0)).fold(0, |all, it| all | 1 << it)
        };
        let votes = self.votes.iter().filter(|(vote, _)| vote.covers(address));
        Count { claims: votes.map(|(vote, voters)| (&vote.claim, voters, ranks(voters))).collect() }
    }

    pub fn voted(&self, panel: Panel, address: Ipv4Addr) -> Ranks {
        self.count(panel, address).ranks(|claim| claim.proof != Proof::Nothing)
    }

    /// `is_over` says that no more votes are waited for.
    pub fn decide(
        &self,
        panel: Panel,
        address: Ipv4Addr,
        is_over: bool,
        is_quorum: impl Fn(Ranks) -> bool,
    ) -> Decision {
        let count = self.count(panel, address);
        let voted = count.ranks(|_| true).count_ones() as usize;
        let blind = |claim: &Claim| Some(claim.proof).filter(|it| matches!(it, Proof::Blind(_)));
        let proofs = count.by_support(blind);
        // A neighbouring subnet cuts short only the ways that pass its router, and a forged route may fool the
        // voters on one branch. So once any has seen hops past its cut, it takes most of them.
        let seeing = count.ranks(|claim| !matches!(claim.proof, Proof::OnLink | Proof::Nothing)).count_ones();
        let is_contested = count.ranks(|claim| blind(claim).is_some() && claim.hints.goes_on) != 0;
        let holds_for_all = |&(_, ranks): &(Proof, Ranks)| {
            is_quorum(ranks)
                && (!is_contested
                    || (ranks.count_ones() * 2 > seeing && (is_over || voted * 5 >= panel.size() * 2)))
        };
        if let Some(&(proof, ranks)) = proofs.iter().find(|it| holds_for_all(it)) {
            let agrees = |claim: &Claim| claim.proof == proof;
            let beacons = count.by_support(|claim| claim.beacon.filter(|_| agrees(claim) && claim.is_close));
            let beacon = beacons.iter().find(|it| is_quorum(it.1)).map(|it| it.0);
            let may_agree = beacons.first().is_some_and(|it| it.1.count_ones() * 3 > ranks.count_ones() * 2);
            let finding = count.finding(proof, beacon.into_iter().collect(), agrees);
            return match beacon.is_none() && may_agree && voted * 4 < panel.size() * 3 && !is_over {
                true => Decision::Proven(finding),
                false => Decision::Placed(finding),
            };
        }
        let is_upstream = |claim: &Claim| matches!(claim.proof, Proof::Upstream(_));
        let upstream = |beacons| {
            let shortfalls = count.by_support(|claim| is_upstream(claim).then_some(claim.proof));
            let proof = shortfalls.first().map_or(Proof::Upstream(Shortfall::Unbacked), |it| it.0);
            count.finding(proof, beacons, |claim| claim.beacon.is_some())
        };
        let agreed = count.by_support(|claim| claim.beacon.filter(|_| is_upstream(claim) && claim.is_close));
        if let Some(&(beacon, _)) = agreed.iter().find(|it| is_quorum(it.1)) {
            return Decision::Placed(upstream(smallvec![beacon]));
        }
        let may_be_blind = proofs.first().is_some_and(|it| it.1.count_ones() as usize * 2 > voted);
        if !is_over && (voted * 4 < (panel.size() - 1) * 3 || (may_be_blind && voted + 1 < panel.size())) {
            return Decision::Open;
        }
        match (count.beacons(true, &is_quorum), count.beacons(false, &is_quorum)) {
            (Some(beacons), _) => Decision::Placed(upstream(beacons)),
            (None, Some(beacons)) => Decision::Far(upstream(beacons)),
            (None, None) if is_over || voted + 1 >= panel.size() => Decision::Disputed,
            (None, None) => Decision::Open,
        }
    }
}

impl Count<'_> {
    fn ranks(&self, counts: impl Fn(&Claim) -> bool) -> Ranks {
        self.claims.iter().filter(|it| counts(it.0)).fold(0, |all, it| all | it.2)
    }

    /// Each value that the claims give, with the ranks that give it, the best supported first.
    fn by_support<T: Copy + Ord>(&self, value: impl Fn(&Claim) -> Option<T>) -> SmallVec<[(T, Ranks); 4]> {
        let mut values: SmallVec<[(T, Ranks); 4]> = SmallVec::new();
        for (value, ranks) in self.claims.iter().filter_map(|it| Some((value(it.0)?, it.2))) {
            match values.iter_mut().find(|it| it.0 == value) {
                Some(known) => known.1 |= ranks,
                None => values.push((value, ranks)),
            }
        }
        values.sort_unstable_by_key(|it| (it.1.count_zeros(), it.0));
        values
    }

    /// A router has another address on each way in, so honest voters differ. These are the fewest addresses
    /// whose voters make a quorum between them.
    fn beacons(
        &self,
        must_be_close: bool,
        is_quorum: impl Fn(Ranks) -> bool,
    ) -> Option<SmallVec<[Ipv4Addr; 4]>> {
        let named = self.by_support(|claim| claim.beacon.filter(|_| claim.is_close || !must_be_close));
        let voters = |count: usize| named[..count].iter().fold(0, |all, it| all | it.1);
        let count = (1..=named.len().min(MOST_BEACONS)).find(|&count| is_quorum(voters(count)))?;
        Some(named[..count].iter().map(|it| it.0).collect())
    }

    fn finding(
        &self,
        proof: Proof,
        beacons: SmallVec<[Ipv4Addr; 4]>,
        among: impl Fn(&Claim) -> bool,
    ) -> Finding {
        let all = self.ranks(&among).count_ones();
        let commonest = |hint: fn(&Hints) -> Option<Ipv4Addr>| {
            self.by_support(|claim| hint(&claim.hints).filter(|_| among(claim))).first().copied()
        };
        let hints = Hints {
            router: commonest(|it| it.router).filter(|it| it.1.count_ones() * 3 >= all * 2).map(|it| it.0),
            parent: commonest(|it| it.parent).map(|it| it.0),
            prefix_len: self
                .by_support(|it| it.hints.prefix_len.filter(|_| among(it)))
                .first()
                .map(|it| it.0),
            goes_on: self.ranks(|it| among(it) && it.hints.goes_on).count_ones() * 2 > all,
        };
        let voters = self.claims.iter().filter(|it| among(it.0)).flat_map(|it| it.1);
        let mut rests: SmallVec<[u16; 32]> = voters.filter_map(|it| it.1).collect();
        rests.sort_unstable();
        let rest = rests.get(rests.len() / 2).map(|&rest| Micros(i32::from(rest) * REST_UNIT));
        Finding { proof, beacons, is_own: false, hints, rest }
    }
}
