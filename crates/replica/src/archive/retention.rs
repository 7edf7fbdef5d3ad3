//! How much room the tape has. Nothing else deletes its blocks.

use std::io;
use std::time::Duration;

use evencast_durable::remove;
use evencast_types::Instant;

use super::Archive;
use super::file::Name;

/// Peers may not keep a retired block for long, so none is given up for a disk that is full only for a moment.
pub(crate) const FULL_PATIENCE: Duration = Duration::from_secs(10);
/// How many looks at the disk that spans.
pub(super) const SHARES: usize = 11;
const LEAST_ALLOWED_BYTES: u64 = 1 << 20;
const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;

impl Archive {
    pub(super) fn allowed_bytes(&self) -> u64 {
        self.retention_bytes.min(self.shares.into_iter().fold(LEAST_ALLOWED_BYTES, u64::max))
    }

    /// Call it often. Its share of the disk is the largest that it has had within [`FULL_PATIENCE`].
    pub fn watch_disk(&mut self, now: Instant) {
        self.follow_share(now, Self::share_of_disk);
    }

    fn follow_share(&mut self, now: Instant, look: impl FnOnce(&Self) -> u64) {
        if now >= self.looked_at + FULL_PATIENCE / (SHARES as u32 - 1) {
            self.shares.rotate_left(1);
            (self.shares[SHARES - 1], self.looked_at) = (look(self), now);
        }
    }

    /// It leaves as much free as it takes. The log needs the disk more, since it has orders that nobody else has.
    pub(super) fn share_of_disk(&self) -> u64 {
        if self.reader.lock().is_for_good {
            return u64::MAX;
        }
        let Ok(space) = nix::sys::statvfs::statvfs(&*self.reader.dir) else { return u64::MAX };
        (self.reader.lock().bytes + space.blocks_available() * space.fragment_size()) / 2
    }

    pub(crate) fn segment_bytes(&self) -> u64 {
        (self.allowed_bytes() / 8).min(LARGEST_SEGMENT_BYTES)
    }

    /// Whether blocks from before its first would stay, as after a full disk or a raised limit.
    pub(super) fn has_room_for_older(&self) -> bool {
        let bytes = self.reader.lock().bytes.max(self.crowded_bytes);
        bytes < self.retention_bytes.min(self.share_of_disk()) / 4 * 3
    }

    pub(crate) fn may_not_keep(&self, number: u64) -> bool {
        let contents = self.reader.lock();
        !contents.is_for_good && number < contents.numbers().start
    }

    /// Gives up the oldest file, for a disk that has refused a write with this error.
    pub fn make_room(&mut self, error: &io::Error) -> io::Result<()> {
        self.retire_oldest()?;
        // Free space does not show when a quota has room again.
        if error.kind() != io::ErrorKind::StorageFull {
            self.crowded_bytes = u64::MAX;
        }
        Ok(())
    }

    pub(super) fn retire(&mut self, most_bytes: u64) -> io::Result<()> {
        loop {
            let kept = self.reader.lock().bytes;
            if kept <= most_bytes || !self.retire_oldest()? {
                return Ok(());
            }
        }
    }

    /// The patches within the oldest file go with it. False if only the last segment is left.
    fn retire_oldest(&mut self) -> io::Result<bool> {
        let contents = self.reader.lock();
        let last = contents.last.as_ref().map_or(0, |it| it.name.first);
        let mut old = contents
            .files
            .iter()
            .take_while(|(name, kept)| name.first < last && kept.held.end() <= contents.next());
        let Some((&oldest, kept)) = old.next() else { return Ok(false) };
        let within =
            old.filter(|(name, it)| name.first < kept.held.end() && it.held.end() <= kept.held.end());
        let names: Vec<_> = [oldest].into_iter().chain(within.map(|it| *it.0)).collect();
        self.crowded_bytes = contents.bytes;
        drop(contents);
        self.remove(&names).map(|()| true)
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use evencast_tape::Ledger;
    use evencast_types::{Member, NodeId, PublicKey, Roster, Rules};

    use super::*;
    use crate::Reader;

    #[test]
    fn a_disk_that_is_full_for_a_moment_costs_no_block() {
        let (keys, address) = (vec![PublicKey([1; 32])], "192.0.2.1:7400".parse().unwrap());
        let member = Member { id: NodeId(0), name: "firm".into(), keys, address, gateway: None };
        let roster =
            Roster::new("venue".into(), [0; 32], Rules::default(), vec![member], Vec::new()).unwrap();
        let (dir, start) = (tempfile::tempdir().unwrap(), Instant::from_nanos(1 << 40));
        let mut archive =
            Archive::open(Reader::new(dir.path(), start), 8 << 20, Arc::new(roster.clone())).unwrap();
        archive.begin_segment(&Ledger::genesis(&roster)).unwrap();
        let allowed_mib = (0..12).map(|second| {
            archive.follow_share(start + Duration::from_secs(second), |_| 2 << 20);
            archive.allowed_bytes() >> 20
        });
        assert_eq!(Vec::from_iter(allowed_mib), [8, 8, 8, 8, 8, 8, 8, 8, 8, 8, 2, 2]);
    }
}
