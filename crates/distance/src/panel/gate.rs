//! Finds a member's gate from the ways of its panel.
//!
//! A liar's real town lies on every honest way to it, before anything that it forges. A town that only
//! carries the traffic through is missed by the voters who come from elsewhere. So the gate is the first
//! town hop that enough voters, to include an honest one, did not go round.

use std::net::Ipv4Addr;

use evencast_types::NodeId;

use super::draw::{Panel, Ranks};
use crate::note::Way;
use crate::{Beacon, Finding, Proof};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ruling {
    Gate(Finding),
    /// No town shows on the way, or the voters agree on none.
    NoGate,
}

/// The latest way of each voter to one member.
#[derive(Default)]
pub(super) struct Ways(Vec<(NodeId, Way)>);

/// The ways of one panel's members, each with the bit of its rank.
struct Count<'a> {
    panel: Panel<'a>,
    ways: Vec<(Ranks, &'a Way)>,
    /// No more ways will come, so a clear majority must do in place of a quorum.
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
        let has_half = ways.len() * 2 >= panel.size();
        let is_final = ways.len() * 8 >= panel.size() * 7 || (is_over && has_half);
        let count = Count { panel, ways, is_final };
        let mut named: Vec<_> = count.ways.iter().flat_map(|(_, way)| &way.away).collect();
        named.sort_unstable_by_key(|hop| hop.address);
        named.dedup_by_key(|hop| hop.address);
        let gates = named.iter().map(|hop| hop.address).filter(|&address| count.is_gate(address));
        let gates: Vec<_> = gates.collect();
        // If a majority lets two stand, the one that more voters meet first is the safer.
        let first = |&gate: &Ipv4Addr| {
            count.ranks(|way| {
                way.away.iter().find(|hop| gates.contains(&hop.address)).is_some_and(|it| it.address == gate)
            })
        };
        let townless = count.ranks(|way| way.away.is_empty()).count_ones() as usize;
        match gates.iter().max_by_key(|gate| first(gate).count_ones()) {
            Some(&gate) => Some(Ruling::Gate(count.finding(gate))),
            None => {
                (is_final || (has_half && townless * 8 >= count.ways.len() * 7)).then_some(Ruling::NoGate)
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

    fn is_gate(&self, gate: Ipv4Addr) -> bool {
        // Those who live in the town cannot tell their way in from their way out.
        let locals = self.ranks(|way| way.away.is_empty() || way.home.contains(&gate));
        let (backers, voted) = (self.backers(gate) & !locals, self.ranks(|_| true));
        let is_majority = self.is_final && backers.count_ones() * 2 > voted.count_ones();
        if gate.is_private() || !(is_majority || self.panel.is_quorum_without(backers, locals)) {
            return false;
        }
        let is_gone_round = |earlier: Ipv4Addr| {
            let (at_home, met) = (
                self.ranks(|way| way.home.contains(&earlier)),
                self.ranks(|way| way.reaches(earlier).is_some()),
            );
            let (round, silent) = match met {
                0 => (voted & !at_home, at_home),
                _ => (backers & !at_home & !met, locals | at_home),
            };
            self.panel.is_quorum_without(round, silent)
                || (self.is_final && round.count_ones() * 3 >= (met | at_home).count_ones() * 2)
        };
        self.ways.iter().filter(|(rank, _)| rank & backers != 0).all(|(_, way)| {
            let towns = way.away.iter().map(|hop| hop.address).take_while(|&address| address != gate);
            way.home.iter().copied().chain(towns).all(is_gone_round)
        })
    }

    fn finding(&self, gate: Ipv4Addr) -> Finding {
        let backers = self.backers(gate);
        let has_majority = |&next: &Ipv4Addr| {
            (self.ranks(|way| way.after(gate) == Some(next)) & backers).count_ones() * 2
                > backers.count_ones()
        };
        let next = self.ways.iter().filter_map(|(_, way)| way.after(gate)).find(has_majority);
        Finding::bare(Proof::Gate { gate: Beacon { address: gate, echo: true }, next })
    }
}
