//! What the measures may know, and no node may.
//!
//! Delays here leave out jitter and queues, and follow the ECMP branch that orders take.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::network::{Network, Target};
use crate::route::Flow;
use crate::topology::{Broadcast, CityId, Host, HostId, Role, RouterId};

/// Straight fibre between two buildings of one city.
const ACROSS_TOWN_NS: u64 = 25_000;

/// What makes a host's distance hard to prove, the gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    HiddenCloud,
    Silent,
    Slow,
    RateLimited,
    NoBlindAddress,
    TtlFirst,
    Filtered,
    Split,
    Private,
    IgnoresPing,
}

impl Obstacle {
    pub fn name(self) -> &'static str {
        match self {
            Self::HiddenCloud => "cloud with hidden routers",
            Self::Silent => "silent last hop",
            Self::Slow => "slow last hop",
            Self::RateLimited => "rate-limited last hop",
            Self::NoBlindAddress => "no blind address",
            Self::TtlFirst => "last hop checks TTL first",
            Self::Filtered => "filter on .255",
            Self::Split => "split /24",
            Self::Private => "private last hop",
            Self::IgnoresPing => "last hop ignores ping",
        }
    }
}

/// Why even a perfect estimate is not the one-way delay. The three add up to the difference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Causes {
    pub access_ns: i64,
    pub asymmetry_ns: i64,
    pub ecmp_ns: i64,
}

impl Network {
    pub fn one_way_ns(&self, from: HostId, to: HostId) -> u64 {
        let (sender, receiver) = (self.host(from), self.host(to));
        let span = self.span(sender.router, receiver.router);
        let routed_ns = self.taken_ns(span, Flow::udp(sender.socket(), receiver.socket()));
        u64::from(sender.access_ns) + routed_ns + u64::from(receiver.access_ns)
    }

    pub fn round_trip_ns(&self, a: HostId, b: HostId) -> u64 {
        self.one_way_ns(a, b) + self.one_way_ns(b, a)
    }

    /// Half the round trip to `to`'s real last router: out as the orders go, and back by the quickest branch.
    pub fn last_router_ns(&self, from: HostId, to: HostId) -> u64 {
        let (sender, receiver) = (self.host(from), self.host(to));
        let out_ns = self.one_way_ns(from, to) - u64::from(receiver.access_ns);
        let back_ns = self.span(receiver.router, sender.router).links_ns + u64::from(sender.access_ns);
        (out_ns + back_ns) / 2
    }

    /// The same by the quickest branch both ways, which is what a sender that picks its source port aims for.
    pub fn quickest_last_router_ns(&self, from: HostId, to: HostId) -> u64 {
        let (sender, receiver) = (self.host(from), self.host(to));
        let links_ns = |from: &Host, to: &Host| self.span(from.router, to.router).links_ns;
        u64::from(sender.access_ns) + (links_ns(sender, receiver) + links_ns(receiver, sender)) / 2
    }

    /// What an oracle could credit that knew which hop comes before `to`'s last router, and nothing that
    /// the venue file vouches for: half the round trip to that hop, but no more than [`Self::last_router_ns`].
    pub fn oracle_ns(&self, from: HostId, to: HostId) -> u64 {
        let (sender, receiver) = (self.host(from), self.host(to));
        let path = self.path_from(sender, Target::Host(to), Flow::udp(sender.socket(), receiver.socket()));
        let Some(before) = path.iter().rev().nth(1) else { return 0 };
        let out_ns = before.at_ns - self.span(sender.router, before.router).queued_ns.min(before.at_ns);
        let round_trip_ns = out_ns + self.span(before.router, sender.router).links_ns;
        (u64::from(sender.access_ns) + round_trip_ns / 2).min(self.last_router_ns(from, to))
    }

    /// How many routers of its site a packet for the host passes. `None` where there are no sites.
    pub fn site_depth(&self, host: HostId) -> Option<usize> {
        let mut upwards = self.ancestry(self.host(host).router);
        upwards.position(|id| self.router(id).role == Role::Border).map(|above| above + 1)
    }

    /// The round trip between two cities: the map's, or else the median over their sites' border routers.
    pub fn between_cities_ns(&self, a: CityId, b: CityId) -> u64 {
        let borders = |city| {
            let routers = self.routers.iter().zip(0..);
            routers
                .filter(move |(it, _)| it.role == Role::Border && it.city == city)
                .map(|(_, id)| RouterId(id))
        };
        let ends: Vec<_> = borders(b).collect();
        let pairs = borders(a).flat_map(|a| ends.iter().map(move |&b| (a, b)));
        let mut all: Vec<_> =
            pairs.map(|(a, b)| self.span(a, b).links_ns + self.span(b, a).links_ns).collect();
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or(2 * u64::from(self.map.one_way_ns(a, b)))
    }

    /// The longest way that providers take between two hosts' sites. Zero where there are none.
    pub fn longest_crossing_ns(&self) -> u32 {
        let Some(transit) = &self.transit else { return 0 };
        let sites: BTreeSet<_> = self.hosts.iter().map(|host| self.router(host.router).terminal).collect();
        let pairs = sites.iter().flat_map(|&a| sites.iter().map(move |&b| (a, b)));
        pairs.map(|(a, b)| transit.crossing(a, b).delay_ns).max().unwrap_or(0)
    }

    /// The steady queues on the way.
    pub fn queued_ns(&self, from: HostId, to: HostId) -> u64 {
        self.span(self.host(from).router, self.host(to).router).queued_ns
    }

    /// Whether a queue delays all that comes to the host from outside its site.
    pub fn has_queue_before(&self, host: HostId) -> bool {
        self.ancestry(self.host(host).router).any(|id| self.router(id).queue.down_ns > 0)
    }

    /// Whether the host is behind a link that has a steady queue, in either direction.
    pub fn is_behind_a_queue(&self, host: HostId) -> bool {
        let queue = self.reach[self.host(host).router.index()].queue;
        queue.up_ns + queue.down_ns > 0
    }

    /// The steady queues that all from the host meets on its way out of its site.
    pub fn outward_queue_ns(&self, host: HostId) -> u32 {
        self.reach[self.host(host).router.index()].queue.up_ns
    }

    pub fn causes(&self, from: HostId, to: HostId) -> Causes {
        let (sender, receiver) = (self.host(from), self.host(to));
        let span = self.span(sender.router, receiver.router);
        let branch_ns = self.taken_ns(span, Flow::udp(sender.socket(), receiver.socket())) - span.links_ns;
        let (access_ns, ecmp_ns) = (i64::from(receiver.access_ns), branch_ns as i64 / 2);
        let whole_ns = self.one_way_ns(from, to) as i64 - self.last_router_ns(from, to) as i64;
        Causes { access_ns, asymmetry_ns: whole_ns - access_ns - ecmp_ns, ecmp_ns }
    }

    /// Whether the host's last hop reports expired probes, without added delay or a low limit.
    pub fn answers_promptly(&self, host: HostId) -> bool {
        self.obstacle(host).is_none_or(|gravest| gravest > Obstacle::RateLimited)
    }

    /// The gravest of [`Self::obstacles`].
    pub fn obstacle(&self, host: HostId) -> Option<Obstacle> {
        self.obstacles(host).next()
    }

    pub fn obstacles(&self, host: HostId) -> impl Iterator<Item = Obstacle> + use<> {
        let subnet = self.subnet_of(host);
        let router = self.router(subnet.router);
        let behaviour = router.behaviour;
        let no_blind = behaviour.broadcast == Broadcast::Forward || subnet.routed_to.is_some();
        [
            (Obstacle::HiddenCloud, router.hidden),
            (Obstacle::Silent, behaviour.silent),
            (Obstacle::Slow, behaviour.slow_ns > 0),
            (Obstacle::RateLimited, behaviour.limit_per_s.is_some()),
            (Obstacle::NoBlindAddress, no_blind),
            (Obstacle::TtlFirst, behaviour.ttl_first),
            (Obstacle::Filtered, subnet.filtered),
            (Obstacle::Split, subnet.split),
            (Obstacle::Private, behaviour.private),
            (Obstacle::IgnoresPing, behaviour.ignores_ping),
        ]
        .into_iter()
        .filter_map(|(obstacle, holds)| holds.then_some(obstacle))
    }

    /// A line as fast as straight fibre.
    pub fn private_line_ns(&self, a: HostId, b: HostId) -> u64 {
        if self.host(a).router == self.host(b).router {
            return 0;
        }
        u64::from(self.map.way(self.city_of(a), self.city_of(b)).straight_ns).max(ACROSS_TOWN_NS)
    }

    /// The profile's values and the size of this network, as a report prints them.
    pub fn parameters(&self) -> Vec<(String, String)> {
        let subnets: BTreeSet<_> = self.hosts.iter().map(|host| host.subnet).collect();
        let cities: BTreeSet<_> = self.host_ids().map(|host| self.city_of(host)).collect();
        let last_hops = self.hosts.iter().map(|host| host.router).collect::<BTreeSet<_>>().len();
        let size = format!("{} in {} cities, behind {last_hops} last hops", subnets.len(), cities.len());
        let mut parameters = vec![("map".into(), self.map.name().into()), ("subnets".into(), size)];
        parameters.extend(self.profile.parameters());
        parameters
    }
}
