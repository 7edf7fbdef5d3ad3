//! JSON over a WebSocket, through a stock library.

use std::net::TcpStream;
use std::time::{Instant, SystemTime};

use evencast_client::OrderId;
use serde::Deserialize;
use tungstenite::protocol::Role;
use tungstenite::{Message, WebSocket};

use crate::tally::{END, Orders, Outcome, Tally};

#[derive(Deserialize)]
struct Heard<'a> {
    r#type: &'a str,
    #[serde(default)]
    id: &'a str,
    #[serde(default)]
    text: &'a str,
    #[serde(default)]
    arrived_ns: u64,
    #[serde(default, borrow)]
    orders: Vec<Taped<'a>>,
}

#[derive(Deserialize)]
struct Taped<'a> {
    text: &'a str,
}

fn open(address: &str) -> Outcome<WebSocket<TcpStream>> {
    let stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    // The library clears its whole buffer before each read, and by default that is 128 KiB.
    let config = tungstenite::protocol::WebSocketConfig::default().read_buffer_size(16 * 1024);
    Ok(tungstenite::client::client_with_config(format!("ws://{address}/v1/stream"), stream, Some(config))?.0)
}

pub fn publish(address: &str, orders: &Orders) -> Outcome<Tally> {
    let mut socket = open(address)?;
    let mut writer = WebSocket::from_raw_socket(socket.get_ref().try_clone()?, Role::Client, None);
    let first_id = SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() << 32;
    let start = Instant::now();
    let send = move || -> Outcome<Vec<Instant>> {
        let mut sent = Vec::new();
        for (id, (at, order)) in (first_id..).zip(orders) {
            if start.elapsed() < *at {
                writer.flush()?;
                std::thread::sleep(at.saturating_sub(start.elapsed()));
            }
            sent.push(Instant::now());
            writer.write(Message::text(format!(r#"{{"type":"publish","id":"{id:x}","text":"{order}"}}"#)))?;
        }
        writer.flush()?;
        Ok(sent)
    };
    std::thread::scope(|scope| {
        let (sender, mut tally, mut confirmed) = (scope.spawn(send), Tally::default(), Vec::new());
        while confirmed.len() + tally.refused < orders.len() {
            let message = socket.read()?;
            match serde_json::from_str(message.to_text()?)? {
                Heard { r#type: "confirmed", id, .. } => {
                    let OrderId(id) = evencast_client::json::parse_id(id)?;
                    confirmed.push(((id - first_id) as usize, Instant::now()));
                }
                Heard { r#type: "refused", .. } => tally.refused += 1,
                _ => {}
            }
        }
        let sent = sender.join().map_err(|_| "the sender panicked")??;
        tally.took_s = sent.last().map_or(0.0, |&last| (last - start).as_secs_f64());
        confirmed.into_iter().for_each(|(number, at)| tally.note(at - sent[number]));
        Ok(tally)
    })
}

pub fn subscribe(address: &str) -> Outcome<Tally> {
    let mut socket = open(address)?;
    socket.send(Message::text(r#"{"type":"subscribe"}"#))?;
    let mut tally = Tally::default();
    loop {
        let message = socket.read()?;
        match serde_json::from_str(message.to_text()?)? {
            Heard { r#type: "subscribed", .. } => println!("ready"),
            Heard { r#type: "order", text: END, .. } | Heard { r#type: "closed", .. } => return Ok(tally),
            Heard { r#type: "order", text, arrived_ns, .. } => tally.see(text, arrived_ns),
            _ => {}
        }
    }
}

pub fn replay(address: &str, orders: usize) -> Outcome<Tally> {
    read_stored(address, r#"{"type":"subscribe","from":"beginning"}"#, orders)
}

pub fn tape(address: &str, orders: usize) -> Outcome<Tally> {
    read_stored(address, r#"{"type":"tape","from":0}"#, orders)
}

fn read_stored(address: &str, request: &str, orders: usize) -> Outcome<Tally> {
    let (mut socket, mut tally) = (open(address)?, Tally::default());
    socket.send(Message::text(request))?;
    while tally.read < orders {
        let message = socket.read()?;
        match serde_json::from_str(message.to_text()?)? {
            Heard { r#type: "order", text, .. } => tally.digest(text.as_bytes()),
            Heard { r#type: "block", orders, .. } => {
                orders.iter().for_each(|it| tally.digest(it.text.as_bytes()))
            }
            Heard { r#type: "closed" | "too_old" | "unreadable", .. } => {
                return Err(message.to_string().into());
            }
            _ => {}
        }
    }
    Ok(tally)
}
