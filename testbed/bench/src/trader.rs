//! The subject's own trader, using the Rust client.

use std::time::Duration;

use anyhow::Context;
use evencast_client::{
    BlockHash, Event, PublishError, Publisher, Start, Submission, Subscriber, Tape, Target, http,
};
use evencast_node::status::Status;
use evencast_sys::host::clock;
use evencast_types::{Instant, NodeId, OrderId};
use evencast_world::Order;

use crate::cast::Cast;
use crate::clerks::Clerks;

/// The subscriber stops once the load has ended and no order has come for this long.
const COOL_DOWN: Duration = Duration::from_millis(1500);
const TAPE_PATIENCE: Duration = Duration::from_secs(10);

pub fn status() -> anyhow::Result<Status> {
    Ok(serde_json::from_str(&http::get(&Target::default(), "/status")?.body)?)
}

fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

pub struct Received {
    /// By index.
    pub at: Vec<Instant>,
    /// Orders that came twice, or with other bytes than were sent.
    pub wrong: u64,
}

pub fn subscribe(
    cast: &Cast,
    clerks: Option<&Clerks<'_>>,
    (target, spins): (Target, bool),
    mut until: Instant,
) -> anyhow::Result<Received> {
    let mut received = Received { at: vec![Instant::NEVER; cast.venue.orders.len()], wrong: 0 };
    let mut note = |now: Instant, order: &evencast_client::Order| match sent(
        cast,
        order.id,
        order.publisher,
        &order.bytes,
    ) {
        Some(index) if received.at[index] == Instant::NEVER => received.at[index] = now,
        _ => received.wrong += 1,
    };
    block_on(async {
        let target = Target { spins, ..target };
        let mut subscriber = Subscriber::connect(target, Start::Beginning).await?;
        // Heartbeats keep this loop turning.
        loop {
            let (event, now) = (subscriber.next().await?, clock::mono());
            match event {
                Event::Order(order) => {
                    note(now, &order);
                    if let Some(clerks) = clerks.filter(|_| order.publisher == cast.subject) {
                        clerks.see_own(order);
                    }
                    until = until.max(now);
                }
                Event::Heartbeat { .. } if now > until + COOL_DOWN => return Ok(()),
                Event::Disconnected { detail } => anyhow::bail!("the subscriber was disconnected: {detail}"),
                _ => {}
            }
        }
    })?;
    Ok(received)
}

/// What a node's tape holds of the venue's orders.
pub struct Taped {
    pub lacking: usize,
    pub late: usize,
    /// Orders that are on it twice, or void, or with other bytes than were sent.
    pub wrong: u64,
    /// The last block that was read.
    pub tip: Option<(u64, BlockHash)>,
}

/// Reads the tape until it has `expected` orders, or for a while.
pub fn read_tape(cast: &Cast, expected: usize) -> anyhow::Result<Taped> {
    let mut taped = Taped { lacking: expected, late: 0, wrong: 0, tip: None };
    let mut is_taped = vec![false; cast.venue.orders.len()];
    block_on(async {
        let (mut tape, mut deadline) = (Tape::connect(Target::default(), Some(0)).await?, patience());
        while taped.lacking > 0
            && let Ok(block) = tokio::time::timeout_at(deadline, tape.next()).await
        {
            let block = block?;
            for order in &block.orders {
                match sent(cast, order.id, order.publisher, &order.bytes).filter(|&it| !is_taped[it]) {
                    Some(index) if order.void.is_none() => {
                        (is_taped[index], deadline) = (true, patience());
                        taped.lacking = taped.lacking.saturating_sub(1);
                        taped.late += usize::from(order.late);
                    }
                    _ => taped.wrong += 1,
                }
            }
            taped.tip = Some((block.number, block.hash));
        }
        Ok(taped)
    })
}

/// None if the node does not come to have that block.
pub fn block_hash(number: u64) -> anyhow::Result<Option<BlockHash>> {
    block_on(async {
        let mut tape = Tape::connect(Target::default(), Some(number)).await?;
        Ok(tokio::time::timeout_at(patience(), tape.next()).await.ok().transpose()?.map(|it| it.hash))
    })
}

fn patience() -> tokio::time::Instant {
    tokio::time::Instant::now() + TAPE_PATIENCE
}

/// The order's index, if the venue has such an order.
fn sent(cast: &Cast, id: OrderId, publisher: NodeId, bytes: &[u8]) -> Option<usize> {
    let index = usize::try_from(id.0).ok()?;
    cast.venue.orders.get(index).filter(|it| it.publisher == publisher && it.matches(bytes)).map(|_| index)
}

pub struct Submitted {
    pub order: Order,
    pub at: Instant,
    /// Its sequence number, once confirmed.
    pub outcome: Result<u64, PublishError>,
}

/// Submits each of the subject's own orders at its time, whatever became of the ones before.
pub fn publish(cast: &Cast, start: Instant) -> anyhow::Result<Vec<Submitted>> {
    let (due, mut inbox) = tokio::sync::mpsc::channel(4096);
    // The runtime's own timers would bunch the orders into milliseconds.
    let keep_time = move || {
        clock::tighten_timer_slack();
        cast.venue.orders.iter().filter(|order| order.publisher == cast.subject).try_for_each(|order| {
            clock::sleep_until(start + Duration::from_nanos(order.at_ns));
            due.blocking_send(*order)
        })
    };
    let submit = async move {
        let publisher = Publisher::connect(Target::default()).await.context("cannot reach the node")?;
        let mut outcomes = tokio::task::JoinSet::new();
        while let Some(order) = inbox.recv().await {
            let submission = Submission::new(order.payload()).with_id(order.id());
            let (at, pending) = (clock::mono(), publisher.submit(submission).await);
            outcomes.spawn(async move {
                Submitted {
                    order,
                    at,
                    outcome: pending.confirmed().await.map(|published| published.sequence),
                }
            });
        }
        Ok(outcomes.join_all().await)
    };
    std::thread::scope(|scope| {
        scope.spawn(keep_time);
        block_on(submit)
    })
}
