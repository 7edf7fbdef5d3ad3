//! Reading the tape, from any thread.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use evencast_durable::{Disk, RealDisk};
use evencast_tape::{Hash, Ledger};
use evencast_types::Instant;

use super::Audience;
use super::contents::Contents;
use super::file::{Found, Index, Kind, Name, Place, Scan, damaged};
use crate::ranges::Ranges;
use crate::{Entry, STOPPED_AFTER};

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the tape here begins at block {first}")]
    TooOld { first: u64 },
    #[error("the tape here has not come that far")]
    NotYet,
    #[error("the tape cannot be read there: {0}")]
    Unreadable(#[from] io::Error),
}

/// A view for any thread. Nobody holds its lock across a system call.
#[derive(Clone)]
pub struct Reader {
    pub(crate) dir: Arc<Path>,
    pub(super) disk: Arc<dyn Disk>,
    contents: Arc<Mutex<Contents>>,
}

impl Reader {
    /// It is empty until a replica or a vault has been opened on it.
    pub fn new(dir: &Path, now: Instant) -> Self {
        Self::on(Arc::new(RealDisk), dir, now)
    }

    pub fn on(disk: Arc<dyn Disk>, dir: &Path, now: Instant) -> Self {
        let (withheld, disowned) = (u64::MAX, u64::MAX);
        let contents = Contents { ended_at: now, grown_at: now, withheld, disowned, ..Contents::default() };
        Self { dir: dir.into(), disk, contents: Arc::new(Mutex::new(contents)) }
    }

    pub fn is_open(&self) -> bool {
        self.lock().last.is_some()
    }

    /// How long ago the last block ended. With no block, it is how long the node has waited for one.
    pub fn lag(&self, now: Instant) -> Duration {
        now - self.lock().ended_at
    }

    /// No block has come lately, so a tape that lags is not just catching up.
    pub fn is_still(&self, now: Instant) -> bool {
        now - self.lock().grown_at > STOPPED_AFTER / 2
    }

    /// How long the node has had neither a new block nor answers from a third of the clerks.
    pub fn clerks_silence(&self, now: Instant) -> Duration {
        self.lock().clerks_heard_at.map_or(Duration::ZERO, |it| now - it)
    }

    pub fn set_clerks_heard_at(&self, at: Instant) {
        self.lock().clerks_heard_at = Some(at);
    }

    pub fn set_lag(&self, now: Instant, lag: Duration) {
        let mut contents = self.lock();
        (contents.ended_at, contents.grown_at) = (now - lag, now);
    }

    /// The entry that has this block.
    pub fn entry(&self, number: u64) -> Result<Entry, ReadError> {
        self.stored_entry(number).map(|(entry, _)| entry)
    }

    /// The same, with its bytes.
    pub fn stored_entry(&self, number: u64) -> Result<(Entry, Bytes), ReadError> {
        self.serve(Audience::Clients, number, || self.held_entry(number))
            .map(|(entry, bytes, _)| (entry, bytes))
    }

    /// The same, even if it is withheld or lies beyond the tape's end.
    pub(crate) fn held_entry(&self, number: u64) -> Result<(Entry, Bytes), ReadError> {
        self.placed_entry(number).map(|(read, ..)| read)
    }

    pub(super) fn placed_entry(&self, number: u64) -> Result<((Entry, Bytes), Name, Place), ReadError> {
        loop {
            let (name, found) = self.locate(number)?;
            let read = match found.entry() {
                Err(error) if !self.does_disk_read() => return Err(error.into()),
                // The disk may only just have come back.
                read => read.or_else(|_| found.entry()),
            };
            match read {
                Ok(read) => return Ok((read, name, found.place)),
                Err(_) => self.doubt(name, found.place.numbers),
            }
        }
    }

    /// The same, if it can move a ledger.
    pub(crate) fn whole_entry(&self, number: u64) -> Option<Entry> {
        Some(self.held_entry(number).ok()?.0).filter(|it| !it.is_cut_short())
    }

    /// The hash of the block before this one, if anything that is held names it.
    pub(crate) fn parent_of(&self, number: u64) -> Option<Hash> {
        let block = |number| {
            self.held_entry(number).ok()?.0.certified.blocks.into_iter().find(|it| it.number == number)
        };
        let by_base = || {
            self.lock().files.contains_key(&Name::segment(number)).then_some(())?;
            Some(Ledger::decode(&self.base(number).ok()?.read().ok()?)?.tip().hash)
        };
        block(number)
            .map(|it| it.parent)
            .or_else(|| Some(block(number.checked_sub(1)?)?.hash()))
            .or_else(by_base)
    }

    pub(crate) fn is_awaited(&self, number: u64) -> bool {
        self.lock().awaited().contains(number)
    }

    /// From the first to the last of the blocks that the node has leapt over, and is still fetching.
    pub fn awaited(&self) -> Range<u64> {
        let awaited = self.lock().awaited();
        awaited.next(0).unwrap_or(0)..awaited.end()
    }

    /// The other blocks among [`Self::numbers`] that are in no file, as far as the files have been read, or are hidden.
    pub fn missing(&self) -> Vec<Range<u64>> {
        let contents = self.lock();
        contents.lacking().without(&contents.awaited()).iter().collect()
    }

    /// The blocks that it holds, awaits or misses.
    pub fn numbers(&self) -> Range<u64> {
        self.lock().numbers()
    }

    /// The first block from this one on that it holds and does not hide, or else where it ends.
    pub fn next_held(&self, number: u64) -> u64 {
        let contents = self.lock();
        contents.held.without(&contents.hidden).next(number).unwrap_or(u64::MAX).min(contents.numbers().end)
    }

    /// The last block that it holds before this one.
    pub(crate) fn last_held_before(&self, number: u64) -> Option<u64> {
        self.lock().held.within(0..number).end().checked_sub(1)
    }

    /// The record that has this block.
    pub fn find(&self, number: u64) -> Result<Found, ReadError> {
        if number >= self.numbers().end {
            return Err(ReadError::NotYet);
        }
        self.locate(number).map(|(_, found)| found)
    }

    /// Part of a record, for a peer. If it `is_checked`, the whole record is read for that.
    pub(crate) fn part(&self, found: &Found, range: Range<u32>, is_checked: bool) -> io::Result<Bytes> {
        let read = match is_checked {
            true => found.read().map(|whole| whole.slice(range.start as usize..range.end as usize)),
            false => found.read_unchecked(range).map(Bytes::from),
        };
        read.inspect_err(|_| drop(self.held_entry(found.place.numbers.start)))
    }

    /// The base of the last segment that begins at this block or before.
    pub fn base(&self, number: u64) -> Result<Found, ReadError> {
        let name = self.lock().segments(0..number.saturating_add(1)).next_back();
        let base = name.map(|name| self.look_in(name, Index::base)).transpose()?;
        base.flatten().ok_or_else(|| self.why_not(number))
    }

    /// The first checkpoint after this block, for an archive.
    pub fn checkpoint_after(&self, number: u64) -> Option<Bytes> {
        let base = self.base_after(number)?;
        self.serves_checkpoint(Audience::Clients, base.place.numbers.start).then(|| base.read().ok())?
    }

    /// The first sound base of a segment that begins after this block.
    pub(crate) fn base_after(&self, mut number: u64) -> Option<Found> {
        loop {
            number = self.lock().segments(number.checked_add(1)?..u64::MAX).next()?.first;
            if let Ok(base) = self.base(number) {
                return Some(base);
            }
        }
    }

    /// Whether finding this block takes a scan of an old file.
    pub fn needs_scan(&self, number: u64) -> bool {
        self.unindexed_holder(number).is_some()
    }

    pub(super) fn unindexed_holder(&self, number: u64) -> Option<Name> {
        let contents = self.lock();
        holder(&contents, number).filter(|&name| contents.index(name).is_none())
    }

    /// Where a peer that is too far behind should start. The oldest segment is about to go.
    pub fn safe_start(&self) -> u64 {
        let contents = self.lock();
        let first = contents.numbers().start;
        let mut closed =
            contents.segments(first..contents.last.as_ref().map_or(0, |it| it.name.first).max(first));
        closed.find(|it| it.first > first).map_or(first, |it| it.first)
    }

    /// Returns the number of the first block that may not be on disk. After a failure it fails until the writer has
    /// put those blocks in another file. It fails too if the file has lost its name.
    pub fn sync(&self) -> io::Result<u64> {
        let last = self.lock().last.as_ref().map(|it| (it.name, it.writer.clone(), it.next()));
        let Some((name, Some(writer), next)) = last else { return Ok(last.map_or(0, |it| it.2)) };
        writer.sync()?;
        writer.check_name(&self.path(name)).map(|()| next)
    }

    fn locate(&self, number: u64) -> Result<(Name, Found), ReadError> {
        loop {
            let name = holder(&self.lock(), number);
            let name = name.ok_or_else(|| self.why_not(number))?;
            match self.look_in(name, |index| index.find(number))? {
                Some(found) => return Ok((name, found)),
                None => self.doubt(name, number..number + 1),
            }
        }
    }

    fn why_not(&self, number: u64) -> ReadError {
        let is_gone = self.lock().gone.contains(number);
        match self.numbers() {
            numbers if number < numbers.start => ReadError::TooOld { first: numbers.start },
            numbers if number >= numbers.end => ReadError::NotYet,
            _ if is_gone => ReadError::TooOld { first: self.next_held(number) },
            _ => damaged().into(),
        }
    }

    fn look_in(&self, name: Name, look: impl Fn(&Index) -> Option<Found>) -> io::Result<Option<Found>> {
        if let Some(index) = self.lock().index(name) {
            return Ok(look(index));
        }
        let Some(Scan { index, .. }) = self.check(name)? else { return Ok(None) };
        let found = look(&index);
        let _unindexed = self.lock().keep_index(name, index);
        Ok(found)
    }

    /// An error is a bad sector only if the disk reads elsewhere. One that reads nothing may have lost no block.
    pub(super) fn does_disk_read(&self) -> bool {
        let contents = self.lock();
        let Some(index) = contents.last.as_ref().map(|it| &it.index) else { return true };
        let ends = [0, index.places.len() - 1].map(|at| index.found(at));
        drop(contents);
        let does_read = ends.iter().flatten().any(|it| it.read_unchecked(0..1).is_ok());
        self.lock().fails_reads = !does_read;
        does_read
    }

    /// Whether the disk reads nothing at all. The scrubber tries it each second.
    pub fn fails_reads(&self) -> bool {
        self.lock().fails_reads
    }

    /// The file has not given these blocks.
    fn doubt(&self, name: Name, numbers: Range<u64>) {
        let mut contents = self.lock();
        contents.doubted.insert(name);
        let lost = contents.set_held(name, |held| held.without(&numbers.into()));
        drop(contents);
        self.tell_of(name, &lost);
    }

    /// Reads a whole file, and notes what it holds. None if it is gone.
    pub(super) fn check(&self, name: Name) -> io::Result<Option<Scan>> {
        let contents = self.lock();
        let roster = contents.roster.clone().expect("a tape with files has been opened");
        let growing = contents.last.as_ref().filter(|it| it.name == name && it.writer.is_some());
        let (is_open, settled) = (contents.last.is_some(), growing.map_or(u64::MAX, |it| it.next()));
        let renamings = contents.renamings;
        drop(contents);
        let mut scan = match Scan::of(&self.path(name), &roster) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Ok(Scan { failure: Some(error), .. }) if !self.does_disk_read() => return Err(error),
            scan => Some(scan?),
        };
        // A patch may end in entries that were never proven.
        let end = if let Kind::Patch(end) = name.kind { end } else { u64::MAX };
        scan.iter_mut().for_each(|it| it.index.places.retain(|it| it.numbers.end <= end));
        let found = scan.as_ref().map(|it| it.index.held().within(name.first..settled)).unwrap_or_default();

        let mut contents = self.lock();
        if contents.renamings != renamings {
            drop(contents);
            return self.check(name);
        }
        let lost = contents
            .set_held(name, |held| found.iter().chain(held.within(settled..u64::MAX).iter()).collect());
        if let Some((kept, scan)) =
            contents.files.get_mut(&name).zip(scan.as_ref()).filter(|_| settled == u64::MAX)
        {
            kept.is_bare = scan.index.base().is_some_and(|it| it.place.end() == scan.length);
        }
        if let Some(last) = contents.last.as_mut().filter(|it| it.name == name) {
            last.has_lost_base = scan.as_ref().is_none_or(|it| it.index.base().is_none());
        }
        match scan.as_ref().is_some_and(|it| it.failure.is_some()) {
            true => contents.doubted.insert(name),
            false => contents.doubted.remove(&name),
        };
        let is_stale = contents.indexed.iter().any(|it| it.0 == name && it.1.held() != found);
        let _unindexed = is_stale.then(|| contents.unindex(name));
        drop(contents);
        // At a start it finds the holes that were told of before.
        if is_open {
            self.tell_of(name, &lost);
        }
        Ok(scan)
    }

    pub(super) fn tell_of(&self, name: Name, lost: &Ranges) {
        for Range { start, end } in lost.iter() {
            let (last, path) = (end - 1, self.path(name));
            tracing::error!(
                "blocks {start} to {last} cannot be read from {}, and will be fetched again if anybody has them",
                path.display()
            );
        }
    }

    pub(super) fn path(&self, name: Name) -> PathBuf {
        self.dir.join(name.to_string())
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("no thread panics with the lock")
    }
}

fn holder(contents: &Contents, number: u64) -> Option<Name> {
    contents.held.contains(number).then_some(())?;
    contents.files.range(..=Name::segment(number)).rfind(|(_, it)| it.held.contains(number)).map(|it| *it.0)
}
