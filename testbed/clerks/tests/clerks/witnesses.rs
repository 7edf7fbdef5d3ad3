//! The clerks that did not have an order on time can make a quorum before the reports of the others have come.

use super::*;

/// How many batches are late of those that land while all but a third of the clerks are away, and of later ones. One
/// clerk that stays is far from the rest.
fn late_after_an_outage(seed: u64, clerks: usize) -> [usize; 2] {
    late_after_a_return(seed, clerks, |_| ())
}

fn late_after_a_return(seed: u64, clerks: usize, then: impl FnOnce(&mut Venue)) -> [usize; 2] {
    let away = clerks - (clerks - 1) / 3 - 1;
    let far = NodeId(clerks as u16 - 1);
    let delay_ms = Box::new(move |a, b| if a != b && (a == far || b == far) { 140.0 } else { 2.0 });
    let mut venue =
        warm(Venue::new(Plan { loss: 0.0, delay_ms, hold_ms: 155, ..plan(seed, clerks, clerks) }));
    venue.run(2000 + seed * 530);
    let left = venue.now;
    (0..away).for_each(|at| venue.kill(at));
    venue.run(1000 + seed * 700);
    (0..away).for_each(|at| venue.start(at));
    let returned = venue.now;
    then(&mut venue);
    assert_live(&mut venue, 15_000);
    let batches = venue.record.batches.values().filter(|it| it.is_late);
    [left..returned, returned..u64::MAX]
        .map(|span| batches.clone().filter(|it| span.contains(&it.lands)).count())
}

#[test]
fn orders_that_two_clerks_of_four_had_on_time_keep_their_instants_when_the_rest_return() {
    assert_eq!(std::array::from_fn(|seed| late_after_an_outage(seed as u64, 4)), [[0, 0]; 12]);
}

#[test]
fn so_do_those_that_four_of_ten_had() {
    assert_eq!(std::array::from_fn(|seed| late_after_an_outage(seed as u64, 10)), [[0, 0]; 12]);
}

#[test]
#[should_panic(expected = "limit 77.5")]
fn so_do_they_if_one_that_stayed_is_heard_a_moment_after_the_other() {
    let [late, _] = late_after_a_return(4, 4, |venue| {
        venue.hosts[3].side = 1;
        venue.run(2000);
        venue.hosts[3].side = 0;
    });
    assert_eq!(late, 0, "limit 77.5");
}

/// 121.2. The leader has lost what it was sent as it stopped. One witness has just sent it a page of later reports when it asks.
#[test]
fn so_do_they_if_the_leader_returns_first_and_must_ask_for_reports_that_it_was_sent() {
    for gap_ms in (230..310).step_by(20) {
        let delay_ms = Box::new(|a: NodeId, b: NodeId| 20.0 + 5.0 * f64::from(a.0 % 4 + b.0 % 4));
        let mut venue = warm(Venue::new(Plan { loss: 0.0, delay_ms, hold_ms: 82, ..plan(77, 4, 4) }));
        venue.run(1000);
        [2, 3].into_iter().for_each(|at| venue.kill(at));
        venue.run(4000);
        venue.start(2);
        venue.run(gap_ms);
        venue.start(3);
        assert_live(&mut venue, 15_000);
        assert_eq!(late(&venue), 0, "{gap_ms} ms apart");
    }
}

/// 77.8. The other publishers' orders in the same slots are on time at every clerk.
#[test]
fn so_do_those_that_only_a_third_had_on_time_of_whom_one_is_far() {
    let delay_ms = Box::new(|a: NodeId, b: NodeId| match (a.0.min(b.0), a.0.max(b.0)) {
        (0..4, 10) => 110.0,
        (0..6, 6) => 90.0,
        _ => 2.0,
    });
    let mut venue = warm(Venue::new(Plan { loss: 0.0, delay_ms, ..plan(1, 7, 7) }));
    venue.run(30_000);
    assert_live(&mut venue, 1000);
    assert_eq!(late(&venue), 0);
}

/// 180.6. The three that stay differ by a few rows, and the reports of the four that return are small. A batch that
/// one of the three has lost is late by right.
#[test]
fn so_do_those_of_a_busy_venue_whose_witnesses_lose_a_few_datagrams() {
    for seed in 0..2 {
        let delay_ms =
            Box::new(|a: NodeId, b: NodeId| 2.0 + 20.0 * f64::from(a.0.min(7) % 7 + b.0.min(7) % 7) / 3.0);
        let mut venue = warm(Venue::new(Plan { members: 1007, delay_ms, ..plan(seed, 7, 7) }));
        venue.set_publishers((7..1007).map(|id| (NodeId(id), 1.0)));
        venue.run(seed * 1500);
        venue.orders_per_s = 8000.0;
        venue.run(1000);
        let (left, away) = (venue.now, [0, 1, 2, 6]);
        for at in away {
            venue.hosts[at].side = 1 + at as u8;
        }
        venue.run(3000);
        for at in away {
            venue.hosts[at].side = 0;
        }
        venue.orders_per_s = 100.0;
        assert_live(&mut venue, 15_000);
        let during = venue.record.batches.values().filter(|it| (left + 500..left + 2500).contains(&it.lands));
        let (late, all) = (during.clone().filter(|it| it.is_late).count(), during.count());
        assert!(late < all / 50, "{late} of {all} are late on seed {seed}");
    }
}
