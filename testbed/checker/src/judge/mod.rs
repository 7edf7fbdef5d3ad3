//! From a record to a verdict.

mod delivery;
mod distances;
mod orders;
mod readers;
mod timing;

use crate::record::{Entry, Fact, Note};
use crate::verdict::Verdict;

/// The record must hold every order that the venue was given while it was made, and must end with
/// every node up, and with time enough for each subscriber to have read everything.
pub fn judge(record: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let notes = Notes::gather(record);
    verdict.tally.lost_disks =
        notes.0.iter().filter(|(_, note)| matches!(note, Note::DiskLost(_))).count() as u64;
    let orders = orders::gather(record, &notes, &mut verdict);
    let readers = readers::follow(record, &notes, &orders, &mut verdict);
    delivery::check(&notes, &orders, &readers, &mut verdict);
    timing::check(record, &notes, &orders, &readers, &mut verdict);
    distances::check(record, &notes, &orders, &mut verdict);
    verdict
}

struct Notes(Vec<(u64, Note)>);

impl Notes {
    fn gather(record: &[Entry]) -> Self {
        let note =
            |entry: &Entry| if let Fact::Note(note) = entry.fact { Some((entry.at_us, note)) } else { None };
        Self(record.iter().filter_map(note).collect())
    }

    fn has(&self, wanted: Note, during_us: impl std::ops::RangeBounds<u64>) -> bool {
        self.0.iter().any(|(at_us, note)| *note == wanted && during_us.contains(at_us))
    }
}

/// Writes a time of the record.
struct At(u64);

impl std::fmt::Display for At {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "at {:.3} s", self.0 as f64 / 1e6)
    }
}
