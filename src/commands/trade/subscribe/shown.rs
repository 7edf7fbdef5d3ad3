//! The orders that an output file holds past the cursor, as after a crash. They are not printed again.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use evencast_client::json::parse_id;
use evencast_client::{Arrival, Event, NodeId, Order, OrderId, Positions, Subscriber};

use super::text::{print_json, print_order};

/// Longer than any line.
const READ_BYTES: u64 = 1 << 20;
/// So many lines in a row that are no orders are of another program's file.
const MOST_OTHER_LINES: usize = 10_000;
const ID_DIGITS: usize = 32;

#[derive(Default)]
pub struct Shown {
    orders: BTreeSet<(NodeId, u64, OrderId)>,
    /// The last line and its offset, if it has no end.
    unended: Option<(u64, Vec<u8>)>,
}

enum Line {
    Order(NodeId, u64, OrderId),
    Abandoned(NodeId, Range<u64>),
}

impl Shown {
    pub fn in_output(file: &File, cursor: &Positions) -> io::Result<Self> {
        let mut shown = Self::default();
        let is_new = |publisher, sequence| cursor.get(&publisher).is_none_or(|&next| next <= sequence);
        let (mut abandoned, mut others) = (Vec::<(NodeId, Range<u64>)>::new(), 0);
        read_back(file, |start, line| {
            if !line.ends_with(b"\n") {
                shown.unended = Some((start, line.to_vec()));
                return Ok(true);
            }
            match parse(&String::from_utf8_lossy(line)) {
                Some(Line::Order(publisher, sequence, _)) if !is_new(publisher, sequence) => {
                    return Ok(false);
                }
                Some(Line::Order(publisher, sequence, id)) => {
                    let stands = !abandoned.iter().any(|it| it.0 == publisher && it.1.contains(&sequence));
                    shown.orders.extend(stands.then_some((publisher, sequence, id)));
                    others = 0;
                }
                Some(Line::Abandoned(publisher, numbers)) => abandoned.push((publisher, numbers)),
                None => others += 1,
            }
            Ok(others < MOST_OTHER_LINES)
        })?;
        Ok(shown)
    }

    pub fn has_unended_line(&self) -> bool {
        self.unended.is_some()
    }

    /// The first order that a subscriber from the cursor gets, and that the file lacks.
    pub async fn first_missing(&self, mut subscriber: Subscriber, is_json: bool) -> Option<Order> {
        loop {
            match subscriber.next().await.ok()? {
                Event::Order(it) if self.orders.contains(&(it.publisher, it.sequence, it.id)) => {}
                Event::Order(order) if is_json || !order.repeat => return Some(order),
                Event::Live | Event::Disconnected { .. } => return None,
                _ => {}
            }
        }
    }

    /// Writes the rest of the last line, if that is of the order `next`. A file that grows shorter would make `tail -f`
    /// start again, so it is cut only where the line would pass for another order, and cannot be finished.
    pub fn end_line(
        &mut self,
        mut out: &File,
        cursor: &Positions,
        next: Option<Order>,
        is_json: bool,
    ) -> io::Result<()> {
        let Some((start, part)) = self.unended.take() else { return Ok(()) };
        // Another program is writing it.
        if out.metadata()?.len() != start + part.len() as u64 {
            return Ok(());
        }
        let arrivals = [Arrival::Replayed, Arrival::OnTime, Arrival::Late, Arrival::Repaired];
        for order in next.iter().flat_map(|order| arrivals.map(|arrival| Order { arrival, ..order.clone() }))
        {
            let (name, mut line) = ((order.publisher, order.sequence, order.id), Vec::new());
            if is_json {
                print_json(&Event::Order(order), &mut line)?;
            } else {
                print_order(&order, &mut line)?;
            }
            if let Some(rest) = line.strip_prefix(&part[..]) {
                self.orders.insert(name);
                return out.write_all(rest);
            }
        }
        if !begins_a_new_order(&String::from_utf8_lossy(&part), cursor) {
            return writeln!(out);
        }
        out.set_len(start)?;
        out.seek(SeekFrom::End(0)).map(drop)
    }

    /// Whether `event` is an order that the file has. One that is abandoned and comes again is printed again.
    pub fn has(&mut self, event: &Event) -> bool {
        match *event {
            Event::Order(ref order) => self.orders.remove(&(order.publisher, order.sequence, order.id)),
            Event::Abandoned { publisher, from, to } => {
                self.orders.retain(|it| it.0 != publisher || !(from..to).contains(&it.1));
                false
            }
            _ => false,
        }
    }
}

/// Visits each line with its offset, the last first, until `visit` gives false.
fn read_back(file: &File, mut visit: impl FnMut(u64, &[u8]) -> io::Result<bool>) -> io::Result<()> {
    let mut end = file.metadata()?.len();
    while end > 0 {
        let (start, read_end) = (end.saturating_sub(READ_BYTES), end);
        let mut bytes = vec![0; (end - start) as usize];
        file.read_exact_at(&mut bytes, start)?;
        for line in bytes.split_inclusive(|&byte| byte == b'\n').rev() {
            let line_start = end - line.len() as u64;
            // It may begin before this read.
            if line_start == start && start > 0 {
                break;
            }
            if !visit(line_start, line)? {
                return Ok(());
            }
            end = line_start;
        }
        if end == read_end {
            break;
        }
    }
    Ok(())
}

/// As a full disk or a power cut leaves one. Any other last line may be somebody else's, or all that is left of an order.
fn begins_a_new_order(part: &str, cursor: &Positions) -> bool {
    if part.starts_with(r#"{"type":"order","publisher":"#) {
        return serde_json::from_str::<serde_json::Value>(part).is_err_and(|error| error.is_eof());
    }
    let is_new = || {
        let mut words = part.splitn(4, ' ');
        let (publisher, sequence) = (NodeId(words.next()?.parse().ok()?), words.next()?.parse().ok()?);
        let id = words.next().filter(|it| it.bytes().all(|digit| digit.is_ascii_hexdigit()))?;
        let is_id_whole = id.len() == ID_DIGITS;
        let may_be_id = is_id_whole || id.len() < ID_DIGITS && words.next().is_none();
        Some(may_be_id && cursor.get(&publisher).map_or(is_id_whole, |&next| next <= sequence))
    };
    is_new() == Some(true)
}

fn parse(line: &str) -> Option<Line> {
    let Ok(event) = serde_json::from_str::<serde_json::Value>(line) else {
        let mut words = line.split(' ');
        let (publisher, sequence) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        return Some(Line::Order(
            NodeId(publisher),
            sequence,
            parse_id(words.next().filter(|it| it.len() == ID_DIGITS)?).ok()?,
        ));
    };
    let (publisher, number) =
        (NodeId(event["publisher"].as_u64()?.try_into().ok()?), |name: &str| event[name].as_u64());
    match event["type"].as_str()? {
        "order" => Some(Line::Order(publisher, number("sequence")?, parse_id(event["id"].as_str()?).ok()?)),
        "abandoned" => Some(Line::Abandoned(publisher, number("from")?..number("to")?)),
        _ => None,
    }
}
