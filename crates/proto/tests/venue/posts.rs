//! Posts make lopsided routes fair, and nothing that befalls one makes a peer early.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use evencast_distance::{Cause, Readiness};
use evencast_proto::post::{Fallback, Fitness, FleetPlan};

use crate::net::{id, key, member, ms};
use crate::posts_net::*;

pub const FAIR_US: i64 = 300;
pub const BOTH: [usize; 2] = [MIDDLE_POST, FAR_POST];

pub fn fleet(posts: &[usize]) -> Line {
    Line::new(plan(posts), true).started()
}

#[track_caller]
pub fn assert_fair((early_us, late_us): (i64, i64)) {
    assert!(early_us <= FAIR_US && late_us <= FAIR_US, "{early_us} us early, {late_us} us late");
}

#[track_caller]
fn assert_only_late((early_us, late_us): (i64, i64)) {
    assert!(early_us <= FAIR_US && late_us > 10_000, "{early_us} us early, {late_us} us late");
}

fn far_standing(line: &Line) -> Fitness {
    line.nodes[OWNER].fleet().posts[1].standing
}

/// Everything that passes from `from` to `to` from now on.
fn record(line: &mut Line, from: usize, to: usize) -> Rc<RefCell<Vec<Vec<u8>>>> {
    let record = Rc::<RefCell<Vec<_>>>::default();
    let kept = record.clone();
    line.passes = Box::new(move |sender, receiver, bytes| {
        kept.borrow_mut().extend(((sender, receiver) == (from, to)).then(|| bytes.to_vec()));
        true
    });
    record
}

#[test]
fn posts_take_the_asymmetry_out_and_two_owners_can_share_them() {
    let mut line = fleet(&BOTH);
    assert_fair(line.try_out(OWNER));
    assert!(line.try_out(1).0 > 19_000);

    line.set_fleet(1, plan(&BOTH));
    for _ in 0..50 {
        line.run(ms(100));
        assert_eq!(line.nodes[1].health().fairness, Readiness::Fair, "{:?}", line.nodes[1].fleet());
    }
    assert_fair(line.try_out(1));
    assert_fair(line.try_out(OWNER));
}

type Change = fn(&mut Line);

/// What is done to the far post, and what undoes it.
const FAULTS: [(Change, Change); 7] = [
    (|line| drop(line.posts.remove(&FAR_POST)), |line| line.start_post(FAR_POST)),
    (|line| line.paused = Some(FAR_POST), |line| line.paused = None),
    (|line| line.passes = Box::new(|_, to, _| to != FAR_POST), heal),
    (|line| line.passes = Box::new(|from, to, _| (from, to) != (FAR_POST, OWNER)), heal),
    (|line| line.passes = Box::new(|from, to, _| from != FAR_POST || to == OWNER), heal),
    (
        |line| line.set_clock_error(FAR_POST, None),
        |line| line.set_clock_error(FAR_POST, Some(Duration::ZERO)),
    ),
    (
        |line| _ = line.clock_steps.insert(FAR_POST, ms(101)),
        |line| {
            line.clock_steps.clear();
            line.run(Duration::from_secs(65));
        },
    ),
];

fn heal(line: &mut Line) {
    line.passes = Box::new(|_, _, _| true);
}

#[test]
fn a_fault_makes_peers_late_and_the_owner_degraded_until_it_is_over() {
    let mut line = fleet(&BOTH);
    for (number, (fault, mend)) in FAULTS.into_iter().enumerate() {
        println!("fault {number}");
        let mut orders = line.trade(OWNER, ms(200));
        fault(&mut line);
        orders.extend(line.trade(OWNER, ms(1000)));
        assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Degraded);
        assert_ne!(line.nodes[OWNER].post_for(id(FAR_PEERS[0])).unwrap().0, FAR_POST.to_string());
        mend(&mut line);
        orders.extend(line.trade(OWNER, ms(3000)));
        assert_only_late(line.spread_us(OWNER, &orders));
        assert_fair(line.try_out(OWNER));
        assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Fair);
    }
}

#[test]
fn a_second_post_in_the_metro_makes_its_peers_fair_within_a_second() {
    for (number, (fault, _)) in FAULTS.into_iter().enumerate() {
        println!("fault {number}");
        let mut line = fleet(&[MIDDLE_POST, FAR_POST, SPARE_POST]);
        fault(&mut line);
        let during = line.trade(OWNER, ms(1000));
        assert_fair(line.try_out(OWNER));
        assert!(line.spread_us(OWNER, &during).0 <= FAIR_US);
        assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Fair);
    }
}

#[test]
fn only_an_owner_that_chooses_halved_round_trips_lets_a_flood_pay() {
    let mut line = Line::new(FleetPlan { fallback: Fallback::Halved, ..plan(&BOTH) }, true).started();
    line.posts.remove(&FAR_POST);
    line.run(ms(1000));
    assert!(line.try_out(OWNER).0 > 11_000);
    assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Degraded);
}

#[test]
fn a_peer_that_hides_from_its_nearest_post_is_late() {
    let mut line = Line::new(plan(&BOTH), true);
    line.hidden = Some(FAR_PEERS[0]);
    assert_only_late(line.started().try_out(OWNER));
}

#[test]
fn an_owner_is_degraded_until_its_posts_have_timed_their_peers_in_full() {
    let mut line = fleet(&BOTH);
    for is_rough in [true, false] {
        line.is_rough = is_rough;
        line.start_post(FAR_POST);
        line.run(ms(4000));
        let (fleet, fairness) = (line.nodes[OWNER].fleet(), line.nodes[OWNER].health().fairness);
        assert_eq!(fleet.late_as_rough, if is_rough { FAR_PEERS.len() } else { 0 });
        assert_eq!((fleet.is_settled(), fairness == Readiness::Fair), (!is_rough, !is_rough));
    }
}

#[test]
fn a_post_that_is_down_from_the_start_is_not_ruled_out() {
    let mut line = Line::new(plan(&BOTH), true);
    line.passes = Box::new(|from, _, _| from != FAR_POST);
    assert_only_late(line.started().try_out(OWNER));
}

#[test]
fn a_long_leg_is_credited_only_to_a_listed_peer() {
    let mut unlisted = Line::new(plan(&[MIDDLE_POST]), false).started();
    assert_only_late(unlisted.try_out(OWNER));
    assert_eq!(unlisted.nodes[OWNER].post_for(id(FAR_PEERS[0])).unwrap().1, ms(2));
    let listed = fleet(&[MIDDLE_POST]);
    assert!(listed.nodes[OWNER].post_for(id(FAR_PEERS[0])).unwrap().1 > ms(60));
}

#[test]
fn a_post_gets_each_batch_just_before_it_must_send_it_and_cannot_open_one_that_it_passes_on() {
    let mut line = Line::new(plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]), true);
    line.slow_haul = ms(40);
    let mut line = line.started();
    line.run(ms(3000));
    let sent = |line: &Line, post| line.posts[&post].status(line.now)[OWNER].counters.batches_sent;
    let (began, orders) = (line.now, line.trade(OWNER, ms(20)));
    let mut fed = [NEAR_POST, MIDDLE_POST, FAR_POST].map(|post| (post, None));
    while fed.iter().any(|(_, at)| at.is_none()) && line.now < began + ms(200) {
        fed.iter_mut()
            .filter(|(post, _)| sent(&line, *post) > 0)
            .for_each(|(_, at)| _ = at.get_or_insert(line.now));
        line.run(ms(1));
    }
    let read = began + line.soonest_read(&FAR_PEERS, &orders);
    assert!(
        read > began + ms(80) && fed.iter().all(|(_, at)| read - at.unwrap() < ms(14)),
        "{read:?} {fed:?}"
    );
}

#[test]
fn a_queue_in_a_posts_link_is_told_and_hands_its_peers_to_a_spare() {
    for posts in [&BOTH[..], &[MIDDLE_POST, FAR_POST, SPARE_POST]] {
        let mut line = Line::new(plan(posts), true);
        line.queue = ms(28);
        let mut line = line.started();
        assert_fair(line.try_out(OWNER));
        let (fleet, has_spare) = (line.nodes[OWNER].fleet(), posts.contains(&SPARE_POST));
        assert_eq!(
            (fleet.posts[1].queue_us, fleet.late_for_a_queue),
            (28_000, if has_spare { 0 } else { 2 })
        );
        assert_eq!(line.nodes[OWNER].health().fairness == Readiness::Fair, has_spare);
    }
}

#[test]
fn a_queue_on_the_owners_way_out_costs_nothing_when_it_comes_back_though_no_probe_has_seen_it() {
    let mut line = fleet(&[NEAR_POST, MIDDLE_POST, FAR_POST]);
    let mut pulse = || {
        line.run(ms(3000));
        line.slow_way_out = ms(30);
        let orders = line.trade(OWNER, ms(100));
        let (early_us, late_us) = line.spread_us(OWNER, &orders);
        line.slow_way_out = ms(0);
        early_us + late_us
    };
    let (first, second) = (pulse(), pulse());
    assert!(first > 3000 && second <= FAIR_US, "{first} {second}");
}

#[test]
fn a_post_that_is_added_and_never_answers_makes_its_owner_degraded() {
    let mut line = fleet(&BOTH);
    line.posts.remove(&SPARE_POST);
    line.set_fleet(OWNER, plan(&[MIDDLE_POST, FAR_POST, SPARE_POST]));
    line.run(ms(6000));
    assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Degraded);
}

#[test]
fn a_leg_that_a_cap_makes_late_is_told_to_the_peer_and_degrades_the_owner() {
    let mut line = Line::new(plan(&[MIDDLE_POST]), false).started();
    line.trade(OWNER, ms(6000));
    let cause = |peer: usize| line.nodes[peer].standings(line.now)[0].cause;
    assert_eq!([cause(2), cause(FAR_PEERS[0])], [None, Some(Cause::NoPost)]);
    assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Degraded);
}

#[test]
fn a_lost_part_of_the_haul_costs_nothing() {
    let (mut line, mut count) = (fleet(&BOTH), 0);
    line.passes = Box::new(move |_, to, bytes| {
        count += usize::from(to == FAR_POST && bytes.len() > 500);
        to != FAR_POST || bytes.len() <= 500 || count % 6 != 0
    });
    assert_fair(line.try_out(OWNER));
}

#[test]
fn a_slow_way_to_one_post_is_cut_short_through_another_for_as_long_as_that_works() {
    let mut line = Line::new(plan(&BOTH), true);
    line.slow_haul = ms(40);
    let mut line = line.started();
    let time_taken = |line: &mut Line| {
        line.run(ms(3000));
        assert_fair(line.try_out(OWNER));
        let orders = line.trade(OWNER, ms(100));
        line.soonest_read(&FAR_PEERS, &orders)
    };
    assert!(time_taken(&mut line) < ms(95));

    line.passes = Box::new(|from, to, _| (from, to) != (MIDDLE_POST, FAR_POST));
    let orders = line.trade(OWNER, ms(1000));
    assert!(line.spread_us(OWNER, &orders).0 <= FAIR_US);
    assert!(time_taken(&mut line) > ms(120));
}

#[test]
fn an_owner_whose_clock_steps_sends_nobody_early() {
    let mut line = fleet(&BOTH);
    let mut orders = line.trade(OWNER, ms(100));
    line.clock_steps.extend(BOTH.map(|post| (post, ms(5))));
    line.clock_steps.insert(OWNER, ms(101));
    orders.extend(line.trade(OWNER, ms(600)));
    assert_eq!(far_standing(&line), Fitness::OwnerClockInDoubt);
    assert_only_late(line.spread_us(OWNER, &orders));
}

#[test]
fn a_post_whose_clock_is_impossible_never_serves() {
    let mut line = Line::new(plan(&BOTH), true);
    line.clock_steps.insert(FAR_POST, ms(200));
    let mut line = line.started();
    assert_eq!(far_standing(&line), Fitness::ClocksDisagree);
    assert_only_late(line.try_out(OWNER));
}

#[test]
fn a_revoked_or_expired_post_gets_nothing_and_is_refused() {
    for is_revoked in [true, false] {
        let mut line = fleet(&BOTH);
        let copies = record(&mut line, FAR_POST, FAR_PEERS[0]);
        line.try_out(OWNER);
        let mut ended = plan(&BOTH[..if is_revoked { 1 } else { 2 }]);
        ended.posts.iter_mut().skip(1).for_each(|post| post.expires = line.clock(OWNER).wall);
        line.set_fleet(OWNER, ended);
        line.run(ms(50));
        let hauled = record(&mut line, OWNER, FAR_POST);
        line.try_out(OWNER);
        assert_eq!(hauled.borrow().len(), 0);

        let before = line.nodes[FAR_PEERS[0]].counters().dropped_no_session;
        line.send(line.now, FAR_POST, member(FAR_PEERS[0]).address, &copies.borrow()[0]);
        line.run(ms(1));
        assert_eq!(line.nodes[FAR_PEERS[0]].counters().dropped_no_session, before + 1);
    }
}

#[test]
fn each_run_of_a_post_or_a_peer_has_new_keys() {
    let mut line = fleet(&BOTH);
    for restart in
        [|line: &mut Line| line.start_post(FAR_POST), |line: &mut Line| line.start_node(FAR_PEERS[0])]
    {
        let copies = record(&mut line, FAR_POST, FAR_PEERS[0]);
        line.try_out(OWNER);
        let old = copies.borrow().last().unwrap().clone();
        restart(&mut line);
        line.run(ms(4000));
        let before = line.nodes[FAR_PEERS[0]].counters().dropped_forged;
        line.send(line.now, FAR_POST, member(FAR_PEERS[0]).address, &old);
        line.run(ms(1));
        assert_eq!(line.nodes[FAR_PEERS[0]].counters().dropped_forged, before + 1);
        assert_fair(line.try_out(OWNER));
    }
}

#[test]
fn a_host_without_the_delegated_key_is_sent_no_order_and_a_stranger_cannot_use_a_post() {
    let mut impostor = plan(&BOTH);
    impostor.posts[1].key = key(99).public();
    let mut line = Line::new(impostor, true).started();
    line.set_fleet(2, plan(&BOTH));
    let sent = record(&mut line, OWNER, FAR_POST);
    line.try_out(OWNER);
    assert!(sent.borrow().iter().all(|datagram| datagram.len() < 100));
    assert_eq!(far_standing(&line), Fitness::Silent);
    assert!(line.nodes[2].fleet().posts.iter().all(|post| post.standing == Fitness::Silent));
}

#[test]
fn a_post_sends_only_to_members_of_its_own_roster() {
    let mut line = fleet(&BOTH);
    line.try_out(OWNER);
    line.set_posts_roster(NODES - 1);
    let sent = record(&mut line, FAR_POST, NODES - 1);
    assert_only_late(line.try_out(OWNER));
    assert_eq!(sent.borrow().len(), 0);
    line.set_posts_roster(NODES);
    line.run(ms(4000));
    assert_fair(line.try_out(OWNER));
}
