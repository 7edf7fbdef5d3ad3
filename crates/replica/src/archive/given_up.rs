//! Taking the blocks that a restart of the tape has given up out of the files, and keeping every earlier one.

use std::io;
use std::path::Path;

use evencast_durable::{DurableFile, make_folder, read_around_errors, rename, sync_folder};

use super::Archive;
use super::file::{Kind, Name, Scan};

impl Archive {
    /// Leaves only the entries that end by block `end`. Each file that changes is first kept whole in the folder `aside`.
    /// The archive must then be opened again.
    pub(crate) fn cut_back(&mut self, end: u64, aside: &Path) -> io::Result<()> {
        self.sync()?;
        self.drop_patch();
        make_folder(aside)?;
        let contents = self.reader.lock();
        let later = contents.files.iter().filter(|(name, kept)| name.first >= end || kept.held.end() > end);
        let mut names = Vec::from_iter(later.map(|it| *it.0).rev());
        drop(contents);
        // Segments go last, so that after a crash the tape still ends too late, and is cut back again.
        names.sort_by_key(|name| name.kind == Kind::Segment);
        names.into_iter().try_for_each(|name| self.cut_file(name, end, &aside.join(name.to_string())))
    }

    fn cut_file(&self, name: Name, end: u64, aside: &Path) -> io::Result<()> {
        let Some(Scan { index, length, .. }) = self.reader.check(name)? else { return Ok(()) };
        let (path, standing) =
            (self.reader.path(name), index.places.partition_point(|it| it.numbers.end <= end));
        let Some(last) = index.places[..standing].last() else {
            rename(&path, aside)?;
            return sync_folder(&self.reader.dir);
        };
        let Some(first_given_up) = index.places.get(standing) else { return Ok(()) };
        let bytes = read_around_errors(&index.file, length).0;
        DurableFile::replace(&self.reader.disk, &aside.with_extension("new"), aside, &bytes)?;
        if let Kind::Patch(_) = name.kind {
            return rename(&path, &self.reader.path(Name { kind: Kind::Patch(last.numbers.end), ..name }));
        }
        index.file.set_len(first_given_up.offset)?;
        self.reader.disk.sync(&index.file)
    }
}
