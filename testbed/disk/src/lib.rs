//! A disk under real files, which behaves as Linux does when a sync fails or the power does.
//!
//! The files stand for the page cache. The disk remembers what each sector held before it was last written, and puts
//! that back if the write never reached it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use evencast_durable::{Disk, SECTOR_BYTES};
use rand::Rng;

const SECTOR: u64 = SECTOR_BYTES as u64;
const SIZE: u64 = 1 << 40;

/// What the disk holds of some sectors, by their offsets.
type Sectors = BTreeMap<u64, Vec<u8>>;

struct Cached {
    inode: u64,
    /// Held open, so that the inode's number is not used again.
    file: File,
    dirty: Sectors,
    /// A failed sync has marked them clean. They reach the disk only if they are written again.
    dropped: Sectors,
}

impl Cached {
    fn put_back(&self, offset: u64, bytes: &[u8]) {
        let within = self.file.metadata().expect("it is open").len().saturating_sub(offset);
        self.file
            .write_all_at(&bytes[..bytes.len().min(within as usize)], offset)
            .expect("it has been written");
    }
}

#[derive(Default)]
struct State {
    files: Vec<Cached>,
    syncs_to_fail: u32,
    taken: u64,
}

/// Clones are the same disk.
#[derive(Clone, Default)]
pub struct FaultyDisk(Arc<Mutex<State>>);

impl FaultyDisk {
    /// Of the next syncs that have anything to write, so many fail.
    pub fn fail_syncs(&self, count: u32) {
        self.state().syncs_to_fail = count;
    }

    /// As when another program has taken the rest. Writes fail only if nothing is free.
    pub fn set_free(&self, bytes: u64) {
        self.state().taken = SIZE.saturating_sub(bytes);
    }

    pub fn has_syncs_to_fail(&self) -> bool {
        self.state().syncs_to_fail > 0
    }

    /// As when memory is short, or at a clean reboot: what failed syncs dropped can no longer be read.
    pub fn empty_cache(&self) {
        for cached in &mut self.state().files {
            std::mem::take(&mut cached.dropped).iter().for_each(|(&at, old)| cached.put_back(at, old));
        }
    }

    /// Each sector that was not synced is kept, lost or torn, by chance.
    pub fn cut_power(&self, rng: &mut impl Rng) {
        self.empty_cache();
        for cached in self.state().files.drain(..) {
            for (&offset, old) in &cached.dirty {
                let written = [0, rng.random_range(0..SECTOR_BYTES), SECTOR_BYTES][rng.random_range(0..3)];
                cached.put_back(offset + written as u64, &old[written..]);
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

impl Disk for FaultyDisk {
    fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.state().taken == SIZE
            && offset + bytes.len() as u64 > file.metadata()?.len().next_multiple_of(SECTOR)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (inode, files) = (file.metadata()?.ino(), &mut self.state().files);
        if files.iter().all(|it| it.inode != inode) {
            files.push(Cached {
                inode,
                file: file.try_clone()?,
                dirty: Sectors::new(),
                dropped: Sectors::new(),
            });
        }
        let cached = files.iter_mut().find(|it| it.inode == inode).expect("it has been listed");
        for start in (offset / SECTOR * SECTOR..offset + bytes.len() as u64).step_by(SECTOR_BYTES) {
            let mut old = vec![0; SECTOR_BYTES];
            file.read_at(&mut old, start)?;
            cached.dirty.entry(start).or_insert(cached.dropped.remove(&start).unwrap_or(old));
        }
        file.write_all_at(bytes, offset)
    }

    fn space(&self, _: &Path) -> io::Result<(u64, u64)> {
        Ok((SIZE - self.state().taken, SIZE))
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        let (inode, state) = (file.metadata()?.ino(), &mut *self.state());
        let Some(cached) = state.files.iter_mut().find(|it| it.inode == inode) else { return Ok(()) };
        let dirty = std::mem::take(&mut cached.dirty);
        if state.syncs_to_fail > 0 && !dirty.is_empty() {
            state.syncs_to_fail -= 1;
            cached.dropped.extend(dirty);
            return Err(io::Error::other("the disk has failed to take a write"));
        }
        state.files.retain(|it| !it.dirty.is_empty() || !it.dropped.is_empty());
        Ok(())
    }
}

/// Flips one bit of a file, anywhere.
pub fn flip_bit(path: &Path, rng: &mut impl Rng) -> io::Result<()> {
    let bytes = fs::read(path)?;
    let at = rng.random_range(0..bytes.len());
    File::options()
        .write(true)
        .open(path)?
        .write_all_at(&[bytes[at] ^ 1 << rng.random_range(0..8)], at as u64)
}
