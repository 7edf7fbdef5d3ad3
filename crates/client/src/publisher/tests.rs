//! The ledger, with no socket and no clock.

use std::sync::Arc;
use std::time::Duration;

use evencast_types::{NodeId, OrderId, Refusal, WallTime};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use super::Account;
use super::entry::{PendingOrder, Waiter};
use super::ids;
use super::ledger::Ledger;
use super::submission::{Outcome, PublishError, Submission};
use crate::{Event, Message, Request, Terms};

const SECOND: Duration = Duration::from_secs(1);
const NODE_TIME: WallTime = WallTime::from_nanos(7_000_000_000_000);

struct LedgerRig {
    ledger: Ledger,
    now: Instant,
    wall: WallTime,
    /// The terms of the last order sent.
    terms: Terms,
    first_sent: Option<WallTime>,
    first_node: Option<NodeId>,
}

impl LedgerRig {
    fn new(is_patient: bool) -> Self {
        let mut desk = Self {
            ledger: Ledger::new(is_patient, false),
            now: Instant::now(),
            wall: WallTime::ZERO,
            terms: Terms::default(),
            first_sent: None,
            first_node: None,
        };
        assert!(desk.connect(1));
        desk
    }

    fn connect(&mut self, node: u16) -> bool {
        self.ledger.handle_disconnect();
        self.hear(Message::Event(Event::Heartbeat { time: NODE_TIME }));
        let may_follow = self.ledger.bound_to().is_none_or(|it| it == NodeId(node));
        may_follow.then(|| self.ledger.follow(NodeId(node))).is_some()
    }

    /// It has a second to live.
    fn add(&mut self, submission: Submission, age: Duration) -> oneshot::Receiver<Outcome> {
        let (on_confirmed, outcome) = oneshot::channel();
        let _room = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let waiter = Waiter { on_accepted: None, on_confirmed, _room };
        self.ledger.add(PendingOrder::new(
            submission.with_timeout(SECOND),
            (self.now, self.wall),
            age,
            waiter,
        ));
        outcome
    }

    fn order(&mut self, id: u128) -> oneshot::Receiver<Outcome> {
        self.add(Submission::new("buy").with_id(OrderId(id)), Duration::ZERO)
    }

    fn retry(&mut self, id: u128, text: &'static str) -> oneshot::Receiver<Outcome> {
        self.add(Submission::new(text).retry_of(OrderId(id)), Duration::ZERO)
    }

    /// Each id, and whether it follows the one before.
    fn sent(&mut self) -> Vec<(u128, bool)> {
        let mut sent = Vec::new();
        self.first_node = None;
        self.ledger.send_waiting(self.wall, self.now, |request| match request {
            Request::Terms(terms) => self.terms = terms,
            Request::Retry { first_sent, node } => (self.first_sent, self.first_node) = (first_sent, node),
            Request::Publish { id, .. } => sent.push((id.0, self.terms.follows)),
            other => panic!("{other:?}"),
        });
        sent
    }

    fn hear(&mut self, message: Message) {
        self.ledger.handle_message(self.now, &message);
    }

    fn refuse(&mut self, id: u128, reason: Refusal) {
        self.hear(Message::Refused { id: OrderId(id), reason });
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        self.ledger.sweep(self.now);
    }
}

fn unknown(id: u128, last_refusal: Option<Refusal>) -> Outcome {
    Err(PublishError::Unknown { id: OrderId(id), last_refusal })
}

#[test]
fn an_order_is_refused_at_its_timeout_only_if_every_attempt_was() {
    let mut desk = LedgerRig::new(true);
    let [mut first, mut second] = [0, 1].map(|id| desk.order(id));
    desk.sent();
    desk.refuse(0, Refusal::CutOff);
    desk.pass(Duration::ZERO);
    assert_eq!(desk.sent(), [], "the second has no answer yet");
    desk.pass(SECOND);
    assert_eq!(first.try_recv(), Ok(Err(PublishError::Refused(Refusal::CutOff))));
    assert_eq!(second.try_recv(), Ok(unknown(1, None)));
}

#[test]
fn an_auction_gets_every_waiting_order_and_twice_as_many_each_time_after_a_refusal() {
    let mut desk = LedgerRig::new(true);
    (0..5000).for_each(|id| drop(desk.order(id)));
    assert_eq!(desk.sent().len(), 5000);
    (0..5000).for_each(|id| desk.refuse(id, Refusal::Overloaded));
    desk.pass(Duration::ZERO);
    for count in [1024, 2048] {
        let sent = desk.sent();
        assert_eq!(sent.len(), count);
        sent.into_iter()
            .for_each(|(id, _)| desk.hear(Message::Accepted { id: OrderId(id), sequence: id as u64 }));
    }
}

#[test]
fn a_cancel_waits_behind_a_quote_whose_retry_is_refused() {
    for is_patient in [false, true] {
        let mut desk = LedgerRig::new(is_patient);
        desk.order(0);
        desk.sent();
        desk.connect(1);
        assert_eq!(desk.sent(), [(0, false)]);
        desk.refuse(0, Refusal::CatchingUp);
        desk.order(1);
        assert_eq!(desk.sent(), []);
        desk.pass(Duration::ZERO);
        assert_eq!(desk.sent(), [(0, false), (1, true)]);
    }
}

#[test]
fn an_order_that_is_out_of_turn_shares_only_a_refusal_that_speaks_of_the_node() {
    for (cause, is_shared) in [(Refusal::Overloaded, true), (Refusal::IdReused, false)] {
        let mut desk = LedgerRig::new(false);
        let [mut first, mut second] = [0, 1].map(|id| desk.order(id));
        desk.sent();
        desk.refuse(0, cause);
        desk.refuse(1, Refusal::OutOfTurn);
        let refused = Err(PublishError::Refused(cause));
        assert_eq!(
            (first.try_recv().ok(), second.try_recv().ok()),
            (Some(refused), is_shared.then_some(refused))
        );
        assert_eq!(desk.sent(), Vec::from_iter((!is_shared).then_some((1, false))));
    }
}

#[test]
fn other_bytes_under_an_id_never_share_a_connection_with_its_first_answers() {
    for (text, must_reconnect) in [("buy", false), ("sell", true)] {
        let mut desk = LedgerRig::new(false);
        desk.order(0);
        desk.sent();
        desk.pass(SECOND);
        desk.retry(0, text);
        assert_eq!(desk.ledger.must_reconnect, must_reconnect);
    }
}

#[test]
fn an_order_carries_its_deadline_by_the_nodes_clock() {
    let mut desk = LedgerRig::new(false);
    desk.order(0);
    desk.sent();
    assert_eq!(desk.terms.deadline, Some(NODE_TIME + Duration::from_millis(999)));
}

#[test]
fn a_retry_that_the_node_may_have_forgotten_only_asks() {
    let mut desk = LedgerRig::new(false);
    let id = ids::new_id(NODE_TIME);
    let mut late = desk.add(Submission::new("buy").retry_of(id), ids::age(id, NODE_TIME + 151 * SECOND));
    desk.sent();
    assert_eq!(desk.terms, Terms { deadline: Some(WallTime::ZERO), is_retry: true, ..Terms::default() });
    desk.refuse(id.0, Refusal::Expired);
    assert_eq!(late.try_recv(), Ok(unknown(id.0, Some(Refusal::Expired))));

    desk.order(1);
    desk.sent();
    desk.pass(151 * SECOND);
    desk.retry(1, "buy");
    desk.sent();
    assert_eq!(desk.terms.deadline, Some(WallTime::ZERO));
}

#[test]
fn an_order_with_an_age_is_a_retry_however_it_got_its_id() {
    let (order, id, age) = (Submission::new("buy"), OrderId(1), 200 * SECOND);
    for order in [order.clone().with_id(id).with_age(age), order.with_age(age).with_id(id)] {
        let mut desk = LedgerRig::new(false);
        desk.add(order, Duration::ZERO);
        desk.sent();
        assert_eq!(desk.terms, Terms { deadline: Some(WallTime::ZERO), is_retry: true, ..Terms::default() });
    }
}

#[test]
fn a_publisher_knows_the_age_of_a_traders_own_id_that_it_has_sent() {
    for (is_confirmed, age_s) in [(true, 80), (true, 151), (false, 80), (false, 4000)] {
        let mut desk = LedgerRig::new(false);
        for id in 0..2 {
            desk.order(id);
            desk.sent();
            if is_confirmed {
                desk.hear(Message::Confirmed { id: OrderId(id), sequence: id as u64 });
            }
            desk.pass(SECOND);
            desk.pass(if id == 0 { age_s * SECOND } else { Duration::ZERO });
            desk.connect(1);
        }
        desk.retry(0, "buy");
        assert_eq!(desk.sent(), [(0, false)]);
        assert_eq!(desk.terms.deadline == Some(WallTime::ZERO), age_s > 150, "{is_confirmed} {age_s}");
        assert_eq!(desk.first_sent, Some(NODE_TIME - (age_s + 2) * SECOND));
    }
}

#[test]
fn a_host_whose_clock_is_ahead_only_asks_once_a_node_that_has_started_may_have_forgotten() {
    for (lead_s, only_asks) in [(0, false), (30, true)] {
        let mut desk = LedgerRig::new(false);
        desk.wall = NODE_TIME + lead_s * SECOND;
        desk.add(Submission::new("buy").retry_of(ids::new_id(desk.wall)), 100 * SECOND);
        desk.sent();
        assert_eq!(desk.terms.deadline == Some(WallTime::ZERO), only_asks);
    }
}

#[test]
fn an_order_ends_as_soon_as_its_node_says_that_it_cannot_tell() {
    let mut desk = LedgerRig::new(false);
    let mut order = desk.order(0);
    desk.sent();
    desk.hear(Message::Accepted { id: OrderId(0), sequence: 7 });
    desk.hear(Message::Unknown { id: OrderId(0), sequence: 7 });
    assert_eq!(order.try_recv(), Ok(unknown(0, None)));
}

#[test]
fn a_publisher_follows_its_address_to_another_node_only_once_no_earlier_order_can_count() {
    let mut desk = LedgerRig::new(false);
    desk.order(0);
    desk.sent();
    assert!(!desk.connect(2));
    desk.pass(100 * SECOND);
    assert!(!desk.connect(2) && desk.connect(1));
    desk.order(1);
    desk.sent();
    desk.hear(Message::Confirmed { id: OrderId(1), sequence: 1 });
    assert!(desk.connect(2));
    assert_eq!(desk.retry(0, "buy").try_recv(), Ok(unknown(0, None)));
    desk.add(Submission::new("quote").with_id(OrderId(2)).expires_in(3 * SECOND), Duration::ZERO);
    assert_eq!(desk.sent(), [(2, false)]);
    desk.pass(2 * SECOND);
    assert!(!desk.connect(1));
    desk.pass(SECOND);
    assert!(desk.connect(1));
}

#[test]
fn a_backlog_gets_through_to_a_far_node() {
    let (mut desk, mut flying) = (LedgerRig::new(false), Vec::new());
    for tick in 0..400 {
        desk.pass(SECOND / 100);
        desk.order(tick);
        if tick >= 100 && tick % 30 == 0 {
            for (id, follows) in flying {
                desk.refuse(id, if follows { Refusal::OutOfTurn } else { Refusal::Expired });
            }
            flying = desk.sent();
            if flying[0].0 + 100 >= tick + 30 {
                return;
            }
        }
    }
    panic!("each try began with an order that came too late");
}

#[test]
fn spaced_orders_that_were_held_up_do_not_go_out_in_a_burst() {
    let mut desk = LedgerRig::new(true);
    for _ in 0..5 {
        desk.add(Submission::new("buy").with_spacing(SECOND / 10), Duration::ZERO);
    }
    for pause in [SECOND / 2, SECOND / 10] {
        desk.pass(pause);
        assert_eq!(desk.sent().len(), 1);
        assert!(desk.ledger.is_backed_up(desk.now));
    }
}

#[test]
fn a_spaced_order_with_too_little_time_left_for_an_answer_is_not_sent() {
    let mut desk = LedgerRig::new(true);
    let spaced = |id| Submission::new("buy").with_id(OrderId(id)).with_spacing(SECOND / 10);
    let mut stale = desk.add(spaced(0), Duration::ZERO);
    desk.pass(SECOND / 2);
    desk.add(spaced(1), Duration::ZERO);
    desk.pass(SECOND * 2 / 5);
    assert_eq!(desk.sent(), [(1, false)]);
    desk.pass(SECOND / 10);
    assert_eq!(stale.try_recv(), Ok(Err(PublishError::NotSent)));
}

#[test]
fn a_patient_publisher_sends_a_spaced_order_again_that_was_over_the_rate() {
    for (spacing, again) in [(SECOND / 100, 1), (Duration::ZERO, 0)] {
        let mut desk = LedgerRig::new(true);
        desk.add(Submission::new("buy").with_id(OrderId(0)).with_spacing(spacing), Duration::ZERO);
        desk.sent();
        desk.refuse(0, Refusal::OverRate);
        desk.pass(SECOND / 10);
        assert_eq!(desk.sent().len(), again);
    }
}

#[test]
fn an_order_waits_behind_a_retry_that_is_being_sought() {
    let mut desk = LedgerRig::new(false);
    let _outcomes = (desk.retry(0, "quote"), desk.order(1));
    desk.sent();
    desk.refuse(0, Refusal::CatchingUp);
    desk.refuse(1, Refusal::OutOfTurn);
    desk.pass(Duration::ZERO);
    assert_eq!(desk.sent(), [(0, false), (1, true)]);
}

#[test]
fn an_order_is_not_sent_again_after_its_host_has_slept_through_its_timeout() {
    let mut desk = LedgerRig::new(false);
    let mut outcome = desk.order(0);
    desk.sent();
    desk.wall += 200 * SECOND;
    desk.connect(1);
    desk.order(1);
    assert_eq!(desk.sent(), [(1, false)]);
    desk.pass(Duration::ZERO);
    assert_eq!(outcome.try_recv(), Ok(unknown(0, None)));
}

#[test]
fn the_refusal_of_a_first_attempt_does_not_pass_for_its_retrys() {
    let mut desk = LedgerRig::new(false);
    desk.order(0);
    desk.sent();
    desk.pass(SECOND);
    desk.order(1);
    desk.retry(0, "buy");
    assert_eq!(desk.sent(), [(1, true), (0, true)]);
    desk.refuse(0, Refusal::Expired);
    desk.order(2);
    desk.pass(Duration::ZERO);
    assert_eq!(desk.sent(), []);
    [1, 0].into_iter().for_each(|id| desk.refuse(id, Refusal::OutOfTurn));
    assert_eq!(desk.sent(), [(1, false), (0, true), (2, true)]);
}

#[test]
fn with_several_nodes_it_leaves_one_only_once_its_orders_there_have_expired() {
    let mut desk = LedgerRig { ledger: Ledger::new(false, true), ..LedgerRig::new(false) };
    assert!(desk.connect(1));
    let _plain = desk.order(1);
    desk.sent();
    assert!(desk.terms.deadline.is_some() && desk.terms.conditions.expires == desk.terms.deadline);
    desk.hear(Message::Confirmed { id: OrderId(1), sequence: 0 });

    let _quote = desk.add(Submission::new("quote").expires_in(SECOND / 4), Duration::ZERO);
    assert_eq!(desk.sent().len(), 1);
    assert!(!desk.connect(2));
    desk.now += SECOND / 4;
    desk.ledger.sweep(desk.now);
    assert!(desk.connect(2) && desk.sent().is_empty() && desk.ledger.take_inquiry().is_some());
}

#[test]
fn a_resend_under_a_traders_own_id_says_that_it_is_one_and_names_its_node() {
    let mut desk = LedgerRig::new(false);
    let _outcome = desk.order(1);
    desk.sent();
    assert_eq!((desk.terms.is_retry, desk.first_node), (false, None));
    desk.connect(1);
    desk.sent();
    assert_eq!((desk.terms.is_retry, desk.first_node), (true, Some(NodeId(1))));
}

#[test]
fn a_retry_names_a_node_only_if_its_first_attempt_went_there() {
    let mut desk = LedgerRig::new(false);
    let _first = desk.order(1);
    for (id, named) in [(1, Some(NodeId(1))), (2, None), (2, None)] {
        desk.sent();
        desk.pass(2 * SECOND);
        let _retry = desk.retry(id, "buy");
        assert_eq!((desk.sent().len(), desk.first_node), (1, named));
    }
}

#[test]
fn an_id_names_its_node_unless_its_caller_has_read_it_first() {
    let (mut unread, mut read) = (Submission::new("buy"), Submission::new("buy"));
    let (twin, known) = (unread.clone(), read.clone().id());
    unread.settle_id(Some(NodeId(7)));
    read.settle_id(Some(NodeId(7)));
    assert_eq!((ids::first_node(unread.id), twin.id()), (Some(NodeId(7)), unread.id));
    assert_eq!(ids::made_at(unread.id), ids::made_at(twin.id));
    assert_eq!((read.id, ids::first_node(known)), (known, None));
}

#[test]
fn an_order_is_sent_to_no_other_node_than_its_id_names() {
    let (mut desk, [mut before, mut after]) = (LedgerRig::new(false), ["buy", "sell"].map(Submission::new));
    before.settle_id(Some(NodeId(1)));
    after.settle_id(Some(NodeId(1)));
    let before = desk.add(before, Duration::ZERO);
    assert!(desk.connect(2));
    for mut outcome in [before, desk.add(after, Duration::ZERO)] {
        assert_eq!(outcome.try_recv(), Ok(Err(PublishError::NotSent)));
    }
    assert_eq!(desk.sent(), []);
}
