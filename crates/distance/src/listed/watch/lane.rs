//! One watcher's share of the probes that all of a router's watchers may send it.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::line::SITES_ABREAST;
use crate::listed::pools::{SURGE, SURGE_AT_FIRST_SIGHT};
use crate::probe::BETWEEN_TRIES;

/// A flood that lets one probe in a hundred through stops this many of theirs in a row once in 23,000 times.
const CALM_LEASE: f64 = 1000.0;
/// It stops the second number of one watcher's once in 20 times. One that cannot hear the others needs the first.
const FLOOD_LEASES: [f64; 2] = [1500.0, 300.0];
/// Where watchers may surge, no lease is shorter than those counts take without that.
const SHORTEST_LEASES: [Duration; 2] = [Duration::from_secs(40), Duration::from_secs(49)];
/// An answer after so many silences shows a flood.
pub(super) const LEAK_AFTER: u32 = 10;
const FLOOD_LASTS: Duration = Duration::from_secs(120);
/// A look that still meets silence renews the surge within this time.
const HUSH_LASTS: Duration = Duration::from_secs(2);
/// Linux lets one prober have six errors at once, and then one a second. The rest are left to this node's other probes.
pub(super) const ERRORS: (u32, Duration) = (3, Duration::from_millis(1150));

/// Of a budget, this much goes to first sights while any is awaited.
const LINES_PART: f64 = 0.8;

/// Those who share a lane.
#[derive(Clone, Copy)]
pub(super) struct Crew {
    pub seats: usize,
    /// Most of the lot's watchers have been heard from.
    pub has_quorum: bool,
    /// How many such lanes are taken to be pressing on alike, each of which would tell of a leak.
    pub tellers: usize,
    /// The part of a whole budget that they have.
    pub share: f64,
    /// The sites whose questions wait for it.
    pub sites: usize,
    pub is_tiny: bool,
    /// What the router's senders leave its watchers: as a rule, and through a flood.
    pub pools: [f64; 2],
    /// They are the front of a [line](super::line), and not all of the watchers.
    pub is_front: bool,
    /// The router answers echoes. One that limits all its replies would lose those too, and is never asked at a surge.
    pub may_surge: bool,
}

#[derive(Default)]
pub(super) struct Lane {
    free_at: Instant,
    /// The same for the front of a line, and until when the other probes leave most of the budget to that.
    line_at: Instant,
    yields_until: Instant,
    /// When the router has all its errors to spare again.
    rested_at: Instant,
    /// The other watchers that have told of a leak, and until when that counts: at this router, and at any that may be it.
    leaks: Vec<(NodeId, Instant)>,
    nearby: Vec<(NodeId, Instant)>,
    /// The same for this watcher's own last leak, and when it may tell of another.
    leaks_until: Instant,
    tell_at: Instant,
    /// Until then, a route that was whole ends in silence.
    hushed_until: Instant,
    pub silences: Silences,
}

/// Counts the probes that have pressed on and drawn nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Silences {
    pub own: u32,
    /// With those that the others are taken to have sent meanwhile.
    all: u32,
}

impl Silences {
    pub fn count(&mut self, crew: Crew) {
        (self.own, self.all) = (self.own.wrapping_add(1), self.all.wrapping_add(crew.tellers.max(1) as u32));
    }
}

impl Lane {
    pub fn free_at(&self) -> Instant {
        self.free_at.max(self.rested_at - ERRORS.1 * (ERRORS.0 - 1))
    }

    pub fn line_at(&self) -> Instant {
        self.line_at.max(self.rested_at - ERRORS.1 * (ERRORS.0 - 1))
    }

    pub fn yield_to_line(&mut self, until: Instant) {
        self.yields_until = until;
    }

    pub fn has_a_line(&self, now: Instant) -> bool {
        now < self.yields_until
    }

    pub fn is_flooded(&self, now: Instant) -> bool {
        self.has_leaked(now) || self.leaks.iter().any(|it| now < it.1)
    }

    pub fn may_be_flooded(&self, now: Instant) -> bool {
        self.nearby.iter().any(|it| now < it.1)
    }

    pub fn has_leaked(&self, now: Instant) -> bool {
        now < self.leaks_until
    }

    /// A site that has moved has no leak from its anchor to show the flood, so the silence must do.
    pub fn hush(&mut self, now: Instant) {
        self.hushed_until = now + HUSH_LASTS;
    }

    /// Only silence that this watcher meets itself counts, so nobody's word brings a surge on a router. The front of a line
    /// stops at its first answer.
    fn surges(&self, now: Instant, crew: Crew) -> bool {
        crew.may_surge && (self.has_leaked(now) || now < self.hushed_until || crew.is_front)
    }

    /// The pool for pressing on. It grows with the square of the watchers that tell of leaks, so that a few liars
    /// cannot raise it far for each site that they own. In a tiny venue one is enough, since there everyone knows which lots share a router.
    fn pool(&self, now: Instant, crew: Crew, leaks: &[(NodeId, Instant)]) -> f64 {
        let told = leaks.iter().filter(|it| now < it.1).count() as f64 / (crew.seats / 3 + 1) as f64;
        let [calm, flood] = crew.pools;
        let is_sure = self.has_leaked(now) || self.surges(now, crew) || (crew.is_tiny && told > 0.0);
        calm + (flood - calm) * if is_sure { 1.0 } else { (told.powi(2) * crew.sites as f64).min(1.0) }
    }

    /// A word is enough to open a line, and the sites of many lots may have moved behind one router. So until it has had a
    /// leak of its own, a front has only as much as its lot's sites can use.
    fn surge(&self, now: Instant, crew: Crew) -> f64 {
        match crew.is_front {
            true if self.has_leaked(now) => SURGE_AT_FIRST_SIGHT,
            true => SURGE_AT_FIRST_SIGHT * (crew.sites as f64 / SITES_ABREAST as f64).min(1.0),
            false => SURGE,
        }
    }

    /// Books one probe. `jitter` is near 1.
    pub fn take(&mut self, now: Instant, crew: Crew, jitter: f64) {
        let (pool, surges) = (self.pool(now, crew, &self.nearby), self.surges(now, crew));
        let surge = self.surge(now, crew);
        let (part, free_at) = match (crew.is_front, self.has_a_line(now)) {
            (true, _) => (LINES_PART, &mut self.line_at),
            (false, true) => (1.0 - LINES_PART, &mut self.free_at),
            (false, false) => (1.0, &mut self.free_at),
        };
        let gap = Duration::from_secs_f64(crew.seats as f64 / (pool * crew.share * part) * jitter);
        *free_at = now.max(*free_at)
            + if surges { gap.div_f64(surge / crew.pools[1]).max(BETWEEN_TRIES) } else { gap };
    }

    /// Books one at the full pace of a flood, for a question that needs only a few dozen.
    pub fn take_in_haste(&mut self, now: Instant, crew: Crew, jitter: f64) {
        self.take(now, crew, jitter * self.pool(now, crew, &self.nearby) / crew.pools[1]);
    }

    /// The last probe went past the router.
    pub fn refund(&mut self, now: Instant) {
        self.free_at = now;
    }

    pub fn count_error(&mut self, now: Instant) {
        self.rested_at = self.rested_at.max(now) + ERRORS.1;
    }

    pub fn hear_of_leak(&mut self, now: Instant, from: NodeId) {
        renew(&mut self.leaks, now, from);
        self.hear_of_leak_nearby(now, from);
    }

    pub fn hear_of_leak_nearby(&mut self, now: Instant, from: NodeId) {
        renew(&mut self.nearby, now, from);
    }

    /// True if the other watchers are to be told.
    pub fn count_leak(&mut self, now: Instant) -> bool {
        self.leaks_until = now + FLOOD_LASTS;
        let is_news = now >= self.tell_at;
        if is_news {
            self.tell_at = now + FLOOD_LASTS / 4;
        }
        is_news
    }

    /// How much of its patience a watcher has used on one question, which has met `own` silences. The lane had counted
    /// `before` when that began. Until something leaks, every silence of every watcher counts against all questions.
    pub fn patience_used(&self, now: Instant, crew: Crew, own: u32, before: Silences) -> f64 {
        if !self.is_flooded(now) {
            return f64::from(self.silences.all.wrapping_sub(before.all)) / CALM_LEASE;
        }
        // A lease takes as long at any pace, so false word of a leak does not stretch it.
        let pace = self.pool(now, crew, &self.leaks) / crew.pools[1];
        let pace = if self.surges(now, crew) { pace * SURGE / crew.pools[1] } else { pace };
        f64::from(own) / FLOOD_LEASES[usize::from(crew.has_quorum)] / pace
    }

    /// The most of its patience that a watcher can have used on a question that it began to press `since` then.
    pub fn most_patience_used(&self, now: Instant, since: Instant) -> f64 {
        let lease = SHORTEST_LEASES[usize::from(self.is_flooded(now))];
        if since < self.hushed_until { (now - since).div_duration_f64(lease) } else { f64::INFINITY }
    }
}

fn renew(leaks: &mut Vec<(NodeId, Instant)>, now: Instant, from: NodeId) {
    leaks.retain(|it| it.0 != from && now < it.1);
    leaks.push((from, now + FLOOD_LASTS));
}

#[cfg(test)]
mod tests {
    use super::*;

    const CREW: Crew = Crew {
        seats: 31,
        has_quorum: true,
        tellers: 26,
        share: 1.0,
        sites: 1,
        is_tiny: false,
        pools: [30.0, 190.0],
        is_front: false,
        may_surge: false,
    };

    /// The probes a second of all 31 while they press on, and the seconds until the lease lapses.
    fn press(told_by: u16) -> (u32, u64) {
        let (mut lane, mut now) = (Lane::default(), Instant::ZERO);
        (0..told_by).for_each(|id| (0..3).for_each(|_| lane.hear_of_leak(now, NodeId(id))));
        while lane.patience_used(now, CREW, lane.silences.own, Silences::default()) < 1.0 {
            lane.take(now, CREW, 1.0);
            lane.silences.count(CREW);
            now = lane.free_at();
        }
        let seconds = (now - Instant::ZERO).as_secs_f64();
        ((f64::from(lane.silences.own) * 31.0 / seconds).round() as u32, seconds.round() as u64)
    }

    #[test]
    fn word_of_a_leak_gives_a_line_no_more_probes_than_its_sites_can_use() {
        let probes_a_second = |sites| {
            let (mut lane, mut now) = (Lane::default(), Instant::ZERO);
            let crew = Crew { sites, is_front: true, may_surge: true, ..CREW };
            lane.hear_of_leak(now, NodeId(0));
            for _ in 0..100 {
                lane.take(now, crew, 1.0);
                now = lane.line_at();
            }
            (100.0 * crew.seats as f64 / (now - Instant::ZERO).as_secs_f64()).round() as u32
        };
        assert_eq!([1, 4, 16, 50].map(probes_a_second), [55, 220, 880, 880]);
    }

    #[test]
    fn word_of_a_leak_from_a_few_only_doubles_the_pace_and_the_lease_never_takes_over_a_minute() {
        assert_eq!([0, 5, 16, 30].map(press), [(30, 40), (63, 49), (190, 49), (190, 49)]);
    }
}
