//! How much room the tape has, and how long it keeps a block in any case. Nothing else deletes its blocks.
//! `journal/the-tapes-floor.md` has the reasons.

use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::{fs, io};

use evencast_durable::remove;
use evencast_types::Instant;

use super::Archive;
use super::contents::{Contents, Kept};
use super::file::Name;

/// It notes the tape's share of the disk, since a start may find the disk full.
const SHARE: &str = "share";
/// A block is **young** for so long after this node has stored it, and no young block is retired. The log's floor is the same.
pub(super) const LEAST_AGE: Duration = evencast_batch::ID_MEMORY;
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LEAST_ALLOWED_BYTES: u64 = 1 << 20;
const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;

impl Archive {
    pub(super) fn allowed_bytes(&self) -> u64 {
        self.retention_bytes.min(self.share.max(LEAST_ALLOWED_BYTES))
    }

    /// Call it often.
    pub fn watch_disk(&mut self, now: Instant) {
        self.now = now;
        if now >= self.looked_at + LOOK_EVERY {
            self.looked_at = now;
            self.widen_share(self.half_of_room());
            // The next segment tries again, and reports a failure.
            let _ = self.retire(self.allowed_bytes());
        }
    }

    fn is_young(&self, kept: &Kept) -> bool {
        !kept.is_bare && self.now < kept.stored_at + self.least_age
    }

    /// Young blocks may outgrow the retention, as far as the tape's half of the disk goes.
    fn most_bytes(&self) -> u64 {
        self.allowed_bytes().max(self.half_of_room())
    }

    /// Fails if another segment would fit only in place of young blocks. The tape then waits, and so do its clerks.
    pub fn make_room(&mut self) -> io::Result<()> {
        let is_held_back = self.retire(self.allowed_bytes() / 8 * 7)?;
        let needed = self.reader.lock().bytes + self.segment_bytes();
        if is_held_back && needed > self.most_bytes() {
            let why = format!(
                "the tape's half of it is full, and keeps each block for {} s, so the tape waits; a larger disk would prevent that",
                self.least_age.as_secs()
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        Ok(())
    }

    /// Blocks that are fetched late are young too, and must leave room for new ones.
    pub(crate) fn has_room_for_patches(&self) -> bool {
        self.young_bytes <= self.allowed_bytes() / 2 || self.young_bytes <= self.most_bytes() / 2
    }

    /// With no note of its share, it has room for all that it holds.
    pub(super) fn take_up_share(&mut self) {
        if self.reader.lock().is_for_good {
            return self.share = u64::MAX;
        }
        let noted = fs::read_to_string(self.reader.dir.join(SHARE)).ok().and_then(|it| it.parse().ok());
        let held = self.reader.lock().bytes;
        // The files may have been moved to a smaller disk.
        let fits = |share: &u64| (held / 8 * 7..=self.space().1 / 2).contains(share);
        self.widen_share(noted.filter(fits).unwrap_or(held / 3 * 4).max(self.half_of_room()));
    }

    /// The share never shrinks. Whatever fills this disk may fill the peers' too, and all would give up the same blocks.
    fn widen_share(&mut self, share: u64) {
        if share.min(self.retention_bytes) > self.share {
            self.share = share;
            // It is written in place, which takes no room. If that fails, the next start does without.
            let file = fs::File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(self.reader.dir.join(SHARE));
            let _ = file.and_then(|it| it.write_all_at(format!("{share:020}").as_bytes(), 0));
        }
    }

    /// It leaves as much free as it takes. The log needs the disk more, since it has orders that nobody else has.
    fn half_of_room(&self) -> u64 {
        let free = self.space().0;
        self.reader.lock().bytes.saturating_add(free) / 2
    }

    /// What is free of the disk, and its size.
    fn space(&self) -> (u64, u64) {
        self.reader.disk.space(&self.reader.dir).unwrap_or((u64::MAX, u64::MAX))
    }

    /// A tape that must outgrow its retention takes larger segments, and not more of them.
    pub(crate) fn segment_bytes(&self) -> u64 {
        (self.allowed_bytes().max(self.young_bytes) / 8).min(LARGEST_SEGMENT_BYTES)
    }

    /// Whether blocks from before its first would stay, as after its disk or its limit has grown.
    pub(super) fn has_room_for_older(&self) -> bool {
        let bytes = self.reader.lock().bytes.max(self.crowded_bytes);
        bytes < self.allowed_bytes().min(self.half_of_room()) / 4 * 3
    }

    pub(crate) fn may_not_keep(&self, number: u64) -> bool {
        let contents = self.reader.lock();
        !contents.is_for_good && number < contents.numbers().start
    }

    /// True if it is still larger, and only because its oldest blocks are young.
    pub(super) fn retire(&mut self, most_bytes: u64) -> io::Result<bool> {
        loop {
            let mut contents = self.reader.lock();
            self.young_bytes =
                contents.files.values().filter(|it| self.is_young(it)).map(|it| it.bytes).sum();
            let Some(names) = oldest_files(&contents).filter(|_| contents.bytes > most_bytes) else {
                return Ok(false);
            };
            if names.iter().any(|name| self.is_young(&contents.files[name])) {
                return Ok(true);
            }
            self.crowded_bytes = contents.bytes.min(self.allowed_bytes());
            let end = contents.files[&names[0]].held.end();
            contents.young_from = contents.young_from.map(|it| it.max(end));
            drop(contents);
            self.remove(&names)?;
        }
    }

    fn remove(&mut self, names: &[Name]) -> io::Result<()> {
        let (mut contents, mut unindexed) = (self.reader.lock(), Vec::new());
        for name in names {
            contents.files.remove(name);
            contents.doubted.remove(name);
            unindexed.extend(contents.unindex(*name));
        }
        contents.recount();
        drop(contents);
        names.iter().try_for_each(|&name| remove(&self.reader.path(name)))
    }
}

/// The oldest file, and the patches within it. None if only the last segment is left.
fn oldest_files(contents: &Contents) -> Option<Vec<Name>> {
    let last = contents.last.as_ref().map_or(0, |it| it.name.first);
    let mut old = contents
        .files
        .iter()
        .take_while(|(name, kept)| name.first < last && kept.held.end() <= contents.next());
    let (&oldest, kept) = old.next()?;
    let within = old.filter(|(name, it)| name.first < kept.held.end() && it.held.end() <= kept.held.end());
    Some([oldest].into_iter().chain(within.map(|it| *it.0)).collect())
}
