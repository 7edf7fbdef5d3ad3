//! Counts a panel's votes on one block.

use std::net::Ipv4Addr;

use evencast_distance::{Micros, NOTICEABLE};
use evencast_types::NodeId;
use smallvec::{SmallVec, smallvec};

use super::cover::{Cover, MOST_BEACONS};
use super::draw::{Panel, Ranks};
use crate::finding::Finding;
use crate::note::Vote;
use crate::{Blind, Claim, Door, Hints, Proof, Shortfall};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// Nothing more is to be learned.
    Placed(Finding),
    /// It is safe to credit, and more votes may name better beacons.
    Proven(Finding),
    /// It stands in while the panel hunts for replies in a flood.
    Meanwhile(Finding),
    /// The beacons are too far from the member to stand in for it, unless a sender's own survey agrees.
    Far(Finding),
    /// Most of the panel has voted, and agrees on nothing.
    Disputed,
    Open,
}

/// Those who cast one vote, each with the lengths that it measured: the rest of the way, and the rise.
type Voters = SmallVec<[(NodeId, Option<u16>, u16); 2]>;
const LENGTH_UNIT: i32 = 10;

fn packed(length: Micros) -> u16 {
    (length.0 / LENGTH_UNIT).clamp(0, u16::MAX.into()) as u16
}

fn unpacked(length: u16) -> Micros {
    Micros(i32::from(length) * LENGTH_UNIT)
}

#[derive(Default)]
pub(super) struct Tally {
    votes: Vec<(Vote, Voters)>,
    voted: Ranks,
    /// A voter has met a flood on the way to the block.
    pub is_flooded: bool,
}

/// The votes on one address.
struct Count<'a> {
    claims: SmallVec<[(&'a Claim, &'a Voters, Ranks); 8]>,
}

impl Tally {
    /// A vote replaces the voter's earlier ones for the same addresses, which bounds the list.
    /// Returns the ranks that have voted on any address of the block, unless the vote is a repeat.
    pub fn add(&mut self, voter: NodeId, rank: usize, mut vote: Vote) -> Option<Ranks> {
        vote.claim.beacon.take_if(|_| vote.claim.proof == Proof::OnLink);
        let rest = vote.claim.rest.take().map(packed);
        let ballot = (voter, rest, packed(std::mem::take(&mut vote.claim.rise)));
        if self.votes.iter().any(|it| it.0 == vote && it.1.contains(&ballot)) {
            return None;
        }
        self.voted |= 1 << rank;
        let mut below = None;
        self.votes.retain_mut(|(earlier, voters)| {
            if earlier.first <= vote.last
                && vote.first <= earlier.last
                && let Some(place) = voters.iter().position(|it| it.0 == voter)
            {
                let ballot = voters.remove(place);
                // It is still the voter's last word on the members that this vote leaves out.
                if earlier.first < vote.first {
                    let last = Ipv4Addr::from_bits(vote.first.to_bits() - 1);
                    below = Some((Vote { last, ..*earlier }, ballot));
                }
            }
            !voters.is_empty()
        });
        for (vote, ballot) in below.into_iter().chain([(vote, ballot)]) {
            match self.votes.iter_mut().find(|(earlier, _)| *earlier == vote) {
                Some((_, voters)) => voters.push(ballot),
                None => {
                    self.votes.reserve_exact(1);
                    self.votes.push((vote, smallvec![ballot]));
                }
            }
        }
        Some(self.voted)
    }

    /// At least half of those who have voted are still hunting.
    pub fn is_hunted(&self, panel: Panel, address: Ipv4Addr) -> bool {
        let count = self.count(panel, address);
        self.is_flooded
            && count.ranks(|it| it.hints.has_gap).count_ones() * 2 >= count.ranks(|_| true).count_ones()
    }

    /// Most of the panel has found no router between itself and the address.
    pub fn is_next_door(&self, panel: Panel, address: Ipv4Addr) -> bool {
        self.count(panel, address).ranks(Claim::has_met_no_router).count_ones() as usize * 2 > panel.size()
    }

    pub fn voters(&self) -> usize {
        self.voted.count_ones() as usize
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
        self.count(panel, address).ranks(|claim| claim.proof != Proof::Nothing && !claim.hints.has_gap)
    }

    /// `is_over` says that no more votes are waited for. `pin` is the broadcast address of a pinned subnet.
    pub fn decide(
        &self,
        panel: Panel,
        address: Ipv4Addr,
        is_over: bool,
        pin: Option<Ipv4Addr>,
        is_quorum: impl Fn(Ranks) -> bool,
    ) -> Decision {
        let mut count = self.count(panel, address);
        let hunters = if is_over || !self.is_flooded { 0 } else { count.ranks(|it| it.hints.has_gap) };
        // In a flood a vote with a gap is not final, and counts only towards what stands in.
        let early = (hunters != 0).then(|| count.rule(panel, false, pin, &is_quorum));
        count.claims.retain(|it| it.2 & hunters == 0);
        match (count.rule(panel, is_over, pin, &is_quorum), early) {
            (Decision::Open, Some(Decision::Placed(it) | Decision::Proven(it))) => Decision::Meanwhile(it),
            (Decision::Open, Some(Decision::Far(_) | Decision::Disputed)) if is_quorum(hunters) => {
                Decision::Meanwhile(Finding::bare(Proof::Nothing))
            }
            // A hunt may yet find the beacon.
            (Decision::Placed(it), Some(_)) if it.beacons.is_empty() => Decision::Proven(it),
            (ruling, _) => ruling,
        }
    }
}

impl Count<'_> {
    fn rule(
        &self,
        panel: Panel,
        is_over: bool,
        pin: Option<Ipv4Addr>,
        is_quorum: impl Fn(Ranks) -> bool,
    ) -> Decision {
        let voted = self.ranks(|_| true).count_ones() as usize;
        let is_last = is_over || voted + 1 >= panel.size();
        let is_late = is_over || voted * 4 >= (panel.size() - 1) * 3;
        let proofs = self.by_support(|claim| Some(claim.proof).filter(|it| matches!(it, Proof::Blind(_))));
        // An honest voter can be fooled, by a neighbouring subnet on its way or a liar behind its own router. So a
        // quorum holds at once only with `spare` voters more and nothing against it. Otherwise it takes most of them.
        let spare = if panel.is_of_small_venue() && pin.is_none() { 2 } else { 0 };
        let seeing = self.ranks(|claim| !matches!(claim.proof, Proof::OnLink | Proof::Nothing));
        let cut_short = self.ranks(|claim| claim.hints.goes_on);
        let covers = |ranks: Ranks| is_quorum(ranks) && ranks.count_ones() * 2 > seeing.count_ones();
        let holds = |ranks: Ranks| {
            let has_spare = is_quorum((0..spare).fold(ranks, |ranks, _| ranks & ranks.wrapping_sub(1)));
            let is_lopsided =
                (seeing & !ranks).count_ones() * 4 <= ranks.count_ones() && (spare == 0 || ranks == seeing);
            let heard_enough = is_late || (ranks & cut_short == ranks && voted * 2 >= panel.size() - 1);
            (has_spare && is_lopsided && cut_short & ranks == 0) || (covers(ranks) && heard_enough)
        };
        let ruling = |cover: Cover, proof, among: &dyn Fn(&Claim) -> bool| {
            let rise = self.rise(panel, among, |_| true, &is_quorum);
            // A colluder may have set it, or a voter whose own way has a long link.
            if rise > Micros::ZERO && !is_late {
                return Decision::Open;
            }
            let (is_sturdy, mut finding) =
                (cover.is_sturdy, Finding { rise, ..self.finding(proof, cover, among) });
            // Hunts that have yet to end may take it back, so their votes must still count.
            finding.hints.has_gap |=
                self.rise(panel, among, |it| !it.hints.has_gap, &is_quorum) + NOTICEABLE < rise;
            // It takes the whole panel to test a gap.
            let is_final = is_last || (is_sturdy && !finding.hints.has_gap);
            if is_final { Decision::Placed(finding) } else { Decision::Proven(finding) }
        };
        // Voters may split between a gateway and a broadcast address, and a pin says that the latter is blind.
        let pinned = pin.map(|address| Proof::Blind(Blind { address, door: Door::Swallowed }));
        let is_given =
            |it: &&(Proof, Ranks)| is_last && Some(it.0) == pinned && it.1.count_ones() as usize * 4 >= voted;
        let is_blind = covers(proofs.iter().fold(0, |all, it| all | it.1));
        if let Some(&(proof, ranks)) =
            proofs.iter().find(|it| holds(it.1)).or(proofs.iter().find(is_given).filter(|_| is_blind))
        {
            let agrees = |claim: &Claim| claim.proof == proof;
            let is_near = |claim: &Claim| claim.is_close && matches!(claim.proof, Proof::Blind(_));
            let named = self.by_support(|claim| claim.beacon.filter(|_| is_near(claim)));
            let naming: u32 = named.iter().take(MOST_BEACONS).map(|it| it.1.count_ones()).sum();
            let none = Cover { is_sturdy: naming * 3 <= ranks.count_ones() * 2, ..Cover::default() };
            let cover = Cover::of(&named, &is_quorum).filter(|it| is_late || it.beacons.len() == 1);
            return ruling(cover.unwrap_or(none), proof, &agrees);
        }
        let is_upstream = |claim: &Claim| matches!(claim.proof, Proof::Upstream(_));
        let shortfalls = self.by_support(|claim| is_upstream(claim).then_some(claim.proof));
        let proof = shortfalls.first().map_or(Proof::Upstream(Shortfall::Unbacked), |it| it.0);
        let names_one = |claim: &Claim| claim.beacon.is_some();
        let agreed = self.by_support(|claim| claim.beacon.filter(|_| is_upstream(claim) && claim.is_close));
        if let Some(cover) = Cover::of(&agreed[..agreed.len().min(1)], holds) {
            return ruling(cover, proof, &names_one);
        }
        let may_be_blind = proofs.first().is_some_and(|it| it.1.count_ones() as usize * 2 > voted);
        if !is_late || (may_be_blind && !is_last) {
            return Decision::Open;
        }
        let close = self.by_support(|claim| claim.beacon.filter(|_| claim.is_close));
        let far = || Cover::cap(&self.by_support(|claim| claim.beacon), covers, is_last);
        match (Cover::of(&close, covers), far()) {
            (Some(cover), _) => ruling(cover, proof, &names_one),
            (None, Some(cover)) => {
                let rise = self.rise(panel, names_one, |_| true, &is_quorum);
                Decision::Far(Finding { rise, ..self.finding(proof, cover, names_one) })
            }
            (None, None) if is_last => Decision::Disputed,
            (None, None) => Decision::Open,
        }
    }

    /// The least rise that a quorum has found at most. Slowness shows to every voter, and one of those is honest.
    /// A claim that is not `believed` counts as finding none.
    fn rise(
        &self,
        panel: Panel,
        among: impl Fn(&Claim) -> bool,
        believed: impl Fn(&Claim) -> bool,
        is_quorum: impl Fn(Ranks) -> bool,
    ) -> Micros {
        let mut rises = SmallVec::<[_; 32]>::new();
        for &(claim, voters, _) in self.claims.iter().filter(|it| among(it.0)) {
            let rise = |found| if believed(claim) { found } else { 0 };
            rises.extend(voters.iter().filter_map(|it| Some((rise(it.2), panel.rank(it.0)?))));
        }
        rises.sort_unstable();
        let mut ranks: Ranks = 0;
        let completes_quorum = |it: &&(u16, usize)| {
            ranks |= 1 << it.1;
            is_quorum(ranks)
        };
        rises
            .iter()
            .find(completes_quorum)
            .or(rises.get(rises.len() / 2))
            .map_or(Micros::ZERO, |it| unpacked(it.0))
    }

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

    fn finding(&self, proof: Proof, cover: Cover, among: impl Fn(&Claim) -> bool) -> Finding {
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
            has_gap: self.ranks(|it| among(it) && it.hints.has_gap).count_ones() * 3 > all,
            is_flooded: false,
        };
        let voters = self.claims.iter().filter(|it| among(it.0)).flat_map(|it| it.1);
        let mut rests: SmallVec<[u16; 32]> = voters.filter_map(|it| it.1).collect();
        rests.sort_unstable();
        let rest = rests.get(rests.len() / 2).copied().map(unpacked);
        Finding {
            proof,
            beacons: cover.beacons,
            spares: cover.spares,
            is_own: false,
            hints,
            rest,
            rise: Micros::ZERO,
        }
    }
}
