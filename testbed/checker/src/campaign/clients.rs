//! Real traders and subscribers, on the client library, that write down all that they do and see.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Context;
use evencast_client::{
    Connection, Cursor, Positions, PublishError, Publisher, Start, Submission, Subscriber, Target,
};
use evencast_types::NodeId;
use rand::seq::IndexedRandom;
use tokio::runtime::Runtime;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{interval, sleep, timeout};

use super::workload::{Order, Workload};
use crate::record::{Entry, Fact, Note, Sight, Step};

const LOAD_TICK: Duration = Duration::from_millis(2);
const ROAM_EVERY: Duration = Duration::from_millis(1_700);
/// The record ends once no subscriber has been shown an order for this long.
const QUIET: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Setup {
    /// The nodes that are given orders, the first ones most.
    pub publishers: Vec<Target>,
    /// Each has a subscriber of its own.
    pub subscribers: Vec<Target>,
    /// Also a subscriber that moves among those, and one that reads everything again at the end.
    pub has_visitors: bool,
    pub rate_per_s: f64,
    pub seed: u64,
}

struct Recorder {
    start: Instant,
    entries: Mutex<Vec<Entry>>,
    is_ending: AtomicBool,
}

impl Recorder {
    fn entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.entries.lock().expect("no client has panicked")
    }

    fn add(&self, fact: Fact) {
        let mut entries = self.entries();
        entries.push(Entry { at_us: self.start.elapsed().as_micros() as u64, fact });
    }

    fn is_quiet(&self) -> bool {
        let entries = self.entries();
        let since_us = self.start.elapsed().saturating_sub(QUIET).as_micros() as u64;
        let mut lately = entries.iter().rev().take_while(|entry| entry.at_us >= since_us);
        !lately.any(|entry| {
            matches!(entry.fact, Fact::Subscriber(_, Sight::Order { .. } | Sight::Subscribed { .. }))
        })
    }
}

/// They run on threads of their own, and must be the venue's only traders.
pub struct Clients {
    runtime: Runtime,
    recorder: Arc<Recorder>,
    seats: Vec<(NodeId, Target)>,
    has_visitors: bool,
    first_cursor: Positions,
    load: JoinHandle<Load>,
}

impl Clients {
    /// Every node must answer at the start.
    pub fn start(setup: Setup) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let recorder =
            Arc::new(Recorder { start: Instant::now(), entries: Mutex::default(), is_ending: false.into() });
        let (seats, first_cursor, load) = runtime.block_on(async {
            let (mut seats, mut first_cursor) = (Vec::new(), Positions::new());
            for (target, number) in setup.subscribers.iter().zip(0..) {
                let node = identify(target).await?;
                let subscriber = subscribe(&recorder, number, node, target, Start::Now).await?;
                first_cursor = subscriber.positions();
                tokio::spawn(stay(recorder.clone(), number, subscriber));
                seats.push((node, target.clone()));
            }
            if setup.has_visitors {
                tokio::spawn(roam(recorder.clone(), seats.clone(), first_cursor.clone().into()));
            }
            let load = Load::connect(&setup, recorder.clone()).await?;
            anyhow::Ok((seats, first_cursor, tokio::spawn(load.run(setup.rate_per_s))))
        })?;
        Ok(Self { runtime, recorder, seats, has_visitors: setup.has_visitors, first_cursor, load })
    }

    pub fn note(&self, note: Note) {
        self.recorder.add(Fact::Note(note));
    }

    /// Call it when every fault has been put right. It stops the load, waits for every outcome, has
    /// each node confirm one more order, and lets the subscribers finish.
    pub fn finish(self) -> anyhow::Result<Vec<Entry>> {
        let Self { runtime, recorder, seats, has_visitors, first_cursor, load } = self;
        recorder.is_ending.store(true, Ordering::Relaxed);
        runtime.block_on(async {
            load.await?.settle().await;
            if let Some((node, target)) = seats.first().filter(|_| has_visitors) {
                let number = seats.len() as u32 + 1;
                let latecomer =
                    subscribe(&recorder, number, *node, target, Start::At(first_cursor.into())).await?;
                tokio::spawn(stay(recorder.clone(), number, latecomer));
            }
            while !recorder.is_quiet() {
                sleep(Duration::from_millis(200)).await;
            }
            anyhow::Ok(())
        })?;
        drop(runtime);
        Ok(std::mem::take(&mut recorder.entries()))
    }
}

async fn identify(target: &Target) -> anyhow::Result<NodeId> {
    let opened = Connection::open(target).await.with_context(|| format!("reaching {}", target.endpoint))?;
    Ok(opened.1.node)
}

async fn subscribe(
    recorder: &Recorder,
    number: u32,
    node: NodeId,
    target: &Target,
    start: Start,
) -> anyhow::Result<Subscriber> {
    let subscriber = Subscriber::connect(target.clone(), start).await?;
    recorder.add(Fact::Subscriber(number, Sight::Subscribed { node, cursor: subscriber.positions() }));
    Ok(subscriber)
}

/// Ends only if the library gives up, and the orders that are then missing tell of that.
async fn read(recorder: &Recorder, number: u32, subscriber: &mut Subscriber) {
    while let Ok(event) = subscriber.next().await {
        let sights = Sight::of(&event).into_iter().chain(Sight::earliness(&event));
        sights.for_each(|sight| recorder.add(Fact::Subscriber(number, sight)));
    }
}

async fn stay(recorder: Arc<Recorder>, number: u32, mut subscriber: Subscriber) {
    read(&recorder, number, &mut subscriber).await;
}

async fn roam(recorder: Arc<Recorder>, seats: Vec<(NodeId, Target)>, mut cursor: Cursor) {
    let number = seats.len() as u32;
    loop {
        let Some((node, target)) = seats.choose(&mut rand::rng()) else { return };
        let Ok(mut subscriber) = subscribe(&recorder, number, *node, target, Start::At(cursor.clone())).await
        else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        if recorder.is_ending.load(Ordering::Relaxed) {
            return stay(recorder, number, subscriber).await;
        }
        let _ = timeout(ROAM_EVERY, read(&recorder, number, &mut subscriber)).await;
        cursor = Cursor::load(&subscriber.cursor().save()).expect("a saved cursor opens");
    }
}

struct Load {
    recorder: Arc<Recorder>,
    publishers: Vec<(NodeId, Publisher)>,
    workload: Workload,
    open: JoinSet<()>,
}

impl Load {
    async fn connect(setup: &Setup, recorder: Arc<Recorder>) -> anyhow::Result<Self> {
        let mut publishers = Vec::new();
        for target in &setup.publishers {
            publishers.push((identify(target).await?, Publisher::connect(target.clone()).await?));
        }
        // The venue may remember the ids of an earlier run.
        let first_id = u128::from(rand::random::<u32>()) * 1_000_000_000;
        let workload = Workload::new(setup.seed, publishers.iter().map(|it| it.0).collect(), first_id);
        Ok(Self { recorder, publishers, workload, open: JoinSet::new() })
    }

    async fn run(mut self, rate_per_s: f64) -> Self {
        let (start, mut ticks, mut sent) = (Instant::now(), interval(LOAD_TICK), 0);
        while !self.recorder.is_ending.load(Ordering::Relaxed) {
            ticks.tick().await;
            let due = (start.elapsed().as_secs_f64() * rate_per_s) as u64;
            for _ in std::mem::replace(&mut sent, due)..due {
                let order = self.workload.draw();
                self.send(order, false);
            }
            while self.open.try_join_next().is_some() {}
        }
        self
    }

    fn send(&mut self, order: Order, is_retry: bool) {
        let seat = self.publishers.iter().find(|(node, _)| *node == order.ticket.publisher);
        let (publisher, recorder) =
            (seat.expect("orders are for these nodes").1.clone(), self.recorder.clone());
        self.open.spawn(async move {
            if publish(&recorder, &publisher, &order, is_retry).await
                && let Some((encore, after_ms)) = order.encore
            {
                sleep(Duration::from_millis(after_ms)).await;
                publish(&recorder, &publisher, &order.again(encore), true).await;
            }
        });
    }

    async fn settle(mut self) {
        while self.open.join_next().await.is_some() {}
        self.recorder.add(Fact::Note(Note::Settled));
        for place in 0..self.publishers.len() {
            let order = self.workload.draw_for(self.publishers[place].0);
            // As a retry, so that the library waits out a node that is still surveying.
            self.send(order, true);
        }
        while self.open.join_next().await.is_some() {}
    }
}

/// True if the order is confirmed.
async fn publish(recorder: &Recorder, publisher: &Publisher, order: &Order, is_retry: bool) -> bool {
    let say = |step| recorder.add(Fact::Trader(order.ticket, step));
    let (id, submission) = (order.ticket.id, Submission::new(order.bytes.clone()));
    say(Step::Submitted);
    let mut pending =
        publisher.submit(if is_retry { submission.retry_of(id) } else { submission.with_id(id) }).await;
    if let Ok(accepted) = pending.accepted().await {
        say(Step::Accepted(accepted.sequence));
    }
    let outcome = pending.confirmed().await;
    say(match outcome {
        Ok(confirmed) => Step::Confirmed(confirmed.sequence),
        Err(PublishError::Refused(reason)) => Step::Refused(reason),
        Err(PublishError::NotSent) => Step::NotSent,
        Err(PublishError::Unknown { .. }) => Step::Unknown,
    });
    outcome.is_ok()
}
