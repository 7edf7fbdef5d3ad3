//! Borrowed posts make lopsided routes fair, and no minority of their lenders can open a batch or hold it back.

use evencast_distance::Readiness;
use evencast_proto::post::{FleetPlan, Lending};
use evencast_proto::wire::{Frame, Lane, Shard, Share, Split};
use evencast_proto::{MAX_DATAGRAM_BYTES, WireCosts};
use evencast_types::Sequence;

use crate::net::{id, member, ms};
use crate::posts::assert_fair;
use crate::posts_net::*;

pub const BORROWER: usize = OWNER;

pub fn lend(line: &mut Line, lender: usize, lends: bool) {
    line.set_fleet(lender, FleetPlan { lends, ..plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]) });
}

/// Node 0 borrows from the five others.
pub fn borrowing() -> Line {
    borrowing_from(1, |_| {})
}

pub fn borrowing_from(first_lender: usize, prepare: impl FnOnce(&mut Line)) -> Line {
    let lenders = (first_lender..NODES).map(|node| member(node).name).collect();
    let mut line = Line::new(FleetPlan { lenders, ..FleetPlan::default() }, true);
    prepare(&mut line);
    line.owners = NODES;
    (1..NODES).for_each(|lender| lend(&mut line, lender, true));
    let mut line = line.started();
    line.run(ms(11_000));
    assert!(line.nodes[BORROWER].fleet().is_borrowing, "{:?}", line.nodes[BORROWER].fleet());
    line
}

/// No share of the last `count` lenders reaches a peer, but for that lender itself.
fn withhold(line: &mut Line, count: usize) {
    line.passes =
        Box::new(move |_, _, bytes| bytes[1] != Lane::Share as u8 || usize::from(bytes[2]) < NODES - count);
}

#[test]
fn borrowed_posts_take_the_asymmetry_out_though_two_of_five_lenders_withhold() {
    let mut line = borrowing();
    for count in 0..=2 {
        withhold(&mut line, count);
        assert_fair(line.try_out(BORROWER));
    }
    assert_eq!(line.nodes[BORROWER].counters().batches_split, 30);
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Fair);
}

#[test]
fn two_shares_of_five_open_nothing_and_repair_then_brings_every_order() {
    let mut line = borrowing();
    let orders = line.trade(BORROWER, ms(200));
    let timed = line.soonest_read(&[1, 2], &orders);
    withhold(&mut line, 3);
    let orders = line.trade(BORROWER, ms(200));
    assert!(line.soonest_read(&[1, 2], &orders) > timed + ms(8));
}

#[test]
fn it_takes_three_lenders_of_four_to_open_a_batch() {
    let mut line = borrowing_from(2, |_| {});
    withhold(&mut line, 1);
    let orders = line.trade(BORROWER, ms(200));
    assert_fair(line.spread_us(BORROWER, &orders));
    let timed = line.soonest_read(&[1, 2, 3], &orders);
    withhold(&mut line, 2);
    let orders = line.trade(BORROWER, ms(200));
    assert!(line.soonest_read(&[1, 2, 3], &orders) > timed + ms(8));
}

#[test]
fn a_borrower_is_degraded_by_the_peers_that_its_lenders_serve_late() {
    let line = borrowing_from(1, |line| {
        line.last_link = ms(10);
        line.change(|it| it.has_last_links = true);
    });
    assert_eq!(states(&line), [Lending::Late; 5]);
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);
}

#[test]
fn a_borrower_that_could_spare_no_lender_says_so_and_sends_by_itself_only_once_it_has_too_few() {
    let mut line = borrowing();
    lend(&mut line, 5, false);
    line.trade(BORROWER, ms(3200));
    assert_fair(line.try_out(BORROWER));
    assert_eq!(line.nodes[BORROWER].fleet().lenders.iter().filter(|it| it.lead_us.is_none()).count(), 1);

    lend(&mut line, 4, false);
    line.trade(BORROWER, ms(3200));
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);
    assert_fair(line.try_out(BORROWER));

    lend(&mut line, 3, false);
    line.trade(BORROWER, ms(3200));
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);
    assert!(line.try_out(BORROWER).0 > 19_000);

    lend(&mut line, 3, true);
    lend(&mut line, 4, true);
    line.trade(BORROWER, ms(2000));
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Fair);
    assert_fair(line.try_out(BORROWER));
}

#[test]
fn a_borrower_whose_clock_steps_far_stops_borrowing() {
    let mut line = borrowing();
    line.clock_steps.insert(BORROWER, ms(101));
    line.try_out(BORROWER);
    assert_eq!(line.nodes[BORROWER].counters().batches_split, 0);
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);
}

#[test]
fn a_borrower_whose_ways_out_lengthen_is_fair_again_within_seconds() {
    let mut line = borrowing();
    line.trade(BORROWER, ms(1000));
    line.slow_way_out = ms(15);
    line.trade(BORROWER, ms(1600));
    let behind =
        |line: &Line| line.nodes[1].counters().orders_late + line.nodes[1].counters().orders_repaired;
    let before = behind(&line);
    assert_fair(line.try_out(BORROWER));
    assert!(before > 0 && behind(&line) == before);
}

pub fn states(line: &Line) -> Vec<Lending> {
    line.nodes[BORROWER].fleet().lenders.iter().map(|lender| lender.state).collect()
}

#[test]
fn a_borrower_names_the_lenders_that_withhold_and_is_degraded_once_they_are_most() {
    let mut line = borrowing();
    for (count, fairness) in [(1, Readiness::Fair), (4, Readiness::Degraded), (0, Readiness::Fair)] {
        withhold(&mut line, count);
        line.trade(BORROWER, ms(4000));
        let mut wanted = vec![Lending::Lends; 5 - count];
        wanted.resize(5, Lending::Withholds);
        assert_eq!((states(&line), line.nodes[BORROWER].health().fairness), (wanted, fairness));
    }
}

#[test]
fn a_borrower_hears_that_its_lenders_posts_cannot_serve() {
    let mut line = borrowing();
    line.set_clock_error(FAR_POST, None);
    line.trade(BORROWER, ms(2500));
    assert_eq!(states(&line), [Lending::Late; 5]);
    assert_eq!(line.nodes[BORROWER].fleet().lenders[0].posts_out, 1);
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);

    [NEAR_POST, MIDDLE_POST].into_iter().for_each(|post| line.set_clock_error(post, None));
    line.trade(BORROWER, ms(2500));
    assert_eq!(states(&line), [Lending::PostsOut; 5]);
}

#[test]
fn a_borrower_is_degraded_while_a_starved_post_sends_its_shares_late() {
    let mut line = borrowing();
    for round in 0..60 {
        line.paused = Some(FAR_POST);
        line.trade(BORROWER, ms(20));
        line.run(ms(round % 17));
        line.paused = None;
        line.trade(BORROWER, ms(20));
    }
    assert_eq!(states(&line), [Lending::Late; 5]);
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);

    line.trade(BORROWER, ms(5000));
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Fair);
}

#[test]
fn a_borrower_whose_shares_come_late_degrades_no_lender() {
    let mut line = borrowing();
    line.slow_way_out = ms(30);
    for _ in 0..10 {
        line.trade(BORROWER, ms(100));
        assert!(line.posts.values().flat_map(|post| post.status(line.now)).all(|it| !it.is_late));
    }
}

#[test]
fn an_idle_borrowers_loans_outlast_its_lenders_changes_of_plan() {
    let mut line = borrowing();
    // Renewals and a new post change no key. The revocation does.
    let [three, four] =
        [&[NEAR_POST, MIDDLE_POST, FAR_POST][..], &[NEAR_POST, MIDDLE_POST, FAR_POST, SPARE_POST]];
    for plans in [[three, three], [four, three]] {
        for posts in plans {
            (1..NODES).for_each(|lender| line.set_fleet(lender, FleetPlan { lends: true, ..plan(posts) }));
            line.run(ms(300));
        }
        assert_fair(line.try_out(BORROWER));
    }
}

#[test]
fn a_share_leaves_for_each_post_just_before_that_post_needs_it() {
    let mut line = borrowing();
    let left = std::rc::Rc::new(std::cell::Cell::new(0));
    let counted = left.clone();
    line.passes = Box::new(move |from, to, bytes| {
        counted.set(
            counted.get() + usize::from((from, to, bytes[1]) == (BORROWER, NEAR_POST, Lane::Share as u8)),
        );
        true
    });
    let (began, orders) = (line.now, line.trade(BORROWER, ms(20)));
    while left.get() == 0 && line.now < began + ms(300) {
        line.run(ms(1));
    }
    let (fed, taken) = (line.now - began, line.soonest_read(&FAR_PEERS, &orders));
    assert!(taken > ms(80) && fed < taken && taken - fed < ms(12), "{fed:?} {taken:?}");
}

#[test]
fn no_flood_of_bodies_or_shares_from_one_member_makes_a_peer_late() {
    const FLOODER: usize = 2;
    const VICTIM: usize = 1;
    let junk: [fn(u64) -> Vec<u8>; 3] = [
        |number| (0..2).flat_map(|half| body(2 * number + half, &[], 0)).collect(),
        |number| body(number, &[1; 1000], 16),
        |number| {
            let share = |place| Share { publisher: id(BORROWER), share: u128::from(number) * 100 + place };
            Frame::Shares { shares: (0..67).map(share).collect() }.to_bytes().into()
        },
    ];
    fn body(body: u64, sealed: &[u8], prints: u64) -> Vec<u8> {
        let (split, prints) =
            (Split { end: Sequence(1), batch_bytes: 200 }, (0..prints).map(|it| body * 16 + it));
        let shard = Shard { publisher: id(FLOODER), body, index: 0, sealed };
        Frame::Sealed { split, prints: prints.collect(), shard }.to_bytes().into()
    }
    for frames in junk {
        let mut line = borrowing();
        let orders = line.trade(BORROWER, ms(20));
        let calm = line.soonest_read(&[VICTIM], &orders);
        for number in 0..40_000 {
            let mut out = [0; MAX_DATAGRAM_BYTES];
            let (to, length) = line.nodes[FLOODER].seal(id(VICTIM), &frames(number), &mut out).unwrap();
            line.send(line.now + ms(25) * number as u32 / 40_000, FLOODER, to, &out[..length]);
        }
        let orders = line.trade(BORROWER, ms(20));
        let (early_us, late_us) = line.spread_us(BORROWER, &orders);
        assert!(early_us.max(late_us) <= 300, "{early_us} {late_us}");
        assert!(line.soonest_read(&[VICTIM], &orders) <= calm + ms(3));
    }
}

/// Node 0 has posts in the middle town and the far one, and borrows these of the five others.
fn owning(lent: &[usize]) -> Line {
    let lenders = (1..NODES).map(|node| member(node).name).collect();
    let mut line = Line::new(FleetPlan { lenders, ..plan(&[MIDDLE_POST, SPARE_POST]) }, true);
    line.owners = NODES;
    (1..NODES).for_each(|lender| line.set_fleet(lender, FleetPlan { lends: true, ..plan(lent) }));
    let mut line = line.started();
    line.run(ms(11_000));
    line
}

#[test]
fn an_owner_borrows_within_a_second_of_losing_a_post_and_only_until_it_is_back() {
    let mut line = owning(&[NEAR_POST, MIDDLE_POST, FAR_POST]);
    assert_fair(line.try_out(OWNER));
    assert_eq!(line.nodes[OWNER].counters().batches_split, 0);
    line.posts.remove(&SPARE_POST);
    let during = line.trade(OWNER, ms(1000));
    assert_fair(line.try_out(OWNER));
    assert!(line.spread_us(OWNER, &during).0 <= 300);

    line.start_post(SPARE_POST);
    let during = line.trade(OWNER, ms(4000));
    assert_fair(line.spread_us(OWNER, &during));
    assert!(line.nodes[OWNER].fleet().lenders_stand_by);
}

#[test]
fn an_owner_that_loses_a_post_borrows_though_no_lender_is_spare() {
    let mut line = owning(&[NEAR_POST, MIDDLE_POST, FAR_POST]);
    [1, 2].into_iter().for_each(|lender| lend(&mut line, lender, false));
    line.posts.remove(&SPARE_POST);
    line.trade(OWNER, ms(4000));
    assert_fair(line.try_out(OWNER));
}

#[test]
fn an_owner_refuses_lenders_whose_fleets_miss_as_many_peers_as_its_own() {
    let mut line = owning(&[NEAR_POST, MIDDLE_POST]);
    line.posts.remove(&SPARE_POST);
    line.trade(OWNER, ms(2000));
    assert!(line.nodes[OWNER].fleet().lenders_stand_by);
    assert_eq!(line.nodes[OWNER].counters().batches_split, 0);
}

/// Whole bodies would take 9 Mbit/s.
#[test]
fn an_owner_whose_link_cannot_carry_whole_bodies_keeps_to_its_own_posts() {
    let mut line = owning(&[NEAR_POST, MIDDLE_POST, FAR_POST]);
    line.nodes[OWNER].set_costs(WireCosts { link_mbit_s: 7, ..COSTS });
    line.posts.remove(&SPARE_POST);
    line.run(ms(2000));
    assert!(line.nodes[OWNER].fleet().is_borrowing);
    line.trade(OWNER, ms(2000));
    assert_eq!(line.nodes[OWNER].counters().orders_refused, 0);
    assert!(!line.nodes[OWNER].fleet().is_borrowing);
    line.run(ms(11_000));
    assert!(line.nodes[OWNER].fleet().is_borrowing);
}
