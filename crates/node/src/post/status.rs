//! What a post says about itself.

use std::net::SocketAddrV4;

use arc_swap::ArcSwapOption;
use evencast_proto::fairness::UplinkDoubt;
use evencast_proto::post::{ClockState, Fitness, MOST_QUEUE, ServiceStatus};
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
    /// Its probes may not time the route of its copies, so its owners count its peers as late.
    #[serde(default)]
    pub uplink_doubt: Option<UplinkDoubt>,
    /// The roster has a site for its address, so its own link can be held to a vouched length.
    pub is_listed: bool,
    /// Why the venue file as it stands is not in use.
    pub roster_error: Option<String>,
    /// Why the config, as the last reload found it, is not wholly in use.
    pub config_error: Option<String>,
    #[serde(flatten)]
    pub totals: Totals,
}

impl Status {
    /// Why the post cannot serve, if it cannot. One owner that is away is no fault of a post that serves another.
    pub fn trouble(&self) -> Option<String> {
        let owners = &self.totals.owners;
        let unfit =
            owners.iter().find_map(|it| Some((it.owner, it.standing.filter(|&it| it != Fitness::Fit)?)));
        let queue_us = owners.iter().map(|it| it.queue_us).max().unwrap_or(0);
        if !self.clock.is_usable() {
            Some(format!("Its clock cannot be used: {}.", self.clock))
        } else if owners.iter().all(|it| it.standing.is_none()) {
            Some("Nothing comes from its owners.".into())
        } else if let Some((owner, standing)) = unfit {
            Some(format!("Node {owner} does not use it: {standing}."))
        } else if let Some(doubt) = self.uplink_doubt {
            Some(format!("It may send late: {doubt}."))
        } else if owners.iter().any(|it| it.is_late) {
            Some("It sends late. It needs a quicker link, or cores of its own.".into())
        } else {
            (u128::from(queue_us) > MOST_QUEUE.as_micros())
                .then(|| format!("A queue of {queue_us} us in its link makes its peers late."))
        }
    }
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
