//! UDP datagrams handed straight to a link, past the kernel's routing and UDP layers.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};

use socket2::{Domain, Socket, Type};

use super::option;
use super::option::WANTED_BUFFER_BYTES;
use super::routes::NextHop;
use super::udp::{SendReport, send_each_noting};

/// An IPv4 header with no options, and a UDP header.
pub const PACKET_HEADER_BYTES: usize = 28;

/// An `AF_PACKET` socket that only sends, and never blocks. Opening one needs `CAP_NET_RAW`.
/// Give each thread its own: threads that share one contend for its buffer accounting.
#[derive(Debug)]
pub struct LinkSocket(Socket);

impl LinkSocket {
    pub fn open() -> io::Result<Self> {
        let socket = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), None)?;
        option::grow_buffers(&socket, WANTED_BUFFER_BYTES)?;
        Ok(Self(socket))
    }

    /// Sends whole IPv4 packets in order. One that the kernel refuses is skipped, and
    /// `note_refused` is given its place.
    pub fn send<'a>(
        &self,
        packets: impl IntoIterator<Item = (NextHop, &'a [u8])>,
        note_refused: impl FnMut(usize),
    ) -> SendReport {
        let named =
            packets.into_iter().map(|(hop, bytes)| (link_name(hop.link, libc::ETH_P_IP, hop.mac), bytes));
        send_each_noting(self.0.as_fd(), named, note_refused)
    }
}

pub(super) fn link_name(link: u32, protocol: i32, mac: [u8; 6]) -> libc::sockaddr_ll {
    let mut name = libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as u16,
        sll_protocol: (protocol as u16).to_be(),
        sll_ifindex: link as i32,
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: mac.len() as u8,
        sll_addr: [0; 8],
    };
    name.sll_addr[..mac.len()].copy_from_slice(&mac);
    name
}

impl AsFd for LinkSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// The headers that the UDP socket would put before `payload_bytes`, but for the UDP checksum.
/// IPv4 makes that optional, and every datagram carries a stronger tag of its own.
pub fn packet_header(
    from: SocketAddrV4,
    to: SocketAddrV4,
    payload_bytes: usize,
) -> [u8; PACKET_HEADER_BYTES] {
    const VERSION_AND_LENGTH: u16 = 0x4500;
    const DO_NOT_FRAGMENT: u16 = 0x4000;
    const TTL_AND_PROTOCOL: u16 = u16::from_be_bytes([64, libc::IPPROTO_UDP as u8]);
    let halves =
        |address: SocketAddrV4| [(address.ip().to_bits() >> 16) as u16, address.ip().to_bits() as u16];
    let length = (PACKET_HEADER_BYTES + payload_bytes) as u16;

    let start = [VERSION_AND_LENGTH, length, 0, DO_NOT_FRAGMENT, TTL_AND_PROTOCOL];
    let addresses = [halves(from), halves(to)];
    let addresses = addresses.as_flattened();
    let sum: u32 = start.iter().chain(addresses).map(|&word| u32::from(word)).sum();
    let fold = |sum: u32| (sum >> 16) + (sum & 0xffff);
    let checksum = [!fold(fold(sum)) as u16];
    let udp = [from.port(), to.port(), length - 20, 0];

    let mut header = [0; PACKET_HEADER_BYTES];
    let words = start.iter().chain(&checksum).chain(addresses).chain(&udp);
    for (bytes, word) in header.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.to_be_bytes();
    }
    header
}
