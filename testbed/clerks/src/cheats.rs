//! Publishers that give different clerks different batches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use evencast_clerk::Input;
use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_types::{NodeId, OrderId, Sequence};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::Venue;
use crate::host::{BEGINNING, Event};
use crate::suite::Switched;

/// A node tells its clerk of new proofs so often.
const TELL_EVERY_MS: u64 = 250;

/// A member that signs two versions of each batch, as in the attack `equivocate`. The odd hosts get the second version of
/// its first batch, and can attach no later one. They then have the proof, and pass it on.
#[derive(Default)]
pub struct Forker {
    batches: usize,
    /// When each host has the proof, and so takes no more.
    barred_at: Vec<u64>,
}

pub type Forkers = BTreeMap<NodeId, Forker>;

impl Venue {
    /// These fork their chains with their next batches.
    pub fn fork(&mut self, members: &[NodeId]) {
        self.forkers.extend(members.iter().map(|&id| (id, Forker::default())));
    }

    /// A batch of so many orders beside the member's own chain. It is an opening if it skips numbers.
    pub fn forge(&mut self, publisher: NodeId, previous: Place, skipped: u64, orders: u16, ms: u64) -> Batch {
        let mut draft = Draft::default();
        (0..orders).for_each(|_| draft.push(OrderId(self.rng().random()), &[1; 175]));
        let (first, instant) = (Sequence(previous.end.0 + skipped), BEGINNING + Duration::from_millis(ms));
        let header = Header { publisher, previous, first, count: 0, instant };
        let batch = draft.sign::<Switched>(header, &self.signers.key(publisher), self.roster().name());
        self.record.forged.insert(batch.hash(), publisher);
        batch
    }

    /// The note reaches that host in the next millisecond.
    pub fn inject(&mut self, at: usize, from: NodeId, bytes: Bytes) {
        self.post(at, self.now + 1, Event::Input(Input::Note { from, bytes }));
    }

    /// The end of the member's own chain.
    pub fn tip(&self, publisher: NodeId) -> Place {
        self.publishers[publisher.index()].chain.last().map_or_else(Place::default, |it| it.place)
    }

    /// Their publisher sends them to those clerks alone.
    pub fn offer(&mut self, batches: &[Batch], hosts: impl IntoIterator<Item = usize>) {
        for at in hosts {
            let when = self.now + 1 + self.delay_ms(batches[0].header().publisher, self.hosts[at].id) as u64;
            batches
                .iter()
                .for_each(|it| self.post(at, when, Event::Input(Input::Offer { batch: it.clone() })));
        }
    }

    /// A member that publishes nothing else offers some clerks a tangle that bars nobody: rival openings, which are dated
    /// now or ahead, each with a chain of up to 300 batches.
    pub fn offer_tangle(&mut self, cheat: NodeId) {
        let (clerks, head) = (self.hosts.len(), self.head_of(cheat));
        let mut hosts = Vec::from_iter(0..clerks);
        hosts.shuffle(self.rng());
        let holders = self.rng().random_range(clerks / 3..=clerks * 2 / 3);
        for hosts in [&hosts[..holders], &hosts[holders..]] {
            let (ahead, length) =
                (*[0, 4900].choose(self.rng()).expect("two"), self.rng().random_range(1..=300));
            // No two branches share a number.
            let first = (self.record.forged.len() as u64 + 1) << 20;
            let mut branch = vec![self.forge(cheat, head, first - head.end.0, 0, self.now + ahead)];
            for _ in 0..length {
                branch.push(self.forge(cheat, branch[branch.len() - 1].receipt().place(), 0, 1, self.now));
            }
            self.offer(&branch, hosts.iter().copied());
        }
    }

    /// A member that publishes nothing else offers two fifths of the clerks so many batches of 32 KB.
    pub fn offer_to_few(&mut self, cheat: NodeId, batches: usize) {
        let mut chain = vec![self.forge(cheat, self.head_of(cheat), 1 << 20, 0, self.now)];
        for _ in 0..batches {
            chain.push(self.forge(cheat, chain[chain.len() - 1].receipt().place(), 0, 160, self.now));
        }
        let clerks = self.hosts.len();
        let hosts = rand::seq::index::sample(self.rng(), clerks, (clerks * 2).div_ceil(5));
        self.offer(&chain, hosts);
    }

    /// A member that publishes nothing else gives these clerks a batch of 32 KB in time, and returns its place.
    pub fn send_to_few(&mut self, cheat: NodeId, previous: Place, hosts: Range<usize>) -> Place {
        let batch = self.forge(cheat, previous, 0, 160, self.now + 50);
        for at in hosts {
            let arrived = self.hosts[at].clocks(self.now + 1).wall;
            self.post(
                at,
                self.now + 1,
                Event::Input(Input::Batch { batch: batch.clone(), arrived, position: None }),
            );
        }
        batch.receipt().place()
    }

    fn head_of(&self, publisher: NodeId) -> Place {
        self.hosts[0].ledger.cut().head(publisher).unwrap_or_default()
    }

    /// The member has just signed a batch that `lands` then. Returns the hosts that will not take it.
    pub(crate) fn split(&mut self, id: NodeId, lands: u64) -> Vec<usize> {
        let Some(mut forker) = self.forkers.remove(&id) else { return Vec::new() };
        let hosts = 0..self.hosts.len();
        forker.batches += 1;
        if forker.batches == 1 {
            let header = *self.publishers[id.index()].chain.last().expect("it has signed").batch.header();
            let twin =
                self.forge(id, header.previous, header.first.since(header.previous.end), header.count, lands);
            for at in hosts.clone().skip(1).step_by(2) {
                let arrived = self.hosts[at].clocks(lands).wall;
                self.post(
                    at,
                    lands,
                    Event::Input(Input::Batch { batch: twin.clone(), arrived, position: None }),
                );
            }
        } else if forker.batches == 2 {
            let heard = |at| if at % 2 == 1 { 0 } else { self.rng().random_range(1..40) };
            forker.barred_at = hosts.clone().map(heard).map(|ms| lands + ms).collect();
        }
        let has_stopped = |&at: &usize| at % 2 == 1 || forker.barred_at.get(at).is_some_and(|&it| it < lands);
        let stopped = hosts.filter(has_stopped).collect();
        self.forkers.insert(id, forker);
        stopped
    }

    pub(crate) fn tell_proofs(&mut self, at: usize) {
        if !self.forkers.is_empty() && (self.now + 37 * at as u64).is_multiple_of(TELL_EVERY_MS) {
            let is_proven = |it: &Forker| it.barred_at.get(at).is_some_and(|&it| it <= self.now);
            let accused = self.forkers.iter().filter(|it| is_proven(it.1)).map(|it| *it.0).collect();
            self.post(at, self.now, Event::Input(Input::Accused(accused)));
        }
    }
}
