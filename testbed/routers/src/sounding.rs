//! The rig's own probes: how true its clock is, and how much gets through a flood.

use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::Duration;

use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use ipnet::Ipv4Net;
use serde::Serialize;

use crate::packets::{self, FULL_TTL};
use crate::plan::{Flood, MachineId, Plan};
use crate::rig::Rig;
use crate::routing;
use crate::world::World;

/// The round trip of one echo, by the kernel's stamps, if anything answers within `patience`.
fn sound(socket: &mut ProbeSocket, packet: &[u8], patience: Duration) -> std::io::Result<Option<Duration>> {
    let (left, mut round_trip) = (socket.send(packet)?, None);
    while round_trip.is_none() && clock::mono() < left + patience {
        wait_readable([socket.as_fd()], left + patience)?;
        // An echo reply and an error both end with the sequence number.
        let is_answer = |reply: &[u8]| reply.last_chunk::<2>() == packet.last_chunk();
        socket
            .receive(|arrived, reply| round_trip = round_trip.or(is_answer(reply).then(|| arrived - left)))?;
    }
    Ok(round_trip)
}

fn open_on(rig: &Rig, host: MachineId) -> std::io::Result<ProbeSocket> {
    rig.namespace(host).run(ProbeSocket::open)?
}

/// Pings from one honest host to each of the others. Returns the largest gap between a round trip, by the
/// quickest of three as a daemon would take it, and the plan's.
pub(crate) fn rig_error(world: &World, rig: &Rig) -> anyhow::Result<Duration> {
    let plan = &world.plan;
    let has_one_uplink = |host| plan.ports_of(host).count() == 1;
    let mut honest = world.members.iter().filter(|it| it.trick.is_none() && has_one_uplink(it.host));
    let Some(from) = honest.next() else { return Ok(Duration::ZERO) };
    let (mut socket, mut worst, mut sequence) = (open_on(rig, from.host)?, Duration::ZERO, 0);
    for to in honest {
        let mut samples = Vec::new();
        for _ in 0..3 {
            sequence += 1;
            let echo = packets::echo(from.address, to.address, FULL_TTL, sequence);
            samples.extend(sound(&mut socket, &echo, Duration::from_secs(3))?);
        }
        let Some(quickest) = samples.iter().min() else {
            anyhow::bail!("the rig does not reach {}", to.address)
        };
        let [(near, out), (far, back)] = [from, to].map(|member| plan.seat_of(member.host));
        let steps = routing::path(plan, near.router(), far.router());
        // Echoes keep to one branch, which need not be the quickest.
        if routing::asymmetry(&steps).is_zero() {
            let between: Duration = steps.iter().map(|it| it.round_trip).sum();
            worst = worst.max(quickest.abs_diff((out.delay + back.delay) * 2 + between));
        }
    }
    Ok(worst)
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Leak {
    pub probes: u32,
    pub errors: u32,
    /// Answers to as many echoes to the router itself.
    pub echoes: u32,
}

/// Probes one router about once a second from each of `probers` addresses, while it gets
/// `per_s` expiring packets a second in the name of each.
pub fn flood_leak(per_s: u32, probers: u8, rounds: u32) -> anyhow::Result<Leak> {
    let mut plan = Plan::default();
    let (router, prober) = (plan.add_router("router", 0), plan.add_host("prober"));
    let at = |number: u8| Ipv4Addr::new(240, 0, 0, number);
    let (sources, beyond): (Vec<_>, _) =
        ((0..probers).map(|number| at(2 + number)).collect(), Ipv4Addr::new(240, 1, 0, 2));
    let lan = plan.add_lan(router, Ipv4Net::new_assert(at(0), 24), at(1));
    plan.join(lan, prober, sources.clone(), Duration::ZERO);
    plan.add_lan(router, Ipv4Net::new_assert(beyond, 24).trunc(), Ipv4Addr::new(240, 1, 0, 1));
    let gap = Duration::from_secs(1) / per_s;
    plan.floods.push(Flood { router, sources: sources.clone(), toward: beyond, gap });
    let rig = Rig::build(&plan)?;
    let mut socket = open_on(&rig, prober)?;
    // Until the flood has used up each source's burst.
    std::thread::sleep(Duration::from_secs(2));

    let (mut leak, turn) =
        (Leak { probes: 0, errors: 0, echoes: 0 }, Duration::from_secs(1) / probers.into());
    for &source in sources.iter().cycle().take(sources.len() * rounds as usize) {
        leak.probes += 1;
        let sequence = (leak.probes % 30_000 * 2 + 1) as u16;
        let echo = packets::echo(source, at(1), FULL_TTL, sequence);
        leak.echoes += u32::from(sound(&mut socket, &echo, Duration::from_secs(1))?.is_some());
        let probe = packets::echo(source, beyond, 1, sequence + 1);
        leak.errors += u32::from(sound(&mut socket, &probe, turn)?.is_some());
        std::thread::sleep(turn.mul_f64(rand::random()));
    }
    Ok(leak)
}
