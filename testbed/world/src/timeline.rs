//! What happens to a venue while it is measured. Times count from the start of measuring.

use evencast_netmodel::Change;
use evencast_types::NodeId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Phase {
    pub name: String,
    pub from_ns: u64,
    pub to_ns: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub at_ns: u64,
    pub action: Action,
}

/// Every action fits the state that earlier ones left: only a running node is killed or paused, only a
/// killed one restarted, and so on. A paused node may be killed.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Network(Change),
    /// The colluders start this attack in place of any other, or turn honest.
    Attack(Option<String>),
    /// The roster gains the node, and it starts.
    Join(NodeId),
    /// It stops for good, and the roster loses it.
    Leave(NodeId),
    /// As by `kill -9`. It stays in the roster.
    Kill(NodeId),
    Restart {
        node: NodeId,
        disk: Disk,
    },
    Pause(NodeId),
    Resume(NodeId),
    DiskFull {
        node: NodeId,
        full: bool,
    },
    /// Its wall clock jumps.
    ClockStep {
        node: NodeId,
        by_ns: i64,
    },
    /// `post` is a place in the venue's list of posts.
    Post {
        post: usize,
        fault: PostFault,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PostFault {
    Kill,
    /// Afresh, since a post keeps nothing.
    Start,
    Pause,
    Resume,
    ClockStep {
        by_ns: i64,
    },
    /// Its owner strikes it from its fleet, or puts it back.
    Revoke(bool),
    /// No driver sees this: once the post has a host, it is a change to the network.
    Loss(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Wiped,
    /// As it was this long before the node was killed.
    RolledBack {
        by_ns: u64,
    },
}

/// An action that is repeated while a venue warms up.
#[derive(Clone, Debug, PartialEq)]
pub struct Habit {
    pub at_s: u64,
    pub every_s: u64,
    pub action: Action,
}
