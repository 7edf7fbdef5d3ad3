//! The publishers' chains of batches.

use evencast_proto::SecretKey;
use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::notice::Notice;
use evencast_tape::Hash;
use evencast_types::{NodeId, OrderId, WallTime};

use crate::suite::Switched;

const ORDER_BYTES: usize = 175;

pub struct Sent {
    pub batch: Batch,
    pub place: Place,
    pub seal: Hash,
    /// When it can first be read, in ms of the run.
    pub lands: u64,
}

pub struct Publisher {
    pub id: NodeId,
    pub key: SecretKey,
    pub chain: Vec<Sent>,
    /// Orders that wait for the next batch, and when that may be signed.
    pub waiting: usize,
    pub free_at: u64,
}

impl Publisher {
    pub fn new(id: NodeId, key: SecretKey) -> Self {
        Self { id, key, chain: Vec::new(), waiting: 0, free_at: 0 }
    }

    pub fn sign(&mut self, venue: &str, instant: WallTime, lands: u64) -> &Sent {
        let mut draft = Draft::default();
        while self.waiting > 0 && draft.has_room(&[0; ORDER_BYTES]) {
            draft.push(OrderId(lands.into()), &[0; ORDER_BYTES]);
            self.waiting -= 1;
        }
        let previous = self.chain.last().map_or_else(Place::default, |it| it.place);
        let first = previous.end + if self.chain.is_empty() { 1 << 20 } else { 0 };
        let header = Header { publisher: self.id, previous, first, count: 0, instant };
        let batch = draft.sign::<Switched>(header, &self.key, venue);
        let receipt = batch.receipt();
        self.chain.push(Sent { batch, place: receipt.place(), seal: Notice::seal_of(&receipt), lands });
        &self.chain[self.chain.len() - 1]
    }
}
