//! What nodes spent while the venue was under load.

use evencast_proto::crypto::Suite;
use evencast_types::NodeId;
use serde::Serialize;

use crate::machine::Usage;
use crate::simulation::Simulation;

/// Bytes are counted at the IP layer. Cores are modelled: counts, times measured costs, with no spinning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spending {
    pub node: NodeId,
    pub mbit_s_in: f64,
    pub mbit_s_out: f64,
    pub datagrams_per_s_in: f64,
    pub datagrams_per_s_out: f64,
    pub cores: f64,
}

/// Every node's totals at one moment.
pub(crate) struct Reading {
    at_ns: u64,
    by_node: Vec<Usage>,
}

impl Reading {
    pub fn take<S: Suite>(simulation: &Simulation<S>) -> Self {
        Self {
            at_ns: simulation.now_ns(),
            by_node: simulation.nodes().map(|node| simulation.usage(node)).collect(),
        }
    }

    /// Of honest members since this reading: the median node's, that of the one that sent most, and that
    /// of the one with the most orders.
    pub fn ordinary_and_busiest<S: Suite>(&self, simulation: &Simulation<S>) -> [Spending; 3] {
        let (costs, seconds) =
            (&simulation.world.costs, (simulation.now_ns() - self.at_ns).max(1) as f64 / 1e9);
        let spending = |node: NodeId| {
            let rate = |count: fn(&Usage) -> u64| {
                (count(&simulation.usage(node)) - count(&self.by_node[node.index()])) as f64 / seconds
            };
            let (datagrams_per_s_in, datagrams_per_s_out) =
                (rate(|usage| usage.datagrams_in), rate(|usage| usage.datagrams_out));
            let busy_ns = datagrams_per_s_in * f64::from(costs.receive_ns)
                + datagrams_per_s_out * f64::from(costs.wire.copy_ns)
                + rate(|usage| usage.batches) * f64::from(costs.check_batch_ns)
                + rate(|usage| usage.copies_planned) * f64::from(costs.plan_copy_ns);
            let mbit_s = |bytes_per_s: f64| (bytes_per_s * 8.0 / 1e4).round() / 100.0;
            Spending {
                node,
                mbit_s_in: mbit_s(rate(|usage| usage.bytes_in)),
                mbit_s_out: mbit_s(rate(|usage| usage.bytes_out)),
                datagrams_per_s_in: datagrams_per_s_in.round(),
                datagrams_per_s_out: datagrams_per_s_out.round(),
                cores: (busy_ns / 1e6).round() / 1e3,
            }
        };
        let honest = simulation.roster().ids().iter().filter(|&&node| !simulation.colludes(node));
        let mut all: Vec<_> = honest.map(|&node| spending(node)).collect();
        all.sort_by(|a, b| a.mbit_s_out.total_cmp(&b.mbit_s_out));
        let [median, most] = [all.get(all.len() / 2), all.last()].map(|it| it.copied().unwrap_or_default());
        [median, most, spending(simulation.venue.busiest())]
    }
}
