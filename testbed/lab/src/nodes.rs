//! What only the nodes know, and what their processes cost.

use std::time::Duration;

use evencast_client::Target;
use evencast_node::status::{PeerStatus, Status};
use evencast_types::{NodeId, TapeEnd};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::lab::Lab;

/// In a large venue, estimates are taken from about this many nodes.
const MOST_ASKED: usize = 200;

/// What each of this machine's nodes has used.
#[derive(Serialize, Deserialize)]
pub(crate) struct Costs {
    pub cpu: Vec<Duration>,
    pub resident_bytes: Vec<u64>,
}

impl Costs {
    pub fn so_far(lab: &Lab) -> Self {
        Self {
            cpu: lab.hosted.nodes().map(|node| lab.cpu_time(node)).collect(),
            resident_bytes: lab.hosted.nodes().filter_map(|node| lab.resident_bytes(node)).collect(),
        }
    }

    pub fn since(mut self, before: &Self) -> Self {
        self.cpu.iter_mut().zip(&before.cpu).for_each(|(cpu, before)| *cpu = cpu.saturating_sub(*before));
        self
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Asked {
    /// From one node to another, in microseconds.
    pub estimates: Vec<(NodeId, NodeId, Option<u64>)>,
    /// Their own counters, summed, as JSON. No measure rests on these.
    pub totals: String,
}

pub(crate) fn ask(lab: &Lab) -> Asked {
    let mut totals = Value::Null;
    for status in honest(lab, usize::MAX).filter_map(|node| get::<Status>(lab, node, "/status")) {
        add_up(&mut totals, json!(status.totals));
    }
    Asked { estimates: estimates(lab, MOST_ASKED), totals: totals.to_string() }
}

/// This machine's part of the estimates of about `senders` nodes.
pub(crate) fn estimates(lab: &Lab, senders: usize) -> Vec<(NodeId, NodeId, Option<u64>)> {
    let of = |node| {
        let peers = get::<Vec<PeerStatus>>(lab, node, "/peers").unwrap_or_default();
        peers.into_iter().map(move |peer| (node, peer.id, peer.verdict.one_way_us))
    };
    honest(lab, senders).flat_map(of).collect()
}

pub(crate) fn status(lab: &Lab, node: NodeId) -> Option<Status> {
    get(lab, node, "/status")
}

/// All but 3% of its peers, since some colluders give addresses at which nobody answers.
pub(crate) fn has_met_most(status: &Status) -> bool {
    (status.peers_up + 1) * 100 >= status.members * 97
}

/// What a node says of its progress, in one line.
pub(crate) fn progress(status: &Status) -> String {
    let Status { members, peers_up, peers_estimated, tape, .. } = status;
    let refusal = status.health.refusal.map(|it| format!("It refuses orders: {it}."));
    let reasons =
        Vec::from_iter(refusal.iter().chain(&status.degraded_because).chain(&tape.stopped_because).cloned());
    format!(
        "Of {members} members, {peers_up} are up and {peers_estimated} estimated. It has {} blocks, and the last is {} ms old. \
         Its kernel dropped {} datagrams. {}",
        tape.next,
        tape.lag_ms,
        status.totals.sockets.datagrams_dropped_by_kernel,
        reasons.join(" ")
    )
}

/// Whether `node` has posts, takes orders, and has found each peer its post. With few it may be degraded
/// all the same.
pub(crate) fn has_settled_fleet(lab: &Lab, node: NodeId) -> Option<bool> {
    let is_settled = |status: Status| status.health.refusal.is_none() && status.fleet.is_settled();
    lab.venue().owners().contains(&node).then(|| get(lab, node, "/status").is_some_and(is_settled))
}

/// Whether it takes orders, and would not become fair by waiting.
pub(crate) fn serves_peers_late(status: &Status) -> bool {
    status.health.refusal.is_none() && status.serves_peers_late
}

/// Where the longest tape ends, if its node says that the signers must restart it.
pub fn stranded_tape(lab: &Lab) -> Option<TapeEnd> {
    let statuses = honest(lab, MOST_ASKED).filter_map(|node| get::<Status>(lab, node, "/status"));
    let tape = statuses.map(|it| it.tape).max_by_key(|it| (it.next, it.needs_restart))?;
    let parent = hex::decode(&tape.hash).ok()?.try_into().ok()?;
    tape.needs_restart.then_some(TapeEnd { next: tape.next, parent })
}

/// The number of the next block, at the honest node of this machine that is furthest on.
pub(crate) fn next_block(lab: &Lab) -> u64 {
    let statuses = honest(lab, usize::MAX).filter_map(|node| get::<Status>(lab, node, "/status"));
    statuses.map(|status| status.tape.next).max().unwrap_or(0)
}

/// What the posts of this machine's owners credit, over all peers, in microseconds.
pub(crate) fn posts_credit_us(lab: &Lab) -> u64 {
    let owners = lab.venue().owners().into_iter().filter(|&owner| lab.is_running(owner));
    let peers = owners.flat_map(|owner| get::<Vec<PeerStatus>>(lab, owner, "/peers").unwrap_or_default());
    peers.filter_map(|peer| peer.post).map(|(_, credit_us)| credit_us).sum()
}

/// Those that run here, among at most `most` of the venue's honest nodes.
pub(crate) fn honest(lab: &Lab, most: usize) -> impl Iterator<Item = NodeId> {
    let venue = lab.venue();
    let all = venue.ids().filter(|&node| !venue.colludes[node.index()]);
    all.step_by(venue.colludes.len().div_ceil(most)).filter(|&node| lab.is_running(node))
}

fn get<T: DeserializeOwned>(lab: &Lab, node: NodeId, path: &str) -> Option<T> {
    get_from(&lab.target(node), path)
}

pub(crate) fn get_from<T: DeserializeOwned>(target: &Target, path: &str) -> Option<T> {
    serde_json::from_str(&evencast_client::http::get(target, path).ok()?.body).ok()
}

pub(crate) fn add_up(sum: &mut Value, part: Value) {
    match (sum, part) {
        (_, Value::Null) => {}
        (Value::Object(sum), Value::Object(part)) => {
            part.into_iter().for_each(|(name, part)| add_up(sum.entry(name).or_insert(Value::Null), part));
        }
        (Value::Array(sum), Value::Array(part)) => {
            sum.iter_mut().zip(part).for_each(|(sum, part)| add_up(sum, part))
        }
        (sum, part) => {
            *sum = sum.as_u64().zip(part.as_u64()).map_or(part, |(a, b)| a.saturating_add(b).into())
        }
    }
}
