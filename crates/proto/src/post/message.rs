//! What an owner and its post tell each other.

use evencast_distance::Estimator;
use evencast_types::{NodeId, WallTime};
use serde::{Deserialize, Deserializer, Serialize};

use super::Fitness;
use super::clock::{ClockState, micros};
use super::detour::Detours;
use super::siblings::Introduction;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<Sign, Entry> {
    Sign(Sign),
    Entries {
        page: u64,
        entries: Vec<(NodeId, Entry)>,
    },
    Ack {
        page: u64,
    },
    /// About signed rosters, which a post hears of only through its owners.
    RosterNote(Vec<u8>),
}

/// The owner's sign of life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub sent: WallTime,
    /// The post's part of its owner's probe budget, at any one router.
    pub probes_per_s: f64,
    pub introduction: Introduction,
    pub detours: Detours,
    /// What the owner makes of the post.
    pub standing: Fitness,
    /// How far the post's clock has moved ahead of its fleet's.
    pub ahead_us: u32,
}

/// The post's sign of life.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pulse {
    pub sent: WallTime,
    /// The longest that a recent beat took to come, by the two wall clocks.
    pub haul_ns: i64,
    /// The shortest, once enough have come.
    pub quickest_ns: Option<i64>,
    /// The longest by its detour, while that works.
    pub detour_ns: Option<i64>,
    /// How long before its instant the post needs a batch.
    pub lead_us: u32,
    /// How long before its instant the latest batch came.
    pub held_us: Option<u32>,
    pub clock: ClockState,
    /// The queue that it sees in its own link.
    pub queue_us: u32,
    /// A member that owns no part of it, and that the roster puts behind its last router.
    pub neighbour: Option<NodeId>,
    /// It has lately sent batches late, for want of time, of link or of cores.
    pub is_late: bool,
    /// It has lately had to leave out borrowers' shares.
    pub is_crowded: bool,
    /// A sibling's number, and how many microseconds its hail took.
    pub hailed: Option<(u8, u32)>,
    /// How often its time source has measured its clock. A post of 0.4.0 ends its pulse before this.
    #[serde(deserialize_with = "or_zero")]
    pub clock_checks: u32,
}

fn or_zero<'a, D: Deserializer<'a>>(rest: D) -> Result<u32, D::Error> {
    Ok(u32::deserialize(rest).unwrap_or(0))
}

/// What a post is to do about one peer. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Duty {
    /// Time it, by this finding of the owner's estimator.
    pub lead: Option<Vec<u8>>,
    /// The key that the peer holds for this post.
    pub key: Option<u128>,
    /// The peer has yet to say that it hears the post.
    pub knock: bool,
    pub serve: Option<Serve>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Serve {
    pub most_credit_us: u32,
    pub locality: Option<NodeId>,
    pub guest: (NodeId, u16),
    /// The peer has asked to bypass its relays.
    pub bypasses: bool,
}

/// What a post has measured of the way to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leg {
    /// Half the round trip to its anchor.
    pub us: u32,
    /// The way back passes more routers than the way there.
    pub is_lopsided: bool,
    /// It is held low until more probes have been answered.
    pub is_rough: bool,
}

impl Leg {
    /// None once the answers that it rested on have stopped, since the route may then shorten unseen.
    pub fn timed_us(estimator: &dyn Estimator, peer: NodeId) -> Option<u32> {
        estimator.one_way(peer).filter(|_| !estimator.is_stale(peer)).map(micros)
    }

    pub fn of(estimator: &dyn Estimator, peer: NodeId) -> Option<Self> {
        let us = Self::timed_us(estimator, peer)?;
        Some(Self { us, is_lopsided: estimator.is_lopsided(peer), is_rough: estimator.is_rough(peer) })
    }
}

/// What a post tells its owner of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Figure {
    /// None while the post has no estimate.
    pub leg: Option<Leg>,
    /// Half the round trip of an echo from the peer itself, which can make that longer at will.
    pub echo_us: Option<u32>,
}
