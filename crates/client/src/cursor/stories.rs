//! Plays `fixtures/copies.txt`, as the Python package's tests do.

use std::time::Duration;

use serde_json::{Value, json};

use crate::publisher::RENEWAL;
use crate::{Cursor, Event, Health, NodeId, Order, WallTime, json};

fn admit(cursor: &mut Cursor, mut event: Event) -> Event {
    assert!(cursor.admit(&mut event));
    *cursor = Cursor::load(&cursor.save_brief()).unwrap();
    event
}

fn order(words: &[&str], number: impl Fn(usize) -> u64) -> Event {
    let time = WallTime::ZERO + Duration::from_secs(number(6));
    let id = if words[8] == "renewal" { RENEWAL.0 as u64 } else { number(4) << 40 | 0x13_ec1d_7412 };
    let order = json!({
        "type": "order", "publisher": number(1), "sequence": number(2), "id": format!("{id:x}"),
        "instant_ns": time, "arrived_ns": time, "arrival": "on_time",
        "writer": {"name": "m", "number": number(3), "turn": number(5)},
        "text": if ["renewal", "stale"].contains(&words[8]) { "" } else { words[8] },
        "firm": (words[9] != "?").then(|| number(9)), "other_firms": Vec::from_iter((10..words.len()).map(&number)),
    });
    json::decode_event(order.to_string().as_bytes()).unwrap().unwrap()
}

fn play(cursor: &mut Cursor, words: &[&str], round: u64) -> String {
    let number = |at: usize| {
        let (first, step) = words[at].split_once('+').unwrap_or((words[at], "0"));
        first.parse::<u64>().unwrap() + round * step.parse::<u64>().unwrap()
    };
    let (publisher, saved) = (|| NodeId(number(1) as u16), cursor.save_brief().parse::<Value>().unwrap());
    let tell = |cursor: &mut Cursor, events: Vec<Event>| {
        let told = events.into_iter().map(|it| json!(admit(cursor, it)));
        Vec::from_iter(
            told.map(|it| ["type", "publisher", "from", "to"].map(|key| it[key].to_string()).join(" ")),
        )
    };
    match words[0] {
        "order" => {
            let shown = admit(cursor, order(words, number));
            cursor.confirm(&[(publisher(), number(7))].into());
            if matches!(shown, Event::Order(Order { repeat: true, .. })) { "repeat" } else { "new" }.into()
        }
        "abandoned" => {
            let parts = cursor.divide(publisher(), number(2), number(3));
            let (parts, orphans) = (tell(cursor, parts), cursor.orphans());
            [parts, tell(cursor, orphans)].concat().join(", ").replace('"', "")
        }
        "told" => {
            let line = json!({"type": words[1], "publisher": number(2), "from": number(3), "to": number(4)});
            admit(cursor, json::decode_event(line.to_string().as_bytes()).unwrap().unwrap());
            String::new()
        }
        "restart" => {
            admit(cursor, Event::Restart { publisher: publisher(), next: number(2) });
            String::new()
        }
        "load" => {
            *cursor = Cursor::load(words[1]).unwrap();
            String::new()
        }
        "level" => String::new(),
        "position" => cursor.positions()[&publisher()].to_string(),
        "writers" => saved["writers"]["1"].as_array().unwrap().len().to_string(),
        "saved" => {
            let mut part = saved[words[1]].clone();
            part.sort_all_objects();
            part.to_string()
        }
        other => panic!("no step is called {other}"),
    }
}

#[test]
fn every_story_of_a_writers_copies_ends_as_written() {
    for story in include_str!("../../fixtures/copies.txt").split("\n\n") {
        let (mut cursor, mut is_level) = (Cursor::default(), false);
        for line in story.lines().filter(|it| !it.starts_with('#')) {
            let (step, expected) = line.split_once(" => ").unwrap_or((line, ""));
            let (rounds, step) = step.split_once("x ").unwrap_or(("1", step));
            is_level |= step == "level";
            for round in 0..rounds.parse().unwrap() {
                cursor.admit(&mut Event::Health(Health { caught_up: is_level, ..Health::GOOD }));
                assert_eq!(play(&mut cursor, &Vec::from_iter(step.split(' ')), round), expected, "{line}");
            }
        }
    }
}
