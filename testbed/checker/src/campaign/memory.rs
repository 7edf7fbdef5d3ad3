//! Each daemon's resident memory over a run.

use std::collections::BTreeMap;
use std::fmt;

use evencast_types::NodeId;
use serde::Serialize;

const COLUMNS: usize = 6;

/// Bytes, once a second, and zero while the daemon is down.
#[derive(Default, Serialize)]
pub struct Memory(BTreeMap<NodeId, Vec<u64>>);

impl Memory {
    pub(super) fn add(&mut self, node: NodeId, bytes: Option<u64>) {
        self.0.entry(node).or_default().push(bytes.unwrap_or(0));
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Resident MiB: the median in each sixth of the run, and the peak")?;
        for (node, samples) in &self.0 {
            write!(f, "  node {:<3}", node.0)?;
            let medians = samples.chunks(samples.len().div_ceil(COLUMNS)).map(|part| {
                let mut part = part.to_vec();
                let middle = part.len() / 2;
                *part.select_nth_unstable(middle).1
            });
            for bytes in medians.chain(samples.iter().copied().max()) {
                write!(f, "{:8.1}", bytes as f64 / f64::from(1 << 20))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
