//! Replicas on disks that fail syncs, lose power and flip bits.

use std::fs;
use std::path::PathBuf;

use evencast_disk::flip_bit;
use evencast_replica::{ReadError, Reader};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::SECOND;
use crate::venue::Venue;

pub fn files(dir: &std::path::Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let mut files: Vec<_> = paths.filter(|it| it.extension().is_some_and(|it| it == "tape")).collect();
    files.sort();
    files
}

pub fn edit(path: &std::path::Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Where the record of that block begins.
pub fn offset_of(file: &[u8], number: u64) -> usize {
    let numbers = [number, number + 1].map(u64::to_le_bytes).concat();
    file.windows(numbers.len()).position(|it| it == numbers).unwrap()
}

/// Damage that a node cannot undo by itself, as it can one bad bit.
pub fn wreck(file: &mut [u8], at: usize) {
    file[at..at + 40].iter_mut().for_each(|it| *it ^= 0xff);
}

pub fn unreadable(reader: &Reader) -> Vec<u64> {
    reader.numbers().filter(|&it| reader.entry(it).is_err()).collect()
}

#[test]
fn bad_bits_in_every_nodes_newest_file_cost_no_block_that_has_a_sound_copy() {
    // In the magic, a base, a header and a body.
    for spots in [[(0, -100), (0, -30), (20, 3), (30, 500)], [(10, 500), (20, 500), (30, 500), (39, 500)]] {
        let mut venue = Venue::new(4, 4);
        venue.run(2 * SECOND);
        for (node, (number, past)) in spots.into_iter().enumerate() {
            edit(&files(&venue.path(node))[0], |bytes| {
                let at = offset_of(bytes, number).saturating_add_signed(past);
                bytes[if past == -100 { 7 } else { at }] ^= 2;
                let next = offset_of(bytes, 2 + node as u64);
                wreck(bytes, next - 200);
            });
            venue.start(node);
        }
        venue.assert_all_whole();
    }
}

#[test]
fn with_no_other_copy_only_the_damaged_blocks_are_lost_and_they_are_named() {
    let mut venue = Venue::new(1, 1);
    venue.run(2 * SECOND);
    let end = venue.nodes[0].replica.as_ref().unwrap().ledger().clone();
    edit(&files(&venue.path(0))[0], |bytes| {
        let [header, body] = [offset_of(bytes, 5), offset_of(bytes, 18) - 200];
        bytes[header..header + 100].fill(0);
        wreck(bytes, body);
    });
    venue.start(0);
    let now = venue.now();
    venue.nodes[0].replica.as_mut().unwrap().skip_to(now, end);
    for _ in 0..2 {
        venue.run(2 * SECOND);
        assert_eq!(venue.nodes[0].reader.missing(), [5..6, 17..18]);
        assert_eq!((unreadable(&venue.nodes[0].reader), venue.behind(0)), (vec![5, 17], 0));
        venue.start(0);
    }
}

#[test]
fn a_record_that_is_planted_in_an_order_is_not_taken_after_damage() {
    let (mut venue, mut other) = (Venue::new(1, 1), Venue::new(2, 2));
    other.orders_per_block = 1;
    [&mut venue, &mut other].into_iter().for_each(|it| it.run(SECOND));
    let end = venue.nodes[0].replica.as_ref().unwrap().ledger().clone();
    let forged = fs::read(&files(&other.path(0))[0]).unwrap();
    let forged = &forged[offset_of(&forged, 5)..offset_of(&forged, 6)];
    edit(&files(&venue.path(0))[0], |bytes| {
        let at = offset_of(bytes, 5);
        bytes[at] ^= 1;
        bytes[at + 40..][..forged.len()].copy_from_slice(forged);
    });
    venue.start(0);
    let now = venue.now();
    venue.nodes[0].replica.as_mut().unwrap().skip_to(now, end);
    venue.run(SECOND);
    assert_eq!(unreadable(&venue.nodes[0].reader), [5]);
}

#[test]
fn a_failed_sync_is_not_forgotten_once_a_later_one_succeeds() {
    for is_killed in [false, true] {
        let mut venue = Venue::new(1, 1);
        venue.orders_per_block = 40;
        venue.run(SECOND);
        venue.nodes[0].syncs = false;
        venue.run(SECOND);
        venue.nodes[0].disk.fail_syncs(1);
        assert!(venue.nodes[0].reader.sync().is_err());
        match is_killed {
            true => venue.start(0),
            false => venue.nodes[0].disk.empty_cache(),
        }
        venue.nodes[0].syncs = true;
        venue.run(SECOND);
        venue.nodes[0].disk.empty_cache();
        venue.start(0);
        venue.assert_all_whole();
    }
}

#[test]
fn a_lone_clerks_blocks_wait_for_a_disk_that_refuses_them() {
    let mut venue = Venue::new(2, 1);
    venue.run(SECOND);
    venue.nodes[0].disk.fail_syncs(3);
    venue.run(4 * SECOND);
    assert!(!venue.nodes[0].disk.has_syncs_to_fail());
    venue.assert_all_whole();
}

#[test]
fn damage_that_no_reader_meets_is_mended_before_the_other_copy_goes() {
    let mut venue = Venue::new(2, 1);
    venue.run(5 * SECOND);
    edit(&files(&venue.path(1))[0], |bytes| {
        let at = offset_of(bytes, 20) - 200;
        wreck(bytes, at)
    });
    venue.run(40 * SECOND);
    venue.is_ticking = false;
    venue.run(SECOND);
    venue.nodes[0].replica = None;
    assert_eq!(unreadable(&venue.nodes[1].reader), [0; 0]);
}

#[test]
fn a_disk_that_reads_nothing_for_a_moment_has_lost_no_block() {
    let mut venue = Venue::new(2, 1);
    venue.run(2 * SECOND);
    let (path, reader) = (&files(&venue.path(0))[0], &venue.nodes[0].reader);
    // Every read of an empty file fails.
    let mut sound = Vec::new();
    edit(path, |bytes| sound = std::mem::take(bytes));
    assert!(matches!(reader.entry(5), Err(ReadError::Unreadable(_))));
    assert_eq!((reader.next_held(5), reader.missing()), (5, vec![]));
    fs::write(path, sound).unwrap();
    assert!(reader.entry(5).is_ok());
}

/// 102.3.
#[test]
fn a_disk_that_reads_nothing_is_noticed_without_a_reader() {
    let mut venue = Venue::new(1, 1);
    venue.run(2 * SECOND);
    let (path, mut other) = (&files(&venue.path(0))[0], Vec::new());
    venue.is_ticking = false;
    for fails in [true, false] {
        edit(path, |bytes| std::mem::swap(bytes, &mut other));
        venue.run(2 * SECOND);
        assert_eq!(venue.nodes[0].reader.fails_reads(), fails);
    }
}

#[test]
fn a_joiner_gets_every_block_around_those_that_its_only_peer_has_lost() {
    let mut venue = Venue::new(2, 1);
    (venue.nodes[1].replica, venue.nodes[1].has_stream) = (None, false);
    venue.run(5 * SECOND);
    edit(&files(&venue.path(0))[0], |bytes| {
        [10, 30].map(|it| offset_of(bytes, it)).into_iter().for_each(|at| wreck(bytes, at))
    });
    venue.run(30 * SECOND);
    venue.start(1);
    venue.run(10 * SECOND);
    assert!(venue.behind(1) <= 4, "{}", venue.behind(1));
    venue.is_ticking = false;
    venue.run(SECOND);
    assert_eq!(
        (venue.nodes[1].reader.numbers().start, unreadable(&venue.nodes[1].reader)),
        (0, vec![10, 30])
    );
}

#[test]
fn an_empty_file_that_a_full_disk_has_left_hides_no_block() {
    let mut venue = Venue::new(1, 1);
    venue.nodes[0].retention_bytes = 400_000;
    venue.start(0);
    venue.run(8 * SECOND);
    fs::write(venue.path(0).join(format!("{:020}.tape", 50)), []).unwrap();
    venue.start(0);
    assert!(venue.nodes[0].reader.find(51).is_ok());
    venue.assert_all_whole();
}

#[test]
fn one_peer_with_a_short_tape_makes_a_member_give_up_no_block() {
    let mut venue = Venue::new(4, 2);
    venue.nodes[3].retention_bytes = 100_000;
    venue.start(3);
    venue.run(2 * SECOND);
    venue.meddler = Box::new(|_, from, to, note| (from != 2 && to != 2).then_some(note));
    venue.run(10 * SECOND);
    venue.meddler = Box::new(|_, from, to, note| (from.max(to) != 2).then_some(note));
    venue.run(20 * SECOND);
    let reader = &venue.nodes[2].reader;
    assert!(venue.behind(2) <= 4 && reader.entry(0).is_ok());
    assert!(matches!(reader.entry(60), Err(ReadError::NotYet)));
    venue.meddler = Box::new(|_, _, _, note| Some(note));
    venue.assert_all_agree();
    assert_eq!((venue.nodes[2].reader.numbers().start, unreadable(&venue.nodes[2].reader)), (0, vec![]));
}

#[test]
fn retired_blocks_come_back_when_there_is_room_again_and_only_as_far_as_it_goes() {
    let mut venue = Venue::new(2, 1);
    venue.nodes[1].retention_bytes = 100_000;
    venue.start(1);
    venue.run(30 * SECOND);
    let first = venue.nodes[1].reader.numbers().start;
    (venue.nodes[1].retention_bytes, venue.is_ticking) = (400_000, false);
    venue.start(1);
    venue.run(5 * SECOND);
    let (kept, received) = (venue.nodes[1].reader.numbers(), venue.nodes[1].received_bytes);
    assert!((1..first - 100).contains(&kept.start), "{first} {kept:?}");
    venue.run(60 * SECOND);
    assert!(venue.nodes[1].received_bytes < received + 5000 && venue.nodes[1].reader.numbers() == kept);
    venue.nodes[1].retention_bytes = 1 << 30;
    venue.start(1);
    venue.assert_all_whole();
}

#[test]
fn every_node_ends_with_every_block_whatever_befalls_the_other_disks() {
    for seed in 0..12 {
        let (mut venue, rng) = (Venue::new(4, 3), &mut ChaCha8Rng::seed_from_u64(seed));
        for node in 0..4 {
            (venue.nodes[node].retention_bytes, venue.nodes[node].stretch) = (4 << 20, 1 + node);
            venue.start(node);
        }
        (venue.loss, venue.nodes[3].has_stream) = (0.02, false);
        for _ in 0..3 {
            // The first clerk alone has each block at once.
            venue.run(10 * SECOND);
            venue.is_ticking = false;
            venue.run(2 * SECOND);
            let spared = rng.random_range(0..4);
            for node in (0..12).map(|it| it % 4).filter(|&it| it != spared) {
                let (file, disk) =
                    (files(&venue.path(node)).choose(rng).cloned(), venue.nodes[node].disk.clone());
                let Some(file) = file.filter(|it| it.metadata().unwrap().len() > 0) else { continue };
                let at = rng.random_range(0..file.metadata().unwrap().len() as usize);
                match rng.random_range(0..6) {
                    0 => fs::remove_file(file).unwrap(),
                    1 => edit(&file, |bytes| bytes.truncate(at)),
                    2 => edit(&file, |bytes| bytes.iter_mut().skip(at).take(4096).for_each(|it| *it = 0)),
                    3 => disk.fail_syncs(2),
                    _ => (0..5).for_each(|_| flip_bit(&file, rng).unwrap()),
                }
                if rng.random() {
                    disk.fail_syncs(0);
                    disk.cut_power(rng);
                    venue.start(node);
                }
                venue.run(SECOND * rng.random_range(0..4) / 4);
            }
            venue.run(50 * SECOND);
            println!("seed {seed}");
            venue.assert_all_whole();
        }
    }
}

#[test]
fn disks_that_are_all_full_cost_no_block_even_across_a_start() {
    let mut venue = Venue::new(2, 1);
    for node in 0..2 {
        venue.nodes[node].retention_bytes = 8 << 20;
        venue.start(node);
    }
    while files(&venue.path(1)).len() < 2 {
        venue.run(SECOND);
    }
    for (seconds, free) in [(3, 0), (15, 0), (15, 1000)] {
        venue.nodes.iter().for_each(|it| it.disk.set_free(free));
        venue.run(seconds * SECOND);
        venue.start(1);
        venue.run(seconds * SECOND);
        assert!(venue.nodes.iter().all(|it| it.reader.entry(0).is_ok()));
        assert_eq!(venue.behind(1) > 20, free == 0);
        venue.nodes.iter().for_each(|it| it.disk.set_free(u64::MAX));
        venue.run(5 * SECOND);
    }
    venue.assert_all_whole();
}

/// 124.3.
#[test]
fn a_tape_that_is_deleted_or_replaced_under_a_node_loses_no_block_that_it_calls_synced() {
    for mishap in ["deleted", "replaced"] {
        let mut venue = Venue::new(2, 2);
        venue.run(SECOND);
        let (file, copy) = (files(&venue.path(0)).remove(0), venue.dir.path().join("copy"));
        fs::copy(&file, &copy).unwrap();
        venue.run(SECOND);
        match mishap {
            "deleted" => fs::remove_dir_all(venue.path(0)),
            _ => fs::rename(&copy, &file),
        }
        .unwrap();
        venue.run(3 * SECOND);
        let synced = venue.nodes[0].reader.sync().unwrap();
        venue.start(0);
        let reader = &venue.nodes[0].reader;
        assert_eq!((synced, reader.numbers(), unreadable(reader)), (100, 0..100, vec![]), "{mishap}");
    }
}
