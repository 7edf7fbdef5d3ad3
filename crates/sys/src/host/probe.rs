//! The raw socket that sends probes and hears ICMP.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};

use evencast_types::Instant;
use socket2::{Domain, Protocol, Socket, Type};

use super::inbox::Inbox;
use super::routes::Uplink;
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
}

impl ProbeSocket {
    pub fn open() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(Protocol::ICMPV4))?;
        socket.set_header_included_v4(true)?;
        option::set(&socket, libc::SOL_RAW, ICMP_FILTER, !WANTED_TYPES)?;
        let stamps = libc::SOF_TIMESTAMPING_SOFTWARE
            | libc::SOF_TIMESTAMPING_RX_SOFTWARE
            | libc::SOF_TIMESTAMPING_TX_SOFTWARE
            | libc::SOF_TIMESTAMPING_OPT_TSONLY;
        option::set(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPING, stamps)?;
        option::grow_buffers(&socket, 1 << 20)?;
        Ok(Self { socket, replies: Inbox::new(16, 1500), departures: Inbox::new(2, 1) })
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
    /// It is routed by its source as well as its target, so it takes the uplink of that address's datagrams.
    ///
    /// If the packet is queued, the time of the call is returned: that sample then comes out long,
    /// like any other that met a queue.
    pub fn send(&mut self, packet: &[u8]) -> io::Result<Instant> {
        self.send_by(None, packet)
    }

    /// As `send`, but by `uplink` if there is one.
    pub fn send_by(&mut self, uplink: Option<Uplink>, packet: &[u8]) -> io::Result<Instant> {
        let called = clock::mono();
        raw::send_by(&self.socket, uplink, packet)?;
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
