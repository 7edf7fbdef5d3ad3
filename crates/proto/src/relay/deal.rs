//! The publisher's side: which peer gets which shard of a body, and when.

use std::cmp::Reverse;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::crypto::Suite;
use crate::publish::audience::Audience;
use crate::publish::burst::{Burst, Departure, Payload};
use crate::publish::calendar::{Load, WireCosts};
use crate::relay::groups::{Group, Groups};
use crate::relay::watch::{self, RELAYING_TIME};
use crate::relay::wrapping::Wrapping;
use crate::wire::batch::Batch;
use crate::wire::body::{FIRST_PLAIN, Shape, seal_shards};
use crate::wire::{BodyKey, Frame, Lane, Shard, Watch};

/// How long before the instant a shard reaches its relay. It covers the relay's work and its hop.
pub(crate) const BODY_LEAD: Duration = Duration::from_millis(3);
/// A large body is likely to be one of many, which wait for each other at the relays. Where that adds no delay, it goes
/// this much sooner for each shard that it needs, as far as the second lead.
const LEAD_PER_SHARD: Duration = Duration::from_micros(100);
const HEAVY_LEAD: Duration = Duration::from_millis(6);
/// The usual lead for a group with guests, beyond the way out to them.
pub(crate) const GUEST_LEAD: Duration = Duration::from_micros(2200);
/// The least lead for a peer that has no relays.
pub(crate) const LONER_LEAD: Duration = Duration::from_micros(400);
/// How much of its lead a shard may spend waiting for room on the wire.
pub(crate) const SLACK: Duration = Duration::from_micros(800);
/// A shard shows its batch's size, so even on a crowded wire it arrives no sooner than this before the instant. The rest
/// of 10 ms is for a credit that is a little high, and for a sending thread that has time to send it a little sooner.
pub(crate) const LONGEST_LEAD: Duration = Duration::from_micros(9200);
/// A body of this many shards goes with one more to a peer that has no relays. Such bodies come hundreds to the
/// second, and one lost shard holds all the later ones up until it has been repaired.
const MANY_SHARDS: usize = 24;

#[derive(Default)]
pub(crate) struct Dealer {
    counter: u64,
}

/// One body, and what its dealing depends on.
pub(crate) struct Deal<'a> {
    pub groups: Option<&'a Groups>,
    pub audience: &'a Audience,
    pub costs: WireCosts,
    pub batch: &'a Batch,
    pub key: &'a BodyKey,
    /// False while the wire has no room for spares.
    pub with_spares: bool,
    /// Insured peers get the whole body too.
    pub with_insured: bool,
    /// A peer with no relays gets one shard more than it needs.
    pub with_extra_shard: bool,
    /// The batch waits for the venue-wide hold anyway.
    pub is_held: bool,
}

/// One shard for one peer at its ideal time, with all that booking it needs.
#[derive(Clone, Copy)]
pub(crate) struct DealtShard {
    /// If it has no slack, leaving early earns it none either.
    pub departure: Departure,
    pub delay_ns: u32,
    pub load: Load,
}

impl DealtShard {
    /// When it reaches its peer, if it leaves `at`.
    pub fn arrival(&self, at: Instant) -> Instant {
        Instant::from_nanos(at.as_nanos() + u64::from(self.delay_ns))
    }
}

pub(crate) struct Dealt {
    /// The earliest first.
    pub shards: Vec<DealtShard>,
    /// How many of them are for passing on.
    pub to_relays: usize,
}

impl Dealer {
    /// Gives each group its own set of shards, each through a member drawn by lot, and each peer that has
    /// no relays the plain body. Adds the payloads to `burst`.
    pub fn deal<S: Suite>(&mut self, deal: Deal<'_>, rng: &mut ChaCha8Rng, burst: &mut Burst<S>) -> Dealt {
        let Deal {
            groups,
            audience,
            costs,
            batch,
            key,
            with_spares,
            with_insured,
            with_extra_shard,
            is_held,
        } = deal;
        let is_bypassed = |id: NodeId| groups.is_some_and(|groups| groups.is_bypassed[id.index()]);
        let (groups, loners) = groups.map_or((&[][..], &audience.peers), |it| {
            (&it.all, if with_insured { &it.alone_or_insured } else { &it.alone })
        });
        let shape = Shape::of(batch.bytes().len()).expect("a batch is never empty or oversized");
        let dealt = |relays| if with_spares { shape.with_spares(relays) } else { shape.for_group(relays) };
        let all_dealt = |group: &Group| {
            let guests = if with_spares { group.members.len() - group.relays } else { 0 };
            dealt(group.relays).with_guests(group.relays, guests)
        };
        let longest = groups.iter().map(all_dealt).max_by_key(|it| it.total);
        let (publisher, instant) = (burst.from, burst.instant);
        let frame = |(sealed, index): (Vec<u8>, u8)| {
            Frame::Shard { shard: Shard { publisher, body: key.body, index, sealed: &sealed } }.to_bytes()
        };
        let relayed = longest.map_or(Vec::new(), |shape| seal_shards::<S>(batch.bytes(), shape, key.key));
        burst.wrappings.digests =
            relayed.iter().take(shape.total).map(|shard| watch::digest(shard)).collect();
        let mut plain = Shape::plain(batch.bytes().len());
        plain.total += usize::from(with_extra_shard || plain.needed >= MANY_SHARDS);
        let plain = seal_shards::<S>(batch.bytes(), plain, key.key);
        let (first_plain, plain_shards) = (relayed.len(), plain.len());
        let sealed = relayed.into_iter().zip(0..).chain(plain.into_iter().zip(FIRST_PLAIN..));
        let frames: Vec<_> = sealed.map(frame).collect();
        // The counter is the nonce, and a peer gets each shard in one form only.
        let first = self.counter + 1;
        self.counter += frames.len() as u64;
        let held: usize = groups.iter().map(|group| all_dealt(group).total).sum();
        burst.payloads.reserve(held + plain_shards + 1);
        burst.wrappings.by_payload.reserve(held);
        burst.wrappings.labels.extend(groups.iter().map(|group| group.labels.clone()));
        let mut add = |index: usize, wrapping: Option<Wrapping>| {
            let (counter, frames) = (first + index as u64, frames[index].clone());
            burst.payloads.push(Payload { lane: Lane::Body, counter, frames });
            burst.wrappings.by_payload.extend(wrapping);
            let payload = (burst.payloads.len() - 1) as u16;
            (payload, costs.load(burst.payload_bytes(payload)))
        };
        let depart = |peer, (arrival, slack_us): (Instant, u16), (payload, load)| {
            let delay_ns = audience.delay_ns(peer);
            let at = Instant::from_nanos(arrival.as_nanos().saturating_sub(delay_ns.into()));
            DealtShard { departure: Departure { at, peer, payload, timed: false, slack_us }, delay_ns, load }
        };

        let mut by_payload = Vec::with_capacity(held);
        let mut holders: Vec<NodeId> = Vec::new();
        for (group, place) in groups.iter().zip(0..) {
            let (pushed, total) = (shape.for_group(group.relays).total, dealt(group.relays).total);
            let wanted = if is_held { LEAD_PER_SHARD * shape.needed as u32 } else { Duration::ZERO };
            let sooner = wanted.min(HEAVY_LEAD.saturating_sub(group.lead()));
            let ((hosts, guests), lead) = (group.members.split_at(group.relays), group.lead() + sooner);
            // Spares wait out the other half of the longer lead. In a wave of large bodies, relays need all that they have.
            let slack = if shape.needed < MANY_SHARDS { SLACK + sooner / 2 } else { Duration::ZERO };
            let due = (instant - lead, slack.as_micros() as u16);
            let hands =
                [(hosts, 0..total, Duration::ZERO), (guests, total..all_dealt(group).total, group.reach)];
            for (among, indices, reach) in hands {
                let wait_us =
                    (RELAYING_TIME + group.longer_passing() + sooner / 2 + reach).as_micros() as u16;
                holders.clear();
                holders.extend(among.choose_multiple(rng, indices.len()));
                for (index, &holder) in indices.zip(holders.iter().cycle()) {
                    // A bypassed peer cannot see its group go short, so it passes all its shards on.
                    let is_spare = index >= pushed && !is_bypassed(holder);
                    let watch =
                        is_spare.then(|| Watch { wait_us, needed: shape.needed as u8, salt: rng.random() });
                    let payload = add(index, Some(Wrapping { group: place, watch }));
                    by_payload.push(depart(holder, due, payload));
                }
            }
        }
        // Plain numbers sort several times faster than what they stand for.
        let place = |it: &DealtShard| {
            (it.departure.at.nanos_after(instant) << u16::BITS) + i64::from(it.departure.payload)
        };
        let mut order = Vec::from_iter(by_payload.iter().map(place));
        order.sort_unstable();
        let mut relayed = order.into_iter().map(|place| by_payload[usize::from(place as u16)]).peekable();

        let payloads: Vec<_> = (first_plain..frames.len()).map(|index| add(index, None)).collect();
        let mut shards = Vec::with_capacity(held + loners.len() * plain_shards);
        let due = (instant - (LONER_LEAD + SLACK), SLACK.as_micros() as u16);
        // The farthest were first when the groups were formed, which a newer estimate may have changed.
        let mut loners = loners.clone();
        loners.sort_by_key(|&peer| Reverse(audience.delay_ns(peer)));
        for peer in loners {
            let at = depart(peer, due, payloads[0]).departure.at;
            shards.extend(std::iter::from_fn(|| relayed.next_if(|it| it.departure.at <= at)));
            shards.extend(payloads.iter().map(|&payload| depart(peer, due, payload)));
        }
        shards.extend(relayed);
        Dealt { shards, to_relays: held }
    }
}
