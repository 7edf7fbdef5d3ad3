//! Whether every order is final everywhere, by what the nodes show a reader of the tape.
//!
//! A block's hash covers all before it. So one node's tape is read in full, and every other's only at its end.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_client::{Block, Tape, Target};
use evencast_world::{Order, Venue};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::lab::Lab;
use crate::nodes;
use crate::reckon::Fate;
use crate::traders::Step;

/// A node that takes longer than this over one block counts as lacking it.
const PATIENCE: Duration = Duration::from_secs(10);

/// What one machine's honest nodes showed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Finality {
    /// For each that runs, the hash of the last block that any node had.
    last_hashes: Vec<Option<[u8; 32]>>,
    /// Each of the run's orders that is on the tape, and whether it is marked late. Only one machine reads them.
    taped: Vec<(usize, bool)>,
}

impl Finality {
    /// Every machine must call it. No order of the run is in a block before `first`.
    pub fn read(lab: &Lab, first: u64) -> anyhow::Result<Self> {
        let furthest = |parts: Vec<u64>| parts.into_iter().max().unwrap_or(0);
        let last = lab.machines.agree(nodes::next_block(lab), furthest)?.saturating_sub(1);
        let targets = Vec::from_iter(nodes::honest(lab, usize::MAX).map(|node| lab.target(node)));
        let can_read = !targets.is_empty() && lab.returned_to.is_none();
        let first_of = |places: Vec<Option<u16>>| places.into_iter().flatten().min();
        let reader = lab.machines.agree(can_read.then_some(lab.machines.place()), first_of)?;
        let mut taped = Vec::new();
        let read = async {
            let hashes = JoinSet::from_iter(targets.iter().map(|target| hash_at(target.clone(), last)));
            if let Some(target) = targets.first().filter(|_| reader == Some(lab.machines.place())) {
                let note = |block: Block| taped.extend(genuine(&block, &lab.venue().orders));
                read_blocks(target.clone(), (first, last), note).await;
            }
            hashes.join_all().await
        };
        let last_hashes = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(read);
        Ok(Self { last_hashes, taped })
    }

    /// Over honest publishers' orders.
    pub fn report(parts: &[Self], venue: &Venue, fates: &[Fate]) -> Value {
        let is_honest = |order: usize| !venue.colludes[venue.orders[order].publisher.index()];
        let taped = || parts.iter().flat_map(|part| &part.taped).filter(|(order, _)| is_honest(*order));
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
            "taped": taped().count(),
            "marked_late": taped().filter(|(_, late)| *late).count(),
        })
    }
}

fn genuine(block: &Block, orders: &[Order]) -> impl Iterator<Item = (usize, bool)> {
    block.orders.iter().filter_map(|taped| {
        let index = usize::try_from(taped.id.0).ok()?;
        let sent = orders.get(index)?;
        (sent.publisher == taped.publisher && sent.matches(&taped.bytes)).then_some((index, taped.late))
    })
}

async fn hash_at(target: Target, number: u64) -> Option<[u8; 32]> {
    let mut hash = None;
    read_blocks(target, (number, number), |block| hash = Some(block.hash.0)).await;
    hash
}

/// Stops at the first block that does not come.
async fn read_blocks(target: Target, (first, last): (u64, u64), mut take: impl FnMut(Block)) {
    let Ok(Ok(mut tape)) = timeout(PATIENCE, Tape::connect(target, Some(first))).await else { return };
    while tape.cursor() <= last
        && let Ok(Ok(block)) = timeout(PATIENCE, tape.next()).await
    {
        take(block);
    }
}
