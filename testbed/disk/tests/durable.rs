//! A durable file never says that bytes are on disk which a reboot then takes.

use std::fs::{self, File};
use std::io;
use std::sync::Arc;

use evencast_disk::FaultyDisk;
use evencast_durable::{Disk, DurableFile, RealDisk};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn disks() -> (FaultyDisk, Arc<dyn Disk>) {
    let faulty = FaultyDisk::default();
    (faulty.clone(), Arc::new(faulty))
}

#[test]
fn the_disk_loses_what_a_failed_sync_covered_though_the_next_succeeds() {
    let (disk, file) = (FaultyDisk::default(), tempfile::NamedTempFile::new().unwrap());
    disk.write(file.as_file(), 0, b"order").unwrap();
    disk.fail_syncs(1);
    assert!(disk.sync(file.as_file()).is_err() && disk.sync(file.as_file()).is_ok());
    assert_eq!(fs::read(&file).unwrap(), b"order");
    disk.empty_cache();
    assert_eq!(fs::read(&file).unwrap(), [0; 5]);
}

#[test]
fn what_a_sync_has_counted_survives_failed_syncs_kills_and_a_power_cut() {
    for seed in 0..300 {
        let (rng, (faulty, disk)) = (&mut ChaCha8Rng::seed_from_u64(seed), disks());
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        let (mut file, mut written, mut counted) =
            (DurableFile::create(&disk, &path).unwrap(), Vec::new(), 0);
        for _ in 0..40 {
            match rng.random_range(0..10) {
                0 => faulty.fail_syncs(1),
                1..3 => {
                    let start = || DurableFile::adopt(&disk, Arc::clone(file.file()), counted..file.end());
                    file = start().or_else(|_| start()).unwrap();
                }
                3..6 => counted = file.sync().unwrap_or(counted),
                _ => {
                    let bytes = vec![rng.random_range(1..=u8::MAX); rng.random_range(1..10_000)];
                    written.extend(file.append(&bytes).map_or(Vec::new(), |_| bytes));
                }
            }
            assert!(file.unsynced() == written[(file.end() as usize - file.unsynced().len())..], "{seed}");
        }
        faulty.cut_power(rng);
        assert!(fs::read(path).unwrap()[..counted as usize] == written[..counted as usize], "{seed}");
    }
}

#[test]
fn a_replacement_that_fails_leaves_the_old_file_and_no_draft() {
    let ((faulty, disk), dir) = (disks(), tempfile::tempdir().unwrap());
    let [draft, path] = ["draft", "file"].map(|name| dir.path().join(name));
    DurableFile::replace(&disk, &draft, &path, b"old").unwrap();
    faulty.fail_syncs(1);
    assert!(DurableFile::replace(&disk, &draft, &path, b"new").is_err() && !draft.exists());
    assert_eq!(fs::read(path).unwrap(), b"old");
}

/// The null device takes every write, and refuses to sync.
#[test]
fn the_real_disk_syncs() {
    let null = File::options().write(true).open("/dev/null").unwrap();
    RealDisk.write(&null, 0, b"order").unwrap();
    assert_eq!(RealDisk.sync(&null).unwrap_err().kind(), io::ErrorKind::InvalidInput);
}
