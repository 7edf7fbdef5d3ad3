//! Taking the blocks that a restart of the tape has given up out of the files, and keeping every earlier one.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use evencast_durable::{DurableFile, make_folder, read_around_errors, rename, sync_folder};
use evencast_tape::Tip;
use evencast_types::{Roster, TapeEnd};

use super::Archive;
use super::contents::Kept;
use super::file::{Kind, Name, Scan};

/// The folders of given-up blocks begin so, and end with the roster's number.
pub(super) const ASIDE: &str = "given-up-by-roster-";

impl Archive {
    /// Where the latest restart is that went on from a block of the tape that ends at `tip`.
    pub(crate) fn standing_end(&self, tip: &Tip, roster: &Roster) -> Option<u64> {
        let is_own = |end: &TapeEnd| self.reader.parent_of(end.next).is_none_or(|hash| hash == end.parent);
        tip.passed_restarts(roster).find(is_own).map(|it| it.next)
    }

    /// Leaves only the entries that end by block `end`. Each file that changes is first kept whole, in another folder.
    /// The archive must then be opened again.
    pub(crate) fn cut_back(&mut self, end: u64, roster: &Roster) -> io::Result<()> {
        self.sync()?;
        self.drop_patch();
        let aside = self.make_aside(roster)?;
        self.reader.lock().cuts.push(end..u64::MAX);
        for name in self.files_within(end..u64::MAX) {
            self.cut_file(name, end, &aside.join(name.to_string()))?;
        }
        tracing::warn!(
            "the signers have restarted the tape at block {end}, so the later blocks have gone to {}",
            aside.display()
        );
        Ok(())
    }

    /// The same for blocks that a leap has left behind, so that the later files stay, and the archive stays open.
    pub(crate) fn cut_out(&mut self, numbers: Range<u64>, roster: &Roster) -> io::Result<PathBuf> {
        let aside = self.make_aside(roster)?;
        let mut contents = self.reader.lock();
        if !contents.is_for_good {
            contents.leapt = numbers.start..contents.leapt.end.max(numbers.end);
        }
        drop(contents);
        self.note([self.reader.missing(), vec![numbers.clone()]].concat());
        for name in self.files_within(numbers.clone()) {
            let left = self.cut_file(name, numbers.start, &aside.join(name.to_string()))?;
            let mut contents = self.reader.lock();
            let _closed = (contents.files.remove(&name), contents.unindex(name));
            contents.files.extend(left);
            contents.renamings += 1;
            contents.cuts.push(numbers.clone());
            contents.recount();
        }
        Ok(aside)
    }

    fn make_aside(&self, roster: &Roster) -> io::Result<PathBuf> {
        let aside = self.reader.dir.join(format!("{ASIDE}{}", roster.number()));
        make_folder(&aside).map(|()| aside)
    }

    /// Segments come last, so that after a crash the tape still ends too late, and is cut again.
    fn files_within(&self, numbers: Range<u64>) -> Vec<Name> {
        let contents = self.reader.lock();
        let earlier = contents.files.iter().filter(|(name, _)| name.first < numbers.end);
        let within =
            earlier.filter(|(name, kept)| name.first >= numbers.start || kept.held.end() > numbers.start);
        let mut names = Vec::from_iter(within.map(|it| *it.0).rev());
        names.sort_by_key(|name| name.kind == Kind::Segment);
        names
    }

    /// Returns what is left of the file.
    fn cut_file(&self, name: Name, end: u64, aside: &Path) -> io::Result<Option<(Name, Kept)>> {
        let Some(Scan { mut index, length, .. }) = self.reader.check(name)? else { return Ok(None) };
        let (path, standing) =
            (self.reader.path(name), index.places.partition_point(|it| it.numbers.end <= end));
        let given_up = index.places.split_off(standing);
        let Some(last) = index.places.last() else {
            rename(&path, aside)?;
            return sync_folder(&self.reader.dir).map(|()| None);
        };
        let kept =
            Kept { bytes: length, held: index.held(), is_bare: last.numbers.is_empty(), stored_at: self.now };
        let Some(first_given_up) = given_up.first() else { return Ok(Some((name, kept))) };
        let bytes = read_around_errors(&index.file, length).0;
        DurableFile::replace(&self.reader.disk, &aside.with_extension("new"), aside, &bytes)?;
        if let Kind::Patch(_) = name.kind {
            let shorter = Name { kind: Kind::Patch(last.numbers.end), ..name };
            return rename(&path, &self.reader.path(shorter)).map(|()| Some((shorter, kept)));
        }
        index.file.set_len(first_given_up.offset)?;
        self.reader.disk.sync(&index.file)?;
        Ok(Some((name, Kept { bytes: first_given_up.offset, ..kept })))
    }
}
