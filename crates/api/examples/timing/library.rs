//! The binary stream, through the Rust client.

use std::time::Instant;

use evencast_client::{Event, Pending, PublishError, Publisher, Start, Submission, Subscriber, Tape, Target};
use tokio::sync::mpsc;

use crate::tally::{END, Orders, Outcome, Tally};

fn run(part: impl Future<Output = Outcome<Tally>>) -> Outcome<Tally> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(part)
}

pub fn publish(endpoint: &str, orders: &Orders) -> Outcome<Tally> {
    run(async {
        let publisher = Publisher::connect(Target::new(endpoint.parse()?)).await?;
        let (start, (submitted, waiting)) = (tokio::time::Instant::now(), mpsc::unbounded_channel());
        let collector = tokio::spawn(collect(waiting));
        for (at, order) in orders {
            if start.elapsed() < *at {
                tokio::time::sleep_until(start + *at).await;
            }
            submitted.send((Instant::now(), publisher.submit(Submission::new(order.clone())).await))?;
        }
        let took_s = start.elapsed().as_secs_f64();
        drop(submitted);
        let mut tally = collector.await??;
        tally.took_s = took_s;
        Ok(tally)
    })
}

async fn collect(mut waiting: mpsc::UnboundedReceiver<(Instant, Pending)>) -> Outcome<Tally> {
    let mut tally = Tally::default();
    while let Some((sent, pending)) = waiting.recv().await {
        match pending.confirmed().await {
            Ok(_) => tally.note(sent.elapsed()),
            Err(PublishError::Refused(_)) => tally.refused += 1,
            Err(other) => return Err(other.into()),
        }
    }
    Ok(tally)
}

pub fn subscribe(endpoint: &str) -> Outcome<Tally> {
    run(read(Target::new(endpoint.parse()?)))
}

pub fn subscribe_spinning(endpoint: &str) -> Outcome<Tally> {
    run(read(Target::new(endpoint.parse()?).spinning()))
}

async fn read(target: Target) -> Outcome<Tally> {
    let mut subscriber = Subscriber::connect(target, Start::Now).await?;
    let mut tally = Tally::default();
    println!("ready");
    loop {
        match subscriber.next().await? {
            Event::Order(order) if order.bytes == END => return Ok(tally),
            Event::Order(it) => tally.see(str::from_utf8(&it.bytes)?, it.arrived.as_nanos()),
            _ => {}
        }
    }
}

pub fn replay(endpoint: &str, orders: usize) -> Outcome<Tally> {
    run(async {
        let mut subscriber = Subscriber::connect(Target::new(endpoint.parse()?), Start::Beginning).await?;
        let mut tally = Tally::default();
        while tally.read < orders {
            if let Event::Order(order) = subscriber.next().await? {
                tally.digest(&order.bytes);
            }
        }
        Ok(tally)
    })
}

pub fn tape(endpoint: &str, orders: usize) -> Outcome<Tally> {
    run(async {
        let mut tape = Tape::connect(Target::new(endpoint.parse()?), Some(0)).await?;
        let mut tally = Tally::default();
        while tally.read < orders {
            for order in tape.next().await?.orders {
                tally.digest(&order.bytes);
            }
        }
        Ok(tally)
    })
}
