//! A writer's turns, with no socket and no clock.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use evencast_types::{Act, NodeId, Refusal, WallTime};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::Instant;

use super::entry::{PendingOrder, Waiter};
use super::submission::Outcome;
use super::turns::{Standing, Turns};
use super::{Account, Submission, WriterEnd};
use crate::{Block, BlockHash, Event, Message, Request, TapeMessage, TapeOrder, Terms};

const SECOND: Duration = Duration::from_secs(1);
const NODE_TIME: WallTime = WallTime::from_nanos(7_000_000_000_000);
const FIRM: NodeId = NodeId(1);

struct TurnsRig {
    turns: Turns,
    standing: watch::Receiver<Standing>,
    now: Instant,
    block: u8,
    /// Of the last order sent.
    terms: Terms,
}

impl TurnsRig {
    fn unopened() -> Self {
        let (turns, standing) = Turns::new((FIRM, "m".parse().unwrap()), Default::default(), true);
        let mut desk = Self { turns, standing, now: Instant::now(), block: 5, terms: Terms::default() };
        desk.hear(Message::Event(Event::Heartbeat { time: NODE_TIME }));
        desk.hear(Message::Firm { firm: FIRM, auction_ms: 0 });
        desk.hear(Message::Tape(TapeMessage::Taping { next: 5 }));
        desk
    }

    fn open() -> Self {
        let mut desk = Self::unopened();
        let opening = desk.sent_after(Duration::ZERO);
        desk.tape(opening);
        desk
    }

    fn hear(&mut self, message: Message) {
        self.turns.handle_message(self.now, &message);
    }

    fn tape(&mut self, orders: Vec<TapeOrder>) {
        let ([parent, hash], number) = ([0, 1].map(|it| BlockHash([self.block + it; 32])), self.block.into());
        self.block += 1;
        let block = Block {
            number,
            end: NODE_TIME,
            hash,
            parent,
            roster: 0,
            more: false,
            lapsed: Vec::new(),
            changes: None,
            orders,
        };
        self.hear(Message::Tape(TapeMessage::Block(block)));
    }

    /// It hears when the order is accepted.
    fn add(&mut self, submission: Submission) -> oneshot::Receiver<Outcome> {
        let (_room, (sender, accepted)) =
            (Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap(), oneshot::channel());
        let waiter = Waiter { on_accepted: Some(sender), on_confirmed: oneshot::channel().0, _room };
        self.turns.add(PendingOrder::new(submission, (self.now, WallTime::ZERO), Duration::ZERO, waiter));
        accepted
    }

    /// As the tape would have them.
    fn sent_after(&mut self, wait: Duration) -> Vec<TapeOrder> {
        self.now += wait;
        let (mut orders, time) = (Vec::new(), NODE_TIME);
        self.turns.send_waiting(WallTime::ZERO, self.now, |request| match request {
            Request::Terms(terms) => self.terms = terms,
            Request::Publish { id, order: bytes } => orders.push(TapeOrder {
                publisher: FIRM,
                sequence: 0,
                id,
                instant: time,
                time,
                late: false,
                void: None,
                firm: Some(FIRM),
                conditions: self.terms.conditions,
                bytes,
            }),
            _ => {}
        });
        orders
    }
}

#[test]
fn a_writers_order_has_its_timeout_for_a_deadline_and_its_turn_is_then_sent_empty() {
    let mut desk = TurnsRig::open();
    desk.add(Submission::new("buy").with_timeout(SECOND));
    let first = desk.sent_after(Duration::ZERO).remove(0);
    assert!(desk.terms.deadline.is_some_and(|it| NODE_TIME < it && it <= NODE_TIME + SECOND));
    desk.now += SECOND;
    desk.hear(Message::Refused { id: first.id, reason: Refusal::Expired });
    let again = desk.sent_after(Duration::ZERO).remove(0);
    assert_eq!((again.conditions, again.bytes.len()), (first.conditions, 0));
    assert_ne!(again.id, first.id);
    assert!(!desk.turns.wants_another_node(desk.now));
    desk.tape(vec![again]);
    assert!(desk.turns.is_empty() && *desk.standing.borrow() == Standing::Open(5));
}

#[test]
fn a_refused_renewal_that_the_tape_has_settled_makes_it_skip_no_turn() {
    let mut desk = TurnsRig::open();
    let renewal = desk.sent_after(SECOND);
    desk.add(Submission::new("cancel all"));
    assert_eq!([SECOND, SECOND].map(|it| desk.sent_after(it).len()), [1, 1]);
    desk.tape(renewal.clone());
    desk.hear(Message::Refused { id: renewal[0].id, reason: Refusal::Overloaded });
    assert_eq!(desk.sent_after(SECOND)[0].conditions.writer.unwrap().act, Act::Write { number: 5, turn: 2 });
}

#[test]
fn a_refused_renewal_makes_it_repeat_no_order_and_skip_no_renewal() {
    let mut desk = TurnsRig::open();
    desk.add(Submission::new("buy"));
    let [order, renewal, _] = [Duration::ZERO, SECOND, SECOND].map(|it| desk.sent_after(it)[0].id);
    desk.hear(Message::Accepted { id: order, sequence: 7 });
    // The second renewal is answered first.
    desk.hear(Message::Refused { id: renewal, reason: Refusal::OutOfTurn });
    desk.hear(Message::Refused { id: renewal, reason: Refusal::OverRate });
    assert_eq!(desk.sent_after(SECOND)[0].conditions.writer.unwrap().act, Act::Write { number: 5, turn: 2 });
}

#[test]
fn orders_that_were_held_up_keep_their_spacing() {
    let mut desk = TurnsRig::open();
    (0..5).for_each(|_| drop(desk.add(Submission::new("buy").with_spacing(SECOND / 10))));
    assert_eq!([SECOND, Duration::ZERO, SECOND / 10].map(|it| desk.sent_after(it).len()), [1, 0, 1]);
    assert!(desk.turns.is_backed_up(desk.now));
}

#[test]
fn an_order_is_accepted_before_it_is_on_the_tape() {
    let mut desk = TurnsRig::open();
    let mut accepted = desk.add(Submission::new("buy"));
    let id = desk.sent_after(Duration::ZERO)[0].id;
    desk.hear(Message::Accepted { id, sequence: 7 });
    assert_eq!(accepted.try_recv().unwrap().unwrap().sequence, 7);
}

#[test]
fn it_ends_at_a_block_that_does_not_follow_the_last() {
    let mut desk = TurnsRig::open();
    desk.block = 99;
    desk.tape(Vec::new());
    assert_eq!(*desk.standing.borrow(), Standing::Ended(WriterEnd::Lapsed));
}

#[test]
fn a_backlog_gets_through_to_a_far_node() {
    let (mut desk, mut flying) = (TurnsRig::open(), Vec::<TapeOrder>::new());
    for tick in 0..400_u16 {
        desk.now += SECOND / 100;
        desk.add(Submission::new(tick.to_le_bytes().to_vec()).with_timeout(SECOND));
        if tick >= 100 && tick % 30 == 0 {
            for (at, order) in flying.iter().enumerate() {
                let reason = if at == 0 { Refusal::Expired } else { Refusal::OutOfTurn };
                desk.hear(Message::Refused { id: order.id, reason });
            }
            flying = desk.sent_after(Duration::ZERO);
            flying.retain(|it| !it.bytes.is_empty());
            if u16::from_le_bytes(*flying[0].bytes.first_chunk().unwrap()) + 100 >= tick + 30 {
                return;
            }
        }
    }
    panic!("each try began with an order that came too late");
}

#[test]
fn a_writer_that_waits_for_its_name_fits_its_lease_to_longer_auctions() {
    let mut desk = TurnsRig::unopened();
    desk.hear(Message::Firm { firm: FIRM, auction_ms: 1000 });
    let opening = desk.sent_after(SECOND).remove(0).conditions.writer.unwrap();
    assert!(matches!(opening.act, Act::Open { lease_ms: 3000, .. }));
}

#[test]
fn an_opening_expires_by_its_deadline() {
    let mut desk = TurnsRig::unopened();
    desk.turns.opens_by = Some(desk.now + SECOND);
    desk.tape(Vec::new());
    let expires = desk.sent_after(Duration::ZERO)[0].conditions.expires.unwrap();
    assert!(NODE_TIME < expires && expires <= NODE_TIME + SECOND);
}

#[test]
fn a_writer_that_may_give_up_sends_no_opening_while_the_tape_stands_still() {
    let mut desk = TurnsRig::unopened();
    desk.turns.opens_by = Some(desk.now + 30 * SECOND);
    let step = |desk: &mut TurnsRig| (desk.sent_after(SECOND).len(), desk.turns.may_fence.load(SeqCst));
    assert_eq!(step(&mut desk), (0, false));
    desk.tape(Vec::new());
    assert_eq!(step(&mut desk), (1, true));
}

/// 116.3.
#[test]
fn an_expiry_is_shortened_if_it_was_reckoned_before_the_nodes_time_fell() {
    let mut desk = TurnsRig::open();
    desk.add(Submission::new("quote").expires_in(SECOND));
    let first = desk.sent_after(Duration::ZERO).remove(0);
    desk.hear(Message::Refused { id: first.id, reason: Refusal::CatchingUp });
    desk.hear(Message::Skew { skew_ns: -20_000_000_000 });
    let again = desk.sent_after(SECOND / 2).remove(0);
    assert_eq!(again.bytes, first.bytes);
    assert!(again.conditions.expires <= Some(NODE_TIME - 19 * SECOND));
}

#[test]
fn an_opening_that_has_been_sent_ends_as_unknown_whatever_stops_it() {
    let stops: [fn(&mut TurnsRig); 3] = [
        |desk| desk.hear(Message::Tape(TapeMessage::TooOld { first: 9 })),
        |desk| desk.hear(Message::Firm { firm: NodeId(2), auction_ms: 0 }),
        |desk| desk.turns.handle_turned_away(),
    ];
    for (stop, is_sent) in stops.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut desk = TurnsRig::unopened();
        if is_sent {
            assert_eq!(desk.sent_after(Duration::ZERO).len(), 1);
        }
        stop(&mut desk);
        let end = super::writer::end_of_opening(*desk.standing.borrow(), desk.turns.may_fence.load(SeqCst));
        assert_eq!(end == WriterEnd::OpeningUnknown, is_sent, "{end}");
    }
}
