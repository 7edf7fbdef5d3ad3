//! The log's directory: whose it is, its lock, and the names of its files.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use evencast_durable::{Disk, DurableFile, RealDisk, has_lost_name, is_full, make_folder, remove};
use evencast_types::NodeId;

use crate::checkpoint::{Checkpoint, POSITION_LIMIT};
use crate::entry::Salt;
use crate::gaps::Gaps;
use crate::history::History;
use crate::index::Index;
use crate::segment::{OPEN_SEGMENTS, Segment};

const VERSION: &str = "3";
/// Each lacks some kinds of frame. A release that wrote one would take those for damage, and cut the log there.
const EARLIER_VERSIONS: [&str; 2] = ["1", "2"];
const IDENTITY: &str = "identity";
const CHECKPOINT: &str = "checkpoint";
/// The same bytes again. No peer can give back this node's unconfirmed orders.
const SPARE_CHECKPOINT: &str = "checkpoint-spare";
const MIRROR: &str = "unconfirmed";
const AGES: &str = "ages";
const GAPS: &str = "gaps";
const HISTORY: &str = "history";
const SEGMENT_SUFFIX: &str = ".log";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the log in {} is in use by another process", .dir.display())]
    Locked { dir: PathBuf },
    #[error("the log in {} is of format version {found}, and this build reads versions 1 to {VERSION}", .dir.display())]
    Version { dir: PathBuf, found: String },
    #[error("the log in {} belongs to the venue {found:?}, not {expected:?}", .dir.display())]
    OtherVenue { dir: PathBuf, found: String, expected: String },
    #[error("the log in {} belongs to node {found}, not node {expected}", .dir.display())]
    OtherNode { dir: PathBuf, found: NodeId, expected: NodeId },
    #[error(
        "the identity file in {} is missing or damaged; move the directory away, and the node will \
         catch up from its peers",
        .dir.display()
    )]
    Identity { dir: PathBuf },
    #[error("cannot open the log in {}: {cause}", .dir.display())]
    Io { dir: PathBuf, cause: io::Error },
}

impl OpenError {
    pub(crate) fn io(dir: &Path) -> impl Fn(io::Error) -> Self {
        |cause| Self::Io { dir: dir.to_owned(), cause }
    }
}

#[derive(Debug)]
pub struct Directory {
    path: PathBuf,
    /// It holds the lock. There is none while the disk is too full to make the directory.
    handle: OnceLock<File>,
    pub salt: Salt,
    identity: String,
    /// The file that holds it, once there is one.
    claimed: OnceLock<File>,
}

impl Directory {
    pub fn open(path: &Path, venue: &str, node: NodeId) -> Result<Self, OpenError> {
        let io = OpenError::io(path);
        let handle = match make_and_lock(path) {
            Ok(handle) => handle.into(),
            Err(error) if is_full(&error) => OnceLock::new(),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Err(OpenError::Locked { dir: path.to_owned() });
            }
            Err(error) => return Err(io(error)),
        };
        let (salt, claimed) = (Salt(rand::random()), OnceLock::new());
        let mut directory = Self { path: path.to_owned(), handle, salt, identity: String::new(), claimed };
        let found = read_identity(path, venue, node)?;
        match found {
            Some((salt, _)) => directory.salt = salt,
            None if directory.segment_starts().map_err(&io)?.is_empty() => {}
            None => return Err(OpenError::Identity { dir: path.to_owned() }),
        }
        directory.identity = identity(VERSION, directory.salt, venue, node);
        if found.is_some_and(|(_, version)| version == VERSION) {
            directory.claimed = File::open(path.join(IDENTITY)).map_err(&io)?.into();
        }
        Ok(directory)
    }

    /// Writes the identity of a new or upgraded log. No record may be written before it.
    pub fn claim(&self) -> io::Result<()> {
        if self.claimed.get().is_some() {
            return Ok(());
        }
        if self.handle.get().is_none() {
            let handle = make_and_lock(&self.path)?;
            if fs::exists(self.path.join(IDENTITY))? {
                return Err(io::Error::other("another log has been put in its place; restart the node"));
            }
            self.handle.get_or_init(|| handle);
        }
        self.replace(IDENTITY, self.identity.as_bytes())?;
        make_folder(&self.path)?;
        let file = File::open(self.path.join(IDENTITY))?;
        self.claimed.get_or_init(|| file);
        Ok(())
    }

    /// Whether somebody has deleted, moved or replaced the log. With another identity, the next start would read no record.
    pub fn is_gone(&self) -> bool {
        let path = self.path.join(IDENTITY);
        let is_other = |_: &_| fs::read(&path).is_ok_and(|bytes| bytes != self.identity.as_bytes());
        self.claimed.get().is_some_and(|file| {
            has_lost_name(file, &path, is_other)
                || self.handle.get().is_some_and(|it| has_lost_name(it, &self.path, |_| false))
        })
    }

    /// It tells a bad sector from a disk that reads nothing at all.
    pub fn check_readable(&self) -> io::Result<()> {
        fs::read(self.path.join(IDENTITY)).map(drop)
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let space = nix::sys::statvfs::statvfs(&self.path)?;
        Ok(space.blocks_available() * space.fragment_size())
    }

    /// In order of position.
    pub fn segments(&self) -> io::Result<Vec<Segment>> {
        let starts = self.segment_starts()?;
        let (closed, open) = starts.split_at(starts.len().saturating_sub(OPEN_SEGMENTS));
        let open = open.iter().map(|&start| self.open_segment(start, false));
        closed.iter().map(|&start| Ok(self.closed_segment(start))).chain(open).collect()
    }

    pub fn closed_segment(&self, start: u64) -> Segment {
        Segment { start, path: self.segment_path(start).into(), file: None, salt: self.salt }
    }

    /// Always a new file: one of the same name may have pages that the disk failed to take.
    pub fn create_segment(&self, start: u64) -> io::Result<Segment> {
        self.remove_segment(start)?;
        let segment = self.open_segment(start, true)?;
        self.sync().map(|()| segment)
    }

    pub fn remove_segment(&self, start: u64) -> io::Result<()> {
        remove(&self.segment_path(start))
    }

    /// None if there is no valid one. `index` is empty.
    pub fn read_checkpoint(&self, index: Index) -> io::Result<Option<Checkpoint>> {
        let read = |name| {
            let bytes = match fs::read(self.path.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                outcome => outcome?,
            };
            let checkpoint = Checkpoint::decode(self.salt, &bytes, index.clone());
            if checkpoint.is_none() {
                tracing::warn!(file = name, "the log's checkpoint is damaged, and will be made again");
            }
            Ok(checkpoint)
        };
        match read(CHECKPOINT) {
            Ok(None) => read(SPARE_CHECKPOINT),
            Err(error) => read(SPARE_CHECKPOINT).ok().flatten().map(Some).ok_or(error),
            sound => sound,
        }
    }

    /// The copies of the checkpoint that can be read, sound or not.
    pub fn checkpoint_copies(&self) -> impl Iterator<Item = Vec<u8>> {
        [CHECKPOINT, SPARE_CHECKPOINT].into_iter().filter_map(|name| fs::read(self.path.join(name)).ok())
    }

    /// Whether the checkpoint and its spare are alike, or neither has been written.
    pub fn has_spare_checkpoint(&self) -> bool {
        let read = |name| fs::read(self.path.join(name)).map_err(|error| error.kind());
        matches!(read(CHECKPOINT), first @ (Ok(_) | Err(ErrorKind::NotFound)) if first == read(SPARE_CHECKPOINT))
    }

    /// A disk that is nearly full does without the spare, or it could neither retire segments nor take records.
    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let bytes = checkpoint.encode(self.salt);
        match self.replace(CHECKPOINT, &bytes) {
            Err(error) if is_full(&error) && fs::remove_file(self.path.join(SPARE_CHECKPOINT)).is_ok() => {
                self.replace(CHECKPOINT, &bytes)?
            }
            outcome => outcome?,
        }
        // An older one would pass for whole after the segments that follow it had gone.
        let is_short = self.free_bytes().is_ok_and(|free| free < 2 * bytes.len() as u64);
        if is_short || self.replace(SPARE_CHECKPOINT, &bytes).is_err() {
            tracing::warn!("cannot keep a spare copy of the log's checkpoint");
            drop(fs::remove_file(self.path.join(SPARE_CHECKPOINT)));
        }
        Ok(())
    }

    pub fn mirror_path(&self) -> PathBuf {
        self.path.join(MIRROR)
    }

    pub fn read_ages(&self) -> io::Result<Vec<u8>> {
        fs::read(self.path.join(AGES))
    }

    /// In place, which needs no room. Returns the file, which has not been synced.
    pub fn write_ages(&self, bytes: &[u8]) -> io::Result<File> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(self.path.join(AGES))?;
        file.write_all_at(bytes, 0).map(|()| file)
    }

    pub fn remove_ages(&self) -> io::Result<()> {
        fs::remove_file(self.path.join(AGES))
    }

    pub fn read_gaps(&self) -> Option<Gaps> {
        Gaps::decode(self.salt, &fs::read(self.path.join(GAPS)).ok()?)
    }

    pub fn write_gaps(&self, bytes: &[u8]) -> io::Result<()> {
        self.replace(GAPS, bytes)
    }

    pub fn read_history(&self) -> Option<History> {
        History::decode(self.salt, &fs::read(self.path.join(HISTORY)).ok()?)
    }

    /// With no sync, since the segments can give it again.
    pub fn write_history(&self, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.path.join(HISTORY), bytes)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.handle.get().ok_or(ErrorKind::NotFound)?.sync_all()
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (disk, path): (Arc<dyn Disk>, _) = (Arc::new(RealDisk), self.path.join(name));
        DurableFile::replace(&disk, &path.with_extension("new"), &path, bytes).map(drop)
    }

    fn open_segment(&self, start: u64, new: bool) -> io::Result<Segment> {
        let file =
            OpenOptions::new().read(true).write(true).create_new(new).open(self.segment_path(start))?;
        Ok(Segment { file: Some(Arc::new(file)), ..self.closed_segment(start) })
    }

    fn segment_path(&self, start: u64) -> PathBuf {
        self.path.join(format!("{start:020}{SEGMENT_SUFFIX}"))
    }

    fn segment_starts(&self) -> io::Result<Vec<u64>> {
        let mut starts = Vec::new();
        for file in self.handle.get().map(|_| fs::read_dir(&self.path)).transpose()?.into_iter().flatten() {
            let file = file?;
            let start =
                file.file_name().to_str().and_then(|name| name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok());
            starts.extend(
                start.filter(|&start| start < POSITION_LIMIT && self.segment_path(start) == file.path()),
            );
        }
        starts.sort_unstable();
        Ok(starts)
    }
}

impl Drop for Directory {
    /// A child that is between fork and exec shares the descriptor, so closing it is not enough.
    fn drop(&mut self) {
        drop(self.handle.get().map(File::unlock));
    }
}

fn make_and_lock(path: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let handle = File::open(path)?;
    handle.try_lock()?;
    Ok(handle)
}

/// Whether `Log::open` would take `dir` for this node's. It changes nothing, and ignores the lock.
pub fn check_owner(dir: &Path, venue: &str, node: NodeId) -> Result<(), OpenError> {
    let is_segment = |file: fs::DirEntry| file.file_name().to_string_lossy().ends_with(SEGMENT_SUFFIX);
    // A starting node writes its identity first, so segments are looked for first.
    let has_segments = fs::read_dir(dir).is_ok_and(|files| files.flatten().any(is_segment));
    match read_identity(dir, venue, node)? {
        None if has_segments => Err(OpenError::Identity { dir: dir.to_owned() }),
        _ => Ok(()),
    }
}

/// Whether the log in `dir` was last opened by a release that had no tape.
pub fn predates_the_tape(dir: &Path, venue: &str, node: NodeId) -> bool {
    matches!(read_identity(dir, venue, node), Ok(Some((_, "1" | "2"))))
}

/// The salt and the version. None if there is no identity file.
fn read_identity(dir: &Path, venue: &str, node: NodeId) -> Result<Option<(Salt, &'static str)>, OpenError> {
    match fs::read(dir.join(IDENTITY)) {
        Ok(bytes) => check_identity(dir, &String::from_utf8_lossy(&bytes), venue, node).map(Some),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(OpenError::io(dir)(error)),
    }
}

/// The checksum matters: with a wrong salt, every record would pass for damage and be cut.
fn identity(version: &str, salt: Salt, venue: &str, node: NodeId) -> String {
    let fields = format!("evencast-log {version}\nsalt {:08x}\nnode {node}\nvenue {venue}\n", salt.0);
    format!("{fields}checksum {:08x}\n", crc32fast::hash(fields.as_bytes()))
}

fn check_identity(
    path: &Path,
    text: &str,
    venue: &str,
    node: NodeId,
) -> Result<(Salt, &'static str), OpenError> {
    let dir = path.to_owned();
    let field = |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let version =
        EARLIER_VERSIONS.into_iter().find(|&it| field("evencast-log") == Some(it)).unwrap_or(VERSION);
    if let Some(found) = field("evencast-log").filter(|&found| found != version) {
        return Err(OpenError::Version { dir, found: found.escape_default().to_string() });
    }
    let parse = || {
        let salt = Salt(u32::from_str_radix(field("salt")?, 16).ok()?);
        Some((salt, field("venue")?, NodeId(field("node")?.parse().ok()?)))
    };
    match parse().filter(|&(salt, venue, node)| identity(version, salt, venue, node) == text) {
        None => Err(OpenError::Identity { dir }),
        Some((_, found, _)) if found != venue => {
            Err(OpenError::OtherVenue { dir, found: found.to_owned(), expected: venue.to_owned() })
        }
        Some((_, _, found)) if found != node => Err(OpenError::OtherNode { dir, found, expected: node }),
        Some((salt, ..)) => Ok((salt, version)),
    }
}
