//! What a post measures for its owner: the peers that it is told to time, every member's echo, and its own link.

use std::time::Duration;

use evencast_distance::{Output, Probe, ProbeId};
use evencast_types::{Instant, NodeId};

use super::Service;
use crate::crypto::Suite;
use crate::post::MOST_QUEUE;
use crate::post::clock::micros;
use crate::post::message::{Figure, Leg};

const FIGURE_STEP_US: u32 = 100;
/// A figure that has not moved is looked at this seldom, for what else may have changed.
const PULSES_PER_LOOK: usize = 10;

impl<S: Suite> Service<S> {
    pub(super) fn follow(&mut self, now: Instant, peer: NodeId, lead: Option<&[u8]>) {
        if self.timed.get(&peer).map(Vec::as_slice) == lead {
            return;
        }
        self.estimator.follow(now, peer, lead);
        match lead {
            Some(lead) => _ = self.timed.insert(peer, lead.to_vec()),
            None => {
                self.timed.remove(&peer);
                self.tell(peer, None);
            }
        }
    }

    /// Tells the owner this leg, with the latest echo.
    pub(super) fn tell(&mut self, peer: NodeId, leg: Option<Leg>) {
        let echo_us = self.echoes.round_trip(peer).map(|round_trip| micros(round_trip / 2));
        self.channel.iter_mut().for_each(|(_, channel)| channel.table.set(peer, Figure { leg, echo_us }));
    }

    fn told_leg(&self, peer: NodeId) -> Option<Leg> {
        self.channel.as_ref()?.1.table.get(peer)?.leg
    }

    pub fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        match self.echoes.handle_icmp(arrived, &self.context.roster, packet) {
            Some(peer) => self.tell(peer, self.told_leg(peer)),
            None => self.estimator.handle_icmp(arrived, packet),
        }
    }

    pub fn poll_probe(&mut self) -> Option<Probe> {
        let probe = |output| if let Output::Probe(probe) = output { Some(probe) } else { None };
        std::iter::from_fn(|| self.estimator.poll_output())
            .find_map(probe)
            .or_else(|| self.echoes.poll_probe())
    }

    pub fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        self.estimator.handle_probe_sent(id, left);
        self.echoes.handle_probe_sent(id, left);
    }

    /// The queue in this host's own link.
    pub(super) fn queue(&self) -> Duration {
        Some(self.estimator.uplink_queue()).filter(|&queue| self.echoes.bears_out(queue)).unwrap_or_default()
    }

    /// Call it at each pulse.
    pub(super) fn tell_news(&mut self, now: Instant) {
        self.pulses += 1;
        self.echoes.pulse(now, &self.context.roster, self.estimator.uplink_queue() > MOST_QUEUE);
        let news: Vec<_> = self.timed.keys().filter_map(|&peer| Some((peer, self.news_of(peer)?))).collect();
        news.into_iter().for_each(|(peer, leg)| self.tell(peer, leg));
    }

    /// The leg to `peer`, if it has moved or its turn has come.
    fn news_of(&self, peer: NodeId) -> Option<Option<Leg>> {
        let held_us = self.told_leg(peer).map(|told| told.us);
        let has_moved = match (held_us, Leg::timed_us(self.estimator.as_ref(), peer)) {
            (Some(held_us), Some(us)) => held_us.abs_diff(us) >= FIGURE_STEP_US,
            (held_us, us) => held_us != us,
        };
        let steady = |leg: Leg| Leg { us: held_us.filter(|_| !has_moved).unwrap_or(leg.us), ..leg };
        (has_moved || (peer.index() + self.pulses).is_multiple_of(PULSES_PER_LOOK))
            .then(|| Leg::of(self.estimator.as_ref(), peer).map(steady))
    }
}
