//! A batch's untimed way from its owner to the posts. It is erasure-coded, since a loss here would make a
//! whole metro late, and there is no time to ask again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Now, WallTime};

use super::BEAT;
use crate::crypto::Suite;
use crate::publish::burst::{Burst, BurstId, Departure, Links, Payload};
use crate::publish::calendar::{slot_at_or_after, slot_start};
use crate::publish::planner::Planner;
use crate::session::seal::sealed_bytes;
use crate::wire::batch::Batch;
use crate::wire::body::{Opening, Shape, body_name, seal_shards};
use crate::wire::{BodyKey, Field};

/// For a haul to reach the sending threads.
const NOTICE: Duration = Duration::from_micros(100);
/// The haul is taken to be as long as the slowest of this many beats.
const BEATS_KEPT: usize = 10;
/// One spare shard, and another for each this many.
const SHARDS_PER_SPARE: usize = 6;
/// Batches come in order, so few are ever half here.
const MOST_OPEN: usize = 16;

/// The contents of one datagram each.
pub(crate) fn load<S: Suite>(batch: &Batch, instant: WallTime, key: u128) -> Vec<Bytes> {
    let bytes = batch.bytes();
    let mut shape = Shape::of(bytes.len()).expect("a batch is never empty or oversized");
    shape.total = shape.needed + 1 + shape.needed / SHARDS_PER_SPARE;
    let named = BodyKey {
        body: body_name(bytes, key),
        key,
        end: batch.header().end(),
        batch_bytes: bytes.len() as u16,
    };
    let part = |(sealed, index): (Vec<u8>, u8)| {
        let mut out = Vec::with_capacity(sealed.len() + 64);
        instant.as_nanos().put(&mut out);
        named.put(&mut out);
        index.put(&mut out);
        out.extend(sealed);
        out.into()
    };
    seal_shards::<S>(bytes, shape, key).into_iter().zip(0..).map(part).collect()
}

/// Books each of `ways`, a place in `links` and one in `payloads`, to leave at once and in that order.
pub(crate) fn book<S: Suite>(
    now: Instant,
    me: NodeId,
    planner: &mut Planner,
    links: Links<S>,
    payloads: Vec<Payload>,
    ways: Vec<(usize, usize)>,
) -> Option<Burst<S>> {
    let load = planner.costs.load(sealed_bytes(payloads.first()?.frames.len()));
    let mut slot = slot_at_or_after(now + NOTICE);
    let departure = |(post, payload)| {
        slot = planner.calendar.book_body(slot, load);
        Departure { at: slot_start(slot), peer: NodeId(post as u16), payload: payload as u16, timed: false }
    };
    let departures: Vec<_> = ways.into_iter().map(departure).collect();
    let instant = departures.last()?.at;
    Some(Burst { departures, payloads, ..Burst::empty(BurstId::HAUL, instant, me, links) })
}

/// How long recent beats took to come by one way, by the two wall clocks.
#[derive(Default)]
pub(crate) struct Timings {
    latest_ns: VecDeque<i64>,
    pub heard: Instant,
}

impl Timings {
    pub fn add(&mut self, arrived: Now, sent: WallTime) {
        self.latest_ns.truncate(BEATS_KEPT - 1);
        self.latest_ns.push_front(arrived.wall.nanos_after(sent));
        self.heard = arrived.mono;
    }

    pub fn forget(&mut self) {
        self.latest_ns.clear();
    }

    /// None once beats have stopped coming, since batches then have too.
    pub fn longest_ns(&self, now: Instant) -> Option<i64> {
        self.latest_ns.iter().copied().max().filter(|_| now <= self.heard + 3 * BEAT)
    }
}

pub(crate) struct Unloading<S: Suite> {
    /// By the body's name. One that is whole stays for a while as `None`, so that its spares are dropped.
    open: VecDeque<(u64, Option<Opening<S>>)>,
}

impl<S: Suite> Unloading<S> {
    pub fn new() -> Self {
        Self { open: VecDeque::new() }
    }

    /// Returns the batch and its instant, with the part that completes it.
    pub fn add(&mut self, mut part: &[u8]) -> Option<(Batch, WallTime)> {
        let bytes = &mut part;
        let (instant, key, index) = (u64::get(bytes)?, BodyKey::get(bytes)?, u8::get(bytes)?);
        if self.open.iter().all(|(body, _)| *body != key.body) {
            self.open.truncate(MOST_OPEN - 1);
            self.open.push_front((key.body, Opening::new(&key)));
        }
        let (_, opening) = self.open.iter_mut().find(|(body, _)| *body == key.body)?;
        let batch = opening.as_mut()?.add(index, part.to_vec())?;
        *opening = None;
        Some((Batch::decode(batch.into())?, WallTime::from_nanos(instant)))
    }
}
