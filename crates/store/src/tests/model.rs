use proptest::prelude::*;

use super::script::{PUBLISHERS, Script, Step, steps};
use super::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn answers_as_the_model_does_across_restarts(runs in prop::collection::vec(steps(0..120), 1..4)) {
        let dir = tempfile::tempdir().unwrap();
        let mut script = Script::default();
        for run in runs {
            // Large enough to retire nothing, small enough for several segments and a checkpoint.
            let mut log = open(dir.path(), 2 << 20);
            script.assert_whole(&log);
            run.into_iter().for_each(|step| script.play(&mut log, step));
            script.assert_whole(&log);
        }
        script.assert_whole(&open(dir.path(), 2 << 20));
    }

    #[test]
    fn retention_leaves_the_end_of_each_chain(runs in prop::collection::vec(steps(50..200), 1..4)) {
        const RETENTION_BYTES: u64 = 64 << 10;
        let dir = tempfile::tempdir().unwrap();
        let mut script = Script::default();
        for run in runs {
            let mut log = open_by_position(dir.path(), RETENTION_BYTES);
            run.into_iter().for_each(|step| script.play(&mut log, step));
            script.assert_kept(&log);
            drop(log);

            let on_disk: u64 = segment_files(dir.path()).iter().map(|path| path.metadata().unwrap().len()).sum();
            prop_assert!(on_disk < RETENTION_BYTES + 5000, "the last record alone may overhang: {on_disk}");
            let log = open_by_position(dir.path(), RETENTION_BYTES);
            script.assert_kept(&log);
            let replayed = drain(&mut log.reader().replay(|_| Sequence::ZERO));
            for publisher in (0..PUBLISHERS).map(NodeId) {
                let retained = chain(&log, publisher, script.floor(publisher));
                prop_assert!(script.chain(publisher).ends_with(&retained));
                prop_assert_eq!(retained.last(), script.chain(publisher).last());
                prop_assert_eq!(Script::of(&replayed).chain(publisher).to_vec(), retained);
            }
        }
    }
}

#[test]
fn what_is_kept_for_ever_outlives_many_times_the_retention() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, mut script) = (open(dir.path(), 64 << 10), Script::default());
    script.extend(&mut log, 2, 100, 5);
    for step in [
        Step::Rewind { publisher: 2, batches: 2 },
        Step::Note { publisher: 2 },
        Step::Sign,
        Step::Sign,
        Step::Send,
    ] {
        script.play(&mut log, step);
    }
    script.extend(&mut log, 1, 1000, 1000);
    drop(log);

    let log = open(dir.path(), 64 << 10);
    script.assert_kept(&log);
    assert_eq!(
        (log.unsent().len(), log.forks().len(), chain(&log, NodeId(2), Sequence::ZERO).len()),
        (1, 1, 1)
    );
    assert!((40..60).contains(&chain(&log, NodeId(1), Sequence::ZERO).len()));
}

#[test]
fn memory_holds_only_the_recent_records() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, mut script) = (open(dir.path(), AMPLE_BYTES), Script::default());
    script.extend(&mut log, 1, 4000, 3000);
    flush(&log);
    wait_until(|| log.reader().shared.state.lock().recent.len() < 1100);
    assert_eq!(chain(&log, NodeId(1), Sequence::ZERO), script.chain(NodeId(1)));
}

#[test]
fn young_records_stay_whatever_the_retention() {
    let dir = tempfile::tempdir().unwrap();
    let open = || crate::Log::open(super::options(dir.path(), 64 << 10), |_| ()).unwrap();
    let (mut log, mut script) = (open(), Script::default());
    script.extend(&mut log, 1, 4000, 1000);
    drop(log);
    assert_eq!(chain(&open(), NodeId(1), Sequence::ZERO).len(), 1000);
}
