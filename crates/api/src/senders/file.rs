//! The file `senders`: records of a run's first number, end and sender, and a check of those, as little-endian `u64`s.
//! When it is full it becomes `senders.old`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use nix::fcntl::{FallocateFlags, fallocate};

use super::{MOST_RUNS, Run, push};
use crate::access::{Sender, digest};

const RECORD_BYTES: usize = 32;
/// An order takes longer than this to be confirmed, so its record is written by then.
const WRITE_PERIOD: Duration = Duration::from_millis(10);
const SYNC_PERIOD: Duration = Duration::from_millis(200);
const MOST_WAITING_TURNS: usize = 4096;
/// The file keeps this much of the disk beyond its end. An order can take the log's last room, and a node that then
/// stops has no other record of its sender.
const RESERVED_BYTES: u64 = 256 << 10;

/// The oldest first. What is missing or damaged is left out.
pub(super) fn read(path: &Path) -> Vec<Run> {
    let mut runs = Vec::new();
    for bytes in [older(path), path.into()].iter().filter_map(|it| fs::read(it).ok()) {
        runs.extend(bytes.as_chunks().0.iter().filter_map(decode));
    }
    runs
}

/// It writes on a thread of its own, since a disk can hang. That ends with the returned channel.
pub(super) fn start_saver(path: PathBuf) -> io::Result<SyncSender<Vec<Run>>> {
    let (saver, turns) = sync_channel(MOST_WAITING_TURNS);
    std::thread::Builder::new().name("senders".into()).spawn(move || save_all(&path, &turns))?;
    Ok(saver)
}

/// It keeps what the disk refuses and tries again, since those orders go on once the disk is mended.
fn save_all(path: &Path, turns: &Receiver<Vec<Run>>) {
    let (mut unwritten, mut has_failed) = (Vec::new(), false);
    let (mut unsynced, mut synced_at) = (None, Instant::now());
    drop(open(path));
    loop {
        let is_idle = unwritten.is_empty() && unsynced.is_none();
        let first = match turns.recv_timeout(if is_idle { Duration::MAX } else { SYNC_PERIOD }) {
            Ok(runs) => runs,
            Err(RecvTimeoutError::Timeout) => Vec::new(),
            Err(RecvTimeoutError::Disconnected) => return,
        };
        for run in first.into_iter().chain(turns.try_iter().flatten()) {
            push(&mut unwritten, run);
        }
        unwritten.drain(..unwritten.len().saturating_sub(MOST_RUNS));
        if !unwritten.is_empty() {
            match append(path, &unwritten) {
                Ok(file) => (unsynced, unwritten, has_failed) = (Some(file), Vec::new(), false),
                Err(_) if has_failed => {}
                Err(error) => {
                    has_failed = true;
                    tracing::warn!("cannot write {}, and will keep trying: {error}", path.display());
                }
            }
        }
        if let Some(file) = unsynced.take_if(|_| synced_at.elapsed() >= SYNC_PERIOD) {
            let _ = file.sync_data();
            synced_at = Instant::now();
        }
        std::thread::sleep(WRITE_PERIOD);
    }
}

fn append(path: &Path, runs: &[Run]) -> io::Result<File> {
    if fs::metadata(path).is_ok_and(|it| it.len() >= (MOST_RUNS * RECORD_BYTES) as u64) {
        fs::rename(path, older(path))?;
    }
    let (file, length) = open(path)?;
    // A crash or a full disk may have cut the last record.
    let mut end = length - length % RECORD_BYTES as u64;
    // A run that has grown takes the place of its shorter self, or one busy token would push out all the others.
    if let Some(start) = end.checked_sub(RECORD_BYTES as u64) {
        let mut last = [0; RECORD_BYTES];
        file.read_exact_at(&mut last, start)?;
        if decode(&last).zip(runs.first()).is_some_and(|(last, next)| last.first == next.first) {
            end = start;
        }
    }
    file.write_all_at(Vec::from_iter(runs.iter().map(encode)).as_flattened(), end)?;
    Ok(file)
}

/// Also gives its length.
fn open(path: &Path) -> io::Result<(File, u64)> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let length = file.metadata()?.len();
    // On a full disk this fails, and the room that was reserved earlier serves.
    let _ = fallocate(&file, FallocateFlags::FALLOC_FL_KEEP_SIZE, length as i64, RESERVED_BYTES as i64);
    Ok((file, length))
}

fn older(path: &Path) -> PathBuf {
    path.with_extension("old")
}

fn encode(run: &Run) -> [u8; RECORD_BYTES] {
    let fields = [run.first, run.end, run.sender.0].map(u64::to_le_bytes);
    let check = digest(fields.as_flattened()).to_le_bytes();
    [fields.as_flattened(), &check].concat().try_into().expect("a record is four numbers")
}

fn decode(record: &[u8; RECORD_BYTES]) -> Option<Run> {
    let [first, end, sender] = std::array::from_fn(|at| u64::from_le_bytes(record.as_chunks().0[at]));
    Some(Run { first, end, sender: Sender(sender) }).filter(|run| encode(run) == *record)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_cut_or_damaged_record_costs_no_other_and_a_full_file_is_still_read() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("senders");
        let runs = [0, 1, 2, 3, 4].map(|it| Run { first: it, end: it + 1, sender: Sender(it % 2) });
        let file = append(&path, &runs[..3]).unwrap();
        file.write_all_at(&[9], 16).unwrap();
        file.set_len(3 * RECORD_BYTES as u64 - 5).unwrap();
        append(&path, &runs[3..4]).unwrap();
        assert_eq!(read(&path), [runs[1], runs[3]]);

        file.set_len((MOST_RUNS * RECORD_BYTES) as u64).unwrap();
        append(&path, &runs[4..]).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().len(), RECORD_BYTES as u64);
        file.set_len(3 * RECORD_BYTES as u64).unwrap();
        assert_eq!(read(&path), [runs[1], runs[3], runs[4]]);
    }

    /// 142.1.
    #[test]
    fn the_disk_has_room_for_a_record_before_its_order_comes() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("senders");
        let spare_bytes = || fs::metadata(&path).map_or(0, |it| it.blocks() * 512 - it.len());
        let (_, turns) = sync_channel(1);
        save_all(&path, &turns);
        assert!(spare_bytes() >= RESERVED_BYTES);
        for first in 0..100 {
            append(&path, &[Run { first, end: first + 1, sender: Sender(0) }; 100]).unwrap();
            assert!(spare_bytes() >= RESERVED_BYTES / 2);
        }
    }

    #[test]
    fn a_run_that_grows_keeps_one_record_and_so_pushes_out_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("senders");
        let run = |first, end| Run { first, end, sender: Sender(first) };
        for runs in [&[run(0, 1)][..], &[run(0, 2), run(2, 3)], &[run(2, 4)], &[run(2, 5)]] {
            append(&path, runs).unwrap();
        }
        assert_eq!(read(&path), [run(0, 2), run(2, 5)]);
    }
}
