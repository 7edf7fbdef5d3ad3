//! Pings to random peers. Their answers list chain heads, a page at a time, and so catch whatever
//! near neighbours missed. Their silence shows that this node is cut off.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster, Sequence};
use rand::Rng;
use rand::seq::IteratorRandom;
use smallvec::SmallVec;

use crate::context::{Context, quorum};
use crate::crypto::Hash;
use crate::session::seal::first_word;
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::EMBARGO;
use crate::wire::fork::{Fork, ForkKind};
use crate::wire::{Frame, PAGE_HEADS, Ping, PrintedHead};

// These three add up to well under a second: the longest that a cut-off node can take to notice.
// Patience is looked at with each ping, so it is a little under two of their periods.
const PING_EVERY: Duration = Duration::from_millis(150);
const PING_PATIENCE: Duration = Duration::from_millis(290);
const ROLL_CALL_PATIENCE: Duration = Duration::from_millis(400);
const ROLL_CALL_SIZE: usize = 24;
const NO_PAGE: u16 = u16::MAX - 1;
/// A starting node compares each page with a quorum of this many peers.
const SWEEP_PEERS: usize = 12;
/// How long it waits for their answers. That doubles up to the second, so that a crowded start does not feed itself.
const SWEEP_PATIENCE: [Duration; 2] = [Duration::from_millis(400), Duration::from_millis(3200)];
const FORKS_PER_PONG: usize = 2;
/// With 15% lying, a third of so many peers lie once in 10,000 times.
const ROSTERS_COMPARED: usize = 64;
/// A ping this late shows that the node was paused.
const PAUSE: Duration = Duration::from_secs(1);

struct RollCall {
    absent: Vec<NodeId>,
    /// How many more must answer.
    needed: usize,
    until: Instant,
}

/// One page of heads, as a starting node has compared it so far.
#[derive(Clone, Default)]
struct Swept {
    answered: SmallVec<[NodeId; 8]>,
    outstanding: usize,
    patience: Duration,
    until: Instant,
}

pub(crate) struct AntiEntropy {
    next_ping: Instant,
    page: u16,
    /// Each ping's peer, page and time.
    unanswered: SmallVec<[(NodeId, u16, Instant); 4]>,
    /// A ping has gone unanswered since the last roll call began.
    is_worried: bool,
    roll_call: Option<RollCall>,
    pub cut_off: bool,
    /// Empty once every page has enough answers.
    sweep: Vec<Swept>,
    /// The last peers to answer, each with the print of its roster.
    rosters: VecDeque<(NodeId, u32)>,
    /// A third of those hold another roster.
    pub roster_differs: bool,
}

impl AntiEntropy {
    pub fn new(now: Instant, context: &mut Context) -> Self {
        Self {
            next_ping: now + PING_EVERY.mul_f32(context.rng.random()),
            page: context.rng.random_range(0..pages(context)),
            unanswered: SmallVec::new(),
            is_worried: false,
            roll_call: None,
            cut_off: false,
            sweep: vec![Swept::default(); pages(context).into()],
            rosters: VecDeque::new(),
            roster_differs: false,
        }
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweep.is_empty()
    }

    pub fn timeout(&self) -> Instant {
        self.next_ping
    }

    pub fn roll_call_deadline(&self) -> Option<Instant> {
        self.roll_call.as_ref().map(|call| call.until)
    }

    /// Every answer that came by the deadline has been read.
    pub fn fail_roll_call(&mut self) {
        (self.roll_call, self.cut_off) = (None, true);
    }

    pub fn handle_timeout<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
    ) {
        if now < self.next_ping {
            return;
        }
        let is_away = self.cut_off || self.is_sweeping() || now > self.next_ping + PAUSE;
        streams.present_since = streams.present_since.or(Some(now)).filter(|_| !is_away);
        let others = self.rosters.iter().filter(|&&(_, print)| print != context.roster_print).count();
        self.roster_differs = others > 0 && 3 * others >= context.peer_count().min(ROSTERS_COMPARED);
        self.next_ping = now + PING_EVERY;
        let waiting = self.unanswered.len();
        self.unanswered.retain(|&mut (.., sent)| now < sent + PING_PATIENCE);
        let peer = context.random_peer();
        self.is_worried |= self.cut_off || self.unanswered.len() < waiting || peer.is_none();
        if self.is_worried && self.roll_call.is_none() && !self.is_sweeping() && context.peer_count() > 0 {
            self.is_worried = false;
            let absent = context.sample(ROLL_CALL_SIZE);
            absent.iter().for_each(|&peer| time(now, context, peer));
            self.roll_call =
                Some(RollCall { needed: absent.len().div_ceil(3), absent, until: now + ROLL_CALL_PATIENCE });
        }
        if let Some(peer) = peer {
            self.page = (self.page + 1) % pages(context);
            ping(now, context, streams, peer, self.page);
            self.unanswered.push((peer, self.page, now));
        }
        self.continue_sweep(now, context, streams);
    }

    fn continue_sweep<L: Store>(&mut self, now: Instant, context: &mut Context, streams: &Streams<L>) {
        let needed = quorum(context.peer_count().min(SWEEP_PEERS));
        if self.sweep.iter().all(|swept| swept.answered.len() >= needed) {
            self.sweep = Vec::new();
        }
        let is_due =
            |swept: &Swept| swept.answered.len() < needed && (swept.outstanding == 0 || now >= swept.until);
        for (swept, page) in self.sweep.iter_mut().zip(0..).filter(|(swept, _)| is_due(swept)) {
            let mut peers = context.sample(SWEEP_PEERS);
            peers.retain(|peer| context.is_up(*peer) && !swept.answered.contains(peer));
            peers.truncate(needed + 1 - swept.answered.len());
            let [least, most] = SWEEP_PATIENCE;
            swept.patience = if swept.outstanding == 0 { least } else { (swept.patience * 2).min(most) };
            (swept.outstanding, swept.until) = (peers.len(), now + swept.patience);
            peers.into_iter().for_each(|peer| ping(now, context, streams, peer, page));
        }
    }

    /// What peers said before tells nothing of the roster that this node has just taken up.
    pub fn follow_roster(&mut self, context: &mut Context) {
        let mut hasher = blake3::Hasher::new_keyed(context.roster.seed());
        for member in context.roster.members() {
            hasher.update(&member.id.0.to_le_bytes());
            for key in &member.keys {
                hasher.update(&key.0);
            }
        }
        context.roster_print = first_word(&hasher.finalize()) as u32;
        self.rosters.clear();
        self.roster_differs = false;
    }

    /// Call it for a pong whose stamp holds.
    pub fn handle_pong(&mut self, peer: NodeId, Ping { page, roster, .. }: Ping) {
        if page != NO_PAGE {
            self.rosters.retain(|&(other, _)| other != peer);
            self.rosters.truncate(ROSTERS_COMPARED - 1);
            self.rosters.push_front((peer, roster));
        }
        if let Some(place) = self.unanswered.iter().position(|it| (it.0, it.1) == (peer, page)) {
            self.unanswered.remove(place);
        }
        if let Some(swept) = self.sweep.get_mut(usize::from(page)).filter(|it| !it.answered.contains(&peer)) {
            swept.answered.push(peer);
            swept.outstanding = swept.outstanding.saturating_sub(1);
        }
        if let Some(call) = &mut self.roll_call
            && let Some(place) = call.absent.iter().position(|&other| other == peer)
        {
            call.absent.swap_remove(place);
            call.needed -= 1;
            if call.needed == 0 {
                (self.roll_call, self.cut_off) = (None, false);
            }
        }
    }
}

fn pages(context: &Context) -> u16 {
    context.peers.len().div_ceil(PAGE_HEADS) as u16
}

pub(crate) fn page_ids(context: &Context, page: u16) -> Option<RangeInclusive<NodeId>> {
    let first = usize::from(page) * PAGE_HEADS;
    let end = (first + PAGE_HEADS).min(context.peers.len());
    (first < end).then(|| NodeId(first as u16)..=NodeId((end - 1) as u16))
}

fn ping<L: Store>(now: Instant, context: &mut Context, streams: &Streams<L>, peer: NodeId, page: u16) {
    let forks = page_ids(context, page).map_or(0, |ids| fork_checksum(&context.roster, streams, ids));
    let ping =
        Ping { stamp: context.stamp(now, peer, page), page, salt: context.rng.random(), forks, roster: 0 };
    context.send(peer, &Frame::Ping { ping });
}

/// A ping that asks for nothing but its answer.
pub(crate) fn time(now: Instant, context: &mut Context, peer: NodeId) {
    let ping = Ping { stamp: context.stamp(now, peer, NO_PAGE), page: NO_PAGE, salt: 0, forks: 0, roster: 0 };
    context.send(peer, &Frame::Ping { ping });
}

/// Nobody can check a proof against a member that has left, so those are not passed on.
fn live_forks<'a, L: Store>(
    roster: &'a Roster,
    streams: &'a Streams<L>,
    ids: RangeInclusive<NodeId>,
) -> impl Iterator<Item = (&'a NodeId, &'a Fork)> {
    streams.forks().range(ids).filter(|(id, _)| roster.member(**id).is_some())
}

fn fork_checksum<L: Store>(roster: &Roster, streams: &Streams<L>, ids: RangeInclusive<NodeId>) -> u64 {
    live_forks(roster, streams, ids).fold(0, |sum, (id, fork)| {
        let rank = match fork.kind() {
            ForkKind::Abandoned { resumed_at } => resumed_at.0,
            ForkKind::Equivocated => u64::MAX,
        };
        first_word(&blake3::hash([sum, id.0.into(), rank].map(u64::to_le_bytes).as_flattened()))
    })
}

/// Zero stands for no print: the head has moved on, but is not yet to be shown.
pub(crate) fn print(hash: &Hash, salt: u8) -> u32 {
    u32::from_le_bytes(hash.as_chunks().0[usize::from(salt % 8)]).max(1)
}

pub(crate) fn answer_ping<L: Store>(
    now: Instant,
    context: &mut Context,
    streams: &Streams<L>,
    to: NodeId,
    ping: Ping,
    locality: NodeId,
) {
    let mut heads = Vec::new();
    if let Some(ids) = page_ids(context, ping.page) {
        // Prints add up to a hash, which would let the asker fetch without waiting.
        let released =
            (ids.start().0..=ids.end().0).map(NodeId).map(|id| (id, streams.released(now, id, EMBARGO)));
        for (publisher, end) in released.filter(|&(_, end)| end > Sequence::ZERO) {
            let head = streams.head(publisher);
            heads.push(PrintedHead {
                publisher,
                end,
                print: if head.end == end { print(&head.hash, ping.salt) } else { 0 },
            });
        }
        if ping.forks != fork_checksum(&context.roster, streams, ids.clone()) {
            let forks = live_forks(&context.roster, streams, ids).map(|(_, fork)| Box::new(fork.clone()));
            for fork in forks.choose_multiple(&mut context.rng, FORKS_PER_PONG) {
                context.send(to, &Frame::Fork { fork });
            }
        }
    }
    context.send(to, &Frame::Pong { ping: Ping { roster: context.roster_print, ..ping }, locality, heads });
}
