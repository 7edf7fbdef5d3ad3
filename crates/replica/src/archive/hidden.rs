//! Keeping from readers the held blocks that a restart of the tape has taken back, or may have.

use std::sync::Arc;

use evencast_types::{Roster, TapeEnd};

use super::Archive;
use crate::lineage::Lineage;
use crate::ranges::Ranges;

/// What the hidden blocks were last worked out from: the roster's number, and the blocks before its latest restart.
pub(super) type Grounds = (u32, Ranges);

impl Archive {
    /// Call it whenever the roster or the held blocks may have changed. It reads nothing unless they have, and the tape
    /// has been restarted twice.
    pub(crate) fn hide_revoked(&mut self, roster: &Roster) {
        let places = || roster.committees().iter().filter_map(|it| Some(it.restart?.next));
        let Some(end) = places().max().filter(|_| places().count() > 1) else { return };
        let held = self.reader.lock().held.within(0..end);
        let grounds = Some((roster.number(), held.clone()));
        if self.grounds == grounds {
            return;
        }
        let lineage = Lineage::of(roster, |end| self.era_of_named(end));
        let is_revoked = |number| {
            self.reader
                .held_entry(number)
                .is_ok_and(|it| lineage.upholds(&it.0.numbers(), it.0.era()) != Some(true))
        };
        let mut hidden = Ranges::default();
        for (numbers, is_known) in lineage.stretches() {
            match is_known {
                true => held
                    .within(numbers)
                    .iter()
                    .filter(|it| is_revoked(it.start))
                    .for_each(|it| hidden.insert(it)),
                false => hidden.insert(numbers),
            }
        }
        let mut contents = self.reader.lock();
        (contents.lineage, contents.hidden, self.grounds) = (Arc::new(lineage), hidden, grounds);
    }

    fn era_of_named(&self, end: TapeEnd) -> Option<u32> {
        let number = end.next.checked_sub(1)?;
        let (entry, _) = self.reader.held_entry(number).ok()?;
        (entry.certified.blocks.iter().find(|it| it.number == number)?.hash() == end.parent)
            .then(|| entry.era())
    }

    /// Whether the entry is known to be on no tape.
    pub(crate) fn is_revoked(&self, entry: &crate::Entry) -> bool {
        self.reader.lock().lineage.upholds(&entry.numbers(), entry.era()) == Some(false)
    }
}
