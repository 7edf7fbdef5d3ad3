//! The orders that an output file holds past the cursor, as after a crash. They are not printed again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use evencast_client::json::parse_id;
use evencast_client::{Arrival, Cursor, Event, NodeId, Order, OrderId, Positions, Subscriber};

use super::text::{print_json, print_order};

/// Longer than any line.
const READ_BYTES: u64 = 1 << 20;
const ID_DIGITS: usize = 32;

#[derive(Default)]
pub struct Shown {
    orders: BTreeMap<(NodeId, u64, OrderId), LastLine>,
    /// The last line and its offset, if it has no end.
    unended: Option<(u64, Vec<u8>)>,
    /// Orders that the file abandons, and that have come again. Only their publisher's next event says whether this is
    /// the same story, or they stand again.
    withheld: BTreeMap<NodeId, Vec<Order>>,
    /// The file, and the cursor that this run began with. After a crash, only the file remembers what precedes that.
    earlier: Option<(File, Positions)>,
    /// How far each publisher's events have come.
    positions: Positions,
    /// Orders of earlier runs that have been abandoned since, each with its [`text_hash`].
    abandoned_earlier: BTreeSet<(NodeId, OrderId, u64)>,
    /// Each with whether the file has it.
    judged: VecDeque<(Event, bool)>,
}

struct LastLine {
    start_bytes: u64,
    text_hash: Option<u64>,
    is_abandoned: bool,
}

/// Where the orders of a [`Shown`] lie, in the file and in their streams.
pub struct Extent {
    start_bytes: Option<u64>,
    ends: Positions,
}

impl Extent {
    /// How far the next run must read back, until `cursor` has passed them all. A node may give them in another sequence
    /// than the file has, so a line that the cursor has passed can follow one that it has not.
    pub fn start_bytes(&self, cursor: &Cursor) -> Option<u64> {
        let (start_bytes, positions) = (self.start_bytes?, cursor.positions());
        self.ends.iter().any(|(publisher, end)| positions.get(publisher) < Some(end)).then_some(start_bytes)
    }
}

enum Line {
    Order(NodeId, u64, OrderId, Option<u64>),
    Abandoned(NodeId, Range<u64>),
}

impl Shown {
    /// It reads back to the last order that the cursor has passed, and at least to the offset `read_back_to`.
    pub fn in_output(file: &File, cursor: &Positions, read_back_to: Option<u64>) -> io::Result<Self> {
        let mut shown = Self {
            earlier: Some((file.try_clone()?, cursor.clone())),
            positions: cursor.clone(),
            ..Self::default()
        };
        let mut abandoned = Vec::<(NodeId, Range<u64>)>::new();
        let is_new = |publisher, sequence| cursor.get(&publisher).is_none_or(|&next| next <= sequence);
        read_back(file, |start, line| {
            if !line.ends_with(b"\n") {
                shown.unended = Some((start, line.to_vec()));
                return true;
            }
            match parse(line) {
                Some(Line::Order(publisher, sequence, ..)) if !is_new(publisher, sequence) => {
                    return read_back_to.is_some_and(|offset| offset < start);
                }
                Some(Line::Order(publisher, sequence, id, text_hash)) => {
                    let is_abandoned =
                        abandoned.iter().any(|it| it.0 == publisher && it.1.contains(&sequence));
                    let line = LastLine { start_bytes: start, text_hash, is_abandoned };
                    shown.orders.entry((publisher, sequence, id)).or_insert(line);
                }
                Some(Line::Abandoned(publisher, numbers)) => abandoned.push((publisher, numbers)),
                None => {}
            }
            true
        })?;
        Ok(shown)
    }

    pub fn extent(&self) -> Extent {
        let mut ends = Positions::new();
        ends.extend(
            self.orders.keys().map(|&(publisher, sequence, _)| (publisher, sequence.saturating_add(1))),
        );
        Extent { start_bytes: self.orders.values().map(|it| it.start_bytes).min(), ends }
    }

    /// A line that was cut, and then ended by something else, is not its order's.
    fn line_of(&self, order: &Order) -> Option<&LastLine> {
        let line = self.orders.get(&(order.publisher, order.sequence, order.id))?;
        line.text_hash.is_none_or(|it| it == text_hash_of(order)).then_some(line)
    }

    pub fn has_unended_line(&self) -> bool {
        self.unended.is_some()
    }

    /// The first order that a subscriber from the cursor gets, and that the file lacks.
    pub async fn first_missing(&self, mut subscriber: Subscriber, is_json: bool) -> Option<Order> {
        loop {
            match subscriber.next().await.ok()? {
                Event::Order(order) if self.line_of(&order).is_some() => {}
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
                self.orders
                    .insert(name, LastLine { start_bytes: start, text_hash: None, is_abandoned: false });
                return out.write_all(rest);
            }
        }
        if !begins_a_new_order(&String::from_utf8_lossy(&part), cursor) {
            if let Some(Line::Order(publisher, sequence, id, text_hash)) = parse(&part) {
                let line = LastLine { start_bytes: start, text_hash, is_abandoned: false };
                self.orders.insert((publisher, sequence, id), line);
            }
            return writeln!(out);
        }
        out.set_len(start)?;
        out.seek(SeekFrom::End(0)).map(drop)
    }

    /// The next event to print, or to pass if the file has it.
    pub fn poll_event(&mut self) -> Option<(Event, bool)> {
        self.judged.pop_front()
    }

    pub fn handle_event(&mut self, mut event: Event) -> io::Result<()> {
        self.follow(&event);
        let is_shown = match event {
            Event::Order(order) if self.line_of(&order).is_some_and(|it| it.is_abandoned) => {
                self.withheld.entry(order.publisher).or_default().push(order);
                return Ok(());
            }
            Event::Order(ref mut order) => {
                order.repeat |= !self.abandoned_earlier.is_empty()
                    && self.abandoned_earlier.remove(&(order.publisher, order.id, text_hash_of(order)));
                self.release(order.publisher, 0..0);
                self.line_of(order).is_some()
            }
            Event::Gap { publisher, .. }
            | Event::Restart { publisher, .. }
            | Event::KeyReplaced { publisher, .. } => self.release(publisher, 0..0),
            // If they come again after this, they are printed again.
            Event::Abandoned { publisher, from, to } => {
                self.orders.retain(|it, _| it.0 != publisher || !(from..to).contains(&it.1));
                self.recall(publisher, from..to)?;
                self.release(publisher, from..to)
            }
            Event::Live => {
                self.orders.retain(|_, line| !line.is_abandoned);
                Vec::from_iter(self.withheld.keys().copied())
                    .into_iter()
                    .for_each(|it| _ = self.release(it, 0..0));
                false
            }
            _ => false,
        };
        self.judged.push_back((event, is_shown));
        Ok(())
    }

    /// A replay leaves out what was given up, so the file's orders that a restart passes over are abandoned too.
    fn follow(&mut self, event: &Event) {
        let (publisher, next) = match *event {
            Event::Order(Order { publisher, sequence, .. }) => (publisher, sequence.saturating_add(1)),
            Event::Gap { publisher, to: next, .. }
            | Event::Abandoned { publisher, from: next, .. }
            | Event::Restart { publisher, next } => (publisher, next),
            _ => return,
        };
        let from = self.positions.insert(publisher, next).unwrap_or(0);
        if matches!(event, Event::Restart { .. }) && from < next {
            let passed = self.orders.range((publisher, from, OrderId(0))..(publisher, next, OrderId(0)));
            self.abandoned_earlier
                .extend(passed.filter_map(|(it, line)| Some((publisher, it.2, line.text_hash?))));
        }
    }

    /// Looks up the `abandoned` orders that an earlier run printed as plain lines.
    fn recall(&mut self, publisher: NodeId, abandoned: Range<u64>) -> io::Result<()> {
        let earlier = self.earlier.as_ref().filter(|it| it.1.get(&publisher) > Some(&abandoned.start));
        let Some((file, _)) = earlier else { return Ok(()) };
        read_back(file, |_, line| match parse(line) {
            Some(Line::Order(of, sequence, id, text_hash)) if of == publisher => {
                let text_hash = text_hash.filter(|_| abandoned.contains(&sequence));
                self.abandoned_earlier.extend(text_hash.map(|it| (publisher, id, it)));
                sequence > abandoned.start
            }
            _ => true,
        })
    }

    /// The withheld orders stand again, but for the `abandoned` ones. True if the file has told of all those.
    fn release(&mut self, publisher: NodeId, abandoned: Range<u64>) -> bool {
        let orders = self.withheld.remove(&publisher).unwrap_or_default();
        let is_told =
            !abandoned.is_empty() && orders.first().is_some_and(|it| it.sequence <= abandoned.start);
        for order in orders {
            let is_shown = abandoned.contains(&order.sequence);
            self.judged.push_back((Event::Order(order), is_shown));
        }
        is_told
    }
}

/// Visits each line with its offset, the last first, until `visit` gives false.
fn read_back(file: &File, mut visit: impl FnMut(u64, &[u8]) -> bool) -> io::Result<()> {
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
            if !visit(line_start, line) {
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

/// As a power cut leaves one. Any other last line may be somebody else's, or all that is left of an order.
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

/// Of the part of a plain line that is the same whenever its order is printed. A line of JSON needs none, since it has an
/// end mark.
fn text_hash(line: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    line.strip_suffix(b"\n")
        .unwrap_or(line)
        .splitn(6, |&byte| byte == b' ')
        .skip(5)
        .for_each(|text| hasher.write(text));
    hasher.finish()
}

fn text_hash_of(order: &Order) -> u64 {
    let mut line = Vec::new();
    print_order(order, &mut line).expect("a vector takes any bytes");
    text_hash(&line)
}

fn parse(line: &[u8]) -> Option<Line> {
    let Ok(event) = serde_json::from_slice::<serde_json::Value>(line) else {
        let mut words = line.split(|&byte| byte == b' ').map_while(|word| str::from_utf8(word).ok());
        let (publisher, sequence) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        return Some(Line::Order(
            NodeId(publisher),
            sequence,
            parse_id(words.next().filter(|it| it.len() == ID_DIGITS)?).ok()?,
            Some(text_hash(line)),
        ));
    };
    let (publisher, number) =
        (NodeId(event["publisher"].as_u64()?.try_into().ok()?), |name: &str| event[name].as_u64());
    match event["type"].as_str()? {
        "order" => {
            Some(Line::Order(publisher, number("sequence")?, parse_id(event["id"].as_str()?).ok()?, None))
        }
        "abandoned" => Some(Line::Abandoned(publisher, number("from")?..number("to")?)),
        _ => None,
    }
}
