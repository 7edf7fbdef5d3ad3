//! Serves the snapshots that an engine keeps in the data directory. A client checks their hashes, so nothing here does.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use evencast_client::{SnapshotName, TapeMessage};
use nix::fcntl::OFlag;

const FOLDER: &str = "snapshots";
const PIECE_BYTES: u64 = 256 * 1024;

pub struct SnapshotFile(File);

impl SnapshotFile {
    /// Whoever may write to the folder must not be able to show another file through a link, or stall the server on a pipe.
    pub fn open(data_dir: &Path, name: SnapshotName) -> io::Result<Self> {
        let flags = (OFlag::O_NOFOLLOW | OFlag::O_NONBLOCK).bits();
        let file = File::options()
            .read(true)
            .custom_flags(flags)
            .open(data_dir.join(FOLDER).join(name.to_string()))?;
        if file.metadata()?.is_file() { Ok(Self(file)) } else { Err(io::ErrorKind::InvalidInput.into()) }
    }

    /// The last is a piece with no `more`, or says that the file cannot be read.
    pub fn next_piece(&mut self) -> TapeMessage {
        let mut bytes = Vec::with_capacity(PIECE_BYTES as usize);
        match (&mut self.0).take(PIECE_BYTES).read_to_end(&mut bytes) {
            Ok(count) => TapeMessage::Piece { more: count as u64 == PIECE_BYTES, bytes: bytes.into() },
            Err(_) => TapeMessage::Unreadable { number: 0 },
        }
    }
}
