//! The two promises of a node that starts with estimates that are stale, or with none.

use std::collections::BTreeMap;

use evencast_client::Fairness;
use evencast_types::NodeId;

use super::orders::Orders;
use super::{At, Notes};
use crate::record::{Fact, Note, Sight, Step, Ticket, TimedFact};
use crate::verdict::{Promise, Verdict};

/// Well over what a busy test machine adds to an estimate, and well under what a campaign takes off a route.
const EARLY_LIMIT_US: u64 = 5_000;
/// A subscriber hears that a survey has ended on another connection than the trader's, so maybe later.
const TELLING_US: u64 = 500_000;

pub fn check(record: &[TimedFact], notes: &Notes, orders: &Orders, verdict: &mut Verdict) {
    let is_rerouted = |ticket: &Ticket| {
        notes
            .first(Note::Rerouted(ticket.publisher))
            .is_some_and(|since_us| orders.get(ticket).is_some_and(|fate| since_us <= fate.submitted_us))
    };
    let mut watches = BTreeMap::<u32, Watch>::new();
    for &TimedFact { at_us, ref fact } in record {
        match *fact {
            Fact::Subscriber(_, Sight::Order { ticket, .. }) if is_rerouted(&ticket) => {
                verdict.tally.rerouted += 1;
            }
            Fact::Subscriber(number, Sight::Early { ticket, by_us }) if is_rerouted(&ticket) => {
                verdict.tally.earliest_us = verdict.tally.earliest_us.max(Some(by_us));
                if by_us > EARLY_LIMIT_US {
                    let detail = format_args!("{ticket} reached subscriber {number} {by_us} us early");
                    verdict.blame(Promise::NeverEarly, detail);
                }
            }
            Fact::Subscriber(number, Sight::Subscribed { node, .. }) => {
                let left = watches.insert(number, Watch { node, is_surveying: false, taken: None });
                left.into_iter().for_each(|mut watch| watch.end_survey(at_us, verdict));
            }
            Fact::Subscriber(number, Sight::Disconnected) => {
                watches.entry(number).and_modify(|watch| watch.end_survey(at_us, verdict));
            }
            Fact::Subscriber(number, Sight::Health(health)) => {
                let Some(watch) = watches.get_mut(&number) else { continue };
                watch.end_survey(at_us, verdict);
                watch.is_surveying = health.fairness == Fairness::Surveying;
                if watch.is_surveying && health.refusal.is_none() {
                    let detail = format_args!("node {} surveyed {} with no refusal", watch.node, At(at_us));
                    verdict.blame(Promise::Surveying, detail);
                }
            }
            Fact::Trader(ticket, Step::Accepted(_)) if is_rerouted(&ticket) => {
                // A retry may be answered from the log.
                let is_new = orders[&ticket].confirmed.is_none_or(|it| it.at_us >= at_us);
                for watch in watches.values_mut().filter(|it| it.node == ticket.publisher && it.is_surveying)
                {
                    watch.taken = watch.taken.or(is_new.then_some((at_us, ticket)));
                }
            }
            _ => {}
        }
    }
    let end_us = record.last().map_or(0, |entry| entry.at_us);
    watches.values_mut().for_each(|watch| watch.end_survey(end_us, verdict));
}

/// What one subscriber has been told of its node.
struct Watch {
    node: NodeId,
    is_surveying: bool,
    /// The first order that the node took meanwhile.
    taken: Option<(u64, Ticket)>,
}

impl Watch {
    fn end_survey(&mut self, now_us: u64, verdict: &mut Verdict) {
        self.is_surveying = false;
        if let Some((at_us, ticket)) = self.taken.take().filter(|(at_us, _)| at_us + TELLING_US < now_us) {
            verdict.blame(Promise::Surveying, format_args!("{ticket} was taken {}, in a survey", At(at_us)));
        }
    }
}
