//! A file that is appended to, and knows how much of it is on disk.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use crate::{Disk, has_lost_name, remove, rename};

/// One thread appends to it, and any may sync it meanwhile. A failed sync **poisons** it: it takes no more writes,
/// and no later sync succeeds. Its owner writes what is [unsynced](Self::unsynced) to another file.
pub struct DurableFile {
    disk: Arc<dyn Disk>,
    file: Arc<File>,
    /// Nobody holds it across a system call.
    progress: Mutex<Progress>,
    /// Linux tells only one of two syncs that overlap about a failure, so they take turns.
    turn: Mutex<()>,
    poison: OnceLock<(io::ErrorKind, String)>,
}

struct Progress {
    synced: u64,
    /// All that has been appended since. After a failed sync the file cannot be trusted to give it back.
    unsynced: Vec<u8>,
}

impl DurableFile {
    fn new(disk: &Arc<dyn Disk>, file: Arc<File>, synced: u64) -> Self {
        let progress = Mutex::new(Progress { synced, unsynced: Vec::new() });
        Self { disk: Arc::clone(disk), file, progress, turn: Mutex::default(), poison: OnceLock::new() }
    }

    /// An empty file, whose name is not durable yet. It is always a new one, since the last under that name may have
    /// been poisoned.
    pub fn create(disk: &Arc<dyn Disk>, path: &Path) -> io::Result<Self> {
        remove(path)?;
        let file = File::options().read(true).write(true).create_new(true).open(path)?;
        Ok(Self::over(disk, Arc::new(file)))
    }

    /// Writes over `file` from its start. That needs no new room on a full disk.
    pub fn over(disk: &Arc<dyn Disk>, file: Arc<File>) -> Self {
        Self::new(disk, file, 0)
    }

    /// After a power cut, `path` holds either what it held before or all of `bytes`. They are written at `draft` first.
    pub fn replace(disk: &Arc<dyn Disk>, draft: &Path, path: &Path, bytes: &[u8]) -> io::Result<Self> {
        let file = Self::create(disk, draft)?;
        file.append(bytes).and_then(|_| file.sync()).inspect_err(|_| drop(remove(draft)))?;
        rename(draft, path).map(|()| file)
    }

    /// Goes on with a file that another process has left, at the end of `doubtful`. Those bytes can be read, but that
    /// process may have died after a failed sync of them, so they are written again.
    pub fn adopt(disk: &Arc<dyn Disk>, file: Arc<File>, doubtful: Range<u64>) -> io::Result<Self> {
        let mut bytes = vec![0; (doubtful.end - doubtful.start) as usize];
        file.read_exact_at(&mut bytes, doubtful.start)?;
        let adopted = Self::new(disk, file, doubtful.start);
        adopted.append(&bytes)?;
        adopted.sync().map(|_| adopted)
    }

    /// What has been appended since the last sync that succeeded.
    pub fn unsynced(&self) -> Vec<u8> {
        self.progress().unsynced.clone()
    }

    /// For reading.
    pub fn file(&self) -> &Arc<File> {
        &self.file
    }

    /// Where the next bytes go.
    pub fn end(&self) -> u64 {
        let progress = self.progress();
        progress.synced + progress.unsynced.len() as u64
    }

    pub fn is_poisoned(&self) -> bool {
        self.poison.get().is_some()
    }

    /// Returns where the bytes begin. After a failure, the next bytes go to the same place.
    pub fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.end();
        self.overwrite(offset, bytes)?;
        self.progress().unsynced.extend_from_slice(bytes);
        Ok(offset)
    }

    /// For a note in sectors of its own, which the file's owner can do without. The next sync carries it.
    pub fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.check()?;
        self.disk.write(&self.file, offset, bytes)
    }

    /// Returns how many bytes are on disk, which includes all that were appended before the call.
    pub fn sync(&self) -> io::Result<u64> {
        let _turn = self.turn.lock().expect("no thread panics with the lock");
        self.check()?;
        let covered = self.progress().unsynced.len();
        self.disk.sync(&self.file).inspect_err(|it| drop(self.poison.set((it.kind(), it.to_string()))))?;
        let mut progress = self.progress();
        // It keeps room for as much again, since fresh pages cost more than the copy into them.
        progress.unsynced.drain(..covered);
        progress.unsynced.shrink_to(4 * covered);
        progress.synced += covered as u64;
        Ok(progress.synced)
    }

    /// Poisons it if somebody has deleted or replaced the file at `path`, since no start would find its bytes.
    pub fn check_name(&self, path: &Path) -> io::Result<()> {
        if has_lost_name(&self.file, path, |_| false) {
            let cause = format!("{} has been deleted or replaced", path.display());
            drop(self.poison.set((io::ErrorKind::NotFound, cause)));
        }
        self.check()
    }

    fn check(&self) -> io::Result<()> {
        self.poison.get().map_or(Ok(()), |(kind, cause)| Err(io::Error::new(*kind, cause.clone())))
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("no thread panics with the lock")
    }
}
