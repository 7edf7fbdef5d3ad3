//! The estimator for members whose sites the roster does not list.

mod readiness;
mod saved;

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::alarm::Alarms;
use evencast_distance::probe::{Answer, Budget, Prober, Sweep};
use evencast_distance::{Cause, Estimator, Micros, Output, ProbeId, Readiness, Verdict};
use evencast_types::{Instant, NodeId, Roster};
use ipnet::Ipv4Net;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::defence::Defence;
use crate::finding::Finding;
use crate::note::Note;
use crate::panel::{Event, Panels, Status, given};
use crate::track::{Errand, Tracker};
use crate::{Door, Proof};

const PATIENCE: Duration = Duration::from_secs(1);
/// What is left of a router's budget while panels survey.
const SHARE_BESIDE_SURVEYS: f64 = 0.3;

enum Purpose {
    Survey(u32),
    Track(Errand),
}

/// Credits each peer with half the round trip to its anchor: the deepest router on the way to it that is
/// proven not to be its last. No member can see or slow a probe that adds to a credit.
pub struct Surveyed {
    source: SocketAddrV4,
    roster: Arc<Roster>,
    prober: Prober<Purpose>,
    /// A post has none, and goes by its owner's findings.
    panels: Option<Panels>,
    tracker: Tracker,
    budget: Budget,
    alarms: Alarms,
    notes: VecDeque<(NodeId, Vec<u8>)>,
    started: Instant,
    /// When the first and the last probe since any answer were given up.
    unanswered: Option<(Instant, Instant)>,
    readiness: Readiness,
    trouble: Option<&'static str>,
    wake: Instant,
}

fn is_unlisted(roster: &Roster, id: NodeId) -> bool {
    roster.member(id).is_some() && roster.site(id).is_none()
}

fn rng(purpose: &str, seed: &[u8; 32]) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(blake3::derive_key(purpose, seed))
}

impl Surveyed {
    pub fn new(me: NodeId, roster: Arc<Roster>, seed: [u8; 32], saved: Option<&[u8]>, now: Instant) -> Self {
        let source = roster.member(me).map_or(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0), |it| it.address);
        let mut surveyed = Self::idle(Some(me), source, roster.clone(), seed, now);
        surveyed.panels = Some(Panels::new(me, roster, rng("evencast surveys", &seed), now));
        surveyed.load(now, saved);
        surveyed.retime(now);
        surveyed.settle(now);
        surveyed
    }

    pub fn for_post(source: SocketAddrV4, roster: Arc<Roster>, seed: [u8; 32], now: Instant) -> Self {
        let mut post = Self::idle(None, source, roster, seed, now);
        post.borrow(now, 0.0);
        post
    }

    fn idle(
        me: Option<NodeId>,
        source: SocketAddrV4,
        roster: Arc<Roster>,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        let mut surveyed = Self {
            source,
            prober: Prober::new(source, &seed),
            panels: None,
            tracker: Tracker::new(me, roster.clone(), rng("evencast sweep", &seed), now),
            roster,
            budget: Budget::new(now),
            alarms: Alarms::default(),
            notes: VecDeque::new(),
            started: now,
            unanswered: None,
            readiness: Readiness::Surveying,
            trouble: None,
            wake: now,
        };
        surveyed.resize();
        surveyed.retime(now);
        surveyed
    }

    pub fn set_own_subnet(&mut self, now: Instant, subnet: Ipv4Net) {
        self.panels.iter_mut().for_each(|panels| panels.set_own_subnet(subnet));
        self.settle(now);
    }

    /// Members with listed sites are not surveyed, so only the other estimator finds one behind this node's router.
    pub fn set_listed_neighbours(&mut self, has_any: bool) {
        self.tracker.uplink.has_listed_neighbours = has_any;
    }

    #[cfg(feature = "testbed")]
    pub fn remove(&mut self, defence: Defence) {
        self.panels.iter_mut().for_each(|panels| panels.defences.remove(defence));
        self.tracker.defences.remove(defence);
    }

    /// The margin of any peer that has this credit.
    pub fn margin_beyond(&self, credit: Duration, least: Duration) -> Duration {
        // Against its posts' peers, an owner's own would be early.
        if self.budget.lent == 0.0 { self.tracker.uplink.margin(credit, least) } else { Duration::ZERO }
    }

    /// Whether a surveyed member hangs on a router above this node's own.
    pub fn has_border(&self) -> bool {
        self.tracker.uplink.has_border()
    }

    /// `listed` gives the credit of a member with a listed site.
    pub fn watch_trunk(&mut self, now: Instant, listed: impl Fn(NodeId) -> Option<Duration>) {
        if self.tracker.watch_trunk(now, listed) {
            self.settle(now);
        }
    }

    fn resize(&mut self) {
        self.budget.set_members(self.roster.ids().len(), self.roster.id_limit());
        self.alarms.set_id_limit(self.roster.id_limit());
    }

    fn retime(&mut self, now: Instant) {
        let left =
            if self.panels.as_ref().is_some_and(Panels::are_busy) { SHARE_BESIDE_SURVEYS } else { 1.0 };
        // Surveys share the routers' budgets, and leave this node's own alone.
        let at_router = self.budget.gap(0).mul_f64(self.tracker.probes_per_turn());
        let gap = self.budget.gap(self.tracker.turns.routers()).mul_f64(self.tracker.probes_per_turn());
        let turns = &mut self.tracker.turns;
        turns.set_gap(now, gap, at_router.max(Sweep::SHORTEST).div_f64(left));
        turns.urgency = self.budget.urgent_spread();
        self.tracker.set_flow_share(self.budget.flow_share());
        self.tracker.review_margin(now);
    }

    fn pass_on_events(&mut self, now: Instant) {
        if let Some(panels) = &mut self.panels {
            while let Some(event) = panels.events.pop_front() {
                match event {
                    Event::Finding(id) => {
                        let finding = panels.finding(id).map(|it| it.0.clone());
                        self.tracker.set_finding(now, id, finding, is_unlisted(&self.roster, id));
                    }
                    Event::Note(to, bytes) => self.notes.push_back((to, bytes)),
                    Event::Probe { survey, query, patience } => {
                        self.prober.send(now, query, patience, Purpose::Survey(survey));
                    }
                }
            }
            panels.events.shrink_to(64);
        }
        for (query, errand) in self.tracker.probes.drain(..) {
            self.prober.send(now, query, PATIENCE, Purpose::Track(errand));
        }
        self.notes.extend(self.tracker.notes.drain(..).map(|(to, note)| (to, note.encode())));
    }

    /// Ends every input that may have changed something.
    fn settle(&mut self, now: Instant) {
        self.pass_on_events(now);
        self.tracker.comparisons.yields_to_surveys = self.panels.as_ref().is_some_and(Panels::is_surveying);
        let review_at = self.review_readiness(now);
        let next_turn = Some(self.tracker.poll_timeout()).filter(|_| !self.prober.is_backed_up());
        let wakes = [
            self.prober.poll_timeout(),
            next_turn,
            review_at,
            self.panels.as_ref().map(Panels::poll_timeout),
        ];
        self.wake = wakes.into_iter().flatten().min().map_or(Instant::NEVER, |wake| wake.max(now));
    }

    fn handle_answer(&mut self, now: Instant, answer: Answer<Purpose>) {
        let Answer { purpose, query, heard } = answer;
        self.unanswered = heard.is_none().then(|| (self.unanswered.map_or(now, |it| it.0), now));
        match (purpose, &mut self.panels) {
            (Purpose::Survey(survey), Some(panels)) => panels.handle_answer(now, survey, query, heard),
            (Purpose::Survey(_), None) => unreachable!("only a panel's member surveys"),
            (Purpose::Track(errand), panels) => {
                if let Some((panels, heard)) = panels.as_mut().zip(heard) {
                    panels.handle_other_reply(now, heard);
                }
                self.tracker.handle_answer(now, errand, query, heard);
            }
        }
    }

    fn count_flow(&mut self, now: Instant) {
        if self.budget.tick(now) {
            self.retime(now);
            self.settle(now);
        }
    }

    /// What the peer's panel has found, which for this node itself is all that there is to tell.
    fn describe(&self, peer: NodeId, finding: &Finding) -> Verdict {
        let (note, rules) = (self.roster.note_on(peer), self.roster.rules());
        let pinned = note.filter(|it| it.pinned);
        let vouched = pinned.map(|it| Micros::there_and_back(it.last_link.unwrap_or(rules.max_last_link)));
        let implied = self.roster.member(peer).zip(finding.hints.prefix_len);
        let implied = implied.and_then(|(member, len)| Ipv4Net::new(*member.address.ip(), len).ok());
        let is_disputed =
            self.panels.as_ref().and_then(|it| it.finding(peer)).is_some_and(|it| it.1 == Status::Disputed);
        let uncredited = finding.rest.map(|rest| rest - vouched.unwrap_or_default());
        let cause = match finding.proof {
            _ if self.roster.bars(peer) => Some(Cause::NotPinned),
            Proof::Nothing if is_disputed && !finding.is_own => Some(Cause::Disputed),
            _ if finding.proves_nothing() => Some(Cause::Hidden),
            _ if finding.hints.has_gap => Some(Cause::Silent),
            _ if self.uncredited_rise(finding) > Micros::ZERO => Some(Cause::Steep),
            proof => proof.cause(finding.hints.goes_on, uncredited),
        };
        Verdict {
            anchor: finding.beacons.first().copied().or(finding.hints.parent),
            evidence: finding.proof.evidence(),
            cause,
            subnet: pinned.map(|it| it.prefix).or(implied).map(|it| it.trunc()),
            gateway: finding.blind().filter(|it| it.door != Door::Swallowed).map(|it| it.address),
            last_router: finding.hints.router,
            last_link_us: finding.rest.map(|rest| rest.one_way().as_micros() as u64),
            ..Verdict::default()
        }
    }

    fn uncredited_rise(&self, finding: &Finding) -> Micros {
        if self.tracker.credits_rises() { Micros::ZERO } else { finding.rise }
    }

    fn finding(&self, peer: NodeId) -> Option<&Finding> {
        self.panels.as_ref().map_or_else(|| self.tracker.finding(peer), |it| Some(it.finding(peer)?.0))
    }
}

impl Estimator for Surveyed {
    fn set_roster(&mut self, now: Instant, roster: Arc<Roster>) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        self.resize();
        self.tracker.set_roster(roster.clone());
        let address_in = |roster: &Roster, id| roster.member(id).map(|member| *member.address.ip());
        match &mut self.panels {
            Some(panels) => panels.set_roster(now, roster, |_| None),
            None => {
                for &id in old.ids().iter().filter(|&&id| address_in(&old, id) != address_in(&roster, id)) {
                    self.tracker.set_finding(now, id, None, false);
                }
            }
        }
        self.settle(now);
    }

    fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        if let Some(answer) = self.prober.handle_icmp(arrived, packet) {
            self.handle_answer(arrived, answer);
            self.panels.iter_mut().for_each(|panels| panels.handle_timeout(arrived));
            self.settle(arrived);
        }
    }

    fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.prober.handle_sent(id, left);
    }

    fn handle_peer_up(&mut self, now: Instant, peer: NodeId) {
        self.panels.iter_mut().for_each(|panels| panels.handle_peer_up(now, peer));
        self.pass_on_events(now);
    }

    fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) {
        let (Some(note), Some(panels)) = (Note::decode(note), &mut self.panels) else { return };
        match note {
            Note::Votes { fair, votes } => {
                if fair && self.budget.count_fair_peer(from) {
                    panels.expect_answers_soon(now);
                }
                votes.into_iter().for_each(|vote| panels.handle_vote(now, from, vote));
                self.pass_on_events(now);
                self.retime(now);
            }
            Note::Ask => panels.handle_ask(now, from),
            Note::Alarm if self.alarms.heed(now, from) || !self.tracker.defences.has(Defence::AlarmCap) => {
                self.tracker.handle_alarm(now, from);
            }
            Note::Alarm => return,
            Note::Prompt(about) => self.tracker.handle_prompt(now, from, about),
        }
        self.settle(now);
    }

    fn handle_arrival(&mut self, now: Instant, publisher: NodeId, orders: u16, offset_ns: i64) {
        self.budget.count_arrival(orders);
        self.tracker.handle_arrival(now, publisher, offset_ns);
        if self.tracker.is_surveyed_itself() && self.alarms.handle_arrival(now, publisher, offset_ns) {
            self.notes.push_back((publisher, Note::Alarm.encode()));
        }
    }

    fn handle_demand(&mut self, now: Instant) {
        self.count_flow(now);
        self.budget.count_own_order();
        self.tracker.handle_demand(now);
    }

    fn handle_timeout(&mut self, now: Instant) {
        if now < self.wake {
            return;
        }
        while let Some(answer) = self.prober.poll_expired(now) {
            self.handle_answer(now, answer);
        }
        self.panels.iter_mut().for_each(|panels| panels.handle_timeout(now));
        while !self.prober.is_backed_up() && self.tracker.take_turn(now) {
            self.pass_on_events(now);
        }
        self.count_flow(now);
        self.settle(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.wake).filter(|&wake| wake != Instant::NEVER)
    }

    fn poll_output(&mut self) -> Option<Output> {
        if let Some(probe) = self.prober.poll_probe() {
            return Some(Output::Probe(probe));
        }
        let (to, bytes) = self.notes.pop_front()?;
        if self.notes.is_empty() {
            self.notes.shrink_to(16);
        }
        Some(Output::Note { to, bytes })
    }

    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        self.tracker.standings.one_way(peer)
    }

    fn margin(&self, peer: NodeId) -> Duration {
        self.one_way(peer).map_or(Duration::ZERO, |credit| self.margin_beyond(credit, Duration::ZERO))
    }

    fn uplink_queue(&self) -> Duration {
        self.tracker.uplink.lasting_queue.whole()
    }

    fn uplink_lag(&self) -> Duration {
        if self.budget.lent == 0.0 { self.tracker.uplink.lag } else { Duration::ZERO }
    }

    fn uplink_swing(&self) -> Duration {
        self.tracker.uplink.swing.whole()
    }

    fn uplink_overflows(&self, now: Instant) -> bool {
        self.tracker.uplink.overflows(now)
    }

    fn revision(&self) -> u64 {
        self.tracker.standings.revision + self.tracker.uplink.revision
    }

    fn trouble(&self) -> Option<&'static str> {
        self.trouble
    }

    fn readiness(&self) -> Readiness {
        self.readiness
    }

    fn verdict(&self, peer: NodeId) -> Verdict {
        let mut verdict =
            self.finding(peer).map(|finding| self.describe(peer, finding)).unwrap_or_else(|| Verdict {
                evidence: "its survey has not ended".into(),
                cause: Some(Cause::Waiting).filter(|_| !self.tracker.is_me(peer)),
                ..Verdict::default()
            });
        self.tracker.explain(peer, &mut verdict);
        verdict.one_way_us = self.one_way(peer).map(|delay| delay.as_micros() as u64);
        verdict.late_because = verdict.cause.map(|cause| cause.advice().into());
        verdict
    }

    fn lead(&self, peer: NodeId) -> Option<Vec<u8>> {
        let finding = self.finding(peer).filter(|it| !it.proves_nothing() && it.proof != Proof::OnLink)?;
        postcard::to_stdvec(&Finding {
            is_own: false,
            rise: self.uncredited_rise(finding),
            ..finding.clone()
        })
        .ok()
    }

    fn lend(&mut self, share: f64, is_new: bool) -> f64 {
        self.budget.lend(share, is_new)
    }

    fn follow(&mut self, now: Instant, peer: NodeId, lead: Option<&[u8]>) {
        let lead = lead.filter(|_| is_unlisted(&self.roster, peer));
        let read = |lead| given(&self.roster, *self.source.ip(), peer).or(postcard::from_bytes(lead).ok());
        self.tracker.set_finding(now, peer, lead.and_then(read), false);
        self.settle(now);
    }

    fn is_lopsided(&self, peer: NodeId) -> bool {
        self.tracker.is_lopsided(peer)
    }

    fn is_rough(&self, peer: NodeId) -> bool {
        self.tracker.standings.is_unsounded(peer)
    }

    fn borrow(&mut self, now: Instant, probes_per_s: f64) {
        self.budget.borrowed = Some(probes_per_s);
        self.retime(now);
        self.settle(now);
    }

    fn save(&self) -> Vec<u8> {
        self.seal()
    }
}
