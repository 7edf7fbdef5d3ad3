//! What the measures may know, and no node may.
//!
//! Delays here leave out jitter and queues, and follow the ECMP branch that orders take.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::network::Network;
use crate::route::Flow;
use crate::topology::{Broadcast, HostId, Role};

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

    /// The steady queues on the way.
    pub fn queued_ns(&self, from: HostId, to: HostId) -> u64 {
        self.span(self.host(from).router, self.host(to).router).queued_ns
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
        let last_hops = self.routers.iter().filter(|router| router.role == Role::LastHop).count();
        let size = format!("{} in {} cities, behind {last_hops} last hops", subnets.len(), cities.len());
        let mut parameters = vec![("map".into(), self.map.name().into()), ("subnets".into(), size)];
        parameters.extend(self.profile.parameters());
        parameters
    }
}
