//! The lab's traders: a real subscriber on every node of the sample, and a real publisher on each that has orders.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use evencast_client::{
    Event, Fairness, Health, Order as Handed, Positions, PublishError, Publisher, Start, Submission,
    Subscriber, Target,
};
use evencast_types::{NodeId, Refusal};
use evencast_world::Order;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use crate::clock::Clock;
use crate::times::Times;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What a trader did with an order, or was told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Submitted,
    /// With its number.
    Accepted(u64),
    Confirmed(u64),
    Refused(Refusal),
    /// Its node was down.
    NotSent,
    Unknown,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slip {
    /// Its index.
    pub order: u64,
    pub at_ns: u64,
    pub step: Step,
}

/// What a subscriber's library showed it.
pub enum Shown<'a> {
    Subscribed(Positions),
    Event(&'a Event),
}

/// Appends to a node's record what its subscriber was shown, at a time on the lab's clock.
pub type Scribe = fn(NodeId, u64, Shown, &mut Vec<u8>);

/// What one node's subscriber has been told.
#[derive(Default)]
pub(crate) struct SubscriberView {
    health: Mutex<Option<Health>>,
    /// When the node first answered, took orders, and said that it was fair.
    pub firsts_ns: [OnceLock<u64>; 3],
    pub publisher: OnceLock<Publisher>,
    pub handed: AtomicU64,
    /// Of its own trader's orders.
    pub refused: AtomicU64,
    pub duplicate: AtomicU64,
    pub wrong: AtomicU64,
    /// What a scribe wrote, if the desk has one.
    pub record: Mutex<Vec<u8>>,
}

impl SubscriberView {
    pub fn health(&self) -> Option<Health> {
        *locked(&self.health)
    }

    fn set_health(&self, health: Option<Health>, now_ns: u64) {
        *locked(&self.health) = health;
        let Some(health) = health else { return };
        let has_passed = [true, health.refusal.is_none(), health.fairness == Fairness::Fair];
        for (first_ns, _) in self.firsts_ns.iter().zip(has_passed).filter(|it| it.1) {
            first_ns.get_or_init(|| now_ns);
        }
    }

    pub fn is_ready(&self) -> bool {
        self.health().is_some_and(|health| health.refusal.is_none() && health.fairness == Fairness::Fair)
    }
}

/// All that this machine's traders have seen.
pub(crate) struct Book {
    clock: Clock,
    pub orders: Arc<[Order]>,
    colludes: Vec<bool>,
    slips: Mutex<Vec<Slip>>,
    /// Orders that have no outcome yet.
    pub open: AtomicU64,
    pub confirmed: AtomicU64,
    /// By node. Those of other machines' nodes stay empty.
    pub desks: Vec<SubscriberView>,
    /// When each node's subscriber had each order.
    pub handed: Times,
}

impl Book {
    /// Those written since the last call.
    pub fn take_slips(&self) -> Vec<Slip> {
        std::mem::take(&mut locked(&self.slips))
    }

    fn note(&self, order: u64, step: Step) {
        locked(&self.slips).push(Slip { order, at_ns: self.clock.now_ns(), step });
        self.confirmed.fetch_add(matches!(step, Step::Confirmed(_)).into(), Ordering::Relaxed);
        if let Step::Refused(_) = step {
            self.desks[self.orders[order as usize].publisher.index()].refused.fetch_add(1, Ordering::Relaxed);
        }
        match step {
            Step::Submitted => _ = self.open.fetch_add(1, Ordering::Relaxed),
            Step::Accepted(_) => {}
            _ => _ = self.open.fetch_sub(1, Ordering::Relaxed),
        }
    }

    fn take(&self, node: NodeId, order: &Handed) {
        let (now_ns, desk) = (self.clock.now_ns(), &self.desks[node.index()]);
        let sent = usize::try_from(order.id.0).ok().and_then(|index| self.orders.get(index));
        let genuine = sent.filter(|sent| sent.publisher == order.publisher && sent.matches(&order.bytes));
        let honest = !self.colludes.get(order.publisher.index()).is_some_and(|&colludes| colludes);
        let (tally, amount) = match genuine {
            Some(sent) if self.handed.set(node, sent, now_ns) => (&desk.handed, 1),
            Some(_) => (&desk.duplicate, honest.into()),
            None => (&desk.wrong, honest.into()),
        };
        tally.fetch_add(amount, Ordering::Relaxed);
    }
}

pub(crate) struct Traders {
    runtime: Runtime,
    pub book: Arc<Book>,
}

impl Traders {
    pub fn start(
        clock: Clock,
        orders: Arc<[Order]>,
        colludes: Vec<bool>,
        handed: Times,
        threads: usize,
    ) -> std::io::Result<Self> {
        let desks = colludes.iter().map(|_| SubscriberView::default()).collect();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(threads).thread_name("lab-traders").enable_all().build()?;
        let (slips, open, confirmed) = Default::default();
        Ok(Self {
            runtime,
            book: Arc::new(Book { clock, orders, colludes, slips, open, confirmed, desks, handed }),
        })
    }

    /// Connects to the node as soon as it is up. The clients themselves carry on across its restarts.
    pub fn attend(&self, node: NodeId, target: Target, publishes: bool, scribe: Option<Scribe>) {
        let book = self.book.clone();
        self.runtime.spawn(async move {
            let desk = &book.desks[node.index()];
            if publishes {
                let _ = desk.publisher.set(patiently(|| Publisher::connect(target.clone())).await);
            }
            let write = |shown: Shown| {
                if let Some(scribe) = scribe {
                    scribe(node, book.clock.now_ns(), shown, &mut locked(&desk.record));
                }
            };
            let mut subscriber = patiently(|| Subscriber::connect(target.clone(), Start::Beginning)).await;
            write(Shown::Subscribed(subscriber.positions()));
            while let Ok(event) = subscriber.next().await {
                match &event {
                    Event::Order(order) => book.take(node, order),
                    Event::Health(health) => desk.set_health(Some(*health), book.clock.now_ns()),
                    Event::Disconnected { .. } => *locked(&desk.health) = None,
                    _ => {}
                }
                write(Shown::Event(&event));
            }
        });
    }

    /// In place of [`Self::attend`], for a node whose orders nobody reads.
    pub fn watch_health(&self, node: NodeId, target: Target) {
        let book = self.book.clone();
        self.runtime.spawn(async move {
            let (desk, publisher) =
                (&book.desks[node.index()], patiently(|| Publisher::connect(target.clone())).await);
            let mut health = desk.publisher.get_or_init(|| publisher).health();
            health.mark_changed();
            while health.changed().await.is_ok() {
                desk.set_health(*health.borrow_and_update(), book.clock.now_ns());
            }
        });
    }

    /// Returns once the order is with the client library, whatever the node makes of it. A trader that
    /// knows its node to be down does not try.
    pub fn submit(&self, order: &Order) {
        let (book, index) = (self.book.clone(), order.index);
        let submission = Submission::new(order.payload()).with_id(order.id());
        book.note(index, Step::Submitted);
        let desk = &book.desks[order.publisher.index()];
        let Some(publisher) = desk.publisher.get().filter(|_| desk.health().is_some()) else {
            return book.note(index, Step::NotSent);
        };
        let mut pending = self.runtime.block_on(publisher.submit(submission));
        self.runtime.spawn(async move {
            if let Ok(accepted) = pending.accepted().await {
                book.note(index, Step::Accepted(accepted.sequence));
            }
            let outcome = match pending.confirmed().await {
                Ok(confirmed) => Step::Confirmed(confirmed.sequence),
                Err(PublishError::Refused(refusal)) => Step::Refused(refusal),
                Err(PublishError::NotSent | PublishError::ChosenId) => Step::NotSent,
                Err(PublishError::Unknown { .. }) => Step::Unknown,
                Err(void @ (PublishError::Expired { .. } | PublishError::Fenced)) => {
                    panic!("an order with no conditions ended as {void}")
                }
            };
            book.note(index, outcome);
        });
    }

    pub fn stop(self) -> Arc<Book> {
        self.book
    }
}

pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

async fn patiently<T, E, F: Future<Output = Result<T, E>>>(connect: impl Fn() -> F) -> T {
    loop {
        if let Ok(client) = connect().await {
            return client;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
