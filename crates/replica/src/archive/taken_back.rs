//! Reading blocks that were set aside, once the signers have taken them back. Nobody else may have them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use evencast_tape::Hash;
use evencast_types::{Roster, TapeEnd};

use super::Archive;
use super::file::{Index, Name, Scan};
use super::given_up::ASIDE;
use crate::Entry;

/// A folder of given-up blocks that has the one which the latest restart names.
pub(crate) struct TakenBack {
    dir: PathBuf,
    names: BTreeSet<Name>,
    /// The file that was last read.
    index: Option<Index>,
}

impl Archive {
    pub(crate) fn taken_back(&self, end: TapeEnd, roster: &Roster) -> Option<TakenBack> {
        let folders = listed(&self.reader.dir).filter(|it| it.starts_with(ASIDE));
        folders.map(|it| self.reader.dir.join(it)).find_map(|dir| {
            let names = listed(&dir).filter_map(|it| Name::parse(&it)).collect();
            let mut folder = TakenBack { dir, names, index: None };
            (folder.entry(end.next.checked_sub(1)?, roster)?.certified.tip().place() == end).then_some(folder)
        })
    }
}

impl TakenBack {
    pub fn entry(&mut self, number: u64, roster: &Roster) -> Option<Entry> {
        let has_it = |index: &Index| index.find(number).is_some();
        let scan = |name: &Name| Some(Scan::of(&self.dir.join(name.to_string()), roster).ok()?.index);
        let mut earlier = self.names.range(..=Name::segment(number)).rev().filter_map(scan);
        let index = self.index.take().filter(has_it).or_else(|| earlier.find(has_it))?;
        Some(self.index.insert(index).find(number)?.entry().ok()?.0)
    }

    /// The hash of the block before this one.
    pub fn parent_of(&mut self, number: u64, roster: &Roster) -> Option<Hash> {
        Some(self.entry(number, roster)?.certified.blocks.iter().find(|it| it.number == number)?.parent)
    }
}

fn listed(dir: &Path) -> impl Iterator<Item = String> {
    fs::read_dir(dir).into_iter().flatten().filter_map(|it| it.ok()?.file_name().into_string().ok())
}
