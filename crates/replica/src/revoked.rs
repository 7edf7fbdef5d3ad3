//! Finding the held blocks that are on no tape, because the signers have taken back the restart that they follow.
//!
//! A restart names only a number and a hash, so a tape that ends before it seems merely behind, and leaps. The blocks that
//! are then fetched show the truth: they come after the held ones, and yet were made before their restart.

use std::io;
use std::ops::Range;

use evencast_tape::Hash;

use crate::Entry;
use crate::mender::Tape;

/// Where a fetched block comes from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    number: u64,
    parent: Hash,
    era: u32,
}

impl Origin {
    /// Of the entry's first block.
    pub fn of(entry: &Entry) -> Self {
        let block = &entry.certified.blocks[0];
        Self { number: block.number, parent: block.parent, era: entry.era() }
    }

    /// The last held blocks before this one, back to their restart, if they cannot be on one tape with it.
    pub fn revoked(&self, tape: &Tape<'_>) -> Option<Range<u64>> {
        tape.roster.committees().iter().filter(|it| it.restart.is_some()).nth(1)?;
        let reader = tape.archive.reader();
        let (held, _) = reader.held_entry(reader.last_held_before(self.number)?).ok()?;
        let tip = held.certified.tip();
        let (committee, end) = tip.revocable_restart(tape.roster)?;
        let is_apart = tip.blocks < self.number || tip.blocks == self.number && tip.hash != self.parent;
        let has_leapt = tape.ledger.tip().committee > tip.committee;
        (is_apart && has_leapt && self.era < committee).then_some(end.next..self.number)
    }

    /// Call it once this block is proven, and before it is kept.
    pub fn cut_out_revoked(self, tape: &mut Tape<'_>) -> io::Result<()> {
        while let Some(numbers) = self.revoked(tape) {
            let aside = tape.archive.cut_out(numbers.clone(), tape.roster)?;
            tracing::warn!(
                "the signers have taken back their restart of the tape at block {}, so its blocks have gone to {}",
                numbers.start,
                aside.display()
            );
        }
        Ok(())
    }
}
