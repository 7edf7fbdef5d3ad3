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
    /// The node's own port, if its copies leave by its UDP socket, and so are routed by their ports.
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
            routes.uplink_by_ports(from, to)
        });
        let sent = self.socket.send_by(uplink, &probe.packet);
        counters.probes_sent += u64::from(sent.is_ok());
        counters.probes_refused_by_kernel += u64::from(sent.is_err());
        sent.unwrap_or_else(|_| clock::mono())
    }
}

/// The datagrams of the socket at `port` that a probe stands for. None if it is from another port: copies
/// from there leave by a raw socket too. An echo has no ports, so its target is taken to have the same one.
fn flow_of(probe: &[u8], port: u16) -> Option<(SocketAddrV4, SocketAddrV4)> {
    let header = probe.first_chunk::<PACKET_HEADER_BYTES>()?;
    let end = |nth: usize| {
        let address = Ipv4Addr::from(*header[SOURCE + 4 * nth..].first_chunk::<4>()?);
        let written = u16::from_be_bytes(*header[SOURCE_PORT + 2 * nth..].first_chunk()?);
        Some(SocketAddrV4::new(address, if header[PROTOCOL] == UDP { written } else { port }))
    };
    end(0).filter(|from| from.port() == port).zip(end(1))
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

    #[test]
    fn a_probe_takes_the_gateway_that_a_rule_gives_to_the_nodes_port() {
        if !evencast_netns::in_isolation() {
            return;
        }
        ip("link add out type veth peer name far");
        ip("link set far up");
        ip("link set out up");
        ip("address add 192.0.2.9/24 dev out");
        ip("route add default via 192.0.2.1");
        ip("rule add ipproto udp sport 7400 table 100");
        let from = |port| SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 9), port);
        let to = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 7), 7401);
        let mut probing = Probing::open(None).unwrap();
        probing.follow_port(7400);

        for (packet, ruled, taken) in [
            (udp_probe(from(7400), to, 5, Tag(77)), "192.0.2.2", "192.0.2.2"),
            (echo_probe(*from(0).ip(), *to.ip(), 5, Tag(77)), "192.0.2.3", "192.0.2.3"),
            (udp_probe(from(7409), to, 5, Tag(77)), "192.0.2.4", "192.0.2.1"),
        ] {
            ip(&format!("route replace default via {ruled} table 100"));
            // The kernel makes an entry for a gateway within the call that first sends by it.
            let is_used = || !ip(&format!("neighbour show to {taken} nud all")).is_empty();
            assert!(!is_used());
            let probe = Probe { packet, ..Probe::datagram(from(0), to, &[]) };
            probing.send(probe, &mut SocketCounters::default());
            assert!(is_used(), "the probe did not go by {taken}");
        }
    }
}
