//! Which firms send the most, as this node's log shows it.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use evencast_proto::batch::Batch;
use evencast_types::{Arrival, NodeId, Roster, WallTime};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const WINDOW: Duration = Duration::from_secs(2);
/// So many of the heaviest are named.
const MOST_NAMED: usize = 20;

/// What one firm has sent in each second of the last few.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub firm: NodeId,
    /// That of the member whose id the firm goes by. It is empty if that member has left.
    pub name: String,
    pub orders_per_s: f64,
    pub batches_per_s: f64,
    pub bytes_per_s: f64,
    /// Its part of all the orders.
    pub part: f64,
    /// Under load, the busiest firms are held to rates in proportion to these.
    pub share: u32,
}

pub struct Meter {
    began: Instant,
    /// Orders, batches and bytes since then, by publisher.
    counts: FxHashMap<NodeId, [u64; 3]>,
}

impl Meter {
    pub fn new(now: Instant) -> Self {
        Self { began: now, counts: FxHashMap::default() }
    }

    /// What a catch-up brings was sent long ago. A timed copy was sent just now, whatever instant it names.
    pub fn count(&mut self, batch: &Batch, arrival: Arrival, now: WallTime) {
        if matches!(arrival, Arrival::Repaired | Arrival::Replayed) && now - batch.header().instant > WINDOW {
            return;
        }
        let [orders, batches, bytes] = self.counts.entry(batch.header().publisher).or_default();
        *orders += u64::from(batch.header().count);
        *batches += 1;
        *bytes += batch.bytes().len() as u64;
    }

    /// The heaviest firms by their bytes, at the end of each window.
    pub fn poll(&mut self, now: Instant, roster: &Roster) -> Option<Vec<Usage>> {
        let seconds = Some(now - self.began).filter(|&it| it >= WINDOW)?.as_secs_f64();
        self.began = now;
        let (firm_of, mut firms) = (|id| roster.firms().of(id, roster.number()), FxHashMap::default());
        for (publisher, counts) in self.counts.drain() {
            let sums: &mut [u64; 3] = firms.entry(firm_of(publisher)).or_default();
            *sums = std::array::from_fn(|at| sums[at] + counts[at]);
        }
        let all_orders = firms.values().map(|it| it[0]).sum::<u64>().max(1) as f64;
        let mut firms = Vec::from_iter(firms);
        firms.sort_unstable_by_key(|&(firm, [.., bytes])| (Reverse(bytes), firm));
        let usage = |(firm, counts): (NodeId, [u64; 3])| {
            let [orders_per_s, batches_per_s, bytes_per_s] = counts.map(|it| it as f64 / seconds);
            Usage {
                firm,
                name: roster.member(firm).map(|it| it.name.clone()).unwrap_or_default(),
                orders_per_s,
                batches_per_s,
                bytes_per_s,
                part: counts[0] as f64 / all_orders,
                share: roster.share(firm).into(),
            }
        };
        Some(firms.into_iter().take(MOST_NAMED).map(usage).collect())
    }
}

#[cfg(test)]
mod tests {
    use evencast_proto::batch::{Draft, Header, Place};
    use evencast_proto::{Production, SecretKey};
    use evencast_types::{OrderId, Rules, Sequence};

    use super::*;

    #[test]
    fn a_catch_up_is_not_counted_and_backdating_hides_nothing() {
        let (began, now) = (Instant::now(), WallTime::ZERO + Duration::from_secs(100));
        let mut meter = Meter::new(began);
        let stories =
            [(Arrival::Replayed, 9), (Arrival::Repaired, 9), (Arrival::Repaired, 1), (Arrival::Late, 9)];
        for (publisher, (arrival, age_s)) in (0..).map(NodeId).zip(stories) {
            let (mut draft, instant) = (Draft::default(), WallTime::ZERO + Duration::from_secs(100 - age_s));
            draft.push(OrderId(1), b"buy");
            let header =
                Header { publisher, previous: Place::default(), first: Sequence(0), count: 0, instant };
            meter.count(
                &draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test"),
                arrival,
                now,
            );
        }
        let roster = Roster::new("test".into(), [0; 32], Rules::default(), Vec::new(), Vec::new()).unwrap();
        let usage = meter.poll(began + WINDOW, &roster).unwrap();
        assert_eq!(Vec::from_iter(usage.iter().map(|it| (it.firm.0, it.orders_per_s))), [(2, 0.5), (3, 0.5)]);
    }
}
