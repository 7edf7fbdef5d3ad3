//! Clerks that stop, lose power or are cut off, and keep their disks.

use evencast_replica::VenueTime;
use rand::Rng;

use super::*;

#[test]
fn no_order_waits_long_when_the_leader_dies() {
    for seed in 0..3 {
        let mut venue = running(seed, 7, 7);
        venue.run(seed * 700);
        let leader = venue.status(0).unwrap().leader.unwrap();
        venue.kill(leader.index());
        assert_live(&mut venue, 2000);
        assert_live(&mut venue, 1000);
        assert_eq!(late(&venue), 0);
    }
}

#[test]
fn a_clerk_that_starts_again_votes_only_in_a_new_epoch() {
    let mut venue = running(5, 4, 4);
    let epoch = venue.status(0).unwrap().epoch;
    venue.kill(2);
    venue.run(4000);
    venue.start(2);
    while !is_voting(&venue, 2) && venue.now < 20_000 {
        venue.run(10);
    }
    assert_eq!(venue.status(2).unwrap().epoch, epoch + 1);
    // The quorum now needs it.
    venue.kill(3);
    assert_live(&mut venue, 3000);
    assert_eq!(late(&venue), 0);
}

#[test]
fn the_tape_stops_without_a_quorum_and_goes_on_when_one_returns() {
    for (clerks, down) in [(1, 1), (2, 1), (3, 1), (4, 2), (7, 3)] {
        let mut venue = warm(Venue::new(Plan { loss: 0.0, ..plan(6, clerks, clerks) }));
        (0..down).for_each(|at| venue.kill(at));
        venue.run(1000);
        let blocks = venue.record.blocks.len();
        venue.run(15_000);
        assert_eq!(venue.record.blocks.len(), blocks);
        venue.start(0);
        assert_live(&mut venue, 6000);
        // The clerks that stayed are a third, and their old reports decide the old slots.
        assert!(clerks == 1 || late(&venue) == 0, "{} late with {clerks} clerks", late(&venue));
    }
}

#[test]
fn all_clerks_lose_power_at_once_in_the_middle_of_a_sync() {
    for (seed, clerks) in [(0, 1), (1, 2), (2, 3), (3, 4), (4, 4), (5, 7)] {
        let mut venue = running(seed, clerks, clerks);
        for _ in 0..4 {
            (0..clerks).for_each(|at| venue.cut_power_in_sync(at));
            let ms = venue.rng().random_range(10..80);
            venue.run(ms);
            (0..clerks).for_each(|at| venue.cut_power(at));
            venue.run(2000);
            venue.start_all();
            assert_live(&mut venue, 6000);
        }
    }
}

#[test]
fn a_quorum_with_its_disks_goes_on_after_a_power_cut_without_the_rest() {
    let mut venue = running(7, 4, 4);
    (0..4).for_each(|at| venue.cut_power(at));
    (0..3).for_each(|at| venue.start(at));
    assert_live(&mut venue, 6000);
}

#[test]
fn a_day_with_no_clerks_becomes_one_block() {
    let mut venue = running(8, 3, 3);
    venue.orders_per_s = 0.0;
    venue.run(2000);
    let blocks = venue.record.blocks.len();
    (0..3).for_each(|at| venue.kill(at));
    venue.now += 86_400_000;
    venue.start_all();
    assert_live(&mut venue, 6000);
    assert!(venue.record.blocks.len() < blocks + 10);
}

#[test]
fn a_minority_that_is_cut_off_catches_up_and_votes() {
    let mut venue = running(9, 7, 7);
    venue.hosts[..2].iter_mut().for_each(|it| it.side = 1);
    venue.run(15_000);
    assert!(venue.hosts[0].ledger.blocks() + 200 < venue.hosts[6].ledger.blocks());
    venue.hosts[..2].iter_mut().for_each(|it| it.side = 0);
    venue.run(1500);
    (5..7).for_each(|at| venue.kill(at));
    assert_live(&mut venue, 4000);
    // The others no longer have the proposals that it missed, and its engine must not wait for them.
    let finals = venue.hosts[0].own_finals;
    venue.run(3000);
    assert!(venue.hosts[0].own_finals > finals + 10);
}

#[test]
fn an_even_split_makes_no_block_until_it_heals() {
    let mut venue = running(10, 4, 4);
    venue.hosts[..2].iter_mut().for_each(|it| it.side = 1);
    venue.run(1000);
    let blocks = venue.record.blocks.len();
    venue.run(10_000);
    assert_eq!(venue.record.blocks.len(), blocks);
    venue.hosts[..2].iter_mut().for_each(|it| it.side = 0);
    assert_live(&mut venue, 6000);
}

#[test]
fn a_clerk_whose_disk_fails_says_so_and_sends_no_vote_until_it_works() {
    let mut venue = running(11, 3, 3);
    venue.hosts[1].disk.set_failing(true);
    let failed = venue.now;
    venue.run(5000);
    assert!(venue.record.last_vote[&NodeId(1)] <= failed + 300);
    assert!(matches!(venue.status(1).unwrap().standing, Standing::Failed(why) if why.contains("disk")));
    venue.hosts[1].disk.set_failing(false);
    assert_live(&mut venue, 6000);
}

#[test]
fn the_tape_goes_on_however_wrong_the_clocks_are() {
    const YEAR: i64 = 365 * 86_400_000;
    for skews in [[0, 0, 900], [0, -10_000, 10_000], [0, 0, YEAR], [0, 0, -YEAR], [YEAR; 3]] {
        let mut venue = running(12, 3, 3);
        venue.hosts.iter_mut().zip(skews).for_each(|(host, skew)| host.skew_ms = skew);
        venue.run(3000);
        assert_live(&mut venue, 15_000);
        venue.hosts.iter_mut().for_each(|it| it.skew_ms = 0);
        venue.run(3000);
        assert_live(&mut venue, 15_000);
    }
}

/// 98.3.
#[test]
fn clocks_that_are_fast_in_turn_do_not_put_the_tape_ahead() {
    for clerks in [2, 4] {
        let mut venue = running(12, clerks, clerks);
        for at in 0..venue.hosts.len() {
            for skew_ms in [86_400_000, 0] {
                venue.hosts[at].skew_ms = skew_ms;
                venue.run(2000);
            }
        }
        assert_live(&mut venue, 15_000);
        assert!(venue.hosts[0].ledger.tip().end < venue.true_time().wall);
    }
}

/// Runs while the hosts' clocks are all `skew_ms` ahead, and every node goes by the venue's time, as `time` keeps it.
fn run_by(venue: &mut Venue, time: &mut VenueTime, skew_ms: i64, ms: u64) {
    for _ in 0..ms / 50 {
        let (me, tape_end) = (NodeId(0), venue.hosts[0].ledger.tip().end);
        let setting = time.review(venue.true_time().shifted(skew_ms * 1_000_000), me, &[me], tape_end);
        venue.set_skew((skew_ms + setting.offset_ns / 1_000_000) as u32);
        venue.run(50);
    }
}

/// How many batches are late in 5 s, from 3 s after clocks that were all an hour ahead were set to `skew_ms`.
fn late_after_a_leap(skew_ms: i64, restarts: bool) -> usize {
    let (mut venue, mut time) = (running(14, 4, 4), VenueTime::default());
    run_by(&mut venue, &mut time, 3_600_000, 50);
    if restarts {
        (0..4).for_each(|at| venue.kill(at));
        venue.start_all();
        time = VenueTime::default();
    }
    run_by(&mut venue, &mut time, 3_600_000, 8000);
    assert_live(&mut venue, 5000);
    run_by(&mut venue, &mut time, skew_ms, 3000);
    let before = late(&venue);
    run_by(&mut venue, &mut time, skew_ms, 5000);
    assert_live(&mut venue, 15_000);
    late(&venue) - before
}

#[test]
fn clocks_that_were_an_hour_fast_for_a_while_make_no_later_order_late() {
    assert_eq!(late_after_a_leap(0, false), 0);
}

#[test]
fn nor_do_they_if_the_clerks_started_meanwhile() {
    assert_eq!(late_after_a_leap(0, true), 0);
}

#[test]
fn nor_do_clocks_that_are_set_forward() {
    assert_eq!(late_after_a_leap(3_720_000, true), 0);
}

#[test]
fn the_tape_goes_on_when_a_sync_takes_longer_than_the_engines_timeouts() {
    for (sync_ms, ms) in [(100, 3000), (450, 15_000), (1500, 60_000)] {
        let mut venue = warm(Venue::new(Plan { sync_ms, ..plan(13, 4, 4) }));
        venue.run(ms);
        assert_live(&mut venue, ms);
        // Now and then a batch comes late, and its publisher sends no other.
        venue.hosts.iter_mut().for_each(|it| it.side = 1);
        venue.run(50);
        venue.hosts.iter_mut().for_each(|it| it.side = 0);
        venue.orders_per_s = 0.0;
        venue.run(500);
        assert_live(&mut venue, ms);
    }
}

/// 142.3.
#[test]
fn soon_after_slow_disks_are_mended_a_dead_leader_costs_no_more_than_before() {
    let mut venue = running(18, 4, 4);
    venue.set_sync_ms(6000);
    venue.run(65_000);
    venue.set_sync_ms(2);
    assert_live(&mut venue, 30_000);
    venue.run(10_000);
    venue.kill(venue.status(0).unwrap().leader.unwrap().index());
    venue.run(500);
    assert_live(&mut venue, 2500);
}

/// 77.9.
#[test]
fn the_tape_keeps_up_though_every_sync_takes_a_second_and_a_half() {
    let mut venue = warm(Venue::new(Plan { sync_ms: 1500, ..plan(17, 4, 4) }));
    venue.run(150_000);
    assert_eq!(venue.untaped(venue.now - 45_000), 0);
}

/// 199.2. A new epoch would stop the tape for a second, and copies of the backlog would take a fifth of a clerk's time.
#[test]
fn a_quorum_that_returns_works_off_its_backlog_in_the_old_epoch_and_copies_little_of_it() {
    let mut venue = running(61, 7, 7);
    venue.orders_per_s = 3000.0;
    let epoch = venue.status(0).unwrap().epoch;
    (4..7).for_each(|at| venue.cut_power(at));
    venue.run(6000);
    let before = venue.hosts[0].disk.written();
    (4..7).for_each(|at| venue.start(at));
    assert_live(&mut venue, 3000);
    let written = venue.hosts[0].disk.written() - before;
    venue.run(2000);
    assert_eq!(venue.status(0).unwrap().epoch, epoch);
    assert!(written < 1_500_000, "{written} bytes");
}
