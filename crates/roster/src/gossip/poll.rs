//! Signatures alone cannot show that a roster is the venue's own. Signers who have been replaced still hold keys
//! that a node with an old chain believes, and can sign another history for it. So before a node takes rosters from
//! a peer, it asks members whether they hold a different one.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Note, PATIENCE, Tip, encode};
use crate::amendment::Amendment;
use crate::chain::Chain;
use crate::signature::Digest;

/// Where 15% collude, they make up half of such a sample about three times in a million.
const SAMPLE: usize = 32;
/// Long enough for a node that has just started to have greeted everybody.
const LONGEST: Duration = Duration::from_secs(4);

/// The members who are asked. Polls share it for a while, or colluders could open many and wait for a lucky draw.
#[derive(Default)]
pub(super) struct Sample {
    members: Vec<NodeId>,
    /// The roster that it was drawn from, and when.
    drawn: Option<(u32, Instant)>,
}

impl Sample {
    pub fn members(&mut self, now: Instant, chain: &Chain, rng: &mut impl Rng) -> Vec<NodeId> {
        if self.drawn.is_none_or(|(number, at)| number != chain.number() || now >= at + LONGEST) {
            self.members = chain.terms().ids().choose_multiple(rng, SAMPLE);
            self.drawn = Some((chain.number(), now));
        }
        self.members.clone()
    }
}

pub(super) struct Poll {
    /// Each follows the one before. There is at least one.
    pub amendments: Vec<Amendment>,
    digests: Vec<Digest>,
    sample: usize,
    silent: Vec<NodeId>,
    agreeing: usize,
    pub due: Instant,
    ends: Instant,
}

impl Poll {
    pub fn new(now: Instant, mut amendments: Vec<Amendment>, silent: Vec<NodeId>) -> Self {
        let mut digests: Vec<_> = amendments.iter().map(Amendment::digest).collect();
        let follows = |(pair, digest): &(&[Amendment], &Digest)| {
            pair[1].previous == **digest && pair[0].number.checked_add(1) == Some(pair[1].number)
        };
        let linked = 1 + amendments.windows(2).zip(&digests).take_while(follows).count();
        amendments.truncate(linked);
        digests.truncate(linked);
        Self { amendments, digests, sample: silent.len(), silent, agreeing: 0, due: now, ends: now + LONGEST }
    }

    pub fn tip(&self) -> Tip {
        let last = self.amendments.len() - 1;
        Tip { number: self.amendments[last].number, digest: self.digests[last].0 }
    }

    pub fn ask(&mut self, now: Instant) -> impl Iterator<Item = (NodeId, Vec<u8>)> {
        self.due = now + PATIENCE;
        let note = encode(&Note::Ask { number: self.tip().number });
        self.silent.iter().map(move |&member| (member, note.clone()))
    }

    /// A member agrees if its chain is the start of the one on offer. It need not have heard of the new rosters.
    pub fn count(&mut self, member: NodeId, held: Tip, chain: &Chain) {
        let Some(place) = self.silent.iter().position(|&it| it == member) else { return };
        self.silent.swap_remove(place);
        let offered = match held.number.checked_sub(self.amendments[0].number) {
            Some(place) => self.digests.get(place as usize).copied(),
            None => chain.digest_of(held.number),
        };
        self.agreeing += usize::from(offered == Some(Digest(held.digest)));
    }

    fn objecting(&self) -> usize {
        self.sample - self.silent.len() - self.agreeing
    }

    /// Whether half of the sample agree, leaving out so many who cannot answer, and fewer object.
    pub fn has_half(&self, left_out: usize) -> bool {
        2 * self.agreeing + left_out >= self.sample && self.agreeing > self.objecting()
    }

    /// Half of the sample settles it at once. Where every member is asked, luck plays no part, so a third does in
    /// the end. The sample may hold this node, which never answers.
    pub fn result(&self, now: Instant) -> Option<bool> {
        let objecting = self.objecting();
        if self.has_half(0) {
            return Some(true);
        }
        let has_third = self.sample < SAMPLE && 3 * (self.agreeing + 1) >= self.sample;
        let has_enough = has_third && self.agreeing > objecting;
        (now >= self.ends || 2 * objecting >= self.sample).then_some(has_enough)
    }
}
