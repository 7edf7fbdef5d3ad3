//! Batches, their receipts and fork proofs.
#![no_main]

use bytes::Bytes;
use evencast_proto::batch::{Batch, Receipt};
use evencast_proto::fork::{Fork, ForkKind};
use evencast_types::Sequence;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(batch) = Batch::decode(Bytes::copy_from_slice(bytes)) {
        let header = batch.header();
        assert!(batch.orders().map(|order| order.sequence.0).eq(header.first.0..header.end().0));
        assert!(header.previous.end < header.end() && header.end() < Sequence::LIMIT);
        let mut encoded = Vec::new();
        batch.receipt().encode(&mut encoded);
        assert_eq!(Receipt::decode(&mut &encoded[..]), Some(batch.receipt()));
    }
    if let Some(fork) = Fork::decode(&mut &bytes[..]) {
        let [lower, upper] = fork.receipts();
        assert!(lower.hash() != upper.hash() && upper.header.previous != lower.place());
        if let ForkKind::Abandoned { resumed_at } = fork.kind() {
            assert!(resumed_at > lower.header.end());
        }
    }
});
