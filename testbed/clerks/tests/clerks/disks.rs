//! Clerks that come back with an empty, old or damaged disk.

use evencast_clerks::SimDisk;
use evencast_tape::Certified;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Loss {
    Wiped,
    Old,
    Cut,
    Flipped,
}

const LOSSES: [Loss; 4] = [Loss::Wiped, Loss::Old, Loss::Cut, Loss::Flipped];

/// Runs a while longer, stops `stopped`, and spoils the disks of `spoiled`. Returns when they stopped.
fn spoil(venue: &mut Venue, stopped: Range<usize>, spoiled: Range<usize>, loss: Loss) -> u64 {
    let old: Vec<_> = venue.hosts.iter().map(|it| (it.disk.copy(), it.tape.len())).collect();
    venue.run(3000);
    stopped.for_each(|at| venue.cut_power(at));
    for at in spoiled {
        let (disk, stretches) = match loss {
            Loss::Wiped => (SimDisk::default(), 0),
            Loss::Old => old[at].clone(),
            Loss::Cut | Loss::Flipped => (venue.hosts[at].disk.copy(), usize::MAX),
        };
        match loss {
            Loss::Cut => disk.damage(|file| file.truncate(file.len() * 3 / 4)),
            Loss::Flipped => disk.damage(|file| *file.iter_mut().rev().nth(20_000).unwrap() ^= 4),
            Loss::Wiped | Loss::Old => {}
        }
        venue.swap_disk(at, disk);
        venue.hosts[at].cut_tape(stretches);
    }
    venue.run(500);
    venue.now
}

#[test]
fn with_a_quorum_left_it_waits_for_a_new_epoch() {
    for loss in LOSSES {
        let mut venue = running(20, 4, 4);
        let epoch = venue.status(0).unwrap().epoch;
        spoil(&mut venue, 0..1, 0..1, loss);
        venue.start(0);
        while !is_voting(&venue, 0) && venue.now < 20_000 {
            venue.run(10);
        }
        assert_eq!(venue.status(0).unwrap().epoch, epoch + 1, "{loss:?}");
        venue.kill(3);
        assert_live(&mut venue, 3000);
    }
}

#[test]
fn it_does_not_make_up_a_quorum_while_a_clerk_is_away() {
    for (loss, stopped) in LOSSES.into_iter().flat_map(|it| [(it, 0..2), (it, 0..4)]) {
        let mut venue = running(21, 4, 4);
        let since = spoil(&mut venue, stopped.clone(), 0..1, loss);
        stopped.filter(|&at| at != 1).for_each(|at| venue.start(at));
        venue.run(6000);
        // A restart does not clear its doubt.
        venue.kill(0);
        venue.start(0);
        venue.run(12_000);
        assert!(venue.record.last_vote[&NodeId(0)] < since, "{loss:?}");
        assert_eq!(venue.status(0).unwrap().standing, Standing::AwaitingEveryone, "{loss:?}");
        venue.start(1);
        assert_live(&mut venue, 6000);
        assert_eq!(venue.record.forgotten_votes, 0);
    }
}

#[test]
fn in_a_venue_of_one_to_three_it_votes_once_every_clerk_is_there() {
    for (loss, clerks) in LOSSES.into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        // The last host is a member that keeps the tape.
        let mut venue = running(22, clerks, clerks + 1);
        let since = spoil(&mut venue, 0..clerks, 0..1, loss);
        (0..clerks - 1).for_each(|at| venue.start(at));
        venue.run(4000);
        assert!(venue.record.last_vote.get(&NodeId(0)) < Some(&since), "{loss:?} with {clerks}");
        venue.start(clerks - 1);
        assert_live(&mut venue, 6000);
    }
}

#[test]
fn the_tape_goes_on_from_a_members_copy_when_every_clerk_has_lost_its_disk() {
    for (loss, clerks) in LOSSES.into_iter().flat_map(|it| [(it, 3), (it, 4)]) {
        let mut venue = running(23, clerks, clerks + 1);
        spoil(&mut venue, 0..clerks, 0..clerks, loss);
        (0..clerks).for_each(|at| venue.start(at));
        assert_live(&mut venue, 6000);
    }
}

#[test]
fn a_lone_clerk_whose_node_has_lost_blocks_goes_on_after_them() {
    let mut venue = running(24, 1, 1);
    venue.kill(0);
    venue.hosts[0].cut_tape(3);
    venue.start(0);
    assert_live(&mut venue, 5000);
}

#[test]
fn clerks_whose_nodes_have_all_lost_one_block_go_on_after_it() {
    for clerks in [2, 4] {
        let mut venue = running(24, clerks, clerks);
        (0..clerks).for_each(|at| venue.kill(at));
        venue.hosts.iter_mut().for_each(|it| it.cut_tape(3));
        (0..clerks).for_each(|at| venue.start(at));
        assert_live(&mut venue, 8000);
    }
}

#[test]
fn a_quorum_of_empty_disks_begins_no_second_tape() {
    let mut venue = running(18, 4, 4);
    spoil(&mut venue, 0..4, 1..4, Loss::Wiped);
    (1..4).for_each(|at| venue.start(at));
    venue.run(20_000);
    assert_eq!(venue.status(1).unwrap().standing, Standing::AwaitingFounders);
    venue.start(0);
    assert_live(&mut venue, 6000);
}

#[test]
fn a_clerk_that_has_never_run_can_make_up_a_quorum() {
    let mut venue = venue(25, 4, 4);
    venue.begin_without_some();
    (0..3).for_each(|at| venue.start(at));
    venue.orders_per_s = 100.0;
    venue.run(4000);
    assert!(!venue.record.blocks.is_empty());
    venue.kill(0);
    venue.run(1000);
    venue.start(3);
    assert_live(&mut venue, 6000);
}

#[test]
fn an_engine_that_panics_does_not_take_the_node_with_it() {
    let mut venue = running(26, 1, 1);
    venue.kill(0);
    // The engine asserts that the certificate from which it starts is genuine.
    let mut spoiled = Certified::clone(&venue.hosts[0].tape.pop().unwrap());
    spoiled.certificate.signatures[0].1 = Default::default();
    venue.hosts[0].tape.push(spoiled.into());
    venue.hosts[0].cut_tape(usize::MAX);
    venue.start(0);
    venue.run(5000);
    assert!(
        matches!(venue.status(0).unwrap().standing, Standing::Failed(why) if why.contains("must verify"))
    );
}

/// All four clerks are down. All but `away` start, and `doubtful` must not vote until that one is back.
#[track_caller]
fn assert_waits_for_everyone(venue: &mut Venue, doubtful: usize, away: usize) {
    venue.run(500);
    let since = venue.now;
    (0..4).filter(|&at| at != away).for_each(|at| venue.start(at));
    venue.run(5000);
    assert!(venue.record.last_vote[&NodeId(doubtful as u16)] < since, "clerk {doubtful}");
    venue.start(away);
    assert_live(venue, 6000);
}

#[test]
fn the_log_itself_shows_damage_to_its_very_last_vote() {
    for at in 0..4 {
        let mut venue = running(27, 4, 4);
        (0..4).for_each(|at| venue.kill(at));
        let disk = venue.hosts[at].disk.copy();
        disk.damage(|file| *file.last_mut().unwrap() ^= 1);
        venue.swap_disk(at, disk);
        assert_waits_for_everyone(&mut venue, at, (at + 1) % 4);
    }
}

#[test]
fn the_others_show_a_clerk_that_its_disk_is_half_a_second_old() {
    for at in 0..4 {
        let mut venue = running(28, 4, 4);
        let old = venue.hosts[at].disk.copy();
        venue.run(500);
        (0..4).for_each(|at| venue.cut_power(at));
        venue.swap_disk(at, old);
        assert_waits_for_everyone(&mut venue, at, (at + 1) % 4);
    }
}

#[test]
fn the_tape_shows_two_clerks_that_their_disks_are_old_when_no_other_can() {
    let mut venue = running(29, 4, 4);
    venue.kill(3);
    venue.run(3000);
    let old = [0, 1].map(|at| venue.hosts[at].disk.copy());
    venue.run(3000);
    (0..3).for_each(|at| venue.kill(at));
    old.into_iter().enumerate().for_each(|(at, disk)| venue.swap_disk(at, disk));
    assert_waits_for_everyone(&mut venue, 0, 2);
}

#[test]
fn a_lone_clerk_waits_for_the_member_that_may_hold_its_last_blocks() {
    for loss in LOSSES {
        let mut venue = running(19, 1, 3);
        venue.hosts[2].side = 1;
        spoil(&mut venue, 0..1, 0..1, loss);
        (venue.hosts[1].side, venue.hosts[2].side) = (1, 0);
        venue.start(0);
        venue.run(20_000);
        assert_eq!(venue.status(0).unwrap().standing, Standing::AwaitingMembers, "{loss:?}");
        venue.hosts[1].side = 0;
        assert_live(&mut venue, 6000);
    }
}

#[test]
fn founders_with_new_disks_that_are_cut_off_begin_no_second_tape() {
    for (founders, clerks) in [(1, 4), (2, 7)] {
        let mut venue = running(17, founders, clerks);
        venue.signers.set_clerks(0..clerks as u16);
        venue.sign_roster();
        let since = spoil(&mut venue, 0..founders, 0..founders, Loss::Wiped);
        (0..founders).for_each(|at| venue.hosts[at].side = 1);
        (0..founders).for_each(|at| venue.start(at));
        venue.run(20_000);
        assert!(venue.hosts[0].ledger.blocks() == 0 && venue.record.last_vote[&NodeId(0)] < since);
        (0..founders).for_each(|at| venue.hosts[at].side = 0);
        assert_live(&mut venue, 6000);
    }
}

#[test]
fn an_engine_that_keeps_failing_erases_no_vote() {
    let mut venue = running(16, 4, 4);
    (0..4).for_each(|at| venue.kill(at));
    let at = (0..4).max_by_key(|&at| venue.hosts[at].ledger.blocks()).unwrap();
    let sound = venue.hosts[at].tape.last().unwrap().clone();
    let mut spoiled = Certified::clone(&sound);
    spoiled.certificate.signatures[0].1 = Default::default();
    (1..3).for_each(|step| venue.start((at + step) % 4));
    venue.hosts.iter_mut().for_each(|it| it.drops_blocks = true);
    let start_after = |venue: &mut Venue, last| {
        *venue.hosts[at].tape.last_mut().unwrap() = last;
        venue.hosts[at].cut_tape(usize::MAX);
        venue.start(at);
    };
    start_after(&mut venue, spoiled.into());
    let has_failed = |_: &u32| {
        venue.run(100);
        let standing = venue.status(at).unwrap().standing;
        assert_ne!(standing, Standing::AwaitingEveryone, "it has lost its votes");
        matches!(standing, Standing::Failed(_))
    };
    assert!((0..80).filter(has_failed).count() > 25);
    venue.hosts.iter_mut().for_each(|it| it.drops_blocks = false);
    start_after(&mut venue, sound);
    assert_live(&mut venue, 8000);
}

#[test]
fn a_clerk_that_stalls_cannot_make_a_forgetful_one_vote() {
    let mut venue = running(15, 4, 4);
    let since = spoil(&mut venue, 0..1, 0..1, Loss::Flipped);
    venue.hosts[1].drops_blocks = true;
    venue.orders_per_s = 5.0;
    venue.run(25_000);
    venue.start(0);
    venue.run(30_000);
    assert!(venue.record.last_vote[&NodeId(0)] < since);
    venue.hosts[1].drops_blocks = false;
    assert_live(&mut venue, 20_000);
}

/// Clerk 0 starts again while the last host is away.
fn goes_on_without_the_last(mut venue: Venue, disk: Option<SimDisk>) -> bool {
    [0, venue.hosts.len() - 1].into_iter().for_each(|at| venue.kill(at));
    disk.into_iter().for_each(|it| venue.swap_disk(0, it));
    venue.run(1000);
    let blocks = venue.record.blocks.len();
    venue.start(0);
    venue.run(20_000);
    venue.record.blocks.len() > blocks
}

#[test]
#[should_panic(expected = "open bug 68.1")]
fn a_quorum_goes_on_though_one_of_it_has_a_new_disk() {
    assert!(goes_on_without_the_last(running(14, 4, 4), None));
    assert!(goes_on_without_the_last(running(14, 4, 4), Some(SimDisk::default())), "open bug 68.1");
}

#[test]
#[should_panic(expected = "open bug 49.2")]
fn a_lone_clerk_starts_though_a_member_is_away() {
    assert!(goes_on_without_the_last(running(13, 1, 3), None), "open bug 49.2");
}

#[test]
#[should_panic(expected = "open bug 68.1")]
fn four_clerks_of_five_go_on_though_one_of_them_has_a_new_disk() {
    assert!(goes_on_without_the_last(running(14, 5, 5), Some(SimDisk::default())), "open bug 68.1");
}

/// The most MiB that a lone clerk's file takes.
fn largest_file(spare_mib: u64, orders_per_s: f64) -> usize {
    let mut venue = venue(12, 1, 1);
    (venue.spare_bytes, venue.tape_sync_ms) = (spare_mib << 20, 500);
    venue = warm(venue);
    venue.orders_per_s = orders_per_s;
    (0..100).map(|_| (venue.run(50), venue.hosts[0].disk.size() >> 20).1).max().unwrap()
}

#[test]
fn a_clerks_file_grows_only_by_the_room_that_it_is_given() {
    let sizes = [1, 32].map(|spare_mib| largest_file(spare_mib, 6000.0));
    assert!(sizes[0] < 3 && sizes[1] > 5, "{sizes:?}");
}

#[test]
#[should_panic(expected = "open bug 83.20")]
fn a_clerks_file_stays_small_under_any_load() {
    assert!(largest_file(1, 40_000.0) < 3, "open bug 83.20");
}

#[test]
fn a_clerk_whose_node_stores_ever_later_stops_before_it_holds_much() {
    let mut venue = running(33, 4, 4);
    venue.orders_per_s = 20.0;
    // The nodes still store some blocks in every second, but at a fifth of the pace.
    let has_stopped = (0..80).any(|_| {
        venue.tape_sync_ms += 2000;
        venue.run(500);
        matches!(venue.status(0).unwrap().standing, Standing::Failed(_))
    });
    assert!(has_stopped && venue.tape_sync_ms > 40_000, "{}", venue.tape_sync_ms);
}
