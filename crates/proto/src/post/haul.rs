//! A batch's untimed way from its owner to the posts. It is erasure-coded, since a loss here would make a
//! whole metro late, and there is no time to ask again.

use bytes::Bytes;
use evencast_types::{Instant, NodeId, WallTime};

use crate::crypto::Suite;
use crate::session::seal::sealed_bytes;
use crate::stream::assembly::Assembly;
use crate::wire::batch::Batch;
use crate::wire::body::{Shape, body_name, seal_shards};
use crate::wire::{BodyKey, Field, Shard};

/// One spare shard, and another for each this many.
const SHARDS_PER_SPARE: usize = 6;
/// At most, beside its shard.
const PART_HEADER_BYTES: usize = 64;

fn shape(batch_bytes: usize) -> Shape {
    let mut shape = Shape::of(batch_bytes).expect("a batch is never empty or oversized");
    shape.total = shape.needed + 1 + shape.needed / SHARDS_PER_SPARE;
    shape
}

/// How many datagrams each post gets, and about how long each is.
pub(crate) fn size(batch_bytes: usize) -> (u32, usize) {
    let shape = shape(batch_bytes);
    (shape.total as u32, sealed_bytes(PART_HEADER_BYTES + batch_bytes.div_ceil(shape.needed)))
}

/// The contents of one datagram each.
pub(crate) fn load<S: Suite>(batch: &Batch, instant: WallTime, key: u128) -> Vec<Bytes> {
    let bytes = batch.bytes();
    let named = BodyKey {
        body: body_name(bytes, key),
        key,
        end: batch.header().end(),
        batch_bytes: bytes.len() as u16,
    };
    let part = |(sealed, index): (Vec<u8>, u8)| {
        let mut out = Vec::with_capacity(sealed.len() + PART_HEADER_BYTES);
        instant.as_nanos().put(&mut out);
        named.put(&mut out);
        index.put(&mut out);
        out.extend(sealed);
        out.into()
    };
    seal_shards::<S>(bytes, shape(bytes.len()), key).into_iter().zip(0..).map(part).collect()
}

/// Returns `owner`'s batch and its instant, with the part that completes it.
pub(crate) fn unload<S: Suite>(
    now: Instant,
    assembly: &mut Assembly<S>,
    owner: NodeId,
    mut part: &[u8],
) -> Option<(Batch, WallTime)> {
    let bytes = &mut part;
    let (instant, key, index) = (u64::get(bytes)?, BodyKey::get(bytes)?, u8::get(bytes)?);
    assembly.handle_key(now, owner, &key);
    let batch = assembly.handle_shard(
        now,
        owner,
        &Shard { publisher: owner, body: key.body, index, sealed: part },
    )?;
    Some((batch, WallTime::from_nanos(instant)))
}
