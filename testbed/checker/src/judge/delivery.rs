//! At the end of a record: who must have been shown what.

use evencast_types::NodeId;

use super::orders::{Acknowledged, Confirmations, Orders};
use super::readers::{Readers, Shown, Stream};
use super::{At, Notes, REKEYING_US};
use crate::record::{Note, Ticket};
use crate::verdict::{Promise, Verdict};

/// What every log keeps.
const SURELY_RETAINED_US: u64 = 90_000_000;
/// A round of faults, which ends in a calm. A lost disk or a removal excuses nothing that is older.
const UNSETTLED_US: u64 = 45_000_000;

pub fn check(notes: &Notes, orders: &Orders, readers: &Readers, verdict: &mut Verdict) {
    let confirmations = Confirmations::gather(orders);
    for (&ticket, fate) in orders {
        let (promise, answer) = match (fate.confirmed, fate.accepted) {
            (Some(answer), _) => (Promise::Confirmed, answer),
            (None, Some((answer, _))) => (Promise::Accepted, answer),
            (None, None) => continue,
        };
        // A later order that is confirmed before the loss takes this one with it.
        let may_be_lost = |(answer, tried_us): (Acknowledged, u64)| {
            let until_us =
                confirmations.first_after(ticket.publisher, answer.at_us).min(answer.at_us + UNSETTLED_US);
            notes.has_loss(ticket.publisher, tried_us..=until_us)
        };
        if promise == Promise::Confirmed || !fate.accepted.is_some_and(may_be_lost) {
            for (number, why) in lacking(readers, ticket, answer.sequence) {
                let (sequence, when) = (answer.sequence, At(answer.at_us));
                let detail =
                    format_args!("subscriber {number} {why} {ticket}, answered as {sequence} {when}");
                verdict.blame(promise, detail);
            }
            check_stalls(readers, ticket, answer, promise, verdict);
        }
    }
    for (&number, reader) in &readers.by_number {
        for (&publisher, stream) in &reader.streams {
            check_skips(number, publisher, stream, verdict);
            check_gaps(notes, orders, readers, number, publisher, stream, verdict);
            for shown in &stream.shown {
                let fate = orders.get(&shown.ticket);
                let confirmed_so =
                    fate.and_then(|fate| fate.confirmed).filter(|it| it.sequence == shown.sequence);
                if shown.lacks_proof
                    && shown
                        .abandoned_us
                        .is_some_and(|at_us| !has_no_proof(notes, orders, shown.ticket, at_us))
                {
                    let detail = format_args!(
                        "node {} withdrew {} from subscriber {number} with no proof",
                        shown.node, shown.ticket
                    );
                    verdict.blame(Promise::Proof, detail);
                }
                match shown.abandoned_us {
                    // That case has been judged above.
                    None if confirmed_so.is_some() => {}
                    // A proof needs two signatures under keys that are in the roster.
                    Some(at_us) if has_no_proof(notes, orders, shown.ticket, at_us + REKEYING_US) => {}
                    None => check_agreement(readers, number, shown, verdict),
                    Some(_) if shown.node != publisher && reader.steady_since_us < shown.at_us => {
                        check_proof(readers, number, shown, verdict);
                    }
                    // The batch itself may be gone with a node's disk, so other nodes may never see the proof.
                    Some(_) => {}
                }
            }
        }
    }
}

/// A subscriber's next node must not make up for an order that its removed one had owed it for a whole round.
fn check_stalls(
    readers: &Readers,
    ticket: Ticket,
    answer: Acknowledged,
    promise: Promise,
    verdict: &mut Verdict,
) {
    for (number, reader) in &readers.by_number {
        let shown = reader.streams.get(&ticket.publisher).and_then(|stream| stream.find(ticket.id));
        if let Some((shown, left_us)) = shown.zip(reader.stayed_until_us)
            && answer.at_us + UNSETTLED_US < left_us
            && left_us < shown.at_us
        {
            let detail = format_args!("subscriber {number} lacked {ticket} when its node was removed");
            verdict.blame(promise, detail);
        }
    }
}

fn has_no_proof(notes: &Notes, orders: &Orders, ticket: Ticket, told_us: u64) -> bool {
    let submitted_us = orders.get(&ticket).map_or(0, |fate| fate.submitted_us);
    notes.is_rekeyed(ticket.publisher, submitted_us, told_us)
        || notes.has(Note::Removed(ticket.publisher), ..told_us)
}

/// The subscribers at which the order does not stand under this number, and that got no gap over it.
pub fn lacking(
    readers: &Readers,
    ticket: Ticket,
    sequence: u64,
) -> impl Iterator<Item = (u32, &'static str)> {
    readers.by_number.iter().filter_map(move |(&number, reader)| {
        let stream = reader.streams.get(&ticket.publisher);
        match stream.and_then(|stream| stream.find(ticket.id)) {
            Some(shown) if shown.ticket != ticket => Some((number, "has other bytes for")),
            Some(shown) if shown.abandoned_us.is_none() => {
                (shown.sequence != sequence).then_some((number, "has another number for"))
            }
            _ if stream.is_some_and(|stream| stream.gaps.iter().any(|(gap, _)| gap.contains(&sequence))) => {
                None
            }
            Some(_) => Some((number, "was left with an abandonment of")),
            None => Some((number, "never got")),
        }
    })
}

fn check_agreement(readers: &Readers, number: u32, shown: &Shown, verdict: &mut Verdict) {
    for (other, why) in lacking(readers, shown.ticket, shown.sequence) {
        let Shown { ticket, sequence, at_us, .. } = *shown;
        let when = At(at_us);
        let detail =
            format_args!("subscriber {other} {why} {ticket}, which {number} got as {sequence} {when}");
        verdict.blame(Promise::Agreement, detail);
    }
}

/// A peer that stayed up handed `shown` over, and then withdrew it. It holds the proof, so everyone
/// who stayed connected must hear of a fork.
fn check_proof(readers: &Readers, number: u32, shown: &Shown, verdict: &mut Verdict) {
    let ticket = shown.ticket;
    for (other, reader) in readers.by_number.iter().filter(|(_, other)| other.steady_since_us < shown.at_us) {
        if reader.streams.get(&ticket.publisher).is_none_or(|stream| stream.last_fork.is_none()) {
            let detail = format_args!("subscriber {number} saw {ticket} abandoned, and {other} got no proof");
            verdict.blame(Promise::Proof, detail);
        }
    }
}

/// However short the logs, a gap may not swallow an order that its publisher or its peers must still have.
fn check_gaps(
    notes: &Notes,
    orders: &Orders,
    readers: &Readers,
    number: u32,
    publisher: NodeId,
    stream: &Stream,
    verdict: &mut Verdict,
) {
    for (gap, at_us) in stream.gaps.iter().filter(|(gap, _)| !gap.is_empty()) {
        let is_recent = |ticket: &&Ticket| {
            orders.get(ticket).is_some_and(|fate| {
                let is_kept = fate.accepted.is_some()
                    && !notes.has(Note::DiskLost(publisher), fate.submitted_us..=*at_us)
                    && !notes.has(Note::Removed(publisher), ..=*at_us);
                (fate.confirmed.is_some() || is_kept) && *at_us < fate.submitted_us + SURELY_RETAINED_US
            })
        };
        let swallowed = readers.meanings.range((publisher, gap.start)..(publisher, gap.end));
        if let Some(ticket) = swallowed.rev().map(|(_, (ticket, _))| ticket).find(is_recent) {
            let detail = format_args!("subscriber {number} got a gap {} over recent {ticket}", At(*at_us));
            verdict.blame(Promise::Retention, detail);
        }
    }
}

fn check_skips(number: u32, publisher: NodeId, stream: &Stream, verdict: &mut Verdict) {
    for skipped in &stream.skipped {
        let detail = format_args!("subscriber {number} skipped numbers {skipped:?} of node {publisher}");
        verdict.blame(Promise::InSequence, detail);
    }
}
