//! A set of a writer's turns.

use serde::{Deserialize, Serialize};

/// Only a firm that means to fill its readers' memory gets so far. Its lowest hole is then closed.
const MAX_RUNS: usize = 1 << 17;

/// The first and last of each run, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs(Vec<(u64, u64)>);

impl Runs {
    pub fn contains(&self, turn: u64) -> bool {
        self.0.get(self.0.partition_point(|run| run.1 < turn)).is_some_and(|run| run.0 <= turn)
    }

    pub fn add(&mut self, (first, last): (u64, u64)) {
        let start = self.0.partition_point(|run| run.1.saturating_add(1) < first);
        let end = start + self.0[start..].partition_point(|run| run.0 <= last.saturating_add(1));
        let joined = self.0[start..end].iter().fold((first, last), |a, b| (a.0.min(b.0), a.1.max(b.1)));
        self.0.splice(start..end, [joined]);
        if self.0.len() > MAX_RUNS {
            self.0[0].1 = self.0.remove(1).1;
        }
    }
}
