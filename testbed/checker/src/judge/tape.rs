//! The tape: whether every reader got the same blocks, and whether they hold the right orders in the right places.

use std::collections::BTreeMap;

use evencast_types::{NodeId, WallTime};
use rustc_hash::FxHashMap;

use super::delivery::lacking;
use super::orders::{Acknowledged, Orders};
use super::readers::Readers;
use super::{At, Notes};
use crate::record::{Digest, Fact, Note, Taped, TapedOrder, Ticket, TimedFact};
use crate::verdict::{Promise, Verdict};

/// The numbers under which each order is on the tape, and since when.
type Places = FxHashMap<Ticket, Vec<Acknowledged>>;

pub type Blocks<'a> = BTreeMap<u64, Block<'a>>;

pub struct Block<'a> {
    /// When a reader first got it.
    at_us: u64,
    digest: Digest,
    end: WallTime,
    pub orders: &'a [TapedOrder],
    pub lapsed: &'a [(NodeId, Digest, u64)],
}

/// A record with no reader of the tape says nothing about it.
pub fn check(record: &[TimedFact], notes: &Notes, orders: &Orders, readers: &Readers, verdict: &mut Verdict) {
    let (mut blocks, mut cursors, mut has_holes) = (Blocks::new(), BTreeMap::new(), false);
    for TimedFact { at_us, fact } in record {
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
            Taped::Block { number, digest, end, ref orders, ref lapsed } => {
                if cursors.insert(reader, number + 1) != Some(number) {
                    verdict.blame(
                        Promise::OneTape,
                        format_args!("reader {reader} got block {number} {when}, out of turn"),
                    );
                }
                if blocks.entry(number).or_insert(Block { at_us: *at_us, digest, end, orders, lapsed }).digest
                    != digest
                {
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
    check_final(&places, orders, readers, verdict);
    if !cursors.is_empty() && !has_holes {
        check_standing(&places, notes, orders, readers, verdict);
        super::writers::check(record, &blocks, verdict);
    }
}

fn check_order(blocks: &Blocks, orders: &Orders, verdict: &mut Verdict) -> Places {
    let (mut places, mut sequences) =
        (FxHashMap::<_, Vec<_>>::default(), FxHashMap::<NodeId, u64>::default());
    let mut reached = WallTime::ZERO;
    for (number, block) in blocks {
        verdict.tally.blocks += 1;
        for &TapedOrder { ticket, sequence, instant, time, late, terms } in block.orders {
            verdict.tally.taped += 1;
            verdict.tally.taped_late += u64::from(late);
            if !(reached..=block.end).contains(&time) || late == (time == instant) {
                verdict
                    .blame(Promise::TapeOrder, format_args!("{ticket} has the wrong time in block {number}"));
            }
            reached = reached.max(time);
            if sequences.insert(ticket.publisher, sequence).is_some_and(|before| before >= sequence) {
                verdict
                    .blame(Promise::TapeOrder, format_args!("{ticket} is out of sequence in block {number}"));
            }
            // A writer may send an order again, and only one of those counts.
            if terms.writer.is_some() {
                continue;
            }
            places.entry(ticket).or_default().push(Acknowledged { at_us: block.at_us, sequence });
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

fn place_of(places: &Places, ticket: Ticket, sequence: u64) -> Option<&Acknowledged> {
    places.get(&ticket)?.iter().find(|it| it.sequence == sequence)
}

/// What is in a block is there once, reaches every subscriber, and is never abandoned.
fn check_final(places: &Places, orders: &Orders, readers: &Readers, verdict: &mut Verdict) {
    for (&ticket, answers) in places {
        if let [first, second, ..] = answers[..] {
            let detail =
                format_args!("{ticket} is on the tape as {} and {}", first.sequence, second.sequence);
            verdict.blame(Promise::Taped, detail);
        } else if orders.get(&ticket).is_some_and(|fate| fate.confirmed.is_none()) {
            for (number, why) in lacking(readers, ticket, answers[0].sequence) {
                verdict.blame(
                    Promise::Taped,
                    format_args!("subscriber {number} {why} {ticket}, which is final"),
                );
            }
        }
    }
    for (number, shown) in readers.all_shown().filter(|(_, it)| it.abandoned_us.is_some()) {
        if place_of(places, shown.ticket, shown.sequence).is_some() {
            let detail = format_args!("subscriber {number} saw {} abandoned, and it is final", shown.ticket);
            verdict.blame(Promise::Taped, detail);
        }
    }
}

/// What is confirmed, or left standing at a subscriber, is in a block.
fn check_standing(places: &Places, notes: &Notes, orders: &Orders, readers: &Readers, verdict: &mut Verdict) {
    let is_prompt = notes.first(Note::PromptTape).is_some();
    for (&ticket, confirmed) in orders.iter().filter_map(|(ticket, fate)| Some((ticket, fate.confirmed?))) {
        if place_of(places, ticket, confirmed.sequence)
            .is_none_or(|it| is_prompt && it.at_us > confirmed.at_us)
        {
            let detail = format_args!("{ticket} was confirmed {}, and in no block", At(confirmed.at_us));
            verdict.blame(Promise::Taped, detail);
        }
    }
    for (number, shown) in readers.all_shown().filter(|(_, it)| it.abandoned_us.is_none()) {
        if place_of(places, shown.ticket, shown.sequence).is_none() {
            let detail =
                format_args!("subscriber {number} was left with {}, which is in no block", shown.ticket);
            verdict.blame(Promise::Taped, detail);
        }
    }
}
