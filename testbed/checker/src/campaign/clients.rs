//! Real traders and subscribers, on the client libraries, that write down all that they do and see.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Context;
use evencast_client::{Block, Connection, Cursor, Event, Positions, Start, Target};
use evencast_types::NodeId;
use rand::seq::IndexedRandom;
use tokio::runtime::Runtime;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{interval, sleep, timeout};

use super::interface::{Door, Interface, Reader, Writer};
use super::workload::{Order, Workload};
use super::{tape_readers, writers};
use crate::judge::judge;
use crate::record::{Digest, Fact, Note, Sight, Step, Taped, TimedFact};
use crate::verdict::Promise;

const LOAD_TICK: Duration = Duration::from_millis(2);
pub(super) const ROAM_EVERY: Duration = Duration::from_millis(1_700);
/// The record ends once no subscriber has been shown an order for this long.
const QUIET: Duration = Duration::from_secs(5);
/// A host that stalls just then shows a fault for a moment. The record then goes on until health has been good for the
/// first of these on end, or is bad after the second.
const CLEARING: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(15)];

#[derive(Clone)]
pub struct Setup {
    /// The nodes that are given orders, the first ones most.
    pub publishers: Vec<Target>,
    /// Each has a subscriber of its own on each interface.
    pub subscribers: Vec<Target>,
    /// Orders take turns among these.
    pub interfaces: Vec<Interface>,
    /// Also a subscriber that moves among nodes and interfaces, and one that reads everything again at the end.
    pub has_visitors: bool,
    /// Writers take the place of the traders and the subscribers.
    pub has_writers: bool,
    pub rate_per_s: f64,
    pub seed: u64,
}

pub(super) struct Recorder {
    start: Instant,
    entries: Mutex<Vec<TimedFact>>,
    is_ending: AtomicBool,
    removed: Mutex<Vec<NodeId>>,
    blocks: Mutex<HashSet<Digest>>,
}

impl Recorder {
    fn entries(&self) -> MutexGuard<'_, Vec<TimedFact>> {
        self.entries.lock().expect("no client has panicked")
    }

    pub(super) fn add(&self, fact: Fact) {
        let mut entries = self.entries();
        entries.push(TimedFact { at_us: self.start.elapsed().as_micros() as u64, fact });
    }

    fn see(&self, number: u32, event: &Event) {
        let sights = Sight::of(event).into_iter().chain(Sight::earliness(event));
        sights.for_each(|sight| self.add(Fact::Subscriber(number, sight)));
    }

    /// The lock is kept until the fact is added, so that the first record of a block lists its orders.
    pub(super) fn see_block(&self, number: u32, block: &Block) {
        let mut known = self.blocks.lock().expect("no client has panicked");
        self.add(Fact::Tape(number, Taped::of(block, |digest| known.insert(digest))));
    }

    fn take_if(&self, is_done: impl FnOnce(&[TimedFact]) -> bool) -> Option<Vec<TimedFact>> {
        let mut entries = self.entries();
        is_done(&entries).then(|| std::mem::take(&mut *entries))
    }

    pub(super) fn removed(&self) -> MutexGuard<'_, Vec<NodeId>> {
        self.removed.lock().expect("no client has panicked")
    }

    pub(super) fn is_ending(&self) -> bool {
        self.is_ending.load(Ordering::Relaxed)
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

type Entrance = (NodeId, Arc<Door>);

/// They run on threads of their own, and must be the venue's only traders.
pub struct Clients {
    runtime: Runtime,
    recorder: Arc<Recorder>,
    entrances: Vec<Entrance>,
    has_visitors: bool,
    first_cursor: Positions,
    load: JoinHandle<Load>,
    writers: JoinSet<()>,
}

impl Clients {
    /// Every node must answer at the start.
    pub fn start(mut setup: Setup) -> anyhow::Result<Self> {
        let (mut writers, each_per_s) = (JoinSet::new(), setup.rate_per_s / setup.publishers.len() as f64);
        if setup.has_writers {
            (setup.interfaces, setup.rate_per_s) = (Vec::new(), 0.0);
        }
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1 + setup.interfaces.len())
            .enable_all()
            .build()?;
        let recorder = Arc::new(Recorder {
            start: Instant::now(),
            entries: Mutex::default(),
            is_ending: false.into(),
            removed: Mutex::default(),
            blocks: Mutex::default(),
        });
        let (entrances, first_cursor, load) = runtime.block_on(async {
            let (mut entrances, mut first_cursor) = (Vec::new(), Positions::new());
            let mut nodes = Vec::new();
            for target in &setup.subscribers {
                entrances.extend(open(target, &setup.interfaces).await?);
                nodes.push((Connection::open(target).await?.1.node, target.clone()));
            }
            tape_readers::start(&recorder, nodes).await?;
            let all = Arc::<[Entrance]>::from(entrances.as_slice());
            for (entrance, number) in entrances.iter().zip(0..) {
                let reader = subscribe(&recorder, number, entrance, Start::Now).await?;
                first_cursor = reader.first_positions();
                tokio::spawn(stay_until_removed(recorder.clone(), number, reader, all.clone()));
            }
            if setup.has_visitors {
                tokio::spawn(roam(
                    recorder.clone(),
                    all.len() as u32,
                    all,
                    Cursor::unread_before(first_cursor.clone()),
                ));
            }
            for (target, seed) in setup.publishers.iter().zip(setup.seed..).filter(|_| setup.has_writers) {
                writers.spawn(writers::run(recorder.clone(), target.clone(), each_per_s, seed));
            }
            let load = Load::connect(&setup, recorder.clone()).await?;
            anyhow::Ok((entrances, first_cursor, tokio::spawn(load.run(setup.rate_per_s))))
        })?;
        Ok(Self {
            runtime,
            recorder,
            entrances,
            has_visitors: setup.has_visitors,
            first_cursor,
            load,
            writers,
        })
    }

    pub fn note(&self, note: Note) {
        self.recorder.add(Fact::Note(note));
        if let Note::Removed(node) = note {
            self.recorder.removed().push(node);
        }
    }

    /// Call it when every fault has been put right. It stops the load, waits for every outcome, has
    /// each node confirm one more order, and lets the subscribers finish.
    pub fn finish(self) -> anyhow::Result<Vec<TimedFact>> {
        let Self { runtime, recorder, entrances, has_visitors, first_cursor, load, writers } = self;
        recorder.is_ending.store(true, Ordering::Relaxed);
        runtime.block_on(async {
            writers.join_all().await;
            load.await?.settle().await;
            if let Some(entrance) = entrances.first().filter(|_| has_visitors) {
                let number = entrances.len() as u32 + 1;
                let latecomer =
                    subscribe(&recorder, number, entrance, Start::At(Cursor::unread_before(first_cursor)))
                        .await?;
                tokio::spawn(stay(recorder.clone(), number, latecomer));
            }
            while !recorder.is_quiet() {
                sleep(Duration::from_millis(200)).await;
            }
            let (limit, mut good_from) = (Instant::now() + CLEARING[1], Instant::now());
            loop {
                let is_done = |record: &[TimedFact]| {
                    let (now, broken) = (Instant::now(), judge(record).broken);
                    let is_bad = [Promise::Recovery, Promise::OneTape, Promise::Taped]
                        .iter()
                        .any(|it| broken.contains_key(it));
                    good_from = if is_bad { now + CLEARING[0] } else { good_from };
                    if is_bad { now > limit } else { now >= good_from }
                };
                if let Some(record) = recorder.take_if(is_done) {
                    return Ok(record);
                }
                sleep(Duration::from_millis(200)).await;
            }
        })
    }
}

async fn open(target: &Target, interfaces: &[Interface]) -> anyhow::Result<Vec<Entrance>> {
    let opened = Connection::open(target).await.with_context(|| format!("reaching {}", target.endpoint))?;
    interfaces.iter().map(|&it| Ok((opened.1.node, Arc::new(Door::open(it, target)?)))).collect()
}

async fn subscribe(
    recorder: &Recorder,
    number: u32,
    entrance: &Entrance,
    start: Start,
) -> anyhow::Result<Reader> {
    let reader = entrance.1.reader(start).await?;
    recorder.add(Fact::Subscriber(
        number,
        Sight::Subscribed { node: entrance.0, cursor: reader.first_positions() },
    ));
    Ok(reader)
}

/// Ends only if the library gives up, and the orders that are then missing tell of that.
async fn read(recorder: &Recorder, number: u32, reader: &mut Reader) {
    while let Some(event) = reader.next().await {
        recorder.see(number, &event);
    }
}

async fn stay(recorder: Arc<Recorder>, number: u32, mut reader: Reader) {
    read(&recorder, number, &mut reader).await;
}

/// It then takes its cursor to other nodes, which owe it all that it lacks.
async fn stay_until_removed(
    recorder: Arc<Recorder>,
    number: u32,
    mut reader: Reader,
    entrances: Arc<[Entrance]>,
) {
    let removal = async {
        while !recorder.removed().contains(&entrances[number as usize].0) {
            sleep(ROAM_EVERY).await;
        }
    };
    tokio::select! {
        () = read(&recorder, number, &mut reader) => return,
        () = removal => {}
    }
    let cursor = reader.stop(|event| recorder.see(number, event)).await;
    recorder.add(Fact::Subscriber(number, Sight::Disconnected));
    roam(recorder, number, entrances, cursor).await;
}

async fn roam(recorder: Arc<Recorder>, number: u32, entrances: Arc<[Entrance]>, mut cursor: Cursor) {
    loop {
        let Some(entrance) = entrances.choose(&mut rand::rng()) else { return };
        let Ok(mut reader) = subscribe(&recorder, number, entrance, Start::At(cursor.clone())).await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        if recorder.is_ending() {
            return stay(recorder, number, reader).await;
        }
        let _ = timeout(ROAM_EVERY, read(&recorder, number, &mut reader)).await;
        cursor = reader.stop(|event| recorder.see(number, event)).await;
        recorder.add(Fact::Subscriber(number, Sight::Disconnected));
    }
}

struct Load {
    recorder: Arc<Recorder>,
    /// Each node's, with one for each interface.
    writers: BTreeMap<NodeId, Vec<Writer>>,
    _doors: Vec<Arc<Door>>,
    workload: Workload,
    open: JoinSet<()>,
}

impl Load {
    async fn connect(setup: &Setup, recorder: Arc<Recorder>) -> anyhow::Result<Self> {
        let (mut nodes, mut writers, mut doors) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for target in &setup.publishers {
            for (node, door) in open(target, &setup.interfaces).await? {
                writers.entry(node).or_default().push(door.writer().await?);
                nodes.push(node);
                doors.push(door);
            }
        }
        nodes.dedup();
        // The venue may remember the ids of an earlier run.
        let first_id = u128::from(rand::random::<u32>()) * 1_000_000_000;
        let workload = Workload::new(setup.seed, nodes, first_id);
        Ok(Self { recorder, writers, _doors: doors, workload, open: JoinSet::new() })
    }

    async fn run(mut self, rate_per_s: f64) -> Self {
        let (start, mut ticks, mut sent) = (Instant::now(), interval(LOAD_TICK), 0);
        while !self.recorder.is_ending() {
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
        let (writers, recorder) = (&self.writers[&order.ticket.publisher], self.recorder.clone());
        let [first, next] =
            [0, 1].map(|turn| writers[(order.ticket.id.0 as usize + turn) % writers.len()].clone());
        self.open.spawn(async move {
            if publish(&recorder, &first, &order, is_retry).await
                && let Some((encore, after_ms)) = order.encore
            {
                sleep(Duration::from_millis(after_ms)).await;
                publish(&recorder, &next, &order.again(encore), true).await;
            }
        });
    }

    async fn settle(mut self) {
        while self.open.join_next().await.is_some() {}
        self.recorder.add(Fact::Note(Note::Settled));
        let each = self.writers.iter().flat_map(|(&node, writers)| writers.iter().map(move |_| node));
        for node in each.collect::<Vec<_>>() {
            let order = self.workload.draw_for(node);
            // As a retry, so that the library waits out a node that is still surveying.
            self.send(order, true);
        }
        while self.open.join_next().await.is_some() {}
    }
}

/// True if the order is confirmed.
async fn publish(recorder: &Recorder, writer: &Writer, order: &Order, is_retry: bool) -> bool {
    let say = |step| recorder.add(Fact::Trader(order.ticket, step));
    say(Step::Submitted);
    let outcome = writer.publish(order, is_retry, say).await;
    say(outcome);
    matches!(outcome, Step::Confirmed(_))
}
