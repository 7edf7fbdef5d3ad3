//! The log's last records, in memory. They lie in pages that only grow, so a reader takes a page under the log's lock,
//! and reads it without. See `journal/the-logs-lock.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crate::entry::LogEntry;

const PAGE_RECORDS: usize = 128;
/// A page takes no more once it has this much, since its records are freed together.
const PAGE_BYTES: u64 = 128 * 1024;
/// A slot is cold until it is filled, and that waits for every line of it.
const SLOTS_AHEAD: usize = 3;

/// A run of records that follow one another.
#[derive(Clone)]
pub struct Page {
    slots: Arc<[OnceLock<LogEntry>]>,
    /// The position of the first.
    start: u64,
    /// How many there were when this was taken.
    count: usize,
}

impl Page {
    /// Those that start in `range`.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = &LogEntry> {
        let slots = &self.slots[..self.count];
        let is_early = |it: &OnceLock<LogEntry>| it.get().is_some_and(|it| it.position < range.start);
        // Most readers want the last record or two, which are in cache. A search from the middle is not.
        let near = slots.len().saturating_sub(4);
        let first = match is_early(&slots[near]) {
            true => near + slots[near..].partition_point(is_early),
            false => slots[..near].partition_point(is_early),
        };
        slots[first..].iter().map_while(OnceLock::get).take_while(move |it| it.position < range.end)
    }

    pub fn at(&self, position: u64) -> Option<&LogEntry> {
        self.within(position..position + 1).next()
    }
}

#[derive(Default)]
pub struct Recent(VecDeque<Page>);

impl Recent {
    pub fn start(&self) -> Option<u64> {
        self.0.front().map(|page| page.start)
    }

    pub fn push(&mut self, entry: LogEntry) {
        let is_full = |page: &Page| page.count == PAGE_RECORDS || entry.position - page.start >= PAGE_BYTES;
        if self.0.back().is_none_or(is_full) {
            let slots = (0..PAGE_RECORDS).map(|_| OnceLock::new()).collect();
            self.0.push_back(Page { slots, start: entry.position, count: 0 });
        }
        let page = self.0.back_mut().expect("there is one");
        page.slots[page.count].set(entry).expect("a slot is filled once");
        page.count += 1;
        if let Some(later) = page.slots.get(page.count + SLOTS_AHEAD) {
            evencast_arith::read_ahead(later);
        }
    }

    /// The page that has this position, unless that is before them all.
    pub fn page(&self, position: u64) -> Option<&Page> {
        let last = self.0.back().filter(|page| page.start <= position);
        last.or_else(|| self.0.get(self.0.partition_point(|page| page.start <= position).checked_sub(1)?))
    }

    /// Takes out the pages that end by `position`. The caller frees them, once it holds no lock.
    pub fn take_before(&mut self, position: u64) -> Vec<Page> {
        let count = self.0.partition_point(|page| page.start <= position).saturating_sub(1);
        self.0.drain(..count).collect()
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.0.iter().map(|page| page.count).sum()
    }
}
