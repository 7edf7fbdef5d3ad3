//! Percentiles by nearest rank, of values that may be infinite.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A span in nanoseconds that stands for "never".
pub(crate) const INFINITE: i64 = i64::MAX;

/// Microseconds, to a tenth. `None` is infinite.
pub(crate) fn micros(nanos: i64) -> Option<f64> {
    (nanos != INFINITE).then(|| rounded_micros(nanos as f64))
}

pub(crate) fn rounded_micros(nanos: f64) -> f64 {
    // Adding zero turns -0.0 into 0.0.
    (nanos / 100.0).round() / 10.0 + 0.0
}

pub(crate) fn share(part: u64, whole: u64) -> f64 {
    if whole == 0 { 0.0 } else { part as f64 / whole as f64 }
}

/// `later - earlier`, infinite if `later` is.
pub(crate) fn span(earlier: i64, later: i64) -> i64 {
    if later == INFINITE { INFINITE } else { later - earlier }
}

fn rank(count: u64, per_mille: u64) -> u64 {
    (count * per_mille).div_ceil(1000).max(1)
}

/// Reorders `values`, which must not be empty.
pub(crate) fn percentile(values: &mut [i64], per_mille: u64) -> i64 {
    *values.select_nth_unstable(rank(values.len() as u64, per_mille) as usize - 1).1
}

/// In microseconds. `None` is infinite, or means that `count` is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quantiles {
    pub count: u64,
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Quantiles {
    /// Exact, from nanoseconds and their weights.
    pub fn of(values: impl IntoIterator<Item = (i64, u64)>) -> Self {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_unstable();
        let mut count = 0;
        for (_, weight) in &mut values {
            count += *weight;
            *weight = count;
        }
        Self::from_ranks(count, |rank| values[values.partition_point(|&(_, up_to)| up_to < rank)].0)
    }

    fn from_ranks(count: u64, value_at: impl Fn(u64) -> i64) -> Self {
        let at = |per_mille| if count == 0 { None } else { micros(value_at(rank(count, per_mille))) };
        Self { count, p50: at(500), p90: at(900), p99: at(990), p999: at(999), max: at(1000) }
    }
}

/// More spans than are worth keeping one by one. Its percentiles are at most 0.1% too high.
#[derive(Clone, Debug)]
pub struct Spread {
    finite: Histogram<u64>,
    infinite: u64,
}

impl Default for Spread {
    fn default() -> Self {
        Self { finite: Histogram::new(3).expect("three digits are supported"), infinite: 0 }
    }
}

impl Spread {
    /// A negative span counts as zero, and `i64::MAX` as infinite.
    pub fn add(&mut self, nanos: i64, weight: u64) {
        if nanos == INFINITE || self.finite.record_n(nanos.max(0) as u64, weight).is_err() {
            self.infinite += weight;
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.finite.add(&other.finite).expect("the histogram grows as needed");
        self.infinite += other.infinite;
    }

    pub fn quantiles(&self) -> Quantiles {
        Quantiles::from_ranks(self.finite.len() + self.infinite, |rank| {
            let mut up_to = 0;
            let reached = self.finite.iter_recorded().find(|bucket| {
                up_to += bucket.count_since_last_iteration();
                up_to >= rank
            });
            reached.map_or(INFINITE, |bucket| bucket.value_iterated_to() as i64)
        })
    }
}
