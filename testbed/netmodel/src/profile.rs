//! The fixed descriptions of a world.

use serde::Serialize;

use crate::hiccups::Hiccups;
use crate::map::HOME_SHARE;

/// What befalls a packet on its way, end to end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Weather {
    pub loss: f64,
    /// The share of packets that are held for up to [`Weather::LAG_NS`], so that others pass them.
    pub reorder: f64,
    /// The share of packets that arrive twice, up to [`Weather::LAG_NS`] apart.
    pub duplicate: f64,
    /// The mean of an exponential delay.
    pub jitter_ns: u32,
}

impl Weather {
    pub const LAG_NS: u32 = 10_000_000;
}

/// The shapes of the sites between which providers route. Shares leave clouds out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Sites {
    /// The shares of subnets whose site is one, two and three routers deep.
    pub shallow: [f64; 3],
    /// How deep the other sites are.
    pub deep: (u8, u8),
    /// How many routers stand side by side in each inner tier of a deep site.
    pub widths: (u8, u8),
    /// The share of sites that number their links privately, each from the same range.
    pub private: f64,
    /// The share of border routers that have both a subnet and routers behind them.
    pub tenants: f64,
}

/// Shares are from 0 to 1, and ranges inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Profile {
    pub name: &'static str,
    pub weather: Weather,
    pub host_mbit_s: u32,
    pub access_ns: (u32, u32),
    /// Drawn afresh for each reply.
    pub icmp_ns: (u32, u32),
    pub hiccups: Hiccups,
    pub home_share: f64,
    pub subnets_per_node: f64,
    /// Whether all subnets hold as many members, and not a few of them most.
    pub even_subnets: bool,
    pub last_hops_per_node: f64,
    pub prefix_lens: (u8, u8),
    /// With these, providers route between sites. Without, trunks join cities of one shape.
    pub sites: Option<Sites>,
    /// The share of the addresses around members that are hosts which answer ping.
    pub neighbours: f64,
    /// The share of honest probes that a flooded router still answers.
    pub flood_leak: f64,

    // Shares of paths.
    /// One way is more than a tenth away from half the round trip.
    pub asymmetric: f64,
    pub ecmp: f64,
    pub mpls: f64,

    // Shares of routers.
    pub short_quote: f64,

    // Shares of last hops.
    /// Over 1 ms from the hop before.
    pub remote: f64,
    pub silent: f64,
    pub ignores_ping: f64,
    pub slow: f64,
    pub slow_ns: (u32, u32),
    pub rate_limited: f64,
    pub limit_per_s: u32,
    pub private: f64,
    pub no_neighbours: f64,

    // Shares of subnets.
    pub split: f64,
    pub no_blind: f64,
    pub ttl_first: f64,
    pub filtered: f64,
    /// The gateway has the last usable address, not the first.
    pub gateway_last: f64,

    // Shares of nodes.
    pub cloud: f64,
}

impl Profile {
    pub const CLEAN: Self = Self {
        name: "clean",
        weather: Weather { loss: 0.0001, reorder: 0.0, duplicate: 0.0, jitter_ns: 20_000 },
        host_mbit_s: 25_000,
        access_ns: (125_000, 175_000),
        icmp_ns: (20_000, 200_000),
        hiccups: Hiccups::NONE,
        home_share: HOME_SHARE,
        subnets_per_node: 0.45,
        even_subnets: false,
        last_hops_per_node: 0.25,
        prefix_lens: (24, 24),
        sites: None,
        neighbours: 0.0,
        flood_leak: 0.01,
        asymmetric: 0.0,
        ecmp: 0.0,
        mpls: 0.0,
        short_quote: 0.0,
        remote: 0.1,
        silent: 0.0,
        ignores_ping: 0.0,
        slow: 0.0,
        slow_ns: (1_000_000, 20_000_000),
        rate_limited: 0.0,
        limit_per_s: 10,
        private: 0.0,
        no_neighbours: 0.0,
        split: 0.0,
        no_blind: 0.0,
        ttl_first: 0.0,
        filtered: 0.0,
        gateway_last: 0.0,
        cloud: 0.0,
    };

    pub const INTERNET: Self = Self {
        name: "internet",
        weather: Weather { loss: 0.001, ..Self::CLEAN.weather },
        access_ns: (125_000, 600_000),
        prefix_lens: (22, 29),
        asymmetric: 0.12,
        ecmp: 0.4,
        mpls: 0.44,
        short_quote: 0.46,
        silent: 0.17,
        ignores_ping: 0.2,
        slow: 0.05,
        rate_limited: 0.05,
        private: 0.1,
        split: 0.17,
        no_blind: 0.1,
        ttl_first: 0.05,
        filtered: 0.05,
        gateway_last: 0.25,
        cloud: 0.1,
        ..Self::CLEAN
    };

    /// Twenty members in each subnet, and half of the venue in one city.
    pub const CROWDED: Self = Self {
        name: "crowded",
        home_share: 0.5,
        subnets_per_node: 0.05,
        even_subnets: true,
        last_hops_per_node: 0.025,
        ..Self::CLEAN
    };

    /// Routers hold back some of their own replies, and hosts stall.
    pub const NOISY: Self = Self { name: "noisy", hiccups: Hiccups::BUSY, ..Self::CLEAN };

    /// Its asymmetry is not drawn: it arises from the providers' routes.
    pub const ROUTED: Self = Self {
        name: "routed",
        sites: Some(Sites {
            shallow: [0.25, 0.3, 0.22],
            deep: (4, 7),
            widths: (2, 8),
            private: 0.3,
            tenants: 0.1,
        }),
        neighbours: 0.5,
        no_neighbours: 0.1,
        asymmetric: 0.0,
        ..Self::INTERNET
    };

    /// Each value by name, as a report prints it. What this profile does not have is left out.
    pub fn parameters(&self) -> Vec<(String, String)> {
        let micros = |(least, most): (u32, u32)| format!("{}-{} us", least / 1000, most / 1000);
        let slow = format!("last hops {}-{} ms slow", self.slow_ns.0 / 1_000_000, self.slow_ns.1 / 1_000_000);
        let limited = format!("last hops that answer {} probes a second", self.limit_per_s);
        let held =
            format!("replies that a router holds for up to {} ms", self.hiccups.longest_ns / 1_000_000);
        let values = [
            ("profile", self.name.to_owned()),
            ("host link", format!("{} Gbit/s", f64::from(self.host_mbit_s) / 1000.0)),
            ("access links", micros(self.access_ns)),
            ("mean jitter of a path", format!("{} us", self.weather.jitter_ns / 1000)),
            ("time to make ICMP", micros(self.icmp_ns)),
            (
                "subnet sizes",
                match self.prefix_lens {
                    (widest, narrowest) if widest == narrowest => format!("/{widest}"),
                    (widest, narrowest) => format!("/{narrowest} to /{widest}"),
                },
            ),
        ];
        let of_sites = |share: fn(Sites) -> f64| self.sites.map_or(0.0, share);
        let shares = [
            ("packets lost", self.weather.loss),
            (&held, self.hiccups.held),
            ("time for which a host is stalled, and replies wait", self.hiccups.stalled),
            ("last hops over 1 ms from the hop before", self.remote),
            ("paths over 10% asymmetric", self.asymmetric),
            ("paths with unequal ECMP branches", self.ecmp),
            ("paths through MPLS", self.mpls),
            ("routers that quote 28 bytes", self.short_quote),
            ("silent last hops", self.silent),
            ("last hops that ignore ping", self.ignores_ping),
            (&slow, self.slow),
            (&limited, self.rate_limited),
            ("last hops with private addresses", self.private),
            ("split /24s", self.split),
            ("subnets with no blind address", self.no_blind),
            ("subnets whose router checks TTL first", self.ttl_first),
            ("subnets behind a filter on .255", self.filtered),
            ("subnets with the gateway at the top", self.gateway_last),
            ("nodes in clouds with hidden routers", self.cloud),
            ("subnets one router deep in their site", of_sites(|it| it.shallow[0])),
            ("subnets two routers deep", of_sites(|it| it.shallow[1])),
            ("subnets three routers deep", of_sites(|it| it.shallow[2])),
            ("sites with private links", of_sites(|it| it.private)),
            ("border routers with tenants", of_sites(|it| it.tenants)),
            ("addresses with a neighbour", self.neighbours),
            ("last hops with no neighbours", self.no_neighbours),
            ("probes that get through a flood", self.flood_leak),
        ];
        let shares = shares
            .into_iter()
            .filter(|&(_, share)| share > 0.0)
            .map(|(name, share)| (name, format!("{}%", (share * 1e6).round() / 1e4)));
        values.into_iter().chain(shares).map(|(name, value)| (name.to_owned(), value)).collect()
    }
}
