//! What an owner says of its fleet, and a post of itself.

use std::fmt;
use std::net::SocketAddrV4;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::clock::ClockState;

/// One peer in this many is a few, as when members join.
const FEW_PARTS: usize = 50;

pub(super) fn is_many(count: usize, peers: usize) -> bool {
    count * FEW_PARTS > peers
}

/// Whether a post may serve, and if not why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fitness {
    Fit,
    /// It does not answer, or has not yet answered for long enough.
    #[default]
    Silent,
    Expired,
    /// Its time source gives no bound, or its clock may be too far off.
    ClockInDoubt,
    /// The same holds for its owner's clock.
    OwnerClockInDoubt,
    /// By the two clocks, datagrams arrive before they leave.
    ClocksDisagree,
    /// Batches would take so long to reach it that they would delay everyone.
    TooFar,
}

impl fmt::Display for Fitness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Fit => "fit",
            Self::Silent => "silent",
            Self::Expired => "expired",
            Self::ClockInDoubt => "its clock is in doubt",
            Self::OwnerClockInDoubt => "its owner's clock is in doubt",
            Self::ClocksDisagree => "the clocks disagree",
            Self::TooFar => "too far",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PostStatus {
    pub name: String,
    pub address: SocketAddrV4,
    pub standing: Fitness,
    /// It was added while its owner ran, and has yet to time the peers that may be near it.
    pub joining: bool,
    /// Another member behind its last router, who could hold a queue in its link.
    #[serde(default)]
    pub neighbour: Option<String>,
    /// For that reason it serves nobody, until the fleet is dense.
    #[serde(default)]
    pub is_set_aside: bool,
    /// In seconds since the Unix epoch.
    pub expires_s: u64,
    pub clock: ClockState,
    /// How far its clock has gained on the fleet's, by the delays between it and its owner.
    pub clock_moved_us: i64,
    /// The queue in its own link, if that makes its peers late.
    pub queue_us: u32,
    /// From the owner to the post, by their two clocks.
    pub haul_us: Option<i64>,
    /// How long before its instant the post had its latest batch, by its own word. Its host can read that early.
    #[serde(default)]
    pub held_us: Option<u32>,
    pub peers: usize,
    /// Of those, the peers that it serves in place of a nearer post.
    pub stands_in_for: usize,
    pub longest_leg_us: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetStatus {
    pub posts: Vec<PostStatus>,
    /// The owner's own.
    pub clock: ClockState,
    /// Peers that the owner serves itself.
    pub own_peers: usize,
    /// Peers that are late because a post that may be nearer cannot serve them.
    pub late_for_a_fault: usize,
    /// Peers that are late because the clock of the host that serves them is loose, or has moved.
    pub late_for_a_clock: usize,
    /// Peers that are late because of a queue in their post's link.
    pub late_for_a_queue: usize,
    /// Peers that are late because their post does not get its batches out on time.
    #[serde(default)]
    pub late_for_a_slow_post: usize,
    /// Peers that are late because the venue file does not list them, and no post is near.
    pub late_as_unlisted: usize,
    /// Peers that are late because they have not said that they hear their post.
    pub late_as_unreached: usize,
    /// Peers that are late because the way back from them is longer than the way there.
    pub late_as_lopsided: usize,
    /// Peers that are late because nearly all others have a post near them, and they have none.
    pub late_as_far: usize,
    /// Peers that may be a little late, because their post has not finished timing them.
    pub late_as_rough: usize,
    /// The members whose posts this node borrows.
    pub lenders: Vec<LenderStatus>,
    /// Enough of them lend, and this node's clock is good.
    pub is_borrowing: bool,
    /// More peers than could be lying say that they cannot open its batches on time.
    #[serde(default)]
    pub peers_open_late: bool,
    /// It could borrow, but has no need to while its uplink is calm.
    #[serde(default)]
    pub lenders_stand_by: bool,
    #[serde(default)]
    pub lends: bool,
    /// The deepest queue in this node's own uplink since its last long calm.
    #[serde(default)]
    pub uplink_queue_us: u32,
}

/// What a borrower gets from one lender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lending {
    Lends,
    /// It lends, but says that a post is out or sends late, or one has stopped answering this node.
    Late,
    /// It lends, but most peers that were asked did not get its shares.
    Withholds,
    /// It would lend, but none of its posts is fit.
    PostsOut,
    /// Its posts do not answer this node, or are too far from it.
    PostsUnheard,
    /// It does not answer.
    Refuses,
}

impl fmt::Display for Lending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Lends => "lends",
            Self::Late => "lends, but it or some of its posts are out or late",
            Self::Withholds => "withholds its shares",
            Self::PostsOut => "its posts cannot serve",
            Self::PostsUnheard => "its posts do not answer in time",
            Self::Refuses => "does not lend",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LenderStatus {
    pub name: String,
    pub state: Lending,
    /// Its posts that cannot serve, by its own word.
    pub posts_out: usize,
    /// Its posts have more shares than they can send, so each borrower has only its sure places.
    #[serde(default)]
    pub is_crowded: bool,
    /// How long before its instant a share must leave for its posts. None while they cannot be used.
    pub lead_us: Option<u32>,
}

impl FleetStatus {
    /// Every post is fit and has timed its peers, and few peers are late for want of one that may be nearer.
    pub fn is_settled(&self) -> bool {
        let peers = self.own_peers + self.posts.iter().map(|post| post.peers).sum::<usize>();
        !is_many(self.late_for_a_fault, peers)
            && !is_many(self.late_as_rough, peers)
            && self.posts.iter().all(|post| post.standing == Fitness::Fit && !post.joining)
    }
}

/// Totals since the post started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostCounters {
    pub links: u64,
    pub batches_sent: u64,
    /// Of those, the batches that left over a millisecond late.
    pub batches_moved: u64,
    pub dropped_past_instant: u64,
    pub dropped_clock_in_doubt: u64,
    pub dropped_bad_batch: u64,
    pub dropped_datagrams: u64,
}

/// What a post does for one owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceStatus {
    pub owner: NodeId,
    pub linked: bool,
    /// What the owner makes of this post. None while it is not heard.
    pub standing: Option<Fitness>,
    /// With any move that this owner has seen.
    pub clock: ClockState,
    /// The queue that the post sees in its own link.
    pub queue_us: u32,
    /// It has lately sent batches late.
    #[serde(default)]
    pub is_late: bool,
    pub peers_served: usize,
    pub peers_timed: usize,
    pub counters: PostCounters,
}
