//! How routers make ICMP, and how often.

use std::net::Ipv4Addr;

use rustc_hash::FxHashMap;

use crate::forward::{Reason, Trip, Visit, edge_ns};
use crate::luck::{Luck, Use, mix};
use crate::network::{Network, Target};
use crate::packet::{self, IcmpError, Quote};
use crate::topology::{Behaviour, HostId};

const SECOND_NS: u64 = 1_000_000_000;
/// Linux's `icmp_ratelimit`, and `icmp_msgs_per_sec` with `icmp_msgs_burst`.
const PER_PROBER: Limit = Limit { per_s: 1, burst: 6 };
const IN_ALL: Limit = Limit { per_s: 1000, burst: 50 };
/// Linux asks three times, a second apart, before it calls a neighbour unreachable.
const ARP_TIMEOUT_NS: u64 = 3 * SECOND_NS;
/// For a host to answer.
const KERNEL_NS: u64 = 10_000;
/// More than can have a part-empty bucket at once under [`IN_ALL`], so forgetting full ones makes room.
const MAX_PROBERS: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub host: HostId,
    pub packet: Vec<u8>,
    /// Counted from the visit.
    pub trip: Trip,
}

#[derive(Clone, Copy)]
struct Limit {
    per_s: u32,
    burst: u32,
}

/// A token bucket, kept as the time at which it is full again. Times need not come in order.
#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    full_at_ns: u64,
}

impl Bucket {
    fn after_taking(self, limit: Limit, now_ns: u64) -> Option<Self> {
        let token_ns = SECOND_NS.checked_div(limit.per_s.into())?;
        let full_at_ns = self.full_at_ns.max(now_ns) + token_ns;
        (full_at_ns <= now_ns + token_ns * u64::from(limit.burst)).then_some(Self { full_at_ns })
    }
}

/// One router's ICMP budgets, and its count of probes.
#[derive(Clone, Debug, Default)]
pub struct RouterState {
    own_limit: Bucket,
    in_all: Bucket,
    probers: FxHashMap<Ipv4Addr, Bucket>,
    /// The two latest seconds, since visits may come a little out of order: each second and its count.
    seconds: [(u64, u32); 2],
    busiest_second: u32,
    probes: u64,
}

impl RouterState {
    /// The most probes that asked for a reply in any whole second of the clock, answered or not.
    pub fn busiest_second(&self) -> u32 {
        self.busiest_second
    }

    pub fn probes(&self) -> u64 {
        self.probes
    }

    fn count(&mut self, now_ns: u64) {
        let second = now_ns / SECOND_NS;
        let slot = &mut self.seconds[(second % 2) as usize];
        *slot = (second, if slot.0 == second { slot.1 + 1 } else { 1 });
        self.busiest_second = self.busiest_second.max(slot.1);
        self.probes += 1;
    }

    /// Spends the budgets for one reply, if they all allow it. Linux does not limit echo replies.
    fn spend(&mut self, behaviour: Behaviour, echo: bool, prober: Ipv4Addr, now_ns: u64) -> Option<()> {
        let own_limit = match behaviour.limit_per_s {
            Some(per_s) => self.own_limit.after_taking(Limit { per_s, burst: per_s }, now_ns)?,
            None => self.own_limit,
        };
        if !echo {
            let in_all = self.in_all.after_taking(IN_ALL, now_ns)?;
            if self.probers.len() >= MAX_PROBERS {
                self.probers.retain(|_, bucket| bucket.full_at_ns > now_ns);
            }
            let bucket = self.probers.entry(prober).or_default();
            *bucket = bucket.after_taking(PER_PROBER, now_ns)?;
            self.in_all = in_all;
        }
        self.own_limit = own_limit;
        Some(())
    }
}

fn is_echo(visit: &Visit, packet: &[u8]) -> bool {
    visit.reason == Reason::Own && packet::is_echo_request(packet)
}

impl Network {
    /// Whether the reply to this visit depends on what others have asked of that router.
    pub fn is_rationed(&self, visit: &Visit, packet: &[u8]) -> bool {
        !is_echo(visit, packet) || self.router(visit.router).behaviour.limit_per_s.is_some()
    }

    /// The router's reply to the `packet` of a `visit` at `now_ns`. `None` means that it is silent or
    /// rate-limited, or that the reply is lost or meant for no host.
    pub fn answer(
        &self,
        visit: &Visit,
        packet: &[u8],
        now_ns: u64,
        state: &mut RouterState,
    ) -> Option<Reply> {
        let (probe, _) = packet::flow(packet)?;
        let luck = visit.luck.with(Use::Reply as u64);
        let (mut reply, making_ns) = match visit.reason {
            Reason::Neighbour { is_routed } => self.neighbours_reply(packet, probe.to, is_routed)?,
            _ => self.routers_reply(visit, packet, now_ns, state)?,
        };

        let Target::Host(to) = self.target(probe.from) else { return None };
        let receiver = self.host(to);
        let (start, tunnel_ns) = visit.tunnel_end.unwrap_or((visit.router, 0));
        let (flow, ttl) = packet::flow(&reply)?;
        let path = self.path(start, receiver.router, self.branch(flow));
        packet::set_ttl(&mut reply, ttl - (path.len() - 1) as u8);
        let way_ns = tunnel_ns + path.last()?.at_ns + edge_ns(receiver);
        let stalled_ns =
            self.profile.hiccups.stalled_ns(mix(self.seed, to.0.into()), now_ns + making_ns + way_ns);
        let trip = self.weathered(making_ns + way_ns + stalled_ns, receiver.loss, luck)?;
        Some(Reply { host: receiver.owner, packet: reply, trip })
    }

    /// As it leaves the router, and how long after the probe came there. The router only forwards, so
    /// neither its slowness nor its budgets matter.
    fn neighbours_reply(&self, packet: &[u8], probed: Ipv4Addr, is_routed: bool) -> Option<(Vec<u8>, u64)> {
        let mut reply = packet::host_reply(packet)?;
        let (_, ttl) = packet::flow(&reply)?;
        packet::set_ttl(&mut reply, ttl - u8::from(is_routed));
        let seat = Luck(self.seed).with(probed.to_bits().into());
        Some((reply, 2 * seat.between_ns(Use::Lag, self.profile.access_ns) + KERNEL_NS))
    }

    /// With the time that it takes to make.
    fn routers_reply(
        &self,
        visit: &Visit,
        packet: &[u8],
        now_ns: u64,
        state: &mut RouterState,
    ) -> Option<(Vec<u8>, u64)> {
        if visit.counted {
            state.count(now_ns);
        }
        let behaviour = self.router(visit.router).behaviour;
        let (probe, _) = packet::flow(packet)?;
        let echo = is_echo(visit, packet);
        if (echo && behaviour.ignores_ping) || (!echo && behaviour.silent) {
            return None;
        }
        let is_flooded = behaviour.drained && (!echo || behaviour.limit_per_s.is_some());
        if is_flooded && (behaviour.muted || !visit.luck.strikes(Use::Leak, self.profile.flood_leak)) {
            return None;
        }
        let reply = self.make_reply(visit, packet, probe.to, echo)?;
        state.spend(behaviour, echo, probe.from, now_ns)?;

        let luck = visit.luck.with(Use::Reply as u64).with(self.jitter_seed);
        let mut making_ns =
            luck.between_ns(Use::IcmpTime, self.profile.icmp_ns) + u64::from(behaviour.slow_ns);
        making_ns +=
            self.profile.hiccups.held_ns(mix(self.seed, visit.router.index() as u64), luck.0, now_ns);
        if visit.reason == Reason::Error(IcmpError::HostUnreachable) {
            making_ns += ARP_TIMEOUT_NS;
        }
        Some((reply, making_ns))
    }

    fn make_reply(&self, visit: &Visit, packet: &[u8], probed: Ipv4Addr, echo: bool) -> Option<Vec<u8>> {
        let own_address = match self.target(probed) {
            Target::Broadcast(_) => visit.address,
            _ => probed,
        };
        if echo {
            return packet::echo_reply_from(own_address, packet);
        }
        let quote = match (visit.tunnel_end, self.router(visit.router).behaviour.short_quote) {
            (_, true) => Quote::Short,
            (Some(_), false) => Quote::Mpls,
            (None, false) => Quote::Full,
        };
        let mut arrived = packet.to_vec();
        packet::set_ttl(&mut arrived, visit.ttl);
        match visit.reason {
            Reason::Error(kind) => packet::error(kind, visit.address, &arrived, quote),
            _ => packet::port_unreachable(own_address, &arrived, quote),
        }
    }
}
