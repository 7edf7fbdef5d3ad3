//! The owner's side of posts: its links to them, and every batch's way there.

mod detours;
mod grants;
mod outpost;
mod review;
mod search;
mod seat;
mod summary;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Estimator, Readiness};
use evencast_types::{Instant, NodeId, Now, PublicKey, WallTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::outpost::Outpost;
use self::search::timers;
use self::seat::Seat;
use super::clock::ClockWatch;
use super::handshake::{Pair, is_handshake};
use super::link::Heard;
use super::message::{Beat, Figure, Pulse};
use super::siblings::{Geometry, Introduction};
use super::split::LoanKey;
use super::{BEAT, MOST_POSTS, PostNumber, Standing, haul};
use crate::context::Context;
use crate::crypto::{SecretKey, Suite};
use crate::publish::burst::{self, Burst, Payload};
use crate::publish::planner::Planner;
use crate::wire::batch::Batch;
use crate::wire::{Datagram, Frame, Lane, PostAddress};

const TICK: Duration = Duration::from_millis(25);
/// While peers wait to be looked at, turns come this often. They are short, to spare the hand-over.
const BUSY_TICK: Duration = Duration::from_millis(1);
/// The part of its probe budget that an owner lends to its posts.
const LENT_SHARE: f64 = 0.6;
/// Probes a second at one router, shared by all the venue's fleets for as long as they place their peers.
const NEW_FLEETS_POOL: f64 = 8.0;
/// For the haul to leave its owner, for its jitter, and for the post to check and book the batch.
const HAUL_SLACK: Duration = Duration::from_millis(2);
/// A peer's word that its copies do not come is about an earlier server, until this long after a change.
const UNSERVED_GRACE: Duration = Duration::from_millis(600);

/// An owner's word that a host may read its batches early, and send them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delegation {
    pub name: String,
    pub key: PublicKey,
    pub address: SocketAddrV4,
    pub expires: WallTime,
}

/// What a host credits a peer that it serves in place of a nearer post, or over a leg that is lopsided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fallback {
    /// Only what is safe on a lopsided route, so the peer is late.
    #[default]
    Late,
    /// Half the round trip, so the peer may be early, and flooding a post may pay.
    Halved,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FleetPlan {
    /// Any past [`MOST_POSTS`] are left out.
    pub posts: Vec<Delegation>,
    /// The most that is credited to a peer outside the venue file's pinned prefixes, and so the most that
    /// it can win with a router of its own.
    pub unlisted_credit: Duration,
    /// The most that a fleet with a host near most peers credits anyone, beyond the last link that the venue
    /// vouches for. No lie that gets past the survey, and no seat, wins more.
    pub dense_credit: Duration,
    pub fallback: Fallback,
    /// Any member may borrow these posts.
    pub lends: bool,
    /// The members among whose posts this node splits its keys. Most of them together could read early.
    pub lenders: Vec<String>,
}

impl Default for FleetPlan {
    fn default() -> Self {
        Self {
            posts: Vec::new(),
            unlisted_credit: Duration::from_millis(2),
            dense_credit: Duration::from_micros(1500),
            fallback: Fallback::Late,
            lends: false,
            lenders: Vec::new(),
        }
    }
}

pub(crate) struct Fleet<S: Suite> {
    secret: SecretKey,
    plan: FleetPlan,
    pub clock: ClockWatch,
    rng: ChaCha8Rng,
    posts: Vec<Outpost<S>>,
    /// By id. Empty until there has been a post.
    seats: Vec<Seat>,
    /// Peers to be looked at before their turn.
    stirred: BTreeSet<NodeId>,
    /// How far the lap of all peers has come.
    lap: usize,
    /// How many peers are late, by [`seat::Lateness`].
    late: [usize; 6],
    /// More than a few peers have yet to be tried by every post.
    is_searching: bool,
    /// More than a few have yet to be timed in full by their nearest.
    is_sounding: bool,
    is_dense: bool,
    probes_per_s: f64,
    /// The other members that have told this node of a fleet.
    pub other_fleets: usize,
    geometry: Geometry,
    /// For hails. It is drawn afresh with each plan, which shuts out a revoked post.
    fleet_key: [u8; 32],
    beats: usize,
    hauled: u64,
    tick_at: Instant,
    beat_at: Instant,
    wake: Instant,
    pub datagrams: VecDeque<(SocketAddrV4, Vec<u8>)>,
    pub haul: Option<Burst<S>>,
}

impl<S: Suite> Fleet<S> {
    pub fn new(now: Now, secret: SecretKey, seed: [u8; 32]) -> Self {
        Self {
            secret,
            plan: FleetPlan::default(),
            clock: ClockWatch::new(now),
            rng: ChaCha8Rng::from_seed(seed),
            posts: Vec::new(),
            seats: Vec::new(),
            stirred: BTreeSet::new(),
            lap: 0,
            late: [0; 6],
            is_searching: false,
            is_sounding: false,
            is_dense: false,
            probes_per_s: 0.0,
            other_fleets: 0,
            geometry: Geometry::default(),
            fleet_key: [0; 32],
            beats: 0,
            hauled: 0,
            tick_at: now.mono,
            beat_at: now.mono,
            wake: Instant::NEVER,
            datagrams: VecDeque::new(),
            haul: None,
        }
    }

    /// A post that is no longer in `plan` gets no further batch. One that is added to a node that
    /// `is_sending` changes nothing until it has timed its peers.
    pub fn set_plan(&mut self, now: Instant, context: &Context, plan: FleetPlan, is_sending: bool) {
        let is_same = |a: &Delegation, b: &Delegation| (a.key, a.address) == (b.key, b.address);
        let is_revoked = |post: &mut Outpost<S>| !plan.posts.iter().any(|it| is_same(it, &post.delegation));
        self.fleet_key = self.rng.random();
        for post in self.posts.extract_if(.., is_revoked) {
            self.geometry.forget(post.number);
            for seat in &mut self.seats {
                seat.grants.retain(now, |other| other != post.number);
                seat.search.forget(post.number);
                seat.placing.server.take_if(|server| *server == post.number);
            }
        }
        for delegation in &plan.posts {
            let is_free = |number: &PostNumber| self.posts.iter().all(|post| post.number != *number);
            let free = (0..MOST_POSTS as u8).map(PostNumber).find(is_free);
            match self.posts.iter_mut().find(|post| is_same(&post.delegation, delegation)) {
                Some(post) => post.delegation = delegation.clone(),
                None => {
                    let pair =
                        Pair::new::<S>(context.roster.name(), context.me, &self.secret, delegation.key);
                    self.posts.extend(free.map(|it| Outpost::new(it, delegation.clone(), pair, is_sending)));
                }
            }
        }
        self.plan = plan;
        if !self.posts.is_empty() || !self.seats.is_empty() {
            self.stir_all(now, context);
        }
    }

    fn stir(&mut self, now: Instant, peer: NodeId) {
        self.stirred.insert(peer);
        self.wake = self.wake.min(now + BUSY_TICK);
    }

    fn stir_all(&mut self, now: Instant, context: &Context) {
        self.seats.resize_with(context.peers.len(), Seat::default);
        (0..self.seats.len()).for_each(|index| self.stir(now, NodeId(index as u16)));
    }

    fn with_seat(&mut self, now: Instant, peer: NodeId, change: impl FnOnce(&mut Seat)) {
        if let Some(seat) = self.seats.get_mut(peer.index()) {
            change(seat);
            self.stir(now, peer);
        }
    }

    /// The peer has forgotten its leases.
    pub fn handle_new_session(&mut self, now: Instant, peer: NodeId) {
        self.with_seat(now, peer, |seat| seat.grants.begin_again());
    }

    pub fn handle_leased(&mut self, now: Instant, peer: NodeId, serial: u32, heard: &[u8]) {
        self.with_seat(now, peer, |seat| seat.grants.handle_leased(now, serial, heard));
    }

    /// Its post must be heard anew. Meanwhile a stand-in serves it, which is never sooner.
    pub fn handle_unserved(&mut self, now: Instant, peer: NodeId) {
        self.with_seat(now, peer, |seat| {
            let server = seat.placing.server.filter(|_| now >= seat.since + UNSERVED_GRACE);
            seat.grants.retain(now, |post| Some(post) != server);
        });
    }

    pub fn handle_bypass(&mut self, now: Instant, peer: NodeId) {
        self.with_seat(now, peer, |seat| seat.bypasses = true);
    }

    /// Does nothing unless `to` is the alias of a post.
    pub fn send_roster_note(&mut self, now: Instant, to: NodeId, note: &[u8]) {
        let post = self.posts.iter_mut().find(|post| post.number.alias() == to);
        if let Some(link) = post.and_then(|post| post.link.as_mut()) {
            link.send_roster_note(note);
            self.wake = self.wake.min(now + BUSY_TICK);
        }
    }

    /// From one of this node's own posts. None if it is not authentic.
    pub fn handle_datagram(
        &mut self,
        arrived: Now,
        context: &Context,
        number: PostNumber,
        datagram: &mut [u8],
        take_roster_note: impl FnOnce(Vec<u8>),
    ) -> Option<()> {
        let now = arrived.mono;
        let post = self.posts.iter_mut().find(|post| post.number == number)?;
        if is_handshake(datagram) {
            post.handle_answer(now, context, datagram).then_some(())?;
            for seat in &mut self.seats {
                seat.grants.retain(now, |other| other != number);
                seat.search.set_figure(number, None);
            }
            self.stir_all(now, context);
            return Some(());
        }
        let Datagram::Sealed(envelope) = Datagram::decode(datagram)? else { return None };
        match post.link.as_mut()?.open::<Pulse, Figure>(envelope, datagram)? {
            Heard::Sign(pulse) => {
                post.handle_pulse(arrived, pulse);
                pulse
                    .hailed
                    .into_iter()
                    .for_each(|(from, us)| self.geometry.set(PostNumber(from), number, us));
            }
            Heard::Entries(figures) => {
                for (peer, figure) in figures {
                    self.with_seat(now, peer, |seat| seat.search.set_figure(number, figure));
                }
            }
            Heard::RosterNote(note) => take_roster_note(note),
            Heard::Haul(_) | Heard::Ack => {}
        }
        Some(())
    }

    pub fn timeout(&self) -> Instant {
        self.wake
    }

    pub fn handle_timeout(&mut self, now: Now, context: &mut Context, estimator: &mut dyn Estimator) {
        if now.mono < self.wake {
            return;
        }
        self.seats.resize_with(context.peers.len(), Seat::default);
        if now.mono >= self.tick_at {
            self.tick_at = now.mono + TICK;
            self.tick(now, context, estimator);
        }
        self.review_some(now.mono, context, estimator);
        self.end_broken_detours();
        for post in &mut self.posts {
            let Some(link) = &mut post.link else { continue };
            link.flush(now.mono);
            while let Some(datagram) = link.poll_datagram() {
                self.datagrams.push_back((post.delegation.address, datagram));
            }
        }
        self.wake = if self.stirred.is_empty() { self.tick_at } else { now.mono + BUSY_TICK };
    }

    fn tick(&mut self, now: Now, context: &Context, estimator: &mut dyn Estimator) {
        let (clock, mut has_changed) = (self.clock.observe(now), false);
        let is_beat = now.mono >= self.beat_at;
        if is_beat {
            self.beat_at = now.mono + BEAT - TICK / 2;
            let timers = timers(self.is_searching).min(self.posts.len().max(1));
            self.probes_per_s = self.borrow_budget(estimator) / timers as f64;
        }
        self.beats += usize::from(is_beat);
        for place in 0..self.posts.len() {
            // It moves on at every other beat, so that a pulse which comes a little late misses no sibling.
            let sibling = self.posts[(place + self.beats / 2) % self.posts.len()].delegation.address;
            let detours = is_beat.then(|| self.detours_of(&self.posts[place]));
            let (introduction, post) =
                (Introduction { fleet_key: self.fleet_key, sibling }, &mut self.posts[place]);
            let standing = post.judge(now, clock, context.roster.rules().max_delay);
            has_changed |= std::mem::replace(&mut post.standing, standing) != standing;
            if standing == Standing::Expired {
                (post.link, post.pulse) = (None, None);
            }
            self.datagrams.extend(post.call(now.mono, &mut self.rng).map(|it| (post.delegation.address, it)));
            if let Some((link, detours)) = post.link.as_mut().zip(detours) {
                link.sign(Beat { sent: now.wall, probes_per_s: self.probes_per_s, introduction, detours });
            }
        }
        if has_changed {
            self.stir_all(now.mono, context);
        }
        self.go_on_with_lap(now.mono, context);
    }

    /// In probes a second at one router, for all the posts together.
    fn borrow_budget(&self, estimator: &mut dyn Estimator) -> f64 {
        // Posts go by their owner's findings, so it comes first.
        let is_lending = !self.posts.is_empty() && estimator.readiness() != Readiness::Surveying;
        let share = if is_lending { LENT_SHARE } else { 0.0 };
        let steady = estimator.lend(share, false);
        if !(self.is_searching || self.is_sounding) {
            return steady;
        }
        // Colluders can claim fleets that they do not have, so a newcomer's part is the least.
        estimator.lend(share, true).max(steady + NEW_FLEETS_POOL / (1 + self.other_fleets) as f64)
    }

    /// How long before its instant a batch must be booked, for every post to have it in time.
    pub fn lead(&self) -> Duration {
        self.posts
            .iter()
            .filter(|post| post.serves())
            .map(|post| post.lead() + HAUL_SLACK)
            .max()
            .unwrap_or_default()
    }

    /// Books the way of `batch` to each post that serves a peer, the one that needs it soonest first.
    pub fn load(&mut self, now: Now, me: NodeId, planner: &mut Planner, batch: &Batch, instant: Instant) {
        if self.posts.is_empty() || !self.clock.observe(now).is_trusted() {
            return;
        }
        let is_sent_to = |post: &&Outpost<S>| post.serves() && post.detoured_haul().is_none();
        let mut serving: Vec<_> = self.posts.iter().filter(is_sent_to).collect();
        let passes_on =
            |post: &Outpost<S>| self.posts.iter().any(|it| it.detour.is_some_and(|it| it.via == post.number));
        serving.sort_by_cached_key(|post| std::cmp::Reverse((passes_on(post), post.lead())));
        let link = |post: &&Outpost<S>| {
            Some(burst::Link { address: post.delegation.address, cipher: post.link.as_ref()?.send.clone() })
        };
        let links: Arc<[_]> = serving.iter().filter_map(link).map(Some).collect();
        let payload = |frames| {
            self.hauled += 1;
            Payload { lane: Lane::Body, counter: self.hauled, frames }
        };
        let payloads: Vec<_> = haul::load::<S>(batch, now.wall_at(instant), self.rng.random())
            .into_iter()
            .map(payload)
            .collect();
        let ways =
            (0..links.len()).flat_map(|post| (0..payloads.len()).map(move |part| (post, part))).collect();
        self.haul = haul::book(now.mono, me, planner, links, payloads, ways);
    }

    /// What a member needs in order to borrow this fleet. None unless it is for lending.
    pub fn loan(&self, borrower: NodeId) -> Option<Frame<'static>> {
        let fit = self.posts.iter().filter(|post| post.standing == Standing::Fit);
        let address = |post: &Outpost<S>| PostAddress {
            ip: post.delegation.address.ip().to_bits(),
            port: post.delegation.address.port(),
        };
        let posts: Vec<_> = fit.map(address).collect();
        let key = LoanKey::of(&self.fleet_key, borrower).0;
        (self.plan.lends && !posts.is_empty()).then_some(Frame::Lent { key, posts })
    }

    pub fn lends(&self) -> bool {
        self.plan.lends && !self.posts.is_empty()
    }
}
