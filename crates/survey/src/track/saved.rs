//! The measures that outlive a restart. Routes may have changed since, so none counts until it is borne out.

use std::net::Ipv4Addr;

use evencast_distance::Ttl;
use evencast_distance::gauge::{Census, Gauge};
use evencast_types::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use super::{RouteToSubnet, Tracker};

#[derive(Serialize, Deserialize)]
pub(crate) struct Measures {
    anchors: Vec<SavedAnchor>,
    census: Census,
}

#[derive(Serialize, Deserialize)]
struct SavedAnchor {
    address: Ipv4Addr,
    is_beacon: bool,
    gauge: Gauge,
    /// A member of each subnet whose way it was found on, and its depth on that way.
    ways: Vec<(NodeId, Ttl)>,
}

impl Tracker {
    pub fn save(&self) -> Measures {
        let anchors = self.anchors.iter().filter_map(|(&id, anchor)| {
            let ways =
                anchor.subnets.iter().map(|it| &self.subnets[it]).filter_map(|subnet| match subnet.way {
                    RouteToSubnet::By(own, ttl) if own == id => Some((subnet.peers[0], ttl)),
                    _ => None,
                });
            let (address, is_beacon) = (anchor.address, anchor.is_beacon);
            Some(SavedAnchor { address, is_beacon, gauge: anchor.gauge?, ways: ways.collect() })
        });
        Measures { anchors: anchors.collect(), census: self.census }
    }

    /// The saved findings must be in already, and no others but the venue file's.
    pub fn restore(&mut self, now: Instant, saved: Measures) {
        self.census = saved.census;
        for SavedAnchor { address, is_beacon, gauge, ways } in saved.anchors {
            let mut id = self.anchors_at(address).find(|it| is_beacon && self.anchors[it].is_beacon);
            for (peer, ttl) in ways {
                let subnet = self.peers.get(peer.index()).and_then(|peer| peer.subnet);
                if let Some(subnet) = subnet.filter(|it| self.subnets[it].finding.blind().is_some()) {
                    let anchor = *id.get_or_insert_with(|| self.add_anchor(now, address, is_beacon));
                    self.set_way(now, subnet, RouteToSubnet::By(anchor, ttl));
                    self.subnet_mut(subnet).is_open = true;
                }
            }
            if let Some(anchor) = id.and_then(|id| self.anchors.get_mut(&id)) {
                (anchor.gauge, anchor.quickest, anchor.is_stale) = (Some(gauge), Some(gauge.floor), true);
            }
        }
        // A router answers its pings wherever the way has gone since.
        self.subnets.values_mut().for_each(|subnet| subnet.is_unchecked = true);
        self.refresh_all();
    }
}
