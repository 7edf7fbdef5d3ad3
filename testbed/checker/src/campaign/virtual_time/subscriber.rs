//! A subscriber in virtual time: the node's real feed and the library's real cursor, with no socket between.

use std::ops::ControlFlow;

use evencast_api::{Feed, client_health};
use evencast_client::{Cursor, Health};
use evencast_proto::{Record, Store};
use evencast_types::{NodeId, Sequence};

use super::{Log, Nodes, Saving};
use crate::record::{Fact, Sight};

struct Connection {
    feed: Feed,
    records_read: usize,
    has_replayed: bool,
    health: Option<Health>,
}

pub(super) struct Subscriber {
    number: u32,
    pub node: NodeId,
    has_moved: bool,
    cursor: Cursor,
    connection: Option<Connection>,
}

impl Subscriber {
    /// It reads from the beginning.
    pub fn new(number: u32, node: NodeId) -> Self {
        Self { number, node, has_moved: true, cursor: Cursor::default(), connection: None }
    }

    pub fn move_to(&mut self, node: NodeId) {
        (self.node, self.has_moved, self.connection) = (node, true, None);
    }

    /// The next process has only what this one saved.
    pub fn restart(&mut self, saving: Saving) {
        let saved = match saving {
            Saving::Whole => self.cursor.save(),
            Saving::Brief => self.cursor.save_brief(),
            Saving::Positions => Cursor::unread_before(self.cursor.positions()).save(),
        };
        self.cursor = Cursor::load(&saved).expect("a saved cursor opens");
    }

    pub fn disconnect(&mut self, from: NodeId, log: &mut Log) {
        if self.node == from && self.connection.take().is_some() {
            log.add(Fact::Subscriber(self.number, Sight::Disconnected));
        }
    }

    pub fn read(&mut self, nodes: &Nodes, log: &mut Log) {
        let Self { number, node, has_moved, cursor, connection } = self;
        let mut see = |sight| log.add(Fact::Subscriber(*number, sight));
        if std::mem::take(has_moved) {
            see(Sight::Subscribed { node: *node, cursor: cursor.positions() });
        }
        let Some(core) = nodes.core(*node).filter(|_| nodes.is_running(*node)) else { return };
        let open = connection.get_or_insert_with(|| Connection {
            feed: Feed::new(cursor.positions()),
            records_read: 0,
            has_replayed: false,
            health: None,
        });
        let health = client_health(core.health());
        if open.health.replace(health) != Some(health) {
            see(Sight::Health(health));
        }
        let disk = nodes.disk(*node);
        // A replay waits at what cannot be read. Live records are in memory.
        if !open.has_replayed && !disk.is_whole() {
            return;
        }
        let is_replay = !std::mem::replace(&mut open.has_replayed, true);
        let batch_after = |publisher, end: Sequence| {
            let mut first = None;
            disk.read(publisher, end, &mut |batch| {
                first = Some(batch);
                ControlFlow::Break(())
            })
            .ok()
            .and(first)
        };
        let records = disk.records();
        let mut must_resubscribe = false;
        for record in &records[std::mem::replace(&mut open.records_read, records.len())..] {
            if matches!(record, Record::Batch { batch, .. } if disk.has_lost(batch)) {
                continue;
            }
            let mut show = |mut event| {
                if !must_resubscribe && cursor.admit(&mut event) {
                    let is_promised = |sight: &Sight| !sight.publisher().is_some_and(|it| nodes.colludes(it));
                    Sight::of(&event).into_iter().filter(is_promised).for_each(&mut see);
                    must_resubscribe = cursor.must_resubscribe();
                }
            };
            open.feed.check_gap(record, |publisher, next| disk.jump_over(publisher, next), &mut show);
            if is_replay { open.feed.replay(record, batch_after, show) } else { open.feed.step(record, show) }
        }
        if must_resubscribe {
            *connection = None;
        }
    }
}
