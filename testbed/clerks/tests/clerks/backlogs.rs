//! A report waits for what its node has yet to read, however long that takes.

use super::*;

/// Of seven clerks, so many have a backlog of that length. Returns the late batches, and the tape's worst lag in ms.
fn with_backlogs(clerks: usize, backlog_ms: u64) -> (usize, u128) {
    let mut venue = Venue::new(Plan { loss: 0.0, ..plan(1, 7, 7) });
    venue.hosts[..clerks].iter_mut().for_each(|it| it.backlog_ms = backlog_ms);
    venue.backdaters = vec![NodeId(18), NodeId(19)];
    let (mut venue, mut worst_ms) = (warm(venue), 0);
    for _ in 0..300 {
        venue.run(50);
        worst_ms = worst_ms.max(venue.lag(6).as_millis());
    }
    let reactions =
        Vec::from_iter(venue.record.races.iter().filter_map(|it| venue.record.batches.get(&it.1)));
    assert!(reactions.len() > 20 && reactions.iter().all(|it| it.is_late));
    assert!(late(&venue) > 0 || venue.record.races_lost() == 0);
    (late(&venue), worst_ms)
}

#[test]
fn batches_that_wait_in_every_clerks_node_are_on_time_and_backdated_ones_are_not() {
    let (late, worst_ms) = with_backlogs(7, 390);
    assert!(late == 0 && worst_ms < 700, "{late} late, and a lag of {worst_ms} ms");
}

#[test]
fn a_backlog_at_any_number_of_clerks_makes_no_order_late_and_delays_the_tape_only_by_its_length() {
    // Five are a quorum. The tape cannot go on without the third of these, since two of the other four may be false.
    let cases = [(2, 3000, 400), (3, 390, 700), (3, 1500, 1800), (7, 450, 750), (7, 3000, 3800)];
    for (clerks, backlog_ms, most_ms) in cases {
        let (late, worst_ms) = with_backlogs(clerks, backlog_ms);
        assert!(
            late == 0 && worst_ms < most_ms,
            "{late} late and {worst_ms} ms with {clerks} behind by {backlog_ms}"
        );
    }
}
