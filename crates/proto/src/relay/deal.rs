//! The publisher's side: which peer gets which shard of a body, and when.

use std::time::Duration;

use bytes::Bytes;
use evencast_types::NodeId;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashSet;

use crate::crypto::Suite;
use crate::publish::audience::Audience;
use crate::publish::burst::{Burst, Departure, Payload};
use crate::relay::groups::{Group, Groups};
use crate::wire::batch::Batch;
use crate::wire::body::{Shape, seal_shards};
use crate::wire::{BodyKey, Frame, Lane, Shard};

/// How long before the instant a shard reaches its relay. It covers the relay's work and its hop.
pub(crate) const BODY_LEAD: Duration = Duration::from_millis(3);
/// The same for a group with guests, beyond the way out to them.
const GUEST_LEAD: Duration = Duration::from_micros(2200);

#[derive(Default)]
pub(crate) struct Dealer {
    counter: u64,
}

/// One body, and what its dealing depends on.
pub(crate) struct Deal<'a> {
    pub groups: &'a Groups,
    pub audience: &'a Audience,
    pub batch: &'a Batch,
    pub key: &'a BodyKey,
    /// False while the wire has no room for spares.
    pub with_spares: bool,
    /// A peer with no relays gets one shard more than it needs.
    pub insures_loners: bool,
}

impl Dealer {
    /// Gives each group its own set of shards, each through a member drawn by lot, and each peer that has
    /// no relays the plain body. Adds the payloads to `burst`, and returns the departures at their ideal times.
    pub fn deal<S: Suite>(
        &mut self,
        deal: Deal<'_>,
        rng: &mut ChaCha8Rng,
        burst: &mut Burst<S>,
    ) -> Vec<Departure> {
        let Deal { groups, audience, batch, key, with_spares, insures_loners } = deal;
        let shape = Shape::of(batch.bytes().len()).expect("a batch is never empty or oversized");
        let dealt = |relays| if with_spares { shape.with_spares(relays) } else { shape.for_group(relays) };
        let all_dealt = |group: &Group| {
            let guests = if with_spares { group.members.len() - group.relays } else { 0 };
            dealt(group.relays).with_guests(group.relays, guests)
        };
        let longest = groups.all.iter().map(all_dealt).max_by_key(|it| it.total);
        let (publisher, instant, first_counter) = (burst.from, burst.instant, self.counter + 1);
        let frame = |(sealed, index): (Vec<u8>, u8)| {
            Frame::Shard { shard: Shard { publisher, body: key.body, index, sealed: &sealed } }.to_bytes()
        };
        let sealed = seal_shards::<S>(batch.bytes(), longest.unwrap_or(shape), key.key);
        let shards: Vec<_> = sealed.into_iter().zip(0..).map(frame).collect();
        self.counter += shards.len() as u64;
        // The counter is the nonce, so a peer must get each index in one form only.
        let mut add = |index: usize, prefix: Option<&Bytes>| {
            let (counter, frames) = (first_counter + index as u64, shards[index].clone());
            burst.payloads.push(Payload { lane: Lane::Body, counter, frames });
            burst.relay_prefixes.push(prefix.cloned());
            (burst.payloads.len() - 1) as u16
        };
        let depart = |peer, lead, payload| Departure {
            at: instant - audience.delay(peer) - lead,
            peer,
            payload,
            timed: false,
        };

        let mut departures = Vec::new();
        let mut held_by_bypassed = FxHashSet::default();
        let mut holders: Vec<NodeId> = Vec::new();
        for group in &groups.all {
            let (pushed, total) = (shape.for_group(group.relays).total, dealt(group.relays).total);
            let lead = BODY_LEAD.max(group.reach + GUEST_LEAD);
            let (hosts, guests) = group.members.split_at(group.relays);
            for (among, indices) in [(hosts, 0..total), (guests, total..all_dealt(group).total)] {
                holders.clear();
                holders.extend(among.choose_multiple(rng, indices.len()));
                for (index, &holder) in indices.zip(holders.iter().cycle()) {
                    // Nobody asks a bypassed peer for spares, so it passes all its shards on.
                    let is_bypassed = group.receivers.binary_search(&holder).is_err();
                    held_by_bypassed.extend(is_bypassed.then_some((holder, index)));
                    let prefix =
                        if index < pushed || is_bypassed { &group.relay_prefix } else { &group.spare_prefix };
                    departures.push(depart(holder, lead, add(index, Some(prefix))));
                }
            }
        }
        for index in 0..shape.needed + usize::from(insures_loners) {
            let payload = add(index, None);
            let lacking = groups.alone.iter().filter(|&&peer| !held_by_bypassed.contains(&(peer, index)));
            departures.extend(lacking.map(|&peer| depart(peer, BODY_LEAD, payload)));
        }
        departures
    }
}
