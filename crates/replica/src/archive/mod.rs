//! The tape on a disk: numbered entries in files, the oldest of which go when the room is used up.
//!
//! New entries are appended to **segments**. Blocks that were leapt over or damaged come later, in **patches** beside
//! those. Only [`retention`] deletes a file, and no file that has a record is written over, since it may be the last
//! copy. journal/holding-the-tape.md has the reasons.

mod bookmark;
mod contents;
mod file;
mod gate;
mod given_up;
mod gleaner;
mod hidden;
mod holes;
mod open;
mod patch;
mod reader;
mod retention;
mod salvage;
mod scrubber;
mod taken_back;

use std::fs;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use evencast_durable::{DurableFile, has_lost_name, is_full, make_folder, read_around_errors, rename};
use evencast_tape::{Ledger, slot};
use evencast_types::{Instant, Roster};

use crate::ranges::Ranges;
pub use bookmark::Bookmark;
use contents::{Kept, Last};
pub use file::Found;
use file::{Index, Kind, MAGIC, Name, Place};
pub(crate) use gate::Audience;
pub use gate::Stamp;
pub use gleaner::{Gleaner, Lacking, Needy};
use holes::Holes;
pub use open::Resumed;
pub(crate) use patch::Patch;
pub use reader::{ReadError, Reader};
pub use scrubber::Scrubber;
pub(crate) use taken_back::TakenBack;

/// A segment has this name until it is on disk.
const NEW_SEGMENT: &str = ".new.tape";
/// It keeps room for a checkpoint on a full disk. The clerk's file cannot shrink until the tape has passed its batches.
const SPARE: &str = "spare";

/// The one writer.
pub struct Archive {
    reader: Reader,
    retention_bytes: u64,
    pub(crate) least_age: Duration,
    /// By the last call of [`Self::watch_disk`].
    now: Instant,
    /// What the young files took when it last looked for one to retire.
    young_bytes: u64,
    /// Its share of the disk in bytes, and when it last looked whether that has grown.
    share: u64,
    looked_at: Instant,
    /// What the files took when one last had to go.
    crowded_bytes: u64,
    noted: Holes,
    grounds: Option<hidden::Grounds>,
    /// The missing blocks that have been sought in its own damaged records.
    pub(crate) salvaged: Ranges,
}

impl Archive {
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    pub fn retention_bytes(&self) -> u64 {
        self.retention_bytes
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.reader.lock().roster = Some(roster);
    }

    pub fn wants_segment(&self) -> bool {
        let (enough, is_damaged, contents) =
            (self.segment_bytes(), self.is_last_damaged(), self.reader.lock());
        contents.last.as_ref().is_none_or(|last| {
            let is_filled = last.next() > last.name.first && contents.files[&last.name].bytes >= enough;
            last.writer.is_none() || is_filled || is_damaged
        })
    }

    /// Whether it has lost a record that a start would need to reach the tape's end. The next segment's base ends that need.
    pub fn is_last_damaged(&self) -> bool {
        let contents = self.reader.lock();
        contents.last.as_ref().is_some_and(|last| {
            last.has_lost_base
                || contents.files[&last.name].held.within(0..last.next())
                    != (last.name.first..last.next()).into()
        })
    }

    /// It succeeds in spite of one failed sync.
    pub fn sync(&mut self) -> io::Result<()> {
        self.reader.sync().map(drop).or_else(|_| self.recover())
    }

    /// After a failure the same entry can be appended again.
    pub fn append(&mut self, numbers: Range<u64>, bare_bytes: usize, bytes: &[u8]) -> io::Result<()> {
        self.recover()?;
        let writer = {
            let contents = self.reader.lock();
            assert_eq!(contents.next(), numbers.start, "a segment has no gaps");
            contents.last.as_ref().and_then(|it| it.writer.clone()).expect("a segment has been begun")
        };
        let (place, record) = Place::of(writer.end(), numbers.clone(), bare_bytes, bytes)?;
        writer.append(&record)?;
        let contents = &mut *self.reader.lock();
        let last = contents.last.as_mut().expect("only this writer changes it");
        let kept = contents.files.get_mut(&last.name).expect("the last segment is never retired");
        last.index.places.push(place);
        kept.held.insert(numbers.clone());
        contents.held.insert(numbers);
        (kept.bytes, kept.is_bare, kept.stored_at) = (kept.bytes + record.len() as u64, false, self.now);
        contents.bytes += record.len() as u64;
        Ok(())
    }

    /// After a failed sync, writes the last segment again as a new file, with its unsynced blocks from memory. A file
    /// that has been deleted is still open, so it loses nothing either.
    pub fn recover(&mut self) -> io::Result<()> {
        let last = self.reader.lock().last.as_ref().and_then(|it| Some((it.name, it.writer.clone()?)));
        let Some((name, poisoned)) = last.filter(|(_, writer)| writer.is_poisoned()) else { return Ok(()) };
        let unsynced = poisoned.unsynced();
        let (mut bytes, failure) =
            read_around_errors(poisoned.file(), poisoned.end() - unsynced.len() as u64);
        bytes.extend(unsynced);
        let is_replaced = has_lost_name(poisoned.file(), &self.reader.path(name), |_| false);
        let writer = self.write_segment(name, &bytes, failure.is_some() || is_replaced)?;
        let mut contents = self.reader.lock();
        contents.renamings += 1;
        let last = contents.last.as_mut().expect("only this writer changes it");
        (last.index.file, last.writer) = (Arc::clone(writer.file()), Some(Arc::new(writer)));
        drop(contents);
        tracing::warn!("after a failed sync, {} has been written again", self.reader.path(name).display());
        self.reader.check(name).map(drop)
    }

    /// Goes on from a later ledger. The blocks in between are then lacking, and at a node readers wait for them.
    pub fn leap(&mut self, ledger: &Ledger) -> io::Result<()> {
        let (mut missing, next) = (self.reader.missing(), self.reader.lock().next());
        missing.push(next..ledger.blocks());
        self.note(missing);
        let young_blocks = self.least_age.div_duration_f64(slot::LENGTH) as u64;
        self.reader.lock().young_from = Some(ledger.blocks().saturating_sub(young_blocks));
        match self.begin_segment(ledger) {
            Err(error) if is_full(&error) && fs::remove_file(self.reader.dir.join(SPARE)).is_ok() => {
                let begun = self.begin_segment(ledger);
                self.keep_spare(ledger);
                begun?
            }
            begun => begun?,
        }
        self.note_lacking();
        // What lay beyond the old end may have been given up since it was read.
        let contents = self.reader.lock();
        let ahead: Vec<_> =
            contents.files.iter().filter(|it| it.1.held.end() > next).map(|it| *it.0).collect();
        drop(contents);
        ahead.into_iter().for_each(|name| drop(self.reader.check(name)));
        Ok(())
    }

    /// Readers are told that the blocks are not here. They are still sought.
    pub fn stop_awaiting(&mut self) {
        let contents = &mut *self.reader.lock();
        if !contents.leapt.is_empty() {
            let spans = contents.files.iter().map(|(name, it)| name.first..it.held.end()).collect();
            let gone: Ranges = contents.gone.iter().chain(contents.awaited().iter()).collect();
            (contents.gone, contents.leapt) = (gone.within(contents.floor()..u64::MAX).without(&spans), 0..0);
        }
    }

    /// Call it often.
    pub fn note_lacking(&mut self) {
        if self.reader.awaited().is_empty() {
            self.stop_awaiting();
        }
        self.note(self.reader.missing());
    }

    fn note(&mut self, missing: Vec<Range<u64>>) {
        let contents = self.reader.lock();
        let holes = Holes { leapt: contents.leapt.clone(), missing, gone: contents.gone.iter().collect() };
        drop(contents);
        if holes != self.noted {
            holes.write(&self.reader.dir);
            self.noted = holes;
        }
    }

    /// The blocks that it would keep, and does not hold.
    pub(crate) fn wanted(&self) -> Ranges {
        let has_room = self.has_room_for_older();
        let contents = self.reader.lock();
        let first = match contents.is_for_good {
            // Its operator drops old history by removing the first files.
            true => contents.floor(),
            false if has_room => 0,
            false => contents.numbers().start,
        };
        Ranges::from(first..contents.numbers().end).without(&contents.held)
    }

    /// Keeps room for a checkpoint like this one, as far as there is any.
    pub fn keep_spare(&self, ledger: &Ledger) {
        let _ = fs::write(self.reader.dir.join(SPARE), vec![0; 2 * ledger.encode().len() + (16 << 10)]);
    }

    /// Syncs the last segment, and begins another at `ledger`.
    pub fn begin_segment(&mut self, ledger: &Ledger) -> io::Result<()> {
        self.sync()?;
        self.retire(self.allowed_bytes() / 8 * 7)?;
        let (name, base) = (Name::segment(ledger.blocks()), ledger.encode());
        let (place, record) = Place::of(MAGIC.len() as u64, name.first..name.first, base.len(), &base)?;
        let is_taken = self.reader.lock().files.get(&name).is_some_and(|it| !it.is_bare);
        let writer = self.write_segment(name, &[&MAGIC[..], &record].concat(), is_taken)?;
        let index = Index { file: Arc::clone(writer.file()), places: vec![place] };
        let mut contents = self.reader.lock();
        if !contents.is_for_good && contents.next() < name.first {
            contents.leapt = contents.awaited().next(0).unwrap_or(contents.next())..name.first;
        }
        contents.renamings += 1;
        contents.files.insert(name, Kept { bytes: writer.end(), is_bare: true, ..Kept::default() });
        let last = Last { name, index, has_lost_base: false, writer: Some(Arc::new(writer)) };
        // Those who follow the present are still reading the segment that has just closed.
        let closed = contents.last.replace(last).filter(|it| it.writer.is_some());
        let _unindexed = (closed.map(|it| contents.keep_index(it.name, it.index)), contents.unindex(name));
        contents.recount();
        drop(contents);
        Ok(())
    }

    /// If the file that has that name `is_needed`, it gets another.
    fn write_segment(&mut self, name: Name, bytes: &[u8], is_needed: bool) -> io::Result<DurableFile> {
        let Reader { dir, disk, .. } = &self.reader;
        if !dir.exists() {
            make_folder(dir)?;
        }
        if is_needed {
            self.set_aside(name)?;
        }
        DurableFile::replace(disk, &dir.join(NEW_SEGMENT), &self.reader.path(name), bytes)
    }

    fn set_aside(&self, name: Name) -> io::Result<()> {
        let mut asides = (1..).map(|serial| Name { kind: Kind::Aside(serial), ..name });
        let aside = asides.find(|it| !self.reader.lock().files.contains_key(it)).expect("some name is free");
        match rename(&self.reader.path(name), &self.reader.path(aside)) {
            // An earlier attempt has got this far.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            renamed => renamed?,
        }
        let mut contents = self.reader.lock();
        let kept = contents.files.insert(name, Kept::default()).unwrap_or_default();
        contents.files.insert(aside, kept);
        contents.doubted.insert(aside);
        contents.renamings += 1;
        Ok(())
    }
}
