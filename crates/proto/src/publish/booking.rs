//! Lays one batch out on the calendar. It owns all that it needs, so any thread can do it.

use std::sync::Arc;
use std::time::Duration;

use evencast_types::Instant;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::crypto::Suite;
use crate::post::split::TICK;
use crate::publish::audience::{Audience, Layout};
use crate::publish::burst::{BODY_GRACE, Burst, Departure, Payload};
use crate::publish::calendar::{Calendar, Load, SLOT_NS, WireCosts, slot_at_or_after, slot_start};
use crate::publish::filling::Filling;
use crate::relay::deal::{Deal, Dealer, Dealt, DealtShard, LONGEST_LEAD};
use crate::relay::groups::Groups;
use crate::wire::BodyKey;
use crate::wire::batch::Batch;

/// For a burst to reach the sending threads, and for them to wake and seal.
const MARGIN: Duration = Duration::from_micros(500);
const BOOKING_PER_PEER: Duration = Duration::from_nanos(140);
const BOOKING_PER_RELAY: Duration = Duration::from_nanos(250);
const BOOKING_PER_LONE_SHARD: Duration = Duration::from_nanos(40);
/// The part of a relay's figure that is left once the shards have been coded and dealt.
const FITTING_PER_RELAY: Duration = Duration::from_nanos(150);
/// So much of a shard's longest lead is left for the instant to move by, once the shard is booked.
const ROOM_TO_MOVE: Duration = Duration::from_millis(2);
/// A body whose instant has moved by more is booked afresh, up to this often.
const REBOOKINGS: usize = 12;
/// With more slots than this for each departure, a burst is sorted by comparing.
const SLOTS_WORTH_COUNTING: usize = 2;

/// How long after its booking has begun a burst's first datagram can leave.
pub(crate) fn margin(audience: &Audience) -> Duration {
    MARGIN + BOOKING_PER_PEER * audience.peers.len() as u32
}

/// The part of a relayed batch that goes ahead of its key.
pub(crate) struct Body {
    pub batch: Batch,
    pub key: BodyKey,
    /// With none, every peer gets the whole body from the publisher.
    pub groups: Option<Arc<Groups>>,
    pub with_spares: bool,
    pub with_insured: bool,
    pub with_extra_shard: bool,
    pub is_held: bool,
    /// The publisher has too much flow to send everyone everything.
    pub is_busy: bool,
}

/// What each peer gets at the instant.
pub(crate) struct Timed {
    pub payloads: Vec<Payload>,
    /// Of all the payloads, once.
    pub load: Load,
    pub repeats: u32,
    pub leaving: Leaving,
}

#[derive(Clone)]
pub(crate) enum Leaving {
    InWaves(Arc<Layout>),
    /// They are sealed. The shares of their key follow them on the link, and must leave `lead` before the instant.
    AtOnce {
        lead: Duration,
    },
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
    /// When the laying out should be done. One burst is laid out at a time, so it starts as that of the last.
    pub(crate) laid_out: Instant,
    pub(crate) instant: Instant,
    pub(crate) body_load: Load,
    pub(crate) timed_load: Load,
    pub(crate) is_empty: bool,
}

type Clock<'a> = Option<&'a dyn Fn() -> Instant>;

/// One way to fit a burst into the calendar.
struct Fit {
    calendar: Calendar,
    /// In the order in which they were dealt.
    shards: Vec<Departure>,
    instant: Instant,
    /// When the first shard reaches its peer.
    first_arrival: Instant,
}

impl<S: Suite> Booking<S> {
    pub fn run(self) -> (Burst<S>, Booked) {
        self.run_with(None)
    }

    /// For a thread that may have waited for a core. It reads `clock` once a body has been coded and dealt, however long
    /// that took, and books no shard for a time that will have passed.
    pub fn run_by(self, clock: &dyn Fn() -> Instant) -> (Burst<S>, Booked) {
        self.run_with(Some(clock))
    }

    fn run_with(mut self, clock: Clock<'_>) -> (Burst<S>, Booked) {
        self.booked.calendar.forget_before(slot_at_or_after(self.booked.began));
        self.booked.laid_out =
            self.booked.laid_out.max(self.booked.began) + (margin(&self.audience) - MARGIN);
        match self.timed.leaving.clone() {
            Leaving::InWaves(layout) => self.book_in_waves(&layout, clock),
            Leaving::AtOnce { lead } => self.book_at_once(lead),
        }
        let Self { mut burst, booked, .. } = self;
        sort_by_slot(&mut burst.departures);
        share_slack(&mut burst.departures);
        let (instant, is_empty) = (burst.instant, burst.departures.is_empty());
        (burst, Booked { instant, is_empty, ..booked })
    }

    fn book_in_waves(&mut self, layout: &Layout, clock: Clock<'_>) {
        let body = self.body.take();
        let shards = body.as_ref().map_or(Vec::new(), |body| self.deal(body, clock));
        let calendar = std::mem::take(&mut self.booked.calendar);
        let fit = |calendar, instant| {
            self.fit(calendar, instant, layout, &shards, body.as_ref().is_some_and(|it| it.is_busy))
        };
        let shows_size = |fit: &Fit| fit.first_arrival + LONGEST_LEAD < fit.instant;
        let before = body.is_some().then(|| calendar.clone());
        let mut chosen = fit(calendar, self.burst.instant);
        if let Some(before) = before.filter(|_| shows_size(&chosen)) {
            // On a link that is too slow for one body to leave in that time, no later instant would help.
            let mut instant = chosen.instant;
            let later = (0..REBOOKINGS).find_map(|_| {
                let fit = fit(before.clone(), instant);
                instant = fit.instant;
                Some(fit).filter(|it| !shows_size(it))
            });
            chosen = later.unwrap_or(chosen);
        }
        let moved = chosen.instant - self.burst.instant;
        for (shard, ideal) in chosen.shards.iter_mut().zip(&shards) {
            let by_key =
                if ideal.departure.slack_us > 0 { ideal.departure.latest() + moved } else { shard.at };
            shard.set_latest(by_key.max(shard.at + BODY_GRACE));
        }
        let arrival = |(shard, ideal): (&Departure, &DealtShard)| (shard.payload, ideal.arrival(shard.at));
        self.burst.wrappings.wait_for_relays(chosen.shards.iter().zip(&shards).map(arrival));
        (self.booked.calendar, self.burst.departures, self.burst.instant) =
            (chosen.calendar, chosen.shards, chosen.instant);
        self.add_timed(layout);
    }

    /// Books the burst for `instant`, or as soon after as there is room.
    fn fit(
        &self,
        mut calendar: Calendar,
        instant: Instant,
        layout: &Layout,
        shards: &[DealtShard],
        is_busy: bool,
    ) -> Fit {
        let Self { burst, audience, booked, timed, .. } = self;
        let (soonest, later) = (slot_at_or_after(booked.laid_out + MARGIN), instant - burst.instant);
        let mut filling = Filling::new(&mut calendar, soonest, booked.body_load, is_busy);
        let (opens_ns, mut first_arrival) =
            ((instant - (LONGEST_LEAD - ROOM_TO_MOVE)).as_nanos(), Instant::NEVER);
        let mut booked_shards =
            Vec::with_capacity(shards.len() + audience.peers.len() * timed.payloads.len());
        for shard in shards {
            let earliest = Instant::from_nanos(opens_ns.saturating_sub(shard.delay_ns.into()));
            let slots = (slot_at_or_after(earliest), slot_at_or_after(shard.departure.at + later));
            let at = slot_start(filling.book(slots, shard.load));
            first_arrival = first_arrival.min(shard.arrival(at));
            booked_shards.push(Departure { at, ..shard.departure });
        }
        let wanted = slot_at_or_after(instant) + filling.moved + layout.tail;
        let waves: Vec<_> =
            layout.waves.iter().map(|&(before, size)| (before, timed.load.times(size))).collect();
        let last = calendar.book_waves(wanted.max(soonest + waves.first().map_or(0, |wave| wave.0)), &waves);
        Fit { calendar, shards: booked_shards, instant: slot_start(last - layout.tail), first_arrival }
    }

    fn deal(&mut self, body: &Body, clock: Clock<'_>) -> Vec<DealtShard> {
        let Body { batch, key, groups, with_spares, with_insured, with_extra_shard, is_held, .. } = body;
        let Self { burst, audience, costs, rng, booked, .. } = self;
        let deal = Deal {
            groups: groups.as_deref(),
            audience,
            costs: *costs,
            batch,
            key,
            with_spares: *with_spares,
            with_insured: *with_insured,
            with_extra_shard: *with_extra_shard,
            is_held: *is_held,
        };
        let Dealt { shards, to_relays } = booked.dealer.deal(deal, rng, burst);
        // The more there is to lay out, the later the first of it can leave.
        let (from, per_relay) = match clock {
            Some(clock) => (clock() + (margin(audience) - MARGIN), FITTING_PER_RELAY),
            None => (booked.laid_out, BOOKING_PER_RELAY),
        };
        booked.laid_out =
            from + per_relay * to_relays as u32 + BOOKING_PER_LONE_SHARD * (shards.len() - to_relays) as u32;
        booked.body_load = shards.iter().map(|it| it.load).fold(Load::default(), Load::plus);
        shards
    }

    fn book_at_once(&mut self, lead: Duration) {
        let Self { burst, audience, booked, timed: Timed { payloads, load, .. }, .. } = self;
        burst.payloads.append(payloads);
        booked.timed_load = load.times(audience.peers.len() as u32);
        let mut slot = slot_at_or_after(booked.laid_out + MARGIN);
        let (datagrams, slots) = (burst.payloads.len() as u64, u64::from(load.body_slots()));
        let (farthest, mut needed) = (audience.nearly_farthest(), burst.instant);
        for &peer in &audience.peers {
            slot = booked.calendar.book_body(slot, *load);
            let at = |payload| slot_start(slot + u64::from(payload) * slots / datagrams);
            let copy = |payload| Departure { at: at(payload), peer, payload, timed: false, slack_us: 0 };
            burst.departures.extend((0..datagrams as u16).map(copy));
            needed = needed.max(slot_start(slot + slots) + lead.max(audience.delay(peer).min(farthest)));
        }
        // Shares open a batch only at a tick.
        let moved_ns = ((needed - burst.instant).as_nanos() as u64).next_multiple_of(TICK.as_nanos() as u64);
        burst.instant += Duration::from_nanos(moved_ns);
    }

    /// Adds the copies that are due at the instant, for which the calendar has its waves already.
    fn add_timed(&mut self, layout: &Layout) {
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

        let last = slot_at_or_after(burst.instant) + layout.tail;
        burst.departures.reserve_exact(peers.len() * datagrams * repeats as usize);
        let (first_departure, mut rest) = (burst.departures.len(), &peers[..]);
        for &(before, size) in &layout.waves {
            let (at, wave) =
                (slot_start(last - before), rest.split_off(..size as usize).expect("waves cover the peers"));
            for &peer in wave {
                let copy =
                    |payload| Departure { at, peer, payload: payload as u16, timed: true, slack_us: 0 };
                burst.departures.extend((first_payload..burst.payloads.len()).map(copy));
            }
        }
        burst.has_seconds = repeats > 1;
        if burst.has_seconds {
            // They take what room the first copies have left, so that they do not widen a crowd.
            let mut slot = 0;
            for place in (first_departure..burst.departures.len()).step_by(datagrams) {
                slot =
                    booked.calendar.book_body(slot.max(slot_at_or_after(burst.departures[place].at)), *load);
                for place in place..place + datagrams {
                    burst.departures.push(Departure {
                        at: slot_start(slot),
                        timed: false,
                        ..burst.departures[place]
                    });
                }
            }
        }
    }
}

/// Shards leave in their order, so none may wait for longer than those behind it can.
fn share_slack(departures: &mut [Departure]) {
    let mut latest = Instant::NEVER;
    for shard in departures.iter_mut().rev().filter(|it| it.slack_us > 0) {
        latest = latest.min(shard.latest());
        shard.set_latest(latest);
    }
}

/// A stable sort. A body's shards are booked backwards in many short runs, which is slow to sort by comparing.
fn sort_by_slot(departures: &mut [Departure]) {
    let slot = |departure: &Departure| (departure.at.as_nanos() / SLOT_NS) as usize;
    let (first, last) =
        departures.iter().map(slot).fold((usize::MAX, 0), |(a, b), it| (a.min(it), b.max(it)));
    if last.checked_sub(first).is_none_or(|span| span > SLOTS_WORTH_COUNTING * departures.len()) {
        return departures.sort_by_key(slot);
    }
    let mut places = vec![0u32; last - first + 1];
    departures.iter().for_each(|departure| places[slot(departure) - first] += 1);
    places.iter_mut().fold(0, |before, place| before + std::mem::replace(place, before));
    let unsorted = departures.to_vec();
    for departure in unsorted {
        let place = &mut places[slot(&departure) - first];
        departures[*place as usize] = departure;
        *place += 1;
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::NodeId;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_shard_waits_no_longer_than_those_behind_it_can() {
        let depart = |(slot, slack_us)| Departure {
            at: slot_start(slot),
            peer: NodeId(0),
            payload: 0,
            timed: false,
            slack_us,
        };
        let mut departures = [(0, 5_000), (50, 0), (100, 800), (101, 3_000)].map(depart);
        share_slack(&mut departures);
        assert_eq!(departures.map(|it| it.slack_us), [2_400, 0, 800, 3_000]);
    }

    proptest! {
        #[test]
        fn departures_are_sorted_stably_however_dense(slots in prop::collection::vec(0..60u64, 0..40)) {
            let depart = |(slot, peer)| Departure { at: slot_start(slot), peer: NodeId(peer), payload: 0, timed: true, slack_us: 0 };
            let mut sorted: Vec<_> = slots.into_iter().zip(0..).map(depart).collect();
            let mut expected = sorted.clone();
            sort_by_slot(&mut sorted);
            expected.sort_by_key(|departure| departure.at);
            prop_assert_eq!(sorted, expected);
        }
    }
}
