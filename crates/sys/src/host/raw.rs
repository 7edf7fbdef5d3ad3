//! UDP datagrams from any source port, routed by the kernel.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};

use socket2::{Domain, Protocol, Socket, Type};

use super::option;
use super::option::WANTED_BUFFER_BYTES;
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
}

impl AsFd for RawSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
