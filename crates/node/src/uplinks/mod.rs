//! Sees whether this host's probes time the route that its datagrams take.
//!
//! Probes and copies are steered to one gateway of the host's routing table. But a firewall that marks a packet has the
//! kernel route it afresh, untimed datagrams follow redirects, and a neighbour may pose as the gateway. A host that sees
//! any of those cannot tell that it is fair.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::net::SocketAddrV4;

use evencast_proto::fairness::UplinkDoubt;
use evencast_sys::host::{Gateway, GatewayWatch, Routes, Uplink};
use evencast_types::{Instant, Roster};

/// About a millisecond of work.
const MEMBERS_PER_TURN: usize = 64;

pub struct UplinkWatch {
    routes: Routes,
    from: SocketAddrV4,
    /// A place among the roster's members.
    next: usize,
    /// A member whose route is in doubt.
    found: Option<SocketAddrV4>,
    /// Each with whether this pass over the roster has met it.
    gateways: HashMap<Uplink, (GatewayWatch, bool)>,
    told: Option<UplinkDoubt>,
}

impl UplinkWatch {
    /// The one that was found, and some more.
    fn targets(&mut self, roster: &Roster) -> impl Iterator<Item = SocketAddrV4> {
        let addresses = || roster.members().map(|member| member.address);
        let known = self.found.filter(|&found| addresses().any(|it| it == found));
        let next = Some(self.next + MEMBERS_PER_TURN).filter(|&it| it < roster.ids().len()).unwrap_or(0);
        let first = std::mem::replace(&mut self.next, next);
        known.into_iter().chain(addresses().skip(first).take(MEMBERS_PER_TURN))
    }

    /// `from` is what the node's datagrams leave this host from.
    pub fn open(from: SocketAddrV4) -> Option<Self> {
        let routes = Routes::open().inspect_err(|error| {
            tracing::warn!("cannot see this host's uplinks, for want of netlink: {error}")
        });
        Some(Self { routes: routes.ok()?, from, next: 0, found: None, gateways: HashMap::new(), told: None })
    }

    /// Looks at some more members' routes, again at the one that was in doubt, and at their gateways.
    pub fn doubt(&mut self, now: Instant, roster: &Roster) -> Option<UplinkDoubt> {
        let targets = Vec::from_iter(self.targets(roster));
        let of_gateways = self.doubt_of_gateways(now, &targets);
        let (routes, from) = (&self.routes, self.from);
        let split = routes.first_with_several_uplinks(from, targets.iter().copied());
        let redirected = || targets.iter().copied().find(|&to| routes.is_redirected(from, to));
        let found = (split.map(|to| (to, UplinkDoubt::Several)))
            .or_else(|| redirected().map(|to| (to, UplinkDoubt::Redirected)));
        self.found = found.map(|it| it.0);
        let doubt = found.map(|it| it.1).or(of_gateways);
        if std::mem::replace(&mut self.told, doubt) != doubt
            && let Some(doubt) = doubt.filter(|&it| it != UplinkDoubt::Unchecked)
        {
            tracing::warn!("this host cannot tell that it is fair: {doubt}");
        }
        doubt
    }

    fn doubt_of_gateways(&mut self, now: Instant, targets: &[SocketAddrV4]) -> Option<UplinkDoubt> {
        for uplink in targets.iter().filter_map(|&to| self.routes.steering(self.from, to)) {
            let watch = || (GatewayWatch::new(uplink, *self.from.ip()), true);
            self.gateways.entry(uplink).or_insert_with(watch).1 = true;
        }
        if self.next == 0 {
            self.gateways.retain(|_, (_, is_met)| std::mem::take(is_met));
        }
        if self.gateways.keys().any(|&uplink| self.routes.is_open_to_redirects(self.from, uplink)) {
            return Some(UplinkDoubt::Redirected);
        }
        let look = |(watch, _): &mut (GatewayWatch, bool)| {
            watch.look(now, &self.routes).unwrap_or_else(|error| {
                tracing::debug!("cannot check the gateway: {error}");
                Gateway::Unchecked
            })
        };
        match self.gateways.values_mut().map(look).max()? {
            Gateway::Alone => None,
            Gateway::Unchecked => Some(UplinkDoubt::Unchecked),
            Gateway::Contested => Some(UplinkDoubt::Contested),
        }
    }
}
