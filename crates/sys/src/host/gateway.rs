//! Sees whether a second host on the link stands between this host and its gateway.
//!
//! Forged ARP can make either end hand its packets to a neighbour. No host can prevent that, since only the switch knows
//! which port a frame came from (`journal/a-neighbour-as-gateway.md`). But the true gateway goes on answering, so two
//! link addresses then speak for it.

use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU32;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use evencast_types::Instant;
use ipnet::Ipv4Net;
use libc::{BPF_ALU, BPF_AND, BPF_H, BPF_K, BPF_W, SKF_LL_OFF, sock_filter};
use nix::errno::Errno;
use socket2::{Domain, Protocol, Socket, Type};

use super::filter::{self, give, load, step, unless};
use super::link::link_name;
use super::neighbours::permanent_neighbours;
use super::routes::{Routes, Uplink};
use super::udp::send_each;
use super::{checks, option, probe};

type Mac = [u8; 6];

const ASK_EVERY: Duration = Duration::from_secs(5);
/// A forger that is seen only when the true gateway answers is still known after eleven lost answers.
const CONTESTED_FOR: Duration = Duration::from_secs(60);
/// The kernel has given up on a silent gateway by then, and nothing leaves by it.
const RESOLVED_WITHIN: Duration = Duration::from_secs(3);
/// A filter has a limited length.
const MOST_ROUTERS: usize = 64;
const ARP_REQUEST: [u8; 8] = [0, 1, 8, 0, 6, 4, 0, 1];
const ECHO_REQUEST: [u8; 8] = [8, 0, 0xf7, 0xff, 0, 0, 0, 0];
const ARP_SENDER_MAC: i32 = 8;
const ARP_SENDER: i32 = 14;
const IP_SOURCE: i32 = 12;
const FRAME_SOURCE: i32 = SKF_LL_OFF + 6;
const DROP: u32 = 0;
const KEEP: u32 = 1;

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gateway {
    Alone,
    Unchecked,
    Contested,
}

/// Looking needs `CAP_NET_RAW`.
pub struct GatewayWatch {
    uplink: Uplink,
    from: Ipv4Addr,
    first_look: Option<Instant>,
    listeners: Option<Listeners>,
    ask_at: Instant,
    contested_until: Instant,
}

/// Who may speak for a gateway.
#[derive(Clone, PartialEq, Eq)]
struct Speakers {
    /// What the kernel sends to.
    mac: Mac,
    /// The operator has fixed `mac`, so no ARP moves it.
    is_fixed: bool,
    /// The other link addresses that the operator has fixed, which may hand this host packets too.
    routers: Vec<Mac>,
}

/// Each gets only packets of one kind, so no flood of others can hide them.
struct Listeners {
    speakers: Speakers,
    /// ARP that gives the gateway another link address.
    rival_claims: Socket,
    /// Replies to probes that the gateway's link address hands over.
    own_replies: Socket,
    /// Those that another does.
    rival_replies: Socket,
    /// A virtual router forwards from its real addresses, so replies from others prove nothing until this is so.
    gateway_forwards: bool,
}

impl GatewayWatch {
    /// `from` is this host's address.
    pub fn new(uplink: Uplink, from: Ipv4Addr) -> Self {
        let (ask_at, contested_until) = (Instant::ZERO, Instant::ZERO);
        Self { uplink, from, first_look: None, listeners: None, ask_at, contested_until }
    }

    /// Takes what was heard since the last look, and may ask the gateway again.
    pub fn look(&mut self, now: Instant, routes: &Routes) -> io::Result<Gateway> {
        let Uplink { link, gateway, .. } = self.uplink;
        let Some((gateway, own_mac)) = gateway.zip(routes.own_mac(link)) else { return Ok(Gateway::Alone) };
        let first_look = *self.first_look.get_or_insert(now);
        let was_asked = self.listeners.is_some();
        let mut is_contested = self.listeners.as_mut().is_some_and(Listeners::has_heard_a_rival);
        if let Some(mac) = routes.neighbour(link, gateway) {
            let fixed = permanent_neighbours()?;
            let routers = fixed.iter().map(|it| it.1).take(MOST_ROUTERS).collect();
            let speakers = Speakers { mac, is_fixed: fixed.contains(&(gateway, mac)), routers };
            let last = self.listeners.as_ref().map(|it| &it.speakers);
            is_contested |= !speakers.is_fixed && last.is_some_and(|it| it.mac != mac);
            if last != Some(&speakers) {
                self.listeners = Some(Listeners::open(link, gateway, self.from, speakers)?);
                self.ask_at = now;
            }
        }
        if is_contested {
            self.contested_until = now + CONTESTED_FOR;
        }
        if let Some(listeners) = self.listeners.as_ref().filter(|_| now >= self.ask_at) {
            self.ask_at = now + ASK_EVERY;
            listeners.ask(link, gateway, (own_mac, self.from));
        }
        let is_dead = self.listeners.is_none() && now >= first_look + RESOLVED_WITHIN;
        Ok(match now < self.contested_until {
            true => Gateway::Contested,
            false if was_asked || is_dead => Gateway::Alone,
            false => Gateway::Unchecked,
        })
    }
}

impl Listeners {
    fn open(link: u32, gateway: Ipv4Addr, from: Ipv4Addr, speakers: Speakers) -> io::Result<Self> {
        let subnet = checks::subnet_of(from)?.unwrap_or(Ipv4Net::from(from));
        // Hosts on the link answer for themselves.
        let from_afar = [
            load(BPF_W, IP_SOURCE),
            sock_filter { jt: 3, ..unless(gateway.to_bits(), 0) },
            step(BPF_ALU | BPF_AND | BPF_K, subnet.netmask().to_bits()),
            unless(subnet.network().to_bits(), 1),
            give(DROP),
        ];
        let replies = |macs: &[Mac], outcome, otherwise| {
            let socket = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(Protocol::ICMPV4))?;
            socket.bind_device_by_index_v4(NonZeroU32::new(link))?;
            socket.bind(&SocketAddrV4::new(from, 0).into())?;
            probe::hear_replies(&socket)?;
            let by_macs = macs.iter().flat_map(|&mac| at_mac(FRAME_SOURCE, mac, outcome));
            filtered(socket, from_afar.into_iter().chain(by_macs).chain([give(otherwise)]))
        };
        let claim =
            [load(BPF_W, ARP_SENDER), sock_filter { jt: 1, ..unless(gateway.to_bits(), 0) }, give(DROP)];
        let claim = claim.into_iter().chain(at_mac(ARP_SENDER_MAC, speakers.mac, DROP)).chain([give(KEEP)]);
        let rival_claims = filtered(Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), None)?, claim)?;
        let name = link_name(link, libc::ETH_P_ARP, [0; 6]);
        // SAFETY: the kernel reads a `sockaddr_ll` of that length.
        Errno::result(unsafe {
            libc::bind(rival_claims.as_raw_fd(), (&raw const name).cast(), size_of_val(&name) as _)
        })?;
        Ok(Self {
            rival_claims,
            own_replies: replies(&[speakers.mac], KEEP, DROP)?,
            rival_replies: replies(&[&[speakers.mac], &speakers.routers[..]].concat(), DROP, KEEP)?,
            gateway_forwards: false,
            speakers,
        })
    }

    fn has_heard_a_rival(&mut self) -> bool {
        self.gateway_forwards = self.gateway_forwards || has_heard(&self.own_replies);
        let (has_claimed, has_replied) = (has_heard(&self.rival_claims), has_heard(&self.rival_replies));
        has_claimed && !self.speakers.is_fixed || has_replied && self.gateway_forwards
    }

    /// The request draws the true gateway's claim. It also mends that gateway's entry for this host, so the echo just
    /// behind it comes back directly.
    fn ask(&self, link: u32, gateway: Ipv4Addr, (own_mac, from): (Mac, Ipv4Addr)) {
        let request = [&ARP_REQUEST[..], &own_mac, &from.octets(), &[0; 6], &gateway.octets()].concat();
        let to = if self.speakers.is_fixed { self.speakers.mac } else { [0xff; 6] };
        send_each(
            self.rival_claims.as_fd(),
            [(link_name(link, libc::ETH_P_ARP, to), &request[..])].into_iter(),
        );
        if !self.gateway_forwards {
            let to = SocketAddrV4::new(gateway, 0).into();
            // A lost echo is sent again with the next request.
            let _ = self.own_replies.send_to(&ECHO_REQUEST, &to);
        }
    }
}

/// Gives `outcome` if the packet has `mac` at that place.
fn at_mac(at: i32, [a, b, c, d, e, f]: Mac, outcome: u32) -> [sock_filter; 5] {
    let (high, low) = (u32::from_be_bytes([a, b, c, d]), u16::from_be_bytes([e, f]));
    [load(BPF_W, at), unless(high, 3), load(BPF_H, at + 4), unless(low.into(), 1), give(outcome)]
}

/// The socket then holds a few packets at most, and none from before its filter.
fn filtered(socket: Socket, code: impl Iterator<Item = sock_filter>) -> io::Result<Socket> {
    socket.set_recv_buffer_size(0)?;
    option::set(
        &socket,
        libc::SOL_SOCKET,
        libc::SO_ATTACH_FILTER,
        filter::program(&mut Vec::from_iter(code)),
    )?;
    has_heard(&socket);
    Ok(socket)
}

/// Empties the socket, unless a flood keeps filling it.
fn has_heard(mut socket: &Socket) -> bool {
    (0..256).take_while(|_| socket.read(&mut [0]).is_ok()).count() > 0
}
