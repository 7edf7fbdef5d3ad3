//! A post's whole protocol, as a state machine. Inputs are `handle_*`, outputs `poll_*`.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Estimator, Probe, ProbeId};
use evencast_types::{Instant, NodeId, Now, Roster};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::clock::{ClockState, ClockWatch};
use super::handshake::{is_handshake, owner_of};
use super::service::Service;
use super::siblings::is_hail;
use super::siting::neighbours;
use super::unsealed::is_note;
use super::{PostNumber, ServiceStatus};
use crate::context::Context;
use crate::crypto::{SecretKey, Suite};
use crate::publish::burst::Burst;
use crate::publish::calendar::{Calendar, WireCosts};
use crate::publish::planner::{Planner, RoutePolicy};
use crate::wire::{Datagram, Lane};

pub struct PostSetup {
    pub secret: SecretKey,
    /// Where its owners and their peers see it.
    pub address: SocketAddrV4,
    pub roster: Arc<Roster>,
    /// The members that it serves. Each has an estimator of its own, which probes on that member's budget.
    pub owners: Vec<(NodeId, Box<dyn Estimator>)>,
    /// Secret, and fresh at every start.
    pub seed: [u8; 32],
    pub costs: WireCosts,
    pub route: RoutePolicy,
}

pub enum PostOutput<S: Suite> {
    /// To be sent now.
    Datagram { to: SocketAddrV4, bytes: Vec<u8> },
    /// To be sent at its times.
    Burst(Burst<S>),
    /// Call [`Post::handle_probe_sent`] for each, in order.
    Probe(Probe),
}

pub struct Post<S: Suite> {
    secret: SecretKey,
    address: SocketAddrV4,
    roster: Arc<Roster>,
    costs: WireCosts,
    route: RoutePolicy,
    rng: ChaCha8Rng,
    services: Vec<Service<S>>,
    /// All owners' bursts share one wire.
    calendar: Calendar,
    clock: ClockWatch,
    /// The service of each probe that has not yet left.
    probing: VecDeque<usize>,
}

impl<S: Suite> Post<S> {
    pub fn new(setup: PostSetup, now: Now) -> Self {
        let PostSetup { secret, address, roster, owners, seed, costs, route } = setup;
        let mut post = Self {
            secret,
            address,
            roster,
            costs,
            route,
            rng: ChaCha8Rng::from_seed(seed),
            services: Vec::new(),
            calendar: Calendar::default(),
            clock: ClockWatch::new(now),
            probing: VecDeque::new(),
        };
        owners.into_iter().for_each(|(owner, estimator)| post.add_owner(owner, || estimator));
        post
    }

    /// Serves `owner` too, unless it does already. A member that is admitted again has a new id.
    pub fn add_owner(&mut self, owner: NodeId, estimator: impl FnOnce() -> Box<dyn Estimator>) {
        if self.services.iter().any(|service| service.context.me == owner) {
            return;
        }
        let context =
            Context::new(owner, Arc::clone(&self.roster), self.costs.link_mbit_s, self.rng.random());
        let mut planner = Planner::new(self.costs, self.route, self.rng.random());
        planner.is_post = true;
        self.services.push(Service::new((&self.secret, self.address), context, estimator(), planner));
        self.find_neighbour();
    }

    /// A member behind this host's last router could hold a queue in its link. Its owners would not.
    fn find_neighbour(&mut self) {
        let is_owner = |id: &NodeId| self.services.iter().any(|service| service.context.me == *id);
        let neighbour = neighbours(&self.roster, *self.address.ip()).find(|id| !is_owner(id));
        self.services.iter_mut().for_each(|service| service.neighbour = neighbour);
    }

    /// Whether copies leave later than they were booked for, which only the driver can see. The owners are told.
    pub fn set_late(&mut self, is_late: bool) {
        self.services.iter_mut().for_each(|service| service.is_host_late = is_late);
    }

    pub fn set_costs(&mut self, costs: WireCosts) {
        self.costs = costs;
        self.services.iter_mut().for_each(|service| service.planner.costs = costs);
    }

    pub fn set_roster(&mut self, now: Now, roster: Arc<Roster>) {
        self.services
            .iter_mut()
            .for_each(|service| service.set_roster(now.mono, &self.secret, Arc::clone(&roster)));
        self.roster = roster;
        self.find_neighbour();
    }

    /// The time source's bound on the wall clock's error. The post sends that much late, or with none nothing.
    pub fn set_clock_error(&mut self, error: Option<Duration>) {
        self.clock.error = error;
    }

    /// How often the time source has measured the clock since this post's start.
    pub fn set_clock_checks(&mut self, checks: u32) {
        self.clock.checks = checks;
    }

    /// Opens `datagram` in place. `arrived` is the kernel's timestamp.
    pub fn handle_datagram(&mut self, arrived: Now, datagram: &mut [u8]) {
        let number = PostNumber::unmark(datagram);
        let Some(owner) = owner_of(datagram) else { return };
        let is_share =
            matches!(Datagram::decode(datagram), Some(Datagram::Sealed(it)) if it.lane == Lane::Share);
        let clock = self.clock.state();
        let lend = |service: &mut Service<S>| service.handle_borrower(arrived, clock, owner, datagram);
        if (is_share || is_hail(datagram)) && self.services.iter_mut().find_map(lend).is_some() {
            return;
        }
        let Some(service) = self.services.iter_mut().find(|service| service.context.me == owner) else {
            return;
        };
        let taken = match (number, Datagram::decode(datagram)) {
            (Some(number), _) if is_handshake(datagram) => {
                service.handle_call(arrived.mono, number, datagram)
            }
            (Some(_), _) if is_note(datagram) => service.handle_unsealed(arrived.mono, datagram),
            (None, _) if is_hail(datagram) => service.handle_hail(arrived, datagram),
            (None, Some(Datagram::Sealed(envelope))) => service.handle_sealed(arrived, envelope, datagram),
            (Some(sibling), Some(Datagram::Sealed(_))) => service.pass_on(sibling, datagram),
            _ => None,
        };
        service.counters.dropped_datagrams += u64::from(taken.is_none());
    }

    pub fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        self.services.iter_mut().for_each(|service| service.handle_icmp(arrived, packet));
    }

    pub fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        let service = self.probing.pop_front().expect("each probe is sent once");
        self.services[service].handle_probe_sent(id, left);
    }

    pub fn poll_timeout(&self) -> Instant {
        self.services.iter().map(Service::timeout).min().unwrap_or(Instant::NEVER)
    }

    pub fn handle_timeout(&mut self, now: Now) {
        let clock = self.clock.observe(now);
        self.services.iter_mut().for_each(|service| service.handle_timeout(now, clock, self.clock.checks));
    }

    /// Drain it after each group of inputs.
    pub fn poll_output(&mut self, now: Now) -> Option<PostOutput<S>> {
        // A haul that is passed on must not wait for this post's own booking.
        if let Some((to, bytes)) = self.services.iter_mut().find_map(|it| it.datagrams.pop_front()) {
            return Some(PostOutput::Datagram { to, bytes });
        }
        while let Some(service) = self.services.iter_mut().find(|service| service.has_batch(now.mono)) {
            std::mem::swap(&mut service.planner.calendar, &mut self.calendar);
            let burst = service.book(now, self.clock.observe(now));
            std::mem::swap(&mut service.planner.calendar, &mut self.calendar);
            if let Some(burst) = burst {
                return Some(PostOutput::Burst(burst));
            }
        }
        let (place, probe) =
            self.services.iter_mut().enumerate().find_map(|(place, it)| Some((place, it.poll_probe()?)))?;
        self.probing.push_back(place);
        Some(PostOutput::Probe(probe))
    }

    /// A note about signed rosters, and the owner that it is from.
    pub fn poll_roster_note(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.services.iter_mut().find_map(|it| Some((it.context.me, it.roster_notes.pop_front()?)))
    }

    /// A post speaks only with its owners, so they get a note that is meant for any other member.
    pub fn send_roster_note(&mut self, to: NodeId, note: &[u8]) {
        let is_for_an_owner = self.services.iter().any(|service| service.context.me == to);
        let services =
            self.services.iter_mut().filter(|service| service.context.me == to || !is_for_an_owner);
        services.for_each(|service| service.send_roster_note(note));
    }

    pub fn clock(&self) -> ClockState {
        self.clock.state()
    }

    pub fn status(&self, now: Instant) -> Vec<ServiceStatus> {
        self.services.iter().map(|service| service.status(now, self.clock())).collect()
    }
}
