//! The frames of the latest batches, so that subscribers share the cost of encoding them.

use std::hash::BuildHasher;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use evencast_client::{Event, Message};
use evencast_proto::batch::Batch;
use evencast_types::{Arrival, WallTime};
use rustc_hash::FxBuildHasher;

use crate::feed;
use crate::wire::Wire;

/// For each encoding.
const SLOTS: usize = 128;

#[derive(Default)]
struct Slot {
    source: Option<(Batch, WallTime, Arrival)>,
    frames: Vec<u8>,
}

/// No thread waits for a slot: one that finds it busy encodes the batch itself.
pub struct Encoded {
    slots: [[RwLock<Slot>; 3]; SLOTS],
    /// A lone subscriber has nobody to share with.
    is_lone: AtomicBool,
}

impl Default for Encoded {
    fn default() -> Self {
        Self { slots: std::array::from_fn(|_| Default::default()), is_lone: false.into() }
    }
}

impl Encoded {
    pub fn set_subscribers(&self, count: usize) {
        self.is_lone.store(count == 1, Relaxed);
    }

    /// Sends every order of the batch.
    pub fn send(
        &self,
        wire: &mut Wire,
        batch: Batch,
        arrived: WallTime,
        arrival: Arrival,
        complete: impl Fn(Event) -> Event,
    ) {
        let encode = |wire: &mut Wire| {
            feed::orders(&batch, arrived, arrival)
                .for_each(|order| wire.send(&Message::Event(complete(Event::Order(order)))));
        };
        if self.is_lone.load(Relaxed) {
            return encode(wire);
        }
        let place = FxBuildHasher.hash_one((batch.header().publisher, batch.header().first));
        let slot = &self.slots[place as usize % SLOTS]
            [if wire.is_websocket() { 2 } else { usize::from(wire.takes_hashes) }];
        // Two batches can have one header. They cannot have one address while the slot holds the first.
        let is_source = |source: &(Batch, WallTime, Arrival)| {
            std::ptr::eq(&source.0.bytes()[..], &batch.bytes()[..])
                && (source.1, source.2) == (arrived, arrival)
        };
        if let Ok(slot) = slot.try_read()
            && slot.source.as_ref().is_some_and(is_source)
        {
            return wire.buffers.output.extend_from_slice(&slot.frames);
        }
        let start = wire.buffers.output.len();
        encode(wire);
        if let Ok(mut slot) = slot.try_write() {
            wire.buffers.output[start..].clone_into(&mut slot.frames);
            slot.source = Some((batch, arrived, arrival));
        }
    }
}

#[cfg(test)]
mod tests {
    use evencast_proto::batch::{Draft, Header, Place};
    use evencast_proto::crypto::{Production, SecretKey};
    use evencast_types::{NodeId, OrderId, Sequence};

    use super::*;

    #[test]
    fn frames_are_shared_only_for_the_same_batch_and_arrival() {
        let [buy, sell] = [b"buy ", b"sell"].map(|order| {
            let (mut draft, previous) = (Draft::default(), Place::default());
            draft.push(OrderId(1), order);
            let header = Header {
                publisher: NodeId(1),
                previous,
                first: Sequence::ZERO,
                count: 0,
                instant: WallTime::ZERO,
            };
            draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test")
        });
        let (shared, [on_time, late]) = (Encoded::default(), [Arrival::OnTime, Arrival::Late]);
        let cases = [
            (&buy, 1, on_time),
            (&buy, 1, on_time),
            (&sell, 1, on_time),
            (&sell, 2, on_time),
            (&sell, 2, late),
        ];
        for (batch, arrived_ns, arrival) in cases {
            let [through_shared, alone] = [&shared, &Encoded::default()].map(|encoded| {
                let mut wire = Wire::default();
                encoded.send(&mut wire, batch.clone(), WallTime::from_nanos(arrived_ns), arrival, |it| it);
                wire.buffers.output
            });
            assert!(alone.ends_with(batch.orders().next().unwrap().bytes));
            assert_eq!(through_shared, alone);
        }
    }
}
