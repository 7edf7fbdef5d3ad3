use std::hash::BuildHasher;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxBuildHasher;

use super::*;
use crate::Micros;
use crate::packet::ReplyKind;

const MEMBER: u8 = 200;
const GATEWAY: u8 = 1;

fn in_subnet(host: u8) -> Ipv4Addr {
    Ipv4Addr::new(198, 51, 100, host)
}

/// `meets` gives the router that answers a probe for that host of the subnet. Returns the ruling and the probes sent.
fn play(parting: Parting, controls: u8, mut meets: impl FnMut(u8) -> Option<u8>) -> (Ruling, u32) {
    let first = if parting == Parting::Above { GATEWAY } else { GATEWAY + 1 };
    let controls = (first..=GATEWAY + controls).map(in_subnet).collect();
    let member = SocketAddrV4::new(in_subnet(MEMBER), 7400);
    let mut audit = Audit::new(member, (Ttl(6), parting), controls, SmallVec::new());
    audit.may_press = true;
    for sent in 1.. {
        let query = audit.take_turn(sent as u8);
        let heard = meets(query.to.ip().octets()[3]).map(|router| Heard {
            from: Ipv4Addr::new(203, 0, 113, router),
            kind: ReplyKind::Expired,
            rtt: Micros(10_000),
            hops_back: 5,
            serial: None,
            depth: None,
        });
        audit.handle(query, heard);
        if let Some((ruling, true)) = audit.ruling() {
            return (ruling, sent);
        }
    }
    unreachable!("every audit ends")
}

fn is_astray(parting: Parting, controls: u8, meets: impl FnMut(u8) -> Option<u8>) -> bool {
    matches!(play(parting, controls, meets).0, Ruling::Astray { .. })
}

/// Of a thousand watchers, each with its own luck, how many rule the member astray.
fn convictions(
    parting: Parting,
    controls: u8,
    meets: impl Fn(u8, u64, &mut ChaCha8Rng) -> Option<u8>,
) -> usize {
    let convicts = |&watcher: &u64| {
        let mut luck = ChaCha8Rng::seed_from_u64(watcher);
        let hash =
            |host: u8| blake3::hash(&FxBuildHasher.hash_one((watcher, host)).to_le_bytes()).as_bytes()[0];
        is_astray(parting, controls, |host| meets(host, hash(host).into(), &mut luck))
    };
    (0..1000).filter(convicts).count()
}

#[test]
fn a_member_in_its_place_costs_two_probes() {
    assert_eq!(play(Parting::Above, 29, |_| Some(7)), (Ruling::InPlace(Some([203, 0, 113, 7].into())), 2));
}

#[test]
fn a_member_behind_another_router_is_proven_astray() {
    for parting in [Parting::Above, Parting::AtLastRouter] {
        let meets = |host| Some(if host == MEMBER { 8 } else { 7 });
        assert_eq!(play(parting, 29, meets).0, Ruling::Astray { is_proven: true });
        assert_eq!(play(parting, 4, meets).0, Ruling::Astray { is_proven: false });
    }
}

#[test]
fn controls_that_have_moved_along_do_not_excuse_it() {
    assert!(is_astray(Parting::Above, 12, |host| Some(if host == GATEWAY { 7 } else { 8 })));
    assert!(is_astray(Parting::Above, 12, |host| Some(if [MEMBER, 3].contains(&host) { 8 } else { 7 })));
}

#[test]
fn half_of_the_controls_that_have_moved_along_are_named() {
    let (ruling, _) = play(Parting::Above, 12, |host| Some(7 + (host % 2 == 0) as u8));
    assert_eq!(ruling, Ruling::Split(Some([203, 0, 113, 8].into()), Split(0b0101_0101)));
}

#[test]
fn branches_by_address_split_the_controls_alike_for_few_watchers() {
    for (controls, most) in [(29, 10), (12, 10), (4, 50)] {
        let mut alike = [0; 256];
        for watcher in 0..1000u16 {
            let branch = |host| blake3::hash(&FxBuildHasher.hash_one((watcher, host)).to_le_bytes());
            let (ruling, _) = play(Parting::Above, controls, |host| Some(branch(host).as_bytes()[0] % 2));
            if let Ruling::Split(_, split) = ruling {
                alike[usize::from(split.0)] += 1;
            }
        }
        assert!((1..=most).contains(alike.iter().max().unwrap()), "{controls} controls: {alike:?}");
    }
}

#[test]
fn controls_that_have_moved_away_convict_nobody_above_the_last_router() {
    assert!(!is_astray(Parting::Above, 12, |host| Some(if [MEMBER, GATEWAY].contains(&host) {
        7
    } else {
        8
    })));
}

#[test]
fn a_router_that_answers_for_only_one_side_shows_a_move_with_no_pressing_on() {
    for is_members in [false, true] {
        let (ruling, sent) = play(Parting::Above, 29, |host| ((host == MEMBER) == is_members).then_some(7));
        assert!(matches!(ruling, Ruling::Astray { .. }) && sent < 40, "{ruling:?} after {sent}");
    }
}

#[test]
fn a_route_that_changes_during_an_audit_convicts_nobody() {
    let mut sent = 0;
    assert!(!is_astray(Parting::Above, 29, |_| Some(if std::mem::replace(&mut sent, 1) == 0 {
        7
    } else {
        8
    })));
}

#[test]
fn branches_by_address_mislead_few_watchers() {
    for (controls, most) in [(29, 50), (12, 60), (4, 110)] {
        for branches in [2, 3, 4, 8] {
            let misled = convictions(Parting::Above, controls, |_, hash, _| Some((hash % branches) as u8));
            assert!(misled <= most, "{misled} with {controls} controls and {branches} branches");
        }
    }
}

#[test]
fn routers_that_are_short_of_errors_or_silent_on_one_branch_mislead_few() {
    for parting in [Parting::Above, Parting::AtLastRouter] {
        for share in [0.9, 0.7, 0.5, 0.3, 0.1, 0.01, 0.002] {
            let misled = convictions(parting, 29, |_, _, luck| luck.random_bool(share).then_some(7));
            assert!(misled <= if share < 0.01 { 300 } else { 50 }, "{misled} at {share}, {parting:?}");
        }
        assert!(convictions(parting, 29, |_, hash, _| (hash % 2 == 0).then_some(7)) <= 50);
    }
}

#[test]
fn a_flood_hides_no_address_that_forges_its_router_for_half_of_the_time() {
    let found = convictions(Parting::Above, 29, |host, _, luck| {
        luck.random_bool(if host == MEMBER { 0.5 } else { 0.01 }).then_some(7)
    });
    assert!(found > 700, "{found}");
}

#[test]
fn a_flood_on_both_sides_hides_no_move() {
    let leak = |router, luck: &mut ChaCha8Rng| luck.random_bool(0.01).then_some(router);
    let moved =
        convictions(Parting::AtLastRouter, 29, |host, _, luck| leak(7 + (host == MEMBER) as u8, luck));
    let out_of_earshot =
        convictions(Parting::AtLastRouter, 29, |host, _, luck| leak(7, luck).filter(|_| host != MEMBER));
    assert!(moved > 850 && out_of_earshot > 850, "{moved}, {out_of_earshot}");
}
