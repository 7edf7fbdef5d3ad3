//! Why nodes refuse orders, and when. A trader is only told `overloaded`, so each node that refuses is asked.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use evencast_client::Target;
use evencast_node::status::Status;
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::clock::Clock;
use crate::nodes::get_from;
use crate::run::TICK;
use crate::traders::Book;

const SPAN_S: u64 = 2;
/// A node's counters are as of this long ago.
const COUNTERS_LAG_NS: u64 = 500_000_000;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Refused {
    pub orders: u64,
    pub nodes: u64,
}

/// By the span's first second in the flow, and by cause.
pub(crate) type Refusals = BTreeMap<(u64, String), Refused>;

/// Follows the flow that begins at `start_ns`, until it `is_over`.
pub(crate) fn follow(
    book: &Book,
    nodes: &[(NodeId, Target)],
    (clock, start_ns): (Clock, u64),
    is_over: &AtomicBool,
) -> Refusals {
    let (mut inquiry, mut seen) = (Inquiry::default(), vec![[0; 2]; nodes.len()]);
    let spans = || clock.now_ns().saturating_sub(start_ns + COUNTERS_LAG_NS) / (SPAN_S * 1_000_000_000);
    while !is_over.load(Ordering::Relaxed) {
        let span = spans();
        while spans() == span && !is_over.load(Ordering::Relaxed) {
            std::thread::sleep(TICK);
        }
        for ((node, target), seen) in nodes.iter().zip(&mut seen) {
            // It is asked once more after its last refusal, which its counters may not have shown.
            let refused = book.desks[node.index()].refused.load(Ordering::Relaxed);
            if refused > seen[0] {
                inquiry.ask(span * SPAN_S, *node, target);
            }
            *seen = [seen[1], refused];
        }
    }
    inquiry.refusals
}

#[derive(Default)]
struct Inquiry {
    /// What each node's counters last said, by cause.
    counted: BTreeMap<(NodeId, String), u64>,
    /// The cause of most of each node's latest refusals.
    causes: BTreeMap<NodeId, String>,
    refusals: Refusals,
}

impl Inquiry {
    /// Books what the node has refused since it was last asked.
    fn ask(&mut self, from_s: u64, node: NodeId, target: &Target) -> Option<()> {
        let Status { totals, health, .. } = get_from(target, "/status")?;
        let (counters, mut rest) = (json!(totals.protocol), totals.protocol.orders_refused);
        let mut gain = |cause: &str, count: u64| {
            count.saturating_sub(self.counted.insert((node, cause.into()), count).unwrap_or(0))
        };
        let mut gains = Vec::new();
        for (name, count) in counters.as_object()? {
            if let Some(cause) =
                name.strip_prefix("orders_refused_for_").or(name.strip_prefix("orders_over_"))
            {
                rest = rest.saturating_sub(count.as_u64()?);
                gains.push((cause.to_owned(), gain(cause, count.as_u64()?)));
            }
        }
        gains.push((health.refusal.map_or("other".into(), |it| format!("{it:?}")), gain("", rest)));
        if let Some((cause, 1..)) = gains.iter().max_by_key(|it| it.1) {
            self.causes.insert(node, cause.clone());
        }
        // Most are refused with the order before them, and never reach the core.
        let behind = self.causes.get(&node).map_or("by the interface".into(), |it| format!("behind {it}"));
        let by_interface = totals.api.orders_refused.saturating_sub(totals.protocol.orders_refused);
        gains.push((behind, gain("interface", by_interface)));
        for (cause, orders) in gains.into_iter().filter(|it| it.1 > 0) {
            let refused = self.refusals.entry((from_s, cause)).or_default();
            *refused = Refused { orders: refused.orders + orders, nodes: refused.nodes + 1 };
        }
        Some(())
    }
}
