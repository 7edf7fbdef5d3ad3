//! What every part of the core shares: who it is, who its peers are, and the frames on their way out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Roster};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::admission::cost::Cost;
use crate::admission::intake::{Intake, Source};
use crate::admission::ration::Rationer;
use crate::admission::spare_link::SpareLink;
use crate::admission::{Admission, Payer};
use crate::leaps::Leaps;
use crate::repair::patience::Patience;
use crate::session::seal::first_word;
use crate::status::Counters;
use crate::wire::{Frame, Release, RosterPrint};

const UNKNOWN_RTT: Duration = Duration::from_millis(400);
const LONGEST_REST: Duration = Duration::from_millis(500);
const MOST_REST_PER_RATION: Duration = Duration::from_millis(15);
const STAMP_TIME_BITS: u32 = 32;
const STAMP_LIFE: Duration = Duration::from_secs(5);

/// An outlying node's word that it lies `reach_us` from `host`. A reach of zero means that it is no guest.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Guest {
    pub host: NodeId,
    pub reach_us: u16,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Peer {
    /// It has shown that it receives at its address.
    pub up: bool,
    /// As in [`crate::PeerInfo`].
    pub other_wire: Option<u8>,
    pub locality: Option<NodeId>,
    pub guest: Guest,
    /// How long after the instant its copies land, if one of this node's posts serves it.
    pub post_landing_us: Option<u32>,
    /// Timed to the peer itself, so a liar can stretch it. It picks neighbours and timeouts, never a hold.
    rtt_us: Option<std::num::NonZeroU32>,
}

impl Peer {
    pub fn rtt(&self) -> Option<Duration> {
        self.rtt_us.map(|us| Duration::from_micros(us.get().into()))
    }
}

pub(crate) struct Context {
    pub me: NodeId,
    pub roster: Arc<Roster>,
    pub roster_print: RosterPrint,
    pub release: Release,
    /// How many blocks the tape has, once it has said.
    pub final_blocks: Option<u64>,
    /// The clerks in office, once the tape has said.
    pub bench: Vec<NodeId>,
    /// It has had time to reach its peers, so those that have no session are absent.
    pub has_greeted: bool,
    pub rng: ChaCha8Rng,
    pub counters: Counters,
    pub leaps: Leaps,
    pub admission: Admission,
    pub intake: Intake,
    /// How long datagrams are waiting here, or zero. A node that is behind sends less often.
    pub lag: Duration,
    pub rationer: Rationer,
    pub patience: Patience,
    /// By id. It never shrinks, so an id that was once valid stays in range.
    pub peers: Vec<Peer>,
    /// Changes whenever a peer's `up` does, or who serves it.
    pub peers_revision: u64,
    /// By id: the most that this host credits, or none if another serves the peer. Empty without posts.
    most_credit_us: Vec<Option<u32>>,
    /// How many of this node's posts must each get every batch.
    pub serving_posts: u32,
    /// The repair server's hold on it.
    pub link: SpareLink,
    pub outbox: VecDeque<(NodeId, Bytes)>,
    secret: [u8; 32],
}

impl Context {
    pub fn new(me: NodeId, roster: Arc<Roster>, link_mbit_s: u32, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        Self {
            me,
            peers: vec![Peer::default(); roster.id_limit().max(me.index() + 1)],
            roster,
            roster_print: RosterPrint::NONE,
            release: Release::THIS,
            final_blocks: None,
            bench: Vec::new(),
            has_greeted: false,
            secret: rng.random(),
            rng,
            counters: Counters::default(),
            leaps: Leaps::default(),
            admission: Admission::default(),
            intake: Intake::default(),
            lag: Duration::ZERO,
            rationer: Rationer::default(),
            patience: Patience::default(),
            peers_revision: 0,
            most_credit_us: Vec::new(),
            serving_posts: 0,
            link: SpareLink::new(link_mbit_s),
            outbox: VecDeque::new(),
        }
    }

    /// The wire in force. A node that knows of no block takes the roster's switch to have happened.
    pub fn venue_wire(&self) -> u8 {
        self.roster.wire().wire_after(self.final_blocks.unwrap_or(u64::MAX))
    }

    /// The wire to send. A node that is catching up may not speak the one that its old roster names.
    pub fn wire(&self) -> u8 {
        self.venue_wire().clamp(self.release.wire - 1, self.release.wire)
    }

    /// Whether the frames and lanes of wire 5 may be sent.
    pub fn has_wire_5(&self) -> bool {
        self.wire() >= 5
    }

    pub fn send(&mut self, to: NodeId, frame: &Frame<'_>) {
        if self.is_up(to) {
            self.outbox.push_back((to, frame.to_bytes()));
        }
    }

    pub fn send_to_all(&mut self, peers: impl IntoIterator<Item = NodeId>, frame: &Frame<'_>) {
        self.send_frames(peers, &frame.to_bytes());
    }

    pub fn send_frames(&mut self, peers: impl IntoIterator<Item = NodeId>, frames: &Bytes) {
        for to in peers {
            if self.is_up(to) {
                self.outbox.push_back((to, frames.clone()));
            }
        }
    }

    /// Whether `id` is a member, or may once have been.
    pub fn has_chain(&self, id: NodeId) -> bool {
        id.index() < self.peers.len()
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.peers.get(id.index()).is_some_and(|peer| peer.up)
    }

    pub fn rtt(&self, id: NodeId) -> Duration {
        self.peers[id.index()].rtt().unwrap_or(UNKNOWN_RTT)
    }

    /// How much longer than usual any answer may take. Peers' answers tell of that only after a second or two, and a
    /// node that is behind has the same flow to read as they have.
    pub fn slowness(&self) -> Duration {
        self.patience.extra().max(4 * self.lag)
    }

    /// The least that a node that is behind rests between rounds of rations. Digests follow it too. It rises
    /// steeply, so that these yield before orders are late. It then goes on rising, so that the nodes that are farthest
    /// behind have the least to do.
    pub fn rest(&self) -> Duration {
        (8 * self.lag).min(Duration::from_millis(100) + 2 * self.lag).min(LONGEST_REST)
    }

    /// The rest after a round of so many rations. Where many members publish, those are half of all datagrams,
    /// and only a rest that spans several of each one's batches saves any.
    pub fn rest_after(&self, rations: usize) -> Duration {
        ((2 * self.lag).min(MOST_REST_PER_RATION) * rations as u32).clamp(self.rest(), LONGEST_REST)
    }

    /// How long `id` should take to answer and be read, as the venue and this node now are.
    pub fn answer_time(&self, id: NodeId) -> Duration {
        self.rtt(id) + self.slowness() + self.intake.wait(Source::Control(id))
    }

    pub fn set_locality(&mut self, id: NodeId, locality: NodeId) {
        self.peers[id.index()].locality = Some(locality);
    }

    pub fn set_guest(&mut self, id: NodeId, guest: Guest) {
        self.peers[id.index()].guest = guest;
    }

    /// The most that this host credits `id`. None if it sends `id` no timed copies.
    pub fn most_credit(&self, id: NodeId) -> Option<Duration> {
        let most_us = self.most_credit_us.get(id.index()).map_or(Some(u32::MAX), |most_us| *most_us)?;
        self.is_up(id).then(|| Duration::from_micros(most_us.into()).min(self.roster.rules().max_delay))
    }

    pub fn set_most_credit(&mut self, id: NodeId, most_us: Option<u32>) {
        self.most_credit_us.resize(self.peers.len(), Some(u32::MAX));
        self.peers_revision +=
            u64::from(std::mem::replace(&mut self.most_credit_us[id.index()], most_us) != most_us);
    }

    pub fn peer_count(&self) -> usize {
        self.roster.ids().len().saturating_sub(1)
    }

    /// Up to `count` members other than this node, up or not.
    pub fn sample(&mut self, count: usize) -> Vec<NodeId> {
        let drawn = self.roster.ids().choose_multiple(&mut self.rng, count + 1);
        drawn.copied().filter(|&id| id != self.me).take(count).collect()
    }

    /// Up to `count` peers that have a session, however few of the members those are. While sessions are still being
    /// made it gives fewer, or the first peers to be up would be asked for everything.
    pub fn sample_up(&mut self, count: usize) -> Vec<NodeId> {
        if !self.has_greeted {
            return self.sample(count).into_iter().filter(|&id| self.is_up(id)).collect();
        }
        let up = Vec::from_iter(self.roster.ids().iter().copied().filter(|&id| self.is_up(id)));
        up.choose_multiple(&mut self.rng, count).copied().collect()
    }

    pub fn random_peer(&mut self) -> Option<NodeId> {
        (0..16)
            .find_map(|_| self.roster.ids().choose(&mut self.rng).copied().filter(|&id| self.is_up(id)))
            .or_else(|| self.has_greeted.then(|| self.sample_up(1))?.pop())
    }

    /// The other clerks in office, and how many of them make most of the clerks, with this node if it is one. They are the
    /// only peers that a venue needs to have running.
    pub fn most_clerks(&self) -> (Vec<NodeId>, usize) {
        let bench = if self.bench.is_empty() { self.roster.clerks() } else { &self.bench };
        let others = Vec::from_iter(bench.iter().copied().filter(|&id| id != self.me));
        (others, bench.len() / 2 + usize::from(!bench.contains(&self.me)))
    }

    /// `peer` has shown that it receives at its address, and holds a new session's key.
    pub fn handle_session(&mut self, peer: NodeId) {
        self.peers_revision += u64::from(!std::mem::replace(&mut self.peers[peer.index()].up, true));
        self.counters.sessions += 1;
    }

    pub fn payer(&self, id: NodeId) -> Payer {
        Payer { id, is_neighbour: false, members: self.roster.ids().len() }
    }

    /// Charges `peer` for work that it asks for, or says that it has asked too much.
    pub fn admit(&mut self, now: Instant, peer: NodeId, cost: Cost) -> bool {
        let payer = self.payer(peer);
        let is_allowed = self.admission.allows(now, payer, cost.account);
        if is_allowed {
            self.admission.charge(now, payer, cost);
        }
        self.counters.dropped_over_rate += u64::from(!is_allowed);
        is_allowed
    }

    /// A number that every member draws alike for these two, from the roster's seed.
    pub fn lot(&self, a: NodeId, b: NodeId) -> u64 {
        let pair = [a.min(b).0, a.max(b).0].map(u16::to_le_bytes);
        first_word(&blake3::keyed_hash(self.roster.seed(), pair.as_flattened()))
    }

    /// A number that nobody else can predict, the same for the same words until this node restarts.
    pub fn secret_word(&self, words: [u64; 3]) -> u64 {
        first_word(&blake3::keyed_hash(&self.secret, words.map(u64::to_le_bytes).as_flattened()))
    }

    /// The time, in a form that only `peer` can give back, and only for `purpose`.
    pub fn stamp(&self, now: Instant, peer: NodeId, purpose: u16) -> u64 {
        self.stamp_of(micros(now), peer, purpose)
    }

    fn stamp_of(&self, time_us: u32, peer: NodeId, purpose: u16) -> u64 {
        self.secret_word([time_us.into(), peer.0.into(), purpose.into()]) << STAMP_TIME_BITS
            | u64::from(time_us)
    }

    /// Takes a round trip from a stamp that came back. False if the stamp is stale or not this node's.
    pub fn handle_stamp(&mut self, now: Instant, peer: NodeId, purpose: u16, stamp: u64) -> bool {
        let rtt_us = stamp_age_us(now, stamp);
        let valid = Duration::from_micros(rtt_us.into()) < STAMP_LIFE
            && stamp == self.stamp_of(stamp as u32, peer, purpose);
        if valid {
            // It falls at once and rises slowly, so that one queue does not make a neighbour look far.
            let known = &mut self.peers[peer.index()].rtt_us;
            let ceiling = known.map_or(u32::MAX, |us| us.get() + us.get() / 8);
            *known = rtt_us.clamp(1, ceiling).try_into().ok();
        }
        valid
    }
}

pub(crate) fn stamp_age_us(now: Instant, stamp: u64) -> u32 {
    micros(now).wrapping_sub(stamp as u32)
}

fn micros(instant: Instant) -> u32 {
    (instant.as_nanos() / 1000) as u32
}

/// Two thirds of `count`, rounded up: any two such sets share a third.
pub(crate) fn quorum(count: usize) -> usize {
    count - count / 3
}
