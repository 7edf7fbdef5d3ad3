//! A survey along a chain of /30 links, each at the bottom of a /24.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_distance::packet::{NET_UNREACHABLE, PORT_UNREACHABLE, ReplyKind};
use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::Instant;

use crate::Proof;
use crate::survey::{Inquiry, Limits, Outcome, Plan};

const TARGET: Ipv4Addr = Ipv4Addr::new(240, 1, 1, 9);
const LAST_ROUTER: u8 = 7;

fn hop(depth: u8) -> Ipv4Addr {
    Ipv4Addr::new(250, 0, depth, 2)
}

fn answer(query: Query) -> Option<Heard> {
    let to = *query.to.ip();
    let arrival = if query.echo { ReplyKind::Echo } else { ReplyKind::Unreachable(PORT_UNREACHABLE) };
    let (end, kind) = match to.octets() {
        [250, 0, depth @ 2..=LAST_ROUTER, 1] => (depth - 1, Some(arrival)),
        [250, 0, depth @ 1..=LAST_ROUTER, 2] => (depth, Some(arrival)),
        [250, 0, depth @ 2..=LAST_ROUTER, 3] => (depth - 1, None),
        [240, 1, 1, 1] => (LAST_ROUTER, Some(arrival)),
        [240, 1, 1, 255] => (LAST_ROUTER, None),
        [240, 1, 1, _] => (LAST_ROUTER + 1, Some(arrival).filter(|_| to == TARGET)),
        _ => (2, Some(ReplyKind::Unreachable(NET_UNREACHABLE))),
    };
    let depth = end.min(query.ttl.0);
    let kind = if depth < end { ReplyKind::Expired } else { kind? };
    Some(Heard {
        from: if kind == arrival { to } else { hop(depth) },
        kind,
        rtt: Micros(10_000) * depth.into(),
        hops_back: depth - 1,
        serial: None,

        depth: (kind != ReplyKind::Echo).then_some(Ttl(depth)),
    })
}

fn survey(is_thorough: bool, answer: fn(Query) -> Option<Heard>) -> Outcome {
    let plan = Plan {
        own_subnet: None,
        target: SocketAddrV4::new(TARGET, 7400),
        is_thorough,
        source: Ipv4Addr::new(241, 0, 0, 9),
        claimed_gateway: None,
        pinned: None,
        last_link: None,
        neighbours: Vec::new(),
        strangers: Vec::new(),
        dice: 0,
        defences: Default::default(),
    };
    let (mut now, mut limits) = (Instant::from_nanos(1 << 40), Limits::default());
    let mut inquiry = Inquiry::new(plan, now);
    loop {
        let mut sent = Vec::new();
        if let Some(outcome) = inquiry.advance(now, &mut limits, |query, _| sent.push(query)) {
            break outcome;
        }
        // A silence ends later than the probe that is sent to witness it.
        let is_silent = sent.iter().any(|&query| answer(query).is_none());
        let mut flying = sent;
        for _ in 0..if is_silent { 20 } else { 0 } {
            now += std::time::Duration::from_millis(3);
            inquiry.advance(now, &mut limits, |query, _| flying.push(query));
        }
        flying.sort_by_key(|&query| answer(query).is_none());
        flying.iter().for_each(|&query| inquiry.handle_answer(now, query, answer(query), &mut limits));
        if flying.is_empty() {
            now = inquiry.poll_timeout().max(now);
        }
    }
}

#[test]
fn a_hop_on_a_link_numbered_1_and_2_is_not_taken_for_a_host() {
    let outcome = survey(false, answer);
    assert!(matches!(outcome.claim.proof, Proof::Blind(_)), "{outcome:?}");
    assert_eq!(outcome.claim.beacon, Some(hop(LAST_ROUTER - 1)));
}

/// The fourth router announces the target's /16, and drops what is unused of it. Only the two ends of each link have routes.
fn answer_behind_an_aggregate(query: Query) -> Option<Heard> {
    match query.to.ip().octets() {
        [240, 1, 1, _] => answer(query),
        [240, 1, ..] => answer(Query::echo(TARGET).at(query.ttl)).filter(|_| query.ttl < Ttl(4)),
        [250, 0, _, 3] => answer(Query::closed_port(RENTED, 0).at(query.ttl)),
        _ => answer(query),
    }
}

#[test]
fn a_link_whose_broadcast_address_has_no_route_is_not_taken_for_a_lan() {
    for is_thorough in [false, true] {
        let outcome = survey(is_thorough, answer_behind_an_aggregate);
        assert!(matches!(outcome.claim.proof, Proof::Blind(_)), "{outcome:?}");
        assert_eq!(outcome.claim.beacon, Some(hop(LAST_ROUTER - 1)));
    }
}

const RENTED: Ipv4Addr = Ipv4Addr::new(243, 1, 0, 170);

/// The target answers for its whole block, and plays a hop by an address that it rents on a second subnet of its router.
/// Probes for that subnet's other addresses take a branch with one hop more.
fn answer_with_a_rented_hop(query: Query) -> Option<Heard> {
    let (to, Ttl(ttl)) = (*query.to.ip(), query.ttl);
    let arrival = if query.echo { ReplyKind::Echo } else { ReplyKind::Unreachable(PORT_UNREACHABLE) };
    let like = |depth| answer(Query::udp(SocketAddrV4::new(TARGET, 7400)).at(Ttl(depth)));
    let reply = |from, kind, depth: u8| {
        Some(Heard {
            from,
            kind,
            hops_back: depth - 1,
            depth: Some(Ttl(depth)),
            ..like(depth.min(LAST_ROUTER))?
        })
    };
    match to.octets() {
        [240, 1, ..=3, _] | [243, 1, 0, _] if ttl < LAST_ROUTER => like(ttl),
        [240, 1, ..=3, _] | [243, 1, 0, 170] if ttl == LAST_ROUTER => like(ttl),
        [240, 1, ..=3, _] if ttl == LAST_ROUTER + 1 => reply(RENTED, ReplyKind::Expired, ttl),
        [240, 1, ..=3, _] => reply(to, arrival, LAST_ROUTER + 2),
        [243, 1, 0, 170] => reply(to, arrival, LAST_ROUTER + 1),
        [243, 1, 0, _] if ttl == LAST_ROUTER => {
            reply(Ipv4Addr::new(250, 0, 6, 6), ReplyKind::Expired, ttl - 1)
        }
        [243, 1, 0, ..=254] if ttl == LAST_ROUTER + 1 => like(LAST_ROUTER),
        [243, 1, 0, _] => None,
        _ => answer(query),
    }
}

#[test]
fn a_rented_address_is_found_in_its_lan_behind_branches_of_unequal_length() {
    let outcome = survey(true, answer_with_a_rented_hop);
    assert_eq!(outcome.claim.beacon, Some(hop(LAST_ROUTER - 1)), "{outcome:?}");
}
