//! The options of `lab run` and `sim run`.

use std::fmt;
use std::path::PathBuf;

use anyhow::ensure;
use clap::{Args, FromArgMatches, ValueEnum};
use evencast_netmodel::Profile;
use serde::{Deserialize, Serialize};

/// Members at the start, and those that join later, together.
pub const MAX_NODES: usize = 20_000;
pub(crate) const MAX_SECONDS: f64 = 86_400.0;
pub(crate) const MAX_ORDERS: usize = 50_000_000;

#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunOptions {
    /// Members at the start
    #[arg(long, default_value_t = 100, conflicts_with = "workload")]
    pub nodes: usize,
    /// Orders a second, over the whole venue
    #[arg(long, default_value_t = 1000.0, conflicts_with = "workload")]
    pub rate: f64,
    /// How long to measure, from when estimates have converged. A scenario or workload sets its own length
    #[arg(long, default_value_t = 10.0)]
    pub seconds: f64,
    /// Draws the network, the keys, the colluders and the orders
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How awkward the network is
    #[arg(long, value_enum, default_value_t)]
    pub profile: ProfileName,
    /// The share of the nodes that collude, from 0 to 1. A workload names its own
    #[arg(long, value_name = "FRACTION", default_value_t = 0.15)]
    pub colluders: f64,
    /// What the colluders do. The honest twin of the run is made too
    #[arg(long, value_name = "NAME")]
    pub attack: Option<String>,
    /// How senders find their peers' distances
    #[arg(long, value_enum, default_value_t)]
    pub estimator: EstimatorName,
    /// Where report.json and report.html go
    #[arg(long, value_name = "DIR", default_value = "evencast-run")]
    pub out: PathBuf,
    /// How orders are spread over nodes and time
    #[arg(long, value_enum, default_value_t, conflicts_with = "workload")]
    pub flow: Flow,
    /// A CSV of round trips in ms between cities, in place of the built-in map
    #[arg(long, value_name = "FILE")]
    pub rtt_matrix: Option<PathBuf>,
    /// A directory with nodes.csv and orders.csv, in place of drawn nodes and orders
    #[arg(long, value_name = "DIR")]
    pub workload: Option<PathBuf>,
    /// A TOML timeline of changes and faults, or the name of one that `evencast world scenarios` lists
    #[arg(long, value_name = "FILE")]
    pub scenario: Option<PathBuf>,
    /// Whose subnet and last link the venue file vouches for, with lengths that it takes from the model
    #[arg(long, value_enum, default_value_t)]
    pub vouch: Vouch,
    /// The subnets of these members are vouched for as well.
    #[arg(skip)]
    pub vouch_for: Vec<evencast_types::NodeId>,
    /// The most credit for the last link of a pinned subnet that is not vouched for [default: 0]
    #[arg(long, value_name = "MS")]
    pub max_last_link: Option<f64>,
    /// The most orders a second that the venue's rules allow one member, and so all that `stuff` can add
    #[arg(long, value_name = "ORDERS", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_rate: Option<u32>,
    /// Hold an auction every so many ms. Its wait is part of the added delay, so compare a run that has none
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=i64::from(evencast_types::TapeRules::LONGEST_AUCTION_MS)))]
    pub auction_ms: u32,
    /// Have the venue file pin each member's true subnet, and credit nobody outside one. With --vouch all, it lists every site
    #[arg(long)]
    pub pin_subnets: bool,
    /// Give each of the five busiest honest publishers up to this many posts, at the sites that `evencast posts plan` would choose
    #[arg(long, value_name = "K", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    pub posts: u8,
    /// Each fleet first tries this many posts, and gives up those that `evencast posts plan K` names
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=127))]
    #[serde(default)]
    pub tried_posts: u8,
    /// Give each fleet a second post at this many of its sites, the largest first
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=27))]
    pub spare_posts: u8,
    /// Give this many of each fleet's posts a twin, as `posts plan` ranks them. Only a site with a border router can have one
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "spare_posts", value_parser = clap::value_parser!(u8).range(..=27))]
    pub twin_posts: u8,
    /// Every other honest node splits its keys among those five fleets. Each owner turns to the other four while its own ails
    #[arg(long, requires = "posts", group = "lending")]
    pub borrow: bool,
    /// This many quiet honest nodes each get a router of their own, and lend their hosts. The roster names them, and each node takes the nearest five. If there are more, they go in fives to the cities nearest to the flow
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "borrow", group = "lending")]
    #[serde(default)]
    pub lenders: usize,
    /// Under an attack, this many lenders withhold their shares. In the simulator they give them to the colluders at once
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "lending")]
    pub traitors: usize,
    /// The most that a fleet credits a peer whose subnet is not pinned [default: 2]
    #[arg(long, value_name = "MS")]
    pub unlisted_credit: Option<f64>,
    /// The most that a fleet near most peers credits anyone, beyond a vouched link [default: the signed lengths, or else 1.5]
    #[arg(long, value_name = "MS")]
    pub dense_credit: Option<f64>,
    /// The clocks of posts, owners and borrowers are off by anything up to this, which their time sources admit
    #[arg(long, value_name = "MS", requires = "posts")]
    pub clock_error: Option<f64>,
    /// Seat the hosts as a lab on this many machines does. Such a lab sets it by itself
    #[arg(long, value_name = "MACHINES", default_value_t = 1)]
    pub districts: u16,
    /// The least one-way delay between hosts on different machines
    #[arg(long, value_name = "MS", default_value_t = 2.0)]
    pub district_gap: f64,
    /// The share of honest probes that a flooded router still answers
    #[arg(long, value_name = "FRACTION", default_value_t = Profile::CLEAN.flood_leak)]
    pub flood_leak: f64,
    /// The wire that the venue file names. An earlier release's program needs its own
    #[arg(long, default_value_t = evencast_types::WireSwitch::NEWEST.wire(), value_parser = clap::value_parser!(u8).range(4..=i64::from(evencast_types::WireSwitch::NEWEST.wire())))]
    pub wire: u8,
}

/// What the command line gives with no options.
impl Default for RunOptions {
    fn default() -> Self {
        let matches = Self::augment_args(clap::Command::new("run")).get_matches_from(["run"]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }
}

impl RunOptions {
    pub(crate) fn network_profile(&self) -> Profile {
        Profile { flood_leak: self.flood_leak, ..self.profile.profile() }
    }

    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let Self { nodes, rate, seconds, colluders, flood_leak, .. } = *self;
        ensure!((2..=MAX_NODES).contains(&nodes), "--nodes is {nodes}; it must be from 2 to {MAX_NODES}");
        ensure!(rate >= 0.0 && rate.is_finite(), "--rate is {rate}; it must be zero or more");
        ensure!(
            seconds > 0.0 && seconds <= MAX_SECONDS,
            "--seconds is {seconds}; it must be above zero and at most {MAX_SECONDS}"
        );
        ensure!(
            (0.0..1.0).contains(&colluders),
            "--colluders is {colluders}; it must be a fraction below 1, such as 0.15"
        );
        ensure!(self.districts > 0, "--districts is 0; it must be 1 or more");
        let gap = self.district_gap;
        ensure!((0.0..=10.0).contains(&gap), "--district-gap is {gap}; it must be from 0 to 10 ms");
        ensure!((0.0..=1.0).contains(&flood_leak), "--flood-leak is {flood_leak}; it must be from 0 to 1");
        ensure!(
            self.profile != ProfileName::Routed || self.rtt_matrix.is_none(),
            "--profile routed lays providers along the built-in map's cables, and --rtt-matrix has none"
        );
        for (name, ms) in [("unlisted", self.unlisted_credit), ("dense", self.dense_credit)] {
            let ms = ms.unwrap_or_default();
            ensure!((0.0..=1000.0).contains(&ms), "--{name}-credit is {ms}; it must be from 0 to 1000 ms");
        }
        if let Some(ms) = self.clock_error {
            ensure!((0.0..=100.0).contains(&ms), "--clock-error is {ms}; it must be from 0 to 100 ms");
        }
        if let Some(ms) = self.max_last_link {
            ensure!((0.0..=100.0).contains(&ms), "--max-last-link is {ms}; it must be from 0 to 100 ms");
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProfileName {
    /// Symmetric routes and stock Linux routers
    #[default]
    Clean,
    /// Asymmetry, ECMP, MPLS, awkward routers and subnets, and clouds
    Internet,
    /// As internet, with providers that route by policy, sites of many shapes, and neighbours
    Routed,
    /// As clean, with 20 members in each subnet and half of the venue in one city
    Crowded,
    /// As clean, with routers that hold one reply in five for up to 32 ms, and hosts that stall
    Noisy,
}

impl ProfileName {
    pub fn profile(self) -> Profile {
        match self {
            Self::Clean => Profile::CLEAN,
            Self::Internet => Profile::INTERNET,
            Self::Routed => Profile::ROUTED,
            Self::Crowded => Profile::CROWDED,
            Self::Noisy => Profile::NOISY,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EstimatorName {
    /// The deepest router that is proven to be real, as in production
    #[default]
    Anchor,
    /// The hop before the target, as plain traceroute shows it
    LastHop,
    /// The target itself
    DirectPing,
    /// No estimate: every copy leaves at once
    None,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flow {
    /// Every node alike, at a steady rate
    Even,
    /// Five nodes send 60%, one of them a quarter, with bursts of five times the rate
    #[default]
    Uneven,
    /// The same bursts, but no node sends over 2%, or twice the mean if that is more
    Capped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Vouch {
    /// Nobody's: senders have only their probes, and the anchors of clouds
    #[default]
    None,
    /// Those of sites whose last link is over half a millisecond
    Remote,
    /// Those of every real subnet
    All,
}

macro_rules! display_as_typed {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(self.to_possible_value().ok_or(fmt::Error)?.get_name())
            }
        }
    )*};
}

display_as_typed!(ProfileName, EstimatorName, Flow, Vouch);
