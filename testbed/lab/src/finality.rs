//! Whether every order is final everywhere, by what the nodes show a reader of the tape.
//!
//! A block's hash covers all before it. So one node's tape is read in full, and every other's only at its end.

use std::collections::BTreeSet;

use evencast_client::Target;
use evencast_types::NodeId;
use evencast_world::Venue;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::lab::Lab;
use crate::nodes;
use crate::reading::{Reading, read_blocks};
use crate::reckon::Fate;
use crate::timesheet::Milestone;
use crate::traders::Step;

/// What one machine's honest nodes showed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Finality {
    /// For each that runs, the hash of the last block that any node had.
    last_hashes: Vec<Option<[u8; 32]>>,
    /// Only one machine has any.
    reading: Reading,
}

impl Finality {
    /// Every machine must call it. One of them finishes its `reading`.
    pub fn read(lab: &mut Lab, mut reading: Reading) -> anyhow::Result<Self> {
        let furthest = |parts: Vec<u64>| parts.into_iter().max().unwrap_or(0);
        let last = lab.machines.agree(nodes::next_block(lab), furthest)?.saturating_sub(1);
        let honest = Vec::from_iter(nodes::honest(lab, usize::MAX));
        let targets = Vec::from_iter(honest.iter().map(|&node| lab.target(node)));
        let can_read = !targets.is_empty() && lab.returned_to.is_none();
        let first_of = |places: Vec<Option<u16>>| places.into_iter().flatten().min();
        let reader = lab.machines.agree(can_read.then_some(lab.machines.place()), first_of)?;
        let (clock, asked_ns) = (lab.clock(), lab.clock().now_ns());
        let ask = |(&node, target): (&NodeId, &Target)| {
            let hash = hash_at(target.clone(), last);
            async move { (node, hash.await, clock.now_ns().saturating_sub(asked_ns)) }
        };
        let read = async {
            let hashes = JoinSet::from_iter(honest.iter().zip(&targets).map(ask));
            if reader == Some(lab.machines.place()) {
                reading.go_on(&targets, last, &lab.venue().orders).await;
            } else {
                reading = Reading::default();
            }
            hashes.join_all().await
        };
        let answers = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(read);
        for &(node, hash, after_ns) in &answers {
            let reason =
                hash.is_none().then(|| nodes::status(lab, node)).flatten().map(|it| nodes::progress(&it));
            if let Some(timesheet) = &mut lab.timesheet {
                timesheet.note(Milestone::HasLastBlock, node, hash.map(|_| after_ns), reason.as_deref());
            }
        }
        Ok(Self { last_hashes: answers.into_iter().map(|it| it.1).collect(), reading })
    }

    /// Over honest publishers' orders.
    pub fn report(parts: &[Self], venue: &Venue, fates: &[Fate]) -> Value {
        let is_honest = |order: usize| !venue.colludes[venue.orders[order].publisher.index()];
        let taped =
            || parts.iter().flat_map(|part| &part.reading.taped).filter(|(order, _)| is_honest(*order));
        let mut times = vec![0; fates.len()];
        taped().for_each(|&(order, _)| times[order] += 1);
        let is_confirmed = |order: usize| matches!(fates[order].outcome, Some((_, Step::Confirmed(_))));
        let confirmed = || (0..fates.len()).filter(|&order| is_honest(order) && is_confirmed(order));
        let hashes = || parts.iter().flat_map(|part| &part.last_hashes);
        json!({
            "nodes": hashes().count(),
            "nodes_without_last_block": hashes().filter(|hash| hash.is_none()).count(),
            "versions_of_last_block": BTreeSet::from_iter(hashes().flatten()).len(),
            "offered": (0..fates.len()).filter(|&order| is_honest(order)).count(),
            "confirmed": confirmed().count(),
            "confirmed_but_not_taped_once": confirmed().filter(|&order| times[order] != 1).count(),
            "reading_stopped": parts.iter().find_map(|part| part.reading.stopped.as_ref()),
            "taped": taped().count(),
            "marked_late": taped().filter(|(_, late)| *late).count(),
        })
    }
}

async fn hash_at(target: Target, number: u64) -> Option<[u8; 32]> {
    let mut hash = None;
    _ = read_blocks(target, (number, number), |block| hash = Some(block.hash.0)).await;
    hash
}
