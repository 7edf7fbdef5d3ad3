//! A start passes over none of the node's unconfirmed orders that its disk may still hold, even with no mirror.

use nix::sys::stat::Mode;

use super::damage::flip;
use super::script::{Script, Step};
use super::*;

pub(super) const SMALL_BYTES: u64 = 64 << 10;
pub(super) const CHECKPOINTS: [&str; 2] = ["checkpoint", "checkpoint-spare"];

/// Twenty own batches and a word, and then so many large batches of a peer.
pub(super) fn written_with_mirror(dir: &Path, later_batches: usize, is_confirmed: bool) -> Script {
    let (mut log, mut script) = (open(dir, SMALL_BYTES), Script::default());
    [Step::Sign, Step::Send].repeat(20).into_iter().for_each(|step| script.play(&mut log, step));
    script.extend(&mut log, 2, 100, 1);
    script.play(&mut log, Step::Note { publisher: 2 });
    script.extend(&mut log, 1, 4000, later_batches);
    flush(&log);
    log.confirm(if is_confirmed { script.chain(ME)[19].header().end() } else { Sequence::ZERO });
    script
}

fn written(dir: &Path, later_batches: usize, is_confirmed: bool) -> Script {
    let script = written_with_mirror(dir, later_batches, is_confirmed);
    remove_mirror(dir);
    script
}

/// Opens the log while every read of these files gives an error, and then makes them sound again.
pub(super) fn open_while_unreadable(dir: &Path, files: &[PathBuf]) -> Result<(), String> {
    let sound: Vec<_> = files.iter().map(|file| fs::read(file).unwrap()).collect();
    for file in files {
        fs::remove_file(file).unwrap();
        match file.extension() {
            Some(_) => nix::unistd::mkfifo(file, Mode::S_IRWXU).unwrap(),
            None => fs::create_dir(file).unwrap(),
        }
    }
    let outcome = Log::open_on(options(dir, AMPLE_BYTES), HASTY, RealDisk, |_| ()).map(drop);
    for (file, bytes) in files.iter().zip(sound) {
        fs::remove_file(file).or_else(|_| fs::remove_dir(file)).unwrap();
        fs::write(file, bytes).unwrap();
    }
    outcome.map_err(|error| error.to_string())
}

#[test]
fn a_lasting_read_error_stops_the_start_only_where_unconfirmed_orders_may_lie() {
    for (is_retired, is_confirmed) in [(false, false), (false, true), (true, false), (true, true)] {
        let dir = tempfile::tempdir().unwrap();
        let script = written(dir.path(), if is_retired { 100 } else { 3 }, is_confirmed);
        let mut files = CHECKPOINTS.map(|name| dir.path().join(name)).to_vec();
        if !is_retired {
            files.iter().for_each(|file| fs::remove_file(file).unwrap());
            files = segment_files(dir.path())[..1].to_vec();
        }
        let outcome = open_while_unreadable(dir.path(), &files);
        if is_confirmed {
            assert_eq!(outcome, Ok(()));
        } else {
            assert!(outcome.unwrap_err().contains("may hold accepted orders that no peer has"));
            assert!(chain(&open(dir.path(), SMALL_BYTES), ME, Sequence::ZERO) == script.chain(ME));
        }
    }
}

#[test]
fn a_sector_that_is_given_up_after_a_refused_start_is_not_taken_for_a_torn_write() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, mut script) = (open(dir.path(), 1 << 20), Script::default());
    script.extend(&mut log, 1, 4000, 20);
    [Step::Sign, Step::Send].repeat(20).into_iter().for_each(|step| script.play(&mut log, step));
    drop(log);
    // No note covers the log's end, as after a crash.
    ["ages", MIRROR, CHECKPOINTS[0], CHECKPOINTS[1]]
        .iter()
        .for_each(|name| drop(fs::remove_file(dir.path().join(name))));
    let files = segment_files(dir.path());
    assert!(files.len() == 2 && open_while_unreadable(dir.path(), &files[..1]).is_err());

    let mut bytes = fs::read(&files[1]).unwrap();
    bytes[4096..8192].fill(0);
    bytes.resize(bytes.len().next_multiple_of(4096), 0);
    fs::write(&files[1], bytes).unwrap();
    assert!(chain(&open(dir.path(), AMPLE_BYTES), ME, Sequence::ZERO) == script.chain(ME));
}

#[test]
fn words_and_own_batches_outlive_damage_to_both_copies_of_the_checkpoint() {
    let original = tempfile::tempdir().unwrap();
    let script = written(original.path(), 100, false);
    let length = fs::metadata(original.path().join(CHECKPOINTS[0])).unwrap().len();
    for offset in (0..length).step_by(length as usize / 7) {
        let dir = copy_of(original.path());
        flip(&dir.path().join(CHECKPOINTS[0]), offset);
        flip(&dir.path().join(CHECKPOINTS[1]), (offset + length / 2) % length);
        // The second start reads the checkpoint that the first has written.
        for _ in 0..2 {
            let log = open(dir.path(), SMALL_BYTES);
            script.assert_kept(&log);
            assert!(chain(&log, ME, Sequence::ZERO) == script.chain(ME), "{offset}");
            wait_until(|| {
                let [first, spare] = CHECKPOINTS.map(|name| fs::read(dir.path().join(name)).unwrap());
                first == spare
            });
        }
    }
}

#[test]
fn a_batch_that_is_damaged_in_both_copies_takes_no_other_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let script = written(dir.path(), 100, false);
    let (own, bytes) = (script.chain(ME), fs::read(dir.path().join(CHECKPOINTS[0])).unwrap());
    let offset = bytes.windows(own[7].bytes().len()).position(|it| it == own[7].bytes()).unwrap();
    CHECKPOINTS.iter().for_each(|name| flip(&dir.path().join(name), offset as u64));
    let replayed = replay_among(&mut open(dir.path(), SMALL_BYTES), &Script::default());
    assert!(batches_of(&replayed, ME) == [&own[..7], &own[8..]].concat());
}

#[test]
#[should_panic(expected = "limit 1.4")]
fn own_batches_outlive_the_loss_of_all_three_files() {
    let dir = tempfile::tempdir().unwrap();
    let script = written(dir.path(), 100, false);
    CHECKPOINTS.iter().for_each(|name| fs::remove_file(dir.path().join(name)).unwrap());
    assert!(chain(&open(dir.path(), SMALL_BYTES), ME, Sequence::ZERO) == script.chain(ME), "limit 1.4");
}
