//! Batches that are handed over before the log has them.

use std::ops::Deref;

use evencast_client::{Event, NodeId, Start, Subscriber};
use evencast_proto::{Record, Store};
use evencast_store::Log;

use crate::rig::{Chain, Rig, handed_over, next_order, next_where, until};

/// As the core's landing. It notes how many orders had gone to subscribers when it was dropped.
struct Landing<'a, F: FnMut()> {
    records: Vec<Record>,
    /// What reaches the log first, as if from another thread.
    others: Vec<Record>,
    log: &'a mut Log,
    on_drop: F,
}

impl<F: FnMut()> Deref for Landing<'_, F> {
    type Target = [Record];

    fn deref(&self) -> &[Record] {
        &self.records
    }
}

impl<F: FnMut()> Drop for Landing<'_, F> {
    fn drop(&mut self) {
        (self.on_drop)();
        self.others.drain(..).chain(self.records.drain(..)).for_each(|it| self.log.append(it));
    }
}

fn land(rig: &Rig, records: Vec<Record>, others: Vec<Record>, on_drop: impl FnMut()) {
    let core = &mut *rig.core();
    core.link.as_mut().unwrap().hand_over(Landing { records, others, log: &mut core.log, on_drop });
}

async fn live_subscribers(rig: &Rig, count: usize) -> Vec<Subscriber> {
    let mut subscribers = Vec::new();
    for _ in 0..count {
        let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Now).await.unwrap();
        next_where(&mut subscriber, |event| (event == Event::Live).then_some(())).await;
        subscribers.push(subscriber);
    }
    until(|| rig.core().link().subscribers() == count).await;
    subscribers
}

#[tokio::test(flavor = "multi_thread")]
async fn a_level_subscriber_has_an_order_before_the_log_does() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    rig.append(handed_over(chain.open(100, [0], b"old")));
    let mut subscriber = live_subscribers(&rig, 1).await.remove(0);
    let (seen, has_seen) = std::sync::mpsc::channel();
    tokio::spawn(async move { while seen.send(next_order(&mut subscriber).await.sequence).is_ok() {} });
    // The server's thread may have the connection at any one moment.
    let came_first = (1..=10).any(|id| {
        let mut first = None;
        let wait = || first = has_seen.recv_timeout(std::time::Duration::from_secs(2)).ok();
        land(&rig, vec![handed_over(chain.next([id], b"new"))], Vec::new(), wait);
        assert_eq!(first.or_else(|| has_seen.recv().ok()), Some(100 + id as u64));
        first.is_some()
    });
    assert!(came_first);
}

#[tokio::test]
async fn each_subscriber_has_each_order_once_whatever_else_reaches_the_log() {
    let (rig, mut chains) = (Rig::unix(), [1, 2].map(Chain::new));
    chains.iter_mut().for_each(|it| rig.append(handed_over(it.open(0, [0], b"old"))));
    let mut subscribers = live_subscribers(&rig, 6).await;
    for round in 0..30 {
        let [first, second] = &mut chains;
        let records = [1, 2].map(|it| handed_over(first.next([2 * round + it], b"new"))).into();
        let other = handed_over(second.next([1000 + round], b"new"));
        match round % 3 {
            0 => land(&rig, records, vec![other], || ()),
            1 => {
                rig.core().log.append(other);
                land(&rig, records, Vec::new(), || ());
            }
            _ => {
                land(&rig, records, Vec::new(), || ());
                land(&rig, vec![other], Vec::new(), || ());
            }
        }
    }
    for subscriber in &mut subscribers {
        let mut next = [1, 1];
        while next != [61, 31] {
            let is_order = |event| match event {
                Event::Order(order) => Some(order),
                Event::Gap { .. } | Event::Abandoned { .. } => panic!("{event:?}"),
                _ => None,
            };
            let order = next_where(subscriber, is_order).await;
            let next = &mut next[usize::from(order.publisher == NodeId(2))];
            assert_eq!((order.sequence, order.repeat), (*next, false));
            *next += 1;
        }
    }
    until(|| rig.counters().orders_handed_over == 6 * 90).await;
}
