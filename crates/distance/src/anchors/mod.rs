//! The production estimator.

mod verdict;

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::alarm::Alarms;
use crate::budget::Budget;
use crate::note::Note;
use crate::panel::{Event, Panels, Status};
use crate::prober::{Answer, Prober};
use crate::tree::{Errand, Progress, SavedTree, Tree};
use crate::{Defence, Estimator, Finding, Output, ProbeId, Proof, Readiness, Verdict};

const SAVE_VERSION: u8 = 3;
/// Release 0.1.0 surveyed every member's subnet, and saved no pins.
const UNPINNED_SAVE_VERSION: u8 = 2;
const PATIENCE: Duration = Duration::from_secs(1);
const SHORT_START: Duration = Duration::from_secs(45);
const LONG_START: Duration = Duration::from_secs(5 * 60);
/// Traders are told when a greater share of the members is unproven. Colluders alone are too few for that.
const DIM_SHARE: f64 = 0.25;
/// With this share unproven, about half the honest peers would be late. This node's firewall drops ICMP, or
/// colluders have silenced many towns.
const BLIND_SHARE: f64 = 0.4;

enum Purpose {
    Survey(u32),
    Tree(Errand),
}

/// A prefix and its length.
type Pin = (Ipv4Addr, u8);

#[derive(Serialize, Deserialize)]
struct Saved {
    source: SocketAddrV4,
    findings: Vec<(NodeId, SocketAddrV4, Finding, Status)>,
    tree: SavedTree,
    /// What the venue file pinned for each member at the time.
    pins: Option<Vec<(NodeId, Option<Pin>)>>,
}

/// Credits each peer with half the round trip to its anchor: the deepest router on the way to it that
/// is proven real. No probe that is timed can reach a member.
pub struct Anchors {
    me: NodeId,
    source: SocketAddrV4,
    roster: Arc<Roster>,
    prober: Prober<Purpose>,
    panels: Panels,
    tree: Tree,
    budget: Budget,
    alarms: Alarms,
    notes: VecDeque<(NodeId, Vec<u8>)>,
    /// The members that say they sit far past their gates, this one included.
    past_gate: FxHashSet<NodeId>,
    started: Instant,
    readiness: Readiness,
    wake: Instant,
    lent: f64,
    /// At a post: probes a second at one router.
    borrowed: Option<f64>,
}

impl Anchors {
    /// `seed` must be secret, and fresh at every start. `saved` is what [`Estimator::save`] gave; if it
    /// cannot be read, the node surveys afresh.
    pub fn new(me: NodeId, roster: Arc<Roster>, seed: [u8; 32], saved: Option<&[u8]>, now: Instant) -> Self {
        let source = roster.member(me).map_or(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0), |it| it.address);
        let rng = |purpose| ChaCha8Rng::from_seed(blake3::derive_key(purpose, &seed));
        let mut anchors = Self {
            me,
            source,
            prober: Prober::new(source, &seed),
            panels: Panels::new(me, roster.clone(), rng("evencast surveys"), now),
            tree: Tree::new(me, roster.clone(), rng("evencast sweep"), now),
            roster,
            budget: Budget::new(now),
            alarms: Alarms::default(),
            notes: VecDeque::new(),
            past_gate: FxHashSet::default(),
            started: now,
            readiness: Readiness::Surveying,
            wake: now,
            lent: 0.0,
            borrowed: None,
        };
        anchors.resize();
        anchors.load(now, saved.and_then(unseal));
        anchors.retime(now);
        anchors.settle(now);
        anchors
    }

    /// For a post at `source`, which surveys nothing and times only the peers that it follows.
    pub fn for_post(source: SocketAddrV4, roster: Arc<Roster>, seed: [u8; 32], now: Instant) -> Self {
        let nobody = Roster::new(String::new(), seed, roster.rules(), Vec::new(), Vec::new());
        let nobody = Arc::new(nobody.expect("the rules are a roster's"));
        let mut post = Self::new(NodeId(u16::MAX), nobody, seed, None, now);
        (post.source, post.prober, post.borrowed) = (source, Prober::new(source, &seed), Some(1e-3));
        post.set_roster(now, roster);
        post
    }

    /// For tests of attacks only.
    pub fn without(mut self, defence: Defence) -> Self {
        self.panels.defences.remove(defence);
        self.tree.defences.remove(defence);
        self
    }

    fn load(&mut self, now: Instant, saved: Option<Saved>) {
        let is_unmoved = |id, address| self.roster.member(id).is_some_and(|it| it.address == address);
        let findings = saved.iter().flat_map(|saved| &saved.findings);
        let pins: FxHashMap<_, _> =
            saved.iter().flat_map(|saved| saved.pins.iter().flatten().copied()).collect();
        let has_same_pin = |id| pins.get(&id).map_or(self.pin(id).is_some(), |&pin| pin == self.pin(id));
        let known: FxHashMap<_, _> = findings
            // A survey that proved nothing was to be tried again.
            .filter(|it| is_unmoved(it.0, it.1) && has_same_pin(it.0) && it.2.proof != Proof::Nothing)
            .map(|&(id, _, finding, status)| (id, (finding, status)))
            .collect();
        self.panels.set_roster(now, self.roster.clone(), |id| known.get(&id).copied());
        self.pass_on_events(now);
        if let Some(saved) = saved.filter(|saved| saved.source == self.source) {
            self.tree.restore(saved.tree, |id| known.contains_key(&id));
        }
    }

    fn pin(&self, id: NodeId) -> Option<Pin> {
        self.panels.pinned_subnet(id).map(|subnet| (subnet.network(), subnet.prefix_len()))
    }

    fn resize(&mut self) {
        self.budget.set_members(self.roster.ids().len(), self.roster.id_limit());
        self.alarms.set_id_limit(self.roster.id_limit());
    }

    fn retime(&mut self, now: Instant) {
        if let Some(probes_per_s) = self.borrowed {
            let period_s = (1.0 / probes_per_s).max(self.tree.routers() as f64 / 300.0).clamp(1.05, 1e4);
            return self.tree.set_period(now, Duration::from_secs_f64(period_s));
        }
        let left = (1.0 - self.panels.share_of_budget(now)) * (1.0 - self.lent);
        self.tree.set_period(now, self.budget.sweep(self.tree.routers()).div_f64(left));
    }

    fn pass_on_events(&mut self, now: Instant) {
        while let Some(event) = self.panels.events.pop_front() {
            match event {
                Event::Finding(id, finding) => self.tree.set_finding(now, id, finding),
                Event::Note(to, bytes) => self.notes.push_back((to, bytes)),
                Event::Probe { survey, query, patience } => {
                    self.prober.send(now, query, patience, Purpose::Survey(survey));
                }
            }
        }
        self.panels.events.shrink_to(64);
    }

    /// Ends every input that may have changed something.
    fn settle(&mut self, now: Instant) {
        self.pass_on_events(now);
        let unproven = self.tree.count(Progress::Unproven) as f64 / self.roster.ids().len().max(1) as f64;
        let is_blind = unproven >= BLIND_SHARE;
        let (waiting, unsounded) = (self.tree.count(Progress::Waiting), self.tree.count(Progress::Unsounded));
        if !self.budget.fair && !is_blind && self.knows_enough(now, waiting + unsounded) {
            (self.readiness, self.budget.fair, self.panels.fair) = (Readiness::Fair, true, true);
            self.retime(now);
        }
        // A large venue takes a dozen slow sweeps to learn its branches. Until then they only make peers late.
        if self.readiness == Readiness::Surveying
            && !is_blind
            && self.tree.knows_widest_branch()
            && now >= self.started + LONG_START
            && self.knows_enough(now, waiting)
        {
            self.readiness = Readiness::Degraded;
        }
        if !self.is_far_from_gate() {
            self.past_gate.remove(&self.me);
        } else if self.past_gate.insert(self.me) {
            let peers = self.roster.ids().iter().filter(|&&peer| peer != self.me);
            self.notes.extend(peers.map(|&peer| (peer, Note::PastGate.encode())));
        }
        self.tree.forget_old_moves(now);
        let unsettled_until = self.tree.unsettled_until().filter(|&until| until > now);
        if self.budget.fair {
            self.readiness = if unsettled_until.is_some() || unproven > DIM_SHARE {
                Readiness::Degraded
            } else {
                Readiness::Fair
            };
        }
        let next_turn = Some(self.tree.poll_timeout()).filter(|_| !self.prober.is_backed_up());
        let wakes = [self.prober.poll_timeout(), next_turn, unsettled_until];
        self.wake = wakes.into_iter().flatten().fold(self.panels.poll_timeout(), Instant::min);
    }

    /// The bar falls as the sweeps go by, so that a few awkward routers cannot keep a node out for ever.
    /// Peers' own ECMP branches are not waited for: a large venue takes hours to time them all.
    fn knows_enough(&self, now: Instant, waiting: usize) -> bool {
        let waiting_per_mille = (waiting * 1000).div_ceil(self.roster.ids().len().max(1));
        match self.tree.laps() {
            // A liar can split its own panel, so disputes are waited for only at first.
            ..12 if now < self.started + LONG_START && self.panels.awaits_own_survey() => false,
            // One node that starts alone hears from every router within seconds.
            ..12 if now < self.started + SHORT_START => waiting_per_mille == 0,
            ..12 => waiting_per_mille <= 2,
            _ => waiting_per_mille <= if now >= self.started + LONG_START { 10 } else { 5 },
        }
    }

    fn handle_answer(&mut self, now: Instant, answer: Answer<Purpose>) {
        let Answer { purpose, query, heard } = answer;
        match purpose {
            Purpose::Survey(survey) => self.panels.handle_answer(now, survey, query, heard),
            Purpose::Tree(errand) => {
                heard.into_iter().for_each(|heard| self.panels.handle_other_reply(now, heard));
                self.tree.handle_answer(now, errand, heard, self.budget.urgent_spread());
            }
        }
    }

    fn count_flow(&mut self, now: Instant) {
        if self.budget.tick(now) {
            self.retime(now);
            self.settle(now);
        }
    }
}

impl Estimator for Anchors {
    fn set_roster(&mut self, now: Instant, roster: Arc<Roster>) {
        self.roster = roster.clone();
        self.resize();
        self.tree.set_roster(roster.clone());
        if self.borrowed.is_none() {
            self.panels.set_roster(now, roster, |_| None);
        }
        self.settle(now);
    }

    fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        if let Some(answer) = self.prober.handle_icmp(arrived, packet) {
            self.handle_answer(arrived, answer);
            self.panels.handle_timeout(arrived);
            self.settle(arrived);
        }
    }

    fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.prober.handle_sent(id, left);
    }

    fn handle_peer_up(&mut self, now: Instant, peer: NodeId) {
        self.panels.handle_peer_up(peer);
        self.past_gate.remove(&peer);
        if self.past_gate.contains(&self.me) {
            self.notes.push_back((peer, Note::PastGate.encode()));
        }
        self.pass_on_events(now);
    }

    fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) {
        match Note::decode(note) {
            Some(Note::Votes { fair, votes }) => {
                if fair && self.budget.count_fair_peer(from) {
                    self.panels.expect_answers_soon(now);
                }
                votes.into_iter().for_each(|vote| self.panels.handle_vote(now, from, vote));
                self.pass_on_events(now);
                self.retime(now);
            }
            Some(Note::Way { to, way }) => self.panels.handle_way(now, from, to, way),
            Some(Note::PastGate) => _ = self.past_gate.insert(from),
            Some(Note::Ask) => self.panels.handle_ask(now, from),
            Some(Note::Alarm) if !self.tree.defences.has(Defence::AlarmCap) => {
                self.tree.handle_alarm(now, from, Duration::ZERO);
            }
            Some(Note::Alarm) if self.alarms.heed(now, from) => {
                self.tree.handle_alarm(now, from, self.budget.urgent_spread());
            }
            Some(Note::Alarm) | None => return,
        }
        self.settle(now);
    }

    fn handle_arrival(&mut self, now: Instant, publisher: NodeId, orders: u16, offset_ns: i64) {
        self.budget.count_arrival(orders);
        if self.alarms.handle_arrival(now, publisher, offset_ns) {
            self.notes.push_back((publisher, Note::Alarm.encode()));
        }
    }

    fn handle_demand(&mut self, now: Instant) {
        self.count_flow(now);
        self.budget.count_own_order();
    }

    fn handle_timeout(&mut self, now: Instant) {
        if now < self.wake {
            return;
        }
        while let Some(answer) = self.prober.poll_expired(now) {
            self.handle_answer(now, answer);
        }
        self.panels.handle_timeout(now);
        while !self.prober.is_backed_up()
            && let Some(probes) = self.tree.poll_turn(now)
        {
            for (query, errand) in probes {
                self.prober.send(now, query, PATIENCE, Purpose::Tree(errand));
            }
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
        self.tree.one_way(peer)
    }

    fn revision(&self) -> u64 {
        self.tree.revision
    }

    fn readiness(&self) -> Readiness {
        self.readiness
    }

    fn verdict(&self, peer: NodeId) -> Verdict {
        self.explain(peer)
    }

    fn lead(&self, peer: NodeId) -> Option<Vec<u8>> {
        let (finding, _) = self.panels.finding(peer).filter(|(it, _)| it.proof.beacon().is_some())?;
        postcard::to_stdvec(&finding).ok()
    }

    fn lend(&mut self, share: f64, is_new: bool) -> f64 {
        self.lent = share;
        share / self.budget.sweep(1).as_secs_f64()
            + if is_new { self.budget.newcomers_part() / 2.0 } else { 0.0 }
    }

    fn follow(&mut self, now: Instant, peer: NodeId, lead: Option<&[u8]>) {
        self.tree.set_finding(now, peer, lead.and_then(|lead| postcard::from_bytes(lead).ok()));
        self.settle(now);
    }

    fn borrow(&mut self, now: Instant, probes_per_s: f64) {
        self.borrowed = Some(probes_per_s);
        self.retime(now);
        self.settle(now);
    }

    fn save(&self) -> Vec<u8> {
        let findings = self.roster.members().filter_map(|member| {
            let (finding, status) = self.panels.finding(member.id)?;
            matches!(status, Status::Proven | Status::Placed).then_some((
                member.id,
                member.address,
                finding,
                status,
            ))
        });
        let pins = Some(self.roster.ids().iter().map(|&id| (id, self.pin(id))).collect());
        let saved = Saved { source: self.source, findings: findings.collect(), tree: self.tree.save(), pins };
        let body = postcard::to_stdvec(&saved).expect("estimates are plain data");
        [&[SAVE_VERSION][..], blake3::hash(&body).as_bytes(), &body].concat()
    }
}

fn unseal(bytes: &[u8]) -> Option<Saved> {
    let (&version, sealed) = bytes.split_first()?;
    let (_, body) = sealed.split_first_chunk::<32>().filter(|(hash, body)| blake3::hash(body) == **hash)?;
    match version {
        SAVE_VERSION => postcard::from_bytes(body).ok(),
        UNPINNED_SAVE_VERSION => {
            let (source, findings, tree) = postcard::from_bytes(body).ok()?;
            Some(Saved { source, findings, tree, pins: None })
        }
        _ => None,
    }
}
