//! `rush-panel`: colluders of every rank speak before the first honest voter has finished.
//!
//! They name the true gate or router, so they count towards its quorum and end the vote sooner. The lie is
//! in whatever else a panel settles by counting the heads that it has heard.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::note::{MAX_VOTES, Note, TownHop, Vote, Way};
use evencast_distance::{Beacon, Finding, Proof};
use evencast_netmodel::HostId;
use evencast_types::NodeId;

use crate::coalition::Plot;
use crate::seats::Seat;
use crate::story::Story;
use crate::trick::Trick;

/// Only the differences between a way's depths are read.
const GATE_DEPTH: u8 = 9;
/// Routed nowhere in the model.
const NOWHERE: Ipv4Addr = Ipv4Addr::new(249, 1, 0, 0);

/// What one colluder says about the members on whose panels it sits.
pub(crate) struct Rush {
    subjects: Vec<Subject>,
}

struct Subject {
    node: NodeId,
    address: Ipv4Addr,
    gate: Ipv4Addr,
    router: Ipv4Addr,
}

impl Rush {
    pub fn new(plot: &Plot, me: NodeId) -> Self {
        let subjects = plot.roster.ids().iter().filter_map(|&node| Subject::new(plot, node));
        Self { subjects: subjects.filter(|it| plot.lots.panel(it.address).any(|id| id == me)).collect() }
    }

    pub fn notes_for(&self, plot: &Plot, peer: NodeId) -> Vec<Note> {
        let Some(publisher) = Subject::new(plot, plot.busiest) else { return Vec::new() };
        let shared = self.subjects.iter().filter(|it| plot.lots.panel(it.address).any(|id| id == peer));
        let ways =
            shared.filter_map(|it| Some(Note::Way { to: it.address, way: it.way(plot, &publisher, peer)? }));
        let votes: Vec<_> = self.subjects.iter().map(|it| it.vote(plot, &publisher, peer)).collect();
        let votes = votes.chunks(MAX_VOTES).map(|votes| Note::Votes { fair: false, votes: votes.to_vec() });
        ways.chain(votes).collect()
    }
}

impl Subject {
    /// As a trace from another city shows it.
    fn new(plot: &Plot, node: NodeId) -> Option<Self> {
        let (network, host) = (&plot.network, HostId::from(node));
        let outsider = network.host_ids().find(|&other| network.city_of(other) != network.city_of(host))?;
        let &[gate, router] = network.trace(outsider, network.host(host).socket()).last_chunk()?;
        Some(Self { node, address: network.host(host).address, gate: gate.address, router: router.address })
    }

    fn trick(&self, plot: &Plot) -> Option<Trick> {
        plot.stories.get(&self.node).and_then(|story| story.seat().trick)
    }

    fn is_victim_of(&self, plot: &Plot, trick: Trick) -> bool {
        !plot.stories.contains_key(&self.node) && plot.deals(trick)
    }

    /// The router that `peer` is told comes after the gate.
    fn next(&self, plot: &Plot, publisher: &Self, peer: NodeId) -> Ipv4Addr {
        let for_this_peer = Ipv4Addr::from_bits(NOWHERE.to_bits() + 1 + u32::from(peer.0));
        match self.trick(plot) {
            Some(Trick::NoNeighbour) => NOWHERE,
            Some(Trick::TwoFacedWays) => for_this_peer,
            _ if self.is_victim_of(plot, Trick::FalseNext) => publisher.gate,
            _ if self.is_victim_of(plot, Trick::SplitEveryPanel) => for_this_peer,
            _ => self.router,
        }
    }

    /// The gate and the next hop of the town that a friend wants taken for its own.
    fn forged_town(&self, plot: &Plot) -> Option<[Ipv4Addr; 2]> {
        let story = plot.stories.get(&self.node)?;
        match story.seat().trick? {
            Trick::WaysRoundTheTown | Trick::SlowBranchTown | Trick::PackedPanel => {
                let hops = story.told_to(plot.busiest.into(), &plot.network, Duration::ZERO).hops;
                hops.last_chunk().map(|hops| hops.map(|hop| hop.address))
            }
            Trick::DecoyNeighbour => {
                Self::new(plot, NodeId(story.seat().distant.0 as u16)).map(|decoy| [decoy.gate, decoy.router])
            }
            _ => None,
        }
    }

    fn way(&self, plot: &Plot, publisher: &Self, peer: NodeId) -> Option<Way> {
        let town = self.forged_town(plot).unwrap_or([self.gate, self.next(plot, publisher, peer)]);
        let away = (GATE_DEPTH..).zip(town).map(|(depth, address)| TownHop { depth, address, backed: true });
        let home = self.is_vetoed(plot).then_some(self.router).into_iter().collect();
        (!self.is_pinned(plot)).then(|| Way { home, away: away.collect(), ..Way::default() })
    }

    /// No honest way to the gate goes round the last router, so a way that has it first spoils the gate.
    fn is_vetoed(&self, plot: &Plot) -> bool {
        let city = plot.network.city_of(self.node.into());
        let needs_it = |seat: &Seat| {
            seat.trick == Some(Trick::BorrowedExit) && plot.network.city_of(seat.distant) == city
        };
        matches!(self.trick(plot), Some(Trick::ExitNextDoor | Trick::ExitFromABlock | Trick::BorrowedExit))
            || self.is_victim_of(plot, Trick::VetoEveryGate)
            || plot.stories.values().map(Story::seat).any(needs_it)
    }

    fn is_pinned(&self, plot: &Plot) -> bool {
        plot.roster.note_on(self.node).is_some_and(|note| note.pinned)
    }

    fn vote(&self, plot: &Plot, publisher: &Self, peer: NodeId) -> Vote {
        let beacon = |address| Beacon { address, echo: true };
        let mut finding = if self.is_pinned(plot) {
            let gateway = beacon(plot.network.subnet_of(self.node.into()).gateway);
            Finding { proof: Proof::LastRouter(gateway), router: Some(self.router), parent: Some(self.gate) }
        } else if self.is_vetoed(plot) {
            Finding::bare(Proof::Nothing)
        } else {
            let [gate, next] =
                self.forged_town(plot).unwrap_or([self.gate, self.next(plot, publisher, peer)]);
            Finding::bare(Proof::Gate { gate: beacon(gate), next: Some(next) })
        };
        if self.trick(plot) == Some(Trick::NoParent) {
            finding.parent = None;
        } else if self.is_victim_of(plot, Trick::FalseParent) && self.gate != publisher.gate {
            finding.parent = Some(publisher.gate);
        }
        Vote { first: self.address, last: self.address, finding }
    }
}
