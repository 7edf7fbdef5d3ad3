//! What an operator is told of a peer's distance.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::{Micros, Proof, Shortfall};

/// A peer is told that it is late once this much of the round trip earns no credit.
pub(crate) const NOTICEABLE: Micros = Micros(1000);

/// Which anchor stands in for a peer, and why.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Verdict {
    pub one_way_us: Option<u64>,
    /// The router that is timed.
    pub anchor: Option<Ipv4Addr>,
    pub evidence: String,
    /// Set when the peer is served late: the cause, and what the peer can do about it.
    pub late_because: Option<String>,
    /// The same, for programs.
    pub cause: Option<Cause>,
    /// The peer's pinned prefix, or else the one that its blind addresses imply.
    pub subnet: Option<Ipv4Net>,
    pub gateway: Option<Ipv4Addr>,
    /// As most of the peer's panel saw it.
    pub last_router: Option<Ipv4Addr>,
    /// One way from the anchor on, as probes show it. A held queue adds to this.
    pub last_link_us: Option<u64>,
}

/// Why a peer is served late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Waiting,
    NotPinned,
    LastLink,
    Unbacked,
    Filtered,
    Silent,
    Hidden,
    Disputed,
    AnchorSilent,
    FalseLandmark,
    FalseLink,
    Branch,
}

impl Cause {
    /// For a member that lies `uncredited` past what it is credited with, if that is known.
    pub(crate) fn of(proof: Proof, goes_on: bool, uncredited: Option<Micros>) -> Option<Self> {
        let is_short = uncredited.is_some_and(|rest| rest <= NOTICEABLE);
        match proof {
            Proof::Nothing => Some(Self::Hidden),
            Proof::Landmark | Proof::OnLink => None,
            _ if is_short => None,
            Proof::Blind(_) if goes_on => Some(Self::Filtered),
            Proof::Blind(_) => Some(Self::LastLink),
            Proof::Upstream(Shortfall::Silent) => Some(Self::Silent),
            Proof::Upstream(Shortfall::Unbacked) => Some(Self::Unbacked),
        }
    }

    /// The cause in words, and what the peer can do about it.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Waiting => "its distance is not known yet; wait",
            Self::NotPinned => {
                "the venue goes by the subnets that it lists, and this one is not listed; the roster must pin it"
            }
            Self::LastLink => {
                "its last link looks longer than the venue vouches for, as a slow or flooded router would make \
                 it; if it really is that long, the roster must \
                 vouch for its subnet"
            }
            Self::Unbacked => {
                "the hops past the anchor cannot be told from forged ones; the roster must \
                 vouch for its subnet, or name a landmark"
            }
            Self::Filtered => {
                "an address in its prefix stops before the end of its path, so the hops from there on earn no \
                 credit; pin the subnet's prefix, or name a landmark in the venue file"
            }
            Self::Silent => {
                "no router answers past the anchor, so the rest of the path earns no credit; the roster must \
                 vouch for its subnet, or name a landmark"
            }
            Self::Hidden => {
                "its path hides every router near it; let ICMP through the firewall, or name a landmark in the \
                 venue file"
            }
            Self::Disputed => {
                "its panel does not agree; pin the subnet's prefix or name a landmark in the venue file"
            }
            Self::AnchorSilent => {
                "its anchor does not answer; check the provider's ICMP limits, or name a landmark"
            }
            Self::FalseLandmark => {
                "its landmark is farther away than the peer itself, so the venue file is wrong; the credit is \
                 capped at half the peer's own round trip until the file is mended"
            }
            Self::FalseLink => {
                "its last link is shorter than the venue file says; the credit is capped at what is measured \
                 until the file is mended"
            }
            Self::Branch => "it is credited the quickest ECMP branch until its own has been timed; wait",
        }
    }
}
