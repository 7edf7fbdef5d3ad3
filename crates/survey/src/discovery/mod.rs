//! Watchers survey each unlisted member once, for everyone, and their finding stands in for the roster's facts.
//!
//! The members of one /24 are a `lot`. Its watchers take turns at their `duty`, and `telling` gets their words to every
//! member. Each member makes its own `count`, and `sites` turns that into what the tracker times.

mod census;
mod count;
mod duty;
mod link;
mod lot;
mod poll;
mod pressure;
mod routes;
mod saved;
mod sites;
mod telling;

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::listed::Surveys;
use evencast_distance::listed::watch::lot::SEATS;
use evencast_distance::probe::{Answer, Prober};
use evencast_distance::{Listed, Micros, Output, ProbeId};
use evencast_types::{Instant, NodeId, Roster};
use ipnet::Ipv4Net;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use self::census::Census;
use self::count::Quorum;
use self::duty::Running;
use self::link::Link;
pub use self::lot::watchers_of;
use self::lot::{Lot, Stage, Ward, lot_of};
use self::poll::Rules;
use self::routes::{Inquest, Question};
use self::telling::Telling;
use crate::defence::{Defence, Defences};
use crate::survey::Limits;

/// Between two reviews while words are to come, and at other times. Both grow with the venue.
const REVIEW_GAPS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(2)];
/// New sites make the tracker regroup them all, so findings wait for each other for this long for each member.
const LISTING_GAP: Duration = Duration::from_millis(5);
/// In a larger venue many surveys are under way at once, so each spreads its probes.
const UNCROWDED: usize = 256;

enum Purpose {
    Survey(u32),
    Greeting(NodeId),
    Route(Question),
}

pub(crate) struct Discovery {
    me: NodeId,
    source: SocketAddrV4,
    roster: Arc<Roster>,
    /// The same, with the sites that have been found.
    pub sites: Arc<Roster>,
    is_new_roster: bool,
    has_unlisted_news: bool,
    pub census: Census,
    quorum: Quorum,
    lots: BTreeMap<Ipv4Addr, Lot>,
    /// Between the surveys of two seats.
    turn: Duration,
    /// The members whose watchers are to press on through silence.
    pressed: Vec<Ipv4Addr>,
    unwatched: Arc<[NodeId]>,
    pressed_at: Instant,
    is_hurried: bool,
    flooded: Arc<[Ipv4Addr]>,
    running: Vec<Running>,
    /// What these have learned goes to the next survey of the same lot.
    ended: Vec<Running>,
    surveys: u32,
    /// Whether the tracker is to leave the routers' errors to them, and since when it last has.
    need_errors: bool,
    hushed_at: Option<Instant>,
    limits: Limits,
    prober: Prober<Purpose>,
    link: Link,
    inquests: FxHashMap<Question, Inquest>,
    past_exit: Option<Micros>,
    telling: Telling,
    notes: VecDeque<(NodeId, Vec<u8>)>,
    peers_up: FxHashSet<NodeId>,
    rng: ChaCha8Rng,
    defences: Defences,
    began: Instant,
    now: Instant,
    review_at: Instant,
    list_at: Instant,
}

impl Discovery {
    pub fn new(me: NodeId, roster: Arc<Roster>, seed: [u8; 32], saved: Option<&[u8]>, now: Instant) -> Self {
        let source = roster.member(me).map_or(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0), |it| it.address);
        let mut discovery = Self {
            me,
            source,
            sites: roster.clone(),
            roster: roster.clone(),
            is_new_roster: true,
            has_unlisted_news: false,
            census: Census { holds_start: true, ..Census::default() },
            quorum: Quorum::default(),
            lots: BTreeMap::new(),
            turn: Duration::ZERO,
            pressed: Vec::new(),
            unwatched: Arc::default(),
            pressed_at: now,
            is_hurried: false,
            flooded: Arc::default(),
            running: Vec::new(),
            ended: Vec::new(),
            surveys: 0,
            need_errors: false,
            hushed_at: None,
            limits: Limits::default(),
            prober: Prober::new(source, &seed),
            link: Link::default(),
            inquests: FxHashMap::default(),
            past_exit: None,
            telling: Telling::default(),
            notes: VecDeque::new(),
            peers_up: FxHashSet::default(),
            rng: ChaCha8Rng::from_seed(blake3::derive_key("evencast surveys", &seed)),
            defences: Defences::default(),
            began: now,
            now,
            review_at: now,
            list_at: now,
        };
        discovery.draw_lots(roster);
        saved.into_iter().for_each(|saved| discovery.load(saved));
        discovery.review();
        discovery
    }

    #[cfg(feature = "testbed")]
    pub fn remove(&mut self, defence: Defence) {
        self.defences.remove(defence);
        self.draw_lots(self.roster.clone());
    }

    /// Everyone watches every lot.
    fn is_tiny(&self) -> bool {
        self.roster.ids().len() <= SEATS
    }

    fn wards(&self) -> impl Iterator<Item = &Ward> {
        self.lots.values().flat_map(|lot| &lot.wards)
    }

    fn ward_at(&self, address: Ipv4Addr) -> Option<&Ward> {
        self.lots.get(&lot_of(address))?.wards.iter().find(|it| it.address == address)
    }

    fn ward(&self, id: NodeId) -> Option<&Ward> {
        self.lots.get(&lot_of(*self.roster.member(id)?.address.ip()))?.wards.iter().find(|it| it.id == id)
    }

    pub fn set_roster(&mut self, now: Instant, roster: Arc<Roster>) {
        self.now = self.now.max(now);
        self.draw_lots(roster);
        self.review();
    }

    /// What has been found of a member is kept while the roster says the same of it.
    fn draw_lots(&mut self, roster: Arc<Roster>) {
        let before = std::mem::replace(&mut self.roster, roster.clone());
        let (mut old, mut opened) = (std::mem::take(&mut self.lots), Vec::new());
        for member in
            roster.members().filter(|it| roster.needs_survey(it.id) && !it.address.ip().is_loopback())
        {
            let (id, address) = (member.id, *member.address.ip());
            let old = old.entry(lot_of(address)).or_default();
            let lot = self.lots.entry(lot_of(address)).or_insert_with(|| {
                let (watchers, mut words) = (watchers_of(&roster, address), std::mem::take(&mut old.words));
                words.retain(|it| it.0 == self.me || watchers.contains(&it.0));
                let own_seat = watchers.iter().position(|&it| it == self.me);
                Lot { watchers, own_seat, luck: self.rng.random(), wards: Vec::new(), words, has_news: true }
            });
            let kept = old.wards.extract_if(.., |it| (it.id, it.address) == (id, address)).next();
            if kept.is_some() && before.note_on(id) != roster.note_on(id) {
                lot.words.retain(|it| !it.1.covers(address));
            }
            let kept = kept.filter(|_| before.note_on(id) == roster.note_on(id));
            // A new seed draws new watchers, who must have words of their own for those who join later.
            let is_redrawn = before.seed() != roster.seed();
            opened.extend((kept.is_none() || is_redrawn).then_some(lot_of(address)));
            let kept = kept.map(|it| if is_redrawn { Ward { opened_at: self.now, ..it } } else { it });
            lot.wards.push(kept.unwrap_or_else(|| Ward::new(id, address, self.now)));
        }
        self.lots.values_mut().for_each(|lot| lot.wards.sort_by_key(|it| it.address));
        let members = roster.ids().len();
        self.quorum =
            if self.defences.has(Defence::Quorum) { Quorum::among(members) } else { Quorum::default() };
        (self.limits.is_crowded, self.is_new_roster) = (members > UNCROWDED, true);
        self.end_stale_surveys();
        if !opened.is_empty() {
            let turn = Self::turn_for(opened.iter().collect::<FxHashSet<_>>().len(), opened.len());
            self.turn = if self.census.holds_start { self.turn.max(turn) } else { turn };
            self.expect_words();
        }
    }

    pub fn set_own_subnet(&mut self, subnet: Ipv4Net) {
        (self.link.subnet, self.is_new_roster) = (Some(subnet), true);
        self.running.clear();
        self.review();
    }

    pub fn handle_peer_up(&mut self, peer: NodeId) {
        self.peers_up.insert(peer);
        self.tell_all_words(peer);
    }

    fn review_soon(&mut self, now: Instant) {
        if !self.lots.is_empty() {
            self.review_at = self.review_at.min(now + REVIEW_GAPS[0].max(self.turn / 4));
        }
    }

    fn review(&mut self) {
        let (now, patience, members) = (self.now, self.patience(), self.roster.ids().len());
        let many_are_down = self.peers_up.len() * 3 < members * 2;
        let unfound = self.wards().filter(|it| it.stage == Stage::Hidden && it.finding.is_none()).count();
        let is_hurried = unfound * 50 > members;
        let was_hurried = std::mem::replace(&mut self.is_hurried, is_hurried);
        let rules =
            Rules { me: self.me, roster: &self.roster, quorum: &self.quorum, many_are_down, is_hurried };
        for lot in self.lots.values_mut() {
            lot.has_news |= is_hurried != was_hurried;
            // This node's own claims count towards its sites too.
            self.has_unlisted_news |= lot.has_news && lot.words.last().is_some_and(|it| it.0 == self.me);
            self.has_unlisted_news |= lot.recount(&rules, |ward| now >= ward.opened_at + patience);
        }
        if self.is_new_roster || (self.has_unlisted_news && now >= self.list_at) {
            (self.has_unlisted_news, self.list_at) = (false, now + LISTING_GAP * members as u32);
            self.list_sites();
        }
        self.unwatched = self.wards().filter(|it| it.stage == Stage::Unwatched).map(|it| it.id).collect();
        self.choose_pressed();
        self.begin_surveys();
        self.tell_and_ask();
        self.take_census();
        self.review_at =
            if self.lots.is_empty() { Instant::NEVER } else { now + REVIEW_GAPS[1].max(self.turn) };
        if self.census.open > 0 || self.need_errors || self.census.holds_start || self.has_unlisted_news {
            let jitter = (self.turn / 8).mul_f64(self.rng.random());
            self.review_soon(now - jitter);
        }
    }

    /// The tracker would use up the budget that the first surveys need, so it gets their sites afterwards.
    pub fn sites_to_time(&self) -> &Arc<Roster> {
        if self.census.has_found_most { &self.sites } else { &self.roster }
    }

    pub fn surveys(&self) -> Surveys {
        Surveys {
            are_many: self.census.are_many,
            are_awaited: self.census.holds_start,
            are_given_up: self.census.gives_up,
            need_errors: self.need_errors,
            past_exit: self.past_exit,
            flooded: self.flooded.clone(),
            unwatched: self.unwatched.clone(),
            #[cfg(feature = "testbed")]
            credit_gateways: !self.defences.has(Defence::LinkCap),
        }
    }

    fn handle_answer(&mut self, Answer { purpose, query, heard }: Answer<Purpose>) {
        match purpose {
            Purpose::Survey(survey) => self.handle_survey(survey, query, heard),
            Purpose::Greeting(id) => self.link.handle_greeting(id, heard),
            Purpose::Route(question) => {
                _ = self.inquests.get_mut(&question).map(|it| it.replies.insert(query, Some(heard)))
            }
        }
    }

    /// True if it was the reply to one of its own probes.
    pub fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) -> bool {
        let is_awaited = self.prober.poll_timeout().is_some();
        let Some(answer) = is_awaited.then(|| self.prober.handle_icmp(arrived, packet)).flatten() else {
            return false;
        };
        self.now = self.now.max(arrived);
        self.handle_answer(answer);
        self.advance_surveys();
        true
    }

    pub fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.prober.handle_sent(id, left);
    }

    pub fn handle_timeout(&mut self, now: Instant, listed: &Listed) {
        self.now = self.now.max(now);
        while let Some(answer) = self.prober.poll_expired(self.now) {
            self.handle_answer(answer);
        }
        if self.now >= self.review_at {
            self.heed_tracker(listed);
            self.review();
            self.greet_neighbours();
            self.check_routes(listed);
        }
        self.advance_surveys();
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let wakes = self.running.iter().map(|it| it.wake).chain(self.prober.poll_timeout());
        Some(wakes.fold(self.review_at, Instant::min).max(self.now)).filter(|&it| it != Instant::NEVER)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.prober.poll_probe().map(Output::Probe).or_else(|| {
            let (to, bytes) = self.notes.pop_front()?;
            if self.notes.is_empty() {
                self.notes.shrink_to(SEATS);
            }
            Some(Output::Note { to, bytes })
        })
    }
}
