//! The batches that a clerk has lately seen, by the names that short messages give them. Nothing rests on it but the
//! guess of what a message says, which that message's signature or ballot then checks.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use evencast_batch::crypto::Hash;
use evencast_types::{NodeId, Sequence, WallTime};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::block::by_publisher;
use crate::slot::{self, STUCK, Slot};
use crate::{Entry, Row};

const MOST_PER_PUBLISHER: usize = 4096;
const MOST_PER_SLOT: usize = 1 << 15;
const MOST_SLOTS: usize = 512;
/// A print names one of a publisher's last so many batches. Its reader may have newer ones, and so looks further back.
const WRITTEN_DEPTH: usize = 32;
const READ_DEPTH: usize = 4 * WRITTEN_DEPTH;
/// A publisher whose batches have been misread is named by prints for 2 s, since the reader may only have lacked one.
/// Each further time lasts so many times longer, up to an hour.
const MISREAD_FOR: [Slot; 2] = [40, 72_000];
const MISREAD_GROWTH: Slot = 16;

/// Sixteen bits of a hash. Nobody who does not know the salt can make two batches with the same.
pub(super) type Print = [u8; 2];

pub(super) fn print_of(hash: &Hash, salt: u64) -> Print {
    let factor = u128::from(salt).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835) | 1;
    let product = u128::from_le_bytes(*hash.first_chunk().expect("32 bytes")).wrapping_mul(factor);
    ((product >> 112) as u16).to_le_bytes()
}

/// Picks one of a publisher's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowName {
    /// Among those with an instant in that slot, counted from 0.
    Nth {
        publisher: NodeId,
        slot: Slot,
        nth: u32,
    },
    Printed {
        publisher: NodeId,
        salt: u64,
        print: Print,
    },
}

struct Seen {
    end: Sequence,
    hash: Hash,
    instant: WallTime,
    /// It stays until the tape is well past this slot.
    came: Slot,
}

/// The batches whose instants are in one slot. A leader looks each up once for every clerk, so they lie side by side.
#[derive(Default)]
struct Sheet {
    entries: Vec<Entry>,
    /// The same in order, and where each publisher's begin, by id.
    sorted: OnceCell<(Vec<Entry>, Vec<u32>)>,
}

impl Sheet {
    #[inline]
    fn nth(&self, publisher: NodeId, nth: u32) -> Option<Entry> {
        let (entries, firsts) = self.sorted.get_or_init(|| {
            let (places, mut firsts) = (by_publisher(self.entries.iter().map(|it| it.publisher)), Vec::new());
            let mut entries = Vec::from_iter(places.map(|at| self.entries[at]));
            entries.sort_unstable_by_key(Entry::row);
            entries.dedup();
            for (at, entry) in (0..).zip(&entries) {
                firsts.resize(entry.publisher.index() + 1, at);
            }
            (entries, firsts)
        });
        let found = entries.get(*firsts.get(publisher.index())? as usize + nth as usize);
        found.filter(|it| it.publisher == publisher).copied()
    }
}

#[derive(Default)]
pub struct RowIndex {
    /// By id, and then in order of end and hash.
    chains: Vec<VecDeque<Seen>>,
    /// The slots for which a publisher was last named by prints.
    misread: FxHashMap<NodeId, Range<Slot>>,
    /// The publishers of which it has seen two batches with one end, and when it last did. Their rows go whole.
    forked: FxHashMap<NodeId, Slot>,
    sheets: BTreeMap<Slot, Sheet>,
    /// The first slot that the tape has not decided.
    pub taped: Slot,
}

impl RowIndex {
    /// The batch must be well signed.
    pub fn add(&mut self, Row { publisher, end, hash }: Row, instant: WallTime, now: WallTime) {
        self.chains.resize_with(self.chains.len().max(publisher.index() + 1), VecDeque::new);
        let seen = &mut self.chains[publisher.index()];
        while seen.front().is_some_and(|it| it.came + STUCK < self.taped) || seen.len() >= MOST_PER_PUBLISHER
        {
            seen.pop_front();
        }
        let new = Seen { end, hash, instant, came: slot::of(now).max(self.taped) };
        if seen.back().is_none_or(|it| it.end < end) {
            seen.push_back(new);
        } else if let Err(at) = seen.binary_search_by_key(&(end, hash), |it| (it.end, it.hash)) {
            if seen.range(at.saturating_sub(1)..).take(2).any(|it| it.end == end) {
                self.forked.insert(publisher, new.came);
            }
            seen.insert(at, new);
        } else {
            return;
        }
        while let Some(old) = self.sheets.first_entry().filter(|it| *it.key() + STUCK < self.taped) {
            old.remove();
        }
        let slot = slot::of(instant);
        let has_room = self.sheets.len() < MOST_SLOTS || self.sheets.contains_key(&slot);
        if has_room && slot + STUCK >= self.taped && slot <= slot::of(now) + STUCK {
            let sheet = self.sheets.entry(slot).or_default();
            if sheet.entries.len() < MOST_PER_SLOT {
                sheet.entries.push(Entry { publisher, end, hash, time: instant });
                sheet.sorted.take();
            }
        }
    }

    /// As [`crate::Desk::read_ahead`], before their batches are added.
    pub fn read_ahead(&self, publishers: &[NodeId]) {
        let chains = publishers.iter().filter_map(|id| self.chains.get(id.index()));
        let ends = chains.filter_map(|it| Some(it.front()?.came ^ it.back()?.end.0));
        std::hint::black_box(ends.fold(0, |sum, it| sum ^ it));
    }

    /// The entry's time is the batch's instant.
    pub fn find(&self, name: RowName) -> Option<Entry> {
        self.finder().find(name)
    }

    /// The batches that it has before this one, the last first. None if it lacks this one.
    pub(super) fn before(&self, &Row { publisher, end, hash }: &Row) -> impl Iterator<Item = Entry> {
        let earlier = self.chains.get(publisher.index()).and_then(|seen| {
            Some(seen.range(..seen.binary_search_by_key(&(end, hash), |it| (it.end, it.hash)).ok()?))
        });
        earlier.into_iter().flatten().rev().map(move |it| Entry {
            publisher,
            end: it.end,
            hash: it.hash,
            time: it.instant,
        })
    }

    /// Whether it has lately seen two of the publisher's batches with one end.
    pub(super) fn has_forked(&self, publisher: NodeId) -> bool {
        self.forked.get(&publisher).is_some_and(|&it| it + STUCK >= self.taped)
    }

    /// Whether it has too many batches after this one for a print.
    pub(super) fn is_buried(&self, row: &Row) -> bool {
        let seen = self.chains.get(row.publisher.index());
        seen.and_then(|it| it.iter().rev().nth(WRITTEN_DEPTH)).is_some_and(|it| it.end >= row.end)
    }

    pub(super) fn finder(&self) -> Finder<'_> {
        Finder { index: self, last: None }
    }

    /// A reader has taken another of this publisher's batches for the one that was meant.
    pub(super) fn note_misread(&mut self, publisher: NodeId) {
        let ([least, most], last) = (MISREAD_FOR, self.misread.entry(publisher).or_default());
        if last.end <= self.taped {
            let is_again = self.taped < last.end + most;
            let length = if is_again { (last.end - last.start) * MISREAD_GROWTH } else { 0 };
            *last = self.taped..self.taped + length.clamp(least, most);
        }
    }
}

/// Looks up many names, which are mostly of one slot.
pub(super) struct Finder<'a> {
    index: &'a RowIndex,
    last: Option<(Slot, Option<&'a Sheet>)>,
}

impl Finder<'_> {
    #[inline]
    pub fn find(&mut self, name: RowName) -> Option<Entry> {
        self.find_within(name, READ_DEPTH)
    }

    #[inline]
    fn find_within(&mut self, name: RowName, depth: usize) -> Option<Entry> {
        match name {
            RowName::Nth { publisher, slot, nth } => {
                self.last.take_if(|it| it.0 != slot);
                self.last.get_or_insert_with(|| (slot, self.index.sheets.get(&slot))).1?.nth(publisher, nth)
            }
            RowName::Printed { publisher, salt, print } => {
                let mut latest = self.index.chains.get(publisher.index())?.iter().rev().take(depth);
                let found = latest.find(|it| print_of(&it.hash, salt) == print)?;
                Some(Entry { publisher, end: found.end, hash: found.hash, time: found.instant })
            }
        }
    }

    /// As [`Self::find`], if a reader is likely to find `row` by that name too.
    #[inline]
    pub fn confirm(&mut self, name: RowName, row: &Row) -> Option<Entry> {
        let RowIndex { misread, taped, .. } = self.index;
        let is_misread = || misread.get(&row.publisher).is_some_and(|it| it.end > *taped);
        if self.index.has_forked(row.publisher) || matches!(name, RowName::Nth { .. }) && is_misread() {
            return None;
        }
        self.find_within(name, WRITTEN_DEPTH).filter(|it| it.row() == *row)
    }
}
