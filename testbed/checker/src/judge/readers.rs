//! The subscribers' side: each one's stream, event by event.

use std::collections::BTreeMap;
use std::ops::Range;

use evencast_client::Health;
use evencast_types::{NodeId, OrderId, WallTime};
use rustc_hash::FxHashMap;

use super::orders::Orders;
use super::{At, Notes};
use crate::record::{Fact, Note, Sight, Step, Ticket, TimedFact};
use crate::verdict::{Promise, Verdict};

pub struct Shown {
    pub at_us: u64,
    pub ticket: Ticket,
    pub sequence: u64,
    pub node: NodeId,
    /// Which of the subscriber's connections brought it.
    connection: u64,
    pub abandoned_us: Option<u64>,
    /// The connection that brought it also withdrew it, and had brought no `fork` since the order was submitted.
    pub lacks_proof: bool,
}

/// One publisher, as one subscriber saw it.
#[derive(Default)]
pub struct Stream {
    next: u64,
    /// After an abandonment `next` is only a lower bound, and this is the upper, until the next order, gap or restart.
    rewound_to: Option<u64>,
    pub shown: Vec<Shown>,
    by_id: FxHashMap<OrderId, usize>,
    /// Each with when it was told.
    pub gaps: Vec<(Range<u64>, u64)>,
    /// Numbers that were passed over with no event.
    pub skipped: Vec<Range<u64>>,
    /// On which connection the last `fork` came, and when.
    pub last_fork: Option<(u64, u64)>,
}

impl Stream {
    /// The next event begins at `from`.
    fn pass_to(&mut self, from: u64) {
        let latest = self.rewound_to.take().unwrap_or(self.next);
        if from > latest {
            self.skipped.push(latest..from);
        }
    }

    pub fn find(&self, id: OrderId) -> Option<&Shown> {
        self.by_id.get(&id).map(|&index| &self.shown[index])
    }
}

#[derive(Default)]
pub struct Reader {
    pub node: Option<NodeId>,
    /// When its present connection began.
    pub steady_since_us: u64,
    pub streams: BTreeMap<NodeId, Stream>,
    /// The last that it was told.
    pub health: Option<Health>,
    /// When the node at which it began was removed, if it stayed there until then.
    pub stayed_until_us: Option<u64>,
    has_moved: bool,
    /// It rises whenever a connection begins or ends.
    connection: u64,
}

pub struct Readers {
    pub by_number: BTreeMap<u32, Reader>,
    /// What each publisher's numbers mean, by any client's account.
    pub meanings: BTreeMap<(NodeId, u64), (Ticket, Option<WallTime>)>,
}

impl Readers {
    /// Each with its subscriber's number.
    pub fn all_shown(&self) -> impl Iterator<Item = (u32, &Shown)> {
        self.by_number.iter().flat_map(|(&number, reader)| {
            reader.streams.values().flat_map(|it| &it.shown).map(move |shown| (number, shown))
        })
    }
}

struct Follower<'a> {
    notes: &'a Notes,
    orders: &'a Orders,
    verdict: &'a mut Verdict,
    meanings: BTreeMap<(NodeId, u64), (Ticket, Option<WallTime>)>,
}

pub fn follow(record: &[TimedFact], notes: &Notes, orders: &Orders, verdict: &mut Verdict) -> Readers {
    let mut by_number = BTreeMap::new();
    let mut follower = Follower { notes, orders, verdict, meanings: BTreeMap::new() };
    for entry in record {
        match entry.fact {
            Fact::Trader(ticket, Step::Accepted(sequence) | Step::Confirmed(sequence)) => {
                follower.learn(entry.at_us, ticket, sequence, None);
            }
            Fact::Subscriber(number, ref sight) => {
                follower.see(entry.at_us, number, by_number.entry(number).or_default(), sight);
            }
            Fact::Trader(..) | Fact::Note(_) | Fact::Tape(..) | Fact::Called(..) | Fact::Told(..) => {}
        }
    }
    Readers { by_number, meanings: follower.meanings }
}

impl Follower<'_> {
    fn learn(&mut self, at_us: u64, ticket: Ticket, sequence: u64, instant: Option<WallTime>) {
        let (known, known_instant) =
            self.meanings.entry((ticket.publisher, sequence)).or_insert((ticket, None));
        let when = At(at_us);
        if *known != ticket {
            self.verdict.blame(
                Promise::Numbers,
                format_args!("number {sequence} was {known}, and {when} is {ticket}"),
            );
        } else if instant.is_some_and(|instant| *known_instant.get_or_insert(instant) != instant) {
            self.verdict.blame(Promise::Unaltered, format_args!("{ticket} has another instant {when}"));
        }
    }

    fn see(&mut self, at_us: u64, number: u32, reader: &mut Reader, sight: &Sight) {
        let who = format_args!("subscriber {number} {}", At(at_us));
        match *sight {
            Sight::Subscribed { node, ref cursor } => {
                if let Some(left) = reader.node.filter(|&left| left != node && !reader.has_moved) {
                    reader.has_moved = true;
                    reader.stayed_until_us = self.notes.first(Note::Removed(left)).filter(|&us| us <= at_us);
                }
                if reader.node.replace(node).is_none() {
                    let start = |(&publisher, &next)| (publisher, Stream { next, ..Stream::default() });
                    reader.streams = cursor.iter().map(start).collect();
                } else if reader.steady_since_us != u64::MAX {
                    // A disconnection has been counted.
                    self.verdict.tally.resumptions += 1;
                }
                reader.steady_since_us = at_us;
                reader.connection += 1;
            }
            Sight::Disconnected => {
                self.verdict.tally.resumptions += 1;
                reader.steady_since_us = u64::MAX;
                reader.connection += 1;
            }
            Sight::Order { ticket, sequence, instant, repeat } => {
                self.learn(at_us, ticket, sequence, Some(instant));
                let node = reader.node.unwrap_or(ticket.publisher);
                let stream = reader.streams.entry(ticket.publisher).or_default();
                let shown = Shown {
                    at_us,
                    ticket,
                    sequence,
                    node,
                    connection: reader.connection,
                    abandoned_us: None,
                    lacks_proof: false,
                };
                self.see_order(who, stream, shown, repeat);
            }
            Sight::Gap { publisher, from, to } => {
                if !self.notes.has(Note::ShortRetention, ..) {
                    let detail = format_args!("{who} got a gap from {from} to {to} of node {publisher}");
                    self.verdict.blame(Promise::Retention, detail);
                }
                let stream = reader.streams.entry(publisher).or_default();
                self.verdict.tally.gaps += 1;
                if to < stream.next.max(from) {
                    let detail =
                        format_args!("{who} got a gap of node {publisher} that ends at {to}, behind it");
                    self.verdict.blame(Promise::InSequence, detail);
                }
                stream.pass_to(from);
                stream.gaps.push((from..to, at_us));
                stream.next = to;
            }
            Sight::Restart { publisher, next } => {
                let stream = reader.streams.entry(publisher).or_default();
                if next < stream.next {
                    let detail =
                        format_args!("{who} saw node {publisher} restart at {next}, below {}", stream.next);
                    self.verdict.blame(Promise::InSequence, detail);
                }
                (stream.next, stream.rewound_to) = (next, None);
            }
            Sight::Abandoned { publisher, from, to } => {
                if !self.notes.has_loss(publisher, ..=at_us) {
                    let detail =
                        format_args!("{who} saw node {publisher} abandon orders, with its disk intact");
                    self.verdict.blame(Promise::Accepted, detail);
                }
                let stream = reader.streams.entry(publisher).or_default();
                self.see_abandoned(who, at_us, reader.connection, stream, from..to);
            }
            Sight::Fork { publisher, equivocated } => {
                if equivocated || !self.notes.has(Note::DiskLost(publisher), ..=at_us) {
                    let detail =
                        format_args!("{who} was told that node {publisher} forked (barred: {equivocated})");
                    self.verdict.blame(Promise::Innocence, detail);
                }
                self.verdict.tally.forks += 1;
                reader.streams.entry(publisher).or_default().last_fork = Some((reader.connection, at_us));
            }
            Sight::Health(health) => {
                // Every connection begins with this.
                reader.steady_since_us = reader.steady_since_us.min(at_us);
                reader.health = Some(health);
            }
            Sight::Early { .. } | Sight::KeyReplaced { .. } => {}
        }
    }

    fn see_order(&mut self, who: std::fmt::Arguments, stream: &mut Stream, shown: Shown, repeat: bool) {
        let Shown { ticket, sequence, at_us, .. } = shown;
        self.verdict.tally.deliveries += 1;
        match self.orders.get(&ticket).filter(|fate| fate.submitted_us <= at_us) {
            None => self
                .verdict
                .blame(Promise::Unaltered, format_args!("{who} got {ticket}, which nobody sent so")),
            Some(fate) if fate.is_denied => {
                self.verdict.blame(Promise::Refused, format_args!("{who} got {ticket}, which was refused"));
            }
            Some(_) => {}
        }
        if sequence < stream.next {
            let detail = format_args!("{who} got {ticket} as {sequence}, after {}", stream.next - 1);
            self.verdict.blame(Promise::InSequence, detail);
        }
        stream.pass_to(sequence);
        stream.next = sequence.saturating_add(1);
        if repeat && stream.find(ticket.id).is_none() {
            self.verdict
                .blame(Promise::Once, format_args!("{who} got {ticket} as a repeat, and never before"));
        }
        if let Some(first) = stream.find(ticket.id).filter(|first| !repeat || first.abandoned_us.is_none()) {
            let (first_number, first_time) = (first.sequence, At(first.at_us));
            let detail = format_args!("{who} got {ticket} as {sequence}, and as {first_number} {first_time}");
            self.verdict.blame(Promise::Once, detail);
            if first.abandoned_us.is_none() {
                return;
            }
        }
        stream.by_id.insert(ticket.id, stream.shown.len());
        stream.shown.push(shown);
    }

    fn see_abandoned(
        &mut self,
        who: std::fmt::Arguments,
        at_us: u64,
        connection: u64,
        stream: &mut Stream,
        numbers: Range<u64>,
    ) {
        let standing = stream.shown.iter_mut().rev().filter(|shown| shown.abandoned_us.is_none());
        let mut resume_at = 0;
        for shown in standing {
            if shown.sequence < numbers.start {
                resume_at = shown.sequence + 1;
                break;
            }
            shown.abandoned_us = Some(at_us);
            self.verdict.tally.abandoned += 1;
            let fate = self.orders.get(&shown.ticket);
            let since_us = fate.map_or(0, |fate| fate.submitted_us);
            shown.lacks_proof =
                shown.connection == connection && stream.last_fork < Some((connection, since_us));
            if !self.notes.has_loss(shown.ticket.publisher, since_us..=at_us) {
                let detail = format_args!("{who} saw {} abandoned, with no disk lost since", shown.ticket);
                self.verdict.blame(Promise::Accepted, detail);
            }
            let confirmed = fate.and_then(|fate| fate.confirmed);
            if confirmed.is_some_and(|answer| answer.sequence == shown.sequence) {
                let detail = format_args!("{who} saw {} abandoned, though it was confirmed", shown.ticket);
                self.verdict.blame(Promise::Confirmed, detail);
            }
        }
        // After two lost disks, a library may go back further than `numbers`, to what an earlier
        // restart passed over. It may never go back over an order that still stands.
        stream.next = resume_at;
        stream.rewound_to = Some(numbers.start);
    }
}
