//! A report waits for what its node has yet to read, but not for long.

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
fn a_flood_at_any_number_of_clerks_cannot_stall_the_tape() {
    for (clerks, backlog_ms, most_ms) in [(3, 390, 700), (3, 1500, 700), (7, 450, 400)] {
        let (_, worst_ms) = with_backlogs(clerks, backlog_ms);
        assert!(worst_ms < most_ms, "{worst_ms} ms with {clerks} flooded");
    }
}
