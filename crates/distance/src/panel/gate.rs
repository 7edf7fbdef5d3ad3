//! Finds a member's gate from the ways of its panel.
//!
//! A liar's real town lies on every honest way to it, before anything that it forges. A town that only
//! carries the traffic through is missed by the voters who come from elsewhere. So the gate is the first
//! town hop that enough voters, to include an honest one, did not go round.

use std::net::Ipv4Addr;

use evencast_types::NodeId;

use super::draw::{Panel, Ranks};
use crate::note::Way;
use crate::survey::TownHop;
use crate::{Beacon, Finding, Proof};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ruling {
    /// A gate, or that silence or disagreement hides it.
    Found(Finding),
    /// The voters see the whole way, and no town on it but their own.
    NoTown,
}

/// The latest way of each voter to one member.
#[derive(Default)]
pub(super) struct Ways(Vec<(NodeId, Way)>);

/// The ways of one panel's members, each with the bit of its rank.
struct Count<'a> {
    panel: Panel<'a>,
    ways: Vec<(Ranks, &'a Way)>,
    /// No more ways will come, so two fifths of the panel must do in place of a quorum.
    is_final: bool,
}

impl Ways {
    pub fn add(&mut self, voter: NodeId, way: Way) {
        self.0.retain(|(earlier, _)| *earlier != voter);
        self.0.push((voter, way));
    }

    pub fn of(&self, voter: NodeId) -> Option<&Way> {
        self.0.iter().find(|(id, _)| *id == voter).map(|(_, way)| way)
    }

    /// `None` while more ways could change it. `is_over` says that every rank has had its turn.
    pub fn rule(&self, panel: Panel, is_over: bool) -> Option<Ruling> {
        let ways: Vec<_> = self.0.iter().filter_map(|(id, way)| Some((1 << panel.rank(*id)?, way))).collect();
        let is_final = is_over || ways.len() == panel.size();
        let count = Count { panel, ways, is_final };
        let mut gates: Vec<_> =
            count.ways.iter().flat_map(|(_, way)| &way.away).map(|hop| hop.address).collect();
        gates.sort_unstable();
        gates.dedup();
        let (gates, others): (Vec<_>, Vec<_>) =
            gates.into_iter().partition(|&address| count.is_gate(address));
        // Where two stand, the one that more voters pass on their way to the other is the safer.
        let lead = |&gate: &Ipv4Addr| {
            let is_first = |way: &Way| {
                way.reaches(gate).is_some_and(|own| gates.iter().any(|&other| way.reaches(other) > Some(own)))
            };
            (count.ranks(is_first).count_ones(), count.backers(gate).count_ones())
        };
        let townless = count.ranks(|way| way.away.is_empty() && !way.is_cut).count_ones() as usize;
        let has_half = count.ways.len() * 2 >= panel.size();
        match gates.iter().copied().max_by_key(lead) {
            Some(gate) => match count.contested_above(gate) {
                Some(above) => Some(Ruling::Found(finding(above, Some(gate)))),
                None => count.next_after(gate).map(|next| Ruling::Found(finding(gate, next))),
            },
            None if has_half && townless * 8 >= count.ways.len() * 7 => Some(Ruling::NoTown),
            None if is_final && townless * 3 >= panel.size() * 2 => Some(Ruling::NoTown),
            // With under half of the ways, the rest of the panel may just be starting late.
            None if !is_final || !has_half => None,
            None => {
                let shared = others.into_iter().find_map(|above| count.as_gate_one_hop_up(above));
                Some(Ruling::Found(shared.unwrap_or(Finding::bare(Proof::Nothing))))
            }
        }
    }
}

impl Count<'_> {
    fn ranks(&self, holds: impl Fn(&Way) -> bool) -> Ranks {
        self.ways.iter().filter(|(_, way)| holds(way)).fold(0, |ranks, (rank, _)| ranks | rank)
    }

    fn backers(&self, gate: Ipv4Addr) -> Ranks {
        self.ranks(|way| way.reaches(gate).is_some_and(|index| way.away[index].backed))
    }

    /// Those who live in the town cannot tell their way in from their way out.
    fn locals(&self, gate: Ipv4Addr) -> Ranks {
        self.ranks(|way| (way.away.is_empty() && !way.is_cut) || way.home.contains(&gate))
    }

    /// `unable` could not have agreed. Short of a quorum, those who agree must outnumber those who were kept
    /// from seeing, since colluders can see to that.
    fn are_enough(&self, agreeing: Ranks, unable: Ranks) -> bool {
        let seeing = (agreeing | self.ranks(|way| !way.away.is_empty() && !way.is_cut)).count_ones() as usize;
        let (count, size) = (agreeing.count_ones() as usize, self.panel.size());
        self.panel.is_quorum_without(agreeing, unable)
            || (self.is_final && count * 5 > size * 2 && count > size - seeing)
    }

    /// Where honest voters disagree, a few colluders could tip an early count, so all are heard.
    fn is_contested(&self, dissenting: Ranks) -> bool {
        !self.is_final && dissenting.count_ones() as usize * 5 > self.ways.len()
    }

    fn is_gate(&self, gate: Ipv4Addr) -> bool {
        let locals = self.locals(gate);
        let backers = self.backers(gate) & !locals;
        if gate.is_private() || !self.are_enough(backers, locals) {
            return false;
        }
        let outsiders = self.panel.size() - locals.count_ones().min(backers.count_ones() / 2) as usize;
        let is_gone_round = |earlier: Ipv4Addr| {
            let at_home = self.ranks(|way| way.home.contains(&earlier));
            let met = self.ranks(|way| way.reaches(earlier).is_some());
            // If no outsider meets it, any way from elsewhere shows that it only leads out of a town.
            let round =
                if met == 0 { self.ranks(|way| !way.away.is_empty()) } else { backers & !met } & !at_home;
            // ECMP branches split the voters, so that neither those who meet a hop nor the rest are enough.
            let is_outvoted = self.is_final
                && backers.count_ones() as usize * 3 >= outsiders * 2
                && round.count_ones() > met.count_ones();
            is_outvoted || (!self.is_contested(met) && self.are_enough(round, locals | at_home))
        };
        // A backer that met something else first is left out. It has no veto, since it may be lying.
        let doubters = backers
            & self.ranks(|way| {
                let towns = way.away.iter().map(|hop| hop.address).take_while(|&address| address != gate);
                way.reaches(gate).is_some() && !way.home.iter().copied().chain(towns).all(is_gone_round)
            });
        let sure = backers & !doubters;
        // Voters behind the member's own router can be shown any way at all, so those who end elsewhere count too.
        let naming = |next: &Ipv4Addr| (self.ranks(|way| way.after(gate) == Some(*next)) & sure).count_ones();
        let next = self.ways.iter().filter_map(|(_, way)| way.after(gate)).max_by_key(naming);
        let ends_elsewhere = |way: &Way| {
            let is_missed = |hop| way.reaches(hop).is_none();
            !way.away.is_empty() && !way.is_cut && is_missed(gate) && next.is_none_or(is_missed)
        };
        let dissenting = doubters | (self.ranks(ends_elsewhere) & !locals);
        !self.is_contested(dissenting)
            && sure.count_ones() > dissenting.count_ones()
            && self.are_enough(sure, locals)
    }

    /// The hop before the gate, if nearly all voters pass it and a third take it for the gate. That is more than
    /// an early count lets pass, so the two seldom differ.
    fn contested_above(&self, gate: Ipv4Addr) -> Option<Ipv4Addr> {
        let backers = self.backers(gate);
        let count = |holds: &dyn Fn(&Way) -> bool| (self.ranks(holds) & backers).count_ones();
        let mut named = self.ways.iter().flat_map(|(_, way)| &way.away).map(|hop| hop.address);
        named.find(|&above| {
            let takes_it = |way: &Way| way.after(above) == Some(gate);
            let passing =
                count(&|way| takes_it(way) || (way.above == Some(above) && way.reaches(gate) == Some(0)));
            self.is_final
                && !above.is_private()
                && count(&takes_it) * 3 >= backers.count_ones()
                && passing * 3 > backers.count_ones() * 2
                && passing as usize * 5 > self.panel.size() * 2
        })
    }

    /// Where voters split between two hops in a row, those who chose the second have passed the first too.
    fn as_gate_one_hop_up(&self, above: Ipv4Addr) -> Option<Finding> {
        let lengthened = |&(rank, way): &(Ranks, &Way)| {
            let mut way = way.clone();
            if let Some(&first) = way.away.first().filter(|_| way.above == Some(above)) {
                way.away.insert(0, TownHop { depth: first.depth.saturating_sub(1), address: above, ..first });
            }
            (rank, way)
        };
        let ways: Vec<_> = self.ways.iter().map(lengthened).collect();
        let count = Count { ways: ways.iter().map(|(rank, way)| (*rank, way)).collect(), ..*self };
        let next = count.is_gate(above).then(|| count.next_after(above))??;
        // A hop that many go round lies on one way in, and is too far for the senders who take another.
        let later: Vec<_> = count
            .ways
            .iter()
            .filter_map(|(_, way)| Some(&way.away[way.reaches(above)?..]))
            .flatten()
            .collect();
        let round = count.ranks(|way| {
            way.reaches(above).is_none() && later.iter().any(|hop| way.reaches(hop.address).is_some())
        });
        (round.count_ones() * 5 <= count.backers(above).count_ones()).then(|| finding(above, next))
    }

    /// `None` while the voters may yet agree on it.
    fn next_after(&self, gate: Ipv4Addr) -> Option<Option<Ipv4Addr>> {
        let (backers, locals) = (self.backers(gate), self.locals(gate));
        let naming = |next| self.ranks(|way| way.after(gate) == next) & backers;
        let named = self.ways.iter().map(|(_, way)| way.after(gate));
        let agreed = named
            .filter(|&next| self.are_enough(naming(next), locals))
            .max_by_key(|&next| naming(next).count_ones());
        agreed.or(self.is_final.then_some(None))
    }
}

fn finding(gate: Ipv4Addr, next: Option<Ipv4Addr>) -> Finding {
    Finding::bare(Proof::Gate { gate: Beacon { address: gate, echo: true }, next })
}
