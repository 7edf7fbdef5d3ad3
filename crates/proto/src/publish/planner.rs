//! Turns a batch into a burst: picks its route, its instant, and when each copy leaves.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::admission::pace::Pace;
use crate::context::Context;
use crate::crypto::Suite;
use crate::publish::audience::Audience;
use crate::publish::burst::{Burst, BurstId, Departure, Links, Payload};
use crate::publish::calendar::{Calendar, Load, SLOT_NS, WireCosts, slot_at_or_after, slot_start, slots};
use crate::relay::deal::{BODY_LEAD, Deal, Dealer};
use crate::session::seal::sealed_bytes;
use crate::wire::batch::Batch;
use crate::wire::body::body_name;
use crate::wire::{BodyKey, Frame, Lane, PIECE_BYTES, Piece};

/// For the burst to reach the sending threads, and for them to wake and seal.
const MARGIN: Duration = Duration::from_micros(500);
/// How much of its lead a shard may spend waiting for room on the wire.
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
/// Spares are dealt while bodies take under one part in this many of the wire, over about this long.
const BODY_WIRE_PARTS: u32 = 2;
const SPARES_BURST: Duration = Duration::from_millis(8);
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
    /// How long the publisher's posts need, between a batch's booking and its instant.
    pub posts_lead: Duration,
    policy: RoutePolicy,
    /// Each burst has a stream of its own, so that no other traffic shifts its lots.
    rng: ChaCha8Rng,
    dealer: Dealer,
    pub calendar: Calendar,
    bodies: Pace,
    direct: Pace,
    timed_counter: u64,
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
            posts_lead: Duration::ZERO,
            policy,
            rng: ChaCha8Rng::from_seed(seed),
            dealer: Dealer::default(),
            calendar: Calendar::default(),
            bodies: Pace::default(),
            direct: Pace::default(),
            timed_counter: 0,
            last_instant: Instant::ZERO,
            unmoved: Instant::ZERO,
            full_until: Instant::ZERO,
        }
    }

    pub fn is_full(&self, now: Instant) -> bool {
        now < self.full_until
    }

    pub fn handle_bypass(&mut self, now: Instant, context: &Context, peer: NodeId) {
        self.dealer.groups.handle_bypass(now, context, peer);
    }

    /// The instant of a batch that is booked at `booked`, when the calendar is free.
    pub fn forecast(&self, booked: Instant, route: Route) -> Instant {
        (booked + self.lead(route)).max(self.last_instant)
    }

    pub fn lead(&self, route: Route) -> Duration {
        let body_lead = if route == Route::Relayed { BODY_LEAD } else { Duration::ZERO };
        self.posts_lead.max(MARGIN + self.audience.farthest() + body_lead)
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
            post: None,
            links,
        };
        let timed = match route {
            Route::Direct => Piece::cut(batch).map(|piece| Frame::Copy { piece }).collect(),
            Route::Relayed => vec![Frame::Key { key: self.book_body(now, context, batch, &mut burst) }],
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

    fn book_body<S: Suite>(
        &mut self,
        now: Instant,
        context: &Context,
        batch: &Batch,
        burst: &mut Burst<S>,
    ) -> BodyKey {
        let (bytes, key) = (batch.bytes(), self.rng.random());
        let key = BodyKey {
            body: body_name(bytes, key),
            key,
            end: batch.header().end(),
            batch_bytes: bytes.len() as u16,
        };
        let with_spares = self.bodies.allows(now, SPARES_BURST);
        let deal = Deal { now, context, audience: &self.audience, batch, key: &key, with_spares };
        let mut departures = self.dealer.deal(deal, &mut self.rng, burst);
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
        self.bodies.charge(now, Duration::from_nanos(whole.span_ns().into()) * BODY_WIRE_PARTS);
        self.bodies.cap(now, 2 * SPARES_BURST);
        burst.departures = departures;
        burst.instant += Duration::from_nanos(longest_wait.saturating_sub(slots(BODY_SLACK)) * SLOT_NS);
        key
    }
}
