//! Hands orders to a node, and finds out what became of each across lost connections.

mod deadlines;
mod doubts;
mod entry;
mod first_uses;
mod ids;
mod inquiries;
mod ledger;
mod margin;
mod spacing;
mod submission;
#[cfg(test)]
mod tests;
mod turns;
mod window;
mod writer;
#[cfg(test)]
mod writer_tests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{NodeId, OrderId, Refusal, WallTime};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use crate::endpoints::{Dialled, Endpoints, Fitness, Need};
use crate::node_clock::wall_clock;
use crate::{Connection, Error, Event, Health, Message, Request, Target};
use entry::{PendingOrder, Waiter};
pub(crate) use ids::RENEWAL;
pub use ids::{first_node, is_a_writers, made_at, tells_its_age, writers_mark};
use inquiries::Inquiries;
use ledger::Ledger;
use submission::Outcome;
pub use submission::{PublishError, Published, Submission};
pub use writer::{Writer, WriterEnd, WriterOptions};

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

    /// Waits until the order is final on the tape.
    pub async fn confirmed(self) -> Outcome {
        self.confirmed.await.unwrap_or(Err(PublishError::Unknown { id: self.id, last_refusal: None }))
    }
}

/// Clones share one connection, which a task of the current Tokio runtime keeps. The task ends when
/// the last clone is dropped and every order has its outcome.
#[derive(Clone, Debug)]
pub struct Publisher {
    entries: mpsc::UnboundedSender<PendingOrder>,
    /// Bounds the channel and the ledger together.
    room: Arc<Semaphore>,
    writers_mark: Option<u32>,
    least_retry_age: Duration,
    has_other_nodes: bool,
    node: watch::Receiver<NodeId>,
    health: watch::Receiver<Option<Health>>,
    held_by: watch::Receiver<Option<Refusal>>,
    has_backlog: watch::Receiver<bool>,
    turned_away: watch::Receiver<Option<String>>,
}

impl Publisher {
    /// Only this first connection is not retried.
    pub async fn connect(target: Target) -> Result<Self, Error> {
        let ledger = Ledger::new(false, target.has_others());
        Self::start(target, ledger).await
    }

    /// For a caller that cannot decide anew about each refused order. Until its timeout, an order waits for a node
    /// that is catching up, surveying, cut off or overloaded, and later orders wait behind it.
    pub async fn connect_patient(target: Target) -> Result<Self, Error> {
        let ledger = Ledger::new(true, target.has_others());
        Self::start(target, ledger).await
    }

    async fn start<A: Account>(target: Target, mut ledger: A) -> Result<Self, Error> {
        let mut endpoints = Endpoints::new(&target, Need::Node);
        let (connection, welcome) = endpoints.find(Fitness::Unfit).await?;
        let first_health = connection.health();
        endpoints.settle(&welcome.venue);
        ledger.follow(welcome.node);
        ledger.handle_message(Instant::now(), &Message::Event(Event::Health(first_health)));
        let (node_out, node) = watch::channel(welcome.node);
        let (entries, inbox) = mpsc::unbounded_channel();
        let (health_out, health) = watch::channel(Some(first_health));
        let (held_by_out, held_by) = watch::channel(None);
        let (has_backlog_out, has_backlog) = watch::channel(false);
        let (turned_away_out, turned_away) = watch::channel(None);
        let submitter = Submitter {
            endpoints,
            connection: Some(with_steady_clock(connection)),
            has_served: false,
            inbox,
            node: node_out,
            health: health_out,
            held_by: held_by_out,
            has_backlog: has_backlog_out,
            turned_away: turned_away_out,
            ledger,
            inquiries: Inquiries::new(&target),
        };
        tokio::spawn(submitter.run());
        Ok(Self {
            entries,
            least_retry_age: Duration::ZERO,
            has_other_nodes: target.has_others(),
            node,
            writers_mark: A::IS_A_WRITERS.then(ids::new_mark),
            room: Arc::new(Semaphore::new(MAX_PENDING_ORDERS)),
            health,
            held_by,
            has_backlog,
            turned_away,
        })
    }

    /// Publishes `order` under a new id, and waits until it is confirmed.
    pub async fn publish(&self, order: impl Into<Bytes>) -> Outcome {
        self.submit(Submission::new(order)).await.confirmed().await
    }

    /// Sends an order without waiting for its outcome. Orders are published in the order of these calls.
    pub async fn submit(&self, mut submission: Submission) -> Pending {
        if let Some(mark) = self.writers_mark
            && !submission.is_id_chosen
        {
            submission.id = ids::new_writers_id(mark);
        } else {
            submission.settle_id(self.node());
        }
        let (id, now, wall) = (submission.id, Instant::now(), wall_clock());
        let age =
            if submission.is_retry { ids::age(id, wall).max(self.least_retry_age) } else { Duration::ZERO };
        let room = self.room.clone().acquire_owned().await.expect("the semaphore is never closed");
        let ((on_accepted, accepted), (on_confirmed, confirmed)) = (oneshot::channel(), oneshot::channel());
        let waiter = Waiter { on_accepted: Some(on_accepted), on_confirmed, _room: room };
        // Sending fails only while the runtime shuts down, and `Pending` then reports the outcome as unknown.
        let _ = self.entries.send(PendingOrder::new(submission, (now, wall), age, waiter));
        Pending { id, accepted: Some(accepted), accepted_as: None, confirmed }
    }

    /// Waits while spaced orders that were held up are leaving. More that came at the same pace would keep that backlog
    /// for good, so a caller whose orders do not go stale calls this before each.
    pub async fn backlog_gone(&self) {
        let _ = self.has_backlog.clone().wait_for(|has_backlog| !has_backlog).await;
    }

    /// The node that its one endpoint leads to. `None` if it has several.
    pub fn node(&self) -> Option<NodeId> {
        (!self.has_other_nodes).then(|| *self.node.borrow())
    }

    /// The node's health as it changes. `None` while there is no connection.
    pub fn health(&self) -> watch::Receiver<Option<Health>> {
        self.health.clone()
    }

    /// The refusal that a patient publisher is waiting out, until the node takes an order again.
    pub fn held_by(&self) -> watch::Receiver<Option<Refusal>> {
        self.held_by.clone()
    }

    /// Why the node that last answered cannot be used, as when the credential has been replaced. The publisher
    /// goes on trying, and meanwhile its orders are not sent.
    pub fn turned_away(&self) -> watch::Receiver<Option<String>> {
        self.turned_away.clone()
    }

    /// Waits until the node takes orders.
    pub async fn ready(&self) {
        let takes_orders = |health: &Option<Health>| health.is_some_and(|health| health.refusal.is_none());
        let _ = self.health().wait_for(takes_orders).await;
    }
}

/// The orders whose outcome is open. It has no socket and no clock.
trait Account: Send + 'static {
    const IS_A_WRITERS: bool = false;

    fn is_empty(&self) -> bool;

    /// An order that any of several nodes may have taken.
    fn take_inquiry(&mut self) -> Option<PendingOrder> {
        None
    }

    /// The only node that orders may go to, while it has one that could still get a place on the tape.
    fn bound_to(&self) -> Option<NodeId> {
        None
    }

    /// A new connection has reached `node`, and the account is bound to no other.
    fn follow(&mut self, node: NodeId);

    fn add(&mut self, entry: PendingOrder);

    /// Returns when to call again, if anything waits only for a time. `wall` must be read before `now`.
    fn send_waiting(&mut self, wall: WallTime, now: Instant, send: impl FnMut(Request)) -> Option<Instant>;

    fn is_backed_up(&self, now: Instant) -> bool;

    fn held_by(&self) -> Option<Refusal>;

    fn handle_message(&mut self, now: Instant, message: &Message);

    fn must_reconnect(&self) -> bool {
        false
    }

    /// The connection is kept until the next is there, since the next node may be the one that hangs.
    fn wants_another_node(&self, _now: Instant) -> bool {
        false
    }

    fn handle_disconnect(&mut self);

    /// No node will serve it, and connecting again would not help.
    fn handle_turned_away(&mut self) {}

    /// Gives up the orders whose time is over.
    fn sweep(&mut self, now: Instant);
}

struct Submitter<A> {
    endpoints: Endpoints,
    connection: Option<Connection>,
    /// The node has taken an order on this connection.
    has_served: bool,
    inbox: mpsc::UnboundedReceiver<PendingOrder>,
    node: watch::Sender<NodeId>,
    health: watch::Sender<Option<Health>>,
    held_by: watch::Sender<Option<Refusal>>,
    has_backlog: watch::Sender<bool>,
    turned_away: watch::Sender<Option<String>>,
    ledger: A,
    inquiries: Inquiries,
}

impl<A: Account> Submitter<A> {
    async fn run(mut self) {
        let mut sweeps = interval(SWEEP_PERIOD);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut is_wanted, mut entries) = (true, Vec::new());
        while is_wanted || !self.ledger.is_empty() {
            std::iter::from_fn(|| self.ledger.take_inquiry()).for_each(|entry| self.inquiries.settle(entry));
            let held_by = self.ledger.held_by();
            self.held_by.send_if_modified(|told| std::mem::replace(told, held_by) != held_by);
            let (wall, now) = (wall_clock(), Instant::now());
            if self.connection.is_some() && self.ledger.must_reconnect() {
                self.handle_loss(Error::Ended);
            }
            let least = self.least_to_seek(now);
            // Each further order would keep it from the better node for longer.
            let is_leaving = !A::IS_A_WRITERS && least.is_some_and(|it| self.endpoints.has_met(it));
            let next_send = self
                .connection
                .as_mut()
                .filter(|_| !is_leaving)
                .and_then(|it| self.ledger.send_waiting(wall, now, |request| it.send(&request)));
            let (is_seeking, least) = (least.is_some(), least.unwrap_or(Fitness::Unfit));
            let has_backlog = next_send.is_some() && self.ledger.is_backed_up(now);
            self.has_backlog.send_if_modified(|told| std::mem::replace(told, has_backlog) != has_backlog);
            tokio::select! {
                () = sleep_until(next_send.unwrap_or(now)), if next_send.is_some() => {}
                count = self.inbox.recv_many(&mut entries, 1024), if is_wanted => {
                    is_wanted = count > 0;
                    entries.drain(..).for_each(|entry| self.ledger.add(entry));
                }
                heard = hear(&mut self.connection) => {
                    if let Err(error) = heard.and_then(|first| self.take_messages(first)) {
                        self.handle_loss(error);
                    }
                }
                answer = self.endpoints.next_answer(least), if is_seeking => self.handle_answer(answer, least),
                _ = sweeps.tick(), if is_seeking || !self.ledger.is_empty() => self.ledger.sweep(Instant::now()),
            }
        }
    }

    /// How fit an endpoint must be to move to. None if the connection in use will do.
    fn least_to_seek(&mut self, now: Instant) -> Option<Fitness> {
        let Some(connection) = &self.connection else { return Some(Fitness::Unfit) };
        if self.ledger.wants_another_node(now) {
            self.endpoints.distrust();
            return Some(connection.fitness());
        }
        let least = self.endpoints.better_than(connection);
        if least.is_none() {
            self.endpoints.stop_searching();
        }
        least
    }

    /// Takes in a message, and all that came with it.
    fn take_messages(&mut self, first: Message) -> Result<(), Error> {
        let mut next = Some(first);
        while let Some((message, connection)) = next.zip(self.connection.as_mut()) {
            match message {
                Message::Event(Event::Health(health)) => _ = self.health.send_replace(Some(health)),
                Message::Accepted { .. } => self.has_served = true,
                _ => {}
            }
            self.ledger.handle_message(Instant::now(), &message);
            next = connection.try_receive()?;
        }
        Ok(())
    }

    fn handle_answer(&mut self, answer: Dialled, least: Fitness) {
        match self.endpoints.judge(answer, least, self.ledger.bound_to()) {
            Ok(Some((connection, welcome))) => {
                self.disconnect();
                self.turned_away.send_if_modified(|told| told.take().is_some());
                self.ledger.follow(welcome.node);
                self.node.send_replace(welcome.node);
                self.connection = Some(with_steady_clock(connection));
            }
            Err(error) if self.connection.is_none() => self.handle_turned_away(&error),
            _ => {}
        }
    }

    fn handle_loss(&mut self, error: Error) {
        // Release 0.4.0 closes a writer's connection as `forbidden` at a reload, and then lets it in again.
        let error = if self.has_served { Error::Ended } else { error };
        self.disconnect();
        if let Err(last_word) = self.endpoints.leave(error) {
            self.handle_turned_away(&last_word);
        }
    }

    fn handle_turned_away(&mut self, error: &Error) {
        self.ledger.handle_turned_away();
        let why = Some(error.to_string());
        self.turned_away.send_if_modified(|told| std::mem::replace(told, why.clone()) != why);
    }

    fn disconnect(&mut self) {
        if std::mem::take(&mut self.has_served) {
            self.endpoints.handle_service();
        }
        if self.connection.take().is_some() {
            self.health.send_replace(None);
            self.ledger.handle_disconnect();
        }
    }
}

/// Deadlines then go by a clock of the node's that nothing steps or slews.
fn with_steady_clock(mut connection: Connection) -> Connection {
    connection.send(&Request::Steady);
    connection
}

async fn hear(connection: &mut Option<Connection>) -> Result<Message, Error> {
    match connection {
        Some(connection) => connection.receive().await,
        None => std::future::pending().await,
    }
}
