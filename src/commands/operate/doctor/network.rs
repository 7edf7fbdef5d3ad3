//! Finds what stops the node's datagrams or probes: this host's firewall, its translator, or its provider.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use evencast_distance::listed::SOURCE_PORTS;
use evencast_distance::packet::{PORT_UNREACHABLE, ReplyKind};
use evencast_node::status::{Recent, Status};
use evencast_sys::host::checks::subnet_of;
use evencast_types::Member;

use super::super::setup::NodeFiles;
use super::super::text::{counted, narrow, other_wire};
use super::sounding::{Flow, Plan, Sounding};
use super::{Finding, Grade};

/// Fewer may all have been lost, or sent where no answer is expected.
const TELLING_PROBES: u64 = 5;
/// Fewer may have come just as the watch began or ended.
const TELLING_DATAGRAMS: usize = 2;

const AS_ROOT: &str = "run this as root, which lets it find where the packets stop";
const STALE_FLOWS: &str = "if the forwarding was set up while peers were already calling, clear the NAT's connection tracking \
                           for the port, as by `conntrack -D -p udp --dport PORT`";
const ERRORS: &str = "ICMP time-exceeded and destination-unreachable";
const LOOKS_FAR: &str = "the node then takes its peers' routers for silent";

pub struct Network<'a> {
    files: &'a NodeFiles,
    running: Option<&'a Status>,
    local: SocketAddrV4,
    /// No interface has the roster's address.
    is_translated: bool,
    /// Why the node's address cannot be bound, if no node is running.
    unbound: Option<io::Error>,
    pub sounding: io::Result<Sounding>,
}

fn peers(files: &NodeFiles) -> impl Iterator<Item = &Member> {
    files.roster.members().filter(|member| member.id != files.member.id)
}

fn past(router: Option<Ipv4Addr>) -> String {
    router.map_or("before the first router answers".into(), |router| format!("at or just past {router}"))
}

impl<'a> Network<'a> {
    pub fn look(files: &'a NodeFiles, running: Option<&'a Status>) -> Self {
        let listed = files.member.address;
        let local = files.config.bind.unwrap_or(listed);
        let subnet = subnet_of(*listed.ip()).ok().flatten();
        // While the port is held, this host does not tell its peers that it is closed.
        let held = running.is_none().then(|| UdpSocket::bind(local));
        let is_remote = |ip: &Ipv4Addr| !ip.is_loopback() && !subnet.is_some_and(|it| it.contains(ip));
        let mut remote: Vec<_> = peers(files).map(|it| it.address).filter(|it| is_remote(it.ip())).collect();
        // Two fit the burst of errors that a router sends. The lowest and the highest seldom share a provider.
        remote.sort_unstable();
        remote.dedup_by_key(|it| *it.ip());
        if let [first, .., last] = remote[..] {
            remote = vec![first, last];
        }
        let site = files.roster.site(files.member.id).into_iter();
        let routers =
            site.flat_map(|it| it.gateway.into_iter().chain(it.anchors.iter().map(|it| it.address)));
        let peers = peers(files).map(|peer| *peer.address.ip()).collect();
        let sounding = Sounding::take(&Plan { local, peers, targets: remote, routers: routers.collect() });
        let is_translated = UdpSocket::bind((*listed.ip(), 0)).is_err();
        Self { files, running, local, is_translated, unbound: held.and_then(Result::err), sounding }
    }

    pub fn udp(&self) -> Finding {
        let (local, peer_count) = (self.local, peers(self.files).count());
        if let Some(error) = &self.unbound {
            return Grade::Failure.seen(format!("cannot bind {local}: {error}")).fix(match error.kind() {
                ErrorKind::AddrNotAvailable => {
                    "correct the roster, or set `bind` if the address is translated"
                }
                _ => "stop what holds the port; if that is this node, its API does not answer",
            });
        }
        let (grade, state) = match self.running {
            Some(&Status { peers_up, peers_on_other_wire: others @ 1.., .. }) => {
                let grade = if 2 * others > peers_up { Grade::Failure } else { Grade::Warning };
                return grade
                    .seen(other_wire(others))
                    .fix("upgrade the nodes that are behind; `evencast peers` shows each peer's version");
            }
            Some(&Status { peers_up, peers_narrow: peers_narrow @ 1.., .. }) => {
                let grade = if 2 * peers_narrow > peers_up { Grade::Failure } else { Grade::Warning };
                return grade.seen(narrow(peers_narrow)).fix(
                    "raise the MTU of the link or tunnel on the way; `evencast peers` marks the peers behind it",
                );
            }
            Some(&Status { peers_up, .. }) => {
                let state = format!("{peers_up} of {peer_count} peers answer");
                if let Some(finding) = self.peer_on_another_port().filter(|_| peers_up < peer_count) {
                    return Finding { seen: format!("{state}: {}", finding.seen), ..finding };
                }
                match peers_up {
                    up if 2 * up >= peer_count => return Grade::Good.seen(state),
                    0 => (Grade::Failure, state),
                    _ => (Grade::Warning, state),
                }
            }
            None => (Grade::Unknown, format!("no node runs on {local}")),
        };
        match &self.sounding {
            Ok(sounding) => {
                let finding = self.udp_fault(sounding).unwrap_or_else(|| self.udp_doubt(sounding, grade));
                Finding { seen: format!("{state}: {}", finding.seen), ..finding }
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied => grade.seen(state).fix(AS_ROOT),
            Err(error) => Grade::Failure
                .seen(format!("{state}: this host cannot send to its peers: {error}"))
                .fix("check its addresses and routes, with `ip route get` and a peer's address"),
        }
    }

    /// Only its peers can see this, since its own translator turns every answer back.
    fn peer_on_another_port(&self) -> Option<Finding> {
        self.sounding.as_ref().ok()?.hellos.iter().find_map(|(&id, from)| {
            let Member { name, address, .. } = self.files.roster.member(id)?;
            (from.ip() == address.ip() && from != address).then(|| {
                let seen = format!("{name:?} calls from the source port {}, and is listed at {address}", from.port());
                Grade::Warning.seen(seen).fix(format!(
                    "tell its operator that its NAT must forward that port and keep it on the way out; {STALE_FLOWS}"
                ))
            })
        })
    }

    /// A fault that the sounding proves.
    fn udp_fault(&self, sounding: &Sounding) -> Option<Finding> {
        let (port, datagrams) = (self.local.port(), sounding.from_own_ports);
        if sounding.refuses(Flow::OwnPort) {
            let finding =
                Grade::Failure.seen("this host's own firewall drops the node's datagrams on the way out");
            return Some(finding.fix(format!("let UDP out from port {port} to every member")));
        }
        if datagrams.at_interface >= TELLING_DATAGRAMS && datagrams.past_firewall == 0 {
            let finding =
                Grade::Failure.seen("peers' datagrams reach the interface, and this host drops them");
            return Some(finding.fix(format!(
                "let UDP in to port {port} in its own firewall; if that is open, look at net.ipv4.conf.*.rp_filter"
            )));
        }
        let router = sounding.stop_of(Flow::OwnPort)?;
        let seen = format!("the node's datagrams leave this host, and are dropped {}", past(router));
        Some(Grade::Failure.seen(seen).fix(format!("have that router's owner let UDP out from port {port}")))
    }

    /// What is left when nothing on the way out, and nothing in this host, is seen to drop a datagram.
    fn udp_doubt(&self, sounding: &Sounding, grade: Grade) -> Finding {
        let (listed, local) = (self.files.member.address, self.local);
        let compare =
            "compare `evencast validate` with another member's, since this node may have been removed";
        let closed = ReplyKind::Unreachable(PORT_UNREACHABLE);
        let is_closed =
            |&peer: &Ipv4Addr| sounding.replies().any(|(_, it)| (it.from, it.kind) == (peer, closed));
        let is_public = |ip: &Ipv4Addr| !ip.is_private() && !ip.is_loopback();
        if sounding.from_own_ports.past_firewall > 0 {
            let open = format!("the port is open, and peers' datagrams reach {local}");
            match self.running {
                None => Grade::Good.seen(open),
                Some(Status { peers_up: 1.., .. }) => {
                    grade.seen(open).fix("the others are down or cut off; `evencast peers` names them")
                }
                Some(_) if self.is_translated => grade.seen(open).fix(format!(
                    "have the translator send the node's datagrams out as {listed}, port and all; if it does, {compare}"
                )),
                Some(_) => grade.seen(open).fix(format!("{compare}; and see that no NAT changes {listed} on the way out")),
            }
        } else if !sounding.targets.is_empty() && sounding.targets.iter().all(is_closed) {
            let seen = "the peers that were tried are reached, and their hosts say that no node is running";
            grade.seen(seen).fix("nothing here is seen to be wrong; wait for them to start")
        } else if listed.ip().is_private() && sounding.targets.iter().any(is_public) {
            let seen =
                format!("the roster lists the private address {listed}, which public peers cannot reach");
            grade.seen(seen).fix("have the roster move this member to its public address, and set `bind`")
        } else if self.is_translated {
            grade.seen(format!("{listed} is translated, and nothing comes through the translator")).fix(format!(
                "have the NAT forward UDP for {listed} to this host's port {}, and its security group pass it; {STALE_FLOWS}",
                local.port()
            ))
        } else {
            grade.seen("no peer's datagram reaches the interface, so this host's firewall is not the cause").fix(format!(
                "if they are running, have the provider's firewall or security group let UDP in to {listed}; or {compare}"
            ))
        }
    }

    /// Only a listed venue sends from them.
    pub fn source_ports(&self) -> Option<Finding> {
        let roster = &self.files.roster;
        let sounding = self.sounding.as_ref().ok().filter(|it| !it.targets.is_empty())?;
        roster.ids().iter().find_map(|&id| roster.site(id))?;
        let ports = format!("ports {}-{}", SOURCE_PORTS.start, SOURCE_PORTS.end - 1);
        let loss = "so copies cannot pick the quickest ECMP branch";
        let datagrams = sounding.from_source_ports;
        Some(if sounding.refuses(Flow::SourcePort) {
            let seen = format!("this host's own firewall drops UDP from its {ports}, {loss}");
            Grade::Warning.seen(seen).fix(format!("let UDP out from {ports} to every member"))
        } else if let Some(router) = sounding.stop_of(Flow::SourcePort) {
            let seen = format!("UDP from {ports} leaves this host, and is dropped {}, {loss}", past(router));
            Grade::Warning.seen(seen).fix(format!("have that router's owner let UDP out from {ports}"))
        } else if datagrams.at_interface >= TELLING_DATAGRAMS && datagrams.past_firewall == 0 {
            let seen = format!("this host's own firewall drops UDP from peers' {ports}, {loss}");
            Grade::Warning.seen(seen).fix(format!("let UDP in to port {} from any port", self.local.port()))
        } else if datagrams.past_firewall > 0 {
            Grade::Good.seen(format!("UDP from {ports} passes both ways"))
        } else {
            Grade::Good
                .seen(format!("UDP from {ports} is not seen to be dropped; no peer has just used them"))
        })
    }

    pub fn icmp(&self) -> Finding {
        match (&self.sounding, self.running.map(|status| &status.recent)) {
            (Ok(sounding), _) if sounding.targets.is_empty() => {
                Grade::Good.seen("not needed: no router lies between this host and its peers")
            }
            (Ok(sounding), _) => self.icmp_fault(sounding).unwrap_or_else(|| judge_reach(sounding)),
            (_, Some(&Recent { probes_sent: 0, probes_refused_by_kernel: refused @ 1.., .. })) => {
                Grade::Failure
                    .seen(format!("this host refused to send the last {refused} probes"))
                    .fix(AS_ROOT)
            }
            (_, Some(&Recent { probes_sent: sent @ TELLING_PROBES.., icmp_received: 0, .. })) => {
                Grade::Failure.seen(format!("no reply to the last {sent} probes")).fix(AS_ROOT)
            }
            (Err(error), _) if error.kind() == ErrorKind::PermissionDenied => {
                Grade::Unknown.seen("no probe can be sent without CAP_NET_RAW").fix(AS_ROOT)
            }
            (Err(error), _) => Grade::Unknown.seen(format!("cannot be checked: {error}")),
        }
    }

    fn icmp_fault(&self, sounding: &Sounding) -> Option<Finding> {
        let own = "this host's own firewall drops";
        if sounding.refuses(Flow::Echo) {
            let seen = format!("{own} echo requests on the way out; {LOOKS_FAR}");
            return Some(Grade::Failure.seen(seen).fix("let ICMP echo-request out to any address"));
        }
        for (is_echo, name) in [(false, ERRORS), (true, "ICMP echo-reply")] {
            let of_kind = || sounding.replies().filter(|(_, it)| (it.kind == ReplyKind::Echo) == is_echo);
            if of_kind().count() >= TELLING_DATAGRAMS
                && of_kind().all(|(probe, _)| probe.round_trip.is_none())
            {
                let seen = format!("replies reach the interface, and {own} them; {LOOKS_FAR}");
                return Some(Grade::Failure.seen(seen).fix(format!("let {name} in from any address")));
            }
        }
        let mut rewritten =
            sounding.replies().filter(|(it, _)| it.flow == Flow::OwnPort && it.was_rewritten());
        if let Some((_, reply)) = rewritten.next().filter(|_| !self.is_translated) {
            let seen = format!("a NAT before {} rewrites the node's probes; {LOOKS_FAR}", reply.from);
            return Some(Grade::Failure.seen(seen).fix(format!(
                "have it leave {} alone, or have the roster list the translated address and set `bind`",
                self.local
            )));
        }
        let router = sounding.stop_of(Flow::Echo)?;
        let seen = format!("echo requests leave this host, and are dropped {}; {LOOKS_FAR}", past(router));
        Some(Grade::Failure.seen(seen).fix("have that router's owner let ICMP echo-request out"))
    }
}

/// Ways that all go dark at one router, well before their ends, point at this host's side.
fn judge_reach(sounding: &Sounding) -> Finding {
    let peers = counted(sounding.targets.len(), "peer");
    if let Some(end) = sounding.darkness() {
        let which = end.map_or("no router".into(), |router| format!("no router past {router}"));
        let grade = if sounding.targets.len() == 1 { Grade::Warning } else { Grade::Failure };
        return grade.seen(format!("{which} is heard on the way to {peers}, and this host drops no reply; {LOOKS_FAR}")).fix(
            format!("have the provider's firewall, security group or NAT let {ERRORS} and echo-reply in from any address"),
        );
    }
    let Some((ttl, router)) = sounding.farthest() else {
        return Grade::Warning
            .seen(format!(
                "no router shows on the way to {peers}, as in a tunnel, so no distance can be proven"
            ))
            .fix("reach the peers over the open network");
    };
    let is_far_echo =
        |target| sounding.replies().any(|(_, it)| (it.from, it.kind) == (target, ReplyKind::Echo));
    if !sounding.targets.iter().copied().any(is_far_echo) {
        return Grade::Unknown
            .seen(format!("routers answer as far as {router}, but no echo came back from {peers}"))
            .fix("their hosts may ignore echoes; if `evencast peers --late` finds every anchor silent, have the provider let ICMP echo-reply in");
    }
    Grade::Good.seen(format!("echoes come back, and routers answer as far as {router}, at hop {ttl}"))
}
