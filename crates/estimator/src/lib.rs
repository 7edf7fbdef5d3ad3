//! The production estimator, which hands each peer to the one that suits what the roster says of it.

mod saved;

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::listed::uplink::UNCHECKED;
use evencast_distance::{Cause, Estimator, Listed, NOTICEABLE, Output, ProbeId, Readiness, Verdict};
use evencast_survey::Surveyed;
use evencast_types::{Instant, NodeId, Roster};
use ipnet::Ipv4Net;

/// Whether the member's credit rests on a survey: the roster lists no site for it, and does not deny it credit.
pub fn is_surveyed(roster: &Roster, id: NodeId) -> bool {
    roster.site(id).is_none() && !roster.bars(id)
}

/// What a survey that starts later must be told.
enum Host {
    Node { me: NodeId, up_by_id: Vec<bool> },
    Post { source: SocketAddrV4, probes_per_s: f64, leads: BTreeMap<NodeId, Vec<u8>> },
}

/// Times members with a listed site by [`Listed`], and surveys the rest. A venue that lists every site runs no
/// survey, vote or panel.
pub struct Distances {
    host: Host,
    roster: Arc<Roster>,
    seed: [u8; 32],
    own_subnet: Option<Ipv4Net>,
    listed: Listed,
    surveyed: Option<Box<Surveyed>>,
    /// The node took orders before its survey began, so it goes on doing so.
    had_started: bool,
    /// Counts rosters, and what the surveys that have ended had counted.
    revision: u64,
}

impl Distances {
    /// `seed` must be secret, and fresh at every start. `saved` is what [`Estimator::save`] gave; if it
    /// cannot be read, the node surveys afresh.
    pub fn new(me: NodeId, roster: Arc<Roster>, seed: [u8; 32], saved: Option<&[u8]>, now: Instant) -> Self {
        let mut listed = Listed::new(me, roster.clone(), seed, now);
        let (findings, saved) = saved.map(saved::split).unzip();
        if let Some(findings) = findings.flatten() {
            listed.restore(findings);
        }
        Self::join(Host::Node { me, up_by_id: Vec::new() }, listed, roster, seed, saved, now)
    }

    /// For a post at `source`, which surveys nothing and times only the peers that it follows.
    pub fn for_post(source: SocketAddrV4, roster: Arc<Roster>, seed: [u8; 32], now: Instant) -> Self {
        let listed = Listed::for_post(source, roster.clone(), seed, now);
        Self::join(
            Host::Post { source, probes_per_s: 0.0, leads: BTreeMap::new() },
            listed,
            roster,
            seed,
            None,
            now,
        )
    }

    /// Tells a node the subnet of the link that its address is on. Behind address translation it has none.
    pub fn set_own_subnet(&mut self, now: Instant, subnet: Ipv4Net) {
        // A mask with no room for a broadcast address says nothing of who else is behind the router.
        if subnet.prefix_len() <= 30 {
            self.own_subnet = Some(subnet);
            self.surveyed.iter_mut().for_each(|surveyed| surveyed.set_own_subnet(now, subnet));
        }
    }

    /// For tests of attacks. It weakens only the survey that is running.
    #[cfg(feature = "testbed")]
    pub fn without(mut self, defence: evencast_survey::Defence) -> Self {
        self.surveyed.iter_mut().for_each(|surveyed| surveyed.remove(defence));
        self
    }

    fn join(
        host: Host,
        listed: Listed,
        roster: Arc<Roster>,
        seed: [u8; 32],
        saved: Option<&[u8]>,
        now: Instant,
    ) -> Self {
        let mut joined = Self {
            host,
            roster,
            seed,
            own_subnet: None,
            listed,
            surveyed: None,
            had_started: false,
            revision: 0,
        };
        joined.surveyed = joined.needs_survey().then(|| joined.start_survey(now, saved));
        joined
    }

    fn needs_survey(&self) -> bool {
        self.roster.ids().iter().any(|&id| is_surveyed(&self.roster, id))
    }

    fn start_survey(&mut self, now: Instant, saved: Option<&[u8]>) -> Box<Surveyed> {
        // An earlier survey's probes have shown their tags to the members.
        let next = blake3::derive_key("evencast next survey", &self.seed);
        let (seed, roster) = (std::mem::replace(&mut self.seed, next), self.roster.clone());
        Box::new(match &self.host {
            Host::Node { me, up_by_id } => {
                let mut surveyed = Surveyed::new(*me, roster, seed, saved, now);
                self.own_subnet.into_iter().for_each(|subnet| surveyed.set_own_subnet(now, subnet));
                let peers_up = (0..=u16::MAX).zip(up_by_id).filter(|it| *it.1);
                peers_up.for_each(|(id, _)| surveyed.handle_peer_up(now, NodeId(id)));
                surveyed
            }
            Host::Post { source, probes_per_s, leads } => {
                let mut surveyed = Surveyed::for_post(*source, roster, seed, now);
                surveyed.borrow(now, *probes_per_s);
                leads.iter().for_each(|(&peer, lead)| surveyed.follow(now, peer, Some(lead)));
                surveyed
            }
        })
    }

    fn tell_both(&mut self, mut input: impl FnMut(&mut dyn Estimator)) {
        input(&mut self.listed);
        if let Some(surveyed) = &mut self.surveyed {
            surveyed.set_listed_neighbours(self.listed.has_listed_neighbours());
            input(&mut **surveyed);
        }
    }

    /// `None` for a member that earns no credit, where no survey runs.
    fn in_charge_of(&self, peer: NodeId) -> Option<&dyn Estimator> {
        match self.roster.site(peer) {
            Some(_) => Some(&self.listed),
            None => Some(self.surveyed.as_deref()?),
        }
    }

    /// By how much the margin, which only peers beyond the uplink get, leaves `peer` behind them.
    fn setback(&self, peer: NodeId) -> Duration {
        let widest = self
            .surveyed
            .as_ref()
            .map_or(Duration::ZERO, |it| it.margin_beyond(Duration::MAX, Duration::ZERO));
        let is_me = matches!(self.host, Host::Node { me, .. } if me == peer);
        let widest = widest.max(self.listed.margin_outside());
        if is_me { Duration::ZERO } else { widest.saturating_sub(self.margin(peer)) }
    }

    fn has_own_gateway(&self) -> bool {
        matches!(self.host, Host::Node { me, .. } if self.roster.site(me).is_some_and(|it| it.gateway.is_some()))
    }
}

impl Estimator for Distances {
    fn set_roster(&mut self, now: Instant, roster: Arc<Roster>) {
        let (old, readiness) = (std::mem::replace(&mut self.roster, roster.clone()), self.readiness());
        self.revision += 1;
        if !self.needs_survey() {
            self.revision += self.surveyed.take().map_or(0, |ended| ended.revision());
        }
        self.tell_both(|it| it.set_roster(now, roster.clone()));
        let address_in = |roster: &Roster, id| roster.member(id).map(|member| *member.address.ip());
        if let Host::Post { leads, .. } = &mut self.host {
            leads.retain(|&peer, _| address_in(&old, peer) == address_in(&roster, peer));
            // The owner's lead may have come before the roster that it goes with.
            let changed = leads.iter().filter(|it| old.site(*it.0).is_some() != roster.site(*it.0).is_some());
            for (&peer, lead) in changed {
                self.surveyed.iter_mut().for_each(|surveyed| surveyed.follow(now, peer, Some(lead)));
            }
        }
        if self.surveyed.is_none() && self.needs_survey() {
            self.had_started = readiness != Readiness::Surveying;
            self.surveyed = Some(self.start_survey(now, None));
        }
    }

    // Each has its own secret tags, and ignores the other's probes and notes.
    fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        self.tell_both(|it| it.handle_icmp(arrived, packet));
    }

    fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.tell_both(|it| it.handle_probe_sent(id, left));
    }

    fn handle_peer_up(&mut self, now: Instant, peer: NodeId) {
        if let Host::Node { up_by_id, .. } = &mut self.host {
            up_by_id.resize(up_by_id.len().max(peer.index() + 1), false);
            up_by_id[peer.index()] = true;
        }
        self.tell_both(|it| it.handle_peer_up(now, peer));
    }

    fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) {
        self.tell_both(|it| it.handle_note(now, from, note));
    }

    fn handle_arrival(&mut self, now: Instant, publisher: NodeId, orders: u16, offset_ns: i64) {
        self.tell_both(|it| it.handle_arrival(now, publisher, orders, offset_ns));
    }

    fn handle_round_trip(&mut self, now: Instant, peer: NodeId, rtt: Duration) {
        self.tell_both(|it| it.handle_round_trip(now, peer, rtt));
    }

    fn handle_demand(&mut self, now: Instant) {
        self.tell_both(|it| it.handle_demand(now));
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.tell_both(|it| it.handle_timeout(now));
        self.surveyed.iter_mut().for_each(|it| it.watch_trunk(now, |id| self.listed.one_way(id)));
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.listed
            .poll_timeout()
            .into_iter()
            .chain(self.surveyed.as_ref().and_then(|it| it.poll_timeout()))
            .min()
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.listed.poll_output().or_else(|| self.surveyed.as_mut()?.poll_output())
    }

    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        match self.in_charge_of(peer) {
            Some(estimator) => estimator.one_way(peer),
            None => self.roster.member(peer).map(|_| Duration::ZERO),
        }
    }

    fn margin(&self, peer: NodeId) -> Duration {
        let own = self.in_charge_of(peer).map_or(Duration::ZERO, |it| it.margin(peer));
        // Only the survey allows for a standing queue in an uplink that nothing vouches for. Both check the same link,
        // so every peer past it gets the wider margin.
        match self
            .surveyed
            .as_ref()
            .filter(|it| it.has_border() || !self.has_own_gateway())
            .zip(self.one_way(peer))
        {
            Some((surveyed, credit)) => own.max(surveyed.margin_beyond(credit, self.listed.margin_outside())),
            None => own,
        }
    }

    fn uplink_queue(&self) -> Duration {
        self.listed.uplink_queue().max(self.surveyed.as_ref().map_or(Duration::ZERO, |it| it.uplink_queue()))
    }

    fn uplink_lag(&self) -> Duration {
        self.listed.uplink_lag().max(self.surveyed.as_ref().map_or(Duration::ZERO, |it| it.uplink_lag()))
    }

    fn uplink_swing(&self) -> Duration {
        self.listed.uplink_swing().max(self.surveyed.as_ref().map_or(Duration::ZERO, |it| it.uplink_swing()))
    }

    fn uplink_overflows(&self, now: Instant) -> bool {
        self.listed.uplink_overflows(now) || self.surveyed.as_ref().is_some_and(|it| it.uplink_overflows(now))
    }

    fn revision(&self) -> u64 {
        self.revision + self.listed.revision() + self.surveyed.as_ref().map_or(0, |it| it.revision())
    }

    fn trouble(&self) -> Option<&'static str> {
        // An unchecked uplink can last for good, so it hides no doubt of the survey.
        let listed = self.listed.trouble();
        listed.filter(|&it| it != UNCHECKED).or_else(|| self.surveyed.as_ref()?.trouble()).or(listed)
    }

    fn readiness(&self) -> Readiness {
        match (self.listed.readiness(), self.surveyed.as_ref().map_or(Readiness::Fair, |it| it.readiness())) {
            (Readiness::Fair, Readiness::Fair) => Readiness::Fair,
            (Readiness::Surveying, _) => Readiness::Surveying,
            (_, Readiness::Surveying) if !self.had_started => Readiness::Surveying,
            _ => Readiness::Degraded,
        }
    }

    fn verdict(&self, peer: NodeId) -> Verdict {
        let verdict = self.in_charge_of(peer).map(|it| it.verdict(peer)).unwrap_or_else(|| Verdict {
            one_way_us: Some(0),
            evidence: "the roster does not list its site".into(),
            late_because: Some(Cause::NotPinned.advice().into()),
            cause: Some(Cause::NotPinned),
            ..Verdict::default()
        });
        let setback = self.setback(peer);
        let verdict = Verdict { held_back_us: setback.as_micros() as u64, ..verdict };
        match verdict.cause {
            None if setback > NOTICEABLE.whole() => Verdict {
                late_because: Some(Cause::Uplink.advice().into()),
                cause: Some(Cause::Uplink),
                ..verdict
            },
            _ => verdict,
        }
    }

    fn lead(&self, peer: NodeId) -> Option<Vec<u8>> {
        self.in_charge_of(peer)?.lead(peer)
    }

    fn lend(&mut self, share: f64, is_new: bool) -> f64 {
        let mut least = f64::INFINITY;
        self.tell_both(|it| least = least.min(it.lend(share, is_new)));
        least
    }

    fn set_resting(&mut self, is_resting: bool) {
        self.listed.set_resting(is_resting);
    }

    fn follow(&mut self, now: Instant, peer: NodeId, lead: Option<&[u8]>) {
        if let Host::Post { leads, .. } = &mut self.host {
            match lead.filter(|_| self.roster.member(peer).is_some()) {
                Some(lead) => leads.insert(peer, lead.to_vec()),
                None => leads.remove(&peer),
            };
        }
        self.tell_both(|it| it.follow(now, peer, lead));
    }

    fn is_lopsided(&self, peer: NodeId) -> bool {
        self.in_charge_of(peer).is_some_and(|it| it.is_lopsided(peer))
    }

    fn is_rough(&self, peer: NodeId) -> bool {
        self.in_charge_of(peer).is_some_and(|it| it.is_rough(peer))
    }

    fn is_stale(&self, peer: NodeId) -> bool {
        self.in_charge_of(peer).is_some_and(|it| it.is_stale(peer))
    }

    fn forfeited(&self, peer: NodeId) -> Duration {
        self.listed.forfeited(peer)
    }

    fn is_checking(&self) -> bool {
        self.listed.is_checking()
    }

    fn borrow(&mut self, now: Instant, probes_per_s: f64) {
        if let Host::Post { probes_per_s: borrowed, .. } = &mut self.host {
            *borrowed = probes_per_s;
        }
        self.tell_both(|it| it.borrow(now, probes_per_s));
    }

    fn save(&self) -> Vec<u8> {
        saved::join(self.listed.findings(), self.surveyed.as_ref().map(|it| it.save()).unwrap_or_default())
    }
}
