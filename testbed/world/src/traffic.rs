//! Drawing orders: who sends, when, and how much.

use anyhow::{Context, ensure};
use evencast_types::{MAX_ORDER_BYTES, NodeId};
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;

use crate::options::{Flow, MAX_ORDERS};
use crate::order::Order;
use crate::timeline::{Action, Event};

/// The shares of an uneven flow that its busiest nodes send. The others' fall off as one over their rank.
const HEAD_SHARES: [f64; 5] = [0.25, 0.14, 0.09, 0.07, 0.05];
/// One rented machine can send this much of 20,000 orders a second to 1,000 peers.
const CAPPED_SHARE: f64 = 0.02;
/// A burst runs at this multiple of the usual rate, for this long on average, this share of the time.
const BURST_FACTOR: f64 = 5.0;
const BURST_NS: f64 = 10e6;
const BURST_SHARE: f64 = 0.05;
const USUAL_BYTES: (u16, u16) = (100, 250);
const LARGE_SHARE: f64 = 0.005;

/// A stretch of time with one mean rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stretch {
    pub from_ns: u64,
    pub to_ns: u64,
    pub per_s: f64,
}

impl Stretch {
    fn orders(&self) -> f64 {
        self.per_s * (self.to_ns - self.from_ns) as f64 / 1e9
    }
}

/// Each node's share of the flow, by id. `ranked` has the busiest first.
pub fn shares(flow: Flow, ranked: &[NodeId]) -> Vec<f64> {
    let tail_sum: f64 = (HEAD_SHARES.len()..ranked.len()).map(|rank| 1.0 / (rank + 1) as f64).sum();
    let tail_share = 1.0 - HEAD_SHARES.iter().sum::<f64>();
    let mut shares = vec![0.0; ranked.len()];
    for (rank, node) in ranked.iter().enumerate() {
        shares[node.index()] = match (flow, HEAD_SHARES.get(rank)) {
            (Flow::Even, _) => 1.0 / ranked.len() as f64,
            (_, Some(&share)) => share,
            (_, None) => tail_share / tail_sum / (rank + 1) as f64,
        };
    }
    if flow == Flow::Capped {
        // What the busiest may not send goes to the rest, in proportion.
        let (most, mut left, mut wanted) =
            (CAPPED_SHARE.max(2.0 / ranked.len() as f64), 1.0, shares.iter().sum::<f64>());
        let mut ranked = ranked.to_vec();
        ranked.sort_by(|a, b| shares[b.index()].total_cmp(&shares[a.index()]));
        for node in ranked {
            let share = &mut shares[node.index()];
            let given = most.min(*share * left / wanted);
            (left, wanted, *share) = (left - given, wanted - *share, given);
        }
    }
    shares
}

/// The founders send at the stretches' rates, and joiners on top of that. They are not yet sorted or numbered.
pub(crate) fn draw(
    flow: Flow,
    usual_per_s: f64,
    stretches: &[Stretch],
    (shares, founders): (&[f64], usize),
    rng: &mut impl Rng,
) -> anyhow::Result<Vec<Order>> {
    let with_joiners = shares.iter().sum::<f64>() / shares[..founders].iter().sum::<f64>();
    let total = stretches.iter().map(Stretch::orders).sum::<f64>() * with_joiners;
    check_count(total)?;
    let publishers = WeightedIndex::new(shares)?;
    let mut orders = Vec::with_capacity(total as usize);
    for stretch in stretches.iter().filter(|stretch| stretch.orders() > 0.0) {
        let pieces = match flow {
            Flow::Even => vec![*stretch],
            Flow::Uneven | Flow::Capped => bursts(stretch, usual_per_s * BURST_FACTOR, rng),
        };
        let piece_by_orders = WeightedIndex::new(pieces.iter().map(Stretch::orders))?;
        for _ in 0..(stretch.orders() * with_joiners).round() as usize {
            let piece = pieces[piece_by_orders.sample(rng)];
            orders.push(Order {
                index: 0,
                at_ns: rng.random_range(piece.from_ns..piece.to_ns),
                publisher: NodeId(publishers.sample(rng) as u16),
                bytes: size(rng),
            });
        }
    }
    Ok(orders)
}

/// Adds the orders of a stretch at a steady rate, each from any of `senders`.
pub(crate) fn add_burst(
    orders: &mut Vec<Order>,
    stretch: Stretch,
    senders: &[NodeId],
    rng: &mut impl Rng,
) -> anyhow::Result<()> {
    check_count(orders.len() as f64 + stretch.orders())?;
    for _ in 0..stretch.orders().round() as usize {
        let publisher = *senders.choose(rng).context("none of those nodes is running by then")?;
        let at_ns = rng.random_range(stretch.from_ns..stretch.to_ns);
        orders.push(Order { index: 0, at_ns, publisher, bytes: size(rng) });
    }
    Ok(())
}

fn check_count(orders: f64) -> anyhow::Result<()> {
    ensure!(orders <= MAX_ORDERS as f64, "that is {orders:.0} orders; a run holds at most {MAX_ORDERS}");
    Ok(())
}

/// Cuts a stretch into calms and bursts. One whose mean is already the peak has no bursts above it.
fn bursts(stretch: &Stretch, peak_per_s: f64, rng: &mut impl Rng) -> Vec<Stretch> {
    let burst_per_s = peak_per_s.clamp(stretch.per_s, stretch.per_s * BURST_FACTOR);
    let calm_per_s = (stretch.per_s - burst_per_s * BURST_SHARE) / (1.0 - BURST_SHARE);
    let calm_ns = BURST_NS * (1.0 - BURST_SHARE) / BURST_SHARE;
    let (mut pieces, mut from_ns) = (Vec::new(), stretch.from_ns);
    for (mean_ns, per_s) in [(calm_ns, calm_per_s), (BURST_NS, burst_per_s)].into_iter().cycle() {
        let length_ns = (-(1.0 - rng.random::<f64>()).ln() * mean_ns) as u64 + 1;
        let to_ns = stretch.to_ns.min(from_ns + length_ns);
        pieces.push(Stretch { from_ns, to_ns, per_s });
        from_ns = to_ns;
        if from_ns == stretch.to_ns {
            break;
        }
    }
    pieces
}

fn size(rng: &mut impl Rng) -> u16 {
    if rng.random_bool(LARGE_SHARE) {
        log_uniform(USUAL_BYTES.1.into(), MAX_ORDER_BYTES as f64, rng).round() as u16
    } else {
        rng.random_range(USUAL_BYTES.0..=USUAL_BYTES.1)
    }
}

pub(crate) fn log_uniform(least: f64, most: f64, rng: &mut impl Rng) -> f64 {
    least * (most / least).powf(rng.random())
}

/// Drops the orders that would go to a node that is not running, and sorts and numbers the rest.
pub(crate) fn finish(orders: &mut Vec<Order>, events: &[Event], founders: usize, members: usize) {
    orders.sort_by_key(|order| order.at_ns);
    let mut running: Vec<bool> = (0..members).map(|node| node < founders).collect();
    let mut events = events.iter().peekable();
    orders.retain(|order| {
        while let Some(event) = events.next_if(|event| event.at_ns <= order.at_ns) {
            match event.action {
                Action::Join(node) | Action::Restart { node, .. } => running[node.index()] = true,
                Action::Leave(node) | Action::Kill(node) => running[node.index()] = false,
                _ => {}
            }
        }
        running[order.publisher.index()]
    });
    for (order, index) in orders.iter_mut().zip(0..) {
        order.index = index;
    }
}
