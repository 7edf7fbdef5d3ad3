//! Links, addresses and routes, set by netlink.

use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;

use socket2::{Domain, Protocol, Socket, Type};

use super::{Namespace, check};

pub type Mac = [u8; 6];

/// What [`attach_host`] gives every host. Each has a link to itself, so they need not differ.
pub const HOST_MAC: Mac = [0x02, 0xec, 0, 0, 0, 0x02];
/// Where those hosts send everything. No link has it, so the hub's own IP stack ignores their frames.
pub const GATEWAY_MAC: Mac = [0x02, 0xec, 0, 0, 0, 0x01];

const VETH_INFO_PEER: u16 = 1;
const IFLA_INET6_ADDR_GEN_MODE: u16 = 8;
const IN6_ADDR_GEN_MODE_NONE: u8 = 1;
const RTNH_F_ONLINK: u32 = 4;
const RTAX_INITCWND: u16 = 11;
const RTAX_INITRWND: u16 = 14;
const RTAX_CC_ALGO: u16 = 16;
const TCP_FIRST_WINDOW_SEGMENTS: u32 = 1000;
const ETHTOOL_STXCSUM: u32 = 0x17;

/// A link's number within its namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinkIndex(pub u32);

impl LinkIndex {
    pub const LOOPBACK: Self = Self(1);
}

/// Configures the namespace in which it was opened, from any thread.
pub struct Netlink {
    socket: Socket,
    queues: u32,
}

impl Netlink {
    pub fn open(namespace: &Namespace) -> io::Result<Self> {
        let route = Some(Protocol::from(libc::NETLINK_ROUTE));
        namespace
            .run(|| Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, route))?
            .map(|socket| Self { socket, queues: 1 })
    }

    /// Each end of the links that it makes gets this many queues, in place of one.
    pub fn with_queues(self, queues: u32) -> Self {
        Self { queues, ..self }
    }

    /// Makes a link `name` here whose other end is `peer_name` in `peer_namespace`. Both start down.
    pub fn add_veth(&self, name: &str, peer_name: &str, peer_namespace: &Namespace) -> io::Result<LinkIndex> {
        let peer = Message::link(LinkIndex(0), 0)
            .text(libc::IFLA_IFNAME, peer_name)
            .attribute(libc::IFLA_NET_NS_FD, &peer_namespace.descriptor().to_ne_bytes())
            .queues(self.queues);
        let kind = Message::default()
            .text(libc::IFLA_INFO_KIND, "veth")
            .attribute(libc::IFLA_INFO_DATA, &Message::default().attribute(VETH_INFO_PEER, &peer.0).0);
        let link = Message::link(LinkIndex(0), 0)
            .text(libc::IFLA_IFNAME, name)
            .queues(self.queues)
            .attribute(libc::IFLA_LINKINFO, &kind.0);
        self.request(libc::RTM_NEWLINK, libc::NLM_F_CREATE | libc::NLM_F_EXCL, link)?;
        self.index_of(name)
    }

    pub fn index_of(&self, name: &str) -> io::Result<LinkIndex> {
        let request = self.ioctl(libc::SIOCGIFINDEX, name, std::ptr::null_mut())?;
        // SAFETY: SIOCGIFINDEX has just filled in this member of the union.
        Ok(LinkIndex(unsafe { request.ifr_ifru.ifru_ifindex } as u32))
    }

    pub fn set_mac(&self, link: LinkIndex, mac: Mac) -> io::Result<()> {
        self.request(libc::RTM_NEWLINK, 0, Message::link(link, 0).attribute(libc::IFLA_ADDRESS, &mac))
    }

    /// Brings a link up with no IPv6 address, so that it sends nothing of its own accord.
    pub fn set_up(&self, link: LinkIndex) -> io::Result<()> {
        if link != LinkIndex::LOOPBACK {
            let mode = Message::default().attribute(IFLA_INET6_ADDR_GEN_MODE, &[IN6_ADDR_GEN_MODE_NONE]);
            let family = Message::default().attribute(libc::AF_INET6 as u16, &mode.0);
            let quiet = Message::link(link, 0).attribute(libc::IFLA_AF_SPEC, &family.0);
            match self.request(libc::RTM_NEWLINK, 0, quiet) {
                Err(error) if error.raw_os_error() != Some(libc::EAFNOSUPPORT) => return Err(error),
                _ => {}
            }
        }
        self.request(libc::RTM_NEWLINK, 0, Message::link(link, libc::IFF_UP as u32))
    }

    /// veth leaves checksums unfinished and large segments uncut, for a card that is not there. After
    /// this, the frames that `name` sends are as they would be on a wire, and can be forwarded as they are.
    pub fn finish_checksums(&self, name: &str) -> io::Result<()> {
        let mut offload_off = [ETHTOOL_STXCSUM, 0];
        self.ioctl(libc::SIOCETHTOOL, name, offload_off.as_mut_ptr().cast()).map(drop)
    }

    /// Also routes the subnet to the link, as `ip address add` does.
    pub fn add_address(&self, link: LinkIndex, address: Ipv4Addr, prefix_len: u8) -> io::Result<()> {
        self.address(link, address, prefix_len, 0)
    }

    /// With no `gateway`, the prefix is on the link itself.
    pub fn add_route(
        &self,
        prefix: Ipv4Addr,
        prefix_len: u8,
        link: LinkIndex,
        gateway: Option<Ipv4Addr>,
    ) -> io::Result<()> {
        let (scope, flags) = match gateway {
            Some(_) => (libc::RT_SCOPE_UNIVERSE, RTNH_F_ONLINK),
            None => (libc::RT_SCOPE_LINK, 0),
        };
        // Short of this, a program that is compared with Evencast would spend its run in TCP's slow start,
        // or be paced by BBR. Reno is in every kernel.
        let window = TCP_FIRST_WINDOW_SEGMENTS.to_ne_bytes();
        let metrics = Message::default()
            .attribute(RTAX_INITCWND, &window)
            .attribute(RTAX_INITRWND, &window)
            .text(RTAX_CC_ALGO, "reno");
        let mut route = Message::default()
            .bytes(&[libc::AF_INET as u8, prefix_len, 0, 0])
            .bytes(&[libc::RT_TABLE_MAIN, libc::RTPROT_STATIC, scope, libc::RTN_UNICAST])
            .bytes(&flags.to_ne_bytes())
            .attribute(libc::RTA_DST, &prefix.octets())
            .attribute(libc::RTA_METRICS, &metrics.0)
            .attribute(libc::RTA_OIF, &link.0.to_ne_bytes());
        if let Some(gateway) = gateway {
            route = route.attribute(libc::RTA_GATEWAY, &gateway.octets());
        }
        self.request(libc::RTM_NEWROUTE, libc::NLM_F_CREATE | libc::NLM_F_REPLACE, route)
    }

    /// A permanent entry, which needs no ARP and does not count against the kernel's limit on entries.
    pub fn add_neighbour(&self, link: LinkIndex, address: Ipv4Addr, mac: Mac) -> io::Result<()> {
        let neighbour = Message::default()
            .bytes(&[libc::AF_INET as u8, 0, 0, 0])
            .bytes(&link.0.to_ne_bytes())
            .bytes(&libc::NUD_PERMANENT.to_ne_bytes())
            .bytes(&[0, 0])
            .attribute(libc::NDA_DST, &address.octets())
            .attribute(libc::NDA_LLADDR, &mac);
        self.request(libc::RTM_NEWNEIGH, libc::NLM_F_CREATE | libc::NLM_F_REPLACE, neighbour)
    }

    fn address(&self, link: LinkIndex, address: Ipv4Addr, prefix_len: u8, flags: u32) -> io::Result<()> {
        let message = Message::default()
            .bytes(&[libc::AF_INET as u8, prefix_len, 0, libc::RT_SCOPE_UNIVERSE])
            .bytes(&link.0.to_ne_bytes())
            .attribute(libc::IFA_LOCAL, &address.octets())
            .attribute(libc::IFA_ADDRESS, &address.octets())
            .attribute(libc::IFA_FLAGS, &flags.to_ne_bytes());
        self.request(libc::RTM_NEWADDR, libc::NLM_F_CREATE | libc::NLM_F_REPLACE, message)
    }

    fn request(&self, kind: u16, flags: i32, body: Message) -> io::Result<()> {
        const HEADER_BYTES: usize = size_of::<libc::nlmsghdr>();
        let message = Message::default()
            .bytes(&((HEADER_BYTES + body.0.len()) as u32).to_ne_bytes())
            .bytes(&kind.to_ne_bytes())
            .bytes(&((flags | libc::NLM_F_REQUEST | libc::NLM_F_ACK) as u16).to_ne_bytes())
            .bytes(&[0; 8])
            .bytes(&body.0);
        (&self.socket).write_all(&message.0)?;
        let mut reply = [0; 1024];
        let length = (&self.socket).read(&mut reply)?;
        let code = reply[..length].get(HEADER_BYTES..).and_then(<[u8]>::first_chunk);
        match code.map(|code| i32::from_ne_bytes(*code)) {
            Some(0) => Ok(()),
            Some(code) => Err(io::Error::from_raw_os_error(-code)),
            None => Err(io::Error::other("the kernel's netlink reply was cut short")),
        }
    }

    fn ioctl(&self, command: libc::c_ulong, name: &str, data: *mut libc::c_char) -> io::Result<libc::ifreq> {
        // SAFETY: all zeros is a valid `ifreq`.
        let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
        for (slot, byte) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
            *slot = byte as libc::c_char;
        }
        request.ifr_ifru.ifru_data = data;
        // SAFETY: both commands take an `ifreq`, and `data` is null or points to what the command reads.
        check(unsafe { libc::ioctl(self.socket.as_raw_fd(), command as _, &mut request) })?;
        Ok(request)
    }
}

/// A host's place in its subnet.
#[derive(Clone, Copy, Debug)]
pub struct HostLink {
    pub address: Ipv4Addr,
    pub prefix_len: u8,
    pub gateway: Ipv4Addr,
}

/// Makes a namespace whose `eth0` leads to a link `name` in the hub's, and returns both. The host sends
/// every packet there, with no ARP and with finished checksums, even those for its own subnet.
pub fn attach_host(hub: &Netlink, name: &str, host: HostLink) -> io::Result<(Namespace, LinkIndex)> {
    let namespace = Namespace::create()?;
    let hub_end = hub.add_veth(name, "eth0", &namespace)?;
    hub.set_up(hub_end)?;

    let inside = Netlink::open(&namespace)?;
    let eth0 = inside.index_of("eth0")?;
    inside.set_up(LinkIndex::LOOPBACK)?;
    inside.set_mac(eth0, HOST_MAC)?;
    inside.finish_checksums("eth0")?;
    inside.set_up(eth0)?;
    inside.address(eth0, host.address, host.prefix_len, libc::IFA_F_NOPREFIXROUTE)?;
    inside.add_neighbour(eth0, host.gateway, GATEWAY_MAC)?;
    inside.add_route(Ipv4Addr::UNSPECIFIED, 0, eth0, Some(host.gateway))?;
    Ok((namespace, hub_end))
}

/// The body of a netlink message: a fixed header, then attributes.
#[derive(Default)]
struct Message(Vec<u8>);

impl Message {
    /// An `ifinfomsg` that turns on `flags`.
    fn link(link: LinkIndex, flags: u32) -> Self {
        let (index, flags) = (link.0.to_ne_bytes(), flags.to_ne_bytes());
        Self::default().bytes(&[0; 4]).bytes(&index).bytes(&flags).bytes(&flags)
    }

    /// The default is a queue for each core, which is most of what a link costs to make.
    fn queues(self, count: u32) -> Self {
        let count = count.to_ne_bytes();
        self.attribute(libc::IFLA_NUM_TX_QUEUES, &count).attribute(libc::IFLA_NUM_RX_QUEUES, &count)
    }

    fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    fn attribute(self, kind: u16, value: &[u8]) -> Self {
        let length = 4 + value.len() as u16;
        let mut message = self.bytes(&length.to_ne_bytes()).bytes(&kind.to_ne_bytes()).bytes(value);
        message.0.resize(message.0.len().next_multiple_of(4), 0);
        message
    }

    fn text(self, kind: u16, value: &str) -> Self {
        self.attribute(kind, &[value.as_bytes(), &[0]].concat())
    }
}
