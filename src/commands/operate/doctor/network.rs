//! Checks of this host's place in the network. A running node has the better evidence, so it is asked first.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::time::Duration;

use evencast_distance::Verdict;
use evencast_distance::packet::{Tag, parse_reply, udp_probe};
use evencast_node::status::{Recent, Status};
use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use evencast_types::{Member, PrefixNote};
use ipnet::Ipv4Net;
use nix::ifaddrs::getifaddrs;
use nix::sys::socket::SockaddrStorage;

use super::super::setup::NodeFiles;
use super::super::text::narrow;
use super::{Finding, Grade};

const LISTEN_TIME: Duration = Duration::from_secs(2);
/// Probes go this many hops towards this many peers: within the burst that a Linux router answers.
const PROBED_HOPS: u8 = 3;
const PROBED_PEERS: usize = 2;
/// Fewer may all have been lost, or sent where no answer is expected.
const TELLING_PROBES: u64 = 5;
/// A longer prefix has no broadcast address, so nobody can vouch for it.
const LONGEST_SUBNET_LEN: u8 = 30;

const ALLOW_ICMP: &str = "let ICMP time-exceeded, destination-unreachable and echo-reply in from any address, \
                          and UDP and echo-request out";
const LANDMARK: &str = "a landmark for this address";

fn peers(files: &NodeFiles) -> impl Iterator<Item = &Member> {
    files.roster.members().filter(|member| member.id != files.member.id)
}

pub fn udp(files: &NodeFiles, running: Option<&Status>) -> io::Result<Finding> {
    let (listed, peer_count) = (files.member.address, peers(files).count());
    let allow = format!(
        "if they are running, let UDP in to {listed} from every member, and out from it; \
         or this node was removed or revoked while away, so compare `evencast validate` with another member"
    );
    if let Some(&Status { peers_up, peers_narrow, .. }) = running.filter(|it| it.peers_narrow > 0) {
        let grade = if 2 * peers_narrow > peers_up { Grade::Failure } else { Grade::Warning };
        return Ok(grade.seen(narrow(peers_narrow)).fix(
            "raise the MTU of the link or tunnel on the way; `evencast peers` marks the peers behind it",
        ));
    }
    if let Some(Status { peers_up, .. }) = running {
        let seen = format!("{peers_up} of {peer_count} peers answer");
        return Ok(match peers_up {
            up if 2 * up >= peer_count => Grade::Good.seen(seen),
            0 => Grade::Failure.seen(seen).fix(allow),
            _ => Grade::Warning.seen(seen).fix(allow),
        });
    }
    let address = files.config.bind.unwrap_or(listed);
    let socket = match UdpSocket::bind(address) {
        Ok(socket) => socket,
        Err(error) => {
            let fix = match error.kind() {
                ErrorKind::AddrNotAvailable => {
                    "correct the roster, or set `bind` if the address is translated"
                }
                _ => "stop what holds the port; if that is this node, its API does not answer",
            };
            return Ok(Grade::Failure.seen(format!("cannot bind {address}: {error}")).fix(fix));
        }
    };
    Ok(match hear_a_peer(&socket, &peers(files).map(|peer| *peer.address.ip()).collect())? {
        Some(peer) => Grade::Good.seen(format!("a datagram from {peer} reached {address}")),
        None => Grade::Unknown
            .seen(format!("{address} is free, but no peer was heard in {LISTEN_TIME:?}"))
            .fix(allow),
    })
}

/// Running members keep trying to reach one that is down.
fn hear_a_peer(socket: &UdpSocket, peers: &HashSet<Ipv4Addr>) -> io::Result<Option<SocketAddrV4>> {
    let deadline = clock::mono() + LISTEN_TIME;
    while clock::mono() < deadline {
        if wait_readable([socket.as_fd()], deadline)? == [true]
            && let (_, SocketAddr::V4(from)) = socket.recv_from(&mut [0])?
            && peers.contains(from.ip())
        {
            return Ok(Some(from));
        }
    }
    Ok(None)
}

pub fn icmp(files: &NodeFiles, running: Option<&Status>) -> io::Result<Finding> {
    let remote = peers(files).map(|peer| peer.address).filter(|address| !address.ip().is_loopback());
    let targets: Vec<_> = remote.take(PROBED_PEERS).collect();
    if targets.is_empty() {
        return Ok(Grade::Good.seen("not needed: no peer is on another host"));
    }
    match running.map(|status| &status.recent) {
        Some(&Recent { probes_sent: 0, probes_refused_by_kernel: refused @ 1.., .. }) => {
            return Ok(Grade::Failure
                .seen(format!("the kernel refused the last {refused} probes"))
                .fix(ALLOW_ICMP));
        }
        Some(&Recent { probes_sent, icmp_received, .. })
            if icmp_received > 0 || probes_sent >= TELLING_PROBES =>
        {
            let seen = format!("{icmp_received} replies to the last {probes_sent} probes");
            return Ok(match icmp_received {
                0 => Grade::Failure.seen(seen).fix(ALLOW_ICMP),
                _ => Grade::Good.seen(seen),
            });
        }
        _ => {}
    }
    Ok(match ask_near_routers(files.config.bind.unwrap_or(files.member.address), &targets)? {
        Some(router) => Grade::Good.seen(format!("{router} answered a probe")),
        None => Grade::Warning
            .seen(format!("none of the first {PROBED_HOPS} hops answered a probe"))
            .fix(ALLOW_ICMP),
    })
}

fn ask_near_routers(bound: SocketAddrV4, targets: &[SocketAddrV4]) -> io::Result<Option<Ipv4Addr>> {
    let mut socket = ProbeSocket::open()?;
    let mut tags = Vec::new();
    for &target in targets {
        let mut from = bound;
        if bound.ip().is_unspecified() {
            from.set_ip(ProbeSocket::source_for(*target.ip())?);
        }
        for ttl in 1..=PROBED_HOPS {
            let tag = std::iter::repeat_with(|| Tag(rand::random())).find(|tag| tag.survives_the_wire());
            let tag = tag.expect("the draws never end");
            socket.send(&udp_probe(from, target, ttl, tag))?;
            tags.push(tag);
        }
    }
    let (deadline, mut router) = (clock::mono() + LISTEN_TIME, None);
    while router.is_none() && clock::mono() < deadline {
        wait_readable([socket.as_fd()], deadline)?;
        socket.receive(|_, packet| {
            router = router
                .or(parse_reply(packet).filter(|reply| tags.contains(&reply.tag)).map(|reply| reply.from));
        })?;
    }
    Ok(router)
}

pub fn distance(files: &NodeFiles, running: Option<&Status>) -> io::Result<Finding> {
    let ip = *files.member.address.ip();
    if ip.is_loopback() {
        return Ok(Grade::Good.seen("this venue is on loopback, where there is no distance to prove"));
    }
    let served = running.map(|status| &status.served);
    Ok(judge_distance(ip, subnet_of(ip)?, files.roster.note_on(files.member.id), served))
}

/// `subnet` is what this host's interface says, and `note` what the venue file does.
fn judge_distance(
    ip: Ipv4Addr,
    subnet: Option<Ipv4Net>,
    note: Option<&PrefixNote>,
    served: Option<&Verdict>,
) -> Finding {
    let has_landmarks = note.is_some_and(|note| !note.landmarks.is_empty());
    let pin = note.filter(|note| note.pinned && !has_landmarks).map(|note| note.prefix);
    // An interface may have a /32 in any subnet.
    let subnet = subnet.filter(|subnet| subnet.prefix_len() <= LONGEST_SUBNET_LEN);
    let vouch =
        |subnet| format!("`evencast venue vouch {subnet} --last-link-us N`, with the provider's figure");
    if let Some((pin, subnet)) = pin.zip(subnet).filter(|(pin, subnet)| pin != subnet) {
        return Grade::Warning
            .seen(format!("the venue file pins {pin}, but this host's subnet is {subnet}"))
            .fix(format!("the roster must drop that prefix, and needs {}", vouch(subnet)));
    }
    match served {
        Some(Verdict { late_because: Some(cause), .. }) => {
            let fix = subnet.map_or(format!("the roster needs {LANDMARK}"), |subnet| {
                format!("the roster needs {}; or {LANDMARK}", vouch(subnet))
            });
            return Grade::Warning.seen(format!("peers serve this node late: {cause}")).fix(fix);
        }
        Some(verdict) if verdict.anchor.is_some() => return Grade::Good.seen(&verdict.evidence),
        _ => {}
    }
    let seen = match pin {
        _ if has_landmarks => "the venue file names a landmark for this address".into(),
        Some(pin) => format!("the venue file pins {pin}, but only peers can try its router"),
        None => format!(
            "nobody vouches for {ip}, so peers credit it only as far as the hop before its last router"
        ),
    };
    let pin = pin.map(|pin| format!(" --pin {pin}")).unwrap_or_default();
    Grade::Unknown.seen(seen).fix(format!(
        "run this again once the node is up, or have another member run `evencast probe {ip}{pin}`"
    ))
}

/// The subnet of the interface that has `ip`. There is none if the address is translated.
fn subnet_of(ip: Ipv4Addr) -> io::Result<Option<Ipv4Net>> {
    let ipv4 = |address: Option<SockaddrStorage>| Some(address?.as_sockaddr_in()?.ip());
    let mask =
        getifaddrs()?.find(|interface| ipv4(interface.address) == Some(ip)).and_then(|it| ipv4(it.netmask));
    Ok(mask.and_then(|mask| Ipv4Net::with_netmask(ip, mask).ok()).map(|subnet| subnet.trunc()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_subnet_is_that_of_the_interface_with_the_address() {
        assert_eq!(subnet_of(Ipv4Addr::LOCALHOST).unwrap(), "127.0.0.0/8".parse().ok());
        assert_eq!(subnet_of(Ipv4Addr::BROADCAST).unwrap(), None);
    }

    #[test]
    fn the_advice_on_distance_follows_what_the_venue_vouches_for() {
        let (ip, subnet) = (Ipv4Addr::new(192, 0, 2, 7), "192.0.2.0/25".parse().ok());
        let pin = |prefix: &str| PrefixNote {
            prefix: prefix.parse().unwrap(),
            pinned: true,
            last_link: None,
            landmarks: Vec::new(),
        };
        let late = Verdict { late_because: Some("far".into()), ..Verdict::default() };
        for (subnet, note, served, grade, words) in [
            (subnet, None, None, Grade::Unknown, "the hop before its last router"),
            (subnet, None, Some(&late), Grade::Warning, "venue vouch 192.0.2.0/25 --last-link-us"),
            (Some(ip.into()), None, Some(&late), Grade::Warning, "the roster needs a landmark"),
            (subnet, Some(pin("192.0.2.0/25")), None, Grade::Unknown, "probe 192.0.2.7 --pin 192.0.2.0/25"),
            (subnet, Some(pin("192.0.2.0/24")), None, Grade::Warning, "this host's subnet is 192.0.2.0/25"),
        ] {
            let finding = judge_distance(ip, subnet, note.as_ref(), served);
            assert!(finding.grade == grade && format!("{finding:?}").contains(words), "{finding:?}");
        }
    }
}
