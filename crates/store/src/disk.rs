//! The one call by which bytes become durable.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

pub const MAX_COMMIT_BYTES: u64 = 4 << 20;

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

/// Lets tests stand in a disk that fails or loses power.
pub trait Disk: Send + 'static {
    /// Succeeds only once the bytes are durable.
    fn commit(&mut self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()>;
}

pub struct RealDisk;

impl Disk for RealDisk {
    fn commit(&mut self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_all_at(bytes, offset)?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The null device takes every write, and refuses to sync.
    #[test]
    fn a_commit_fails_unless_its_sync_succeeds() {
        let null = File::options().write(true).open("/dev/null").unwrap();
        null.write_all_at(b"order", 0).unwrap();
        assert_eq!(RealDisk.commit(&null, 0, b"order").unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
