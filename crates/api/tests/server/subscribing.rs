use evencast_client::{
    Arrival, CloseReason, Connection, Cursor, Error, Event, Message, NodeId, OrderId, Positions, Request,
    Start, Subscriber,
};
use evencast_proto::fork::Fork;
use evencast_proto::jumps::Jump;
use evencast_proto::store::{Record, Refused, Word};

use evencast_types::Sequence;

use crate::rig::{Chain, INSTANT_NS, Rig, handed_over, next_order, next_where, until};

async fn subscribe(rig: &Rig, start: Start) -> Subscriber {
    Subscriber::connect(rig.target.clone(), start).await.unwrap()
}

#[tokio::test]
async fn each_start_begins_at_its_own_place() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(100, 0..3, b"old")));
    let mut now = subscribe(&rig, Start::Now).await;
    let mut beginning = subscribe(&rig, Start::Beginning).await;
    let mut middle = subscribe(&rig, Start::At(Cursor::unread_before([(NodeId(1), 102)].into()))).await;
    let oldest = next_order(&mut beginning).await;
    assert_eq!((oldest.sequence, oldest.arrival), (100, Arrival::Replayed));
    assert_eq!(next_order(&mut middle).await.sequence, 102);
    next_where(&mut middle, |event| (event == Event::Live).then_some(())).await;
    // The library judges an arrival again, and says `late` while its only round trips have been slow.
    let mut raw = Vec::new();
    for from in [None, Some([(NodeId(1), 102)].into())] {
        let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
        connection.send(&Request::Subscribe { from });
        while connection.receive().await.unwrap() != Message::Event(Event::Live) {}
        raw.push(connection);
    }

    rig.append(Record::Signed(Chain::new(3).open(7, [77], b"not yet due")));
    rig.append(handed_over(chain.next([3], b"new")));
    for subscriber in [&mut now, &mut middle] {
        let order = next_order(subscriber).await;
        assert_eq!((order.sequence, order.id), (103, OrderId(3)));
        assert!(matches!(order.arrival, Arrival::OnTime | Arrival::Late));
        assert_eq!(
            (order.instant.as_nanos(), order.arrived.as_nanos(), &order.bytes[..]),
            (INSTANT_NS, INSTANT_NS + 50, &b"new"[..])
        );
    }
    for mut connection in raw {
        let order = loop {
            if let Message::Event(Event::Order(order)) = connection.receive().await.unwrap() {
                break order;
            }
        };
        assert_eq!((order.sequence, order.arrival), (103, Arrival::OnTime));
    }
}

#[tokio::test]
async fn more_subscribers_than_the_core_serves_itself_miss_nothing_across_restarts() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(5, [u128::MAX], b"before")));
    let mut subscribers = Vec::new();
    for _ in 0..7 {
        subscribers.push(subscribe(&rig, Start::Now).await);
    }
    for round in 0..6 {
        if round % 2 == 0 {
            rig.stop();
        }
        let ids = round * 300..(round + 1) * 300;
        ids.clone().step_by(3).for_each(|id| rig.append(handed_over(chain.next(id..id + 3, &[7; 200]))));
        if round % 2 == 0 {
            rig.restart();
        }
        for subscriber in &mut subscribers {
            for id in ids.clone() {
                assert_eq!(next_order(subscriber).await.id, OrderId(id));
            }
        }
    }
}

#[tokio::test]
async fn a_retry_after_an_abandoned_tail_stands_again_as_a_repeat() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let mut subscriber = subscribe(&rig, Start::Now).await;
    rig.append(handed_over(chain.open(100, [1], b"x")));
    let mut restored = chain.clone();
    rig.append(handed_over(chain.next([2, 3], b"x")));
    for id in 1..=3 {
        assert_eq!(next_order(&mut subscriber).await.id, OrderId(id));
    }
    rig.restart();
    rig.append(handed_over(restored.open(900, [3, 4], b"x")));
    let abandoned = Event::Abandoned { publisher: NodeId(1), from: 101, to: 103 };
    next_where(&mut subscriber, |event| (event == abandoned).then_some(())).await;
    expect(&mut subscriber, [(3, true), (4, false)]).await;
}

/// Each order's id, and whether it is a repeat.
async fn expect(subscriber: &mut Subscriber, orders: impl IntoIterator<Item = (u128, bool)>) {
    for expected in orders {
        let order = next_order(subscriber).await;
        assert_eq!((order.id.0, order.repeat), expected);
    }
}

#[tokio::test]
async fn a_cursor_of_another_venue_is_refused() {
    let rig = Rig::unix();
    let saved = subscribe(&rig, Start::Now).await.cursor().save_brief().replace(r#""test""#, r#""staging""#);
    let outcome = Subscriber::connect(rig.target.clone(), Start::At(Cursor::load(&saved).unwrap())).await;
    assert!(matches!(outcome, Err(Error::OtherVenue { .. })));
}

#[tokio::test]
async fn orders_that_a_second_restart_brings_back_are_not_missed() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let mut subscriber = subscribe(&rig, Start::Now).await;
    rig.append(handed_over(chain.open(100, [1], b"x")));
    let passing_over = chain.clone().open(5_000, [2], b"x");
    rig.append(handed_over(passing_over.clone()));
    for id in 1..=2 {
        assert_eq!(next_order(&mut subscriber).await.id, OrderId(id));
    }
    rig.stop();
    let (brought_back, reopening) = (chain.next([2, 3], b"x"), chain.open(9_000, [4], b"x"));
    let fork = Box::new(Fork::between(passing_over.receipt(), reopening.receipt()).unwrap());
    rig.append(Record::Fork { fork, rewind_to: Some(Sequence(101)) });
    rig.append(handed_over(brought_back));
    rig.append(handed_over(reopening));
    rig.restart();
    expect(&mut subscriber, [(2, true), (3, false), (4, false)]).await;
}

#[tokio::test]
async fn a_subscriber_that_comes_while_an_opening_is_contested_gets_the_proof() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(100, [1], b"x")));
    let (stray, opening) = (chain.clone().next([2], b"x"), chain.open(5_000, [3], b"x"));
    let fork = Box::new(Fork::between(stray.receipt(), opening.receipt()).unwrap());
    rig.append(handed_over(stray));
    rig.append(Record::Fork { fork, rewind_to: None });
    let mut subscriber = subscribe(&rig, Start::Now).await;
    rig.append(handed_over(opening));
    let is_proof = |event| match event {
        Event::Fork { .. } => Some(true),
        Event::Abandoned { .. } => Some(false),
        _ => None,
    };
    assert!(next_where(&mut subscriber, is_proof).await);
    assert!(!next_where(&mut subscriber, is_proof).await);
}

#[tokio::test]
async fn a_subscriber_on_a_refused_branch_goes_back_whenever_it_returns() {
    // It returns before the rewind, between that and the next batch, or after both.
    for written_first in [0, 2, 3] {
        let (rig, mut chain) = (Rig::unix(), Chain::new(1));
        rig.append(handed_over(chain.open(100, [1], b"x")));
        let mut lost_run = chain.clone();
        let (opening, later) = (lost_run.open(1 << 30, [8], b"x"), lost_run.open(1 << 40, [9], b"x"));
        [&opening, &later].into_iter().for_each(|batch| rig.append(handed_over(batch.clone())));
        let mut subscriber = subscribe(&rig, Start::Beginning).await;
        expect(&mut subscriber, [(1, false), (8, false), (9, false)]).await;
        let saved = Cursor::load(&subscriber.cursor().save()).unwrap();

        let confirmed = chain.next([2], b"x");
        let refused = Refused { after: Sequence(101), first: Sequence(1 << 30), end: later.header().end() };
        let fork = Box::new(Fork::between(confirmed.receipt(), opening.receipt()).unwrap());
        let word = Word { publisher: NodeId(1), refused, ..Word::default() };
        let rewind = Record::Fork { fork, rewind_to: Some(refused.after) };
        let mut records = [Record::Word(word), rewind, handed_over(confirmed)].into_iter();
        records.by_ref().take(written_first).for_each(|record| rig.append(record));
        let mut subscriber = subscribe(&rig, Start::At(saved)).await;
        records.for_each(|record| rig.append(record));
        let abandoned = |event| match event {
            Event::Abandoned { from, to, .. } => Some(from..to),
            _ => None,
        };
        assert_eq!(next_where(&mut subscriber, abandoned).await, 101..refused.end.0);
        expect(&mut subscriber, [(2, false)]).await;
    }
}

/// A subscriber reads order 9 and stops. Its node then changes to a version in which that number is order 4's.
async fn change_versions_behind_a_subscribers_back() -> (Rig, Start) {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(100, [1], b"x")));
    let mut subscriber = subscribe(&rig, Start::Now).await;
    let other = chain.clone().open(202, [9], b"x");
    rig.append(handed_over(other.clone()));
    expect(&mut subscriber, [(9, false)]).await;
    let saved = save_and_load(subscriber);

    let confirmed = chain.open(200, [2], b"x");
    let refused = Refused { after: Sequence(101), first: Sequence(202), end: Sequence(203) };
    let fork = Box::new(Fork::between(confirmed.receipt(), other.receipt()).unwrap());
    rig.append(Record::Word(Word { publisher: NodeId(1), refused, ..Word::default() }));
    rig.append(Record::Fork { fork, rewind_to: Some(refused.after) });
    rig.append(handed_over(confirmed));
    rig.append(handed_over(chain.next([3, 4], b"x")));
    (rig, saved)
}

#[tokio::test]
async fn a_subscriber_that_has_read_a_refused_version_is_taken_back() {
    let (rig, saved) = change_versions_behind_a_subscribers_back().await;
    let mut subscriber = subscribe(&rig, saved).await;
    let ends = |event| matches!(event, Event::Abandoned { .. } | Event::Live).then_some(event);
    assert_eq!(
        next_where(&mut subscriber, ends).await,
        Event::Abandoned { publisher: NodeId(1), from: 101, to: 203 }
    );
    expect(&mut subscriber, [(2, false), (3, false), (4, false)]).await;
}

#[tokio::test]
async fn a_subscriber_that_resumes_within_the_confirmed_version_is_not_taken_back() {
    let (rig, _) = change_versions_behind_a_subscribers_back().await;
    let mut subscriber = subscribe(&rig, Start::Beginning).await;
    next_where(&mut subscriber, |event| matches!(event, Event::Order(it) if it.id.0 == 3).then_some(()))
        .await;
    let mut subscriber = subscribe(&rig, save_and_load(subscriber)).await;
    let ends = |event| matches!(event, Event::Abandoned { .. } | Event::Live).then_some(event);
    assert_eq!(next_where(&mut subscriber, ends).await, Event::Live);
}

#[tokio::test]
async fn a_subscriber_that_may_have_read_a_refused_version_is_told_of_the_fork() {
    let (rig, saved) = change_versions_behind_a_subscribers_back().await;
    let mut subscriber = subscribe(&rig, saved).await;
    let first_word = |event| match event {
        Event::Fork { .. } | Event::Live => Some(event),
        _ => None,
    };
    assert!(matches!(next_where(&mut subscriber, first_word).await, Event::Fork { .. }));
}

#[tokio::test]
async fn a_replay_does_not_withdraw_orders_that_were_revived() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let first = chain.open(100, [1], b"x");
    let mut lost_run = chain.clone();
    let (lost_opening, lost) = (lost_run.open(5_000, [], b""), lost_run.next([9], b"x"));
    let revived = chain.next([2], b"x");
    let (stranded, reopening) = (chain.clone().next([3], b"x"), chain.open(9_000, [4], b"x"));
    let fork = Box::new(Fork::between(lost.receipt(), reopening.receipt()).unwrap());
    for batch in [first, revived.clone(), stranded, lost_opening, lost] {
        rig.append(handed_over(batch));
    }
    rig.append(Record::Fork { fork, rewind_to: Some(Sequence(101)) });
    rig.append(handed_over(revived));
    rig.append(handed_over(reopening));

    let (mut subscriber, mut shown, mut withdrawn) =
        (subscribe(&rig, Start::Beginning).await, vec![], vec![]);
    next_where(&mut subscriber, |event| {
        match event {
            Event::Order(ref order) => shown.push(order.id.0),
            Event::Abandoned { from, to, .. } => withdrawn.push((from, to)),
            _ => {}
        }
        (event == Event::Live).then_some(())
    })
    .await;
    assert_eq!((shown, withdrawn), (vec![1, 2, 3, 4], vec![(102, 103)]));
}

/// Ends the subscriber's program, and returns what the next one starts from.
fn save_and_load(subscriber: Subscriber) -> Start {
    Start::At(Cursor::load(&subscriber.cursor().save()).unwrap())
}

#[tokio::test]
async fn a_cursor_saved_between_two_lost_disks_misses_no_revived_order() {
    let (follower, other, mut chain) = (Rig::unix(), Rig::unix(), Chain::new(1));
    let mut subscriber = subscribe(&follower, Start::Now).await;
    let (first, passing_over) = (chain.open(100, [1], b"x"), chain.clone().open(5_000, [2], b"x"));
    follower.append(handed_over(first.clone()));
    follower.append(handed_over(passing_over));
    for id in 1..=2 {
        assert_eq!(next_order(&mut subscriber).await.id, OrderId(id));
    }
    let start = save_and_load(subscriber);

    // This node never saw the second run, so it cannot know where that branched off.
    for batch in [first, chain.next([3, 2, 4], b"x"), chain.open(9_000, [5], b"x")] {
        other.append(handed_over(batch));
    }
    let mut subscriber = subscribe(&other, start).await;
    expect(&mut subscriber, [(3, false), (2, true), (4, false), (5, false)]).await;
}

#[tokio::test]
async fn a_cursor_saved_between_an_order_and_its_retry_marks_the_repeat() {
    for is_saved_after_abandonment in [false, true] {
        let (rig, mut chain) = (Rig::unix(), Chain::new(1));
        let mut subscriber = subscribe(&rig, Start::Now).await;
        rig.append(handed_over(chain.open(100, [1], b"x")));
        rig.append(handed_over(chain.clone().next([2], b"x")));
        rig.append(handed_over(chain.open(900, [2, 3], b"x")));
        for id in 1..=2 {
            assert_eq!(next_order(&mut subscriber).await.id, OrderId(id));
        }
        if is_saved_after_abandonment {
            next_where(&mut subscriber, |it| matches!(it, Event::Abandoned { .. }).then_some(())).await;
        }
        let mut subscriber = subscribe(&rig, save_and_load(subscriber)).await;
        expect(&mut subscriber, [(2, true), (3, false)]).await;
    }
}

#[tokio::test]
async fn a_late_subscriber_still_gets_the_proof_of_an_equivocation() {
    let (rig, chain) = (Rig::unix(), Chain::new(1));
    let [buy, sell] = [b"buy ", b"sell"].map(|order| chain.clone().open(100, [1], order));
    let fork = Fork::between(buy.receipt(), sell.receipt()).unwrap();
    rig.append(handed_over(buy));
    rig.append(Record::Fork { fork: Box::new(fork.clone()), rewind_to: None });
    let mut subscriber = subscribe(&rig, Start::Now).await;
    let proof = next_where(&mut subscriber, |event| match event {
        Event::Fork { publisher: NodeId(1), equivocated: true, proof } => Some(proof),
        _ => None,
    });
    assert_eq!(Fork::decode(&mut &proof.await[..]), Some(fork));
}

#[tokio::test]
async fn a_node_that_is_far_behind_says_so_and_waits_however_fresh_its_orders_are() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(100, [1], b"x")));
    let mut subscriber =
        subscribe(&rig, Start::At(Cursor::unread_before([(NodeId(1), 9_000_000)].into()))).await;
    let ahead = Event::Ahead { publisher: NodeId(1), next: 9_000_000, reached: 101 };
    next_where(&mut subscriber, |event| (event == ahead).then_some(())).await;
    rig.append(handed_over(chain.next([2], b"x")));
    rig.append(handed_over(chain.open(8_999_999, [3, 4], b"x")));
    let is_news = |event| matches!(event, Event::Gap { .. } | Event::Order(_)).then_some(event);
    assert!(matches!(next_where(&mut subscriber, is_news).await, Event::Order(order) if order.id.0 == 4));
}

/// One node shows a subscriber a version of number 101, and another has or later gets a version of its own.
async fn move_between_versions(
    theirs: u128,
    ours: u128,
    is_behind: bool,
    is_retained: bool,
) -> Result<u128, Error> {
    let (first, second, mut chain) = (Rig::unix(), Rig::unix(), Chain::new(1));
    let opening = chain.open(100, [1], b"x");
    [&first, &second].iter().for_each(|rig| rig.append(handed_over(opening.clone())));
    let mut subscriber = subscribe(&first, Start::Now).await;
    first.append(handed_over(chain.clone().next([theirs], b"x")));
    expect(&mut subscriber, [(theirs, false)]).await;

    let mut batches = vec![chain.next([ours], b"x"), chain.next([9], b"x")];
    batches.drain(..usize::from(!is_retained));
    batches.extract_if(.., |_| !is_behind).for_each(|batch| second.append(handed_over(batch)));
    // As release 0.4.0 saved it.
    let cursor = Cursor::load(&subscriber.cursor().save().replace(r#","confirmed":100"#, "")).unwrap();
    let mut subscriber = subscribe(&second, Start::At(cursor)).await;
    loop {
        match subscriber.next().await? {
            Event::Live => batches.drain(..).for_each(|batch| second.append(handed_over(batch))),
            Event::Order(order) => return Ok(order.id.0),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_subscriber_that_has_read_another_version_is_refused_though_no_node_has_a_proof() {
    for (is_behind, is_retained) in [(false, true), (true, true), (false, false), (true, false)] {
        assert_eq!(move_between_versions(2, 2, is_behind, is_retained).await.unwrap(), 9);
        let error = move_between_versions(2, 3, is_behind, is_retained).await.unwrap_err();
        assert!(matches!(error, Error::Closed(CloseReason::Diverged { publisher: NodeId(1) })), "{error}");
    }
}

/// It has read orders 1 to 3, of which the first `taped` are on the tape, and resumes where order 9 stands for order 3.
async fn moved_to_another_version(taped: usize) -> (Rig, Subscriber) {
    let (first, second, mut chain) = (Rig::unix(), Rig::unix(), Chain::new(1));
    let mut batches = vec![chain.open(100, [1], b"x"), chain.next([2], b"x"), chain.clone().next([3], b"x")];
    batches.iter().for_each(|it| first.append(handed_over(it.clone())));
    first.tape(&batches[taped - 1]);
    let mut subscriber = subscribe(&first, Start::Beginning).await;
    next_where(&mut subscriber, |it| (it == Event::Live).then_some(())).await;
    batches[2] = chain.next([9], b"x");
    batches.into_iter().for_each(|it| second.append(handed_over(it)));
    let cursor = Cursor::load(&subscriber.cursor().save_brief()).unwrap();
    let subscriber = subscribe(&second, Start::At(cursor)).await;
    (second, subscriber)
}

#[tokio::test]
async fn one_that_knows_what_is_on_the_tape_goes_back_there_and_reads_on() {
    let (_rig, mut subscriber) = moved_to_another_version(1).await;
    let told = next_where(&mut subscriber, |it| {
        matches!(it, Event::Abandoned { .. } | Event::Order(_)).then_some(it)
    });
    assert_eq!(told.await, Event::Abandoned { publisher: NodeId(1), from: 101, to: 103 });
    expect(&mut subscriber, [(2, true), (9, false)]).await;
}

#[tokio::test]
async fn one_whose_version_is_on_the_tape_keeps_it_and_tries_again() {
    let (_rig, mut subscriber) = moved_to_another_version(3).await;
    let began = std::time::Instant::now();
    for _ in 0..2 {
        next_where(&mut subscriber, |it| {
            assert!(!matches!(it, Event::Abandoned { .. } | Event::Order(_)), "{it:?}");
            matches!(it, Event::Disconnected { .. }).then_some(())
        })
        .await;
    }
    assert!(began.elapsed().as_secs() >= 1, "it asked again with no rest");
}

#[tokio::test]
async fn a_live_subscriber_is_told_how_far_its_orders_are_on_the_tape() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let mut subscriber = subscribe(&rig, Start::Now).await;
    let batches = [chain.open(100, 0..1000, b"x"), chain.next([1000], b"x")];
    batches.iter().for_each(|it| rig.append(handed_over(it.clone())));
    rig.tape(&batches[0]);
    let told = async {
        while subscriber.cursor().confirmed() != [(NodeId(1), 1100)].into() {
            subscriber.next().await.unwrap();
        }
    };
    tokio::time::timeout(crate::rig::PATIENCE, told).await.unwrap();
    assert!(subscriber.cursor().save_brief().len() < 400);
}

#[tokio::test]
async fn a_node_that_is_an_epoch_behind_does_not_move_a_position_back() {
    let (rig, restarted_at) = (Rig::unix(), crate::rig::INSTANT_NS / 1000 + 1);
    let mut subscriber =
        subscribe(&rig, Start::At(Cursor::unread_before([(NodeId(1), restarted_at)].into()))).await;
    rig.append(handed_over(Chain::new(1).open(100, [1], b"x")));
    rig.append(handed_over(Chain::new(2).open(100, [2], b"x")));
    expect(&mut subscriber, [(2, false)]).await;
}

#[tokio::test]
async fn nor_does_one_whose_publisher_had_a_clock_that_was_ahead() {
    let rig = Rig::unix();
    let mut subscriber =
        subscribe(&rig, Start::At(Cursor::unread_before([(NodeId(1), 9_000_000)].into()))).await;
    let (batch, arrived) = (Chain::new(1).open(100, [1], b"x"), evencast_sys::host::clock::wall());
    rig.append(Record::Batch { batch, arrived, arrival: Arrival::Late });
    rig.append(handed_over(Chain::new(2).open(100, [2], b"x")));
    expect(&mut subscriber, [(2, false)]).await;
}

/// The first gap, order or end that a subscriber with no library gets from `positions`.
async fn first_news(rig: &Rig, from: Option<Positions>, then: impl FnOnce()) -> Message {
    let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
    connection.send(&Request::Subscribe { from });
    while !matches!(connection.receive().await.unwrap(), Message::Subscribed { .. }) {}
    then();
    loop {
        match connection.receive().await {
            Ok(news @ Message::Event(Event::Gap { .. } | Event::Order(_))) => return news,
            Ok(_) => {}
            Err(Error::Closed(reason)) => return Message::Closed { reason },
            Err(error) => panic!("{error}"),
        }
    }
}

const DIVERGED: CloseReason = CloseReason::Diverged { publisher: NodeId(1) };

#[tokio::test]
async fn a_cursor_gets_revived_orders_and_bare_positions_are_told_that_they_have_diverged() {
    let (follower, other, mut chain) = (Rig::unix(), Rig::unix(), Chain::new(1));
    let mut subscriber = subscribe(&follower, Start::Now).await;
    let (first, passing_over) = (chain.open(100, [1], b"x"), chain.clone().open(5_000_000, [2], b"x"));
    follower.append(handed_over(first.clone()));
    follower.append(handed_over(passing_over));
    expect(&mut subscriber, [(1, false), (2, false)]).await;
    for batch in [first, chain.next([3], b"x"), chain.open(9_000_000, [4], b"x")] {
        other.append(handed_over(batch));
    }
    assert_eq!(
        first_news(&other, Some(subscriber.positions()), || ()).await,
        Message::Closed { reason: DIVERGED }
    );
    let news = next_where(&mut subscribe(&other, save_and_load(subscriber)).await, |event| match event {
        Event::Gap { .. } => Some(None),
        Event::Order(order) => Some(Some(order.sequence)),
        _ => None,
    })
    .await;
    assert_eq!(news, Some(101));
}

#[tokio::test]
async fn bare_positions_in_a_lost_epoch_get_no_false_gap_whatever_the_node_has_seen() {
    for (has_seen_the_lost_epoch, resumes_before_the_loss) in [(true, true), (true, false), (false, false)] {
        let (rig, mut chain) = (Rig::unix(), Chain::new(1));
        rig.append(handed_over(chain.open(100, [1], b"x")));
        if has_seen_the_lost_epoch {
            rig.append(handed_over(chain.clone().open(5_000_000, [2], b"x")));
        }
        let survivor = handed_over(chain.open(9_000_000, [3], b"x"));
        let [early, late] = [false, true].map(|it| (it == resumes_before_the_loss).then(|| survivor.clone()));
        let append = |record: Option<Record>| record.map_or((), |it| rig.append(it));
        append(early);
        let news = first_news(&rig, Some([(NodeId(1), 5_000_001)].into()), || append(late)).await;
        assert_eq!(news, Message::Closed { reason: DIVERGED });
    }
}

#[tokio::test]
async fn a_subscription_from_now_outlasts_the_epoch_that_it_began_in() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(100, [1], b"x")));
    rig.append(handed_over(chain.clone().open(5_000_000, [2], b"x")));
    let news = first_news(&rig, None, || rig.append(handed_over(chain.open(9_000_000, [3], b"x")))).await;
    assert!(matches!(&news, Message::Event(Event::Order(it)) if it.sequence == 9_000_000), "{news:?}");
}

#[tokio::test]
async fn a_library_that_began_in_a_lost_epoch_goes_on_and_withdraws_no_order_that_stands() {
    for (has_taped_any, resumes) in [(true, false), (true, true), (false, true)] {
        let (rig, mut chain) = (Rig::unix(), Chain::new(1));
        let standing = [chain.open(100, [1], b"x"), chain.next([2], b"x")];
        standing.iter().for_each(|it| rig.append(handed_over(it.clone())));
        rig.append(handed_over(chain.clone().open(5_000_000, [3], b"x")));
        if has_taped_any {
            rig.tape(&standing[0]);
        }
        let mut subscriber = subscribe(&rig, Start::Now).await;
        if resumes {
            subscriber = subscribe(&rig, save_and_load(subscriber)).await;
        }
        rig.append(handed_over(chain.open(9_000_000, [4], b"x")));
        let mut withdrawn = Vec::new();
        let first = loop {
            match subscriber.next().await.unwrap() {
                Event::Abandoned { from, to, .. } => withdrawn.push((from, to)),
                Event::Order(order) => break order.sequence,
                _ => {}
            }
        };
        assert_eq!((withdrawn, first), (vec![(102, 5_000_001)], 9_000_000));
    }
}

#[tokio::test]
async fn a_library_fails_if_orders_are_abandoned_that_it_has_passed_with_no_record() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(100, [1], b"x")));
    rig.append(handed_over(chain.open(5_000, [2], b"x")));
    let cursor = Cursor::load(r#"{"version":1,"cursor":{"1":102}}"#).unwrap();
    let mut subscriber = subscribe(&rig, Start::At(cursor)).await;
    let error = loop {
        match subscriber.next().await {
            Ok(event) => assert!(!matches!(event, Event::Abandoned { .. } | Event::Order(_)), "{event:?}"),
            Err(error) => break error,
        }
    };
    assert!(matches!(error, Error::Closed(DIVERGED)), "{error}");
}

#[tokio::test]
async fn a_gap_does_not_hide_an_abandonment() {
    for has_followed_a_lost_epoch in [false, true] {
        let (rig, mut chain) = (Rig::unix(), Chain::new(1));
        let mut subscriber = subscribe(&rig, Start::Now).await;
        let stands = chain.open(100, [1], b"x");
        rig.append(handed_over(stands.clone()));
        rig.tape(&stands);
        let first = if has_followed_a_lost_epoch { 500 } else { 101 };
        rig.append(handed_over(chain.clone().open(first, [2], b"x")));
        expect(&mut subscriber, [(1, false), (2, false)]).await;

        chain.open(900, [3], b"past retention");
        let (publisher, missed) = (NodeId(1), Jump { from: Sequence(101), to: Sequence(900) });
        rig.append(Record::Word(Word { publisher, missed, ..Word::default() }));
        rig.append(handed_over(chain.next([2], b"x")));
        for told in [
            Event::Abandoned { publisher, from: 101, to: first + 1 },
            Event::Gap { publisher, from: 101, to: 901 },
        ] {
            next_where(&mut subscriber, |event| (event == told).then_some(())).await;
        }
        expect(&mut subscriber, [(2, true)]).await;
    }
}

#[tokio::test]
async fn a_publisher_that_stopped_before_the_subscriber_came_is_reported() {
    let rig = Rig::unix();
    rig.append(handed_over(Chain::new(8).open(100, [1], b"x")));
    let silent = |event| if let Event::Silent { publisher, .. } = event { Some(publisher) } else { None };
    assert_eq!(next_where(&mut subscribe(&rig, Start::Now).await, silent).await, NodeId(8));
}

#[tokio::test]
async fn a_publisher_that_stops_is_reported() {
    let rig = Rig::unix();
    let mut subscriber = subscribe(&rig, Start::Now).await;
    rig.append(handed_over(Chain::new(8).open(100, [1], b"x")));
    let silent = |event| if let Event::Silent { publisher, .. } = event { Some(publisher) } else { None };
    assert_eq!(next_where(&mut subscriber, silent).await, NodeId(8));
}

#[tokio::test]
async fn a_reader_that_stops_is_cut_off_with_a_reason_and_holds_nobody_up() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let (mut stalled, _) = Connection::open(&rig.target).await.unwrap();
    stalled.send(&Request::Subscribe { from: None });
    while !matches!(stalled.receive().await.unwrap(), evencast_client::Message::Subscribed { .. }) {}
    let mut prompt = subscribe(&rig, Start::Now).await;
    for id in 0..2_000 {
        rig.append(handed_over(chain.next([id], &[0; 4_000])));
        assert_eq!(next_order(&mut prompt).await.id, OrderId(id));
    }
    until(|| rig.core().link().subscribers() == 1).await;
    assert_eq!(rig.counters().slow_readers_cut, 1);
    let error = loop {
        if let Err(error) = stalled.receive().await {
            break error;
        }
    };
    assert!(matches!(error, Error::Closed(CloseReason::SlowReader)), "{error}");
}

#[tokio::test]
async fn a_replay_that_retention_overtakes_is_told_of_the_gap_and_goes_on() {
    let (rig, mut chain) = (Rig::retaining(8 << 20), Chain::new(1));
    (0..1_000).for_each(|id| rig.append(handed_over(chain.next([id], &[0; 4_000]))));
    let (mut reader, _) = Connection::open(&rig.target).await.unwrap();
    reader.send(&Request::Subscribe { from: Some(Positions::new()) });
    let (mut next, mut gaps) = (0, 0);
    while next < 6_000 {
        match reader.receive().await.unwrap() {
            evencast_client::Message::Event(Event::Order(order)) => assert_eq!(order.sequence, next),
            evencast_client::Message::Event(Event::Gap { from, to, .. }) if from == next => {
                (next, gaps) = (to - 1, gaps + 1)
            }
            _ => continue,
        }
        if next == 0 {
            (1_000..6_000).for_each(|id| rig.append(handed_over(chain.next([id], &[0; 4_000]))));
            let oldest = || rig.core().log.reader().batch_after(NodeId(1), Default::default());
            until(|| oldest().ok().flatten().is_some_and(|it| it.header().first.0 > 1_000)).await;
        }
        next += 1;
    }
    assert!(gaps > 0);
}

/// The raw connection is used, since the library would judge the order again.
#[tokio::test]
async fn an_order_that_reached_the_host_on_time_and_then_waited_is_late() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
    connection.send(&Request::Subscribe { from: None });
    while connection.receive().await.unwrap() != Message::Event(Event::Live) {}
    let arrived = evencast_sys::host::clock::wall() - std::time::Duration::from_millis(6);
    for batch in [chain.open(100, [1], b"opens"), chain.next([2], b"follows")] {
        rig.append(Record::Batch { batch, arrived, arrival: Arrival::OnTime });
        let order = loop {
            if let Message::Event(Event::Order(order)) = connection.receive().await.unwrap() {
                break order;
            }
        };
        assert_eq!((order.arrival, order.arrived), (Arrival::Late, arrived));
    }
}

#[tokio::test]
async fn a_replay_tells_a_gap_only_for_what_peers_lack_too() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let batches: Vec<_> = (0..6).map(|id| chain.next([id], b"order")).collect();
    [0, 5].into_iter().for_each(|it| rig.append(handed_over(batches[it].clone())));
    rig.core().at_peers = batches[2..].to_vec();
    let mut subscriber = subscribe(&rig, Start::At(Cursor::unread_before([(NodeId(1), 1)].into()))).await;
    let is_news = |event| matches!(event, Event::Gap { .. } | Event::Order(_)).then_some(event);
    assert_eq!(
        next_where(&mut subscriber, is_news).await,
        Event::Gap { publisher: NodeId(1), from: 1, to: 2 }
    );
    for id in 2..6 {
        assert!(
            matches!(next_where(&mut subscriber, is_news).await, Event::Order(it) if it.id == OrderId(id))
        );
    }
}
