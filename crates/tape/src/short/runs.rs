//! A stretch of one chain that reaches the tape late, as after a partition.
//!
//! Its batches are too old for a print to find among the chain's last. So the last entry goes whole, and each before it by a
//! print, which only confirms the batch that the reader has there. A reader that does not know this rule has a doubt.

use super::index::{Print, RowIndex, RowName};
use crate::{Entry, Row};

/// The rows of a run that its reader has yet to find. The row after them is known.
pub(super) struct Run {
    pub first: usize,
    pub prints: Vec<Print>,
}

impl Run {
    /// Takes the runs out of the `unknown` rows, which rise. `are_entries` says that the row at a place and the next
    /// are entries of one block.
    pub fn take_all(
        unknown: &mut Vec<(usize, RowName)>,
        rows: &[Entry],
        are_entries: impl Fn(usize) -> bool,
    ) -> Vec<Self> {
        let (mut runs, mut next_unknown) = (Vec::<Self>::new(), usize::MAX);
        unknown.reverse();
        unknown.retain(|&(at, name)| {
            let is_before_whole = std::mem::replace(&mut next_unknown, at) != at + 1;
            let RowName::Printed { publisher, print, .. } = name else { return true };
            if !(rows.get(at + 1).is_some_and(|it| it.publisher == publisher) && are_entries(at)) {
                return true;
            }
            runs.extend(is_before_whole.then(|| Self { first: at + 1, prints: Vec::new() }));
            let Some(run) = runs.last_mut().filter(|it| it.first == at + 1) else { return true };
            run.first = at;
            run.prints.push(print);
            false
        });
        unknown.reverse();
        runs.reverse();
        runs.iter_mut().for_each(|it| it.prints.reverse());
        runs
    }

    /// The place of the first row that is known.
    pub fn end(&self) -> usize {
        self.first + self.prints.len()
    }

    pub fn fill(&mut self, rows: &mut [Entry], index: &RowIndex, salt: u64) {
        let known: Row = rows[self.end()].row();
        for entry in index.before(&known) {
            if self.prints.pop_if(|it| *it == super::print_of(&entry.hash, salt)).is_none() {
                break;
            }
            rows[self.end()] = entry;
        }
    }
}
