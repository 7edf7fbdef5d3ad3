//! A running node: the real core, and the daemon's part around it.

use std::collections::VecDeque;
use std::sync::Arc;

use evencast_netmodel::{HostId, mix};
use evencast_proto::crypto::Suite;
use evencast_proto::store::Mark;
use evencast_proto::wire::{Frame, MAX_DATAGRAM_BYTES};
use evencast_proto::{Burst, Core, Departure, Output};
use evencast_types::Instant;

use crate::disk::Disk;
use crate::machine::Machine;
use crate::outbox::{Happening, News, ReadNote, Step};
use crate::post::Content;
use crate::sender::{HEADER_BYTES, Sender, Sending, Shared};

/// A core that asks to be woken at once, again and again, must not stop time.
const LEAST_SLEEP_NS: u64 = 1000;

pub(crate) struct Process<S: Suite> {
    pub core: Core<S, Disk>,
    sender: Sender<S>,
    /// Syncs under way, and when each is done.
    syncs: VecDeque<(u64, Mark)>,
    timeout_ns: u64,
    /// When it first has something to do by itself.
    pub wake_ns: u64,
}

impl<S: Suite> Process<S> {
    /// It does its first work at its next [`Self::wake`].
    pub fn new(core: Core<S, Disk>, machine: &Machine, threads: u32) -> Self {
        let sender = Sender::new(machine.key, threads);
        Self { core, sender, syncs: VecDeque::new(), timeout_ns: machine.now_ns, wake_ns: machine.now_ns }
    }

    /// Has it look at its core at `at_ns`, after an input from outside any step.
    pub fn poke(&mut self, at_ns: u64) {
        self.timeout_ns = self.timeout_ns.min(at_ns);
        self.wake_ns = self.wake_ns.min(at_ns);
    }

    fn departure_ns(&self, machine: &Machine) -> u64 {
        self.sender.next_due().map_or(u64::MAX, |due| machine.clock.when(due))
    }

    fn sync_ns(&self) -> u64 {
        // A failing disk finishes nothing.
        self.syncs.front().filter(|_| !self.core.store().full).map_or(u64::MAX, |sync| sync.0)
    }

    fn schedule(&mut self, machine: &Machine) {
        self.wake_ns = self.timeout_ns.min(self.sync_ns()).min(self.departure_ns(machine));
    }

    /// Does the first thing that is due.
    pub fn wake(&mut self, machine: &mut Machine, step: &mut Step<S>) {
        if self.departure_ns(machine) <= self.wake_ns {
            return self.send_wave(machine, step);
        }
        machine.attend(step.world);
        if self.timeout_ns <= self.wake_ns {
            self.core.handle_timeout(machine.core_now());
        } else if let Some((_, mark)) = self.syncs.pop_front() {
            self.core.store_mut().sync(mark);
            self.core.handle_durable(machine.core_now(), mark);
        }
        self.drain(machine, machine.now_ns, step);
    }

    pub fn receive(
        &mut self,
        machine: &mut Machine,
        arrived_ns: u64,
        datagram: &mut [u8],
        step: &mut Step<S>,
    ) {
        machine.count_received(datagram.len() + HEADER_BYTES);
        machine.attend(step.world);
        machine.work(step.world.costs.receive_ns);
        self.core.handle_datagram(machine.clock.read(arrived_ns), datagram);
        self.drain(machine, arrived_ns, step);
    }

    /// Carries out all that the core has to say. What it hands over was readable at `input_ns`.
    pub fn drain(&mut self, machine: &mut Machine, input_ns: u64, step: &mut Step<S>) {
        let now = machine.core_now();
        while let Some(output) = self.core.poll_output(now) {
            self.carry_out(output, machine, step);
        }
        let mut before = None;
        for handed in self.core.store_mut().handed.drain(..) {
            machine.usage.batches += 1;
            machine.work(step.world.costs.check_batch_ns);
            let waited = before.replace(handed.publisher) == Some(handed.publisher);
            let at_ns = if waited { machine.now_ns } else { input_ns };
            if step.world.notes_reads {
                step.outbox.notes.reads.push(ReadNote {
                    at_ns,
                    batch: handed.batch,
                    node: machine.id(),
                    waited,
                });
            }
        }
        self.timeout_ns = machine.clock.when(self.core.poll_timeout()).max(machine.now_ns + LEAST_SLEEP_NS);
        self.schedule(machine);
    }

    fn carry_out(&mut self, output: Output<S>, machine: &mut Machine, step: &mut Step<S>) {
        let (world, now_ns, node) = (step.world, machine.core_ns(), machine.id());
        let mut tell = |news| step.outbox.notes.happenings.push(Happening { at_ns: now_ns, node, news });
        match output {
            Output::Datagram { to, bytes } => {
                machine.work(world.costs.hello_ns);
                self.send(machine, world.network.host_at(*to.ip()), to, &bytes, step)
            }
            Output::Frames { to, frames } => {
                let mut datagram = [0; MAX_DATAGRAM_BYTES];
                if let Some((address, length)) = self.core.seal(to, &frames, &mut datagram) {
                    self.send(machine, Some(to.into()), address, &datagram[..length], step);
                }
            }
            Output::Burst(burst) => self.queue(burst, machine),
            Output::Probe(probe) => {
                self.core.estimator_mut().handle_probe_sent(probe.id, machine.clock.mono(now_ns));
                machine.work(world.costs.wire.copy_ns);
                machine.probes.count(Instant::from_nanos(now_ns));
                machine.count_sent(probe.packet.len());
                let key = step.key(now_ns, &probe.packet);
                step.send_packet(&mut machine.origin, now_ns, probe.packet, key, !machine.colludes);
            }
            Output::Sync(mark) => match self.syncs.len() {
                // Group commit: all that waits for the disk shares its next fsync.
                2 => self.syncs[1].1 = mark.max(self.syncs[1].1),
                _ => {
                    let start_ns = self.syncs.back().map_or(now_ns, |sync| sync.0.max(now_ns));
                    let key = mix(machine.key, now_ns.wrapping_sub(world.origin_ns));
                    self.syncs.push_back((start_ns + world.costs.sync_time_ns(key), mark));
                }
            },
            Output::Accepted(end) if world.notes_acknowledgements => tell(News::Accepted(end)),
            Output::Confirmed(end) if world.notes_acknowledgements => tell(News::Confirmed(end)),
            Output::Accepted(_) | Output::Confirmed(_) => {}
            Output::Health(health) => tell(News::Health(health)),
        }
    }

    fn send(
        &mut self,
        machine: &mut Machine,
        peer: Option<HostId>,
        to: std::net::SocketAddrV4,
        datagram: &[u8],
        step: &mut Step<S>,
    ) {
        machine.count_sent(datagram.len() + HEADER_BYTES);
        machine.work(step.world.costs.wire.copy_ns);
        if let Some(queued_ns) = self.sender.send_untimed(step.world, machine.now_ns, datagram.len()) {
            let left_ns = machine.core_ns() + queued_ns;
            // The sealed bytes are left out of the key, so that the cipher does not change the run.
            let key = mix(step.key(left_ns, &[]), datagram.len() as u64);
            step.send_datagram(&mut machine.origin, left_ns, peer, to, datagram, key);
        }
    }

    fn queue(&mut self, mut burst: Burst<S>, machine: &Machine) {
        let signed = self.core.store().signed_batch(burst.id.0);
        let first_order = signed.as_ref().and_then(|(_, batch)| Some(batch.orders().next()?.id.0 as u64));
        let sending = Sending {
            departures: std::mem::take(&mut burst.departures).into(),
            batch: signed.map(|(id, _)| id),
            key: first_order.unwrap_or(burst.id.0),
            given_ns: machine.core_ns(),
            last_left_ns: 0,
            burst: Arc::new(Shared(burst)),
        };
        self.sender.queue(sending.departures.front().map_or(Instant::ZERO, |first| first.at), sending);
    }

    fn send_wave(&mut self, machine: &mut Machine, step: &mut Step<S>) {
        let Some(mut sending) = self.sender.take_due() else { return };
        let Some(wave) = sending.departures.front().map(|first| first.at) else {
            machine.attend(step.world);
            self.core.handle_burst_sent(machine.core_now(), sending.burst.0.id);
            return self.drain(machine, machine.now_ns, step);
        };
        // After a pause the wave is overdue. Otherwise it is on time, whatever the core has done since.
        let due_ns = self.wake_ns.max(sending.given_ns);
        let copies = sending.departures.iter().take_while(|next| next.at == wave).count();
        self.sender.call_crew(step.world, due_ns, copies);
        let mut lost = Vec::new();
        step.outbox.wave.begin();
        while let Some(departure) = sending.departures.pop_front_if(|next| next.at == wave) {
            let bytes = sending.burst.0.datagram_bytes(&departure);
            machine.count_sent(bytes + HEADER_BYTES);
            let Some(left_ns) = self.sender.send_timed(step.world, due_ns, bytes) else { continue };
            sending.last_left_ns = sending.last_left_ns.max(left_ns);
            let is_repeat = step.outbox.wave.is_repeat(&departure);
            match (send_copy(&sending, &departure, is_repeat, left_ns, machine, step), is_repeat) {
                (Sent::Lost, false) => lost.push(departure),
                (Sent::OnItsWay, true) => lost.retain(|first| *first != departure),
                _ => {}
            }
        }
        if let (Some(batch), true) = (sending.batch, step.world.notes_reads) {
            lost.retain(|departure| is_own_copy(&sending.burst.0, departure));
            step.outbox.notes.losses.extend(lost.iter().map(|departure| (batch, departure.peer)));
        }
        let next =
            sending.departures.front().map_or(machine.clock.mono(sending.last_left_ns), |next| next.at);
        self.sender.queue(next, sending);
        self.schedule(machine);
    }
}

enum Sent {
    OnItsWay,
    Lost,
}

fn send_copy<S: Suite>(
    sending: &Sending<S>,
    departure: &Departure,
    is_repeat: bool,
    left_ns: u64,
    machine: &mut Machine,
    step: &mut Step<S>,
) -> Sent {
    let (world, burst, peer) = (step.world, &sending.burst.0, departure.peer);
    // A key's place among the payloads depends on the relay groups, so it must not name the packet.
    let from_last = (burst.payloads.len() - usize::from(departure.payload)) as u64;
    let key = mix(sending.key, from_last * 2 + u64::from(is_repeat));
    if !world.at_home[peer.index()] {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let (to, length) = burst.seal(departure, &mut datagram);
        step.send_datagram(&mut machine.origin, left_ns, None, to, &datagram[..length], key);
        return Sent::OnItsWay;
    }
    let copy = || Content::Copy { burst: Arc::clone(&sending.burst), payload: departure.payload };
    let Some(trip) = world.network.carry(machine.id().into(), peer.into(), key) else { return Sent::Lost };
    step.travel(&mut machine.origin, peer.into(), left_ns, trip, copy);
    Sent::OnItsWay
}

/// Whether its receiver cannot read the batch without it. A shard for relaying has spares.
fn is_own_copy<S: Suite>(burst: &Burst<S>, departure: &Departure) -> bool {
    let frames = &burst.payloads[usize::from(departure.payload)].frames;
    departure.timed || matches!(Frame::decode(&mut &frames[..]), Some(Frame::Shard { .. }))
}
