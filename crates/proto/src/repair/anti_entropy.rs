//! Pings to random peers. Their answers list chain heads, a page at a time, and so catch whatever
//! near neighbours missed. Their silence puts this node's `contact` in doubt.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster, Sequence};
use rand::Rng;
use rand::seq::IteratorRandom;
use smallvec::SmallVec;

use crate::context::{Context, quorum, stamp_age_us};
use crate::crypto::Hash;
use crate::repair::contact::Contact;
use crate::repair::roster_check::RosterCheck;
use crate::session::seal::first_word;
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::EMBARGO;
use crate::wire::fork::{Fork, ForkKind};
use crate::wire::{Frame, PAGE_HEADS, Ping, PrintedHead};

pub(super) const PING_EVERY: Duration = Duration::from_millis(150);
/// However high ids go, every page that has a member is compared within so many pings.
const CYCLE_PINGS: usize = 10;
/// An answer that takes longer than so many pings is taken to be lost.
const MOST_DRAWN: usize = 64;
pub(crate) const NO_PAGE: u16 = u16::MAX - 1;
/// A starting node compares each page with two thirds of this many peers that hold its roster, or with as many as answer
/// in time. That only tells it what to fetch. Its opening on the tape proves that it has caught up.
const SWEEP_PEERS: usize = 12;
/// How long it waits for their answers. That doubles up to the second, so that a crowded start does not feed itself.
const SWEEP_PATIENCE: [Duration; 2] = [Duration::from_millis(400), Duration::from_millis(3200)];
const FORKS_PER_PONG: usize = 2;
const GREETING: Duration = Duration::from_secs(1);
const GREETING_EACH: Duration = Duration::from_millis(1);
/// A ping this late shows that the node was paused.
pub(super) const PAUSE: Duration = Duration::from_secs(1);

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
    /// The pages that have members, the next first. Empty while the turn of every page comes soon enough.
    member_pages: VecDeque<u16>,
    /// The last peers to be drawn for a ping, until they answer, however late.
    drawn: VecDeque<NodeId>,
    contact: Contact,
    /// Until then a starting node may not have had time to reach its peers.
    greets_until: Instant,
    /// Empty once every page has enough answers.
    sweep: Vec<Swept>,
    /// From then on one answer is enough. None until the first has come.
    sweeps_until: Option<Instant>,
    pub rosters: RosterCheck,
}

impl AntiEntropy {
    pub fn new(now: Instant, context: &mut Context) -> Self {
        Self {
            next_ping: now + PING_EVERY.mul_f32(context.rng.random()),
            page: context.rng.random_range(0..pages(context)),
            member_pages: VecDeque::new(),
            drawn: VecDeque::new(),
            contact: Contact::default(),
            greets_until: now + greeting(context),
            sweeps_until: None,
            sweep: vec![Swept::default(); pages(context).into()],
            rosters: RosterCheck::new(now),
        }
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweep.is_empty()
    }

    pub fn timeout(&self) -> Instant {
        self.next_ping
    }

    pub fn is_cut_off(&self) -> bool {
        self.contact.cut_off
    }

    /// Datagrams are waiting `unread` for this long before they are read.
    pub fn handle_timeout<L: Store>(
        &mut self,
        now: Instant,
        unread: Duration,
        context: &mut Context,
        streams: &mut Streams<L>,
    ) {
        if now < self.next_ping {
            return;
        }
        let is_away = self.is_cut_off() || self.is_sweeping() || now > self.next_ping + PAUSE;
        streams.present_since = streams.present_since.or(Some(now)).filter(|_| !is_away);
        self.rosters.review(now - unread, context);
        context.has_greeted = now >= self.greets_until;
        let peer = context.random_peer();
        if context.peer_count() == 0 {
            self.contact = Contact::default();
        } else if self.is_sweeping() && !context.has_greeted {
            self.contact.judge_greeting(now - unread);
            self.contact.handle_ping(now, peer.unwrap_or(context.me));
        } else {
            self.contact.judge(now, now - self.next_ping, unread, context);
            self.contact.handle_ping(now, peer.unwrap_or(context.me));
        }
        // Small delays must not add up, or the notice of a cut would be late by their sum.
        self.next_ping = (self.next_ping + PING_EVERY).max(now + PING_EVERY / 2);
        if let Some(peer) = peer {
            self.page = (self.page + 1) % pages(context);
            ping(now, context, streams, peer, self.page);
            self.drawn.push_back(peer);
            self.rosters.handle_ping(now, peer);
        }
        self.drawn.drain(..self.drawn.len().saturating_sub(MOST_DRAWN));
        self.compare_member_pages(now, context, streams);
        self.continue_sweep(now, context, streams);
    }

    /// A node that is behind has enough to read, and one that starts compares every page anyway.
    fn compare_member_pages<L: Store>(&mut self, now: Instant, context: &mut Context, streams: &Streams<L>) {
        if self.is_sweeping() || !context.lag.is_zero() {
            return;
        }
        for _ in 0..self.member_pages.len().div_ceil(CYCLE_PINGS) {
            let Some(peer) = context.random_peer() else { return };
            ping(now, context, streams, peer, self.member_pages[0]);
            self.member_pages.rotate_left(1);
        }
    }

    fn continue_sweep<L: Store>(&mut self, now: Instant, context: &mut Context, streams: &Streams<L>) {
        let is_over = self.sweeps_until.is_some_and(|it| now >= it + context.slowness());
        let needed = quorum(context.peer_count().min(if is_over { 1 } else { SWEEP_PEERS }));
        if self.sweep.iter().all(|swept| swept.answered.len() >= needed)
            && self.is_sweeping()
            && self.rosters.passes(now, context)
        {
            (self.sweep, context.roster_print.is_sure) = (Vec::new(), true);
        }
        let is_due =
            |swept: &Swept| swept.answered.len() < needed && (swept.outstanding == 0 || now >= swept.until);
        for (swept, page) in self.sweep.iter_mut().zip(0..).filter(|(swept, _)| is_due(swept)) {
            let mut peers = context.sample_up(SWEEP_PEERS);
            peers.retain(|peer| !swept.answered.contains(peer));
            peers.truncate(needed + 1 - swept.answered.len());
            let [least, most] = SWEEP_PATIENCE;
            swept.patience = if swept.outstanding == 0 { least } else { (swept.patience * 2).min(most) };
            (swept.outstanding, swept.until) = (peers.len(), now + swept.patience);
            peers.into_iter().for_each(|peer| ping(now, context, streams, peer, page));
        }
    }

    /// A node that has yet to start compares every chain again, with the members that it now knows.
    pub fn follow_roster(&mut self, context: &mut Context, has_started: bool) {
        let before = context.roster_print.members;
        let ids = context.roster.ids().iter().filter(|_| usize::from(pages(context)) > CYCLE_PINGS);
        self.member_pages =
            BTreeSet::from_iter(ids.map(|id| (id.index() / PAGE_HEADS) as u16)).into_iter().collect();
        self.rosters.follow_roster(context);
        if !has_started && context.roster_print.members != before {
            (self.sweep, context.roster_print.is_sure) =
                (vec![Swept::default(); pages(context).into()], false);
            self.sweeps_until = None;
        }
    }

    /// Call it for a pong whose stamp holds.
    pub fn handle_pong(&mut self, now: Instant, context: &mut Context, peer: NodeId, ping: Ping) {
        let Ping { page, roster, stamp, .. } = ping;
        let round_trip = Duration::from_micros(stamp_age_us(now, stamp).into());
        self.contact.handle_pong(now, peer, round_trip);
        // A peer can send one answer many times. A ping for no page passes its backlog.
        if let Some(place) = self.drawn.iter().position(|&drawn| drawn == peer && page != NO_PAGE) {
            self.drawn.remove(place);
            context.patience.handle_answer(peer, round_trip.saturating_sub(context.rtt(peer)));
        }
        if page != NO_PAGE {
            self.rosters.handle_pong(peer, roster);
        }
        if let Some(swept) = self.sweep.get_mut(usize::from(page)).filter(|it| !it.answered.contains(&peer))
            && roster.members == context.roster_print.members
        {
            swept.answered.push(peer);
            self.sweeps_until.get_or_insert(now + greeting(context));
            swept.outstanding = swept.outstanding.saturating_sub(1);
        }
    }
}

/// How long a starting node may take to reach its peers.
fn greeting(context: &Context) -> Duration {
    GREETING + GREETING_EACH * context.peer_count() as u32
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
    let ping = Ping {
        stamp: context.stamp(now, peer, page),
        page,
        salt: context.rng.random(),
        forks,
        roster: context.roster_print,
    };
    context.send(peer, &Frame::Ping { ping });
}

/// A ping that asks for nothing but its answer.
pub(crate) fn time(now: Instant, context: &mut Context, peer: NodeId) {
    let ping = Ping {
        stamp: context.stamp(now, peer, NO_PAGE),
        page: NO_PAGE,
        salt: 0,
        forks: 0,
        roster: context.roster_print,
    };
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
