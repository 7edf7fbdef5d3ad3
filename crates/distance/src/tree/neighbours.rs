//! Peers behind this node's own gate. The way to one behind the same last router never gets as far as
//! the gate, so crediting that would send it its copy early.

use std::net::Ipv4Addr;

use evencast_types::{Instant, NodeId};

use super::{HopId, Key, Tree};
use crate::Beacon;
use crate::survey::OWN_HOPS;

impl Tree {
    /// This node's gate, and the address of the router one hop nearer, if that is known.
    /// If no panel has found it, `near` is taken for it when that is on the way out of town.
    fn own_gate(&self, near: HopId) -> Option<(HopId, Option<Ipv4Addr>)> {
        let me = self.peers.get(self.me.index())?;
        if me.hop.is_none() {
            return self.hop(near).measured.gauge.filter(|gauge| gauge.hops < OWN_HOPS).map(|_| (near, None));
        }
        let own = self.hop(me.hop?);
        Some(own.parent.map_or((me.hop?, me.next), |parent| (parent, own.address)))
    }

    /// Whether the way to a peer that is timed at `timed` may turn before it gets there.
    pub(super) fn may_be_nearer(&self, id: NodeId, timed: HopId) -> bool {
        let peer = self.peers[id.index()];
        let is_at_home = self.hop(timed).measured.gauge.is_some_and(|gauge| gauge.hops <= OWN_HOPS);
        // Nothing is known of the way on from a router that this node's own way out may pass.
        if is_at_home && self.is_transit(timed) && !peer.has_gate {
            return true;
        }
        let Some((gate, own_next)) = self.own_gate(timed).filter(|_| self.is_transit(timed)) else {
            return false;
        };
        let is = |hop, address: Option<Ipv4Addr>| address.is_some() && self.hop(hop).address == address;
        match (peer.next, own_next) {
            (next, _) if gate != timed => is(gate, next) || is(timed, own_next),
            (Some(next), Some(own_next)) => next == own_next,
            (Some(next), None) => !self.lies_beyond_gate(next, gate),
            (None, _) => true,
        }
    }

    fn lies_beyond_gate(&self, address: Ipv4Addr, gate: HopId) -> bool {
        let hops = |id: HopId| Some(self.hop(id).measured.gauge?.hops);
        let own_hops = self.by_key.get(&Key { address, within: None }).and_then(|&id| hops(id));
        own_hops.zip(hops(gate)).is_some_and(|(own_hops, gate_hops)| own_hops > gate_hops)
    }

    /// If this node's router kept silent for its panel, as any colluder can make it, then a ping to each
    /// neighbour's shows which are others.
    pub(super) fn meet_neighbours(&mut self, now: Instant, heard: HopId) {
        if self.own_gate(heard) == Some((heard, None)) {
            for peer in self.hop(heard).peers.clone() {
                if let Some(address) = self.peers[peer.index()].next.filter(|next| !next.is_private()) {
                    self.find_or_add(
                        now,
                        Key { address, within: None },
                        Beacon { address, echo: true },
                        Some(address),
                    );
                }
            }
        }
    }
}
