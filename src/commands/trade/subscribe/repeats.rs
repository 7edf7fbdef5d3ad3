//! The file beside the cursor of `--after`. Plain lines leave out a writer's repeats, and without those a later run
//! could not tell that an abandoned order stands through another node.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use evencast_client::{Cursor, Event, NodeId, Order, json};

/// Each line has a repeat, and the numbers of its other copies.
pub struct Repeats {
    path: PathBuf,
    unsynced: Option<File>,
}

impl Repeats {
    pub fn beside(cursor: &Path) -> Self {
        Self { path: cursor.with_added_extension("repeats"), unsynced: None }
    }

    pub fn recall(&self, cursor: &mut Cursor) -> io::Result<()> {
        let lines = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            lines => lines?,
        };
        // A crash may have cut a line, but only before any later order was printed.
        for (order, others) in lines.split(|&byte| byte == b'\n').filter_map(parse) {
            for copy in others.into_iter().chain([(order.publisher, order.sequence)]) {
                cursor.recall(&order, copy);
            }
        }
        Ok(())
    }

    pub fn add(&mut self, repeat: &Event, others: &[(NodeId, u64)]) -> io::Result<()> {
        let file = self.unsynced.insert(File::options().append(true).create(true).open(&self.path)?);
        file.write_all(format!("\n{}", serde_json::to_string(&(repeat, others))?).as_bytes())
    }

    /// Call it before a later order is printed.
    pub fn sync(&mut self) -> io::Result<()> {
        let Some(file) = self.unsynced.take() else { return Ok(()) };
        file.sync_all()?;
        File::open(self.path.canonicalize()?.parent().expect("a file has a folder"))?.sync_all()
    }
}

fn parse(line: &[u8]) -> Option<(Order, Vec<(NodeId, u64)>)> {
    let (event, others): (serde_json::Value, _) = serde_json::from_slice(line).ok()?;
    let Event::Order(order) = json::decode_event(event.to_string().as_bytes()).ok()?? else { return None };
    Some((order, others))
}
