//! What becomes of a packet that a host sends.

use std::net::{Ipv4Addr, SocketAddrV4};

use crate::luck::{Luck, Use, mix};
use crate::network::{Network, Target};
use crate::packet::{self, IcmpError};
use crate::profile::Weather;
use crate::route::{Flow, Path, Step};
use crate::topology::{Broadcast, Host, HostId, Role, RouterId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trip {
    pub delay_ns: u64,
    /// The delay of a second copy, if the network made one.
    pub duplicate_ns: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It reaches a host, with `ttl` left.
    Host {
        host: HostId,
        trip: Trip,
        ttl: u8,
    },
    /// It ends at a router that owes a reply: see [`Network::answer`].
    Router(Visit),
    Dropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visit {
    pub router: RouterId,
    pub delay_ns: u64,
    pub sender: HostId,
    pub(crate) reason: Reason,
    /// The interface that the packet came in by.
    pub(crate) address: Ipv4Addr,
    pub(crate) ttl: u8,
    /// A reply from inside an MPLS tunnel first goes on to the tunnel's end, in this time.
    pub(crate) tunnel_end: Option<(RouterId, u64)>,
    pub(crate) luck: Luck,
    pub(crate) counted: bool,
}

impl Visit {
    /// The same visit, left out of the router's count of probes. It still spends the router's budget.
    pub fn uncounted(self) -> Self {
        Self { counted: false, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// The packet is for an address that the router takes as its own.
    Own,
    Error(IcmpError),
    /// A host behind the router answers, past it or in the sender's own subnet.
    Neighbour {
        is_routed: bool,
    },
}

impl Network {
    /// A UDP datagram between two hosts' own sockets: the quick form of [`Self::send`], with the same
    /// result. `key` names the packet, and the same key has the same luck. `None` means lost.
    #[inline]
    pub fn carry(&self, from: HostId, to: HostId, key: u64) -> Option<Trip> {
        self.carry_from(from, None, to, key)
    }

    /// The same from `port`, if the sender has picked one.
    #[inline]
    pub fn carry_from(&self, from: HostId, port: Option<u16>, to: HostId, key: u64) -> Option<Trip> {
        let (sender, receiver) = (self.host(from), self.host(to));
        let source = SocketAddrV4::new(sender.address, port.unwrap_or(sender.port));
        let span = self.span(sender.router, receiver.router);
        let routed_ns = self.taken_ns(span, Flow::udp(source, receiver.socket())) + span.queued_ns;
        self.between_hosts(sender, receiver, routed_ns, self.luck(from, receiver.address, key))
    }

    /// Any IPv4 packet, with any source address.
    pub fn send(&self, from: HostId, packet: &[u8], key: u64) -> Fate {
        let Some((flow, ttl)) = packet::flow(packet) else { return Fate::Dropped };
        let (sender, target) = (self.host(from), self.target(flow.to));
        let luck = self.luck(from, flow.to, key);
        let path = self.path_from(sender, target, flow);
        let deliver = |to: HostId| {
            let receiver = self.host(to);
            let routed_ns = path.last().map_or(0, |step| step.at_ns);
            let trip = self.between_hosts(sender, receiver, routed_ns, luck);
            let ttl = ttl - path.len() as u8;
            trip.map_or(Fate::Dropped, |trip| Fate::Host { host: receiver.owner, trip, ttl })
        };
        let Some(last) = path.len().checked_sub(1) else {
            let switch = Path::from_iter([Step { router: sender.router, at_ns: 0, tunnelled: false }]);
            return match target {
                Target::Host(to) => deliver(to),
                Target::Neighbour(_) => {
                    self.visit(from, &switch, 0, ttl, Reason::Neighbour { is_routed: false }, luck)
                }
                _ => Fate::Dropped,
            };
        };
        let visit = |index: usize, reason| self.visit(from, &path, index, ttl, reason, luck);
        let expire = |index| visit(index, Reason::Error(IcmpError::TimeExceeded));

        let expires_at = usize::from(ttl.saturating_sub(1));
        if let Some(filter) = self.filter_on(&path, flow.to) {
            return if expires_at < filter { expire(expires_at) } else { Fate::Dropped };
        }
        if expires_at < last {
            return expire(expires_at);
        }
        let expired = expires_at == last;
        match target {
            Target::Router(_) => visit(last, Reason::Own),
            Target::Unrouted => visit(last, Reason::Error(IcmpError::NetUnreachable)),
            Target::Host(_) | Target::Neighbour(_) | Target::Unused(_) if expired => expire(last),
            Target::Neighbour(_) => visit(last, Reason::Neighbour { is_routed: true }),
            Target::Host(to) => deliver(to),
            Target::Unused(_) => visit(last, Reason::Error(IcmpError::HostUnreachable)),
            Target::Broadcast(subnet) => {
                let behaviour = self.router(path[last].router).behaviour;
                match behaviour.broadcast {
                    _ if expired && behaviour.ttl_first => expire(last),
                    Broadcast::Swallow => Fate::Dropped,
                    Broadcast::Answer => visit(last, Reason::Own),
                    Broadcast::Forward if expired => expire(last),
                    // Honest hosts ignore a broadcast, so only one that listens for it matters.
                    Broadcast::Forward => self.subnet(subnet).claimed_by.map_or(Fate::Dropped, deliver),
                }
            }
        }
    }

    /// Empty if the target is in the sender's own subnet.
    pub(crate) fn path_from(&self, sender: &Host, target: Target, flow: Flow) -> Path {
        let (subnet, router) = match target {
            Target::Host(host) => (self.host(host).subnet, self.host(host).router),
            Target::Broadcast(subnet) | Target::Neighbour(subnet) | Target::Unused(subnet) => {
                (subnet, self.subnet(subnet).router)
            }
            Target::Router(router) => return self.path(sender.router, router, self.branch(flow)),
            // Default routes lead as far as the first router that holds a full table.
            Target::Unrouted => {
                return self.path(sender.router, self.edge_above(sender.router), self.branch(flow));
            }
        };
        if (subnet, router) == (sender.subnet, sender.router) {
            return Path::new();
        }
        self.path(sender.router, router, self.branch(flow))
    }

    /// The border router of its site, or else its city's core router.
    pub fn edge_above(&self, router: RouterId) -> RouterId {
        let is_edge = |&id: &RouterId| matches!(self.router(id).role, Role::Border | Role::Core);
        self.ancestry(router).find(is_edge).expect("a last hop is behind a core router")
    }

    pub(crate) fn incoming_address(&self, sender: &Host, path: &Path, index: usize) -> Ipv4Addr {
        match index.checked_sub(1) {
            Some(before) => self.interface(path[index].router, path[before].router),
            None => self.subnet(sender.subnet).gateway,
        }
    }

    /// Where on `path` a filter drops packets for `address`.
    fn filter_on(&self, path: &Path, address: Ipv4Addr) -> Option<usize> {
        if address.octets()[3] != 255 {
            return None;
        }
        let subnet = Some(self.subnet(self.subnet_at(address)?)).filter(|subnet| subnet.filtered)?;
        let edge = self.edge_above(subnet.router);
        path.iter().position(|step| step.router == edge)
    }

    fn visit(&self, from: HostId, path: &Path, index: usize, ttl: u8, reason: Reason, luck: Luck) -> Fate {
        let (sender, step) = (self.host(from), path[index]);
        let Some(trip) = self.weathered(edge_ns(sender) + step.at_ns, sender.loss, luck) else {
            return Fate::Dropped;
        };
        let end = path[index..].iter().find(|step| !step.tunnelled).filter(|_| step.tunnelled);
        Fate::Router(Visit {
            router: step.router,
            delay_ns: trip.delay_ns,
            sender: from,
            reason,
            address: self.incoming_address(sender, path, index),
            ttl: ttl - index as u8,
            tunnel_end: end.map(|end| (end.router, end.at_ns - step.at_ns)),
            luck,
            counted: true,
        })
    }

    #[inline]
    fn luck(&self, from: HostId, to: Ipv4Addr, key: u64) -> Luck {
        Luck(mix(self.seed, u64::from(from.0) << 32 | u64::from(to.to_bits()))).with(key)
    }

    #[inline]
    fn between_hosts(&self, sender: &Host, receiver: &Host, routed_ns: u64, luck: Luck) -> Option<Trip> {
        if sender.apart != receiver.apart && (sender.apart || self.cut_both_ways) {
            return None;
        }
        self.weathered(edge_ns(sender) + routed_ns + edge_ns(receiver), sender.loss + receiver.loss, luck)
    }

    #[inline]
    pub(crate) fn weathered(&self, delay_ns: u64, host_loss: f32, luck: Luck) -> Option<Trip> {
        let weather = &self.weather;
        if luck.strikes(Use::Loss, weather.loss + f64::from(host_loss)) {
            return None;
        }
        let lag_ns = |luck: Luck| luck.between_ns(Use::Lag, (0, Weather::LAG_NS));
        let mut delay_ns =
            delay_ns + luck.with(self.jitter_seed).exponential_ns(Use::Jitter, weather.jitter_ns);
        if luck.strikes(Use::Reorder, weather.reorder) {
            delay_ns += lag_ns(luck);
        }
        let doubled = luck.strikes(Use::Duplicate, weather.duplicate);
        let duplicate_ns = doubled.then(|| delay_ns + lag_ns(luck.with(Use::Duplicate as u64)));
        Some(Trip { delay_ns, duplicate_ns })
    }
}

/// From a host's router to whoever gets its packets.
#[inline]
pub(crate) fn edge_ns(host: &Host) -> u64 {
    u64::from(host.access_ns) + u64::from(host.line_ns)
}
