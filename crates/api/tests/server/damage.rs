use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use evencast_client::{Connection, Event, Message, Request, Start, Subscriber};
use evencast_proto::batch::Batch;
use evencast_proto::jumps::Jump;
use evencast_proto::{Record, Store, Word};
use evencast_types::{NodeId, Sequence, WallTime};

use crate::guards::{HOST, status};
use crate::rig::{Chain, Rig, handed_over, next_where, until};

/// Spoils `batch` on disk, and waits until it has left memory. Over 4 MiB must follow it.
pub async fn damage(rig: &Rig, batch: &Batch) {
    let appended = rig.core().log.appended();
    rig.core().log.sync(appended);
    until(|| rig.core().log.durable() == appended).await;
    spoil(&rig.directory.path().join("log"), batch);
    let header = batch.header();
    let read = || rig.core().log.read(header.publisher, header.first, &mut |_| ControlFlow::Break(()));
    until(|| read().is_err()).await;
}

fn spoil(folder: &Path, batch: &Batch) {
    let path = folder.join(format!("{:020}.log", 0));
    let offset =
        std::fs::read(&path).unwrap().windows(batch.bytes().len()).position(|it| it == batch.bytes());
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"spoilt", offset.unwrap() as u64).unwrap();
}

/// As the core would, from peers that hold `batches`.
pub fn mend(rig: &Rig, batches: &[Batch]) {
    let log = &mut rig.core().log;
    while let Some(hole) = log.holes().pop() {
        let batch = batches.iter().find(|batch| batch.header().end() == hole.last.end).unwrap();
        log.fill(batch.clone(), WallTime::ZERO);
    }
}

/// The damage follows an opening, which a replay looks up in its chain.
#[tokio::test]
async fn a_replay_waits_at_damage_until_it_is_mended_and_is_not_cut_off() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let mut batches: Vec<_> = (0..200).map(|id| chain.next([id], &[1; 4000])).collect();
    batches.extend([chain.open(1000, [200], b"opening"), chain.next([201], b"damaged")]);
    batches.extend((202..2000).map(|id| chain.next([id], &[1; 4000])));
    batches.iter().for_each(|batch| rig.append(handed_over(batch.clone())));
    damage(&rig, &batches[201]).await;

    let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Beginning).await.unwrap();
    let (mut ids, mut heartbeats) = (Vec::new(), 0);
    let take_all = |event| {
        match event {
            Event::Order(order) => ids.push(order.id.0),
            Event::Heartbeat { .. } if !ids.is_empty() => heartbeats += 1,
            Event::Gap { .. } => panic!("damage was told as a gap"),
            _ => {}
        }
        if heartbeats >= 2 {
            mend(&rig, &batches);
        }
        (ids.len() == 2000).then_some(())
    };
    next_where(&mut subscriber, take_all).await;
    assert!(ids.into_iter().eq(0..2000));
    assert_eq!(rig.counters().slow_readers_cut, 0);
}

/// The server reads its clock between reading records and telling of them. The disk fails at each such moment in turn.
#[tokio::test]
async fn a_replay_is_not_cut_off_whenever_the_disk_fails() {
    for readings in 1..6 {
        let (mut rig, mut chain) = (Rig::unix(), Chain::new(1));
        let mut batches = vec![chain.open(1000, [0], b"opening")];
        batches.extend((1..2000).map(|id| chain.next([id], &[1; 4000])));
        batches.iter().for_each(|batch| rig.append(handed_over(batch.clone())));
        damage(&rig, &batches[300]).await;
        mend(&rig, &batches);
        let (countdown, opening) = (Arc::new(AtomicI64::new(0)), batches[0].clone());
        let (left, folder) = (Arc::clone(&countdown), rig.directory.path().join("log"));
        rig.settings.tape.clock = Arc::new(move || {
            if left.fetch_sub(1, SeqCst) == 1 {
                spoil(&folder, &opening);
            }
            evencast_sys::host::clock::now()
        });
        rig.restart();
        let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
        countdown.store(readings, SeqCst);
        connection.send(&Request::Subscribe { from: Some(Default::default()) });
        let mut orders = 0;
        while orders < batches.len() {
            match connection.receive().await.unwrap() {
                Message::Event(Event::Order(_)) => orders += 1,
                Message::Event(Event::Heartbeat { .. }) => mend(&rig, &batches),
                other => assert_ne!(other, Message::Event(Event::Live), "orders are missing"),
            }
        }
    }
}

/// 124.4.
#[tokio::test]
async fn the_batch_of_an_order_that_was_abandoned_in_a_gap_is_not_served() {
    let (rig, mut chain) = (Rig::tcp(None), Chain::new(1));
    rig.append(handed_over(chain.open(100, [1], b"x")));
    rig.append(handed_over(chain.clone().next([2], b"stray")));
    chain.open(900, [3], b"past retention");
    let (publisher, missed) = (NodeId(1), Jump { from: Sequence(101), to: Sequence(900) });
    rig.append(Record::Word(Word { publisher, missed, whole_from: Sequence(901), ..Word::default() }));
    rig.append(handed_over(chain.next([4], b"x")));
    for (sequence, expected) in [(100, "200"), (101, "404"), (901, "200")] {
        assert_eq!(status(&rig, &format!("/v1/batch/1/{sequence}"), HOST).await, expected, "{sequence}");
    }
}
