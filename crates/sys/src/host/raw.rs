//! UDP datagrams from any source port, routed by the kernel.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrIn, sendmsg};
use socket2::{Domain, Protocol, Socket, Type};

use super::option;
use super::option::WANTED_BUFFER_BYTES;
use super::routes::Uplink;
use super::udp::{SendReport, name_of, send_each_noting};

/// It only sends, and never blocks. Opening one needs `CAP_NET_RAW`.
#[derive(Debug)]
pub struct RawSocket(Socket);

impl RawSocket {
    /// Its packets take the uplink of `source`.
    pub fn bind(source: Ipv4Addr) -> io::Result<Self> {
        let socket =
            Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(Protocol::from(libc::IPPROTO_RAW)))?;
        option::grow_buffers(&socket, WANTED_BUFFER_BYTES)?;
        socket.bind(&SocketAddrV4::new(source, 0).into())?;
        Ok(Self(socket))
    }

    /// Sends whole IPv4 packets in order. One that the kernel refuses is skipped, and `note_refused` is given its place.
    pub fn send<'a>(
        &self,
        packets: impl IntoIterator<Item = (SocketAddrV4, &'a [u8])>,
        note_refused: impl FnMut(usize),
    ) -> SendReport {
        send_each_noting(
            self.0.as_fd(),
            packets.into_iter().map(|(to, bytes)| (name_of(to), bytes)),
            note_refused,
        )
    }

    pub fn send_by(&self, uplink: Uplink, packet: &[u8]) -> io::Result<()> {
        send_by(&self.0, Some(uplink), packet)
    }
}

/// Sends a whole IPv4 packet by `uplink`, or with none by the route of its source and target.
pub(super) fn send_by(socket: &Socket, uplink: Option<Uplink>, packet: &[u8]) -> io::Result<()> {
    let address = |at: usize| packet.get(at..).and_then(<[u8]>::first_chunk::<4>).copied();
    let (from, to) = address(12).zip(address(16)).ok_or(io::ErrorKind::InvalidInput)?;
    // Left to itself, the kernel routes a raw packet with no regard to the source in its header.
    let route = libc::in_pktinfo {
        ipi_ifindex: uplink.map_or(0, |uplink| uplink.link as i32),
        ipi_spec_dst: libc::in_addr { s_addr: u32::from_ne_bytes(from) },
        ipi_addr: libc::in_addr { s_addr: 0 },
    };
    // The address in the call only picks the next hop. The header keeps the target.
    let to = uplink.and_then(|uplink| uplink.gateway).unwrap_or(to.into());
    let (route, to) = ([ControlMessage::Ipv4PacketInfo(&route)], SockaddrIn::from(SocketAddrV4::new(to, 0)));
    sendmsg(socket.as_raw_fd(), &[IoSlice::new(packet)], &route, MsgFlags::empty(), Some(&to))?;
    Ok(())
}

impl AsFd for RawSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
