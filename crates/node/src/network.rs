//! Opens the sockets of a node or a post, and decides how it sends.

use std::io::ErrorKind;
use std::net::SocketAddrV4;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use evencast_config::{SendPath, SenderConfig};
use evencast_sys::host::checks::WANTED_BUFFER_BYTES;
use evencast_sys::host::{Interface, LinkSocket, ProbeSocket, RawSocket, Routes, UdpSocket};
use evencast_types::Roster;

use crate::links::Links;
use crate::parts::Parts;
use crate::probing::Probing;
use crate::sender::{Plan, Queue, Wire};
use crate::translation::Translation;
use crate::tuning;
use crate::uplinks::UplinkWatch;

pub struct Network {
    pub wire: Arc<Wire>,
    pub plan: Plan,
    pub probing: Probing,
    /// Absent for want of netlink.
    pub links: Option<Links>,
    pub uplinks: Option<UplinkWatch>,
}

impl Network {
    /// `public` is where others see this host, and `local` what it binds if that differs.
    pub fn open(
        public: SocketAddrV4,
        local: Option<SocketAddrV4>,
        sender: &SenderConfig,
        roster: &Roster,
        parts: &Parts,
    ) -> anyhow::Result<Self> {
        let (address, peers) = (local.unwrap_or(public), roster.ids().len() - 1);
        // A node behind address translation leaves its packets to the kernel, which may be the translator.
        let translation = find_translation(address, public, roster);
        let mut probing = Probing::open(translation)?;
        let may_use_link =
            sender.path == SendPath::Auto && peers >= tuning::FEWEST_PEERS_ON_LINK && translation.is_none();
        let routes = open_routes();
        let speed = interface_towards_peers(roster, public, address).and_then(|it| it.mbit_s);
        let plan = tuning::plan(sender, peers, may_use_link && routes.is_some() && has_link_socket(), speed);
        let plan = parts.costs.map_or(plan, |costs| Plan { costs, learns: false, ..plan });
        let plan = Plan { spin: parts.spin.unwrap_or(plan.spin), ..plan };
        let queues =
            (0..if plan.on_link { plan.costs.threads } else { 0 }).map(|_| Queue::default()).collect();

        let socket = bind(address)?;
        let port = socket.local_address()?.port();
        probing.follow_port(port);
        let twins: Vec<_> = (0..plan.costs.threads)
            .filter(|_| plan.costs.threads > 1)
            .map_while(|_| socket.sending_twin().ok())
            .collect();
        let source = *translation.map_or(public, |translation| translation.local).ip();
        let raw = (0..=twins.len()).map(|_| RawSocket::open()).collect::<Result<_, _>>();
        let raw = Some((raw.context("cannot open a raw socket")?, source));
        let from = SocketAddrV4::new(source, port);
        let uplinks = UplinkWatch::open(from);
        let wire = Arc::new(Wire { socket, twins, raw, links: Default::default(), queues });
        let links = routes.map(|routes| Links::new(routes, Arc::clone(&wire), from));
        Ok(Self { wire, plan, probing, links, uplinks })
    }
}

/// The interface by which the host at `public`, which binds `local`, reaches most members.
pub fn interface_towards_peers(
    roster: &Roster,
    public: SocketAddrV4,
    local: SocketAddrV4,
) -> Option<Interface> {
    let peers = roster.members().map(|it| it.address).filter(|&it| it != public);
    Routes::open().ok()?.busiest_link(local, peers).and_then(Interface::with_index)
}

fn bind(address: SocketAddrV4) -> anyhow::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).map_err(|error| {
        let advice = match error.kind() {
            ErrorKind::AddrNotAvailable => {
                " (if this host is behind address translation, set `bind` in its config)"
            }
            ErrorKind::AddrInUse => " (is the node running already?)",
            _ => "",
        };
        anyhow!(error).context(format!("cannot bind {address}{advice}"))
    })?;
    let (receive_bytes, send_bytes) = socket.buffer_bytes()?;
    if receive_bytes.min(send_bytes) < WANTED_BUFFER_BYTES {
        tracing::warn!(
            "the socket's buffers are too small for bursts: set net.core.rmem_max and net.core.wmem_max \
             to {WANTED_BUFFER_BYTES} or more"
        );
    }
    Ok(socket)
}

/// Present if the node's datagrams leave this host from another address than the roster's.
fn find_translation(bound: SocketAddrV4, public: SocketAddrV4, roster: &Roster) -> Option<Translation> {
    let mut local = bound;
    if bound.ip().is_unspecified() {
        let mut peers = roster.members().filter(|peer| peer.address != public);
        let source = peers.find_map(|peer| ProbeSocket::source_for(*peer.address.ip()).ok());
        let is_own = std::net::UdpSocket::bind((*public.ip(), 0)).is_ok();
        local.set_ip(source.filter(|_| !is_own).unwrap_or(*public.ip()));
    }
    (local != public).then_some(Translation { public, local })
}

fn open_routes() -> Option<Routes> {
    Routes::open()
        .inspect_err(|error| {
            tracing::warn!("copies go by UDP, which is slower, for want of netlink: {error}")
        })
        .ok()
}

fn has_link_socket() -> bool {
    LinkSocket::open()
        .inspect_err(|error| {
            tracing::warn!("copies go by UDP, which is slower, for want of a packet socket: {error}")
        })
        .is_ok()
}
