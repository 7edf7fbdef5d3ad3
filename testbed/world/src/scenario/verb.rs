//! What an event may say, as it is written.

use evencast_netmodel::Broadcast;
use serde::Deserialize;
use toml::Value;

use super::nodes::Nodes;
use super::posts::PostEvent;

/// A number from zero to `MOST`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "f64")]
pub(super) struct Amount<const MOST: u32>(pub f64);

impl<const MOST: u32> TryFrom<f64> for Amount<MOST> {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        let fits = (0.0..=MOST.into()).contains(&value);
        fits.then_some(Self(value)).ok_or_else(|| format!("{value} is not from 0 to {MOST}"))
    }
}

/// Up to a second.
pub(super) type Millis = Amount<1000>;

impl Millis {
    pub fn nanos(self) -> u32 {
        (self.0 * 1e6).round() as u32
    }
}

/// Written `"5%"` or `0.05`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "Value")]
pub(super) struct Share(pub f64);

impl TryFrom<Value> for Share {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let share = match &value {
            Value::String(text) => {
                text.strip_suffix('%').and_then(|n| n.trim().parse().ok()).map(|n: f64| n / 100.0)
            }
            Value::Float(share) => Some(*share),
            // A bare 1 could mean 1% as well as all.
            Value::Integer(0) => Some(0.0),
            _ => None,
        };
        let share = share.filter(|share| (0.0..=1.0).contains(share));
        share.map(Self).ok_or_else(|| format!("{value} is not a share, such as \"5%\" or 0.05"))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum DiskFate {
    #[default]
    Kept,
    Wiped,
    RolledBack,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub(super) enum Verb {
    Route(Route),
    Queue {
        nodes: Nodes,
        #[serde(default)]
        up_ms: Millis,
        #[serde(default)]
        down_ms: Millis,
    },
    Router(RouterTraits),
    Loss {
        share: Share,
        nodes: Option<Nodes>,
    },
    Reorder {
        share: Share,
    },
    Duplicate {
        share: Share,
    },
    Jitter {
        mean_ms: Millis,
    },
    Partition {
        nodes: Nodes,
        #[serde(default)]
        one_way: bool,
    },
    Heal {},
    Attack {
        name: String,
    },
    StopAttack {},
    Join {
        count: Option<u16>,
        flow: Option<Share>,
    },
    Leave {
        nodes: Nodes,
    },
    /// Shares in each minute.
    Churn {
        #[serde(default)]
        routes: Share,
        #[serde(default)]
        nodes: Share,
    },
    /// More orders, as a multiple of `--rate`, shared evenly.
    Burst {
        nodes: Nodes,
        load: Amount<1000>,
    },
    Kill(Crash),
    Restart(Crash),
    Pause {
        nodes: Nodes,
    },
    Resume {
        nodes: Nodes,
    },
    DiskFull {
        nodes: Nodes,
    },
    DiskFree {
        nodes: Nodes,
    },
    ClockStep {
        nodes: Nodes,
        by_s: f64,
    },
    Post(PostEvent),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Route {
    /// Negative for a shorter route.
    pub round_trip_ms: f64,
    /// A longer route gains a hop, and a shorter one loses one.
    #[serde(default)]
    pub changes_hops: bool,
    pub between: Option<[String; 2]>,
    pub nodes: Option<Nodes>,
    pub from: Option<Nodes>,
    pub peers: Option<Share>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RouterTraits {
    pub nodes: Nodes,
    pub silent: Option<bool>,
    pub ignores_ping: Option<bool>,
    pub slow_ms: Option<Millis>,
    /// Zero lifts the limit.
    pub limit_per_s: Option<u32>,
    pub private: Option<bool>,
    pub short_quote: Option<bool>,
    pub ttl_first: Option<bool>,
    pub broadcast: Option<Broadcast>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Crash {
    pub nodes: Nodes,
    #[serde(default)]
    pub disk: DiskFate,
    pub rollback_s: Option<Amount<86_400>>,
}
