//! The tape: whether every reader got the same blocks, and whether they hold the right orders in the right places.

use std::collections::BTreeMap;

use evencast_types::{NodeId, WallTime};
use rustc_hash::FxHashMap;

use super::orders::Orders;
use super::{At, Notes};
use crate::record::{Digest, Entry, Fact, Note, Taped, TapedOrder, Ticket};
use crate::verdict::{Promise, Verdict};

struct Block<'a> {
    digest: Digest,
    end: WallTime,
    orders: &'a [TapedOrder],
}

/// A record with no reader of the tape says nothing about it.
pub fn check(record: &[Entry], notes: &Notes, orders: &Orders, verdict: &mut Verdict) {
    let (mut blocks, mut cursors, mut has_holes) = (BTreeMap::<u64, Block>::new(), BTreeMap::new(), false);
    for Entry { at_us, fact } in record {
        let (Fact::Tape(reader, taped), when) = (fact, At(*at_us)) else { continue };
        match *taped {
            Taped::From(next) => drop(cursors.insert(reader, next)),
            Taped::Left => drop(cursors.remove(reader)),
            Taped::TooOld { first } => {
                has_holes = true;
                if notes.first(Note::ShortRetention).is_none() {
                    let detail =
                        format_args!("reader {reader} was told {when} that the tape begins at block {first}");
                    verdict.blame(Promise::OneTape, detail);
                }
            }
            Taped::Block { number, digest, end, ref orders } => {
                if cursors.insert(reader, number + 1) != Some(number) {
                    verdict.blame(
                        Promise::OneTape,
                        format_args!("reader {reader} got block {number} {when}, out of turn"),
                    );
                }
                if blocks.entry(number).or_insert(Block { digest, end, orders }).digest != digest {
                    verdict.blame(
                        Promise::OneTape,
                        format_args!("reader {reader} got another block {number} {when}"),
                    );
                }
            }
        }
    }
    let last_with_orders =
        blocks.iter().rfind(|(_, block)| !block.orders.is_empty()).map(|(&number, _)| number);
    for (reader, next) in cursors.iter().filter(|(_, next)| Some(**next) <= last_with_orders) {
        verdict.blame(Promise::OneTape, format_args!("reader {reader} never got block {next}"));
    }
    let places = check_order(&blocks, orders, verdict);
    has_holes &= blocks.keys().zip(blocks.keys().skip(1)).any(|(a, b)| a + 1 != *b);
    if !cursors.is_empty() && !has_holes {
        check_confirmed(&places, notes, orders, verdict);
    }
}

/// Returns the numbers under which each order is on the tape.
fn check_order(
    blocks: &BTreeMap<u64, Block>,
    orders: &Orders,
    verdict: &mut Verdict,
) -> FxHashMap<Ticket, Vec<u64>> {
    let (mut places, mut sequences) =
        (FxHashMap::<_, Vec<_>>::default(), FxHashMap::<NodeId, u64>::default());
    let mut reached = WallTime::ZERO;
    for (number, block) in blocks {
        verdict.tally.blocks += 1;
        for &TapedOrder { ticket, sequence, instant, time, late } in block.orders {
            verdict.tally.taped += 1;
            verdict.tally.taped_late += u64::from(late);
            places.entry(ticket).or_default().push(sequence);
            if !(reached..=block.end).contains(&time) || late == (time == instant) {
                verdict
                    .blame(Promise::TapeOrder, format_args!("{ticket} has the wrong time in block {number}"));
            }
            reached = reached.max(time);
            if sequences.insert(ticket.publisher, sequence).is_some_and(|before| before >= sequence) {
                verdict
                    .blame(Promise::TapeOrder, format_args!("{ticket} is out of sequence in block {number}"));
            }
            if orders.get(&ticket).is_none_or(|fate| fate.is_denied && fate.confirmed.is_none()) {
                verdict.blame(
                    Promise::Taped,
                    format_args!("{ticket} is in block {number}, but was never published"),
                );
            }
        }
        reached = reached.max(block.end);
    }
    places
}

/// The tape runs beside the witnesses, so the two may differ where a publisher lost its disk, its key or its seat.
fn check_confirmed(
    places: &FxHashMap<Ticket, Vec<u64>>,
    notes: &Notes,
    orders: &Orders,
    verdict: &mut Verdict,
) {
    for (ticket, fate) in orders {
        let numbers = places.get(ticket).map_or(&[][..], Vec::as_slice);
        let is_missing = fate.confirmed.is_some_and(|it| !numbers.contains(&it.sequence));
        let node = ticket.publisher;
        let may_differ = [Note::DiskLost(node), Note::Removed(node), Note::KeyChanged(node)]
            .into_iter()
            .any(|note| notes.has(note, fate.submitted_us..));
        match (is_missing, numbers.len() > 1) {
            (true, _) if may_differ => verdict.tally.untaped += 1,
            (true, _) => {
                verdict.blame(Promise::Taped, format_args!("{ticket} was confirmed, and is in no block"))
            }
            (_, true) if may_differ => verdict.tally.taped_twice += 1,
            (_, true) => {
                verdict.blame(Promise::Taped, format_args!("{ticket} is on the tape as {numbers:?}"))
            }
            _ => {}
        }
    }
}
