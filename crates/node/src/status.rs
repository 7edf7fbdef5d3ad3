//! What a node says about itself, as JSON at `/status` and `/peers`.

use std::net::SocketAddrV4;

use evencast_distance::Verdict;
use evencast_proto::fairness::{Claim, Spread, Standing, Summary};
use evencast_proto::post::FleetStatus;
use evencast_proto::wire::Release;
use evencast_proto::{Health, PeerInfo, WireCosts};
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

pub use crate::horizon::Oldest;
pub use crate::sender::{LATENESS_BOUNDS_US, Lateness, SenderCounters};
pub use crate::tape::{ClerkStatus, TapeStatus, TimeToFinal};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: String,
    pub release: Option<Release>,
    /// The wire that it sends.
    pub wire: Option<u8>,
    pub venue: String,
    pub node: NodeId,
    /// None while the roster does not list this node.
    pub name: Option<String>,
    pub uptime_s: u64,
    pub health: Health,
    /// It tells `unknown` from `degraded`, which `health` does not.
    #[serde(default)]
    pub claim: Claim,
    /// Each reason for either, with what would mend it.
    #[serde(default)]
    pub degraded_because: Vec<String>,
    /// It has timed its peers, and knows too many of them to be late. Waiting will not mend that.
    #[serde(default)]
    pub serves_peers_late: bool,
    /// How far apart members say that they read its orders.
    #[serde(default)]
    pub spread: Spread,
    /// How its peers say that they serve this node.
    pub served: Verdict,
    /// How publishers' orders reach this node.
    #[serde(default)]
    pub arrivals: Summary,
    /// Peers may have orders that its log lacks. Release 0.5.0 does not say.
    #[serde(default)]
    pub fetching: Option<bool>,
    pub members: usize,
    /// The members that are barred for signing two versions of a batch.
    #[serde(default)]
    pub members_barred: usize,
    /// The members that have no listed gateway or anchor, and so are surveyed.
    #[serde(default)]
    pub members_surveyed: usize,
    /// The peers that answered when they were last asked.
    pub peers_up: usize,
    /// The peers that answer only small datagrams: the path's MTU is under 1,280.
    pub peers_narrow: usize,
    /// The peers that are down and send datagrams of another version of the wire.
    #[serde(default)]
    pub peers_on_other_wire: usize,
    /// The peers whose distance earns them some credit.
    pub peers_estimated: usize,
    pub farthest_one_way_us: u64,
    /// Why the venue file as it stands is not in use.
    pub roster_error: Option<String>,
    /// Why the config, as the last reload found it, is not wholly in use.
    pub config_error: Option<String>,
    /// Of the tokens in the last config that was taken up.
    #[serde(default)]
    pub tokens_digest: Option<String>,
    /// When the API's certificate runs out, in seconds since 1970.
    #[serde(default)]
    pub certificate_expiry_s: Option<i64>,
    /// The number of the signed roster in force. None until the venue names signers.
    #[serde(default)]
    pub roster_number: Option<u32>,
    /// The last of its rosters that some peer is known to hold too.
    #[serde(default)]
    pub roster_passed_on: Option<u32>,
    /// Where the roster lists this node, if it was started elsewhere.
    #[serde(default)]
    pub moved_to: Option<SocketAddrV4>,
    /// Proof that signers or a member signed two things for one place, or why the rosters cannot be kept.
    #[serde(default)]
    pub roster_alarm: Option<String>,
    #[serde(default)]
    pub tape: TapeStatus,
    #[serde(default)]
    pub oldest: Oldest,
    pub fleet: FleetStatus,
    /// Why the posts file as it stands is not in use.
    pub posts_error: Option<String>,
    pub costs: WireCosts,
    pub connections: usize,
    pub subscribers: usize,
    pub totals: Totals,
    pub recent: Recent,
}

/// What the totals have gained in the last 10 to 20 seconds. Verdicts rest on these.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    pub probes_sent: u64,
    pub probes_refused_by_kernel: u64,
    pub icmp_received: u64,
    pub lateness: Lateness,
    pub copies_refused_by_kernel: u64,
    pub copies_diverted: u64,
    pub commits: u64,
    pub commit_time_ns: u64,
    pub connections_shed: u64,
}

impl Recent {
    pub(crate) fn between(then: &Totals, now: &Totals) -> Self {
        let gain = |total: fn(&Totals) -> u64| total(now) - total(then);
        Self {
            probes_sent: gain(|it| it.sockets.probes_sent),
            probes_refused_by_kernel: gain(|it| it.sockets.probes_refused_by_kernel),
            icmp_received: gain(|it| it.sockets.icmp_received),
            lateness: Lateness {
                copies: std::array::from_fn(|bucket| {
                    now.lateness.copies[bucket] - then.lateness.copies[bucket]
                }),
                sum_ns: gain(|it| it.lateness.sum_ns),
            },
            copies_refused_by_kernel: gain(|it| it.sender.copies_refused_by_kernel),
            copies_diverted: gain(|it| it.sender.copies_diverted),
            commits: gain(|it| it.log.commits),
            commit_time_ns: gain(|it| it.log.commit_time_ns),
            connections_shed: gain(|it| it.api.connections_shed),
        }
    }
}

/// They are as of a moment ago, so that none of them shows an order before its instant.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub protocol: evencast_proto::Counters,
    pub sender: SenderCounters,
    pub sending_threads: usize,
    pub lateness: Lateness,
    pub sockets: SocketCounters,
    pub log: evencast_store::Stats,
    pub api: evencast_api::Counters,
    /// The firms that send the most. An earlier release gives none.
    #[serde(default)]
    pub usage: Option<Vec<evencast_api::Usage>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketCounters {
    pub datagrams_received: u64,
    pub bytes_received: u64,
    /// The node did not read them in time.
    pub datagrams_dropped_by_kernel: u64,
    pub receive_errors: u64,
    pub untimed_sent: u64,
    pub untimed_refused_by_kernel: u64,
    pub probes_sent: u64,
    pub probes_refused_by_kernel: u64,
    pub icmp_received: u64,
}

/// `/peers` is an array of these, one for each member but the node itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub id: NodeId,
    pub name: String,
    pub address: SocketAddrV4,
    #[serde(flatten)]
    pub info: PeerInfo,
    /// It answers only small datagrams.
    pub narrow: bool,
    /// The post that sends it its copies, and what that credits in microseconds.
    pub post: Option<(String, u64)>,
    #[serde(flatten)]
    pub verdict: Verdict,
}

/// `/fairness`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FairnessReport {
    pub venue: String,
    pub node: NodeId,
    pub name: String,
    pub summary: Summary,
    pub publishers: Vec<PublisherStanding>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublisherStanding {
    pub name: String,
    #[serde(flatten)]
    pub standing: Standing,
}
