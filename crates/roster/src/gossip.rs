//! How a chain spreads. A node tells random peers what it has, at once when that changes and now and then
//! besides, and fetches what they have more. No peer is believed: the chain checks all that comes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::chain::{Chain, History, MAX_AMENDMENT_BYTES, Refusal, json_bytes};
use crate::rotation::Rotation;
use crate::signature::Digest;

/// With 15% silent, news then misses about one node in a million, who hears within a round or two.
const FAN_OUT: usize = 16;
const ROUND: Duration = Duration::from_secs(1);
/// News that comes sooner after the last is told with the next.
const NEWS_EVERY: Duration = Duration::from_millis(100);
const PIECE_BYTES: usize = 1150;
const PIECES_PER_WANT: usize = 32;
const MAX_ITEM_BYTES: usize = MAX_AMENDMENT_BYTES + 64;
/// Longer than any round trip. A fetch that has made no progress by then is asked for again.
const PATIENCE: Duration = Duration::from_millis(700);
const TRIES: u8 = 3;
/// Rotations are compared and fetched by member id, modulo this.
const BUCKETS: usize = 128;
/// Three changes of key, which is what a hello has room for.
const INTRODUCED_STEPS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Item {
    /// As many as fit, from this number on.
    Amendments(u32),
    Rotations(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Summary {
    number: u32,
    digest: [u8; 8],
    /// A checksum for each bucket that is not empty.
    rotations: BTreeMap<u8, [u8; 4]>,
}

#[derive(Serialize, Deserialize)]
enum Note<'a> {
    Have { summary: Summary, is_answer: bool },
    Want { item: Item, offset: u32 },
    Piece { item: Item, offset: u32, total: u32, bytes: &'a [u8] },
}

/// One for each peer at most, so a peer that stalls holds up no other.
struct Fetch {
    item: Item,
    bytes: Vec<u8>,
    tries: u8,
    due: Instant,
    /// What else the peer has.
    next: Vec<Item>,
}

pub struct Gossip {
    chain: Chain,
    peers: Vec<NodeId>,
    rng: ChaCha8Rng,
    summary: Summary,
    fetches: BTreeMap<NodeId, Fetch>,
    next_round: Instant,
    told_news: Option<Instant>,
    has_news: bool,
    notes: VecDeque<(NodeId, Vec<u8>)>,
}

impl Gossip {
    pub fn new(now: Instant, chain: Chain, seed: [u8; 32]) -> Self {
        Self {
            peers: chain.terms().ids().collect(),
            rng: ChaCha8Rng::from_seed(seed),
            summary: summarise(&chain),
            chain,
            fetches: BTreeMap::new(),
            next_round: now,
            told_news: None,
            has_news: false,
            notes: VecDeque::new(),
        }
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// For a history that came by another way.
    pub fn merge(&mut self, history: &History) -> Result<(), Refusal> {
        let outcome = self.chain.merge(history);
        self.take_stock();
        outcome
    }

    fn take_stock(&mut self) {
        let summary = summarise(&self.chain);
        if summary.number != self.summary.number {
            // A member that has just been removed hears that news too.
            self.peers.extend(self.chain.terms().ids());
            self.peers.sort_unstable();
            self.peers.dedup();
        }
        self.has_news |= std::mem::replace(&mut self.summary, summary) != self.summary;
    }

    /// The last changes of `member`'s key, for its hellos. A peer that has missed them can open no session with it,
    /// and so cannot fetch them.
    pub fn introduction(&self, member: NodeId) -> Vec<u8> {
        let steps: Vec<_> = self.chain.rotations_of(member.0).map(Rotation::pack).collect();
        let last = &steps[steps.len().saturating_sub(INTRODUCED_STEPS)..];
        postcard::to_allocvec(last).expect("a rotation is plain data")
    }

    /// It need not be authenticated, since each step bears the member's signature.
    pub fn handle_introduction(&mut self, member: NodeId, introduction: &[u8]) -> Result<(), Refusal> {
        let steps: Vec<_> = postcard::from_bytes(introduction).unwrap_or_default();
        let (held, steps) = (self.chain.rotations().count(), steps.into_iter().take(INTRODUCED_STEPS));
        let rotation = steps.filter_map(|packed| Rotation::unpack(member, packed)).collect();
        let outcome = self.chain.merge(&History { rotation, ..History::default() });
        if self.chain.rotations().count() > held {
            self.take_stock();
        }
        outcome
    }

    pub fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) -> Result<(), Refusal> {
        match postcard::from_bytes(note) {
            Ok(Note::Have { summary, is_answer }) if summary != self.summary => {
                if !self.fetches.contains_key(&from) {
                    self.fetch(now, from, self.lacking(&summary));
                }
                if !is_answer {
                    self.tell(from, true);
                }
            }
            Ok(Note::Want { item, offset }) => self.serve(from, item, offset as usize),
            Ok(Note::Piece { item, offset, total, bytes }) => {
                return self.handle_piece(now, from, item, (offset as usize, total as usize), bytes);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn timeout(&self) -> Instant {
        let news = self.has_news.then(|| self.told_news.map_or(Instant::ZERO, |at| at + NEWS_EVERY));
        self.fetches.values().map(|fetch| fetch.due).chain(news).fold(self.next_round, Instant::min)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let tells_news = self.has_news && self.told_news.is_none_or(|at| now >= at + NEWS_EVERY);
        if tells_news {
            (self.has_news, self.told_news) = (false, Some(now));
        }
        if tells_news || now >= self.next_round {
            self.next_round = now + ROUND;
            let drawn = self.peers.choose_multiple(&mut self.rng, if tells_news { FAN_OUT } else { 1 });
            drawn.copied().collect::<Vec<_>>().into_iter().for_each(|peer| self.tell(peer, false));
        }
        if tells_news {
            self.peers = self.chain.terms().ids().collect();
        }
        self.fetches.retain(|_, fetch| now < fetch.due || fetch.tries < TRIES);
        for (&peer, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| now >= fetch.due) {
            self.notes.push_back((peer, fetch.ask(now)));
        }
    }

    /// For a peer's `Gossip`. It must go authenticated, and may be lost.
    pub fn poll_note(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.notes.pop_front()
    }

    fn tell(&mut self, peer: NodeId, is_answer: bool) {
        self.notes.push_back((peer, encode(&Note::Have { summary: self.summary.clone(), is_answer })));
    }

    /// The first to be fetched comes last.
    fn lacking(&self, theirs: &Summary) -> Vec<Item> {
        let mine = &self.summary;
        if theirs.number < mine.number {
            return Vec::new();
        }
        let differing =
            theirs.rotations.iter().filter(|&(bucket, sum)| mine.rotations.get(bucket) != Some(sum));
        let mut items: Vec<_> = differing.map(|(&bucket, _)| Item::Rotations(bucket)).collect();
        if theirs.digest != mine.digest {
            items.push(Item::Amendments(theirs.number.min(mine.number + 1)));
        }
        items
    }

    fn fetch(&mut self, now: Instant, peer: NodeId, mut next: Vec<Item>) {
        if let Some(item) = next.pop() {
            let mut fetch = Fetch { item, bytes: Vec::new(), tries: 0, due: now, next };
            self.notes.push_back((peer, fetch.ask(now)));
            self.fetches.insert(peer, fetch);
        }
    }

    fn serve(&mut self, to: NodeId, item: Item, offset: usize) {
        let mut room = MAX_AMENDMENT_BYTES + 1;
        let mut fits = |bytes: usize| room.checked_sub(bytes + 1).map(|left| room = left).is_some();
        let mut history = History::default();
        match item {
            Item::Amendments(first) => {
                let rest = self.chain.amendments().iter().skip(first.saturating_sub(1) as usize);
                history.amendment.extend(rest.take_while(|it| fits(json_bytes(it))).cloned());
            }
            Item::Rotations(bucket) => {
                let held = self.chain.rotations().filter(|it| bucket_of(it.member) == bucket);
                history.rotation.extend(held.take_while(|it| fits(json_bytes(it))));
            }
        }
        let all = serde_json::to_vec(&history).expect("every key is a string");
        let pieces = all.get(offset..).unwrap_or_default().chunks(PIECE_BYTES).take(PIECES_PER_WANT);
        for (bytes, offset) in pieces.zip((offset as u32..=u32::MAX).step_by(PIECE_BYTES)) {
            self.notes.push_back((to, encode(&Note::Piece { item, offset, total: all.len() as u32, bytes })));
        }
    }

    fn handle_piece(
        &mut self,
        now: Instant,
        from: NodeId,
        item: Item,
        (offset, total): (usize, usize),
        bytes: &[u8],
    ) -> Result<(), Refusal> {
        let fits = |fetch: &&mut Fetch| {
            (fetch.item, fetch.bytes.len()) == (item, offset)
                && total <= MAX_ITEM_BYTES
                && bytes.len() == PIECE_BYTES.min(total.saturating_sub(offset))
        };
        let Some(fetch) = self.fetches.get_mut(&from).filter(fits) else { return Ok(()) };
        fetch.bytes.extend(bytes);
        fetch.tries = 0;
        if fetch.bytes.len() < total {
            if fetch.bytes.len().is_multiple_of(PIECES_PER_WANT * PIECE_BYTES) {
                self.notes.push_back((from, fetch.ask(now)));
            }
            return Ok(());
        }
        let Fetch { bytes, next, .. } = self.fetches.remove(&from).expect("it was just seen");
        let (number, history) = (self.summary.number, serde_json::from_slice(&bytes).unwrap_or_default());
        let outcome = self.merge(&history);
        if self.summary.number > number {
            // Its answer shows whether it has more.
            self.tell(from, false);
        } else if outcome.is_ok() || matches!(item, Item::Rotations(_)) {
            self.fetch(now, from, next);
        }
        outcome
    }
}

impl Fetch {
    fn ask(&mut self, now: Instant) -> Vec<u8> {
        (self.tries, self.due) = (self.tries + 1, now + PATIENCE);
        encode(&Note::Want { item: self.item, offset: self.bytes.len() as u32 })
    }
}

fn encode(note: &Note<'_>) -> Vec<u8> {
    postcard::to_allocvec(note).expect("a note is plain data")
}

fn bucket_of(member: u16) -> u8 {
    (usize::from(member) % BUCKETS) as u8
}

fn summarise(chain: &Chain) -> Summary {
    let mut steps = BTreeMap::<u8, Vec<_>>::new();
    chain.rotations().for_each(|it| steps.entry(bucket_of(it.member)).or_default().push(it.step()));
    let sum = |steps| *Digest::of("evencast rotations", &steps).0.first_chunk().expect("a digest is longer");
    Summary {
        number: chain.number(),
        digest: *chain.digest().0.first_chunk().expect("a digest is longer"),
        rotations: steps.into_iter().map(|(bucket, steps)| (bucket, sum(steps))).collect(),
    }
}
