//! Whole IPv4 packets, from any source port, that leave by a given uplink.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};

use socket2::{Domain, Protocol, Socket, Type};

use super::option;
use super::option::WANTED_BUFFER_BYTES;
use super::routes::Uplink;
use super::udp::{Destination, SendReport, name_of, send_each_noting, send_groups};

/// It only sends, and never blocks. Opening one needs `CAP_NET_RAW`.
#[derive(Debug)]
pub struct RawSocket(Socket);

impl RawSocket {
    pub fn open() -> io::Result<Self> {
        let socket = open(Protocol::from(libc::IPPROTO_RAW))?;
        option::grow_buffers(&socket, WANTED_BUFFER_BYTES)?;
        Ok(Self(socket))
    }

    /// Sends packets in order, each by its uplink, or with none by the route of its source and target. One that the
    /// kernel refuses is skipped, and `note_refused` is given its place.
    pub fn send<'a>(
        &self,
        packets: impl IntoIterator<Item = (Option<Uplink>, &'a [u8])>,
        note_refused: impl FnMut(usize),
    ) -> SendReport {
        let steered = packets.into_iter().map(|(uplink, packet)| (Steered::new(uplink, packet), packet));
        send_each_noting(self.0.as_fd(), steered, note_refused)
    }
}

impl AsFd for RawSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub(super) fn open(protocol: Protocol) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(protocol))?;
    socket.set_header_included_v4(true)?;
    option::ignore_path_mtu(&socket)?;
    Ok(socket)
}

/// Sends one packet, which does not count among the datagrams whose queue is watched.
pub(super) fn send_one(socket: &Socket, uplink: Option<Uplink>, packet: &[u8]) -> io::Result<()> {
    let report =
        send_groups(socket.as_fd(), [(Steered::new(uplink, packet), packet)].into_iter(), drop, drop);
    report.last_error.map_or(Ok(()), |error| Err(io::Error::from_raw_os_error(error)))
}

/// An `IP_PKTINFO` control message.
#[derive(Clone, Copy)]
#[repr(C)]
struct PacketInfo(libc::cmsghdr, libc::in_pktinfo);

#[derive(Clone, Copy)]
struct Steered {
    /// It only picks the next hop. The packet's header keeps the target.
    name: libc::sockaddr_in,
    info: PacketInfo,
}

impl Steered {
    fn new(uplink: Option<Uplink>, packet: &[u8]) -> Self {
        // The kernel refuses a packet that is too short for these.
        let address = |at: usize| packet.get(at..).and_then(<[u8]>::first_chunk).copied().unwrap_or([0; 4]);
        let name = uplink.and_then(|uplink| uplink.alias);
        // SAFETY: C structures of integers, for which zero is valid.
        let PacketInfo(mut header, mut route) = unsafe { std::mem::zeroed() };
        header.cmsg_len = (size_of_val(&header) + size_of_val(&route)) as _;
        (header.cmsg_level, header.cmsg_type) = (libc::IPPROTO_IP, libc::IP_PKTINFO);
        route.ipi_ifindex = uplink.map_or(0, |uplink| uplink.link as i32);
        // Left to itself, the kernel routes a raw packet with no regard to the source in its header.
        route.ipi_spec_dst.s_addr = u32::from_ne_bytes(address(12));
        let name = name_of(SocketAddrV4::new(name.unwrap_or(Ipv4Addr::from(address(16))), 0));
        Self { name, info: PacketInfo(header, route) }
    }
}

impl Destination for Steered {
    fn describe(&mut self, header: &mut libc::msghdr) {
        self.name.describe(header);
        header.msg_control = (&raw mut self.info).cast();
        header.msg_controllen = size_of::<PacketInfo>() as _;
    }
}
