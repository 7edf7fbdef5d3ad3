//! The way from one router to another: as a sum for data, and hop by hop for probes.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::IpNumber;
use smallvec::SmallVec;

use crate::luck::mix;
use crate::network::Network;
use crate::topology::{AreaId, Fixture, HostId, Reach, Role, RouterId};
use crate::transit::Crossing;

/// A flow's hash, which picks its way wherever there are several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Branch(u64);

impl Branch {
    /// Of a trunk's two.
    fn is_slow(self) -> bool {
        self.0 & 1 == 1
    }

    fn within(self, (first, width): (RouterId, u8)) -> RouterId {
        RouterId(first.0 + (mix(self.0, first.0.into()) % u64::from(width)) as u32)
    }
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
        Branch(mix(mix(self.seed, addresses), rest))
    }

    /// The delay of `span` for `flow`, without its queues.
    #[inline]
    pub(crate) fn taken_ns(&self, span: Span, flow: Flow) -> u64 {
        let slow = span.branch_ns > 0 && self.branch(flow).is_slow();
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
        let crossing = self.crossing(up, down);
        if crossing.exit == crossing.entry {
            let turn = &self.reach[self.turning_point(from, to, crossing.exit).index()];
            span.links_ns -= 2 * u64::from(turn.delay_ns);
            span.queued_ns -= u64::from(turn.queue.up_ns) + u64::from(turn.queue.down_ns);
        } else {
            let trunk = self.trunk(up.city, down.city);
            span.links_ns += u64::from(crossing.delay_ns) + u64::from(trunk.detour.extra_ns);
            span.branch_ns = if down.behind_core { trunk.branch_ns.into() } else { 0 };
        }
        span
    }

    #[inline]
    fn crossing(&self, from: &Reach, to: &Reach) -> Crossing {
        match &self.transit {
            Some(transit) => transit.crossing(from.terminal, to.terminal),
            None => Crossing {
                exit: AreaId(from.city.0),
                entry: AreaId(to.city.0),
                delay_ns: self.trunk(from.city, to.city).delay_ns,
            },
        }
    }

    /// The first router of `id`'s tier, then each one above it on the way to `area`'s backbone router.
    fn climb(&self, id: RouterId, area: AreaId) -> impl Iterator<Item = RouterId> {
        std::iter::successors(Some(self.router(id).tier.0), move |&id| {
            let parent = self.router(id).parent?;
            Some(if self.router(parent).role == Role::Core { Fixture::Core.of(area) } else { parent })
        })
    }

    /// The lowest router above two routers that hang from one area.
    fn turning_point(&self, a: RouterId, b: RouterId, area: AreaId) -> RouterId {
        let depth = |id: RouterId| self.reach[id.index()].depth;
        let level = |id, other| self.climb(id, area).skip(depth(id).saturating_sub(depth(other)).into());
        level(a, b).zip(level(b, a)).find(|(a, b)| a == b).expect("an area has one backbone router").0
    }

    /// Every router from `from` to `to`, both included. The last step's time agrees with [`Self::span`].
    pub(crate) fn path(&self, from: RouterId, to: RouterId, branch: Branch) -> Path {
        let crossing = self.crossing(&self.reach[from.index()], &self.reach[to.index()]);
        let crosses = crossing.exit != crossing.entry;
        let (top, entry) = if crosses {
            (Fixture::Backbone.of(crossing.exit), Fixture::Backbone.of(crossing.entry))
        } else {
            let turn = self.turning_point(from, to, crossing.exit);
            (turn, turn)
        };
        let up_ns = |id: RouterId| {
            let reach = &self.reach[id.index()];
            u64::from(reach.delay_ns) + u64::from(reach.queue.up_ns)
        };
        let down_ns = |id: RouterId| {
            let reach = &self.reach[id.index()];
            u64::from(reach.delay_ns) + u64::from(reach.queue.down_ns)
        };
        let step = |id, at_ns| {
            let tier = self.router(id).tier;
            let end = [to, from].into_iter().find(|&end| self.router(end).tier == tier);
            Step { router: end.unwrap_or_else(|| branch.within(tier)), at_ns, tunnelled: false }
        };

        let climb = self.climb(from, crossing.exit).take_while(|&id| id != top).chain([top]);
        let mut path: Path = climb.map(|id| step(id, up_ns(from) - up_ns(id))).collect();
        let mut entry_ns = up_ns(from) - up_ns(top);
        if crosses {
            entry_ns = self.cross(&mut path, crossing, to, branch);
        }
        let descent = path.len();
        let below_entry = self.climb(to, crossing.entry).take_while(|&id| id != entry);
        path.extend(below_entry.map(|id| step(id, entry_ns + down_ns(id) - down_ns(entry))));
        path[descent..].reverse();
        path
    }

    /// Extends a path that ends at a backbone router into the area of `to`, and returns its time there.
    fn cross(&self, path: &mut Path, crossing: Crossing, to: RouterId, branch: Branch) -> u64 {
        let (source, city) = (self.router(path[0].router).city, self.router(to).city);
        let left_ns = path.pop().expect("a path starts with a router").at_ns;
        let (trunk, area) = (self.trunk(source, city), crossing.entry);
        let mut pass = |area, after_ns: u32, tunnelled| {
            path.push(Step {
                router: Fixture::Backbone.of(area),
                at_ns: left_ns + u64::from(after_ns),
                tunnelled,
            });
        };
        if let Some(transit) = &self.transit {
            let way = || transit.way(crossing.exit, self.router(to).terminal);
            for ((pop, to_go_ns), (next, _)) in way().zip(way().skip(1)) {
                // A tunnel ends where its provider hands the packet over.
                let tunnelled = trunk.mpls && transit.provider(pop) == transit.provider(next);
                pass(pop, crossing.delay_ns - to_go_ns, tunnelled);
            }
        } else {
            pass(crossing.exit, 0, trunk.mpls);
            for &(city, share) in &self.map.way(source, city).transit {
                pass(AreaId(city.0), (f64::from(trunk.delay_ns) * share) as u32, trunk.mpls);
            }
        }

        let at_ns = left_ns + u64::from(crossing.delay_ns) + u64::from(trunk.detour.extra_ns);
        let mut pass =
            |fixture: Fixture| path.push(Step { router: fixture.of(area), at_ns, tunnelled: false });
        pass(Fixture::Backbone);
        if trunk.detour.extra_hop && to != Fixture::Backbone.of(area) && to != Fixture::Detour.of(area) {
            pass(Fixture::Detour);
        }
        if trunk.branch_ns == 0 || !self.reach[to.index()].behind_core {
            return at_ns;
        }
        if !branch.is_slow() {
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
