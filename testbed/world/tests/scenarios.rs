//! Scenario files, and the timelines that they come to.

use std::collections::BTreeSet;

use evencast_netmodel::{Change, HostId};
use evencast_types::NodeId;
use evencast_world::*;

const SECOND_NS: u64 = 1_000_000_000;

fn built_in(name: &str, nodes: usize) -> Venue {
    Venue::build(&RunOptions { nodes, rate: 100.0, scenario: Some(name.into()), ..RunOptions::default() })
        .unwrap()
}

/// One phase of ten seconds. Each event is one line, from line 5.
fn with_events(events: &[&str]) -> Result<Venue, String> {
    let events: String = events.iter().map(|event| format!("{{ {event} }},\n")).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("[[phase]]\nname = 'only'\nseconds = 10\nevent = [\n{events}]\n")).unwrap();
    let options = RunOptions { scenario: Some(file.path().into()), ..RunOptions::default() };
    Venue::build(&options).map_err(|error| error.to_string())
}

fn changes(venue: &Venue) -> impl Iterator<Item = &Change> {
    venue
        .events
        .iter()
        .filter_map(|event| if let Action::Network(change) = &event.action { Some(change) } else { None })
}

#[test]
fn every_built_in_scenario_gives_a_consistent_timeline_at_any_size() {
    for ((name, _), nodes) in
        built_in_scenarios().iter().flat_map(|it| [5, 12, 100, 1000].map(|nodes| (it, nodes)))
    {
        let venue = built_in(name, nodes);
        assert!(venue.events.is_sorted_by_key(|event| event.at_ns));
        assert_eq!(venue.network.hosts().len(), venue.colludes.len());
        let mut running: BTreeSet<_> = venue.ids().take(venue.founders).collect();
        let mut orders = venue.orders.iter().peekable();
        for event in &venue.events {
            while let Some(order) = orders.next_if(|order| order.at_ns < event.at_ns) {
                assert!(running.contains(&order.publisher), "{name}: {order:?}");
            }
            let fits = match event.action {
                Action::Join(node) | Action::Restart { node, .. } => running.insert(node),
                Action::Kill(node) | Action::Leave(node) => running.remove(&node),
                Action::Pause(node) | Action::Resume(node) => running.contains(&node),
                _ => true,
            };
            assert!(fits, "{name}: {event:?}");
        }
    }
}

#[test]
fn a_tenth_is_killed_with_the_busiest_among_them() {
    let venue = built_in("kill-tenth", 200);
    assert_eq!(venue.events.len(), 20);
    assert!(venue.events.contains(&Event { at_ns: 5 * SECOND_NS, action: Action::Kill(venue.busiest()) }));
}

#[test]
fn a_burst_has_five_times_the_orders() {
    let venue = built_in("burst", 100);
    let orders = |phase: &Phase| {
        venue.orders.iter().filter(|it| (phase.from_ns..phase.to_ns).contains(&it.at_ns)).count()
    };
    assert_eq!(venue.phases.iter().map(orders).collect::<Vec<_>>(), [100, 500, 100]);
}

#[test]
fn route_changes_move_a_hundredth_of_the_busiest_senders_peers() {
    let venue = built_in("route-change", 4000);
    let (sender, mut network) = (HostId::from(venue.busiest()), venue.network.clone());
    assert_eq!(changes(&venue).count(), 4);
    for (change, expected) in changes(&venue).zip([(26, 0), (-26, 0), (26, 1), (-26, -1)]) {
        let before = network.clone();
        network.apply(change);
        let moved = |peer| {
            let hops = [&network, &before].map(|it| it.trace(sender, it.host(peer).socket()).len() as i64);
            let round_trips = [&network, &before].map(|it| it.round_trip_ns(sender, peer) as i64);
            ((round_trips[0] - round_trips[1]) / 1_000_000, hops[0] - hops[1])
        };
        let moves: Vec<_> = network.host_ids().map(moved).filter(|&by| by != (0, 0)).collect();
        assert!((40..80).contains(&moves.len()) && moves.iter().all(|&by| by == expected), "{moves:?}");
    }
}

#[test]
fn a_route_that_only_shortens_starts_long() {
    let venue =
        with_events(&["do = 'route', between = ['Frankfurt', 'Tokyo'], round_trip_ms = -10"]).unwrap();
    let Some(&Change::Route { place, detour }) = changes(&venue).next() else {
        panic!("it is a route change")
    };
    assert_eq!((venue.network.detour(place).extra_ns, detour.extra_ns), (5_000_000, 0));
}

#[test]
fn an_hour_of_churn_changes_its_share_each_minute() {
    let venue = built_in("churn", 4000);
    assert!((355_000..362_000).contains(&venue.orders.len()), "the rate holds as nodes come and go");
    assert_eq!(
        (venue.colludes.len() - venue.founders, venue.events.len() - changes(&venue).count()),
        (1200, 2400)
    );
    let mut network = venue.network.clone();
    let mut moved = 0;
    for (change, first) in changes(&venue).zip(0..) {
        // A thousand paths, different ones for each change.
        let host = |path: u64, end| HostId((evencast_netmodel::mix(first * 1000 + path, end) % 4000) as u32);
        let delays = |network: &evencast_netmodel::Network| -> Vec<_> {
            (0..1000).map(|path| network.one_way_ns(host(path, 0), host(path, 1))).collect()
        };
        let before = delays(&network);
        network.apply(change);
        moved += before.iter().zip(delays(&network)).filter(|&(&old, new)| old != new).count();
    }
    let percent_a_minute = moved as f64 / 10.0 / 60.0;
    assert!((0.85..1.15).contains(&percent_a_minute), "{percent_a_minute}");
}

#[test]
fn events_repeat_and_undo_themselves() {
    let venue = with_events(&[
        "do = 'kill', nodes = 3, at_s = 1, for_s = 2, every_s = 6, disk = 'wiped'",
        "do = 'loss', share = '5%', for_s = 4",
        "do = 'reorder', share = 0.5, at_s = 2",
    ])
    .unwrap();
    let (kill, restart) = (Action::Kill(NodeId(3)), Action::Restart { node: NodeId(3), disk: Disk::Wiped });
    let of_nodes = venue.events.iter().filter(|event| !matches!(event.action, Action::Network(_)));
    let timeline: Vec<_> = of_nodes.map(|event| (event.at_ns / SECOND_NS, &event.action)).collect();
    assert_eq!(timeline, [(1, &kill), (3, &restart), (7, &kill), (9, &restart)]);
    let weather =
        |change: &Change| if let Change::Weather(it) = change { Some((it.loss, it.reorder)) } else { None };
    assert_eq!(
        changes(&venue).filter_map(weather).collect::<Vec<_>>(),
        [(0.05, 0.0), (0.05, 0.5), (0.0001, 0.5)]
    );
}

#[test]
fn errors_name_the_line_and_the_cause() {
    for (event, cause) in [
        ("do = 'kil', nodes = 1", "unknown variant `kil`"),
        ("do = 'kill', node = 1", "`node`"),
        ("nodes = 1", "do = "),
        ("do = 'kill', nodes = 100", "\"100\" is not a node"),
        ("do = 'kill', nodes = 0", "node 0 is in no state"),
        ("do = 'kill', nodes = 1, at_s = 10", "the phase is over"),
        ("do = 'kill', nodes = 1, at_s = -1", "at_s"),
        ("do = 'loss', share = 5", "5 is not a share"),
        ("do = 'leave', nodes = 1, for_s = 1", "takes no for_s"),
        ("do = 'restart', nodes = 1, disk = 'rolled-back'", "rollback_s"),
        ("do = 'route', round_trip_ms = 5", "say where"),
        ("do = 'route', round_trip_ms = 5, between = ['Tokyo', 'Atlantis']", "no city \"Atlantis\""),
        ("do = 'queue', nodes = 1, up_ms = 'long'", "up_ms"),
        ("do = 'heal', every_s = 1e-9", "at most"),
        ("do = heal", "quoted"),
        ("do =\u{a0}'heal'", "no-break space"),
    ] {
        let error = with_events(&["do = 'kill', nodes = 0", event]).err().unwrap_or_default();
        assert!(error.contains(" line 6: ") && error.contains(cause), "{event}: {error}");
    }
    let venue = with_events(&["do = 'attack', name = 'bribe'"]).unwrap();
    let error = venue.check_attacks(|name| Err::<(), _>(format!("no {name}"))).unwrap_err();
    assert!(error.to_string().ends_with("line 5: no bribe"));
}

#[test]
fn a_burst_adds_orders_from_its_nodes_for_its_time() {
    let calm = with_events(&[]).unwrap();
    let venue = with_events(&["do = 'burst', nodes = [3, 4], load = 4, at_s = 2, for_s = 1"]).unwrap();
    let during = |venue: &Venue| {
        let is_in = |order: &&Order| order.at_ns / SECOND_NS == 2 && matches!(order.publisher, NodeId(3 | 4));
        venue.orders.iter().filter(is_in).count()
    };
    assert_eq!((venue.orders.len() - calm.orders.len(), during(&venue) - during(&calm)), (4000, 4000));
    assert!(venue.orders.is_sorted_by_key(|order| (order.at_ns, order.index)));
}
