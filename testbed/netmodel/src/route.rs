//! The way from one router to another: as a sum for data, and hop by hop for probes.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::IpNumber;
use smallvec::SmallVec;

use crate::luck::mix;
use crate::network::Network;
use crate::topology::{Fixture, HostId, RouterId};

/// Which of two ECMP branches a flow takes, wherever there are two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Branch {
    Quick,
    Slow,
}

/// What a load balancer hashes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flow {
    pub from: Ipv4Addr,
    pub to: Ipv4Addr,
    pub protocol: IpNumber,
    /// The first four bytes after the IP header: the ports, or ICMP's type, code and checksum.
    pub ports: u32,
}

impl Flow {
    #[inline]
    pub fn udp(from: SocketAddrV4, to: SocketAddrV4) -> Self {
        let ports = u32::from(from.port()) << 16 | u32::from(to.port());
        Self { from: *from.ip(), to: *to.ip(), protocol: IpNumber::UDP, ports }
    }
}

/// A path's delay, in its parts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Span {
    pub links_ns: u64,
    /// What the slower ECMP branch would add.
    pub branch_ns: u64,
    pub queued_ns: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Step {
    pub router: RouterId,
    /// Since the first router of the path.
    pub at_ns: u64,
    /// Inside an MPLS tunnel, whose end is the next step that is not.
    pub tunnelled: bool,
}

pub(crate) type Path = SmallVec<[Step; 32]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub router: RouterId,
    /// The interface that the packet comes in by, which the router's errors come from.
    pub address: Ipv4Addr,
    pub one_way_ns: u64,
}

impl Network {
    /// The routers that a UDP datagram from `from`'s own socket passes, whether or not they would answer.
    pub fn trace(&self, from: HostId, to: SocketAddrV4) -> Vec<Hop> {
        let sender = self.host(from);
        let path = self.path_from(sender, self.target(*to.ip()), Flow::udp(sender.socket(), to));
        let hop = |(index, step): (usize, &Step)| Hop {
            router: step.router,
            address: self.incoming_address(sender, &path, index),
            one_way_ns: u64::from(sender.access_ns) + step.at_ns,
        };
        path.iter().enumerate().map(hop).collect()
    }

    #[inline]
    pub(crate) fn branch(&self, flow: Flow) -> Branch {
        let addresses = u64::from(flow.from.to_bits()) << 32 | u64::from(flow.to.to_bits());
        let rest = u64::from(flow.protocol.0) << 32 | u64::from(flow.ports);
        if mix(mix(self.seed, addresses), rest) & 1 == 0 { Branch::Quick } else { Branch::Slow }
    }

    /// The delay of `span` for `flow`, without its queues.
    #[inline]
    pub(crate) fn taken_ns(&self, span: Span, flow: Flow) -> u64 {
        let slow = span.branch_ns > 0 && self.branch(flow) == Branch::Slow;
        span.links_ns + if slow { span.branch_ns } else { 0 }
    }

    #[inline]
    pub(crate) fn span(&self, from: RouterId, to: RouterId) -> Span {
        let (up, down) = (&self.reach[from.index()], &self.reach[to.index()]);
        let mut span = Span {
            links_ns: u64::from(up.delay_ns) + u64::from(down.delay_ns),
            branch_ns: 0,
            queued_ns: u64::from(up.queue.up_ns) + u64::from(down.queue.down_ns),
        };
        if up.city == down.city {
            let turn = &self.reach[self.turning_point(from, to).index()];
            span.links_ns -= 2 * u64::from(turn.delay_ns);
            span.queued_ns -= u64::from(turn.queue.up_ns) + u64::from(turn.queue.down_ns);
        } else {
            let trunk = self.trunk(up.city, down.city);
            span.links_ns += u64::from(trunk.delay_ns) + u64::from(trunk.detour.extra_ns);
            span.branch_ns = if down.behind_core { trunk.branch_ns.into() } else { 0 };
        }
        span
    }

    /// The lowest router above two routers of one city.
    fn turning_point(&self, mut a: RouterId, mut b: RouterId) -> RouterId {
        while a != b {
            let a_is_deeper = self.reach[a.index()].depth > self.reach[b.index()].depth;
            let deeper = if a_is_deeper { &mut a } else { &mut b };
            *deeper = self.router(*deeper).parent.expect("a city's routers share its backbone router");
        }
        a
    }

    /// Every router from `from` to `to`, both included. The last step's time agrees with [`Self::span`].
    pub(crate) fn path(&self, from: RouterId, to: RouterId, branch: Branch) -> Path {
        let (source, destination) = (self.router(from).city, self.router(to).city);
        let (top, entry) = if source == destination {
            let turn = self.turning_point(from, to);
            (turn, turn)
        } else {
            (Fixture::Backbone.of(source), Fixture::Backbone.of(destination))
        };
        let up_ns = |id: RouterId| {
            let reach = &self.reach[id.index()];
            u64::from(reach.delay_ns) + u64::from(reach.queue.up_ns)
        };
        let down_ns = |id: RouterId| {
            let reach = &self.reach[id.index()];
            u64::from(reach.delay_ns) + u64::from(reach.queue.down_ns)
        };
        let step = |router, at_ns| Step { router, at_ns, tunnelled: false };

        let climb = self.ancestry(from).take_while(|&id| id != top).chain([top]);
        let mut path: Path = climb.map(|id| step(id, up_ns(from) - up_ns(id))).collect();
        let mut entry_ns = up_ns(from) - up_ns(top);
        if source != destination {
            entry_ns = self.cross_trunk(&mut path, to, branch);
        }
        let descent = path.len();
        let below_entry = self.ancestry(to).take_while(|&id| id != entry);
        path.extend(below_entry.map(|id| step(id, entry_ns + down_ns(id) - down_ns(entry))));
        path[descent..].reverse();
        path
    }

    /// Extends a path that ends at a backbone router into the city of `to`, and returns its time there.
    fn cross_trunk(&self, path: &mut Path, to: RouterId, branch: Branch) -> u64 {
        let exit = path.last_mut().expect("a path starts with a router");
        let (source, city) = (self.router(exit.router).city, self.router(to).city);
        let (trunk, left_ns) = (self.trunk(source, city), exit.at_ns);
        exit.tunnelled = trunk.mpls;
        path.extend(self.map.way(source, city).transit.iter().map(|&(transit, share)| Step {
            router: Fixture::Backbone.of(transit),
            at_ns: left_ns + (f64::from(trunk.delay_ns) * share) as u64,
            tunnelled: trunk.mpls,
        }));

        let at_ns = left_ns + u64::from(trunk.delay_ns) + u64::from(trunk.detour.extra_ns);
        let mut pass =
            |fixture: Fixture| path.push(Step { router: fixture.of(city), at_ns, tunnelled: false });
        pass(Fixture::Backbone);
        if trunk.detour.extra_hop && to != Fixture::Backbone.of(city) && to != Fixture::Detour.of(city) {
            pass(Fixture::Detour);
        }
        if trunk.branch_ns == 0 || !self.reach[to.index()].behind_core {
            return at_ns;
        }
        if branch == Branch::Quick {
            pass(Fixture::QuickBranch);
            return at_ns;
        }
        pass(Fixture::SlowBranch);
        if trunk.long_branch {
            pass(Fixture::LongBranch);
        }
        at_ns + u64::from(trunk.branch_ns)
    }
}
