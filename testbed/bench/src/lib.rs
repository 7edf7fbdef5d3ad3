//! One real node at its full share of a large venue's load, watched from outside.
//!
//! The *subject* is the daemon, in a process and a network namespace of its own. This process is at
//! the other end of its link and plays every peer, with real keys, handshakes and signatures. The
//! kernel stamps each of the subject's packets as it comes off the link.

mod capture;
mod cast;
mod clerks;
mod feed;
mod figures;
mod floor;
mod greeting;
mod headlines;
mod hostile;
mod peers;
mod run;
mod script;
pub mod subject;
mod tempo;
mod trader;
mod usage;
pub mod venue;

use std::path::PathBuf;

use evencast_world::Flow;
use serde::Serialize;

pub use figures::Figures;
pub use headlines::Headlines;
pub use hostile::Hostility;
pub use run::run;

#[derive(clap::Args, Clone, Debug, Serialize)]
pub struct Options {
    /// Where node.json goes. The node's log is kept here while it runs
    #[arg(long, value_name = "DIR", default_value = "evencast-bench")]
    #[serde(skip)]
    pub out: PathBuf,
    /// Which nodes to run, one after another
    #[arg(long, value_enum, value_delimiter = ',', default_value = "ordinary,ordinary-even,busiest")]
    pub role: Vec<Role>,
    /// Makes 15% of the members collude, and runs each node against each of these in turn
    #[arg(long, value_enum, value_delimiter = ',')]
    pub hostile: Vec<Hostility>,
    /// Members of the venue, a quarter of them in one metro
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u16).range(100..=20_000))]
    pub nodes: u16,
    /// Orders a second, over the whole venue
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=200_000))]
    pub rate: u32,
    /// How long to measure each node
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=120))]
    pub seconds: u16,
    /// Draws the network, the keys and the orders
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The most sending threads [default: the node's own choice]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=64))]
    pub threads: Option<u32>,
    /// Transmit queues on the node's link. Sending threads beyond them use AF_PACKET in place of AF_XDP
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=64))]
    pub queues: u32,
    /// Send every copy by the UDP socket
    #[arg(long)]
    pub udp: bool,
    /// Also write when each order became readable and when it was handed over, to hand-overs-N.csv
    #[arg(long)]
    pub times: bool,
    /// So many of its peers are the clerks, as for most real nodes. With none, the node is the only clerk
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=31))]
    pub clerks: u8,
    /// Then play the same packets to a bare forwarder, asleep and spinning, as the floor of the hand-over
    #[arg(long)]
    pub floor: bool,
    /// Raise the rate of the ordinary roles by 20,000 at a time, until a hand-over takes over 5 ms at p99
    #[arg(long, conflicts_with = "hostile")]
    pub climb: bool,
    /// Another build of this program, to run as the node
    #[arg(long, value_name = "PATH")]
    pub program: Option<PathBuf>,
    /// The wire that the venue file names. An earlier release's program needs its own
    #[arg(long, default_value_t = evencast_types::WireSwitch::NEWEST.wire(), value_parser = clap::value_parser!(u8).range(4..=i64::from(evencast_types::WireSwitch::NEWEST.wire())))]
    pub wire: u8,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// A node with an average share of an uneven flow
    Ordinary,
    /// Any node of an even flow, where nearly every order has a signature of its own
    OrdinaryEven,
    /// An ordinary node that spins, as its subscriber does on a Unix socket. The others' sleeps on loopback TCP
    Spinning,
    /// An ordinary node that is the only clerk, whatever --clerks says
    Clerk,
    /// The node with a quarter of an uneven flow
    Busiest,
}

impl Role {
    fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("none is skipped").get_name().into()
    }

    fn flow(self) -> Flow {
        if self == Self::OrdinaryEven { Flow::Even } else { Flow::Uneven }
    }
}
