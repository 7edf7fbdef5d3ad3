//! One part of a timing run. `clients/python/tools/timing.py` starts it, and plays the Python parts itself.
//!
//! Usage: timing PART ENDPOINT ORDERS_FILE COUNT
//!
//! Each line of the file is an order's time in microseconds, a space, and the order, which starts with
//! its own number. The part runs COUNT times at once, and each prints its tally as a line of JSON.

mod forwarder;
mod library;
mod tally;
mod websocket;

use std::time::Duration;

use tally::{Orders, Outcome, Tally};

fn main() -> Outcome<()> {
    let [part, endpoint, file, count]: [String; 4] =
        std::env::args().skip(1).collect::<Vec<_>>().try_into().map_err(|_| "it takes four arguments")?;
    let count = count.parse()?;
    let play: fn(&str, &Orders) -> Outcome<Tally> = match part.as_str() {
        "forward" => return forwarder::forward(&endpoint, count),
        "publish-forwarder" => forwarder::publish,
        "subscribe-forwarder" => forwarder::subscribe,
        "publish-rust" | "publish-spinning" => library::publish,
        "subscribe-rust" => library::subscribe,
        "subscribe-spinning" => library::subscribe_spinning,
        "publish-websocket" => websocket::publish,
        "subscribe-websocket" => websocket::subscribe,
        _ => return Err("no part has that name".into()),
    };
    let read_line = |line: &str| -> Outcome<_> {
        let (at_us, order) = line.split_once(' ').ok_or("a line has no order")?;
        Ok((Duration::from_micros(at_us.parse()?), order.to_owned()))
    };
    let orders: Vec<_> = std::fs::read_to_string(file)?.lines().map(read_line).collect::<Outcome<_>>()?;
    std::thread::scope(|scope| {
        let players: Vec<_> = (0..count).map(|_| scope.spawn(|| play(&endpoint, &orders))).collect();
        for player in players {
            println!("{}", serde_json::to_string(&player.join().map_err(|_| "a thread panicked")??)?);
        }
        Ok(())
    })
}
