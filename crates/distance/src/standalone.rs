//! One survey by itself, with no venue.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_types::Instant;
use ipnet::Ipv4Net;
use serde::Serialize;

use crate::prober::{Answer, Prober};
use crate::survey::{Inquiry, Limits, Outcome, Plan, Rigour};
use crate::{HopReport, Probe, ProbeId, Proof};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Report {
    pub target: Ipv4Addr,
    /// Half the least round trip to the anchor. With none, nothing could be proven.
    pub one_way_us: Option<u32>,
    /// The last router, or the deepest that is proven, if the target's prefix is a real subnet.
    pub anchor: Option<Ipv4Addr>,
    /// How much of `one_way_us` is the link into a last router.
    pub last_link_us: Option<u32>,
    /// What a sender here credits unless the venue vouches for that link, and the router that it times.
    pub credit_us: Option<u32>,
    pub credited_hop: Option<Ipv4Addr>,
    /// The broadcast address that the last router swallowed.
    pub blind_address: Option<Ipv4Addr>,
    pub evidence: String,
    pub late_because: Option<String>,
    pub hops: Vec<HopReport>,
    pub probes: u32,
}

/// Surveys one address as a node would. It ends within 38 s.
pub struct Survey {
    inquiry: Inquiry,
    prober: Prober<()>,
    limits: Limits,
    outcome: Option<Outcome>,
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
            target,
            rigour: Rigour::Report,
            source: *source.ip(),
            claimed_gateway: None,
            pinned,
            neighbour: None,
            dice: seed[0].into(),
            scouts: Default::default(),
            is_small_venue: true,
            defences: Default::default(),
        };
        let (inquiry, prober) = (Inquiry::new(plan, now), Prober::new(source, &seed));
        let mut survey = Self { inquiry, prober, limits: Limits::default(), outcome: None };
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
        if self.outcome.is_none() {
            self.outcome = self
                .inquiry
                .advance(now, &self.limits, |query, patience| self.prober.send(now, query, patience, ()));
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
        let Outcome { finding, blind, hops, timed, credited, last_link_us, .. } = self.outcome.clone()?;
        let on_link = (finding.proof == Proof::OnLink).then_some(0);
        Some(Report {
            target: *self.inquiry.plan().target.ip(),
            one_way_us: timed.map(|(_, rtt_us)| rtt_us as u32 / 2).or(on_link),
            anchor: timed.map(|(address, _)| address),
            last_link_us: last_link_us.map(|rtt_us| rtt_us as u32 / 2),
            credit_us: credited.map(|(_, rtt_us)| rtt_us as u32 / 2).or(on_link),
            credited_hop: credited.map(|(address, _)| address),
            blind_address: blind,
            evidence: finding.proof.evidence(),
            late_because: finding.proof.late_because().map(Into::into),
            hops,
            probes: self.inquiry.probes_sent(),
        })
    }
}
