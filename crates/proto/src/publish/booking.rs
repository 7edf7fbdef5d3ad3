//! Lays one batch out on the calendar. It owns all that it needs, so any thread can do it.

use std::sync::Arc;
use std::time::Duration;

use evencast_types::Instant;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::crypto::Suite;
use crate::publish::audience::{Audience, Layout};
use crate::publish::burst::{Burst, Departure, Payload};
use crate::publish::calendar::{Calendar, Load, SLOT_NS, WireCosts, slot_at_or_after, slot_start, slots};
use crate::relay::deal::{Deal, Dealer};
use crate::relay::groups::Groups;
use crate::wire::BodyKey;
use crate::wire::batch::Batch;

/// For a burst to reach the sending threads, and for them to wake and seal.
const MARGIN: Duration = Duration::from_micros(500);
const BOOKING_PER_PEER: Duration = Duration::from_nanos(120);
/// How much of its lead a shard may spend waiting for room on the wire.
const BODY_SLACK: Duration = Duration::from_micros(800);

/// How long after its booking has begun a burst's first datagram can leave.
pub(crate) fn margin(audience: &Audience) -> Duration {
    MARGIN + BOOKING_PER_PEER * audience.peers.len() as u32
}

/// The part of a relayed batch that goes ahead of its key.
pub(crate) struct Body {
    pub batch: Batch,
    pub key: BodyKey,
    pub groups: Arc<Groups>,
    pub with_spares: bool,
    pub insures_loners: bool,
}

/// What each peer gets at the instant.
pub(crate) struct Timed {
    pub payloads: Vec<Payload>,
    /// Of all the payloads, once.
    pub load: Load,
    pub repeats: u32,
    /// With none they are sealed, and leave at once.
    pub layout: Option<Arc<Layout>>,
}

/// A burst whose departures are yet to be worked out.
pub struct Booking<S: Suite> {
    pub(crate) burst: Burst<S>,
    pub(crate) body: Option<Body>,
    pub(crate) timed: Timed,
    pub(crate) audience: Arc<Audience>,
    pub(crate) costs: WireCosts,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) booked: Booked,
}

/// What the planner lent to a booking, and what came of it.
#[derive(Default)]
pub struct Booked {
    pub(crate) calendar: Calendar,
    pub(crate) dealer: Dealer,
    pub(crate) began: Instant,
    pub(crate) instant: Instant,
    pub(crate) body_load: Load,
    pub(crate) timed_load: Load,
    pub(crate) is_empty: bool,
}

impl<S: Suite> Booking<S> {
    pub fn run(mut self) -> (Burst<S>, Booked) {
        self.booked.calendar.forget_before(slot_at_or_after(self.booked.began));
        if let Some(body) = self.body.take() {
            self.book_body(&body);
        }
        match self.timed.layout.take() {
            Some(layout) => self.book_timed(&layout),
            None => self.book_at_once(),
        }
        let Self { mut burst, booked, .. } = self;
        burst.departures.sort_by_key(|departure| departure.at);
        let (instant, is_empty) = (burst.instant, burst.departures.is_empty());
        (burst, Booked { instant, is_empty, ..booked })
    }

    fn book_body(&mut self, Body { batch, key, groups, with_spares, insures_loners }: &Body) {
        let Self { burst, audience, costs, rng, booked, .. } = self;
        let deal =
            Deal { groups, audience, batch, key, with_spares: *with_spares, insures_loners: *insures_loners };
        let mut departures = booked.dealer.deal(deal, rng, burst);
        departures.sort_unstable_by_key(|departure| departure.at);

        let (mut slot, mut longest_wait) = (slot_at_or_after(booked.began + margin(audience)), 0);
        for departure in &mut departures {
            let (ideal, load) = (slot_at_or_after(departure.at), costs.load(burst.datagram_bytes(departure)));
            slot = booked.calendar.book_body(ideal.max(slot), load);
            (longest_wait, booked.body_load) = (longest_wait.max(slot - ideal), booked.body_load.plus(load));
            departure.at = slot_start(slot);
        }
        burst.departures = departures;
        burst.instant += Duration::from_nanos(longest_wait.saturating_sub(slots(BODY_SLACK)) * SLOT_NS);
    }

    fn book_at_once(&mut self) {
        let Self { burst, audience, booked, timed: Timed { payloads, load, .. }, .. } = self;
        burst.payloads.append(payloads);
        booked.timed_load = load.times(audience.peers.len() as u32);
        let mut slot = slot_at_or_after(booked.began + margin(audience));
        for &peer in &audience.peers {
            slot = booked.calendar.book_body(slot, *load);
            let copy = |payload| Departure { at: slot_start(slot), peer, payload, timed: false };
            burst.departures.extend((0..burst.payloads.len() as u16).map(copy));
        }
    }

    fn book_timed(&mut self, layout: &Layout) {
        let Self { burst, audience, rng, booked, timed: Timed { payloads, load, repeats, .. }, .. } = self;
        let (first_payload, datagrams, repeats) = (burst.payloads.len(), payloads.len(), *repeats);
        burst.payloads.append(payloads);
        booked.timed_load = load.times(repeats * audience.peers.len() as u32);

        // Peers that are due together draw their places by lot, so that nobody is always first.
        let Audience { peers, due_ns, .. } = &**audience;
        let mut peers = peers.clone();
        let mut rest = &mut peers[..];
        for crowd in due_ns.chunk_by(|a, b| a / SLOT_NS as i64 == b / SLOT_NS as i64) {
            rest.split_off_mut(..crowd.len()).expect("there is one time for each peer").shuffle(rng);
        }

        let waves: Vec<_> =
            layout.waves.iter().map(|&(before, size)| (before, load.times(size * repeats))).collect();
        let soonest =
            slot_at_or_after(booked.began + margin(audience)) + waves.first().map_or(0, |wave| wave.0);
        let last =
            booked.calendar.book_waves(soonest.max(slot_at_or_after(burst.instant) + layout.tail), &waves);

        burst.instant = slot_start(last - layout.tail);
        burst.departures.reserve_exact(peers.len() * datagrams * repeats as usize);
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
}
