//! How the log, the tape and the other files divide a node's disk. The node and `doctor` both go by it.
//!
//! The log and the tape each give way to a disk that runs short, but only down to a part that is assured, since whatever
//! fills this disk may fill the peers' too. Those parts must fit together. See `journal/one-budget-for-the-disk.md`.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use evencast_config::NodeConfig;
use evencast_durable::{Disk, RealDisk};
use evencast_store::allowed_bytes;

/// The tape keeps one byte for this many of the log's retention.
const TAPE_SHARE: u64 = 4;
/// For the clerk's file and the small ones, at the venue's full rate. A smaller disk cannot take that rate anyway.
const MOST_OTHER_BYTES: u64 = 256 << 20;
const LEAST_RETENTION_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskBudget {
    /// The log's retention.
    pub log_bytes: u64,
}

impl DiskBudget {
    /// It is what the config asks for, unless the whole disk is too small for that.
    pub fn of(config: &NodeConfig) -> Self {
        let disk_bytes = RealDisk.space(nearest_folder(&config.log_dir())).map_or(u64::MAX, |it| it.1);
        Self::within(config.log.retention_bytes(), disk_bytes)
    }

    /// It goes by the disk's size and not by what is free, so that a start on a full disk retires nothing.
    fn within(retention_bytes: u64, disk_bytes: u64) -> Self {
        // The file system keeps some for itself.
        let (asked, room) = (Self { log_bytes: retention_bytes }, disk_bytes / 8 * 7);
        // Of eleven parts the log takes eight, and one to work in, and the tape two.
        let fitting = ((room - other_bytes(room)) / 11 * 8).max(LEAST_RETENTION_BYTES);
        if asked.needs(room) <= room { asked } else { Self { log_bytes: fitting.min(retention_bytes) } }
    }

    /// The tape's retention.
    pub fn tape_bytes(self) -> u64 {
        self.log_bytes / TAPE_SHARE
    }

    /// What the node's files can take and never give up, if they have `room` in all.
    pub fn needs(self, room: u64) -> u64 {
        allowed_bytes(self.log_bytes, Some(0)) / 8 * 9 + self.tape_within(room) + other_bytes(room)
    }

    /// How large the log grows, if the node's files have `room` in all.
    pub fn log_within(self, room: u64) -> u64 {
        allowed_bytes(self.log_bytes, Some(room - self.tape_within(room) - other_bytes(room)))
    }

    fn tape_within(self, room: u64) -> u64 {
        self.tape_bytes().min(room / 2)
    }
}

fn other_bytes(room: u64) -> u64 {
    MOST_OTHER_BYTES.min(room / 8)
}

/// The node makes the folders that are missing.
pub fn nearest_folder(path: &Path) -> &Path {
    path.ancestors().find(|it| it.is_dir()).unwrap_or(Path::new("."))
}

/// What is free of the log's disk, and what the node's large files take of it now.
pub fn free_and_held_bytes(config: &NodeConfig) -> io::Result<(u64, u64)> {
    let folders = [config.log_dir(), config.tape_dir(), config.clerk_dir()];
    let disk = nearest_folder(&folders[0]);
    let device = disk.metadata()?.dev();
    let files = folders.iter().flat_map(fs::read_dir).flatten().flatten().flat_map(|it| it.metadata());
    Ok((RealDisk.space(disk)?.0, files.filter(|it| it.dev() == device).map(|it| it.len()).sum()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEFAULT_BYTES: u64 = 16 << 30;

    #[test]
    fn on_any_disk_of_its_own_the_assured_parts_of_the_log_and_the_tape_fit_together() {
        for disk_bytes in (1..2000).map(|it| it << 24) {
            let budget = DiskBudget::within(DEFAULT_BYTES, disk_bytes);
            let assured = budget.log_bytes.min(1 << 30) / 8 * 9 + budget.tape_bytes().min(disk_bytes / 2);
            assert!(assured + other_bytes(disk_bytes) <= disk_bytes, "{budget:?} of {disk_bytes}");
            assert!(budget.needs(disk_bytes / 10 * 9) <= disk_bytes / 10 * 9, "{budget:?} of {disk_bytes}");
            assert!(budget.log_bytes == DEFAULT_BYTES || disk_bytes < 4 << 30, "{budget:?} of {disk_bytes}");
        }
    }

    #[test]
    fn a_large_disk_with_little_free_holds_too_little() {
        let budget = DiskBudget::within(DEFAULT_BYTES, 100 << 30);
        let fits = [1280, 2048, 2900].map(|mib| budget.needs(mib << 20) <= mib << 20);
        assert_eq!(fits, [false, false, true]);
        assert_eq!(budget.log_within(23 << 30), DEFAULT_BYTES);
    }
}
