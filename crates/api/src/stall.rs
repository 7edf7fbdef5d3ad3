//! A writer learns its outcomes only from blocks. If it cannot get the next, it must end, so that its program can open another.

use std::ops::Range;

use crate::blocks::Blocks;

/// At a block that the tape has passed, and that is no nearer to being read.
pub const MOST_STUCK_TICKS: u32 = 10;

#[derive(Default)]
pub struct Stall {
    /// The writer's next block, and those that the node awaits.
    place: Option<(u64, Range<u64>)>,
    ticks: u32,
}

impl Stall {
    /// True once the writer must end.
    pub fn handle_tick(&mut self, next: u64, is_unreadable: bool, tape: &impl Blocks) -> bool {
        let is_stuck = is_unreadable || next < tape.end() && !tape.has_come(next);
        let place = is_stuck.then(|| (next, tape.awaited()));
        self.ticks = if is_stuck && place == self.place { self.ticks + 1 } else { 0 };
        self.place = place;
        self.ticks >= MOST_STUCK_TICKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocks::stand_in::Tape;

    #[test]
    fn a_writer_ends_if_its_next_block_is_awaited_and_none_comes() {
        let (tape, mut stall) = (Tape::default(), Stall::default());
        (0..3).for_each(|_| tape.push(Default::default(), 0, &[]));
        tape.awaited.set(Some(1));
        let ends = [0, 3, 1].map(|next| (0..100).find(|_| stall.handle_tick(next, false, &&tape)));
        assert_eq!(ends, [None, None, Some(MOST_STUCK_TICKS)]);
    }
}
