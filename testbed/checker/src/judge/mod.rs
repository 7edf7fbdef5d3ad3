//! From a record to a verdict.

mod delivery;
mod distances;
mod holders;
mod orders;
mod readers;
mod timing;

use evencast_types::NodeId;

use crate::record::{Entry, Fact, Note};
use crate::verdict::Verdict;

/// From its note, a campaign ends a change of key in 3 s, and nodes read their files a little later.
const REKEYING_US: u64 = 5_000_000;

/// The record must hold every order that the venue was given while it was made, and must end with
/// every member up, and with time enough for each subscriber to have read everything.
pub fn judge(record: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let notes = Notes::gather(record);
    for (_, note) in &notes.0 {
        verdict.tally.lost_disks += u64::from(matches!(note, Note::DiskLost(_)));
        verdict.tally.roster_changes += u64::from(matches!(note, Note::Removed(_) | Note::KeyChanged(_)));
    }
    let orders = orders::gather(record, &notes, &mut verdict);
    let mut readers = readers::follow(record, &notes, &orders, &mut verdict);
    for reader in readers.by_number.values_mut() {
        reader.left_us = reader.node.and_then(|node| notes.first(Note::Removed(node)));
    }
    delivery::check(&notes, &orders, &readers, &mut verdict);
    timing::check(record, &notes, &orders, &readers, &mut verdict);
    distances::check(record, &notes, &orders, &mut verdict);
    holders::check(record, &orders, &mut verdict);
    verdict
}

struct Notes(Vec<(u64, Note)>);

impl Notes {
    fn gather(record: &[Entry]) -> Self {
        let note =
            |entry: &Entry| if let Fact::Note(note) = entry.fact { Some((entry.at_us, note)) } else { None };
        Self(record.iter().filter_map(note).collect())
    }

    fn first(&self, wanted: Note) -> Option<u64> {
        self.0.iter().find(|(_, note)| *note == wanted).map(|note| note.0)
    }

    /// Whether the node's key was changing at some time in that span.
    fn is_rekeyed(&self, node: NodeId, from_us: u64, to_us: u64) -> bool {
        self.has(Note::KeyChanged(node), from_us.saturating_sub(REKEYING_US)..=to_us)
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
