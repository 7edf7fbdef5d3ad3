//! Members that this host's netmask puts on its own link.
//!
//! They are due no credit, so nothing need wait for them. But a router may answer ARP for the far parts of a wide subnet.
//! So outside this host's own block the netmask is only a guess, until a panel or a survey from here has tested it.

use std::net::Ipv4Addr;

use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;

use super::draw::Block;
use super::{Event, Panels, Seat, Status};
use crate::finding::Finding;
use crate::{Claim, Proof};

pub(super) fn is_lone_guess(finding: &Finding) -> bool {
    finding.is_own && finding.proof == Proof::OnLink
}

impl Panels {
    pub fn set_own_subnet(&mut self, subnet: Ipv4Net) {
        self.own_subnet = Some(subnet);
        self.by_address.clone().into_iter().for_each(|(address, id)| self.guess(address, id));
    }

    fn is_own_block(&self, block: Block) -> bool {
        self.roster.member(self.me).is_some_and(|me| Block::of(*me.address.ip()) == block)
    }

    pub(super) fn guess(&mut self, address: Ipv4Addr, id: NodeId) {
        let is_in_subnet = self.own_subnet.is_some_and(|it| it.contains(&address));
        if is_in_subnet && id != self.me && self.status(id) < Status::Proven {
            self.accept(id, Finding::alone(Claim::bare(Proof::OnLink)), Status::Proven);
            if !self.is_own_block(Block::of(address)) && !self.roster.bars(id) {
                self.guessed.insert(id);
            }
        }
    }

    /// This node has surveyed the member. If it met a router, the member is judged as if the netmask had said nothing.
    pub(super) fn end_guess(&mut self, now: Instant, address: Ipv4Addr, id: NodeId, claim: &Claim) {
        if self.guessed.remove(&id) && !claim.has_met_no_router() {
            self.seats[id.index()] = Seat::default();
            self.events.push_back(Event::Finding(id));
            let block = Block::of(address);
            let is_over = !self.open.contains_key(&block);
            if is_over || self.tallies.contains_key(&block) {
                self.judge(now, block, &[(address, id)], is_over);
            }
        }
    }

    /// How many members may yet turn out to lie past a router. If members `answer_from_afar`, this host's own block counts too.
    pub fn count_guessed_on_link(&self, answer_from_afar: bool) -> usize {
        let Some(subnet) = self.own_subnet.filter(|it| it.prefix_len() < 24 || answer_from_afar) else {
            return 0;
        };
        // A firewall can hide every router from this node's own survey, so the panel has its time even after that.
        let awaits_panel = |id| {
            let is_guess = |(held, status)| status == Status::Proven && is_lone_guess(held);
            !self.guessed.contains(&id) && self.finding(id).is_some_and(is_guess)
        };
        let counts =
            |block: Block| answer_from_afar || (subnet.contains(&block.first()) && !self.is_own_block(block));
        let open = self.open.keys().filter(|&&block| counts(block));
        self.guessed.len()
            + open.flat_map(|&block| self.members_of(block)).filter(|it| awaits_panel(it.1)).count()
    }
}
