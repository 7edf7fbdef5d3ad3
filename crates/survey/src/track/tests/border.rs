//! A member's router counts as this node's border only if the ways to other members pass its uplink.

use super::*;

/// The gateway is one hop nearer than the parent that the panel named, which is 60 ms away.
const SHORTER: [Hop; 7] = [(1, 0), (2, 0), (3, 0), (4, 1), (20, 20), (21, 20), (LAST, 20)];

fn other(id: u16) -> Ipv4Addr {
    Ipv4Addr::new(192, 0, 2, 100 + id as u8)
}

/// Two more members have joined, by these ways.
fn with_others(ways: [Vec<Hop>; 2]) -> Bench {
    let mut bench = Bench::new(Some(GATEWAY), false, 0);
    let joiner = |id: u16| Member {
        id: NodeId(id),
        name: id.to_string(),
        keys: vec![PublicKey([id as u8; 32])],
        address: SocketAddrV4::new(other(id), 7400),
        gateway: None,
    };
    let members = [0, 1].map(|id| bench.roster.member(NodeId(id)).unwrap().clone());
    let members = members.into_iter().chain([2, 3].map(joiner)).collect();
    bench.roster =
        Arc::new(Roster::new("test".into(), [7; 32], Rules::default(), members, Vec::new()).unwrap());
    bench.routes = [2, 3].map(other).into_iter().zip(ways).collect();
    bench.restart();
    bench.run(20);
    bench.way = SHORTER.into();
    bench.run(60);
    bench
}

fn city(ms: i32) -> Vec<Hop> {
    [&TRANSIT[..4], &[41, 42, 43, 44, 45].map(|router| (router, ms))].concat()
}

fn margin_ms(bench: &Bench) -> u128 {
    bench.tracker.uplink.margin(Duration::MAX, Duration::ZERO).as_millis()
}

#[test]
fn a_far_router_that_is_one_hop_past_a_gateway_sets_nobody_back() {
    for ways in [[city(2), city(80)], [city(2), TRANSIT.into()]] {
        assert_eq!(margin_ms(&with_others(ways)), 0);
    }
}

#[test]
fn a_border_holds_through_silence_and_until_the_ways_out_leave_it() {
    let mut bench = with_others([TRANSIT.into(), TRANSIT.into()]);
    assert_eq!(margin_ms(&bench), 59);
    bench.mute = vec![BEACON];
    bench.watch(150, |bench| assert_eq!(margin_ms(bench), 59));
    bench.routes.iter_mut().for_each(|route| route.1 = city(30));
    bench.run(70);
    assert_eq!(margin_ms(&bench), 0);
}

/// Which router is tried as the far end of a link that has grown. Each trace begins at the third hop.
fn suspect_after(traces: [[Hop; 3]; 3]) -> Option<Ipv4Addr> {
    let Bench { mut tracker, now, .. } = Bench::new(Some(GATEWAY), false, 0);
    let reply = |((router, ms), depth): (Hop, u8)| {
        let heard = Heard {
            from: address(router),
            kind: ReplyKind::Expired,
            rtt: Micros(ms * 2000 + 50),
            hops_back: depth - 1,
            serial: None,
            depth: Some(Ttl(depth)),
        };
        (Query::closed_port(MEMBER, 0).at(Ttl(depth)), Some(heard))
    };
    for trace in traces {
        tracker.probes.clear();
        tracker.handle_trunk(now, &Vec::from_iter(trace.into_iter().zip(3..).map(reply)));
    }
    tracker.probes.front().map(|it| *it.0.to.ip())
}

#[test]
fn a_host_that_poses_as_the_last_hop_hides_no_queue() {
    let calm = |last| [(3, 0), (4, 1), last];
    let queued = |last| [(3, 14), (4, 15), last];
    let by_turns = [calm((50, 30)), queued((51, 44)), queued((50, 44))];
    let late_until_the_queue = [calm((50, 44)), queued((50, 44)), queued((50, 44))];
    assert_eq!([by_turns, late_until_the_queue].map(suspect_after), [Some(address(3)); 2]);
}

#[test]
fn a_router_that_answers_later_than_the_next_has_only_turned_slow() {
    let slow = [(3, 14), (4, 1), (5, 30)];
    assert_eq!(suspect_after([[(3, 0), (4, 1), (5, 30)], slow, slow]), None);
}
