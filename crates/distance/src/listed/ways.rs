//! What probes to a member and to the rest of its subnet have met, hop by hop, and where the two ways differ.
//!
//! No router can tell the two kinds of probe apart, except by their addresses. So if the member is where it is listed,
//! a router that one way meets with the chance `p` is on that way alone with the chance `p(1 - p)`. That is at most a
//! quarter, whatever ECMP and floods do. If its address has moved, the same router is on its way for nearly every sender.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::{Micros, Ttl};

/// Whom a probe is for. A *control* is another address of the member's subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Target {
    Member,
    Gateway,
    Control,
}

/// Where a member's way parts from its subnet's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Parting {
    /// No probe to the gateway expires there, so only controls show it, and a colluder may have had those moved.
    /// It costs the member only its last link.
    AtLastRouter,
    /// The gateway's own way shows it.
    Above,
}

/// A router that is on only one of the two ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub router: Ipv4Addr,
    pub is_on_members_way: bool,
    pub parting: Parting,
}

/// What the probes for one target have met at one depth.
#[derive(Default)]
pub(super) struct Side {
    /// Each with its round trip. The first was met by the flow that orders take.
    pub routers: Vec<(Ipv4Addr, Micros)>,
    /// A probe got to its address, so there is no router at this depth.
    pub has_arrived: bool,
    /// So many have gone unanswered that no more are sent.
    pub is_mute: bool,
    /// Meanwhile the other way has answered so often at this depth that no flood explains it.
    pub is_mute_alone: bool,
}

impl Side {
    pub fn first(&self) -> Option<Ipv4Addr> {
        self.routers.first().map(|it| it.0)
    }

    pub fn is_known(&self) -> bool {
        self.is_telling() || self.is_mute
    }

    /// Whether it can be held against the other way.
    fn is_telling(&self) -> bool {
        !self.routers.is_empty() || self.has_arrived || self.is_mute_alone
    }
}

pub(super) struct Ways {
    /// By depth, and then by target.
    pub sides: BTreeMap<Ttl, [Side; 3]>,
    /// The depth of the subnet's router.
    pub last: Ttl,
    /// The address that the roster lists for that router.
    pub last_router: Option<Ipv4Addr>,
}

impl Ways {
    pub fn side(&self, depth: Ttl, target: Target) -> Option<&Side> {
        self.sides.get(&depth).map(|sides| &sides[target as usize])
    }

    /// The target that stands for the subnet. No member can have had the gateway's address moved.
    pub fn reference(&self, depth: Ttl) -> Target {
        if depth < self.last { Target::Gateway } else { Target::Control }
    }

    fn hops(&self, target: Target) -> impl DoubleEndedIterator<Item = (Ttl, Ipv4Addr)> {
        self.sides.iter().filter_map(move |(&depth, sides)| Some((depth, sides[target as usize].first()?)))
    }

    fn has_met(&self, side: Option<&Side>, router: Ipv4Addr) -> bool {
        side.is_some_and(|side| side.routers.iter().any(|it| it.0 == router))
    }

    fn passes(&self, target: Target, router: Ipv4Addr) -> bool {
        self.sides.values().any(|sides| self.has_met(Some(&sides[target as usize]), router))
    }

    /// The depth at which the member's way should meet the subnet's router, if it passes the gateway's deepest hop.
    /// A longer or shorter branch shifts that.
    fn members_last(&self) -> Option<Ttl> {
        let (depth, router) = self.hops(Target::Gateway).next_back()?;
        let (own, _) = self.hops(Target::Member).find(|hop| hop.1 == router)?;
        Some(own + self.last.hops_past(depth))
    }

    fn is_subnets_router(&self, router: Ipv4Addr) -> bool {
        Some(router) == self.last_router || self.has_met(self.side(self.last, Target::Control), router)
    }

    /// The depth past which the member's way is not compared, since a hop there could be its own host's.
    pub fn end(&self) -> Option<Ttl> {
        let met = |depth| self.side(depth, Target::Member).and_then(Side::first);
        self.members_last().filter(|&depth| met(depth).is_none_or(|router| self.is_subnets_router(router)))
    }

    /// The routers on the member's way alone, with their depths.
    pub fn strays(&self) -> impl Iterator<Item = (Ttl, Mark)> {
        let (last, end, deepest) = (self.members_last(), self.end(), self.hops(Target::Member).next_back());
        self.hops(Target::Member).filter_map(move |(depth, router)| {
            // A liar may have moved the controls, so they speak only for a hop that could be the last.
            let is_last = Some(depth) == last || deepest == Some((depth, router));
            let is_compared =
                depth > self.last || self.side(depth, self.reference(depth)).is_some_and(Side::is_telling);
            let is_stray = end.is_none_or(|end| depth <= end)
                && is_compared
                && !(is_last && self.is_subnets_router(router))
                && !self.passes(Target::Gateway, router);
            let parting = if Some(depth) == last { Parting::AtLastRouter } else { Parting::Above };
            is_stray.then_some((depth, Mark { router, is_on_members_way: true, parting }))
        })
    }

    /// Whether the subnet's way is known at `depth` and on either side, where a longer or shorter branch would shift a router.
    pub fn is_known_around(&self, depth: Ttl) -> bool {
        let is_known = |depth| self.side(depth, self.reference(depth)).is_none_or(Side::is_known);
        (depth - 1).min(self.last - 1).to((depth + 1).min(self.last)).all(is_known)
    }

    /// The routers on the subnet's way alone, the deepest first. A member that forges no hops leaves those out. One that
    /// hides behind a mute router may forge them all, but only deeper than they should be.
    pub fn missed(&self) -> impl Iterator<Item = Mark> {
        let is_traced = self.sides.values().all(|sides| sides[Target::Member as usize].is_known());
        let is_home = self.last_router.is_some_and(|router| self.passes(Target::Member, router));
        self.sides.range(..=self.last).rev().filter_map(move |(&depth, sides)| {
            let (own, router) =
                (&sides[Target::Member as usize], sides[self.reference(depth) as usize].first()?);
            let is_met = self.passes(Target::Member, router) || (depth == self.last && is_home);
            let parting = if depth == self.last { Parting::AtLastRouter } else { Parting::Above };
            let is_missed = own.is_mute_alone || (is_traced && own.is_telling() && !is_met);
            is_missed.then_some(Mark { router, is_on_members_way: false, parting })
        })
    }

    /// The answers at `depth` that stand for the subnet.
    pub fn answers(&self, depth: Ttl) -> impl Iterator<Item = (Ipv4Addr, Micros)> {
        self.sides
            .get(&depth)
            .into_iter()
            .flat_map(|sides| &sides[1..])
            .flat_map(|side| side.routers.iter().copied())
    }
}
