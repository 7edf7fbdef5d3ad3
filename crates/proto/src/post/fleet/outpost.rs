//! One post, as its owner sees it: the link to it, and whether it may serve.

use std::time::Duration;

use evencast_types::{Instant, Now};
use rand::Rng;

use super::Delegation;
use super::search::Prospect;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::clock::{ClockState, MOST_CLOCK_ERROR, micros};
use crate::post::detour::DetourKey;
use crate::post::handshake::{Call, Pair};
use crate::post::link::Link;
use crate::post::message::{Duty, Pulse};
use crate::post::{PostNumber, Standing};

/// Three pulses in a row are not lost by chance.
const SILENT_AFTER: Duration = Duration::from_millis(350);
/// So that a post that comes and goes does not take its peers with it each time.
const STEADY_AFTER: Duration = Duration::from_secs(1);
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
    pub link: Option<Link<S, Duty>>,
    pub standing: Standing,
    pub is_joining: bool,
    /// Set once it has tried every peer that may be near it.
    pub joins_at: Instant,
    /// How many peers it serves.
    pub peers: usize,
    pub pulse: Option<Pulse>,
    pub detour: Option<Detour>,
    /// From the post to the owner, by their two clocks.
    return_ns: i64,
    distance_us: Option<u32>,
    /// None if the post's key is no key.
    pair: Option<Pair>,
    call: Option<Call<S>>,
    call_at: Instant,
    heard: Instant,
    steady_at: Instant,
}

impl<S: Suite> Outpost<S> {
    pub fn new(number: PostNumber, delegation: Delegation, pair: Option<Pair>, is_joining: bool) -> Self {
        Self {
            number,
            delegation,
            link: None,
            standing: Standing::Silent,
            is_joining,
            joins_at: Instant::NEVER,
            peers: 0,
            pulse: None,
            detour: None,
            return_ns: 0,
            distance_us: None,
            pair,
            call: None,
            call_at: Instant::ZERO,
            heard: Instant::ZERO,
            steady_at: Instant::NEVER,
        }
    }

    pub fn prospect(&self) -> Prospect {
        let Self { number, is_joining, distance_us, .. } = *self;
        let is_linked = !matches!(self.standing, Standing::Silent | Standing::Expired);
        Prospect { number, is_linked, is_fit: self.standing == Standing::Fit, is_joining, distance_us }
    }

    pub fn serves(&self) -> bool {
        self.standing == Standing::Fit && self.peers > 0
    }

    /// How long before its instant a batch must leave for this post.
    pub fn lead(&self) -> Duration {
        self.detoured_haul().unwrap_or(self.straight_haul()) + self.own_lead()
    }

    /// How long before its instant a batch must be there.
    pub fn own_lead(&self) -> Duration {
        Duration::from_micros(self.pulse.map_or(0, |pulse| pulse.lead_us.into()))
    }

    pub fn straight_haul(&self) -> Duration {
        Duration::from_nanos(self.pulse.map_or(0, |pulse| pulse.haul_ns.max(0) as u64))
    }

    /// None unless it has a detour that has proved to be quicker.
    pub fn detoured_haul(&self) -> Option<Duration> {
        let haul = Duration::from_nanos(self.detour.and(self.pulse)?.detour_ns?.max(0) as u64);
        (haul < self.straight_haul()).then_some(haul)
    }

    /// Calls a post that has gone quiet, since it may have restarted.
    pub fn call(&mut self, now: Instant, rng: &mut impl Rng) -> Option<Vec<u8>> {
        if now < self.call_at || self.standing == Standing::Expired {
            return None;
        }
        self.call_at = now + CALL_EVERY;
        let (call, datagram) = self.pair.as_ref()?.call(self.number, rng)?;
        self.call = Some(call);
        Some(datagram)
    }

    /// Returns whether the answer opened a new link.
    pub fn handle_answer(&mut self, now: Instant, context: &Context, datagram: &[u8]) -> bool {
        let keys = self.pair.as_ref().and_then(|pair| pair.finish(self.number, &mut self.call, datagram));
        let Some(keys) = keys else { return false };
        self.call_at = now + CALL_EVERY;
        (self.link, self.pulse) = (Some(Link::new(context.me, &keys)), None);
        true
    }

    pub fn handle_pulse(&mut self, arrived: Now, pulse: Pulse) {
        if self.pulse.is_none() || arrived.mono > self.heard + SILENT_AFTER {
            self.steady_at = arrived.mono + STEADY_AFTER;
        }
        (self.pulse, self.return_ns) = (Some(pulse), arrived.wall.nanos_after(pulse.sent));
        (self.heard, self.call_at, self.call) = (arrived.mono, arrived.mono + CALL_EVERY, None);
        if pulse.clock.is_trusted() {
            let round_trip_ns = pulse.haul_ns.saturating_add(self.return_ns).max(0) as u64;
            let distance_us = micros(Duration::from_nanos(round_trip_ns / 2));
            // It falls at once and rises slowly, so that a queue does not move the post.
            let ceiling = self.distance_us.map_or(u32::MAX, |us| us.saturating_add(50));
            self.distance_us = Some(distance_us.min(ceiling));
        }
    }

    pub fn judge(&self, now: Now, own_clock: ClockState, max_delay: Duration) -> Standing {
        let is_heard = (self.steady_at..self.heard + SILENT_AFTER).contains(&now.mono);
        let impossible_ns = -2 * MOST_CLOCK_ERROR.as_nanos() as i64;
        match self.pulse.filter(|_| is_heard) {
            _ if now.wall >= self.delegation.expires => Standing::Expired,
            None => Standing::Silent,
            Some(_) if !own_clock.is_trusted() => Standing::OwnerClockInDoubt,
            Some(pulse) if !pulse.clock.is_trusted() => Standing::ClockInDoubt,
            Some(pulse) if pulse.haul_ns.min(self.return_ns) < impossible_ns => Standing::ClocksDisagree,
            Some(pulse)
                if Duration::from_nanos(pulse.haul_ns.max(0) as u64) > max_delay + HAUL_ALLOWANCE
                    || self.lead() > 2 * max_delay + HAUL_ALLOWANCE =>
            {
                Standing::TooFar
            }
            Some(_) => Standing::Fit,
        }
    }
}
