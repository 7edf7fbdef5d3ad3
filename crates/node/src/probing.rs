//! The raw socket by which a daemon times routers.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::anyhow;
use evencast_distance::Probe;
use evencast_sys::host::{PACKET_HEADER_BYTES, ProbeSocket, Routes, clock};
use evencast_types::Instant;

use crate::status::SocketCounters;
use crate::translation::{PROTOCOL, SOURCE, SOURCE_PORT, Translation, UDP};

pub struct Probing {
    socket: ProbeSocket,
    translation: Option<Translation>,
    /// The node's own port, whose uplink every copy takes.
    by_ports: Option<(Routes, u16)>,
}

impl Probing {
    pub fn open(translation: Option<Translation>) -> anyhow::Result<Self> {
        let socket = ProbeSocket::open().map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => anyhow!(
                "a node needs CAP_NET_RAW to find its peers' distances, and so does a post: run it from its \
                 systemd unit, or `sudo setcap cap_net_raw=ep` on this program"
            ),
            _ => anyhow!(error).context("cannot open a raw socket"),
        })?;
        Ok(Self { socket, translation, by_ports: None })
    }

    /// From now on, probes take the uplinks of the UDP socket at `port`.
    pub fn follow_port(&mut self, port: u16) {
        let routes = Routes::open().inspect_err(|error| {
            tracing::warn!("probes cannot follow routes that depend on ports, for want of netlink: {error}")
        });
        self.by_ports = routes.ok().map(|routes| (routes, port));
    }

    pub fn receive(&mut self, counters: &mut SocketCounters, mut handle: impl FnMut(Instant, &[u8])) {
        let translation = self.translation;
        let handle = |arrived, packet: &[u8]| {
            handle(arrived, packet);
            if let Some(public) = translation.and_then(|translation| translation.make_public(packet)) {
                handle(arrived, &public);
            }
        };
        match self.socket.receive(handle) {
            Ok(count) => counters.icmp_received += count as u64,
            Err(_) => counters.receive_errors += 1,
        }
    }

    /// Returns when it left. To the estimator, a probe that could not be sent is one that was lost.
    pub fn send(&mut self, mut probe: Probe, counters: &mut SocketCounters) -> Instant {
        self.translation.iter().for_each(|translation| translation.make_local(&mut probe.packet));
        let uplink = self.by_ports.as_ref().and_then(|(routes, port)| {
            let (from, to) = flow_of(&probe.packet, *port)?;
            routes.steering(from, to)
        });
        let sent = self.socket.send_by(uplink, &probe.packet);
        counters.probes_sent += u64::from(sent.is_ok());
        counters.probes_refused_by_kernel += u64::from(sent.is_err());
        sent.unwrap_or_else(|_| clock::mono())
    }
}

/// The datagrams of the socket at `port` that a probe stands for. An echo has no ports, so its target is taken to have the same one.
fn flow_of(probe: &[u8], port: u16) -> Option<(SocketAddrV4, SocketAddrV4)> {
    let header = probe.first_chunk::<PACKET_HEADER_BYTES>()?;
    let end = |nth: usize| {
        let address = Ipv4Addr::from(*header[SOURCE + 4 * nth..].first_chunk::<4>()?);
        let written = u16::from_be_bytes(*header[SOURCE_PORT + 2 * nth..].first_chunk()?);
        Some(SocketAddrV4::new(address, if header[PROTOCOL] == UDP { written } else { port }))
    };
    Some((SocketAddrV4::new(*end(0)?.ip(), port), end(1)?))
}

impl AsFd for Probing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::process::Command;

    use evencast_distance::packet::{Tag, echo_probe, udp_probe};

    use super::*;

    pub fn ip(words: &str) -> String {
        let output = Command::new("ip").args(words.split(' ')).output().expect("the tests need iproute2");
        assert!(output.status.success(), "ip {words}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// This host is 192.0.2.9, and its default gateway is 192.0.2.1.
    pub fn join_a_link() {
        ip("link add out type veth peer name far");
        ip("link set far up");
        ip("link set out up");
        ip("address add 192.0.2.9/24 dev out");
        ip("route add default via 192.0.2.1");
    }

    /// The kernel makes an entry for a gateway within the call that first sends by it.
    pub fn gateways_taken(send: impl FnOnce()) -> Vec<String> {
        ip("neighbour flush dev out");
        send();
        ip("-4 neighbour show nud incomplete")
            .lines()
            .filter_map(|it| Some(it.split_once(' ')?.0.into()))
            .collect()
    }

    const TO: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 7), 7401);

    fn from(port: u16) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 9), port)
    }

    /// For a probe from the node's own port, an echo, and a race from another port.
    fn gateways_of_probes() -> [Vec<String>; 3] {
        let mut probing = Probing::open(None).unwrap();
        probing.follow_port(7400);
        let packets = [
            udp_probe(from(7400), TO, 5, Tag(77)),
            echo_probe(*from(0).ip(), *TO.ip(), 5, Tag(77)),
            udp_probe(from(7409), TO, 5, Tag(77)),
        ];
        packets.map(|packet| {
            let probe = Probe { packet, ..Probe::datagram(from(0), TO, &[]) };
            gateways_taken(|| _ = probing.send(probe, &mut SocketCounters::default()))
        })
    }

    #[test]
    fn a_probe_takes_the_gateway_that_a_rule_gives_to_the_nodes_port() {
        if !evencast_netns::in_isolation() {
            return;
        }
        join_a_link();
        ip("rule add ipproto udp sport 7400 table 100");
        for ruled in ["192.0.2.2", "192.0.2.3"] {
            ip(&format!("route replace default via {ruled} table 100"));
            assert_eq!(gateways_of_probes(), [[ruled]; 3]);
        }
    }
}
