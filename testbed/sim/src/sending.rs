//! Puts a node's or a post's datagrams on the network.

use std::net::SocketAddrV4;
use std::sync::Arc;

use evencast_netmodel::{HostId, mix};
use evencast_proto::batch::Batch;
use evencast_proto::crypto::Suite;
use evencast_proto::wire::{Frame, Lane, MAX_DATAGRAM_BYTES};
use evencast_proto::{Burst, BurstId, Departure, Fanout, postpone};
use evencast_types::Instant;

use crate::archive::BatchId;
use crate::machine::Machine;
use crate::outbox::Step;
use crate::post::Content;
use crate::sender::{HEADER_BYTES, Sender, Sending, Shared};

impl Machine {
    pub fn send_probe<S: Suite>(&mut self, packet: Vec<u8>, step: &mut Step<S>) {
        let now_ns = self.core_ns();
        self.work(step.world.costs.untimed_ns);
        self.probes.count(Instant::from_nanos(now_ns));
        self.count_sent(packet.len());
        let key = step.key(now_ns, &packet);
        step.send_packet(&mut self.origin, now_ns, packet, key, !self.colludes);
    }
}

impl<S: Suite> Sender<S> {
    pub fn departure_ns(&self, machine: &Machine) -> u64 {
        self.next_due().map_or(u64::MAX, |due| machine.clock.when(due))
    }

    pub fn send_now(
        &mut self,
        machine: &mut Machine,
        peer: Option<HostId>,
        to: SocketAddrV4,
        datagram: &[u8],
        step: &mut Step<S>,
    ) {
        machine.count_sent(datagram.len() + HEADER_BYTES);
        machine.work(step.world.costs.untimed_ns);
        if let Some(queued_ns) = self.send_untimed(step.world, machine.now_ns, datagram.len()) {
            let left_ns = machine.core_ns() + queued_ns;
            // The sealed bytes are left out of the key, so that the cipher does not change the run.
            let key = mix(step.key(left_ns, &[]), datagram.len() as u64);
            step.send_datagram(&mut machine.origin, left_ns, peer, to, datagram, key);
        }
    }

    /// The core's thread numbers its datagrams and wakes a forwarder, which seals and sends them.
    pub fn send_fanout(&mut self, machine: &mut Machine, fanout: &Fanout<S>, step: &mut Step<S>) {
        let (world, costs) = (step.world, &step.world.costs);
        machine.work(costs.fanout_ns);
        let threads = self.forwarders_ns.iter().copied().zip(0..);
        let (free_ns, thread) = threads.min().expect("a node has a sending thread");
        let mut done_ns = free_ns.max(machine.core_ns() + u64::from(costs.wake_ns));
        for (place, peer) in fanout.peers().enumerate() {
            let mut datagram = [0; MAX_DATAGRAM_BYTES];
            let (to, length) = fanout.seal(place, &mut datagram);
            machine.count_sent(length + HEADER_BYTES);
            done_ns += u64::from(costs.forward_ns) * u64::from(machine.slowdown);
            if let Some(queued_ns) = self.send_untimed(world, machine.now_ns, length) {
                let left_ns = done_ns.max(machine.now_ns + queued_ns);
                let key = mix(step.key(left_ns, &[]), length as u64);
                step.send_datagram(
                    &mut machine.origin,
                    left_ns,
                    Some(peer.into()),
                    to,
                    &datagram[..length],
                    key,
                );
            }
        }
        self.forwarders_ns[thread] = done_ns;
    }

    /// `signed` is the burst's batch.
    pub fn take(&mut self, mut burst: Burst<S>, signed: Option<(BatchId, Batch)>, machine: &Machine) {
        let first_order = signed.as_ref().and_then(|(_, batch)| Some(batch.orders().next()?.id.0 as u64));
        let given = machine.clock.mono(machine.planned_ns);
        let delay = postpone(&mut burst.departures, given);
        let sending = Sending {
            departures: std::mem::take(&mut burst.departures).into(),
            batch: signed.map(|(id, _)| id),
            key: first_order.unwrap_or(if burst.id >= BurstId::SHARES {
                machine.core_ns()
            } else {
                burst.id.0.0
            }),
            given_ns: machine.planned_ns,
            last_left_ns: 0,
            instant_ns: machine.clock.when(burst.instant + delay),
            first_shard_ns: None,
            lost_once: Vec::new(),
            burst: Arc::new(Shared(burst)),
        };
        self.queue(sending.departures.front().map_or(Instant::ZERO, |first| first.at.max(given)), sending);
    }

    /// Sends the wave that is due, or returns the burst whose last datagram has left.
    pub fn send_wave(&mut self, wake_ns: u64, machine: &mut Machine, step: &mut Step<S>) -> Option<BurstId> {
        let mut sending = self.take_due()?;
        let Some(wave) = sending.departures.front().map(|first| first.at) else {
            let size_lead_ns = sending.first_shard_ns.map(|at_ns| sending.instant_ns as i64 - at_ns as i64);
            machine.size_leads_ns.extend(size_lead_ns);
            return Some(sending.burst.0.id);
        };
        // After a pause the wave is overdue. Otherwise it is on time, whatever the core has done since.
        let due_ns = wake_ns.max(sending.given_ns);
        let copies = sending.departures.iter().take_while(|next| next.at == wave).count();
        self.call_crew(step.world, due_ns, copies);
        let mut lost = Vec::new();
        while let Some(departure) = sending.departures.pop_front_if(|next| next.at == wave) {
            let bytes = sending.burst.0.datagram_bytes(&departure);
            machine.count_sent(bytes + HEADER_BYTES);
            let Some(left_ns) = self.send_timed(step.world, due_ns, bytes) else { continue };
            sending.last_left_ns = sending.last_left_ns.max(left_ns);
            let (burst, first) =
                (&sending.burst.0, Departure { at: Instant::ZERO, timed: true, ..departure });
            let is_second = burst.is_second(&departure);
            match send_copy(&sending, &departure, is_second, left_ns, machine, step) {
                Sent::Lost if is_second => lost.extend(sending.lost_once.iter().find(|it| **it == first)),
                Sent::Lost if burst.has_seconds && departure.timed => sending.lost_once.push(first),
                Sent::Lost => lost.push(departure),
                Sent::Arrives(at_ns) if burst.payloads[usize::from(departure.payload)].lane == Lane::Body => {
                    sending.first_shard_ns = Some(sending.first_shard_ns.map_or(at_ns, |it| it.min(at_ns)))
                }
                Sent::Arrives(_) | Sent::OnItsWay => {}
            }
        }
        if let (Some(batch), true) = (sending.batch, step.world.notes_reads) {
            lost.retain(|departure| is_own_copy(&sending.burst.0, departure));
            step.outbox.notes.losses.extend(lost.iter().map(|departure| (batch, departure.peer)));
        }
        let next =
            sending.departures.front().map_or(machine.clock.mono(sending.last_left_ns), |next| next.at);
        self.queue(next, sending);
        None
    }
}

enum Sent {
    Arrives(u64),
    /// It went by its address, so the network decides the rest.
    OnItsWay,
    Lost,
}

fn send_copy<S: Suite>(
    sending: &Sending<S>,
    departure: &Departure,
    is_second: bool,
    left_ns: u64,
    machine: &mut Machine,
    step: &mut Step<S>,
) -> Sent {
    let (world, burst, peer) = (step.world, &sending.burst.0, departure.peer);
    // A key's place among the payloads depends on the relay groups, so it must not name the packet.
    let from_last = (burst.payloads.len() - usize::from(departure.payload)) as u64;
    let key = mix(sending.key, from_last * 2 + u64::from(is_second));
    if burst.id == BurstId::HAUL || !world.at_home[peer.index()] {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let (to, length) = burst.seal(departure, &mut datagram);
        // A post cannot open what is marked for a sibling.
        let is_sampled =
            burst.id == BurstId::HAUL && datagram[0] < 0x80 && mix(key, peer.0.into()).is_multiple_of(64);
        if let Some(post) = is_sampled.then(|| world.network.host_at(*to.ip())).flatten() {
            let arrives_ns = left_ns + world.network.one_way_ns(machine.id().into(), post);
            machine.fed_ahead_ns.push(machine.clock.when(burst.instant) as i64 - arrives_ns as i64);
        }
        step.send_datagram(
            &mut machine.origin,
            left_ns,
            world.network.host_at(*to.ip()),
            to,
            &datagram[..length],
            key,
        );
        return Sent::OnItsWay;
    }
    let copy = || Content::Copy { burst: Arc::clone(&sending.burst), payload: departure.payload };
    let Some(trip) =
        world.network.carry_from(machine.id().into(), burst.source_port(departure), peer.into(), key)
    else {
        return Sent::Lost;
    };
    step.travel(&mut machine.origin, peer.into(), left_ns, trip, copy);
    Sent::Arrives(left_ns + trip.delay_ns)
}

/// Whether its receiver cannot read the batch without it. A shard for relaying has spares.
fn is_own_copy<S: Suite>(burst: &Burst<S>, departure: &Departure) -> bool {
    let frames = &burst.payloads[usize::from(departure.payload)].frames;
    departure.timed
        || matches!(Frame::decode(&mut &frames[..]), Some(Frame::Shard { .. } | Frame::Sealed { .. }))
}
