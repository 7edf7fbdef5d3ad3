//! What the signers know of the place where a subnet joins the network.

use std::net::Ipv4Addr;
use std::time::Duration;

use ipnet::Ipv4Net;
pub use jiff::civil::Date;
use serde::{Deserialize, Serialize};

/// A node of an earlier wire cannot read a roster that lists an inlet.
pub const WIRE_OF_INLETS: u8 = 5;

/// One of the provider's own routers that every way into a subnet passes, above any link that a member can fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// It answers echoes promptly.
    pub address: Ipv4Addr,
    /// The way from it to the subnet's router is at least this long, one way.
    pub length: Duration,
}

impl Anchor {
    /// An anchor right beside the subnet, which is what a file's `landmarks` lists.
    pub fn beside(address: Ipv4Addr) -> Self {
        Self { address, length: Duration::ZERO }
    }
}

/// What the venue vouches for about a prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixNote {
    pub prefix: Ipv4Net,
    /// The prefix is exactly one subnet, so its broadcast address is the blind one.
    pub pinned: bool,
    /// The link into a pinned prefix's router is at least this long, one way. No probe can show that,
    /// since a queue or a slow router looks the same.
    pub last_link: Option<Duration>,
    /// The router that senders time for it answers this much late, as the signers have measured.
    pub slow_hop: Option<Duration>,
    /// The provider's own address in a pinned prefix. No host sees a probe to it.
    pub gateway: Option<Ipv4Addr>,
    /// The nearest comes first.
    pub anchors: Vec<Anchor>,
    /// Any one address of the subnet's router. Subnets that name the same one share that router.
    pub last_router: Option<Ipv4Addr>,
    /// That router's public addresses on its links from the first anchor, if those join the two directly. It reports a
    /// probe that expires from the address that the probe came in by.
    pub inlets: Vec<Ipv4Addr>,
    /// When the provider last stated these facts.
    pub checked: Option<Date>,
}

impl PrefixNote {
    /// It says nothing yet.
    pub fn on(prefix: Ipv4Net) -> Self {
        Self { prefix, ..Self::default() }
    }

    /// Inlets are on links from the first anchor, so they go if `change` puts another first.
    pub fn change_anchors(&mut self, change: impl FnOnce(&mut Vec<Anchor>)) {
        let first = self.anchors.first().map(|it| it.address);
        change(&mut self.anchors);
        if self.anchors.first().map(|it| it.address) != first {
            self.inlets.clear();
        }
    }

    /// It names something to time, so its members need no survey.
    pub fn is_site(&self) -> bool {
        self.gateway.is_some() || !self.anchors.is_empty()
    }

    pub fn lists(&self) -> bool {
        self.pinned || self.is_site()
    }
}

/// An address that means nothing outside its own network, and so is never probed.
pub fn is_local(address: Ipv4Addr) -> bool {
    let is_shared = matches!(address.octets(), [100, 64..=127, ..]);
    address.is_private() || address.is_link_local() || address.is_loopback() || is_shared
}
