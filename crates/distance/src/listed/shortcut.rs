//! Carries a fall in one route's round trip over to the stations that share it, before each can be timed again.
//!
//! When a route between two regions shortens, a thousand senders need new figures for dozens of routers, which can answer
//! them only over many seconds. Members answer at once, but may lie. So it takes both: a router shows that some route has
//! fallen and by how much, and two members of a station show that it shares that fall. The station is then credited that
//! much less until it has been timed.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::seq::IteratorRandom;

use super::Listed;
use super::note::Note;
use super::places::Key;
use super::scouts::NEWS;
use crate::Micros;

/// A router's answer and the members' count together if they come within this time.
const TOGETHER: Duration = Duration::from_secs(3);
/// A sender that is not busy tells this many of its neighbours of a fall, and each of them does the same.
const TOLD: usize = 8;

/// What a station's members have said since it was last timed.
#[derive(Default)]
pub(super) struct Hearsay {
    /// The first of them to answer early, and until when that counts.
    first: Option<(NodeId, Instant)>,
    is_seconded: bool,
    /// The station's round trip, by the earliest answer.
    least: Micros,
    /// The same, as far as a router has borne it out.
    pub cap: Option<Micros>,
}

impl Hearsay {
    pub fn is_seconded(&self, now: Instant) -> bool {
        self.is_seconded && self.first.is_some_and(|it| now < it.1)
    }
}

/// The greatest fall that a router has shown lately.
#[derive(Default)]
pub(super) struct Shortcut {
    saves: Micros,
    until: Instant,
    /// Only gateways behind this station have shown it. Their subnets may have left it, so they show nothing of it.
    but: Option<Key>,
}

impl Listed {
    pub(super) fn members_at(&self, station: Key) -> impl Iterator<Item = NodeId> {
        self.stations[&station].places.iter().flat_map(|key| self.places[key].members.iter().copied())
    }

    /// A member of the place has answered in `rtt`, which is sooner than its credit.
    pub(super) fn count_early_answer(&mut self, key: Key, id: NodeId, rtt: Micros) {
        let (now, place) = (self.now, &self.places[&key]);
        let Some(station) = place.station else { return };
        let (rtt, is_alone) = (rtt - place.length(), self.members_at(station).nth(1).is_none());
        let hearsay = &mut self.stations.get_mut(&station).expect("a place's station is open").hearsay;
        match hearsay.first.filter(|it| now < it.1) {
            Some((first, _)) => {
                hearsay.is_seconded |= first != id;
                hearsay.least = hearsay.least.min(rtt);
            }
            None => {
                (hearsay.first, hearsay.is_seconded) = (Some((id, now + TOGETHER)), is_alone);
                hearsay.least = rtt;
                self.scout_station(station, Some(id));
            }
        }
        self.take_shortcut(station);
    }

    /// A router, behind which `member` sits, has answered this much sooner than it did.
    pub(super) fn prove_shortcut(&mut self, member: NodeId, behind: Option<Key>, saves: Micros) {
        let is_news = self.now >= self.shortcut.until;
        let known = if is_news { Micros::ZERO } else { self.shortcut.saves };
        let (was, but) = (self.shortcut.but, behind.filter(|_| is_news || self.shortcut.but == behind));
        self.shortcut = Shortcut { saves: saves.max(known), until: self.now + TOGETHER, but };
        if saves <= known && was == but {
            return;
        }
        let seconded = self.stations.iter().filter(|it| it.1.hearsay.is_seconded(self.now));
        for station in seconded.map(|it| *it.0).collect::<Vec<_>>() {
            self.take_shortcut(station);
        }
        if is_news && self.me.is_some() {
            let most = if self.pace.is_busy() { self.pace.members } else { TOLD };
            let near: Vec<_> = self.roster.ids().iter().copied().filter(|&id| self.is_near(id)).collect();
            for to in near.into_iter().choose_multiple(&mut self.rng, most) {
                self.tell(to, Note::Nearer(member));
            }
        }
    }

    pub(super) fn has_taken_shortcut(&self, place: Key) -> bool {
        self.places[&place].station.is_some_and(|it| self.stations[&it].hearsay.cap.is_some())
    }

    /// The station has answered in `rtt`. If that does not bear its members out, their gateways must be asked.
    pub(super) fn settle_hearsay(&mut self, key: Key, rtt: Micros) {
        let Some(station) = self.stations.get_mut(&key) else { return };
        if std::mem::take(&mut station.hearsay).cap.is_some_and(|cap| cap + NEWS < rtt) {
            let (places, spread) = (station.places.clone(), self.neighbours_spread());
            for place in places {
                self.hasten_gateway(place, spread);
            }
        }
    }

    fn take_shortcut(&mut self, key: Key) {
        let station = self.stations.get_mut(&key).expect("the caller has found it");
        let is_shown = self.now < self.shortcut.until
            && self.shortcut.but != Some(key)
            && station.hearsay.is_seconded(self.now);
        let Some(floor) = station.floor().filter(|_| is_shown) else { return };
        station.hearsay.cap = Some(station.hearsay.least.max(floor - self.shortcut.saves));
        self.review_places(key);
        self.hasten_station(key, self.neighbours_spread());
    }
}
