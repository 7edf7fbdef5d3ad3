use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;

use evencast_client::{Event, Start, Subscriber};
use evencast_proto::Store;
use evencast_proto::batch::Batch;
use evencast_types::WallTime;

use crate::rig::{Chain, Rig, handed_over, next_where, until};

/// Spoils `batch` on disk, and waits until it has left memory. Over 4 MiB must follow it.
pub async fn damage(rig: &Rig, batch: &Batch) {
    let appended = rig.core().log.appended();
    rig.core().log.sync(appended);
    until(|| rig.core().log.durable() == appended).await;
    let (path, header) = (rig.directory.path().join(format!("log/{:020}.log", 0)), batch.header());
    let offset =
        std::fs::read(&path).unwrap().windows(batch.bytes().len()).position(|it| it == batch.bytes());
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"spoilt", offset.unwrap() as u64).unwrap();
    let read = || rig.core().log.read(header.publisher, header.first, &mut |_| ControlFlow::Break(()));
    until(|| read().is_err()).await;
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
