//! One part of a timing run. `clients/python/tools/timing.py` starts it, and plays the Python parts itself.
//!
//! Usage: timing subscribe-CLIENT ENDPOINT | publish-CLIENT ENDPOINT ORDERS_FILE | forward ENDPOINT SUBSCRIBERS
//!
//! Each line of the file is an order's time in microseconds, a space, and the order. That is the CRC-32 of
//! what follows it, in 8 hex digits, and then its number, a space and filling. The output is a tally, as JSON.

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
        _ => Err("no part takes those arguments".into()),
    };
    println!("{}", serde_json::to_string(&tally?)?);
    Ok(())
}

fn read_orders(file: &str) -> Outcome<Vec<(Duration, String)>> {
    let read_line = |line: &str| {
        let (at_us, order) = line.split_once(' ').ok_or("a line has no order")?;
        Ok((Duration::from_micros(at_us.parse()?), order.to_owned()))
    };
    std::fs::read_to_string(file)?.lines().map(read_line).collect()
}
