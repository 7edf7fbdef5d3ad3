//! How fast each token may publish.
//!
//! A token keeps to its own `orders_per_s`, if it has one. The tokens also share the rate that the venue allows the
//! node. Any of them may use all of that while it is spare, but one that keeps within an equal part is never refused
//! for another's flood.

use std::time::{Duration, Instant};

use evencast_types::Rules;
use rustc_hash::FxHashMap;

use crate::access::Sender;

/// The core lets the node run 250 ms ahead of the venue's rate. Any token may use this much of that.
const SPARE_BURST: Duration = Duration::from_millis(190);
/// This much is divided among the tokens.
const KEPT_BURST: Duration = Duration::from_millis(50);
/// How far a token may run ahead of its own rate.
const OWN_BURST: Duration = Duration::from_secs(1);

/// What one token may publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quota {
    pub orders_per_s: Option<u32>,
    /// How many may publish, the credential included.
    pub publishers: u32,
}

/// A token bucket, kept as the time at which it will be full again.
#[derive(Clone, Copy, Default)]
struct Bucket(Option<Instant>);

impl Bucket {
    fn allows(self, now: Instant, burst: Duration) -> bool {
        self.0.is_none_or(|full_at| full_at < now + burst)
    }

    fn charge(&mut self, now: Instant, cost: Duration) {
        self.0 = Some(self.0.map_or(now, |it| it.max(now)) + cost);
    }
}

#[derive(Default)]
struct Account {
    own: Bucket,
    part: Bucket,
}

#[derive(Default)]
pub struct Rates {
    node: Bucket,
    accounts: FxHashMap<Sender, Account>,
}

impl Rates {
    /// Charges an order that takes so many bytes in a batch, unless it must be refused.
    pub fn admit(
        &mut self,
        now: Instant,
        (sender, quota): (Sender, Quota),
        bytes: usize,
        rules: Rules,
    ) -> bool {
        let (account, second) = (self.accounts.entry(sender).or_default(), Duration::from_secs(1));
        if quota.orders_per_s.is_some() && !account.own.allows(now, OWN_BURST) {
            return false;
        }
        let cost = (second / rules.max_orders_per_s).max(second * bytes as u32 / rules.max_bytes_per_s);
        if quota.publishers > 1 {
            if !self.node.allows(now, SPARE_BURST) {
                if !account.part.allows(now, KEPT_BURST) {
                    return false;
                }
                account.part.charge(now, cost * quota.publishers);
            }
            self.node.charge(now, cost);
        }
        if let Some(rate) = quota.orders_per_s {
            account.own.charge(now, second / rate);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each token offers so many orders in each of 10,000 ms. Returns how many got in.
    fn admitted<const N: usize>(offers: [(u32, Option<u32>); N]) -> [u32; N] {
        let (mut rates, start, mut counts) = (Rates::default(), Instant::now(), [0; N]);
        let (rules, mut core) = (Rules { max_orders_per_s: 10_000, ..Rules::default() }, Bucket::default());
        for now in (0..10_000).map(|ms| start + Duration::from_millis(ms)) {
            for (token, &(offered, orders_per_s)) in offers.iter().enumerate() {
                let who = (Sender(token as u64), Quota { orders_per_s, publishers: N as u32 });
                for _ in (0..offered).filter(|_| rates.admit(now, who, 20, rules)) {
                    assert!(core.allows(now, Duration::from_millis(250)), "the core would refuse it");
                    core.charge(now, Duration::from_micros(100));
                    counts[token] += 1;
                }
            }
        }
        counts
    }

    #[test]
    fn a_token_within_its_part_loses_nothing_and_a_flood_gets_the_rest() {
        let [flood, maker, idle] = admitted([(100, None), (3, None), (0, None)]);
        assert_eq!([maker, idle], [30_000, 0]);
        assert!((70_000..73_000).contains(&flood), "{flood}");
    }

    #[test]
    fn a_token_keeps_to_its_own_rate() {
        assert_eq!(admitted([(5, Some(100)), (1, Some(1000))]), [1100, 10_000]);
    }
}
