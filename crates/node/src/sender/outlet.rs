//! One thread's way onto the wire.

use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};

use arc_swap::{ArcSwap, Guard};
use evencast_proto::{Departure, MAX_DATAGRAM_BYTES};
use evencast_sys::host::{
    LinkSocket, NextHop, PACKET_HEADER_BYTES, RawSocket, UdpSocket, Uplink, XdpSocket, packet_header, queues,
};
use evencast_types::NodeId;

use super::copies::{Copies, Datagram};

/// The most copies in one system call, and so the most that a stalled thread holds back.
pub const GROUP: usize = 8;

/// The peers whose copies can go straight on the link, and those whose copies must be steered.
#[derive(Default)]
pub struct LinkTable {
    pub from: Option<SocketAddrV4>,
    /// By node id: the address that was looked up, and its next hop.
    pub hops: Vec<Option<(SocketAddrV4, NextHop)>>,
    /// By node id: the address that was looked up, and the uplink that its probes are put on.
    pub steering: Vec<Option<(SocketAddrV4, Uplink)>>,
}

/// What all sending threads share of the wire.
pub struct Wire {
    pub socket: UdpSocket,
    /// By rank. A thread with none sends on `socket`.
    pub twins: Vec<UdpSocket>,
    /// For copies that are steered or leave from another port, and the address that they leave from. The sockets are by
    /// rank, since threads that share one contend for it. A thread with none sends on the last.
    pub raw: Option<(Vec<RawSocket>, Ipv4Addr)>,
    pub links: ArcSwap<LinkTable>,
    /// By rank.
    pub queues: Vec<Queue>,
}

/// A transmit queue of the link that one thread has to itself, if the link has one to spare.
/// The lock is there only so that the socket can be replaced.
#[derive(Default)]
#[repr(align(128))]
pub struct Queue(pub Mutex<Option<XdpSocket>>);

#[derive(Clone, Copy)]
enum Egress {
    /// The bytes are an IPv4 packet.
    Link(NextHop, SocketAddrV4),
    /// The same, from any port, for the kernel to put on this uplink, or else to route.
    Raw(Option<Uplink>, SocketAddrV4),
    /// The bytes are a datagram.
    Udp(SocketAddrV4),
}

/// Sealed copies, back to back.
#[derive(Clone, Default)]
pub struct Packets {
    bytes: Vec<u8>,
    /// Each one's way, and its start and end in `bytes`.
    places: Vec<(Egress, u16, u16)>,
}

impl Packets {
    fn push(&mut self, way: Egress, parts: [&[u8]; 2]) {
        let start = self.bytes.len() as u16;
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.places.push((way, start, self.bytes.len() as u16));
    }

    fn iter(&self) -> impl Iterator<Item = (Egress, &[u8])> {
        self.places.iter().map(|&(way, start, end)| (way, &self.bytes[start.into()..end.into()]))
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.places.clear();
    }
}

pub struct Outlet {
    wire: Arc<Wire>,
    rank: usize,
    /// Either every thread has one, or every copy goes through the kernel's stack.
    link: Option<LinkSocket>,
    datagram: Datagram,
    /// At most a group.
    ready: Packets,
}

/// How a group of copies left.
pub struct Flushed {
    /// In the order in which the copies were added.
    pub fates: [Fate; GROUP],
    pub count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    ByQueue,
    ByLink,
    ByUdp,
    ByRaw,
    /// By UDP, after a quicker way had refused it.
    Diverted,
    Refused,
}

impl Outlet {
    pub fn new(wire: Arc<Wire>, rank: usize, link: Option<LinkSocket>) -> Self {
        Self { wire, rank, link, datagram: [0; MAX_DATAGRAM_BYTES], ready: Packets::default() }
    }

    pub fn room(&self) -> usize {
        GROUP - self.ready.places.len()
    }

    pub fn links(&self) -> Guard<Arc<LinkTable>> {
        self.wire.links.load()
    }

    pub fn seal(&mut self, copies: &impl Copies, departures: &[Departure]) {
        let links = self.links();
        for departure in departures {
            black_box(links.hops.get(departure.peer.index()).map(Option::is_some));
        }
        copies.read_ahead(departures);
        for departure in departures {
            let port = copies.source_port(departure);
            self.seal_one(&links, departure.peer, port, |out| copies.seal(departure, out));
        }
    }

    /// With a `port`, the datagram leaves from that one.
    pub fn seal_one(
        &mut self,
        links: &LinkTable,
        peer: NodeId,
        port: Option<u16>,
        seal: impl FnOnce(&mut Datagram) -> (SocketAddrV4, usize),
    ) {
        let (to, length) = seal(&mut self.datagram);
        let (datagram, place) = (&self.datagram[..length], peer.index());
        let steering = || links.steering.get(place).copied().flatten().filter(|it| it.0 == to);
        let other_source = self.wire.raw.as_ref().zip(port).map(|(raw, port)| SocketAddrV4::new(raw.1, port));
        let hop = links.hops.get(place).copied().flatten().filter(|it| it.0 == to && self.link.is_some());
        let way = (hop.map(|(_, hop)| Egress::Link(hop, to)))
            .or_else(|| steering().map(|(_, uplink)| Egress::Raw(Some(uplink), to)))
            .or(other_source.map(|_| Egress::Raw(None, to)));
        match way.zip(other_source.or(links.from)) {
            Some((way, from)) => self.ready.push(way, [&packet_header(from, to, length), datagram]),
            None => self.ready.push(Egress::Udp(to), [&[], datagram]),
        }
    }

    /// Takes out what has been sealed, for whichever thread comes to send it.
    pub fn set_aside(&mut self) -> Packets {
        let packets = self.ready.clone();
        self.ready.clear();
        packets
    }

    /// Adds `count` of the copies that were set aside, from the `first`.
    pub fn take_up(&mut self, packets: &Packets, first: usize, count: usize) {
        packets.iter().skip(first).take(count).for_each(|(way, bytes)| self.ready.push(way, [&[], bytes]));
    }

    /// What the kernel charges this thread's sockets for all that has yet to leave.
    pub fn unsent(&self) -> u64 {
        let (raw, link) = (self.raw().map(AsFd::as_fd), self.link.as_ref().map(AsFd::as_fd));
        let queue = self.wire.queues.get(self.rank).and_then(|queue| queue.0.try_lock().ok());
        let in_queue = queue.and_then(|mut queue| queue.as_mut().map(XdpSocket::unsent));
        [Some(self.udp().as_fd()), raw, link].iter().flatten().flat_map(queues::unsent).chain(in_queue).sum()
    }

    fn raw(&self) -> Option<&RawSocket> {
        let (sockets, _) = self.wire.raw.as_ref()?;
        sockets.get(self.rank).or(sockets.last())
    }

    fn udp(&self) -> &UdpSocket {
        self.wire.twins.get(self.rank).unwrap_or(&self.wire.socket)
    }

    /// Each copy goes the quickest way that is open to it, and by UDP if that way refuses it.
    pub fn flush(&mut self) -> Flushed {
        let mut guard = self.wire.queues.get(self.rank).and_then(|queue| queue.0.try_lock().ok());
        let mut queue = guard.as_deref_mut().and_then(Option::as_mut);
        let mut fates = [Fate::Refused; GROUP];
        for ((way, packet), fate) in self.ready.iter().zip(&mut fates) {
            *fate = match way {
                Egress::Link(hop, _) if queue.as_mut().is_some_and(|it| it.push(hop, packet)) => {
                    Fate::ByQueue
                }
                Egress::Link(..) if self.link.is_some() => Fate::ByLink,
                Egress::Raw(..) => Fate::ByRaw,
                _ => Fate::ByUdp,
            };
        }
        // Each way counts places among its own copies.
        let places = |fates: [Fate; GROUP], ways: &'static [Fate]| {
            (0..GROUP).filter(move |&at| ways.contains(&fates[at]))
        };
        let copies = |fates: [Fate; GROUP], ways: &'static [Fate]| {
            self.ready.iter().zip(fates).filter(move |(_, fate)| ways.contains(fate)).map(|(copy, _)| copy)
        };
        let planned = fates;
        let mut divert =
            |way, nth| places(planned, way).nth(nth).into_iter().for_each(|at| fates[at] = Fate::Diverted);
        if let Some(queue) = queue {
            queue.flush(|nth| divert(&[Fate::ByQueue], nth));
        }
        if let Some(link) = &self.link {
            let packets = copies(planned, &[Fate::ByLink]).filter_map(|(way, packet)| match way {
                Egress::Link(hop, _) => Some((hop, packet)),
                Egress::Raw(..) | Egress::Udp(_) => None,
            });
            link.send(packets, |nth| divert(&[Fate::ByLink], nth));
        }
        if let Some(raw) = self.raw() {
            let packets = copies(planned, &[Fate::ByRaw]).filter_map(|(way, packet)| match way {
                Egress::Raw(uplink, _) => Some((uplink, packet)),
                Egress::Link(..) | Egress::Udp(_) => None,
            });
            raw.send(packets, |nth| divert(&[Fate::ByRaw], nth));
        }
        const BY_UDP: &[Fate] = &[Fate::ByUdp, Fate::Diverted];
        let (tried, socket) = (fates, self.udp());
        let datagrams = copies(tried, BY_UDP).map(|(way, bytes)| match way {
            Egress::Link(_, to) | Egress::Raw(_, to) => (to, &bytes[PACKET_HEADER_BYTES..]),
            Egress::Udp(to) => (to, bytes),
        });
        socket.send_noting(datagrams, |nth| {
            places(tried, BY_UDP).nth(nth).into_iter().for_each(|at| fates[at] = Fate::Refused)
        });
        let count = self.ready.places.len();
        self.ready.clear();
        Flushed { fates, count }
    }
}
