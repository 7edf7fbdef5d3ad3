//! A seventh of a venue asks without end. These count the work that it gets, and what an honest peer gets meanwhile.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::wire::{Datagram, Fetch, Frame, Lane, MAX_FRAMES_BYTES, Piece, Shard, Share};
use evencast_proto::{Production, Ration, Record};
use evencast_types::{Now, OrderId, Rules, Sequence};

use crate::arena::{Arena, take_work};
use crate::net::{id, key, member, ms, roster};

const COLLUDERS: Range<usize> = 0..30;
pub const HONEST: usize = 50;
pub const PUBLISHER: usize = 51;
const SECONDS: u64 = 4;

pub fn arena() -> Arena {
    let mut arena = Arena::new((0..200).map(member).collect());
    assert!((0..arena.me).all(|peer| arena.shake_hands(peer)));
    arena.frames.clear();
    take_work();
    arena
}

pub fn batch(arena: &Arena, publisher: usize, signer: usize, previous: Place, order_bytes: usize) -> Batch {
    let mut draft = Draft::default();
    draft.push(OrderId(previous.end.0.into()), &vec![0; order_bytes]);
    let header =
        Header { publisher: id(publisher), previous, first: previous.end, count: 0, instant: arena.now.wall };
    draft.sign::<Production>(header, &key(signer), "test")
}

pub fn send_copy(arena: &mut Arena, batch: &Batch) {
    let from = batch.header().publisher.index();
    Piece::cut(batch).for_each(|piece| arena.send(from, &Frame::Copy { piece }.to_bytes()));
}

pub fn arena_with_history() -> Arena {
    let (mut arena, mut previous) = (arena(), Place::default());
    for _ in 0..300 {
        let batch = batch(&arena, PUBLISHER, PUBLISHER, previous, 4000);
        previous = batch.receipt().place();
        send_copy(&mut arena, &batch);
        arena.run(ms(1));
    }
    arena
}

fn packed(frame: &Frame<'_>) -> Vec<u8> {
    frame.to_bytes().repeat(MAX_FRAMES_BYTES / frame.to_bytes().len())
}

/// Each colluder does `attack` every 10 ms, and `honest` follows it every half second.
fn besiege(arena: &mut Arena, mut attack: impl FnMut(&mut Arena, usize), mut honest: impl FnMut(&mut Arena)) {
    for tick in 1..=SECONDS * 100 {
        COLLUDERS.for_each(|colluder| attack(arena, colluder));
        if tick % 50 == 0 {
            honest(arena);
        }
        arena.run(ms(10));
    }
}

#[test]
fn false_signatures_get_few_checks_count_as_no_flow_and_cost_an_honest_batch_nothing() {
    let (mut arena, mut previous) = (arena(), Place::default());
    let forged: Vec<_> = COLLUDERS.map(|colluder| batch(&arena, colluder, HONEST, previous, 10)).collect();
    besiege(
        &mut arena,
        |arena, colluder| send_copy(arena, &forged[colluder]),
        |arena| {
            let batch = batch(arena, HONEST, HONEST, previous, 10);
            previous = batch.receipt().place();
            send_copy(arena, &batch);
        },
    );
    let work = take_work();
    assert_eq!([work.orders, arena.core.counters().orders_on_time], [2 * SECONDS; 2]);
    assert!(work.signatures < 50 * SECONDS, "{work:?}");
}

#[test]
fn a_batch_left_with_the_driver_is_taken_only_if_it_is_well_signed_and_its_session_has_lasted() {
    let (mut arena, mut unchecked) = (arena(), Vec::new());
    let (forger, restarted, unproven) = (0, 1, 2);
    for (publisher, signer) in
        [(HONEST, HONEST), (forger, HONEST), (restarted, restarted), (unproven, unproven)]
    {
        let batch = batch(&arena, publisher, signer, Place::default(), 10);
        let piece = Piece::cut(&batch).next().unwrap();
        let mut datagram = arena.sealed(publisher, &Frame::Copy { piece }.to_bytes());
        arena.core.open_datagram(arena.now, &mut datagram, &mut unchecked);
    }
    assert_eq!((unchecked.len(), take_work().signatures, arena.core.counters().orders_on_time), (4, 0, 0));
    assert!(arena.shake_hands(restarted));

    unchecked[..3].iter().for_each(|it| it.check::<Production>());
    let outcomes: Vec<_> = (unchecked.iter())
        .map(|signature| {
            arena.core.landing().take(signature);
            let work = take_work();
            (work.signatures, work.orders)
        })
        .collect();
    assert_eq!(outcomes, [(0, 1), (1, 0), (0, 0), (1, 1)]);
    assert_eq!(arena.core.counters().orders_on_time, 2);
}

#[test]
fn notes_are_metered_and_an_honest_one_gets_through() {
    let mut arena = arena();
    let flood = packed(&Frame::Note { note: &[] });
    besiege(
        &mut arena,
        |arena, colluder| arena.send(colluder, &flood),
        |arena| {
            // Of 600,000 sent. Their shares, the pool and their one burst come to 25 ms.
            assert!(take_work().notes < 5000);
            arena.send(HONEST, &Frame::Note { note: &[0; 1000] }.to_bytes());
            assert_eq!(take_work().notes, 1);
        },
    );
}

#[test]
fn a_datagram_full_of_empty_fetches_gets_a_few_answers_and_checks_no_signature() {
    let mut arena = arena();
    let first = batch(&arena, PUBLISHER, PUBLISHER, Place::default(), 4000);
    send_copy(&mut arena, &first);
    let flood = packed(&Frame::Fetch {
        fetch: Fetch {
            publisher: id(PUBLISHER),
            after: Sequence::ZERO,
            until: Sequence(9),
            limit_bytes: 0,
            gap_us: 0,
        },
    });
    besiege(&mut arena, |arena, colluder| arena.send(colluder, &flood), |_| {});
    let datagrams = SECONDS * 100 * COLLUDERS.len() as u64;
    assert!(arena.core.counters().fetches_served < 6 * datagrams, "{:?}", arena.core.counters());
    assert_eq!(take_work().signatures, 1);
}

#[test]
fn history_is_served_within_one_total_and_an_honest_fetch_goes_first() {
    let mut arena = arena_with_history();
    let fetch = |until, limit_bytes| {
        Frame::Fetch {
            fetch: Fetch { publisher: id(PUBLISHER), after: Sequence::ZERO, until, limit_bytes, gap_us: 0 },
        }
        .to_bytes()
    };
    let mut served = 0;
    besiege(
        &mut arena,
        |arena, colluder| arena.send(colluder, &fetch(Sequence::MAX, u32::MAX)),
        |arena| {
            arena.run(ms(0));
            served += arena.frames.drain(..).map(|(_, frames)| frames.len() as u64).sum::<u64>();
            arena.send(HONEST, &fetch(Sequence(1), 8 << 10));
            arena.run(ms(0));
            assert!(arena.has_sent(HONEST, |frame| matches!(frame, Frame::Repair { .. })));
        },
    );
    assert!((10_000_000..35_000_000).contains(&(served / SECONDS)), "{served}");
}

#[test]
fn colluders_cannot_use_up_an_honest_publishers_relaying() {
    let (mut arena, mut previous, mut forwarded) = (arena(), Place::default(), 0);
    let relay = |publisher, group: Vec<usize>| {
        let shard = Shard { publisher: id(publisher), body: 1, index: 0, sealed: &[0; 900] };
        Frame::Relay { group: group.into_iter().map(id).collect(), shard }.to_bytes()
    };
    let count_shards = |arena: &mut Arena| {
        arena.run(Duration::ZERO);
        let is_shard = |(_, frames): &(usize, bytes::Bytes)| {
            matches!(Frame::decode(&mut &frames[..]), Some(Frame::Shard { .. }))
        };
        arena.frames.drain(..).filter(is_shard).count() as u64
    };
    arena.send(0, &relay(0, vec![HONEST; 128]));
    assert_eq!(count_shards(&mut arena), 0);
    besiege(
        &mut arena,
        |arena, colluder| arena.send(colluder, &relay(colluder, (30..60).collect())),
        |arena| {
            forwarded += count_shards(arena);
            for _ in 0..100 {
                arena.send(PUBLISHER, &relay(PUBLISHER, (0..40).collect()));
                let batch = batch(arena, PUBLISHER, PUBLISHER, previous, 10);
                previous = batch.receipt().place();
                send_copy(arena, &batch);
            }
            assert_eq!(count_shards(arena), 4000);
        },
    );
    // Their shares and the pool come to 2,700 a second, and their one burst to 12,000.
    assert!(forwarded < 2700 * SECONDS + 12_000, "{forwarded}");
}

#[test]
fn colluders_that_shake_hands_without_end_get_few_answers_and_an_honest_restart_gets_one() {
    let mut arena = arena();
    let offers: Vec<_> = COLLUDERS.map(|colluder| arena.offer(colluder).0).collect();
    let mut answers = 0;
    for _ in 0..SECONDS * 10 {
        for offer in &offers {
            let time = arena.now.wall;
            arena.inject(&arena.tagged(&evencast_proto::wire::hello::Hello {
                time,
                name: time.as_nanos(),
                ..*offer
            }));
        }
        arena.run(ms(100));
        answers += take_work().answers;
    }
    assert!(answers < 50 * SECONDS, "{answers}");
    assert!(arena.shake_hands(HONEST));
}

/// The bytes that four colluders get in a second, from a node whose datagrams wait this long.
fn served_to_four(wait: std::time::Duration) -> usize {
    let mut arena = arena_with_history();
    let (after, until) = (Sequence::ZERO, Sequence::MAX);
    let fetch = Fetch { publisher: id(PUBLISHER), after, until, limit_bytes: u32::MAX, gap_us: 0 };
    let mut served = 0;
    for _ in 0..100 {
        let arrived = evencast_types::Now { mono: arena.now.mono - wait, wall: arena.now.wall - wait };
        let mut datagram = arena.sealed(HONEST, &Frame::Unfollow {}.to_bytes());
        arena.core.handle_datagram(arrived, &mut datagram);
        arena.run(ms(0));
        (0..4).for_each(|colluder| arena.send(colluder, &Frame::Fetch { fetch }.to_bytes()));
        arena.run(ms(10));
        served += arena.frames.drain(..).map(|(_, frames)| frames.len()).sum::<usize>();
    }
    assert!(served > 10_000_000);
    served
}

#[test]
#[should_panic(expected = "open bug 2.17")]
fn four_colluders_get_no_more_history_than_thirty() {
    let served = served_to_four(ms(0));
    assert!(served < 35_000_000, "open bug 2.17: they got {served} bytes in a second");
}

#[test]
fn four_colluders_get_no_more_history_than_thirty_from_a_node_that_is_behind() {
    let served = served_to_four(ms(30));
    assert!(served < 35_000_000, "{served}");
}

#[test]
fn a_question_about_the_head_does_not_end_the_answer_that_is_under_way() {
    let mut arena = arena_with_history();
    for (after, limit_bytes) in [(Sequence::ZERO, u32::MAX), (Sequence::MAX, 0)] {
        let fetch = Fetch { publisher: id(PUBLISHER), after, until: Sequence::MAX, limit_bytes, gap_us: 0 };
        arena.send(HONEST, &Frame::Fetch { fetch }.to_bytes());
    }
    arena.run(ms(500));
    assert!(
        arena
            .has_sent(HONEST, |frame| matches!(frame, Frame::Repair { piece } if piece.end == Sequence(250)))
    );
}

#[test]
fn searches_of_the_disk_for_a_quiet_publishers_batches_keep_to_the_total() {
    let (mut arena, mut previous) = (arena(), Place::default());
    for _ in 0..10 {
        let batch = batch(&arena, PUBLISHER, PUBLISHER, previous, 10);
        previous = batch.receipt().place();
        send_copy(&mut arena, &batch);
    }
    arena.run(ms(1000));
    arena.core.store_mut().is_cold = true;
    let ask = |arena: &mut Arena, colluder| {
        for until in (1..9).map(Sequence) {
            let fetch =
                Fetch { publisher: id(PUBLISHER), after: Sequence::ZERO, until, limit_bytes: 0, gap_us: 0 };
            arena.send(colluder, &Frame::Fetch { fetch }.to_bytes());
        }
    };
    besiege(&mut arena, ask, |_| {});
    // At 30 us each, that is under a fifth of the thread.
    let searches = arena.core.store().reads.take().len() as u64 / SECONDS;
    assert!((1000..6500).contains(&searches), "{searches}");
}

/// The core reads 50 datagrams in a millisecond, and the colluders send 90.
#[test]
fn many_members_that_each_send_too_much_put_no_node_behind() {
    for junk in [Frame::Ration { ration: Ration(0) }, Frame::Unfollow {}, Frame::Tape { note: &[] }] {
        let (mut arena, mut longest_wait) = (arena(), Duration::ZERO);
        let queue = |arena: &mut Arena, from, frame: &Frame<'_>| {
            let datagram = arena.sealed(from, &frame.to_bytes());
            arena.core.queue_datagram(arena.now, &datagram);
        };
        for tick in 0..2000 {
            (0..90).for_each(|it| queue(&mut arena, 100 + it % 30, &junk));
            if tick % 100 == 0 {
                queue(&mut arena, HONEST, &Frame::Note { note: &[] });
            }
            for _ in 0..50 {
                let Some((arrived, mut datagram)) = arena.core.poll_queued() else { break };
                arena.core.handle_datagram(arrived, &mut datagram);
                if tick >= 1000 {
                    longest_wait = longest_wait.max(arena.now.mono - arrived.mono);
                }
            }
            arena.run(ms(1));
        }
        assert!(longest_wait < ms(5), "{junk:?} made datagrams wait {longest_wait:?}");
        assert_eq!(take_work().notes, 20);
    }
}

/// Reads up to `most` of the datagrams that wait, and returns the longest wait among them.
fn read_queued(arena: &mut Arena, most: usize) -> Duration {
    let mut longest = Duration::ZERO;
    for _ in 0..most {
        let Some((arrived, mut datagram)) = arena.core.poll_queued() else { break };
        arena.core.handle_datagram(arrived, &mut datagram);
        longest = longest.max(arena.now.mono - arrived.mono);
    }
    longest
}

/// The core reads 50 datagrams in a millisecond. The colluders build a backlog too short for turns, and then send as
/// many. An honest publisher sends a large batch now and then, each piece twice. Returns the longest wait in the last second.
fn wait_under_junk(mut arena: Arena, lane: Lane, junk: impl Fn(&Arena, usize) -> Vec<u8>) -> Duration {
    let (mut previous, mut longest) = (Place::default(), Duration::ZERO);
    let junk: Vec<_> = (100..130).map(|from| junk(&arena, from)).collect();
    let queue = |arena: &mut Arena, lane, from, frames: &[u8]| {
        let datagram = arena.sealed_in(lane, from, frames);
        arena.core.queue_datagram(arena.now, &datagram);
    };
    for tick in 0..2000 {
        (0..if tick < 100 { 90 } else { 50 })
            .for_each(|it| queue(&mut arena, lane, 100 + it % 30, &junk[it % 30]));
        if tick % 50 == 0 {
            let batch = batch(&arena, HONEST, HONEST, previous, 4000);
            previous = batch.receipt().place();
            for piece in Piece::cut(&batch).chain(Piece::cut(&batch)) {
                queue(&mut arena, Lane::Timed, HONEST, &Frame::Copy { piece }.to_bytes());
            }
        }
        let wait = read_queued(&mut arena, 50);
        longest = if tick < 1000 { Duration::ZERO } else { longest.max(wait) };
        arena.run(ms(1));
    }
    read_queued(&mut arena, usize::MAX);
    assert_eq!(arena.core.counters().orders_on_time, 40);
    longest
}

#[test]
fn pieces_that_come_to_no_batch_put_no_node_behind() {
    for lane in [Lane::Timed, Lane::Body, Lane::Share] {
        let wait = wait_under_junk(arena(), lane, |arena, from| {
            let batch = batch(arena, from, from, Place::default(), 4000);
            Frame::Copy { piece: Piece::cut(&batch).next().unwrap() }.to_bytes().to_vec()
        });
        assert!(wait < ms(5), "junk in {lane:?} made datagrams wait {wait:?}");
    }
}

fn no_shares(_: &Arena, _: usize) -> Vec<u8> {
    Frame::Shares { shares: Vec::new() }.to_bytes().to_vec()
}

#[test]
fn shares_from_members_that_cannot_lend_put_no_node_behind() {
    assert!(wait_under_junk(arena(), Lane::Share, no_shares) < ms(5));
}

#[test]
fn replays_of_a_datagram_that_still_waits_cost_its_sender_nothing() {
    let mut arena = arena();
    let [first, second, third] =
        [(); 3].map(|()| arena.sealed(HONEST, &Frame::Note { note: &[] }.to_bytes()));
    arena.core.queue_datagram(arena.now, &first);
    arena.run(ms(5));
    (0..5000).for_each(|_| _ = arena.core.queue_datagram(arena.now, &second));
    arena.core.queue_datagram(arena.now, &third);
    read_queued(&mut arena, usize::MAX);
    assert_eq!(take_work().notes, 3);
}

/// The flood of `wait_under_junk`, from members that may carry others' parts. An honest one carries one a millisecond, and
/// forty more every 100 ms. Returns the longest waits in the last second, of its parts and of a publisher's.
fn waits_beside_carried_junk(lane: Lane, part: &[u8]) -> [Duration; 2] {
    const CARRIER: usize = 130;
    let (mut arena, mut previous, mut longest, mut unread) =
        (arena(), Place::default(), [Duration::ZERO; 2], 0);
    let roster = Arc::unwrap_or_clone(roster((0..200).map(member).collect(), Rules::default()));
    arena.core.set_roster(arena.now, roster.with_lenders(&Vec::from_iter((100..=CARRIER).map(id))).into());
    let queue = |arena: &mut Arena, lane, from, frames: &[u8]| {
        let datagram = arena.sealed_in(lane, from, frames);
        arena.core.queue_datagram(arena.now, &datagram);
    };
    for tick in 0..2000 {
        (0..if tick < 100 { 90 } else { 50 }).for_each(|it| queue(&mut arena, lane, 100 + it % 30, part));
        for _ in 0..if tick % 100 == 0 { 41 } else { i32::from(tick < 1990) } {
            queue(&mut arena, lane, CARRIER, part);
            unread += 1;
        }
        if tick % 50 == 0 {
            let batch = batch(&arena, HONEST, HONEST, previous, 4000);
            previous = batch.receipt().place();
            for piece in Piece::cut(&batch).chain(Piece::cut(&batch)) {
                queue(&mut arena, Lane::Timed, HONEST, &Frame::Copy { piece }.to_bytes());
            }
        }
        for _ in 0..50 {
            let Some((arrived, mut datagram)) = arena.core.poll_queued() else { break };
            let Some(Datagram::Sealed(envelope)) = Datagram::decode(&datagram) else { unreachable!() };
            unread -= i32::from(envelope.from == id(CARRIER));
            if let Some(at) = [CARRIER, HONEST].iter().position(|&it| id(it) == envelope.from && tick >= 1000)
            {
                longest[at] = longest[at].max(arena.now.mono - arrived.mono);
            }
            arena.core.handle_datagram(arrived, &mut datagram);
        }
        arena.run(ms(1));
    }
    assert_eq!(
        (unread, arena.core.counters().orders_on_time, arena.core.is_behind()),
        (0, 40, false),
        "{longest:?}"
    );
    longest
}

#[test]
fn junk_from_thirty_false_lenders_or_relays_puts_no_node_behind() {
    let shard = Shard { publisher: id(HONEST), body: 1, index: 0, sealed: &[0; 200] };
    let shares = vec![Share { publisher: id(HONEST), share: 1 }; 67];
    for (lane, part) in [
        (Lane::Share, Frame::Shares { shares: Vec::new() }),
        (Lane::Share, Frame::Shares { shares }),
        (Lane::Control, Frame::Shard { shard }),
    ] {
        assert!(waits_beside_carried_junk(lane, &part.to_bytes()).iter().all(|&it| it < ms(5)), "{lane:?}");
    }
}

#[test]
fn a_landing_shows_only_well_signed_batches_that_follow_their_heads_and_then_the_log_has_them() {
    let (mut arena, mut unchecked) = (arena(), Vec::new());
    let [plain, holed, forger] = [0, 1, 2];
    let chain = |publisher| {
        let first = batch(&arena, publisher, publisher, Place::default(), 10);
        [batch(&arena, publisher, publisher, first.receipt().place(), 10), first]
    };
    let ([second, first], [past_hole, _]) = (chain(plain), chain(holed));
    for batch in [&past_hole, &first, &batch(&arena, forger, plain, Place::default(), 10), &second] {
        let frame = Frame::Copy { piece: Piece::cut(batch).next().unwrap() };
        let mut datagram = arena.sealed(batch.header().publisher.index(), &frame.to_bytes());
        arena.core.open_datagram(arena.now, &mut datagram, &mut unchecked);
    }
    take_work();

    let mut landing = arena.core.landing();
    unchecked.iter().for_each(|it| landing.take(it));
    let shown = |it: &Record| if let Record::Batch { batch, .. } = it { batch.clone() } else { panic!() };
    assert_eq!(Vec::from_iter(landing.iter().map(shown)), [first, second]);
    assert_eq!(take_work().orders, 1, "the estimator has heard only of the batch behind the hole");
    drop(landing);
    assert_eq!([take_work().orders, arena.core.counters().orders_on_time], [2, 2]);
}

#[test]
fn a_turn_is_short_only_while_nothing_but_the_flow_has_come() {
    let mut arena = arena();
    arena.run(ms(1));
    arena.core.end_whole_turn(arena.now.mono);
    let batch = batch(&arena, HONEST, HONEST, Place::default(), 10);
    send_copy(&mut arena, &batch);
    assert!(arena.core.try_short_turn(arena.now));
    assert!(arena.core.short_timeout() <= arena.core.poll_timeout());
    assert!(!arena.core.try_short_turn(Now { mono: arena.now.mono + ms(25), ..arena.now }));

    arena.send(HONEST, &Frame::AskAged {}.to_bytes());
    assert!(!arena.core.try_short_turn(arena.now));
}
