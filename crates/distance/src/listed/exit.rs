//! The last link on this host's way out in which a member can hold a queue, and what the roster says of it.
//!
//! That is the uplink of its own router, unless a router above that one has members too.

use std::net::Ipv4Addr;

use evencast_types::{PrefixNote, Roster};
use rustc_hash::FxHashSet;

use super::places::timed_anchors;
use crate::Micros;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Exit {
    /// This host's own.
    pub gateway: Option<Ipv4Addr>,
    /// The router whose uplink it is, and whether that is not this host's own.
    pub router: Option<Ipv4Addr>,
    pub is_above: bool,
    /// The vouched round trip from this host's router to the far end of the link.
    pub length: Option<Micros>,
    /// The roster leaves that link out, so its length is taken for zero.
    pub is_unstated: bool,
    /// The most that the roster lets the router there take to answer, if the link is empty.
    pub to_hop: Option<Micros>,
    /// This host's nearest anchor, and the same for it.
    pub anchor: Option<Ipv4Addr>,
    pub to_anchor: Option<Micros>,
}

impl Exit {
    /// Of a host in `site` that has no router with members above its own.
    pub fn of_own_router(site: &PrefixNote, last_routers: &FxHashSet<Ipv4Addr>) -> Self {
        let slowness = Micros::of(site.slow_hop.unwrap_or_default());
        let anchor = timed_anchors(site, last_routers).next();
        // An anchor with no gateway may be anywhere near, so only its changes mean anything.
        let vouched = |length| site.gateway.map(|_| Micros::there_and_back(length));
        let length = vouched(site.last_link.unwrap_or_default());
        Self {
            gateway: site.gateway,
            router: site.last_router,
            is_above: false,
            length,
            is_unstated: site.last_link.is_none(),
            to_hop: length.map(|length| length + slowness),
            anchor: anchor.map(|anchor| anchor.address),
            to_anchor: anchor.and_then(|anchor| Some(vouched(anchor.length)? + slowness)),
        }
    }

    /// `site` lists the routers with members that are above its own among its anchors.
    pub fn of(site: &PrefixNote, roster: &Roster, last_routers: &FxHashSet<Ipv4Addr>) -> Self {
        let own = Self::of_own_router(site, last_routers);
        let outermost = site.anchors.iter().rfind(|it| last_routers.contains(&it.address));
        let Some(router) = outermost.filter(|_| site.gateway.is_some()) else { return own };
        let tenants = roster.prefixes().iter().filter(|it| it.last_router == Some(router.address));
        let exits = tenants.map(|tenant| Self::of_own_router(tenant, last_routers));
        let way_there = Micros::there_and_back(router.length);
        Self {
            router: Some(router.address),
            is_above: true,
            is_unstated: false,
            length: exits.clone().filter_map(|it| it.length).min().map(|link| way_there + link),
            to_hop: exits.filter_map(|it| it.to_hop).min().map(|link| way_there + link),
            ..own
        }
    }
}
