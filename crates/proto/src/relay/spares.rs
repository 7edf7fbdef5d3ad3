//! A relay's side: passing shards on, and keeping spares for the members of its group that run short.
//!
//! A spare is as sealed as any shard, so a peer that asks for spares it does not need reads no sooner.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::wire::{Frame, MAX_GROUP, Shard};

/// How long a relay honours one request for spares.
pub(crate) const NEED_LIFE: Duration = Duration::from_secs(5);
/// From a spare's arrival until an outlying site has seen its key and asked.
const SPARE_LIFE: Duration = Duration::from_millis(15);
/// For one publisher: two bodies of the largest size, in the smallest group that has spares.
const MOST_HELD: usize = 8;

/// What this node keeps as a relay for one publisher.
#[derive(Default)]
struct Duty {
    /// The last group that the publisher dealt it a shard for, in order of id.
    group: Vec<NodeId>,
    /// The members of it that have asked for spares, and when.
    short: Vec<(NodeId, Instant)>,
    held: VecDeque<(Instant, Bytes)>,
}

#[derive(Default)]
pub(crate) struct Spares {
    by_publisher: FxHashMap<NodeId, Duty>,
}

impl Spares {
    /// The peers that share this node's shards of `publisher`, if it has ever relayed for that one.
    pub fn group(&self, publisher: NodeId) -> Option<&[NodeId]> {
        self.by_publisher.get(&publisher).map(|duty| &duty.group[..])
    }

    pub fn handle_relay(&mut self, context: &mut Context, group: Vec<NodeId>, shard: Shard<'_>) {
        if let Some(duty) = self.join(shard.publisher, group) {
            context.send_to_all(duty.group.iter().copied(), &Frame::Shard { shard });
        }
    }

    pub fn handle_spare(
        &mut self,
        now: Instant,
        context: &mut Context,
        group: Vec<NodeId>,
        shard: Shard<'_>,
    ) {
        let Some(duty) = self.join(shard.publisher, group) else { return };
        let frames = Frame::Shard { shard }.to_bytes();
        duty.short.retain(|&(_, asked)| now < asked + NEED_LIFE);
        context.send_frames(duty.short.iter().map(|&(peer, _)| peer), &frames);
        if duty.held.len() == MOST_HELD {
            duty.held.pop_front();
        }
        duty.held.push_back((now, frames));
    }

    pub fn handle_need(&mut self, now: Instant, context: &mut Context, from: NodeId, publisher: NodeId) {
        let Some(duty) = self.by_publisher.get_mut(&publisher) else { return };
        if duty.group.binary_search(&from).is_err() {
            return;
        }
        duty.short.retain(|&(_, asked)| now < asked + NEED_LIFE);
        if let Some((_, asked)) = duty.short.iter_mut().find(|(peer, _)| *peer == from) {
            return *asked = now;
        }
        duty.short.push((from, now));
        for (_, frames) in duty.held.iter().filter(|&&(came, _)| now < came + SPARE_LIFE) {
            context.send_frames([from], frames);
        }
    }

    /// None for a group that names a peer twice, which would aim this node's link at that peer.
    fn join(&mut self, publisher: NodeId, group: Vec<NodeId>) -> Option<&mut Duty> {
        if group.len() > MAX_GROUP || !group.is_sorted_by(|a, b| a < b) || group.contains(&publisher) {
            return None;
        }
        let duty = self.by_publisher.entry(publisher).or_default();
        duty.short.retain(|(peer, _)| group.binary_search(peer).is_ok());
        duty.group = group;
        Some(duty)
    }
}
