//! Puts near peers in groups that share one set of shards.
//!
//! A peer names its own locality, which can only cost it its body: a shard's time follows the
//! relay's estimate, and peers whose estimates disagree are never grouped.

use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId};

use crate::context::Context;
use crate::publish::audience::Audience;
use crate::relay::locality::LONGEST_REACH;
use crate::wire::{MAX_GROUP, relay_prefix};

/// Peers of one locality are in one group only if their estimates agree this well.
const DEPTH: Duration = Duration::from_micros(2500);
/// Estimates change too often to regroup for each.
const REGROUP_AFTER: Duration = Duration::from_millis(200);

pub(crate) struct Group {
    /// Those that can relay come first. The rest are guests: outlying sites, which only receive.
    pub members: Vec<NodeId>,
    pub relays: usize,
    /// How far out the farthest guest lies.
    pub reach: Duration,
    /// What turns a shard's frame into one to be relayed to this group.
    pub prefix: Bytes,
}

/// A peer, filed under the locality and delay of its host if it is a guest, and else under its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Seat {
    locality: Option<NodeId>,
    delay: Duration,
    reach: Duration,
    id: NodeId,
}

#[derive(Default)]
pub(crate) struct Groups {
    pub all: Vec<Group>,
    formed: Option<(Instant, u64)>,
}

impl Groups {
    pub fn refresh(&mut self, now: Instant, context: &Context, audience: &Audience) {
        if self
            .formed
            .is_some_and(|(at, revision)| now < at + REGROUP_AFTER && revision == context.peers_revision)
        {
            return;
        }
        self.formed = Some((now, context.peers_revision));
        self.all.clear();
        let mut seats: Vec<_> = audience.peers.iter().map(|&id| seat(context, audience, id)).collect();
        seats.sort_unstable();
        for mut rest in seats.chunk_by_mut(|a, b| a.locality.is_some() && a.locality == b.locality) {
            while let Some(limit) = rest.first().map(|nearest| nearest.delay + DEPTH) {
                let level;
                (level, rest) = rest.split_at_mut(rest.partition_point(|seat| seat.delay <= limit));
                level.sort_by_key(|seat| seat.reach);
                // Dealt round, so that a subnet full of colluders is not a group by itself.
                let count = level.len().div_ceil(MAX_GROUP);
                self.all.extend((0..count).map(|first| {
                    let hand = level[first..].iter().step_by(count);
                    let members: Vec<_> = hand.clone().map(|seat| seat.id).collect();
                    Group {
                        relays: hand.clone().filter(|seat| seat.reach.is_zero()).count().max(1),
                        reach: hand.map(|seat| seat.reach).max().unwrap_or_default(),
                        prefix: relay_prefix(&members),
                        members,
                    }
                }));
            }
        }
    }
}

fn seat(context: &Context, audience: &Audience, id: NodeId) -> Seat {
    let peer = &context.peers[id.index()];
    let own = Seat { locality: peer.locality, delay: audience.delay(id), reach: Duration::ZERO, id };
    let (host, reach) = (peer.guest.host, Duration::from_micros(peer.guest.reach_us.into()));
    if reach.is_zero() || reach > LONGEST_REACH || !context.is_up(host) {
        return own;
    }
    let (delay, host) = (audience.delay(host), &context.peers[host.index()]);
    let fits = host.guest.reach_us == 0
        && host.locality.is_some()
        && own.delay.abs_diff(delay) <= reach + DEPTH
        // Going by way of the host must not take much longer than reaching the farthest peer does.
        && delay + reach <= audience.farthest() + DEPTH / 2;
    if fits { Seat { locality: host.locality, delay, reach, id } } else { own }
}
