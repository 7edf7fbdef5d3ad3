//! The contents of report.json. Spans are in microseconds, and an infinite figure is null.

use std::collections::BTreeMap;
use std::path::Path;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

pub use crate::posts::Posts;
pub use crate::quantiles::Quantiles;

pub const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub version: u32,
    /// "lab" or "sim". The driver sets this, and the three fields after it.
    pub driver: String,
    pub parameters: Map<String, Value>,
    /// What a reader must know about this run, such as a stand-in cipher.
    pub notes: Vec<String>,
    /// The driver's own figures: what nodes spent, how long convergence took, the lab's lateness.
    pub extra: Map<String, Value>,

    pub nodes: usize,
    pub colluders: usize,
    pub seconds: f64,
    /// Honest publishers' orders that were taken and measured.
    pub orders: u64,
    /// Orders left out because their publisher went down while it was sending them.
    pub interrupted: u64,
    /// The head start of those among them that any host read.
    #[serde(default)]
    pub interrupted_head_start_us: Quantiles,
    /// Honest publishers' orders that were refused.
    pub refused: u64,
    pub refused_by_reason: BTreeMap<String, u64>,
    /// Not among `refused`: those offered to a node that had not finished joining or coming back.
    pub refused_while_joining: u64,
    /// Whether the fairness figures count: under 0.1% refused, and at most 15 ms of added delay at p99
    /// (30 ms through posts).
    pub counts: bool,

    pub head_start_us: Quantiles,
    /// From the earliest read to the honest median.
    pub early_side_us: Quantiles,
    /// From the honest median to the 99th-percentile honest peer.
    pub late_side_us: Quantiles,
    /// The head start without the honest peers whose own link holds a queue on the way in, or one that changes.
    /// No sender can undo their lateness.
    #[serde(default)]
    pub unqueued_head_start_us: Quantiles,
    /// The head start from a second after a queue first came to the publisher's link. It leaves out only the peers
    /// with a queue on their way in.
    #[serde(default)]
    pub settled_head_start_us: Quantiles,
    /// Over the batches that go as a body and a key: how long before the instant a host could first tell the size.
    /// Only the simulator takes it.
    #[serde(default)]
    pub size_lead_us: Quantiles,
    /// In a large run, over a sample of the orders.
    pub floor_us: Quantiles,
    /// What each cause adds to the floor, on average over orders. Largest first.
    pub causes: Vec<Cause>,
    /// From an order's submission until the median read, less the venue's longest true one-way delay.
    pub added_delay_us: Quantiles,
    /// The same, less only its publisher's farthest. The difference is what equal holds cost a central publisher.
    #[serde(default)]
    pub own_added_delay_us: Quantiles,
    /// The added delay, less the deepest queue that each publisher's copies meet on their way out. No sender can undo that.
    #[serde(default)]
    pub unqueued_added_delay_us: Quantiles,
    /// From the read until the subscriber had the order. The simulator takes its subscribers to be instant.
    pub hand_over_us: Option<Quantiles>,
    /// From an order's submission plus the venue's longest delay, until the subscriber had it.
    #[serde(default)]
    pub age_us: Option<Quantiles>,
    /// The share of offered orders, refused ones included, that a subscriber had by an age of 100 ms.
    #[serde(default)]
    pub timely_share: f64,
    /// How long after the honest median a lost copy was read, where the peer has an honest neighbour
    /// in its city.
    pub repair_us: Quantiles,
    /// The same for peers that have none.
    pub lone_repair_us: Quantiles,
    pub deliveries: Deliveries,
    /// The share of copies, at any host, read over 1 ms before the honest median.
    pub early_copies_share: f64,
    pub bias_us: Bias,
    pub overtaking: Overtaking,
    /// Set by the driver, from [`crate::EstimateErrors`].
    pub estimate_error: Option<EstimateError>,
    /// Set by the driver, from [`crate::ProbeCounter`]s.
    pub probes_per_s: ProbeRates,

    /// This and the next three are null unless there was a twin run.
    pub gain_us: Option<Gain>,
    pub harm_us: Option<f64>,
    /// The attack against the honest run, in full.
    pub twin: Option<Twin>,
    /// The same without any copy that may have met a queue, and with each pulse taken for a new change.
    #[serde(default)]
    pub unqueued_twin: Option<Twin>,
    /// The same between two honest runs that differ only in jitter.
    pub noise: Option<Twin>,
    /// The head start in the honest twin run.
    pub honest_head_start_us: Option<Quantiles>,

    /// The orders of the publishers that have posts, alone. Null if none has.
    pub posts: Option<Posts>,

    pub phases: Vec<Slice>,
    /// The run in at most 60 equal steps.
    pub series: Vec<Slice>,
    /// The run in steps of five minutes, if it is longer than that.
    pub five_minutes: Vec<Slice>,
    pub by_city: Vec<City>,
    pub by_node: Vec<Node>,
    /// A few orders, drawn by hash, with every host's read.
    pub arrivals: Vec<Arrivals>,
}

/// Counted in copies of orders, to honest peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deliveries {
    pub expected: u64,
    pub missing: u64,
    pub duplicate: u64,
    pub wrong: u64,
    /// Lost by the network on their first way, and so left out of gain, harm and bias.
    pub lost: u64,
    /// Queued on a flooded link, and left out likewise.
    pub queued: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cause {
    pub name: String,
    pub mean_us: f64,
    pub share: f64,
}

/// From each node's mean lead over the honest median.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bias {
    pub honest_most_ahead: f64,
    pub honest_most_behind: f64,
    /// The largest honest bias, either way, that the node's own access link does not explain.
    pub beyond_access: f64,
    /// The lead of the colluder in the best seat.
    pub best_colluder: Option<f64>,
}

/// Shares of honest peers. Null where no colluder published.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overtaking {
    /// Read a colluder's order before the last honest order that the colluder had read by then.
    pub reaction: Option<f64>,
    /// Read a colluder's order before the last honest order submitted before it. Publishers hold orders
    /// for different times, so this is not zero in an honest run.
    pub earlier_order: Option<f64>,
    /// Would read the reaction first, if the coalition's earliest reader sent one at once, unheld.
    pub unheld_reaction: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EstimateError {
    pub all: EstimateGroup,
    /// Of honest peers whose last hop answers promptly.
    pub prompt: EstimateGroup,
    pub by_kind: BTreeMap<String, EstimateGroup>,
}

/// Both sides are over all the group's estimates: one that is too low is zero too high.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EstimateGroup {
    pub too_high_us: Quantiles,
    pub too_low_us: Quantiles,
    pub within_1ms_share: f64,
    /// The same share for an oracle that knows each hop before the last router, and no vouched link.
    #[serde(default)]
    pub oracle_within_1ms_share: f64,
    /// How far the estimates fall short of that oracle's.
    #[serde(default)]
    pub below_oracle_us: Quantiles,
    pub unknown_share: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProbeRates {
    pub node_max: u32,
    pub node_mean: f64,
    pub router_max: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gain {
    pub best_colluder: f64,
    pub coalition: f64,
    pub best_pair: f64,
    /// The larger of the first two figures between two honest runs. Null if there was only one.
    pub noise: Option<f64>,
}

/// How much further ahead of the honest median colluders read in one run than in another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Twin {
    pub best_colluder_us: f64,
    pub best_colluder: Option<NodeId>,
    pub coalition_us: f64,
    /// The best publisher and colluder in any 10 s.
    pub best_pair_us: f64,
    pub best_pair: Option<(NodeId, NodeId)>,
    /// The same among pairs with at least ten orders in those 10 s.
    pub best_busy_pair_us: f64,
    /// How much further behind the worst-off honest peer reads, but for its waits in a queue on its own way in.
    pub harm_us: f64,
    pub worst_off: Option<NodeId>,
    #[serde(default)]
    pub once_seen: OnceSeen,
    /// The same as `harm_us`, over those waits. No sender can undo that.
    #[serde(default)]
    pub queued_us: f64,
    /// `harm_us` among the peers that share a queued link. A sender on that link holds their copies back.
    #[serde(default)]
    pub held_back_us: f64,
    /// `harm_us` among all other peers.
    #[serde(default)]
    pub others_harm_us: f64,
}

/// A queue or a route change pays until each sender has seen it. These keep that time and the rest apart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OnceSeen {
    /// The best colluder's gain without the orders of that time.
    pub gain_us: f64,
    /// The same for the best publisher and colluder, over the whole run.
    pub pair_us: f64,
    pub pair: Option<(NodeId, NodeId)>,
    /// The best colluder's mean lead without its reads of that time. A seat that leads in both runs shows here.
    #[serde(default)]
    pub lead_us: f64,
    /// The head start of the other orders, as [`Report::settled_head_start_us`] takes it.
    #[serde(default)]
    pub head_start_us: Quantiles,
    /// The longest time from a change to the last order that it made early, at senders with 1% of the flow
    /// and at the others.
    pub busy_after_ms: f64,
    pub idle_after_ms: f64,
}

/// The orders submitted in one stretch of the run. Times count from its start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub name: String,
    pub from_s: f64,
    pub until_s: f64,
    pub orders: u64,
    pub refused: u64,
    pub missing: u64,
    pub counts: bool,
    pub head_start_us: Quantiles,
    pub floor_us: Quantiles,
    #[serde(default)]
    pub unqueued_head_start_us: Quantiles,
    pub added_delay_us: Quantiles,
    #[serde(default)]
    pub unqueued_added_delay_us: Quantiles,
    pub early_copies_share: f64,
    #[serde(default)]
    pub early_side_us: Quantiles,
    #[serde(default)]
    pub timely_share: f64,
    /// This and the next are given for phases only.
    #[serde(default)]
    pub hand_over_us: Option<Quantiles>,
    #[serde(default)]
    pub age_us: Option<Quantiles>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct City {
    pub name: String,
    pub nodes: usize,
    /// The mean lead of its honest nodes, as readers.
    pub lead_us: Option<f64>,
    /// Over the orders published from it.
    pub head_start_us: Quantiles,
    pub floor_us: Quantiles,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub city: String,
    pub colluder: bool,
    pub obstacle: Option<String>,
    pub access_us: f64,
    /// Its mean lead over the honest median: its bias. Null if it read nothing.
    pub lead_us: Option<f64>,
    /// Over the orders that it published, so its count is how many it took.
    pub head_start_us: Quantiles,
    #[serde(default)]
    pub refused: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arrivals {
    pub publisher: NodeId,
    pub submitted_s: f64,
    pub points: Vec<Point>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub node: NodeId,
    pub colluder: bool,
    /// The true one-way delay from the publisher.
    pub distance_us: f64,
    /// From submission to the read.
    pub read_us: Option<f64>,
    /// From the honest median to the read: negative if it is early.
    pub after_median_us: Option<f64>,
}

impl Report {
    /// Writes `dir`/report.json, making the directory if need be.
    pub fn write_json(&self, dir: &Path) -> std::io::Result<()> {
        std::fs::create_dir_all(dir)?;
        std::fs::write(dir.join("report.json"), serde_json::to_vec_pretty(self)?)
    }
}
