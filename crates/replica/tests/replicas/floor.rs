//! 181.7. No block is retired within 90 s of being stored.

use std::fs;

use evencast_replica::{ReadError, Trouble};

use crate::SECOND;
use crate::disks::files;
use crate::venue::Venue;

const RETENTION_BYTES: u64 = 1 << 20;

fn venue(members: u16) -> Venue {
    let mut venue = Venue::new(members, 2);
    for node in 0..members.into() {
        (venue.nodes[node].retention_bytes, venue.nodes[node].keeps_young_blocks) = (RETENTION_BYTES, true);
        venue.start(node);
    }
    venue
}

fn bytes_at(venue: &Venue, node: usize) -> u64 {
    files(&venue.path(node)).iter().map(|it| it.metadata().unwrap().len()).sum()
}

/// The clerks make a backlog of several times the retention final within 2 s.
fn burst(venue: &mut Venue, run: impl Fn(&mut Venue, u32)) {
    venue.orders_per_block = 300;
    run(venue, 2);
    venue.orders_per_block = 0;
}

#[test]
fn a_backlog_outgrows_the_retention_for_90_s_even_across_a_start() {
    let mut venue = venue(3);
    burst(&mut venue, |it, seconds| it.run(seconds * SECOND));
    // The files' own times are real ones, which a busy machine spreads out.
    for path in files(&venue.path(2)) {
        fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    venue.start(2);
    venue.run(87 * SECOND);
    for node in 0..3 {
        assert!(venue.nodes[node].reader.entry(0).is_ok() && bytes_at(&venue, node) > 4 * RETENTION_BYTES);
        assert!(files(&venue.path(node)).len() < 30);
    }
    venue.run(6 * SECOND);
    assert!((0..3).all(|node| venue.nodes[node].reader.numbers().start > 0));
    assert!((0..3).all(|node| bytes_at(&venue, node) < 2 * RETENTION_BYTES));
}

#[test]
fn a_start_goes_by_the_ages_that_the_files_had() {
    let mut venue = venue(2);
    burst(&mut venue, |it, seconds| it.run(seconds * SECOND));
    let all = files(&venue.path(0));
    for (at, path) in all.iter().enumerate() {
        // The node has then been down for an hour.
        let age = if at == 0 { 3700 } else { 3600 } * SECOND;
        fs::File::open(path).unwrap().set_modified(std::time::SystemTime::now() - age).unwrap();
    }
    venue.start(0);
    venue.run(2 * SECOND);
    assert_eq!(files(&venue.path(0))[0], all[1]);
}

#[test]
fn a_tape_whose_disk_cannot_hold_its_young_blocks_waits_and_then_goes_on() {
    const DISK_BYTES: u64 = 6 << 20;
    let mut venue = venue(3);
    let run = |venue: &mut Venue, seconds: u32| {
        for _ in 0..seconds * 20 {
            for node in 0..3 {
                assert!(bytes_at(venue, node) <= DISK_BYTES / 2 + (200 << 10));
                venue.nodes[node].disk.set_free(DISK_BYTES - bytes_at(venue, node));
            }
            venue.run(SECOND / 20);
        }
    };
    burst(&mut venue, run);
    venue.is_ticking = false;
    run(&mut venue, 86);
    for node in 0..2 {
        let trouble = venue.nodes[node].replica.as_ref().unwrap().trouble();
        assert!(matches!(trouble, Some(Trouble::Disk(why)) if why.contains("90 s")), "{trouble:?}");
    }
    assert!((0..3).all(|node| venue.behind(node) > 5 && venue.nodes[node].reader.entry(0).is_ok()));
    run(&mut venue, 10);
    assert!((0..3).all(|node| venue.behind(node) == 0));
    assert!(matches!(venue.nodes[0].reader.entry(0), Err(ReadError::TooOld { .. })));
}

#[test]
fn a_member_that_leaps_over_the_backlog_keeps_it_for_its_readers() {
    let mut venue = venue(3);
    venue.run(SECOND);
    (venue.nodes[2].replica, venue.nodes[2].has_stream) = (None, false);
    burst(&mut venue, |it, seconds| it.run(seconds * SECOND));
    venue.run(55 * SECOND);
    venue.start(2);
    venue.run(20 * SECOND);
    assert!(venue.nodes[2].replica.as_mut().unwrap().take_jump());
    venue.assert_all_whole();
}

/// 74.9. A retry there needs the block of its first attempt.
#[test]
fn a_new_disk_fetches_the_young_blocks_though_they_outgrow_its_retention() {
    let mut venue = venue(3);
    (venue.nodes[2].replica, venue.nodes[2].has_stream, venue.orders_per_block) = (None, false, 0);
    fs::remove_dir_all(venue.path(2)).unwrap();
    venue.run(150 * SECOND);
    let first = venue.blocks.len() as u64;
    venue.orders_per_block = 30;
    venue.run(20 * SECOND);
    venue.orders_per_block = 0;
    assert!(venue.nodes[0].reader.numbers().start > 0);
    venue.start(2);
    for _ in 0..400 {
        venue.run(SECOND / 20);
        assert!(matches!(venue.nodes[2].reader.entry(first), Ok(_) | Err(ReadError::NotYet)));
    }
    assert!(venue.nodes[2].reader.entry(first).is_ok());
}
