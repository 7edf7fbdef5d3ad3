//! Hands a host a frame together with its time of arrival, as a card that stamps frames does.
//!
//! The kernel stamps an incoming frame only if it has no stamp yet, and keeps a sender's `SO_TXTIME` across
//! a veth whose ends are in one namespace. So a host's sockets see when a frame was due, however late the
//! thread that carries it was.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, OwnedFd};

use nix::sys::socket::{
    AddressFamily, ControlMessage, LinkAddr, MsgFlags, SockFlag, SockType, sendmsg, setsockopt, socket,
    sockopt,
};

use crate::{GATEWAY_MAC, Mac, Namespace, Netlink};

const OUTER: &str = "inlet0";
const INNER: &str = "inlet1";
const INNER_MAC: Mac = [0x02, 0xed, 0xff, 0xff, 0xff, 0xff];

const IPV4: [u8; 2] = [0x08, 0x00];

pub struct Inlet {
    socket: OwnedFd,
    outer: LinkAddr,
}

impl Inlet {
    pub fn open(host: &Namespace) -> io::Result<Self> {
        let netlink = Netlink::open(host)?;
        netlink.set_up(netlink.add_veth(OUTER, INNER, host)?)?;
        let inner = netlink.index_of(INNER)?;
        netlink.set_mac(inner, INNER_MAC)?;
        netlink.set_up(inner)?;
        // The way back to a frame's source is by another link.
        for scope in ["all", INNER] {
            host.set_sysctl(&format!("ipv4/conf/{scope}/rp_filter"), "0")?;
        }
        host.run(|| {
            let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
            let socket = socket(AddressFamily::Packet, SockType::Raw, flags, None)?;
            let clock = libc::sock_txtime { clockid: libc::CLOCK_REALTIME, flags: 0 };
            setsockopt(&socket, sockopt::TxTime, &clock)?;
            let mut links = nix::ifaddrs::getifaddrs()?.filter(|link| link.interface_name == OUTER);
            let outer = links.find_map(|link| link.address?.as_link_addr().copied());
            Ok(Self { socket, outer: outer.ok_or(io::ErrorKind::NotFound)? })
        })?
    }

    /// False if the kernel refused it.
    pub fn deliver(&self, packet: &[u8], wall_ns: u64) -> bool {
        let frame = [&INNER_MAC[..], &GATEWAY_MAC, &IPV4, packet].map(IoSlice::new);
        let (socket, stamp) = (self.socket.as_raw_fd(), [ControlMessage::TxTime(&wall_ns)]);
        sendmsg(socket, &frame, &stamp, MsgFlags::empty(), Some(&self.outer)).is_ok()
    }
}
