//! One lost datagram, a backlog or a wave must not hold an honest chain up.

use std::time::Duration;

use evencast_proto::wire::{Frame, Lane, Shard};

use crate::arena::Arena;
use crate::net::{Net, id, member, ms};

const TIGHT: Duration = Duration::from_micros(150);
const PUBLISHER: usize = 151;
const GROUP: usize = 100;

#[test]
fn a_busy_publishers_next_batch_makes_good_any_one_lost_datagram() {
    // Too many peers for every copy to go twice.
    let mut net = Net::new(132, 1);
    net.places_us = (0..132).map(|node| node * 10).collect();
    let mut net = net.started();
    // A small batch is one datagram, and a larger one three shards and a key.
    for (order_bytes, lost) in [(100, 4), (2000, 4), (2000, 5), (2000, 6), (2000, 7)] {
        let (before, seen) = (net.lags(1).len(), std::cell::Cell::new(0));
        net.publish(0, 10, order_bytes, ms(4));
        // Node 1 hears only the publisher, so its neighbours can repair nothing.
        net.passes = Box::new(move |from, to| to != 1 || from == 0 && seen.replace(seen.get() + 1) != lost);
        net.publish(0, 10, order_bytes, ms(4));
        net.run(ms(20));
        let lags = net.lags(1).split_off(before);
        let late: Vec<_> = lags.iter().filter(|&&lag| lag > 2 * TIGHT).collect();
        assert!(lags.len() == 20 && late.len() <= 1, "{order_bytes} bytes without {lost}: {lags:?}");
        assert!(late.iter().all(|&&lag| lag < ms(5)), "{lags:?}");
        net.passes = Box::new(|_, _| true);
        net.run(ms(200));
    }
}

fn arena() -> Arena {
    let mut arena = Arena::new((0..200).map(member).collect());
    assert!((0..arena.me).all(|peer| arena.shake_hands(peer)));
    arena
}

fn relay(arena: &mut Arena, publisher: usize, body: u64) -> Vec<u8> {
    let shard = Shard { publisher: id(publisher), body, index: 0, sealed: &[0; 900] };
    let frame = Frame::Relay { group: (30..30 + GROUP).map(id).collect(), shard };
    arena.sealed_in(Lane::Body, publisher, &frame.to_bytes())
}

/// How many of the honest publisher's shards have gone to the whole group.
fn passed_on(arena: &mut Arena) -> usize {
    arena.run(Duration::ZERO);
    let is_honest = |(_, frames): &(usize, bytes::Bytes)| matches!(Frame::decode(&mut &frames[..]), Some(Frame::Shard { shard }) if shard.publisher == id(PUBLISHER));
    arena.frames.drain(..).filter(is_honest).count() / GROUP
}

#[test]
fn a_silent_members_wave_is_relayed_whole_while_colluders_ask_for_all_that_they_can() {
    let mut arena = arena();
    for body in 0..100 {
        for colluder in 0..30 {
            let datagram = relay(&mut arena, colluder, body);
            arena.inject(&datagram);
        }
        arena.run(ms(10));
    }
    for body in 0..50 {
        let datagram = relay(&mut arena, PUBLISHER, body);
        arena.inject(&datagram);
    }
    assert_eq!(passed_on(&mut arena), 50);
}

#[test]
fn a_shard_is_passed_on_as_it_joins_a_backlog_and_not_again_as_it_is_read() {
    let mut arena = arena();
    let datagram = relay(&mut arena, PUBLISHER, 1);
    (0..2).for_each(|_| _ = arena.core.queue_datagram(arena.now, &datagram));
    assert_eq!(passed_on(&mut arena), 1);
    while let Some((_, datagram)) = arena.core.poll_queued() {
        arena.inject(&datagram);
    }
    assert_eq!(passed_on(&mut arena), 0);
}

#[test]
fn a_second_copy_takes_no_place_in_a_backlog() {
    let mut arena = arena();
    let datagram = relay(&mut arena, PUBLISHER, 1);
    (0..2).for_each(|_| _ = arena.core.queue_datagram(arena.now, &datagram));
    assert_eq!(std::iter::from_fn(|| arena.core.poll_queued()).count(), 1);
}
