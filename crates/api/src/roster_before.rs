//! A block's changes follow from the roster of the block before, so a reader cannot start at a block unless the node
//! knows that roster.

use evencast_replica::ReadError;

use crate::blocks::Blocks;

/// The roster of the block before this one, which is None for block 0. The error is what a reader that starts here is
/// told: it waits for a block that is on its way, and is sent on to the next block if that one is gone for good.
pub fn roster_before(tape: &impl Blocks, number: u64) -> Result<Option<u32>, ReadError> {
    let Some(before) = number.checked_sub(1) else { return Ok(None) };
    let error = match roster_of(tape, before) {
        Ok(roster) => return Ok(Some(roster)),
        Err(error) => error,
    };
    if let Some(roster) = tape.roster_at_checkpoint(number) {
        return Ok(Some(roster));
    }
    // Rosters only rise along the tape, so a hole that has the same on both sides has no other.
    let before_hole = tape.missing().iter().find(|it| it.contains(&before)).map(|it| it.start);
    let least = before_hole.and_then(|it| roster_of(tape, it.checked_sub(1)?).ok()).unwrap_or(0);
    match error {
        _ if roster_of(tape, number)? == least => Ok(Some(least)),
        ReadError::TooOld { .. } => Err(ReadError::TooOld { first: number + 1 }),
        error => Err(error),
    }
}

/// Where a reader can start, if the tape begins or goes on at block `first`.
pub fn first_with_changes(tape: &impl Blocks, first: u64) -> u64 {
    match roster_before(tape, first) {
        Err(ReadError::TooOld { first }) => first,
        _ => first,
    }
}

fn roster_of(tape: &impl Blocks, number: u64) -> Result<u32, ReadError> {
    let blocks = tape.entry(number)?.certified.blocks;
    blocks.iter().find(|it| it.number == number).map(|it| it.roster.number).ok_or(ReadError::NotYet)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocks::stand_in::Tape;

    /// Roster 1 begins at block 10, and roster 2 at block 20.
    fn tape() -> Tape {
        let tape = Tape::default();
        (0..30).for_each(|it| tape.push(Default::default(), it / 10, &[]));
        tape
    }

    #[test]
    fn a_reader_waits_for_a_block_before_that_is_on_its_way_and_is_told_of_one_that_cannot_be_read() {
        let tape = tape();
        tape.awaited.set(Some(19));
        assert!(matches!(roster_before(&&tape, 20), Err(ReadError::NotYet)));
        tape.unreadable.set(tape.awaited.take());
        assert!(matches!(roster_before(&&tape, 20), Err(ReadError::Unreadable(_))));
        tape.unreadable.set(None);
        assert_eq!([0, 20, 21].map(|it| roster_before(&&tape, it).unwrap()), [None, Some(1), Some(2)]);
    }

    #[test]
    fn a_reader_starts_one_block_later_only_if_what_is_gone_may_have_had_another_roster() {
        let after_hole = |first| {
            let tape = tape();
            tape.gone.set(Some(first - 1));
            first_with_changes(&&tape, first)
        };
        assert_eq!([5, 15, 20, 21, 22].map(after_hole), [5, 15, 21, 22, 22]);
        let at_start = |first| {
            let tape = tape();
            tape.first.set(first);
            first_with_changes(&&tape, first)
        };
        assert_eq!([0, 9, 10, 15].map(at_start), [0, 9, 11, 16]);
    }
}
