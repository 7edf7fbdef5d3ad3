//! The flow as the node met it, cut into calms and bursts. Bursts hold a quarter of an uneven flow, and so set its p99.

use std::time::Duration;

use evencast_measure::Quantiles;
use evencast_types::Instant;
use serde::Serialize;

use crate::figures::{quantiles, span_ns};

const STEP: Duration = Duration::from_millis(1);
/// A step is judged with so many on each side of it.
const NEIGHBOURS: usize = 2;
/// A burst runs at over this many times the mean rate.
const BURST_FROM: f64 = 2.5;

/// When an order became readable, and when the subscriber had it.
pub type HandOver = (Instant, Instant);

/// The calms of a run, or its bursts.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Spells {
    pub hand_over_us: Quantiles,
    pub orders_per_s: f64,
    pub batches_per_s: f64,
}

/// Returns the calms and the bursts. The orders of one batch became readable at one instant.
pub fn split(mut hand_overs: Vec<HandOver>) -> [Spells; 2] {
    hand_overs.retain(|&(readable, _)| readable != Instant::NEVER);
    hand_overs.sort_unstable();
    let (Some(first), Some(last)) = (hand_overs.first(), hand_overs.last()) else {
        return Default::default();
    };
    let step_of = |at: Instant| (at - first.0).div_duration_f64(STEP) as usize;
    let mut orders = vec![0_usize; step_of(last.0) + 1];
    hand_overs.iter().for_each(|it| orders[step_of(it.0)] += 1);
    let mean = hand_overs.len() as f64 / orders.len() as f64;
    let is_burst = Vec::from_iter((0..orders.len()).map(|step| {
        let around = &orders[step.saturating_sub(NEIGHBOURS)..orders.len().min(step + NEIGHBOURS + 1)];
        around.iter().sum::<usize>() as f64 > BURST_FROM * mean * around.len() as f64
    }));
    [false, true].map(|kind| {
        let steps = is_burst.iter().filter(|&&it| it == kind).count().max(1);
        let seconds = steps as f64 * STEP.as_secs_f64();
        let theirs = Vec::from_iter(hand_overs.iter().filter(|it| is_burst[step_of(it.0)] == kind));
        Spells {
            hand_over_us: quantiles(theirs.iter().map(|it| span_ns(it.0, it.1))),
            orders_per_s: theirs.len() as f64 / seconds,
            batches_per_s: theirs.chunk_by(|a, b| a.0 == b.0).count() as f64 / seconds,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_told_apart_from_the_calm_around_it() {
        let order = |at_us: u64, takes_us: u64| {
            (Instant::from_nanos(at_us * 1000), Instant::from_nanos((at_us + takes_us) * 1000))
        };
        let calm = (0..1_000_000).step_by(100).filter(|us| !(500_000..550_000).contains(us));
        let burst = (500_000..550_000).step_by(40).flat_map(|us| [order(us, 900); 2]);
        let [calms, bursts] = split(calm.map(|us| order(us, 100)).chain(burst).collect());
        let is_near = |figure: f64, truth: f64| (figure / truth - 1.0).abs() < 0.05;
        assert!(is_near(calms.orders_per_s, 10_000.0) && is_near(calms.hand_over_us.p99.unwrap(), 100.0));
        assert!(is_near(bursts.orders_per_s, 50_000.0) && is_near(bursts.batches_per_s, 25_000.0));
        assert!(is_near(bursts.hand_over_us.p50.unwrap(), 900.0));
    }
}
