//! The venue and the orders that a seed stands for.

use evencast_world::*;

fn venue(nodes: usize, flow: Flow) -> Venue {
    Venue::build(&RunOptions { nodes, flow, rate: 20_000.0, ..RunOptions::default() }).unwrap()
}

/// The largest first.
fn counts(keys: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut counts = std::collections::BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_insert(0) += 1);
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort_unstable_by(|a, b| b.cmp(a));
    counts
}

#[test]
fn uneven_flow_has_a_few_busy_senders_and_bursts() {
    let venue = venue(4000, Flow::Uneven);
    assert_eq!((venue.orders.len(), venue.colluders().len()), (200_000, 600));
    assert!(venue.orders.is_sorted_by_key(|order| order.at_ns));
    assert!(!venue.colludes[venue.busiest().index()]);

    let sent = counts(venue.orders.iter().map(|order| order.publisher.index()));
    assert!((49_000..51_000).contains(&sent[0]));
    assert!(sent[..5].iter().sum::<usize>() > 110_000);
    let in_10_ms = counts(venue.orders.iter().map(|order| (order.at_ns / 10_000_000) as usize));
    assert!((900..1200).contains(&in_10_ms[0]), "the busiest 10 ms has {}", in_10_ms[0]);

    let usual = venue.orders.iter().filter(|order| (100..=250).contains(&order.bytes)).count();
    assert!((198_000..200_000).contains(&usual));
    assert!((3500..=4096).contains(&venue.orders.iter().map(|order| order.bytes).max().unwrap()));
}

#[test]
fn capped_flow_gives_the_busiest_nodes_excess_to_the_rest() {
    let shares = venue(1000, Flow::Capped).shares;
    assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
    assert!(shares.iter().all(|&it| it <= 0.02) && shares.iter().filter(|&&it| it == 0.02).count() >= 5);
    assert!(shares.iter().any(|&it| it < 0.0003));
}

#[test]
fn even_flow_has_neither() {
    let venue = venue(100, Flow::Even);
    assert!(counts(venue.orders.iter().map(|order| order.publisher.index()))[0] < 2200);
    assert!(counts(venue.orders.iter().map(|order| (order.at_ns / 10_000_000) as usize))[0] < 270);
}

#[test]
fn twin_runs_and_estimators_share_one_venue_and_seeds_do_not() {
    let build = |options: &RunOptions| {
        let venue = Venue::build(options).unwrap();
        (venue.roster(), venue.colludes, venue.orders, venue.events)
    };
    let plain = RunOptions { scenario: Some("kill-tenth".into()), ..RunOptions::default() };
    let attacked = RunOptions { attack: Some("all".into()), estimator: EstimatorName::None, ..plain.clone() };
    assert!(build(&plain) == build(&attacked));
    assert!(build(&plain).0 != build(&RunOptions { seed: 2, ..plain }).0);
}

#[test]
fn a_payload_names_its_order_and_shows_any_change() {
    let orders = venue(10, Flow::Uneven).orders;
    let (order, mut payload) = (orders[7], orders[7].payload());
    assert_eq!((payload.len(), Order::index_in(&payload)), (order.bytes.into(), Some(7)));
    assert!(order.matches(&payload) && !order.matches(&payload[..99]) && !orders[8].matches(&payload));
    payload[99] ^= 1;
    assert!(!order.matches(&payload));
}

#[test]
fn the_roster_names_an_anchor_for_each_cloud_subnet() {
    let venue =
        Venue::build(&RunOptions { profile: ProfileName::Internet, ..RunOptions::default() }).unwrap();
    let roster = venue.roster();
    let noted = |ip| roster.prefixes().iter().any(|note| note.prefix.contains(ip));
    assert_eq!(roster.members().filter(|member| noted(member.address.ip())).count(), 10);
}

#[test]
fn a_strict_venue_pins_true_subnets_and_no_routed_block() {
    let options = RunOptions { pin_subnets: true, max_last_link: Some(0.5), ..RunOptions::default() };
    let mut venue = Venue::build(&options).unwrap();
    venue.network.route_block(evencast_netmodel::HostId(3));
    let roster = venue.roster();
    let pinned = |ip| roster.prefixes().iter().any(|note| note.pinned && note.prefix.contains(ip));
    let unpinned = roster.members().filter(|member| !pinned(member.address.ip()));
    assert_eq!(unpinned.map(|member| member.id.0).collect::<Vec<_>>(), [3]);
    assert_eq!((roster.rules().max_last_link.as_micros(), roster.rules().pinned_only), (500, true));
}

#[test]
fn options_past_their_limits_are_refused() {
    let default = RunOptions::default;
    for (options, cause) in [
        (RunOptions { nodes: 1, ..default() }, "--nodes is 1"),
        (RunOptions { colluders: 15.0, ..default() }, "such as 0.15"),
        (RunOptions { seconds: f64::NAN, ..default() }, "--seconds is NaN"),
        (RunOptions { rate: 1e12, ..default() }, "a run holds at most"),
    ] {
        let error = Venue::build(&options).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_listed_venue_states_each_site_and_never_overstates_a_length() {
    for profile in [ProfileName::Clean, ProfileName::Internet, ProfileName::Routed] {
        let (vouch, default) = (evencast_world::Vouch::All, RunOptions::default());
        let options = RunOptions { profile, vouch, pin_subnets: true, nodes: 300, ..default };
        let venue = Venue::build(&options).unwrap();
        let (roster, network) = (venue.roster(), &venue.network);
        let mut anchored = 0;
        for member in roster.members() {
            let (site, host) = (roster.site(member.id).unwrap(), member.id.into());
            assert_eq!(site.gateway, Some(network.subnet_of(host).gateway));
            let far = network.host_ids().find(|&it| network.city_of(it) != network.city_of(host)).unwrap();
            let way = network.trace(far, member.address);
            for anchor in &site.anchors {
                let router =
                    network.trace(far, std::net::SocketAddrV4::new(anchor.address, 9)).pop().unwrap();
                let passed = way.iter().find(|hop| hop.router == router.router).expect("the way passes it");
                let spare_ns =
                    way.last().unwrap().one_way_ns - passed.one_way_ns - anchor.length.as_nanos() as u64;
                assert!(spare_ns < 100_000, "{profile}: {spare_ns}");
            }
            anchored += usize::from(!site.anchors.is_empty());
        }
        assert!(anchored > 150, "{profile}: {anchored}");
    }
}
