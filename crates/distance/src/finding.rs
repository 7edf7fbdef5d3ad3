//! What a survey finds, in terms that do not depend on who made it.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

/// An address that is a router's own, or a landmark's. No member can see a probe sent to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Beacon {
    pub address: Ipv4Addr,
    /// It answers ping. Otherwise it is timed by the error that a closed UDP port draws.
    pub echo: bool,
}

/// Why the anchor lies short of the last router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortfall {
    Silent,
    Unbacked,
    Filtered,
    /// Only in the votes and saved estimates of release 0.1.0.
    Disputed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// The last router, which passed the same-path check.
    LastRouter(Beacon),
    /// A gateway one hop past `parent`, whose router could not be given the same-path check. A host
    /// with a routed block can fake this, so it does not count where `parent` is itself a last router.
    Unbacked {
        gateway: Beacon,
        parent: Ipv4Addr,
    },
    /// The deepest proven router, with more of the path behind it.
    Upstream(Beacon, Shortfall),
    /// Named by the venue file. No survey finds one.
    Landmark(Beacon),
    /// No router lies between the surveyor and the target.
    OnLink,
    Nothing,
    /// The gate of the target's town. A host could have forged or slowed what lies past it.
    Gate {
        gate: Beacon,
        /// The router one hop on, which shows whether two members behind one gate are neighbours.
        next: Option<Ipv4Addr>,
    },
    /// The way does not leave the surveyor's own town, and one surveyor alone can find no gate there.
    InTown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub proof: Proof,
    /// The address that the anchor reports expired probes from. Peers that have the same share a probe.
    pub router: Option<Ipv4Addr>,
    /// The hop before the anchor.
    pub parent: Option<Ipv4Addr>,
}

impl Finding {
    pub const fn bare(proof: Proof) -> Self {
        Self { proof, router: None, parent: None }
    }
}

impl Proof {
    pub fn beacon(self) -> Option<Beacon> {
        match self {
            Self::LastRouter(beacon) | Self::Upstream(beacon, _) | Self::Landmark(beacon) => Some(beacon),
            Self::Unbacked { gateway: beacon, .. } | Self::Gate { gate: beacon, .. } => Some(beacon),
            Self::OnLink | Self::InTown | Self::Nothing => None,
        }
    }

    pub(crate) fn evidence(self) -> String {
        match self {
            Self::LastRouter(beacon) => format!(
                "{} is the last router's own address: the blind-address proof and the same-path check agree",
                beacon.address
            ),
            Self::Unbacked { gateway, parent } => format!(
                "gateway {} is one hop past {parent}, but its router could not be given the same-path check",
                gateway.address
            ),
            Self::Gate { gate, .. } => format!(
                "{} is the gate of its town; the rest earns credit only if the venue file vouches for it",
                gate.address
            ),
            Self::Upstream(beacon, _) => format!("{} is the deepest proven router", beacon.address),
            Self::Landmark(beacon) => format!("the venue file names {} as a landmark", beacon.address),
            Self::InTown => {
                "it is in this node's own town, where only a panel or the venue file earns it credit".into()
            }
            Self::OnLink => "no router lies in between".into(),
            Self::Nothing => "no router on the path could be proven".into(),
        }
    }

    /// The cause, and what the peer can do about it.
    pub(crate) fn late_because(self) -> Option<&'static str> {
        match self {
            Self::LastRouter(_) | Self::Landmark(_) | Self::Gate { .. } | Self::OnLink | Self::InTown => None,
            Self::Upstream(_, Shortfall::Silent) => Some(
                "no router answers past the anchor, so the rest of the path earns no credit; ask the \
                 provider to let the gateway answer ping, or name a landmark in the venue file",
            ),
            Self::Unbacked { .. } | Self::Upstream(_, Shortfall::Unbacked) => Some(
                "the hops past the anchor cannot be told from forged ones; pin the subnet's prefix or name \
                 a landmark in the venue file",
            ),
            Self::Upstream(_, Shortfall::Filtered) => Some(
                "a broadcast address is dropped before the last router; pin the subnet's prefix in the \
                 venue file",
            ),
            Self::Upstream(_, Shortfall::Disputed) => Some(
                "its panel agrees on no hop past the anchor; pin the subnet's prefix or name a landmark in \
                 the venue file",
            ),
            Self::Nothing => Some(
                "no distance can be proven; let ICMP through the firewall, or name a landmark in the venue file",
            ),
        }
    }
}
