use std::cell::RefCell;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::probe::packet::{PORT_UNREACHABLE, ReplyKind};

const LAST: Ttl = Ttl(6);
/// Each router's number and round trip, from the first hop on.
type Way = &'static [(u8, i32)];
const HOME: Way = &[(1, 200), (2, 900), (3, 2_000), (4, 79_000), (5, 80_000), (6, 81_000)];
/// Two real hops in another city, and then the last two of `HOME`, forged.
const MOVED: Way = &[(1, 200), (2, 900), (3, 2_000), (14, 30_000), (15, 31_000), (5, 80_000), (6, 81_000)];
const SIDE_BY_SIDE: Way = &[(1, 200), (2, 900), (3, 2_000), (24, 79_000), (5, 80_000), (6, 81_000)];
const A_HOP_LONGER: Way =
    &[(1, 200), (2, 900), (23, 1_500), (3, 2_000), (4, 79_000), (5, 80_000), (6, 81_000)];
const NEXT_DOOR: Way = &[(1, 200), (2, 900), (3, 2_000), (4, 79_000), (5, 80_000), (16, 81_000)];

fn router(number: u8) -> Ipv4Addr {
    Ipv4Addr::new(192, 0, 2, number)
}

struct Outcome {
    ballot: Option<Vec<Mark>>,
    proof: Option<Parting>,
    probes: usize,
}

impl Outcome {
    fn names(&self, number: u8, is_on_members_way: bool, parting: Parting) -> bool {
        self.ballot
            .iter()
            .flatten()
            .any(|&it| it == Mark { router: router(number), is_on_members_way, parting })
    }

    fn is_silent(&self) -> bool {
        self.ballot.as_ref().is_none_or(Vec::is_empty) && self.proof.is_none()
    }
}

/// `takes` gives the way of a target's probe by how many have been answered, and `answers` says whether a router
/// answers the `nth` probe that it gets.
fn play(
    mut audit: Audit,
    takes: impl Fn(Target, u16) -> Way,
    answers: impl Fn(u8, usize) -> bool,
) -> Outcome {
    let (mut ballot, mut asked) = (None, [0; 256]);
    while let Some(turn) = audit.turn {
        audit.take(turn.due, turn);
        let way = takes(turn.target, turn.answered);
        let expiring = &way[..way.len() - usize::from(turn.target == Target::Gateway)];
        let (kind, (number, rtt)) = match expiring.get(usize::from(turn.depth.0) - 1) {
            Some(&hop) => (ReplyKind::Expired, hop),
            None => (ReplyKind::Unreachable(PORT_UNREACHABLE), (99, 81_000)),
        };
        asked[usize::from(number)] += 1;
        let heard =
            Heard { from: router(number), kind, rtt: Micros(rtt), hops_back: 6, serial: None, depth: None };
        audit.handle(turn.depth, turn.target, answers(number, asked[usize::from(number)]).then_some(heard));
        let is_prompted = audit.is_prompted;
        ballot = audit.take_ballot(|_| is_prompted).or(ballot);
    }
    Outcome { ballot, proof: audit.proof(), probes: asked.iter().sum() }
}

fn screening(depth: u8) -> Audit {
    Audit {
        slack: Micros(1000),
        controls: 22,
        ..Audit::new(Scope::OneDepth, Ttl(depth), LAST, None, Instant::ZERO)
    }
}

fn whole() -> Audit {
    Audit { slack: Micros(1000), controls: 22, ..Audit::new(Scope::Whole, LAST, LAST, None, Instant::ZERO) }
}

/// It casts whatever it finds, as if another ballot named that.
fn seconding() -> Audit {
    Audit { is_prompted: true, wants_proof: false, ..whole() }
}

fn member_on(way: Way) -> impl Fn(Target, u16) -> Way {
    move |target, _| if target == Target::Member { way } else { HOME }
}

#[test]
fn a_member_in_its_place_costs_two_probes_and_draws_no_ballot() {
    let outcome = play(screening(5), member_on(HOME), |_, _| true);
    assert!(outcome.is_silent() && outcome.probes == 2);
    assert!(play(seconding(), member_on(HOME), |_, _| true).is_silent());
}

#[test]
fn a_member_behind_another_router_is_proven_astray_even_at_the_same_distance() {
    for (way, depth) in [(MOVED, 4), (MOVED, 5), (SIDE_BY_SIDE, 4)] {
        assert_eq!(play(screening(depth), member_on(way), |_, _| true).proof, Some(Parting::Above));
    }
    let outcome = play(screening(6), member_on(NEXT_DOOR), |_, _| true);
    assert!(outcome.proof == Some(Parting::AtLastRouter) && outcome.names(16, true, Parting::AtLastRouter));
}

#[test]
fn controls_that_have_moved_along_spoil_the_proof_and_not_the_ballot() {
    let outcome =
        play(screening(4), |target, _| if target == Target::Gateway { HOME } else { MOVED }, |_, _| true);
    assert!(outcome.proof.is_none() && outcome.names(14, true, Parting::Above));
}

#[test]
fn a_member_that_forges_nothing_leaves_the_subnets_routers_out() {
    let outcome = play(seconding(), member_on(&MOVED[..4]), |_, _| true);
    assert!(outcome.names(5, false, Parting::Above));
}

#[test]
fn a_route_that_changes_during_an_audit_proves_nothing() {
    let takes = |target, answered| if target == Target::Member && answered == 0 { MOVED } else { HOME };
    assert_eq!(play(screening(4), takes, |_, _| true).proof, None);
}

#[test]
fn branches_by_address_prove_nothing_and_mark_only_their_own_routers() {
    for (branch, own) in [(SIDE_BY_SIDE, 24), (A_HOP_LONGER, 23)] {
        let takes = |target, answered: u16| match target {
            Target::Member => branch,
            Target::Control if answered % 2 == 1 => branch,
            _ => HOME,
        };
        for depth in 2..=LAST.0 {
            assert!(play(screening(depth), takes, |_, _| true).is_silent(), "{own} at {depth}");
        }
        let ballot = play(seconding(), takes, |_, _| true).ballot.unwrap();
        assert!(ballot.iter().all(|it| [router(own), router(4)].contains(&it.router)), "{ballot:?}");
    }
}

#[test]
fn a_narrow_subnet_proves_nothing_but_has_a_mark_that_needs_no_name() {
    let outcome = play(Audit { controls: 4, ..screening(4) }, member_on(SIDE_BY_SIDE), |_, _| true);
    assert_eq!(outcome.proof, None);
    assert!(outcome.ballot.unwrap().iter().any(|it| it.router.is_unspecified()));
}

#[test]
fn a_flood_convicts_nobody_and_hides_nobody() {
    for leak in [100, 400] {
        let leaks = |_, nth: usize| nth.is_multiple_of(leak);
        assert!(play(seconding(), member_on(HOME), leaks).is_silent());
        assert!(play(seconding(), member_on(MOVED), leaks).names(14, true, Parting::Above));
        assert!(play(whole(), member_on(MOVED), leaks).names(14, true, Parting::Above));
    }
    assert!(play(seconding(), member_on(HOME), |_, _| false).is_silent());
    let thinly = |_, nth: usize| nth % 1000 == 400;
    assert_eq!(play(whole(), member_on(MOVED), thinly).proof, Some(Parting::Above));
}

#[test]
fn a_last_router_that_answers_for_only_one_of_the_two_ways_is_marked() {
    assert!(play(whole(), member_on(NEXT_DOOR), |number, _| number != 6).names(
        16,
        true,
        Parting::AtLastRouter
    ));
    assert!(play(whole(), member_on(NEXT_DOOR), |number, _| number != 16).names(
        6,
        false,
        Parting::AtLastRouter
    ));
    assert!(play(whole(), member_on(HOME), |number, _| number != 6).is_silent());
}

#[test]
fn a_member_that_forges_the_whole_way_behind_a_mute_router_is_marked() {
    const BEHIND_MUTE: Way =
        &[(1, 200), (2, 900), (3, 2_000), (4, 79_000), (15, 0), (5, 80_000), (6, 81_000)];
    assert!(play(seconding(), member_on(BEHIND_MUTE), |number, _| number != 15).names(
        5,
        false,
        Parting::Above
    ));
}

#[test]
fn a_flood_that_leaks_too_little_to_see_through_seldom_marks_an_honest_member() {
    for leak in [300, 1000, 2000] {
        let rng = RefCell::new(ChaCha8Rng::seed_from_u64(leak.into()));
        let leaks = |number, _| number < 5 || rng.borrow_mut().random_ratio(1, leak);
        let marked = (0..100).filter(|_| !play(seconding(), member_on(HOME), leaks).is_silent()).count();
        assert!(marked <= 4, "{marked} at 1 in {leak}");
    }
}

#[test]
fn a_subnet_whose_router_has_several_addresses_hides_no_move_and_proves_none() {
    const OTHER_UPLINK: Way = &[(1, 200), (2, 900), (3, 2_000), (4, 79_000), (25, 80_000), (26, 81_000)];
    let takes = |target, answered: u16| match target {
        Target::Member => NEXT_DOOR,
        _ if answered % 2 == 1 => OTHER_UPLINK,
        _ => HOME,
    };
    let outcome = play(screening(6), takes, |_, _| true);
    assert!(outcome.proof.is_none() && outcome.names(16, true, Parting::AtLastRouter));
    assert!(outcome.ballot.unwrap().iter().any(|it| it.router.is_unspecified()));
}

#[test]
fn a_router_beyond_the_whole_subnet_calls_a_poll_though_every_control_has_moved_too() {
    const FAR_AWAY: Way =
        &[(1, 200), (2, 900), (3, 2_000), (14, 79_000), (15, 80_000), (16, 81_000), (17, 200_000)];
    let takes = |target, _| if target == Target::Gateway { HOME } else { FAR_AWAY };
    let audit = Audit { gateway_rtt: Some(Micros(81_000)), ..whole() };
    assert!(play(audit, takes, |_, _| true).names(17, true, Parting::Above));
}
