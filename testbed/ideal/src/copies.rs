//! How much of the tape each node has. It stands in for the replica, and is as slow where the node's stream lacks batches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use evencast_proto::{Core, Final, FinalPlace, Store, Suite};
use evencast_types::{Instant, NodeId};

use crate::reel::Reel;
use crate::{Venue, reaches};

/// A replica waits so long for its stream, before it fetches batches too.
const STREAM_PATIENCE: Duration = Duration::from_millis(100);
/// A node with no backlog that gets a stretch this soon is taken to have its batches. A look in 4,000 logs would cost too much.
const FRESH_FOR: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Besides the clerks, a node asks so many members in one step.
const OTHERS_ASKED: usize = 8;

#[derive(Clone, Default)]
struct Copy {
    /// The checkpoint that it has started from, and how many stretches it has reached.
    base: usize,
    length: usize,
    /// How many stretches its clerk has voted on, and so holds.
    voted: usize,
    /// Its process has been told what its disk held.
    has_replayed: bool,
    lacking_since: Option<Instant>,
    /// When it may next look at the tape's end.
    look_at: Instant,
    /// What it was told in the last step: a cut or a replay, and then these stretches.
    told: (Option<Box<Final>>, Range<usize>),
}

#[derive(Default)]
pub struct Copies {
    by_node: Vec<Copy>,
    steps: usize,
}

impl Copies {
    fn of(&mut self, node: NodeId) -> &mut Copy {
        self.by_node.resize(self.by_node.len().max(node.index() + 1), Copy::default());
        &mut self.by_node[node.index()]
    }

    pub fn is_level(&self, node: NodeId, reel: &Reel) -> bool {
        self.by_node.get(node.index()).is_some_and(|it| it.has_replayed && it.length == reel.len())
    }

    pub fn length(&self, node: NodeId) -> usize {
        self.by_node.get(node.index()).map_or(0, |it| it.length)
    }

    pub fn are_empty(&self) -> bool {
        self.by_node.iter().all(|it| it.length.max(it.voted) == 0)
    }

    pub fn handle_start(&mut self, node: NodeId) {
        let copy = self.of(node);
        (copy.has_replayed, copy.lacking_since) = (false, None);
    }

    pub fn cut(&mut self, node: NodeId, length: usize) {
        let copy = self.of(node);
        (copy.length, copy.voted) = (copy.length.min(length), copy.voted.min(length));
    }

    /// `voters` have just made the last stretch final. True if any node has news.
    pub fn step(
        &mut self,
        now: Instant,
        venue: &impl Venue,
        reel: &Reel,
        voters: &[NodeId],
        bytes_per_s: f64,
    ) -> bool {
        self.steps += 1;
        self.by_node.iter_mut().for_each(|copy| copy.told = (None, 0..0));
        voters.iter().for_each(|&node| self.of(node).voted = reel.len());
        for &node in voters.iter().chain(venue.roster().ids().iter().filter(|it| !voters.contains(it))) {
            let Some(core) = venue.core(node).filter(|it| it.store().has_room()) else { continue };
            let voted = self.of(node).voted;
            if !self.of(node).has_replayed {
                self.of(node).replay(core.store(), reel);
            } else if self.length(node) < voted {
                self.of(node).follow(now, core, reel, (0, voted), bytes_per_s);
            } else if let Some(&Copy { base, length, .. }) = self.source_for(node, venue) {
                self.of(node).follow(
                    now,
                    core,
                    reel,
                    (base.max(reel.oldest_kept(length)), length),
                    bytes_per_s,
                );
            }
        }
        self.by_node.iter().any(|it| it.told.0.is_some() || !it.told.1.is_empty())
    }

    fn source_for(&self, node: NodeId, venue: &impl Venue) -> Option<&Copy> {
        let (roster, first) = (venue.roster(), node.index() + self.steps * OTHERS_ASKED);
        let others = (first..first + OTHERS_ASKED).map(|at| roster.ids()[at % roster.ids().len()]);
        let has_more = |&peer: &NodeId| {
            self.length(peer) > self.length(node) && venue.core(peer).is_some() && reaches(venue, node, peer)
        };
        let peer = roster.clerks().iter().copied().chain(others).find(has_more)?;
        Some(&self.by_node[peer.index()]).filter(|it| it.has_replayed)
    }

    pub fn news_for<'a>(&'a self, node: NodeId, reel: &'a Reel) -> impl Iterator<Item = &'a Final> {
        self.by_node.get(node.index()).into_iter().flat_map(|Copy { told: (first, stretches), .. }| {
            first.as_deref().into_iter().chain(reel.stretches[stretches.clone()].iter().map(|it| &it.news))
        })
    }
}

impl Copy {
    /// A start tells the core its cut, with the batches that its log lacks.
    fn replay(&mut self, store: &impl Store, reel: &Reel) {
        if reel.checkpoints[self.base].next > self.length {
            (self.base, self.length) = (0, 0);
        }
        let oldest = self.base.max(reel.oldest_kept(self.length));
        let mut later = oldest + 1..reel.checkpoints.partition_point(|it| it.next <= self.length);
        let from = later.rfind(|&at| holds(store, &reel.checkpoints[at].cut)).unwrap_or(oldest);
        let mut news = reel.checkpoints[from].cut.clone();
        for stretch in &reel.stretches[reel.checkpoints[from].next..self.length] {
            news.links.extend_from_slice(&stretch.news.links);
            news.closed.extend_from_slice(&stretch.news.closed);
            news.roster = stretch.news.roster;
        }
        let heads: BTreeMap<_, _> = news.links.iter().map(|it| (it.publisher, it.place)).collect();
        news.links.retain(|it| it.place == heads[&it.publisher] || !reaches_to(store, it));
        (self.told.0, self.has_replayed) = (Some(Box::new(news)), true);
    }

    /// Its source has the stretches from checkpoint `oldest` until `until`. A node that is behind fetches no batches.
    fn follow(
        &mut self,
        now: Instant,
        core: &Core<impl Suite, impl Store>,
        reel: &Reel,
        (oldest, until): (usize, usize),
        bytes_per_s: f64,
    ) {
        if self.length < reel.checkpoints[oldest].next {
            (self.base, self.length) = (oldest, reel.checkpoints[oldest].next);
            self.told.0 = Some(Box::new(reel.checkpoints[oldest].cut.clone()));
        }
        let first = self.length;
        for stretch in &reel.stretches[first..until] {
            if (core.has_queued() || now > stretch.at + FRESH_FOR) && !holds(core.store(), &stretch.news) {
                if core.is_behind() {
                    self.lacking_since = None;
                    break;
                }
                let began = self.lacking_since.get_or_insert(now + STREAM_PATIENCE);
                let fetched_at = *began + Duration::from_secs_f64(stretch.bytes as f64 / bytes_per_s);
                if now < fetched_at {
                    break;
                }
                *began = fetched_at;
            }
            self.length += 1;
        }
        self.lacking_since.take_if(|_| self.length == until);
        let is_far = self.length < until && reel.stretches[self.length].at + 2 * FRESH_FOR < now;
        if is_far && until == reel.len() && now >= self.look_at && self.told.0.is_none() {
            (self.told.0, self.look_at) = (Some(Box::new(reel.ledger().as_final())), now + LOOK_EVERY);
        }
        self.told.1 = first..self.length;
    }
}

fn reaches_to(store: &impl Store, link: &FinalPlace) -> bool {
    store.last(link.publisher).is_some_and(|it| it.header().end() >= link.place.end)
}

fn holds(store: &impl Store, news: &Final) -> bool {
    news.links.iter().all(|it| reaches_to(store, it))
}
