//! What a post says about itself.

use std::net::SocketAddrV4;

use arc_swap::ArcSwapOption;
use evencast_proto::post::{ClockState, ServiceStatus};
use evencast_types::Instant;
use serde::{Deserialize, Serialize};

use crate::status::{Lateness, SenderCounters, SocketCounters};

/// As JSON at `/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: String,
    pub venue: String,
    pub address: SocketAddrV4,
    pub key: String,
    pub uptime_s: u64,
    pub clock: ClockState,
    /// Why the venue file as it stands is not in use.
    pub roster_error: Option<String>,
    #[serde(flatten)]
    pub totals: Totals,
}

/// They are as of a moment ago, so that none of them shows a batch before its instant.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub owners: Vec<ServiceStatus>,
    pub sender: SenderCounters,
    pub lateness: Lateness,
    pub sockets: SocketCounters,
}

/// The latest status, and when it was made.
pub(super) type Board = ArcSwapOption<(Instant, Status)>;
