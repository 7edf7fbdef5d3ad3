//! From a record to a verdict.

mod delivery;
mod distances;
mod holders;
mod orders;
mod readers;
mod tape;
mod timing;
mod writers;

use evencast_types::NodeId;
use rustc_hash::FxHashMap;

use crate::record::{Fact, Note, TimedFact};
use crate::verdict::Verdict;

/// From its note, a campaign ends a change of key in 3 s, and nodes read their files a little later.
const REKEYING_US: u64 = 5_000_000;

/// The record must hold every order that the venue was given while it was made, and must end with
/// every member up, and with time enough for each subscriber to have read everything. A subscriber whose
/// node is removed must move to a member.
pub fn judge(record: &[TimedFact]) -> Verdict {
    let mut verdict = Verdict::default();
    let notes = Notes::gather(record);
    for (_, note) in notes.all() {
        verdict.tally.lost_disks += u64::from(matches!(note, Note::DiskLost(_)));
        verdict.tally.roster_changes += u64::from(matches!(note, Note::Removed(_) | Note::KeyChanged(_)));
    }
    let orders = orders::gather(record, &notes, &mut verdict);
    let readers = readers::follow(record, &notes, &orders, &mut verdict);
    delivery::check(&notes, &orders, &readers, &mut verdict);
    timing::check(record, &notes, &orders, &readers, &mut verdict);
    distances::check(record, &notes, &orders, &mut verdict);
    holders::check(record, &orders, &mut verdict);
    tape::check(record, &notes, &orders, &readers, &mut verdict);
    verdict
}

/// When each note was made.
struct Notes(FxHashMap<Note, Vec<u64>>);

impl Notes {
    fn gather(record: &[TimedFact]) -> Self {
        let mut notes = FxHashMap::<_, Vec<_>>::default();
        for entry in record {
            if let Fact::Note(note) = entry.fact {
                notes.entry(note).or_default().push(entry.at_us);
            }
        }
        Self(notes)
    }

    fn all(&self) -> impl Iterator<Item = (u64, Note)> {
        self.0.iter().flat_map(|(&note, times_us)| times_us.iter().map(move |&at_us| (at_us, note)))
    }

    fn first(&self, wanted: Note) -> Option<u64> {
        self.times_us(wanted).next()
    }

    fn times_us(&self, wanted: Note) -> impl Iterator<Item = u64> {
        self.0.get(&wanted).into_iter().flatten().copied()
    }

    /// Whether the node's key was changing at some time in that span.
    fn is_rekeyed(&self, node: NodeId, from_us: u64, to_us: u64) -> bool {
        self.has(Note::KeyChanged(node), from_us.saturating_sub(REKEYING_US)..=to_us)
    }

    /// Whether the node lost its disk or its seat, and so perhaps orders that were not yet final.
    fn has_loss(&self, node: NodeId, during_us: impl std::ops::RangeBounds<u64> + Clone) -> bool {
        self.has(Note::DiskLost(node), during_us.clone()) || self.has(Note::Removed(node), during_us)
    }

    fn has(&self, wanted: Note, during_us: impl std::ops::RangeBounds<u64>) -> bool {
        self.times_us(wanted).any(|at_us| during_us.contains(&at_us))
    }
}

/// Writes a time of the record.
struct At(u64);

impl std::fmt::Display for At {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "at {:.3} s", self.0 as f64 / 1e6)
    }
}
