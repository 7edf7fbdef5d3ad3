//! The traders' side: what became of each order, and whether the answers agree with each other.

use evencast_types::{NodeId, OrderId, Refusal};
use rustc_hash::FxHashMap;

use super::{At, Notes};
use crate::record::{Fact, Note, Step, Ticket, TimedFact};
use crate::verdict::{Promise, Verdict};

#[derive(Clone, Copy)]
pub struct Acknowledged {
    pub at_us: u64,
    pub sequence: u64,
}

#[derive(Default)]
pub struct Fate {
    pub submitted_us: u64,
    /// When its trader last tried, or heard of it.
    pub last_step_us: u64,
    /// The latest, and when the attempt that it answers was made.
    pub accepted: Option<(Acknowledged, u64)>,
    pub confirmed: Option<Acknowledged>,
    /// Its trader was told that it is not published, and did not try again.
    pub is_denied: bool,
    attempt_us: u64,
    was_unknown: bool,
    /// Its id had been used for other bytes.
    is_reuse: bool,
}

pub type Orders = FxHashMap<Ticket, Fate>;

/// For each publisher, in order: when a confirmed order was submitted, and the first confirmation of it or any later one.
pub struct Confirmations(FxHashMap<NodeId, Vec<(u64, u64)>>);

impl Confirmations {
    pub fn gather(orders: &Orders) -> Self {
        let mut all = FxHashMap::<_, Vec<_>>::default();
        for (ticket, fate) in orders {
            all.entry(ticket.publisher)
                .or_default()
                .extend(fate.confirmed.map(|it| (fate.submitted_us, it.at_us)));
        }
        for times in all.values_mut() {
            times.sort_unstable();
            (1..times.len()).rev().for_each(|it| times[it - 1].1 = times[it - 1].1.min(times[it].1));
        }
        Self(all)
    }

    /// When the first of the orders that were submitted after `at_us` was confirmed.
    pub fn first_after(&self, publisher: NodeId, at_us: u64) -> u64 {
        let times = self.0.get(&publisher).map_or(&[][..], Vec::as_slice);
        times.get(times.partition_point(|it| it.0 <= at_us)).map_or(u64::MAX, |it| it.1)
    }
}

pub fn gather(record: &[TimedFact], notes: &Notes, verdict: &mut Verdict) -> Orders {
    let mut orders = Orders::default();
    let mut uses: FxHashMap<(NodeId, OrderId), u32> = FxHashMap::default();
    for &TimedFact { at_us, ref fact } in record {
        let &Fact::Trader(ticket, step) = fact else { continue };
        let uses = uses.entry((ticket.publisher, ticket.id)).or_default();
        verdict.tally.retries += u64::from(step == Step::Submitted && orders.contains_key(&ticket));
        let fate = orders.entry(ticket).or_insert_with(|| {
            *uses += 1;
            Fate { submitted_us: at_us, is_reuse: *uses > 1, ..Fate::default() }
        });
        fate.last_step_us = at_us;
        let when = At(at_us);
        if let (Step::Accepted(sequence) | Step::Confirmed(sequence), Some(first)) = (step, fate.confirmed)
            && sequence != first.sequence
        {
            let first = first.sequence;
            verdict.blame(
                Promise::Retry,
                format_args!("{ticket} was confirmed as {first}, and {when} is {sequence}"),
            );
        }
        if let (Step::Accepted(sequence), Some((first, tried_us))) = (step, fate.accepted)
            && sequence != first.sequence
            && fate.confirmed.is_none()
            && !notes.has(Note::DiskLost(ticket.publisher), tried_us..=at_us)
        {
            let detail =
                format_args!("{ticket} was accepted as {}, and {when} as {sequence}", first.sequence);
            verdict.blame(Promise::Accepted, detail);
        }
        match step {
            Step::Submitted => (fate.attempt_us, fate.is_denied) = (at_us, false),
            Step::Accepted(sequence) => {
                fate.accepted = Some((Acknowledged { at_us, sequence }, fate.attempt_us))
            }
            Step::Confirmed(sequence) => drop(fate.confirmed.get_or_insert(Acknowledged { at_us, sequence })),
            Step::Refused(Refusal::IdReused) if *uses < 2 => {
                verdict.blame(
                    Promise::Retry,
                    format_args!("{ticket} was refused {when} as a reuse, but is none"),
                );
            }
            Step::Refused(Refusal::Barred) if !notes.is_rekeyed(ticket.publisher, fate.attempt_us, at_us) => {
                verdict.blame(
                    Promise::Innocence,
                    format_args!("{ticket} was refused {when}: the node is barred"),
                );
            }
            Step::Refused(_) | Step::NotSent => {
                fate.is_denied = true;
                verdict.tally.refused_surveying += u64::from(step == Step::Refused(Refusal::Surveying));
            }
            Step::Unknown => fate.was_unknown = true,
        }
    }

    let settled_us = notes.first(Note::Settled).unwrap_or(u64::MAX);
    for (ticket, fate) in &orders {
        let is_confirmed = fate.confirmed.is_some();
        verdict.tally.orders += 1;
        verdict.tally.confirmed += u64::from(is_confirmed);
        verdict.tally.refused += u64::from(fate.is_denied);
        verdict.tally.unknown += u64::from(fate.was_unknown && !is_confirmed);
        if fate.submitted_us >= settled_us
            && !is_confirmed
            && !fate.is_reuse
            && !notes.has(Note::Removed(ticket.publisher), ..=fate.last_step_us)
        {
            verdict.blame(
                Promise::Recovery,
                format_args!("{ticket} was not confirmed, long after the last fault"),
            );
        }
    }
    orders
}
