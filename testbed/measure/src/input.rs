//! What a driver tells the meter. Every instant is on the test network's own clock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

/// One host of the venue. Its place in [`Plan::peers`] is its id.
#[derive(Clone, Debug, Default)]
pub struct Peer {
    pub city: String,
    /// Set in both twin runs, whether or not it attacks.
    pub colluder: bool,
    /// Nobody timed its reads, so it counts only as a publisher.
    pub is_untimed: bool,
    /// The one-way delay of its own access link.
    pub access: Duration,
    /// What makes its distance hard to prove, if anything does: "silent last hop", say.
    pub obstacle: Option<String>,
    /// Whether its real last router answers probes promptly in the model.
    pub prompt: bool,
    /// The roster credits it nothing, so it reads when repair lets it.
    pub barred: bool,
    /// It sends at least 1% of the flow.
    pub busy: bool,
    /// It is behind a link that has a queue at some time in the run.
    pub shares_queue: bool,
    /// Such a queue delays what comes to it, which no sender can undo.
    pub has_inward_queue: bool,
    /// The deepest queue that its own copies meet on their way out, at any time in the run.
    pub outward_queue: Duration,
    /// Each change to a queue or a route on its own side of the network, in order.
    pub upsets: Vec<Upset>,
}

#[derive(Clone, Copy, Debug)]
pub struct Upset {
    pub at: Instant,
    pub is_queue: bool,
}

/// A named stretch of the run, which the report shows apart.
#[derive(Clone, Debug)]
pub struct Phase {
    pub name: String,
    pub span: Range<Instant>,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub peers: Vec<Peer>,
    /// When orders are submitted.
    pub span: Range<Instant>,
    pub phases: Vec<Phase>,
    /// Roughly. In a large run it sets the share of batches for which the floor is worked out.
    pub expected_orders: u64,
    /// Whether to keep what a comparison with a twin run needs: 16 bytes for each pair of nodes.
    pub keep_leads: bool,
    /// Each owner's posts, by the ids under which [`Truth`] knows their hosts.
    pub fleets: BTreeMap<NodeId, Vec<NodeId>>,
    /// In order of id, those that send through lenders, always or for a queue in their link. They may add as much delay as an owner.
    pub borrowers: Vec<NodeId>,
}

/// What only the model knows.
pub trait Truth: Sync {
    /// The delay of the path that orders take, with no jitter or queue.
    fn one_way(&self, from: NodeId, to: NodeId) -> Duration;

    /// The delay of one copy on that path, drawn by `key`, or `None` if the copy is lost.
    fn copy(&self, from: NodeId, to: NodeId, key: u64) -> Option<Duration>;

    /// Whether a queue now delays all that comes to the node.
    fn is_behind_queue(&self, _node: NodeId) -> bool {
        false
    }

    fn round_trip(&self, from: NodeId, to: NodeId) -> Duration {
        self.one_way(from, to) + self.one_way(to, from)
    }
}

/// What the network did to a timed copy. Such reads count in the head start. They count apart in bias. In
/// gain and harm a lost copy does, and an honest reader's wait in its own inward queue.
/// A copy that a relay withheld or a publisher never sent is no mishap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// The network lost it, or lost an earlier copy behind which it had to wait.
    Lost,
    /// It queued on a flooded link.
    Queued,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Read {
    /// When the host had received enough to read the batch in sequence. `None` if it never had.
    pub at: Option<Instant>,
    /// When its subscriber had the batch. `None` if it never had.
    pub handed: Option<Instant>,
    pub mishap: Option<Mishap>,
}

impl Read {
    /// A read that is handed over at once.
    pub fn at(at: Instant) -> Self {
        Self { at: Some(at), handed: Some(at), mishap: None }
    }
}

/// One batch, of an honest publisher or a colluder, and when each host could read it.
#[derive(Clone, Debug)]
pub struct Reads {
    pub publisher: NodeId,
    /// When each of its orders was submitted.
    pub submitted: Vec<Instant>,
    /// One for each of [`Plan::peers`]. The publisher's own is ignored.
    pub by_node: Vec<Read>,
}
