//! Turns a batch into a burst: picks its route, its instant, and when each copy leaves.

use std::cmp::Reverse;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::admission::pace::Pace;
use crate::context::Context;
use crate::crypto::Suite;
use crate::publish::audience::Audience;
use crate::publish::burst::{Burst, BurstId, Departure, Links, Payload};
use crate::publish::calendar::{Calendar, Load, SLOT_NS, WireCosts, slot_at_or_after, slot_start, slots};
use crate::relay::bypass::BYPASS_LIFE;
use crate::relay::groups::{Group, Groups};
use crate::session::seal::sealed_bytes;
use crate::wire::batch::Batch;
use crate::wire::body::{Shape, body_name, seal_shards};
use crate::wire::{BodyKey, Frame, Lane, PIECE_BYTES, Piece, Shard};

/// For the burst to reach the sending threads, and for them to wake and seal.
const MARGIN: Duration = Duration::from_micros(500);
/// How long before the instant a shard reaches its relay. It covers the relay's work and its hop.
const BODY_LEAD: Duration = Duration::from_millis(3);
/// The same for a group with guests, beyond the way out to them.
const GUEST_LEAD: Duration = Duration::from_micros(2200);
/// How much of that lead a shard may spend waiting for room on the wire.
const BODY_SLACK: Duration = Duration::from_micros(800);
/// Direct copies may be spread this much farther from their times than keys would be.
const DIRECT_EXTRA_SMEAR: Duration = Duration::from_micros(50);
/// In a small venue groups are small and relays save little, so it takes more to depend on their speed.
const SMALL_VENUE_PEERS: usize = 500;
const SMALL_VENUE_EXTRA_SMEAR: Duration = Duration::from_micros(300);
/// Direct copies may take one part in this many of the link.
const DIRECT_LINK_PARTS: u32 = 10;
const DIRECT_BURST: Duration = Duration::from_millis(50);
/// Orders are refused while the calendar moves batches by more than this.
const LONGEST_MOVE: Duration = Duration::from_millis(5);
/// With fewer, two or three withholders would starve a group, so each member gets the plain shards.
const FEWEST_RELAYS: usize = 6;
/// Anyone can ask for a bypass, so past the first few they get, by lot, only what peers without
/// relays leave of one part in this many of the wire.
const BYPASS_WIRE_PARTS: u32 = 4;
const BYPASSES_ASSURED: usize = 16;
const BYPASS_BURST: Duration = Duration::from_millis(4);
/// Up to this many peers a second small copy costs microseconds, and one loss is 1% of the venue.
const TWICE_UP_TO_PEERS: usize = 128;
const COPY_FRAME_BYTES: usize = 16;
const KEY_FRAME_BYTES: usize = 35;

/// A node always runs `Auto`. The others are there to be measured against it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoutePolicy {
    #[default]
    Auto,
    Direct,
    Relayed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Direct,
    Relayed,
}

pub(crate) struct Planner {
    /// Refresh it before choosing or booking.
    pub audience: Audience,
    pub costs: WireCosts,
    policy: RoutePolicy,
    /// Each burst has a stream of its own, so that no other traffic shifts its lots.
    rng: ChaCha8Rng,
    groups: Groups,
    calendar: Calendar,
    /// Peers that get shards straight from here as well, and until when.
    bypassing: FxHashMap<NodeId, Instant>,
    bypass: Pace,
    direct: Pace,
    timed_counter: u64,
    body_counter: u64,
    last_instant: Instant,
    /// The latest instant that distance alone has asked for. It stays ahead when the farthest peer comes nearer.
    unmoved: Instant,
    full_until: Instant,
}

impl Planner {
    pub fn new(costs: WireCosts, policy: RoutePolicy, seed: [u8; 32]) -> Self {
        Self {
            audience: Audience::default(),
            costs,
            policy,
            rng: ChaCha8Rng::from_seed(seed),
            groups: Groups::default(),
            calendar: Calendar::default(),
            bypassing: FxHashMap::default(),
            bypass: Pace::default(),
            direct: Pace::default(),
            timed_counter: 0,
            body_counter: 0,
            last_instant: Instant::ZERO,
            unmoved: Instant::ZERO,
            full_until: Instant::ZERO,
        }
    }

    pub fn is_full(&self, now: Instant) -> bool {
        now < self.full_until
    }

    pub fn handle_bypass(&mut self, now: Instant, peer: NodeId) {
        self.bypassing.insert(peer, now + BYPASS_LIFE);
    }

    /// The instant of a batch that is booked at `booked`, when the calendar is free.
    pub fn forecast(&self, booked: Instant, route: Route) -> Instant {
        (booked + self.lead(route)).max(self.last_instant)
    }

    fn lead(&self, route: Route) -> Duration {
        MARGIN + self.audience.farthest() + if route == Route::Relayed { BODY_LEAD } else { Duration::ZERO }
    }

    /// Direct copies cost receivers least and show nothing early. They go unless they would crowd the wire.
    pub fn choose_route(&mut self, now: Instant, batch_bytes: usize) -> Route {
        match self.policy {
            RoutePolicy::Direct => return Route::Direct,
            RoutePolicy::Relayed => return Route::Relayed,
            RoutePolicy::Auto => {}
        }
        let piece =
            |offset| self.costs.load(sealed_bytes(COPY_FRAME_BYTES + PIECE_BYTES.min(batch_bytes - offset)));
        let copy = (0..batch_bytes).step_by(PIECE_BYTES).map(piece).fold(Load::default(), Load::plus);
        let key = self.costs.load(sealed_bytes(KEY_FRAME_BYTES));
        let (copy, key) =
            (copy.times(self.repeats(batch_bytes.div_ceil(PIECE_BYTES))), key.times(self.repeats(1)));
        let is_small = self.audience.peers.len() < SMALL_VENUE_PEERS;
        let extra_smear = if is_small { SMALL_VENUE_EXTRA_SMEAR } else { DIRECT_EXTRA_SMEAR };
        let mut smear = |load| self.audience.layout(load).smear;
        if !self.direct.allows(now, DIRECT_BURST) || smear(key) + extra_smear < smear(copy) {
            return Route::Relayed;
        }
        self.charge_link(now, copy.times(self.audience.peers.len() as u32));
        Route::Direct
    }

    /// Bodies count too, so that a publisher whose bodies fill the direct copies' share adds none to them.
    fn charge_link(&mut self, now: Instant, load: Load) {
        self.direct.charge(now, Duration::from_nanos(load.link_ns.into()) * DIRECT_LINK_PARTS);
        self.direct.cap(now, 2 * DIRECT_BURST);
    }

    /// How often each peer's copy is sent, if it takes this many datagrams.
    fn repeats(&self, datagrams: usize) -> u32 {
        if datagrams == 1 && self.audience.peers.len() <= TWICE_UP_TO_PEERS { 2 } else { 1 }
    }

    /// Books `batch` for `wanted`, or for as soon after as its farthest peer and the calendar allow.
    pub fn book<S: Suite>(
        &mut self,
        now: Instant,
        context: &Context,
        links: Links<S>,
        batch: &Batch,
        route: Route,
        wanted: Instant,
    ) -> Burst<S> {
        self.rng.set_stream(self.rng.get_stream() + 1);
        self.rng.set_word_pos(0);
        self.calendar.forget_before(slot_at_or_after(now));
        let mut burst = Burst {
            id: BurstId(batch.header().end()),
            instant: wanted.max(self.forecast(now, route)),
            departures: Vec::new(),
            payloads: Vec::new(),
            relay_prefixes: Vec::new(),
            from: context.me,
            links,
        };
        let timed = match route {
            Route::Direct => Piece::cut(batch).map(|piece| Frame::Copy { piece }).collect(),
            Route::Relayed => {
                self.groups.refresh(now, context, &self.audience);
                vec![Frame::Key { key: self.book_body(now, batch, &mut burst) }]
            }
        };
        self.book_timed(now, &timed, &mut burst);
        burst.departures.sort_by_key(|departure| departure.at);
        self.unmoved = self.unmoved.max(now + self.lead(Route::Relayed));
        self.full_until = now + (burst.instant - self.unmoved).saturating_sub(LONGEST_MOVE);
        self.last_instant = burst.instant;
        burst
    }

    fn book_timed<S: Suite>(&mut self, now: Instant, frames: &[Frame<'_>], burst: &mut Burst<S>) {
        let first_payload = burst.payloads.len();
        let mut load = Load::default();
        for frames in frames.iter().map(Frame::to_bytes) {
            self.timed_counter += 1;
            load = load.plus(self.costs.load(sealed_bytes(frames.len())));
            burst.payloads.push(Payload { lane: Lane::Timed, counter: self.timed_counter, frames });
        }

        // Peers that are due together draw their places by lot, so that nobody is always first.
        let Audience { peers, due_ns, .. } = &self.audience;
        let mut peers = peers.clone();
        let mut rest = &mut peers[..];
        for crowd in due_ns.chunk_by(|a, b| a / SLOT_NS as i64 == b / SLOT_NS as i64) {
            rest.split_off_mut(..crowd.len())
                .expect("there is one time for each peer")
                .shuffle(&mut self.rng);
        }

        let repeats = self.repeats(frames.len());
        let layout = self.audience.layout(load.times(repeats));
        let waves: Vec<_> =
            layout.waves.iter().map(|&(before, size)| (before, load.times(size * repeats))).collect();
        let soonest = slot_at_or_after(now + MARGIN) + waves.first().map_or(0, |wave| wave.0);
        let last =
            self.calendar.book_waves(soonest.max(slot_at_or_after(burst.instant) + layout.tail), &waves);

        burst.instant = slot_start(last - layout.tail);
        burst.departures.reserve_exact(peers.len() * frames.len() * repeats as usize);
        let mut rest = &peers[..];
        for &(before, size) in &layout.waves {
            let (at, wave) =
                (slot_start(last - before), rest.split_off(..size as usize).expect("waves cover the peers"));
            for &peer in (0..repeats).flat_map(|_| wave) {
                let copy = |payload| Departure { at, peer, payload: payload as u16, timed: true };
                burst.departures.extend((first_payload..burst.payloads.len()).map(copy));
            }
        }
    }

    fn book_body<S: Suite>(&mut self, now: Instant, batch: &Batch, burst: &mut Burst<S>) -> BodyKey {
        let (bytes, key) = (batch.bytes(), self.rng.random());
        let key = BodyKey {
            body: body_name(bytes, key),
            key,
            end: batch.header().end(),
            batch_bytes: bytes.len() as u16,
        };
        let mut departures = self.deal_shards(now, batch, &key, burst);
        departures.sort_unstable_by_key(|departure| departure.at);

        let (mut slot, mut longest_wait, mut whole) = (slot_at_or_after(now + MARGIN), 0, Load::default());
        for departure in &mut departures {
            let (ideal, load) =
                (slot_at_or_after(departure.at), self.costs.load(burst.datagram_bytes(departure)));
            slot = self.calendar.book_body(ideal.max(slot), load);
            (longest_wait, whole) = (longest_wait.max(slot - ideal), whole.plus(load));
            departure.at = slot_start(slot);
        }
        self.charge_link(now, whole);
        burst.departures = departures;
        burst.instant += Duration::from_nanos(longest_wait.saturating_sub(slots(BODY_SLACK)) * SLOT_NS);
        key
    }

    /// Gives each group its own set of shards, each shard through a member drawn by lot.
    /// Adds the payloads to `burst`, and returns the departures at their ideal times.
    fn deal_shards<S: Suite>(
        &mut self,
        now: Instant,
        batch: &Batch,
        key: &BodyKey,
        burst: &mut Burst<S>,
    ) -> Vec<Departure> {
        let shape = Shape::of(batch.bytes().len()).expect("a batch is never empty or oversized");
        let (publisher, instant) = (burst.from, burst.instant);
        let frame = |(sealed, index): (Vec<u8>, u8)| {
            Frame::Shard { shard: Shard { publisher, body: key.body, index, sealed: &sealed } }.to_bytes()
        };
        let relaying = self.groups.all.iter().filter(|group| group.relays >= FEWEST_RELAYS);
        let longest = relaying.map(|group| shape.for_group(group.relays)).max_by_key(|it| it.total);
        let shards: Vec<_> = seal_shards::<S>(batch.bytes(), longest.unwrap_or(shape), key.key)
            .into_iter()
            .zip(0..)
            .map(frame)
            .collect();
        // A peer may get a shard both plain and to relay, and the two must not share a counter.
        let (plain_counter, relay_counter) =
            (self.body_counter + 1, self.body_counter + 1 + shape.needed as u64);
        self.body_counter += (shape.needed + shards.len()) as u64;
        let mut add = |index: usize, prefix: Option<&Bytes>| {
            let counter = if prefix.is_some() { relay_counter } else { plain_counter } + index as u64;
            burst.payloads.push(Payload { lane: Lane::Body, counter, frames: shards[index].clone() });
            burst.relay_prefixes.push(prefix.cloned());
            (burst.payloads.len() - 1) as u16
        };
        let plain: Vec<_> = (0..shape.needed).map(|index| add(index, None)).collect();
        let depart = |peer, lead, payload| Departure {
            at: instant - self.audience.delay(peer) - lead,
            peer,
            payload,
            timed: false,
        };

        self.bypassing.retain(|_, until| now < *until);
        let (mut departures, mut lone, mut bypassing) = (Vec::new(), Vec::<NodeId>::new(), Vec::new());
        for Group { members, relays, reach, prefix } in &self.groups.all {
            if *relays < FEWEST_RELAYS {
                lone.extend(members);
                continue;
            }
            if !self.bypassing.is_empty() {
                let asking = members.iter().filter(|id| self.bypassing.contains_key(id));
                bypassing.extend(asking.map(|&id| (Reverse(relays.ilog2()), id)));
            }
            let dealt = shape.for_group(*relays).total;
            let relays: Vec<_> = members[..*relays].choose_multiple(&mut self.rng, dealt).copied().collect();
            for (index, &relay) in (0..dealt).zip(relays.iter().cycle()) {
                departures.push(depart(relay, BODY_LEAD.max(*reach + GUEST_LEAD), add(index, Some(prefix))));
            }
        }

        let body_ns = self.costs.load(sealed_bytes(shards[0].len())).times(shape.needed as u32).span_ns();
        // Drawn from a generator of their own, so that asking for a bypass shifts no other lot.
        bypassing.shuffle(&mut ChaCha8Rng::from_seed(self.rng.random()));
        // The smaller its group, the likelier that a peer's relays really fail it, so it comes first.
        bypassing.sort_by_key(|(size, _)| *size);
        let cost = Duration::from_nanos(body_ns.into()) * BYPASS_WIRE_PARTS;
        self.bypass.charge(now, cost * lone.len() as u32);
        for (served, (_, peer)) in bypassing.into_iter().rev().enumerate() {
            if served >= BYPASSES_ASSURED && !self.bypass.allows(now, BYPASS_BURST) {
                break;
            }
            self.bypass.charge(now, cost);
            lone.push(peer);
        }
        self.bypass.cap(now, 2 * BYPASS_BURST);
        for peer in lone {
            departures.extend(plain.iter().map(|&payload| depart(peer, BODY_LEAD, payload)));
        }
        departures
    }
}
