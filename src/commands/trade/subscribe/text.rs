//! Events as people read them.

use std::io::{self, Write};

use evencast_client::{Arrival, Event, Fairness, Health, Order};

/// Another member wrote the order, so nothing in it may reach the terminal as a control character.
pub fn print_order(order: &Order, out: &mut impl Write) -> io::Result<()> {
    let arrival = match order.arrival {
        _ if order.expired => "expired",
        Arrival::OnTime => "on_time",
        Arrival::Late => "late",
        Arrival::Repaired => "repaired",
        Arrival::Replayed => "replayed",
    };
    let after_us = order.arrived.nanos_after(order.instant) / 1_000;
    write!(out, "{} {} {:032x} {arrival} {after_us:+}us ", order.publisher, order.sequence, order.id.0)?;
    for chunk in order.bytes.utf8_chunks() {
        for piece in chunk.valid().split_inclusive(needs_escape) {
            match piece.chars().next_back().filter(|&last| needs_escape(last)) {
                Some(last) => {
                    write!(out, "{}{}", &piece[..piece.len() - last.len_utf8()], last.escape_default())?
                }
                None => out.write_all(piece.as_bytes())?,
            }
        }
        write!(out, "{}", chunk.invalid().escape_ascii())?;
    }
    writeln!(out)
}

pub fn print_json(event: &impl serde::Serialize, out: &mut impl Write) -> io::Result<()> {
    serde_json::to_writer(&mut *out, event)?;
    writeln!(out)
}

fn needs_escape(character: char) -> bool {
    let turns_or_breaks_the_line = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    character.is_control() || character == '\\' || turns_or_breaks_the_line
}

pub fn describe(event: &Event) -> String {
    match event {
        Event::Order(order) => {
            let mut line = Vec::new();
            print_order(order, &mut line).expect("a vector takes any write");
            let line = String::from_utf8_lossy(&line);
            format!(
                "repeat: this order stands, even if you have undone its first copy: {}",
                line.trim_end_matches('\n')
            )
        }
        Event::Live => "live".into(),
        Event::Gap { publisher, from, to } => {
            format!("gap: you may lack node {publisher}'s orders from {from} up to {to}")
        }
        Event::Restart { publisher, next } => format!("restart: node {publisher} goes on at sequence {next}"),
        Event::Abandoned { publisher, from, to } => {
            format!("abandoned: node {publisher} gave up its unconfirmed orders from {from} up to {to}")
        }
        Event::Superseded { publisher, from, to } => {
            format!("superseded: node {publisher}'s orders from {from} up to {to} stand through other nodes")
        }
        Event::Fork { publisher, equivocated: true, .. } => {
            format!(
                "fork: node {publisher} signed two versions of a batch and is barred (--json shows the proof)"
            )
        }
        Event::Fork { publisher, .. } => format!("fork: node {publisher} passed over unconfirmed orders"),
        Event::KeyReplaced { publisher, next, roster } => format!(
            "key replaced: from {next} on, node {publisher} is a new holder, whom roster {roster} installed"
        ),
        Event::Ahead { publisher, next, reached } => format!(
            "ahead: the node has node {publisher}'s orders only up to {reached}, and shows none until it has reached {next}"
        ),
        Event::Silent { publisher, quiet_ms } => {
            format!("silent: nothing from node {publisher} for {quiet_ms} ms")
        }
        Event::Health(health) => format!("health: {}", describe_health(*health)),
        Event::Disconnected { detail } => format!("reconnecting: {detail}"),
        other => format!("{other:?}"),
    }
}

fn describe_health(health: Health) -> String {
    let fairness = match health.fairness {
        Fairness::Surveying => "surveying",
        Fairness::Fair => "fair",
        Fairness::Degraded => "fairness degraded",
    };
    let troubles = [
        (!health.caught_up, ", catching up"),
        (health.cut_off, ", cut off"),
        (!health.confirming, ", not confirming"),
        (!health.disk_ok, ", disk failing"),
        (health.refusal.is_some(), ", refusing orders"),
    ];
    [fairness]
        .into_iter()
        .chain(troubles.into_iter().filter_map(|(holds, words)| holds.then_some(words)))
        .collect()
}
