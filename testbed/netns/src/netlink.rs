//! Links, addresses and routes, set by netlink.

use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage,
    NetlinkPayload,
};
use netlink_packet_route::address::{AddressAttribute, AddressFlags, AddressMessage};
use netlink_packet_route::link::{
    AfSpecInet6, AfSpecUnspec, In6AddrGenMode, InfoData, InfoKind, InfoVeth, LinkAttribute, LinkFlags,
    LinkInfo, LinkMessage,
};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteMetric, RouteProtocol,
    RouteScope, RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use socket2::{Domain, Protocol, Socket, Type};

use super::{Namespace, check};

pub type Mac = [u8; 6];

/// What [`attach_host`] gives every host. Each has a link to itself, so they need not differ.
pub const HOST_MAC: Mac = [0x02, 0xec, 0, 0, 0, 0x02];
/// Where those hosts send everything. No link has it, so the hub's own IP stack ignores their frames.
pub const GATEWAY_MAC: Mac = [0x02, 0xec, 0, 0, 0, 0x01];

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
        let end = |name: &str, more| {
            let (name, queues) = (LinkAttribute::IfName(name.into()), self.queues);
            // The default is a queue for each core, which is most of what a link costs to make.
            link_message(
                LinkIndex(0),
                [name, LinkAttribute::NumTxQueues(queues), LinkAttribute::NumRxQueues(queues), more],
            )
        };
        let peer = InfoVeth::Peer(end(peer_name, LinkAttribute::NetNsFd(peer_namespace.descriptor())));
        let kind = vec![LinkInfo::Kind(InfoKind::Veth), LinkInfo::Data(InfoData::Veth(vec![peer]))];
        self.request(Message::NewLink(end(name, LinkAttribute::LinkInfo(kind))), NLM_F_CREATE | NLM_F_EXCL)?;
        self.index_of(name)
    }

    pub fn index_of(&self, name: &str) -> io::Result<LinkIndex> {
        let request = self.ioctl(libc::SIOCGIFINDEX, name, std::ptr::null_mut())?;
        // SAFETY: SIOCGIFINDEX has just filled in this member of the union.
        Ok(LinkIndex(unsafe { request.ifr_ifru.ifru_ifindex } as u32))
    }

    pub fn set_mac(&self, link: LinkIndex, mac: Mac) -> io::Result<()> {
        self.request(Message::NewLink(link_message(link, [LinkAttribute::Address(mac.into())])), 0)
    }

    /// Brings a link up with no IPv6 address, so that it sends nothing of its own accord.
    pub fn set_up(&self, link: LinkIndex) -> io::Result<()> {
        if link != LinkIndex::LOOPBACK {
            let family = AfSpecUnspec::Inet6(vec![AfSpecInet6::AddrGenMode(In6AddrGenMode::None)]);
            match self
                .request(Message::NewLink(link_message(link, [LinkAttribute::AfSpecUnspec(vec![family])])), 0)
            {
                Err(error) if error.raw_os_error() != Some(libc::EAFNOSUPPORT) => return Err(error),
                _ => {}
            }
        }
        let mut up = link_message(link, []);
        (up.header.flags, up.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        self.request(Message::NewLink(up), 0)
    }

    /// veth leaves checksums unfinished and large segments uncut, for a card that is not there. After
    /// this, the frames that `name` sends are as they would be on a wire, and can be forwarded as they are.
    pub fn finish_checksums(&self, name: &str) -> io::Result<()> {
        let mut offload_off = [ETHTOOL_STXCSUM, 0];
        self.ioctl(libc::SIOCETHTOOL, name, offload_off.as_mut_ptr().cast()).map(drop)
    }

    /// Also routes the subnet to the link, as `ip address add` does.
    pub fn add_address(&self, link: LinkIndex, address: Ipv4Addr, prefix_len: u8) -> io::Result<()> {
        self.address(link, address, prefix_len, AddressFlags::empty())
    }

    /// With no `gateway`, the prefix is on the link itself.
    pub fn add_route(
        &self,
        prefix: Ipv4Addr,
        prefix_len: u8,
        link: LinkIndex,
        gateway: Option<Ipv4Addr>,
    ) -> io::Result<()> {
        let mut route = RouteMessage::default();
        let header = &mut route.header;
        (header.address_family, header.destination_prefix_length) = (AddressFamily::Inet, prefix_len);
        (header.table, header.protocol, header.kind) =
            (RouteHeader::RT_TABLE_MAIN, RouteProtocol::Static, RouteType::Unicast);
        (header.scope, header.flags) = match gateway {
            Some(_) => (RouteScope::Universe, RouteFlags::OnLink),
            None => (RouteScope::Link, RouteFlags::empty()),
        };
        // Short of this, a program that is compared with Evencast would spend its run in TCP's slow start,
        // or be paced by BBR. Reno is in every kernel.
        let metrics = vec![
            RouteMetric::InitCwnd(TCP_FIRST_WINDOW_SEGMENTS),
            RouteMetric::InitRwnd(TCP_FIRST_WINDOW_SEGMENTS),
            RouteMetric::CcAlgo("reno".into()),
        ];
        route.attributes = vec![
            RouteAttribute::Destination(RouteAddress::Inet(prefix)),
            RouteAttribute::Metrics(metrics),
            RouteAttribute::Oif(link.0),
        ];
        route.attributes.extend(gateway.map(|gateway| RouteAttribute::Gateway(RouteAddress::Inet(gateway))));
        self.request(Message::NewRoute(route), NLM_F_CREATE | NLM_F_REPLACE)
    }

    /// A permanent entry, which needs no ARP and does not count against the kernel's limit on entries.
    pub fn add_neighbour(&self, link: LinkIndex, address: Ipv4Addr, mac: Mac) -> io::Result<()> {
        let mut neighbour = NeighbourMessage::default();
        let header = &mut neighbour.header;
        (header.family, header.ifindex, header.state) =
            (AddressFamily::Inet, link.0, NeighbourState::Permanent);
        neighbour.attributes = vec![
            NeighbourAttribute::Destination(NeighbourAddress::Inet(address)),
            NeighbourAttribute::LinkLayerAddress(mac.into()),
        ];
        self.request(Message::NewNeighbour(neighbour), NLM_F_CREATE | NLM_F_REPLACE)
    }

    fn address(
        &self,
        link: LinkIndex,
        address: Ipv4Addr,
        prefix_len: u8,
        flags: AddressFlags,
    ) -> io::Result<()> {
        let mut message = AddressMessage::default();
        let header = &mut message.header;
        (header.family, header.prefix_len, header.index) = (AddressFamily::Inet, prefix_len, link.0);
        message.attributes = vec![
            AddressAttribute::Local(address.into()),
            AddressAttribute::Address(address.into()),
            AddressAttribute::Flags(flags),
        ];
        self.request(Message::NewAddress(message), NLM_F_CREATE | NLM_F_REPLACE)
    }

    fn request(&self, message: Message, flags: u16) -> io::Result<()> {
        let mut request = NetlinkMessage::from(message);
        request.header.flags = flags | NLM_F_REQUEST | NLM_F_ACK;
        let mut bytes = Vec::new();
        request.emit(&mut bytes).map_err(io::Error::other)?;
        (&self.socket).write_all(&bytes)?;
        let mut reply = [0; 4096];
        let length = (&self.socket).read(&mut reply)?;
        match NetlinkMessage::<Message>::deserialize(&reply[..length]).map_err(io::Error::other)?.payload {
            NetlinkPayload::Error(answer) if answer.is_ack() => Ok(()),
            NetlinkPayload::Error(answer) => Err(answer.to_io()),
            _ => Err(io::Error::other("the kernel did not say whether it had done it")),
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
    inside.address(eth0, host.address, host.prefix_len, AddressFlags::NoPrefixRoute)?;
    inside.add_neighbour(eth0, host.gateway, GATEWAY_MAC)?;
    inside.add_route(Ipv4Addr::UNSPECIFIED, 0, eth0, Some(host.gateway))?;
    Ok((namespace, hub_end))
}

fn link_message(link: LinkIndex, attributes: impl Into<Vec<LinkAttribute>>) -> LinkMessage {
    let mut message = LinkMessage::default();
    (message.header.index, message.attributes) = (link.0, attributes.into());
    message
}
