//! The senders that check one router for a queue share its budget for that.
//!
//! In a venue of 100 or more, each tells the others when it has orders to send. Counting only their orders would leave each to think
//! itself alone while all begin together, or while their orders are refused.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::note::Note;
use super::pace::BUSY_SHARE;
use super::places::Place;
use super::{Listed, Peer};
use crate::Micros;

/// A peer's orders fade over so many reviews.
const FLOW_MEMORY: f32 = 8.0;
/// What that memory keeps of one.
const ORDER_A_MINUTE_AGO: f32 = 0.0003;
/// A claim counts as this much of an order, and is repeated before it has faded.
const CLAIM: (f32, Duration) = (0.5, Duration::from_secs(40));
/// A fifth of so many may share an anchor, and each would check it twelve times a second.
const FEWEST_TO_CLAIM: usize = 100;
/// With no anchor to tell, members this near may have the same second hop.
const SAME_TOWN: Micros = Micros(4000);

impl Listed {
    fn is_fellow(&self, peer: &Peer) -> bool {
        let is_near = |place: &Place| match self.exit.anchor {
            Some(own) => place.facts.anchors.first().is_some_and(|it| it.address == own),
            None => place.standing.credit.is_some_and(|it| it <= SAME_TOWN),
        };
        peer.is_next_door || peer.place.is_some_and(|key| is_near(&self.places[&key]))
    }

    pub(super) fn count_fellows(&mut self) {
        if !self.pace.is_busy() && !self.uplink.is_shared(self.now) {
            return;
        }
        // A sender takes itself to be busy after one second with twice that share.
        let busy = self.peers.iter().map(|it| it.orders).sum::<f32>() * BUSY_SHARE as f32 * 2.0 / FLOW_MEMORY;
        let fellows =
            |least: f32| self.peers.iter().filter(|it| it.orders > least && self.is_fellow(it)).count();
        self.uplink.set_fellows(fellows(busy.max(CLAIM.0)) as u32, fellows(ORDER_A_MINUTE_AGO));
        self.peers.iter_mut().for_each(|it| it.orders -= it.orders / FLOW_MEMORY);
    }

    /// This node has been offered an order.
    pub(super) fn claim_checks(&mut self, now: Instant) {
        if now < self.claim_at || self.pace.members < FEWEST_TO_CLAIM || !self.uplink.is_shared(now) {
            return;
        }
        self.claim_at = now + CLAIM.1;
        let fellows = self.roster.ids().iter().filter(|id| self.is_fellow(&self.peers[id.index()]));
        for to in fellows.copied().collect::<Vec<_>>() {
            self.tell(to, Note::Checks);
        }
    }

    pub(super) fn handle_claim(&mut self, from: NodeId) {
        let Some(&peer) = self.peers.get(from.index()).filter(|it| self.is_fellow(it)) else { return };
        self.peers[from.index()].orders = peer.orders.max(CLAIM.0);
        if peer.orders <= ORDER_A_MINUTE_AGO {
            self.uplink.add_fellow();
        }
    }
}
