//! Clerks that lack the batches which they are to vote on.

use super::*;

/// Within `ms` every host has a further 4 blocks.
#[track_caller]
fn assert_moves(venue: &mut Venue, ms: u64) {
    let blocks = venue.record.blocks.len() as u64;
    venue.run(ms);
    assert!(venue.hosts.iter().all(|it| it.ledger.blocks() >= blocks + 4), "{:?}", venue.status(0));
}

#[test]
fn a_clerk_fetches_from_the_others_what_its_node_never_gets() {
    let mut venue = running(50, 3, 3);
    venue.hosts[1].is_deaf = true;
    // Long enough for it to lead as well.
    for _ in 0..25 {
        venue.run(500);
        assert_live(&mut venue, 1500);
    }
}

#[test]
fn a_block_that_was_voted_for_survives_a_power_cut_that_takes_its_batches_from_every_node() {
    for ms in (0..50).step_by(10) {
        let mut venue = running(51, 4, 4);
        venue.run(ms);
        venue.orders_per_s = 0.0;
        (0..4).for_each(|at| venue.cut_power(at));
        venue.hosts.iter_mut().for_each(|it| it.is_deaf = true);
        venue.start_all();
        assert_moves(&mut venue, 6000);
    }
}

/// The nodes' logs keep a batch for 20 s.
#[test]
fn final_batches_that_no_node_has_stored_survive_a_power_cut_however_late_that_comes() {
    for ms in [1000, 25_000] {
        let mut venue = running(54, 4, 4);
        venue.hosts.iter_mut().for_each(|it| it.drops_blocks = true);
        venue.run(500);
        venue.orders_per_s = 0.0;
        venue.run(ms);
        assert!(venue.untaped(venue.now) > 50);
        (0..4).for_each(|at| venue.cut_power(at));
        venue.hosts.iter_mut().for_each(|it| (it.is_deaf, it.drops_blocks) = (true, false));
        venue.start_all();
        assert_live(&mut venue, 10_000);
    }
}

#[test]
fn final_batches_that_no_node_has_stored_survive_the_loss_of_one_nodes_log_and_a_second_power_cut() {
    let mut venue = running(56, 4, 4);
    venue.hosts.iter_mut().for_each(|it| it.drops_blocks = true);
    venue.run(500);
    venue.orders_per_s = 0.0;
    venue.run(1000);
    assert!(venue.untaped(venue.now) > 50);
    (0..4).for_each(|at| venue.cut_power(at));
    venue.hosts[0].lose_log();
    venue.hosts.iter_mut().for_each(|it| it.is_deaf = true);
    venue.start_all();
    venue.run(25_000);
    (0..4).for_each(|at| venue.cut_power(at));
    venue.hosts.iter_mut().for_each(|it| it.drops_blocks = false);
    venue.start_all();
    assert_live(&mut venue, 10_000);
}

#[test]
fn a_clerk_writes_little_of_what_its_nodes_log_has() {
    let mut venue = running(55, 4, 4);
    venue.orders_per_s = 6000.0;
    venue.run(1000);
    let before = venue.hosts[0].disk.written();
    venue.run(3000);
    // The orders alone take 1.2 MB a second.
    let written = (venue.hosts[0].disk.written() - before) / 3;
    assert!(written < 600_000, "{written} bytes a second");
}

#[test]
fn the_tape_goes_on_when_the_only_clerk_that_named_a_batch_has_lost_it() {
    let mut lost = 0;
    for (holder, ms) in (0..3).flat_map(|holder| (130..330).step_by(20).map(move |ms| (holder, ms))) {
        let mut venue = venue(52, 3, 3);
        venue.start_all();
        venue.run(2000);
        venue.hosts.iter_mut().enumerate().for_each(|(at, it)| it.is_deaf = at != holder);
        venue.orders_per_s = 1000.0;
        venue.run(1);
        venue.orders_per_s = 0.0;
        venue.run(ms);
        venue.cut_power(holder);
        venue.hosts[holder].is_deaf = true;
        venue.start(holder);
        venue.run(3000);
        assert_moves(&mut venue, 3000);
        lost += venue.untaped(venue.now);
    }
    assert!(lost > 0);
}

#[test]
fn members_that_keep_their_batches_from_some_clerks_hardly_delay_the_tape() {
    let mean_wait_ms = |withholders: Range<u16>| {
        let mut venue = running(53, 10, 10);
        (venue.withholders, venue.orders_per_s) = (withholders.map(NodeId).collect(), 500.0);
        venue.run(12_000);
        let waits =
            venue.record.batches.values().map(|it| venue.record.finals[it.block as usize][0].1 - it.lands);
        waits.sum::<u64>() / venue.record.batches.len() as u64
    };
    let (calm, withheld) = (mean_wait_ms(0..0), mean_wait_ms(PUBLISHERS));
    assert!(withheld < calm * 5 / 4, "{withheld} ms against {calm}");
}

/// The reports that were made before a chain was closed still name its batches, which no clerk keeps.
#[test]
fn barring_members_during_a_backlog_does_not_stop_clerks_that_lack_other_batches() {
    for (seed, clerks) in [(1, 7), (2, 13)] {
        let mut venue = warm(Venue::new(Plan { members: 60, ..plan(seed, clerks, clerks) }));
        venue.set_publishers((31..60).map(|id| (NodeId(id), 1.0)));
        let [withholders, cheats] = [40..50, 54..60].map(|it| Vec::from_iter(it.map(NodeId)));
        // A leader fetches late batches only once it has chosen its reports.
        (venue.misdaters, venue.withholders) = (withholders.clone(), withholders);
        (venue.withheld_ms, venue.orders_per_s) = (60_000, 500.0);
        venue.run(1000);
        venue.accuse(&cheats);
        venue.stall(venue.status(0).and_then(|it| it.leader).unwrap().index(), 1000);
        venue.run(4000);
        assert_eq!(venue.hosts[0].ledger.cut().closed().count(), cheats.len());
        assert!(venue.lag(0).as_millis() < 1000, "{:?} behind among {clerks}", venue.lag(0));
    }
}
