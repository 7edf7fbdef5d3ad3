//! Signatures alone cannot show that a roster is the venue's own. Signers who have been replaced still hold keys
//! that a node with an old chain believes, and can sign another history for it. So before a node takes rosters from
//! a peer, it asks members whether they hold a different one.
//!
//! No member need be running for that. Most of the clerks can answer in their place, and a node whose tape shows that its
//! signers were the venue's lately goes by those who answer at all.

use std::collections::BTreeMap;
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
    sample: Vec<NodeId>,
    clerks: Vec<NodeId>,
    /// Whether each member that has answered agrees.
    answers: BTreeMap<NodeId, bool>,
    pub due: Instant,
    began: Instant,
}

impl Poll {
    pub fn new(now: Instant, mut amendments: Vec<Amendment>, sample: Vec<NodeId>, chain: &Chain) -> Self {
        let mut digests: Vec<_> = amendments.iter().map(Amendment::digest).collect();
        let follows = |(pair, digest): &(&[Amendment], &Digest)| {
            pair[1].previous == **digest && pair[0].number.checked_add(1) == Some(pair[1].number)
        };
        let linked = 1 + amendments.windows(2).zip(&digests).take_while(follows).count();
        amendments.truncate(linked);
        digests.truncate(linked);
        let clerks = chain.terms().clerk_ids().collect();
        Self { amendments, digests, sample, clerks, answers: BTreeMap::new(), due: now, began: now }
    }

    pub fn tip(&self) -> Tip {
        let last = self.amendments.len() - 1;
        Tip { number: self.amendments[last].number, digest: self.digests[last].0 }
    }

    pub fn ask(&mut self, now: Instant) -> impl Iterator<Item = (NodeId, Vec<u8>)> {
        self.due = now + PATIENCE;
        let note = encode(&Note::Ask { number: self.tip().number });
        // The clerks are spared unless the sample is slow to settle it.
        let is_slow = now >= self.began + PATIENCE;
        let clerks = self.clerks.iter().filter(move |_| is_slow).filter(|it| !self.sample.contains(it));
        let silent = self.sample.iter().chain(clerks).filter(|it| !self.answers.contains_key(it));
        silent.map(move |&member| (member, note.clone()))
    }

    /// A member agrees if its chain is the start of the one on offer. It need not have heard of the new rosters.
    pub fn count(&mut self, member: NodeId, held: Tip, chain: &Chain) {
        if !self.sample.contains(&member) && !self.clerks.contains(&member) {
            return;
        }
        let offered = match held.number.checked_sub(self.amendments[0].number) {
            Some(place) => self.digests.get(place as usize).copied(),
            None => chain.digest_of(held.number),
        };
        self.answers.entry(member).or_insert(offered == Some(Digest(held.digest)));
    }

    /// How many of `members` agree, and how many object.
    fn tally<'a>(&self, members: impl IntoIterator<Item = &'a NodeId>) -> (usize, usize) {
        let answers = members.into_iter().filter_map(|it| self.answers.get(it));
        answers.fold((0, 0), |(yes, no), &agrees| (yes + usize::from(agrees), no + usize::from(!agrees)))
    }

    /// Whether half of the sample agree, leaving out so many who cannot answer, and fewer object.
    pub fn has_half(&self, left_out: usize) -> bool {
        let (agreeing, objecting) = self.tally(&self.sample);
        2 * agreeing + left_out >= self.sample.len() && agreeing > objecting
    }

    fn do_most_answers_agree(&self) -> bool {
        let (agreeing, objecting) = self.tally(self.answers.keys());
        agreeing > objecting
    }

    /// Half of the clerks include an honest one. A quorum has so many even without this node.
    pub fn has_clerks(&self) -> bool {
        2 * self.tally(&self.clerks).0 >= self.clerks.len().max(1) && self.do_most_answers_agree()
    }

    /// Half of the sample settles it at once.
    pub fn is_over(&self, now: Instant) -> bool {
        self.has_half(0) || now >= self.began + LONGEST || 2 * self.tally(&self.sample).1 >= self.sample.len()
    }

    /// Where every member is asked, luck plays no part, so a third will do. The sample may hold this node, which never
    /// answers.
    pub fn is_won(&self, is_chain_recent: bool) -> bool {
        let has_third =
            self.sample.len() < SAMPLE && 3 * (self.tally(&self.sample).0 + 1) >= self.sample.len();
        self.has_half(0)
            || self.has_clerks()
            || (has_third || is_chain_recent) && self.do_most_answers_agree()
    }
}
