//! Writing old blocks beside the segments.

use std::io;
use std::ops::Range;

use evencast_durable::{DurableFile, remove, rename};

use super::Archive;
use super::contents::Kept;
use super::file::{Kind, MAGIC, Name, Place, Scan};
use crate::Entry;

/// A patch has this name until its blocks are proven.
const DRAFT: &str = ".fetched.tape";

/// Entries in a row, which no reader is given yet.
pub(crate) struct Patch {
    pub numbers: Range<u64>,
    file: DurableFile,
}

impl Patch {
    pub fn bytes(&self) -> u64 {
        self.file.end()
    }

    pub fn append(&mut self, entry: &Entry) -> io::Result<()> {
        let (place, record) = Place::of(self.bytes(), entry.numbers(), 0, &entry.encode())?;
        self.file.append(&record).map(|_| self.numbers.end = place.numbers.end)
    }
}

impl Archive {
    pub(crate) fn begin_patch(&self, first: u64) -> io::Result<Patch> {
        let file = DurableFile::create(&self.reader.disk, &self.reader.dir.join(DRAFT))?;
        file.append(&MAGIC).map(|_| Patch { numbers: first..first, file })
    }

    /// What the last process had written of a patch, and its last entry.
    pub(crate) fn unfinished_patch(&self) -> Option<(Patch, Entry)> {
        let roster = self.reader.lock().roster.clone()?;
        let Scan { index, unbroken, .. } = Scan::of(&self.reader.dir.join(DRAFT), &roster).ok()?;
        let last = index.found(unbroken.checked_sub(1)?)?;
        let numbers = index.places[0].numbers.start..last.place.numbers.end;
        let file = DurableFile::adopt(&self.reader.disk, index.file, 0..last.place.end()).ok()?;
        Some((Patch { numbers, file }, last.entry().ok()?.0))
    }

    pub(crate) fn drop_patch(&self) {
        let _ = remove(&self.reader.dir.join(DRAFT));
    }

    /// Holds the patch's blocks before `end`, where one of its entries ends.
    pub(crate) fn keep_patch(&mut self, patch: &Patch, end: u64) -> io::Result<()> {
        let name = Name { first: patch.numbers.start, kind: Kind::Patch(end) };
        patch.file.sync()?;
        // Any file of that name has no block that this one lacks.
        rename(&self.reader.dir.join(DRAFT), &self.reader.path(name))?;
        let mut contents = self.reader.lock();
        contents.files.insert(
            name,
            Kept {
                bytes: patch.bytes(),
                held: (name.first..end).into(),
                is_bare: false,
                stored_at: self.now,
            },
        );
        contents.renamings += 1;
        let _unindexed = contents.unindex(name);
        contents.recount();
        drop(contents);
        self.retire(self.allowed_bytes()).map(drop)
    }
}
