//! Whether a host gets an owner's batches, or borrowers' shares, out on time.
//!
//! Only what is sent is evidence. So a pause ages it little, and a quiet owner is judged as strictly as a busy one.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;

use crate::fairness::spells::{Spells, share_of};

/// A burst that leaves this much after it could have is late.
pub(super) const MOVED_AFTER: Duration = Duration::from_millis(1);
/// So many of the latest bursts are judged, and none that is older than this.
const MOST_BURSTS: usize = 128;
const SPAN: Duration = Duration::from_secs(20);
/// The most by which the time between two bursts ages those before it.
const PAUSE: Duration = Duration::from_secs(1);
const LATE_ONE_IN: usize = 10;
/// Fewer in a flow say more about one stall than about the host. A burst after a pause counts as this many.
const FEWEST_LATE: usize = 3;
/// A host that has sent nothing late for this long is on time.
const FORGIVEN_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Left {
    OnTime,
    /// It came late, or the host stalled. That may have been once.
    Late,
    /// The host had it in time, and its link or its threads had no room. Silence does not mend that.
    Crowded,
}

struct Sent {
    /// Since the burst before.
    after: Duration,
    left: Left,
}

#[derive(Default)]
pub(super) struct Punctuality {
    /// The newest first.
    bursts: VecDeque<Sent>,
    last: Instant,
    last_late: Instant,
    overdue: Spells,
}

impl Punctuality {
    pub fn add(&mut self, now: Instant, left: Left) {
        let after = now - std::mem::replace(&mut self.last, now);
        if left != Left::OnTime {
            self.last_late = now;
        }
        self.bursts.truncate(MOST_BURSTS - 1);
        self.bursts.push_front(Sent { after, left });
    }

    /// The latest burst left so late that its readers count it as late. A few of those matter if they keep coming.
    pub fn note_overdue(&mut self) {
        if let Some(burst) = self.bursts.front() {
            self.overdue.add(self.last, share_of(burst.after));
        }
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.is_often_late(now) || self.overdue.recur(now, Duration::MAX)
    }

    fn is_often_late(&self, now: Instant) -> bool {
        let (mut judged, mut weight, mut age, mut latest) = (0_usize, 0, Duration::ZERO, None);
        // The longest silence so far before the latest late burst, and the longest that followed another.
        let (mut silence, mut between) = (Duration::ZERO, Duration::ZERO);
        let mut is_crowded = false;
        for burst in &self.bursts {
            if age >= SPAN {
                break;
            }
            if burst.left != Left::OnTime {
                is_crowded |= burst.left == Left::Crowded && age < FORGIVEN_AFTER;
                weight += if burst.after < PAUSE { 1 } else { FEWEST_LATE };
                (latest, between) = (latest.or(Some(age)), silence);
            }
            if latest.is_some() {
                silence = silence.max(burst.after);
            }
            (judged, age) = (judged + 1, age + burst.after.min(PAUSE));
        }
        // A host that was late again after it had been forgiven must be on time, or silent for twice as long.
        let stands = |age| match between < FORGIVEN_AFTER {
            true => now < self.last_late + FORGIVEN_AFTER,
            false => age < FORGIVEN_AFTER && now < self.last + 2 * between,
        };
        weight >= FEWEST_LATE.max(judged.div_ceil(LATE_ONE_IN)) && (is_crowded || latest.is_some_and(stands))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One burst for each letter, `x` for a late one. Returns the verdict as each next one is due.
    fn verdicts(every: Duration, bursts: &str) -> String {
        let (mut punctuality, mut now) = (Punctuality::default(), Instant::ZERO + SPAN);
        let verdict = |burst| {
            punctuality.add(now, if burst == 'x' { Left::Late } else { Left::OnTime });
            now += every;
            if punctuality.is_late(now) { 'x' } else { '.' }
        };
        bursts.chars().map(verdict).collect()
    }

    #[test]
    fn a_quiet_host_is_late_from_its_second_late_burst_until_five_are_on_time() {
        for every_s in [11, 3600] {
            assert_eq!(verdicts(Duration::from_secs(every_s), "..xxxx......"), "...xxxxxxx..");
        }
    }

    #[test]
    fn one_stall_in_a_flow_is_no_verdict() {
        assert_eq!(verdicts(Duration::from_millis(3), "....xx....x."), "..........xx");
    }
}
