//! What one publisher or subscriber saw.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, SystemTime};

use serde::Serialize;

pub type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;
pub type Orders = [(Duration, String)];

/// The order that ends a subscriber's run.
pub const END: &str = "end";

#[derive(Default, Serialize)]
pub struct Tally {
    /// How many orders took each time: from submission to `confirmed`, or from arrival to the client.
    latencies_us: BTreeMap<u64, u64>,
    pub refused: usize,
    /// Altered, repeated or out of order.
    wrong: usize,
    /// How long the publisher took to submit all its orders.
    pub took_s: f64,
    #[serde(skip)]
    next_number: usize,
}

impl Tally {
    pub fn note(&mut self, latency: Duration) {
        *self.latencies_us.entry(latency.as_micros() as u64).or_default() += 1;
    }

    pub fn see(&mut self, orders: &Orders, text: &str, arrived_ns: u64) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.note(now.saturating_sub(Duration::from_nanos(arrived_ns)));
        let number = text.split(' ').next().and_then(|number| number.parse::<usize>().ok());
        match number.filter(|&n| n >= self.next_number && orders.get(n).is_some_and(|sent| sent.1 == text)) {
            Some(number) => self.next_number = number + 1,
            None => self.wrong += 1,
        }
    }
}
