//! `lost-opening`: one colluder offers the clerks an opening beside its own chain, and a batch that builds on it. It does so
//! once. No node logs an offer, so it is not barred.

use std::time::Duration;

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::wire::{Frame, Piece};
use evencast_proto::{Output, SecretKey, Suite};
use evencast_types::{OrderId, Roster};

/// `own` is the batch that its node is sending.
pub(super) fn offer<S: Suite>(
    own: &Batch,
    (secret, roster): (&SecretKey, &Roster),
    out: &mut Vec<Output<S>>,
) {
    let (own, clerks) = (*own.header(), roster.clerks());
    let sign = |previous: Place, skipped: u64, orders: u8, later_ms: u64| {
        let mut draft = Draft::default();
        (0..orders)
            .for_each(|nth| draft.push(OrderId(u128::from(previous.end.0) << 8 | u128::from(nth)), &[]));
        let instant = own.instant + Duration::from_millis(later_ms);
        let header = Header { previous, first: previous.end + skipped, count: 0, instant, ..own };
        draft.sign::<S>(header, secret, roster.name())
    };
    // They are dated later than its node's batch, which therefore wins.
    let parent = sign(own.previous, 1 << 30, 0, 300);
    let child = sign(parent.receipt().place(), 0, 1, 300);
    let frames: Vec<u8> = [&parent, &child]
        .into_iter()
        .flat_map(Piece::cut)
        .flat_map(|piece| Frame::Offer { piece }.to_bytes())
        .collect();
    let others = clerks.iter().filter(|&&id| id != own.publisher);
    out.extend(others.map(|&to| Output::Frames { to, frames: frames.clone().into() }));
}
