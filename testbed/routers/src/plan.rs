//! A network on paper: machines, and the Ethernet segments between them.

use std::net::Ipv4Addr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use evencast_colluders::Fiction;
use ipnet::Ipv4Net;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId(pub(crate) usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SegmentId(pub(crate) usize);

#[derive(Clone, Debug, Default)]
pub struct Machine {
    pub name: String,
    pub is_router: bool,
    /// Private addresses are routed only within one domain, so domains can reuse them.
    pub domain: usize,
    /// It picks an ECMP branch by ports as well as addresses.
    pub hashes_ports: bool,
    /// How long it takes to make an ICMP packet of its own.
    pub icmp_delay: Duration,
    /// It forwards, and never speaks.
    pub is_silent: bool,
    pub ignores_ping: bool,
}

/// One machine's interface on a segment.
#[derive(Clone, Debug)]
pub struct Port {
    pub machine: MachineId,
    /// A host sends from the first.
    pub addresses: Vec<Ipv4Addr>,
    /// To the segment's first port, each way.
    pub delay: Duration,
    /// Added to all that the machine sends here.
    pub queue: Duration,
    /// The queue is there only for the first of these times, in each period of the second.
    pub pulse: Option<[Duration; 2]>,
    /// Stands for a program that reads the interface before the kernel does. It also answers ARP for
    /// every address that nobody on the segment has.
    pub liar: Option<Fiction>,
}

/// A link between two routers, or a LAN. The first port is the upper router, or the gateway.
#[derive(Clone, Debug)]
pub struct Segment {
    pub prefix: Ipv4Net,
    /// Another subnet on the same wire, by the gateway's address in it.
    pub second_prefix: Option<Ipv4Net>,
    pub ports: Vec<Port>,
    /// What routing takes a link to cost. A LAN has none, since it carries no transit.
    pub metric: Option<Duration>,
}

/// A prefix that is routed to `router`, and is on no segment.
#[derive(Clone, Copy, Debug)]
pub enum Block {
    /// The router passes it on to a neighbour.
    Routed { prefix: Ipv4Net, router: MachineId, via: Ipv4Addr },
    /// The router drops what no longer prefix claims, with or without an error.
    Unused { prefix: Ipv4Net, router: MachineId, tells: bool },
}

/// Packets with forged sources that expire at one router, and so use up its errors for those sources.
/// They appear on its first link, which spares the wires their way there.
#[derive(Clone, Debug)]
pub struct Flood {
    pub router: MachineId,
    pub sources: Vec<Ipv4Addr>,
    /// Any address that the router would pass on.
    pub toward: Ipv4Addr,
    /// Between two packets with one source.
    pub gap: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct Plan {
    pub machines: Vec<Machine>,
    pub segments: Vec<Segment>,
    pub blocks: Vec<Block>,
    pub floods: Vec<Flood>,
}

impl Plan {
    pub fn add_router(&mut self, name: impl Into<String>, domain: usize) -> MachineId {
        self.add(Machine { name: name.into(), is_router: true, domain, ..Machine::default() })
    }

    /// A host sends by the first LAN that it joins. If it joins a second, that has its default route, and
    /// a rule sends only its first address by the first.
    pub fn add_host(&mut self, name: impl Into<String>) -> MachineId {
        self.add(Machine { name: name.into(), ..Machine::default() })
    }

    /// The two routers get the first two addresses of `prefix`.
    pub fn add_link(&mut self, ends: [MachineId; 2], prefix: Ipv4Net, delay: Duration) -> SegmentId {
        let mut addresses = prefix.hosts();
        let mut next = || addresses.next().expect("a link has room for both ends");
        let link = self.add_lan(ends[0], prefix, next());
        self.join(link, ends[1], vec![next()], delay);
        self[link].metric = Some(delay);
        link
    }

    pub fn add_lan(&mut self, router: MachineId, prefix: Ipv4Net, gateway: Ipv4Addr) -> SegmentId {
        self.segments.push(Segment { prefix, second_prefix: None, ports: Vec::new(), metric: None });
        let lan = SegmentId(self.segments.len() - 1);
        self.join(lan, router, vec![gateway], Duration::ZERO);
        lan
    }

    pub fn join(
        &mut self,
        segment: SegmentId,
        machine: MachineId,
        addresses: Vec<Ipv4Addr>,
        delay: Duration,
    ) -> &mut Port {
        self[segment].ports.push_mut(Port {
            machine,
            addresses,
            delay,
            queue: Duration::ZERO,
            pulse: None,
            liar: None,
        })
    }

    pub fn ports_of(&self, machine: MachineId) -> impl Iterator<Item = (SegmentId, &Port)> {
        let segments = self.segments.iter().enumerate();
        segments.filter_map(move |(index, segment)| Some((SegmentId(index), segment.port_of(machine)?)))
    }

    /// The upper ends of the links of which `router` is the lower.
    pub fn routers_above(&self, router: MachineId) -> impl Iterator<Item = MachineId> {
        let links = self.ports_of(router).map(|(link, _)| &self[link]).filter(|link| link.metric.is_some());
        links.map(Segment::router).filter(move |&upper| upper != router)
    }

    /// The lengths of the links by which packets come to `router`. To a border they come from inside its site too.
    pub fn ways_into(&self, router: MachineId) -> Vec<Duration> {
        let is_border = self.routers_above(router).any(|upper| self[upper].domain != self[router].domain);
        let links = self.ports_of(router).map(|(link, _)| &self[link]).filter(|link| link.metric.is_some());
        links.filter(|link| is_border || link.router() != router).map(|link| link.ports[1].delay).collect()
    }

    pub fn is_flooded(&self, router: MachineId) -> bool {
        self.floods.iter().any(|flood| flood.router == router)
    }

    /// The LAN by which a host sends, and its port there.
    pub fn seat_of(&self, host: MachineId) -> (&Segment, &Port) {
        let (lan, port) = self.ports_of(host).next().expect("every host is on a LAN");
        (&self[lan], port)
    }

    fn add(&mut self, machine: Machine) -> MachineId {
        self.machines.push(machine);
        MachineId(self.machines.len() - 1)
    }
}

impl Port {
    pub fn queue_at(&self, wall_ns: u64) -> Duration {
        let is_empty =
            |[full, period]: [Duration; 2]| u128::from(wall_ns) % period.as_nanos() >= full.as_nanos();
        if self.pulse.is_some_and(is_empty) { Duration::ZERO } else { self.queue }
    }
}

impl Segment {
    pub fn router(&self) -> MachineId {
        self.ports[0].machine
    }

    pub fn gateway(&self) -> Ipv4Addr {
        self.ports[0].addresses[0]
    }

    pub fn port_of(&self, machine: MachineId) -> Option<&Port> {
        self.ports.iter().find(|port| port.machine == machine)
    }

    pub fn has(&self, address: Ipv4Addr) -> bool {
        self.ports.iter().any(|port| port.addresses.contains(&address))
    }
}

macro_rules! index_by {
    ($id:ty, $field:ident, $item:ty) => {
        impl Index<$id> for Plan {
            type Output = $item;
            fn index(&self, id: $id) -> &$item {
                &self.$field[id.0]
            }
        }

        impl IndexMut<$id> for Plan {
            fn index_mut(&mut self, id: $id) -> &mut $item {
                &mut self.$field[id.0]
            }
        }
    };
}

index_by!(MachineId, machines, Machine);
index_by!(SegmentId, segments, Segment);
