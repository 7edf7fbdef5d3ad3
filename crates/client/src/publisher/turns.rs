//! A writer's orders whose outcome is still open. See `journal/writers.md`.
//!
//! An order gets the next turn when it is first sent, and the tape counts each turn once. So sending it again is safe,
//! at any node and any time, and each new connection begins with every turn that the tape has yet to show. Only the tape
//! settles an order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{
    Act, Conditions, MAX_ORDER_BYTES, NodeId, OrderId, Refusal, Void, WallTime, WriterName, WriterTag,
    least_lease_ms,
};
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::Instant;

use super::deadlines::NodeTime;
use super::entry::{PendingOrder, State};
use super::ids::{RENEWAL, new_mark, new_writers_id, stand_in_for};
use super::margin::Margin;
use super::spacing::{Spacing, is_held_up};
use super::window::Window;
use super::{Account, PublishError, Published, WriterEnd, WriterOptions};
use crate::{Block, BlockHash, Event, Message, Request, TapeMessage, TapeOrder, Terms};

/// A beat is this part of the lease. An idle writer renews at each, and one that the tape has not shown for three
/// moves on. That leaves a beat in which to reach the next node.
const BEATS_PER_LEASE: u32 = 5;
const SILENT_BEATS: u32 = 3;
/// A standby opens so much more often while the name seems about to become free.
const HURRY: u32 = 8;
const LONGEST_BEAT: Duration = Duration::from_secs(1);
/// How long a node has to get a first order onto the tape. It doubles with each move, since the tape may have stopped.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 3;
/// After a refusal, and before leaving a node that was no use from the start.
const REST: Duration = Duration::from_millis(100);
/// An opening that was held up for longer takes no name, since its program may have given up.
const OPENING_EXPIRY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Opening,
    Open(u64),
    Ended(WriterEnd),
}

struct Turn {
    id: OrderId,
    expires: Option<WallTime>,
    /// None for a renewal, and for an order whose timeout is over. Both are sent empty.
    entry: Option<PendingOrder>,
}

/// What holds for one connection.
#[derive(Default)]
struct Stint {
    began: Option<Instant>,
    leave_at: Option<Instant>,
    is_of_firm: bool,
    is_unfit: bool,
    is_healthy: bool,
    is_reading: bool,
    time: NodeTime,
    /// How many of the open turns it has been sent.
    sent: usize,
    unanswered: usize,
    /// By id, the earliest turn of those, and how many they are. All renewals have one id, and their answers may come in
    /// any order.
    turns: FxHashMap<OrderId, (u64, usize)>,
    window: Window,
    /// Nothing has been refused since the last order that followed none.
    follows: bool,
    rest_until: Option<Instant>,
    margin: Margin,
    /// An order whose timeout ends before this would reach the node too late.
    too_late: Option<Instant>,
}

pub struct Turns {
    firm: NodeId,
    name: WriterName,
    options: WriterOptions,
    has_other_nodes: bool,
    /// The id of all its openings.
    opening: OrderId,
    standing: watch::Sender<Standing>,
    next_block: Option<u64>,
    /// Of the last whole block.
    hash: Option<BlockHash>,
    spacing: Spacing,
    unsent: VecDeque<PendingOrder>,
    /// The turns after the last that the tape has shown.
    open: VecDeque<Turn>,
    settled: u64,
    beat_at: Option<Instant>,
    /// No opening counts later.
    pub opens_by: Option<Instant>,
    /// It has sent an opening that fences the name's holder if it counts.
    pub may_fence: Arc<AtomicBool>,
    /// The instants of the last two orders of the name's present holder.
    holder_heard: [Option<WallTime>; 2],
    is_hurried: bool,
    node: NodeId,
    link: Stint,
    fruitless_moves: u32,
    held_by: Option<Refusal>,
}

impl Turns {
    pub fn new(
        (firm, name): (NodeId, WriterName),
        options: WriterOptions,
        has_other_nodes: bool,
    ) -> (Self, watch::Receiver<Standing>) {
        let (standing, watched) = watch::channel(Standing::Opening);
        let (next_block, unsent, open, settled, beat_at, node, link, fruitless_moves, held_by) =
            Default::default();
        let opening = new_writers_id(new_mark());
        let turns = Self {
            firm,
            name,
            options,
            has_other_nodes,
            opening,
            standing,
            next_block,
            unsent,
            open,
            settled,
            beat_at,
            opens_by: None,
            may_fence: Arc::default(),
            hash: None,
            spacing: Spacing::default(),
            holder_heard: [None; 2],
            is_hurried: false,
            node,
            link,
            fruitless_moves,
            held_by,
        };
        (turns, watched)
    }

    fn standing(&self) -> Standing {
        *self.standing.borrow()
    }

    fn beat(&self) -> Duration {
        LONGEST_BEAT.min(self.options.lease / BEATS_PER_LEASE)
    }

    fn opening_beat(&self) -> Duration {
        self.beat() / if self.is_hurried { HURRY } else { 1 }
    }

    /// An opening cannot be taken back, and a tape that stands still may count it when it goes on. So a writer that
    /// would fence another, and may give up, waits until it has seen a new block.
    fn may_open(&self) -> bool {
        self.options.standby || self.opens_by.is_none() || self.hash.is_some()
    }

    fn leave_at(&self) -> Option<Instant> {
        let at =
            if self.link.is_unfit { self.link.began.map(|began| began + REST) } else { self.link.leave_at };
        at.filter(|_| self.has_other_nodes && !matches!(self.standing(), Standing::Ended(_)))
    }

    fn send(
        &mut self,
        id: OrderId,
        (order, deadline): (Bytes, Option<WallTime>),
        expires: Option<WallTime>,
        act: Act,
        send: &mut impl FnMut(Request),
    ) {
        let conditions = Conditions { expires, writer: Some(WriterTag { name: self.name, act }) };
        let follows = std::mem::replace(&mut self.link.follows, true);
        send(Request::Terms(Terms { deadline, follows, conditions, is_retry: false }));
        send(Request::Publish { id, order });
        self.link.unanswered += 1;
    }

    /// The next order that is still worth a turn. Only first copies are spaced, since renewals wait behind open turns.
    fn take_unsent(&mut self, wall: WallTime, now: Instant) -> Option<PendingOrder> {
        loop {
            let mut entry = self.unsent.pop_front_if(|_| self.spacing.holds_until(now).is_none())?;
            entry.count_sleep(wall, now);
            if now < entry.send_by() {
                entry.state = State::InFlight;
                self.spacing.handle_sent(now, &entry);
                return Some(entry);
            }
            entry.fail();
        }
    }

    fn handle_block(&mut self, now: Instant, block: &Block) {
        // The venue has begun a new tape, or has restarted its tape from an earlier block.
        if self.hash.is_some_and(|it| it != block.parent) {
            return self.give_up(WriterEnd::Lapsed);
        }
        self.hash = Some(if block.more { block.parent } else { block.hash });
        if block.lapsed.iter().any(|it| self.standing() == Standing::Open(it.number)) {
            self.end(WriterEnd::Lapsed);
        }
        for order in &block.orders {
            let Some(WriterTag { act, .. }) = order.conditions.writer else { continue };
            let mut is_own = order.id == self.opening;
            match (self.standing(), act, order.void) {
                (Standing::Opening, _, None) if is_own => {
                    self.standing.send_replace(Standing::Open(block.number));
                }
                (Standing::Opening, _, Some(Void::TooMany)) if is_own => self.end(WriterEnd::TooMany),
                (Standing::Opening, Act::Write { .. }, None | Some(Void::Expired)) => {
                    self.holder_heard = [self.holder_heard[1], Some(order.instant)];
                }
                (Standing::Open(own), Act::Open { .. }, None) if block.number > own => {
                    self.end(WriterEnd::Fenced)
                }
                (Standing::Open(own), Act::Write { number, turn }, void) if number == own => {
                    is_own = true;
                    if turn == self.settled + 1 && matches!(void, None | Some(Void::Expired)) {
                        self.settle(order);
                    }
                }
                _ => {}
            }
            if is_own && order.publisher == self.node && self.link.follows {
                (self.link.leave_at, self.fruitless_moves) = (Some(now + SILENT_BEATS * self.beat()), 0);
            }
        }
        self.next_block = Some(block.number + u64::from(!block.more));
        if let (Standing::Opening, [Some(before), Some(last)]) = (self.standing(), self.holder_heard) {
            let overdue = last + self.beat().max(last - before) + self.beat() / 2;
            self.is_hurried = (overdue..overdue + self.options.lease).contains(&block.end);
            self.beat_at = self.beat_at.min(Some(now + self.opening_beat()));
        }
    }

    fn settle(&mut self, &TapeOrder { id, publisher, sequence, void, ref bytes, .. }: &TapeOrder) {
        // Another program of the firm's has used this writer's number, so nothing is known of the later turns.
        let Some(turn) = self.open.pop_front_if(|it| [it.id, stand_in_for(it.id)].contains(&id)) else {
            return self.give_up(WriterEnd::Fenced);
        };
        (self.settled, self.link.sent) = (self.settled + 1, self.link.sent.saturating_sub(1));
        if let Some(entry) = turn.entry {
            let stands = void.is_none() && id == turn.id && *bytes == entry.submission.bytes;
            entry.finish(
                stands
                    .then_some(Published { id, publisher, sequence })
                    .ok_or(PublishError::Expired { sequence }),
            );
        }
    }

    /// The place among the open turns of the one that the node has answered, or of an earlier one, if that is known.
    fn take_answered(&mut self, id: OrderId) -> Option<usize> {
        let (earliest, count) = self.link.turns.remove(&id)?;
        self.link.turns.extend((count > 1).then_some((id, (earliest, count - 1))));
        Some(earliest.checked_sub(self.settled + 1)? as usize)
    }

    fn handle_refusal(&mut self, now: Instant, id: OrderId, reason: Refusal) {
        // The node refuses all that follows it as out of turn.
        let refused = self.take_answered(id).unwrap_or(0);
        (self.link.sent, self.link.follows) = (self.link.sent.min(refused), false);
        self.link.window = Window::NARROW;
        // It came after its timeout, so its turn is sent again, empty.
        if reason == Refusal::Expired {
            self.link.too_late = Some(now + self.link.margin.widen());
            return;
        }
        (self.link.rest_until, self.held_by) = (Some(now + REST), Some(reason));
        if !matches!(reason, Refusal::Overloaded | Refusal::OverRate) {
            self.link.is_unfit = true;
        }
    }

    /// Ends it without the tape's word, so the orders that were sent are unknown.
    fn give_up(&mut self, end: WriterEnd) {
        self.open.drain(..).filter_map(|it| it.entry).for_each(PendingOrder::fail);
        self.end(end);
    }

    fn end(&mut self, end: WriterEnd) {
        self.standing.send_replace(Standing::Ended(end));
        let entries = self.open.drain(..).filter_map(|it| it.entry).chain(self.unsent.drain(..));
        entries.for_each(|it| it.finish(Err(PublishError::Fenced)));
    }
}

impl Account for Turns {
    const IS_A_WRITERS: bool = true;

    fn is_empty(&self) -> bool {
        self.unsent.is_empty() && self.open.iter().rev().all(|it| it.entry.is_none())
    }

    fn follow(&mut self, node: NodeId) {
        self.node = node;
    }

    fn handle_turned_away(&mut self) {
        if !matches!(self.standing(), Standing::Ended(_)) {
            self.give_up(WriterEnd::TurnedAway);
        }
    }

    fn add(&mut self, entry: PendingOrder) {
        match self.standing() {
            _ if entry.submission.is_retry => entry.fail(),
            _ if entry.submission.is_id_chosen => entry.finish(Err(PublishError::ChosenId)),
            _ if entry.submission.bytes.len() > MAX_ORDER_BYTES => {
                entry.finish(Err(PublishError::Refused(Refusal::TooLarge)))
            }
            Standing::Ended(_) => entry.finish(Err(PublishError::Fenced)),
            _ => self.unsent.push_back(entry),
        }
    }

    fn send_waiting(
        &mut self,
        wall: WallTime,
        now: Instant,
        mut send: impl FnMut(Request),
    ) -> Option<Instant> {
        if self.link.began.is_none() {
            let patience = FIRST_PATIENCE * (1 << self.fruitless_moves.min(MOST_DOUBLINGS));
            (self.link.began, self.link.leave_at) = (Some(now), Some(now + patience));
            self.fruitless_moves += 1;
        }
        // A node that is catching up would have a new writer begin at an old block.
        if !self.link.is_reading && (self.next_block.is_some() || self.link.is_healthy) {
            self.link.is_reading = true;
            send(Request::Writer { name: self.name, from: self.next_block.map(|next| (self.firm, next)) });
        }
        let Some(since) = self.next_block.filter(|_| self.link.is_of_firm) else { return self.leave_at() };
        let clock = self.link.time.read(wall, now, &mut send)?;
        if Some(now) < self.link.rest_until {
            return self.link.rest_until;
        }
        while self.link.window.has_room(self.link.unanswered) {
            let is_beat = self.beat_at <= Some(now);
            match (self.standing(), self.open.get(self.link.sent)) {
                (Standing::Ended(_), _) => return None,
                (Standing::Opening, _) if self.may_open() && (is_beat || !self.link.follows) => {
                    let (lease_ms, standby) = (self.options.lease.as_millis() as u16, self.options.standby);
                    self.may_fence.store(!standby, SeqCst);
                    let last = self.opens_by.into_iter().fold(now + OPENING_EXPIRY, Instant::min);
                    let expires = Some(clock.at_venue(last));
                    self.send(
                        self.opening,
                        (Bytes::new(), None),
                        expires,
                        Act::Open { since, lease_ms, standby },
                        &mut send,
                    );
                    self.beat_at = Some(now + self.opening_beat());
                }
                (Standing::Opening, _) => break,
                (Standing::Open(number), Some(Turn { id, expires, entry })) => {
                    let fresh = entry.as_ref().filter(|it| now < it.before_expiry(it.deadline()));
                    let fresh = fresh.filter(|it| self.link.too_late < Some(it.deadline()));
                    let with_deadline =
                        |it: &PendingOrder| (it.submission.bytes.clone(), Some(clock.at_node(it.deadline())));
                    let order = fresh.map(with_deadline).unwrap_or_default();
                    // The first attempt may have gone by a node whose clock was fast.
                    let anew = fresh.and_then(PendingOrder::expires).map(|at| clock.at_venue(at));
                    let expires = expires.map(|first| anew.map_or(first, |anew| first.min(anew)));
                    self.link.sent += 1;
                    let (id, turn) =
                        (fresh.map_or(stand_in_for(*id), |_| *id), self.settled + self.link.sent as u64);

                    let (earliest, count) = self.link.turns.entry(id).or_insert((turn, 0));
                    (*earliest, *count) = (turn.min(*earliest), *count + 1);
                    self.send(id, order, expires, Act::Write { number, turn }, &mut send);
                }
                (Standing::Open(_), None) => {
                    let turn = match self.take_unsent(wall, now) {
                        Some(entry) => Turn {
                            id: entry.submission.id,
                            expires: entry.expires().map(|at| clock.at_venue(at)),
                            entry: Some(entry),
                        },
                        None if is_beat => Turn { id: RENEWAL, expires: None, entry: None },
                        None => break,
                    };
                    self.open.push_back(turn);
                    self.beat_at = Some(now + self.beat());
                }
            }
        }
        [self.beat_at, self.leave_at(), self.spacing.holds_until(now)]
            .into_iter()
            .flatten()
            .filter(|&at| at > now)
            .min()
    }

    fn is_backed_up(&self, now: Instant) -> bool {
        self.unsent.front().is_some_and(|it| is_held_up(it, now))
    }

    fn held_by(&self) -> Option<Refusal> {
        self.held_by
    }

    fn handle_message(&mut self, now: Instant, message: &Message) {
        self.link.time.handle_message(now, message);
        if matches!(message, Message::Accepted { .. } | Message::Refused { .. }) {
            self.link.unanswered = self.link.unanswered.saturating_sub(1);
        }
        match *message {
            Message::Firm { firm, auction_ms } if firm == self.firm => {
                self.link.is_of_firm = true;
                self.options.lease =
                    self.options.lease.max(Duration::from_millis(least_lease_ms(auction_ms).into()));
            }
            Message::Firm { .. } if self.standing() == Standing::Opening => self.end(WriterEnd::OtherFirm),
            Message::Firm { .. } => {
                self.link.is_of_firm = false;
                self.link.is_unfit = true;
            }
            Message::Accepted { id, sequence } => {
                let turn =
                    self.take_answered(id).and_then(|at| self.open.get_mut(at)).filter(|it| it.id == id);
                if let Some(entry) = turn.and_then(|it| it.entry.as_mut()) {
                    entry.accept(self.node, sequence);
                    self.link.margin = Margin::default();
                }
                self.link.window.widen();
                self.held_by.take_if(|_| self.link.follows);
            }
            Message::Refused { id, reason } if reason != Refusal::OutOfTurn => {
                self.handle_refusal(now, id, reason)
            }
            Message::Refused { id, .. } => drop(self.take_answered(id)),
            Message::Event(Event::Health(health)) => {
                self.link.is_healthy = !health.is_unfit();
                self.link.is_unfit |= health.is_unfit();
            }
            Message::Tape(TapeMessage::Taping { next }) => self.next_block = Some(next),
            Message::Tape(TapeMessage::Block(ref block)) => self.handle_block(now, block),
            Message::Tape(TapeMessage::TooOld { .. }) => self.give_up(WriterEnd::Lapsed),
            _ => {}
        }
    }

    fn wants_another_node(&self, now: Instant) -> bool {
        self.leave_at().is_some_and(|at| at <= now)
    }

    fn handle_disconnect(&mut self) {
        self.link = Stint::default();
    }

    fn sweep(&mut self, now: Instant) {
        let is_over = |entry: &mut PendingOrder| entry.give_up_at() <= now;
        self.open.iter_mut().filter_map(|it| it.entry.take_if(is_over)).for_each(PendingOrder::fail);
        for mut entry in std::mem::take(&mut self.unsent) {
            if is_over(&mut entry) { entry.fail() } else { self.unsent.push_back(entry) }
        }
    }
}
