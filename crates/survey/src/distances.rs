//! The production estimator: the tracker, and the discovery that gives it the sites which the roster does not list.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Cause, Estimator, Listed, NOTICEABLE, Output, ProbeId, Readiness, Verdict};
use evencast_types::{Instant, NodeId, PrefixNote, Roster};
use ipnet::Ipv4Net;

use crate::discovery::Discovery;
use crate::lead;
use crate::note::Note;

/// Times every member by [`Listed`]. A venue that lists every site makes no survey.
pub struct Distances {
    me: Option<NodeId>,
    roster: Arc<Roster>,
    listed: Listed,
    /// The roster that the tracker has, with the sites that have been found.
    sites: Arc<Roster>,
    /// A post has none.
    discovery: Option<Box<Discovery>>,
    /// At a post: its owner's leads, and since when the tracker has lacked some of their sites.
    leads: BTreeMap<NodeId, Vec<u8>>,
    stale_since: Option<Instant>,
}

impl Distances {
    /// `seed` must be secret, and fresh at every start. `saved` is what [`Estimator::save`] gave. If it
    /// cannot be read, the node asks the watchers afresh.
    pub fn new(me: NodeId, roster: Arc<Roster>, seed: [u8; 32], saved: Option<&[u8]>, now: Instant) -> Self {
        let discovery = Some(Box::new(Discovery::new(me, roster.clone(), seed, saved, now)));
        let listed = Listed::new(me, roster.clone(), seed, now);
        let mut node = Self { me: Some(me), discovery, ..Self::around(listed, roster) };
        node.discover(now, |_, _| ());
        node
    }

    /// For a post at `source`, which surveys nothing and times only the peers that it follows.
    pub fn for_post(source: SocketAddrV4, roster: Arc<Roster>, seed: [u8; 32], now: Instant) -> Self {
        Self::around(Listed::for_post(source, roster.clone(), seed, now), roster)
    }

    fn around(listed: Listed, roster: Arc<Roster>) -> Self {
        Self {
            me: None,
            sites: roster.clone(),
            roster,
            listed,
            discovery: None,
            leads: BTreeMap::new(),
            stale_since: None,
        }
    }

    /// Tells a node the subnet of the link that its address is on. Behind address translation it has none.
    pub fn set_own_subnet(&mut self, now: Instant, subnet: Ipv4Net) {
        // A mask with no room for a broadcast address says nothing of who else is behind the router.
        if subnet.prefix_len() <= 30 {
            self.discover(now, |it, _| it.set_own_subnet(subnet));
        }
    }

    /// For tests of attacks.
    #[cfg(feature = "testbed")]
    pub fn without(mut self, defence: crate::Defence) -> Self {
        self.discovery.iter_mut().for_each(|it| it.remove(defence));
        self
    }

    /// Gives discovery an input, and the tracker whatever comes of it.
    fn discover(&mut self, now: Instant, input: impl FnOnce(&mut Discovery, &Listed)) {
        let Some(discovery) = &mut self.discovery else { return };
        input(discovery, &self.listed);
        if !Arc::ptr_eq(&self.sites, discovery.sites_to_time()) {
            self.sites = discovery.sites_to_time().clone();
            self.listed.set_roster(now, self.sites.clone());
        }
        self.listed.set_surveys(now, discovery.surveys());
    }

    /// The site that a lead brings, if the peer needs one, and the tracker's own part of it.
    fn read<'a>(&self, peer: NodeId, lead: &'a [u8]) -> Option<(Option<PrefixNote>, &'a [u8])> {
        match self.roster.needs_survey(peer) {
            true => lead::decode(*self.roster.member(peer)?.address.ip(), lead).map(|it| (Some(it.0), it.1)),
            false => Some((None, lead)),
        }
    }

    fn follow_leads(&mut self, now: Instant) {
        let leads: Vec<_> = self.leads.iter().map(|(&peer, lead)| (peer, self.read(peer, lead))).collect();
        let mut sites = vec![None; self.roster.id_limit()];
        for (peer, site) in leads.iter().filter_map(|it| Some((it.0, it.1.as_ref()?.0.clone()?))) {
            sites[peer.index()] = Some(Arc::new(site));
        }
        self.listed.set_roster(now, Arc::new((*self.roster).clone().with_sites(sites)));
        leads.into_iter().for_each(|(peer, lead)| self.listed.follow(now, peer, lead.map(|it| it.1)));
        self.stale_since = None;
    }

    fn is_barred(&self, peer: NodeId) -> bool {
        self.roster.member(peer).is_some() && self.roster.bars(peer)
    }
}

impl Estimator for Distances {
    fn set_roster(&mut self, now: Instant, roster: Arc<Roster>) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        if self.discovery.is_some() {
            return self.discover(now, |it, _| it.set_roster(now, roster));
        }
        let address_in = |roster: &Roster, id| roster.member(id).map(|member| *member.address.ip());
        self.leads.retain(|&peer, _| address_in(&old, peer) == address_in(&roster, peer));
        // The owner's lead may have come before the roster that it goes with.
        self.follow_leads(now);
    }

    fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        if !self.discovery.as_mut().is_some_and(|it| it.handle_icmp(arrived, packet)) {
            self.listed.handle_icmp(arrived, packet);
        }
    }

    fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.discovery.iter_mut().for_each(|it| it.handle_probe_sent(id, left));
        self.listed.handle_probe_sent(id, left);
    }

    fn handle_peer_up(&mut self, now: Instant, peer: NodeId) {
        self.discovery.iter_mut().for_each(|it| it.handle_peer_up(peer));
        self.listed.handle_peer_up(now, peer);
    }

    fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) {
        match Note::decode(note).zip(self.discovery.as_mut()) {
            Some((note, discovery)) => discovery.handle_note(now, from, note),
            None => self.listed.handle_note(now, from, note),
        }
    }

    fn handle_arrival(&mut self, now: Instant, publisher: NodeId, orders: u16, offset_ns: i64) {
        self.listed.handle_arrival(now, publisher, orders, offset_ns);
    }

    fn handle_round_trip(&mut self, now: Instant, peer: NodeId, rtt: Duration) {
        self.listed.handle_round_trip(now, peer, rtt);
    }

    fn handle_demand(&mut self, now: Instant) {
        self.listed.handle_demand(now);
    }

    fn handle_timeout(&mut self, now: Instant) {
        if self.stale_since.is_some() {
            self.follow_leads(now);
        }
        self.discover(now, |it, listed| it.handle_timeout(now, listed));
        self.listed.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let discovery = self.discovery.as_ref().and_then(|it| it.poll_timeout());
        [self.listed.poll_timeout(), discovery, self.stale_since].into_iter().flatten().min()
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.listed.poll_output().or_else(|| self.discovery.as_mut()?.poll_output())
    }

    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        self.listed.one_way(peer).or_else(|| self.is_barred(peer).then_some(Duration::ZERO))
    }

    fn margin(&self, peer: NodeId) -> Duration {
        self.listed.margin(peer)
    }

    fn uplink_queue(&self) -> Duration {
        self.listed.uplink_queue()
    }

    fn uplink_lag(&self) -> Duration {
        self.listed.uplink_lag()
    }

    fn uplink_swing(&self) -> Duration {
        self.listed.uplink_swing()
    }

    fn revision(&self) -> u64 {
        self.listed.revision()
    }

    fn trouble(&self) -> Option<&'static str> {
        self.discovery.as_ref().and_then(|it| it.census.trouble).or(self.listed.trouble())
    }

    fn readiness(&self) -> Readiness {
        match self.listed.readiness() {
            Readiness::Fair if self.trouble().is_some() => Readiness::Degraded,
            readiness => readiness,
        }
    }

    fn verdict(&self, peer: NodeId) -> Verdict {
        let timed = self.listed.verdict(peer);
        let verdict = match &self.discovery {
            _ if self.is_barred(peer) => Verdict {
                one_way_us: Some(0),
                evidence: "the roster does not list its site".into(),
                cause: Some(Cause::NotPinned),
                ..Verdict::default()
            },
            Some(discovery) if self.roster.needs_survey(peer) => discovery.explain(peer, timed),
            _ => timed,
        };
        let trouble = self.trouble().filter(|_| self.me == Some(peer));
        let verdict = Verdict { evidence: trouble.map_or(verdict.evidence, String::from), ..verdict };
        // Only peers beyond the uplink get the margin.
        let widest = if self.me == Some(peer) { Duration::ZERO } else { self.listed.margin_outside() };
        let setback = widest.saturating_sub(self.margin(peer));
        let cause = verdict.cause.or((setback > NOTICEABLE.whole()).then_some(Cause::Uplink));
        Verdict {
            held_back_us: setback.as_micros() as u64,
            late_because: cause.map(|it| it.advice().into()),
            cause,
            ..verdict
        }
    }

    fn lead(&self, peer: NodeId) -> Option<Vec<u8>> {
        let rest = self.sites.site(peer).filter(|it| it.is_site()).and(self.listed.lead(peer))?;
        match self.sites.found_site(peer) {
            // Its site may be only this node's own, on a netmask's word.
            Some(site) if !site.prefix.contains(self.roster.member(peer)?.address.ip()) => None,
            Some(site) => Some(lead::encode(site, &rest)).filter(|it| it.len() <= lead::MAX_BYTES),
            None => Some(rest),
        }
    }

    fn lend(&mut self, share: f64, is_new: bool) -> f64 {
        self.listed.lend(share, is_new)
    }

    fn follow(&mut self, now: Instant, peer: NodeId, lead: Option<&[u8]>) {
        let old = match lead.filter(|_| self.roster.member(peer).is_some()) {
            Some(lead) => self.leads.insert(peer, lead.to_vec()),
            None => self.leads.remove(&peer),
        };
        if !self.roster.needs_survey(peer) {
            self.listed.follow(now, peer, lead);
        } else if old.as_deref() != lead {
            // A post is told of many peers at once.
            self.stale_since.get_or_insert(now);
        }
    }

    fn is_lopsided(&self, peer: NodeId) -> bool {
        self.listed.is_lopsided(peer)
    }

    fn is_rough(&self, peer: NodeId) -> bool {
        self.listed.is_rough(peer)
    }

    fn is_checking(&self) -> bool {
        self.listed.is_checking() || self.discovery.as_ref().is_some_and(|it| it.census.is_pressing)
    }

    fn borrow(&mut self, now: Instant, probes_per_s: f64) {
        self.listed.borrow(now, probes_per_s);
    }

    fn save(&self) -> Vec<u8> {
        self.discovery.as_ref().map(|it| it.save()).unwrap_or_default()
    }
}
