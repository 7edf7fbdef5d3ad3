//! What a review says of each fact.

use std::net::Ipv4Addr;

use evencast_distance::Micros;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Probes found what the fact predicts. An applicant that plays routers can arrange that too.
    Agrees,
    /// Probes from this host cannot tell.
    Unsettled,
    /// Probes found what a lie would cause, and what an unusual honest site could cause as well.
    Suspect,
    Contradicted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    /// That a host is in the subnet, behind its router.
    Host(Ipv4Addr),
    Subnet,
    Gateway,
    LastLink,
    LastRouter,
    /// That a site with no anchor can be timed at the hop before its last router.
    HopBefore,
    Anchor(Ipv4Addr),
    Inlet(Ipv4Addr),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub fact: Fact,
    pub outcome: Outcome,
    pub text: String,
}

/// A finding that has yet to be told which fact it is about.
pub type Ruling = (Outcome, String);

impl Finding {
    pub(super) fn on(fact: Fact, (outcome, text): Ruling) -> Self {
        Self { fact, outcome, text }
    }

    /// The fact must not be signed as it stands.
    pub fn objects(&self) -> bool {
        self.outcome >= Outcome::Suspect
    }
}

/// Half a round trip, in the unit of the venue file's lengths.
pub fn one_way(round_trip: Micros) -> String {
    format!("{} us", round_trip.one_way().as_micros())
}
