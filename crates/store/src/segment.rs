//! One file of frames. It ends where the next begins, whatever its own length.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use evencast_durable::has_lost_name;

use crate::entry::{LogEntry, MAX_FRAME_BYTES, Salt};

/// How much one sequential read takes.
pub const RUN_BYTES: usize = 256 * 1024;
const _: () = assert!(RUN_BYTES >= 2 * MAX_FRAME_BYTES);
/// The last so many segments stay open. Only a disk that keeps failing and recovering makes more.
pub const OPEN_SEGMENTS: usize = 256;
/// Most frames are shorter than this, and so take one system call.
const LIKELY_FRAME_BYTES: usize = 1024;
/// What one read error is taken to cover.
const SECTOR_BYTES: u64 = 4096;

/// Why no record was found where one should be.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// It will not pass.
    #[error("bad checksum")]
    Damaged,
    /// It may pass.
    #[error(transparent)]
    Failed(#[from] io::Error),
}

/// A scan has found no record at its start, and can go on at `to`.
#[derive(Debug)]
pub struct Skip {
    pub to: u64,
    pub fault: Fault,
}

#[derive(Clone, Debug)]
pub struct Segment {
    pub start: u64,
    pub path: Arc<Path>,
    pub file: Option<Arc<File>>,
    pub salt: Salt,
}

impl Segment {
    pub fn open(&self) -> io::Result<Arc<File>> {
        self.file.clone().map_or_else(|| File::open(&self.path).map(Arc::new), Ok)
    }

    /// Whether somebody has deleted or replaced the file, or cut it short of `end`.
    pub fn is_gone(&self, end: u64) -> bool {
        let is_short = |named: &Metadata| self.start + named.len() < end;
        self.file.as_ref().is_some_and(|file| has_lost_name(file, &self.path, is_short))
    }

    /// The position after the file's last byte.
    pub fn file_end(&self) -> io::Result<u64> {
        Ok(self.start + self.open()?.metadata()?.len())
    }

    pub fn entry(&self, position: u64) -> Result<LogEntry, Fault> {
        let (mut bytes, mut fault) = self.read(position, LIKELY_FRAME_BYTES);
        if let Some(length) = LogEntry::claimed_bytes(&bytes).filter(|&length| length > bytes.len()) {
            (bytes, fault) = self.read(position, length);
        }
        LogEntry::decode(self.salt, position, &mut &bytes[..]).ok_or(fault)
    }

    /// The first records in `range`, which is not empty. There is at least one.
    pub fn scan(&self, range: Range<u64>) -> Result<Vec<LogEntry>, Skip> {
        let (bytes, fault) = self.read(range.start, (range.end - range.start).min(RUN_BYTES as u64) as usize);
        let position_of = |rest: &[u8]| range.start + (bytes.len() - rest.len()) as u64;
        let (mut rest, mut entries) = (&bytes[..], Vec::new());
        while let Some(entry) = LogEntry::decode(self.salt, position_of(rest), &mut rest) {
            entries.push(entry);
        }
        if !entries.is_empty() {
            return Ok(entries);
        }
        // A frame is valid in one place only, so the bytes of an order cannot pass for one.
        let decode = |mut rest: &[u8]| LogEntry::decode(self.salt, position_of(rest), &mut rest);
        if let Some(next) = (1..bytes.len()).find_map(|at| decode(&bytes[at..])) {
            return Err(Skip { to: next.position, fault: Fault::Damaged });
        }
        let reached = position_of(&[]);
        let to = match fault {
            Fault::Failed(_) => self.start + (reached - self.start + 1).next_multiple_of(SECTOR_BYTES),
            Fault::Damaged if bytes.len() == RUN_BYTES => reached - MAX_FRAME_BYTES as u64,
            Fault::Damaged => range.end,
        };
        Err(Skip { to: to.min(range.end), fault })
    }

    /// The bytes up to the file's end or an error, and whose fault it is if they hold no record.
    fn read(&self, position: u64, length: usize) -> (Vec<u8>, Fault) {
        let (mut bytes, mut filled) = (vec![0; length], 0);
        let outcome = self.open().and_then(|file| {
            while filled < length {
                match file.read_at(&mut bytes[filled..], position - self.start + filled as u64) {
                    Ok(0) => break,
                    Ok(count) => filled += count,
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        });
        bytes.truncate(filled);
        (bytes, outcome.map_or_else(Fault::Failed, |()| Fault::Damaged))
    }
}

/// The segment that holds `position`, and where the next one starts.
pub fn locate(segments: &[Segment], position: u64) -> Option<(&Segment, u64)> {
    let next = segments.partition_point(|segment| segment.start <= position);
    Some((segments.get(next.checked_sub(1)?)?, segments.get(next).map_or(u64::MAX, |next| next.start)))
}
