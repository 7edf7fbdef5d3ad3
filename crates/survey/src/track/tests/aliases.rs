//! One router stands before several subnets, and each of their panels has met it under another address.

use super::*;

const ALIASES: std::ops::Range<u8> = 40..46;

/// Every credit that any of their members has in two minutes, once the sender has had one to settle.
fn credits_ms(ignores_ping: bool, seed: u64) -> Vec<Option<u128>> {
    let mut bench = Bench::new(Some(GATEWAY), false, seed);
    let host = |alias| Ipv4Addr::new(198, 51, alias, 2);
    let member = |number: u8| Member {
        id: NodeId(number.into()),
        name: number.to_string(),
        keys: vec![PublicKey([number; 32])],
        address: SocketAddrV4::new(host(number), 7400),
        gateway: None,
    };
    let members = [0].into_iter().chain(ALIASES).map(member).collect();
    let roster = Roster::new("test".into(), [7; 32], Rules::default(), members, Vec::new()).unwrap();
    bench.tracker = Bench::idle_tracker(&Arc::new(roster), seed, bench.now);
    for alias in ALIASES {
        let (beacon, gateway) = (address(alias), address(alias + 100));
        let way = [&TRANSIT[..5], &[(alias, 60), (alias + 100, 60)]].concat();
        bench.routes.extend([host(alias), beacon, gateway].map(|it| (it, way.clone())));
        let finding = Finding {
            beacons: [beacon].into_iter().collect(),
            hints: Hints { router: Some(gateway), parent: Some(beacon), ..Hints::default() },
            ..Finding::bare(Proof::Blind(Blind { address: gateway, door: Door::Echo }))
        };
        bench.tracker.set_finding(bench.now, NodeId(alias.into()), Some(finding), true);
    }
    bench.one_router.0 = ALIASES.collect();
    bench.deaf = ALIASES.filter(|_| ignores_ping).collect();
    bench.run(60);
    let mut credits = std::collections::BTreeSet::new();
    bench.watch(120, |bench| {
        let credit = |alias: u8| bench.tracker.standings.one_way(NodeId(alias.into()));
        credits.extend(ALIASES.map(|alias| credit(alias).map(|it| it.as_millis())));
    });
    credits.into_iter().collect()
}

#[test]
#[should_panic(expected = "open bug 5.3")]
fn a_router_with_several_addresses_that_ignores_ping_is_not_starved() {
    let [pinged, deaf] = [false, true].map(|it| Vec::from_iter((0..16).map(|seed| credits_ms(it, seed))));
    assert!(pinged.iter().all(|it| *it == [Some(60)]), "{pinged:?}");
    assert!(deaf.iter().all(|it| *it == [Some(60)]), "open bug 5.3: {deaf:?}");
}
