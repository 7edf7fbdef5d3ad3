//! The turns of each writer that have been shown. A writer that changes nodes sends its open turns again.

use std::collections::{BTreeMap, VecDeque};

use evencast_types::{Act, NodeId, WriterName, WriterTag};
use serde::{Deserialize, Serialize};

use crate::Order;
use crate::publisher::RENEWAL;

/// As many as a firm may have open. What is forgotten can only leave a repeat unmarked.
const MAX_WRITERS: usize = 64;
const MAX_RUNS: usize = 16;

/// By firm, so that no stranger can have a writer's order taken for a repeat. The last heard comes last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShownTurns(BTreeMap<NodeId, VecDeque<Shown>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Shown {
    name: WriterName,
    number: u64,
    /// The first and last of each run, in rising order. Two nodes' orders can come in any order.
    turns: Vec<(u64, u64)>,
}

impl ShownTurns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// True if the order's turn has been shown before.
    pub fn note(&mut self, order: &Order) -> bool {
        let (Some(firm), Some(WriterTag { name, act: Act::Write { number, turn } })) =
            (order.firm, order.conditions.writer)
        else {
            return false;
        };
        // An order that has gone stale is sent again without its bytes, and its first copy may yet count.
        if order.bytes.is_empty() && order.id != RENEWAL {
            return false;
        }
        let writers = self.0.entry(firm).or_default();
        let known = writers.iter().rposition(|it| (it.number, it.name) == (number, name));
        let mut turns = known.and_then(|at| writers.remove(at)).map_or_else(Vec::new, |it| it.turns);
        let is_repeat = turns.iter().any(|&(first, last)| (first..=last).contains(&turn));
        let touching =
            turns.extract_if(.., |it| it.0 <= turn.saturating_add(1) && turn <= it.1.saturating_add(1));
        let run = touching.fold((turn, turn), |run, it| (run.0.min(it.0), run.1.max(it.1)));
        turns.insert(turns.partition_point(|&it| it < run), run);
        turns.drain(..turns.len().saturating_sub(MAX_RUNS));
        writers.push_back(Shown { name, number, turns });
        writers.drain(..writers.len().saturating_sub(MAX_WRITERS));
        is_repeat
    }
}
