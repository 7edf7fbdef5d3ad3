//! What one survey finds.

use std::net::Ipv4Addr;

use evencast_distance::probe::Query;
use evencast_distance::{Cause, Micros, NOTICEABLE};
use serde::{Deserialize, Serialize};

/// What the last router does with a probe for a blind address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Door {
    /// It is the gateway, and answers ping.
    Echo,
    /// It is the gateway, and reports a closed UDP port.
    ClosedPort,
    /// It is the broadcast address.
    Swallowed,
}

/// An address that is routed like a member's, and that the last router does not pass on. So whatever
/// reports a probe for it as expired is a real router, and not the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blind {
    pub address: Ipv4Addr,
    pub door: Door,
}

impl Blind {
    /// Each `flow` may take other ECMP branches, out and back.
    pub(crate) fn query(self, flow: u8) -> Query {
        match self.door {
            Door::Echo => Query::echo(self.address),
            // A ping to a broadcast address looks like an attack.
            Door::ClosedPort | Door::Swallowed => Query::closed_port(self.address, flow),
        }
        .repeated(flow)
    }
}

/// Why no address is known to be blind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Shortfall {
    /// The last router says nothing.
    Silent,
    /// It cannot be told from one that a host has forged.
    Unbacked,
    /// The routers before it are flooded, and its own proof would take too many probes.
    Flooded,
}

/// The part of a finding that does not depend on who surveys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Proof {
    Blind(Blind),
    /// Only a beacon stands in for the member.
    Upstream(Shortfall),
    /// No router lies between the surveyor and the member, for all that the surveyor can tell.
    OnLink,
    Nothing,
}

/// What else a survey has seen of the route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hints {
    /// The last router, and the hop before it. Each has another address on each way in.
    pub router: Option<Ipv4Addr>,
    pub parent: Option<Ipv4Addr>,
    /// The length of the prefix that the blind addresses imply.
    pub prefix_len: Option<u8>,
    /// With no blind address: one that stops where the member's route does, but is not proven to. It can only cap a credit.
    pub end: Option<Blind>,
    /// Hops answer past the router that swallows the blind address.
    pub goes_on: bool,
}

/// Silent hops that have cut a survey short. They may be flooded, and the survey has yet to get through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The last router that answers before them.
    pub after: Option<Ipv4Addr>,
    /// If not, they only hide whether the hop that earns the credit is slow to answer.
    pub hides_anchor: bool,
    pub is_pressing: bool,
    /// One of them that has answered after all.
    pub leak: Option<Ipv4Addr>,
}

/// One surveyor's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub proof: Proof,
    /// The own address of the deepest router that answers ping and is proven not to be the last.
    pub beacon: Option<Ipv4Addr>,
    /// The member is so near the beacon that it can stand in for senders who come by any way.
    pub is_close: bool,
    pub hints: Hints,
    /// The round trip from the deepest such router on to the last, or failing that to the member.
    pub rest: Option<Micros>,
    /// The part of the round trip to that router that may be its slowness, and that of the hop before it.
    pub rise: Micros,
    pub gap: Option<Gap>,
}

impl Claim {
    pub fn bare(proof: Proof) -> Self {
        Self {
            proof,
            beacon: None,
            is_close: false,
            hints: Hints::default(),
            rest: None,
            rise: Micros::ZERO,
            gap: None,
        }
    }

    /// No silence has kept it from the member's own site.
    pub(crate) fn is_through(&self) -> bool {
        self.is_close
            || self.proof == Proof::Upstream(Shortfall::Flooded)
            || (self.blind().is_some() && self.beacon.is_some())
    }

    /// The router that has answered it through a flood.
    pub(crate) fn leak(&self) -> Option<Ipv4Addr> {
        if self.proof == Proof::Upstream(Shortfall::Flooded) { self.hints.parent } else { self.gap?.leak }
    }

    pub(crate) fn blind(&self) -> Option<Blind> {
        self.proof.blind()
    }
}

impl Proof {
    pub(crate) fn blind(self) -> Option<Blind> {
        if let Self::Blind(blind) = self { Some(blind) } else { None }
    }

    /// Why a member is late that lies `uncredited` past what it is credited with, if that is known.
    pub(crate) fn cause(self, goes_on: bool, uncredited: Option<Micros>) -> Option<Cause> {
        let is_short = uncredited.is_some_and(|rest| rest <= NOTICEABLE);
        match self {
            Self::Nothing => Some(Cause::Hidden),
            Self::OnLink => None,
            _ if is_short => None,
            Self::Blind(_) if goes_on => Some(Cause::Filtered),
            Self::Blind(_) | Self::Upstream(Shortfall::Flooded) => Some(Cause::LastLink),
            Self::Upstream(Shortfall::Silent) => Some(Cause::Silent),
            Self::Upstream(Shortfall::Unbacked) => Some(Cause::Unbacked),
        }
    }

    pub(crate) fn evidence(self) -> String {
        match self {
            Self::Blind(Blind { address, .. }) => {
                format!("no host can see a probe to {address}, and the anchor is the last hop to pass one on")
            }
            Self::Upstream(_) => "the anchor is the deepest router that is proven to lead to another".into(),
            Self::OnLink => "no router lies in between".into(),
            Self::Nothing => "no router on the path could be proven".into(),
        }
    }
}
