//! The round trip to one router, from samples that each take ECMP branches at random, and of which some come late.

use evencast_types::LATE_AFTER;
use serde::{Deserialize, Serialize};

use crate::level::{self, KEPT, TO_RECUR};
use crate::{Micros, NOTICEABLE};

/// With two branches each way, this many samples all land on one level once in 250 times at worst.
const TO_RULE_OUT_BRANCHES: u8 = 8;
/// And this many all miss the lowest level once in 300.
const TO_SEE_ALL_BRANCHES: u8 = 20;
/// A router that holds one reply in five holds this many in a row once in 3,000 times, and twice as many never.
const TO_RULE_OUT_CHANCE: u8 = 5;
const TO_TAKE_A_CENSUS: u32 = 20;
/// After a [`Gauge::late_run`] of this length, the flow that gave the floor is tried again. A lesser rise waits longer,
/// since true branches give such runs all the time, and a repeat finds no quicker one.
const RUN_TO_REPEAT: u8 = 2;
/// From a [`Gauge::late_run`] of this length, a sender says that the route may have changed.
pub const RUN_TO_DOUBT: u8 = 12;

/// What a sample has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shift {
    None,
    /// It may be the first sign of a rise.
    Suspected,
    /// The route has changed. It had this round trip.
    From(Micros),
}

/// What all of this node's ways together say about ECMP.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    repeats: u32,
    deviant: u32,
    /// The three widest gaps between branches that ways have shown, and the same in thousandths of their round trips.
    /// The last of each counts, since among a thousand ways chance makes a level or two.
    widest: [i32; 3],
    widest_share: [i32; 3],
}

impl Census {
    /// So many samples agree that a way is taken to have one branch until it shows another.
    pub fn is_even(&self) -> bool {
        self.is_taken() && self.deviant * 12 < self.repeats && self.gap() == Micros::ZERO
    }

    fn gap(&self) -> Micros {
        Micros(self.widest[2])
    }

    /// The most that branches are taken to add to a way of this length.
    pub fn widest(&self, floor: Micros) -> Micros {
        self.gap().min(Micros(floor.0 / 800 + 1) * self.widest_share[2])
    }

    pub fn conclusion(&self) -> impl Eq + use<> {
        (self.is_even(), self.is_taken(), self.gap(), self.widest_share[2])
    }

    pub fn is_taken(&self) -> bool {
        self.repeats >= TO_TAKE_A_CENSUS
    }

    pub fn is_ample(&self) -> bool {
        self.repeats >= 4 * TO_TAKE_A_CENSUS
    }

    pub fn count(&mut self, before: &Gauge, sample: Micros, shift: Shift, after: &Gauge) {
        if let Shift::From(_) = shift {
            self.deviant = self.deviant.saturating_sub(before.run.into());
        } else if before.samples < TO_SEE_ALL_BRANCHES {
            self.repeats = self.repeats.saturating_add(1);
            self.deviant += u32::from((sample - before.floor).abs() > Micros::NOISE);
            let is_news = !before.has_recurred || after.width > before.width + Micros::NOISE;
            if after.has_recurred && is_news && after.keeps_to_levels() {
                let share = after.width.0 / (after.floor.0 / 1000 + 1);
                for (widest, new) in [(&mut self.widest, after.width.0), (&mut self.widest_share, share)] {
                    widest[2] = widest[2].max(new);
                    widest.sort_unstable_by(|a, b| b.cmp(a));
                }
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Gauge {
    /// The least sample since the route last changed, and how many there have been.
    pub floor: Micros,
    pub samples: u8,
    pub latest: Micros,
    /// The newest first.
    recent: [Micros; KEPT],
    /// How many have agreed with the floor.
    agreeing: u8,
    /// How far above the floor its branches lie, and whether its own samples prove that.
    width: Micros,
    has_recurred: bool,
    /// The latest samples that were all above the floor: how many, and the least.
    run: u8,
    run_low: Micros,
}

impl Gauge {
    pub fn new(rtt: Micros) -> Self {
        Self {
            floor: rtt,
            samples: 1,
            latest: rtt,
            recent: [rtt; KEPT],
            agreeing: 1,
            width: Micros::ZERO,
            has_recurred: false,
            run: 0,
            run_low: rtt,
        }
    }

    fn recent(&self) -> &[Micros] {
        &self.recent[..KEPT.min(self.samples.into())]
    }

    /// Whether most of its slower samples recur. Among many held replies, three agree by chance now and then.
    fn keeps_to_levels(&self) -> bool {
        let slower = || self.recent().iter().filter(|&&it| it > self.floor + Micros::NOISE);
        2 * slower().filter(|&&it| level::recurs(it, self.recent())).count() > slower().count()
    }

    pub fn is_uneven(&self) -> bool {
        self.width > Micros::ZERO
    }

    /// How much a branch can add.
    pub fn width(&self) -> Micros {
        self.width
    }

    /// Whether the floor is more than one reply, which may have been held.
    pub fn is_borne_out(&self) -> bool {
        self.agreeing >= 2 || self.is_uneven() || self.samples >= TO_RULE_OUT_CHANCE
    }

    /// Whether it is taken to have one branch.
    pub fn is_flat(&self, census: &Census) -> bool {
        !self.is_uneven() && (census.is_even() || self.agreeing >= TO_RULE_OUT_BRANCHES)
    }

    /// Whether it has met the quickest branch. `fewest` samples guard against a stall.
    pub fn is_sounded(&self, census: &Census, fewest: u8) -> bool {
        // Two branches each way make a range of three levels, and no way has shown a wider one.
        let is_between = |it: &Micros| (it.0 - self.floor.0 - self.width.0 / 2).abs() * 2 < Micros::NOISE.0;
        let has_three_levels = || self.width > Micros::NOISE * 2 && self.recent().iter().any(is_between);
        let is_widest = census.repeats > 100 && self.width + Micros::NOISE > census.gap();
        (self.is_uneven() && (is_widest || has_three_levels()))
            || self.samples >= if self.is_flat(census) { fewest } else { TO_SEE_ALL_BRANCHES }
    }

    /// How much quicker than the floor a branch that has not been met may be.
    pub fn doubt(&self, census: &Census) -> Micros {
        let widest = census.widest(self.floor);
        match self.is_sounded(census, 1) {
            true => Micros::ZERO,
            false if self.is_uneven() => self.width.min(widest - self.width).max(Micros::ZERO),
            false => widest,
        }
    }

    /// The most that a sample can be above the floor with no change of route.
    pub fn slack(&self, census: &Census) -> Micros {
        Micros::NOISE
            + match self.is_sounded(census, 1) && self.is_uneven() {
                true => (self.width * 2).min(census.gap().max(self.width)),
                false if self.is_flat(census) => Micros::ZERO,
                false => self.width.max(census.gap()),
            }
    }

    pub fn suspects_a_rise(&self, census: &Census) -> bool {
        self.run > 0 && self.latest - self.floor > self.slack(census)
    }

    /// How many samples in a row have been so slow that its peers are plainly late, unless those met a slow branch.
    /// Where a detour has passed for a branch and no flow can be repeated, a rise is believed only after forty.
    pub fn late_run(&self) -> u8 {
        let is_late = |rtt: Micros| (rtt - self.floor).one_way() > LATE_AFTER;
        // A run may have begun on a branch that is only a little slower.
        if is_late(self.run_low) {
            self.run
        } else {
            self.recent().iter().take_while(|&&it| is_late(it)).count() as u8
        }
    }

    /// A branch is chosen by the flow, and a route is not. So only the flow that gave the floor can tell them apart.
    pub fn wants_a_repeat(&self) -> bool {
        self.late_run() >= RUN_TO_REPEAT || self.run >= TO_SEE_ALL_BRANCHES
    }

    /// For a surveyed route, where a fall can still pass for a branch. That is the open bug 206.6.
    pub fn sample(&mut self, rtt: Micros, census: &Census) -> Shift {
        self.weigh(rtt, 0, census, false)
    }

    /// A fall counts at once. A rise counts once it recurs, if no branch explains it, or once it has lasted. The latest
    /// `repeats` samples, this one among them, are of the flow that gave the floor.
    pub fn sample_repeated(&mut self, rtt: Micros, repeats: u8, census: &Census) -> Shift {
        self.weigh(rtt, repeats, census, true)
    }

    fn weigh(&mut self, rtt: Micros, repeats: u8, census: &Census, doubts_falls: bool) -> Shift {
        let (old, slack, is_sounded) = (self.floor, self.slack(census), self.is_sounded(census, 2));
        self.recent.rotate_right(1);
        (self.recent[0], self.latest, self.samples) = (rtt, rtt, self.samples.saturating_add(1));
        if rtt > old + Micros::NOISE {
            self.run_low = if self.run == 0 { rtt } else { self.run_low.min(rtt) };
            self.run += 1;
            let beyond = self.recent().iter().take_while(|&&it| it > old + slack).count();
            let beyond = if is_sounded || census.is_even() { beyond } else { 0 };
            let beyond = &self.recent[..beyond.max(repeats.min(self.run).into()).min(KEPT)];
            // A route that creeps has no level, but little is lost if so slight a rise is false.
            let most = old + NOTICEABLE + if repeats > 0 { Micros::NOISE } else { slack };
            let is_slight = beyond.iter().all(|&it| it <= most);
            let has_lasted =
                beyond.len() >= if is_slight { TO_RECUR } else { usize::from(2 * TO_RULE_OUT_CHANCE) };
            let plain = beyond.iter().copied().min().filter(|&it| has_lasted || level::recurs(it, beyond));
            return match plain.or((self.run >= 2 * TO_SEE_ALL_BRANCHES).then_some(self.run_low)) {
                Some(floor) => {
                    self.restart(floor, if plain.is_some() { beyond.len() as u8 } else { self.run })
                }
                None if rtt > old + slack || repeats > 0 => Shift::Suspected,
                None => Shift::None,
            };
        }
        let has_fallen = rtt < old - Micros::NOISE;
        if has_fallen && is_sounded && self.is_borne_out() && (!self.is_uneven() || rtt < old - slack) {
            return self.restart(rtt, 1);
        }
        (self.floor, self.run) = (old.min(rtt), 0);
        self.agreeing = if has_fallen { 1 } else { self.agreeing.saturating_add(1) };
        self.find_branches(census, old, doubts_falls);
        Shift::None
    }

    /// A slower sample has met a branch if it recurs, or if branches are known to add as much. With two each way, the
    /// slowest level is twice as far up as the commonest.
    fn find_branches(&mut self, census: &Census, old_floor: Micros, doubts_falls: bool) {
        let (floor, recent) = (self.floor, self.recent());
        // A level that has not been met since the floor first was may as well be a route that has shortened.
        let since_floor = recent.iter().rposition(|&it| it <= floor + Micros::NOISE).unwrap_or(0);
        let is_current = |level: Micros| recent[..since_floor].iter().any(|&it| level::is_alike(it, level));
        let level = level::all(recent, floor)
            .filter(|&it| !doubts_falls || is_current(it))
            .max()
            .map(|it| it - floor);
        let most = census.widest(floor).max(level.unwrap_or_default() * 2) + Micros::NOISE;
        let gaps = recent.iter().map(|&it| it - floor).filter(|&it| it > Micros::NOISE && it <= most);
        // The width may be an earlier route's, whose floor was on another branch.
        let is_met = recent.iter().any(|&it| (it - old_floor - self.width).abs() <= Micros::NOISE);
        let fall =
            Some(old_floor - floor).filter(|&it| !doubts_falls || (it <= most && is_met)).unwrap_or_default();
        let known = if self.is_uneven() { self.width + fall } else { Micros::ZERO };
        let is_forgotten = recent.len() == KEPT && gaps.clone().next().is_none();
        self.width = if is_forgotten { Micros::ZERO } else { gaps.fold(known, Micros::max) };
        self.has_recurred |= level.is_some();
    }

    pub fn learn_from(&mut self, twin: &Self) {
        let samples = twin.samples - twin.run;
        if samples > self.samples {
            *self = Self { floor: self.floor, latest: self.latest, samples, run: 0, ..*twin };
            self.recent = [self.floor; KEPT];
        }
    }

    /// The latest `samples` are of a new route, which is taken to have the old one's branches.
    fn restart(&mut self, floor: Micros, samples: u8) -> Shift {
        let old = *self;
        *self = Self { floor, samples, agreeing: samples, run: 0, ..old };
        Shift::From(old.floor)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const ROUTE: i32 = 50_000;

    /// Samples each of 500 ways 40 times. One reply in five is held, and `branch` gives what ECMP adds.
    fn gauges(branch: fn(&mut ChaCha8Rng) -> i32) -> (Vec<Gauge>, Census) {
        let (mut rng, mut census) = (ChaCha8Rng::seed_from_u64(1), Census::default());
        let mut draw = || {
            let held = if rng.random_bool(0.2) { rng.random_range(0..32_000) } else { 0 };
            Micros(ROUTE + rng.random_range(0..200) + held + branch(&mut rng))
        };
        let mut gauges: Vec<_> = (0..500).map(|_| Gauge::new(draw())).collect();
        for nth in 0..40 * gauges.len() {
            let (gauge, rtt) = (&mut gauges[nth % 500], draw());
            let (before, shift) = (*gauge, gauge.sample(rtt, &census));
            census.count(&before, rtt, shift, gauge);
            assert!(gauge.floor <= before.floor, "a rise was believed: {before:?}, and then {rtt:?}");
        }
        (gauges, census)
    }

    #[test]
    fn held_replies_make_neither_a_rise_nor_a_branch() {
        let (gauges, census) = gauges(|_| 0);
        assert_eq!(census.widest(Micros(ROUTE)), Micros::ZERO);
        assert!(gauges.iter().filter(|it| it.is_uneven()).count() <= 5);
    }

    #[test]
    fn three_held_replies_that_agree_among_more_that_do_not_show_no_branch() {
        let mut census = Census::default();
        for _ in 0..3 {
            let mut gauge = Gauge::new(Micros(ROUTE));
            for held in [22_000, 11_700, 25_000, 21_000, 11_750, 28_000, 11_800] {
                for rtt in [ROUTE + held, ROUTE].map(Micros) {
                    let (before, shift) = (gauge, gauge.sample(rtt, &census));
                    census.count(&before, rtt, shift, &gauge);
                }
            }
            assert!(gauge.is_uneven());
        }
        assert_eq!(census.widest(Micros(ROUTE)), Micros::ZERO);
    }

    /// The widest branch that three routes show, each of which has such a `branch` and then loses two thirds of its length.
    fn widest_after_falls(branch: i32, sample: fn(&mut Gauge, Micros, &Census) -> Shift) -> Micros {
        let mut census = Census::default();
        for _ in 0..3 {
            let mut gauge = Gauge::new(Micros(3 * ROUTE));
            for route in [3 * ROUTE, ROUTE] {
                for rtt in [0, branch].repeat(3).into_iter().map(|it| Micros(route + it)) {
                    let (before, shift) = (gauge, sample(&mut gauge, rtt, &census));
                    census.count(&before, rtt, shift, &gauge);
                }
            }
        }
        census.widest(Micros(3 * ROUTE))
    }

    #[test]
    fn routes_that_have_shortened_show_no_branch() {
        for branch in [0, 2000] {
            let widest =
                widest_after_falls(branch, |gauge, rtt, census| gauge.sample_repeated(rtt, 0, census));
            assert!(widest <= Micros(branch), "{widest:?}");
        }
    }

    #[test]
    #[should_panic(expected = "open bug 206.6")]
    fn surveyed_routes_that_have_shortened_show_no_branch() {
        assert!(widest_after_falls(2000, Gauge::sample) <= Micros(2000), "open bug 206.6");
    }

    #[test]
    fn branches_are_found_among_held_replies() {
        let (gauges, census) = gauges(|rng| 2000 * (rng.random_range(0..2) + rng.random_range(0..2)));
        assert!(census.widest(Micros(ROUTE)) >= Micros(4000));
        let is_missed = |it: &&Gauge| !it.is_uneven() || it.floor > Micros(ROUTE) + Micros::NOISE;
        assert!(gauges.iter().filter(is_missed).count() <= 5);
    }

    #[test]
    fn a_rise_counts_when_it_recurs_or_has_lasted() {
        let (gauges, census) = gauges(|_| 0);
        for (step, samples) in [(0, 3), (1000, 10)] {
            let mut gauge = *gauges.iter().find(|it| it.run == 0 && !it.is_uneven()).unwrap();
            let is_shift =
                |&nth: &i32| matches!(gauge.sample(Micros(80_000 + step * nth), &census), Shift::From(_));
            assert_eq!((1..).find(is_shift), Some(samples));
        }
    }
}
