use evencast_types::Arrival;
use proptest::prelude::*;
use proptest::sample::Index;

use super::script::{PUBLISHERS, Script, Step, steps};
use super::*;
use crate::entry::LogEntry;

fn frame_bytes(record: &Record) -> usize {
    LogEntry::new(0, None, record.clone()).frame_bytes()
}

/// The records that lie wholly within the log's first `bytes`.
fn within(script: &Script, bytes: usize) -> Script {
    let ends = script.records.iter().scan(0, |end, record| {
        *end += frame_bytes(record);
        Some(*end)
    });
    Script::of(&script.records[..ends.take_while(|&end| end <= bytes).count()])
}

/// Where the forks that follow a chain's last batch have taken it back to.
fn rewound_to(records: &[Record], publisher: NodeId) -> Option<Sequence> {
    let mut rewound_to = Sequence::MAX;
    for record in records.iter().rev() {
        match record {
            Record::Batch { batch, .. } if batch.header().publisher == publisher => {
                return Some(rewound_to).filter(|&end| end < batch.header().end());
            }
            Record::Fork { fork, rewind_to: Some(end) } if fork.publisher() == publisher => {
                rewound_to = rewound_to.min(*end)
            }
            _ => {}
        }
    }
    None
}

fn written(steps: Vec<Step>, retention_bytes: u64) -> (tempfile::TempDir, Script) {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, mut script) = (open(dir.path(), retention_bytes), Script::default());
    script.extend(&mut log, 1, 10, 1);
    steps.into_iter().for_each(|step| script.play(&mut log, step));
    (dir, script)
}

#[test]
fn a_tail_torn_at_any_byte_is_cut_to_whole_records() {
    let (dir, script) = written(vec![Step::Sign, Step::Rewind { publisher: 1, batches: 1 }], AMPLE_BYTES);
    let path = segment_files(dir.path()).remove(0);
    let bytes = fs::read(&path).unwrap();
    for length in 0..=bytes.len() {
        fs::write(&path, &bytes[..length]).unwrap();
        remove_mirror(dir.path());
        within(&script, length).assert_whole(&open(dir.path(), AMPLE_BYTES));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]

    /// A power loss may keep later sectors of the last write and lose earlier ones. Nothing tells that from damage.
    #[test]
    fn a_lost_sector_costs_only_its_own_records(before in steps(5..60), after in steps(0..20), at: Index, has_mirror: bool) {
        let (dir, mut script) = written(before, AMPLE_BYTES);
        if !has_mirror {
            remove_mirror(dir.path());
        }
        let path = segment_files(dir.path()).remove(0);
        let whole = fs::read(&path).unwrap();
        let mut bytes = whole.clone();
        bytes.iter_mut().skip(at.index(whole.len()) / 512 * 512).take(512).for_each(|byte| *byte = 0);
        fs::write(&path, &bytes).unwrap();
        let mut end = 0;
        let is_sound = |record: &&Record| {
            let frame = end..end + frame_bytes(record);
            end = frame.end;
            bytes[frame.clone()] == whole[frame] || has_mirror && LogEntry::new(0, None, Record::clone(record)).publisher() == ME
        };
        let sound: Vec<_> = script.records.iter().filter(is_sound).cloned().collect();

        let mut log = open(dir.path(), AMPLE_BYTES);
        replay_among(&mut log, &script);
        // The core fetches what is lost at the end of a chain, and the log has asked for the rest.
        for (&publisher, batches) in &script.chains {
            let last = batches_of(&sound, publisher).pop();
            let held = batches.iter().rposition(|it| batches_of(&sound, publisher).contains(it));
            if held.is_some_and(|at| last.as_ref() == Some(&batches[at])) {
                prop_assert_eq!(log.last(publisher), last, "a sound batch was cut off");
            }
            for batch in &batches[held.map_or(0, |at| at + 1)..] {
                log.append(Record::Batch { batch: batch.clone(), arrived: WallTime::ZERO, arrival: Arrival::Repaired });
            }
        }
        script.forget_notes_but(&sound);
        after.into_iter().for_each(|step| script.play(&mut log, step));
        drop(log);
        let mut log = open(dir.path(), AMPLE_BYTES);
        for batch in script.chains.values().flatten() {
            let (publisher, end) = (batch.header().publisher, batch.header().end());
            // A read that meets a hole has the peers asked for it.
            let is_mended = (0..100).any(|_| {
                answer_holes(&mut log, &script);
                let back = |end| log.read_back(publisher, end, &mut |_| ControlFlow::Continue(()));
                back(end).and(back(end - 1)).and(try_chain(&log, publisher, end - 1)).is_ok()
            });
            prop_assert!(is_mended);
        }
        script.assert_whole(&log);
    }

    #[test]
    fn damage_anywhere_gives_no_wrong_record_and_no_silent_hole(
        steps in steps(100..250),
        flips in prop::collection::vec(any::<(Index, Index, u8)>(), 1..4),
        lost in prop::option::weighted(0.3, any::<Index>()),
    ) {
        let (dir, script) = written(steps, 512 << 10);
        drop(fs::remove_file(dir.path().join("checkpoint-spare")));
        let mut files = segment_files(dir.path());
        files.extend(Some(dir.path().join("checkpoint")).filter(|path| path.exists()));
        for (file, at, bit) in flips {
            let mut bytes = fs::read(file.get(&files)).unwrap();
            *at.get_mut(&mut bytes) ^= 1 << (bit % 8);
            fs::write(file.get(&files), bytes).unwrap();
        }
        if let Some(file) = lost {
            fs::remove_file(file.get(&files)).unwrap();
        }

        let mut log = open(dir.path(), 512 << 10);
        let replayed = replay_among(&mut log, &Script::default());
        let mut appended = script.records.iter();
        // The signed copy of an own batch has no time of arrival, and comes just before the next of its chain.
        let is_signed_copy = |record: &&Record| {
            matches!(record, Record::Batch { batch, arrived, .. } if batch.header().publisher == ME && *arrived == batch.header().instant)
        };
        prop_assert!(replayed.iter().filter(|it| !is_signed_copy(it)).all(|record| appended.any(|original| original == record)));
        let mut own = script.chain(ME).iter();
        prop_assert!(batches_of(&replayed, ME).iter().all(|batch| own.any(|original| original == batch)));
        for publisher in (0..PUBLISHERS).map(NodeId) {
            let originals = batches_of(&script.records, publisher);
            // A reader that asks again from where it stopped gets past every hole, to the chain's end.
            let mut reached = None::<Batch>;
            loop {
                let after = reached.as_ref().map_or(Sequence::ZERO, |batch| batch.header().end());
                let Ok(visit) = try_chain(&log, publisher, after) else {
                    answer_holes(&mut log, &Script::default());
                    continue;
                };
                prop_assert!(visit.iter().all(|batch| originals.contains(batch)));
                prop_assert!(visit.windows(2).all(|pair| pair[0].receipt().place() == pair[1].header().previous));
                let Some(last) = visit.last() else { break };
                reached = Some(last.clone());
            }
            if let Some(end) = rewound_to(&replayed, publisher) {
                prop_assert!(log.reader().tail().0.contains(&(publisher, end)));
                // That batch is not kept in memory, so damage may have taken it or the way to it.
                prop_assert!(reached.is_none_or(|batch| batch.header().end() <= end));
                prop_assert!(log.last(publisher).is_none_or(|it| it.header().end() == end && originals.contains(&it)));
            } else {
                prop_assert_eq!(&reached, &log.last(publisher), "the head is always readable");
                prop_assert_eq!(batches_of(&replayed, publisher).pop(), reached);
            }
        }
    }
}

#[test]
fn a_lost_checkpoint_is_rebuilt_from_the_segments() {
    let steps = (0..300).map(|serial| Step::Extend { publisher: 1 + serial % 3, order_bytes: 500 });
    let (dir, script) = written(steps.collect(), 512 << 10);
    let checkpoint = fs::read(dir.path().join("checkpoint")).unwrap();
    fs::write(dir.path().join("checkpoint"), &checkpoint[..checkpoint.len() / 2]).unwrap();
    fs::remove_file(dir.path().join("checkpoint-spare")).unwrap();
    script.assert_whole(&open(dir.path(), 512 << 10));
    assert_eq!(fs::read(dir.path().join("checkpoint")).unwrap(), checkpoint);
}

#[test]
fn damage_in_an_old_segment_is_counted_and_costs_only_that_segment() {
    let (dir, script) = written(vec![Step::Extend { publisher: 1, order_bytes: 500 }; 300], 512 << 10);
    let victim = &segment_files(dir.path())[2];
    fs::write(victim, vec![0; victim.metadata().unwrap().len() as usize]).unwrap();

    let mut log = open(dir.path(), 512 << 10);
    let missing = script.records.len() - replay_among(&mut log, &Script::default()).len();
    assert_eq!(missing, (32usize << 10).div_ceil(frame_bytes(&script.records[1])));
    assert!(log.reader().stats().damaged_reads > 0);
}
