//! The measures of the orders that went through posts, apart from all others.

use serde::{Deserialize, Serialize};

use crate::input::Plan;
use crate::leads::Mean;
use crate::quantiles::Quantiles;
use crate::report::{Gain, Report, Slice};
use crate::tables::Tables;

/// Each figure means what the report's own of the same name does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Posts {
    pub owners: usize,
    /// In each fleet.
    pub hosts: usize,
    pub orders: u64,
    pub head_start_us: Quantiles,
    pub early_side_us: Quantiles,
    pub late_side_us: Quantiles,
    /// Of an ideal fleet on the same hosts, in which the nearest halves its true round trip.
    pub floor_us: Quantiles,
    pub added_delay_us: Quantiles,
    /// How long before its instant a batch or a share is at a post, and so the lead of a firm that hosts posts.
    /// Only the simulator gives it, for borrowers' orders too.
    #[serde(default)]
    pub fed_ahead_us: Quantiles,
    pub early_copies_share: f64,
    /// The mean lead of the colluder in the best seat.
    pub best_seat_us: Option<f64>,
    pub gain_us: Option<Gain>,
    pub harm_us: Option<f64>,
    pub phases: Vec<Slice>,
    pub series: Vec<Slice>,
    /// Each node's mean lead over the honest median, by id.
    pub lead_us: Vec<Option<f64>>,
}

impl Posts {
    /// `leads` are over the owners' orders alone.
    pub(crate) fn of(all: &Tables, plan: &Plan, leads: &[Mean]) -> Option<Self> {
        let hosts = plan.fleets.values().map(Vec::len).max()?;
        let lines = all.lines.iter().filter(|line| line.is_posted).cloned().collect();
        let mut own = Report::default();
        Tables { lines, refusals: Vec::new() }.fill(&mut own, plan, leads);
        Some(Self {
            owners: plan.fleets.len(),
            hosts,
            orders: own.orders,
            head_start_us: own.head_start_us,
            early_side_us: own.early_side_us,
            late_side_us: own.late_side_us,
            floor_us: own.floor_us,
            added_delay_us: own.added_delay_us,
            early_copies_share: own.early_copies_share,
            best_seat_us: crate::tables::bias(&plan.peers, leads).best_colluder,
            fed_ahead_us: Quantiles::default(),
            gain_us: None,
            harm_us: None,
            phases: own.phases,
            series: own.series,
            lead_us: own.by_node.into_iter().map(|node| node.lead_us).collect(),
        })
    }
}
