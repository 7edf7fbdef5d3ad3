//! Borrowed posts make lopsided routes fair, and no minority of their lenders can open a batch or hold it back.

use evencast_distance::Readiness;
use evencast_proto::post::FleetPlan;
use evencast_proto::wire::Lane;

use crate::net::{member, ms};
use crate::posts::assert_fair;
use crate::posts_net::*;

const BORROWER: usize = OWNER;

fn lend(line: &mut Line, lender: usize, lends: bool) {
    line.set_fleet(lender, FleetPlan { lends, ..plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]) });
}

/// Node 0 borrows from the five others.
fn borrowing() -> Line {
    let lenders = (1..NODES).map(|node| member(node).name).collect();
    let mut line = Line::new(FleetPlan { lenders, ..FleetPlan::default() }, true);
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
fn a_borrower_that_could_spare_no_lender_says_so_and_sends_by_itself() {
    let mut line = borrowing();
    lend(&mut line, 5, false);
    line.trade(BORROWER, ms(3200));
    assert_fair(line.try_out(BORROWER));
    assert_eq!(line.nodes[BORROWER].fleet().lenders.iter().filter(|it| it.lead_us.is_none()).count(), 1);

    lend(&mut line, 4, false);
    line.trade(BORROWER, ms(3200));
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);
    assert!(line.try_out(BORROWER).0 > 19_000);

    lend(&mut line, 4, true);
    line.trade(BORROWER, ms(2000));
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Fair);
    assert_fair(line.try_out(BORROWER));
}

#[test]
fn a_borrower_whose_clock_steps_stops_borrowing() {
    let mut line = borrowing();
    line.clock_steps.insert(BORROWER, ms(30));
    line.try_out(BORROWER);
    assert_eq!(line.nodes[BORROWER].counters().batches_split, 0);
    assert_eq!(line.nodes[BORROWER].health().fairness, Readiness::Degraded);
}
