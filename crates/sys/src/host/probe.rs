//! The raw socket that sends probes and hears ICMP.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};

use evencast_types::Instant;
use socket2::{Domain, Protocol, Socket, Type};

use super::inbox::Inbox;
use super::link::PACKET_HEADER_BYTES;
use super::routes::Routes;
use super::{clock, option, raw};

/// `ICMP_FILTER` of `linux/icmp.h`: a mask of the ICMP types to drop.
const ICMP_FILTER: i32 = 1;
/// Echo reply, destination unreachable and time exceeded.
const WANTED_TYPES: u32 = 1 << 0 | 1 << 3 | 1 << 11;

/// It never blocks. Opening one needs `CAP_NET_RAW`.
pub struct ProbeSocket {
    socket: Socket,
    replies: Inbox,
    departures: Inbox,
    /// Absent for want of netlink.
    routes: Option<Routes>,
    /// The port whose datagrams the probes stand for.
    port: Option<u16>,
}

/// It hears only what can answer a probe.
pub(super) fn hear_replies(socket: &Socket) -> io::Result<()> {
    option::set(socket, libc::SOL_RAW, ICMP_FILTER, !WANTED_TYPES)
}

/// The datagrams that a probe stands for. An echo has no ports, so both of its ends are taken to have `port`.
fn flow_of(probe: &[u8], port: Option<u16>) -> Option<(SocketAddrV4, SocketAddrV4)> {
    const PROTOCOL: usize = 9;
    const SOURCE: usize = 12;
    const SOURCE_PORT: usize = 20;
    let header = probe.first_chunk::<PACKET_HEADER_BYTES>()?;
    let end = |nth: usize| {
        let address = Ipv4Addr::from(*header[SOURCE + 4 * nth..].first_chunk::<4>()?);
        let written = u16::from_be_bytes(*header[SOURCE_PORT + 2 * nth..].first_chunk()?);
        let is_udp = header[PROTOCOL] == libc::IPPROTO_UDP as u8;
        Some(SocketAddrV4::new(address, if is_udp { written } else { port.unwrap_or(0) }))
    };
    let from = end(0)?;
    Some((SocketAddrV4::new(*from.ip(), port.unwrap_or(from.port())), end(1)?))
}

impl ProbeSocket {
    pub fn open() -> io::Result<Self> {
        let socket = raw::open(Protocol::ICMPV4)?;
        hear_replies(&socket)?;
        let stamps = libc::SOF_TIMESTAMPING_SOFTWARE
            | libc::SOF_TIMESTAMPING_RX_SOFTWARE
            | libc::SOF_TIMESTAMPING_TX_SOFTWARE
            | libc::SOF_TIMESTAMPING_OPT_TSONLY;
        option::set(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPING, stamps)?;
        option::grow_buffers(&socket, 1 << 20)?;
        let (replies, departures) = (Inbox::new(16, 1500), Inbox::new(2, 1));
        Ok(Self { socket, replies, departures, routes: Routes::open().ok(), port: None })
    }

    /// From now on, probes take the uplinks of the UDP socket at `port`, whatever their own ports.
    pub fn follow_port(&mut self, port: u16) {
        self.port = Some(port);
    }

    /// The address that this host's packets to `target` come from. Nothing is sent.
    pub fn source_for(target: Ipv4Addr) -> io::Result<Ipv4Addr> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.connect(&SocketAddrV4::new(target, 9).into())?;
        Ok(*socket.local_addr()?.as_socket_ipv4().expect("the socket is IPv4").ip())
    }

    /// Sends a whole IPv4 packet, and returns when the driver took it. The kernel fills in the
    /// header's checksum and total length, and its id and source where they are zero.
    ///
    /// It is steered as a timed copy between the same addresses is.
    ///
    /// If the packet is queued, the time of the call is returned: that sample then comes out long,
    /// like any other that met a queue.
    pub fn send(&mut self, packet: &[u8]) -> io::Result<Instant> {
        let flow = self.routes.as_ref().zip(flow_of(packet, self.port));
        let uplink = flow.and_then(|(routes, (from, to))| routes.steering(from, to));
        let called = clock::mono();
        raw::send_one(&self.socket, uplink, packet)?;
        Ok(self.take_departures().filter(|&left| left >= called).unwrap_or(called))
    }

    /// Reads some of the ICMP packets that are waiting, each from its IPv4 header on, and returns
    /// how many. A packet whose time of arrival is not exact is dropped: it would be a false sample.
    pub fn receive(&mut self, mut visit: impl FnMut(Instant, &[u8])) -> io::Result<usize> {
        let count = self.replies.fill(self.socket.as_fd(), 0)?;
        if count == 0 {
            // The late stamp of a queued probe also makes the socket ready, until it is read.
            self.take_departures();
        }
        for reply in self.replies.iter_mut().filter(|reply| reply.exact) {
            visit(reply.arrived.mono, reply.bytes);
        }
        Ok(count)
    }

    /// As `receive`, for every packet that has come so far. Returns a time up to which none is unread, so that a
    /// caller that was stalled takes no probe for lost while its reply is waiting.
    pub fn catch_up(&mut self, mut visit: impl FnMut(Instant, &[u8])) -> io::Result<Instant> {
        let (began, mut latest) = (clock::mono(), Instant::ZERO);
        loop {
            let count = self.receive(|arrived, packet| {
                latest = arrived;
                visit(arrived, packet);
            })?;
            // Under a flood the socket never empties.
            if count == 0 || latest >= began {
                return Ok(began.max(latest));
            }
        }
    }

    /// Empties the error queue, and returns its latest send stamp.
    fn take_departures(&mut self) -> Option<Instant> {
        let mut latest = None;
        while self.departures.fill(self.socket.as_fd(), libc::MSG_ERRQUEUE).is_ok() {
            let stamps = self.departures.iter_mut().filter(|stamp| stamp.exact);
            latest = latest.max(stamps.map(|stamp| stamp.arrived.mono).max());
            if !self.departures.is_full() {
                break;
            }
        }
        latest
    }
}

impl AsFd for ProbeSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
