//! Hands orders to a node, and finds out what became of each across lost connections.

mod ledger;
mod submission;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{OrderId, Refusal};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::{Connection, Error, Event, Health, Message, Target, Welcome};
use ledger::{Entry, Ledger, Waiter};
use submission::Outcome;
pub use submission::{PublishError, Published, Submission};

/// How many orders may await their outcome. `submit` waits when there are more.
const MAX_PENDING_ORDERS: usize = 1 << 16;
const SWEEP_PERIOD: Duration = Duration::from_millis(100);

/// A submitted order. Dropping this does not withdraw it.
#[derive(Debug)]
pub struct Pending {
    id: OrderId,
    accepted: Option<oneshot::Receiver<Outcome>>,
    accepted_as: Option<Outcome>,
    confirmed: oneshot::Receiver<Outcome>,
}

impl Pending {
    pub fn id(&self) -> OrderId {
        self.id
    }

    /// Waits until the order is on the node's own disk. Should that disk be lost before the order is
    /// confirmed, the retry is confirmed under another sequence number.
    pub async fn accepted(&mut self) -> Outcome {
        if let Some(receiver) = &mut self.accepted {
            self.accepted_as = receiver.await.ok();
            self.accepted = None;
        }
        self.accepted_as.unwrap_or(Err(PublishError::Unknown { id: self.id, last_refusal: None }))
    }

    /// Waits until the order is on enough peers' disks to outlive the node's.
    pub async fn confirmed(self) -> Outcome {
        self.confirmed.await.unwrap_or(Err(PublishError::Unknown { id: self.id, last_refusal: None }))
    }
}

/// Clones share one connection, which a task of the current Tokio runtime keeps. The task ends when
/// the last clone is dropped and every order has its outcome.
#[derive(Clone, Debug)]
pub struct Publisher {
    entries: mpsc::UnboundedSender<Entry>,
    /// Bounds the channel and the ledger together.
    room: Arc<Semaphore>,
    health: watch::Receiver<Option<Health>>,
    held_by: watch::Receiver<Option<Refusal>>,
}

impl Publisher {
    /// Only this first connection is not retried.
    pub async fn connect(target: Target) -> Result<Self, Error> {
        Self::start(target, Ledger::new(false)).await
    }

    /// For a caller that cannot decide anew about each refused order. Until its timeout, an order waits for a node
    /// that is catching up, surveying, cut off or overloaded, and later orders wait behind it.
    ///
    /// To keep the orders in turn, this sends them in rounds, each once the last is accepted. If the node refuses one
    /// order of a round and takes a later one, that refusal is final.
    pub async fn connect_patient(target: Target) -> Result<Self, Error> {
        Self::start(target, Ledger::new(true)).await
    }

    async fn start(target: Target, ledger: Ledger) -> Result<Self, Error> {
        let (mut connection, welcome) = Connection::open(&target).await?;
        let first_health = loop {
            if let Message::Event(Event::Health(health)) = connection.receive().await? {
                break health;
            }
        };
        let (entries, inbox) = mpsc::unbounded_channel();
        let (health_out, health) = watch::channel(Some(first_health));
        let (held_by_out, held_by) = watch::channel(None);
        let submitter =
            Submitter { target, welcome, inbox, health: health_out, held_by: held_by_out, ledger };
        tokio::spawn(submitter.run(connection));
        Ok(Self { entries, room: Arc::new(Semaphore::new(MAX_PENDING_ORDERS)), health, held_by })
    }

    /// Publishes `order` under a random id, and waits until it is confirmed.
    pub async fn publish(&self, order: impl Into<Bytes>) -> Outcome {
        self.submit(Submission::new(order)).await.confirmed().await
    }

    /// Sends an order without waiting for its outcome. Orders reach the node in the order of these calls.
    pub async fn submit(&self, submission: Submission) -> Pending {
        let (id, deadline) = (submission.id, Instant::now() + submission.timeout);
        let room = self.room.clone().acquire_owned().await.expect("the semaphore is never closed");
        let ((on_accepted, accepted), (on_confirmed, confirmed)) = (oneshot::channel(), oneshot::channel());
        let waiter = Waiter { on_accepted: Some(on_accepted), on_confirmed, _room: room };
        // Sending fails only while the runtime shuts down, and `Pending` then reports the outcome as unknown.
        let _ = self.entries.send(Entry::new(submission, deadline, waiter));
        Pending { id, accepted: Some(accepted), accepted_as: None, confirmed }
    }

    /// The node's health as it changes. `None` while there is no connection.
    pub fn health(&self) -> watch::Receiver<Option<Health>> {
        self.health.clone()
    }

    /// The refusal that a patient publisher is waiting out, until the node takes an order again.
    pub fn held_by(&self) -> watch::Receiver<Option<Refusal>> {
        self.held_by.clone()
    }

    /// Waits until the node takes orders.
    pub async fn ready(&self) {
        let takes_orders = |health: &Option<Health>| health.is_some_and(|health| health.refusal.is_none());
        let _ = self.health().wait_for(takes_orders).await;
    }
}

struct Submitter {
    target: Target,
    welcome: Welcome,
    inbox: mpsc::UnboundedReceiver<Entry>,
    health: watch::Sender<Option<Health>>,
    held_by: watch::Sender<Option<Refusal>>,
    ledger: Ledger,
}

impl Submitter {
    async fn run(mut self, connection: Connection) {
        let mut connection = Some(connection);
        let mut reopening = Box::pin(reopen(self.target.clone(), self.welcome.clone()));
        let mut sweeps = interval(SWEEP_PERIOD);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut is_wanted, mut entries) = (true, Vec::new());
        while is_wanted || !self.ledger.is_empty() {
            let held_by = self.ledger.held_by;
            self.held_by.send_if_modified(|told| std::mem::replace(told, held_by) != held_by);
            if let Some(connection) = &mut connection {
                self.ledger.send_waiting(Instant::now(), |request| connection.send(&request));
            }
            tokio::select! {
                count = self.inbox.recv_many(&mut entries, 1024), if is_wanted => {
                    is_wanted = count > 0;
                    entries.drain(..).for_each(|entry| self.ledger.add(entry));
                }
                heard = hear(connection.as_mut(), &mut self.ledger, &self.health), if connection.is_some() => {
                    if heard.is_err() {
                        connection = None;
                        self.health.send_replace(None);
                        self.ledger.handle_disconnect();
                    }
                }
                reopened = &mut reopening, if connection.is_none() => {
                    connection = Some(reopened);
                    reopening.set(reopen(self.target.clone(), self.welcome.clone()));
                }
                now = sweeps.tick(), if !self.ledger.is_empty() => self.ledger.sweep(now),
            }
        }
    }
}

/// Waits for a message, and takes in all that came with it.
async fn hear(
    connection: Option<&mut Connection>,
    ledger: &mut Ledger,
    health: &watch::Sender<Option<Health>>,
) -> Result<(), Error> {
    let connection = connection.ok_or(Error::Ended)?;
    let mut next = Some(connection.receive().await?);
    while let Some(message) = next {
        match message {
            Message::Event(Event::Health(now)) => drop(health.send_replace(Some(now))),
            other => ledger.handle_message(&other),
        }
        next = connection.try_receive()?;
    }
    Ok(())
}

/// Only the node that took an order knows its id: a retry at any other would publish it twice.
async fn reopen(target: Target, first: Welcome) -> Connection {
    loop {
        match Connection::reopen(target.clone()).await {
            Ok((connection, welcome)) if (welcome.node, &welcome.venue) == (first.node, &first.venue) => {
                return connection;
            }
            _ => tokio::time::sleep(Duration::from_secs(1)).await,
        }
    }
}
