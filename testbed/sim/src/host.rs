//! One host: its network stack, its node if that is running, and a colluder's hand on both.

use std::hint::black_box;

use evencast_colluders::{Fate, HostOutput};
use evencast_netmodel::{HostId, packet};
use evencast_proto::Departure;
use evencast_proto::crypto::Suite;
use evencast_proto::wire::MAX_DATAGRAM_BYTES;
use evencast_types::{Instant, NodeId};

use crate::disk::Disk;
use crate::machine::Machine;
use crate::outbox::Step;
use crate::outpost::Outpost;
use crate::post::{Content, Letter};
use crate::process::Process;

/// What a paused node's socket buffers hold.
const MOST_WAITING: usize = 8192;
/// For the kernel to answer a ping or a closed port.
const KERNEL_REPLY_NS: u64 = 10_000;
const ICMP: u8 = 1;
const UDP: u8 = 17;

pub(crate) enum State<S: Suite> {
    Running(Box<Process<S>>),
    Paused {
        process: Box<Process<S>>,
        waiting: Vec<Letter<S>>,
    },
    /// With what its estimator last saved.
    Down {
        disk: Box<Disk>,
        saved: Option<Vec<u8>>,
    },
    /// Only while it changes from one to another.
    Changing,
}

/// Traders who offer orders while the venue warms up. No order is published, but the estimator hears.
pub(crate) struct Demand {
    pub next_ns: u64,
    pub every_ns: u64,
    pub orders: u64,
}

pub(crate) struct Host<S: Suite> {
    pub machine: Machine,
    pub state: State<S>,
    /// On a post's host, while that runs. Its node is never started.
    pub outpost: Option<Box<Outpost<S>>>,
    pub colluder: Option<Box<dyn evencast_colluders::Host>>,
    pub demand: Option<Demand>,
    /// The port that its node is registered at.
    pub port: u16,
    pub starts: u64,
    /// Nothing of a resumed node's may happen before this.
    pub resumed_ns: u64,
}

impl<S: Suite> Host<S> {
    pub fn process(&self) -> Option<&Process<S>> {
        match &self.state {
            State::Running(process) | State::Paused { process, .. } => Some(process),
            State::Down { .. } | State::Changing => None,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running(_))
    }

    pub fn process_mut(&mut self) -> Option<&mut Process<S>> {
        match &mut self.state {
            State::Running(process) | State::Paused { process, .. } => Some(process),
            State::Down { .. } | State::Changing => None,
        }
    }

    pub fn disk(&self) -> &Disk {
        match &self.state {
            State::Running(process) | State::Paused { process, .. } => process.core.store(),
            State::Down { disk, .. } => disk,
            State::Changing => unreachable!("no change is left half done"),
        }
    }

    fn process_wake_ns(&self) -> u64 {
        if let State::Running(process) = &self.state {
            process.wake_ns.max(self.resumed_ns)
        } else {
            self.outpost.as_ref().map_or(u64::MAX, |outpost| outpost.wake_ns(&self.machine))
        }
    }

    fn colluder_wake_ns(&self) -> u64 {
        self.colluder
            .as_ref()
            .and_then(|colluder| colluder.poll_timeout())
            .map_or(u64::MAX, Instant::as_nanos)
    }

    pub fn wake_ns(&self) -> u64 {
        let demand_ns = self.demand.as_ref().map_or(u64::MAX, |demand| demand.next_ns);
        self.process_wake_ns().min(self.colluder_wake_ns()).min(demand_ns)
    }

    /// Runs its timers up to, but not at, `until_ns`. Returns how many there were.
    pub fn run_timers(&mut self, until_ns: u64, step: &mut Step<S>) -> u64 {
        for count in 0.. {
            let wake_ns = self.wake_ns();
            if wake_ns >= until_ns {
                return count;
            }
            self.machine.now_ns = self.machine.now_ns.max(wake_ns);
            let is_process_due = self.process_wake_ns() == wake_ns;
            if let Some(demand) = self.demand.as_mut().filter(|demand| demand.next_ns == wake_ns) {
                demand.next_ns += demand.every_ns;
                let orders = demand.orders;
                self.with_process(step, |process, machine| {
                    let now = machine.core_now().mono;
                    (0..orders).for_each(|_| process.core.estimator_mut().handle_demand(now));
                });
            } else if let (true, State::Running(process)) = (is_process_due, &mut self.state) {
                process.wake_ns = wake_ns;
                process.wake(&mut self.machine, step);
            } else if let Some(outpost) = &mut self.outpost {
                outpost.wake(wake_ns, &mut self.machine, step);
            } else {
                self.drain_colluder(wake_ns, step);
            }
        }
        unreachable!("a step has fewer timers than a u64 can count")
    }

    /// Gives a running node an input, and carries out what follows.
    pub fn with_process(&mut self, step: &mut Step<S>, input: impl FnOnce(&mut Process<S>, &Machine)) {
        if let State::Running(process) = &mut self.state {
            input(process, &self.machine);
            let now_ns = self.machine.now_ns;
            process.drain(&mut self.machine, now_ns, step);
        }
    }

    /// Loads what `letter` will need. A run mostly waits for memory, and loads in a row wait together.
    pub fn read_ahead(&self, letter: &Letter<S>) {
        let (State::Running(process), from) = (&self.state, NodeId(letter.from as u16)) else { return };
        match &letter.content {
            Content::Copy { .. } => {
                process.core.read_ahead(from);
                black_box(process.core.store().tip(from));
            }
            Content::Datagram(bytes) | Content::Padded(bytes) => {
                process.core.read_ahead(from);
                black_box((bytes.first().copied(), bytes.last().copied()));
            }
            Content::Packet(bytes) => _ = black_box(bytes.first().copied()),
            _ => {}
        }
    }

    pub fn receive(&mut self, mut letter: Letter<S>, step: &mut Step<S>) {
        let at_ns = letter.at_ns;
        self.machine.now_ns = self.machine.now_ns.max(at_ns);
        match letter.content {
            Content::Whisper(packet) => {
                if let Some(colluder) = &mut self.colluder {
                    colluder.handle_whisper(Instant::from_nanos(at_ns), packet.into());
                }
                return self.drain_colluder(at_ns, step);
            }
            Content::Packet(packet) => match self.pass_stack(at_ns, packet, step) {
                Some(content) => letter.content = content,
                None => return,
            },
            content => letter.content = content.whole(),
        }
        self.deliver(letter, step);
    }

    /// Hands the node what its sockets, or a trader, have for it.
    pub fn deliver(&mut self, letter: Letter<S>, step: &mut Step<S>) {
        let (machine, at_ns) = (&mut self.machine, letter.at_ns);
        if let Some(outpost) = &mut self.outpost {
            return outpost.deliver(letter, machine, step);
        }
        let process = match &mut self.state {
            State::Running(process) => process,
            State::Paused { waiting, .. }
                if waiting.len() < MOST_WAITING && !matches!(letter.content, Content::Order(_)) =>
            {
                return waiting.push(letter);
            }
            _ => return,
        };
        match letter.content {
            Content::Copy { burst, payload } => {
                if machine.colludes && burst.0.id == evencast_proto::BurstId::SHARES {
                    let frames = &burst.0.payloads[usize::from(payload)].frames;
                    step.world.treachery.pool(at_ns, frames, machine, step);
                }
                let departure =
                    Departure { at: Instant::ZERO, peer: machine.id(), payload, timed: true, slack_us: 0 };
                let mut datagram = [0; MAX_DATAGRAM_BYTES];
                let (_, length) = burst.0.seal(&departure, &mut datagram);
                process.receive(machine, at_ns, &mut datagram[..length], step);
            }
            Content::Datagram(mut datagram) => process.receive(machine, at_ns, &mut datagram, step),
            Content::Packet(icmp) => {
                machine.count_received(icmp.len());
                machine.attend(step.world);
                process.core.estimator_mut().handle_icmp(machine.clock.mono(at_ns), &icmp);
                process.drain(machine, machine.now_ns, step);
            }
            Content::Order(index) => {
                machine.attend(step.world);
                let order = step.world.orders[index as usize];
                let taken = process.core.submit(machine.core_now(), order.id(), &order.payload());
                step.outbox.notes.submissions.push((index, taken.err()));
                process.drain(machine, machine.now_ns, step);
            }
            Content::Shares(shares) => {
                process.core.handle_shares(machine.clock.read(at_ns), machine.id(), &shares);
                process.drain(machine, at_ns, step);
            }
            Content::Whisper(_) | Content::Visit(_) | Content::Padded(_) => {}
        }
    }

    /// What a colluder and then the kernel make of an IPv4 packet. Returns what the node's sockets get.
    fn pass_stack(&mut self, at_ns: u64, packet: Box<[u8]>, step: &mut Step<S>) -> Option<Content<S>> {
        if let Some(colluder) = &mut self.colluder {
            let fate = colluder.handle_packet(Instant::from_nanos(at_ns), &packet);
            self.drain_colluder(at_ns, step);
            if fate == Fate::Taken {
                return None;
            }
        }
        let header = etherparse::Ipv4HeaderSlice::from_slice(&packet).ok()?;
        let (network, protocol) = (&step.world.network, header.protocol().0);
        if network.host(network.host_at(header.destination_addr())?).owner
            != HostId(self.machine.origin.number)
        {
            return None;
        }
        let udp = etherparse::UdpSlice::from_slice(&packet[header.slice().len()..])
            .ok()
            .filter(|_| protocol == UDP);
        let is_bound = self.process().is_some() || self.outpost.is_some();
        if let Some(udp) = udp.filter(|udp| udp.destination_port() == self.port && is_bound) {
            return Some(Content::Datagram(udp.payload().into()));
        }
        if let Some(reply) = packet::host_reply(&packet) {
            let key = step.key(at_ns, &reply);
            step.send_packet(&mut self.machine.origin, at_ns + KERNEL_REPLY_NS, reply, key, false);
        }
        (protocol == ICMP).then_some(Content::Packet(packet))
    }

    /// A colluder acts at the true time of its input, even if the node has since moved on.
    fn drain_colluder(&mut self, at_ns: u64, step: &mut Step<S>) {
        let Some(colluder) = &mut self.colluder else { return };
        let origin = &mut self.machine.origin;
        while let Some(output) = colluder.poll_output(Instant::from_nanos(at_ns)) {
            match output {
                HostOutput::Packet(packet) => {
                    let key = step.key(at_ns, &packet);
                    step.send_packet(origin, at_ns, packet, key, false);
                }
                HostOutput::Whisper { to, packet } => {
                    let line_ns = step.world.network.private_line_ns(HostId(origin.number), to.into());
                    step.post(origin, to.0.into(), at_ns + line_ns, Content::Whisper(packet.into()));
                }
            }
        }
    }
}
