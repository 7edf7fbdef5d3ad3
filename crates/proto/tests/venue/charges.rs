//! A member sends little, and means it to cause much. These count the work that it gets.

use evencast_proto::Production;
use evencast_proto::batch::{Draft, Header, Place};
use evencast_proto::wire::body::{Shape, body_name, seal_shards};
use evencast_proto::wire::{BodyKey, Frame, Piece, Shard, Watch};
use evencast_types::{OrderId, Sequence};

use crate::admission::{HONEST, PUBLISHER, arena, arena_with_history, batch, send_copy};
use crate::arena::{Arena, take_work};
use crate::net::{Net, id, key, ms};
use crate::withdrawals::{self, head};

const FALSE: usize = 0;
const JUNK: [u8; 1180] = [0; 1180];

fn send_shard(arena: &mut Arena, from: usize, (publisher, body): (usize, u64), index: u8, sealed: &[u8]) {
    let shard = Shard { publisher: id(publisher), body, index, sealed };
    arena.send(from, &Frame::Shard { shard }.to_bytes());
}

/// It is for a group of one, and has prints that fit no shard.
fn send_spare(arena: &mut Arena, body: u64) {
    let shard = Shard { publisher: id(FALSE), body, index: 0, sealed: &[] };
    let watch = Watch { wait_us: 5000, needed: 1, salt: 1 };
    let spare = Frame::Spare { group: vec![id(HONEST)], watch, prints: vec![0; 40], shard };
    arena.send(FALSE, &spare.to_bytes());
}

#[test]
fn spares_of_one_body_have_no_shard_hashed_twice_and_only_one_of_a_false_sender() {
    let mut arena = arena();
    (0..5000).for_each(|it| send_shard(&mut arena, FALSE, (FALSE, 1), (it % 40) as u8, &JUNK));
    (0..2000).for_each(|_| send_spare(&mut arena, 1));
    arena.run(ms(10));
    assert_eq!(arena.core.bytes_hashed_for_spares(), JUNK.len());
    let passed_on = arena.frames.iter().filter(|it| it.0 == HONEST).count();
    assert!((1..600).contains(&passed_on), "{passed_on}");
}

#[test]
fn a_publisher_pays_for_the_judging_of_its_spares_and_what_it_cannot_pay_for_is_passed_on() {
    let mut arena = arena();
    for body in 0..400 {
        (0..30).for_each(|colluder| send_shard(&mut arena, colluder, (FALSE, body), 0, &JUNK));
    }
    (0..400).for_each(|body| send_spare(&mut arena, body));
    arena.run(ms(10));
    // Of 14 MB. Its share, the pool and its one burst come to 3.5 ms.
    let hashed = arena.core.bytes_hashed_for_spares();
    assert!((1..4_000_000).contains(&hashed), "{hashed}");
    assert!(arena.frames.iter().filter(|it| it.0 == HONEST).count() >= 400);
}

#[test]
fn junk_under_an_honest_body_costs_its_key_one_try_for_each_sender() {
    let mut arena = arena();
    let batch = batch(&arena, PUBLISHER, PUBLISHER, Place::default(), 4000);
    let (bytes, shape) = (batch.bytes(), Shape::of(batch.bytes().len()).unwrap());
    let key = BodyKey {
        body: body_name(bytes, 7),
        key: 7,
        end: batch.header().end(),
        batch_bytes: bytes.len() as u16,
    };
    let shards = seal_shards::<Production>(bytes, shape, 7);
    for (colluder, it) in (0..30).flat_map(|colluder| (0..300).map(move |it| (colluder, it))) {
        let junk = &JUNK[..shards[0].len()];
        send_shard(&mut arena, colluder, (PUBLISHER, key.body), (it % shape.total) as u8, junk);
    }
    for (index, sealed) in (0..).zip(&shards).skip(shape.total - shape.needed) {
        send_shard(&mut arena, HONEST, (PUBLISHER, key.body), index, sealed);
    }
    take_work();
    arena.send(PUBLISHER, &Frame::Key { key, has_relays: true }.to_bytes());
    let work = take_work();
    assert_eq!((work.orders, work.seals_tried), (1, 1 + 30 + shape.needed as u64));
}

/// The batches that 1,000 receipts in a second have read, from a log whose past is on the disk.
fn reads_for_receipts(is_slow: bool) -> usize {
    let mut arena = arena_with_history();
    let store = arena.core.store_mut();
    (store.is_cold, store.is_slow) = (true, is_slow);
    store.reads.take();
    for it in 0..1000 {
        let previous = Place { end: Sequence(1 + it % 200), ..Place::default() };
        let receipt = batch(&arena, PUBLISHER, FALSE, previous, 10).receipt();
        arena.send(FALSE, &Frame::Receipt { receipt: Box::new(receipt) }.to_bytes());
        arena.run(ms(1));
    }
    arena.core.store().reads.take().len()
}

#[test]
fn receipts_never_wait_for_a_slow_disk_and_get_few_searches_of_a_quick_one() {
    assert_eq!(reads_for_receipts(true), 0);
    let reads = reads_for_receipts(false);
    assert!((1..40).contains(&reads), "{reads}");
}

#[test]
fn batches_that_do_not_follow_their_head_never_wait_for_a_slow_disk() {
    let mut arena = arena_with_history();
    arena.core.store_mut().is_slow = true;
    arena.core.store().reads.take();
    let previous = Place { end: Sequence(300), ..Place::default() };
    let stray = batch(&arena, PUBLISHER, PUBLISHER, previous, 10);
    send_copy(&mut arena, &stray);
    assert_eq!(arena.core.store().reads.take(), []);
}

/// The publisher has a node ask for 15,000 batches that are dated an hour ago, and sends them in half a second.
#[test]
fn backdated_batches_keep_near_the_limit_on_batches() {
    let mut net = Net::new(4, 1).started();
    net.run(ms(11_000));
    let (mut previous, instant) = (head(&mut net, 2), net.clock(0).wall - ms(3_600_000));
    let sign = |_| {
        let mut draft = Draft::default();
        draft.push(OrderId(previous.end.0.into()), b"");
        let header = Header { publisher: id(0), previous, first: previous.end, count: 1, instant };
        let batch = draft.sign::<Production>(header, &key(0), "test");
        previous = batch.receipt().place();
        batch
    };
    let chain = Vec::from_iter((0..15_000).map(sign));
    net.passes = Box::new(|from, to| from != 2 || to == 0);
    net.tape_passes = Some(Box::new(|_, _| false));
    withdrawals::send_copy(&mut net, 2, &chain[chain.len() - 1]);
    net.run(ms(300));
    for part in chain.chunks(300) {
        for piece in part.iter().flat_map(Piece::cut) {
            net.send_frames(0, 2, &Frame::Repair { piece }.to_bytes());
        }
        net.run(ms(10));
    }
    net.run(ms(100));
    let taken = net.handed_over(2, 0).len();
    assert!((4000..6500).contains(&taken), "{taken}");
}
