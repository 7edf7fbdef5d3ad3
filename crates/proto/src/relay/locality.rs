//! Where this node lies among its peers, which it tells publishers so that they can group it for relaying.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::seq::IndexedRandom;

use crate::context::{Context, Guest};
use crate::repair::anti_entropy::time;
use crate::wire::Frame;

/// Peers within this round trip share a metro.
pub(crate) const METRO_RTT: Duration = Duration::from_millis(3);
/// The farthest that a guest may lie from its host, one way. A group's shards go that much earlier.
pub(crate) const LONGEST_REACH: Duration = Duration::from_micros(3500);
/// A node with fewer peers than this in its metro looks for a host.
const METRO_PEERS: usize = 12;
/// A handshake in a busy start can read this much too long, so peers up to here are timed again.
const DOUBTFUL_RTT: Duration = Duration::from_millis(30);
const RETIMED_PER_REVIEW: usize = 24;
/// Reviews come this often until this many in a row have agreed.
const EAGER_REVIEW_EVERY: Duration = Duration::from_millis(500);
const EAGER_REVIEWS: u8 = 8;
/// How many must agree before it is told to every peer.
const AGREEING_REVIEWS: u8 = 3;
const REVIEW_EVERY: Duration = Duration::from_secs(30);
const STATUSES_PER_TURN: usize = 128;
const TURN: Duration = Duration::from_millis(10);

pub(crate) struct Locality {
    /// The member with the lowest lot in this metro, so that all in it come to the same name.
    lowest: (u64, NodeId),
    announced: Option<(NodeId, Guest)>,
    /// How far through the roster an announcement has come.
    told: Option<usize>,
    due: Instant,
    reviewed: Option<(NodeId, Guest)>,
    agreeing: u8,
    /// Its relays have starved this node.
    has_famine: bool,
}

impl Locality {
    pub fn new(now: Instant, context: &Context) -> Self {
        let me = context.me;
        Self {
            lowest: (context.lot(me, me), me),
            announced: None,
            told: None,
            due: now + EAGER_REVIEW_EVERY,
            reviewed: None,
            agreeing: 0,
            has_famine: false,
        }
    }

    pub fn name(&self) -> NodeId {
        self.lowest.1
    }

    pub fn is_announced(&self) -> bool {
        self.announced.is_some()
    }

    /// Call it when `peer`'s round trip has been measured.
    pub fn consider(&mut self, now: Instant, context: &Context, peer: NodeId) {
        if context.rtt(peer) <= METRO_RTT && (context.lot(peer, peer), peer) < self.lowest {
            self.lowest = (context.lot(peer, peer), peer);
            self.due = self.due.min(now + EAGER_REVIEW_EVERY);
        }
    }

    /// From now on, whoever is told this node's locality is also asked for insurance.
    pub fn announce_famine(&mut self, now: Instant) {
        (self.has_famine, self.told, self.due) = (true, Some(0), now);
    }

    pub fn tell(&self, context: &mut Context, peers: impl IntoIterator<Item = NodeId>) {
        let Guest { host, reach_us } = self.announced.map(|(_, guest)| guest).unwrap_or_default();
        let mut frames = Vec::new();
        Frame::Status { locality: self.name() }.encode(&mut frames);
        Frame::Guest { host, reach_us }.encode(&mut frames);
        if self.has_famine {
            Frame::Insure {}.encode(&mut frames);
        }
        context.send_frames(peers, &frames.into());
    }

    pub fn timeout(&self) -> Instant {
        self.due
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        if now < self.due {
            return;
        }
        if self.told.is_none() {
            let news = (self.name(), self.find_host(context).unwrap_or_default());
            self.agreeing =
                if self.reviewed.replace(news) == Some(news) { self.agreeing.saturating_add(1) } else { 1 };
            if self.agreeing >= AGREEING_REVIEWS && self.announced.replace(news) != Some(news) {
                self.told = Some(0);
            }
            self.retime(now, context);
        }
        let next = context.roster.ids().iter().skip(self.told.unwrap_or(usize::MAX));
        let next: Vec<_> = next.take(STATUSES_PER_TURN).copied().collect();
        self.told = self.told.filter(|_| !next.is_empty()).map(|told| told + next.len());
        let pause = if self.agreeing < EAGER_REVIEWS { EAGER_REVIEW_EVERY } else { REVIEW_EVERY };
        self.due = now + if self.told.is_some() { TURN } else { pause };
        self.tell(context, next);
    }

    /// Pings the peers that would matter if they proved to be in this metro: those that would give it
    /// its name, and, while it seems small, some of the rest.
    fn retime(&self, now: Instant, context: &mut Context) {
        let is_close = |id: &NodeId| context.is_up(*id) && context.rtt(*id) <= DOUBTFUL_RTT;
        let close = context.roster.ids().iter().copied().filter(is_close);
        let (metro, mut doubtful): (Vec<_>, Vec<_>) = close.partition(|&id| context.rtt(id) <= METRO_RTT);
        doubtful.sort_by_key(|&id| context.rtt(id));
        let would_name = |id: &NodeId| (context.lot(*id, *id), *id) < self.lowest;
        let mut chosen: Vec<_> =
            doubtful.iter().copied().filter(would_name).take(2 * RETIMED_PER_REVIEW).collect();
        if metro.len() < 2 * METRO_PEERS {
            chosen.extend(doubtful.iter().take(RETIMED_PER_REVIEW));
        }
        for &peer in chosen.choose_multiple(&mut context.rng, RETIMED_PER_REVIEW) {
            time(now, context, peer);
        }
    }

    /// A peer in the nearest crowd, if this node is in no crowd itself.
    fn find_host(&self, context: &Context) -> Option<Guest> {
        let reachable = |&(rtt, id): &(Duration, NodeId)| context.is_up(id) && rtt <= 2 * LONGEST_REACH;
        let mut near: Vec<_> =
            context.roster.ids().iter().map(|&id| (context.rtt(id), id)).filter(reachable).collect();
        near.sort_unstable();
        if near.get(METRO_PEERS - 1)?.0 <= METRO_RTT {
            return None;
        }
        // A host that still serves is kept, since each change is told to every peer.
        let serves = |guest: &Guest| guest.reach_us > 0 && near.iter().any(|&(_, id)| id == guest.host);
        self.reviewed.map(|(_, guest)| guest).filter(serves).or_else(|| {
            let &(rtt, host) = near.get(METRO_PEERS + METRO_PEERS / 3)?;
            Some(Guest { host, reach_us: (rtt / 2).as_micros() as u16 })
        })
    }
}
