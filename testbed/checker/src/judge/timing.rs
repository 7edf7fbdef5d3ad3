//! The promises of how soon a node says or mends what is wrong.

use std::collections::BTreeMap;

use evencast_client::Health;
use evencast_types::NodeId;

use super::orders::Orders;
use super::readers::Readers;
use super::{At, Notes};
use crate::record::{Fact, Note, Sight, TimedFact};
use crate::verdict::{Promise, Verdict};

const CUT_OFF_LIMIT_US: u64 = 1_000_000;
const CATCH_UP_LIMIT_US: u64 = 10_000_000;
/// A subscriber is behind while it gets orders this long after their confirmation.
const BEHIND_US: u64 = 500_000;

pub fn check(record: &[TimedFact], notes: &Notes, orders: &Orders, readers: &Readers, verdict: &mut Verdict) {
    check_cut_offs(record, verdict);
    if notes.has(Note::Settled, ..) {
        check_last_health(readers, verdict);
    }
    for (returned_us, note) in notes.all() {
        let Note::Returned(node) = note else { continue };
        let streams = readers.by_number.values().flat_map(|reader| reader.streams.values());
        let behind = streams.flat_map(|stream| &stream.shown).filter(|shown| {
            let confirmed = orders.get(&shown.ticket).and_then(|fate| fate.confirmed);
            shown.node == node && confirmed.is_some_and(|answer| answer.at_us + BEHIND_US < shown.at_us)
        });
        let took_us = behind.map(|shown| shown.at_us.saturating_sub(returned_us)).max().unwrap_or(0);
        verdict.tally.slowest_catch_up_ms = verdict.tally.slowest_catch_up_ms.max(Some(took_us / 1000));
        if took_us > CATCH_UP_LIMIT_US {
            verdict
                .blame(Promise::CatchUp, format_args!("node {node} took {} ms to catch up", took_us / 1000));
        }
    }
}

/// Health describes the present, so no trace of a fault may be left in it at the end.
fn check_last_health(readers: &Readers, verdict: &mut Verdict) {
    for (number, reader) in &readers.by_number {
        if let Some(health) =
            reader.health.filter(|&it| it != Health { fairness: it.fairness, ..Health::GOOD })
        {
            verdict.blame(Promise::Recovery, format_args!("subscriber {number} was last told {health:?}"));
        }
    }
}

fn check_cut_offs(record: &[TimedFact], verdict: &mut Verdict) {
    // Each subscriber's node, and whether that has said that it is cut off.
    let mut places: BTreeMap<u32, (NodeId, bool)> = BTreeMap::new();
    for (index, entry) in record.iter().enumerate() {
        match entry.fact {
            Fact::Subscriber(number, Sight::Subscribed { node, .. }) => {
                places.insert(number, (node, false));
            }
            Fact::Subscriber(number, Sight::Health(health)) => {
                places.entry(number).and_modify(|place| place.1 = health.cut_off);
            }
            Fact::Note(Note::Isolated(node)) => {
                verdict.tally.isolations += 1;
                for (&number, _) in places.iter().filter(|(_, place)| **place == (node, false)) {
                    await_warning(&record[index..], number, node, verdict);
                }
            }
            _ => {}
        }
    }
}

/// `record` starts with the isolation.
fn await_warning(record: &[TimedFact], number: u32, node: NodeId, verdict: &mut Verdict) {
    let (start_us, mut took_us) = (record[0].at_us, None);
    for entry in record {
        match entry.fact {
            Fact::Subscriber(it, Sight::Health(health)) if it == number && health.cut_off => {
                took_us = Some(entry.at_us - start_us);
                break;
            }
            Fact::Subscriber(it, Sight::Subscribed { .. } | Sight::Disconnected) if it == number => {
                if entry.at_us - start_us <= CUT_OFF_LIMIT_US {
                    return;
                }
                break;
            }
            _ => {}
        }
    }
    let took_ms = took_us.map(|us| us / 1000);
    verdict.tally.slowest_cut_off_ms = verdict.tally.slowest_cut_off_ms.max(took_ms);
    if took_us.is_none_or(|us| us > CUT_OFF_LIMIT_US) {
        let told = took_ms.map_or("never said so".into(), |ms| format!("said so after {ms} ms"));
        verdict.blame(Promise::CutOff, format_args!("node {node} was cut off {}, and {told}", At(start_us)));
    }
}
