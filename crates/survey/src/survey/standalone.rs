//! One survey by itself, with no venue, for a person to read.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_distance::probe::{Answer, Heard, Prober, Query};
use evencast_distance::{Micros, Probe, ProbeId, Ttl};
use evencast_types::Instant;
use ipnet::Ipv4Net;
use serde::Serialize;

use super::cut::{Candidate, Role, around};
use super::evidence::{Known, all};
use super::{Inquiry, Limits, Outcome, Plan};
use crate::{Door, Proof};

/// How many flows time a router that answers ping, and one whose errors are rate-limited.
const FLOWS: [u8; 2] = [8, 3];
/// A person waits for it.
const TIME_LIMIT: Duration = Duration::from_secs(38);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Report {
    pub target: Ipv4Addr,
    /// Half the least round trip to the anchor. With none, nothing could be proven.
    pub one_way_us: Option<u32>,
    /// The last router, or the deepest that is proven.
    pub anchor: Option<Ipv4Addr>,
    /// How much of `one_way_us` is the link into a router that may be the last.
    pub last_link_us: Option<u32>,
    /// What a sender here credits unless the venue vouches for that link, and the router that it times.
    pub credit_us: Option<u32>,
    pub credited_hop: Option<Ipv4Addr>,
    /// Half the round trip of the target's own answer to ping, which can be late and never early.
    pub own_us: Option<u32>,
    /// A router has said that it has no route to the target.
    pub is_unrouted: bool,
    /// The broadcast address that the last router swallowed.
    pub blind_address: Option<Ipv4Addr>,
    pub evidence: String,
    pub late_because: Option<String>,
    pub hops: Vec<HopReport>,
    pub probes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct HopReport {
    pub ttl: u8,
    pub address: Option<Ipv4Addr>,
    pub round_trip_us: Option<u32>,
    pub standing: Standing,
}

/// Why a hop was believed or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It lies before the anchor.
    Proven,
    Anchor,
    Silent,
    /// It lies within the cut, but failed the same-path check.
    Unbacked,
    /// It lies past the cut, so the probe may have reached a host.
    Unproven,
}

/// Surveys one address as a node would. It ends within 38 s.
pub struct Survey {
    inquiry: Inquiry,
    prober: Prober<()>,
    limits: Limits,
    report: Option<Report>,
}

impl Survey {
    /// `pinned` is the target's exact subnet, if that is known for certain. `seed` must be secret.
    pub fn new(
        source: SocketAddrV4,
        target: SocketAddrV4,
        pinned: Option<Ipv4Net>,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        let plan = Plan {
            own_subnet: None,
            target,
            is_thorough: true,
            source: *source.ip(),
            claimed_gateway: None,
            pinned,
            last_link: None,
            neighbours: Vec::new(),
            strangers: Vec::new(),
            dice: seed[0].into(),
            defences: Default::default(),
        };
        let inquiry = Inquiry { deadline: now + TIME_LIMIT, ..Inquiry::new(plan, now) };
        let prober = Prober::new(source, &seed);
        let mut survey = Self { inquiry, prober, limits: Limits::default(), report: None };
        survey.handle_timeout(now);
        survey
    }

    pub fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        if let Some(Answer { query, heard, .. }) = self.prober.handle_icmp(arrived, packet) {
            self.inquiry.handle_answer(arrived, query, heard, &mut self.limits);
            self.handle_timeout(arrived);
        }
    }

    pub fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.prober.handle_sent(id, left);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(Answer { query, heard, .. }) = self.prober.poll_expired(now) {
            self.inquiry.handle_answer(now, query, heard, &mut self.limits);
        }
        let Self { inquiry, prober, limits, report: report @ None } = self else { return };
        *report = inquiry
            .reason(now, limits, Inquiry::measure, |query, patience| prober.send(now, query, patience, ()));
        if report.is_none() && now >= inquiry.deadline {
            *report = Some(inquiry.report(Outcome::bare(Proof::Nothing, inquiry.plan.target), [None; 2]));
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.inquiry.poll_timeout().min(self.prober.poll_timeout().unwrap_or(Instant::NEVER))
    }

    pub fn poll_probe(&mut self) -> Option<Probe> {
        self.prober.poll_probe()
    }

    /// `None` until the survey has ended.
    pub fn report(&self) -> Option<Report> {
        self.report.clone()
    }
}

impl Inquiry {
    fn measure(&mut self) -> Known<Report> {
        if !self.plan.target.ip().is_loopback() && self.starting_depth()?.is_some() {
            // The survey need not wait for the silence past the end.
            let traced = self.whole_trace();
            self.conclude()?;
            traced?;
        }
        let mut outcome = self.conclude()?;
        // A signer goes by the subnet's size, so two lost probes must not set it.
        if let Some(len) = outcome.claim.hints.prefix_len.filter(|_| self.plan.pinned.is_none()) {
            let address = around(*self.plan.target.ip(), len).broadcast();
            let broadcast = self.flow_to(Candidate { address, role: Role::Broadcast }).at(outcome.cut);
            let is_sure = self.hop(outcome.cut)?.is_none() || self.evidence.is_surely_swallowed(broadcast)?;
            outcome.claim.hints.prefix_len.take_if(|_| !is_sure);
        }
        let gateway = match outcome.claim.proof {
            Proof::Blind(blind) if blind.door == Door::Echo => Some(blind.address),
            _ => self.evidence.known_hop(outcome.real),
        };
        let times = all([self.time(outcome.real, gateway), self.time(outcome.anchor, outcome.claim.beacon)])?;
        Ok(self.report(outcome, [times[0], times[1]]))
    }

    /// The least round trip to the hop at `depth`, or to `own` if that is an address of the same router.
    fn time(&mut self, depth: Ttl, own: Option<Ipv4Addr>) -> Known<Option<Micros>> {
        let is_hops = |own: &Ipv4Addr| {
            Ttl::FIRST.to(depth - 1).all(|before| self.evidence.known_hop(before) != Some(*own))
        };
        let own = own.filter(is_hops).filter(|_| depth > Ttl::ZERO);
        let pings =
            own.iter().flat_map(|&own| (0..FLOWS[0]).map(move |flow| Query::echo(own).repeated(flow)));
        let mut replies = all(pings.map(|ping| self.arrival(ping.at(depth + 1))))?;
        if replies.iter().all(Option::is_none) && self.round_trip(depth).is_some() {
            let flow = self.flow().at(depth);
            replies = all((0..FLOWS[1]).map(|repeat| self.evidence.get(flow.repeated(repeat))))?;
        }
        Ok(replies.into_iter().flatten().map(|heard| heard.rtt).chain(self.round_trip(depth)).min())
    }

    fn report(&self, outcome: Outcome, [real, anchor]: [Option<Micros>; 2]) -> Report {
        let Outcome { claim, .. } = outcome;
        let (target, greeting) = (*self.plan.target.ip(), self.evidence.peek(self.greeting()));
        let one_way = |rtt: Micros| rtt.one_way().as_micros() as u32;
        let on_link = (claim.proof == Proof::OnLink).then_some(0);
        let credit = anchor.map(|anchor| real.into_iter().fold(anchor, Micros::min));
        let deepest = if real.is_some() { outcome.real } else { outcome.anchor };
        let gateway = if let Proof::Blind(blind) = claim.proof { Some(blind.address) } else { None };
        let link = real.zip(credit).map(|(real, credit)| real - credit);
        let rest = if gateway.is_some() && !claim.hints.goes_on { link.or(claim.rest) } else { claim.rest };
        let cause = claim.proof.cause(claim.hints.goes_on, rest.or(real.filter(|_| anchor.is_none())));
        // The last router says the same of a host that is down, but it lets probes expire first.
        let forwards = |at| Ttl::FIRST.to(Ttl::DEEPEST).any(|ttl| self.evidence.known_hop(ttl) == Some(at));
        Report {
            target,
            one_way_us: real.or(anchor).map(one_way).or(on_link),
            anchor: self.evidence.known_hop(deepest).or(gateway),
            last_link_us: link.map(one_way),
            credit_us: credit.map(one_way).or(on_link),
            own_us: greeting.filter(Heard::arrived).map(|it| one_way(it.rtt)),
            is_unrouted: greeting.is_some_and(|it| it.has_no_route() && !forwards(it.from)),
            credited_hop: self.evidence.known_hop(outcome.anchor),
            blind_address: claim.hints.prefix_len.map(|len| around(target, len).broadcast()),
            evidence: claim.proof.evidence(),
            late_because: cause.map(|cause| cause.advice().into()),
            hops: self.hop_reports(deepest, outcome.cut),
            probes: self.evidence.probes_sent(),
        }
    }

    fn hop_reports(&self, anchor: Ttl, cut: Ttl) -> Vec<HopReport> {
        let heard = |ttl| self.evidence.peek(self.flow().at(ttl)).filter(Heard::expired);
        let deepest = Ttl::FIRST.to(Ttl::DEEPEST).rfind(|&ttl| heard(ttl).is_some()).unwrap_or_default();
        let report = |ttl| {
            let standing = match heard(ttl) {
                _ if ttl == anchor => Standing::Anchor,
                None => Standing::Silent,
                Some(_) if ttl < anchor => Standing::Proven,
                Some(_) if ttl <= cut => Standing::Unbacked,
                Some(_) => Standing::Unproven,
            };
            let (address, round_trip_us) = heard(ttl).map(|heard| (heard.from, heard.rtt.0 as u32)).unzip();
            HopReport { ttl: ttl.0, address, round_trip_us, standing }
        };
        Ttl::FIRST.to(deepest.max(anchor)).map(report).collect()
    }
}
