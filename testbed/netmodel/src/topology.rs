//! The parts of a network.
//!
//! An area is a tree under a backbone router and a core router. In a plain network each city is an area,
//! with metro routers, last hops, subnets and hosts, and trunks join the backbone routers. In a routed one
//! each provider's point of presence is an area, and a site's tree hangs from those of its upstreams.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_types::NodeId;
use ipnet::Ipv4Net;
use serde::Serialize;

use crate::change::Detour;

pub const DEFAULT_PORT: u16 = 7400;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
        pub struct $name(pub $number);

        impl $name {
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }
    };
}

id! {
    /// Member `n` is host `n`. Rented addresses come after the members.
    HostId(u32)
}
id!(RouterId(u32));
id!(SubnetId(u32));
id!(CityId(u16));
id!(AreaId(u16));
id! {
    /// What routes between areas lead to: an area, or a site.
    Terminal(u16)
}

impl From<NodeId> for HostId {
    fn from(node: NodeId) -> Self {
        Self(node.0.into())
    }
}

#[derive(Clone, Debug)]
pub struct Host {
    pub address: Ipv4Addr,
    pub port: u16,
    pub subnet: SubnetId,
    /// Its subnet's router, unless its address has been routed elsewhere.
    pub router: RouterId,
    pub access_ns: u32,
    /// Who gets its packets: itself, unless it is a rented address.
    pub owner: HostId,
    /// The private line to its owner.
    pub(crate) line_ns: u32,
    pub(crate) loss: f32,
    /// On the named side of a partition.
    pub(crate) apart: bool,
}

impl Host {
    pub fn socket(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.address, self.port)
    }
}

#[derive(Clone, Debug)]
pub struct Subnet {
    pub prefix: Ipv4Net,
    pub gateway: Ipv4Addr,
    pub router: RouterId,
    /// An address next to the subnet that its provider runs. Clouds have one.
    pub landmark: Option<Ipv4Addr>,
    /// The rest of its /24 is in another city.
    pub split: bool,
    /// Its core or border router drops what is sent to .255.
    pub filtered: bool,
    /// Hosts that are not members hold a share of its addresses.
    pub has_neighbours: bool,
    /// Every address in it, the gateway's and the broadcast too, is routed to this host.
    pub routed_to: Option<HostId>,
    /// This host answers ARP for every unused address.
    pub claimed_by: Option<HostId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Backbone,
    /// On one of two ECMP branches between a city's backbone and core routers.
    Branch,
    Core,
    /// Where a site meets its providers. It is the last hop too, for any subnet that hangs from it.
    Border,
    Spine,
    /// The hop before last hops.
    Metro,
    LastHop,
    /// Not a router, but a provider's machine that answers as one does.
    Landmark,
    /// On a path only while a route change puts it there.
    Detour,
}

/// What a last hop does with a packet for a subnet's broadcast address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Broadcast {
    /// As RFC 2644 asks.
    #[default]
    Swallow,
    /// It replies as if the address were its own.
    Answer,
    /// It passes the packet on, so no address is blind.
    Forward,
}

/// The default is a stock Linux router.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Behaviour {
    /// It sends no ICMP errors.
    pub silent: bool,
    pub ignores_ping: bool,
    /// Added to the making of every reply.
    pub slow_ns: u32,
    /// A limit on all its replies, echoes too, on top of Linux's.
    pub limit_per_s: Option<u32>,
    /// A flood takes its budget for rate-limited replies, but for the network's leak.
    pub drained: bool,
    /// The flood is so hard that nothing leaks.
    pub muted: bool,
    /// Its interfaces have addresses that nobody can reach.
    pub private: bool,
    /// Its errors quote only 28 bytes.
    pub short_quote: bool,
    /// It reports an expired TTL before it sees that the address is a broadcast.
    pub ttl_first: bool,
    pub broadcast: Broadcast,
}

#[derive(Clone, Debug)]
pub struct Router {
    pub role: Role,
    pub city: CityId,
    /// The next router towards the backbone: the first of its tier, or that of the preferred upstream.
    pub parent: Option<RouterId>,
    pub behaviour: Behaviour,
    /// Inside a cloud, where no router answers.
    pub hidden: bool,
    /// The link to its parent, without any detour.
    pub uplink_ns: u32,
    pub detour: Detour,
    /// The router that a detour with an extra hop puts into its uplink.
    pub(crate) spare: Option<RouterId>,
    pub(crate) queue: Queue,
    pub(crate) terminal: Terminal,
    /// The first of the routers that stand side by side with it, and how many they are. They share the
    /// first one's uplink, with its queue and detour.
    pub(crate) tier: (RouterId, u8),
    /// New subnets behind it have neighbours.
    pub(crate) has_neighbours: bool,
}

/// A steady queue in an uplink, towards the backbone and from it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Queue {
    pub up_ns: u32,
    pub down_ns: u32,
}

/// Sums over the links from a router to its backbone router, kept so that a packet need not walk them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reach {
    pub delay_ns: u32,
    pub queue: Queue,
    pub city: CityId,
    pub terminal: Terminal,
    pub depth: u8,
    /// The core router, or one below it.
    pub behind_core: bool,
}

/// One direction of the route between two cities.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trunk {
    pub delay_ns: u32,
    /// What the slower ECMP branch adds. Zero means that there is one branch.
    pub branch_ns: u32,
    /// The slower branch has one more router.
    pub long_branch: bool,
    pub mpls: bool,
    pub detour: Detour,
}

/// The routers that every area has, by their place in its block of ids.
#[derive(Clone, Copy)]
pub(crate) enum Fixture {
    Backbone,
    Core,
    Detour,
    QuickBranch,
    SlowBranch,
    LongBranch,
}

impl Fixture {
    const COUNT: u32 = 6;

    pub fn of(self, area: AreaId) -> RouterId {
        RouterId(u32::from(area.0) * Self::COUNT + self as u32)
    }
}
