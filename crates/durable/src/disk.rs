//! The calls that reach a disk.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// What one read error is taken to cover, and the most that one torn write spoils.
pub const SECTOR_BYTES: usize = 4096;

/// Lets tests stand in a disk that fails or loses power.
pub trait Disk: Send + Sync + 'static {
    fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_all_at(bytes, offset)
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    /// The bytes that are free on the disk which has this folder, and its size.
    fn space(&self, folder: &Path) -> io::Result<(u64, u64)> {
        let space = nix::sys::statvfs::statvfs(folder)?;
        // A file system with no limit, or with none that it knows, says zero.
        if space.blocks() == 0 {
            return Ok((u64::MAX, u64::MAX));
        }
        Ok((space.blocks_available() * space.fragment_size(), space.blocks() * space.fragment_size()))
    }
}

pub struct RealDisk;

impl Disk for RealDisk {}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

/// A file's first bytes, with zeros for each sector that cannot be read. Also gives the last error.
pub fn read_around_errors(file: &File, length: u64) -> (Vec<u8>, Option<io::Error>) {
    let (mut bytes, mut failure) = (vec![0; length as usize], None);
    if file.read_exact_at(&mut bytes, 0).is_err() {
        for (index, sector) in bytes.chunks_mut(SECTOR_BYTES).enumerate() {
            if let Err(error) = file.read_exact_at(sector, (index * SECTOR_BYTES) as u64) {
                sector.fill(0);
                failure = Some(error);
            }
        }
    }
    (bytes, failure)
}

#[cfg(test)]
mod space_tests {
    use super::*;

    /// 215.2.
    #[test]
    fn a_file_system_that_states_no_size_is_not_full() {
        assert_eq!(RealDisk.space(Path::new("/proc")).unwrap(), (u64::MAX, u64::MAX));
    }
}
