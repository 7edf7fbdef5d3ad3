//! The log on a disk that drops pages, tears sectors and flips bits, just before the node stops.

use evencast_disk::{FaultyDisk, flip_bit};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::script::{Script, Step};
use super::*;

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
