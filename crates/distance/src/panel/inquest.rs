//! A panel's members tell each other their ways to a member, and each votes for the gate that they show.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;

use super::draw::Block;
use super::duty::Reason;
use super::gate::{Ruling, Ways};
use super::{Event, Panels, Status, schedule};
use crate::Defence;
use crate::note::{MOST_HOPS, Note, Vote, Way};

/// This many ranks beyond the smallest quorum vote at once. The rest speak only if those were too few.
const SPARE_RANKS: usize = 4;

#[derive(Default)]
pub(super) struct Inquest {
    ways: Ways,
    pub ruling: Option<Ruling>,
    /// Every rank has had its turn.
    is_over: bool,
}

impl Panels {
    pub fn pinned_subnet(&self, id: NodeId) -> Option<Ipv4Net> {
        self.roster.note_on(id).filter(|note| note.pinned).map(|note| note.prefix.trunc())
    }

    /// Nobody vouches for the member's subnet, so its gate is what stands in for it.
    pub(super) fn needs_a_gate(&self, id: NodeId) -> bool {
        self.defences.has(Defence::Gate) && self.pinned_subnet(id).is_none()
    }

    /// Whether this node's part is to trace the way, and not to survey the subnet.
    pub(super) fn is_traced_by_panel(&self, id: NodeId) -> bool {
        self.needs_a_gate(id) && self.inquests.get(&id).is_none_or(|it| it.ruling != Some(Ruling::NoTown))
    }

    pub(super) fn has_traced(&self, id: NodeId) -> bool {
        self.inquests.get(&id).is_some_and(|it| it.ways.of(self.me).is_some())
    }

    /// Some member's panel is still tracing, so more of this node's votes are about to follow.
    pub(super) fn awaits_a_ruling(&self) -> bool {
        self.inquests
            .iter()
            .any(|(id, it)| it.ruling.is_none() && self.seats[id.index()].status < Status::Placed)
    }

    pub(super) fn share_way(&mut self, now: Instant, address: Ipv4Addr, way: Way) {
        let way = self.exits.strip(address, way);
        let note = Note::Way { to: address, way: way.clone() }.encode();
        let others = self.draw.members_for(address).filter(|&id| id != self.me);
        self.events.extend(others.map(|id| Event::Note(id, note.clone())));
        self.handle_way(now, self.me, address, way);
    }

    /// For a member of the same panels that started late, or lost a note.
    pub(super) fn share_ways_again(&mut self, peer: NodeId) {
        let mut open: Vec<_> =
            self.inquests.iter().filter(|(id, _)| self.seats[id.index()].status < Status::Placed).collect();
        open.sort_unstable_by_key(|(id, _)| **id);
        for (&id, inquest) in open {
            if let (Some(way), Some(member)) = (inquest.ways.of(self.me), self.roster.member(id))
                && self.draw.panel(Block::of(*member.address.ip())).rank(peer).is_some()
            {
                let note = Note::Way { to: *member.address.ip(), way: way.clone() };
                self.events.push_back(Event::Note(peer, note.encode()));
            }
        }
    }

    pub fn handle_way(&mut self, now: Instant, voter: NodeId, address: Ipv4Addr, way: Way) {
        let panel = self.draw.panel(Block::of(address));
        if panel.rank(voter).and(panel.rank(self.me)).is_none()
            || way.home.len().max(way.away.len()) > MOST_HOPS
        {
            return;
        }
        for index in self.members_in(address, address) {
            let id = self.by_address[index].1;
            if self.needs_a_gate(id) && self.seats[id.index()].status != Status::Given {
                self.inquests.entry(id).or_default().ways.add(voter, way.clone());
                self.rule(now, address, id);
            }
        }
    }

    /// Every rank has had its turn.
    pub(super) fn close_inquests(&mut self, now: Instant, block: Block) {
        for (address, id) in self.members_of(block).to_vec() {
            if self.needs_a_gate(id) && self.draw.panel(block).rank(self.me).is_some() {
                self.inquests.entry(id).or_default().is_over = true;
                self.rule(now, address, id);
                self.plan_retrace(now, address, id);
            }
        }
    }

    /// Silence that hid the member may end, so its panel keeps trying.
    fn plan_retrace(&mut self, now: Instant, address: Ipv4Addr, id: NodeId) {
        if self.seats[id.index()].status < Status::Proven && self.is_traced_by_panel(id) {
            let wait = self.retrace_wait();
            self.duties.plan(now + wait, Reason::Retrace, address);
        }
    }

    pub(super) fn retrace(&mut self, now: Instant, address: Ipv4Addr) {
        for index in self.members_in(address, address) {
            let id = self.by_address[index].1;
            if self.seats[id.index()].status < Status::Proven && self.inquests.contains_key(&id) {
                self.start(now, Reason::Retrace, address, None);
                return self.plan_retrace(now, address, id);
            }
        }
    }

    fn rule(&mut self, now: Instant, address: Ipv4Addr, id: NodeId) {
        let panel = self.draw.panel(Block::of(address));
        let is_unproven = self.seats[id.index()].status == Status::Disputed;
        let is_open =
            |it: &&mut Inquest| it.ruling.is_none_or(|ruling| is_unproven && ruling != Ruling::NoTown);
        let Some(inquest) = self.inquests.get_mut(&id).filter(is_open) else { return };
        let ruling = inquest.ways.rule(panel, inquest.is_over).filter(|&it| Some(it) != inquest.ruling);
        let (Some(ruling), Some(rank)) = (ruling, panel.rank(self.me)) else { return };
        inquest.ruling = Some(ruling);
        match ruling {
            Ruling::Found(finding) => {
                let vote = Vote { first: address, last: address, finding };
                match rank.checked_sub(self.draw.smallest_quorum() + SPARE_RANKS) {
                    Some(place) if self.seats[id.index()].status < Status::Placed => {
                        self.duties.keep(vote);
                        let wait = self.duties.gathering + Duration::from_millis(100) * (8 + place as u32);
                        self.duties.plan(now + wait, Reason::Speak, address);
                    }
                    _ => self.cast(now, vote),
                }
            }
            Ruling::NoTown => {
                let reason = if self.seats[id.index()].status < Status::Placed {
                    Reason::Vote
                } else {
                    Reason::Review
                };
                let turn = schedule::turn_for(self.open.len());
                self.plan_vote(now, reason, Block::of(address), rank, turn);
            }
        }
    }
}
