//! A borrower finds out what becomes of its batches, mends what it can, and says `fair` only while peers open them on time.

use evencast_proto::fairness::Claim;
use evencast_proto::post::{FleetPlan, Lending};
use evencast_proto::wire::Lane;

use crate::loans::{BORROWER, borrowing_from, lend, states};
use crate::net::ms;
use crate::posts::assert_fair;
use crate::posts_net::*;

/// The lenders `apart` have the spare post in the far town, and the others have the far post.
fn borrowing_with(first_lender: usize, apart: &[usize]) -> Line {
    let mut line = borrowing_from(first_lender, |_| {});
    for &lender in apart {
        line.set_fleet(lender, FleetPlan { lends: true, ..plan(&[NEAR_POST, MIDDLE_POST, SPARE_POST]) });
    }
    line.run(ms(5000));
    line.trade(BORROWER, ms(2000));
    assert_eq!(line.nodes[BORROWER].claim(), Claim::Fair);
    line
}

fn drop_shares_of(line: &mut Line, lender: u8) {
    line.passes = Box::new(move |_, _, bytes| bytes[1..3] != [Lane::Share as u8, lender]);
}

fn mend(line: &mut Line) {
    line.passes = Box::new(|_, _, _| true);
    line.trade(BORROWER, ms(4000));
    assert_fair(line.try_out(BORROWER));
}

#[test]
fn a_borrower_with_no_spare_lender_borrows_again_once_the_lost_shares_come_and_no_sooner() {
    let mut line = borrowing_from(2, |_| {});
    lend(&mut line, 5, false);
    drop_shares_of(&mut line, 2);
    line.trade(BORROWER, ms(5000));
    let split = line.nodes[BORROWER].counters().batches_split;
    line.trade(BORROWER, ms(5000));
    assert_eq!(line.nodes[BORROWER].counters().batches_split, split);
    mend(&mut line);
}

#[test]
fn a_borrower_is_degraded_within_seconds_of_losing_its_way_to_the_posts_of_a_town() {
    let mut line = borrowing_with(1, &[1, 2, 3]);
    line.passes = Box::new(|from, to, _| (from, to) != (BORROWER, SPARE_POST));
    line.trade(BORROWER, ms(2000));
    assert_eq!(line.nodes[BORROWER].claim(), Claim::Degraded);
    line.trade(BORROWER, ms(2000));
    assert_eq!(states(&line)[..3], [Lending::Late; 3]);
    mend(&mut line);
    assert_eq!(line.nodes[BORROWER].claim(), Claim::Fair);
}

#[test]
fn a_borrower_is_degraded_if_only_its_peers_know_that_shares_are_lost_but_not_for_good() {
    let mut line = borrowing_with(1, &[1, 2, 3]);
    line.passes = Box::new(|from, _, bytes| (from, bytes[1]) != (SPARE_POST, Lane::Share as u8));
    line.trade(BORROWER, ms(2000));
    assert_eq!(line.nodes[BORROWER].claim(), Claim::Degraded);
    assert!(line.nodes[BORROWER].fleet().peers_open_late);
    line.run(ms(41_000));
    assert!(!line.nodes[BORROWER].fleet().peers_open_late);
}

#[test]
fn a_borrower_follows_a_longer_way_to_some_posts_within_seconds() {
    let mut line = borrowing_with(1, &[1, 2, 3]);
    line.change(|it| _ = it.routes.insert((BORROWER, SPARE_POST), ms(130)));
    line.trade(BORROWER, ms(2600));
    assert_fair(line.try_out(BORROWER));
}

#[test]
fn a_borrower_waits_for_its_slowest_lender_only_when_the_others_are_too_few() {
    let mut line = borrowing_with(2, &[2]);
    line.change(|it| _ = it.routes.insert((BORROWER, SPARE_POST), ms(160)));
    line.run(ms(21_000));
    let orders = line.trade(BORROWER, ms(100));
    assert!(line.soonest_read(&FAR_PEERS, &orders) < ms(130));
    drop_shares_of(&mut line, 3);
    line.trade(BORROWER, ms(4000));
    assert_fair(line.try_out(BORROWER));
}

#[test]
fn a_borrowers_bodies_come_in_time_on_routes_that_are_far_slower_outward() {
    let mut line = borrowing_from(1, |line| {
        let ways = |peer| [((BORROWER, peer), ms(160)), ((peer, BORROWER), ms(40))];
        line.change(|it| it.routes.extend(FAR_PEERS.into_iter().flat_map(ways)));
    });
    line.trade(BORROWER, ms(1000));
    assert_fair(line.try_out(BORROWER));
}

#[test]
fn nobody_reads_before_the_signed_instant_of_a_borrower_whose_clock_is_behind() {
    for error in [ms(0), ms(91)] {
        let mut line = borrowing_with(1, &[]);
        line.owner_behind = ms(90);
        line.set_clock_error(BORROWER, Some(error));
        for wait in [ms(10), ms(70_000)] {
            line.run(wait);
            let split = line.nodes[BORROWER].counters().batches_split;
            assert_fair(line.try_out(BORROWER));
            assert!(line.nodes[BORROWER].counters().batches_split > split);
            assert!(line.soonest_after_instant_ns > -500_000, "{error:?}: {}", line.soonest_after_instant_ns);
        }
    }
}

#[test]
fn a_borrower_does_not_take_the_mending_of_its_clock_for_a_queue() {
    for is_reported in [false, true] {
        let mut line = borrowing_with(1, &[]);
        let hold = |line: &mut Line| {
            let orders = line.trade(BORROWER, ms(100));
            line.soonest_read(&FAR_PEERS, &orders)
        };
        let before = hold(&mut line);
        for (ahead, wait) in [(ms(150), ms(3000)), (ms(0), ms(15_000))] {
            line.clock_steps.insert(BORROWER, ahead);
            line.set_clock_error(BORROWER, Some(ahead * u32::from(is_reported)));
            line.run(wait);
        }
        line.trade(BORROWER, ms(3000));
        assert_fair(line.try_out(BORROWER));
        let after = hold(&mut line);
        assert!(after < before + ms(5), "{after:?}, and {before:?} before");
    }
}

#[test]
fn a_borrower_allows_for_a_queue_that_comes_and_goes_on_the_way_to_some_posts() {
    let mut line = borrowing_with(1, &[1, 2, 3]);
    let pulse = |line: &mut Line| {
        [(130, 300), (10, 840)].map(|(way_ms, span_ms)| {
            line.change(|it| _ = it.routes.insert((BORROWER, SPARE_POST), ms(way_ms)));
            line.trade(BORROWER, ms(span_ms))
        })
    };
    (0..20).for_each(|_| _ = pulse(&mut line));
    let orders: Vec<_> = (0..10).flat_map(|_| pulse(&mut line).concat()).collect();
    assert_fair(line.spread_us(BORROWER, &orders));
}

#[test]
fn no_publisher_is_fair_while_a_town_misses_many_of_its_copies() {
    let alone = Line::new(FleetPlan::default(), true).started();
    let owner = Line::new(plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]), true).started();
    for (mut line, lost_in_ten) in [(alone, 3), (owner, 10), (borrowing_from(1, |_| {}), 6)] {
        if line.owners < NODES {
            // With no bounds on their clocks, members do not tell it that its routes are lopsided.
            (1..NODES).for_each(|peer| line.set_clock_error(peer, None));
        }
        line.trade(OWNER, ms(5000));
        assert_eq!(line.nodes[OWNER].claim(), Claim::Fair);
        line.passes = Box::new(move |_, to, bytes| {
            let is_copy = bytes[1] != Lane::Control as u8 && bytes.len() > 500;
            !(is_copy && FAR_PEERS.contains(&to) && bytes[100] % 10 < lost_in_ten)
        });
        line.trade(OWNER, ms(5000));
        for _ in 0..50 {
            line.trade(OWNER, ms(100));
            assert_eq!(line.nodes[OWNER].claim(), Claim::Degraded, "{lost_in_ten} in ten");
        }
        line.passes = Box::new(|_, _, _| true);
        line.run(ms(40_000));
        assert_eq!(line.nodes[OWNER].claim(), Claim::Fair, "{lost_in_ten} in ten");
    }
}

fn alone_on_even_routes() -> Line {
    let mut line = Line::new(FleetPlan::default(), true);
    for (peer, way_ms) in [(2, 40), (3, 40), (4, 100), (5, 100)] {
        line.change(|it| it.routes.extend([(OWNER, peer), (peer, OWNER)].map(|ends| (ends, ms(way_ms)))));
    }
    line.started()
}

/// Returns how many orders went under `fair`, once the fault had come and gone a few times.
fn fair_orders_in_spells(line: &mut Line, spans_ms: [u64; 2], set_fault: impl Fn(&mut Line, bool)) -> usize {
    line.trade(OWNER, ms(5000));
    assert_eq!(line.nodes[OWNER].claim(), Claim::Fair);
    let (began, mut fair) = (line.now, 0);
    while line.now < began + ms(50_000) {
        for (is_on, span_ms) in [true, false].into_iter().zip(spans_ms) {
            set_fault(line, is_on);
            for _ in 0..span_ms / 100 {
                let orders = line.trade(OWNER, ms(100)).len();
                if line.now > began + ms(15_000) && line.nodes[OWNER].claim() == Claim::Fair {
                    fair += orders;
                }
            }
        }
    }
    line.trade(OWNER, ms(40_000));
    assert_eq!(line.nodes[OWNER].claim(), Claim::Fair);
    fair
}

#[test]
fn no_publisher_is_fair_between_spells_of_loss() {
    let mut line = alone_on_even_routes();
    let lose = |line: &mut Line, is_on: bool| {
        line.passes = Box::new(move |_, to, bytes| {
            !(is_on && FAR_PEERS.contains(&to) && bytes[1] != Lane::Control as u8 && bytes.len() > 500)
        });
    };
    assert_eq!(fair_orders_in_spells(&mut line, [1500, 6500], lose), 0);
}

#[test]
fn no_publisher_is_fair_while_a_queue_to_a_town_comes_and_goes() {
    let mut line = alone_on_even_routes();
    let queue = |line: &mut Line, is_on: bool| line.slow_town = ms(if is_on { 40 } else { 0 });
    assert_eq!(fair_orders_in_spells(&mut line, [300, 800], queue), 0);
}

#[test]
fn no_owner_is_fair_while_a_queue_to_one_post_comes_and_goes() {
    let mut line = Line::new(plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]), true).started();
    let queue = |line: &mut Line, is_on: bool| line.slow_haul = ms(if is_on { 40 } else { 0 });
    assert_eq!(fair_orders_in_spells(&mut line, [300, 2900], queue), 0);
}

#[test]
fn a_borrower_goes_back_to_its_lenders_as_soon_as_a_deep_queue_has_gone() {
    let mut line = borrowing_with(1, &[1, 2, 3]);
    for (way_ms, span_ms) in [(10, 5000), (600, 4000), (10, 4000)] {
        line.change(|it| _ = it.routes.insert((BORROWER, SPARE_POST), ms(way_ms)));
        line.trade(BORROWER, ms(span_ms));
    }
    let orders = line.trade(BORROWER, ms(1000));
    assert_fair(line.spread_us(BORROWER, &orders));
}
