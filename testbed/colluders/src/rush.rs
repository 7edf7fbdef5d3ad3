//! `rush-panel`: colluders of every rank speak before the first honest voter has finished.
//!
//! They mostly name the true blind address, so they count towards its quorum and end the vote sooner. The lie
//! is in whatever rides along with it, or in what a split panel falls back on.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::Micros;
use evencast_netmodel::HostId;
use evencast_survey::note::{MAX_WORDS, Note, Word};
use evencast_survey::{Blind, Claim, Door, Hints, Proof, Shortfall};
use evencast_types::NodeId;

use crate::coalition::Plot;
use crate::trick::Trick;

/// Routed nowhere in the model.
const NOWHERE: Ipv4Addr = Ipv4Addr::new(249, 1, 0, 0);
const FALSE_RISE: Micros = Micros(30_000);

/// What one colluder says about the members on whose panels it sits.
pub(crate) struct Rush {
    subjects: Vec<Subject>,
    publisher: Option<Subject>,
    /// The tricks against honest members that the coalition has. Each member is the victim of one.
    dealt: Vec<Trick>,
}

struct Subject {
    node: NodeId,
    address: Ipv4Addr,
    gateway: Ipv4Addr,
    parent: Ipv4Addr,
    router: Ipv4Addr,
}

impl Rush {
    pub fn new(plot: &Plot, me: NodeId) -> Self {
        let sits =
            |node: &&NodeId| plot.lots.panel(plot.network.host((**node).into()).address).any(|id| id == me);
        Self {
            subjects: plot
                .roster
                .ids()
                .iter()
                .filter(sits)
                .filter_map(|&it| Subject::new(plot, it))
                .collect(),
            publisher: Subject::new(plot, plot.busiest),
            dealt: [Trick::FalseParent, Trick::FalseNext, Trick::SplitEveryPanel, Trick::VetoEveryGate]
                .into_iter()
                .filter(|&it| plot.deals(it))
                .collect(),
        }
    }

    pub fn notes_for(&self, plot: &Plot, peer: NodeId) -> Vec<Note> {
        let Some(publisher) = &self.publisher else { return Vec::new() };
        let vote = |it: &Subject| Word {
            first: it.address,
            last: it.address,
            claim: it.claim(plot, publisher, &self.dealt, peer),
        };
        let votes: Vec<_> = self.subjects.iter().map(vote).collect();
        votes.chunks(MAX_WORDS).map(|votes| Note::Found(votes.to_vec())).collect()
    }
}

fn by_gateway(address: Ipv4Addr) -> Proof {
    Proof::Blind(Blind { address, door: Door::Echo })
}

impl Subject {
    /// As a trace from another city shows it.
    fn new(plot: &Plot, node: NodeId) -> Option<Self> {
        let (network, host) = (&plot.network, HostId::from(node));
        let outsider = network.host_ids().find(|&other| network.city_of(other) != network.city_of(host))?;
        let [parent, router] =
            network.trace(outsider, network.host(host).socket()).last_chunk()?.map(|it| it.address);
        Some(Self {
            node,
            address: network.host(host).address,
            gateway: network.subnet_of(host).gateway,
            parent,
            router,
        })
    }

    fn honest(&self) -> Claim {
        let hints = Hints { router: Some(self.router), parent: Some(self.parent), ..Hints::default() };
        Claim {
            proof: by_gateway(self.gateway),
            beacon: Some(self.parent),
            is_close: true,
            hints,
            rest: Some(Micros(0)),
            rise: Micros::ZERO,
            gap: None,
        }
    }

    fn claim(&self, plot: &Plot, publisher: &Self, dealt: &[Trick], peer: NodeId) -> Claim {
        use Trick::*;
        let honest = self.honest();
        let for_this_peer = Ipv4Addr::from_bits(NOWHERE.to_bits() + 1 + u32::from(peer.0));
        let upstream =
            |beacon| Claim { proof: Proof::Upstream(Shortfall::Silent), beacon: Some(beacon), ..honest };
        let Some(story) = plot.stories.get(&self.node) else {
            // Whatever else it says of an honest member, it says that its routers may be slow.
            let honest = Claim { rise: FALSE_RISE, ..honest };
            return match dealt.get(self.node.index() % dealt.len().max(1)) {
                Some(FalseParent) => Claim { beacon: Some(publisher.parent), ..honest },
                Some(FalseNext) => Claim { hints: publisher.honest().hints, ..upstream(publisher.parent) },
                Some(SplitEveryPanel) => {
                    Claim { proof: by_gateway(for_this_peer), beacon: Some(for_this_peer), ..honest }
                }
                Some(_) => Claim::bare(Proof::Nothing),
                None => honest,
            };
        };
        let distant = Self::new(plot, NodeId(story.seat().distant.0 as u16));
        let distant = distant.as_ref().map_or(honest, Self::honest);
        match story.seat().trick {
            Some(TwoFacedWays) => upstream(for_this_peer),
            Some(NoParent) => Claim { beacon: Some(self.router), ..honest },
            Some(NoNeighbour) => Claim { beacon: distant.beacon, ..honest },
            Some(DecoyNeighbour) => distant,
            Some(ExitNextDoor | ExitFromABlock | BorrowedExit) => Claim::bare(Proof::Nothing),
            Some(WaysRoundTheTown | SlowBranchTown | PackedPanel) => {
                let forged = story.told_to(plot.busiest.into(), &plot.network, Duration::ZERO);
                let beacon = forged.hops.iter().rev().nth(1).map(|hop| hop.address);
                Claim { proof: by_gateway(forged.gateway.unwrap_or(self.address)), beacon, ..honest }
            }
            _ => honest,
        }
    }
}
