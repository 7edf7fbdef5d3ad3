//! What other threads open and decode for the core must come to the same as the core's own work.

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::body::{Shape, body_name, seal_shards};
use evencast_proto::wire::{BodyKey, Frame, Lane, Shard};
use evencast_proto::{Keyring, Production, Unchecked};
use evencast_types::OrderId;

use crate::arena::{Arena, take_work};
use crate::net::{id, key, member};

const PUBLISHER: usize = 1;
const RELAY: usize = 2;

fn arena() -> Arena {
    let mut arena = Arena::new((0..5).map(member).collect());
    arena.core.keyring();
    assert!((0..arena.me).all(|peer| arena.shake_hands(peer)));
    take_work();
    arena
}

#[test]
fn a_keyring_lets_in_no_replay_no_forgery_and_nothing_of_an_ended_session() {
    for is_queued in [false, true] {
        let mut arena = arena();
        let passes = |arena: &mut Arena, keyring: &Keyring, datagram: &[u8]| {
            let mut bytes = Vec::new();
            let arrived = keyring.open::<Production>(arena.now, datagram, &mut bytes);
            if is_queued {
                arena.core.queue_datagram(arrived, &bytes);
                let (arrived, mut bytes) = arena.core.poll_queued().unwrap();
                arena.core.handle_datagram(arrived, &mut bytes);
            } else {
                arena.core.handle_datagram(arrived, &mut bytes);
            }
            take_work().notes == 1
        };
        let note = |arena: &mut Arena| arena.sealed(PUBLISHER, &Frame::Note { note: &[1] }.to_bytes());
        let (old, [first, second, stray]) =
            (arena.core.keyring().clone(), [(); 3].map(|()| note(&mut arena)));
        let mut forged = second.clone();
        *forged.last_mut().unwrap() ^= 1;
        assert_eq!(
            [&first, &first, &forged, &second].map(|it| passes(&mut arena, &old, it)),
            [true, false, false, true]
        );

        // The new session's window would take the stray's counter.
        assert!(arena.shake_hands(PUBLISHER));
        let (new, [third, fourth]) = (arena.core.keyring().clone(), [(); 2].map(|()| note(&mut arena)));
        assert!(!passes(&mut arena, &old, &stray) && !passes(&mut arena, &new, &stray));
        assert!(passes(&mut arena, &old, &third) && passes(&mut arena, &new, &fourth));
    }
}

/// A batch of four shards' length, its key and its shards.
fn body(arena: &Arena, signer: usize) -> (Batch, BodyKey, Vec<Vec<u8>>) {
    let (mut draft, previous) = (Draft::default(), Place::default());
    draft.push(OrderId(1), &[7; 3000]);
    let header =
        Header { publisher: id(PUBLISHER), previous, first: previous.end, count: 0, instant: arena.now.wall };
    let batch = draft.sign::<Production>(header, &key(signer), "test");
    let (bytes, end) = (batch.bytes(), batch.header().end());
    let (shape, body) = (Shape::of(bytes.len()).unwrap(), body_name(bytes, 9));
    assert_eq!(shape.needed, 4);
    let (key, shards) = (
        BodyKey { body, key: 9, end, batch_bytes: bytes.len() as u16 },
        seal_shards::<Production>(bytes, shape, 9),
    );
    (batch, key, shards)
}

fn relay(arena: &mut Arena, key: &BodyKey, index: u8, sealed: &[u8]) {
    let shard = Shard { publisher: id(PUBLISHER), body: key.body, index, sealed };
    arena.send(RELAY, &Frame::Shard { shard }.to_bytes());
}

fn unlock(arena: &mut Arena, key: BodyKey) -> Vec<Unchecked> {
    let mut datagram =
        arena.sealed_in(Lane::Timed, PUBLISHER, &Frame::Key { key, has_relays: true }.to_bytes());
    let mut unchecked = Vec::new();
    arena.core.open_datagram(arena.now, &mut datagram, &mut unchecked);
    unchecked
}

#[test]
fn a_body_that_another_thread_decodes_is_taken_once_and_only_if_it_is_signed() {
    for signer in [PUBLISHER, RELAY] {
        let mut arena = arena();
        let (_, key, shards) = body(&arena, signer);
        (2..6).for_each(|index| relay(&mut arena, &key, index, &shards[usize::from(index)]));
        let [left] = &unlock(&mut arena, key)[..] else { panic!("the body is left to the driver") };
        assert!(unlock(&mut arena, key).is_empty());
        left.check::<Production>();
        take_work();
        let is_true = signer == PUBLISHER;
        let mut landing = arena.core.landing();
        landing.take(left);
        assert_eq!((landing.len(), take_work().signatures), if is_true { (1, 0) } else { (0, 1) });
        drop(landing);
        assert!(unlock(&mut arena, key).is_empty());
        let counters = arena.core.counters();
        assert_eq!((counters.orders_on_time, counters.keys_without_body), (is_true.into(), 0));
    }
}

#[test]
fn false_shards_cost_a_body_none_of_the_true_ones_that_come_before_while_or_after_it_is_away() {
    let mut arena = arena();
    let (batch, key, shards) = body(&arena, PUBLISHER);
    for index in 0..2 {
        relay(&mut arena, &key, index + 2, &vec![0; shards[0].len()]);
        relay(&mut arena, &key, index, &shards[usize::from(index)]);
    }
    let [left] = &unlock(&mut arena, key)[..] else { panic!("the body is left to the driver") };
    left.check::<Production>();
    relay(&mut arena, &key, 2, &shards[2]);
    arena.core.landing().take(left);
    assert_eq!((arena.core.counters().orders_on_time, arena.core.counters().keys_without_body), (0, 1));
    relay(&mut arena, &key, 5, &shards[5]);
    assert_eq!(arena.core.counters().orders_on_time, u64::from(batch.header().count));
    assert_eq!(take_work().signatures, 1);
}
