//! One post, as its owner sees it: the channel to it, and whether it may serve.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, PrefixNote};
use rand::Rng;

use super::Delegation;
use super::search::Prospect;
use super::ward::inside_us;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::channel::Channel;
use crate::post::clock::{ClockState, MOST_CLOCK_ERROR, TIGHT_CLOCK_ERROR, micros, span_of};
use crate::post::detour::DetourKey;
use crate::post::drift::{Crossing, Drift, MIXED_FOR, SavedDrift};
use crate::post::handshake::{Call, Pair, is_handshake};
use crate::post::message::{Duty, Pulse};
use crate::post::timings::Timings;
use crate::post::unsealed::Unsealed;
use crate::post::{Fitness, MOST_QUEUE, PostNumber};
use crate::wire::Datagram;

/// Three pulses in a row are not lost by chance.
const SILENT_AFTER: Duration = Duration::from_millis(350);
/// So that a post that comes and goes does not take its peers with it each time.
const STEADY_AFTER: Duration = Duration::from_secs(1);
/// A post that is added has this long to answer before it counts as out.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// Stamps are taken a moment before a datagram leaves, and a move too small to report may not be counted yet.
const STAMP_ERROR: Duration = Duration::from_micros(500);
const CALM_KEPT: Duration = Duration::from_secs(60);
const CALM_WITHIN_NS: i64 = 300_000;
/// A shorter queue costs little, since a post is fed with some time to spare.
const LEAST_SURGE_NS: i64 = 7_000_000;
/// For a beat that is due at once to leave ahead of the next batch.
const BEAT_START: Duration = Duration::from_millis(1);
const CALL_EVERY: Duration = Duration::from_millis(700);
/// How much longer than the venue's longest delay a haul may take.
const HAUL_ALLOWANCE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(super) struct Detour {
    pub via: PostNumber,
    pub key: DetourKey,
    pub since: Instant,
}

pub(super) struct Outpost<S: Suite> {
    pub number: PostNumber,
    pub delegation: Delegation,
    pub channel: Option<Channel<S, Duty>>,
    pub standing: Fitness,
    pub is_joining: bool,
    /// It came as another was revoked, whose peers have longer legs until this one has joined.
    pub is_replacement: bool,
    /// Set once it has tried every peer that may be near it.
    pub joins_at: Instant,
    /// What the roster says of its subnet, as of the last lap.
    pub site: Option<PrefixNote>,
    /// The name of that site, if it has members.
    pub shared_site: Option<Ipv4Addr>,
    /// A member behind its last router, by its latest pulse.
    pub neighbour: Option<NodeId>,
    /// How many peers it serves.
    pub peers: usize,
    pub pulse: Option<Pulse>,
    pub detour: Option<Detour>,
    /// When the latest batch leaves for it.
    pub fed_at: Instant,
    pub drift: Drift,
    /// How far its clock has gained on its fleet's.
    pub moved_ns: i64,
    pub unsealed: Unsealed,
    /// The owner's own clock, as the post was last judged by it.
    own_clock: ClockState,
    /// How much longer a queue in the owner's own link may make any haul than it is at its quickest.
    pub swing: Duration,
    /// The longest lead with which it was last judged to be fit. A pulse since then may show a step of a clock.
    pub most_lead: Duration,
    /// The quickest haul of the last minute or so, and when that is forgotten.
    calm: (i64, Instant),
    /// The longest that it had while most hauls were slow, and when that is forgotten.
    surge: Option<(i64, Instant)>,
    /// Of its pulses.
    returns: Timings,
    added: Instant,
    pub distance_us: Option<u32>,
    /// None if the post's key is no key.
    pair: Option<Pair>,
    call: Option<Call<S>>,
    call_at: Instant,
    steady_at: Instant,
}

impl<S: Suite> Outpost<S> {
    pub fn new(
        now: Instant,
        number: PostNumber,
        delegation: Delegation,
        pair: Option<Pair>,
        is_joining: bool,
    ) -> Self {
        Self {
            number,
            unsealed: Unsealed::new(delegation.key),
            delegation,
            channel: None,
            standing: Fitness::Silent,
            is_joining,
            is_replacement: false,
            joins_at: Instant::NEVER,
            site: None,
            shared_site: None,
            neighbour: None,
            peers: 0,
            pulse: None,
            detour: None,
            fed_at: Instant::ZERO,
            drift: Drift::default(),
            moved_ns: 0,
            own_clock: ClockState::default(),
            swing: Duration::ZERO,
            most_lead: Duration::ZERO,
            calm: (0, Instant::ZERO),
            surge: None,
            returns: Timings::default(),
            added: now,
            distance_us: None,
            pair,
            call: None,
            call_at: Instant::ZERO,
            steady_at: Instant::NEVER,
        }
    }

    /// A neighbour can queue its link at will. In a sparse fleet the next host is far away, and its leg would have to be
    /// either credited, which could pay, or not, which makes a whole region late. So such a post is never relied on there.
    pub fn is_set_aside(&self, is_dense: bool) -> bool {
        self.neighbour.is_some() && !is_dense
    }

    pub fn prospect(&self, is_dense: bool) -> Prospect {
        let Self { number, distance_us, .. } = *self;
        let is_linked = !matches!(self.standing, Fitness::Silent | Fitness::Expired);
        let queue_us = self.queue().map_or(0, micros);
        Prospect {
            number,
            is_linked,
            is_fit: self.standing == Fitness::Fit,
            counts: !self.is_joining && !self.is_set_aside(is_dense),
            distance_us,
            inside_us: self.site.as_ref().map(inside_us),
            queue_us,
            shared_site: self.shared_site,
        }
    }

    /// It cannot serve, and has had the time to.
    pub fn is_out(&self, now: Instant) -> bool {
        self.standing != Fitness::Fit && !(self.is_joining && now < self.added + FIRST_ANSWER_WITHIN)
    }

    pub fn has_loose_clock(&self) -> bool {
        self.pulse.is_some_and(|pulse| !pulse.clock.is_tight())
            || Duration::from_nanos(self.moved_ns.unsigned_abs()) > TIGHT_CLOCK_ERROR
    }

    pub fn queue(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.pulse?.queue_us.into())).filter(|&queue| queue > MOST_QUEUE)
    }

    pub fn sends_late(&self) -> bool {
        self.pulse.is_some_and(|pulse| pulse.is_late)
    }

    /// It would make its peers late, however early it had a batch.
    pub fn is_impaired(&self) -> bool {
        self.has_loose_clock() || self.queue().is_some()
    }

    pub fn serves(&self) -> bool {
        self.standing == Fitness::Fit && self.peers > 0
    }

    /// How long before its instant a batch must leave for this post.
    pub fn lead(&self) -> Duration {
        let (calm, straight) = (self.haul(self.calm.0).min(self.straight_haul()), self.straight_haul());
        let surge = self.surge.map_or(Duration::ZERO, |(ns, _)| self.haul(ns).saturating_sub(calm));
        let queue = self.swing.max(surge);
        // A detour leaves by the same link, and may have been timed while that was empty.
        self.detoured_haul().map_or(straight.max(calm + queue), |haul| haul + queue) + self.own_lead()
    }

    /// Its haul is slower than it has lately been. So is the round trip, which no clock's move would make it.
    pub fn is_surging(&self) -> bool {
        let rise_ns = || {
            let (there_ns, distance_ns) = (self.pulse?.haul_ns, i64::from(self.distance_us?) * 1000);
            let round_ns =
                there_ns.saturating_add(self.returns.shortest_ns()?).saturating_sub(2 * distance_ns);
            Some(round_ns.min(there_ns.saturating_sub(self.calm.0)))
        };
        self.standing == Fitness::Fit && rise_ns() > Some(LEAST_SURGE_NS)
    }

    /// What slows most hauls lies near the owner, and may come back, whether or not its probes have seen it.
    pub fn follow_surge(&mut self, now: Instant, are_most_surging: bool) {
        self.surge.take_if(|(_, until)| now >= *until);
        let haul_ns = self.pulse.filter(|_| are_most_surging && self.is_surging()).map(|it| it.haul_ns);
        if let Some(ns) = haul_ns.filter(|&ns| self.surge.is_none_or(|it| ns >= it.0 - CALM_WITHIN_NS)) {
            self.surge = Some((ns, now + CALM_KEPT));
        }
    }

    pub fn recall_drift(&mut self, saved: SavedDrift) {
        self.drift = Drift::recall(self.added, saved);
    }

    /// The owner's clock has stepped back by this much. Returns whether the post must be told at once.
    pub fn handle_owners_step(&mut self, now: Instant, ns: i64) -> bool {
        let is_move = self.drift.handle_step(now, ns);
        if is_move {
            self.fed_at = self.fed_at.max(now + BEAT_START);
            // The haul is as much longer by the clocks, which pulses have yet to show.
            self.surge = self.surge.max(Some((self.calm.0.saturating_add(ns), now + MIXED_FOR)));
        }
        is_move
    }

    /// How long before its instant a batch must be there.
    pub fn own_lead(&self) -> Duration {
        Duration::from_micros(self.pulse.map_or(0, |pulse| pulse.lead_us.into()))
    }

    /// The owner names an instant early by its own lateness, and the post takes it to be later by its own.
    fn haul(&self, by_the_clocks_ns: i64) -> Duration {
        let ns = |clock: ClockState| clock.lateness().unwrap_or_default().as_nanos() as i64;
        span_of(by_the_clocks_ns.saturating_add(ns(self.own_clock) - self.pulse.map_or(0, |it| ns(it.clock))))
    }

    pub fn straight_haul(&self) -> Duration {
        self.haul(self.pulse.map_or(0, |pulse| pulse.haul_ns))
    }

    /// None unless it has a detour that has proved to be quicker.
    pub fn detoured_haul(&self) -> Option<Duration> {
        let haul = self.haul(self.detour.and(self.pulse)?.detour_ns?);
        (haul < self.straight_haul()).then_some(haul)
    }

    /// Calls a post that has gone quiet, since it may have restarted.
    pub fn call(&mut self, now: Instant, rng: &mut impl Rng) -> Option<Vec<u8>> {
        if now < self.call_at || self.standing == Fitness::Expired {
            return None;
        }
        self.call_at = now + CALL_EVERY;
        let (call, datagram) = self.pair.as_ref()?.call(self.number, rng)?;
        self.call = Some(call);
        Some(datagram)
    }

    /// Whether `datagram` is this post's, and no repeat. Nothing changes.
    pub fn has_sent(&self, datagram: &[u8]) -> bool {
        if is_handshake(datagram) {
            let called = self.pair.as_ref().zip(self.call.as_ref());
            return called.is_some_and(|(pair, call)| pair.is_answer(self.number, call, datagram));
        }
        let Some(Datagram::Sealed(envelope)) = Datagram::decode(datagram) else { return false };
        self.channel.as_ref().is_some_and(|channel| channel.opens(envelope, datagram))
    }

    /// Returns whether the answer opened a new channel.
    pub fn handle_answer(&mut self, now: Instant, context: &Context, datagram: &[u8]) -> bool {
        let keys = self.pair.as_ref().and_then(|pair| pair.finish(self.number, &mut self.call, datagram));
        let Some(keys) = keys else { return false };
        self.call_at = now + CALL_EVERY;
        (self.channel, self.pulse) = (Some(Channel::new(context.me, &keys)), None);
        true
    }

    pub fn handle_pulse(&mut self, arrived: Now, pulse: Pulse, own_checks: u32) {
        if self.pulse.is_none() || arrived.mono > self.returns.heard + SILENT_AFTER {
            self.steady_at = arrived.mono + STEADY_AFTER;
            self.returns.forget();
        }
        self.returns.add(arrived, pulse.sent);
        self.neighbour = pulse.neighbour;
        (self.pulse, self.call_at, self.call) = (Some(pulse), arrived.mono + CALL_EVERY, None);
        let Some((there_ns, back_ns)) = pulse.quickest_ns.zip(self.returns.shortest_ns()) else { return };
        if there_ns <= self.calm.0.saturating_add(CALM_WITHIN_NS) || arrived.mono >= self.calm.1 {
            self.calm = (there_ns, arrived.mono + CALM_KEPT);
        }
        // It falls at once and rises slowly, so that a queue does not move the post.
        let ceiling = self.distance_us.map_or(u32::MAX, |us| us.saturating_add(50));
        self.distance_us = Some(micros(span_of(there_ns.saturating_add(back_ns)) / 2).min(ceiling));
        if let Some((own_us, its_us)) = self.own_clock.error_us.zip(pulse.clock.error_us) {
            let bounds = Duration::from_micros(u64::from(own_us) + u64::from(its_us));
            self.drift.observe(
                arrived.mono,
                Crossing { there_ns, back_ns, bounds, checks: [own_checks, pulse.clock_checks] },
            );
        }
    }

    /// Returns whether its standing has changed.
    pub fn judge(&mut self, now: Now, own_clock: ClockState, max_delay: Duration) -> bool {
        self.own_clock = own_clock;
        let moved = Duration::from_nanos(self.moved_ns.unsigned_abs());
        self.most_lead =
            self.swing + 2 * (max_delay + own_clock.lateness().unwrap_or_default()) + HAUL_ALLOWANCE + moved;
        let standing = self.fitness(now, max_delay);
        std::mem::replace(&mut self.standing, standing) != standing
    }

    fn fitness(&self, now: Now, max_delay: Duration) -> Fitness {
        if now.wall >= self.delegation.expires {
            return Fitness::Expired;
        }
        let is_heard = (self.steady_at..self.returns.heard + SILENT_AFTER).contains(&now.mono);
        let Some(pulse) = self.pulse.filter(|_| is_heard) else { return Fitness::Silent };
        let Some(own) = self.own_clock.lateness() else { return Fitness::OwnerClockInDoubt };
        let moved = Duration::from_nanos(self.moved_ns.unsigned_abs());
        let Some(its) = pulse.clock.lateness().filter(|_| moved <= MOST_CLOCK_ERROR) else {
            return Fitness::ClockInDoubt;
        };
        let least_ns = pulse.haul_ns.min(self.returns.longest_ns(now.mono).unwrap_or(0));
        if span_of(least_ns.saturating_neg()) > own + its + moved + STAMP_ERROR {
            Fitness::ClocksDisagree
        } else if self.straight_haul() > max_delay + HAUL_ALLOWANCE + 2 * own + moved
            || self.lead() > self.most_lead
        {
            Fitness::TooFar
        } else {
            Fitness::Fit
        }
    }
}
