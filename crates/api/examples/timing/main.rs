//! One part of a timing run. `clients/python/tools/timing.py` and `interfaces.py` start it, and play the Python parts.
//!
//! Usage: timing subscribe-CLIENT ENDPOINT | publish-CLIENT ENDPOINT ORDERS_FILE | forward ENDPOINT SUBSCRIBERS
//!      | replay-CLIENT ENDPOINT ORDERS | tape-CLIENT ENDPOINT ORDERS
//!
//! Each line of the file is an order's time in microseconds, a space, and the order. That is the CRC-32 of
//! what follows it, in 8 hex digits, and then its number, a space and filling. The output is a tally, as JSON.
//! A part that publishes, replays or reads the tape says `ready`, and begins when its standard input closes.

mod forwarder;
mod library;
mod tally;
mod websocket;

use std::time::Duration;

use tally::Outcome;

fn main() -> Outcome<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let tally = match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["forward", at, subscribers] => return forwarder::forward(at, subscribers.parse()?),
        ["publish-forwarder", at, file] => forwarder::publish(at, &read_orders(file)?),
        ["publish-rust" | "publish-spinning", at, file] => library::publish(at, &read_orders(file)?),
        ["publish-websocket", at, file] => websocket::publish(at, &read_orders(file)?),
        ["subscribe-forwarder", at] => forwarder::subscribe(at),
        ["subscribe-rust", at] => library::subscribe(at),
        ["subscribe-spinning", at] => library::subscribe_spinning(at),
        ["subscribe-websocket", at] => websocket::subscribe(at),
        ["replay-rust", at, orders] => library::replay(at, cued(orders.parse()?)?),
        ["replay-websocket", at, orders] => websocket::replay(at, cued(orders.parse()?)?),
        ["tape-rust", at, orders] => library::tape(at, cued(orders.parse()?)?),
        ["tape-websocket", at, orders] => websocket::tape(at, cued(orders.parse()?)?),
        _ => Err("no part takes those arguments".into()),
    };
    println!("{}", serde_json::to_string(&tally?)?);
    Ok(())
}

/// Waits for the cue, so that many parts begin together.
fn cued<T>(prepared: T) -> Outcome<T> {
    println!("ready");
    std::io::read_to_string(std::io::stdin())?;
    Ok(prepared)
}

fn read_orders(file: &str) -> Outcome<Vec<(Duration, String)>> {
    let read_line = |line: &str| {
        let (at_us, order) = line.split_once(' ').ok_or("a line has no order")?;
        Ok((Duration::from_micros(at_us.parse()?), order.to_owned()))
    };
    cued(std::fs::read_to_string(file)?.lines().map(read_line).collect::<Outcome<_>>()?)
}
