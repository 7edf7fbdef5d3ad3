//! What an operator is told of a peer's distance.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::Micros;

/// A peer is told that it is late once this much of the round trip earns no credit.
pub const NOTICEABLE: Micros = Micros(1000);

/// Which anchor stands in for a peer, and why.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Verdict {
    pub one_way_us: Option<u64>,
    /// How long after the instant its copy is meant to land, since others' may meet a queue in this node's uplink.
    pub held_back_us: u64,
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
    /// As most of the peer's watchers saw it.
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
    AnchorSilent,
    AnchorLeft,
    FalseLink,
    Branch,
    Uplink,
    Astray,
    NoPost,
    Steep,
    SlowHop,
    TooFar,
}

impl Cause {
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
                 vouch for its subnet, or name an anchor"
            }
            Self::Filtered => {
                "an address in its prefix stops before the end of its path, so the hops from there on earn no \
                 credit; pin the subnet's prefix, or name an anchor in the venue file"
            }
            Self::Silent => {
                "no router answers past the anchor, so the rest of the path earns no credit; the roster must \
                 vouch for its subnet, or name an anchor"
            }
            Self::Hidden => {
                "its path hides every router near it; let ICMP through the firewall, or name an anchor in the \
                 venue file"
            }
            Self::AnchorSilent => {
                "its anchor does not answer; check the provider's ICMP limits, or name an anchor"
            }
            Self::AnchorLeft => {
                "the way to it no longer passes its listed anchor, so it is credited as far as the hop before its \
                 gateway; ask its provider again, and have the signers list the answer"
            }
            Self::FalseLink => {
                "its last link is shorter than the venue file says; the credit is capped at what is measured \
                 until the file is mended"
            }
            Self::Uplink => {
                "it shares the sender's way out, which is slower than the roster says, so the other copies \
                 leave sooner; clear that queue, or have the roster vouch for the link's true length"
            }
            Self::Astray => {
                "its address is routed away from the subnet that the roster lists for it, so it earns no credit; \
                 have the signers move it to an address of the subnet where it is"
            }
            Self::NoPost => {
                "no post of the publisher's serves it from nearby, and a long leg is not credited in full; ask the \
                 publisher for a post at this provider"
            }
            Self::Steep => {
                "a long link ends just before its last router, and routers that are slow to answer would look the \
                 same, so that link earns no credit; the roster must list its site"
            }
            Self::SlowHop => {
                "the roster says that the router before its last answers late, but some senders time a prompt one; \
                 have the signers list a prompt anchor, or review its `slow_hop_us`"
            }
            Self::TooFar => {
                "it is farther away than the venue's `max_delay_ms`, and no copy leaves sooner than that; have the \
                 signers raise it, or ask the publisher for a post"
            }
            Self::Branch => "it is credited the quickest ECMP branch until its own has been timed; wait",
        }
    }
}
