//! What traders see: how long a subscriber waits for an order, and how old the order is by then.
//!
//! An order's age counts from the soonest instant that it could have had, which is its submission plus the
//! venue's longest true delay. So a node cannot make an order look younger by choosing a later instant.

use crate::batch::{Assessed, Figures, nanos};
use crate::input::{Phase, Read};
use crate::quantiles::{INFINITE, Quantiles, Spread, span};
use crate::report::Report;

/// An order is timely at a subscriber that has it by this age.
const TIMELY_NS: i64 = 100_000_000;

/// Over a sample of the copies, in a large run.
#[derive(Clone, Default)]
struct Waits {
    hand_over: Spread,
    age: Spread,
}

pub(crate) struct Timeliness {
    whole: Waits,
    by_phase: Vec<Waits>,
}

fn handed_ns(read: &Read) -> i64 {
    read.handed.map_or(INFINITE, |at| at.as_nanos() as i64)
}

fn counted(batch: &Assessed) -> impl Iterator<Item = &Read> {
    batch.reads.by_node.iter().zip(&batch.counted).filter(|(_, counts)| **counts).map(|(read, _)| read)
}

/// For each order of `batch`, the share of honest subscribers at which it was timely.
pub(crate) fn timely_shares(batch: &Assessed, figures: &Figures) -> impl Iterator<Item = f32> {
    let deadlines =
        batch.reads.submitted.iter().map(|at| at.as_nanos() as i64 + figures.longest_ns + TIMELY_NS);
    let soonest = deadlines.clone().min().unwrap_or(INFINITE);
    let doubtful: Vec<_> = counted(batch).map(handed_ns).filter(|&at| at > soonest).collect();
    let subscribers = counted(batch).count() as f32;
    deadlines.map(move |by| 1.0 - doubtful.iter().filter(|&&at| at > by).count() as f32 / subscribers)
}

impl Timeliness {
    pub fn new(phases: usize) -> Self {
        Self { whole: Waits::default(), by_phase: vec![Waits::default(); phases] }
    }

    /// Every order of a batch is given the age of the first.
    pub fn add(&mut self, phases: &[Phase], batch: &Assessed, figures: &Figures) {
        let (submitted, orders) = (batch.reads.submitted[0], batch.reads.submitted.len() as u64);
        let due_ns = submitted.as_nanos() as i64 + figures.longest_ns;
        let phase = phases.iter().position(|phase| phase.span.contains(&submitted));
        for waits in phase.map(|phase| &mut self.by_phase[phase]).into_iter().chain([&mut self.whole]) {
            for read in counted(batch) {
                waits.age.add(span(due_ns, handed_ns(read)), orders);
                if let Some((at, handed)) = read.at.zip(read.handed) {
                    waits.hand_over.add(nanos(handed - at), orders);
                }
            }
        }
    }

    pub fn fill(&self, report: &mut Report) {
        let any = |spread: &Spread| Some(spread.quantiles()).filter(|it: &Quantiles| it.count > 0);
        (report.hand_over_us, report.age_us) = (any(&self.whole.hand_over), any(&self.whole.age));
        for (phase, waits) in report.phases.iter_mut().zip(&self.by_phase) {
            (phase.hand_over_us, phase.age_us) = (any(&waits.hand_over), any(&waits.age));
        }
    }
}
