//! A source has given batches that no listed key signed. Either it is false, or their key has ended.
//!
//! The witnesses are asked for the closing. If they know of none, it may be that the key ended with orders that only
//! their publisher had. Its next batch under the new key then names the closing.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::admission::cost;
use crate::confirm::inquiry::{Finding, Inquiry};
use crate::context::Context;
use crate::crypto::Suite;
use crate::repair::want::Want;
use crate::store::Store;
use crate::stream::Streams;

/// A walk that gets nowhere for this long may be on a branch that the publisher has since passed over.
const DOUBT_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct EndedKeys {
    pub inquiry: Option<Inquiry>,
    /// Those that have given such a batch in this round. The rest of their answers is not checked.
    pub suspects: Vec<NodeId>,
    /// Whose batches the witnesses did not explain. It is asked for its last batch, to walk back from.
    pub unexplained: Option<NodeId>,
    pub has_asked_for_last: bool,
    /// Where it says that a listed key took over. The batch there is asked for instead, since its last may follow a gap.
    pub change_of_key: Option<Sequence>,
    /// Too few witnesses answered the last inquiry for it to show anything.
    pub is_unanswered: bool,
    /// When the walk last moved, or was last put to the witnesses.
    pub trusted_at: Instant,
}

impl Want {
    /// Acts on the witnesses' answers. Returns when more are due, if they have been asked again.
    pub fn conclude_inquiry<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
        publisher: NodeId,
        unknown: &mut BTreeSet<NodeId>,
    ) -> Option<Instant> {
        let inquiry = self.ended_keys.inquiry.as_mut()?;
        let Some(finding) = inquiry.conclude::<S, L>(now, context, streams, unknown) else {
            return Some(inquiry.due);
        };
        // New disks pass that on, or the last of them could not tell a stray from a confirmed order.
        if inquiry.finds_no_more_confirmed {
            streams.give_word(streams.word(publisher).as_if_there());
        }
        let source = self.ended_keys.suspects.first().copied();
        let change_of_key = source.and_then(|source| inquiry.change_of_key_at(source));
        (self.ended_keys.inquiry, self.ended_keys.trusted_at) = (None, now);
        self.ended_keys.is_unanswered = finding == Finding::Unanswered;
        match finding {
            Finding::Closed(closing) => {
                for suspect in self.ended_keys.suspects.drain(..) {
                    context.admission.earn(now, context.payer(suspect), cost::of_bad_signature(false, 0));
                }
                if streams.walk_back_from(publisher, closing) {
                    self.turn_back(source);
                }
                return None;
            }
            Finding::Final => {
                streams.make_final(publisher);
                return None;
            }
            Finding::Unclosed => {
                source.into_iter().for_each(|source| self.retention.find_useless(source));
                streams.forget_walk(publisher);
            }
            Finding::Unanswered => {}
        }
        self.retention.is_unprovable = true;
        // A walk takes any signature, so one false source must not be able to start one over batches that have good ones.
        // Where most peers have lost them, those who have not are the only sources.
        let head = streams.head(publisher).end;
        let is_believed = |&source: &NodeId| {
            source == publisher
                || self.catch_up.is_dry()
                || self.retention.holders_end(source, head).is_some()
        };
        self.ended_keys.unexplained =
            source.filter(is_believed).filter(|_| !self.ended_keys.has_asked_for_last);
        self.ended_keys.change_of_key = change_of_key.filter(|_| self.ended_keys.unexplained.is_some());
        self.walk_from_signed_batch(now, streams, publisher);
        None
    }

    /// Where the witnesses named no closing, the batch that a genuine one builds on serves as one.
    pub fn walk_from_signed_batch<L: Store>(
        &mut self,
        now: Instant,
        streams: &mut Streams<L>,
        publisher: NodeId,
    ) {
        let named = streams.first_waiting(publisher).map(|batch| batch.header().previous);
        let head = streams.head(publisher).end;
        // A holder whose chain ends before that batch is asked for its own last one first.
        let reaches = |source, end| self.retention.holders_end(source, head).is_none_or(|its| its >= end);
        if let Some(closing) = named.filter(|it| it.end > head)
            && self.ended_keys.change_of_key.is_none_or(|end| closing.end <= end)
            && let Some(source) = self.ended_keys.unexplained.take_if(|it| reaches(*it, closing.end))
            && streams.frontier(publisher).is_none()
        {
            streams.walk_back_from(publisher, closing);
            self.ended_keys.trusted_at = now;
            self.turn_back(Some(source));
        }
    }

    pub fn doubts_walk(&self, now: Instant) -> bool {
        self.catch_up.is_dry() && now >= self.ended_keys.trusted_at + DOUBT_AFTER
    }

    /// Returns when the answers are due.
    pub fn inquire<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        publisher: NodeId,
    ) -> Instant {
        let open = || Inquiry::open(now, context, streams, publisher);
        self.ended_keys.inquiry.get_or_insert_with(open).due
    }
}
