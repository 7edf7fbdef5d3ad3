//! Holds a token to its own `orders_per_s`, if it has one.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::access::Sender;

/// How far a token may run ahead of its rate.
const BURST: Duration = Duration::from_secs(1);

/// A token bucket for each, kept as the time at which it will be full again.
#[derive(Default)]
pub struct Rates(FxHashMap<Sender, Instant>);

impl Rates {
    /// Charges an order, unless it must be refused.
    pub fn admit(&mut self, now: Instant, sender: Sender, orders_per_s: u32) -> bool {
        let full_at = self.0.entry(sender).or_insert(now);
        let is_admitted = *full_at < now + BURST;
        if is_admitted {
            *full_at = now.max(*full_at) + Duration::from_secs(1) / orders_per_s;
        }
        is_admitted
    }
}

#[test]
fn a_token_keeps_to_its_own_rate() {
    let (mut rates, start) = (Rates::default(), Instant::now());
    let admitted = [(5, 100), (1, 1000)].map(|(offered, rate)| {
        let times = (0..10_000 * offered).map(|it| start + Duration::from_millis(it / offered));
        times.filter(|&now| rates.admit(now, Sender(offered), rate)).count()
    });
    assert_eq!(admitted, [1100, 10_000]);
}
