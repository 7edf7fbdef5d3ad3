//! Giving up a hole that is past the venue's retention. Colluders must not be able to talk a node into a
//! gap, so it takes most of a random draw.

use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::context::{Context, quorum};
use crate::wire::{Fetch, Fetched, Frame};

const POLL_SIZE: usize = 12;
const POLL_AFTER_REFUSALS: u32 = 8;
const POLL_LIFE: Duration = Duration::from_secs(1);

struct Poll {
    after: Sequence,
    unanswered: Vec<NodeId>,
    needed: usize,
    /// Where retention begins at those who say that the hole is past it.
    floors: Vec<Sequence>,
    /// Where the chain ends at each.
    heads: Vec<Sequence>,
    /// Where retention begins at the publisher, if it no longer has the hole either.
    publishers_floor: Option<Sequence>,
    until: Instant,
}

impl Poll {
    fn ending_by(&self, end: Sequence) -> usize {
        self.heads.iter().filter(|&&head| head <= end).count()
    }
}

#[derive(Default)]
pub(super) struct Retention {
    /// Since the head last moved, a source has given batches that no witness stood behind.
    pub is_unprovable: bool,
    /// The last source no longer keeps what follows the head.
    pub is_met: bool,
    /// Sources in a row that did not fill the hole.
    refusals: u32,
    poll: Option<Poll>,
}

impl Retention {
    pub fn record(&mut self, has_helped: bool, answer: Option<Fetched>) {
        self.is_met = answer.is_some_and(|answer| answer.is_trimmed());
        self.is_unprovable &= !has_helped;
        self.refusals = if has_helped { 0 } else { self.refusals + 1 };
    }

    /// Polls the venue about `fetch`, if there is cause to and no poll is under way.
    pub fn doubt(&mut self, now: Instant, context: &mut Context, fetch: Fetch) {
        let is_asked = self.poll.as_ref().is_some_and(|poll| poll.after == fetch.after && now <= poll.until);
        if is_asked || !(self.is_met || self.refusals >= POLL_AFTER_REFUSALS) {
            return;
        }
        let unanswered = context.sample(POLL_SIZE);
        // A node that has just started reaches too few, and a poll that must fail would hold up the next.
        if unanswered.iter().filter(|&&peer| context.is_up(peer)).count() < quorum(unanswered.len()) {
            return;
        }
        let publisher = Some(fetch.publisher).filter(|id| !unanswered.contains(id));
        let question = Frame::Fetch { fetch: Fetch { limit_bytes: 0, ..fetch } };
        context.send_to_all(unanswered.iter().copied().chain(publisher), &question);
        self.poll = Some(Poll {
            after: fetch.after,
            needed: quorum(unanswered.len()).max(1),
            unanswered,
            floors: Vec::new(),
            heads: Vec::new(),
            publishers_floor: None,
            until: now + POLL_LIFE,
        });
    }

    pub fn handle_fetched(&mut self, from: NodeId, fetched: Fetched) {
        let Some(poll) = self.poll.as_mut().filter(|poll| poll.after == fetched.after) else { return };
        let floor = fetched.is_trimmed().then_some(fetched.floor);
        if let Some(place) = poll.unanswered.iter().position(|&peer| peer == from) {
            poll.unanswered.swap_remove(place);
            poll.floors.extend(floor);
            poll.heads.push(fetched.head);
        }
        if from == fetched.publisher {
            poll.publishers_floor = floor;
        }
    }

    /// Whether most peers have nothing past `head` either. What too few witnesses hold to prove it, two thirds of them
    /// lack, but only if this node is counted among them.
    pub fn do_most_lack(&self, head: Sequence) -> bool {
        let itself = usize::from(self.is_unprovable);
        self.poll
            .as_ref()
            .is_some_and(|poll| poll.after == head && poll.ending_by(head) + itself >= poll.needed)
    }

    /// Whether all of `hole` is gone from the venue. Its end matters as much as its start: what lies
    /// between the peers' retention and a live copy can still be fetched.
    pub fn is_gone(&self, context: &Context, publisher: NodeId, hole: Range<Sequence>) -> bool {
        self.poll.as_ref().filter(|poll| poll.after == hole.start).is_some_and(|poll| {
            let votes = poll.floors.iter().filter(|&&floor| floor >= hole.end).count();
            // Peers that are stuck at the same hole count too, once the publisher cannot fill it either.
            let cannot_be_asked = publisher == context.me || context.roster.member(publisher).is_none();
            let is_hopeless =
                poll.publishers_floor.map_or(cannot_be_asked && votes > 0, |floor| floor >= hole.end);
            // So do those that are farther into it, if what they have beyond this node cannot be proven.
            let stuck = poll.ending_by(if self.is_unprovable { hole.end - 1 } else { hole.start });
            votes + if is_hopeless { stuck } else { 0 } >= poll.needed
        })
    }
}
