//! A rising list of rows, each under the shortest name that its reader is likely to know.

use evencast_batch::crypto::Hash;
use evencast_types::{NodeId, Sequence, WallTime};
use serde::{Deserialize, Serialize};

use super::Meaning;
use super::gaps::{Gaps, Subset};
use super::index::{Print, RowIndex, RowName, print_of};
use crate::slot::Slot;
use crate::{Entry, Row};

/// A row that is neither printed nor whole is its publisher's next batch in the slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listing {
    publishers: Gaps,
    printed: (Subset, Vec<Print>),
    whole: (Subset, Vec<(Sequence, Hash)>),
}

/// Counts each publisher's rows that go by their place in the slot.
struct Counter {
    slot: Slot,
    next: (NodeId, u32),
}

impl Counter {
    fn new(slot: Slot) -> Self {
        Self { slot, next: (NodeId(0), 0) }
    }

    fn name(&mut self, publisher: NodeId) -> RowName {
        if self.next.0 != publisher {
            self.next = (publisher, 0);
        }
        RowName::Nth { publisher, slot: self.slot, nth: self.next.1 }
    }
}

/// What the listings of one message mean, as they are written.
pub(super) struct Writer<'a> {
    pub index: &'a RowIndex,
    pub salt: u64,
    pub meaning: Meaning,
}

impl Writer<'_> {
    /// The rows from `first` on that go as a [run](super::runs), but for its last.
    fn run_from(&self, rows: &[Row], first: usize, is_entry: impl Fn(usize) -> bool) -> Vec<Entry> {
        let publisher = rows[first].publisher;
        let length =
            (first..rows.len()).take_while(|&at| rows[at].publisher == publisher && is_entry(at)).count();
        let Some((last, earlier)) = rows[first..first + length].split_last() else { return Vec::new() };
        let mut run = Vec::from_iter(self.index.before(last).take(earlier.len()));
        run.reverse();
        let is_found = run.iter().map(Entry::row).eq(earlier.iter().copied());
        if is_found && !self.index.has_forked(publisher) { run } else { Vec::new() }
    }

    /// The row at a place that is not `is_common` goes whole. Only a block has entries.
    pub fn list(
        &mut self,
        rows: &[Row],
        slot: Slot,
        is_common: impl Fn(usize) -> bool,
        is_entry: impl Fn(usize) -> bool,
    ) -> Listing {
        // Where the present run's last row is, and its other rows that are yet to come.
        let (mut run_end, mut run) = (None, Vec::new().into_iter());
        let (mut counter, mut printed, mut whole) = (Counter::new(slot), Vec::new(), Vec::new());
        let mut finder = self.index.finder();
        self.meaning.0.reserve(rows.len());
        for (at, row @ &Row { publisher, end, hash }) in rows.iter().enumerate() {
            let is_in_run = run_end.is_some_and(|it| at <= it);
            let mut found = |name| finder.confirm(name, row).filter(|_| is_common(at) && !is_in_run);
            let (print, by_place) = (print_of(&hash, self.salt), found(counter.name(publisher)));
            let begins_entries = || at == 0 || rows[at - 1].publisher != publisher || !is_entry(at - 1);
            if by_place.is_none() && is_entry(at) && begins_entries() && self.index.is_buried(row) {
                run = self.run_from(rows, at, &is_entry).into_iter();
                run_end = Some(at + run.len());
            }
            let entry = if let Some(entry) = by_place {
                counter.next.1 += 1;
                entry
            } else if let Some(entry) =
                run.next().or_else(|| found(RowName::Printed { publisher, salt: self.salt, print }))
            {
                printed.push((at, print));
                entry
            } else {
                whole.push((at, (end, hash)));
                Entry { publisher, end, hash, time: WallTime::ZERO }
            };
            self.meaning.0.push(entry);
        }
        Listing {
            publishers: Gaps::of(&Vec::from_iter(rows.iter().map(|it| it.publisher.index()))),
            printed: split(printed, rows.len()),
            whole: split(whole, rows.len()),
        }
    }
}

fn split<T>(placed: Vec<(usize, T)>, length: usize) -> (Subset, Vec<T>) {
    (Subset::of(placed.iter().map(|it| it.0), length), placed.into_iter().map(|it| it.1).collect())
}

impl Listing {
    /// Adds its rows to `rows`. Those that have only a name are blank, and are listed in `unknown`.
    pub fn read(
        &self,
        (slot, salt): (Slot, u64),
        most_rows: usize,
        rows: &mut Vec<Entry>,
        unknown: &mut Vec<(usize, RowName)>,
    ) -> Option<()> {
        let publishers = self.publishers.values(most_rows - rows.len(), 1 << u16::BITS)?;
        let mut printed =
            self.printed.0.places(publishers.len())?.into_iter().zip(&self.printed.1).peekable();
        let mut whole = self.whole.0.places(publishers.len())?.into_iter().zip(&self.whole.1).peekable();
        let mut counter = Counter::new(slot);
        rows.reserve(publishers.len());
        unknown.reserve(publishers.len());
        for (at, publisher) in publishers.into_iter().map(|it| NodeId(it as u16)).enumerate() {
            let given = whole.next_if(|it| it.0 == at).map(|it| *it.1);
            if let Some((_, &print)) = printed.next_if(|it| it.0 == at) {
                unknown.push((rows.len(), RowName::Printed { publisher, salt, print }));
            } else if given.is_none() {
                unknown.push((rows.len(), counter.name(publisher)));
                counter.next.1 += 1;
            }
            let (end, hash) = given.unwrap_or_default();
            rows.push(Entry { publisher, end, hash, time: WallTime::ZERO });
        }
        Some(())
    }
}
