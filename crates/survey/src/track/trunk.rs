//! Finds the link of this node's way out that has grown, where a near member may hang on any router of that way.
//!
//! No panel says where a member with a listed site, or with no blind address, has its last router. But a queue that it holds
//! delays every hop past its link alike, and none before. The first of those hops is then checked as a [`Border`]'s parent is.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, NodeId};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::Tracker;
use super::border::{Border, DEEPEST_BORDER, Grounds, IN_SITE};
use super::volley::Aim;

const LEAST_GROWTH: Micros = Micros(2000);
/// Between two traces, and in sweeps. Linux makes one error a second, and surveys need most of those.
const REST: (Duration, u32) = (Duration::from_secs(4), 3);
/// A link that has grown is still checked for this long once it is quick again. That doubles each time, up to this many
/// times, since a queue that comes back pays until two traces have met it.
const PROBATION: (Duration, u8) = (Duration::from_secs(30), 10);

#[derive(Default)]
pub(super) struct Trunk {
    /// The member that was the farthest. Its host sees none of these probes, unless the whole venue is within a few hops.
    target: Option<(NodeId, SocketAddrV4)>,
    /// The router at each depth, and its least round trip.
    hops: FxHashMap<Ttl, (Ipv4Addr, Micros)>,
    /// What the last trace showed.
    suspected: Option<Border>,
    trace_at: Instant,
    /// Since when the link that had grown has been quick again, and how many such links have been let go.
    quick_since: Option<Instant>,
    pardons: u8,
    /// The least credit of a listed member, where the roster cannot say how that lies to this node.
    pub nearest_listed: Option<Duration>,
}

impl Trunk {
    /// Whether a link that had grown, and now adds `excess`, need no longer be checked.
    pub fn pardons(&mut self, now: Instant, excess: Option<Micros>) -> bool {
        let is_quick = excess.is_some_and(|it| it < LEAST_GROWTH);
        self.quick_since = is_quick.then(|| self.quick_since.unwrap_or(now));
        let is_over = self.quick_since.take_if(|since| now >= *since + PROBATION.0 * (1 << self.pardons));
        self.pardons = PROBATION.1.min(self.pardons + u8::from(is_over.is_some()));
        is_over.is_some()
    }
}

impl Tracker {
    /// Traces the way out if that is due. True if it has. `listed` gives the credit of a member with a listed site.
    pub fn watch_trunk(&mut self, now: Instant, listed: impl Fn(NodeId) -> Option<Duration>) -> bool {
        if now < self.uplink.trunk.trace_at || !self.standings.is_trusted || self.me.is_none() {
            return false;
        }
        let rest = REST.0.max(self.turns.period() * REST.1);
        let credit = |id| self.roster.site(id).map_or(self.standings.one_way(id), |_| listed(id));
        let peers = || self.roster.ids().iter().copied().filter(|&id| !self.is_me(id));
        let sites = peers().filter(|&id| self.is_surveyed_itself() && self.roster.site(id).is_some());
        let nearest_listed = sites.filter_map(credit).min();
        let unplaced = peers().filter(|&id| self.may_hang_above(id)).filter_map(credit);
        let has_reason = unplaced.chain(nearest_listed).any(|it| it <= IN_SITE.one_way());
        let with_address = |id| Some((id, self.roster.member(id)?.address));
        let kept = self.uplink.trunk.target.filter(|&it| with_address(it.0) == Some(it));
        let target = kept.or_else(|| with_address(peers().max_by_key(|&id| credit(id))?));

        let (first, trunk) = (self.uplink.exit_depth() + 2, &mut self.uplink.trunk);
        if kept.is_none() {
            trunk.hops.clear();
        }
        (trunk.target, trunk.nearest_listed, trunk.trace_at) = (target, nearest_listed, now + rest);
        let Some((_, to)) = target.filter(|_| has_reason && first <= DEEPEST_BORDER + 1) else {
            return false;
        };
        // Nobody must be able to time a queue to fall between traces.
        trunk.trace_at = now + rest.mul_f64(self.rng.random_range(0.75..1.25));
        self.send_volley(Aim::Trunk, first.to(DEEPEST_BORDER + 1).map(|depth| Query::udp(to).at(depth)));
        true
    }

    pub(super) fn handle_trunk(&mut self, now: Instant, replies: &[(Query, Option<Heard>)]) {
        // A link that is checked already delays every hop past it.
        let known = self.uplink.growth(now).unwrap_or_default().max(Micros::ZERO);
        let own_link = self.uplink.unproven_link() - known;
        let mut grown: Option<(Border, Micros)> = None;
        for (depth, heard) in replies.iter().filter_map(|it| Some((it.0.ttl, it.1.filter(Heard::expired)?))) {
            let hop = self.uplink.trunk.hops.entry(depth).or_insert((heard.from, heard.rtt));
            *hop = (heard.from, if hop.0 == heard.from { hop.1.min(heard.rtt) } else { heard.rtt });
            let grounds = Grounds::Growth { calm: hop.1 - own_link, was: hop.1 };
            let border = (!heard.from.is_private()).then_some(Border {
                grounds,
                depth: depth - 1,
                parent: heard.from,
            });
            grown = match heard.rtt > hop.1 + known + LEAST_GROWTH {
                true => grown.or(border.zip(Some(heard.rtt))),
                // A host can pose as a hop that has not grown, but cannot answer through a queue sooner than the router
                // at its end. Only such an answer shows that the router has merely turned slow.
                false => grown.filter(|&(_, rtt)| heard.rtt + Micros::NOISE >= rtt),
            };
        }
        let grown = grown.map(|it| it.0).filter(|_| self.uplink.queue(now) == Micros::ZERO);
        let earlier = std::mem::replace(&mut self.uplink.trunk.suspected, grown);
        match grown {
            Some(border) if earlier.is_some_and(|it| it.parent == border.parent) => self.try_ways_out(border),
            Some(_) => self.uplink.demand_check(),
            None => {}
        }
    }
}
