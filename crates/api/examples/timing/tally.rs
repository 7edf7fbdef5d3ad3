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
    /// How many stored orders were read, and the CRC-32 of all their bytes in turn.
    pub read: usize,
    crc: u32,
    #[serde(skip)]
    next_number: usize,
}

impl Tally {
    pub fn note(&mut self, latency: Duration) {
        *self.latencies_us.entry(latency.as_micros() as u64).or_default() += 1;
    }

    pub fn digest(&mut self, order: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc);
        hasher.update(order);
        (self.read, self.crc) = (self.read + 1, hasher.finalize());
    }

    pub fn see(&mut self, text: &str, arrived_ns: u64) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.note(now.saturating_sub(Duration::from_nanos(arrived_ns)));
        match number_of(text).filter(|&number| number >= self.next_number) {
            Some(number) => self.next_number = number + 1,
            None => self.wrong += 1,
        }
    }
}

/// `None` if the order is not as it was sent.
fn number_of(order: &str) -> Option<usize> {
    let (checksum, rest) = order.split_at_checked(8)?;
    let is_whole = u32::from_str_radix(checksum, 16) == Ok(crc32fast::hash(rest.as_bytes()));
    rest.split_once(' ').filter(|_| is_whole)?.0.parse().ok()
}
