//! The log on a disk that drops pages, tears sectors and flips bits, just before the node stops.

use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};

use evencast_disk::{FaultyDisk, flip_bit};
use evencast_durable::Disk;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::script::{Script, Step};
use super::*;
use crate::entry::LogEntry;

/// Each own batch follows one of a peer's, in a commit of its own.
fn trade(log: &mut Log, script: &mut Script, rng: &mut StdRng) {
    script.extend(log, 1, rng.random_range(0..3000), 1);
    [Step::Sign, Step::Send].into_iter().for_each(|step| script.play(log, step));
    flush(log);
}

/// The own batches that a start would go on with. No note covers the log's end, as after a crash.
fn own_after_crash(dir: &Path) -> Vec<Batch> {
    drop(fs::remove_file(dir.join("ages")));
    let log = open(dir, AMPLE_BYTES);
    [chain(&log, ME, Sequence::ZERO), log.unsent()].concat()
}

#[test]
fn one_bad_bit_just_before_a_crash_costs_no_own_batch() {
    let (original, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let (mut log, mut script) = (open(original.path(), AMPLE_BYTES), Script::default());
    (0..20).for_each(|_| trade(&mut log, &mut script, rng));
    drop(log);
    for turn in 0..100 {
        let dir = copy_of(original.path());
        flip_bit(&segment_files(dir.path())[0], rng).unwrap();
        assert!(own_after_crash(dir.path()) == script.chain(ME), "{turn}");
    }
}

#[test]
fn failed_syncs_and_a_power_cut_cost_no_durable_record() {
    for seed in 0..10 {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultyDisk::default());
        let (rng, mut script) = (&mut StdRng::seed_from_u64(seed), Script::default());
        let mut log = Log::open_on(options(dir.path(), AMPLE_BYTES), YOUNG, disk.clone(), |_| ()).unwrap();
        for turn in 0..10 {
            disk.fail_syncs(u32::from(turn == seed));
            trade(&mut log, &mut script, rng);
        }
        assert_eq!(log.reader().stats().failed_commits, 1);
        drop(log);
        disk.cut_power(rng);
        script.assert_whole(&open(dir.path(), AMPLE_BYTES));
    }
}

/// At one of its calls the power goes. It then copies the log as the next start would find it, and fails from there on.
#[derive(Clone)]
struct Dying(Arc<Mutex<Fuse>>);

struct Fuse {
    disk: FaultyDisk,
    dir: PathBuf,
    rng: StdRng,
    calls_left: u32,
    remains: Option<tempfile::TempDir>,
}

impl Dying {
    fn call(&self, work: impl FnOnce(&FaultyDisk) -> io::Result<()>) -> io::Result<()> {
        let Fuse { disk, dir, rng, calls_left, remains } = &mut *self.0.lock().unwrap();
        if *calls_left > 0 {
            *calls_left -= 1;
            return work(disk);
        }
        remains.get_or_insert_with(|| {
            disk.cut_power(rng);
            let copy = tempfile::tempdir().unwrap();
            // Retention may be renaming a draft.
            let files = fs::read_dir(dir).unwrap().flatten();
            files.for_each(|file| drop(fs::copy(file.path(), copy.path().join(file.file_name()))));
            copy
        });
        Err(io::Error::other("no power"))
    }
}

impl Disk for Dying {
    fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.call(|disk| disk.write(file, offset, bytes))
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        self.call(|disk| disk.sync(file))
    }
}

fn live_through_power_cuts(seed: u64) {
    let (rng, mut dir) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let mut accepted = Vec::new();
    for life in 0..8 {
        let (disk, calls_left) = (FaultyDisk::default(), rng.random_range(0..40));
        let fuse =
            Fuse { disk, dir: dir.path().into(), rng: StdRng::from_rng(rng), calls_left, remains: None };
        let disk = Dying(Arc::new(fuse.into()));
        if let Ok(mut log) = Log::open_on(options(dir.path(), 256 << 10), YOUNG, disk.clone(), |_| ()) {
            let (sent, unsent) = (chain(&log, ME, Sequence::ZERO), log.unsent());
            assert!([&sent[..], &unsent].concat().starts_with(&accepted), "seed {seed}, life {life}");
            let batches = sent.into_iter().chain(log.last(NodeId(1)));
            let records = batches.map(|batch| LogEntry::mend(0, batch, WallTime::ZERO).record);
            let mut script =
                Script::of(&Vec::from_iter(records.chain(unsent.into_iter().map(Record::Signed))));
            while log.has_room() {
                script.extend(&mut log, 1, rng.random_range(0..3000), 1);
                [Step::Send, Step::Sign].into_iter().for_each(|step| script.play(&mut log, step));
                log.sync(log.appended());
                wait_until(|| log.durable() == log.appended() || !log.has_room());
                if log.durable() == log.appended() {
                    accepted = [script.chain(ME), &log.unsent()].concat();
                }
            }
        }
        dir = disk.0.lock().unwrap().remains.take().unwrap();
    }
    assert!(!accepted.is_empty());
}

/// A writer rests after each failure, so the seeds run side by side.
#[test]
fn power_cuts_during_commits_and_starts_cost_no_accepted_order() {
    std::thread::scope(|scope| {
        (0..25).for_each(|seed| drop(scope.spawn(move || live_through_power_cuts(seed))))
    });
}
