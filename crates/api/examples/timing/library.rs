//! The binary stream, through the Rust client.

use std::time::Instant;

use evencast_client::{Event, PublishError, Publisher, Start, Submission, Subscriber, Target};

use crate::tally::{END, Orders, Outcome, Tally};

fn run(part: impl Future<Output = Outcome<Tally>>) -> Outcome<Tally> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(part)
}

pub fn publish(endpoint: &str, orders: &Orders) -> Outcome<Tally> {
    run(async {
        let publisher = Publisher::connect(Target::new(endpoint.parse()?)).await?;
        let (start, mut waits, mut tally) = (tokio::time::Instant::now(), Vec::new(), Tally::default());
        for (at, order) in orders {
            if start.elapsed() < *at {
                tokio::time::sleep_until(start + *at).await;
            }
            let (sent, pending) = (Instant::now(), publisher.submit(Submission::new(order.clone())).await);
            waits.push(tokio::spawn(async move { pending.confirmed().await.map(|_| sent.elapsed()) }));
        }
        tally.took_s = start.elapsed().as_secs_f64();
        for wait in waits {
            match wait.await? {
                Ok(latency) => tally.note(latency),
                Err(PublishError::Refused(_)) => tally.refused += 1,
                Err(other) => return Err(other.into()),
            }
        }
        Ok(tally)
    })
}

pub fn subscribe(endpoint: &str, orders: &Orders) -> Outcome<Tally> {
    run(read(endpoint, orders))
}

/// A runtime that always has a task to run never sleeps, so no order waits for it to wake.
pub fn subscribe_spinning(endpoint: &str, orders: &Orders) -> Outcome<Tally> {
    run(async {
        tokio::spawn(async {
            loop {
                tokio::task::yield_now().await;
            }
        });
        read(endpoint, orders).await
    })
}

async fn read(endpoint: &str, orders: &Orders) -> Outcome<Tally> {
    let mut subscriber = Subscriber::connect(Target::new(endpoint.parse()?), Start::Now).await?;
    let mut tally = Tally::default();
    println!("ready");
    loop {
        match subscriber.next().await? {
            Event::Order(order) if order.bytes == END => return Ok(tally),
            Event::Order(it) => tally.see(orders, str::from_utf8(&it.bytes)?, it.arrived.as_nanos()),
            _ => {}
        }
    }
}
