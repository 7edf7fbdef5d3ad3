//! Whether a generated network has what its profile says, measured from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use evencast_netmodel::*;

fn generate(profile: Profile, nodes: usize, seed: u64) -> Network {
    Network::generate(Map::built_in(), profile, nodes, seed)
}

/// A spread of ordered pairs of different hosts.
fn pairs(network: &Network, count: u64) -> impl Iterator<Item = (HostId, HostId)> + Clone {
    let host = |draw| HostId((draw % network.hosts().len() as u64) as u32);
    (0..count).map(move |index| (host(mix(index, 1)), host(mix(index, 2)))).filter(|(a, b)| a != b)
}

#[track_caller]
fn assert_share(what: &str, cases: impl Iterator<Item = bool>, expected: f64, tolerance: f64) {
    let (hits, all) = cases.fold((0.0, 0.0), |(hits, all), hit| (hits + f64::from(u8::from(hit)), all + 1.0));
    assert!((hits / all - expected).abs() <= tolerance, "{what}: {} is not {expected}", hits / all);
}

#[test]
fn clean_has_its_fixed_shape() {
    for seed in 1..=3 {
        let network = generate(Profile::CLEAN, 4000, seed);
        let subnets: BTreeSet<_> = network.hosts().iter().map(|host| host.subnet).collect();
        let last_hops: BTreeSet<_> = network.hosts().iter().map(|host| host.router).collect();
        assert_eq!((subnets.len(), last_hops.len()), (1800, 1000));
        assert_eq!(last_hops.iter().filter(|&&id| network.router(id).uplink_ns > 1_000_000).count(), 100);
        assert_eq!(
            network.host_ids().filter(|&host| network.city_of(host) == network.map().home()).count(),
            1000
        );
        assert!(network.hosts().iter().all(|host| (125_000..=175_000).contains(&host.access_ns)));
        assert!(network.host_ids().all(|host| network.obstacle(host).is_none()));

        let round_trips: Vec<_> =
            pairs(&network, 500_000).map(|(a, b)| network.round_trip_ns(a, b)).collect();
        assert!((500_000..600_000).contains(round_trips.iter().min().unwrap()));
        assert!((290_000_000..=301_000_000).contains(round_trips.iter().max().unwrap()));
        assert!(pairs(&network, 50_000).all(|(a, b)| network.one_way_ns(a, b) == network.one_way_ns(b, a)));
    }
}

#[test]
fn jitter_and_loss_are_as_stated() {
    for (profile, loss) in [(Profile::CLEAN, 0.0001), (Profile::INTERNET, 0.001)] {
        let network = generate(profile, 200, 1);
        let jitter =
            |((a, b), key)| network.carry(a, b, key).map(|trip| trip.delay_ns - network.one_way_ns(a, b));
        let jitters: Vec<_> = pairs(&network, 2_000_000).zip(0..).map(jitter).collect();
        assert_share("loss", jitters.iter().map(Option::is_none), loss, loss / 4.0);
        assert!((jitters.iter().flatten().sum::<u64>() / jitters.len() as u64).abs_diff(20_000) < 200);
    }
}

#[test]
fn internet_has_its_fixed_shares() {
    for seed in 1..=8 {
        let network = generate(Profile::INTERNET, 4000, seed);
        let open =
            || network.host_ids().filter(|&host| network.obstacle(host) != Some(Obstacle::HiddenCloud));
        assert_eq!(open().count(), 3600);
        let by_router: BTreeMap<_, _> = open().map(|host| (network.host(host).router.0, host)).collect();
        let by_subnet: BTreeMap<_, _> = open().map(|host| (network.host(host).subnet.0, host)).collect();
        for (obstacle, hosts, share) in [
            (Obstacle::Silent, &by_router, 0.17),
            (Obstacle::IgnoresPing, &by_router, 0.2),
            (Obstacle::Slow, &by_router, 0.05),
            (Obstacle::RateLimited, &by_router, 0.05),
            (Obstacle::Private, &by_router, 0.1),
            (Obstacle::Split, &by_subnet, 0.17),
            (Obstacle::NoBlindAddress, &by_subnet, 0.1),
            (Obstacle::TtlFirst, &by_subnet, 0.05),
            (Obstacle::Filtered, &by_subnet, 0.05),
        ] {
            let has = |&host| network.obstacles(host).any(|other| other == obstacle);
            assert_share(obstacle.name(), hosts.values().map(has), share, 0.003);
        }
        let lens: BTreeSet<_> =
            network.host_ids().map(|host| network.subnet_of(host).prefix.prefix_len()).collect();
        assert_eq!(lens, (22..=29).collect());
        let routers = network.routers().iter().filter(|router| router.role != Role::Landmark);
        assert_share("short quotes", routers.map(|router| router.behaviour.short_quote), 0.46, 0.001);

        let skew = |(a, b)| 2.0 * network.one_way_ns(a, b) as f64 / network.round_trip_ns(a, b) as f64 - 1.0;
        assert_share("asymmetry", pairs(&network, 50_000).map(|pair| skew(pair).abs() > 0.1), 0.12, 0.01);
        let branches = |(a, b): (HostId, HostId)| {
            let delay = |port| network.trace(a, SocketAddrV4::new(network.host(b).address, port)).pop();
            (1..12).any(|port| delay(port) != delay(0))
        };
        assert_share("ECMP", pairs(&network, 10_000).map(branches), 0.4, 0.02);
    }
}

#[test]
fn the_quick_and_the_general_way_agree_through_every_change() {
    agree_through_every_change(Profile::INTERNET);
    agree_through_every_change(Profile::ROUTED);
}

fn agree_through_every_change(profile: Profile) {
    let mut network = generate(profile, 300, 5);
    network.apply(&Change::Weather(Weather { loss: 0.05, reorder: 0.1, duplicate: 0.1, jitter_ns: 20_000 }));
    network.apply(&Change::Partition { side: (0..30).map(HostId).collect(), one_way: true });
    for (index, (a, b)) in pairs(&network.clone(), 60).enumerate() {
        let detour = Detour { extra_ns: 1_000_000, extra_hop: index % 2 == 0 };
        let router = network.host(a).router;
        let last = network.host(b).router;
        let metro = network.router(last).parent.filter(|_| network.site_depth(b) != Some(1)).unwrap_or(last);
        for place in [
            Place::Trunk(network.city_of(a), network.city_of(b)),
            Place::Uplink(router),
            Place::Uplink(metro),
        ] {
            network.apply(&Change::Route { place, detour });
        }
        network.apply(&Change::Queue { router, up_ns: 700, down_ns: 30 });
    }
    for ((a, b), key) in pairs(&network, 100_000).zip(0..) {
        let datagram = packet::udp(network.host(a).socket(), network.host(b).socket(), 64, &[]);
        match network.send(a, &datagram, key) {
            Fate::Host { host, trip, .. } => assert_eq!((host, Some(trip)), (b, network.carry(a, b, key))),
            fate => assert_eq!((fate, network.carry(a, b, key)), (Fate::Dropped, None)),
        }
    }
}

#[test]
fn a_jitter_seed_changes_delays_and_not_losses() {
    let network = generate(Profile::INTERNET, 100, 1);
    let mut other = generate(Profile::INTERNET, 100, 1);
    let trips = |network: &Network| -> Vec<_> {
        pairs(network, 20_000).zip(0..).map(|((a, b), key)| network.carry(a, b, key)).collect()
    };
    assert_eq!(trips(&network), trips(&other));
    other.set_jitter_seed(2);
    let both = || trips(&network).into_iter().zip(trips(&other));
    assert!(both().all(|(first, second)| first.is_some() == second.is_some()));
    assert_share("same delay", both().map(|(first, second)| first == second), 0.0, 0.005);
}

#[test]
fn partitions_cut_the_ways_that_they_name() {
    let mut network = generate(Profile::CLEAN, 10, 1);
    let (inside, outside) = (HostId(0), HostId(1));
    let mut after = |change| {
        network.apply(&change);
        [(inside, outside), (outside, inside), (outside, HostId(2))]
            .map(|(a, b)| network.carry(a, b, 0).is_some())
    };
    assert_eq!(after(Change::Partition { side: vec![inside], one_way: true }), [false, true, true]);
    assert_eq!(after(Change::Partition { side: vec![inside], one_way: false }), [false, false, true]);
    assert_eq!(after(Change::Heal), [true; 3]);
}

#[test]
fn every_size_gives_each_host_its_own_address() {
    let plain = (1..40).chain([10_000, 20_000]).map(|nodes| (Profile::INTERNET, nodes));
    for (profile, nodes) in plain.chain([1, 2, 7, 20_000].map(|nodes| (Profile::ROUTED, nodes))) {
        let mut network = generate(profile, nodes, nodes as u64);
        assert_eq!(network.add_joiner(), HostId(nodes as u32));
        for host in network.host_ids() {
            let address = network.host(host).address;
            assert_eq!(network.host_at(address), Some(host));
            assert_ne!(address, network.subnet_of(host).gateway);
            assert_eq!(network.subnet_at(address), Some(network.host(host).subnet));
        }
    }
}

#[test]
fn a_wire_spaces_packets_by_its_rate_and_drops_when_full() {
    let mut wire = Wire::default();
    let passed: Vec<_> = (0..2000).map_while(|_| wire.pass(0, 1212, 1000)).collect();
    assert_eq!((passed[0], passed[1], passed.len()), (10_000, 20_000, 1001));
}
