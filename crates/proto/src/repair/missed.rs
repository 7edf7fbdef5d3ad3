//! The jumps in a gap, where too few of a random draw have come far enough to know them.

use std::collections::BTreeMap;

use evencast_types::{NodeId, Sequence};

use crate::wire::{Fetched, Jump};

#[derive(Default)]
struct Report {
    /// Where the chain ends at this peer, if it has retired the hole's start. Others name no jumps.
    head: Sequence,
    jumps: Vec<Jump>,
}

/// What the publisher and each of its witnesses has said.
#[derive(Default)]
pub(super) struct Reports(BTreeMap<NodeId, Report>);

impl Reports {
    pub fn of(peers: &[NodeId]) -> Self {
        Self(peers.iter().map(|&peer| (peer, Report::default())).collect())
    }

    pub fn handle_fetched(&mut self, from: NodeId, fetched: Fetched) {
        if let Some(report) = self.0.get_mut(&from).filter(|_| fetched.is_trimmed()) {
            report.head = fetched.head;
        }
    }

    pub fn handle_jumps(&mut self, from: NodeId, jumps: &[Jump]) {
        if let Some(report) = self.0.get_mut(&from) {
            report.jumps = jumps.to_vec();
        }
    }

    /// Those that two or more name, who are most of all that have passed them. Colluders who have just joined may
    /// outnumber the members that were there, so the lowest id must be one.
    pub fn agreed(&self) -> Vec<Jump> {
        let is_agreed = |jump: &Jump| {
            let passed = self.0.values().filter(|it| it.head >= jump.to);
            let votes: Vec<_> = passed.map(|it| it.jumps.contains(jump)).collect();
            let ayes = votes.iter().filter(|&&aye| aye).count();
            ayes >= 2 && 2 * ayes > votes.len() && votes[0]
        };
        let named = self.0.values().flat_map(|it| &it.jumps);
        let distinct: BTreeMap<_, _> = named.map(|jump| ((jump.to, jump.from), *jump)).collect();
        distinct.into_values().filter(is_agreed).collect()
    }
}
