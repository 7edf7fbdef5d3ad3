//! A subscriber's filter by prefix. See `journal/bookmarks.md`.
//!
//! A cursor must still move past the orders that are left out, and count their writers' turns. So a client that keeps one
//! gets **stubs**: orders cut to their first byte, which then match no prefix either.

use std::collections::BTreeMap;

use evencast_client::{Event, Message, Order, Prefixes};
use evencast_types::NodeId;

pub struct Sieve {
    prefixes: Prefixes,
    sends_stubs: bool,
    /// Of each publisher, the stub of its last order, unless that has been sent.
    owed: BTreeMap<NodeId, Order>,
}

impl Sieve {
    pub fn new(prefixes: Prefixes, sends_stubs: bool) -> Self {
        Self { prefixes, sends_stubs, owed: BTreeMap::new() }
    }

    pub fn pass(&mut self, message: Message, mut send: impl FnMut(&Message)) {
        let Message::Event(Event::Order(mut order)) = message else {
            // Any other news may speak of the client's positions.
            self.flush(&mut send);
            return send(&message);
        };
        if !self.prefixes.select(&order.bytes) {
            if !self.sends_stubs {
                return;
            }
            order.bytes.truncate(1);
            if order.conditions.writer.is_none() {
                self.owed.insert(order.publisher, order);
                return;
            }
        }
        self.owed.remove(&order.publisher);
        send(&Message::Event(Event::Order(order)));
    }

    pub fn flush(&mut self, mut send: impl FnMut(&Message)) {
        while let Some((_, stub)) = self.owed.pop_first() {
            send(&Message::Event(Event::Order(stub)));
        }
    }
}
