//! Near peers. Feeders tell this node what has reached them, and it tells its followers in turn.

use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId};
use smallvec::SmallVec;

use crate::context::Context;
use crate::relay::locality::METRO_RTT;
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::DIGEST_EVERY;
use crate::wire::{DIGEST_HEADS, Frame, Head};

const FEEDERS: usize = 2;
const NEAR: usize = 16;
const MAX_FOLLOWERS: usize = 16;
const FOLLOW_EVERY: Duration = Duration::from_secs(1);
const FOLLOW_LIFE: Duration = Duration::from_millis(3500);
/// A feeder is replaced once it has been silent for this long about a batch that came here.
const FEEDER_PATIENCE: Duration = Duration::from_millis(250);
/// No peer is given a batch before its embargo ends, so an earlier digest would only be one more.
const DIGEST_AFTER: Duration = DIGEST_EVERY.saturating_sub(Duration::from_millis(1));
/// A node that has lost no copy for the first span asks for its digests the second apart. Each would otherwise wake it
/// for nothing, and in a small venue, where copies go twice, hardly any is lost.
const CALM_AFTER: Duration = Duration::from_secs(4);
const CALM_REST: Duration = Duration::from_millis(32);
const SHUN_FOR: Duration = Duration::from_secs(20);

struct Feeder {
    id: NodeId,
    /// When a batch came here on time, if the feeder has had no news since.
    owes_since: Option<Instant>,
    heard: Instant,
}

struct Follower {
    id: NodeId,
    until: Instant,
    /// It is behind or calm, and gets no digest this soon after one.
    rest: Duration,
    told: Instant,
    /// The chains that have moved meanwhile.
    untold: Vec<NodeId>,
}

pub(crate) struct Neighbours {
    /// The best by `rank`, best first.
    near: Vec<((u32, u64), NodeId)>,
    feeders: SmallVec<[Feeder; FEEDERS]>,
    /// The feeders that were last asked for digests.
    followed: SmallVec<[NodeId; FEEDERS]>,
    shunned: Vec<(NodeId, Instant)>,
    followers: Vec<Follower>,
    moved: Vec<NodeId>,
    /// When the first of those was to be named.
    moved_at: Instant,
    /// No digest goes sooner.
    rest_until: Instant,
    next_follow: Instant,
    calm_from: Instant,
}

impl Neighbours {
    pub fn new(now: Instant) -> Self {
        Self {
            near: Vec::new(),
            feeders: SmallVec::new(),
            followed: SmallVec::new(),
            shunned: Vec::new(),
            followers: Vec::new(),
            moved: Vec::new(),
            moved_at: Instant::ZERO,
            rest_until: Instant::ZERO,
            next_follow: now + FOLLOW_EVERY / 2,
            calm_from: now + CALM_AFTER,
        }
    }

    pub fn feeders(&self) -> impl Iterator<Item = NodeId> {
        self.feeders.iter().map(|feeder| feeder.id)
    }

    pub fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.followers.iter().map(|follower| follower.id)
    }

    pub fn near(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.near.iter().map(|(_, id)| *id)
    }

    /// Call it when `peer`'s round trip has been measured.
    pub fn consider(&mut self, context: &Context, peer: NodeId) {
        if !context.is_up(peer) {
            return;
        }
        self.near.retain(|(_, id)| *id != peer);
        if self.shunned.iter().all(|(id, _)| *id != peer) {
            let entry = (rank(context, peer), peer);
            self.near.insert(self.near.partition_point(|other| *other < entry), entry);
            self.near.truncate(NEAR);
        }
    }

    /// `peer` claimed a batch and would not give it, or has said nothing.
    pub fn shun(&mut self, now: Instant, peer: NodeId) {
        if self.feeders().any(|id| id == peer) {
            self.feeders.retain(|feeder| feeder.id != peer);
            self.near.retain(|(_, id)| *id != peer);
            self.shunned.push((peer, now + SHUN_FOR));
            self.next_follow = now;
        }
    }

    pub fn handle_follow(&mut self, now: Instant, context: &mut Context, peer: NodeId, rest_ms: u8) {
        let untold = self.followers.extract_if(.., |it| it.id == peer).flat_map(|it| it.untold).collect();
        self.followers.retain(|it| now < it.until);
        let rest = Duration::from_millis(rest_ms.into());
        self.followers.push(Follower {
            id: peer,
            until: now + FOLLOW_LIFE,
            rest,
            told: Instant::ZERO,
            untold,
        });
        if self.followers.len() > MAX_FOLLOWERS {
            self.followers.sort_by_cached_key(|follower| rank(context, follower.id));
            self.followers.pop();
        }
        if self.followers().any(|id| id == peer) {
            context.send(peer, &Frame::Digest { heads: Vec::new() });
        }
    }

    pub fn handle_unfollow(&mut self, peer: NodeId) {
        self.followers.retain(|follower| follower.id != peer);
    }

    /// False if `peer` is not a feeder.
    pub fn handle_digest(&mut self, now: Instant, peer: NodeId, heads: &[Head]) -> bool {
        let Some(feeder) = self.feeders.iter_mut().find(|feeder| feeder.id == peer) else { return false };
        // Its copy may have come first, and been mentioned already, so any news is enough.
        if !heads.is_empty() {
            feeder.owes_since = None;
        }
        feeder.heard = now;
        true
    }

    /// A timed copy has been handed over, which a working feeder will soon mention too.
    pub fn handle_copy(&mut self, now: Instant) {
        for feeder in self.feeders.iter_mut().filter(|feeder| feeder.heard + FEEDER_PATIENCE / 2 < now) {
            feeder.owes_since.get_or_insert(now);
        }
    }

    /// A batch has come by repair, so more may be lost.
    pub fn handle_loss(&mut self, now: Instant) {
        if now >= std::mem::replace(&mut self.calm_from, now + CALM_AFTER) {
            self.next_follow = self.next_follow.min(now + Duration::from_millis(1));
        }
    }

    pub fn name_due<L: Store>(&mut self, now: Instant, streams: &mut Streams<L>) {
        let has_followers = !self.followers.is_empty();
        if self.moved.is_empty() {
            self.moved_at = streams.embargo.next_naming();
        }
        streams.name_due(now, |publisher| self.moved.extend(has_followers.then_some(publisher)));
    }

    fn next_digest<L: Store>(&self, streams: &Streams<L>) -> Instant {
        let news = if self.moved.is_empty() { streams.embargo.next_naming() } else { self.moved_at };
        let due = |it: &Follower| {
            (it.told + it.rest).max(if it.untold.is_empty() { news + DIGEST_AFTER } else { Instant::ZERO })
        };
        self.followers.iter().map(due).min().unwrap_or(news + DIGEST_AFTER).max(self.rest_until)
    }

    pub fn timeout<L: Store>(&self, streams: &Streams<L>) -> Instant {
        self.next_digest(streams).min(self.next_follow)
    }

    pub fn handle_timeout<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
    ) {
        if self.next_digest(streams) <= now {
            self.send_digest(now, context, streams);
        }
        let is_overdue = |feeder: &Feeder| {
            feeder
                .owes_since
                .is_some_and(|since| since + FEEDER_PATIENCE + context.answer_time(feeder.id) < now)
                || feeder.heard + FOLLOW_LIFE < now
        };
        while let Some(id) = self.feeders.iter().find(|feeder| is_overdue(feeder)).map(|feeder| feeder.id) {
            self.shun(now, id);
        }
        if self.next_follow <= now {
            self.follow(now, context);
        }
    }

    fn send_digest<L: Store>(&mut self, now: Instant, context: &mut Context, streams: &mut Streams<L>) {
        self.name_due(now, streams);
        let rest = context.rest().min(FEEDER_PATIENCE / 2).max(context.rest() / 2);
        self.rest_until = now + DIGEST_EVERY.max(rest);
        self.followers.retain(|follower| now < follower.until);
        self.moved.sort_unstable();
        self.moved.dedup();
        let digests = |publishers: &[NodeId]| -> SmallVec<[Bytes; 1]> {
            let head = |&publisher: &NodeId| Head { publisher, end: streams.named(publisher) };
            let digest =
                |some: &[NodeId]| Frame::Digest { heads: some.iter().map(head).collect() }.to_bytes();
            publishers.chunks(DIGEST_HEADS).map(digest).collect()
        };
        let mut shared = None;
        for Follower { id, rest, told, untold, .. } in &mut self.followers {
            if now < *told + *rest {
                untold.extend(&self.moved);
                continue;
            }
            let frames = if untold.is_empty() {
                shared.get_or_insert_with(|| digests(&self.moved)).clone()
            } else {
                untold.extend(&self.moved);
                untold.sort_unstable();
                untold.dedup();
                digests(&std::mem::take(untold))
            };
            for frame in frames {
                context.send_frames([*id], &frame);
                *told = now;
            }
        }
        self.moved.clear();
    }

    fn follow(&mut self, now: Instant, context: &mut Context) {
        self.next_follow = now + FOLLOW_EVERY;
        for (peer, _) in self.shunned.extract_if(.., |(_, until)| *until <= now).collect::<Vec<_>>() {
            self.consider(context, peer);
        }
        self.near.retain(|&(_, id)| context.is_up(id));
        if self.near.len() < FEEDERS {
            // With too few left to choose from, even the shunned get another chance.
            if self.shunned.len() + FEEDERS > context.peer_count() {
                self.shunned.clear();
            }
            context.roster.ids().iter().for_each(|&peer| self.consider(context, peer));
        }
        // A feeder that works is kept, unless there are enough peers that are clearly nearer.
        let far = self.near.get(FEEDERS - 1).map_or(u32::MAX, |((band, _), _)| *band);
        self.feeders.retain(|feeder| context.is_up(feeder.id) && rank(context, feeder.id).0 <= far);
        for &(_, id) in &self.near {
            if self.feeders.len() < FEEDERS && self.feeders.iter().all(|feeder| feeder.id != id) {
                self.feeders.push(Feeder { id, owes_since: None, heard: now });
            }
        }
        // Each change of feeder would otherwise add a stream of digests, for seconds.
        let feeders = self.feeders().collect();
        let before = std::mem::replace(&mut self.followed, feeders);
        context.send_to_all(before.into_iter().filter(|id| !self.followed.contains(id)), &Frame::Unfollow {});
        // A feeder of the last release leaves out what moves during a rest.
        let is_calm = now >= self.calm_from && context.has_wire_5();
        let rest_ms = (context.rest() / 2).max(CALM_REST * is_calm.into()).as_millis() as u8;
        context.send_to_all(self.feeders(), &Frame::Follow { rest_ms });
    }
}

/// All in one metro count as equally near, so being the nearest wins a colluder nothing. The rank is
/// the same from either side, so that a node's first choices rank it high as well.
fn rank(context: &Context, peer: NodeId) -> (u32, u64) {
    let metros = (context.rtt(peer).as_micros() / METRO_RTT.as_micros()) as u32;
    (u32::BITS - metros.leading_zeros(), context.lot(context.me, peer))
}
