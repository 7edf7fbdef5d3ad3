//! A key that the signers replace is announced before the new holder's orders, and no other change of key is.

use std::collections::BTreeMap;

use evencast_types::NodeId;

use super::At;
use super::orders::Orders;
use crate::record::{Entry, Fact, Note, Sight};
use crate::verdict::{Promise, Verdict};

/// A campaign starts the new holder within a second of its note.
const HANDING_OVER_US: u64 = 2_000_000;

pub fn check(record: &[Entry], orders: &Orders, verdict: &mut Verdict) {
    let mut replaced_us = BTreeMap::<NodeId, Vec<u64>>::new();
    let mut told_us = BTreeMap::new();
    for &Entry { at_us, ref fact } in record {
        match *fact {
            Fact::Note(Note::KeyReplaced(node)) => replaced_us.entry(node).or_default().push(at_us),
            Fact::Subscriber(number, Sight::KeyReplaced { publisher }) => {
                verdict.tally.announcements += 1;
                told_us.insert((number, publisher), at_us);
                if !replaced_us.contains_key(&publisher) {
                    let detail =
                        format_args!("subscriber {number} was told of a new holder of node {publisher}");
                    verdict.blame(Promise::NewHolder, detail);
                }
            }
            Fact::Subscriber(number, Sight::Order { ticket, .. }) => {
                let Some(times_us) = replaced_us.get(&ticket.publisher) else { continue };
                let submitted_us = orders.get(&ticket).map_or(0, |fate| fate.submitted_us);
                let last_us = times_us.iter().rfind(|&&it| it + HANDING_OVER_US < submitted_us);
                if told_us.get(&(number, ticket.publisher)) < last_us {
                    let detail = format_args!("subscriber {number} got {ticket} {}, unannounced", At(at_us));
                    verdict.blame(Promise::NewHolder, detail);
                }
            }
            _ => {}
        }
    }
}
