//! A relay's side: passing shards on, and keeping spares until its group or one of its members runs short.
//!
//! A spare is as sealed as any shard, so a peer that asks for spares it does not need reads no sooner.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::admission::intake::INTAKE_DATAGRAMS;
use crate::context::Context;
use crate::relay::allowance::{Allowances, Request};
use crate::wire::{Frame, MAX_WIDE_GROUP, Shard, Watch};

/// How long a relay honours one request for spares.
pub(crate) const NEED_LIFE: Duration = Duration::from_secs(5);
/// From a spare's arrival until an outlying site has seen its key and asked.
const SPARE_LIFE: Duration = Duration::from_millis(15);
/// For one publisher: two bodies of the largest size, in the smallest group that has spares.
const MOST_HELD: usize = 8;
/// For one publisher. Its allowance would not cover passing more of them on to the smallest group that has spares.
const MOST_RESERVES: usize = 512;

/// Longer than any honest publisher has a spare wait, so that few can be waiting.
const LONGEST_WAIT: Duration = Duration::from_millis(46);

/// A spare that goes to the whole group, if the group proves to be short of its body.
pub(crate) struct Reserve {
    pub publisher: NodeId,
    pub body: u64,
    pub watch: Watch,
    pub prints: Vec<u16>,
    frames: Bytes,
}

/// What this node keeps as a relay for one publisher.
#[derive(Default)]
struct Duty {
    /// The last group that the publisher dealt it a shard for, in order of id.
    group: Vec<NodeId>,
    /// The members of it that have asked for spares, and when.
    short: Vec<(NodeId, Instant)>,
    held: VecDeque<(Instant, Bytes)>,
    /// How many of the reserves are its own.
    reserves: usize,
}

#[derive(Default)]
pub(crate) struct Spares {
    by_publisher: FxHashMap<NodeId, Duty>,
    /// By when each is to be judged, and then in the order in which they came.
    reserves: BTreeMap<(Instant, u64), Reserve>,
    reserved: u64,
    pub allowances: Allowances,
    /// The shards that are to be passed on, each with its receivers.
    pub passing: VecDeque<(Vec<NodeId>, Bytes)>,
    /// The publisher, body and index of those that were passed on as they joined the intake.
    passed: FxHashSet<(NodeId, u64, u8)>,
    #[cfg(feature = "testbed")]
    pub hashed_bytes: usize,
}

impl Spares {
    /// The peers that share this node's shards of `publisher`, if it has ever relayed for that one.
    pub fn group(&self, publisher: NodeId) -> Option<&[NodeId]> {
        self.by_publisher.get(&publisher).map(|duty| &duty.group[..])
    }

    pub fn handle_relay(
        &mut self,
        now: Instant,
        context: &mut Context,
        group: Vec<NodeId>,
        shard: Shard<'_>,
    ) {
        if !self.passed.remove(&(shard.publisher, shard.body, shard.index)) {
            self.relay(now, context, group, shard);
        }
    }

    /// The frame is about to wait in the intake. That would make the whole group late, so its shard goes on now.
    pub fn handle_queued_relay(
        &mut self,
        now: Instant,
        context: &mut Context,
        group: Vec<NodeId>,
        shard: Shard<'_>,
    ) {
        // What the intake has dropped is never read.
        if context.intake.is_empty() || self.passed.len() == INTAKE_DATAGRAMS {
            self.passed.clear();
        }
        let name = (shard.publisher, shard.body, shard.index);
        if !self.passed.contains(&name) && self.relay(now, context, group, shard) {
            self.passed.insert(name);
        }
    }

    fn relay(&mut self, now: Instant, context: &mut Context, group: Vec<NodeId>, shard: Shard<'_>) -> bool {
        let Some(duty) = self.join(shard.publisher, group) else { return false };
        let to = duty.group.clone();
        self.pass_on(now, context, shard.publisher, to, Frame::Shard { shard }.to_bytes())
    }

    /// False if the publisher's allowance does not cover it.
    fn pass_on(
        &mut self,
        now: Instant,
        context: &mut Context,
        publisher: NodeId,
        mut to: Vec<NodeId>,
        frames: Bytes,
    ) -> bool {
        to.retain(|&peer| context.is_up(peer));
        let (members, unread) = (context.roster.ids().len(), context.intake.longest_wait());
        let is_allowed =
            self.allowances.admit(now, Request { publisher, datagrams: to.len() as u32, members, unread });
        context.counters.dropped_over_rate += u64::from(!is_allowed);
        if is_allowed && !to.is_empty() {
            self.passing.push_back((to, frames));
        }
        is_allowed
    }

    pub fn handle_spare(
        &mut self,
        now: Instant,
        context: &mut Context,
        group: Vec<NodeId>,
        (watch, prints): (Watch, Vec<u16>),
        shard: Shard<'_>,
    ) {
        let Some(duty) = self.join(shard.publisher, group) else { return };
        let frames = Frame::Shard { shard }.to_bytes();
        duty.short.retain(|&(_, asked)| now < asked + NEED_LIFE);
        let short = duty.short.iter().map(|&(peer, _)| peer).collect();
        if duty.held.len() == MOST_HELD {
            duty.held.pop_front();
        }
        duty.held.push_back((now, frames.clone()));
        let has_room = duty.reserves < MOST_RESERVES;
        duty.reserves += usize::from(has_room);
        self.pass_on(now, context, shard.publisher, short, frames.clone());
        if !has_room {
            return context.counters.dropped_over_rate += 1;
        }
        let due = now + Duration::from_micros(watch.wait_us.into()).min(LONGEST_WAIT);
        let reserve = Reserve { publisher: shard.publisher, body: shard.body, watch, prints, frames };
        self.reserved += 1;
        self.reserves.insert((due, self.reserved), reserve);
    }

    /// When the first reserve is to be judged.
    pub fn timeout(&self) -> Instant {
        self.reserves.first_key_value().map_or(Instant::NEVER, |(&(due, _), _)| due)
    }

    /// Takes out the first reserve. None if it is too old to help, as when this node is swamped.
    pub fn take_reserve(&mut self, now: Instant) -> Option<Reserve> {
        let ((due, _), reserve) = self.reserves.pop_first()?;
        self.by_publisher.get_mut(&reserve.publisher).expect("a reserve has a duty").reserves -= 1;
        (now < due + SPARE_LIFE).then_some(reserve)
    }

    /// Passes a reserve on to those of its group that have not asked for it already.
    pub fn release(&mut self, now: Instant, context: &mut Context, reserve: Reserve) {
        let Some(Duty { group, short, .. }) = self.by_publisher.get(&reserve.publisher) else { return };
        let unserved = group.iter().copied().filter(|id| short.iter().all(|(peer, _)| peer != id));
        self.pass_on(now, context, reserve.publisher, unserved.collect(), reserve.frames);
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
        if group.len() > MAX_WIDE_GROUP || !group.is_sorted_by(|a, b| a < b) || group.contains(&publisher) {
            return None;
        }
        let duty = self.by_publisher.entry(publisher).or_default();
        duty.short.retain(|(peer, _)| group.binary_search(peer).is_ok());
        duty.group = group;
        Some(duty)
    }
}
