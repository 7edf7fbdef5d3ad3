//! The orders among the plain lines of `--after`, which tell a cursor nothing but their numbers.

use std::collections::{BTreeMap, HashMap, HashSet};

use evencast_client::{Event, NodeId, Order, OrderId, is_a_writers};
use evencast_proto::MAX_UNCONFIRMED;

use super::text::print_text;

#[derive(Default)]
pub struct Handled {
    of_writers: HashMap<blake3::Hash, (NodeId, u64)>,
    /// Each publisher's latest other orders, by number.
    recent: HashMap<NodeId, BTreeMap<u64, blake3::Hash>>,
    /// Those that have been abandoned. A retry would bring them again.
    abandoned: HashSet<(NodeId, blake3::Hash)>,
}

impl Handled {
    pub fn add(&mut self, (publisher, sequence): (NodeId, u64), id: OrderId, text: &[u8]) {
        if is_a_writers(id) {
            self.of_writers.insert(hash(id, text), (publisher, sequence));
            return;
        }
        let recent = self.recent.entry(publisher).or_default();
        recent.insert(sequence, hash(id, text));
        if recent.len() as u64 > 2 * MAX_UNCONFIRMED {
            recent.pop_first();
        }
    }

    /// The publisher and number of the line that has a writer's order.
    pub fn copy_of(&self, order: &Order) -> Option<(NodeId, u64)> {
        let may_have_it = !self.of_writers.is_empty() && is_a_writers(order.id);
        may_have_it.then(|| self.of_writers.get(&hash(order.id, &text_of(order))).copied())?
    }

    /// Marks an abandoned order that stands again as a repeat.
    pub fn admit(&mut self, event: &mut Event) {
        match *event {
            Event::Abandoned { publisher, from, to } => {
                let lost = self.recent.entry(publisher).or_default().extract_if(from..to, |_, _| true);
                self.abandoned.extend(lost.map(|(_, hash)| (publisher, hash)));
            }
            Event::Order(ref mut order) if !self.abandoned.is_empty() => {
                order.repeat |= self.abandoned.remove(&(order.publisher, hash(order.id, &text_of(order))));
            }
            _ => {}
        }
    }

    /// An earlier run has passed this repeat, which can be abandoned in its turn.
    pub fn pass_repeat(&mut self, order: Order) {
        self.add((order.publisher, order.sequence), order.id, &text_of(&order));
        self.admit(&mut Event::Order(order));
    }
}

fn text_of(order: &Order) -> Vec<u8> {
    let mut text = Vec::new();
    print_text(order, &mut text).expect("a vector takes any write");
    text
}

/// A shell's `read` trims a line.
fn hash(id: OrderId, text: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(&id.0.to_le_bytes()).update(text.trim_ascii()).finalize()
}
