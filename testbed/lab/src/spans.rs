//! Many spans of time, kept to within 1%, in a form that one machine can send to another.

use evencast_measure::{Quantiles, Spread};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const LONGEST_NS: u64 = 600_000_000_000;

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Spans(Histogram<u64>);

impl Default for Spans {
    fn default() -> Self {
        Self(Histogram::new_with_max(LONGEST_NS, 2).expect("the bounds are valid"))
    }
}

impl Spans {
    pub fn add(&mut self, ns: u64) {
        self.0.saturating_record(ns);
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn merged<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        parts.into_iter().flat_map(Self::buckets).collect::<Vec<_>>().into()
    }

    pub fn quantiles(&self) -> Quantiles {
        let mut spread = Spread::default();
        self.buckets().for_each(|(ns, count)| spread.add(ns as i64, count));
        spread.quantiles()
    }

    fn buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_since_last_iteration()))
    }
}

impl From<Vec<(u64, u64)>> for Spans {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut spans = Self::default();
        buckets.into_iter().for_each(|(ns, count)| spans.0.saturating_record_n(ns, count));
        spans
    }
}

impl From<Spans> for Vec<(u64, u64)> {
    fn from(spans: Spans) -> Self {
        spans.buckets().collect()
    }
}
