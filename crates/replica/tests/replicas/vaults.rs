//! An archive's vault, filled from the replicas' tapes.

use std::path::Path;
use std::sync::Arc;

use evencast_disk::FaultyDisk;
use evencast_replica::{Mender, Reader, Vault};

use crate::SECOND;
use crate::disks::{edit, files, offset_of, unreadable};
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
        vault.leap(venue.nodes[0].replica.as_ref().unwrap().ledger().clone()).unwrap();
        mend(&mut vault, &venue, |it| (30..40).contains(it) || (60..100).contains(it));
        let mut vault = open(&venue, dir.path(), &disk);
        let missing = [10..30, 40..60];
        assert_eq!(vault.reader().missing(), missing[usize::from(held == 0)..]);
        mend(&mut vault, &venue, |&it| it < 70);
        assert_eq!((vault.reader().numbers(), unreadable(vault.reader())), (0..100, vec![]));
    }
}
