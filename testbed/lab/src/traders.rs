//! The lab's traders: a real subscriber on every node, and a real publisher on each that has orders.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use evencast_client::{
    Event, Fairness, Health, Order as Handed, PublishError, Publisher, Start, Submission, Subscriber, Target,
};
use evencast_types::{NodeId, Refusal};
use evencast_world::Order;
use tokio::runtime::Runtime;

use crate::clock::Clock;
use crate::times::Times;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What became of a submitted order, as its trader was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Confirmed {
        at_ns: u64,
    },
    Refused(Refusal),
    /// Its node was down.
    NotSent,
    Unknown,
}

#[derive(Default)]
pub(crate) struct Slip {
    pub submitted_ns: OnceLock<u64>,
    pub outcome: OnceLock<Outcome>,
}

/// What one node's subscriber has been told.
#[derive(Default)]
pub(crate) struct Desk {
    health: Mutex<Option<Health>>,
    pub publisher: OnceLock<Publisher>,
    pub handed: AtomicU64,
    pub duplicate: AtomicU64,
    pub wrong: AtomicU64,
}

impl Desk {
    pub fn health(&self) -> Option<Health> {
        *self.health.lock().expect("no holder panics")
    }

    pub fn is_ready(&self) -> bool {
        self.health().is_some_and(|health| health.refusal.is_none() && health.fairness == Fairness::Fair)
    }

    fn set_health(&self, health: Option<Health>) {
        *self.health.lock().expect("no holder panics") = health;
    }
}

/// All that the traders have seen.
pub(crate) struct Book {
    clock: Clock,
    pub orders: Arc<[Order]>,
    colludes: Vec<bool>,
    pub slips: Vec<Slip>,
    pub desks: Vec<Desk>,
    /// When each node's subscriber had each order.
    pub handed: Times,
}

impl Book {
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
        let slips = orders.iter().map(|_| Slip::default()).collect();
        let desks = colludes.iter().map(|_| Desk::default()).collect();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(threads).thread_name("lab-traders").enable_all().build()?;
        Ok(Self { runtime, book: Arc::new(Book { clock, orders, colludes, slips, desks, handed }) })
    }

    /// Connects to the node as soon as it is up. The clients themselves carry on across its restarts.
    pub fn attend(&self, node: NodeId, target: Target, publishes: bool) {
        let book = self.book.clone();
        self.runtime.spawn(async move {
            let desk = &book.desks[node.index()];
            if publishes {
                let _ = desk.publisher.set(patiently(|| Publisher::connect(target.clone())).await);
            }
            let mut subscriber = patiently(|| Subscriber::connect(target.clone(), Start::Beginning)).await;
            while let Ok(event) = subscriber.next().await {
                match event {
                    Event::Order(order) => book.take(node, &order),
                    Event::Health(health) => desk.set_health(Some(health)),
                    Event::Disconnected { .. } => desk.set_health(None),
                    _ => {}
                }
            }
        });
    }

    /// Returns once the order is with the client library, whatever the node makes of it. A trader that
    /// knows its node to be down does not try.
    pub fn submit(&self, order: &Order) {
        let (book, index) = (self.book.clone(), order.index as usize);
        let submission = Submission::new(order.payload()).with_id(order.id());
        let _ = book.slips[index].submitted_ns.set(book.clock.now_ns());
        let desk = &book.desks[order.publisher.index()];
        let Some(publisher) = desk.publisher.get().filter(|_| desk.health().is_some()) else {
            let _ = book.slips[index].outcome.set(Outcome::NotSent);
            return;
        };
        let pending = self.runtime.block_on(publisher.submit(submission));
        self.runtime.spawn(async move {
            let outcome = match pending.confirmed().await {
                Ok(_) => Outcome::Confirmed { at_ns: book.clock.now_ns() },
                Err(PublishError::Refused(refusal)) => Outcome::Refused(refusal),
                Err(PublishError::NotSent) => Outcome::NotSent,
                Err(PublishError::Unknown { .. }) => Outcome::Unknown,
            };
            let _ = book.slips[index].outcome.set(outcome);
        });
    }

    pub fn stop(self) -> Arc<Book> {
        self.book
    }
}

async fn patiently<T, E, F: Future<Output = Result<T, E>>>(connect: impl Fn() -> F) -> T {
    loop {
        if let Ok(client) = connect().await {
            return client;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
