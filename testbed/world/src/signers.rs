//! The product's own admission, run against the model in virtual time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::Ipv4Addr;

use evencast_netmodel::{Fate, HostId, Network, Providers, RouterId, RouterState, packet};
use evencast_review::{Admission, Application, Review, Step, admitted};
use evencast_types::Instant;

use crate::derive;
use crate::facts::vouched;
use crate::venue::Venue;

const SIGNERS: usize = 3;

/// A packet, and when it leaves its host.
pub type Sent = (Instant, Vec<u8>);

/// How hosts answer a signer's probes.
pub trait Hosts {
    /// What `host` sends, and when, about a packet that reaches it at `at`. `None` leaves the packet to Linux.
    fn answer(&mut self, host: HostId, at: Instant, packet: &[u8]) -> Option<Vec<Sent>>;
}

/// What one signer's review found.
pub struct Reviewed {
    /// One for each application.
    pub reviews: Vec<Review>,
    pub seconds: f64,
    pub probes: u64,
    /// The most probes that any router got in one second.
    pub busiest_second: u32,
}

impl Venue {
    /// In a listed venue, has three signers in different cities review every site as the network is now. From
    /// then on rosters list what they admitted. For any other objection the provider's
    /// word stands, since the model's providers tell the truth.
    pub fn admit<H: Hosts>(&mut self, hosts: impl Fn() -> H + Sync) {
        if !self.is_listed() {
            return;
        }
        let applications = self.applications();
        let review = |signer| {
            let seed = derive(self.seed, &format!("signer {signer:?}"));
            review_from(&self.network, signer, applications.clone(), seed, &mut hosts()).reviews
        };
        let reviews: Vec<_> = std::thread::scope(|scope| {
            let signers: Vec<_> =
                self.signers().into_iter().map(|it| scope.spawn(move || review(it))).collect();
            signers.into_iter().map(|signer| signer.join().expect("a review does not panic")).collect()
        });
        let providers = Providers::of(&self.network);
        let notes = applications.into_iter().enumerate().map(|(nth, Application { note, .. })| {
            let reviews: Vec<_> = reviews.iter().map(|reviews| &reviews[nth]).collect();
            let link = |step: Step| providers.uplink_ns(note.gateway?, step.to).map(vouched);
            (note.prefix.addr(), admitted(&note, &reviews, link))
        });
        self.admitted = notes.collect();
    }

    /// What the providers state of the site of everyone who is ever a member, and of every post.
    pub fn applications(&self) -> Vec<Application> {
        let hosts = self.ids().map(HostId::from).chain(self.posts.iter().map(|post| post.host));
        let mut sites = BTreeMap::<_, Vec<Ipv4Addr>>::new();
        for host in hosts.map(|host| self.network.host(host)) {
            sites.entry(host.subnet).or_default().push(host.address);
        }
        sites.retain(|&subnet, _| self.network.subnet(subnet).routed_to.is_none());
        let notes = self.stated_sites(sites.keys().copied());
        sites.into_values().zip(notes).map(|(hosts, note)| Application { hosts, note }).collect()
    }

    /// Honest founders, each in another city.
    pub fn signers(&self) -> Vec<HostId> {
        let mut signers: Vec<HostId> = Vec::new();
        for host in self.ids().take(self.founders).filter(|id| !self.colludes[id.index()]).map(HostId::from) {
            let is_apart = signers.iter().all(|&it| self.network.city_of(it) != self.network.city_of(host));
            signers.extend((is_apart && signers.len() < SIGNERS).then_some(host));
        }
        signers
    }
}

enum Arrival {
    AtRouter(Box<evencast_netmodel::Visit>),
    AtHost(HostId),
}

/// A signer's probes and their replies, on their way through the model.
pub struct Traffic<'a> {
    network: &'a Network,
    signer: HostId,
    routers: BTreeMap<RouterId, RouterState>,
    arrivals: BinaryHeap<Reverse<(u64, u64)>>,
    packets: BTreeMap<u64, (Arrival, Vec<u8>)>,
    count: u64,
}

impl<'a> Traffic<'a> {
    pub fn new(network: &'a Network, signer: HostId) -> Self {
        let (routers, arrivals, packets) = Default::default();
        Self { network, signer, routers, arrivals, packets, count: 0 }
    }

    pub fn handle_probe(&mut self, left: Instant, packet: Vec<u8>) {
        self.send(self.signer, left.as_nanos(), packet);
    }

    /// The next packet that reaches the signer by then.
    pub fn poll_reply(&mut self, by: Instant, hosts: &mut impl Hosts) -> Option<Sent> {
        loop {
            let (at_ns, arrival, packet) = self.pop_by(by.as_nanos())?;
            let now = Instant::from_nanos(at_ns);
            match arrival {
                Arrival::AtRouter(visit) => {
                    let router = self.routers.entry(visit.router).or_default();
                    if let Some(reply) = self.network.answer(&visit, &packet, at_ns, router) {
                        self.push(at_ns + reply.trip.delay_ns, Arrival::AtHost(reply.host), reply.packet);
                    }
                }
                Arrival::AtHost(host) if host == self.signer => return Some((now, packet)),
                Arrival::AtHost(host) => {
                    let by_linux = || Vec::from_iter(packet::host_reply(&packet).map(|reply| (now, reply)));
                    for (at, reply) in hosts.answer(host, now, &packet).unwrap_or_else(by_linux) {
                        self.send(host, at.as_nanos(), reply);
                    }
                }
            }
        }
    }

    /// The most probes that any router has had in one second.
    pub fn busiest_second(&self) -> u32 {
        self.routers.values().map(RouterState::busiest_second).max().unwrap_or(0)
    }

    fn send(&mut self, from: HostId, at_ns: u64, mut packet: Vec<u8>) {
        match self.network.send(from, &packet, !self.count) {
            Fate::Host { host, trip, ttl } => {
                packet::set_ttl(&mut packet, ttl);
                self.push(at_ns + trip.delay_ns, Arrival::AtHost(host), packet);
            }
            Fate::Router(visit) => {
                self.push(at_ns + visit.delay_ns, Arrival::AtRouter(Box::new(visit)), packet)
            }
            Fate::Dropped => self.count += 1,
        }
    }

    fn push(&mut self, at_ns: u64, arrival: Arrival, packet: Vec<u8>) {
        self.count += 1;
        self.arrivals.push(Reverse((at_ns, self.count)));
        self.packets.insert(self.count, (arrival, packet));
    }

    fn pop_by(&mut self, by_ns: u64) -> Option<(u64, Arrival, Vec<u8>)> {
        self.arrivals.peek().filter(|Reverse((at_ns, _))| *at_ns <= by_ns)?;
        let Reverse((at_ns, number)) = self.arrivals.pop()?;
        self.packets.remove(&number).map(|(arrival, packet)| (at_ns, arrival, packet))
    }
}

/// Runs `evencast venue review` on the host `signer`.
pub fn review_from(
    network: &Network,
    signer: HostId,
    applications: Vec<Application>,
    seed: [u8; 32],
    hosts: &mut impl Hosts,
) -> Reviewed {
    let admission =
        Admission::new(network.host(signer).socket(), applications, Vec::new(), seed, Instant::ZERO);
    run(network, signer, admission, hosts)
}

/// The same, for a large proposal whose providers have signed every site's facts. `others` are members' sites already.
pub fn review_briefly_from(
    network: &Network,
    signer: HostId,
    [applications, others]: [Vec<Application>; 2],
    seed: [u8; 32],
    hosts: &mut impl Hosts,
) -> Reviewed {
    let source = network.host(signer).socket();
    run(
        network,
        signer,
        Admission::with_brief(source, applications, |_| true, others, seed, Instant::ZERO),
        hosts,
    )
}

fn run(network: &Network, signer: HostId, mut admission: Admission, hosts: &mut impl Hosts) -> Reviewed {
    let mut now = Instant::ZERO;
    let (mut traffic, mut probes) = (Traffic::new(network, signer), 0);
    while let Some(timeout) = admission.poll_timeout() {
        while let Some(probe) = admission.poll_probe() {
            probes += 1;
            traffic.handle_probe(now, probe.packet);
        }
        let reply = traffic.poll_reply(timeout, hosts);
        now = now.max(reply.as_ref().map_or(timeout, |it| it.0));
        match reply {
            Some((_, packet)) => admission.handle_icmp(now, &packet),
            None => admission.handle_timeout(now),
        }
    }
    let busiest_second = traffic.busiest_second();
    Reviewed { reviews: admission.finish(), seconds: now.as_nanos() as f64 / 1e9, probes, busiest_second }
}
