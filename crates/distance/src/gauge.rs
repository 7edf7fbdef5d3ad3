//! The round trip to one router, from samples that each take ECMP branches at random.

use crate::Micros;
use evencast_types::LATE_AFTER;
use serde::{Deserialize, Serialize};

/// With two branches each way, this many samples all land on one level once in 250 times at worst.
const TO_RULE_OUT_BRANCHES: u8 = 8;
/// And this many all miss the lowest level once in 300.
const TO_SEE_ALL_BRANCHES: u8 = 20;
const TO_TAKE_A_CENSUS: u32 = 20;
/// From a [`Gauge::late_run`] of this length, a small venue takes the next samples sooner.
pub const RUN_TO_HURRY: u8 = 3;
/// And from this one, a sender says that the route may have changed.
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
    /// How often a way has come back to a slower level, as no stall does.
    recurrences: u8,
    /// The most that two samples of one way have differed by, where that was no accident, and the most in
    /// thousandths of its round trip.
    widest: Micros,
    widest_share: i32,
}

impl Census {
    /// So many samples agree that a way is taken to have one branch until it shows another.
    pub fn is_even(&self) -> bool {
        self.is_taken() && self.deviant * 12 < self.repeats && self.recurrences < 4
    }

    /// The most that branches are taken to add to a way of this length.
    pub fn widest(&self, floor: Micros) -> Micros {
        self.widest.min(Micros(floor.0 / 800 + 1) * self.widest_share)
    }

    pub fn conclusion(&self) -> impl Eq {
        (self.is_even(), self.widest, self.widest_share)
    }

    pub fn is_taken(&self) -> bool {
        self.repeats >= TO_TAKE_A_CENSUS
    }

    pub fn count(&mut self, before: &Gauge, sample: Micros, shift: Shift, after: &Gauge) {
        if let Shift::From(_) = shift {
            self.deviant = self.deviant.saturating_sub(before.run.into());
        } else if before.samples < TO_SEE_ALL_BRANCHES && self.repeats < 4096 {
            self.repeats += 1;
            self.deviant += u32::from((sample - before.floor).abs() > Micros::NOISE);
        }
        if after.is_uneven() && after.samples >= 3 {
            self.widest = self.widest.max(after.width);
            self.widest_share = self.widest_share.max(after.width.0 / (after.floor.0 / 1000 + 1));
            let recurs = before.second.is_some_and(|it| (sample - it).abs() * 2 < Micros::NOISE);
            self.recurrences =
                self.recurrences.saturating_add(u8::from(recurs && after.width > Micros::NOISE * 2));
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Gauge {
    /// The least sample since the route last changed.
    pub floor: Micros,
    /// How far above it samples have been, and how many were.
    width: Micros,
    slow: u8,
    /// The greatest sample since the route last changed that a lower one has followed.
    top: Micros,
    /// One that has differed from the floor, and whether a third level has been met.
    second: Option<Micros>,
    has_three_levels: bool,
    pub samples: u8,
    /// The latest samples that were all above it: how many, and the least of the last two.
    run: u8,
    run_low: Micros,
    pub latest: Micros,
}

impl Gauge {
    pub fn new(rtt: Micros) -> Self {
        Self {
            floor: rtt,
            width: Micros::ZERO,
            slow: 0,
            top: rtt,
            second: None,
            has_three_levels: false,
            samples: 1,
            run: 0,
            run_low: rtt,
            latest: rtt,
        }
    }

    /// Stalls make a few samples slow. Unequal branches make half of them slow, or more.
    pub fn is_uneven(&self) -> bool {
        self.slow >= 2 && u16::from(self.slow) * 4 >= (self.samples - self.run).into()
    }

    /// How much a branch can add.
    pub fn width(&self) -> Micros {
        if self.is_uneven() { self.width } else { Micros::ZERO }
    }

    /// Whether it is taken to have one branch. Samples that may be the start of a rise say nothing of that.
    pub fn is_flat(&self, census: &Census) -> bool {
        let agreeing = (self.samples - self.run).saturating_sub(self.slow.saturating_mul(6));
        !self.is_uneven() && (census.is_even() || agreeing >= TO_RULE_OUT_BRANCHES)
    }

    /// Whether it has met the quickest branch. `fewest` samples guard against a stall.
    pub fn is_sounded(&self, census: &Census, fewest: u8) -> bool {
        // Two branches each way make a range of three levels, and no way has shown a wider one.
        let spans_all =
            self.has_three_levels || (census.repeats > 100 && self.width + Micros::NOISE > census.widest);
        (spans_all && self.is_uneven())
            || self.samples >= if self.is_flat(census) { fewest } else { TO_SEE_ALL_BRANCHES }
    }

    /// How much quicker than the floor a branch that has not been met may be.
    pub fn doubt(&self, census: &Census) -> Micros {
        let widest = census.widest(self.floor);
        match self.is_sounded(census, 1) {
            true => Micros::ZERO,
            false if self.width > Micros::ZERO => self.width.min(widest - self.width).max(Micros::ZERO),
            false => widest,
        }
    }

    /// The most that a sample can be above the floor with no change of route.
    pub fn slack(&self, census: &Census) -> Micros {
        Micros::NOISE
            + match self.is_sounded(census, 1) && self.is_uneven() {
                true => (self.width * 2).min(census.widest.max(self.width)),
                false if self.is_flat(census) => Micros::ZERO,
                false => self.width.max(census.widest),
            }
    }

    pub fn suspects_a_rise(&self, census: &Census) -> bool {
        self.run > 0 && self.latest - self.floor > self.slack(census)
    }

    /// How many samples in a row have been so slow that its peers are plainly late, unless those met a slow branch.
    /// Where a detour has passed for a branch, a rise is believed only after forty.
    pub fn late_run(&self) -> u8 {
        if (self.run_low - self.floor).one_way() > LATE_AFTER { self.run } else { 0 }
    }

    /// A fall counts at once. A rise counts when it has been seen too often for a stall or a slow branch.
    pub fn sample(&mut self, rtt: Micros, census: &Census) -> Shift {
        let (old, slack, is_sounded) = (self.floor, self.slack(census), self.is_sounded(census, 2));
        let previous = std::mem::replace(&mut self.latest, rtt);
        if self.samples == 200 {
            (self.samples, self.slow) = (100, self.slow / 2);
        }
        self.samples += 1;
        let differs = |level: Micros| (rtt - level).abs() > Micros::NOISE;
        if differs(old) {
            self.has_three_levels |= self.second.is_some_and(differs);
            self.second.get_or_insert(old.max(rtt));
        }
        if rtt > old + Micros::NOISE {
            self.run_low = if self.run == 0 { rtt } else { self.run_low.min(rtt) };
            self.run += 1;
            let is_plain =
                self.run >= 2 && rtt.min(previous) > old + slack && (is_sounded || census.is_even());
            if is_plain || self.run >= 2 * TO_SEE_ALL_BRANCHES {
                self.restart(if is_plain { rtt.min(previous) } else { self.run_low }, self.run.max(2));
                return Shift::From(old);
            }
            return if rtt > old + slack { Shift::Suspected } else { Shift::None };
        }
        if self.run > 0 {
            self.top = self.top.max(previous);
            self.slow = (self.slow + std::mem::take(&mut self.run)).min(self.samples);
        }
        self.floor = old.min(rtt);
        if rtt < old - Micros::NOISE {
            if is_sounded && (!self.is_uneven() || rtt < old - slack) {
                self.restart(rtt, 1);
                return Shift::From(old);
            }
            self.slow = self.slow.max(self.samples.min(2 * TO_SEE_ALL_BRANCHES) - 1);
        }
        if self.slow > 0 {
            self.width = self.width.max(self.top - self.floor);
        }
        Shift::None
    }

    pub fn learn_from(&mut self, twin: &Self) {
        let samples = twin.samples - twin.run;
        if samples > self.samples {
            *self = Self { floor: self.floor, latest: self.latest, samples, run: 0, ..*twin };
        }
    }

    /// The new route is taken to have the old one's branches.
    fn restart(&mut self, floor: Micros, samples: u8) {
        let (width, slow) =
            if self.is_uneven() { (self.width, 2.max(samples / 2)) } else { (Micros::ZERO, 0) };
        *self = Self { width, slow, samples, ..Self::new(floor) };
    }
}
