//! What a survey finds, and what a panel makes of many.

use std::net::Ipv4Addr;

use evencast_distance::probe::Query;
use evencast_distance::{Cause, Micros, NOTICEABLE};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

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

    /// For a probe that is to expire on the way. Flow zero is the one that is traced. Every report of an expired echo
    /// has one checksum, and so would come back by one branch.
    pub(crate) fn expiring(self, flow: u8) -> Query {
        if flow == 0 { self } else { Self { door: Door::ClosedPort, ..self } }.query(flow)
    }
}

/// Why no address is known to be blind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Shortfall {
    /// The last router says nothing.
    Silent,
    /// It cannot be told from one that a host has forged.
    Unbacked,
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

/// What spreads probes over routers, and informs operators. None of it moves a credit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hints {
    /// The last router, and the hop before it. Each has another address on each way in.
    pub router: Option<Ipv4Addr>,
    pub parent: Option<Ipv4Addr>,
    /// The length of the prefix that the blind addresses imply.
    pub prefix_len: Option<u8>,
    /// Hops answer past the router that swallows the blind address.
    pub goes_on: bool,
    /// Silent hops have cut the survey short, and it has not hunted for their replies.
    pub has_gap: bool,
    /// One of them has answered after all, so the panel should hunt.
    pub is_flooded: bool,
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
}

impl Claim {
    pub(crate) fn has_met_no_router(&self) -> bool {
        self.proof == Proof::OnLink && self.hints.parent.is_none()
    }

    pub fn bare(proof: Proof) -> Self {
        Self { proof, beacon: None, is_close: false, hints: Hints::default(), rest: None, rise: Micros::ZERO }
    }
}

/// What a sender goes by.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Finding {
    pub proof: Proof,
    /// An honest surveyor has named one of them, so the nearest is safe to credit.
    pub beacons: SmallVec<[Ipv4Addr; 4]>,
    /// One bit for each that the others would still hold without. A sender may pass over one of these.
    pub spares: u8,
    /// The sender's own survey found one of the beacons.
    pub is_own: bool,
    pub hints: Hints,
    pub rest: Option<Micros>,
    /// At least what one honest surveyor has found.
    pub rise: Micros,
}

impl Finding {
    pub fn bare(proof: Proof) -> Self {
        Self {
            proof,
            beacons: SmallVec::new(),
            spares: 0,
            is_own: false,
            hints: Hints::default(),
            rest: None,
            rise: Micros::ZERO,
        }
    }

    /// From a survey of the sender's own.
    pub fn alone(claim: Claim) -> Self {
        let Claim { proof, beacon, hints, rest, rise, .. } = claim;
        Self {
            proof,
            beacons: beacon.into_iter().filter(|_| proof != Proof::OnLink).collect(),
            spares: 0,
            is_own: true,
            hints,
            rest,
            rise,
        }
    }

    pub fn blind(&self) -> Option<Blind> {
        if let Proof::Blind(blind) = self.proof { Some(blind) } else { None }
    }

    /// No further vote could add to it.
    pub fn is_whole(&self) -> bool {
        self.beacons.len() == 1 && !self.hints.has_gap
    }

    pub fn proves_nothing(&self) -> bool {
        self.beacons.is_empty() && !matches!(self.proof, Proof::Blind(_) | Proof::OnLink)
    }
}

impl Proof {
    /// Why a member is late that lies `uncredited` past what it is credited with, if that is known.
    pub(crate) fn cause(self, goes_on: bool, uncredited: Option<Micros>) -> Option<Cause> {
        let is_short = uncredited.is_some_and(|rest| rest <= NOTICEABLE);
        match self {
            Self::Nothing => Some(Cause::Hidden),
            Self::OnLink => None,
            _ if is_short => None,
            Self::Blind(_) if goes_on => Some(Cause::Filtered),
            Self::Blind(_) => Some(Cause::LastLink),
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
