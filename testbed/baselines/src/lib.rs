//! Naive distance estimators that Evencast is compared with. A production node has none of them.

mod prober;
mod trace;

use std::fmt;
use std::net::SocketAddrV4;
use std::str::FromStr;
use std::sync::Arc;

use evencast_distance::{Estimator, FixedDelays};
use evencast_estimator::Distances;
use evencast_survey::Defence;
use evencast_types::{Instant, NodeId, Roster};
use serde::{Deserialize, Serialize};

use crate::prober::Prober;
use crate::trace::Method;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EstimatorKind {
    /// Times the deepest router that is proven to be real. This is the product.
    #[default]
    Anchor,
    /// Times the hop before the target, as plain traceroute shows it.
    LastHop,
    /// Times the target.
    DirectPing,
    /// Sends every copy at once.
    None,
    /// Shows that an attack pays once some defences are gone. No option names it.
    #[serde(skip)]
    AnchorWithout(&'static [Defence]),
}

impl EstimatorKind {
    pub const ALL: [Self; 4] = [Self::Anchor, Self::LastHop, Self::DirectPing, Self::None];

    pub fn name(self) -> &'static str {
        match self {
            Self::Anchor => "anchor",
            Self::LastHop => "last-hop",
            Self::DirectPing => "direct-ping",
            Self::None => "none",
            Self::AnchorWithout(_) => "weakened anchor",
        }
    }

    /// `saved` is what [`Estimator::save`] gave before a restart. The baselines keep nothing.
    pub fn build(
        self,
        me: NodeId,
        roster: Arc<Roster>,
        seed: [u8; 32],
        now: Instant,
        saved: Option<&[u8]>,
    ) -> Box<dyn Estimator> {
        match self {
            Self::Anchor => Box::new(Distances::new(me, roster, seed, saved, now)),
            Self::AnchorWithout(defences) => Box::new(
                defences
                    .iter()
                    .copied()
                    .fold(Distances::new(me, roster, seed, saved, now), Distances::without),
            ),
            Self::LastHop => Box::new(Prober::new(Method::LastHop, me, roster, seed, now)),
            Self::DirectPing => Box::new(Prober::new(Method::DirectPing, me, roster, seed, now)),
            Self::None => Box::new(FixedDelays::Zero),
        }
    }

    /// For a post at `source`. The baselines have no posts' part, so with them a post credits nothing.
    pub fn build_for_post(
        self,
        source: SocketAddrV4,
        roster: Arc<Roster>,
        seed: [u8; 32],
        now: Instant,
    ) -> Box<dyn Estimator> {
        match self {
            Self::Anchor | Self::AnchorWithout(_) => Box::new(Distances::for_post(source, roster, seed, now)),
            Self::LastHop | Self::DirectPing | Self::None => Box::new(FixedDelays::Zero),
        }
    }
}

impl fmt::Display for EstimatorKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no estimator is called {0:?}; choose from anchor, last-hop, direct-ping and none")]
pub struct UnknownEstimator(String);

impl FromStr for EstimatorKind {
    type Err = UnknownEstimator;

    fn from_str(name: &str) -> Result<Self, UnknownEstimator> {
        Self::ALL.into_iter().find(|kind| kind.name() == name).ok_or_else(|| UnknownEstimator(name.into()))
    }
}
