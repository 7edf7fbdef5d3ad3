//! The owner's side of posts: its channels to them, and every batch's way there.

mod density;
mod detours;
mod feeding;
mod grants;
mod lending;
mod memory;
mod outpost;
mod review;
mod search;
mod sites;
mod summary;
mod ward;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_distance::{Estimator, Readiness};
use evencast_types::{Instant, NodeId, Now, PublicKey, WallTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::outpost::Outpost;
use self::search::timers;
use self::ward::Ward;
use super::channel::Heard;
use super::clock::{ClockWatch, micros, span_of};
use super::drift::own_gain_ns;
use super::handshake::{Pair, is_handshake};
use super::message::{Beat, Figure, Pulse};
use super::siblings::{Geometry, Introduction};
use super::unsealed::{is_note, whereabouts};
use super::{BEAT, Fitness, MOST_POSTS, PostNumber};
use crate::context::Context;
use crate::crypto::{SecretKey, Suite};
use crate::publish::burst::Burst;
use crate::wire::Datagram;

const TICK: Duration = Duration::from_millis(25);
/// While peers wait to be looked at, turns come this often. They are short, to spare the hand-over.
const BUSY_TICK: Duration = Duration::from_millis(1);
/// The part of its probe budget that an owner lends to its posts.
const LENT_SHARE: f64 = 0.6;
/// Probes a second at one router, shared by all the venue's fleets for as long as they place their peers.
const NEW_FLEETS_POOL: f64 = 8.0;
/// A post that is back has taken its peers again by then.
const RECOVERY: Duration = Duration::from_secs(30);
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
    /// The most that a fleet with a host near most peers credits anyone, beyond a short length that the venue
    /// vouches for. No lie, false fact or seat wins more than the two together. With none, a leg between two listed
    /// sites is credited only the lengths that the roster has for its two ends.
    pub dense_credit: Option<Duration>,
    pub fallback: Fallback,
    /// Any member may borrow these posts, and this node's own host.
    pub lends: bool,
    /// The members among whose posts this node splits its keys. Most of them together could read early.
    pub lenders: Vec<String>,
    /// In place of those, it takes whichever lenders the roster names.
    pub trusts_venue: bool,
}

impl Default for FleetPlan {
    fn default() -> Self {
        Self {
            posts: Vec::new(),
            unlisted_credit: Duration::from_millis(2),
            dense_credit: None,
            fallback: Fallback::Late,
            lends: false,
            lenders: Vec::new(),
            trusts_venue: false,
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
    wards: Vec<Ward>,
    /// Peers to be looked at before their turn.
    stirred: BTreeSet<NodeId>,
    /// How far the lap of all peers has come.
    lap: usize,
    /// How many peers are late, by [`ward::Lateness`].
    late: [usize; 6],
    /// More than a few peers have yet to be tried by every post.
    is_searching: bool,
    /// More than a few have yet to be timed in full by their nearest.
    is_sounding: bool,
    /// Those with no host near them.
    far_peers: usize,
    is_dense: bool,
    /// Timings or the roster have shown it to be, at some time.
    was_dense: bool,
    /// It is dense, and its hosts have timed most of the venue.
    pub serves_most: bool,
    /// A host is out, or makes its peers late by its clock, a queue or its own slowness.
    has_fault: bool,
    /// Some host has lately not done its part.
    pub is_ailing: bool,
    ails_until: Instant,
    probes_per_s: f64,
    /// The other members that have told this node of a fleet.
    pub other_fleets: usize,
    /// The deepest queue in the owner's own uplink since its last long calm, and how much of it comes and goes.
    pub own_queue: Duration,
    pub own_swing: Duration,
    /// While there is such a queue, how many of the owner's own peers no post has taken over.
    pub left_peers: usize,
    geometry: Geometry,
    /// For hails and loans. It changes only to shut out a post or the borrowers, since each must then learn it anew.
    fleet_key: [u8; 32],
    beats: usize,
    hauled: u64,
    tick_at: Instant,
    beat_at: Instant,
    wake: Instant,
    pub datagrams: VecDeque<(SocketAddrV4, Vec<u8>)>,
    pub hauls: VecDeque<Burst<S>>,
}

impl<S: Suite> Fleet<S> {
    pub fn new(now: Now, secret: SecretKey, seed: [u8; 32]) -> Self {
        Self {
            secret,
            plan: FleetPlan::default(),
            clock: ClockWatch::new(now),
            rng: ChaCha8Rng::from_seed(seed),
            posts: Vec::new(),
            wards: Vec::new(),
            stirred: BTreeSet::new(),
            lap: 0,
            late: [0; 6],
            is_searching: false,
            is_sounding: false,
            is_dense: false,
            was_dense: false,
            serves_most: false,
            has_fault: false,
            is_ailing: false,
            ails_until: Instant::ZERO,
            probes_per_s: 0.0,
            other_fleets: 0,
            own_queue: Duration::ZERO,
            own_swing: Duration::ZERO,
            left_peers: 0,
            far_peers: 0,
            geometry: Geometry::default(),
            fleet_key: [0; 32],
            beats: 0,
            hauled: 0,
            tick_at: now.mono,
            beat_at: now.mono,
            wake: Instant::NEVER,
            datagrams: VecDeque::new(),
            hauls: VecDeque::new(),
        }
    }

    /// A post that is no longer in `plan` gets no further batch. One that is added to a node that
    /// `is_sending` changes nothing until it has timed its peers.
    pub fn set_plan(&mut self, now: Instant, context: &Context, plan: FleetPlan, is_sending: bool) {
        let is_same = |a: &Delegation, b: &Delegation| (a.key, a.address) == (b.key, b.address);
        let is_revoked = |post: &mut Outpost<S>| !plan.posts.iter().any(|it| is_same(it, &post.delegation));
        let loses_a_post = self.posts.iter_mut().any(|it| it.standing == Fitness::Expired || is_revoked(it));
        let leaves_a_gap =
            self.posts.iter_mut().any(|it| (!it.is_joining || it.is_replacement) && is_revoked(it));
        let fresh_key = self.rng.random();
        if self.posts.is_empty() || loses_a_post || (self.plan.lends && !plan.lends) {
            self.fleet_key = fresh_key;
        }
        for post in self.posts.extract_if(.., is_revoked) {
            self.geometry.forget(post.number);
            for ward in &mut self.wards {
                ward.grants.retain(now, |other| other != post.number);
                ward.search.forget(post.number);
                ward.placing.server.take_if(|server| *server == post.number);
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
                    let mut post = free.map(|it| Outpost::new(now, it, delegation.clone(), pair, is_sending));
                    post.iter_mut().for_each(|post| post.is_replacement = leaves_a_gap);
                    self.posts.extend(post);
                }
            }
        }
        self.plan = plan;
        if !self.posts.is_empty() || !self.wards.is_empty() {
            self.stir_all(now, context);
        }
    }

    pub fn has_posts(&self) -> bool {
        !self.posts.is_empty()
    }

    fn post(&self, number: PostNumber) -> Option<&Outpost<S>> {
        self.posts.iter().find(|post| post.number == number)
    }

    fn stir(&mut self, now: Instant, peer: NodeId) {
        self.stirred.insert(peer);
        self.wake = self.wake.min(now + BUSY_TICK);
    }

    fn stir_all(&mut self, now: Instant, context: &Context) {
        self.wards.resize_with(context.peers.len(), Ward::default);
        (0..self.wards.len()).for_each(|index| self.stir(now, NodeId(index as u16)));
    }

    fn with_ward(&mut self, now: Instant, peer: NodeId, change: impl FnOnce(&mut Ward)) {
        if let Some(ward) = self.wards.get_mut(peer.index()) {
            change(ward);
            self.stir(now, peer);
        }
    }

    /// The peer has forgotten its leases.
    pub fn handle_new_session(&mut self, now: Instant, peer: NodeId) {
        self.with_ward(now, peer, |ward| ward.grants.begin_again());
    }

    pub fn handle_leased(&mut self, now: Instant, peer: NodeId, serial: u32, heard: &[u8]) {
        self.with_ward(now, peer, |ward| ward.grants.handle_leased(now, serial, heard));
    }

    /// Its post must be heard anew. Meanwhile a stand-in serves it, which is never sooner.
    pub fn handle_unserved(&mut self, now: Instant, peer: NodeId) {
        self.with_ward(now, peer, |ward| {
            let server = ward.placing.server.filter(|_| now >= ward.since + UNSERVED_GRACE);
            ward.grants.retain(now, |post| Some(post) != server);
        });
    }

    pub fn handle_bypass(&mut self, now: Instant, peer: NodeId) {
        self.with_ward(now, peer, |ward| ward.bypasses = true);
    }

    /// Does nothing unless `to` is the alias of a post.
    pub fn send_roster_note(&mut self, now: Instant, me: NodeId, to: NodeId, note: &[u8]) {
        let Some(post) = self.posts.iter_mut().find(|post| post.number.alias() == to) else { return };
        match (post.standing, &mut post.channel) {
            (Fitness::Expired, _) => {}
            (Fitness::Silent, _) | (_, None) => {
                self.datagrams.push_back((post.delegation.address, post.unsealed.wrap(me, note)));
            }
            (_, Some(channel)) => channel.send_roster_note(note),
        }
        self.wake = self.wake.min(now + BUSY_TICK);
    }

    /// Whether `datagram` proves to be from this post of the node's own. Nothing changes.
    pub fn is_from(&self, number: PostNumber, datagram: &[u8]) -> bool {
        self.post(number).is_some_and(|post| post.has_sent(datagram))
    }

    /// From one of this node's own posts. None if it is not authentic.
    pub fn handle_datagram(
        &mut self,
        arrived: Now,
        context: &Context,
        number: PostNumber,
        datagram: &mut [u8],
        mut take_roster_note: impl FnMut(PostNumber, Vec<u8>),
    ) -> Option<()> {
        let now = arrived.mono;
        if is_note(datagram) {
            // A post writes before it has been added too, which is no forgery.
            let note =
                self.posts.iter_mut().find_map(|it| Some((it.number, it.unsealed.unwrap(now, datagram)?)));
            note.into_iter().for_each(|(number, note)| take_roster_note(number, note));
            return Some(());
        }
        let post = self.posts.iter_mut().find(|post| post.number == number)?;
        if is_handshake(datagram) {
            post.handle_answer(now, context, datagram).then_some(())?;
            for ward in &mut self.wards {
                ward.grants.retain(now, |other| other != number);
                ward.search.set_figure(number, Figure::default());
            }
            self.stir_all(now, context);
            return Some(());
        }
        let Datagram::Sealed(envelope) = Datagram::decode(datagram)? else { return None };
        match post.channel.as_mut()?.open::<Pulse, Figure>(envelope, datagram)? {
            Heard::Sign(pulse) => {
                post.handle_pulse(arrived, pulse, self.clock.checks);
                pulse
                    .hailed
                    .into_iter()
                    .for_each(|(from, us)| self.geometry.set(PostNumber(from), number, us));
            }
            Heard::Entries(figures) => {
                for (peer, figure) in figures {
                    self.with_ward(now, peer, |ward| ward.search.set_figure(number, figure));
                }
            }
            Heard::RosterNote(note) => take_roster_note(number, note),
            Heard::Haul(_) | Heard::Ack => {}
        }
        Some(())
    }

    pub fn timeout(&self) -> Instant {
        self.wake
    }

    pub fn handle_timeout(&mut self, now: Now, context: &mut Context, estimator: &mut dyn Estimator) {
        self.heed_own_step(now);
        if now.mono < self.wake {
            return;
        }
        self.wards.resize_with(context.peers.len(), Ward::default);
        if now.mono >= self.tick_at {
            // Nobody must be able to time a queue to fall between beats.
            self.tick_at = now.mono + TICK.mul_f64(self.rng.random_range(0.8..1.0));
            self.tick(now, context, estimator);
        }
        self.review_some(now.mono, context, estimator);
        self.end_broken_detours();
        context.serving_posts = self.serving_posts() as u32;
        for post in &mut self.posts {
            let Some(channel) = &mut post.channel else { continue };
            channel.flush(now.mono);
            while let Some(datagram) = channel.poll_datagram() {
                self.datagrams.push_back((post.delegation.address, datagram));
            }
        }
        self.wake = if self.stirred.is_empty() { self.tick_at } else { now.mono + BUSY_TICK };
    }

    fn tick(&mut self, now: Now, context: &Context, estimator: &mut dyn Estimator) {
        self.follow_clocks();
        let (clock, mut has_changed) = (self.clock.observe(now), false);
        let is_beat = now.mono >= self.beat_at;
        if is_beat {
            self.beat_at = now.mono + BEAT - TICK * 3 / 4;
            let timers = timers(self.is_searching).min(self.posts.len().max(1));
            self.probes_per_s = self.borrow_budget(estimator) / timers as f64;
        }
        self.beats += usize::from(is_beat);
        // One post's host must not be able to have itself fed sooner.
        let surging = self.posts.iter().filter(|post| post.is_surging()).count();
        let are_most_surging = surging > 1 && surging * 2 > self.posts.len();
        for place in 0..self.posts.len() {
            // It moves on at every other beat, so that a pulse which comes a little late misses no sibling.
            let sibling = self.posts[(place + self.beats / 2) % self.posts.len()].delegation.address;
            let detours = is_beat.then(|| self.detours_of(&self.posts[place]));
            let (introduction, post) =
                (Introduction { fleet_key: self.fleet_key, sibling }, &mut self.posts[place]);
            post.swing = self.own_swing;
            post.follow_surge(now.mono, are_most_surging);
            has_changed |= post.judge(now, clock, context.roster.rules().max_delay);
            let (standing, ahead_us) = (post.standing, micros(span_of(post.moved_ns)));
            if standing == Fitness::Expired {
                (post.channel, post.pulse) = (None, None);
            }
            if let Some(call) = post.call(now.mono, &mut self.rng) {
                let me = context.roster.member(context.me).filter(|_| context.roster.has_signers());
                let note = me.map(|me| post.unsealed.wrap(me.id, &whereabouts(me.address)));
                self.datagrams.extend([call].into_iter().chain(note).map(|it| (post.delegation.address, it)));
            }
            if let Some((channel, detours)) = post.channel.as_mut().zip(detours) {
                let (sent, probes_per_s) = (now.wall, self.probes_per_s);
                channel.sign(Beat { sent, probes_per_s, introduction, detours, standing, ahead_us });
            }
        }
        if has_changed {
            self.stir_all(now.mono, context);
        }
        self.has_fault = self.finds_fault(now.mono);
        let own_peers = context.roster.ids().iter().filter(|&&peer| context.most_credit(peer).is_some());
        self.left_peers = if self.own_queue.is_zero() { 0 } else { own_peers.count() };
        if self.finds_ailment() {
            self.ails_until = now.mono + RECOVERY;
        }
        self.is_ailing = now.mono < self.ails_until;
        self.go_on_with_lap(now.mono, context);
    }

    /// The delays would show a step back only after a second, in which the posts' peers would be early.
    fn heed_own_step(&mut self, now: Now) {
        self.clock.observe(now);
        let loss_ns = self.clock.take_loss_ns();
        for post in self.posts.iter_mut().take_while(|_| loss_ns != 0) {
            if post.handle_owners_step(now.mono, loss_ns) {
                (self.wake, self.tick_at, self.beat_at) = (now.mono, now.mono, now.mono);
            }
        }
    }

    /// Whichever host has moved ahead waits for the rest. If the owner has fallen behind, all its posts wait for it.
    fn follow_clocks(&mut self) {
        if self.posts.is_empty() {
            return;
        }
        let heard = self.posts.iter().filter(|post| post.standing != Fitness::Silent);
        let own_ns = own_gain_ns(heard.map(|post| post.drift.moved_ns())).max(0);
        self.clock.moved_us = micros(span_of(own_ns));
        self.posts.iter_mut().for_each(|post| post.moved_ns = post.drift.moved_ns().saturating_add(own_ns));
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
}
