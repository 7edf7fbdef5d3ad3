//! One survey across the network model, with a way to tamper with what passes.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_netmodel::{Behaviour, Change, Fate, HostId, Network, Profile, RouterId, RouterState, packet};
use evencast_survey::{Report, Survey};
use evencast_types::Instant;
use ipnet::Ipv4Net;

use crate::harness;

pub const PROBER: HostId = HostId(0);
/// The last link is long enough that losing or faking a hop cannot pass for noise.
pub const LAST_LINK_US: i64 = 15_000;
const TTL_OFFSET: usize = 8;

/// A packet for the prober, and how long after its probe left.
pub type Timed = (Vec<u8>, Duration);

pub struct Path {
    pub network: Network,
    pub target: HostId,
    pub router: RouterId,
    pub pinned: Option<Ipv4Net>,
    pub now: Instant,
    states: Vec<RouterState>,
    serial: u64,
}

pub fn ttl(packet: &[u8]) -> u8 {
    packet[TTL_OFFSET]
}

pub fn with_ttl(probe: &[u8], ttl: u8) -> Vec<u8> {
    let mut probe = probe.to_vec();
    packet::set_ttl(&mut probe, ttl);
    probe
}

pub fn source(packet: &[u8]) -> Ipv4Addr {
    Ipv4Addr::new(packet[12], packet[13], packet[14], packet[15])
}

pub fn destination(packet: &[u8]) -> Ipv4Addr {
    Ipv4Addr::new(packet[16], packet[17], packet[18], packet[19])
}

impl Path {
    pub fn clean(prefix_len: u8) -> Self {
        Self::across(harness::network(Profile::CLEAN, 40, 1), prefix_len, 0)
    }

    /// To a new host behind a stock router, in the `nth` city that is not the prober's.
    pub fn across(mut network: Network, prefix_len: u8, nth: usize) -> Self {
        let cities = network.host_ids().map(|host| network.city_of(host));
        let city = cities.filter(|&city| city != network.city_of(PROBER)).nth(nth).unwrap();
        let router = network.add_last_hop(city, LAST_LINK_US as u32 * 1000);
        let subnet = network.add_subnet_of(router, prefix_len);
        let target = network.add_host(subnet, 150_000).unwrap();
        Self::to(network, target)
    }

    pub fn to(network: Network, target: HostId) -> Self {
        let router = network.host(target).router;
        Self { network, target, router, pinned: None, now: Instant::ZERO, states: Vec::new(), serial: 0 }
    }

    pub fn behave(mut self, behaviour: Behaviour) -> Self {
        self.network.apply(&Change::Behaviour { router: self.router, behaviour });
        self
    }

    pub fn address(&self) -> SocketAddrV4 {
        self.network.host(self.target).socket()
    }

    pub fn hops(&self) -> Vec<Ipv4Addr> {
        self.network.trace(PROBER, self.address()).iter().map(|hop| hop.address).collect()
    }

    /// What the network does with a probe. A host that it reaches answers as `host` says.
    pub fn carry_to(&mut self, probe: &[u8], host: impl FnOnce(&[u8]) -> Option<Timed>) -> Option<Timed> {
        self.serial += 2;
        self.states.resize(self.network.routers().len(), RouterState::default());
        match self.network.send(PROBER, probe, self.serial) {
            Fate::Router(visit) => {
                let (at_ns, state) =
                    (self.now.as_nanos() + visit.delay_ns, &mut self.states[visit.router.index()]);
                let reply = self.network.answer(&visit, probe, at_ns, state)?;
                Some((reply.packet, Duration::from_nanos(visit.delay_ns + reply.trip.delay_ns)))
            }
            Fate::Host { host: reached, trip, ttl } => {
                let (reply, wait) = host(&with_ttl(probe, ttl))?;
                let Fate::Host { trip: back, ttl, .. } = self.network.send(reached, &reply, self.serial + 1)
                else {
                    return None;
                };
                Some((with_ttl(&reply, ttl), wait + Duration::from_nanos(trip.delay_ns + back.delay_ns)))
            }
            Fate::Dropped => None,
        }
    }

    pub fn carry(&mut self, probe: &[u8]) -> Option<Timed> {
        self.carry_to(probe, |probe| Some((packet::host_reply(probe)?, Duration::ZERO)))
    }

    pub fn survey(&mut self) -> Report {
        self.survey_through(|path, probe| path.carry(probe))
    }

    /// `wire` says what comes back for each probe. Every survey must end within 40 s.
    pub fn survey_through<R>(&mut self, mut wire: impl FnMut(&mut Self, &[u8]) -> R) -> Report
    where
        R: IntoIterator<Item = Timed>,
    {
        let (start, source) = (self.now, self.network.host(PROBER).socket());
        let mut survey = Survey::new(source, self.address(), self.pinned, [3; 32], start);
        let mut arrivals = BTreeMap::new();
        loop {
            while let Some(probe) = survey.poll_probe() {
                survey.handle_probe_sent(probe.id, self.now);
                for (nth, (reply, delay)) in wire(self, &probe.packet).into_iter().enumerate() {
                    arrivals.insert((self.now + delay, probe.id.0, nth), reply);
                }
            }
            assert!(self.now - start < Duration::from_secs(40));
            if let Some(report) = survey.report() {
                return report;
            }
            match arrivals.first_entry().filter(|next| next.key().0 <= survey.poll_timeout()) {
                Some(next) => {
                    self.now = next.key().0;
                    survey.handle_icmp(self.now, &next.remove());
                }
                None => {
                    self.now = survey.poll_timeout().max(self.now);
                    survey.handle_timeout(self.now);
                }
            }
        }
    }

    pub fn error_us(&self, report: &Report) -> i64 {
        i64::from(report.one_way_us.unwrap_or(0))
            - self.network.last_router_ns(PROBER, self.target) as i64 / 1000
    }

    #[track_caller]
    pub fn assert_exact(&self, report: &Report) {
        assert!(self.error_us(report).abs() <= 150, "{} us off: {report:#?}", self.error_us(report));
    }

    /// The anchor is the hop before the last router, and the peer is told why it is late.
    #[track_caller]
    pub fn assert_one_hop_short(&self, report: &Report) {
        assert!(
            (self.error_us(report) + LAST_LINK_US).abs() <= 150,
            "{} us off: {report:#?}",
            self.error_us(report)
        );
        assert!(report.late_because.is_some());
    }
}
