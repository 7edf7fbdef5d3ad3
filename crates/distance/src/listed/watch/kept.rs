//! The findings that outlive a restart, and a change of a site's facts.
//!
//! A shortfall that most watchers see needs no keeping, since a site has no credit until its route is seen again. But a
//! delay, a sender's own shortfall and an address that is astray all lie on a route that most watchers see as listed. So
//! a node goes by those until they are refuted, and as a watcher it repeats them until it has looked for itself.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::word::{ANY_DISTANCE, Left, Parting};
use crate::Micros;
use crate::listed::Listed;
use crate::listed::places::Key;

/// Each only lowers a credit, so one that has grown stale makes a peer late for a while, and never early.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    places: Vec<Kept>,
    astray: Vec<(NodeId, Ipv4Addr, Parting)>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::listed) struct Kept {
    key: Key,
    delay: Micros,
    own: Option<Left>,
}

impl Listed {
    /// `None` if there are none.
    pub fn findings(&self) -> Option<Findings> {
        let astray = self.roster.members().filter_map(|member| {
            Some((member.id, *member.address.ip(), self.peers[member.id.index()].told_astray?))
        });
        let places = self.places.keys().filter_map(|&key| self.keep_finding(key)).collect();
        Some(Findings { places, astray: astray.collect() }).filter(|it| *it != Findings::default())
    }

    /// Takes up what this node had found before it was restarted.
    pub fn restore(&mut self, Findings { places, astray }: Findings) {
        for (id, address, parting) in astray {
            let is_same = self.roster.member(id).is_some_and(|it| *it.address.ip() == address);
            if let Some(peer) = self.peers.get_mut(id.index()).filter(|it| is_same && it.place.is_some()) {
                (peer.told_astray, peer.astray) = (Some(parting), Some(parting));
                self.watch.once_astray.insert(id);
            }
        }
        for kept in places {
            // Only a look of its own could take its own shortfall back.
            let own = kept.own.filter(|_| self.watch.find(kept.key).is_some());
            self.uphold(Kept { own, ..kept });
        }
        self.watch.duties.clear();
        self.draw_watchers();
        self.settle();
    }

    pub(in crate::listed) fn keep_finding(&self, key: Key) -> Option<Kept> {
        let finding = &self.places[&key].finding;
        let (delay, own) = (finding.delay(), finding.own());
        (delay > Micros::ZERO || own.is_some()).then_some(Kept { key, delay, own })
    }

    /// A shortfall from an anchor that is no longer listed has been mended.
    pub(in crate::listed) fn uphold(&mut self, Kept { key, delay, own }: Kept) {
        let Some(place) = self.places.get(&key).filter(|it| it.facts.has_gateway) else { return };
        let own = own.filter(|left| place.anchor().is_some_and(|it| it.address == left.station));
        self.take_count(key, None, delay.clamp(Micros::ZERO, ANY_DISTANCE));
        self.take_own_shortfall(key, own);
    }
}
