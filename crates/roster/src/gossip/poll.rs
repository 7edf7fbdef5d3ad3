//! Signatures alone cannot show that a roster is the venue's own. Signers who have been replaced still hold keys
//! that a node with an old chain believes, and can sign another history for it. So before a node takes rosters from
//! a peer, it asks members whether they hold a different one.
//!
//! No ordinary member need be running for that, since the clerks can answer in their place. But those who agree must
//! always be more than may collude: a node that is cut off cannot tell whether the signers have just been replaced.

use std::collections::{BTreeMap, BTreeSet};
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
    /// The clerks that the roster names, and those in office, who stay until the named ones are ready.
    committees: [Vec<NodeId>; 2],
    /// Of both.
    clerks: BTreeSet<NodeId>,
    /// Whether the clerks are asked only if the sample is slow to settle it. The clerks themselves are too few to matter.
    pub spares_clerks: bool,
    /// Whether each member that has answered agrees.
    answers: BTreeMap<NodeId, bool>,
    pub due: Instant,
    began: Instant,
}

impl Poll {
    pub fn new(
        now: Instant,
        mut amendments: Vec<Amendment>,
        sample: Vec<NodeId>,
        chain: &Chain,
        in_office: &[NodeId],
    ) -> Self {
        let mut digests: Vec<_> = amendments.iter().map(Amendment::digest).collect();
        let follows = |(pair, digest): &(&[Amendment], &Digest)| {
            pair[1].previous == **digest && pair[0].number.checked_add(1) == Some(pair[1].number)
        };
        let linked = 1 + amendments.windows(2).zip(&digests).take_while(follows).count();
        amendments.truncate(linked);
        digests.truncate(linked);
        let committees = [chain.terms().clerk_ids().collect(), in_office.to_vec()];
        let clerks = committees.iter().flatten().copied().collect();
        Self {
            amendments,
            digests,
            sample,
            committees,
            clerks,
            spares_clerks: true,
            answers: BTreeMap::new(),
            due: now,
            began: now,
        }
    }

    pub fn tip(&self) -> Tip {
        let last = self.amendments.len() - 1;
        Tip { number: self.amendments[last].number, digest: self.digests[last].0 }
    }

    pub fn ask(&mut self, now: Instant) -> impl Iterator<Item = (NodeId, Vec<u8>)> {
        self.due = now + PATIENCE;
        let note = encode(&Note::Ask { number: self.tip().number });
        let asks_clerks = !self.spares_clerks || now >= self.began + PATIENCE;
        let clerks = self.clerks.iter().filter(move |_| asks_clerks).filter(|it| !self.sample.contains(it));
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

    /// Whether some object, and no more agree.
    pub fn is_opposed(&self) -> bool {
        !self.answers.is_empty() && !self.do_most_answers_agree()
    }

    fn do_most_answers_agree(&self) -> bool {
        let (agreeing, objecting) = self.tally(self.answers.keys());
        agreeing > objecting
    }

    /// Whether as many clerks agree as could take the tape over from the rest. This node, `me`, never answers.
    pub fn has_clerks(&self, me: Option<NodeId>) -> bool {
        let has_enough = |clerks: &Vec<NodeId>| {
            let (others, own) =
                (self.tally(clerks).0, usize::from(me.is_some_and(|it| clerks.contains(&it))));
            others > 0 && others + own + 1 >= 2 * clerks.len().div_ceil(3)
        };
        self.committees.iter().any(has_enough) && self.do_most_answers_agree()
    }

    /// Half of the sample settles it at once.
    pub fn is_over(&self, now: Instant) -> bool {
        self.has_half(0) || now >= self.began + LONGEST || 2 * self.tally(&self.sample).1 >= self.sample.len()
    }

    /// Whether the clerks agree, and every member that runs has had the time to object and has not. A node that has only
    /// just `started` cannot know that, since it has yet to greet them.
    pub fn is_unopposed(&self, now: Instant, me: Option<NodeId>, started: Instant) -> bool {
        now >= self.began.max(started + LONGEST) + PATIENCE
            && self.answers.values().all(|&agrees| agrees)
            && self.has_clerks(me)
    }

    /// Where every member is asked, luck plays no part, so a third will do. That counts this node, which never answers.
    /// But one member of four may collude.
    fn has_third(&self) -> bool {
        let (agreeing, third) = (self.tally(&self.sample).0, self.sample.len().div_ceil(3));
        self.sample.len() < SAMPLE && agreeing + 1 >= third && agreeing >= third.min(2)
    }

    pub fn is_won(&self, me: Option<NodeId>) -> bool {
        self.has_half(0) || self.has_clerks(me) || self.has_third() && self.do_most_answers_agree()
    }
}
