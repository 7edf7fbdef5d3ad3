//! What a look is told of its site and its lot.

use std::net::Ipv4Addr;
use std::time::Duration;

use crate::listed::scouts::NEWS;
use crate::listed::walk::Way;
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// What this node knows of the site as a sender.
#[derive(Clone, Copy)]
pub(super) struct Ground {
    pub gateway: Ipv4Addr,
    pub station: Ipv4Addr,
    /// The least round trip to the station, less its listed slowness.
    pub distance: Option<Micros>,
    /// What a route that misses the station forfeits besides: its vouched length, but for the last link.
    pub forfeit: Micros,
    /// How far past the station the roster puts the hop before the gateway.
    pub onward: Micros,
    /// The vouched round trip of the last link, and the station's listed slowness.
    pub last_link: Micros,
    pub slow_hop: Micros,
    /// How much ECMP may add to a round trip.
    pub slack: Micros,
    /// And how much a branch to the station may save, while this node is still looking for those.
    pub unsounded: Micros,
    /// What the credit already leaves out for a quicker branch that has not been met.
    pub doubt: Micros,
    /// About where the station is on the route.
    pub depth: Option<Ttl>,
    /// The route that this node has traced for itself, if the site has no anchor.
    pub way: Option<Way>,
    /// The silent depth between that route's end and the gateway, if it is worth pressing on there.
    pub hidden: Option<Ttl>,
    /// A tiny venue waits for that hop, though nobody gains by its absence. Its senders also use up most of a router's errors.
    pub is_tiny: bool,
    /// Whether the station's address can be probed, whether it should be echoed first, and whether its echoes have stopped.
    pub is_public: bool,
    pub wants_echo: bool,
    pub has_died: bool,
    /// The station has just begun to miss echoes, which no flood explains. The look then waits for no probe to end.
    pub is_urgent: bool,
    pub may_be_cut: bool,
    pub is_flooded: bool,
    /// The same, or the look at another site of the lot has found the station to make no errors.
    pub is_mute: bool,
    /// Senders may have yet to count the site's first sight, so a watcher that has had one stands by it.
    pub is_awaited: bool,
    /// The lot's probes that have drawn nothing since this site's silence began.
    pub silences: u32,
    /// The part of the lease that silence has used.
    pub patience_used: f64,
    /// Between two looks that find nothing.
    pub rest: Duration,
}

impl Ground {
    /// The most that the hop before the gateway can take to answer, if the route passes the station. `None` if this node's
    /// own trace has ended short of that hop, or its route need not pass the station.
    pub fn farthest_hop(&self) -> Option<Micros> {
        let is_placed = self.way.is_none_or(|way| way.is_last);
        let distance = self.distance.filter(|&it| is_placed && it > Micros::ZERO)?;
        Some(distance + self.forfeit + self.leeway())
    }

    /// How much later than its distance explains a router may answer on an honest route.
    pub fn leeway(&self) -> Micros {
        NEWS + self.slack.max(self.unsounded)
    }

    /// Whether a probe has ended where this node's own trace met nothing, so that the trace is out of date.
    pub fn is_outrun_by(&self, query: Query, heard: Heard) -> bool {
        // A router before the hop that only answers late shows nothing, while that hop is in no doubt.
        let is_farther = |(way, distance): (Way, Micros)| {
            let may_replace = way.depth < query.ttl || self.has_died || self.may_be_cut;
            may_replace && way.hop != heard.from && distance + NEWS + self.slack < heard.rtt
        };
        let is_hidden = |last: Ttl| query.ttl <= last && self.way.is_none_or(|way| way.depth < query.ttl);
        self.hidden.is_some_and(is_hidden)
            || (heard.expired() && self.way.zip(self.distance).is_some_and(is_farther))
    }
}
