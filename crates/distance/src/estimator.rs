//! What the protocol core asks of a distance estimator.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};
use serde::{Deserialize, Serialize};

use crate::Verdict;

/// The most that one note to a peer's estimator can hold.
pub const MAX_NOTE_BYTES: usize = 1200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProbeId(pub u64);

/// A whole IPv4 packet, to be sent at once on a raw socket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Probe {
    pub id: ProbeId,
    pub packet: Vec<u8>,
}

impl Probe {
    /// A UDP datagram, to which no reply is awaited.
    pub fn datagram(from: SocketAddrV4, to: SocketAddrV4, payload: &[u8]) -> Self {
        Self { id: ProbeId(0), packet: crate::packet::datagram(from, to, payload) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Probe(Probe),
    /// For the estimator at `to`. It travels encrypted and authenticated, and may be lost.
    Note {
        to: NodeId,
        bytes: Vec<u8>,
    },
    /// A note that leaves at once, from a source port of its own.
    NoteFrom {
        from: SocketAddrV4,
        to: NodeId,
        bytes: Vec<u8>,
    },
    /// The peer's copies are to leave from this port, or with none from the node's own.
    SourcePort {
        peer: NodeId,
        port: Option<u16>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    /// Too few distances are known to send fairly, so the node refuses orders.
    Surveying,
    Fair,
    /// Routes have changed or are not all timed yet, some peers' distances cannot be proven, or the venue
    /// file contradicts what is measured.
    /// The node sends, and tells its traders.
    Degraded,
}

/// Inputs are `handle_*` and outputs `poll_*`. Every instant is on the node's monotonic clock.
pub trait Estimator: Send {
    fn set_roster(&mut self, now: Instant, roster: Arc<Roster>);

    /// An ICMP packet, from its IPv4 header on, with the kernel's time of arrival.
    fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]);

    /// When a probe left. The driver says so before it passes on any reply to that probe.
    fn handle_probe_sent(&mut self, id: ProbeId, left: Instant);

    /// `peer` has just shown that it receives at its address, after its start or this node's.
    fn handle_peer_up(&mut self, _now: Instant, _peer: NodeId) {}

    fn handle_note(&mut self, _now: Instant, _from: NodeId, _note: &[u8]) {}

    /// A timed copy of `orders` orders came `offset_ns` after its instant. The offset includes the
    /// difference between the two wall clocks, so only its changes mean anything.
    fn handle_arrival(&mut self, _now: Instant, _publisher: NodeId, _orders: u16, _offset_ns: i64) {}

    /// `peer`'s node has answered this one's in `rtt`. It can answer late, but not early.
    fn handle_round_trip(&mut self, _now: Instant, _peer: NodeId, _rtt: Duration) {}

    /// A trader offered this node an order, whether or not it was refused.
    fn handle_demand(&mut self, _now: Instant) {}

    fn handle_timeout(&mut self, now: Instant);

    /// Called after every input, so it must be cheap.
    fn poll_timeout(&self) -> Option<Instant>;

    fn poll_output(&mut self) -> Option<Output>;

    /// The delay credited to `peer`. With none, its copy leaves at the instant itself.
    fn one_way(&self, peer: NodeId) -> Option<Duration>;

    /// How much sooner still its copy leaves. That sets back the peers behind this node's own router.
    fn margin(&self, _peer: NodeId) -> Duration {
        Duration::ZERO
    }

    /// The queue in this host's own uplink, there and back, that may be there now.
    fn uplink_queue(&self) -> Duration {
        Duration::ZERO
    }

    /// How long after the instant every copy lands, because a queue that stands in this host's uplink is left out of
    /// the credits and no margin makes up for it. A link that has grown looks the same.
    fn uplink_lag(&self) -> Duration {
        Duration::ZERO
    }

    /// How much more that queue may delay what leaves than it has done at its shortest of late.
    fn uplink_swing(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether that queue is dropping what leaves, while a neighbour would get its copy.
    fn uplink_overflows(&self, _now: Instant) -> bool {
        false
    }

    /// Changes whenever any `one_way` or `margin` does.
    fn revision(&self) -> u64;

    /// Called after every input, so it must be cheap.
    fn readiness(&self) -> Readiness;

    /// Why it is degraded.
    fn trouble(&self) -> Option<&'static str> {
        None
    }

    /// For this node's own id: how its peers say that they serve it.
    fn verdict(&self, peer: NodeId) -> Verdict;

    /// At an owner of posts: where `peer` is timed, for a post to [`follow`](Self::follow) with no survey of
    /// its own. At most 64 bytes. None while nothing is proven.
    fn lead(&self, _peer: NodeId) -> Option<Vec<u8>> {
        Some(Vec::new())
    }

    /// At an owner of posts: gives up this share of its probe budget, and returns how many probes a second
    /// that is at any one router. A fleet that `is_new` has a newcomer's part besides.
    fn lend(&mut self, _share: f64, _is_new: bool) -> f64 {
        0.0
    }

    /// Whether lenders' posts time this node's copies, so that its own credits are only a reserve.
    fn set_resting(&mut self, _is_resting: bool) {}

    /// At a post: starts to time `peer` by its owner's lead, or with none stops.
    fn follow(&mut self, _now: Instant, _peer: NodeId, _lead: Option<&[u8]>) {}

    /// Whether `peer`'s anchor answers through more routers than a probe passes on its way there, so that half
    /// the round trip is likely to be too much.
    fn is_lopsided(&self, _peer: NodeId) -> bool {
        false
    }

    /// Whether `one_way` is still held low, since `peer`'s anchor may have quicker ECMP branches.
    fn is_rough(&self, peer: NodeId) -> bool {
        self.verdict(peer).cause == Some(crate::Cause::Waiting)
    }

    /// Whether `peer` keeps a credit though nothing that it rests on answers any more.
    fn is_stale(&self, _peer: NodeId) -> bool {
        false
    }

    /// How much of the delay that the roster vouches for is not credited to `peer`, since routers have stayed silent.
    /// Nothing that the peer says or answers bears on it.
    fn forfeited(&self, _peer: NodeId) -> Duration {
        Duration::ZERO
    }

    /// Whether it is checking a fact of the roster that another member, or its own probes, have put in doubt.
    fn is_checking(&self) -> bool {
        false
    }

    /// At a post: its whole budget, in probes a second at any one router.
    fn borrow(&mut self, _now: Instant, _probes_per_s: f64) {}

    /// What is worth keeping across a restart.
    fn save(&self) -> Vec<u8> {
        Vec::new()
    }
}
