//! An archive's vault, filled from the replicas' tapes.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use evencast_disk::FaultyDisk;
use evencast_replica::{Bookmark, Entry, Mender, Reader, Scrubber, Vault, VaultError};
use evencast_tape::{Certified, Ledger};
use evencast_types::{Committee, Roster, TapeEnd};

use crate::SECOND;
use crate::disks::{edit, files, offset_of, unreadable, wreck};
use crate::former_clerks::signed;
use crate::venue::Venue;

fn open(venue: &Venue, dir: &Path, disk: &FaultyDisk) -> Vault {
    Vault::open_on(Reader::on(Arc::new(disk.clone()), dir, venue.now()), &venue.roster).unwrap()
}

fn follow(vault: &mut Vault, venue: &Venue, until: u64) {
    for number in vault.ledger().blocks()..until {
        vault.append(venue.nodes[0].reader.entry(number).unwrap(), &venue.roster).unwrap();
    }
}

/// From a source that has just these blocks of the first node's.
fn mend(vault: &mut Vault, venue: &Venue, has: impl Fn(&u64) -> bool) {
    let mender = &mut Mender::default();
    while let Some(number) = vault.wanted(mender) {
        match has(&number) {
            true => {
                vault.handle_old_entry(mender, venue.nodes[0].reader.entry(number).unwrap(), &venue.roster)
            }
            false => vault.handle_lack(mender, (number..1000).find(&has)),
        }
        .unwrap();
    }
}

/// It has 100 blocks.
fn venue() -> (Venue, tempfile::TempDir, FaultyDisk) {
    let mut venue = Venue::new(1, 1);
    venue.run(5 * SECOND);
    (venue, tempfile::tempdir().unwrap(), FaultyDisk::default())
}

#[test]
fn a_restart_after_one_bad_bit_keeps_every_sound_block() {
    let (venue, dir, disk) = venue();
    follow(&mut open(&venue, dir.path(), &disk), &venue, 90);
    edit(&files(dir.path())[0], |bytes| {
        let at = offset_of(bytes, 3) + 300;
        bytes[at] ^= 1
    });
    let mut vault = open(&venue, dir.path(), &disk);
    assert_eq!((vault.reader().numbers(), unreadable(vault.reader())), (0..90, vec![3]));
    assert!(vault.reader().missing().into_iter().flatten().eq([3]));
    mend(&mut vault, &venue, |&it| it == 3);
    vault.tend(&venue.roster).unwrap();
    assert_eq!((vault.ledger().blocks(), unreadable(vault.reader())), (90, vec![]));
}

#[test]
fn a_damaged_base_costs_no_block() {
    let (venue, dir, disk) = venue();
    follow(&mut open(&venue, dir.path(), &disk), &venue, 90);
    edit(&files(dir.path())[0], |bytes| bytes[50] ^= 1);
    let mut vault = open(&venue, dir.path(), &disk);
    vault.tend(&venue.roster).unwrap();
    assert_eq!(
        (vault.ledger().blocks(), vault.reader().numbers(), unreadable(vault.reader())),
        (90, 0..90, vec![])
    );
}

#[test]
fn it_writes_again_what_a_failed_sync_has_dropped() {
    let (venue, dir, disk) = venue();
    let mut vault = open(&venue, dir.path(), &disk);
    follow(&mut vault, &venue, 50);
    disk.fail_syncs(1);
    assert!(vault.reader().sync().is_err());
    vault.tend(&venue.roster).unwrap();
    follow(&mut vault, &venue, 100);
    assert_eq!(vault.reader().sync().unwrap(), 100);
    disk.empty_cache();
    let vault = open(&venue, dir.path(), &disk);
    assert_eq!((vault.reader().numbers(), unreadable(vault.reader())), (0..100, vec![]));
}

#[test]
fn it_ends_with_every_block_that_any_source_has() {
    for held in [0, 10] {
        let (venue, dir, disk) = venue();
        let mut vault = open(&venue, dir.path(), &disk);
        follow(&mut vault, &venue, held);
        vault.leap(venue.nodes[0].replica.as_ref().unwrap().ledger().clone(), &venue.roster).unwrap();
        mend(&mut vault, &venue, |it| (30..40).contains(it) || (60..100).contains(it));
        let mut vault = open(&venue, dir.path(), &disk);
        let missing = [10..30, 40..60];
        assert_eq!(vault.reader().missing(), missing[usize::from(held == 0)..]);
        mend(&mut vault, &venue, |&it| it < 70);
        assert_eq!((vault.reader().numbers(), unreadable(vault.reader())), (0..100, vec![]));
    }
}

/// The venue's roster, after restarts at these places.
pub fn restarted(venue: &Venue, ends: &[TapeEnd]) -> Roster {
    let (first, mut committees) = (Roster::clone(&venue.roster), venue.roster.committees().to_vec());
    for (from, &end) in (1..).zip(ends) {
        committees.push(Committee { from, restart: Some(end), ..committees[0].clone() });
    }
    let spans = first.all_key_spans().to_vec();
    first.with_committees(committees).with_history(ends.len() as u32, spans)
}

fn ledger_at(venue: &Venue, blocks: u64) -> Ledger {
    let mut ledger = Ledger::genesis(&venue.roster);
    while ledger.blocks() < blocks {
        ledger.replay(&venue.nodes[0].reader.entry(ledger.blocks()).unwrap().certified).unwrap();
    }
    ledger
}

fn next_block(roster: &Roster, ledger: &Ledger) -> Entry {
    Entry::new(signed(roster, ledger, ledger.blocks(), None), Vec::new()).unwrap()
}

/// 117.2. Its files are a segment, a patch from block 20 and a segment from block 60.
#[test]
fn a_restart_of_the_tape_costs_no_block_that_stands() {
    for end in [0, 10, 20, 40, 60, 80] {
        let (venue, dir, disk) = venue();
        let mut vault = open(&venue, dir.path(), &disk);
        follow(&mut vault, &venue, 20);
        vault.leap(ledger_at(&venue, 60), &venue.roster).unwrap();
        mend(&mut vault, &venue, |_| true);
        follow(&mut vault, &venue, 90);
        assert_eq!(unreadable(vault.reader()), []);
        let (reader, ledger) = (vault.reader().clone(), ledger_at(&venue, end));
        let roster = restarted(&venue, &[ledger.tip().place()]);

        disk.fail_syncs(u32::from(end == 40) * 2);
        assert_eq!(vault.tend(&roster).is_err(), end == 40);
        vault.tend(&roster).unwrap();
        assert_eq!((reader.numbers(), reader.shown_end(), unreadable(&reader)), (0..end, end, vec![]));
        let next = next_block(&roster, &ledger);
        vault.append(next.clone(), &roster).unwrap();
        reader.sync().unwrap();
        disk.empty_cache();
        for reader in [&reader, Vault::open(venue.now(), dir.path(), &roster).unwrap().reader()] {
            assert_eq!((reader.numbers(), unreadable(reader)), (0..end + 1, vec![]));
            assert_eq!(reader.entry(end).unwrap(), next);
        }
        let aside = open(&venue, &dir.path().join("given-up-by-roster-1"), &disk);
        assert!((end..90).all(|it| aside.reader().entry(it).is_ok()), "{end}");
    }
}

#[test]
fn an_entry_that_spans_the_restart_is_fetched_again() {
    let (venue, dir, disk) = venue();
    let mut vault = open(&venue, dir.path(), &disk);
    follow(&mut vault, &venue, 48);
    let entries = Vec::from_iter((48..53).map(|it| venue.nodes[0].reader.entry(it).unwrap()));
    let certified = Certified {
        blocks: venue.blocks[48..53].to_vec(),
        certificate: entries[4].certified.certificate.clone(),
    };
    let batches = entries.iter().flat_map(Entry::blocks).flat_map(|it| it.1).map(|it| it.batch);
    vault.append(Entry::new(certified, batches).unwrap(), &venue.roster).unwrap();
    let roster = restarted(&venue, &[ledger_at(&venue, 50).tip().place()]);
    for entry in entries.into_iter().take(2).chain([next_block(&roster, &ledger_at(&venue, 50))]) {
        vault.append(entry, &roster).unwrap();
    }
    assert_eq!((vault.reader().numbers(), unreadable(vault.reader())), (0..51, vec![]));
}

#[test]
fn an_archive_that_missed_two_restarts_goes_back_to_the_first() {
    for blocks in [53, 90] {
        let (venue, dir, disk) = venue();
        let mut vault = open(&venue, dir.path(), &disk);
        follow(&mut vault, &venue, blocks);
        let (mut ledger, mut entries) = (ledger_at(&venue, 50), Vec::new());
        let first = ledger.tip().place();
        for _ in 0..10 {
            entries.push(next_block(&restarted(&venue, &[first]), &ledger));
            ledger.replay(&entries.last().unwrap().certified).unwrap();
        }
        let roster = restarted(&venue, &[first, ledger.tip().place()]);
        vault.tend(&roster).unwrap();
        while let Some(entry) = entries.get(vault.ledger().blocks() as usize - 50) {
            let before = vault.ledger().blocks();
            let _ = vault.append(entry.clone(), &roster);
            assert_ne!(vault.ledger().blocks(), before);
        }
        assert_eq!((vault.ledger(), unreadable(vault.reader())), (&ledger, vec![]));
    }
}

#[test]
fn a_restart_after_a_block_of_no_tape_moves_nothing() {
    let (venue, dir, disk) = venue();
    let mut vault = open(&venue, dir.path(), &disk);
    follow(&mut vault, &venue, 90);
    let roster = restarted(&venue, &[TapeEnd { next: 50, parent: [7; 32] }]);
    assert!(matches!(vault.tend(&roster), Err(VaultError::OtherTape)));
    assert_eq!((vault.reader().numbers(), vault.reader().shown_end()), (0..90, 50));
}

/// 128.4.
#[test]
fn a_restart_whose_roster_the_disk_has_not_taken_hides_the_given_up_blocks_at_once() {
    let (venue, dir, disk) = venue();
    let mut vault = open(&venue, dir.path(), &disk);
    follow(&mut vault, &venue, 90);
    vault.heed(Arc::new(restarted(&venue, &[ledger_at(&venue, 50).tip().place()])));
    vault.tend(&venue.roster).unwrap();
    assert_eq!((vault.reader().numbers(), vault.reader().shown_end()), (0..90, 50));
}

/// 124.3.
#[test]
fn files_that_are_deleted_under_it_are_written_again_or_listed_as_missing() {
    let (venue, dir, disk) = venue();
    let mut vault = open(&venue, dir.path(), &disk);
    follow(&mut vault, &venue, 40);
    vault.leap(ledger_at(&venue, 40), &venue.roster).unwrap();
    follow(&mut vault, &venue, 60);
    let mut scrubber = Scrubber::new(vault.reader().clone());
    let mut scrub = |span| {
        let mut left: std::time::Duration = span;
        while !left.is_zero() {
            left = left.saturating_sub(scrubber.step());
        }
    };
    scrub(SECOND);
    fs::remove_dir_all(dir.path()).unwrap();
    follow(&mut vault, &venue, 80);
    assert!(vault.reader().sync().is_err());
    vault.tend(&venue.roster).unwrap();
    assert_eq!(vault.reader().sync().unwrap(), 80);
    scrub(6 * SECOND);
    assert!(vault.reader().missing().into_iter().flatten().eq(0..40));
    mend(&mut vault, &venue, |&it| it < 40);
    let vault = open(&venue, dir.path(), &disk);
    assert_eq!((vault.reader().numbers(), unreadable(vault.reader())), (0..80, vec![]));
}

#[test]
fn a_reader_that_goes_on_in_turn_has_no_file_read_through_and_gets_past_damage() {
    let (venue, dir, disk) = venue();
    let mut vault = open(&venue, dir.path(), &disk);
    for end in [10, 20, 30] {
        follow(&mut vault, &venue, end);
        vault.leap(ledger_at(&venue, end), &venue.roster).unwrap();
        assert!(!vault.reader().needs_scan(end - 1), "a segment keeps its index as it closes");
    }
    follow(&mut vault, &venue, 40);
    let (vault, mut bookmark) = (open(&venue, dir.path(), &disk), Bookmark::default());
    let mut read = |number| vault.reader().next_entry(number, &mut bookmark).ok().map(|it| it.0);
    let entry = |number| venue.nodes[0].reader.entry(number).ok();
    assert!((0..40).map(&mut read).eq((0..40).map(entry)));
    assert!([0, 10, 20].iter().all(|&it| vault.reader().needs_scan(it)));

    edit(&files(dir.path())[0], |bytes| {
        let at = offset_of(bytes, 2);
        wreck(bytes, at)
    });
    let numbers = [0, 1, 2, 3, 15, 11];
    assert_eq!(numbers.map(read), numbers.map(|it| entry(it).filter(|_| it != 2)));
}
