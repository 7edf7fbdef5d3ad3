//! The raw socket by which a daemon times routers.

use std::io::ErrorKind;
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::anyhow;
use evencast_distance::Probe;
use evencast_sys::host::{ProbeSocket, clock};
use evencast_types::Instant;

use crate::status::SocketCounters;
use crate::translation::Translation;

pub struct Probing {
    socket: ProbeSocket,
    translation: Option<Translation>,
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
        Ok(Self { socket, translation })
    }

    /// From now on, probes take the uplinks of the UDP socket at `port`.
    pub fn follow_port(&mut self, port: u16) {
        self.socket.follow_port(port);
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
        let sent = self.socket.send(&probe.packet);
        counters.probes_sent += u64::from(sent.is_ok());
        counters.probes_refused_by_kernel += u64::from(sent.is_err());
        sent.unwrap_or_else(|_| clock::mono())
    }
}

impl AsFd for Probing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};
    use std::process::Command;

    use evencast_distance::packet::{Tag, echo_probe, udp_probe};
    use evencast_netns::{FrameSender, Namespace, Netlink};

    use super::*;

    pub fn ip(words: &str) -> String {
        let output = Command::new("ip").args(words.split(' ')).output().expect("the tests need iproute2");
        assert!(output.status.success(), "ip {words}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// This host is 192.0.2.9, and its default gateway is 192.0.2.1.
    pub fn join_a_link() {
        ip("link add out address 02:00:00:00:00:09 type veth peer name far");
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

    /// A packet for this host, with its checksums.
    pub fn icmp(from: [u8; 4], message: &[u8]) -> Vec<u8> {
        let summed = |mut bytes: Vec<u8>, at: usize| {
            let sum: u32 = bytes.as_chunks().0.iter().map(|&it| u32::from(u16::from_be_bytes(it))).sum();
            bytes[at..at + 2].copy_from_slice(&(0xffff - (sum % 0xffff) as u16).to_be_bytes());
            bytes
        };
        let header =
            [&[0x45, 0, 0, 20 + message.len() as u8, 0, 0, 0, 0, 64, 1, 0, 0][..], &from, &[192, 0, 2, 9]];
        [summed(header.concat(), 10), summed(message.into(), 2)].concat()
    }

    /// In the gateway's name, it sends this host's packets for `target` to 192.0.2.66.
    pub fn redirect(target: [u8; 4]) -> Vec<u8> {
        ip("neighbour replace 192.0.2.66 dev out lladdr 02:00:00:00:00:42 nud stale");
        let quoted = echo_probe(*from(0).ip(), target.into(), 5, Tag(77));
        icmp([192, 0, 2, 1], &[&[5, 1, 0, 0, 192, 0, 2, 66][..], &quoted[..20], &[0; 8]].concat())
    }

    fn receive(packet: &[u8]) {
        let far = Netlink::open(&Namespace::current().unwrap()).unwrap().index_of("far").unwrap();
        let frame = [&[2, 0, 0, 0, 0, 9, 2, 0, 0, 0, 0, 66, 8, 0][..], packet].concat();
        FrameSender::open().unwrap().send([(far, &frame[..])]);
    }

    /// The kernel then routes `target` by that redirect.
    pub fn take_a_redirect(target: [u8; 4]) {
        receive(&redirect(target));
        let ask = format!("route get {} from 192.0.2.9", Ipv4Addr::from(target));
        assert!(ip(&ask).contains("via 192.0.2.66"), "the kernel took no redirect");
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
    fn no_redirect_moves_a_probe() {
        if !evencast_netns::in_isolation() {
            return;
        }
        join_a_link();
        take_a_redirect(TO.ip().octets());
        assert_eq!(gateways_of_probes(), [["192.0.2.1"]; 3]);

        // This table routes the gateway's own address through the gateway.
        ip("route add default via 192.0.2.1 table 100");
        ip("rule add from 192.0.2.9 table 100");
        take_a_redirect([192, 0, 2, 1]);
        assert_eq!(gateways_of_probes(), [["192.0.2.1"]; 3]);

        // So does a host with no subnet.
        ip("rule del from 192.0.2.9 table 100");
        ip("route flush table main");
        ip("route add default via 192.0.2.1 dev out onlink");
        take_a_redirect([192, 0, 2, 1]);
        assert_eq!(gateways_of_probes(), [["192.0.2.1"]; 3]);
    }

    /// A route to the gateway that has a smaller MTU can be redirected too.
    pub fn redirect_the_gateway() {
        let quoted = echo_probe(*from(0).ip(), [192, 0, 2, 1].into(), 5, Tag(77));
        receive(&icmp([192, 0, 2, 1], &[&[3, 4, 0, 0, 0, 0, 5, 0][..], &quoted[..20], &[0; 8]].concat()));
        take_a_redirect([192, 0, 2, 1]);
    }

    #[test]
    fn no_redirect_of_the_gateways_own_address_moves_a_probe() {
        if !evencast_netns::in_isolation() {
            return;
        }
        join_a_link();
        redirect_the_gateway();
        assert_eq!(gateways_of_probes(), [["192.0.2.1"]; 3]);
    }

    #[test]
    fn a_probe_takes_its_own_routes_next_hop_though_no_other_address_has_that_route() {
        if !evencast_netns::in_isolation() {
            return;
        }
        join_a_link();
        for (changes, taken) in [
            ("route add default via 192.0.2.9 dev out", "198.51.100.7"),
            ("route add 198.51.100.0/24 via 10.0.0.1 dev out onlink", "10.0.0.1"),
            ("route add default via 10.0.0.1 dev out onlink; route add blackhole 10.0.0.0/8", "10.0.0.1"),
            (
                "route add default via 10.0.0.1 dev out onlink; route add 198.51.100.0/24 via 10.0.0.2 dev out onlink",
                "10.0.0.2",
            ),
        ] {
            ip("route flush table main");
            changes.split("; ").for_each(|change| _ = ip(change));
            assert_eq!(gateways_of_probes(), [[taken]; 3], "{changes}");
        }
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
