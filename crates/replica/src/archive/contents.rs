//! The one record of which blocks are held. It is read from the files, and what is lacking follows from it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use evencast_durable::DurableFile;
use evencast_types::{Instant, Roster};

use super::file::{Index, Kind, Name};
use crate::lineage::Lineage;
use crate::ranges::Ranges;

/// Old files whose records' places are kept in memory.
const INDEXED_FILES: usize = 4;
/// Where history is what readers come for, each may be in a file of its own.
const INDEXED_FILES_FOR_GOOD: usize = 256;

#[derive(Default)]
pub(super) struct Kept {
    pub bytes: u64,
    /// Until the file has been read, these are the blocks that the names promise.
    pub held: Ranges,
    /// It is known to be a base and nothing else.
    pub is_bare: bool,
    /// When its last block was written.
    pub stored_at: Instant,
}

/// The segment that the tape ends in.
pub(super) struct Last {
    pub name: Name,
    /// The base, and the entries that lead from it to the tape's end.
    pub index: Index,
    pub has_lost_base: bool,
    /// None if the next entry must begin another segment.
    pub writer: Option<Arc<DurableFile>>,
}

impl Last {
    pub fn next(&self) -> u64 {
        self.index.places.last().map_or(self.name.first, |it| it.numbers.end)
    }
}

#[derive(Default)]
pub(super) struct Contents {
    pub files: BTreeMap<Name, Kept>,
    /// What all the files hold, and their size. [`Self::recount`] keeps them so.
    pub held: Ranges,
    pub bytes: u64,
    pub last: Option<Last>,
    /// The files that were last read from.
    pub indexed: VecDeque<(Name, Index)>,
    /// Files in which a read has failed. They are read again soon, since that may pass.
    pub doubted: BTreeSet<Name>,
    /// The disk read nothing at all when it was last tried.
    pub fails_reads: bool,
    /// How often a name has passed to another file. A reading that spans that says nothing.
    pub renamings: u64,
    /// It tells the records after damage from forgeries.
    pub roster: Option<Arc<Roster>>,
    /// No file ever goes, however full the disk is.
    pub is_for_good: bool,
    /// The node has leapt over these blocks. Readers wait for those that it still lacks.
    pub leapt: Range<u64>,
    /// Those from this one on may be young at its peers, and are awaited even if no file here begins so early.
    pub young_from: Option<u64>,
    /// It leapt over these, and no peer had them. Readers are told that they are too old, and not that they are damaged.
    pub gone: Ranges,
    /// None where nobody listens for them, as at an archive.
    pub clerks_heard_at: Option<Instant>,
    /// The first block that only peers may have as yet.
    pub withheld: u64,
    /// The first that nobody may have, since a restart has given it up or may have.
    pub disowned: u64,
    /// The blocks that have been set aside, each time.
    pub cuts: Vec<Range<u64>>,
    pub lineage: Arc<Lineage>,
    /// The blocks that it does not uphold, as far as the files have been read. Readers are told that they are missing.
    pub hidden: Ranges,
    /// When the last block ended, and when it came.
    pub ended_at: Instant,
    pub grown_at: Instant,
}

impl Contents {
    /// Call it after any change to `files`.
    pub fn recount(&mut self) {
        self.held = self.files.values().flat_map(|it| it.held.iter()).collect();
        self.bytes = self.files.values().map(|it| it.bytes).sum();
    }

    pub fn segments(&self, firsts: Range<u64>) -> impl DoubleEndedIterator<Item = Name> {
        let names = self.files.range(Name::segment(firsts.start)..Name::segment(firsts.end));
        names.map(|it| *it.0).filter(|it| it.kind == Kind::Segment)
    }

    /// Where the first file begins.
    pub fn floor(&self) -> u64 {
        self.files.keys().next().map_or(0, |it| it.first)
    }

    /// The block after the ledger's last. Sound blocks can be held beyond it, behind a damaged one.
    pub fn next(&self) -> u64 {
        self.last.as_ref().map_or(0, Last::next)
    }

    /// The blocks that it answers for. Those that it never had before its first are too old, and not missing.
    pub fn numbers(&self) -> Range<u64> {
        let end = if self.is_for_good { self.next().max(self.held.end()) } else { self.next() };
        let first = self.files.iter().find(|(_, it)| !it.is_bare).map_or(end, |(name, _)| name.first);
        let awaited = self.awaited().iter().next().map_or(end, |it| it.start);
        first.min(awaited).min(end)..end
    }

    pub fn lacking(&self) -> Ranges {
        Ranges::from(self.numbers()).without(&self.held.without(&self.hidden))
    }

    pub fn awaited(&self) -> Ranges {
        let first = self.floor().min(self.young_from.unwrap_or(u64::MAX));
        Ranges::from(self.leapt.start.max(first)..self.leapt.end.min(self.next())).without(&self.held)
    }

    pub fn index(&self, name: Name) -> Option<&Index> {
        let last = self.last.as_ref().filter(|it| it.name == name && it.writer.is_some());
        last.map(|it| &it.index).or(self.indexed.iter().find(|it| it.0 == name).map(|it| &it.1))
    }

    /// Returns the one that has made room, which the caller closes once it holds no lock.
    pub fn keep_index(&mut self, name: Name, index: Index) -> Option<(Name, Index)> {
        if !self.files.contains_key(&name) {
            return Some((name, index));
        }
        let replaced = self.unindex(name);
        self.indexed.push_front((name, index));
        let most = if self.is_for_good { INDEXED_FILES_FOR_GOOD } else { INDEXED_FILES };
        replaced.or_else(|| (self.indexed.len() > most).then(|| self.indexed.pop_back())?)
    }

    /// The caller closes the file, once it holds no lock.
    pub fn unindex(&mut self, name: Name) -> Option<(Name, Index)> {
        self.indexed.remove(self.indexed.iter().position(|it| it.0 == name)?)
    }

    /// Returns the blocks that are now in no file.
    pub fn set_held(&mut self, name: Name, change: impl FnOnce(&Ranges) -> Ranges) -> Ranges {
        let Some(kept) = self.files.get_mut(&name) else { return Ranges::default() };
        let now = change(&kept.held);
        if now == kept.held {
            return Ranges::default();
        }
        let before = std::mem::replace(&mut kept.held, now);
        self.recount();
        before.without(&self.held)
    }
}
