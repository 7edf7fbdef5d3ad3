//! How a chain spreads. A node tells random peers what it has, at once when that changes and now and then
//! besides, and fetches what they have more. No peer is believed: the chain checks all that comes, and a poll of
//! the members checks that it is the venue's own.

mod grants;
mod handovers;
mod letters;
mod opening;
mod poll;
mod transfer;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::grants::Grants;
pub use self::handovers::Handovers;
pub use self::letters::{Contact, Letters, is_letter};
use self::poll::{Poll, Sample};
use self::transfer::{Fetch, HANDOVERS, Shelf, WINDOWS_AT_ONCE, Window};
use self::turns::Turns;
use crate::amendment::Amendment;
use crate::chain::{Chain, Refusal};
use crate::signature::Digest;

/// With 15% silent, news then misses about one node in a million, who hears within a round or two.
const FAN_OUT: usize = 16;
/// Most members may be absent, so news also goes to so many clerks, and one round in so many goes to a clerk. A clerk,
/// and a node that was handed the news, tell every clerk.
const CLERKS_TOLD: usize = 3;
const ROUND: Duration = Duration::from_secs(1);
/// News that comes sooner after the last is told with the next.
const NEWS_EVERY: Duration = Duration::from_millis(100);
/// Longer than any round trip. A question that has no answer by then is asked again.
const PATIENCE: Duration = Duration::from_millis(700);
const MOST_LARGE_FETCHES: usize = 4;
/// A byte that may follow a note. A node that does not know it passes it over.
const MARK: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tip {
    number: u32,
    digest: [u8; 32],
}

#[derive(Serialize, Deserialize)]
enum Note<'a> {
    Have {
        tip: Tip,
        is_answer: bool,
    },
    /// For as many amendments as fit, from the number `first` on. If it is marked, a large one comes packed.
    Want {
        first: u32,
        offset: u32,
    },
    /// If it is marked, a grant pays for it.
    Piece {
        first: u32,
        offset: u32,
        total: u32,
        bytes: &'a [u8],
    },
    Ask {
        number: u32,
    },
    /// The roster that was asked about or, if the peer lacks it, its newest.
    Held {
        asked: u32,
        tip: Tip,
    },
}

/// A note that any peer with signed rosters answers, and that asks nothing more of it.
pub fn has_rosters_question() -> Vec<u8> {
    encode(&Note::Ask { number: 0 })
}

/// Whether a note from [`Gossip::poll_note`] is limited and paced already, and so is not to be charged to its peer.
pub fn is_granted(note: &[u8]) -> bool {
    matches!(postcard::take_from_bytes(note), Ok((Note::Piece { .. }, [MARK])))
}

/// What is being fetched from one peer.
struct Walk {
    fetch: Fetch,
    /// The last roster that the peer has said it holds.
    last: u32,
    /// A large amendment that has come, with the number that was asked for. The small ones after it share its poll, since
    /// they may be urgent.
    before: Option<(u32, Vec<Amendment>)>,
}

pub struct Gossip {
    chain: Chain,
    shelf: Shelf,
    grants: Grants,
    peers: Vec<NodeId>,
    rng: ChaCha8Rng,
    /// A peer has one fetch or one poll at most, so a peer that stalls holds up no other.
    fetches: BTreeMap<NodeId, Walk>,
    polls: BTreeMap<NodeId, Poll>,
    sample: Sample,
    /// The peer of this round. It may begin a large fetch out of turn, however many others wait.
    drawn: Option<NodeId>,
    turns: Turns,
    started: Instant,
    trusts_peers: bool,
    me: Option<NodeId>,
    in_office: Option<u32>,
    /// The committee of this node's last block, however old that is.
    last_in_office: Option<u32>,
    /// The last fetch of handovers, and its round.
    seeking: Option<(NodeId, Fetch)>,
    sought_in: u64,
    rounds: u64,
    /// The last offer for which too few members answered. Letters try it again.
    unbacked: Option<(NodeId, Tip)>,
    passed_on: u32,
    next_round: Instant,
    told_news: Option<Instant>,
    has_news: bool,
    tells_every_clerk: bool,
    notes: VecDeque<(NodeId, Vec<u8>)>,
}

impl Gossip {
    pub fn new(now: Instant, chain: Chain, seed: [u8; 32]) -> Self {
        let mut shelf = Shelf::default();
        shelf.stock(&chain);
        Self {
            shelf,
            grants: Grants::default(),
            peers: chain.terms().ids().collect(),
            rng: ChaCha8Rng::from_seed(seed),
            chain,
            fetches: BTreeMap::new(),
            polls: BTreeMap::new(),
            sample: Sample::default(),
            drawn: None,
            turns: Turns::default(),
            started: now,
            trusts_peers: false,
            me: None,
            in_office: None,
            last_in_office: None,
            seeking: None,
            sought_in: 0,
            rounds: 0,
            unbacked: None,
            passed_on: 0,
            next_round: now,
            told_news: None,
            has_news: false,
            tells_every_clerk: false,
            notes: VecDeque::new(),
        }
    }

    /// For a post. It hears only from its owners, who have held the poll already.
    pub fn trust_peers(&mut self) {
        self.trusts_peers = true;
    }

    /// For a node. If it is a clerk, it counts as one in its own polls.
    pub fn set_member(&mut self, me: NodeId) {
        self.me = Some(me);
    }

    /// The clerks of roster `committee` have made this node's last block, which names roster `named`. They vouch for
    /// rosters only once such a block is no older than the newest committee, since an old disk shows who once had the office.
    pub fn set_last_block(&mut self, committee: u32, named: u32) {
        let is_recent =
            self.chain.terms().committees().last().is_some_and(|it| it.from <= named.max(committee));
        self.in_office = Some(committee).filter(|&it| is_recent || self.in_office == Some(it));
        self.last_in_office = Some(committee);
    }

    pub fn handovers_mut(&mut self) -> &mut Handovers {
        &mut self.shelf.handovers
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The number of this chain's last roster that some peer has said it holds. From there it spreads without this node.
    pub fn passed_on(&self) -> u32 {
        self.passed_on
    }

    /// For amendments that need no poll, such as those in the node's own venue file. What came before a refusal stands.
    pub fn adopt(&mut self, amendments: &[Amendment]) -> Result<(), Refusal> {
        self.extend(amendments, self.me.is_some())
    }

    fn extend(&mut self, amendments: &[Amendment], is_source: bool) -> Result<(), Refusal> {
        let before = self.chain.number();
        let outcome = self.chain.extend(amendments);
        let number = self.chain.number();
        if number > before {
            // A member that has just been removed hears that news too.
            self.peers.extend(self.chain.terms().ids());
            self.peers.sort_unstable();
            self.peers.dedup();
            self.shelf.stock(&self.chain);
            self.polls.retain(|_, poll| poll.tip().number > number);
            self.fetches.retain(|_, walk| !(before + 1..=number).contains(&walk.fetch.first));
            self.turns = Turns::default();
            self.has_news = true;
            if is_source || self.is_clerk() {
                self.tells_every_clerk = true;
                self.grants.add(self.all_clerks(), self.shelf.windows_from(before + 1));
            }
        }
        outcome
    }

    pub fn handle_note(&mut self, now: Instant, from: NodeId, note: &[u8]) -> Result<(), Refusal> {
        let Ok((note, rest)) = postcard::take_from_bytes(note) else { return Ok(()) };
        match note {
            Note::Have { tip, .. } if tip == self.tip_up_to(u32::MAX) => {
                // A post writes under an id that is no member's, and passes rosters to nobody.
                self.passed_on =
                    if self.chain.terms().has_member(from) { tip.number } else { self.passed_on };
            }
            Note::Have { tip, is_answer } => {
                self.fetch(now, from, tip);
                if !is_answer {
                    self.tell(from, true);
                }
            }
            Note::Want { first, offset } => {
                let window = Window { first, offset, may_be_packed: rest == [MARK] };
                if first != HANDOVERS && self.grants.take(from, window) {
                    self.serve_grants(now);
                } else {
                    self.notes.extend(self.shelf.serve(window).map(|piece| (from, encode(&piece))));
                }
            }
            Note::Piece { first: HANDOVERS, offset, total, bytes } => {
                self.handle_handovers(now, from, (HANDOVERS, offset, total), bytes);
            }
            Note::Piece { first, offset, total, bytes } => {
                return self.handle_piece(now, from, (first, offset, total), bytes);
            }
            Note::Ask { number } => {
                self.send(from, &Note::Held { asked: number, tip: self.tip_up_to(number) })
            }
            Note::Held { asked, tip } => {
                let about = self.polls.values_mut().filter(|poll| poll.tip().number == asked);
                about.for_each(|poll| poll.count(from, tip, &self.chain));
                return self.close_polls(now);
            }
        }
        Ok(())
    }

    fn serve_grants(&mut self, now: Instant) {
        if let Some((clerk, window)) = self.grants.poll(now) {
            self.notes.extend(self.shelf.serve(window).map(|piece| (clerk, marked(&piece))));
        }
    }

    pub fn timeout(&self) -> Instant {
        let news = self.has_news.then(|| self.told_news.map_or(Instant::ZERO, |at| at + NEWS_EVERY));
        let (fetches, polls) =
            (self.fetches.values().map(|it| it.fetch.due), self.polls.values().map(|it| it.due));
        fetches.chain(polls).chain(news).chain(self.grants.due()).fold(self.next_round, Instant::min)
    }

    pub fn handle_timeout(&mut self, now: Instant) -> Result<(), Refusal> {
        self.serve_grants(now);
        let tells_news = self.has_news && self.told_news.is_none_or(|at| now >= at + NEWS_EVERY);
        if tells_news || now >= self.next_round {
            self.next_round = now + ROUND;
            let all = self.all_clerks();
            let (members, clerks) = match tells_news {
                true if self.tells_every_clerk => (FAN_OUT, all.len()),
                true => (FAN_OUT, CLERKS_TOLD),
                false if self.rng.random_ratio(1, CLERKS_TOLD as u32) => (0, 1),
                false => (1, 0),
            };
            let mut drawn: Vec<_> = self.peers.choose_multiple(&mut self.rng, members).copied().collect();
            let others = all.into_iter().filter(|it| !drawn.contains(it));
            drawn.extend(others.choose_multiple(&mut self.rng, clerks));
            self.drawn = drawn.first().copied();
            // The answer of the peer whose turn it is begins its fetch again.
            for peer in drawn.into_iter().chain(self.turns.next_round()) {
                self.tell(peer, false);
            }
            self.seek_handovers(now);
        }
        if tells_news {
            (self.has_news, self.tells_every_clerk, self.told_news) = (false, false, Some(now));
            self.peers = self.chain.terms().ids().collect();
        }
        let is_over = |Walk { fetch, before, .. }: &Walk| {
            now >= fetch.due && fetch.is_hopeless() || before.is_some() && now >= fetch.began + 2 * PATIENCE
        };
        let ended = Vec::from_iter(self.fetches.extract_if(.., |_, walk| is_over(walk)));
        let settled = ended.into_iter().map(|(peer, walk)| self.end_walk(now, peer, walk, Vec::new()));
        let outcome = settled.fold(Ok(()), Result::and);
        for (&peer, Walk { fetch, .. }) in self.fetches.iter_mut().filter(|it| now >= it.1.fetch.due) {
            self.notes.extend(fetch.ask(now, WINDOWS_AT_ONCE).into_iter().map(|want| (peer, want)));
        }
        for poll in self.polls.values_mut().filter(|poll| now >= poll.due) {
            self.notes.extend(poll.ask(now));
        }
        outcome.and(self.close_polls(now))
    }

    /// For a peer's `Gossip`. It must go authenticated, and may be lost.
    pub fn poll_note(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.notes.pop_front()
    }

    fn tip_up_to(&self, number: u32) -> Tip {
        let number = number.min(self.chain.number());
        let Digest(digest) = self.chain.digest_of(number).expect("the chain reaches that far");
        Tip { number, digest }
    }

    /// A joiner has not seen the earlier ones on its tape. It asks ever more seldom.
    fn seek_handovers(&mut self, now: Instant) {
        self.rounds += 1;
        if let Some(peer) = self.drawn.filter(|&it| self.me.is_some_and(|me| me != it))
            && self.rounds > self.sought_in + self.sought_in / 16
            && !self.shelf.handovers.lacking(&self.chain).is_empty()
        {
            let mut fetch = Fetch::new(now, HANDOVERS);
            self.ask(now, peer, &mut fetch);
            (self.sought_in, self.seeking) = (self.rounds, Some((peer, fetch)));
        }
    }

    fn handle_handovers(&mut self, now: Instant, from: NodeId, place: (u32, u32, u32), bytes: &[u8]) {
        let Some((_, mut fetch)) = self.seeking.take_if(|it| it.0 == from) else { return };
        fetch.take(now, place, bytes);
        if let Some(whole) = fetch.whole() {
            return self.shelf.handovers.merge(&Handovers::decode(whole), &self.chain);
        }
        if fetch.needs_asking() {
            self.ask(now, from, &mut fetch);
        }
        self.seeking = Some((from, fetch));
    }

    fn clerks_of(&self, committee: Option<u32>) -> Vec<NodeId> {
        let found = self.chain.terms().committees().iter().filter(|it| Some(it.from) == committee);
        found.flat_map(|it| &it.clerks).map(|it| it.id).collect()
    }

    /// Those that the roster names, and those in office.
    fn all_clerks(&self) -> BTreeSet<NodeId> {
        self.chain.terms().clerk_ids().chain(self.clerks_of(self.in_office)).collect()
    }

    fn is_clerk(&self) -> bool {
        self.me.is_some_and(|me| self.all_clerks().contains(&me))
    }

    fn has(&self, tip: Tip) -> bool {
        tip == self.tip_up_to(tip.number)
    }

    fn send(&mut self, peer: NodeId, note: &Note<'_>) {
        self.notes.push_back((peer, encode(note)));
    }

    fn tell(&mut self, peer: NodeId, is_answer: bool) {
        self.send(peer, &Note::Have { tip: self.tip_up_to(u32::MAX), is_answer });
    }

    fn ask(&mut self, now: Instant, peer: NodeId, fetch: &mut Fetch) {
        self.notes.extend(fetch.ask(now, WINDOWS_AT_ONCE).into_iter().map(|want| (peer, want)));
    }

    /// A roster whose number this node has is fetched too if it differs, since it may prove a fork.
    fn fetch(&mut self, now: Instant, peer: NodeId, theirs: Tip) {
        if let Some(walk) = self.fetches.get_mut(&peer) {
            walk.last = walk.last.max(theirs.number);
        } else if !self.polls.contains_key(&peer)
            && !self.has(theirs)
            && self.polls.values().all(|it| it.tip() != theirs)
        {
            let fetch = Fetch::packed(now, theirs.number.min(self.chain.number() + 1));
            self.begin_walk(now, peer, Walk { fetch, last: theirs.number, before: None });
        }
    }

    fn begin_walk(&mut self, now: Instant, peer: NodeId, mut walk: Walk) {
        self.ask(now, peer, &mut walk.fetch);
        self.fetches.insert(peer, walk);
    }

    fn handle_piece(
        &mut self,
        now: Instant,
        from: NodeId,
        place: (u32, u32, u32),
        bytes: &[u8],
    ) -> Result<(), Refusal> {
        let Some(mut walk) = self.fetches.remove(&from) else { return Ok(()) };
        let was_large = walk.fetch.is_large();
        walk.fetch.take(now, place, bytes);
        if walk.fetch.is_large() && !was_large && (walk.before.is_some() || !self.make_room(now, from)) {
            return self.end_walk(now, from, walk, Vec::new());
        }
        let Some(amendments) = walk.fetch.amendments() else {
            if walk.fetch.needs_asking() {
                self.ask(now, from, &mut walk.fetch);
            }
            self.fetches.insert(from, walk);
            return Ok(());
        };
        match &amendments[..] {
            [large]
                if walk.fetch.is_large()
                    && large.number < walk.last
                    && self.chain.endorsers(large).is_ok() =>
            {
                let fetch = Fetch::packed(now, large.number + 1);
                let before = Some((walk.fetch.first, amendments));
                self.begin_walk(now, from, Walk { fetch, before, ..walk });
                Ok(())
            }
            _ => self.end_walk(now, from, walk, amendments),
        }
    }

    fn end_walk(
        &mut self,
        now: Instant,
        from: NodeId,
        walk: Walk,
        last: Vec<Amendment>,
    ) -> Result<(), Refusal> {
        let (first, mut amendments) = walk.before.unwrap_or((walk.fetch.first, Vec::new()));
        amendments.extend(last);
        self.consider(now, from, first, amendments)
    }

    /// Says whether `peer` may begin a large fetch. The slowest gives way, so that stalling holds no place for long.
    fn make_room(&mut self, now: Instant, peer: NodeId) -> bool {
        let may_begin = self.trusts_peers || self.drawn == Some(peer) || self.turns.take(peer);
        let large = || self.fetches.iter().filter(|(_, walk)| walk.fetch.is_large());
        if may_begin && large().count() >= MOST_LARGE_FETCHES {
            let slowest = large().min_by_key(|(_, walk)| walk.fetch.bytes_per_s(now)).map(|(&peer, _)| peer);
            self.fetches.retain(|&peer, _| Some(peer) != slowest);
        }
        may_begin
    }

    fn consider(
        &mut self,
        now: Instant,
        from: NodeId,
        first: u32,
        mut amendments: Vec<Amendment>,
    ) -> Result<(), Refusal> {
        amendments.retain(|it| !self.chain.holds(it));
        let Some(next) = amendments.first() else { return Ok(()) };
        let endorsed = self.chain.endorsers(next);
        if matches!(endorsed, Err(Refusal::Detached { .. })) && first > 1 {
            // The chains part at an earlier roster, and only that one can prove it.
            self.begin_walk(now, from, Walk { fetch: Fetch::packed(now, first - 1), last: 0, before: None });
        }
        endorsed?;
        if self.trusts_peers {
            return self.adopt_from(from, &amendments);
        }
        let sample = self.sample.members(now, &self.chain, &mut self.rng);
        let mut poll = Poll::new(now, amendments, sample, &self.chain, &self.clerks_of(self.in_office));
        poll.spares_clerks = !self.is_clerk();
        if self.polls.values().all(|other| other.tip() != poll.tip()) {
            self.notes.extend(poll.ask(now));
            self.polls.insert(from, poll);
        }
        Ok(())
    }

    fn close_polls(&mut self, now: Instant) -> Result<(), Refusal> {
        let (me, started) = (self.me, self.started);
        let is_over = |poll: &Poll| poll.is_over(now) || poll.is_unopposed(now, me, started);
        let closed: Vec<_> = self.polls.extract_if(.., |_, poll| is_over(poll)).collect();
        let close = |(from, poll): (NodeId, Poll)| match poll.is_won(self.me) {
            true => self.adopt_from(from, &poll.amendments),
            false => {
                self.unbacked = (!poll.is_opposed()).then(|| (from, poll.tip()));
                Err(Refusal::Unbacked { number: poll.tip().number })
            }
        };
        closed.into_iter().map(close).fold(Ok(()), Result::and)
    }

    fn adopt_from(&mut self, peer: NodeId, amendments: &[Amendment]) -> Result<(), Refusal> {
        self.extend(amendments, false)?;
        // Its answer shows whether it has more.
        self.tell(peer, false);
        Ok(())
    }
}

fn encode(note: &Note<'_>) -> Vec<u8> {
    postcard::to_allocvec(note).expect("a note is plain data")
}

fn marked(note: &Note<'_>) -> Vec<u8> {
    [encode(note), vec![MARK]].concat()
}
