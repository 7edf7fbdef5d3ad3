//! No one sector or file has the only copy of an accepted order.

use evencast_durable::SECTOR_BYTES;

use super::damage::flip;
use super::script::{Script, Step};
use super::sole_copies::{CHECKPOINTS, SMALL_BYTES, open_while_unreadable, written_with_mirror};
use super::*;

fn own(log: &Log) -> Vec<Batch> {
    [try_chain(log, ME, Sequence::ZERO).unwrap_or_default(), log.unsent()].concat()
}

#[test]
fn no_sector_takes_an_accepted_order_with_it() {
    let original = tempfile::tempdir().unwrap();
    let (mut log, mut script) = (open(original.path(), AMPLE_BYTES), Script::default());
    for _ in 0..30 {
        [Step::Send, Step::Sign].into_iter().for_each(|step| script.play(&mut log, step));
        flush(&log);
    }
    let accepted = own(&log);
    drop(log);
    drop(fs::remove_file(original.path().join("ages")));
    for file in [segment_files(original.path()).remove(0), original.path().join(MIRROR)] {
        let sound = fs::read(&file).unwrap();
        for sector in 0..sound.len().div_ceil(SECTOR_BYTES).min(8) {
            let (dir, mut bytes) = (copy_of(original.path()), sound.clone());
            bytes.chunks_mut(SECTOR_BYTES).nth(sector).unwrap().fill(0);
            fs::write(dir.path().join(file.file_name().unwrap()), bytes).unwrap();
            // The second start has only what the first has written.
            for _ in 0..2 {
                let mut log = open(dir.path(), AMPLE_BYTES);
                assert!(own(&log) == accepted, "sector {sector} of {}", file.display());
                assert!(batches_of(&replay_among(&mut log, &Script::default()), ME) == script.chain(ME));
            }
        }
    }
}

#[test]
fn what_cannot_be_read_stops_a_start_only_if_the_mirror_is_damaged_too() {
    for is_damaged in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let script = written_with_mirror(dir.path(), 3, false);
        CHECKPOINTS.iter().for_each(|name| fs::remove_file(dir.path().join(name)).unwrap());
        if is_damaged {
            flip(&dir.path().join(MIRROR), 100);
        }
        let first = segment_files(dir.path())[..1].to_vec();
        assert_eq!(open_while_unreadable(dir.path(), &first).is_err(), is_damaged);
        if !is_damaged {
            fs::write(&first[0], []).unwrap();
        }
        assert!(own(&open(dir.path(), SMALL_BYTES)) == script.chain(ME));
    }
}

#[test]
fn own_batches_outlive_the_loss_of_both_copies_of_the_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let script = written_with_mirror(dir.path(), 100, false);
    CHECKPOINTS.iter().for_each(|name| fs::remove_file(dir.path().join(name)).unwrap());
    assert!(own(&open(dir.path(), SMALL_BYTES)) == script.chain(ME));
}

#[test]
fn the_mirror_sheds_what_is_confirmed_and_comes_back_if_it_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, mut script) = (open(dir.path(), 4 << 20), Script::default());
    [Step::Send, Step::Sign].repeat(1000).into_iter().for_each(|step| script.play(&mut log, step));
    flush(&log);
    let has_one_sector =
        || fs::metadata(dir.path().join(MIRROR)).is_ok_and(|it| it.len() == SECTOR_BYTES as u64);
    assert!(!has_one_sector());
    log.confirm(script.chain(ME)[998].header().end());
    wait_until(has_one_sector);
    remove_mirror(dir.path());
    wait_until(has_one_sector);
    drop(log);
    fs::write(segment_files(dir.path()).pop().unwrap(), []).unwrap();
    let Some(Record::Signed(last)) = script.records.last() else { panic!("the script ends in one") };
    assert_eq!(open(dir.path(), AMPLE_BYTES).unsent().last(), Some(last));
}

#[test]
fn a_mirror_is_not_trusted_once_a_release_that_keeps_none_has_run() {
    for has_run in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        written_with_mirror(dir.path(), 3, false);
        drop(Log::open_on(options(dir.path(), SMALL_BYTES), YOUNG, RealDisk, |_| ()).unwrap());
        if has_run {
            start_as_release_0_4(dir.path());
        }
        CHECKPOINTS.iter().for_each(|name| fs::remove_file(dir.path().join(name)).unwrap());
        assert_eq!(open_while_unreadable(dir.path(), &segment_files(dir.path())[..1]).is_err(), has_run);
    }
}

/// All that it does outside the segments, if it is killed within two seconds.
fn start_as_release_0_4(dir: &Path) {
    let last = segment_files(dir).pop().unwrap();
    let end =
        last.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap() + last.metadata().unwrap().len();
    let ages = fs::read(dir.join("ages")).unwrap();
    let positions = ages.as_chunks().0.iter().step_by(2).skip(1).map(|it| u64::from_le_bytes(*it));
    if positions.take_while(|&it| it > 0).last() > Some(end) {
        fs::remove_file(dir.join("ages")).unwrap();
    }
}
