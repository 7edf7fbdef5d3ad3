//! The last hops in front of a subnet, which every check starts from.

use std::net::Ipv4Addr;

use evencast_distance::probe::Heard;
use evencast_distance::{Micros, Ttl};
use futures_util::future::{join, join_all};
use ipnet::Ipv4Net;

use super::desk::ProbeQueue;
use super::way::RouteToSite;

/// How many other ways into a subnet show whether ECMP spreads them.
const SAMPLES: usize = 12;
const FEWEST_SAMPLES: usize = 3;
const ECHOES_TO_A_GATEWAY: u8 = 8;
/// A larger subnet is not searched for a gateway that has neither its first address nor its last.
const MOST_SEARCHED: usize = 254;

pub struct Entrance<'a> {
    pub desk: &'a ProbeQueue,
    pub prefix: Ipv4Net,
    /// To the gateway, or to a host if no gateway answers.
    pub way: RouteToSite<'a>,
    pub is_gateways: bool,
    /// Of the last router, if the stated gateway is true.
    pub depth: Ttl,
    /// The hop before the last router.
    pub before: Option<Heard>,
    /// The last router, as it reports a probe for a host.
    pub router: Option<Heard>,
    /// The way on which it did so, and its depth there.
    pub through: Option<(RouteToSite<'a>, Ttl)>,
    /// The least round trip to the last router. A queue or a load can only make it longer.
    pub round_trip: Option<Micros>,
}

impl<'a> Entrance<'a> {
    /// `None` if neither the gateway nor a host answers.
    pub async fn find(
        desk: &'a ProbeQueue,
        prefix: Ipv4Net,
        gateway: Option<Ipv4Addr>,
        hosts: &[Ipv4Addr],
    ) -> Option<Self> {
        let gateway = gateway.map(|gateway| RouteToSite::to(desk, gateway));
        let to_gateway = gateway.into_iter().flat_map(|way| [way, way.on(1)]).map(|way| (way, 0));
        let mut found = None;
        for (way, past_router) in to_gateway.chain(hosts.iter().map(|&host| (RouteToSite::to(desk, host), 1)))
        {
            if let Some(depth) = way.depth().await {
                found = Some((way, past_router == 0, (depth - past_router).max(Ttl::FIRST)));
                break;
            }
        }
        let (way, is_gateways, depth) = found?;
        let host = any_host(prefix, way.address(), hosts).filter(|_| !prefix.contains(&desk.source));
        let to_host = host.map(|host| RouteToSite::to(desk, host));
        let at_its_depth = async { to_host?.sure_hop(depth).await };
        let (before, _) = join(way.sure_hop(depth - 1), at_its_depth).await;
        let mut entrance = Self {
            desk,
            prefix,
            way,
            is_gateways,
            depth,
            before,
            router: None,
            through: None,
            round_trip: None,
        };
        if let Some(host) = to_host
            && let Some(depth) = entrance.router_on(host).await
        {
            entrance.router = host.sure_hop(depth).await;
            entrance.through = entrance.router.map(|_| (host, depth));
        }
        if is_gateways {
            let echoes = desk.echo(way.address(), ECHOES_TO_A_GATEWAY).await;
            entrance.round_trip = echoes.into_iter().chain(way.greet().await.map(|heard| heard.rtt)).min();
        }
        Some(entrance)
    }

    /// The last router's depth on the way to a host.
    async fn router_on(&self, host: RouteToSite<'_>) -> Option<Ttl> {
        if host.depth().await == Some(self.depth + 1) {
            return Some(self.depth);
        }
        Some(host.place_of(self.before?.from, self.depth - 1).await? + 1)
    }

    /// Ways to the addresses beside the one that this way leads to, and on other flows. Some routers hash only
    /// addresses, and a small subnet has few.
    pub fn samples(&self) -> impl Iterator<Item = RouteToSite<'a>> + use<'a> {
        let (desk, centre) = (self.desk, self.way.address().to_bits());
        let spread = 1 << (32 - self.prefix.prefix_len()).min(4);
        let way =
            move |nth: usize| RouteToSite::to(desk, Ipv4Addr::from_bits(centre ^ (nth as u32 % spread)));
        (0..SAMPLES).map(move |nth| way(nth).on(nth as u8))
    }

    /// Whether the ways into the subnet that pass `first` all go on to `router`, which is at `depth`.
    pub async fn always_passes(&self, first: Option<Ipv4Addr>, router: Ipv4Addr, depth: Ttl) -> bool {
        let mut seen = 0;
        for way in self.samples() {
            if let Some(first) = first
                && !way.passes(first, depth - 1).await
            {
                continue;
            }
            match way.hop(depth).await {
                Some(hop) if hop.from != router => return false,
                hop => seen += usize::from(hop.is_some()),
            }
            if first.is_none() && seen == SAMPLES / 2 {
                break;
            }
        }
        seen >= FEWEST_SAMPLES
    }
}

/// A probe for an unused address expires at the last router as well as one for a host does.
pub fn any_host(prefix: Ipv4Net, gateway: Ipv4Addr, hosts: &[Ipv4Addr]) -> Option<Ipv4Addr> {
    hosts.first().copied().or_else(|| prefix.hosts().find(|&address| address != gateway))
}

/// The address that answers at the depth where the subnet's broadcast address stops. No host sees those probes.
pub async fn find_gateway(desk: &ProbeQueue, prefix: Ipv4Net, host: Ipv4Addr) -> Option<Ipv4Addr> {
    let (blind, mut depth) =
        (RouteToSite::to(desk, prefix.broadcast()), RouteToSite::to(desk, host).depth().await? - 1);
    while depth > Ttl::FIRST && blind.hop(depth - 1).await.is_none() {
        if RouteToSite::to(desk, host).hop(depth - 1).await.is_none() {
            break;
        }
        depth = depth - 1;
    }
    let depth = depth.max(Ttl::FIRST);
    let answers = async |address: Ipv4Addr| {
        let heard = desk.once(RouteToSite::to(desk, address).at(depth)).await;
        heard.filter(|heard| heard.arrived() && address != host).map(|_| address)
    };
    let ends: Vec<_> = prefix.hosts().next().into_iter().chain(prefix.hosts().next_back()).collect();
    let all = prefix.hosts().nth(MOST_SEARCHED).is_none().then(|| prefix.hosts().collect());
    for candidates in [ends.clone(), ends].into_iter().chain(all) {
        let found: Vec<_> =
            join_all(candidates.into_iter().map(answers)).await.into_iter().flatten().collect();
        // Where several answer, hosts are among them.
        if !found.is_empty() {
            return (found.len() == 1).then(|| found[0]);
        }
    }
    None
}
