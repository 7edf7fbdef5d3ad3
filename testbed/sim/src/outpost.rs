//! A publisher's post: the real state machine on a host that is no member, and the faults that it may meet.

use std::sync::Arc;
use std::time::Duration;

use evencast_netmodel::mix;
use evencast_proto::crypto::Suite;
use evencast_proto::post::{Post, PostOutput, PostSetup};
use evencast_types::NodeId;
use evencast_world::PostFault;

use crate::archive::Archive;
use crate::machine::Machine;
use crate::outbox::Step;
use crate::post::{Content, Letter};
use crate::process::LEAST_SLEEP_NS;
use crate::sender::{HEADER_BYTES, Sender};
use crate::simulation::Simulation;

/// What a paused post's socket buffer holds.
const MOST_WAITING: usize = 8192;

pub(crate) struct Outpost<S: Suite> {
    pub post: Post<S>,
    sender: Sender<S>,
    archive: Arc<Archive>,
    timeout_ns: u64,
    /// What has come since it was paused.
    waiting: Option<Vec<Letter<S>>>,
    resumed_ns: u64,
}

impl<S: Suite> Outpost<S> {
    pub fn wake_ns(&self, machine: &Machine) -> u64 {
        let due_ns = self.timeout_ns.min(self.sender.departure_ns(machine)).max(self.resumed_ns);
        if self.waiting.is_some() { u64::MAX } else { due_ns }
    }

    pub fn wake(&mut self, wake_ns: u64, machine: &mut Machine, step: &mut Step<S>) {
        if self.sender.departure_ns(machine) <= wake_ns {
            self.sender.send_wave(wake_ns, machine, step);
        } else {
            machine.attend(step.world);
            self.post.set_clock_error(machine.clock.admitted_error(machine.now_ns));
            self.post.handle_timeout(machine.core_now());
            self.drain(machine, step);
        }
    }

    pub fn deliver(&mut self, letter: Letter<S>, machine: &mut Machine, step: &mut Step<S>) {
        if let Some(waiting) = &mut self.waiting {
            return waiting.extend((waiting.len() < MOST_WAITING).then_some(letter));
        }
        machine.attend(step.world);
        match letter.content {
            Content::Datagram(mut datagram) => {
                machine.count_received(datagram.len() + HEADER_BYTES);
                machine.work(step.world.costs.receive_ns);
                self.post.handle_datagram(machine.clock.read(letter.at_ns), &mut datagram);
            }
            Content::Packet(icmp) => self.post.handle_icmp(machine.clock.mono(letter.at_ns), &icmp),
            _ => {}
        }
        self.drain(machine, step);
    }

    fn drain(&mut self, machine: &mut Machine, step: &mut Step<S>) {
        while let Some(output) = self.post.poll_output(machine.core_now()) {
            match output {
                PostOutput::Datagram { to, bytes } => {
                    self.sender.send_now(machine, step.world.network.host_at(*to.ip()), to, &bytes, step);
                }
                PostOutput::Burst(burst) if step.world.treachery.withholds(burst.from, burst.id) => {}
                PostOutput::Burst(burst) => {
                    if burst.id != evencast_proto::BurstId::SHARES {
                        machine.work(step.world.costs.check_batch_ns);
                    }
                    machine.plan(&step.world.costs, &burst);
                    let batch = self.archive.shelves().named(burst.from, burst.id.0.0);
                    self.sender.take(burst, batch, machine);
                }
                PostOutput::Probe(probe) => {
                    self.post.handle_probe_sent(probe.id, machine.clock.mono(machine.core_ns()));
                    machine.send_probe(probe.packet, step);
                }
            }
        }
        self.timeout_ns = machine.clock.when(self.post.poll_timeout()).max(machine.now_ns + LEAST_SLEEP_NS);
    }
}

impl<S: Suite> Simulation<S> {
    /// The post at this place in the venue's list, unless it is down.
    pub fn outpost(&self, post: usize) -> Option<&Post<S>> {
        self.host(self.post_host(post)).outpost.as_ref().map(|outpost| &outpost.post)
    }

    fn post_host(&self, post: usize) -> NodeId {
        self.venue.posts[post].id()
    }

    pub(crate) fn apply_to_post(&mut self, post: usize, fault: PostFault) {
        let (host, owner) = (self.post_host(post), self.venue.posts[post].owner);
        match fault {
            PostFault::Start => self.start_post(post),
            PostFault::Kill => self.change_host(host, |host, _| host.outpost = None),
            PostFault::Pause => self.change_host(host, |host, _| {
                host.outpost.iter_mut().for_each(|outpost| _ = outpost.waiting.get_or_insert_default());
            }),
            PostFault::Resume => self.change_host(host, |host, step| {
                let Some(outpost) = &mut host.outpost else { return };
                outpost.resumed_ns = host.machine.now_ns;
                for letter in outpost.waiting.take().unwrap_or_default() {
                    outpost.deliver(letter, &mut host.machine, step);
                }
            }),
            PostFault::ClockStep { by_ns } => {
                self.change_host(host, |host, _| host.machine.clock.step_wall(by_ns, host.machine.now_ns));
            }
            PostFault::Revoke(is_revoked) => {
                self.revoked.retain(|&other| other != post);
                self.revoked.extend(is_revoked.then_some(post));
                let plan = self.venue.fleet_of(owner, &self.revoked);
                self.change_host(owner, |host, _| {
                    let (now_ns, now) = (host.machine.now_ns, host.machine.core_now());
                    let Some(process) = host.process_mut() else { return };
                    process.core.set_fleet(now, plan);
                    process.poke(now_ns);
                });
            }
            PostFault::Loss(_) => unreachable!("the venue has made it a change to the network"),
        }
    }

    fn start_post(&mut self, post: usize) {
        let (seat, secret) = (self.venue.posts[post].clone(), self.venue.post_secret(post));
        let (config, roster, archive) =
            (self.config.clone(), Arc::clone(&self.roster), Arc::clone(&self.archive));
        let source = self.world.network.host(seat.host).socket();
        self.change_host(self.post_host(post), |host, _| {
            host.starts += 1;
            let seed =
                |purpose| blake3::derive_key(purpose, &mix(host.machine.key, host.starts).to_le_bytes());
            let (now, costs) = (host.machine.core_now(), config.costs.wire);
            let estimator =
                config.estimator.build_for_post(source, Arc::clone(&roster), seed("estimator"), now.mono);
            let owners = vec![(seat.owner, estimator)];
            let setup = PostSetup {
                secret,
                address: source,
                roster,
                owners,
                seed: seed("post"),
                costs,
                route: config.route,
            };
            host.outpost = Some(Box::new(Outpost {
                post: Post::new(setup, now),
                sender: Sender::new(host.machine.key, costs.threads),
                archive,
                timeout_ns: host.machine.now_ns,
                waiting: None,
                resumed_ns: 0,
            }));
        });
    }

    /// What all posts credit their peers. It moves while they search and survey.
    pub(crate) fn posts_credit(&self) -> Duration {
        let cores = self.venue.owners().into_iter().filter_map(|owner| self.core(owner));
        let credits = cores.flat_map(|core| self.roster.ids().iter().filter_map(|&peer| core.post_for(peer)));
        credits.map(|(_, credit)| credit).sum()
    }
}
