use super::*;

#[test]
fn venues_of_every_size_tape_every_order_on_time() {
    for clerks in [1, 2, 3, 4, 7] {
        let mut venue = warm(Venue::new(Plan { real_signatures: true, ..plan(1, clerks, clerks + 1) }));
        venue.run(8000);
        assert_live(&mut venue, 1000);
        assert!(venue.record.batches.len() > 900);
        // One notice in a thousand is lost, and a lone clerk has no other to vouch for its batch.
        assert!(late(&venue) <= if clerks == 1 { 3 } else { 0 }, "with {clerks} clerks");
    }
}

#[test]
fn a_seed_replays_a_run_exactly() {
    let run = || {
        let mut venue = running(2, 4, 4);
        venue.kill(1);
        venue.run(2000);
        venue.start(1);
        venue.run(3000);
        (venue.record.blocks, venue.record.finals, venue.hosts[0].bytes_sent)
    };
    assert!(run() == run());
}

#[test]
fn an_idle_clerk_makes_two_blocks_and_four_syncs_a_second() {
    let mut venue = venue(3, 4, 4);
    venue.start_all();
    venue.run(5000);
    let (blocks, syncs) = (venue.record.blocks.len(), venue.hosts[0].disk.syncs());
    venue.run(100_000);
    assert!((195..=205).contains(&(venue.record.blocks.len() - blocks)));
    assert!(venue.hosts[0].disk.syncs() - syncs <= 420);
}

#[test]
fn the_log_stays_bounded() {
    let mut venue = running(4, 2, 2);
    let sizes = (0..120).map(|_| {
        venue.run(500);
        venue.hosts[0].disk.size()
    });
    assert!(sizes.max() < Some(2 << 20));
    assert!(venue.hosts[0].disk.written() > 6 << 20);
}
