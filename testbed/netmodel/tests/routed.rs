//! Whether a routed network has what its profile says, measured from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_netmodel::*;

fn generate(nodes: usize, seed: u64) -> Network {
    let weather = Weather { loss: 0.0, ..Profile::ROUTED.weather };
    Network::generate(Map::built_in(), Profile { weather, ..Profile::ROUTED }, nodes, seed)
}

fn share(cases: impl Iterator<Item = bool>) -> f64 {
    let (hits, all) = cases.fold((0.0, 0.0), |(hits, all), hit| (hits + f64::from(u8::from(hit)), all + 1.0));
    hits / all
}

fn pairs(network: &Network, count: u64) -> impl Iterator<Item = (HostId, HostId)> {
    let host = |draw| HostId((draw % network.hosts().len() as u64) as u32);
    (0..count).map(move |index| (host(mix(index, 1)), host(mix(index, 2)))).filter(|(a, b)| a != b)
}

/// One host of each subnet outside the clouds.
fn open_subnets(network: &Network) -> Vec<HostId> {
    let open = network.host_ids().filter(|&host| network.obstacle(host) != Some(Obstacle::HiddenCloud));
    open.map(|host| (network.host(host).subnet, host)).collect::<BTreeMap<_, _>>().into_values().collect()
}

fn ping(network: &Network, from: HostId, to: Ipv4Addr) -> Option<Reply> {
    let probe = packet::echo(network.host(from).address, to, 64, 1, 1);
    let Fate::Router(visit) = network.send(from, &probe, 0) else { return None };
    network.answer(&visit, &probe, 0, &mut RouterState::default()).filter(|reply| reply.packet[20] == 0)
}

#[test]
fn sites_have_their_fixed_depths() {
    for seed in 1..=3 {
        let network = generate(4000, seed);
        let borders = network.routers().iter().filter(|router| router.role == Role::Border).count();
        assert!((260..=280).contains(&borders), "{borders} sites");
        let subnets = open_subnets(&network);
        let depth = |&host: &HostId| network.site_depth(host).unwrap();
        // Tenants of deeper sites add to the first.
        for (depths, expected) in [(1..=1, 0.25), (2..=2, 0.3), (3..=3, 0.22), (4..=7, 0.23)] {
            let found = share(subnets.iter().map(|host| depths.contains(&depth(host))));
            assert!((found - expected).abs() < 0.025, "depths {depths:?}: {found}");
        }
    }
}

#[test]
fn about_an_eighth_of_paths_are_asymmetric() {
    let of_seed = |seed| {
        let network = generate(4000, seed);
        let skew = |(a, b)| 2.0 * network.one_way_ns(a, b) as f64 / network.round_trip_ns(a, b) as f64 - 1.0;
        share(pairs(&network, 20_000).map(|pair| skew(pair).abs() > 0.1))
    };
    let mean = (1..=8).map(of_seed).sum::<f64>() / 8.0;
    assert!((0.10..0.14).contains(&mean), "{mean}");
}

#[test]
fn a_path_has_no_loop_and_no_hop_goes_back_in_time() {
    let network = generate(1000, 4);
    for (a, b) in pairs(&network, 20_000) {
        let hops = network.trace(a, network.host(b).socket());
        assert_eq!(hops.iter().map(|hop| hop.router).collect::<BTreeSet<_>>().len(), hops.len());
        assert!(hops.is_sorted_by_key(|hop| hop.one_way_ns));
        let Some(last) = hops.last() else { continue };
        assert_eq!(last.router, network.host(b).router);
        assert_eq!(last.one_way_ns + u64::from(network.host(b).access_ns), network.one_way_ns(a, b));
    }
}

#[test]
fn flows_spread_over_the_spines_of_a_deep_site_and_each_spine_answers() {
    let network = generate(1000, 1);
    let is_public = |host: &HostId| {
        let above = network.router(network.host(*host).router).parent.unwrap();
        !network.router(above).behaviour.private
    };
    let deep = network.host_ids().filter(is_public).find(|&host| network.site_depth(host) > Some(3)).unwrap();
    let far = network.host_ids().find(|&host| network.city_of(host) != network.city_of(deep)).unwrap();
    let trace = |port| network.trace(far, SocketAddrV4::new(network.host(deep).address, port));
    let nth_last = |nth| (0..200).map(move |port| trace(port).into_iter().rev().nth(nth).unwrap());
    let spines: BTreeSet<_> = nth_last(1).map(|hop| hop.router).collect();
    assert!((2..=8).contains(&spines.len()), "{spines:?}");
    assert_eq!(nth_last(0).map(|hop| hop.address).collect::<BTreeSet<_>>().len(), spines.len());
    assert!(nth_last(1).all(|hop| ping(&network, far, hop.address).is_some()));
}

#[test]
fn different_sites_use_the_same_private_addresses() {
    let network = generate(4000, 1);
    let mut owners: BTreeMap<Ipv4Addr, BTreeSet<RouterId>> = BTreeMap::new();
    for hop in network.host_ids().flat_map(|host| network.trace(HostId(0), network.host(host).socket())) {
        owners.entry(hop.address).or_default().insert(hop.router);
    }
    let shared: Vec<_> = owners.iter().filter(|(_, routers)| routers.len() > 1).collect();
    assert!(!shared.is_empty() && shared.iter().all(|(address, _)| address.is_private()));
}

#[test]
fn half_of_the_addresses_answer_ping_behind_nine_last_routers_in_ten() {
    let network = generate(4000, 2);
    let by_router: BTreeMap<_, _> =
        network.host_ids().map(|host| (network.host(host).router, host)).collect();
    let mut answering = Vec::new();
    for &host in by_router.values().filter(|&&host| network.subnet_of(host).prefix.prefix_len() == 24) {
        let subnet = network.subnet_of(host);
        let others =
            subnet.prefix.hosts().filter(|&it| it != subnet.gateway && network.host_at(it).is_none());
        let replies: Vec<_> = others.map(|address| ping(&network, HostId(0), address)).collect();
        answering.push(share(replies.iter().map(Option::is_some)));
    }
    assert!(answering.iter().all(|&it| it == 0.0 || (0.35..0.65).contains(&it)), "{answering:?}");
    let lonely = share(by_router.values().map(|&host| !network.subnet_of(host).has_neighbours));
    assert!((lonely - 0.1).abs() < 0.005, "{lonely}");
}

#[test]
fn the_oracle_misses_the_last_link_and_no_more_inside_a_site() {
    let network = generate(1000, 3);
    let apart = |&(a, b): &(HostId, HostId)| network.city_of(a) != network.city_of(b);
    for (a, b) in pairs(&network, 5000).filter(apart).filter(|&(_, b)| network.site_depth(b) > Some(1)) {
        let link_ns = u64::from(network.router(network.host(b).router).uplink_ns);
        assert!((network.last_router_ns(a, b) - network.oracle_ns(a, b)).abs_diff(link_ns) <= 1);
    }
}
