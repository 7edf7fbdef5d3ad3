//! A key that the signers replace is announced once, between the two holders' orders. No other change of key is.

use std::collections::BTreeMap;

use evencast_types::NodeId;

use super::At;
use super::orders::Orders;
use crate::record::{Fact, Note, Sight, TimedFact};
use crate::verdict::{Promise, Verdict};

/// A campaign starts the new holder within a second of its note.
const HANDING_OVER_US: u64 = 2_000_000;

/// A replacement, or an announcement of one. The records of 0.2.0 have only the time.
#[derive(Clone, Copy)]
struct Moment {
    at_us: u64,
    roster: Option<u32>,
}

pub fn check(record: &[TimedFact], orders: &Orders, verdict: &mut Verdict) {
    let mut replacements = BTreeMap::<NodeId, Vec<Moment>>::new();
    for &TimedFact { at_us, ref fact } in record {
        match *fact {
            Fact::Note(Note::KeyReplaced(node)) => {
                replacements.entry(node).or_default().push(Moment { at_us, roster: None });
            }
            Fact::Note(Note::ReplacedBy(node, roster)) => {
                replacements
                    .entry(node)
                    .or_default()
                    .last_mut()
                    .into_iter()
                    .for_each(|it| it.roster = Some(roster));
            }
            _ => {}
        }
    }
    let of = |publisher| replacements.get(&publisher).map_or(&[][..], Vec::as_slice).iter();
    let mut announcements = BTreeMap::new();
    for &TimedFact { at_us, ref fact } in record {
        let Fact::Subscriber(number, ref sight) = *fact else { continue };
        let mut blame = |what: std::fmt::Arguments| {
            verdict.blame(Promise::NewHolder, format_args!("subscriber {number} {} {what}", At(at_us)));
        };
        match *sight {
            Sight::KeyReplaced { publisher, roster } => {
                let last = announcements.insert((number, publisher), Moment { at_us, roster });
                if !of(publisher).any(|it| it.at_us <= at_us && it.roster == roster) {
                    blame(format_args!("was told of a new holder of node {publisher}, and there is none"));
                } else if roster.is_some() && last.is_some_and(|last| last.roster >= roster) {
                    blame(format_args!("was told again of a holder of node {publisher}"));
                }
                verdict.tally.announcements += 1;
            }
            Sight::Order { ticket, .. } if replacements.contains_key(&ticket.publisher) => {
                let Some(fate) = orders.get(&ticket) else { continue };
                let told = announcements.get(&(number, ticket.publisher));
                let is_told =
                    |it: &Moment| told.is_some_and(|told| told.at_us >= it.at_us && told.roster >= it.roster);
                let is_old = |it: &Moment| fate.confirmed.is_some_and(|answer| answer.at_us < it.at_us);
                if of(ticket.publisher)
                    .any(|it| it.at_us + HANDING_OVER_US < fate.submitted_us && !is_told(it))
                {
                    blame(format_args!("got {ticket} unannounced"));
                } else if of(ticket.publisher).any(|it| it.roster.is_some() && is_old(it) && is_told(it)) {
                    blame(format_args!("got an earlier holder's {ticket} as the new holder's"));
                }
            }
            _ => {}
        }
    }
}
