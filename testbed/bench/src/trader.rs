//! The subject's own trader, using the Rust client over loopback TCP.

use std::time::Duration;

use anyhow::Context;
use evencast_client::{Event, PublishError, Publisher, Start, Submission, Subscriber, Tape, Target, http};
use evencast_node::status::Status;
use evencast_sys::host::clock;
use evencast_types::Instant;
use evencast_world::Order;

use crate::cast::Cast;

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

pub fn subscribe(cast: &Cast, mut until: Instant) -> anyhow::Result<Received> {
    let mut received = Received { at: vec![Instant::NEVER; cast.venue.orders.len()], wrong: 0 };
    let mut note = |now: Instant, order: evencast_client::Order| {
        let sent = usize::try_from(order.id.0).ok().and_then(|index| cast.venue.orders.get(index));
        match sent.filter(|sent| sent.publisher == order.publisher && sent.matches(&order.bytes)) {
            Some(sent) if received.at[sent.index as usize] == Instant::NEVER => {
                received.at[sent.index as usize] = now
            }
            _ => received.wrong += 1,
        }
    };
    block_on(async {
        let mut subscriber = Subscriber::connect(Target::default(), Start::Beginning).await?;
        // Heartbeats keep this loop turning.
        loop {
            let (event, now) = (subscriber.next().await?, clock::mono());
            match event {
                Event::Order(order) => {
                    note(now, order);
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

/// How many of `expected` orders the tape lacks.
pub fn untaped(expected: usize) -> anyhow::Result<usize> {
    block_on(async {
        let (mut tape, mut lacking) = (Tape::connect(Target::default(), Some(0)).await?, expected);
        let deadline = tokio::time::Instant::now() + TAPE_PATIENCE;
        while lacking > 0
            && let Ok(block) = tokio::time::timeout_at(deadline, tape.next()).await
        {
            lacking = lacking.saturating_sub(block?.orders.len());
        }
        Ok(lacking)
    })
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
