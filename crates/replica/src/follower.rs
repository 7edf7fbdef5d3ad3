//! Decides whom a member gets its tape from.
//!
//! One peer is the **feed**, and sends each new entry unasked. Now and then, and soon if the feed is quiet, another
//! peer is **tried**. Whoever first brings the next entry becomes the feed. Entries are certified, so the worst that
//! a false feed can do is to be slow, and then it loses its place.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_tape::Rejection;
use evencast_types::{Instant, NodeId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Outbox;
use crate::feeder::LEASE;
use crate::note::Form;
use crate::transfer::{Piece, Transfer};
use crate::vetting::{Signers, VettedBrief};

/// How many members that are no clerks a node asks at once.
pub(crate) const OTHERS_CALLED: usize = 8;
const TRY_EVERY: Duration = Duration::from_secs(2);
const TRY_SOONEST: Duration = Duration::from_millis(100);
const MOST_TRIED: usize = 4;
/// How many of the nearest clerks, and of the nearest members, are tried more often than the rest.
const NEAR: usize = 3;
const SHUN_FOR: Duration = Duration::from_secs(10);
/// Beyond a round trip, how long an answer may take.
const ANSWER_TIME: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    pub id: NodeId,
    pub round_trip: Duration,
    pub is_clerk: bool,
}

pub(crate) struct Follower {
    /// The next block that this node needs.
    wanted: u64,
    /// The nearest first.
    peers: Vec<Peer>,
    feed: Option<Transfer>,
    tried: VecDeque<Transfer>,
    tries: usize,
    tried_at: Instant,
    /// When the tape last grew, and when it will seem to have stalled.
    grown_at: Instant,
    quiet_at: Instant,
    form: Form,
    shunned: BTreeMap<NodeId, Instant>,
    rng: ChaCha8Rng,
}

impl Follower {
    pub fn new(now: Instant, wanted: u64, seed: [u8; 32]) -> Self {
        Self {
            wanted,
            peers: Vec::new(),
            feed: None,
            tried: VecDeque::new(),
            tries: 0,
            tried_at: Instant::ZERO,
            grown_at: now,
            quiet_at: now,
            form: Form::Bare,
            shunned: BTreeMap::new(),
            rng: ChaCha8Rng::from_seed(seed),
        }
    }

    pub fn set_peers(&mut self, mut peers: Vec<Peer>) {
        peers.sort_unstable_by_key(|it| (it.round_trip, it.id));
        self.peers = peers;
    }

    pub fn peers(&self) -> &[Peer] {
        &self.peers
    }

    pub fn peer(&self, id: NodeId) -> Option<&Peer> {
        self.peers.iter().find(|it| it.id == id)
    }

    pub fn take_peers(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.peers)
    }

    pub fn feed(&self) -> Option<NodeId> {
        self.feed.as_ref().map(|it| it.peer)
    }

    /// Until the next entry is overdue, unless it already is.
    pub fn time_to_quiet(&self, now: Instant) -> Option<Duration> {
        (now < self.quiet_at).then(|| self.quiet_at - now)
    }

    /// The feed has sent something that follows a piece which has not come.
    pub fn has_hole(&self) -> bool {
        self.feed.as_ref().is_some_and(|it| it.has_hole(self.wanted))
    }

    pub fn has_more_to_ask(&self) -> bool {
        self.feed.iter().chain(&self.tried).any(Transfer::has_more_to_ask)
    }

    fn transfer(&mut self, peer: NodeId) -> Option<&mut Transfer> {
        self.feed.iter_mut().chain(&mut self.tried).find(|it| it.peer == peer)
    }

    pub fn handle_piece(&mut self, from: NodeId, piece: Piece<'_>) {
        let wanted = self.wanted;
        self.transfer(from).into_iter().for_each(move |it| it.handle_piece(wanted, piece.clone()));
    }

    pub fn handle_end(&mut self, now: Instant, from: NodeId, next: u64, will_feed: bool, out: &mut Outbox) {
        let (wanted, form, is_feed) = (self.wanted, self.form, self.feed() == Some(from));
        let Some(transfer) = self.transfer(from) else { return };
        transfer.claimed = next;
        let frontier = transfer.frontier(wanted);
        if transfer.handle_end() && next > frontier && (is_feed || frontier == wanted) {
            transfer.ask(now, wanted, form, is_feed, out);
            transfer.expect_bytes(transfer.bytes_to_come(wanted));
        } else if is_feed && next <= frontier && !will_feed {
            self.tried.extend(self.feed.take());
        }
        if is_feed && next <= frontier {
            self.form = Form::Bare;
        }
    }

    /// The copies of the next entry that have come, the feed's first.
    pub fn ready(&self) -> Vec<(NodeId, Form, Bytes)> {
        let ready = |it: &Transfer| it.ready(self.wanted).map(|(form, bytes)| (it.peer, form, bytes));
        self.feed.iter().chain(&self.tried).filter_map(ready).collect()
    }

    /// The brief that begins at block `first`, if that peer has given it.
    pub fn brief<S: Suite>(
        &mut self,
        peer: NodeId,
        first: u64,
        signers: Signers<'_>,
    ) -> Result<Option<Arc<VettedBrief>>, Rejection> {
        self.transfer(peer).map_or(Ok(None), |it| it.brief::<S>(first, signers))
    }

    /// Checks the long entries that are on their way. Returns a peer whose entry has failed.
    pub fn prove<S: Suite>(&mut self, signers: Signers<'_>) -> Option<(NodeId, Rejection)> {
        let mut transfers = self.feed.iter_mut().chain(&mut self.tried);
        transfers.find_map(|it| Some((it.peer, it.prove::<S>(self.wanted, signers).err()?)))
    }

    pub fn has_asked(&mut self, peer: NodeId) -> bool {
        self.transfer(peer).is_some()
    }

    /// The tape now ends before `wanted`, thanks to `source`, or else to this node's own clerk. The next entry is due
    /// within `patience`.
    pub fn advance(&mut self, now: Instant, wanted: u64, source: Option<NodeId>, patience: Duration) {
        (self.wanted, self.grown_at, self.quiet_at) = (wanted, now, now + patience);
        if source != self.feed() {
            let winner =
                self.tried.iter().position(|it| Some(it.peer) == source).and_then(|at| self.tried.remove(at));
            self.tried.extend(std::mem::replace(&mut self.feed, winner));
            self.feed.iter_mut().for_each(|feed| feed.asked_at = Instant::ZERO);
        }
        self.feed.iter_mut().chain(&mut self.tried).for_each(|it| it.forget_before(wanted));
        if source.is_none() {
            self.form = Form::Bare;
        }
    }

    /// The stream has not brought the next entry's batches, so peers are asked for them.
    pub fn want_batches(&mut self, now: Instant, out: &mut Outbox) {
        self.form = Form::Whole;
        let feed = self.feed();
        let mut has_asked = false;
        for transfer in self.feed.iter_mut().chain(&mut self.tried) {
            let has_it = transfer.ready(self.wanted).is_some();
            transfer.forget_briefs();
            if has_it && !std::mem::replace(&mut has_asked, true) {
                transfer.ask(now, self.wanted, Form::Whole, Some(transfer.peer) == feed, out);
            }
        }
    }

    /// The stream has the batches again. Whole entries come too slowly from afar to catch up with a busy tape.
    pub fn want_briefs(&mut self) {
        self.form = Form::Bare;
    }

    pub fn shun(&mut self, now: Instant, peer: NodeId) {
        self.shunned.insert(peer, now + SHUN_FOR);
        self.drop_source(peer);
    }

    pub fn drop_source(&mut self, peer: NodeId) {
        self.feed.take_if(|it| it.peer == peer);
        self.tried.retain(|it| it.peer != peer);
    }

    pub fn handle_timeout(&mut self, now: Instant, is_fed_here: bool, out: &mut Outbox) {
        self.tried.iter_mut().for_each(|it| it.ask_further(now, false, out));
        if let Some(feed) = &mut self.feed {
            feed.ask_further(now, true, out);
            let is_overdue =
                now >= feed.asked_at + feed.round_trip + ANSWER_TIME && feed.has_hole(self.wanted);
            if is_overdue || now >= feed.asked_at + LEASE / 3 {
                feed.ask(now, self.wanted, self.form, true, out);
            }
        }
        let is_served = now < self.quiet_at && (self.feed.is_some() || is_fed_here);
        // When the whole tape has stopped, nobody has more, and asking often would only load the clerks.
        let pause =
            if is_served { TRY_EVERY } else { ((now - self.grown_at) / 8).clamp(TRY_SOONEST, TRY_EVERY / 2) };
        if now >= self.tried_at + pause
            && let Some(peer) = self.pick(now)
        {
            self.tried_at = now;
            self.try_peer(now, peer, out);
        }
    }

    pub fn try_peer(&mut self, now: Instant, peer: Peer, out: &mut Outbox) {
        if self.transfer(peer.id).is_none() && !self.shunned.contains_key(&peer.id) {
            // One that is in the middle of a long entry keeps its place, but only one.
            let busy = self
                .tried
                .iter()
                .position(|it| now < it.asked_at + TRY_SOONEST + it.round_trip && it.has_hole(self.wanted));
            if self.tried.len() >= MOST_TRIED {
                self.tried.remove(usize::from(busy == Some(0)));
                self.tried.truncate(MOST_TRIED - 1);
            }
            self.tried.push_back(Transfer::new(peer.id, peer.round_trip));
        }
        let (wanted, form, is_feed) = (self.wanted, self.form, self.feed() == Some(peer.id));
        self.transfer(peer.id).into_iter().for_each(|it| it.ask(now, wanted, form, is_feed, out));
    }

    /// By turns: a near clerk, any clerk, a near member, and any member. Colluders can be nearest, but not win every lot.
    pub fn pick(&mut self, now: Instant) -> Option<Peer> {
        self.shunned.retain(|_, until| now < *until);
        let feed = self.feed();
        let mut free: Vec<_> = self
            .peers
            .iter()
            .filter(|it| Some(it.id) != feed && !self.shunned.contains_key(&it.id))
            .collect();
        let turn = self.tries % 4;
        if turn < 2 && free.iter().any(|it| it.is_clerk) {
            free.retain(|it| it.is_clerk);
        }
        let among = if turn.is_multiple_of(2) { NEAR.min(free.len()) } else { free.len() };
        let peer = **free[..among].choose(&mut self.rng)?;
        self.tries += 1;
        Some(peer)
    }

    /// Up to so many of the peers that fit, by lot.
    pub fn draw(&mut self, count: usize, fits: impl Fn(&Peer) -> bool) -> Vec<Peer> {
        let fitting = Vec::from_iter(self.peers.iter().copied().filter(fits));
        fitting.choose_multiple(&mut self.rng, count).copied().collect()
    }

    /// Every clerk that is up, and a few other members, in random order.
    pub fn sample(&mut self, others: usize) -> Vec<Peer> {
        let (mut sample, rest): (Vec<Peer>, Vec<Peer>) = self.peers.iter().partition(|it| it.is_clerk);
        let mut rng = ChaCha8Rng::from_seed(self.rng.random());
        sample.extend(rest.choose_multiple(&mut rng, others));
        sample.shuffle(&mut rng);
        sample
    }
}
