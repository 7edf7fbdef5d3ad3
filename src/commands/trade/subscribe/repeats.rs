//! The file beside the cursor of `--after`. Plain lines leave out repeats and abandonments. Without those a later
//! run could not tell that an abandoned order stands through another node, or that it has come again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use evencast_client::{Cursor, Event, NodeId, json};

use super::handled::Handled;

/// Each line has such an event, and the numbers of the other copies if it is a writer's order.
pub struct Repeats {
    path: PathBuf,
    unsynced: Option<File>,
}

impl Repeats {
    pub fn beside(cursor: &Path) -> Self {
        Self { path: cursor.with_added_extension("repeats"), unsynced: None }
    }

    pub fn recall(&self, cursor: &mut Cursor, handled: &mut Handled) -> io::Result<()> {
        let lines = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            lines => lines?,
        };
        let positions = cursor.positions();
        // A crash may have cut a line, but only before any later order was printed.
        for (event, others) in lines.split(|&byte| byte == b'\n').filter_map(parse) {
            match event {
                Event::Order(order) if order.conditions.writer.is_some() => {
                    for copy in others.into_iter().chain([(order.publisher, order.sequence)]) {
                        cursor.recall(&order, copy);
                    }
                }
                Event::Order(order) if Some(&order.sequence) < positions.get(&order.publisher) => {
                    handled.pass_repeat(order)
                }
                Event::Order(_) => {}
                mut abandonment => handled.admit(&mut abandonment),
            }
        }
        Ok(())
    }

    /// Call it before each event is printed.
    pub fn keep(&mut self, event: &Event, cursor: &Cursor) -> io::Result<()> {
        match event {
            Event::Order(order) if !order.repeat => self.sync(),
            Event::Order(order) => match cursor.other_copies(order) {
                others if others.is_empty() && order.conditions.writer.is_some() => Ok(()),
                others => self.add(event, &others),
            },
            Event::Abandoned { .. } => self.add(event, &[]),
            _ => Ok(()),
        }
    }

    fn add(&mut self, event: &Event, others: &[(NodeId, u64)]) -> io::Result<()> {
        let file = self.unsynced.insert(File::options().append(true).create(true).open(&self.path)?);
        file.write_all(format!("\n{}", serde_json::to_string(&(event, others))?).as_bytes())
    }

    fn sync(&mut self) -> io::Result<()> {
        let Some(file) = self.unsynced.take() else { return Ok(()) };
        file.sync_all()?;
        File::open(self.path.canonicalize()?.parent().expect("a file has a folder"))?.sync_all()
    }
}

fn parse(line: &[u8]) -> Option<(Event, Vec<(NodeId, u64)>)> {
    let (event, others): (serde_json::Value, _) = serde_json::from_slice(line).ok()?;
    Some((json::decode_event(event.to_string().as_bytes()).ok()??, others))
}

#[cfg(test)]
mod tests {
    use evencast_client::{Act, Positions, WriterTag};

    use super::super::lines::pass_handled;
    use super::*;

    fn order(sequence: u64) -> Event {
        let line = serde_json::json!({
            "type": "order", "publisher": 1, "sequence": sequence, "id": "7", "text": "buy",
            "instant_ns": 0, "arrived_ns": 0, "arrival": "on_time",
        });
        json::decode_event(line.to_string().as_bytes()).unwrap().unwrap()
    }

    #[test]
    fn a_retried_order_is_a_repeat_in_each_run_that_reads_it_and_its_id_is_then_free() {
        let dir = tempfile::tempdir().unwrap();
        let run = |lines: &[(u64, u128)], events: Vec<Event>| {
            let (path, mut repeats) =
                (dir.path().join("handled"), Repeats::beside(&dir.path().join("cursor")));
            let lines = lines.iter().map(|(sequence, id)| format!("1 {sequence} {id:032x} on_time +0us buy"));
            fs::write(&path, Vec::from_iter(lines).join("\n")).unwrap();
            let (mut cursor, mut handled) = Default::default();
            pass_handled(&path, &mut cursor, &mut handled).unwrap();
            repeats.recall(&mut cursor, &mut handled).unwrap();
            events.into_iter().any(|mut event| {
                cursor.admit(&mut event);
                handled.admit(&mut event);
                repeats.keep(&event, &cursor).unwrap();
                matches!(event, Event::Order(it) if it.repeat)
            })
        };
        let abandoned = || Event::Abandoned { publisher: NodeId(1), from: 0, to: 1 };
        assert!(run(&[(0, 7)], vec![abandoned(), order(101)]));
        assert!(run(&[(0, 7)], vec![abandoned(), order(101)]));
        assert!(run(&[(0, 7), (100, 8)], vec![order(101)]));
        assert!(!run(&[(0, 7), (100, 8), (102, 9)], vec![order(103)]));
    }

    #[test]
    #[should_panic(expected = "open bug 116.2")]
    fn a_later_run_withdraws_a_writers_order_with_its_last_copy() {
        let (dir, [one, two], mut repeat) = (tempfile::tempdir().unwrap(), [1, 2].map(NodeId), order(0));
        let Event::Order(copy) = &mut repeat else { unreachable!() };
        let tag = WriterTag { name: "m".parse().unwrap(), act: Act::Write { number: 9, turn: 1 } };
        (copy.publisher, copy.firm, copy.conditions.writer) = (two, Some(one), Some(tag));
        let mut repeats = Repeats::beside(&dir.path().join("cursor"));
        let mut cursor = Cursor::from(Positions::from([(one, 101), (two, 2)]));
        repeats.add(&repeat, &[(one, 0)]).unwrap();
        repeats.keep(&Event::Superseded { publisher: one, from: 0, to: 1 }, &cursor).unwrap();
        repeats.recall(&mut cursor, &mut Handled::default()).unwrap();
        let withdrawal = Event::Abandoned { publisher: two, from: 0, to: 2 };
        assert_eq!(cursor.divide(two, 0, 2), [withdrawal], "open bug 116.2");
    }
}
