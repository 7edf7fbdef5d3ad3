//! The orders that a campaign's traders send.

use bytes::Bytes;
use evencast_types::{MAX_ORDER_BYTES, NodeId, OrderId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::record::Ticket;

#[derive(Clone)]
pub struct Order {
    pub ticket: Ticket,
    pub bytes: Bytes,
    /// What its trader does once it is confirmed, and how many milliseconds later.
    pub encore: Option<(Encore, u64)>,
}

#[derive(Clone, Copy)]
pub enum Encore {
    /// Sends it again, as a trader does that crashed before it could note the answer.
    Retry,
    /// Uses its id for other bytes.
    Reuse,
}

impl Order {
    pub fn again(&self, encore: Encore) -> Self {
        let bytes = match encore {
            Encore::Retry => self.bytes.clone(),
            Encore::Reuse => Bytes::from_static(b"other bytes under an old id"),
        };
        Self { ticket: Ticket::new(self.ticket.publisher, self.ticket.id, &bytes), bytes, encore: None }
    }
}

pub struct Workload {
    rng: ChaCha8Rng,
    publishers: Vec<NodeId>,
    next_id: u128,
}

impl Workload {
    /// Ids count up from `first_id`.
    pub fn new(seed: u64, publishers: Vec<NodeId>, first_id: u128) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), publishers, next_id: first_id }
    }

    /// The first publishers get the most, and the last ones are often quiet.
    pub fn draw(&mut self) -> Order {
        let place = self.rng.random::<f64>().powi(2) * self.publishers.len() as f64;
        let mut order = self.draw_for(self.publishers[place as usize]);
        let encore = match self.rng.random_range(0..100) {
            0..4 => Some(Encore::Retry),
            4 => Some(Encore::Reuse),
            _ => None,
        };
        order.encore = encore.map(|encore| (encore, self.rng.random_range(0..8_000)));
        order
    }

    pub fn draw_for(&mut self, publisher: NodeId) -> Order {
        let length = match self.rng.random_range(0..200) {
            0 => 0,
            1 => MAX_ORDER_BYTES,
            2..4 => self.rng.random_range(1..MAX_ORDER_BYTES),
            _ => self.rng.random_range(100..=250),
        };
        let mut bytes = vec![0; length];
        self.rng.fill(&mut bytes[..]);
        self.next_id += 1;
        Order {
            ticket: Ticket::new(publisher, OrderId(self.next_id), &bytes),
            bytes: bytes.into(),
            encore: None,
        }
    }
}
