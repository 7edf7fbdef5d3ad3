//! Sees one host's clock move against another's, from the two one-way delays between them.
//!
//! When the far clock gains, the way there seems longer and the way back as much shorter. A queue or a new route
//! changes their sum instead. So the move lies between what the two ways say, and is believed while their sum stays.
//!
//! Queues that trade places between the two ways look like a move too. So a move is obeyed at once, but is taken back
//! if it is contradicted before it has lasted.
//!
//! Routes that trade places look like a sudden move, and last. Only the time sources can tell the two apart, so such a jump
//! is taken back once both have measured their clocks afresh, and still bound them by less.

use std::time::Duration;

use evencast_types::Instant;
use serde::{Deserialize, Serialize};

use super::clock::{micros, span_of};

/// The quickest delays of a second vary by no more than this.
const NOISE_NS: i64 = 100_000;
/// A smaller move is not reported, and a smaller change in the sum is no new route.
const LEAST_NS: u64 = 300_000;
/// A machine that is moved may get a slightly different route. The sum stays if it changes this many times less.
const MOVE_OVER_ROUTE: u64 = 4;
/// A new sum that has lasted this long is a new route.
const NEW_ROUTE_AFTER: Duration = Duration::from_secs(3);
/// Queues do not keep the sum still for this long.
const LASTING_AFTER: Duration = Duration::from_secs(8);
/// The quickest delays are of both sides of a step for this long.
pub(crate) const MIXED_FOR: Duration = Duration::from_secs(2);
/// Two of a time daemon's longest polls. A clock that then stays where it has moved to has its source's word.
const FORGIVEN_AFTER: Duration = Duration::from_secs(2100);

/// A time daemon may pass over one odd measurement, and one may have been under way.
const CHECKS_TO_REFUTE: u32 = 3;
/// By then its bound shows at least this part of a true move.
const JUMP_OVER_BOUNDS: u32 = 4;

/// The two delays, each by its receiver's clock less its sender's.
#[derive(Clone, Copy)]
pub(crate) struct Crossing {
    pub there_ns: i64,
    pub back_ns: i64,
    /// The sum of the two time sources' bounds.
    pub bounds: Duration,
    /// How often each source has measured its clock.
    pub checks: [u32; 2],
}

impl Crossing {
    fn sum_ns(self) -> i64 {
        self.there_ns.saturating_add(self.back_ns)
    }
}

/// A figure, and since when it has stayed near that.
#[derive(Default)]
struct Steady(i64, Instant);

impl Steady {
    /// How long it has now stayed.
    fn observe(&mut self, now: Instant, ns: i64) -> Duration {
        if ns.abs_diff(self.0) > LEAST_NS {
            *self = Self(ns, now);
        }
        now - self.1
    }
}

/// What outlasts a restart. An owner stores it, so its fields are a file's format.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedDrift {
    there_ns: i64,
    back_ns: i64,
    bounds_us: u32,
    moved_ns: i64,
    lasting_ns: i64,
    jumped_ns: i64,
}

#[derive(Default)]
pub(crate) struct Drift {
    /// What the delays would be if no clock had moved.
    base: Option<Crossing>,
    moved_ns: i64,
    /// What that was when the sum had last stayed for long, and when the sum last strayed.
    lasting_ns: i64,
    strayed_at: Instant,
    sum: Steady,
    rest: Steady,
    /// How much of the move came in jumps, and the sources' checks when it last changed.
    jumped: (i64, [u32; 2]),
    mixed_until: Instant,
}

impl Drift {
    pub fn save(&self) -> Option<SavedDrift> {
        let Crossing { there_ns, back_ns, bounds, .. } = self.base?;
        let Self { moved_ns, lasting_ns, jumped: (jumped_ns, _), .. } = *self;
        Some(SavedDrift { there_ns, back_ns, bounds_us: micros(bounds), moved_ns, lasting_ns, jumped_ns })
    }

    /// Every wait begins again, and so does the count of the sources' checks.
    pub fn recall(now: Instant, saved: SavedDrift) -> Self {
        let SavedDrift { there_ns, back_ns, bounds_us, moved_ns, lasting_ns, jumped_ns } = saved;
        let (bounds, checks) = (Duration::from_micros(bounds_us.into()), [u32::MAX; 2]);
        Self {
            base: Some(Crossing { there_ns, back_ns, bounds, checks }),
            moved_ns,
            lasting_ns,
            strayed_at: now,
            rest: Steady(moved_ns, now),
            jumped: (jumped_ns, checks),
            ..Self::default()
        }
    }

    /// The near clock has been seen to step back by this much. Returns whether that is a move.
    pub fn handle_step(&mut self, now: Instant, ns: i64) -> bool {
        let is_move = self.base.is_some() && ns.unsigned_abs() > LEAST_NS;
        if is_move {
            (self.moved_ns, self.jumped.0) =
                (self.moved_ns.saturating_add(ns), self.jumped.0.saturating_add(ns));
            self.mixed_until = now + MIXED_FOR;
        }
        is_move
    }

    pub fn observe(&mut self, now: Instant, seen: Crossing) {
        if now < self.mixed_until {
            return;
        }
        // Clocks by which a datagram comes before it has left are wrong already, and nothing to go by.
        if self.base.is_none() && span_of(seen.there_ns.min(seen.back_ns).saturating_neg()) > seen.bounds {
            return;
        }
        let base = self.base.get_or_insert_with(|| {
            self.strayed_at = now;
            seen
        });
        let by_there = seen.there_ns.saturating_sub(base.there_ns);
        let by_back = base.back_ns.saturating_sub(seen.back_ns);
        let (least, most) = (by_there.min(by_back), by_there.max(by_back));
        let nearest_to = |ns: i64| ns.clamp(least.saturating_sub(NOISE_NS), most.saturating_add(NOISE_NS));
        let (before_ns, moved_ns) = (self.moved_ns, nearest_to(self.moved_ns));
        let stays_beside = |move_ns: u64| most.abs_diff(least) <= LEAST_NS.max(move_ns / MOVE_OVER_ROUTE);
        if stays_beside(moved_ns.abs_diff(self.moved_ns)) {
            self.moved_ns = moved_ns;
        } else {
            // A smaller sum shows that the base held a queue, which a larger one does not.
            let fitting_ns =
                if seen.sum_ns() < base.sum_ns() { nearest_to(self.lasting_ns) } else { moved_ns };
            let (lasting_ns, so_far_ns) = (self.lasting_ns, self.moved_ns);
            self.moved_ns = fitting_ns.clamp(lasting_ns.min(so_far_ns), lasting_ns.max(so_far_ns));
        }
        if !stays_beside(self.moved_ns.abs_diff(self.lasting_ns)) {
            self.strayed_at = now;
        } else if now - self.strayed_at >= LASTING_AFTER {
            self.lasting_ns = self.moved_ns;
        }

        // A clock that its source has drawn in has moved towards the truth, and not away from it.
        let is_corrected = seen.bounds < base.bounds / 2
            && Duration::from_nanos(self.moved_ns.unsigned_abs()) <= base.bounds + seen.bounds;
        let is_new_route = self.sum.observe(now, seen.sum_ns()) >= NEW_ROUTE_AFTER
            && seen.sum_ns().abs_diff(base.sum_ns()) > LEAST_NS;
        let rested = self.rest.observe(now, self.moved_ns);

        let (jumped_ns, checks) = &mut self.jumped;
        if self.moved_ns.abs_diff(before_ns) > LEAST_NS {
            *jumped_ns = jumped_ns.saturating_add(self.moved_ns.saturating_sub(before_ns));
        }
        *jumped_ns = (*jumped_ns).clamp(self.moved_ns.min(0), self.moved_ns.max(0));
        // A host that restarts counts from zero again.
        *checks = [0, 1].map(|it| seen.checks[it].min(if rested.is_zero() { u32::MAX } else { checks[it] }));
        let is_refuted = (0..2).all(|it| seen.checks[it] - checks[it] >= CHECKS_TO_REFUTE)
            && Duration::from_nanos(jumped_ns.unsigned_abs()) > base.bounds + seen.bounds * JUMP_OVER_BOUNDS;

        if rested >= FORGIVEN_AFTER || is_corrected {
            (*base, self.moved_ns, self.lasting_ns, self.rest) = (seen, 0, 0, Steady(0, now));
        } else if is_new_route || is_refuted {
            if is_refuted {
                self.moved_ns -= std::mem::take(jumped_ns);
                self.lasting_ns = self.moved_ns;
            }
            base.there_ns = seen.there_ns.saturating_sub(self.moved_ns);
            base.back_ns = seen.back_ns.saturating_add(self.moved_ns);
        }
    }

    /// How far the far clock has gained, erring high.
    pub fn moved_ns(&self) -> i64 {
        let ns = self.moved_ns.saturating_add(NOISE_NS * self.moved_ns.signum());
        if ns.unsigned_abs() > LEAST_NS { ns } else { 0 }
    }
}

/// How far this host's clock has gained, given how far each of the others has gained on it. It goes by most
/// clocks, its own among them, and on a tie takes its own to be the one ahead.
pub(crate) fn own_gain_ns(others_ns: impl Iterator<Item = i64>) -> i64 {
    let mut all: Vec<_> = others_ns.chain([0]).collect();
    let middle = (all.len() - 1) / 2;
    all.select_nth_unstable(middle).1.saturating_neg()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Ways of 30 and 50 ms.
    #[derive(Default)]
    struct Pair {
        drift: Drift,
        now: Instant,
        bounds_us: u64,
        /// Which of the two sources measure their clocks, once a second.
        are_checking: [bool; 2],
        checks: [u32; 2],
    }

    impl Pair {
        /// For each tenth of a second, `change` gives the far clock's gain and what is added to each way, in us.
        fn run(&mut self, seconds: i64, change: impl Fn(i64) -> (i64, i64, i64)) -> i64 {
            for tenth in 0..seconds * 10 {
                let ((gain, there, back), jitter) = (change(tenth), tenth * 37 % 60);
                self.now += Duration::from_millis(100);
                self.checks =
                    [0, 1].map(|it| self.checks[it] + u32::from(self.are_checking[it] && tenth % 10 == 9));
                let crossing = Crossing {
                    checks: self.checks,
                    there_ns: (30_000 + gain + there + jitter) * 1000,
                    back_ns: (50_000 - gain + back + 60 - jitter) * 1000,
                    bounds: Duration::from_micros(self.bounds_us),
                };
                self.drift.observe(self.now, crossing);
            }
            self.drift.moved_ns() / 1000
        }
    }

    fn settled(bounds_us: u64) -> Pair {
        let mut pair = Pair { bounds_us, ..Pair::default() };
        assert_eq!(pair.run(5, |_| (0, 0, 0)), 0);
        pair
    }

    #[test]
    fn queues_and_new_routes_move_no_clock_and_hide_no_move() {
        let mut pair = settled(200);
        assert_eq!(pair.run(600, |tenth| (0, tenth / 50 % 2 * 28_000, tenth / 170 % 2 * -9000)), 0);
        assert_eq!(pair.run(5, |_| (0, 4000, 0)), 0);
        for (there, back) in [(4000, 0), (4000, 20_000), (4000, 0), (34_000, 0)] {
            assert!(pair.run(5, |_| (15_000, there, back)).abs_diff(15_000) < 200);
        }
        assert_eq!(pair.run(1, |_| (0, 34_000, 0)), 0);
    }

    /// Queues that come and go in both ways can trade places, which looks like a move for as long as it lasts.
    #[test]
    fn a_busy_spell_leaves_no_move_behind() {
        let is_left_moved = |&seed: &u64| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let queues: Vec<[i64; 2]> =
                (0..30).map(|_| [(); 2].map(|()| rng.random_range(0..3000))).collect();
            let mut pair = Pair { bounds_us: 800, ..Pair::default() };
            pair.run(30, |tenth| (0, queues[tenth as usize / 10][0], queues[tenth as usize / 10][1]));
            pair.run(10, |_| (0, 0, 0)) != 0
        };
        assert_eq!((0..200).filter(is_left_moved).count(), 0);
    }

    #[test]
    fn a_shorter_route_takes_back_no_move_that_has_lasted() {
        let mut pair = settled(200);
        pair.run(10, |tenth| (4000, tenth / 10 % 2 * 700, 0));
        assert!(pair.run(10, |_| (4000, -9000, 0)).abs_diff(4000) < 200);
    }

    #[test]
    fn a_smeared_leap_second_is_followed_for_as_long_as_it_lasts() {
        let gain_us = |tenth| tenth * 1_000_000 / 864_000;
        assert!(settled(200).run(7200, |tenth| (gain_us(tenth), 0, 0)).abs_diff(gain_us(72_000)) < 200);
    }

    #[test]
    fn a_move_is_forgiven_once_the_sources_vouch_for_it() {
        let mut lasting = settled(200);
        assert!(lasting.run(2000, |_| (-4000, 0, 0)) < -3800);
        assert_eq!(lasting.run(200, |_| (-4000, 0, 0)), 0);

        let mut wrong_from_the_start = Pair::default();
        wrong_from_the_start.run(5, |_| (900_000, 0, 0));
        assert_eq!(wrong_from_the_start.run(5, |_| (0, 0, 0)), 0);

        let mut corrected = settled(8000);
        assert!(corrected.run(5, |_| (-7000, 0, 0)) < -6800);
        corrected.bounds_us = 200;
        assert_eq!(corrected.run(1, |_| (-7000, 0, 0)), 0);
    }

    #[test]
    fn a_jump_is_taken_back_only_if_both_sources_have_looked_again_and_found_nothing() {
        let moved_us = |are_checking, bounds_us| {
            Pair { are_checking, bounds_us, ..settled(200) }.run(5, |_| (0, -20_000, 20_000))
        };
        assert_eq!(moved_us([true; 2], 200), 0);
        for (are_checking, bounds_us) in [([true, false], 200), ([false, true], 200), ([true; 2], 20_200)] {
            assert!(moved_us(are_checking, bounds_us) < -19_800);
        }
    }

    #[test]
    fn sources_that_smear_a_leap_second_do_not_talk_it_away() {
        let mut pair = Pair { are_checking: [true; 2], ..settled(200) };
        assert!(pair.run(720, |tenth| (tenth, 0, 0)).abs_diff(7200) < 200);
    }

    #[test]
    fn most_clocks_decide_whose_has_moved() {
        let gain = |others: &[i64]| own_gain_ns(others.iter().copied());
        assert_eq!(
            [gain(&[]), gain(&[9]), gain(&[-9]), gain(&[-9, 0]), gain(&[9, 9, 0, 9])],
            [0, 0, 9, 0, -9]
        );
    }
}
