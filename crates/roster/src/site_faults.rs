//! The rules for what a roster says of a prefix. Senders believe it with no probe, so a slip must not pass.

use std::collections::{BTreeSet, HashSet};
use std::iter::successors;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::time::Duration;

use evencast_types::{Anchor, PrefixNote, Roster, WIRE_OF_INLETS, WireSwitch, is_local};
use ipnet::Ipv4Net;

use crate::listing::Listing;

/// A wider prefix is a provider's whole block, and a narrower one has no broadcast address.
pub const SUBNET_LENGTHS: RangeInclusive<u8> = 16..=30;
const MAX_LENGTH: Duration = Duration::from_secs(1);
/// Every sender may have to time each one.
const MAX_ANCHORS: usize = 8;
const MAX_INLETS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fact {
    Prefix,
    LastLink,
    SlowHop,
    Gateway,
    /// By its place among the prefix's anchors.
    Anchor(usize),
    LastRouter,
    /// By its place among the prefix's inlets.
    Inlet(usize),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SiteFault {
    pub prefix: Ipv4Net,
    pub fact: Fact,
    pub cause: String,
    /// Release 0.2.0 allowed it in a list of `landmarks`, so a stored roster may hold it. No new one may.
    pub was_allowed: bool,
}

pub fn site_faults(roster: &Roster) -> Vec<SiteFault> {
    let pins = roster.prefixes().iter().filter(|note| note.pinned).map(|note| note.prefix.trunc()).collect();
    let hosts: HashSet<_> = roster.members().map(|member| *member.address.ip()).collect();
    let last_routers = roster.prefixes().iter().filter_map(|note| note.last_router).collect();
    let mut all = Addresses { pins, hosts, last_routers, subnets: BTreeSet::new(), wire: roster.wire() };
    let innermost = |&host: &Ipv4Addr| holders_of(host.into()).find(|it| all.pins.contains(it));
    all.subnets = all.hosts.iter().filter_map(innermost).collect();
    roster.prefixes().iter().flat_map(|note| all.faults_of(note)).collect()
}

struct Addresses {
    hosts: HashSet<Ipv4Addr>,
    last_routers: HashSet<Ipv4Addr>,
    pins: BTreeSet<Ipv4Net>,
    /// The pins that hold a member.
    subnets: BTreeSet<Ipv4Net>,
    wire: WireSwitch,
}

impl Addresses {
    fn faults_of(&self, note: &PrefixNote) -> Vec<SiteFault> {
        let (prefix, mut faults) = (note.prefix, Vec::new());
        let mut add = |fact, cause: Option<String>, was_allowed| {
            faults.extend(cause.map(|cause| SiteFault { prefix, fact, cause, was_allowed }));
        };
        add(Fact::Prefix, self.prefix_fault(note), false);
        add(Fact::LastLink, note.last_link.and_then(|link| last_link_fault(note, link)), false);
        let is_too_slow = note.slow_hop.is_some_and(|slowness| slowness > MAX_LENGTH);
        let limit = || format!("slow_hop_us must be from 0 to {}", MAX_LENGTH.as_micros());
        add(Fact::SlowHop, is_too_slow.then(limit), false);
        add(Fact::Gateway, note.gateway.and_then(|gateway| self.gateway_fault(note, gateway)), false);
        let landmarks = if note.anchors.is_empty() { 0 } else { Listing::from(note).landmarks.len() };
        for (place, anchor) in note.anchors.iter().enumerate() {
            let was_allowed = place < landmarks && !self.hosts.contains(&anchor.address);
            add(Fact::Anchor(place), self.anchor_fault(note, anchor, &note.anchors[..place]), was_allowed);
        }
        add(
            Fact::LastRouter,
            note.last_router.and_then(|it| self.router_fault(it, "the last router")),
            false,
        );
        for place in 0..note.inlets.len() {
            add(Fact::Inlet(place), self.inlet_fault(note, place), false);
        }
        faults
    }

    fn prefix_fault(
        &self,
        &PrefixNote { prefix, pinned, last_link, gateway, .. }: &PrefixNote,
    ) -> Option<String> {
        if prefix != prefix.trunc() {
            return Some(format!("{prefix} has host bits set; write {}", prefix.trunc()));
        }
        let must_be_subnet = pinned && (last_link.is_some() || gateway.is_some());
        let cause = must_be_subnet.then(|| self.why_no_subnet(prefix))??;
        Some(format!("{prefix} cannot be one subnet: {cause}"))
    }

    fn why_no_subnet(&self, prefix: Ipv4Net) -> Option<String> {
        if !SUBNET_LENGTHS.contains(&prefix.prefix_len()) {
            return Some(format!("one is from /{} to /{}", SUBNET_LENGTHS.start(), SUBNET_LENGTHS.end()));
        }
        if self.hosts.contains(&prefix.broadcast()) {
            return Some(format!(
                "a member has {}, which would be its broadcast address",
                prefix.broadcast()
            ));
        }
        let wider = holders_of(prefix).skip(1).find(|it| self.pins.contains(it));
        let narrower = self.pins.range(prefix..).nth(1).copied().filter(|it| prefix.contains(it));
        wider
            .or(narrower)
            .map(|other| format!("it overlaps {other}, which is pinned too; delete the wrong one"))
    }

    fn gateway_fault(
        &self,
        &PrefixNote { prefix, pinned, .. }: &PrefixNote,
        gateway: Ipv4Addr,
    ) -> Option<String> {
        if !pinned {
            Some("a gateway counts only in a subnet, with pinned = true".into())
        } else if !prefix.contains(&gateway) {
            Some(format!("the gateway {gateway} is not in {prefix}"))
        } else if [prefix.network(), prefix.broadcast()].contains(&gateway) {
            Some(format!("{gateway} is the first or last address of {prefix}, so it cannot be the gateway"))
        } else {
            self.router_fault(gateway, "the gateway")
        }
    }

    fn anchor_fault(
        &self,
        note: &PrefixNote,
        &Anchor { address, length }: &Anchor,
        nearer: &[Anchor],
    ) -> Option<String> {
        // Senders never time another site's last router. It only tells the members behind it where they are.
        let is_timed = note.gateway.is_none()
            || note.last_router == Some(address)
            || !self.last_routers.contains(&address);
        self.router_fault(address, "an anchor").or_else(|| {
            if let Some(subnet) = holders_of(address.into()).find(|it| is_timed && self.subnets.contains(it))
            {
                Some(format!(
                    "the anchor {address} lies in the subnet {subnet}, where a member could claim it"
                ))
            } else if nearer.len() >= MAX_ANCHORS {
                Some(format!("a prefix has at most {MAX_ANCHORS} anchors"))
            } else if length > MAX_LENGTH {
                Some(format!("an anchor's length_us must be from 0 to {}", MAX_LENGTH.as_micros()))
            } else if nearer.iter().any(|it| it.address == address) {
                Some(format!("the anchor {address} is listed twice"))
            } else {
                let farther = nearer.last().filter(|it| it.length > length)?.address;
                Some(format!("the anchor {address} is nearer than {farther}, so it must come before it"))
            }
        })
    }

    fn inlet_fault(&self, note: &PrefixNote, place: usize) -> Option<String> {
        let inlet = note.inlets[place];
        self.router_fault(inlet, "an inlet").or_else(|| {
            if !self.wire.is_in_force(WIRE_OF_INLETS, u64::MAX) {
                Some(format!("an inlet can be listed only on wire {WIRE_OF_INLETS} or later, since older nodes cannot read it"))
            } else if note.gateway.is_none() || note.anchors.is_empty() {
                Some("an inlet counts only with a gateway and an anchor".into())
            } else if note.prefix.contains(&inlet) {
                Some(format!("the inlet {inlet} lies in {}, and would move with it", note.prefix))
            } else if is_local(inlet) && !is_local(note.prefix.addr()) {
                Some(format!("the inlet {inlet} is a private address, which other routers have too"))
            } else if place >= MAX_INLETS {
                Some(format!("a prefix has at most {MAX_INLETS} inlets"))
            } else {
                note.inlets[..place].contains(&inlet).then(|| format!("the inlet {inlet} is listed twice"))
            }
        })
    }

    fn router_fault(&self, address: Ipv4Addr, role: &str) -> Option<String> {
        if self.hosts.contains(&address) {
            return Some(format!("{address} is a member's own address, so it cannot be {role}"));
        }
        (address.is_unspecified() || address.is_multicast() || address.is_broadcast())
            .then(|| format!("{address} is not one router's address, so it cannot be {role}"))
    }
}

fn last_link_fault(note: &PrefixNote, link: Duration) -> Option<String> {
    if !note.pinned {
        return Some("last_link_us counts only with pinned = true".into());
    }
    (link > MAX_LENGTH).then(|| format!("last_link_us must be from 0 to {}", MAX_LENGTH.as_micros()))
}

/// The prefix itself, and then each wider one.
fn holders_of(prefix: Ipv4Net) -> impl Iterator<Item = Ipv4Net> {
    successors(Some(prefix), Ipv4Net::supernet)
}
