//! What Linux would do with a probe on a plan: replayed from a recording of real routers, or worked out on paper.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_colluders::Response;
use evencast_netmodel::Hiccups;
use evencast_netmodel::packet::{self, IcmpError, Quote};
pub use evencast_routers::address_at;
use evencast_routers::{Block, Journey, KernelReply, MachineId, PORT, Recording, Step, World, steps_toward};
use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;

const SECOND: Duration = Duration::from_secs(1);
/// Linux asks three times, a second apart, before it gives a neighbour up.
const ARP_PATIENCE: Duration = Duration::from_secs(3);

struct Route {
    prefix: Ipv4Net,
    owners: Vec<MachineId>,
    block: Option<Block>,
    steps: HashMap<MachineId, Vec<Step>>,
}

enum End {
    /// With the address of the interface that it came in by, and the error that is due if it is not the router's.
    Router(MachineId, Ipv4Addr, Option<IcmpError>),
    Host(MachineId),
}

/// What differs between two runs of one venue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fortune {
    pub luck: u16,
    pub loss_per_mille: u16,
    pub hiccups: Hiccups,
}

impl Fortune {
    /// With this luck, and the loss and the held replies that `LOSS` and `HELD` ask for.
    pub fn asked(luck: u16) -> Self {
        let number = |name| std::env::var(name).map_or(0, |it| it.parse::<u16>().unwrap());
        let busy = Hiccups { held: f64::from(number("HELD")) / 100.0, ..Hiccups::BUSY };
        let hiccups = if busy.held > 0.0 { busy } else { Hiccups::NONE };
        Self { luck, loss_per_mille: number("LOSS"), hiccups }
    }

    pub fn dice(self, id: NodeId) -> [u8; 32] {
        evencast_routers::dice(id.index(), self.luck)
    }
}

pub struct Network<'a> {
    world: &'a World,
    pub fortune: Fortune,
    /// Routers report expired probes with a TTL of 255, as a common make does.
    pub expiries_begin_high: bool,
    /// The longest prefix first.
    routes: Vec<Route>,
    /// When each router's bucket for each prober is full again.
    buckets: HashMap<(MachineId, Ipv4Addr), Instant>,
    /// When each flooded router last answered each prober, in gaps of the flood.
    leaks: HashMap<(MachineId, Ipv4Addr), u64>,
    /// The IP id that each address last sent to each prober.
    serials: HashMap<(Ipv4Addr, MachineId), u16>,
    seconds: HashMap<(MachineId, u64), u32>,
    linux: Option<&'a RefCell<Recording>>,
    /// When each router gives up each neighbour that it is asking for.
    arps: HashMap<(MachineId, Ipv4Addr), Instant>,
    /// The errors that will then be due, each with its router and its probe.
    awaited: HashMap<Vec<u8>, (MachineId, Vec<u8>)>,
}

fn lot(of: impl Hash) -> usize {
    let mut hasher = DefaultHasher::new();
    of.hash(&mut hasher);
    hasher.finish() as usize
}

impl<'a> Network<'a> {
    pub fn new(world: &'a World, fortune: Fortune) -> Self {
        let plan = &world.plan;
        let mut machines: Vec<_> =
            plan.segments.iter().flat_map(|it| &it.ports).map(|it| it.machine).collect();
        machines.sort_unstable();
        machines.dedup();
        let route = |prefix: Ipv4Net, owners: Vec<_>, block| {
            let steps = machines.iter().copied().zip(steps_toward(plan, &owners)).collect();
            Route { prefix: prefix.trunc(), owners, block, steps }
        };
        let mut routes = Vec::new();
        for segment in &plan.segments {
            let routers = segment.ports.iter().map(|it| it.machine).filter(|&it| plan[it].is_router);
            routes.push(route(segment.prefix, routers.collect(), None));
            routes.extend(segment.second_prefix.map(|it| route(it, vec![segment.router()], None)));
        }
        for &block in &plan.blocks {
            let (Block::Routed { prefix, router, .. } | Block::Unused { prefix, router, .. }) = block;
            routes.push(route(prefix, vec![router], Some(block)));
        }
        routes.sort_by_key(|it| std::cmp::Reverse(it.prefix.prefix_len()));
        let (buckets, leaks, serials, seconds, linux, arps, awaited) = Default::default();
        Self {
            world,
            fortune,
            expiries_begin_high: false,
            routes,
            buckets,
            leaks,
            serials,
            seconds,
            linux,
            arps,
            awaited,
        }
    }

    /// Real routers route and answer. Only their limits and timers are worked out here, in virtual time.
    pub fn replaying(world: &'a World, fortune: Fortune, linux: &'a RefCell<Recording>) -> Self {
        Self { linux: Some(linux), ..Self::new(world, fortune) }
    }

    fn replay(&mut self, now: Instant, host: MachineId, probe: &[u8]) -> Option<(Vec<u8>, Duration)> {
        let Journey { answer, arrival } = self.linux?.borrow_mut().follow(host, probe);
        let (mut reply, mut took) =
            arrival.filter(|(packet, _)| address_at(packet, 16) == address_at(probe, 12))?;
        match answer {
            Some(KernelReply { by, .. }) if self.world.plan[by].is_silent => return None,
            Some(KernelReply { by, after, awaits: Some(neighbour) }) => {
                let given_up = self.arps.entry((by, neighbour)).or_default();
                if *given_up <= now + after {
                    *given_up = now + after + ARP_PATIENCE;
                }
                took += *given_up - (now + after);
                self.number(by, host, &mut reply);
                self.awaited.insert(reply.clone(), (by, probe.to_vec()));
            }
            Some(KernelReply { by, after, .. }) => {
                self.afford(now + after, by, probe, &reply)?;
                took += self.held(now + after, by, &reply) * self.world.plan[by].is_router.into();
                self.number(by, host, &mut reply);
            }
            None => {}
        }
        (!self.is_lost(now, &reply)).then_some((reply, took))
    }

    /// Whether a reply that is due now was sent. An error that waited for ARP needs a token only when it leaves.
    pub fn has_sent(&mut self, now: Instant, reply: &[u8]) -> bool {
        self.awaited.remove(reply).is_none_or(|(router, probe)| self.spend(now, router, &probe))
    }

    /// None if the machine has no token left for this reply.
    fn afford(&mut self, now: Instant, machine: MachineId, probe: &[u8], reply: &[u8]) -> Option<()> {
        // Linux counts an error for want of a route twice.
        let tokens = usize::from(reply[20] != 0) + usize::from(reply[20] == 3 && reply[21] < 2);
        (0..tokens).all(|_| self.spend(now, machine, probe)).then_some(())
    }

    /// Gives a reply its IP id.
    fn number(&mut self, machine: MachineId, prober: MachineId, reply: &mut [u8]) {
        let serial = self.serials.entry((address_at(reply, 12), prober)).or_insert(lot(machine) as u16);
        *serial = serial.wrapping_add(1);
        reply[4..6].copy_from_slice(&serial.to_be_bytes());
    }

    fn is_lost(&self, now: Instant, reply: &Vec<u8>) -> bool {
        lot((now, reply)) % 1000 < self.fortune.loss_per_mille.into()
    }

    /// The most probes that ended at one router in a second. A flooded one has thousands of packets besides.
    pub fn busiest_second(&self) -> u32 {
        let calm = self.seconds.iter().filter(|it| !self.world.plan.is_flooded(it.0.0));
        calm.map(|it| *it.1).max().unwrap_or(0)
    }

    /// The reply to a host's probe, and how much later it comes.
    pub fn answer(&mut self, now: Instant, host: MachineId, probe: &[u8]) -> Option<(Vec<u8>, Duration)> {
        let (reply, away) = match self.linux {
            Some(_) => self.replay(now, host, probe),
            None => self.work_out(now, host, probe),
        }?;
        let whose = lot((host, self.fortune.luck)) as u64;
        let stalled_ns = self.fortune.hiccups.stalled_ns(whose, (now + away).as_nanos());
        Some((reply, away + Duration::from_nanos(stalled_ns)))
    }

    fn held(&self, now: Instant, router: MachineId, reply: &[u8]) -> Duration {
        let [whose, packet] = [lot((router, self.fortune.luck)), lot((now, reply))].map(|it| it as u64);
        Duration::from_nanos(self.fortune.hiccups.held_ns(whose, packet, now.as_nanos()))
    }

    fn work_out(&mut self, now: Instant, host: MachineId, probe: &[u8]) -> Option<(Vec<u8>, Duration)> {
        let (plan, mut probe) = (&self.world.plan, probe.to_vec());
        let (end, out) = self.carry(host, &mut probe)?;
        let (from, mut reply, making) = match end {
            End::Host(host) => {
                match plan.seat_of(host).1.liar.as_ref().map_or(Response::Pass, |it| it.respond(&probe)) {
                    Response::Pass => (host, packet::host_reply(&probe)?, plan.seat_of(host).1.queue),
                    Response::Swallow => return None,
                    Response::Reply { packet, after } => (host, packet, after),
                }
            }
            End::Router(router, inbound, error) => {
                *self.seconds.entry((router, (now + out).as_nanos() / 1_000_000_000)).or_default() += 1;
                let mut reply = error.map_or(packet::host_reply(&probe), |it| {
                    packet::error(it, inbound, &probe, Quote::Full)
                })?;
                let is_echo = reply[20] == 0;
                let is_mute = plan[router].is_silent || (is_echo && plan[router].ignores_ping);
                if is_mute {
                    return None;
                }
                self.afford(now + out, router, &probe, &reply)?;
                self.number(router, host, &mut reply);
                if self.expiries_begin_high && reply[20] == 11 {
                    packet::set_ttl(&mut reply, 255);
                }
                let held = self.held(now + out, router, &reply);
                (router, reply, plan[router].icmp_delay + held)
            }
        };
        let (end, back) = self.carry(from, &mut reply)?;
        (matches!(end, End::Host(_)) && !self.is_lost(now, &reply)).then_some((reply, out + making + back))
    }

    /// The host's own router says that it has no route for the probe.
    pub fn refuse(&mut self, now: Instant, host: MachineId, probe: &[u8]) -> Option<(Vec<u8>, Duration)> {
        let (lan, port) = self.world.plan.seat_of(host);
        let reply = packet::error(IcmpError::NetUnreachable, lan.gateway(), probe, Quote::Full)?;
        self.spend(now, lan.router(), probe).then_some((reply, port.delay * 2))
    }

    /// How long a datagram from `port` of one member takes to another.
    pub fn one_way(&self, from: usize, port: u16, to: usize) -> Duration {
        let [from, to] = [from, to].map(|id| &self.world.members[id]);
        let ends = [(from.address, port), (to.address, PORT)].map(|it| SocketAddrV4::new(it.0, it.1));
        let mut datagram = packet::udp(ends[0], ends[1], 64, &[]);
        let took = match self.linux {
            Some(linux) => linux.borrow_mut().follow(from.host, &datagram).arrival.map(|it| it.1),
            None => self.carry(from.host, &mut datagram).map(|it| it.1),
        };
        took.expect("members reach each other")
    }

    fn spend(&mut self, now: Instant, router: MachineId, probe: &[u8]) -> bool {
        if let Some(flood) = self.world.plan.floods.iter().find(|it| it.router == router) {
            // The next forged packet takes a new token, so probes that leave together share their luck.
            let (prober, slot) = (address_at(probe, 12), now.as_nanos() / flood.gap.as_nanos() as u64);
            return lot((router, prober, slot)) % 1000 < flood.gap.as_millis() as usize
                && self.leaks.insert((router, prober), slot) != Some(slot);
        }
        let full_at = self.buckets.entry((router, address_at(probe, 12))).or_default();
        let has_token = *full_at <= now + SECOND * 5;
        if has_token {
            *full_at = now.max(*full_at) + SECOND;
        }
        has_token
    }

    fn carry(&self, from: MachineId, packet: &mut [u8]) -> Option<(End, Duration)> {
        let (plan, to) = (&self.world.plan, address_at(packet, 16));
        let (mut at, mut inbound, mut delay) = (from, to, Duration::ZERO);
        if !plan[from].is_router {
            let (lan, port) = plan.seat_of(from);
            (at, inbound, delay) = (lan.router(), lan.gateway(), port.delay);
            if lan.prefix.contains(&to) && to != inbound {
                return self.deliver(at, to, to, delay);
            }
        }
        loop {
            let segments = || plan.ports_of(at).map(|(segment, port)| (&plan[segment], port));
            if segments().any(|(it, port)| {
                port.addresses.contains(&to) || it.second_prefix.is_some_and(|it| it.addr() == to)
            }) {
                return Some((End::Router(at, inbound, None), delay));
            }
            let is_seen = |it: &&Route| !to.is_private() || plan[it.owners[0]].domain == plan[at].domain;
            let route = self.routes.iter().filter(is_seen).find(|it| it.prefix.contains(&to));
            let Some(route) = route else {
                return Some((End::Router(at, inbound, Some(IcmpError::NetUnreachable)), delay));
            };
            let is_owner = route.owners.contains(&at);
            match route.block.filter(|_| is_owner) {
                Some(Block::Unused { tells, .. }) => {
                    return tells
                        .then_some((End::Router(at, inbound, Some(IcmpError::HostUnreachable)), delay));
                }
                None if is_owner && to == route.prefix.broadcast() && route.prefix.prefix_len() < 31 => {
                    return None;
                }
                _ if at != from && packet[8] <= 1 => {
                    return Some((End::Router(at, inbound, Some(IcmpError::TimeExceeded)), delay));
                }
                _ => packet::set_ttl(packet, packet[8] - u8::from(at != from)),
            }
            let step = if is_owner {
                let via = if let Some(Block::Routed { via, .. }) = route.block { via } else { to };
                let link = segments().find(|(it, _)| it.metric.is_some() && it.has(via));
                let Some((link, _)) = link else { return self.deliver(at, via, to, delay) };
                let far = link.ports.iter().find(|it| it.machine != at)?;
                Step {
                    to: far.machine,
                    via: far.addresses[0],
                    delay: link.ports[1].delay,
                    round_trip: Duration::ZERO,
                    slower: Duration::ZERO,
                }
            } else {
                // A router's own packet leaves by the link whose address it bears. Failing that, an error goes by the
                // ports of the probe that drew it.
                let (steps, is_own) = (&route.steps[&at], at == from);
                let bears = |step: &&Step| {
                    segments().any(|it| it.0.has(step.via) && it.0.has(address_at(packet, 12)))
                };
                let ports = match packet[9] {
                    _ if !plan[at].hashes_ports => None,
                    1 if is_own && packet[20] != 0 && packet[37] != 1 => Some(&packet[48..52]),
                    1 => None,
                    _ => Some(&packet[20..24]),
                };
                let hash = lot((at, &packet[12..20], ports)) / (1 + usize::from(self.fortune.luck));
                let hashed = steps.get(hash % steps.len().max(1));
                *steps.iter().filter(|_| is_own).find(bears).or(hashed)?
            };
            let queue = segments().find(|(it, _)| it.has(step.via)).map(|(_, port)| port.queue);
            (at, inbound, delay) = (step.to, step.via, delay + step.delay + queue.unwrap_or_default());
        }
    }

    /// To the host behind `router` that has `via`, or else a liar that answers ARP for it.
    fn deliver(
        &self,
        router: MachineId,
        via: Ipv4Addr,
        to: Ipv4Addr,
        delay: Duration,
    ) -> Option<(End, Duration)> {
        let plan = &self.world.plan;
        let mut lans = plan.ports_of(router).map(|(lan, _)| &plan[lan]).filter(|it| it.metric.is_none());
        let lan =
            lans.find(|it| it.prefix.contains(&via) || it.second_prefix.is_some_and(|it| it.contains(&via)))?;
        let owner = lan.ports.iter().find(|it| it.addresses.contains(&via));
        let port = owner.or(lan.ports.iter().find(|it| it.liar.is_some() && to != lan.prefix.broadcast()))?;
        (port.liar.is_some() || port.addresses.contains(&to))
            .then_some((End::Host(port.machine), delay + port.delay))
    }
}
