//! Subnets that share a last router share a credit, but a provider can route each of them away on its own. So a watcher
//! looks at their gateways in turn, and says of the site the worst that it has seen of any.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;
use smallvec::{SmallVec, smallvec};

use super::Site;
use super::look::Look;
use super::word::{Left, Shown};
use crate::listed::Listed;
use crate::listed::places::Key;

/// A look that has found a shortfall may press on for good, so it yields after this long.
const LONGEST_TURN: Duration = Duration::from_secs(30);

pub(super) struct Rota {
    /// The gateway of the site's present look, and since when.
    pub gateway: Key,
    since: Instant,
    waiting: VecDeque<(Key, Look)>,
}

impl Rota {
    pub fn new(gateway: Key, now: Instant) -> Self {
        Self { gateway, since: now, waiting: VecDeque::new() }
    }

    pub fn is_waiting(&self, gateway: Key) -> bool {
        self.waiting.iter().any(|it| it.0 == gateway)
    }
}

impl Listed {
    /// A place whose anchors have fallen silent is timed by a trace to its first gateway, which only that look can check.
    pub(super) fn gateways_to_watch(&self, key: Key) -> SmallVec<[Key; 8]> {
        let place = &self.places[&key];
        if place.anchor().is_none() { smallvec![key] } else { self.gateways(place).collect() }
    }
}

impl Site {
    /// What has been seen of a gateway that stays is kept.
    pub(super) fn set_gateways(&mut self, now: Instant, gateways: &[Key]) {
        let Rota { gateway: present, waiting, .. } = &mut self.rota;
        waiting.retain(|it| gateways.contains(&it.0));
        for &gateway in gateways {
            if gateway != *present && waiting.iter().all(|it| it.0 != gateway) {
                waiting.push_back((gateway, Look::new(now)));
            }
        }
        if !gateways.contains(present) {
            self.rotate(now);
            self.rota.waiting.pop_back();
        }
    }

    /// Gives the next gateway its turn, if the present look is done. Through a flood, one sight does for the first of all.
    pub(super) fn pass_turn(&mut self, now: Instant, is_flooded: bool) {
        let has_lingered = self.look.is_pressing() && now >= self.rota.since + LONGEST_TURN;
        if self.look.has_rested_since(self.rota.since) || (has_lingered && self.look.left.is_some()) {
            self.rota.waiting.iter_mut().filter(|_| is_flooded).for_each(|it| it.1.presume_seen());
            self.rotate(now);
        }
    }

    fn rotate(&mut self, now: Instant) {
        let Some((gateway, mut look)) = self.rota.waiting.pop_front() else { return };
        look.take_over(now, &self.look);
        let done =
            (std::mem::replace(&mut self.rota.gateway, gateway), std::mem::replace(&mut self.look, look));
        self.rota.waiting.push_back(done);
        self.rota.since = now;
    }

    /// The look at the first gateway. Senders time only that one, so only its delay is told.
    pub(super) fn timed_look(&self) -> &Look {
        self.rota.waiting.iter().find(|it| it.0 == self.key).map_or(&self.look, |it| &it.1)
    }

    pub(super) fn timed_look_mut(&mut self) -> &mut Look {
        self.rota.waiting.iter_mut().find(|it| it.0 == self.key).map_or(&mut self.look, |it| &mut it.1)
    }

    fn looks(&self) -> impl Iterator<Item = &Look> {
        [&self.look].into_iter().chain(self.rota.waiting.iter().map(|it| &it.1))
    }

    /// A lapse has taken a whole lease, which is not waited out again for each gateway.
    pub(super) fn is_seen(&self) -> bool {
        self.looks().all(Look::is_seen) || self.looks().any(|it| it.left.is_some())
    }

    /// Routes that have left in different ways name no one hop.
    pub(super) fn left(&self) -> Option<Left> {
        self.looks().filter_map(|it| it.left).reduce(|a, b| Left {
            nearer: a.nearer.max(b.nearer),
            evidence: if a.evidence == b.evidence { a.evidence } else { Shown::Parted },
            ..a
        })
    }

    /// Whether every shortfall is too large for noise or ECMP.
    pub(super) fn is_plain(&self) -> bool {
        self.looks().all(|it| it.left.is_none() || it.is_plain)
    }
}
