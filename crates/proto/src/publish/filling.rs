//! Finds room on the calendar for the shards of one body.
//!
//! A sealed shard is of no use before its key, so it may leave a little early, but it must not leave late. The farthest
//! peers have no time to spare, and the wire that a nearer peer's shard takes early is wire that they get later.

use std::ops::Range;
use std::time::Duration;

use crate::publish::calendar::{Calendar, Load, slots};
use crate::relay::deal::SLACK;

/// A busy publisher's body that takes longer than this on the wire is likely to be one of a burst.
const HEAVY: Duration = Duration::from_millis(3);
/// Such a body fills the wire for this long at once, since the next batch will come too late to use that.
const UNCLAIMED: Duration = Duration::from_micros(4500);

pub(crate) struct Filling<'a> {
    calendar: &'a mut Calendar,
    soonest: u64,
    /// What is left of the slots that no later batch can use.
    unclaimed: Range<u64>,
    /// The slots up to the last shard's time that have not been found full, in order.
    open: Vec<Range<u64>>,
    open_end: u64,
    /// The last slot that a shard took after its time.
    late: u64,
    /// By how many slots the instant has had to move.
    pub moved: u64,
}

impl<'a> Filling<'a> {
    /// No shard can leave before the slot `soonest`. `body` is the load of them all, and more will follow
    /// if its publisher `is_busy`.
    pub fn new(calendar: &'a mut Calendar, soonest: u64, body: Load, is_busy: bool) -> Self {
        let is_heavy = is_busy && Duration::from_nanos(body.span_ns().into()) > HEAVY;
        Self {
            calendar,
            soonest,
            unclaimed: soonest..soonest + if is_heavy { slots(UNCLAIMED) } else { 0 },
            open: Vec::new(),
            open_end: soonest,
            late: soonest,
            moved: 0,
        }
    }

    /// Books a shard that is due in the slot `due`, which must not fall from one call to the next. It leaves no
    /// sooner than `earliest`. Both move with the instant.
    #[inline]
    pub fn book(&mut self, (earliest, due): (u64, u64), load: Load) -> u64 {
        let due = due + self.moved;
        let in_time = (earliest + self.moved).max(self.soonest)..due + 1;
        let slot = self.at_once(&in_time, load).or_else(|| self.last_in_time(&in_time, load));
        let slot = slot.unwrap_or_else(|| self.first_late(due, load));
        self.calendar.add_body(slot, load);
        slot
    }

    fn at_once(&mut self, in_time: &Range<u64>, load: Load) -> Option<u64> {
        let Range { start, end } = &mut self.unclaimed;
        *start = self.calendar.first_room(in_time.start.max(*start)..*end, load).unwrap_or(*end);
        Some(*start).filter(|slot| slot < end && in_time.contains(slot))
    }

    fn last_in_time(&mut self, in_time: &Range<u64>, load: Load) -> Option<u64> {
        if self.open_end < in_time.end {
            self.open.push(self.open_end..in_time.end);
            self.open_end = in_time.end;
        }
        loop {
            let open = self.open.last_mut()?;
            let first = open.end.checked_sub(load.body_slots().into()).filter(|it| in_time.contains(it))?;
            if self.calendar.has_room(open.end - 1, load) {
                return Some(first);
            }
            open.end -= 1;
            self.open.pop_if(|open| open.is_empty());
        }
    }

    fn first_late(&mut self, due: u64, load: Load) -> u64 {
        let room = self.calendar.first_room(self.late.max(due)..u64::MAX, load);
        self.late = room.expect("the far future is free");
        self.moved += self.late.saturating_sub(due + slots(SLACK));
        self.late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One fills a slot.
    const SHARD: Load = Load { cpu_ns: 100, link_ns: 10_000 };
    const EARLY: u64 = 1000;

    /// The slots of shards that are due at these times, and how far they move their instant.
    fn book(calendar: &mut Calendar, due: &[u64], is_busy: bool) -> (Vec<u64>, u64) {
        let mut filling = Filling::new(calendar, 100, SHARD.times(1000), is_busy);
        (
            due.iter().map(|&due| filling.book((due.saturating_sub(EARLY), due), SHARD)).collect(),
            filling.moved,
        )
    }

    #[test]
    fn shards_go_just_ahead_of_a_full_stretch_and_move_nothing() {
        let mut calendar = Calendar::default();
        (500..900).for_each(|slot| calendar.add_body(slot, SHARD));
        assert_eq!(book(&mut calendar, &[800, 800, 950, 950], false), (vec![499, 498, 950, 949], 0));
    }

    #[test]
    fn a_shard_that_cannot_leave_in_time_moves_the_instant_and_all_after_it() {
        let mut calendar = Calendar::default();
        (100..300).for_each(|slot| calendar.add_body(slot, SHARD));
        let moved = 300 - 200 - slots(SLACK);
        assert_eq!(book(&mut calendar, &[200, 1000], false), (vec![300, 1000 + moved], moved));
    }

    #[test]
    fn only_a_busy_publisher_sends_at_once_and_never_too_early() {
        let near = 200 + slots(UNCLAIMED) + EARLY;
        let slots = |is_busy| book(&mut Calendar::default(), &[1000, 1000, near], is_busy).0;
        assert_eq!([true, false].map(slots), [[100, 101, near], [1000, 999, near]]);
    }
}
