//! A set of a writer's turns.

use serde::{Deserialize, Serialize};

/// The first and last of each run, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>")]
pub struct Runs(Vec<(u64, u64)>);

impl Runs {
    pub fn contains(&self, turn: u64) -> bool {
        self.covers((turn, turn))
    }

    pub fn covers(&self, (first, last): (u64, u64)) -> bool {
        let run = self.0.get(self.0.partition_point(|run| run.1 < first));
        run.is_some_and(|run| run.0 <= first && last <= run.1)
    }

    /// The runs that have any of these turns.
    pub fn touching(&self, (first, last): (u64, u64)) -> &[(u64, u64)] {
        let rest = &self.0[self.0.partition_point(|run| run.1 < first)..];
        &rest[..rest.partition_point(|run| run.0 <= last)]
    }

    pub fn add(&mut self, (first, last): (u64, u64)) {
        let start = self.0.partition_point(|run| run.1.saturating_add(1) < first);
        let end = start + self.0[start..].partition_point(|run| run.0 <= last.saturating_add(1));
        let joined = self.0[start..end].iter().fold((first, last), |a, b| (a.0.min(b.0), a.1.max(b.1)));
        self.0.splice(start..end, [joined]);
    }

    pub fn holes(&self) -> usize {
        self.0.len().saturating_sub(1)
    }

    /// Closes the lowest holes, until at most `most` are left.
    pub fn keep_holes(&mut self, most: usize) {
        let closed = self.holes().saturating_sub(most);
        if closed > 0 {
            self.0[closed].0 = self.0[0].0;
            self.0.drain(..closed);
        }
        self.0.shrink_to_fit();
    }
}

/// They may come in any order, and overlap.
impl From<Vec<(u64, u64)>> for Runs {
    fn from(mut runs: Vec<(u64, u64)>) -> Self {
        runs.retain(|run| run.0 <= run.1);
        runs.sort_unstable();
        runs.dedup_by(|run, before| {
            let joins = run.0 <= before.1.saturating_add(1);
            if joins {
                before.1 = before.1.max(run.1);
            }
            joins
        });
        runs.shrink_to_fit();
        Self(runs)
    }
}
